//! Changes a volume as a server or a node with a bug might: anything goes, and all checksums hold.
//!
//! It edits the state in memory, with no one to refuse, and publishes it as a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use parking_lot::Mutex;
use shoal_check::{Limits, Progress, Report};
use shoal_disk::recover::recover;
use shoal_disk::{Access, BlockWriter, Caching, Device, Error, Packing, Space, Volume};
use shoal_env::Env;
use shoal_format::catalog::SortedFile;
use shoal_format::inode::Inode;
use shoal_format::journal::JournalPos;
use shoal_format::ledger::item_hash;
use shoal_format::limits::SECTOR;
use shoal_format::record::{Chunk, Commit, Merge, Record, Run, Slice, Touch, Turnover};
use shoal_format::settings::Deferral;
use shoal_format::shard::Shard;
use shoal_format::state::State;
use shoal_format::superblock::{self, SUPERBLOCK_OFFSETS, Superblock};
use shoal_format::tag::Change;
use shoal_format::work::{MergeJob, MergeLimits, Merged, RunShare, Sliced};
use shoal_format::{
    DiskAddr, Extent, ExtentSet, Incarnation, Ino, Key, Kind, Ledger, Ptr, Settings, Tag, codec,
};
use shoal_tree::Builder;

/// `None` deletes.
pub type Changes = BTreeMap<Key, Option<Vec<u8>>>;

pub struct Forge {
    pub env: Env,
    pub devices: Vec<Arc<dyn Device>>,
    pub volume: Volume,
    pub state: State,
    pub settings: Settings,
    pub journal_end: JournalPos,
}

struct Pool(Mutex<ExtentSet>);

#[async_trait::async_trait]
impl Space for Pool {
    async fn take(&self, least: u64, most: u64) -> shoal_disk::Result<Extent> {
        let mut pool = self.0.lock();
        let taken = pool.iter().find(|extent| extent.len >= least).ok_or(Error::NoSpace)?.split_front(most);
        pool.remove(taken);
        Ok(taken)
    }

    fn give_back(&self, extent: Extent) {
        self.0.lock().insert(extent);
    }
}

/// Takes the lead of every disk, which fences any server.
pub fn lead(devices: &[Arc<dyn Device>]) -> Access {
    block_on(async {
        let term = devices[0].open(Access::Observer).await?.lead().await?.term.next();
        for device in devices {
            assert!(device.open(Access::Observer).await?.take_lead(term, "forge", None).await?);
        }
        Ok::<_, Error>(Access::Leader(term))
    })
    .unwrap()
}

impl Forge {
    pub fn open(env: &Env, devices: &[Arc<dyn Device>], settings: Settings) -> Self {
        let volume = block_on(Volume::open(devices, lead(devices), 0)).unwrap();
        let recovered = block_on(recover(&volume)).unwrap();
        let (state, journal_end) = (recovered.state, recovered.journal_end);
        Self { env: env.clone(), devices: devices.to_vec(), volume, state, settings, journal_end }
    }

    pub fn check(&mut self) -> Report {
        self.publish();
        self.check_as_is(&Limits::default())
    }

    pub fn check_as_is(&self, limits: &Limits) -> Report {
        let progress = Progress::default();
        let report = block_on(shoal_check::check_with(&self.env, &self.devices, limits, &progress)).unwrap();
        assert_eq!(progress.done(), progress.total());
        report
    }

    /// Writes the state as a checkpoint.
    pub fn publish(&mut self) -> Superblock {
        let area = ExtentSet::from_iter([self.take(256 << 10)]);
        let old = std::mem::replace(&mut self.state.accounts.checkpoint_areas[0], area.clone());
        self.state.accounts.resting.insert_all(&old);
        let mut writer = BlockWriter::new(&self.volume, Arc::new(Pool(area.into())), Packing::Aligned);
        let mut twice = |bytes: Vec<u8>| {
            [(); 2].map(|()| block_on(writer.put(bytes.clone().into(), Caching::Skip)).unwrap())
        };
        let blocks = codec::encode(&self.state).chunks(64 << 10).map(|block| twice(block.to_vec())).collect();
        let checkpoint = twice(codec::encode::<Vec<[Ptr; 2]>>(&blocks));
        block_on(writer.finish()).unwrap();
        let superblock = Superblock {
            volume: self.volume.id(),
            generation: 0,
            area: 0,
            checkpoint,
            journal: self.journal_end,
        };
        for offset in SUPERBLOCK_OFFSETS {
            self.put(DiskAddr(offset), superblock::seal(&superblock));
        }
        superblock
    }

    /// Space out of the pool.
    pub fn take(&mut self, len: u64) -> Extent {
        let pool = &mut self.state.accounts.pool;
        let taken = pool.iter().find(|extent| extent.len >= len).unwrap().split_front(len);
        pool.remove(taken);
        taken
    }

    pub fn put(&self, addr: DiskAddr, sectors: Vec<u8>) {
        block_on(self.volume.write(addr, sectors.into())).unwrap();
    }

    /// Flips a bit of the byte at `addr`.
    pub fn flip(&self, addr: DiskAddr) {
        let start = Extent::covering(addr, 1).start;
        let mut sector = block_on(self.volume.read_raw(start, SECTOR as usize)).unwrap().to_vec();
        sector[(addr.0 - start.0) as usize] ^= 4;
        self.put(start, sector);
    }

    /// A sector of file data that starts with `bytes`.
    pub fn sector(&mut self, bytes: &[u8]) -> Ptr {
        let mut sector = bytes.to_vec();
        sector.resize(SECTOR as usize, 0);
        let addr = self.take(SECTOR).start;
        self.put(addr, sector.clone());
        self.volume.id().point_to(addr, &sector)
    }

    fn pool(&self) -> Arc<Pool> {
        Arc::new(Pool(self.state.accounts.pool.clone().into()))
    }

    fn turn_over(&mut self, Turnover { used, freed, .. }: &Turnover) {
        self.state.accounts.pool.remove_all(used);
        self.state.accounts.resting.insert_all(freed);
    }

    /// Writes blocks into space out of the pool.
    pub fn write<T>(
        &mut self,
        packing: Packing,
        write: impl AsyncFnOnce(&mut BlockWriter) -> T,
    ) -> (T, ExtentSet) {
        let mut writer = BlockWriter::new(&self.volume, self.pool(), packing);
        let written = block_on(write(&mut writer));
        let used = block_on(writer.finish()).unwrap();
        self.state.accounts.pool.remove_all(&used);
        (written, used)
    }

    /// Changes a tree whose pages own their sectors, and gives its new root.
    pub fn update(&mut self, root: Option<Ptr>, changes: &[(Vec<u8>, Option<Vec<u8>>)]) -> Option<Ptr> {
        let page_bytes = self.settings.page_bytes;
        let update =
            async |writer: &mut _| shoal_tree::update(writer, root, changes, page_bytes).await.unwrap();
        let (updated, _) = self.write(Packing::Aligned, update);
        self.state.accounts.resting.insert_all(&updated.freed);
        updated.root
    }

    pub fn shard(&mut self, place: usize) -> &mut Shard {
        Arc::make_mut(&mut Arc::make_mut(&mut self.state.catalog.main.shards)[place])
    }

    /// Changes a shard's leaves, and tells no ledger.
    pub fn update_shard(&mut self, place: usize, changes: &[(Vec<u8>, Option<Vec<u8>>)]) {
        let root = self.shard(place).root;
        self.shard(place).root = self.update(root, changes);
    }

    /// The current value of an item.
    pub fn get(&self, key: &Key) -> Option<Bytes> {
        let catalog = &self.state.catalog;
        let shard = catalog.main.shard_of(key);
        let runs = catalog.runs.iter().rev().filter(|(number, _)| *number > shard.through);
        let mut roots = runs.map(|(_, run)| run.root).chain(shard.middle.map(|it| it.root)).chain(shard.root);
        let key = key.encode();
        roots.find_map(|root| block_on(shoal_tree::get(&self.volume, root, &key, Caching::Skip)).unwrap())?
    }

    /// Commits a run, whose ledger is right whatever its items say.
    pub fn commit(&mut self, changes: impl IntoIterator<Item = (Key, Option<Vec<u8>>)>) {
        let changes = Changes::from_iter(changes);
        let (mut touches, mut replaced, mut inodes) = (Vec::new(), Vec::new(), 0);
        for (key, value) in &changes {
            let replaces = self.get(key).map(|old| item_hash(&key.encode(), &old));
            let ledger = Ledger::of_change(&key.encode(), value.as_deref(), replaces);
            inodes += if key.kind == Kind::Inode { ledger.count } else { 0 };
            if key.kind == Kind::Inode {
                let old = self.get(key);
                self.state.features.totals_mut().unwrap().sums.add_change(
                    key.ino,
                    old.as_deref(),
                    value.as_deref(),
                );
            }
            touches.push(Touch { keys: key.only(), bytes: 0, ledger });
            replaced.push(replaces);
        }
        let page_bytes = self.settings.page_bytes;
        let (root, space) = self.write(Packing::Tight, async |writer| {
            let mut builder = Builder::new(writer, page_bytes, Caching::Skip);
            for ((key, value), replaces) in changes.iter().zip(replaced) {
                builder.push_change(&key.encode(), value.as_deref(), replaces).await.unwrap();
            }
            builder.finish().await.unwrap().unwrap()
        });
        self.catalogue(Some(Run { root, space, touches }), None, inodes);
    }

    /// Commits a change to one inode.
    pub fn edit(&mut self, ino: Ino, edit: impl FnOnce(&mut Inode)) {
        let mut inode = Inode::decode(&self.get(&Key::inode(ino)).unwrap()).unwrap();
        edit(&mut inode);
        self.commit([(Key::inode(ino), Some(inode.encode()))]);
    }

    pub fn chunk(&mut self, mut entries: Vec<(Tag, Ino, Change)>) -> Chunk {
        entries.sort();
        let settings = self.settings.clone();
        let write =
            async |writer: &mut _| shoal_tags::write_chunk(writer, &entries, &settings).await.unwrap();
        let (written, space) = self.write(Packing::Tight, write);
        Chunk { ledger: written.ledger, segment: written.into_segment(space) }
    }

    /// Commits index entries.
    pub fn index(&mut self, entries: Vec<(Tag, Ino, Change)>) {
        let chunk = self.chunk(entries);
        self.catalogue(None, Some(chunk), 0);
    }

    fn catalogue(&mut self, run: Option<Run>, chunk: Option<Chunk>, inodes: i64) {
        let (data, freed) = Default::default();
        let commit = Commit { counter: 0, run: run.map(Arc::new), chunk, data, freed, inodes, sums: None };
        self.state.catalog.apply(&Record::Committed { by: Incarnation(0), commit }, None);
        self.state.accounts.last_commit = self.state.catalog.last_commit;
    }

    /// Merges all the runs, rightly.
    pub fn merge(&mut self) {
        (0..self.state.catalog.main.shards.len())
            .for_each(|place| self.merge_shard(place, 0, Deferral::Never));
    }

    /// Merges all the runs into one shard, rightly, and splits off up to `more_shards`.
    pub fn merge_shard(&mut self, place: usize, more_shards: u64, deferral: Deferral) {
        let (pool, catalog, page_bytes) = (self.pool(), &mut self.state.catalog, self.settings.page_bytes);
        let shard = catalog.main.shards[place].clone();
        let runs = catalog.runs_after(shard.through).map(|(commit, run)| RunShare {
            commit: *commit,
            root: run.root,
            touches: run.touches_within(&shard.keys).into(),
        });
        let runs = runs.filter(|share| !share.touches.is_empty()).collect();
        let (shard_bytes, middle_bytes, idle_leaves) = (4 * page_bytes, u64::MAX, u64::MAX);
        let limits = MergeLimits {
            adds_parity: false,
            page_bytes,
            shard_bytes,
            more_shards,
            deferral,
            middle_bytes,
            idle_leaves,
            most_leaves: u64::MAX,
        };
        let (retry, examine) = Default::default();
        let job = MergeJob { shards: vec![shard], runs, upto: catalog.last_commit, retry, examine, limits };
        let merging = shoal_tree::merge(&self.env, &self.volume, pool, &job);
        let Merged { shards, leaves, mut space, .. } = block_on(merging).unwrap();
        let merge = Merge { based_on: catalog.main.version, shards, leaves };
        let effect = catalog.effect_of(&merge).unwrap();
        space.freed.insert_all(&effect.freed);
        catalog.apply(&Record::Merged { merge, space: space.clone() }, Some(effect));
        self.turn_over(&space);
    }

    /// Does one slice of compacting all the sorted files, rightly. Says whether more remain.
    pub fn compact(&mut self) -> bool {
        let space_of = |state: &State| -> ExtentSet {
            state.catalog.files.iter().flat_map(SortedFile::segments).flat_map(|s| s.space.iter()).collect()
        };
        let (files, mut freed) = (&self.state.catalog.files, space_of(&self.state));
        let (first, last, inputs) = match files.front().unwrap() {
            file if file.is_unfinished() => (file.first, file.last, file.inputs.clone()),
            file => (file.first, files.back().unwrap().last, files.iter().map(|f| f.body.clone()).collect()),
        };
        let sliced = block_on(shoal_tags::compact_slice(&self.volume, self.pool(), &inputs, &self.settings));
        let Sliced { output, resume, moved, .. } = sliced.unwrap();
        let (more, used) = (resume.is_some(), output.iter().flat_map(|s| s.space.iter()).collect());
        let slice = Slice { first, last, output, resume, moved };
        self.state.catalog.apply(&Record::Compacted { slice, space: Turnover::default() }, None);
        freed.remove_all(&space_of(&self.state));
        self.turn_over(&Turnover::from_pool(used, freed));
        more
    }
}
