//! Partitions on one machine: nftables drops the packets from some processes to others.
//!
//! The cluster runs in a network namespace of its own, so no rule touches anything else or outlives
//! the run. All of it shares one address, so a connection's ends are told apart otherwise: the
//! listener by its port, and the dialler by the group that it runs in.

use std::process::Command;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use shoal_cluster::{Process, say};

use crate::namespace::{self, run};

/// Packets are dropped as they arrive, so that their sender learns nothing.
const RULES: &str = "table ip shoal {
    map groups { type gid : mark; }
    set calls { type mark . inet_service; }
    set replies { type mark . inet_service; }
    chain dial {
        type filter hook output priority 0;
        tcp flags & (syn | ack) == syn ct mark set meta skgid map @groups
    }
    chain cut {
        type filter hook input priority 0;
        ct direction original ct mark . tcp dport @calls drop
        ct direction reply ct mark . tcp sport @replies drop
    }
}";

pub struct Firewall {
    /// The command that makes each cut in force. Cuts may overlap.
    cuts: Mutex<Vec<String>>,
}

/// Healed when dropped.
pub struct Cut<'a>(&'a Firewall, String);

impl Firewall {
    /// Moves this thread, and all that it starts from now on, off the machine's network. It `stays`
    /// only on a network that leads nowhere.
    pub fn new(stays: bool) -> Result<Self> {
        if stays {
            let links = Command::new("ip").args(["-oneline", "link", "show", "up"]).output()?.stdout;
            let is_alone = String::from_utf8_lossy(&links).lines().count() == 1;
            ensure!(is_alone, "this network isn't private; use `bench/ceph run`");
            nft("add table ip shoal\ndelete table ip shoal")?;
        } else {
            namespace::enter()?;
        }
        nft(RULES)?;
        Ok(Self { cuts: Mutex::default() })
    }

    /// Whether [`Self::new`] would work.
    pub fn probe(stays: bool) -> Result<()> {
        std::thread::spawn(move || Self::new(stays).map(drop)).join().expect("a panic is a bug")
    }

    pub fn meet(&self, processes: &[Process]) -> Result<()> {
        let groups = processes.iter().filter_map(|process| process.group);
        nft(&groups
            .map(|group| format!("add element ip shoal groups {{ {group} : {group} }}\n"))
            .collect::<String>())
    }

    /// Drops what any of `from` sends to any of `to`.
    pub fn cut(&self, from: &[Process], to: &[Process]) -> Result<Cut<'_>> {
        let mut command = String::new();
        for (set, diallers, listeners) in [("calls", from, to), ("replies", to, from)] {
            for port in listeners.iter().filter_map(|listener| listener.address.as_ref()?.rsplit(':').next())
            {
                for group in diallers.iter().filter_map(|dialler| dialler.group) {
                    command += &format!("add element ip shoal {set} {{ {group} . {port} }}\n");
                }
            }
        }
        self.change(|cuts| cuts.push(command.clone()))?;
        Ok(Cut(self, command))
    }

    fn change(&self, change: impl FnOnce(&mut Vec<String>)) -> Result<()> {
        let mut cuts = self.cuts.lock();
        change(&mut cuts);
        nft(&format!("flush set ip shoal calls\nflush set ip shoal replies\n{}", cuts.concat()))
    }
}

impl Drop for Cut<'_> {
    fn drop(&mut self) {
        let healed =
            self.0.change(|cuts| drop(cuts.iter().position(|cut| *cut == self.1).map(|at| cuts.remove(at))));
        if let Err(error) = healed {
            say(format_args!("shoal: can't heal a partition: {error:#}"));
        }
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        let _ = nft("delete table ip shoal");
    }
}

/// Atomically.
fn nft(script: &str) -> Result<()> {
    run(Command::new("nft").args(["-f", "-"]), script)
}
