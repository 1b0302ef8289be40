//! Brings released files' data back to the disks, a chunk in each transaction. Anybody may go on where another stopped.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_format::cold::{CHUNK_BYTES, Chunk, Cold, Neighbours};
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::snapshot::Problem;

use super::fetch::CHUNKS_AHEAD;
use super::{FILES_AT_ONCE, Moved};
use crate::ops::{ACCESS_ACL, File, each_sector};
use crate::txn::{Effect, Step, Txn};
use crate::{Caller, Error, Node, Result};

/// The most that one request reads for small files that share an object.
const GROUP_BYTES: u64 = 2 * CHUNK_BYTES;

type Fetched = (Chunk, Result<Bytes>);

/// How many bytes are still to come of each file that this node is staging.
#[derive(Default)]
pub struct Arrivals(Mutex<BTreeMap<Ino, Weak<AtomicU64>>>);

impl Arrivals {
    /// Counts a file in for as long as the result is kept, if it fits in `free` beside the others.
    fn admit(&self, ino: Ino, bytes: u64, free: u64) -> Result<Arc<AtomicU64>> {
        let all = &mut *self.0.lock();
        all.retain(|_, left| left.strong_count() > 0);
        if let Some(left) = all.get(&ino).and_then(Weak::upgrade) {
            return Ok(left);
        }
        let others: u64 = all.values().filter_map(Weak::upgrade).map(|left| left.load(Relaxed)).sum();
        // Its items take room too.
        if bytes.saturating_add(others) > free - free / 16 {
            return Err(Error::NoSpace);
        }
        let left = Arc::new(AtomicU64::new(bytes));
        all.insert(ino, Arc::downgrade(&left));
        Ok(left)
    }
}

impl Node {
    /// Brings back those of these files that are offline. That is durable when this returns.
    pub async fn stage(&self, inos: &[Ino], caller: &Caller) -> Result<Moved> {
        let staging = self.core.durably(|| async {
            let survey = |ino| async move { (ino, self.only_chunk(ino, caller).await) };
            let surveyed: Vec<_> =
                stream::iter(inos.to_vec()).map(survey).buffered(FILES_AT_ONCE).collect().await;
            let (mut small, mut others) = (Vec::new(), Vec::new());
            for (ino, chunk) in surveyed {
                match chunk {
                    Ok(Some(chunk)) => small.push((ino, chunk)),
                    outcome => others.push((ino, outcome.map(|_| None))),
                }
            }
            let groups = Neighbours::group(self.core.volume.id(), small, GROUP_BYTES);
            let fetch = |group| self.core.tier().expect("the survey has seen it").fetch_together(group);
            let fetched = stream::iter(groups).map(fetch).buffered(CHUNKS_AHEAD).flat_map(stream::iter);
            let files =
                fetched.map(|(ino, chunk, data)| (ino, Ok(Some((chunk, data))))).chain(stream::iter(others));
            let stage = |(ino, at_hand): (Ino, Result<Option<Fetched>>)| async move {
                (ino, async { self.stage_with(ino, at_hand?).await }.await)
            };
            let mut outcomes = files.map(stage).buffer_unordered(FILES_AT_ONCE).boxed();
            let outages = || self.core.cold.get().map(|tier| tier.outages.load(Relaxed));
            let (mut moved, before) = (Moved::default(), outages());
            while let Some((ino, outcome)) = outcomes.next().await {
                match outcome {
                    // Each of the rest would wait as long, for the same.
                    Err(why @ Error::Cold(_)) if outages() != before => return Err(why),
                    outcome => moved.note(ino, outcome),
                }
                shoal_env::yield_now().await;
            }
            Ok(moved)
        });
        staging.await
    }

    /// The chunk of a small file that can be staged. It fails if the caller may not stage the file.
    async fn only_chunk(&self, ino: Ino, caller: &Caller) -> Result<Option<Chunk>> {
        let judging = self.core.transact(Effect::Reads, |txn| {
            let file = File::load(txn, ino, Intent::Pass)?;
            let may_read = caller.reads_everything
                || caller.may(Caller::READ, &file, file.xattr(txn, ACCESS_ACL)?.as_deref());
            let small = file.cold().and_then(Cold::offline).filter(|(replica, _)| replica.len <= CHUNK_BYTES);
            Ok((
                may_read || !file.is_offline(),
                small.and_then(|(replica, offline)| replica.chunks(offline).next()),
            ))
        });
        let (is_allowed, chunk) = judging.await?;
        let can_stage = self.core.tier().is_ok() && self.core.image.is_none();
        if is_allowed { Ok(chunk.filter(|_| can_stage)) } else { Err(Error::Denied) }
    }

    /// Stages a file that is about to be read. Where there is no room for it, it is read from the bucket instead.
    pub async fn stage_to_read(&self, ino: Ino) -> Result<()> {
        match self.stage_file(ino).await {
            Ok(_) | Err(Error::NoSpace | Error::ReadOnly | Error::Snapshot(Problem::ReadOnly)) => Ok(()),
            Err(why) => Err(why),
        }
    }

    /// Gives how many bytes were offline. It begins only if all of them fit.
    pub(super) async fn stage_file(&self, ino: Ino) -> Result<u64> {
        self.stage_with(ino, None).await
    }

    async fn stage_with(&self, ino: Ino, at_hand: Option<Fetched>) -> Result<u64> {
        let look = |txn: &mut Txn| Ok(File::load(txn, ino, Intent::Pass)?.cold().and_then(Cold::offline));
        let Some((replica, mut offline)) = self.core.transact(Effect::Reads, look).await? else {
            return Ok(0);
        };
        let (tier, bytes) = (self.core.tier()?, offline.end - offline.start);
        if self.core.image.is_some() {
            return Err(Problem::ReadOnly.into());
        }
        let left = tier.arrivals.admit(ino, bytes, Box::pin(self.usage()).await?.available_bytes)?;
        if let Some((chunk, data)) = at_hand.filter(|(chunk, _)| chunk.replica == replica) {
            offline = self.core.transact(Effect::Adds, |txn| stage_chunk(txn, ino, chunk, &data)).await?;
        }
        while !offline.is_empty() {
            // In stretches, so that a huge file doesn't keep the others waiting for their turns.
            let chunks = Vec::from_iter(replica.chunks(offline.clone()).take(16 * CHUNKS_AHEAD));
            let _turn = tier.downloads.acquire_many(chunks.len().min(CHUNKS_AHEAD) as u32).await;
            let mut fetched =
                stream::iter(chunks.clone()).map(|chunk| tier.fetch(chunk)).buffered(CHUNKS_AHEAD);
            for chunk in chunks {
                let data = fetched.next().await.expect("there is one for each");
                // Somebody else may be ahead of us, and its object gone.
                if offline.contains(&chunk.bytes().start) {
                    offline =
                        self.core.transact(Effect::Adds, |txn| stage_chunk(txn, ino, chunk, &data)).await?;
                    left.store(offline.end - offline.start, Relaxed);
                }
            }
        }
        Ok(bytes)
    }
}

/// Gives what is still offline in that chunk's replica.
fn stage_chunk(txn: &mut Txn, ino: Ino, chunk: Chunk, data: &Result<Bytes>) -> Step<std::ops::Range<u64>> {
    let mut file = File::load(txn, ino, Intent::Write)?;
    let offline = file.cold().and_then(Cold::offline).filter(|(replica, _)| *replica == chunk.replica);
    let Some((_, offline)) = offline else { return Ok(0..0) };
    if offline.start != chunk.bytes().start {
        return Ok(offline);
    }
    let bytes = file.offline_within(chunk.bytes());
    let (first, len) = (bytes.start / SECTOR, (bytes.end - bytes.start) as usize);
    // What has been written since the release stays, and zeros become holes again.
    let mut is_wanted = vec![true; len.div_ceil(SECTOR as usize)];
    each_sector(txn, &file, first..bytes.end.div_ceil(SECTOR), |number, _| {
        is_wanted[(number - first) as usize] = false
    })?;
    let data = if is_wanted.contains(&true) { data.clone()?.slice(..len) } else { Bytes::new() };
    for (is_wanted, sector) in is_wanted.iter_mut().zip(data.chunks(SECTOR as usize)) {
        *is_wanted &= sector.iter().any(|byte| *byte != 0);
    }
    file.depart_from_replica(bytes.end..u64::MAX);
    let mut from = 0;
    for run in is_wanted.chunk_by(|a, b| a == b) {
        let to = data.len().min(from + run.len() * SECTOR as usize);
        if run[0] {
            file.write_outside_inode(txn, bytes.start + from as u64, &data.slice(from..to))?;
        }
        from = to;
    }
    file.store(txn)?;
    // It takes space as a write does, but is a chore: a node that has only read must outlast a fence.
    txn.can_be_undone = true;
    Ok(bytes.end..offline.end)
}
