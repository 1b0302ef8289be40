//! What a process says about itself, in a file that it keeps locked for as long as it lives.
//!
//! The lock, not the pid, is the proof of life. The kernel drops it before the process becomes a
//! zombie, no other process inherits it, and it outlasts neither a reboot nor a copy of the file.
//! So a reused pid is never mistaken for ours, and a process started twice runs once.
//!
//! Whoever can open a file can lock it. So only its owner can open this one, and only a write lock is believed.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use shoal_format::Term;

/// A record is padded to this, so that one write replaces it whole.
const RECORD_BYTES: usize = 96;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Record {
    pub pid: u32,
    pub ready: bool,
    pub leading: bool,
    /// The last in which this server led, in this life or an earlier one.
    pub term: Term,
    /// Whether a node has all its changes saved. It says so once it is stopping, since `down` isn't its parent and may kill it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved: Option<bool>,
    /// When it began, as `/proc` has it. That tells it from its number's next owner while it is dying, and has no lock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    began: Option<u64>,
}

impl Record {
    /// Its build doesn't say what it has saved. Nor does it say when it began.
    pub fn is_of_earlier_build(&self) -> bool {
        self.saved.is_none() && self.began.is_none()
    }
}

/// The process's own end. It must not open the file a second time: closing that would unlock it.
pub struct PidFile {
    file: File,
    record: Record,
}

impl PidFile {
    pub fn claim(path: &Path) -> Result<Self> {
        let file = open(path)?;
        match fcntl(&file, FcntlArg::F_SETLK(&whole_file(libc::F_WRLCK))) {
            Err(Errno::EAGAIN | Errno::EACCES) => bail!("another process is running with {}", path.display()),
            locked => locked.with_context(|| format!("can't lock {}", path.display()))?,
        };
        let (pid, began) = (std::process::id(), Stat::of("self").number(Stat::BEGAN));
        let record = Record { pid, began, term: read(&file).term, ..Record::default() };
        let claimed = Self { file, record };
        claimed.write().with_context(|| format!("can't write {}", path.display()))?;
        Ok(claimed)
    }

    pub fn set_ready(&mut self) {
        self.record.ready = true;
        self.publish();
    }

    pub fn set_leading(&mut self, term: Option<Term>) {
        self.record.leading = term.is_some();
        self.record.term = term.unwrap_or(self.record.term);
        self.publish();
    }

    pub fn set_saved(&mut self, is_saved: bool) {
        if self.record.saved.replace(is_saved) != Some(is_saved) {
            self.publish();
        }
    }

    fn publish(&self) {
        if let Err(error) = self.write() {
            tracing::warn!("can't update the pid file: {error}");
        }
    }

    fn write(&self) -> Result<()> {
        let line = format!("{:1$}\n", serde_json::to_string(&self.record)?, RECORD_BYTES - 1);
        Ok(self.file.write_all_at(line.as_bytes(), 0)?)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Running,
    Paused,
    /// Killed or exiting, but perhaps still holding its port, disk or mount.
    Dying,
    Gone,
}

/// A process, as seen from outside.
#[derive(Debug, Clone, Copy)]
pub struct Sighting {
    pub life: Life,
    pub record: Record,
}

impl Sighting {
    pub fn of(path: &Path) -> Self {
        let Ok(file) = File::open(path) else { return Self { life: Life::Gone, record: Record::default() } };
        // Only a write lock stands in the way of this one.
        let mut lock = whole_file(libc::F_RDLCK);
        let asked = fcntl(&file, FcntlArg::F_GETLK(&mut lock));
        let locked = asked.is_ok() && i32::from(lock.l_type) != libc::F_UNLCK;
        let mut record = read(&file);
        // It is -1 for a lock that belongs to no process.
        let holder = u32::try_from(lock.l_pid).unwrap_or(0);
        if locked && record.pid != holder {
            // It has yet to replace its predecessor's record.
            record = Record { pid: holder, term: record.term, ..Record::default() };
        }
        let life = match (life_of(record.pid, record.began), locked) {
            (Life::Dying, _) => Life::Dying,
            (_, false) => Life::Gone,
            (Life::Paused, true) => Life::Paused,
            // Also if `/proc` hides it from us.
            (_, true) => Life::Running,
        };
        Self { life, record }
    }

    pub fn is_alive(&self) -> bool {
        matches!(self.life, Life::Running | Life::Paused)
    }

    /// Does nothing to a process that isn't alive, whose pid may be another's by now.
    pub fn signal(&self, signal: Signal) {
        // The pid is 0 if it is in another namespace, and `kill` would take that to mean our group.
        if let (true, Ok(pid @ 1..)) = (self.is_alive(), i32::try_from(self.record.pid)) {
            let _ = kill(Pid::from_raw(pid), signal);
        }
    }
}

/// `kill -9` returns before its victim is dead, and a `restart` that follows must not take it for alive.
fn life_of(pid: u32, began: Option<u64>) -> Life {
    const PF_EXITING: u64 = 4;
    let stat = Stat::of(pid);
    let [flags, threads] = [Stat::FLAGS, Stat::THREADS].map(|field| stat.number(field).unwrap_or(0));
    match stat.field(Stat::STATE) {
        None => Life::Gone,
        _ if began.is_some() && began != stat.number(Stat::BEGAN) => Life::Gone,
        Some("Z" | "X") if threads <= 1 => Life::Gone,
        _ if flags & PF_EXITING != 0 || is_killed(pid) => Life::Dying,
        Some("T" | "t") => Life::Paused,
        _ => Life::Running,
    }
}

/// Its fields are numbered as in proc_pid_stat(5).
struct Stat(String);

impl Stat {
    const STATE: usize = 3;
    const FLAGS: usize = 9;
    const THREADS: usize = 20;
    const BEGAN: usize = 22;

    fn of(process: impl std::fmt::Display) -> Self {
        Self(fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default())
    }

    fn field(&self, number: usize) -> Option<&str> {
        self.0.rsplit(')').next()?.split_whitespace().nth(number - Self::STATE)
    }

    fn number(&self, field: usize) -> Option<u64> {
        self.field(field)?.parse().ok()
    }
}

/// A SIGKILL sent to a process stays among its shared pending signals to the end.
fn is_killed(pid: u32) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
}

/// Opens or makes a file that is to be locked.
pub fn open(path: &Path) -> Result<File> {
    let open = || -> Result<File> {
        let file = crate::trust::own_file(path, OFlag::empty(), 0o600)?;
        if file.metadata()?.is_file() {
            // An earlier build made it readable by all.
            file.set_permissions(fs::Permissions::from_mode(0o600))?;
        }
        Ok(file)
    };
    open().with_context(|| format!("can't open {}", path.display()))
}

fn read(file: &File) -> Record {
    let mut line = [0; RECORD_BYTES];
    let len = file.read_at(&mut line, 0).unwrap_or(0);
    serde_json::from_slice(&line[..len]).unwrap_or_default()
}

fn whole_file(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It sends no signal.
    #[test]
    fn a_lock_that_belongs_to_no_process_names_none() {
        let path = std::env::temp_dir().join(format!("shoal-pid-{:x}", rand::random::<u64>()));
        let file = open(&path).unwrap();
        let seen = [libc::F_RDLCK, libc::F_WRLCK].map(|kind| {
            fcntl(&file, FcntlArg::F_OFD_SETLK(&whole_file(kind))).unwrap();
            let seen = Sighting::of(&path);
            (seen.is_alive(), seen.record.pid)
        });
        fs::remove_file(path).unwrap();
        assert_eq!(seen, [(false, 0), (true, 0)]);
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
