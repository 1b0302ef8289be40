//! Which faults there are, and when they strike.
//!
//! They come in episodes of one to three that overlap. Kinds are dealt from a shuffled deck, so that
//! a run of a few minutes meets every one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use shoal_cluster::{Process, Role};

use super::Args;
use super::firewall::Firewall;
use super::keeper::Keeper;
use crate::clock::Clock;
use crate::site::signal;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Who {
    /// One to three.
    Nodes,
    MostNodes,
    AllNodes,
    Leader,
    /// One standby.
    Helper,
    Servers,
    Store,
    ServersAndStores,
    Everything,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Kill(Who),
    /// Each as it takes over.
    KillLeadersInARow,
    /// Politely, as for an upgrade.
    Stop(Who),
    Pause(Who),
    /// Both ways, or either.
    Cut(Who, Who),
}

/// Each with how many cards it has in the deck.
const FAULTS: [(Fault, usize); 23] = {
    use {Fault::*, Who::*};
    [
        (Kill(Nodes), 6),
        (Kill(MostNodes), 1),
        (Kill(Leader), 3),
        (Kill(Servers), 1),
        (Kill(Store), 3),
        (Kill(ServersAndStores), 1),
        (KillLeadersInARow, 1),
        (Stop(Nodes), 2),
        (Stop(Leader), 1),
        (Stop(Store), 1),
        (Pause(Nodes), 6),
        (Pause(MostNodes), 1),
        (Pause(Leader), 3),
        (Pause(Store), 1),
        (Cut(Nodes, Leader), 2),
        (Cut(Nodes, Servers), 2),
        (Cut(Nodes, Store), 3),
        (Cut(Nodes, ServersAndStores), 2),
        (Cut(MostNodes, Servers), 1),
        (Cut(MostNodes, Store), 1),
        (Cut(AllNodes, Leader), 1),
        (Cut(Leader, Store), 3),
        (Cut(Leader, Everything), 1),
    ]
};

/// With `--helpers`, the deck has these too.
const HELPER_FAULTS: [(Fault, usize); 6] = {
    use {Fault::*, Who::*};
    [
        (Kill(Helper), 12),
        (Stop(Helper), 2),
        (Pause(Helper), 12),
        (Cut(Helper, Leader), 9),
        (Cut(Helper, Store), 9),
        (Cut(Helper, Everything), 2),
    ]
};

pub struct Nemesis<'a> {
    keeper: &'a Keeper,
    firewall: Option<&'a Firewall>,
    clock: Clock,
    random: Mutex<SmallRng>,
    deck: Mutex<Vec<Fault>>,
    aims_at_helpers: bool,
    /// Says who was hit, and when.
    diary: File,
    injected: Mutex<BTreeMap<String, u64>>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        keeper: &'a Keeper,
        firewall: Option<&'a Firewall>,
        clock: Clock,
        args: &Args,
        diary: File,
    ) -> Self {
        let random = Mutex::new(SmallRng::seed_from_u64(args.seed));
        let (deck, injected) = Default::default();
        Self { keeper, firewall, clock, random, deck, aims_at_helpers: args.helpers, diary, injected }
    }

    /// How many of each kind have found a victim.
    pub fn injected(&self) -> BTreeMap<String, u64> {
        self.injected.lock().clone()
    }

    pub fn one_in(&self, times: u32) -> bool {
        self.random.lock().random_ratio(1, times)
    }

    /// Returns when its faults are undone, though the dead may not be back yet.
    pub fn episode(&self) -> Result<()> {
        let count = [1, 1, 2, 2, 3][self.random.lock().random_range(0..5)];
        thread::scope(|scope| {
            let start = |_| {
                let (fault, seed) = (self.deal(), self.random.lock().random());
                scope.spawn(move || self.inject(fault, &mut SmallRng::seed_from_u64(seed)))
            };
            let faults: Vec<_> = (0..count).map(start).collect();
            faults.into_iter().try_for_each(|fault| fault.join().expect("a panic is a bug"))
        })
    }

    /// Pauses one of the clients' processes, or says which to kill.
    pub fn strike_program(&self, pids: &[u32]) -> Result<Option<usize>> {
        let (lease, mut random) = (self.keeper.cluster.access().settings.lease, rand::rng());
        thread::sleep(lease.mul_f64(random.random_range(0.0..0.5)));
        let (victim, is_killed) = (random.random_range(0..pids.len()), random.random());
        let kind = if is_killed { "Kill(Program)" } else { "Pause(Program)" };
        *self.injected.lock().entry(kind.into()).or_default() += 1;
        if !is_killed {
            signal(pids[victim], Signal::STOP)?;
            thread::sleep(lease.mul_f64(random.random_range(0.02..1.5)));
            signal(pids[victim], Signal::CONT)?;
        }
        Ok(is_killed.then_some(victim))
    }

    /// As if the whole site lost power.
    pub fn black_out(&self) -> Result<()> {
        self.inject(Fault::Kill(Who::Everything), &mut self.random.lock())
    }

    fn deal(&self) -> Fault {
        let mut deck = self.deck.lock();
        if deck.is_empty() {
            let faults = FAULTS.into_iter().chain(HELPER_FAULTS.into_iter().filter(|_| self.aims_at_helpers));
            deck.extend(faults.flat_map(|(fault, cards)| std::iter::repeat_n(fault, cards)));
            deck.retain(|fault| self.firewall.is_some() || !matches!(fault, Fault::Cut(..)));
            deck.shuffle(&mut *self.random.lock());
        }
        deck.pop().expect("it was refilled")
    }

    fn inject(&self, fault: Fault, random: &mut SmallRng) -> Result<()> {
        let lease = self.keeper.cluster.access().settings.lease;
        thread::sleep(lease.mul_f64(random.random_range(0.05..0.6)));
        // Well within a lease, or from about its end to well after.
        let (leases, length) = if random.random() { (0.02..0.8, "short") } else { (0.9..2.0, "long") };
        let (time, downtime) =
            (lease.mul_f64(random.random_range(leases)), lease.mul_f64(random.random_range(0.0..0.6)));
        match fault {
            Fault::Kill(who) | Fault::Stop(who) => self.kill(fault, who, downtime, random),
            Fault::KillLeadersInARow => {
                for _ in 0..random.random_range(2..=4) {
                    self.kill(fault, Who::Leader, Duration::ZERO, random);
                }
            }
            Fault::Pause(who) => {
                let victims = self.choose(who, random);
                let _paused = Keeper::pause(&victims);
                self.suffer(&format!("{fault:?}, {length}"), &victims, time);
            }
            Fault::Cut(these, those) => {
                let firewall = self.firewall.expect("no cut is dealt without one");
                let (these, those) = (self.choose(these, random), self.choose(those, random));
                let way = ["both ways", "both ways", "outward", "inward"][random.random_range(0..4)];
                let _outward = (way != "inward").then(|| firewall.cut(&these, &those)).transpose()?;
                let _inward = (way != "outward").then(|| firewall.cut(&those, &these)).transpose()?;
                self.suffer(
                    &format!("{fault:?}, {way}"),
                    if those.is_empty() { &those } else { &these },
                    time,
                );
            }
        }
        Ok(())
    }

    fn kill(&self, fault: Fault, who: Who, downtime: Duration, random: &mut SmallRng) {
        let victims = self.choose(who, random);
        let _dead =
            self.keeper.kill(&victims, if fault == Fault::Stop(who) { Signal::TERM } else { Signal::KILL });
        self.suffer(&format!("{fault:?}"), &victims, downtime);
    }

    fn suffer(&self, kind: &str, victims: &[Process], time: Duration) {
        if victims.iter().any(|victim| victim.alive) {
            *self.injected.lock().entry(kind.into()).or_default() += 1;
            let names: Vec<&str> = victims.iter().map(|victim| &*victim.name).collect();
            let (now, date) = (self.clock.now(), humantime::format_rfc3339_millis(SystemTime::now()));
            let line = format!("{date} at {now:.3?}, for {time:.3?}: {kind}: {}\n", names.join(" "));
            drop((&self.diary).write_all(line.as_bytes()));
            thread::sleep(time);
        }
    }

    /// Waits a while for a leader, if that is who is wanted.
    fn choose(&self, who: Who, random: &mut SmallRng) -> Vec<Process> {
        let cluster = &self.keeper.cluster;
        let deadline = self.clock.now() + cluster.access().settings.lease;
        let mut all = self.keeper.ps();
        while who == Who::Leader && !all.iter().any(|process| process.leader) && self.clock.now() < deadline {
            thread::sleep(Duration::from_millis(20));
            all = self.keeper.ps();
        }
        all.retain(|process| match who {
            Who::Nodes | Who::MostNodes | Who::AllNodes => process.role == Role::Node,
            Who::Leader => process.leader,
            Who::Helper => process.role == Role::Server && process.alive && !process.leader,
            Who::Servers => process.role == Role::Server,
            Who::Store => process.role == Role::Store,
            Who::ServersAndStores => process.role != Role::Node,
            Who::Everything => true,
        });
        all.shuffle(random);
        all.truncate(match who {
            Who::Nodes => random.random_range(1..=all.len().div_ceil(4).clamp(1, 3)),
            Who::MostNodes => random.random_range(all.len() / 2 + 1..=all.len()),
            Who::Store | Who::Helper => 1,
            _ => all.len(),
        });
        all
    }
}
