//! One step of a scrub: a few leaves, and the data that they lead to. Damage is reported as a reader would report it.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use shoal_disk::{Result, Volume};
use shoal_env::{Instant, Mark};
use shoal_format::catalog::Catalog;
use shoal_format::item::Span;
use shoal_format::limits::{SECTOR, SPAN_SECTORS};
use shoal_format::scrub::{Cursor, Pass};
use shoal_format::status::FileSector;
use shoal_format::{CommitNo, Ino, Key, Kind, Ptr};
use shoal_tree::{Stretch, read_stretch};

use super::Scrubber;
use crate::compact;
use crate::pace::keep_to;
use crate::space::{is_damaged, most_at_once};

/// What one step takes at most.
const LEAVES: usize = 64;
const SECTORS: usize = 16 << 10;
/// Others' reads may wait behind so many.
const SECTORS_AT_ONCE: usize = 512;
/// A step costs at least this much of the rate, for its requests.
const LEAST_BYTES: u64 = 64 << 10;
/// Above so many commits a second the volume is busy, and the scrub has one part in so many of its rate.
const BUSY_COMMITS_PER_S: f64 = 20.0;
const BUSY_SHARE: u64 = 16;

pub struct Reader<'a> {
    scrubber: &'a Scrubber,
    volume: Volume,
    /// When the last pause ended.
    rested: Instant,
    /// The last commit at some time, and whether the volume had been busy until then.
    sample: (Instant, CommitNo, bool),
}

impl<'a> Reader<'a> {
    pub fn new(scrubber: &'a Scrubber, volume: Volume) -> Self {
        let (now, commit) = (scrubber.env.now(), scrubber.published.read().state.catalog.last_commit);
        Self { scrubber, volume, rested: now, sample: (now, commit, false) }
    }

    fn catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        look(&self.scrubber.published.read().state.catalog)
    }

    /// False if the pass is over.
    pub async fn step(&mut self, pass: &mut Pass) -> Result<bool> {
        pass.cursor = match pass.cursor.clone() {
            Cursor::Index(commit, from) => self.read_index(pass, commit, from).await?,
            Cursor::Items(from) if from.ino < pass.next_ino => {
                Cursor::Items(self.read_items(pass, from).await?)
            }
            Cursor::Items(_) => return self.read_held_trees().await.map(|()| false),
        };
        Ok(true)
    }

    /// Nothing else reads an old snapshot's until that is deleted, and the checker would report it for as long.
    async fn read_held_trees(&self) -> Result<()> {
        let Scrubber { env, settings, published, allocator, .. } = self.scrubber;
        let all = || published.read().state.snapshots().all.into_iter().map(|it| (it.id, it.held));
        for (id, tree) in Vec::from_iter(all()) {
            if is_damaged(&self.volume, tree, most_at_once(allocator)).await? {
                while all().any(|now| now == (id, tree)) {
                    allocator.report_unreadable(id, tree);
                    env.sleep(settings.heartbeat).await;
                }
            }
        }
        Ok(())
    }

    /// Counts what has been read, and pauses for as long as that calls for.
    async fn rest(&mut self, pass: &mut Pass, bytes: u64) {
        let Scrubber { env, settings, backlog, .. } = self.scrubber;
        pass.bytes_read += bytes;
        env.marks().add(Mark::BytesScrubbed, bytes);
        let (seconds, commit) =
            ((env.now() - self.sample.0).as_secs_f64(), self.catalog(|it| it.last_commit));
        if seconds >= 1.0 {
            let is_busy = (commit.0 - self.sample.1.0) as f64 > BUSY_COMMITS_PER_S * seconds;
            self.sample = (env.now(), commit, is_busy || backlog.news().pressure > 0);
        }
        let rate = settings.scrub_bytes_per_s.div_ceil(if self.sample.2 { BUSY_SHARE } else { 1 });
        keep_to(env, rate, bytes.max(LEAST_BYTES), self.rested).await;
        self.rested = env.now();
    }

    /// A stretch of each of the trees that `choose` gives.
    ///
    /// A page that doesn't match may have been freed and reused. It is damaged only if a later catalog leads to it again.
    async fn read_trees<T>(
        &self,
        from: &[u8],
        choose: impl Fn(&Catalog) -> (Vec<Ptr>, T),
    ) -> Result<(Vec<Stretch>, T)> {
        let mut suspects = Vec::new();
        loop {
            let (roots, chosen) = self.catalog(&choose);
            let reads =
                Vec::from_iter(roots.into_iter().map(|root| read_stretch(&self.volume, root, from, LEAVES)));
            let stretches = try_join_all(reads).await?;
            let bad = Vec::from_iter(stretches.iter().flat_map(|it| &it.damaged).map(|(ptr, _)| *ptr));
            if bad.iter().all(|ptr| suspects.contains(ptr)) {
                return Ok((stretches, chosen));
            }
            self.scrubber.env.mark(Mark::ScrubReadAgain);
            suspects = bad;
        }
    }

    /// Chunks and the inputs of a compaction are left out, since that is about to read them.
    async fn read_index(&mut self, pass: &mut Pass, commit: CommitNo, from: Vec<u8>) -> Result<Cursor> {
        let choose = |catalog: &Catalog| {
            let file = catalog
                .files
                .iter()
                .find(|it| it.tier > 0 && it.last >= commit && it.first <= pass.last_commit);
            let part =
                file.and_then(|file| file.body.iter().map(|it| &it.part).find(|it| *it.last.0 >= *from));
            let after = part.map(|part| [&part.last.0[..], &[0]].concat());
            (Vec::from_iter(part.map(|part| part.root)), file.map(|file| (file.last, after)))
        };
        let (stretches, chosen) = self.read_trees(&from, choose).await?;
        let Stretch { damaged, end, bytes_read, .. } = stretches.into_iter().next().unwrap_or_default();
        damaged.into_iter().for_each(|(ptr, _)| compact::examine(&self.scrubber.compactor, ptr));
        self.rest(pass, bytes_read).await;
        Ok(match chosen.filter(|_| commit <= pass.last_commit) {
            Some((_, Some(after))) => Cursor::Index(commit, end.filter(|end| *end < after).unwrap_or(after)),
            Some((last, None)) => Cursor::Index(last.next(), Vec::new()),
            None => Cursor::Items(Key::inode(Ino::VOLUME)),
        })
    }

    /// Runs are left out, since a merge is about to read them. Gives the key to go on from.
    async fn read_items(&mut self, pass: &mut Pass, from: Key) -> Result<Key> {
        let choose = |catalog: &Catalog| {
            let shard = catalog.main.shard_of(&from);
            (shard.root.into_iter().chain(shard.middle.map(|it| it.root)).collect(), shard.keys.end.clone())
        };
        let (stretches, shard_end) = self.read_trees(&from.encode(), choose).await?;
        let ends = stretches.iter().filter_map(|it| it.end.as_deref()).map(Key::least_from);
        let mut keys = from..ends.fold(shard_end, Ord::min);

        // The middle level comes second, and overrides.
        let mut spans = BTreeMap::new();
        for leaf in stretches.iter().flat_map(|it| &it.leaves) {
            let mut reader = leaf.clone().read()?;
            while let Some((key, value)) = reader.item() {
                if let Some(key) =
                    Key::decode(key).ok().filter(|key| key.kind == Kind::Span && keys.contains(key))
                {
                    spans.insert(key, value.map(Vec::from));
                }
                reader.advance()?;
            }
        }
        let mut sectors = Vec::new();
        for (key, span) in spans.into_iter().filter_map(|(key, span)| Some((key, Span::decode(&span?).ok()?)))
        {
            if sectors.len() >= SECTORS {
                keys.end = key;
                break;
            }
            let numbered = span.0.into_iter().zip(key.as_span()? * SPAN_SECTORS..);
            sectors.extend(
                numbered.filter_map(|(ptr, number)| Some(FileSector { ino: key.ino, number, ptr: ptr? })),
            );
        }

        for some in sectors.chunks_mut(SECTORS_AT_ONCE) {
            self.read_data(some).await?;
            self.rest(pass, some.len() as u64 * SECTOR).await;
        }
        for Stretch { damaged, worn, bytes_read, .. } in stretches {
            for (_, key) in worn {
                self.scrubber.merger.recheck(Key::least_from(&key)).await?;
            }
            for (_, key) in damaged {
                self.report_page(Key::least_from(&key)).await?;
            }
            self.rest(pass, bytes_read).await;
        }
        Ok(keys.end)
    }

    async fn read_data(&self, sectors: &mut [FileSector]) -> Result<()> {
        sectors.sort_unstable_by_key(|sector| sector.ptr.addr);
        let extents = Vec::from_iter(sectors.chunk_by(|a, b| a.ptr.addr + SECTOR == b.ptr.addr));
        let reads =
            extents.iter().map(|some| self.volume.read_raw(some[0].ptr.addr, some.len() * SECTOR as usize));
        let read = try_join_all(Vec::from_iter(reads)).await?;
        let stored = sectors.iter().zip(read.iter().flat_map(|bytes| bytes.chunks(SECTOR as usize)));
        let bad = stored.filter(|(sector, bytes)| !self.volume.id().verifies(sector.ptr, bytes));
        let bad = Vec::from_iter(bad.map(|(sector, _)| *sector));
        for sector in bad {
            // This makes sure that the sector is still the file's.
            self.scrubber.damaged_data.examine(sector).await;
        }
        Ok(())
    }

    /// Waits a while for the damage to be journalled, since the merger keeps only a few reports.
    async fn report_page(&self, key: Key) -> Result<()> {
        let Scrubber { env, settings, merger, .. } = self.scrubber;
        let until = env.now() + settings.lease;
        while env.now() < until && self.catalog(|catalog| catalog.main.can_read(&key.only())) {
            merger.recheck(key.clone()).await?;
            env.sleep(settings.heartbeat / 4).await;
        }
        Ok(())
    }
}
