//! Faults during the timed run, to see how long work stalls.
//!
//! A node that is struck is out of the run for good, and what it had not synced is *in doubt*: it may
//! be there, or partly there, or not. Everything else is judged as strictly as ever.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use shoal_cluster::Process;

use super::Args;
use super::board::Board;
use super::worker::Event;
use super::workload::Job;
use crate::clock::Clock;
use crate::crew::{Crew, Dismissal};
use crate::site::{Site, signal};

const FAULTS: &str = "Faults, each after so many seconds";
/// Long enough for another server to have taken over, and short enough for the old to come back to a run.
const LEADER_PAUSE: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = FAULTS)]
#[group(multiple = false, conflicts_with_all = ["mounts", "config"])]
pub struct BlowArgs {
    /// Kill the leader
    #[arg(long, value_name = "S")]
    kill_leader_at: Option<u64>,
    /// Pause the leader for 8 seconds
    #[arg(long, value_name = "S")]
    pause_leader_at: Option<u64>,
    /// Kill the last node
    #[arg(long, value_name = "S")]
    kill_node_at: Option<u64>,
    /// Pause the last node until the writing is over
    #[arg(long, value_name = "S")]
    pause_node_at: Option<u64>,
}

impl BlowArgs {
    pub fn at(&self) -> Option<u64> {
        self.kill_leader_at.or(self.pause_leader_at).or(self.kill_node_at).or(self.pause_node_at)
    }

    pub fn strike_a_node(&self) -> bool {
        self.kill_node_at.or(self.pause_node_at).is_some()
    }
}

/// A fault with its target found, since on a crowded machine that takes seconds.
pub struct Blow<'a> {
    args: &'a Args,
    board: &'a Board,
    name: String,
    pid: u32,
    node: Option<Victim>,
}

struct Victim {
    writers: Vec<u32>,
    worker_pid: u32,
    dismissal: Dismissal,
}

impl<'a> Blow<'a> {
    pub fn aim(
        args: &'a Args,
        job: &Job,
        board: &'a Board,
        site: &Site,
        crew: &Crew<Event>,
    ) -> Result<Option<Self>> {
        if args.blows.at().is_none() {
            return Ok(None);
        }
        if !args.blows.strike_a_node() {
            let Process { name, pid, .. } = site.leader()?;
            return Ok(Some(Self { args, board, name: format!("the leader, {name}"), pid, node: None }));
        }
        let last = site.routes.len() - 1;
        let (writers, worker_pid) = (job.writers_of(last as u32).collect(), crew.pids()[last]);
        let (name, pid) = (format!("node {last}"), site.mount_process(last).unwrap_or(worker_pid));
        let node = Some(Victim { writers, worker_pid, dismissal: crew.dismissal(last) });
        Ok(Some(Self { args, board, name, pid, node }))
    }

    /// Says when it struck. Once the run is `over`, a paused leader goes on and a paused node is killed.
    pub fn deal(self, clock: Clock, over: Receiver<()>) -> Result<Duration> {
        let Self { args: Args { blows, .. }, pid, .. } = self;
        let due = Duration::from_secs(blows.at().unwrap_or(0));
        // The clock stands still until the start.
        clock.sleep_until(Duration::ZERO);
        let is_due = over.recv_timeout(due.saturating_sub(clock.now())) == Err(RecvTimeoutError::Timeout);
        ensure!(is_due, "the run was over before {} was struck", self.name);
        if let Some(Victim { writers, worker_pid, dismissal }) = &self.node {
            writers.iter().for_each(|writer| self.board.lose(*writer));
            dismissal.give();
            if *worker_pid != pid {
                signal(*worker_pid, Signal::KILL)?;
            }
        }
        let pauses = blows.pause_leader_at.or(blows.pause_node_at).is_some();
        signal(pid, if pauses { Signal::STOP } else { Signal::KILL })?;
        let struck = clock.now();
        self.args.tell(&format!("{} {}.", if pauses { "Paused" } else { "Killed" }, self.name));
        if pauses {
            let (time, end) = if self.node.is_some() {
                (Duration::MAX, Signal::KILL)
            } else {
                (LEADER_PAUSE, Signal::CONT)
            };
            let _ = over.recv_timeout(time);
            signal(pid, end)?;
        }
        Ok(struck)
    }
}
