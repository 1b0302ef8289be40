//! Kills and pauses processes, and restarts the dead as a machine's supervisor would. It knows which
//! deaths are its own doing; of the others, only a node that was fenced has an excuse.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use shoal_cluster::{Cluster, Process, Role};

use super::ceph::Ceph;

const ROUND: Duration = Duration::from_millis(200);

pub struct Keeper {
    pub cluster: Cluster,
    ceph: Option<Ceph>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many faults want each process to stay dead.
    held: HashMap<String, u32>,
    /// The last pid of each whose death is accounted for.
    explained: HashMap<String, u32>,
    restarting: HashSet<(String, u32)>,
    deaths: Deaths,
}

/// Of processes that nobody killed.
#[derive(Debug, Default, Clone)]
pub struct Deaths {
    /// Nodes that were fenced with changes or file locks, and rightly gave up.
    pub fenced: u64,
    pub crashes: Vec<String>,
}

/// Undoes a fault when dropped.
pub struct Undo<F: FnMut()>(F);

impl<F: FnMut()> Drop for Undo<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Keeper {
    pub fn new(cluster: Cluster, ceph: Option<Ceph>) -> Arc<Self> {
        Arc::new(Self { cluster, ceph, state: Mutex::default() })
    }

    pub fn ps(&self) -> Vec<Process> {
        self.ceph.iter().flat_map(Ceph::ps).chain(self.cluster.ps()).collect()
    }

    /// It isn't ours to leave dead, and the checker needs it.
    pub fn restore_ceph(&self) {
        // It fails if a restart is under way.
        self.ceph
            .iter()
            .for_each(|ceph| ceph.ps().iter().for_each(|daemon| drop(ceph.restart(&daemon.name))));
    }

    /// With a signal that ends them. They stay dead until it is undone.
    pub fn kill<'a>(&'a self, victims: &'a [Process], how: Signal) -> Undo<impl FnMut()> {
        let mut state = self.state.lock();
        for victim in victims {
            *state.held.entry(victim.name.clone()).or_default() += 1;
            if victim.alive {
                state.explained.insert(victim.name.clone(), victim.pid);
            }
        }
        signal(victims, how);
        Undo(move || {
            let mut state = self.state.lock();
            victims.iter().for_each(|victim| *state.held.entry(victim.name.clone()).or_default() -= 1);
        })
    }

    pub fn pause(victims: &[Process]) -> Undo<impl FnMut()> {
        signal(victims, Signal::STOP);
        Undo(move || signal(victims, Signal::CONT))
    }

    pub fn deaths(&self) -> Deaths {
        self.state.lock().deaths.clone()
    }

    /// From the servers' logs, since a leader's counters die with it. Numbers are left out of the reasons.
    pub fn dismissals(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for server in self.cluster.ps().iter().filter(|process| process.role == Role::Server) {
            let log = std::fs::read_to_string(self.cluster.log(&server.name)).unwrap_or_default();
            for (_, rest) in log.lines().filter_map(|line| line.split_once("a server no longer helps: ")) {
                let words = rest
                    .split(['"', '='])
                    .next()
                    .unwrap_or_default()
                    .trim_end_matches("event")
                    .split_whitespace();
                let why = Vec::from_iter(
                    words.filter(|word| !word.contains(|letter: char| letter.is_ascii_digit())),
                );
                *counts.entry(why.join(" ")).or_default() += 1;
            }
        }
        counts
    }

    pub fn run(self: &Arc<Self>, stop: &AtomicBool) {
        while !stop.load(Relaxed) {
            self.ps().into_iter().filter(|process| !process.alive).for_each(|dead| self.revive(dead));
            thread::sleep(ROUND);
        }
    }

    fn revive(self: &Arc<Self>, Process { name, pid, role, .. }: Process) {
        let mut state = self.state.lock();
        // Whether Ceph's daemons die is not ours to judge.
        let is_cephs = role == Role::Store && self.ceph.is_some();
        if state.explained.insert(name.clone(), pid) != Some(pid) && !is_cephs {
            match self.last_words(&name) {
                words if role == Role::Node && words.contains("mount it afresh") => state.deaths.fenced += 1,
                words => state.deaths.crashes.push(format!("{name} died by itself: {words}")),
            }
        }
        if state.held.get(&name).is_none_or(|&faults| faults == 0)
            && state.restarting.insert((name.clone(), pid))
        {
            let keeper = self.clone();
            thread::spawn(move || {
                // It fails if the process is killed again before it is ready. The next round sees to that.
                drop(match &keeper.ceph {
                    Some(ceph) if is_cephs => ceph.restart(&name),
                    _ => keeper.cluster.restart(&name),
                });
                keeper.state.lock().restarting.remove(&(name, pid));
            });
        }
    }

    fn last_words(&self, name: &str) -> String {
        let mut tail = Vec::new();
        if let Ok(mut log) = std::fs::File::open(self.cluster.log(name)) {
            drop(log.seek(SeekFrom::End(-400)));
            drop(log.read_to_end(&mut tail));
        }
        let tail = String::from_utf8_lossy(&tail);
        tail.rsplit("shoal: ").next().unwrap_or_default().trim().replace('\n', " ")
    }
}

fn signal(victims: &[Process], signal: Signal) {
    for pid in
        victims.iter().filter(|victim| victim.alive).filter_map(|victim| Pid::from_raw(victim.pid as i32))
    {
        // It may have died since.
        let _ = kill_process(pid, signal);
    }
}
