//! What merging alone costs at the customer's rates, when changes are scattered. No node or network is involved.
//!
//!     cargo run --release -p shoal-tree --example scatter -- serial|random|RETAGS_PER_S NODES ROUNDS [SETTING=VALUE ...]
//!
//! A round is three seconds of 240 nodes. With fewer `NODES`, the volume is smaller by as much, so each leaf gets
//! the changes that it would in the whole.
//!
//! With `serial` or `random`, the 240 make 400,000 tagged files a second, each node's in one directory. Random names
//! go into directories that share the old files between them. With a number, they retag so many files a second, all
//! over the old ones. There are a billion of those, unless the setting `files=COUNT` says otherwise.
//!
//! Each shard has a job in every round, one after another, and the catalog judges it. The store is in memory, and in
//! this process. The figures are for the second half of the rounds.

#[allow(dead_code, reason = "the scheduler uses the rest")]
#[path = "../../server/src/merge/plan.rs"]
mod plan;
#[path = "../tests/trees/rig.rs"]
mod rig;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use plan::{Backlog, Plan, cut_last};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rig::Rig;
use rustix::time::{ClockId, clock_gettime};
use shoal_disk::{BlockWriter, Caching, Packing, Space};
use shoal_env::{Lane, Threads};
use shoal_format::catalog::Catalog;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::ledger::item_hash;
use shoal_format::limits::SHARD_ALIGNMENT;
use shoal_format::record::{Commit, Merge, Record, Run, Touch, Turnover};
use shoal_format::settings::Deferral;
use shoal_format::shard::{MainTree, Shard};
use shoal_format::work::{MergeJob, MergeLimits, RunShare};
use shoal_format::{CommitNo, DiskAddr, Extent, Incarnation, Ino, Key, Ledger, Ptr, Settings, Timestamp};
use shoal_store::Medium;
use shoal_tree::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ALL_NODES: u64 = 240;
const ROUND_S: u64 = 3;
/// Of one node in one round.
const FILES: u64 = 5000;
const LOOKUPS: u64 = 2000;
const MIB: f64 = (1 << 20) as f64;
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
    nodes: u64,
    /// In the whole volume, of which ours is a part.
    old_files: u64,
    random_names: bool,
    catalog: Catalog,
    /// How often each file has been retagged.
    versions: Vec<u8>,
    costs: Costs,
}

#[derive(Default)]
struct Costs {
    cpu_s: f64,
    read: u64,
    written: u64,
    /// In processor time.
    longest_job_s: f64,
    /// The most bytes of changes that one job had in memory.
    most_held: u64,
    lookups: u64,
    /// How many of each those lookups read.
    trees: u64,
    pages: u64,
}

impl Archive {
    fn inode(&self, file: u64) -> Inode {
        let mut rng = SmallRng::seed_from_u64(file);
        let now = Timestamp(1_800_000_000_000_000_000 + i128::from(file * 2500 + rng.random_range(0..999)));
        let mut inode = Inode::new(FileType::Regular, 0o644, now);
        let name = if self.random_names { rng.random() } else { file };
        inode.name = format!("{name:016x}").as_bytes().into();
        inode.parent = Ino(1 + file / FILES % self.nodes);
        inode.inline = (0..rng.random_range(0..=128)).map(|_| rng.random::<u8>()).collect();
        let station = rng.random::<u16>().wrapping_add(self.versions[file as usize].into());
        inode.xattrs.insert(b"user.tag.survey", format!("survey-{:04}", file / 1000 % 2000).as_bytes());
        inode.xattrs.insert(b"user.tag.instrument", format!("probe-{}", rng.random_range(0..50)).as_bytes());
        inode.xattrs.insert(b"user.tag.station", format!("station-{station:08x}").as_bytes());
        inode
    }

    /// Gives each directory its old names, but not their files, which no round would touch.
    async fn fill_directories(&mut self) {
        let names = self.old_files / ALL_NODES;
        let (mut root, mut rng, gap) = (None, SmallRng::seed_from_u64(0), u64::MAX / names);
        for dir in (1..=self.nodes).map(Ino) {
            let item = |nth| {
                let name = format!("{:016x}", nth * gap + rng.random_range(0..gap));
                let ino = Ino(rng.random_range(0..self.old_files));
                let entry = Entry { ino, file_type: FileType::Regular };
                (Key::entry(dir, name.as_bytes()).encode(), Some(entry.encode()))
            };
            root = self.update(root, &Vec::from_iter((0..names).map(item))).await;
        }
        self.start_from(root, Ino(FIRST_FILE));
    }

    /// Makes one shard of the old files, but not their names, which no retag would touch.
    async fn fill_inodes(&mut self) {
        self.versions = vec![0; (self.old_files * self.nodes / ALL_NODES) as usize];
        let (mut root, files) = (None, self.versions.len() as u64);
        for first in (0..files).step_by(20 * FILES as usize) {
            let item = |file| (Key::inode(Ino(FIRST_FILE + file)).encode(), Some(self.inode(file).encode()));
            let items = Vec::from_iter((first..files.min(first + 20 * FILES)).map(item));
            root = self.update(root, &items).await;
        }
        self.start_from(root, Ino(FIRST_FILE + files));
    }

    async fn update(&self, root: Option<Ptr>, items: &[(Vec<u8>, Option<Vec<u8>>)]) -> Option<Ptr> {
        let mut writer = BlockWriter::new(&self.rig.volume, self.space.clone(), Packing::Aligned);
        let updated = shoal_tree::update(&mut writer, root, items, self.settings.page_bytes).await.unwrap();
        writer.finish().await.unwrap();
        updated.root
    }

    fn start_from(&mut self, root: Option<Ptr>, end: Ino) {
        self.catalog.main = MainTree::of(Shard { root, end, ..Shard::clone(&self.catalog.main.shards[0]) });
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

    async fn retag(&mut self, rng: &mut SmallRng, count: u64) {
        let (mut items, mut replaced) = (BTreeMap::new(), BTreeMap::new());
        while items.len() < count as usize {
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
        let commit = Commit { counter: 0, run, chunk: None, data, freed, inodes: 0, sums: None };
        self.catalog.apply(&Record::Committed { by: Incarnation(0), commit }, None);
    }

    /// Gives the next round's new inodes shards of their own, as the leader does.
    fn spread_new_inodes(&mut self) {
        let (shards, shard_bytes) = (&self.catalog.main.shards, self.settings.shard_bytes);
        let next_ino = Ino(FIRST_FILE + self.versions.len() as u64 + self.nodes * FILES);
        if let Some(cut) = cut_last(&shards[shards.len() - 1], next_ino, shard_bytes / 64, 16, shard_bytes) {
            self.publish(cut, Ledger::default(), Turnover::default());
        }
    }

    /// A job for each shard that has anything to merge.
    fn jobs(&self) -> Vec<MergeJob> {
        let Catalog { main, last_commit, runs, kept, .. } = self.catalog.clone();
        let (backlog, page_bytes) = (Backlog { main, last_commit, runs, kept }, self.settings.page_bytes);
        let plans =
            (0..backlog.main.shards.len()).map(|at| backlog.plan(at..at + 1, u64::MAX, page_bytes, &[]));
        let job =
            |Plan { places, runs, upto, .. }| self.job(backlog.main.shards[places].to_vec(), runs, upto);
        plans.flatten().filter(|plan| !plan.runs.is_empty()).map(job).collect()
    }

    fn job(&self, shards: Vec<Arc<Shard>>, runs: Vec<RunShare>, upto: CommitNo) -> MergeJob {
        let Settings { page_bytes, shard_bytes, deferral, .. } = self.settings;
        let (middle_bytes, idle_leaves) = (4 * shard_bytes, 2 * shard_bytes / page_bytes);
        let limits = MergeLimits {
            adds_parity: true,
            page_bytes,
            shard_bytes,
            more_shards: 16,
            deferral,
            middle_bytes,
            idle_leaves,
            most_leaves: u64::MAX,
        };
        MergeJob { shards, runs, upto, retry: Vec::new(), examine: Vec::new(), limits }
    }

    fn publish(&mut self, shards: Vec<Arc<Shard>>, leaves: Ledger, mut space: Turnover) {
        let merge = Merge { based_on: self.catalog.main.version, shards, leaves };
        let effect = self.catalog.effect_of(&merge).unwrap();
        space.freed.insert_all(&effect.freed);
        space.freed.iter().for_each(|extent| self.rig.medium.discard(extent.start.0, extent.len).unwrap());
        self.catalog.apply(&Record::Merged { merge, space }, Some(effect));
    }

    async fn merge(&mut self) {
        for job in self.jobs() {
            self.carry_out(job).await;
        }
        self.rig.medium.flush().unwrap();
        assert!(self.catalog.main.is_healthy() && self.catalog.runs.is_empty());
    }

    async fn carry_out(&mut self, job: MergeJob) {
        let Rig { env, volume, .. } = &self.rig;
        let new_bytes: u64 =
            job.runs.iter().flat_map(|run| run.touches.iter()).map(|touch| touch.bytes).sum();
        let held = new_bytes + job.shards[0].middle.map_or(0, |middle| middle.bytes);
        let (began, _) = (cpu_s(), self.rig.bytes_read());
        let (env, volume, space) = (env.clone(), volume.clone(), self.space.clone());
        let merge = async move { shoal_tree::merge(&env, &volume, space, &job).await };
        let merged = self.rig.env.start(Lane::Bulk, merge).await.unwrap();
        let (costs, took) = (&mut self.costs, cpu_s() - began);
        costs.cpu_s += took;
        costs.read += self.rig.bytes_read();
        costs.written += merged.space.used.bytes();
        costs.longest_job_s = took.max(costs.longest_job_s);
        costs.most_held = held.max(costs.most_held);
        self.publish(merged.shards, merged.leaves, merged.space);
    }

    /// Looks a file up with nothing cached, by its name if those are random, and checks the answer.
    async fn look_up(&mut self, file: u64) {
        let (ino, inode) = (Ino(FIRST_FILE + file), self.inode(file));
        let (key, value) = match self.random_names {
            true => {
                (Key::entry(inode.parent, &inode.name), Entry { ino, file_type: inode.file_type }.encode())
            }
            false => (Key::inode(ino), inode.encode()),
        };
        let (shard, volume, _) = (self.catalog.main.shard_of(&key), self.rig.cold_volume(), self.rig.reads());
        let middle = shard.middle_for(&(key.clone()..key.next()));
        // A reader asks both trees at once, since one round trip after another would be slower.
        let mut found = None;
        for root in middle.into_iter().chain(shard.root) {
            found = found.or(shoal_tree::get(&volume, root, &key.encode(), Caching::Skip).await.unwrap());
            self.costs.trees += 1;
        }
        assert_eq!(found, Some(Some(value.into())));
        self.costs.lookups += 1;
        self.costs.pages += self.rig.reads();
    }

    /// Prints what each of so many `changes` cost.
    fn report(&self, changes: u64) {
        let Costs { cpu_s, read, written, longest_job_s, most_held, lookups, trees, pages } = self.costs;
        let shards = &self.catalog.main.shards;
        let waiting: u64 = shards.iter().flat_map(|shard| shard.middle).map(|middle| middle.bytes).sum();
        println!(
            "cpu_us,bytes_read,bytes_written,longest_job_s,most_held_mib,waiting_mib,shards,lookup_trees,lookup_pages"
        );
        println!(
            "{:.2},{},{},{longest_job_s:.3},{:.1},{:.1},{},{:.2},{:.2}",
            cpu_s * 1e6 / changes as f64,
            read / changes,
            written / changes,
            most_held as f64 / MIB,
            waiting as f64 / MIB,
            shards.len(),
            trees as f64 / lookups as f64,
            pages as f64 / lookups as f64,
        );
    }

    /// Takes all that waits into the leaves, where its ledger must balance.
    async fn drain(&mut self) {
        self.settings.deferral = Deferral::Never;
        for shard in self.catalog.main.shards.clone().iter().filter(|shard| shard.middle.is_some()) {
            self.carry_out(self.job(vec![shard.clone()], Vec::new(), shard.through)).await;
            self.rig.medium.flush().unwrap();
        }
        assert!(self.catalog.main.shards.iter().all(|shard| shard.middle.is_none()));
    }
}

fn cpu_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [work, nodes, rounds, changes @ ..] = &args[..] else {
        return eprintln!("see the top of scatter.rs");
    };
    let (nodes, rounds): (u64, u64) = (nodes.parse().unwrap(), rounds.parse().unwrap());
    let retags = work.parse().ok().map(|rate: u64| rate * ROUND_S / ALL_NODES);
    let (mut settings, mut old_files) = (Settings::default(), 1_000_000_000);
    for change in changes {
        match change.split_once('=') {
            Some(("files", count)) => old_files = count.parse().unwrap(),
            _ => settings.set(change).unwrap(),
        }
    }
    futures::executor::block_on(async {
        let threads = Threads { prompt: 1, transfer: 0, bulk: 2, priorities: [0, 0] };
        let mut archive = Archive {
            space: Arc::new(Onward(AtomicU64::new(1 << 30))),
            rig: Rig::with(threads, settings.server_cache_bytes * nodes / ALL_NODES).await,
            settings,
            nodes,
            old_files,
            random_names: work == "random",
            catalog: Catalog::default(),
            versions: Vec::new(),
            costs: Costs::default(),
        };
        if retags.is_some() {
            archive.fill_inodes().await;
        } else if archive.random_names {
            archive.fill_directories().await;
        }
        let (rng, measured) = (&mut SmallRng::seed_from_u64(1), rounds.div_ceil(2));
        for left in (0..rounds).rev() {
            if left + 1 == measured {
                archive.costs = Costs::default();
            }
            if retags.is_none() {
                archive.spread_new_inodes();
            }
            for _ in 0..nodes {
                match retags {
                    Some(count) => archive.retag(rng, count).await,
                    None => archive.create().await,
                }
            }
            archive.merge().await;
            for _ in 0..LOOKUPS.div_ceil(rounds) {
                archive.look_up(rng.random_range(0..archive.versions.len() as u64)).await;
            }
        }
        archive.report(measured * nodes * retags.unwrap_or(FILES));
        archive.drain().await;
    });
}
