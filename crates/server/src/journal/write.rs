//! Writes the queued records to the disk, one batch at a time, and publishes each batch once it is flushed.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use shoal_disk::witness::Witness;
use shoal_disk::{Result, Volume, Writes, Written};
use shoal_env::{Env, Mark};
use shoal_format::ExtentSet;
use shoal_format::follow::Proposal;
use shoal_format::journal::{self, HORIZON_OFFSETS, Horizon, JournalPos};
use shoal_format::limits::SECTOR;
use shoal_format::record::Record;
use shoal_format::{DiskAddr, Term, superblock};

use super::{Journal, Notes};
use crate::view::Publisher;

pub struct Writer {
    pub env: Env,
    pub term: Term,
    /// With connections of its own, since its writes must not queue behind a merge's.
    pub volume: Volume,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
    pub publisher: Publisher,
}

/// Calls `on_published` with each batch and the runs that it frees, before anybody who waits for it goes on.
pub async fn write_batches(
    writer: Writer,
    witness: Option<Witness>,
    on_published: impl Fn(&[Record], &[ExtentSet]),
) -> Result<()> {
    let Writer { env, term, ref volume, journal, notes, mut publisher } = writer;
    // Our predecessor's may have been torn, or be in one copy only.
    let mut horizon = JournalPos(0);
    for number in 0.. {
        let (records, bytes, promised) =
            journal.queued.until(|| journal.queue.lock().next_batch(journal.max_record())).await;
        let pos = journal.queue.lock().end;
        let (batch, end) = loop {
            let batch = Bytes::from(journal::seal(volume.id(), pos, term, &notes.progress().await?, &bytes));
            let end = JournalPos(pos.0 + batch.len() as u64);
            if end < horizon {
                break (batch, end);
            }
            // The batch depends on that write too, and so is sealed anew.
            horizon = move_horizon(volume, end).await?;
        };
        let (records, boot_id) = (Arc::<[Record]>::from(records), volume.arbiter().history());
        publisher.propose(Proposal { place: pos..end, records: records.clone(), boot_id });
        let pieces =
            (0..2).flat_map(|copy| volume.label().place(copy, pos, batch.clone())).collect::<Vec<_>>();
        let mut writes = Writes::new(volume);
        let spare = notes.spare(number, pos, &batch);
        let lacks_spare = spare.is_none();
        for (addr, piece) in pieces.into_iter().chain(spare) {
            writes.start(addr, vec![piece]).await?;
        }
        // What the records point to was flushed before they were queued.
        writes.flush().await?;
        // Until something later says that the batch was whole, damage to it would pass for a write that was cut short.
        let needs_receipt = lacks_spare || volume.is_removed(shoal_format::note::SPARE_DISK);
        let receipt = needs_receipt.then(|| write_receipt(volume, &notes, end));
        // And damage may take that too, so the store and this server's machine remember.
        // Searches rely on the store's being told before anybody else is: see `search::freshness`.
        let written = Written::new(volume.id(), term, end);
        volume.arbiter().hear(written);
        let witnessing = witness.as_ref().map(|witness| witness.note(&**volume.arbiter()));
        let anchoring = try_join_all(volume.disks().map(|disk| disk.anchor()));
        let (receipt, told, noted, anchored) = futures::join!(
            OptionFuture::from(receipt),
            volume.arbiter().tell(written),
            OptionFuture::from(witnessing),
            anchoring
        );
        receipt.transpose().and(told).and(anchored).and(noted.transpose())?;

        let runs =
            publisher.publish(&records, end, env.now()).expect("each record was judged when it was queued");
        on_published(&records, &runs);
        {
            let mut queue = journal.queue.lock();
            queue.end = end;
            queue.promised -= promised;
            queue.extents +=
                records.iter().map(extents_moved).chain(runs.iter().map(ExtentSet::len)).sum::<usize>()
                    as u64;
            queue.durable.0 += records.len() as u64;
        }
        journal.advanced.raise();
        env.mark(Mark::JournalBatch);
        env.marks().add(Mark::JournalRecord, records.len() as u64);
    }
    unreachable!("no leader writes so many batches")
}

async fn write_receipt(volume: &Volume, notes: &Notes, end: JournalPos) -> Result<()> {
    let mut writes = Writes::new(volume);
    for (addr, receipt) in notes.receipts(end).await? {
        writes.start(addr, vec![receipt]).await?;
    }
    writes.flush().await
}

/// To well beyond `end`: a thousand batches, as a rule, pay for one more flush.
async fn move_horizon(volume: &Volume, end: JournalPos) -> Result<JournalPos> {
    let pos = JournalPos(end.0 + (volume.label().journal_bytes / 16).next_multiple_of(SECTOR));
    let sector = Bytes::from(superblock::seal(&Horizon { volume: volume.id(), pos }));
    try_join_all(HORIZON_OFFSETS.map(|offset| volume.write(DiskAddr(offset), sector.clone()))).await?;
    volume.arbiter().flush().await?;
    Ok(pos)
}

/// Roughly: those that are freed can be many more than those that are used.
fn extents_moved(record: &Record) -> usize {
    match record {
        Record::Settled(settlement) => {
            settlement.rested.len() + settlement.spilled.len() + settlement.drawn.len()
        }
        _ => record.freed().map_or(0, |freed| freed.len()),
    }
}
