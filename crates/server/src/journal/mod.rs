//! Group commit. Records queue here in the order in which they were judged, and go to the disk in
//! batches, one batch at a time.
//!
//! So the state is held twice. Here it is as it will be once all that is queued is written, and judges new records.
//! [`crate::view`] has what is durable.
//!
//! Invariants: a record is queued only if the whole state accepts it, so the journal can always be replayed; it
//! is published only after both copies of its batch, and its spare or its receipt, are flushed; the ring never
//! runs into the batches that the last checkpoint needs; no batch reaches the horizon that is on the disk.

pub mod checkpoint;
mod notes;
mod sizes;
mod write;

use std::collections::VecDeque;

use parking_lot::Mutex;
use shoal_disk::Volume;
use shoal_env::Signal;
use shoal_format::accounts::Accounts;
use shoal_format::codec;
use shoal_format::journal::{self, JournalPos};
use shoal_format::record::{Record, Refusal};
use shoal_format::state::State;

pub use self::notes::Notes;
use self::sizes::Scales;
pub use self::sizes::{Sizes, overlap_if_cut};
pub use self::write::{Writer, write_batches};

pub struct Journal {
    queue: Mutex<Queue>,
    ring_bytes: u64,
    /// Only to count its disks.
    volume: Volume,
    queued: Signal,
    /// A batch has been published, or a checkpoint has made room.
    advanced: Signal,
}

struct Queue {
    /// With every queued record applied.
    ahead: State,
    scales: Scales,
    /// Each with its bytes, and the room that was promised to it.
    records: VecDeque<(Record, Vec<u8>, u64)>,
    /// The most that the records not yet written can take in the ring.
    promised: u64,
    appended: Ticket,
    durable: Ticket,
    /// Where the last checkpoint's replay starts, and where the next batch goes.
    start: JournalPos,
    end: JournalPos,
    /// The extents that records have moved since a checkpoint was last due.
    extents: u64,
    /// A checkpoint is due at once while `start` is before this.
    wanted_start: JournalPos,
    /// The leader is stopping, and no more records are taken.
    is_closed: bool,
}

/// A record's place in the queue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// What a record takes if it gets a batch to itself. While it waits, one more disk can be added.
fn footprint(encoded: &[u8], disks: usize) -> u64 {
    journal::batch_len(encoded.len() as u64 + journal::progress_bytes(disks + 1))
}

impl Journal {
    pub fn new(volume: &Volume, ahead: State, start: JournalPos, end: JournalPos) -> Self {
        let (records, promised, appended, durable, extents, wanted_start, is_closed) = Default::default();
        let queue = Queue {
            scales: Scales::new(&ahead.catalog),
            ahead,
            records,
            promised,
            appended,
            durable,
            start,
            end,
            extents,
            wanted_start,
            is_closed,
        };
        Self {
            queue: Mutex::new(queue),
            ring_bytes: volume.label().journal_bytes,
            volume: volume.clone(),
            queued: Signal::default(),
            advanced: Signal::default(),
        }
    }

    /// The longest record, encoded.
    pub fn max_record(&self) -> u64 {
        journal::max_records(self.ring_bytes)
    }

    /// How much of its two copies has never been written, and so takes no room yet on a sparse disk.
    pub fn unwritten_bytes(&self) -> u64 {
        2 * self.ring_bytes.saturating_sub(self.queue.lock().end.0)
    }

    /// Looks at the accounts as they will be, and gives the ticket after which they are so.
    pub fn ahead<T>(&self, look: impl FnOnce(&Accounts) -> T) -> (T, Ticket) {
        let queue = self.queue.lock();
        (look(&queue.ahead.accounts), queue.appended)
    }

    /// Of the state as it will be.
    pub fn sizes(&self) -> Sizes {
        let queue = self.queue.lock();
        queue.scales.read(&queue.ahead)
    }

    /// Queues a record, and looks at the accounts just after it. If this future is dropped, the
    /// record was not queued.
    pub async fn enqueue<T>(
        &self,
        record: Record,
        look: impl Fn(&Accounts) -> T,
    ) -> Result<(T, Ticket), Refusal> {
        self.enqueue_if(record, |_| true, look).await
    }

    /// The same, but it is refused unless the accounts just before it pass a test.
    pub async fn enqueue_if<T>(
        &self,
        record: Record,
        is_due: impl Fn(&Accounts) -> bool,
        look: impl Fn(&Accounts) -> T,
    ) -> Result<(T, Ticket), Refusal> {
        let encoded = codec::encode(&record);
        if encoded.len() as u64 > self.max_record() {
            return Err(Refusal(format!("a record of {} bytes is too long for the journal", encoded.len())));
        }
        // A checkpoint may need records before it can make room, so the last of the ring is its own. Before that comes
        // a part for whatever could give it space.
        let kept = match record {
            Record::CheckpointResized { .. } | Record::Checkpointing { .. } => 0,
            Record::Committed { .. } | Record::SpaceGranted { .. } | Record::InodesGranted { .. } => {
                self.ring_bytes / 4
            }
            _ => self.ring_bytes / 16,
        };
        let mut waiting = Some((record, encoded));
        let queued = self.advanced.until(|| {
            let queue = &mut *self.queue.lock();
            let needed = footprint(&waiting.as_ref()?.1, self.volume.disks().count());
            if queue.is_closed
                || queue.end.0 - queue.start.0 + queue.promised + needed + kept > self.ring_bytes
            {
                return None;
            }
            let (record, encoded) = waiting.take()?;
            if !is_due(&queue.ahead.accounts) {
                return Some(Err(Refusal("the record is out of date".into())));
            }
            Some(queue.ahead.apply(&record).map(|_| {
                queue.scales.note(&record, &queue.ahead.catalog);
                queue.records.push_back((record, encoded, needed));
                queue.promised += needed;
                queue.appended.0 += 1;
                (look(&queue.ahead.accounts), queue.appended)
            }))
        });
        let queued = queued.await;
        self.queued.raise();
        queued
    }

    /// Returns once the record is durable and published.
    pub async fn durable(&self, ticket: Ticket) {
        self.advanced.when(|| self.queue.lock().durable >= ticket).await;
    }

    /// Queues a record, and waits until it is durable and published.
    pub async fn append(&self, record: Record) -> Result<(), Refusal> {
        let ((), ticket) = self.enqueue(record, |_| ()).await?;
        self.durable(ticket).await;
        Ok(())
    }

    /// Returns once enough has been written that a checkpoint is due. An extent takes two bytes of the
    /// journal but microseconds to replay, so `most_extents` of those are enough too.
    pub async fn checkpoint_due(&self, most_extents: u64) {
        let is_due = |queue: &Queue| {
            queue.end.0 - queue.start.0 >= self.ring_bytes / 4
                || queue.extents > most_extents
                || queue.start < queue.wanted_start
        };
        self.advanced.when(|| is_due(&self.queue.lock())).await;
        self.queue.lock().extents = 0;
    }

    /// Has a checkpoint made, unless a successor would have little to replay as it is. Commits go on meanwhile.
    pub async fn shorten(&self) {
        let wanted = JournalPos(self.queue.lock().end.0.saturating_sub(self.ring_bytes / 64));
        self.queue.lock().wanted_start = wanted;
        self.advanced.raise();
        // Its end is noted too, or the checker would excuse a damaged superblock.
        let ended = |queue: &Queue| {
            (queue.start >= wanted && !queue.ahead.accounts.checkpointing).then_some(queue.appended)
        };
        self.durable(self.advanced.until(|| ended(&self.queue.lock())).await).await;
    }

    /// Returns once the last batch is durable. Whoever queues a record from now on waits for ever.
    pub async fn close(&self) {
        self.queue.lock().is_closed = true;
        self.durable(self.ahead(|_| ()).1).await;
    }

    /// Both superblocks now name a checkpoint that goes on from `start`.
    pub fn checkpointed(&self, start: JournalPos) {
        self.queue.lock().start = start;
        self.advanced.raise();
    }
}

impl Queue {
    /// The records of the next batch, their bytes, and the room that was promised to them.
    fn next_batch(&mut self, most: u64) -> Option<(Vec<Record>, Vec<u8>, u64)> {
        let (mut records, mut bytes, mut promised) = (Vec::new(), Vec::new(), 0);
        while let Some((record, encoded, room)) =
            self.records.pop_front_if(|(_, next, _)| (bytes.len() + next.len()) as u64 <= most)
        {
            records.push(record);
            promised += room;
            bytes.extend(encoded);
        }
        (!records.is_empty()).then_some((records, bytes, promised))
    }
}
