//! Finds and removes FUSE mounts without touching them, since a touch waits for the daemon.

use std::ffi::OsString;
use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

#[derive(Debug, PartialEq, Eq)]
pub struct Mounted {
    pub at: PathBuf,
    device: (u32, u32),
}

pub fn ensure_fuse() -> Result<()> {
    ensure!(
        shoal_fuse::available(),
        "can't mount, because FUSE is missing or not allowed here; it takes /dev/fuse, and root or fusermount3"
    );
    Ok(())
}

/// The FUSE mounts at or under the canonical path `dir`.
pub fn under(dir: &Path) -> Result<Vec<Mounted>> {
    let table = fs::read("/proc/self/mountinfo").context("can't read /proc/self/mountinfo")?;
    Ok(table
        .split(|&byte| byte == b'\n')
        .filter_map(parse)
        .filter(|mount| mount.at.starts_with(dir))
        .collect())
}

/// Whether there is a FUSE mount at `at`, dead or alive.
pub fn is_listed(at: &Path) -> Result<bool> {
    let Ok(at) = shoal_fuse::resolve(at) else { return Ok(false) };
    Ok(under(&at)?.iter().any(|mount| mount.at == at))
}

/// Whether a FUSE mount at `at` has a daemon. This one waits for it, if it is paused.
pub fn is_mounted(at: &Path) -> Result<bool> {
    Ok(is_listed(at)? && nix::sys::statfs::statfs(at).is_ok())
}

impl Mounted {
    /// Fails every call that waits on the mount, and every later one. It stays in the tree.
    pub fn abort(&self) -> io::Result<()> {
        shoal_fuse::open_abort(self.device)?.write_all(b"1")
    }

    /// Fails every call that waits on the mount, and unmounts it even if it is in use.
    pub fn remove(&self) -> Result<()> {
        // This is how a user aborts a connection; for root the forced unmount does it.
        let _ = self.abort();
        shoal_fuse::force_unmount(&self.at).with_context(|| format!("can't unmount {}", self.at.display()))
    }
}

/// A line of proc_pid_mountinfo(5), if it is about FUSE.
fn parse(line: &[u8]) -> Option<Mounted> {
    let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
    let kind = fields.iter().skip(6).skip_while(|&&field| field != b"-").nth(1)?;
    let (major, minor) = str::from_utf8(fields[2]).ok()?.split_once(':')?;
    let device = (major.parse().ok()?, minor.parse().ok()?);
    kind.starts_with(b"fuse").then_some(Mounted { at: unescape(fields[4])?, device })
}

/// Spaces and the like are written as a backslash and three octal digits.
fn unescape(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fuse_mounts_are_found_and_their_paths_are_unescaped() {
        let fuse = br"91 29 7:3 / /tmp/a\040b\134/mnt/0 rw shared:5 - fuseblk.shoal /dev/loop3 rw";
        assert_eq!(parse(fuse), Some(Mounted { at: r"/tmp/a b\/mnt/0".into(), device: (7, 3) }));
        assert_eq!(parse(b"29 1 254:0 / /fuse rw - ext4 fuse rw"), None);
        assert_eq!(parse(b""), None);
    }
}
