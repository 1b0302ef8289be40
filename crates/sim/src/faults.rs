//! What goes wrong in a run. Faults overlap freely, and each passes by itself, except that the dead
//! stay dead until `run` starts them again.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use shoal_env::Mark;
use shoal_server::Work;
use strum::EnumIter;

use crate::cluster::Cluster;
use crate::plan::one_of;
use crate::world::{Blow, Machine, Process, Random};

/// A server is struck a few I/Os after one of these.
const DELICATE: [Mark; 7] = [
    Mark::MergeBegun,
    Mark::CompactionBegun,
    Mark::CheckpointBegun,
    Mark::ElectionWon,
    Mark::LocksRedeclared,
    Mark::NodeFenced,
    Mark::Commit,
];

const MOMENTOUS: [Mark; 5] =
    [Mark::TookLead, Mark::DuplicateCommit, Mark::NodeFenced, Mark::MergeRound, Mark::CompactionSlice];

#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumIter)]
pub enum Fault {
    CrashNode,
    CrashServer,
    CrashStore,
    /// It resigns if it leads.
    StopServer,
    /// Many processes at one moment.
    Blackout,
    PauseNode,
    PauseServer,
    PauseStore,
    /// A crash or a pause in the middle of a server's delicate work.
    Ambush,
    /// Between two machines, one way or both.
    Cut,
    /// Of one machine from all the stores, servers or nodes, or from everything.
    Isolate,
    /// The leader and some nodes are left with only one another.
    Strand,
    /// The stores lose power a moment after the cluster has done something that it must remember.
    Aftershock,
    Jam,
    Reset,
    JumpWallClock,
    HoldMerging,
    HoldCompacting,
    /// No fault, but a look at what a power cut would leave.
    Check,
    /// A node sleeps through a change of leader. Only for seeds in which leaders differ.
    Succession,
    /// Something befalls a helping server in the middle of a job. Only some seeds draw it.
    #[strum(disabled)]
    AmbushHelper,
    /// Something befalls a standby that grants locks, or a node, often just as the locks move. Only some seeds draw it.
    #[strum(disabled)]
    AmbushLocks,
    /// A node is paused or cut off for over a lease, and as a rule no other fault comes meanwhile. Only some seeds draw it.
    #[strum(disabled)]
    Absence,
}

impl Fault {
    pub async fn inflict(self, cluster: &Arc<Cluster>, random: &mut Random) {
        let leader = cluster.prompt_leader().await.filter(|_| random.random_ratio(3, 4));
        let (world, all) = (&cluster.world, cluster.processes());
        // Around the timeouts, where it is least clear who will give up first.
        let leases = one_of(random, &[0.1, 0.6, 1.5, 2.5, 4.0]) * random.random_range(0.5..1.0);
        let time = cluster.shape.settings.lease.mul_f64(leases);
        let (crash, pause) = (one_of(random, &[Blow::Kill, Blow::PowerLoss]), Blow::Pause(time));
        let sends = random.random_range(0..12);
        let roles: [fn(&Process) -> bool; 4] = [
            |process| matches!(process.machine, Machine::Node(_)),
            |process| matches!(process.machine, Machine::Server(_)),
            |process| matches!(process.machine, Machine::Store(_)),
            |_| true,
        ];
        let [nodes, servers, stores, _] = roles;
        let among = |role: fn(&Process) -> bool| all.iter().filter(move |process| role(process));
        let mut any = |role| among(role).collect::<Vec<_>>().choose(random).copied().unwrap_or(&all[0]);
        let (node, server, store, victim, other) =
            (any(nodes), any(servers), any(stores), any(roles[3]), any(roles[3]));
        let server = leader.as_ref().unwrap_or(server);
        match self {
            Fault::CrashNode => node.strike_later(None, sends, crash),
            Fault::CrashServer => server.strike_later(None, sends, crash),
            Fault::CrashStore => store.strike_later(None, sends, crash),
            Fault::StopServer => cluster.stop(server.machine),
            Fault::Succession => {
                node.strike_later(None, sends, pause);
                cluster.stop(server.machine);
            }
            Fault::Blackout => among(one_of(random, &roles)).for_each(|process| process.strike(crash)),
            Fault::PauseNode => node.strike_later(None, sends, pause),
            Fault::PauseServer => server.strike_later(None, sends, pause),
            Fault::PauseStore => store.strike_later(None, sends, pause),
            Fault::Ambush => {
                let (mark, blow) = (one_of(random, &DELICATE), one_of(random, &[crash, pause]));
                among(servers).for_each(|server| server.strike_later(Some(mark), sends, blow));
            }
            Fault::Cut | Fault::Isolate => {
                let (outwards, inwards) = one_of(random, &[(true, true), (true, false), (false, true)]);
                let others =
                    if self == Fault::Cut { vec![other] } else { among(one_of(random, &roles)).collect() };
                for other in others {
                    outwards.then(|| world.cut(victim.machine, other.machine, time));
                    inwards.then(|| world.cut(other.machine, victim.machine, time));
                }
            }
            Fault::Strand => {
                let (with, without): (Vec<_>, Vec<_>) = all.iter().partition(|process| {
                    process.machine == server.machine || nodes(process) && random.random()
                });
                for (one, other) in with.iter().flat_map(|one| without.iter().map(move |other| (one, other)))
                {
                    world.cut(one.machine, other.machine, time);
                    world.cut(other.machine, one.machine, time);
                }
            }
            Fault::Aftershock => {
                let (mark, deadline) = (one_of(random, &MOMENTOUS), world.elapsed() + time);
                let (before, step) = (world.count(mark), Duration::from_millis(one_of(random, &[1, 10])));
                random.random::<bool>().then(|| server.strike_later(Some(Mark::Commit), sends / 2, crash));
                while world.count(mark) == before && world.elapsed() < deadline {
                    world.sleep(step).await;
                }
                world.sleep(step).await;
                // With the servers goes what they would have written again.
                let spares_servers = random.random::<bool>();
                let struck =
                    cluster.processes().into_iter().filter(|p| stores(p) || servers(p) && !spares_servers);
                struck.for_each(|process| process.strike(Blow::PowerLoss));
            }
            Fault::Absence => {
                let time = cluster.shape.settings.lease.mul_f64(random.random_range(1.1..2.5));
                let (outwards, inwards): (bool, bool) = (random.random(), random.random());
                (!outwards && !inwards).then(|| node.strike_later(None, sends, Blow::Pause(time)));
                for other in among(one_of(random, &[servers, roles[3]])) {
                    outwards.then(|| world.cut(node.machine, other.machine, time));
                    inwards.then(|| world.cut(other.machine, node.machine, time));
                }
                world.sleep(time.mul_f64(one_of(random, &[0.0, 1.0, 1.2, 1.2]))).await;
            }
            Fault::Jam => world.jam(victim.machine, time),
            Fault::Reset => world.reset(victim.machine),
            Fault::JumpWallClock => {
                victim.set_wall_clock(i128::from(random.random::<i64>()) >> random.random_range(0..40))
            }
            Fault::HoldMerging | Fault::HoldCompacting => {
                let work = if self == Fault::HoldMerging { Work::Merging } else { Work::Compacting };
                cluster.hold(work, true);
                let (later, over) = (cluster.clone(), world.sleep(time));
                drop(cluster.outside.run(async move {
                    over.await;
                    later.hold(work, false);
                }));
            }
            Fault::Check => drop(cluster.check().await),
            Fault::AmbushLocks => ambush_locks(cluster, random, time, node, store.machine).await,
            Fault::AmbushHelper => ambush_helper(cluster, random, time, store.machine).await,
        }
    }
}

/// Waits up to `time` for a helping server to begin a job. What then happens to it lasts as long.
async fn ambush_helper(cluster: &Cluster, random: &mut Random, time: Duration, store: Machine) {
    let (world, all) = (&cluster.world, cluster.processes());
    let leader = cluster.prompt_leader().await;
    let begun = one_of(random, &[Mark::HelperMergeBegun, Mark::HelperMergeBegun, Mark::HelperSliceBegun]);
    let next_with = async |mark: Mark| {
        let (before, deadline) =
            (Vec::from_iter(all.iter().map(|it| it.count(mark))), world.elapsed() + time);
        while world.elapsed() < deadline {
            world.sleep(Duration::from_millis(1)).await;
            if let Some((process, _)) = all.iter().zip(&before).find(|(it, before)| it.count(mark) > **before)
            {
                return Some(process);
            }
        }
        None
    };
    let (Some(leader), Some(helper)) = (leader, next_with(begun).await) else { return };
    let (sends, crash) = (random.random_range(0..6), one_of(random, &[Blow::Kill, Blow::PowerLoss]));
    let (outwards, inwards) = one_of(random, &[(true, true), (true, false), (false, true)]);
    let cut_from = |other| {
        outwards.then(|| world.cut(helper.machine, other, time));
        inwards.then(|| world.cut(other, helper.machine, time));
    };
    match random.random_range(0..7) {
        0 => helper.strike_later(None, sends, crash),
        1 | 2 => helper.strike_later(None, sends, Blow::Pause(time)),
        3 => cut_from(leader.machine),
        4 => cut_from(store),
        5 => leader.strike_later(None, sends, crash),
        // With the helping server goes what it would have written again.
        _ => {
            next_with(Mark::HelperJobDone).await;
            let stores = cluster.stores().map(|store| cluster.process(store));
            stores.chain([helper.clone()]).for_each(|process| process.strike(Blow::PowerLoss));
        }
    }
}

/// Most of these are too brief for the leader to take the locks back, and only put a lock server behind.
async fn ambush_locks(
    cluster: &Cluster,
    random: &mut Random,
    time: Duration,
    node: &Process,
    store: Machine,
) {
    let world = &cluster.world;
    let Some(leader) = cluster.prompt_leader().await else { return };
    let standbys = Vec::from_iter(cluster.servers().filter(|server| *server != leader.machine));
    let standby = cluster.process(one_of(random, &standbys));
    if random.random_ratio(1, 4) {
        let moves = || world.count(Mark::LocksSpread) + world.count(Mark::LocksTakenBack);
        let (before, deadline) = (moves(), world.elapsed() + time);
        while moves() == before && world.elapsed() < deadline {
            world.sleep(Duration::from_millis(1)).await;
        }
    }
    let moment = cluster.shape.settings.heartbeat.mul_f64(random.random_range(0.1..2.0));
    let (sends, time) = (random.random_range(0..6), one_of(random, &[moment, moment, time]));
    match random.random_range(0..12) {
        0 => standby.strike_later(None, sends, one_of(random, &[Blow::Kill, Blow::PowerLoss])),
        1 => standby.strike_later(None, sends, Blow::Pause(time)),
        2 => node.strike_later(None, sends, Blow::Pause(time)),
        3 => world.cut(standby.machine, leader.machine, time),
        4 => world.cut(standby.machine, store, time),
        5 => world.cut(standby.machine, node.machine, time),
        6 => world.cut(node.machine, standby.machine, time),
        7 => world.cut(leader.machine, node.machine, time),
        _ => world.cut(leader.machine, standby.machine, time),
    }
}
