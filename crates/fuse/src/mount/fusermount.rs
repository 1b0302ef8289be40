//! Mounts for an ordinary user, through `fusermount3`.
//!
//! That can't mount on a dead mount, nor on a directory that its user may not write. Yet nothing must land on the
//! bare directory while a dead mount is replaced. So the directory is *sealed*, by taking away its owner's
//! rights, as soon as it is covered. The next mount is made on a new directory beside it, which is then renamed into its place.
//! Its owner can lift such a seal, so a node never uncovers the directory if it can help that.

use std::ffi::{CStr, CString};
use std::fs::{self, File, Permissions};
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::unistd::{ForkResult, Pid, fork, geteuid};
use rustix::fs::{Mode, RenameFlags, XattrFlags, renameat_with};
use rustix::io::{Errno, FdFlags};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags, mount_change};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::attach::{ensure_empty, force_unmount, identify, is_dead};
use super::occupancy;
use super::options::Restrictions;
use crate::reentry::find_mount::ONLY_PATH;

/// The source that a mount shows if the directory beneath it can't be replaced, and so isn't sealed.
const UNSEALED: &str = "shoal-unsealed";

/// Gives the connection to serve.
pub fn mount(at: &Path, restrictions: Restrictions) -> io::Result<OwnedFd> {
    if is_dead(at) {
        let refusal = |why: io::Error| {
            io::Error::other(format!(
                "its dead mount can't be replaced safely ({why}); stop the programs that write there, \
                 run `fusermount3 -uz` and `chmod u+rwx` on it, and mount again"
            ))
        };
        let beside = check_sealed(at).and_then(|()| Beside::new(at)).map_err(refusal)?;
        let dead = identify(at)?.device.1;
        if let Ok(renamer) = Renamer::start(&beside.0, at, RenameFlags::EXCHANGE) {
            return beside.mount_and_exchange(renamer, dead, restrictions).map_err(refusal);
        }
        // This one only shows that it can be done. It would still have the dead mount.
        Renamer::start(&beside.0, at, RenameFlags::empty()).map_err(refusal)?;
        uncover(at)?;
        return beside.mount_and_rename(at, Some(dead), restrictions).map_err(advise_unsealing);
    }
    // Programs may still be trying a sealed one. If another node claims it, it is only bare in our namespace.
    if is_sealed(at) && !occupancy::is_claimed(&open_sealed(at)?, None)? {
        let moved = Beside::new(at).and_then(|beside| beside.mount_and_rename(at, None, restrictions));
        return moved.map_err(advise_unsealing);
    }
    mount_and_seal(at, restrictions)
}

/// Takes dead mounts off a directory, which is left sealed.
fn uncover(dir: &Path) -> io::Result<()> {
    while is_dead(dir) {
        force_unmount(dir)?;
    }
    // Another `shoal mount` may have been quicker, and this would seal the top of the volume.
    if !may_seal(dir) {
        return Err(io::Error::other("what is there now can't be replaced"));
    }
    set_sealed(dir, true)
}

/// `dead` is the number of the connection whose mount was there.
fn ensure_unclaimed(bare: &Path, dead: Option<u32>) -> io::Result<()> {
    if occupancy::is_claimed(&open_sealed(bare)?, dead)? {
        return Err(io::Error::other("another node has a mount on this directory"));
    }
    Ok(())
}

fn advise_unsealing(why: io::Error) -> io::Error {
    io::Error::other(format!(
        "an earlier mount has sealed it, and it can't be replaced safely ({why}); \
         stop the programs that write there, run `chmod u+rwx` on it, and mount again"
    ))
}

/// Root is kept out by no mode.
pub fn is_sealed(bare: &Path) -> bool {
    !crate::is_root() && may_seal(bare) && bare.metadata().is_ok_and(|dir| dir.mode() & libc::S_IRWXU == 0)
}

pub fn unseal(bare: &Path) -> io::Result<()> {
    if is_sealed(bare) { set_sealed(bare, false) } else { Ok(()) }
}

fn may_seal(dir: &Path) -> bool {
    dir.metadata().is_ok_and(|found| found.uid() == geteuid().as_raw()) && occupancy::is_local(dir)
}

/// Only its owner can use such a mount, so only the owner's rights matter. A reader would take it for an empty volume.
fn set_sealed(dir: &Path, is_sealed: bool) -> io::Result<()> {
    let mode = dir.metadata()?.mode();
    let mode = if is_sealed { mode & !libc::S_IRWXU } else { mode | libc::S_IRWXU };
    fs::set_permissions(dir, Permissions::from_mode(mode))
}

/// Its owner may read it for a moment, but can make nothing in it.
fn open_sealed(dir: &Path) -> io::Result<File> {
    let sealed = dir.metadata()?.permissions();
    fs::set_permissions(dir, Permissions::from_mode(sealed.mode() | libc::S_IRUSR))?;
    let opened = File::open(dir);
    fs::set_permissions(dir, sealed).and(opened)
}

/// For the directory beneath the mount at `at`.
fn check_sealed(at: &Path) -> io::Result<()> {
    let (major, minor) = identify(at)?.device;
    let (device, source) = (format!(" {major}:{minor} "), format!(" - fuse.shoal {UNSEALED} "));
    let table = fs::read("/proc/self/mountinfo")?;
    let is_unsealed = |line: &str| line.contains(&device) && line.contains(&source);
    if String::from_utf8_lossy(&table).lines().any(is_unsealed) {
        return Err(io::Error::other("the directory is another user's, or isn't local"));
    }
    Ok(())
}

fn mount_and_seal(at: &Path, restrictions: Restrictions) -> io::Result<OwnedFd> {
    if !may_seal(at) || set_sealed(at, false).is_err() {
        return run(at, UNSEALED, restrictions);
    }
    ensure_empty(at)?;
    let beneath = File::open(at)?;
    let connection = run(at, "shoal", restrictions)?;
    let covered = PathBuf::from(format!("/proc/self/fd/{}", beneath.as_raw_fd()));
    // It can't be listed once it is sealed, so it loses the right to write first.
    fs::set_permissions(&covered, Permissions::from_mode(covered.metadata()?.mode() & !libc::S_IWUSR))?;
    if let Err(refusal) = ensure_empty(&covered) {
        drop(connection);
        return unmount(at).and_then(|()| set_sealed(&covered, false)).and(Err(refusal));
    }
    set_sealed(&covered, true)?;
    occupancy::claim(beneath, identify(at)?.device.1)?;
    Ok(connection)
}

fn run(at: &Path, source: &str, restrictions: Restrictions) -> io::Result<OwnedFd> {
    let always = format!("fsname={source},subtype=shoal,default_permissions,noatime");
    let options = restrictions.names().fold(always, |all, name| format!("{all},{name}"));
    let (ours, theirs) = UnixStream::pair()?;
    let mut command = Command::new(program());
    command.args(["-o", &options, "--"]).arg(at).env("_FUSE_COMMFD", theirs.as_raw_fd().to_string());
    // SAFETY: a bare system call is allowed between `fork` and `exec`.
    unsafe { command.pre_exec(move || Ok(rustix::io::fcntl_setfd(&theirs, FdFlags::empty())?)) };
    finish(command)?;

    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut sent = RecvAncillaryBuffer::new(&mut room);
    recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut sent, RecvFlags::CMSG_CLOEXEC)?;
    let connection = sent.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    connection.ok_or_else(|| io::Error::other("fusermount3 gave no connection"))
}

pub fn unmount(at: &Path) -> io::Result<()> {
    let mut command = Command::new(program());
    command.args(["-uz", "--"]).arg(at);
    finish(command)
}

pub fn find() -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let named = |name| std::env::split_paths(&path).map(|dir| dir.join(name)).find(|it| it.exists());
    named("fusermount3").or_else(|| named("fusermount"))
}

fn program() -> PathBuf {
    find().unwrap_or_else(|| "/bin/fusermount3".into())
}

fn finish(mut command: Command) -> io::Result<()> {
    let ended = command.stdin(Stdio::null()).output()?;
    let said = String::from_utf8_lossy(&ended.stderr);
    if ended.status.success() { Ok(()) } else { Err(io::Error::other(said.trim())) }
}

/// Gives a directory the group, ACLs and mode of the one that it replaces. A group that we may not give it gets no rights.
fn copy_rights(old: &Path, new: &File) -> io::Result<()> {
    let (found, mut acl) = (old.metadata()?, vec![0; 1 << 16]);
    let has_group = std::os::unix::fs::fchown(new, None, Some(found.gid())).is_ok();
    for name in ["system.posix_acl_access", "system.posix_acl_default"] {
        match rustix::fs::getxattr(old, name, &mut acl[..]) {
            Ok(len) => rustix::fs::fsetxattr(new, name, &acl[..len], XattrFlags::empty())?,
            // It may have inherited one.
            Err(_) => _ = rustix::fs::fremovexattr(new, name),
        }
    }
    new.set_permissions(Permissions::from_mode(found.mode() & if has_group { !0 } else { !libc::S_IRWXG }))
}

/// A new directory next to the place of a mount. It is removed when dropped, if it is still there.
struct Beside(PathBuf);

impl Beside {
    fn new(at: &Path) -> io::Result<Self> {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let path = at.with_file_name(format!(".shoal-{}-{time:x}", std::process::id()));
        let failure = |error| io::Error::other(format!("no directory can be made beside it: {error}"));
        fs::create_dir(&path).map(|()| Self(path)).map_err(failure)
    }

    /// Mounts move with their directories, so the place is never bare. The dead one is taken away under our name.
    fn mount_and_exchange(
        self,
        mut renamer: Renamer,
        dead: u32,
        restrictions: Restrictions,
    ) -> io::Result<OwnedFd> {
        let beneath = File::open(&self.0)?;
        let connection = mount_and_seal(&self.0, restrictions)?;
        let exchanged = renamer.rename().and_then(|()| {
            uncover(&self.0)
                .and_then(|()| ensure_unclaimed(&self.0, Some(dead)))
                .and_then(|()| copy_rights(&self.0, &beneath))
                .inspect_err(|_| drop(renamer.rename()))
        });
        exchanged.inspect_err(|_| drop(unmount(&self.0))).map(|()| connection)
    }

    fn mount_and_rename(
        self,
        at: &Path,
        dead: Option<u32>,
        restrictions: Restrictions,
    ) -> io::Result<OwnedFd> {
        ensure_unclaimed(at, dead)?;
        copy_rights(at, &File::open(&self.0)?)?;
        let mut renamer = Renamer::start(&self.0, at, RenameFlags::empty())?;
        let connection = mount_and_seal(&self.0, restrictions)?;
        renamer.rename().inspect_err(|_| drop(unmount(&self.0))).map(|()| connection)
    }
}

impl Drop for Beside {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}

/// A process that can rename a directory with a mount on it. Linux refuses that only within a mount namespace
/// that has the mount, so the process makes one of its own beforehand.
struct Renamer {
    process: Pid,
    socket: UnixStream,
}

impl Renamer {
    /// Both are in one directory. For an exchange, `to` may have a mount already.
    fn start(from: &Path, to: &Path, how: RenameFlags) -> io::Result<Self> {
        let above = rustix::fs::open(from.parent().unwrap_or(from), ONLY_PATH, Mode::empty())?;
        let spare = CString::new(from.as_os_str().as_encoded_bytes())?;
        let [from, to] =
            [from, to].map(|path| CString::new(path.file_name().unwrap_or_default().as_encoded_bytes()));
        let (from, to, (socket, mut theirs)) = (from?, to?, UnixStream::pair()?);
        // SAFETY: the child makes only system calls.
        let process = match unsafe { fork() }? {
            ForkResult::Parent { child } => child,
            // SAFETY: it has one thread, which is alone in using what it unshares.
            ForkResult::Child => unsafe {
                drop(socket);
                let code = |outcome: Result<(), Errno>| [outcome.err().map_or(0, Errno::raw_os_error) as u8];
                let mut outcome =
                    unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS).and_then(|()| {
                        mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
                        if how == RenameFlags::EXCHANGE { shed_mounts(&spare) } else { Ok(()) }
                    });
                while theirs.write_all(&code(outcome)).and_then(|()| theirs.read_exact(&mut [0])).is_ok() {
                    outcome = renameat_with(&above, &*from, &above, &*to, how);
                }
                libc::_exit(0)
            },
        };
        drop(theirs);
        let mut renamer = Self { process, socket };
        renamer.outcome("no user namespace can be made").map(|()| renamer)
    }

    fn rename(&mut self) -> io::Result<()> {
        self.socket.write_all(&[0])?;
        self.outcome("no other directory can take its place")
    }

    fn outcome(&mut self, failure: &str) -> io::Result<()> {
        let mut code = [0];
        self.socket.read_exact(&mut code)?;
        let error = io::Error::from_raw_os_error(code[0].into());
        if code == [0] { Ok(()) } else { Err(io::Error::other(format!("{failure}: {error}"))) }
    }
}

/// Leaves our mount namespace with only an empty root. Mounts that it has inherited can't be taken away singly.
fn shed_mounts(spare: &CStr) -> Result<(), Errno> {
    rustix::mount::mount(c"none", spare, c"tmpfs", MountFlags::empty(), c"")?;
    rustix::process::chdir(spare)?;
    rustix::process::pivot_root(c".", c".")?;
    rustix::mount::unmount(c".", UnmountFlags::DETACH)
}

impl Drop for Renamer {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
        let _ = nix::sys::wait::waitpid(self.process, None);
    }
}
