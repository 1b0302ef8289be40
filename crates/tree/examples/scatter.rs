//! What merging alone costs at the customer's rates, as the tree grows. No node or network is involved.
//!
//!     cargo run --release -p shoal-tree --example scatter -- serial|random|retags ROUNDS [SETTING=VALUE ...]
//!
//! A round is three seconds of 240 nodes: 1,200,000 new tagged files, named in series or at random,
//! each node's in one directory. With `random`, those start half-way to a million names. With `retags`,
//! ROUNDS of serial names are followed by 20 rounds of 150,000 retags all over them.
//! Each shard has a job in every round, and the catalog judges it. The store is in memory, and in this process.

#[allow(dead_code, reason = "the scheduler uses the rest")]
#[path = "../../server/src/merge/plan.rs"]
mod plan;
#[path = "../tests/trees/rig.rs"]
mod rig;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use futures::future::join_all;
use plan::{Backlog, Plan, cut_last};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rig::Rig;
use rustix::time::{ClockId, clock_gettime};
use shoal_disk::{BlockWriter, Caching, Packing, Space};
use shoal_env::Threads;
use shoal_format::catalog::Catalog;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::ledger::item_hash;
use shoal_format::limits::SHARD_ALIGNMENT;
use shoal_format::record::{Commit, Merge, Record, Run, Touch, Turnover};
use shoal_format::shard::{MainTree, Shard};
use shoal_format::work::{MergeJob, MergeLimits};
use shoal_format::{DiskAddr, Extent, Incarnation, Ino, Key, Ledger, Settings, Timestamp};
use shoal_store::Medium;
use shoal_tree::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u64 = 240;
/// Of one node in one round.
const FILES: u64 = 5000;
const OLD_NAMES: u64 = 500_000;
const RETAGS: u64 = 625;
const RETAG_ROUNDS: u64 = 20;
/// Directories come first.
const FIRST_FILE: u64 = 256;

/// Never reuses space. The tests' pool, which does so at once, is slow among many holes.
struct Onward(AtomicU64);

#[async_trait::async_trait]
impl Space for Onward {
    async fn take(&self, _: u64, most: u64) -> shoal_disk::Result<Extent> {
        Ok(Extent { start: DiskAddr(self.0.fetch_add(most, Ordering::Relaxed)), len: most })
    }

    fn give_back(&self, _: Extent) {}
}

struct Archive {
    space: Arc<Onward>,
    rig: Rig,
    settings: Settings,
    random_names: bool,
    catalog: Catalog,
    /// How often each file has been retagged.
    versions: Vec<u8>,
}

impl Archive {
    fn inode(&self, file: u64) -> Inode {
        let mut rng = SmallRng::seed_from_u64(file);
        let now = Timestamp(1_800_000_000_000_000_000 + i128::from(file * 2500 + rng.random_range(0..999)));
        let mut inode = Inode::new(FileType::Regular, 0o644, now);
        let name = if self.random_names { rng.random() } else { file };
        inode.name = format!("{name:016x}").as_bytes().into();
        inode.parent = Ino(1 + file / FILES % NODES);
        inode.inline = (0..rng.random_range(0..=128)).map(|_| rng.random::<u8>()).collect();
        let station = rng.random::<u16>().wrapping_add(self.versions[file as usize].into());
        inode.xattrs.insert(b"user.tag.survey", format!("survey-{:04}", file / 1000 % 2000).as_bytes());
        inode.xattrs.insert(b"user.tag.instrument", format!("probe-{}", rng.random_range(0..50)).as_bytes());
        inode.xattrs.insert(b"user.tag.station", format!("station-{station:08x}").as_bytes());
        inode
    }

    /// Gives each directory its old names, but not their files, which no round would touch.
    async fn fill_directories(&mut self) {
        let mut writer = BlockWriter::new(&self.rig.volume, self.space.clone(), Packing::Aligned);
        let mut builder = Builder::new(&mut writer, self.settings.page_bytes, Caching::Skip);
        let (mut rng, gap) = (SmallRng::seed_from_u64(0), u64::MAX / OLD_NAMES);
        for (dir, nth) in (1..=NODES).flat_map(|dir| (0..OLD_NAMES).map(move |nth| (Ino(dir), nth))) {
            let name = format!("{:016x}", nth * gap + rng.random_range(0..gap));
            let entry =
                Entry { ino: Ino(rng.random_range(0..NODES * OLD_NAMES)), file_type: FileType::Regular };
            builder.push(&Key::entry(dir, name.as_bytes()).encode(), Some(&entry.encode())).await.unwrap();
        }
        let (root, empty) = (builder.finish().await.unwrap(), Shard::clone(&self.catalog.main.shards[0]));
        self.catalog.main = MainTree::of(Shard { root, end: Ino(FIRST_FILE), ..empty });
        writer.finish().await.unwrap();
    }

    async fn create(&mut self) {
        let (first, mut items) = (self.versions.len() as u64, BTreeMap::new());
        self.versions.extend([0; FILES as usize]);
        for file in first..first + FILES {
            let (ino, inode) = (Ino(FIRST_FILE + file), self.inode(file));
            items.insert(Key::inode(ino), inode.encode());
            items.insert(
                Key::entry(inode.parent, &inode.name),
                Entry { ino, file_type: inode.file_type }.encode(),
            );
        }
        self.commit(items, BTreeMap::new()).await
    }

    async fn retag(&mut self, rng: &mut SmallRng) {
        let (mut items, mut replaced) = (BTreeMap::new(), BTreeMap::new());
        while items.len() < RETAGS as usize {
            let file = rng.random_range(0..self.versions.len() as u64);
            items.entry(Key::inode(Ino(FIRST_FILE + file))).or_insert_with_key(|key| {
                replaced.insert(key.clone(), item_hash(&key.encode(), &self.inode(file).encode()));
                self.versions[file as usize] += 1;
                self.inode(file).encode()
            });
        }
        self.commit(items, replaced).await
    }

    /// `replaced` has the hashes of the items that were there before.
    async fn commit(&mut self, items: BTreeMap<Key, Vec<u8>>, replaced: BTreeMap<Key, u64>) {
        let mut writer = BlockWriter::new(&self.rig.volume, self.space.clone(), Packing::Tight);
        let mut builder = Builder::new(&mut writer, self.settings.page_bytes, Caching::Skip);
        let (items, mut touches) = (Vec::from_iter(items), Vec::new());
        let follows = |(a, _): &(Key, _), (b, _): &(Key, _)| {
            b.ino <= a.ino.next()
                && a.ino.0 / SHARD_ALIGNMENT == b.ino.0 / SHARD_ALIGNMENT
                && self.catalog.main.shard_of(a).keys.contains(b)
        };
        for series in items.chunk_by(follows) {
            let keys = series[0].0.clone()..series[series.len() - 1].0.next();
            let mut touch = Touch { keys, bytes: 0, ledger: Ledger::default() };
            for (key, value) in series {
                let (key, replaces) = (key.encode(), replaced.get(key).copied());
                touch.ledger += Ledger::of_change(&key, Some(value), replaces);
                touch.bytes += (key.len() + value.len()) as u64;
                builder.push_change(&key, Some(value), replaces).await.unwrap();
            }
            touches.push(touch);
        }
        let root = builder.finish().await.unwrap().unwrap();
        let run = Some(Arc::new(Run { root, space: writer.finish().await.unwrap(), touches }));
        let (data, freed) = Default::default();
        let commit = Commit { counter: 0, run, chunk: None, data, freed, inodes: 0 };
        self.catalog.apply(&Record::Committed { by: Incarnation(0), commit }, None);
    }

    /// Gives the next round's new inodes shards of their own, as the leader does.
    fn spread_new_inodes(&mut self) {
        let (shards, shard_bytes) = (&self.catalog.main.shards, self.settings.shard_bytes);
        let next_ino = Ino(FIRST_FILE + self.versions.len() as u64 + NODES * FILES);
        if let Some(cut) = cut_last(&shards[shards.len() - 1], next_ino, shard_bytes / 64, 16, shard_bytes) {
            self.publish(cut, Ledger::default(), Turnover::default());
        }
    }

    /// A job for each shard that has anything to merge.
    fn jobs(&self) -> Vec<MergeJob> {
        let Settings { page_bytes, shard_bytes, deferral, .. } = self.settings;
        let (middle_bytes, idle_leaves) = (4 * shard_bytes, 2 * shard_bytes / page_bytes);
        let limits =
            MergeLimits { page_bytes, shard_bytes, more_shards: 16, deferral, middle_bytes, idle_leaves };
        let Catalog { main, last_commit, runs, kept, .. } = self.catalog.clone();
        let backlog = Backlog { main, last_commit, runs, kept };
        let plans =
            (0..backlog.main.shards.len()).map(|at| backlog.plan(at..at + 1, u64::MAX, page_bytes, &[]));
        let job = |Plan { places, runs, upto, .. }| {
            let shards = backlog.main.shards[places].to_vec();
            MergeJob { shards, runs, upto, retry: Vec::new(), examine: Vec::new(), limits }
        };
        plans.flatten().filter(|plan| !plan.runs.is_empty()).map(job).collect()
    }

    fn publish(&mut self, shards: Vec<Arc<Shard>>, leaves: Ledger, mut space: Turnover) {
        let merge = Merge { based_on: self.catalog.main.version, shards, leaves };
        let effect = self.catalog.effect_of(&merge).unwrap();
        space.freed.insert_all(&effect.freed);
        space.freed.iter().for_each(|extent| self.rig.medium.discard(extent.start.0, extent.len).unwrap());
        self.catalog.apply(&Record::Merged { merge, space }, Some(effect));
    }

    /// Prints what the round cost for each of its `changes`.
    async fn merge(&mut self, work: &str, changes: u64) {
        let (jobs, Rig { env, volume, .. }) = (self.jobs(), &self.rig);
        let cpu_s = || {
            Some(clock_gettime(ClockId::ProcessCPUTime))
                .map_or(0.0, |t| t.tv_sec as f64 + t.tv_nsec as f64 / 1e9)
        };
        let (began, cpu_before) = (Instant::now(), cpu_s());
        let merged =
            join_all(jobs.iter().map(|job| shoal_tree::merge(env, volume, self.space.clone(), job))).await;
        let (seconds, cpu_s, mut written) = (began.elapsed().as_secs_f64(), cpu_s() - cpu_before, 0);
        for merged in merged.into_iter().map(Result::unwrap) {
            written += merged.space.used.bytes();
            self.publish(merged.shards, merged.leaves, merged.space);
        }
        self.rig.medium.flush().unwrap();
        let shards = &self.catalog.main.shards;
        assert!(self.catalog.main.is_healthy() && self.catalog.runs.is_empty());
        println!(
            "{work},{},{seconds:.3},{:.2},{:.0},{},{}",
            self.versions.len(),
            cpu_s * 1e6 / changes as f64,
            written as f64 / changes as f64,
            shards.iter().flat_map(|shard| shard.middle).map(|middle| middle.bytes).sum::<u64>() >> 20,
            shards.len(),
        );
    }
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [work, rounds, changes @ ..] = &args[..] else { return eprintln!("see the top of scatter.rs") };
    let mut settings = Settings::default();
    changes.iter().for_each(|change| settings.set(change).unwrap());
    futures::executor::block_on(async {
        let rig = Rig::with(Threads::whole_machine(), settings.server_cache_bytes).await;
        let (catalog, versions) = Default::default();
        let mut archive = Archive {
            space: Arc::new(Onward(AtomicU64::new(1 << 30))),
            rig,
            settings,
            random_names: work == "random",
            catalog,
            versions,
        };
        if archive.random_names {
            archive.fill_directories().await;
        }
        println!("work,files,seconds,cpu_us_each,bytes_each,middle_mib,shards");
        for _ in 0..rounds.parse().unwrap() {
            archive.spread_new_inodes();
            for _ in 0..NODES {
                archive.create().await;
            }
            archive.merge("create", NODES * FILES).await;
        }
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in (0..RETAG_ROUNDS).filter(|_| work == "retags") {
            for _ in 0..NODES {
                archive.retag(rng).await;
            }
            archive.merge("retag", NODES * RETAGS).await;
        }
    });
}
