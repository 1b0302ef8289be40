//! Faults during the timed run, to see how long work stalls.
//!
//! A node that is struck is out of the run for good, and what it had not synced is *in doubt*: it may
//! be there, or partly there, or not. Everything else is judged as strictly as ever.

use anyhow::Result;
use rustix::process::Signal;

use super::board::Board;
use super::worker::Event;
use super::workload::Job;
use crate::crew::Crew;
use crate::site::{Site, signal};

const FAULTS: &str = "Faults, each after so many seconds";
/// Long enough for another server to have taken over, and short enough for the old to come back to a run.
const LEADER_PAUSE_SECS: u64 = 8;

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

/// Dropping it ends a pause: the leader goes on, and a node is killed.
pub struct Blows<'a> {
    pub args: &'a BlowArgs,
    pub job: &'a Job,
    pub board: &'a Board,
    pub paused: Option<u32>,
}

impl Blows<'_> {
    /// Deals what is due at the end of `second`, and says what that was.
    pub fn deal(&mut self, second: u64, site: &Site, crew: &Crew<Event>) -> Result<Option<String>> {
        if self.args.pause_leader_at.is_some_and(|at| at + LEADER_PAUSE_SECS == second) {
            self.end_pause();
        }
        if self.args.at() != Some(second) {
            return Ok(None);
        }
        let (name, pid) = if self.args.strike_a_node() {
            let node = site.routes.len() - 1;
            self.job.writers_of(node as u32).for_each(|writer| self.board.lose(writer));
            let worker = crew.dismiss(node);
            let mount = site.mount_process(node);
            if mount.is_some() {
                signal(worker, Signal::KILL)?;
            }
            (format!("node {node}"), mount.unwrap_or(worker))
        } else {
            site.leader().map(|leader| (format!("the leader, {}", leader.name), leader.pid))?
        };
        let pauses = self.args.pause_leader_at.or(self.args.pause_node_at).is_some();
        signal(pid, if pauses { Signal::STOP } else { Signal::KILL })?;
        self.paused = pauses.then_some(pid);
        Ok(Some(format!("{} {name}.", if pauses { "Paused" } else { "Killed" })))
    }

    fn end_pause(&mut self) {
        if let Some(pid) = self.paused.take() {
            drop(signal(pid, if self.args.strike_a_node() { Signal::KILL } else { Signal::CONT }));
        }
    }
}

impl Drop for Blows<'_> {
    fn drop(&mut self) {
        self.end_pause();
    }
}
