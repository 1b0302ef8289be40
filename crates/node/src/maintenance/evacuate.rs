//! A node's part in [removing a disk](shoal_format::removal): it gives back its space there, and moves file data off it.
//!
//! A move is an overwrite with the same bytes, under the file's lock, that leaves the inode as it is. No program can tell.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use shoal_env::Mark;
use shoal_format::Key;
use shoal_format::item::Span;
use shoal_format::limits::{SECTOR, SPAN_SECTORS};
use shoal_format::lock::Intent;
use shoal_format::status::FileSector;
use shoal_format::wire::{Call, Reply};
use tracing::debug;

use crate::Result;
use crate::ops::File;
use crate::state::Core;
use crate::txn::{Effect, Step, Txn, Urgency};

const SPANS_AT_ONCE: usize = 32;

/// Runs for as long as the node does.
pub async fn run(core: Arc<Core>) {
    let mut tombstones = 0;
    loop {
        let work =
            || Some(core.state.lock().news.removal).filter(|it| it.has_spans || it.tombstones > tombstones);
        let news = core.signals.removal_news.until(work).await;
        // Only to close our connections.
        if news.tombstones > tombstones && core.volume.note_removals().await.is_ok() {
            tombstones = news.tombstones;
        }
        if let Some(disk) = news.leaving.filter(|_| news.has_spans)
            // A span that is in doubt may point to what is now another file's.
            && !core.with(|state| state.is_repairing)
            && let Err(error) = move_batches(&core, disk).await
        {
            debug!(%error, "stopped moving data");
        }
        core.env.sleep(core.settings.heartbeat).await;
    }
}

async fn move_batches(core: &Core, disk: usize) -> Result<()> {
    while let Reply::Keys(keys) = core.call(Call::SpansToMove).await?
        && !keys.is_empty()
    {
        // The leader finds again whatever stays.
        let moving = stream::iter(keys).for_each_concurrent(SPANS_AT_ONCE, |key| async move {
            if let Err(error) = move_span(core, &key, disk).await {
                debug!(?key, %error, "can't move a span");
            }
        });
        moving.await;
        core.sync().await?;
    }
    Ok(())
}

fn locked_span(txn: &mut Txn, key: &Key) -> Step<Span> {
    let Some(file) = File::find(txn, key.ino, Intent::Write)? else { return Ok(Span::default()) };
    file.span(txn, key.as_span()?)
}

async fn move_span(core: &Core, key: &Key, disk: usize) -> Result<()> {
    let span = core.transact_as(Urgency::Chore, Effect::Reads, |txn| locked_span(txn, key)).await?;
    let numbered = span.0.into_iter().zip(key.as_span()?.saturating_mul(SPAN_SECTORS)..=u64::MAX);
    let sectors = numbered.filter_map(|(ptr, number)| Some(FileSector { ino: key.ino, number, ptr: ptr? }));
    let sectors = Vec::from_iter(sectors.filter(|sector| sector.ptr.addr.disk() == disk));
    let read = read_sound(core, sectors).await;
    let bytes = read.len() as u64 * SECTOR;
    let rewrite = |txn: &mut Txn| {
        let mut span = locked_span(txn, key)?;
        if txn.state.purse.spare_data(Effect::Tidies, 0) < bytes {
            return Ok(false);
        }
        for (FileSector { number, ptr, .. }, contents) in &read {
            // The pointer has the checksum, so an equal one stands for these contents.
            if let Some(place) = span.0[(number % SPAN_SECTORS) as usize].as_mut().filter(|now| *now == ptr) {
                txn.free_sector(*ptr);
                *place = txn.write_sector(contents.clone());
            }
        }
        if txn.frees_sectors() {
            txn.can_be_undone = true;
            txn.put(key.clone(), &span.encode())?;
        }
        Ok(true)
    };
    while !read.is_empty() {
        while core.with(|state| state.has_data_space_on_leaving_disk())? {
            core.env.sleep(core.settings.heartbeat).await;
        }
        // It may borrow the room that is kept from files. The leader hands out spans only while that is there.
        core.transact_as(Urgency::Chore, Effect::Tidies, |txn| txn.reserve_sectors(read.len() as u64))
            .await?;
        if core.transact_as(Urgency::Chore, Effect::Tidies, rewrite).await? {
            core.env.marks().add(Mark::BytesMoved, bytes);
            break;
        }
    }
    Ok(())
}

impl crate::state::State {
    fn has_data_space_on_leaving_disk(&self) -> Result<bool> {
        self.check_alive()?;
        Ok(self.leaving_disk().is_some_and(|disk| self.purse.data.overlaps(disk)))
    }
}

/// Leaves out the sectors that don't match their checksums, and has the leader look into those.
async fn read_sound(core: &Core, sectors: Vec<FileSector>) -> Vec<(FileSector, Bytes)> {
    let ptrs = Vec::from_iter(sectors.iter().map(|sector| sector.ptr));
    if let Ok(all) = core.volume.read_sectors(&ptrs).await {
        return sectors.into_iter().zip(all).collect();
    }
    let singly = join_all(Vec::from_iter(ptrs.chunks(1).map(|one| core.volume.read_sectors(one)))).await;
    let sound = |(sector, read): (FileSector, shoal_disk::Result<Vec<Bytes>>)| {
        Some((sector, read.inspect_err(|_| core.damaged_data.suspect(sector)).ok()?.pop()?))
    };
    sectors.into_iter().zip(singly).filter_map(sound).collect()
}
