//! Puts a mount into the tree and takes it out. An ordinary user's goes by `fusermount`.
//!
//! On the bare directory a program's writes and syncs would succeed and mean nothing. So neither a node that ends nor
//! one that replaces a dead mount ever uncovers a directory that can be written (`mount/seal`). And no mount hides files.
//!
//! `sync` and `syncfs` never reach a plain FUSE daemon on most kernels, yet return success. Since
//! Linux 6.18 they reach one that is mounted on a block device, so ours is: on an empty loop device that
//! nothing reads, and that the kernel frees with the mount.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, MemfdFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags};
use tracing::debug;

use super::options::Restrictions;
use super::{fusermount, occupancy, seal};

/// Dirty pages are dropped one round trip at a time, and all must go in the last quarter of a lease that
/// isn't renewed. The default lease has room for about six times this.
const MAX_DIRTY: u64 = 16 << 20;

/// How a mount came to be where it is.
#[derive(Clone, Copy)]
pub struct Placed {
    pub on_block_device: bool,
    /// Whether the place refused writes before: it had a dead mount, or was sealed.
    was_guarded: bool,
    /// That dead mount, if it is still beneath ours.
    covered: Option<Identity>,
    by_fusermount: bool,
}

impl Placed {
    /// After a start that has failed. A place that refused writes keeps the mount, which does so too.
    pub fn undo(self, at: &Path) -> io::Result<()> {
        if self.was_guarded { Ok(()) } else { force_unmount(at).and_then(|()| self.tidy(at)) }
    }

    /// Makes sure that the place will refuse writes once the mount has gone.
    pub fn guard(self, at: &Path) -> io::Result<()> {
        if self.by_fusermount {
            // The next node may start before this one has ended.
            occupancy::give_up();
            Err(io::Error::other(
                "only a mode would keep its owner out, and programs such as rsync change that",
            ))
        } else if self.covered.is_some() {
            Ok(())
        } else {
            seal::seal_beneath(at)
        }
    }

    /// For once somebody has asked for the mount to be taken out of the tree, and it is.
    pub fn tidy(self, at: &Path) -> io::Result<()> {
        if self.covered.is_some() && self.covered == identify(at).ok() {
            while is_dead(at) {
                detach_dead(at)?;
            }
        }
        unseal(at)
    }
}

/// Makes `at` an ordinary directory again, unless something is mounted there.
pub fn unseal(at: &Path) -> io::Result<()> {
    if is_bare(at) { seal::unseal(at).and_then(|()| fusermount::unseal(at)) } else { Ok(()) }
}

pub fn is_bare(at: &Path) -> bool {
    at.parent().is_some_and(|above| identify(above).ok() == identify(at).ok())
}

/// Whether the connection's mount is gone or aborted.
pub fn has_ended(connection: &impl AsFd) -> bool {
    let mut events = [PollFd::new(connection, PollFlags::empty())];
    poll(&mut events, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// `at` without links. Unlike `canonicalize`, this asks nothing of a mount that is there.
pub fn resolve(at: &Path) -> io::Result<PathBuf> {
    let place = rustix::fs::open(at, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    std::fs::read_link(format!("/proc/self/fd/{}", place.as_raw_fd()))
}

/// Mounts in the best way that this process may. Gives the connection to serve.
pub fn attach(at: &Path, restrictions: Restrictions) -> io::Result<(OwnedFd, Placed)> {
    ensure_empty(at)?;
    let dead = is_dead(at).then(|| identify(at)).transpose()?;
    let was_guarded = dead.is_some() || seal::is_sealed(at) || fusermount::is_sealed(at);
    let beneath = rustix::fs::open(at, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let beneath = (!was_guarded).then_some(beneath);
    let mut placed = Placed { on_block_device: true, was_guarded, covered: dead, by_fusermount: false };
    let detached = detached("fuseblk", restrictions).or_else(|error| {
        debug!(%error, "can't mount on a loop device");
        placed.on_block_device = false;
        detached("fuse", restrictions)
    });
    let connection = match detached {
        Ok((connection, mount)) => {
            let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
            let place = |flags| mount::move_mount(&mount, "", CWD, at, flags);
            // Linux before 6.5 can't do it, and ours then goes on top.
            if dead.is_some() && place(flags | MoveMountFlags::MOVE_MOUNT_BENEATH).is_ok() {
                detach_dead(at)?;
                placed.covered = None;
            } else {
                place(flags)?;
            }
            connection
        }
        Err(_) if crate::is_root() => mount_on_top(at, restrictions)?,
        Err(_) => {
            placed = Placed { covered: None, by_fusermount: true, ..placed };
            fusermount::mount(at, restrictions)?
        }
    };
    // A program may have made a file since the first look.
    if let Some(Err(refusal)) =
        beneath.map(|it| ensure_empty(format!("/proc/self/fd/{}", it.as_raw_fd()).as_ref()))
    {
        drop(connection);
        return placed.undo(at).and(Err(refusal));
    }
    Ok((connection, placed))
}

/// Fails if a mount at `at` would hide files. A dead mount, or a sealed directory, lists none.
pub fn ensure_empty(at: &Path) -> io::Result<()> {
    let Some(Ok(first)) = at.read_dir().ok().and_then(|mut names| names.next()) else { return Ok(()) };
    let name = first.file_name();
    Err(io::Error::other(if crate::is_outside_shoal(at).unwrap_or(true) {
        format!(
            "it isn't empty, and a mount would hide {name:?} and whatever else is in it; move that away first"
        )
    } else {
        format!("it isn't empty: it has {name:?}, of a volume that is mounted already")
    }))
}

const FLAGS: [&str; 2] = ["default_permissions", "allow_other"];

/// A new connection, and the options that give it to a mount.
fn connect() -> io::Result<(OwnedFd, [(&'static str, String); 5])> {
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    let fd = connection.as_raw_fd().to_string();
    let options =
        [("subtype", "shoal"), ("fd", &fd), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")];
    Ok((connection.into(), options.map(|(name, value)| (name, value.into()))))
}

/// A connection, and its mount, which isn't in the tree yet.
fn detached(kind: &str, restrictions: Restrictions) -> io::Result<(OwnedFd, OwnedFd)> {
    let context = mount::fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    let until_mounted = (kind == "fuseblk").then(empty_loop_device).transpose()?;
    mount::fsconfig_set_string(&context, "source", until_mounted.as_ref().map_or("shoal", |(_, path)| path))?;
    if until_mounted.is_some() {
        mount::fsconfig_set_string(&context, "blksize", "4096")?;
    }
    let (connection, options) = connect()?;
    for (name, value) in options {
        mount::fsconfig_set_string(&context, name, value)?;
    }
    for name in FLAGS.into_iter().chain(restrictions.ro.then_some("ro")) {
        mount::fsconfig_set_flag(&context, name)?;
    }
    mount::fsconfig_create(&context)?;
    Ok((connection, mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, restrictions.attributes())?))
}

/// For a sandbox that allows only the older call.
fn mount_on_top(at: &Path, restrictions: Restrictions) -> io::Result<OwnedFd> {
    let (connection, options) = connect()?;
    let options = options.map(|(name, value)| format!("{name}={value}")).join(",");
    let options = std::ffi::CString::new(format!("{options},{}", FLAGS.join(",")))?;
    mount::mount("shoal", at, "fuse", restrictions.flags(), &*options)?;
    Ok(connection)
}

/// As for any file system, `ro` then holds for every copy of the mount, and the rest for this one.
pub fn remount(at: &Path, restrictions: Restrictions) -> io::Result<()> {
    Ok(mount::mount_remount(at, restrictions.flags(), "")?)
}

/// Opens the file that ends a connection when it is written.
pub fn open_abort((major, minor): (u32, u32)) -> io::Result<File> {
    let name = format!("{}/abort", major << 20 | minor);
    File::options().write(true).open(format!("/sys/fs/fuse/connections/{name}")).or_else(|_| {
        // FUSE's control file system isn't mounted on this machine.
        let context = mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        mount::fsconfig_create(&context)?;
        let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        Ok(rustix::fs::openat(root, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
    })
}

/// The device, which stays ours for as long as something has it open, and its path.
fn empty_loop_device() -> io::Result<(File, String)> {
    let control = File::open("/dev/loop-control")?;
    let backing = File::from(rustix::fs::memfd_create("shoal", MemfdFlags::CLOEXEC)?);
    backing.set_len(4096)?;
    // SAFETY: it is all integers, for which zeros are the defaults.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    (config.fd, config.info.lo_flags) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
    loop {
        // SAFETY: this request takes no argument.
        let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) };
        if number < 0 {
            return Err(io::Error::last_os_error());
        }
        let path = format!("/dev/loop{number}");
        let configured = File::options().read(true).write(true).open(&path).and_then(|device| {
            // SAFETY: this request reads a `loop_config`, which outlives the call.
            let failed = unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &raw const config) };
            if failed == 0 { Ok(device) } else { Err(io::Error::last_os_error()) }
        });
        match configured {
            // Somebody else got there first.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
            device => return Ok((device?, path)),
        }
    }
}

/// Waits if a paused daemon is there. Unlike `stat`, this is never answered from the kernel's cache.
pub fn is_dead(at: &Path) -> bool {
    matches!(rustix::fs::statfs(at), Err(Errno::NOTCONN | Errno::CONNABORTED))
}

/// A device number goes to the next mount as soon as it is free. So does `id`, before Linux 6.8.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    pub device: (u32, u32),
    id: u64,
}

/// Which mount is at `at`, without asking its daemon.
pub fn identify(at: &Path) -> io::Result<Identity> {
    let wanted = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let status = rustix::fs::statx(CWD, at, AtFlags::STATX_DONT_SYNC, wanted)?;
    Ok(Identity { device: (status.stx_dev_major, status.stx_dev_minor), id: status.stx_mnt_id })
}

/// Has the kernel make programs wait rather than keep more than [`MAX_DIRTY`] bytes of stores. Needs Linux 6.2.
pub fn limit_dirty_pages(Identity { device: (major, minor), .. }: Identity) -> io::Result<()> {
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    let limit = format!("/sys/class/bdi/{major}:{minor}{suffix}/max_bytes");
    let present: u64 = std::fs::read_to_string(&limit)?.trim().parse().map_err(io::Error::other)?;
    if present > MAX_DIRTY { std::fs::write(limit, MAX_DIRTY.to_string()) } else { Ok(()) }
}

/// Unmounts whatever FUSE mount is at `at`: live, hung or dead, and in use or not.
///
/// As root it first fails every call that waits on the mount. Otherwise unmounting `fuseblk` would
/// itself wait for the daemon, and for ever if that is us and we are killed meanwhile.
pub fn force_unmount(at: &Path) -> io::Result<()> {
    unmount(at, UnmountFlags::FORCE | UnmountFlags::DETACH)
}

/// It leaves the abort to the warden, which may be failing each call itself while it waits (`warden/await_replies`).
fn detach_dead(at: &Path) -> io::Result<()> {
    unmount(at, UnmountFlags::DETACH)
}

fn unmount(at: &Path, how: UnmountFlags) -> io::Result<()> {
    match mount::unmount(at, how) {
        Err(Errno::PERM) => fusermount::unmount(at),
        unmounted => Ok(unmounted?),
    }
}
