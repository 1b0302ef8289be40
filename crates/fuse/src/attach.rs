//! Puts a mount into the tree and takes it out, in the ways that only root can.
//!
//! `sync` and `syncfs` never reach a plain FUSE daemon on most kernels, yet return success. Since
//! Linux 6.18 they reach one that is mounted on a block device, so ours is: on an empty loop device that
//! nothing reads, and that the kernel frees with the mount.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::process::{Command, Stdio};

use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::fs::{AtFlags, CWD, MemfdFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags};

/// Dirty pages are dropped one round trip at a time, and all must go in the last quarter of a lease that
/// isn't renewed. The default lease has room for about six times this.
const MAX_DIRTY: u64 = 16 << 20;

/// A `fuseblk` mount that isn't in the tree yet.
pub struct Detached {
    connection: File,
    mount: OwnedFd,
}

impl Detached {
    pub fn new() -> io::Result<Self> {
        let context = mount::fsopen("fuseblk", FsOpenFlags::FSOPEN_CLOEXEC)?;
        let (_until_mounted, source) = empty_loop_device()?;
        let connection = File::options().read(true).write(true).open("/dev/fuse")?;
        let fd = connection.as_raw_fd().to_string();
        let options = [
            ("source", &*source),
            ("subtype", "shoal"),
            ("fd", &fd),
            ("rootmode", "40000"),
            ("user_id", "0"),
            ("group_id", "0"),
            ("blksize", "4096"),
        ];
        for (name, value) in options {
            mount::fsconfig_set_string(&context, name, value)?;
        }
        for name in ["default_permissions", "allow_other"] {
            mount::fsconfig_set_flag(&context, name)?;
        }
        mount::fsconfig_create(&context)?;
        let mount =
            mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;
        Ok(Self { connection, mount })
    }

    /// Gives the connection to serve. A dead mount at `at` is replaced without ever uncovering the
    /// directory, on which a program's writes and syncs would succeed and mean nothing.
    pub fn attach(self, at: &Path) -> io::Result<OwnedFd> {
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
        let place = |flags| mount::move_mount(&self.mount, "", CWD, at, flags);
        // Linux before 6.5 can't do it, and the directory is then bare for a moment.
        if is_dead(at) && place(flags | MoveMountFlags::MOVE_MOUNT_BENEATH).is_ok() {
            force_unmount(at)?;
        } else {
            clear_if_dead(at)?;
            place(flags)?;
        }
        Ok(self.connection.into())
    }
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

pub fn clear_if_dead(at: &Path) -> io::Result<()> {
    while is_dead(at) {
        force_unmount(at)?;
    }
    Ok(())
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
    match mount::unmount(at, UnmountFlags::FORCE | UnmountFlags::DETACH) {
        Err(Errno::PERM) => {
            let helper =
                Command::new("fusermount3").args(["-uz", "--"]).arg(at).stdin(Stdio::null()).output()?;
            let said = String::from_utf8_lossy(&helper.stderr);
            if helper.status.success() { Ok(()) } else { Err(io::Error::other(said.trim())) }
        }
        unmounted => Ok(unmounted?),
    }
}
