//! Ends the mount's connection when the process is killed.
//!
//! The kernel does that once `/dev/fuse` is closed, but that takes the death of every thread, and one
//! that is revoking can be waiting, unkillably, for a request that now nobody will answer. The process
//! would then never die, and programs on the mount would hang instead of getting errors.
//! Only another process can break that circle, and a shell that sleeps is the smallest there is.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

/// Acts when the thread that made it dies, or when it is dropped.
pub struct Undertaker(Child);

impl Undertaker {
    /// For the mount with this device number.
    pub fn new((major, minor): (u32, u32)) -> io::Result<Self> {
        let name = format!("{}/abort", major << 20 | minor);
        let abort = File::options()
            .write(true)
            .open(format!("/sys/fs/fuse/connections/{name}"))
            .or_else(|_| open_in_own_mount(&name))?;
        let mut shell = Command::new("/bin/sh");
        shell
            .args(["-c", "trap : USR1; read _; echo 1", "shoal-undertaker"])
            .current_dir("/")
            .process_group(0);
        shell.stdin(Stdio::piped()).stdout(abort).stderr(Stdio::null());
        // SAFETY: `prctl` is a bare system call, which is allowed between `fork` and `exec`.
        unsafe { shell.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGUSR1))) };
        shell.spawn().map(Self)
    }
}

/// For a machine on which FUSE's control file system isn't mounted.
fn open_in_own_mount(name: &str) -> io::Result<File> {
    let context = mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_create(&context)?;
    let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(root, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

impl Drop for Undertaker {
    fn drop(&mut self) {
        // Waiting closes its input.
        let _ = self.0.wait();
    }
}
