//! Keeps a command off paths that another user controls.
//!
//! A cluster's directory names the program to run and the processes to kill, and a link on the way to a file
//! decides what is overwritten. So each must be the caller's own or root's.

use std::ffi::CString;
use std::fs::{self, File, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{AT_FDCWD, OFlag, openat};
use nix::sys::stat::Mode;
use nix::unistd::{getegid, geteuid};

/// As in the kernel.
const MAX_LINKS: u32 = 40;

/// In a user namespace, the machine's root shows as whoever owns `/`.
fn is_trusted(uid: u32) -> bool {
    uid == 0 || uid == geteuid().as_raw() || fs::metadata("/").is_ok_and(|top| top.uid() == uid)
}

fn others_can_write(found: &Metadata) -> bool {
    found.mode() & 0o002 != 0 || found.mode() & 0o020 != 0 && ![0, getegid().as_raw()].contains(&found.gid())
}

/// One who ran root's command by `sudo` has nothing to gain.
fn is_sudoers(variable: &str, id: u32) -> bool {
    std::env::var(variable).is_ok_and(|theirs| theirs == id.to_string())
}

/// With an ACL the mode's group bits are only a mask, and don't say who else has them.
fn acl_lets_others_write(path: &Path, found: &Metadata) -> bool {
    const NAMED_USER: u8 = 2;
    const NAMED_GROUP: u8 = 8;
    let Ok(path) = CString::new(path.as_os_str().as_encoded_bytes()) else { return false };
    let (name, mut acl) = (c"system.posix_acl_access", vec![0u8; 64 << 10]);
    // SAFETY: both strings end in a zero, and the buffer is as long as we say.
    let len = unsafe { libc::getxattr(path.as_ptr(), name.as_ptr(), acl.as_mut_ptr().cast(), acl.len()) };
    // A version, and then for each entry its kind, its rights and whom it names.
    let entries = acl.get(4..len.max(0) as usize).unwrap_or_default().as_chunks::<8>().0;
    let lets_write = |&[kind, _, rights, _, id @ ..]: &[u8; 8]| {
        let id = u32::from_le_bytes(id);
        let is_other = match kind {
            NAMED_USER => !is_trusted(id) && !is_sudoers("SUDO_UID", id),
            NAMED_GROUP => ![0, getegid().as_raw()].contains(&id),
            _ => false,
        };
        is_other && rights & 2 != 0
    };
    found.mode() & 0o020 != 0 && entries.iter().any(lets_write)
}

/// `path` without links, of which none may be another's. Its end need not exist. `pass` judges each directory
/// in which a name is looked up.
fn resolve(path: &Path, pass: impl Fn(&Path, &Metadata) -> Result<()>) -> Result<PathBuf> {
    let (mut done, mut left, mut links) = (PathBuf::new(), std::path::absolute(path)?, 0);
    loop {
        let mut parts = left.components();
        let Some(part) = parts.next() else { return Ok(done) };
        let mut rest = parts.as_path().to_owned();
        match part {
            Component::CurDir => {}
            Component::ParentDir => _ = done.pop(),
            Component::Normal(name) => {
                if let Some(dir) = look(&done)? {
                    pass(&done, &dir)?;
                }
                done.push(name);
                if let Some(link) = look(&done)?.filter(Metadata::is_symlink) {
                    let (shown, uid) = (done.display(), link.uid());
                    ensure!(is_trusted(uid), "{shown} is a link that belongs to user {uid}");
                    links += 1;
                    ensure!(links <= MAX_LINKS, "its links go round in a circle");
                    rest = fs::read_link(&done)?.join(rest);
                    done.pop();
                }
            }
            top => done.push(top),
        }
        left = rest;
    }
}

fn look(path: &Path) -> Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?)),
    }
}

/// Whoever can write a directory above root's cluster can swap that for its own, while a command works in it.
fn check_above(path: &Path, dir: &Metadata) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let (shown, uid) = (path.display(), dir.uid());
    ensure!(
        is_trusted(uid) || is_sudoers("SUDO_UID", uid),
        "{shown} belongs to user {uid}, who could replace what is in it; name a directory elsewhere"
    );
    let is_closed = !others_can_write(dir) || dir.mode() & 0o002 == 0 && is_sudoers("SUDO_GID", dir.gid());
    ensure!(
        is_closed && !acl_lets_others_write(path, dir) || dir.mode() & libc::S_ISVTX != 0,
        "other users can replace what is in {shown}; `chmod go-w` it, or name a directory elsewhere"
    );
    Ok(())
}

/// The canonical path of a cluster's directory, which need not exist yet.
pub fn own_directory(path: &Path) -> Result<PathBuf> {
    let check = || {
        let dir = resolve(path, check_above)?;
        if let Some(found) = look(&dir)? {
            let uid = found.uid();
            ensure!(
                uid == geteuid().as_raw(),
                "it belongs to user {uid}; run this as that user, or name another directory"
            );
            let is_open = others_can_write(&found) || acl_lets_others_write(&dir, &found);
            ensure!(!is_open, "other users can write it; `chmod go-w` it if none has");
        }
        Ok(dir)
    };
    check().with_context(|| format!("can't use {} as a directory", path.display()))
}

/// Opens a file for reading and writing, and makes it with `mode` if it isn't there.
pub fn own_file(path: &Path, flags: OFlag, mode: u32) -> Result<File> {
    let path = resolve(path, |_, _| Ok(()))?;
    // A link that has appeared since is refused.
    let how = OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
    let way = how | OFlag::O_PATH | OFlag::O_DIRECTORY;
    let mut dir = openat(AT_FDCWD, "/", way, Mode::empty())?;
    for name in path.parent().into_iter().flatten() {
        dir = openat(&dir, name, way, Mode::empty()).map_err(std::io::Error::from)?;
    }
    let (name, how) = (path.file_name().unwrap_or_default(), how | flags | OFlag::O_RDWR | OFlag::O_CREAT);
    let opened = openat(&dir, name, how, Mode::from_bits_truncate(mode));
    let file = File::from(opened.map_err(std::io::Error::from)?);
    let found = file.metadata()?;
    ensure!(is_trusted(found.uid()), "it belongs to user {}", found.uid());
    ensure!(found.nlink() <= 1, "it has another name too");
    Ok(file)
}
