//! Ends a program's leases when one of its mounts is made read-only or synchronous. The kernel tells no file system of that.
//!
//! They end at every look that finds one so. A mount that was read-only at the last look too may not have been in between.

use std::fs::File;
use std::io::{self, PipeReader};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::keeper::Program;
use crate::mount::table;

/// A table announces only what is done in its own namespace, but a whole file system can be made read-only from any.
const RECHECK: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub struct Remounts {
    table: File,
}

/// A call in a ring returns before it is saved, so a program with a synchronous mount gets no permit either.
fn look(program: &Program) {
    let mounts = table::read(program.pid.as_raw_nonzero());
    let ours = || mounts.iter().flatten().filter(|it| it.is_shoal);
    let is_synchronous = ours().any(|it| it.is_synchronous);
    let mut may_have_permits = program.may_have_permits.lock();
    *may_have_permits = !is_synchronous;
    if mounts.is_err() || is_synchronous || ours().any(|it| it.is_read_only) {
        program.ring.end_leases();
    }
}

impl Remounts {
    /// Must come before the program has any lease.
    pub fn of(program: &Program) -> io::Result<Self> {
        let table = File::open(format!("/proc/{}/mountinfo", program.pid.as_raw_nonzero()))?;
        look(program);
        Ok(Self { table })
    }

    /// Returns once the other end of `stop` is closed.
    pub fn watch(self, program: &Program, stop: PipeReader) {
        loop {
            let mut events = [PollFd::new(&self.table, PollFlags::PRI), PollFd::new(&stop, PollFlags::IN)];
            let _ = poll(&mut events, Some(&RECHECK));
            if !events[1].revents().is_empty() {
                return;
            }
            // Even with no lease, since the answer decides on its next permit.
            look(program);
        }
    }
}
