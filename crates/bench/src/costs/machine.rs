//! Tells whether a process and its helpers have done all that they can do without a further message.
//!
//! They have if there was a moment at which every thread was blocked. So the threads are listed twice: each must be
//! blocked both times, and none may have been switched in between. No length of time comes into it, so a thread that waits
//! long for a core delays the answer, and can't change it.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::PATIENCE;

/// A thread that has woken from so many naps, while no other has stirred, is polling for something that a message must bring.
const NAPS: u64 = 3;

/// What would be on one machine of a real cluster: these processes, and all that they have started.
#[derive(Debug, Clone, Default)]
pub struct Machine {
    pub name: String,
    pub is_node: bool,
    pub address: Option<SocketAddr>,
    pub processes: Vec<u32>,
}

#[derive(Debug, PartialEq, Eq)]
struct Thread {
    name: String,
    state: char,
    switches: u64,
    /// The kernel's function in which it is blocked. `0` if it isn't, or hasn't left its core's queue yet.
    wchan: String,
}

type Threads = BTreeMap<u32, Thread>;

impl Machine {
    pub fn has(&self, process: u32) -> bool {
        self.processes.contains(&process)
    }

    pub fn await_rest(&self) -> Result<()> {
        let (began, mut before) = (Instant::now(), self.threads());
        loop {
            let now = self.threads();
            let others_are_still = before.keys().eq(now.keys())
                && before.iter().all(|(id, it)| it.is_napping() || it.is_blocked(&before) && *it == now[id]);
            if !others_are_still {
                before = now;
            } else if before.iter().all(|(id, it)| !it.is_napping() || now[id].switches >= it.switches + NAPS)
            {
                return Ok(());
            } else if before.iter().any(|(id, it)| it.is_napping() && !now[id].is_napping()) {
                before = now;
            }
            let busy =
                || Vec::from_iter(before.values().filter(|it| it.is_napping() || !it.is_blocked(&before)));
            ensure!(began.elapsed() < PATIENCE, "{} doesn't come to rest: {:?}", self.name, busy());
            if !busy().is_empty() {
                std::thread::sleep(Duration::from_micros(200));
                crate::interrupt::check()?;
            }
        }
    }

    /// One that ends meanwhile is left out, and so makes this list differ from the last.
    fn threads(&self) -> Threads {
        let (mut threads, mut processes) = (Threads::new(), self.processes.clone());
        while let Some(process) = processes.pop() {
            for task in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
                let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
                let id = task.file_name().to_string_lossy().parse().ok();
                threads.extend(id.zip(Thread::parse(&read("status"), read("wchan"))));
                processes.extend(
                    read("children").split_whitespace().filter_map(|child| child.parse::<u32>().ok()),
                );
            }
        }
        threads
    }
}

/// `None` for a process that has ended.
pub fn parent_of(process: u32) -> Option<u32> {
    field(&fs::read_to_string(format!("/proc/{process}/status")).ok()?, "PPid")?.parse().ok()
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(":\t"))
}

impl Thread {
    fn parse(status: &str, wchan: String) -> Option<Self> {
        let count = |name| field(status, name)?.parse::<u64>().ok();
        Some(Self {
            name: field(status, "Name")?.into(),
            state: field(status, "State")?.chars().next().filter(|state| !"ZX".contains(*state))?,
            switches: count("voluntary_ctxt_switches")?,
            wchan,
        })
    }

    /// It will go on by itself, since naps don't go by the conductor's clock.
    fn is_napping(&self) -> bool {
        self.wchan.contains("nanosleep")
    }

    /// An uninterruptible wait ends by itself too, unless it is for a mount's answer, or behind a call that waits for one.
    fn is_blocked(&self, all: &Threads) -> bool {
        let awaits_mount = |thread: &Thread| thread.wchan == "request_wait_answer";
        self.wchan != "0"
            && match self.state {
                'S' => true,
                'D' => !self.wchan.contains("rcu") && all.values().any(awaits_mount),
                _ => false,
            }
    }
}
