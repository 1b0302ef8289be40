//! One pass over all that can be on a leaving disk for long: file data, the main tree's pages, and the sorted files.
//!
//! Runs and chunks leave by being merged and compacted. `space` sees to the free tree and the checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_disk::{Error, Result};
use shoal_env::{Instant, Mark};
use shoal_format::catalog::{Segment, SortedFile};
use shoal_format::item::Span;
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::record::{Merge, Record, Turnover};
use shoal_format::removal::Leaving;
use shoal_format::shard::Shard;
use shoal_format::{Extent, Key, Kind, Ptr};
use shoal_tree::read_stretch;

use super::Remover;
use crate::space::{Loan, Need, Pages, most_at_once, relocate};

/// What one step takes at most.
const SPANS: usize = 1024;
const LEAVES: usize = 64;

/// A shard's two trees.
const TREES: [fn(&mut Shard) -> Option<&mut Ptr>; 2] =
    [|shard| shard.root.as_mut(), |shard| shard.middle.as_mut().map(|middle| &mut middle.root)];

pub struct Pass<'a> {
    remover: &'a Remover,
    leaving: Leaving,
    /// When the rate allows the next step.
    due: Instant,
    pub has_found_any: bool,
    pub trouble: Option<String>,
}

impl<'a> Pass<'a> {
    pub fn new(remover: &'a Remover, leaving: Leaving) -> Self {
        Self { remover, leaving, due: remover.env.now(), has_found_any: false, trouble: None }
    }

    pub async fn run(&mut self) -> Result<()> {
        self.have_data_moved().await?;
        for tree in TREES {
            let mut from = range::all().start;
            while from < range::all().end && self.await_turn().await {
                from = self.move_pages(tree, from).await?;
            }
        }
        self.move_segments().await
    }

    /// False if the order has changed first.
    pub async fn wait_until(&self, holds: impl Fn() -> bool) -> bool {
        let Remover { env, settings, .. } = self.remover;
        while self.remover.leaving() == Some(self.leaving) {
            if holds() {
                return true;
            }
            env.sleep(settings.heartbeat / 8).await;
        }
        false
    }

    /// Moving takes nothing of the reserve. Nodes rely on this, since they borrow as a deletion does.
    async fn await_turn(&self) -> bool {
        let Remover { env, allocator, .. } = self.remover;
        self.wait_until(|| env.now() >= self.due && allocator.budget().has_room_for_moving()).await
    }

    fn charge(&mut self, bytes: u64) {
        let Remover { env, settings, .. } = self.remover;
        // What a step was late by is made up for, but not a long stall.
        self.due = if env.now() - self.due > 4 * settings.heartbeat { env.now() } else { self.due }
            + std::time::Duration::from_secs_f64(bytes as f64 / self.leaving.bytes_per_s as f64);
    }

    fn step_bytes(&self) -> u64 {
        self.remover.allocator.budget().moving_step().min(self.leaving.bytes_per_s / 4)
    }

    /// The next pass tries again.
    fn tolerate<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(why @ (Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_))) => {
                self.trouble = Some(why.to_string());
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    async fn have_data_moved(&mut self) -> Result<()> {
        let (mut from, mut batch, mut bytes) = (range::all().start, Vec::new(), 0);
        while from < range::all().end && self.await_turn().await {
            let most = self.step_bytes();
            for (key, sectors) in self.find_spans(&mut from).await? {
                batch.push(key);
                bytes += sectors * SECTOR;
                if (bytes >= most || batch.len() == SPANS)
                    && !self.hand_out(std::mem::take(&mut batch), std::mem::take(&mut bytes)).await
                {
                    return Ok(());
                }
            }
        }
        if !batch.is_empty() {
            self.hand_out(batch, bytes).await;
        }
        Ok(())
    }

    /// Those in the next few leaves, each with the number of its sectors that are on the disk. It passes over bad pages.
    async fn find_spans(&mut self, from: &mut Key) -> Result<BTreeMap<Key, u64>> {
        let mut shard = Shard::clone(self.remover.published.read().state.catalog.main.shard_of(from));
        let (mut keys, mut spans) = (from.clone()..shard.keys.end.clone(), BTreeMap::new());
        for tree in TREES {
            let Some(&mut root) = tree(&mut shard) else { continue };
            let reading = async {
                let stretch = read_stretch(&self.remover.volume, root, &from.encode(), LEAVES).await?;
                keys.end =
                    stretch.end.iter().map(|end| Key::least_from(end)).fold(keys.end.clone(), Ord::min);
                for leaf in stretch.leaves {
                    let mut reader = leaf.read()?;
                    while let Some((key, value)) = reader.item() {
                        if let key @ Key { kind: Kind::Span, .. } = Key::decode(key)? {
                            let span = value.map(Span::decode).transpose()?.unwrap_or_default();
                            spans.insert(
                                key,
                                span.sectors().filter(|it| it.addr.disk() == self.leaving.disk).count()
                                    as u64,
                            );
                        }
                        reader.advance()?;
                    }
                }
                Ok(stretch.bytes_read)
            };
            let read = reading.await;
            self.tolerate(read)?.into_iter().for_each(|bytes| self.charge(bytes));
        }
        spans.retain(|key, sectors| *sectors > 0 && keys.contains(key));
        *from = keys.end;
        // Cached pages are read without waiting.
        shoal_env::yield_now().await;
        Ok(spans)
    }

    async fn hand_out(&mut self, batch: Vec<Key>, bytes: u64) -> bool {
        let Remover { env, settings, spans, .. } = self.remover;
        if !self.await_turn().await {
            return false;
        }
        spans.offer(batch);
        while !spans.is_taken_within(env, settings.heartbeat).await && self.wait_until(|| true).await {}
        self.has_found_any = true;
        self.charge(bytes);
        true
    }

    /// Some pages of one tree of the shard that has `from`. Gives the key to go on from.
    async fn move_pages(&mut self, tree: fn(&mut Shard) -> Option<&mut Ptr>, from: Key) -> Result<Key> {
        let Remover { env, settings, volume, allocator, merger, .. } = self.remover;
        let Some(lent) = merger.borrow_shard(from.clone()).await else { return Ok(from) };
        let (mut shard, end) = (Shard::clone(&lent.shard), lent.shard.keys.end.clone());
        // The record of its damage points to pages too.
        let Some(root) = tree(&mut shard).filter(|_| lent.shard.is_healthy()) else { return Ok(end) };
        let most =
            most_at_once(allocator).min((self.step_bytes() / settings.page_bytes.max(SECTOR)) as usize);
        let (loan, disk) = (Arc::new(Loan::new(allocator, Need::Merging)), self.leaving.disk);
        let moved = relocate(volume, &loan, *root, Pages::On { disk, from: &from.encode(), most }).await;
        let Some(moved) = self.tolerate(moved)? else { return Ok(end) };
        if std::mem::replace(root, moved.root) != moved.root {
            let merge =
                Merge { based_on: lent.based_on, shards: vec![shard.into()], leaves: Default::default() };
            let used = moved.space.used.clone();
            self.tolerate(
                loan.spend(&used, Record::Merged { merge, space: moved.space }).await.map_err(Error::from),
            )?;
            env.mark(Mark::PagesMoved);
            self.has_found_any = true;
            self.charge(used.bytes());
        }
        Ok(moved.resume.iter().map(|key| Key::least_from(key)).fold(end, Ord::min))
    }

    fn segments(&self) -> Vec<Segment> {
        let files = &self.remover.published.read().state.catalog.files;
        let bodies = files
            .iter()
            .filter(|file| (1..SortedFile::FROZEN).contains(&file.tier))
            .flat_map(|file| &file.body);
        bodies.filter(|it| it.space.overlaps(Extent::whole_disk(self.leaving.disk))).cloned().collect()
    }

    async fn move_segments(&mut self) -> Result<()> {
        let (Remover { env, volume, allocator, compactor, .. }, mut due) = (self.remover, self.segments());
        while !due.is_empty() && self.await_turn().await {
            let (loan, mut copies, mut bytes) = (Arc::new(Loan::new(allocator, Need::Log)), Vec::new(), 0);
            while let Some(old) = due.pop_if(|_| bytes <= self.step_bytes()) {
                bytes += old.space.bytes();
                let copy = relocate(volume, &loan, old.part.root, Pages::All).await;
                copies.extend(self.tolerate(copy)?.map(|copy| (old, copy.root, copy.space.used)));
            }
            let _no_slice = compactor.pause().await;
            for (old, root, used) in copies {
                let mut segment = Segment { space: used.clone(), ..old.clone() };
                segment.part.root = root;
                let space = Turnover::from_pool(used.clone(), old.space);
                // Refused if a compaction has taken it meanwhile.
                if loan.spend(&used, Record::SegmentCut { root: old.part.root, segment, space }).await.is_ok()
                {
                    env.mark(Mark::SegmentMoved);
                    self.has_found_any = true;
                }
            }
            self.charge(bytes);
        }
        Ok(())
    }
}
