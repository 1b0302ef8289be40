//! Random seeds, and scenarios that each aim at one case.
//!
//! The model judges every call in a scenario too, and an audit ends each. So a scenario itself only
//! has to bring its case about, and to prove that it did. `RUST_LOG=debug` shows what happened.

mod absences;
mod backlog;
mod brief_watches;
mod bulk;
mod changes;
mod checkpoints;
mod cold;
mod compaction;
mod crowds;
mod deaths;
mod declarations;
mod deleting;
mod failover;
mod feed;
mod fencing;
mod filling;
mod followers;
mod foresight;
mod forfeits;
mod fragments;
mod freeing;
mod helpers;
mod immutable;
mod keys;
mod leases;
mod listings;
mod locks;
mod losses;
mod old_files;
mod order;
mod outages;
mod own_changes;
mod owners;
mod pages;
mod paths;
mod programs;
mod pruning;
mod quotas;
mod removals;
mod repairs;
mod returning_blocks;
mod rings;
mod scrubs;
mod searches;
mod seeds;
mod sizes;
mod slow_stores;
mod snapshots;
mod space;
mod spread;
mod standbys;
mod stores;
mod streams;
mod takeovers;
mod upgrades;
mod walks;
mod witnesses;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_disk::recover::recover;
use shoal_disk::{Access, Volume};
use shoal_format::limits::SECTOR;
use shoal_format::state::State;
use shoal_format::status::Status;
use shoal_format::{Ino, Settings, Tag};
use shoal_node::{Error, Family, FileLock, FileType, LockOwner};
use shoal_sim::model::Blob;
use shoal_sim::{Batch, Blow, Client, Cluster, Machine, Outcome, Physics, Shape};
use shoal_store::{Medium, Memory};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
/// Until it is ended.
const LONG: Duration = Duration::from_secs(100_000);

/// The smallest volume, deep trees, no caches and no rest, and nothing committed unless it must be.
fn small() -> Shape {
    let settings = Settings {
        page_bytes: 256,
        list_entries: 4,
        journal_bytes: 0,
        node_cache_bytes: 0,
        rest_time: Duration::ZERO,
        merge_delay: SECOND / 10,
        compact_delay: SECOND / 10,
        compact_fan_in: 2,
        commit_interval: LONG,
        absence_timeout: 30 * SECOND,
        ..Settings::default()
    };
    Shape {
        settings,
        other_settings: Vec::new(),
        physics: Physics::default(),
        disks: 1,
        disk_bytes: 64 << 20,
        servers: 2,
        has_witnesses: false,
    }
}

/// The same, with searches that change tasks as they do on a real machine.
fn crowded() -> Shape {
    Shape { physics: Physics { is_crowded: true, ..Physics::default() }, ..small() }
}

/// Plays `scenario` once under each seed, with `N` nodes.
fn play<const N: usize>(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Arc<Cluster>, [Client; N])) {
    shoal_sim::show_logs("off");
    for seed in seeds {
        let outcome = Cluster::run(seed, shape.clone(), async |cluster| {
            let mut nodes = Vec::new();
            for index in 0..N {
                nodes.push(cluster.join(index).await.unwrap());
            }
            scenario(cluster, nodes.try_into().ok().unwrap()).await;
            let nodes = cluster.processes().into_iter().filter(|p| matches!(p.machine, Machine::Node(_)));
            nodes.for_each(|node| node.strike(Blow::Kill));
            cluster.audit().await;
        });
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
}

/// Runs these seeds on all cores. Each must keep every promise.
#[track_caller]
fn pass(seeds: Range<u64>, run: fn(u64) -> Outcome) -> Batch {
    let threads = std::thread::available_parallelism().unwrap().get();
    let batch = Batch::run_with(seeds, threads, |_, _| {}, run);
    assert!(batch.failures.is_empty(), "by seed: {:#?}", batch.failures);
    batch
}

/// A name that is like no other.
fn hashed(number: u64) -> String {
    format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn tag(text: &str) -> Tag {
    Tag::parse(text.as_bytes()).unwrap()
}

/// A silent node that holds one is closed for whoever wants it.
fn flock(ino: Ino, id: u64) -> FileLock {
    FileLock {
        owner: LockOwner { ino, family: Family::Flock, id },
        bytes: 0..u64::MAX,
        exclusive: true,
        pid: 1,
    }
}

/// A file in the root that holds its own name, and has the tag `a=x`.
async fn tagged_file(node: &Client, name: &str) -> Ino {
    let ino = node.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
    node.write(ino, 0, name.into()).await.unwrap();
    node.tag(ino, "a", "x").await.unwrap();
    ino
}

/// Writes `piece` into a new file over and over until there is no room, and gives the bytes written.
async fn fill(node: &Client, name: &str, piece: &Blob) -> u64 {
    node.judge.model.lock().may_be_full = true;
    let (ino, mut size) = (node.create(Ino::ROOT, name, FileType::Regular).await.unwrap(), 0);
    loop {
        match node.write(ino, size, piece.clone()).await {
            Ok(()) => size += piece.0.len() as u64,
            Err(Error::NoSpace) => break,
            Err(error) => panic!("{error}"),
        }
    }
    node.judge.model.lock().may_be_full = false;
    node.sync().await.unwrap();
    size
}

async fn drained(cluster: &Cluster) -> Status {
    let is_drained = |status: &Status| {
        status.backlog.runs + status.backlog.chunks == 0
            && status
                .tiers
                .iter()
                .all(|tier| tier.files < cluster.shape.settings.compact_fan_in && !tier.compacting)
    };
    cluster.until("drained", is_drained).await
}

/// As a new leader would read it. Only for a cluster that is at rest.
async fn state(cluster: &Cluster) -> State {
    let volume = Volume::open(&cluster.devices(&cluster.outside.env()), Access::Observer, 0).await.unwrap();
    recover(&volume).await.unwrap().state
}

fn sector(medium: &Memory, offset: u64) -> Vec<u8> {
    let mut sector = vec![0; SECTOR as usize];
    medium.read(offset, &mut sector).unwrap();
    sector
}

/// After a loss of power.
fn restart(cluster: &Arc<Cluster>, machine: Machine) {
    cluster.process(machine).strike(Blow::PowerLoss);
    cluster.start(machine);
}

/// Cuts `one` off from `others`, both ways, until the world is healed.
fn sever(cluster: &Cluster, one: Machine, others: impl IntoIterator<Item = Machine>) {
    for other in others {
        cluster.world.cut(one, other, LONG);
        cluster.world.cut(other, one, LONG);
    }
}
