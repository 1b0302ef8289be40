//! Does the warden's last work for a node that was killed together with it.
//!
//! Such a node's kernel keeps its mapped pages and the ends of its files for good. And the node may never finish dying: a thread that
//! notifies the kernel can be waiting, unkillably, for a page that now nobody will read. That thread keeps the connection open, so
//! every call on the mount hangs.
//!
//! The *sentinel* is a shell, which `pkill shoal` doesn't hit. It has the warden's descriptors, and waits for the end of a pipe that
//! the node and the warden both hold. It then starts a warden that has only that work to do, and sees to it that both connections
//! are aborted. If it was killed too, the next `shoal mount` does the latter.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, PipeWriter, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc;

use rustix::fs::Mode;

use super::hold_appends::Appenders;
use crate::mount::attach::{identify, open_abort, resolve};
use crate::mount::table;
use crate::reentry::find_mount::ONLY_PATH;

/// Keeps `pipe` open until this process is killed or exits. A stuck thread keeps open all that is in the
/// process's table of descriptors, so it goes to a thread that has a table of its own.
pub fn hold(pipe: PipeWriter) -> io::Result<()> {
    let (number, (tell, told)) = (pipe.as_raw_fd() as u32, mpsc::channel());
    std::thread::Builder::new().name("lifeline".into()).spawn(move || {
        // SAFETY: with this flag the thread gets a table of its own first, and it uses no descriptor.
        let is_apart = unsafe {
            libc::syscall(libc::SYS_close_range, number + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
                && libc::syscall(libc::SYS_close_range, 0, number - 1, 0) == 0
        };
        let _ = tell.send(is_apart);
        loop {
            std::thread::park();
        }
    })?;
    if told.recv() != Ok(true) {
        // Otherwise the warden's death alone would end the connection.
        std::mem::forget(pipe);
    }
    Ok(())
}

/// It is stopped when dropped.
pub struct Sentinel(Child);

impl Sentinel {
    /// For the warden, whose standard output aborts the connection, and whose `last` descriptor to hand down aborts the hidden mount's.
    pub fn start(pipe: OwnedFd, last: RawFd) -> io::Result<Self> {
        // This very program, even if its file is replaced.
        let program = rustix::fs::open("/proc/self/exe", ONLY_PATH, Mode::empty())?;
        let (program, place) = (rustix::io::fcntl_dupfd_cloexec(program, last + 2)?, last + 1);
        let script = format!(
            "trap '' HUP INT TERM; read _; /proc/self/fd/{place} last-warden; echo 1; echo 1 >/proc/self/fd/{last}"
        );
        let mut shell = Command::new("/bin/sh");
        // In its arguments the script would make it pass for a warden, with `pkill -f`.
        shell.args(["-c", "eval \"$WORK\"", "sentinel"]).stdin(pipe).env_clear().env("WORK", script);
        shell.envs(std::env::vars_os().filter(|(name, _)| Appenders::TOLD.iter().any(|told| name == told)));
        // SAFETY: bare system calls are allowed between `fork` and `exec`.
        unsafe {
            shell.pre_exec(move || {
                let is_ready = libc::dup2(program.as_raw_fd(), place) == place
                    && libc::syscall(libc::SYS_close_range, place + 1, u32::MAX, libc::CLOSE_RANGE_CLOEXEC)
                        == 0;
                if is_ready { Ok(()) } else { Err(io::Error::last_os_error()) }
            })
        };
        shell.spawn().map(Self)
    }
}

impl Drop for Sentinel {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Aborts the connection of a mount at `at`, and its hidden mount's, if all who hold the first have been killed. Linux says who does since 6.16.
pub fn abort_if_abandoned(at: &Path) -> io::Result<()> {
    let at = resolve(at)?;
    if !table::read("self")?.iter().any(|mount| mount.is_shoal && mount.at == at) {
        return Ok(());
    }
    let (major, minor) = identify(&at)?.device;
    let held_by = |task: &Path| {
        let texts = listed(&task.join("fdinfo")).filter_map(|file| fs::read_to_string(file).ok());
        let connection = |text: String| text.split_once("fuse_connection:\t")?.1.lines().next()?.parse().ok();
        BTreeSet::<u32>::from_iter(texts.filter_map(connection))
    };
    let holds_ours = |held: &BTreeSet<u32>| held.contains(&(major << 20 | minor));
    let (killed, live): (Vec<_>, Vec<_>) = listed(Path::new("/proc")).partition(|it| is_killed(it));
    let mut tasks = killed.iter().flat_map(|it| listed(&it.join("task")));
    if let Some(held) = tasks.find_map(|task| Some(held_by(&task)).filter(holds_ours))
        && !live.iter().any(|process| holds_ours(&held_by(process)))
    {
        for connection in held {
            open_abort((connection >> 20, connection % (1 << 20)))?.write_all(b"1")?;
        }
    }
    Ok(())
}

/// Its first thread has ended, whatever the others are doing.
fn is_killed(process: &Path) -> bool {
    fs::read(process.join("status")).is_ok_and(|it| String::from_utf8_lossy(&it).contains("\nState:\tZ"))
}

fn listed(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}
