//! The files that a search tries when the index can't name them.
//!
//! They are given, or they come from a *scan*: a pass through the inodes of the main tree, its middle level and the
//! runs, each by itself. A file is a candidate if any of its versions there may match. That needs no merging, since
//! the [sifter](super::resolve) tries each candidate again as it really is.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::Error::{Lost, Mismatch};
use shoal_format::inode::InodeRef;
use shoal_format::key::range;
use shoal_format::{Filter, Ino, Ptr};
use shoal_tree::{Layers, visit_inodes};

use super::index_view::Snapshots;
use super::metered::Metered;
use crate::{Error, Result};

/// The most inode numbers that one step of a scan covers.
const SPAN: u64 = 256 << 10;
/// The leaves that a step reads. The first reads few, so that the first hits come soon.
const FIRST_LEAVES: usize = 16;
const MOST_LEAVES: usize = 1024;
const RUNS_AT_ONCE: usize = 8;
/// Where a step can't read a page, so many numbers are candidates.
const BLIND_SPAN: u64 = 1024;

pub struct Candidates {
    /// In order.
    waiting: VecDeque<Ino>,
    /// `None` until a scan has begun.
    unscanned: Option<Range<Ino>>,
    leaves: usize,
}

impl Candidates {
    pub fn by_scan() -> Self {
        Self { waiting: VecDeque::new(), unscanned: None, leaves: FIRST_LEAVES }
    }

    pub fn listed(mut inos: Vec<Ino>) -> Self {
        inos.sort_unstable();
        inos.dedup();
        Self { waiting: inos.into(), unscanned: Some(Range::default()), leaves: 0 }
    }

    /// The first `most` above `after`, perhaps none, and the number above which any others are.
    pub async fn next(
        &mut self,
        core: &Metered,
        filter: &Filter,
        after: Ino,
        most: usize,
    ) -> Result<(Vec<Ino>, Option<Ino>)> {
        self.waiting.drain(..self.waiting.partition_point(|ino| *ino <= after));
        let unscanned = match &mut self.unscanned {
            Some(unscanned) => unscanned,
            none => {
                core.own.commit(core).await?;
                none.insert(after.next()..Snapshots::default().take(core, Vec::new(), None).await?.1)
            }
        };
        if self.waiting.is_empty() && !unscanned.is_empty() {
            let first = |count: u64| unscanned.start..unscanned.end.min(Ino(unscanned.start.0 + count));
            let (found, end) = match scan(core, filter, first(SPAN), self.leaves).await {
                // The sifter knows how to tell reuse from damage. And so a scan gets on, however fast pages are reused.
                Err(Error::Disk(Mismatch(_) | Lost)) => {
                    let Range { start, end } = first(BLIND_SPAN);
                    self.leaves = FIRST_LEAVES / 2;
                    ((start.0..end.0).map(Ino).collect(), end)
                }
                scanned => scanned?,
            };
            (self.waiting, unscanned.start, self.leaves) =
                (found.into(), end, MOST_LEAVES.min(2 * self.leaves));
        }
        let inos = Vec::from_iter(self.waiting.iter().take(most).copied());
        let next =
            self.waiting.get(most).copied().or(Some(unscanned.start).filter(|_| !unscanned.is_empty()));
        Ok((inos, next.map(|next| Ino(next.0 - 1))))
    }
}

/// The candidates among the first of `inos`, and the number at which it stopped.
async fn scan(core: &Metered, filter: &Filter, inos: Range<Ino>, leaves: usize) -> Result<(Vec<Ino>, Ino)> {
    let window = range::inodes(inos.clone());
    let (_, Layers { shards, runs, .. }) = core.locate(vec![window.clone()], None).await?;
    let shard = shards.first().filter(|it| it.keys.contains(&window.start)).ok_or_else(Error::unexpected)?;
    let damage = shard.unreadable().filter(|lost| lost.end > window.start).map(|lost| &lost.start);
    let end = damage.fold(&shard.keys.end, Ord::min).next_inode().min(inos.end);
    if end <= inos.start {
        return Err(Lost.into());
    }

    let scan_tree = |root: Ptr, inos: Range<Ino>| async move {
        let mut found = Vec::new();
        let try_on = |ino, inode: &[u8]| {
            found.extend(filter.may_accept(&InodeRef::decode(inode)?).then_some(ino));
            Ok(())
        };
        let end = visit_inodes(&core.volume, root, inos.clone(), leaves, try_on).await?;
        Ok::<_, Error>((found, Some(end).filter(|end| *end < inos.end)))
    };
    // The main tree goes first, and the others only as far as that got.
    let (mut found, stop) = match shard.root {
        Some(root) => scan_tree(root, inos.start..end).await?,
        None => Default::default(),
    };
    let mut end = stop.unwrap_or(end);
    let mut others = BTreeMap::new();
    others.extend(shard.middle.filter(|it| !it.has_only_names).map(|middle| (middle.root, inos.start..end)));
    for run in runs.iter().filter(|run| run.commit > shard.through) {
        let held = run.range.start.next_inode().max(inos.start)..run.range.end.next_inode().min(end);
        if !held.is_empty() {
            let hull = others.entry(run.root).or_insert(held.clone());
            *hull = hull.start.min(held.start)..hull.end.max(held.end);
        }
    }
    let others = Vec::from_iter(others.into_iter().map(|(root, inos)| scan_tree(root, inos)));
    let mut others = stream::iter(others).buffered(RUNS_AT_ONCE);
    while let Some((more, stop)) = others.try_next().await? {
        end = stop.map_or(end, |stop| stop.min(end));
        if !more.is_empty() {
            found.extend(more);
            found.sort();
            found.dedup();
        }
    }
    found.retain(|ino| *ino < end);
    Ok((found, end))
}
