//! Holds the server's merging or compaction during the timed run, to see what a backlog costs.

use anyhow::Result;
use rustix::process::Signal;
use shoal_format::status::Backlog;

use crate::site::{Site, signal};

/// The work stays held for this many seconds after enough is waiting, so that there is time to measure.
const LINGER_SECS: u64 = 5;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "A backlog")]
pub struct HoldArgs {
    /// Stop this work of the leader's for a while
    #[arg(long, value_name = "WORK", conflicts_with_all = ["mounts", "config"])]
    hold: Option<Work>,
    /// After this many seconds
    #[arg(long, value_name = "S", default_value_t = 20, requires = "hold")]
    hold_at: u64,
    /// Until five seconds after this many runs, or chunks, are waiting
    #[arg(long, value_name = "N", default_value_t = 10_000, requires = "hold")]
    hold_until: u64,
    /// Time cold stats and bare requests to the server, from one more node
    #[arg(long, conflicts_with = "mounts")]
    pub gauge: bool,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Work {
    Merging,
    Compaction,
}

pub struct Hold<'a> {
    args: &'a HoldArgs,
    /// The server that is holding its work.
    holder: Option<u32>,
    release_at: Option<u64>,
}

impl<'a> Hold<'a> {
    pub fn new(args: &'a HoldArgs) -> Self {
        Self { args, holder: None, release_at: None }
    }

    pub fn is_on(&self) -> bool {
        self.holder.is_some()
    }

    /// Does what is due at the end of `second`.
    pub fn steer(&mut self, second: u64, backlog: Option<&Backlog>, site: &Site) -> Result<()> {
        let (toggle, waiting) = match self.args.hold {
            Some(Work::Merging) => (Signal::USR1, backlog.map(|backlog| backlog.runs)),
            Some(Work::Compaction) => (Signal::USR2, backlog.map(|backlog| backlog.chunks)),
            None => return Ok(()),
        };
        if second == self.args.hold_at {
            signal(*self.holder.insert(site.leader()?.pid), toggle)?;
        } else if self.is_on() && waiting >= Some(self.args.hold_until) {
            self.release_at.get_or_insert(second + LINGER_SECS);
        }
        self.holder.take_if(|_| self.release_at == Some(second)).map_or(Ok(()), |pid| signal(pid, toggle))
    }
}
