//! How a daemon tells whoever started it that it is ready, and `--background`, which starts one that way.
//!
//! systemd gets a datagram at `$NOTIFY_SOCKET`. `--background` gets the word on the daemon's standard output,
//! which is a socket with no name, so that nobody else can say it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::fcntl::OFlag;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, dup2_stdout, setsid};

use crate::Exit;

const SOCKET: &str = "NOTIFY_SOCKET";
const READY: &[u8] = b"READY=1";
/// Set for the copy that is to do the work.
const DETACHED: &str = "SHOAL_DETACHED";

pub fn is_detached() -> bool {
    std::env::var_os(DETACHED).is_some()
}

pub fn say_ready() -> io::Result<()> {
    if is_detached() {
        let said = io::stdout().write_all(READY).and_then(|()| io::stdout().flush());
        dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        return said;
    }
    let Some(name) = std::env::var_os(SOCKET) else { return Ok(()) };
    let address = match name.as_bytes() {
        [b'@', rest @ ..] => SocketAddr::from_abstract_name(rest),
        path => SocketAddr::from_pathname(OsStr::from_bytes(path)),
    };
    UnixDatagram::unbound()?.send_to_addr(READY, &address?).map(drop)
}

/// Runs this same command in a session of its own, and gives its pid once it is ready. If it ends before
/// that, its last words are ours; and if we are interrupted, it is stopped.
pub fn detach(log: &Path) -> Result<u32> {
    let _ = log.parent().map(fs::create_dir_all);
    let opened = shoal_cluster::own_file(log, OFlag::O_APPEND, 0o644);
    let mut file = opened.with_context(|| format!("can't write {}; give --log-file", log.display()))?;
    let start = file.seek(SeekFrom::End(0))?;
    let (mut socket, theirs) = UnixStream::pair()?;
    socket.set_read_timeout(Some(Duration::from_millis(20)))?;
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        signal_hook::flag::register(signal as i32, interrupted.clone())?;
    }

    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env_remove(SOCKET).env(DETACHED, "1");
    command.stdin(Stdio::null()).stdout(OwnedFd::from(theirs)).stderr(file.try_clone()?);
    // SAFETY: `setsid` is safe to call between `fork` and `exec`.
    let mut child = unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) }.spawn()?;
    let ended = loop {
        // `command` keeps the other end open, so this waits even once the daemon has ended.
        let mut word = [0; READY.len()];
        if socket.read_exact(&mut word).is_ok() && word == READY {
            return Ok(child.id());
        }
        if interrupted.swap(false, Ordering::Relaxed) {
            kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM)?;
        }
        if let Some(ended) = child.try_wait()? {
            break ended;
        }
    };
    let mut said = String::new();
    file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_string(&mut said))?;
    let why = said.lines().rev().find_map(|line| line.strip_prefix("shoal: "));
    let code = ended.code().filter(|code| *code != 0).map_or(Exit::FAILED, |code| code as u8);
    Err(Exit::with(
        code,
        why.map_or(format!("it ended before it was ready; see {}", log.display()), Into::into),
    ))
}
