//! Ends a program's leases when one of its mounts is made read-only. The kernel tells no file system of that.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, PipeReader};
use std::sync::atomic::Ordering::Relaxed;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Pid;

use super::keeper::Program;
use crate::mount_table;

/// A table announces only what is done in its own namespace, but a whole file system can be made read-only from any.
const RECHECK: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub struct Remounts {
    table: File,
    read_only: BTreeSet<u64>,
}

fn read_only_mounts(pid: Pid) -> io::Result<BTreeSet<u64>> {
    let mounts = mount_table::read(pid.as_raw_nonzero())?;
    Ok(mounts.iter().filter(|it| it.is_shoal && it.is_read_only).map(|it| it.id).collect())
}

impl Remounts {
    /// Must come before the program has any lease.
    pub fn of(pid: Pid) -> io::Result<Self> {
        let table = File::open(format!("/proc/{}/mountinfo", pid.as_raw_nonzero()))?;
        Ok(Self { table, read_only: read_only_mounts(pid)? })
    }

    /// Returns once the other end of `stop` is closed.
    pub fn watch(mut self, program: &Program, stop: PipeReader) {
        loop {
            let mut events = [PollFd::new(&self.table, PollFlags::PRI), PollFd::new(&stop, PollFlags::IN)];
            let is_quiet = poll(&mut events, Some(&RECHECK)) == Ok(0);
            if !events[1].revents().is_empty() {
                return;
            }
            if is_quiet && program.shared().deadline.load(Relaxed) == 0 {
                continue;
            }
            let found = read_only_mounts(program.pid);
            if !found.as_ref().is_ok_and(|found| found.is_subset(&self.read_only)) {
                program.ring.end_leases();
            }
            self.read_only = found.unwrap_or_default();
        }
    }
}
