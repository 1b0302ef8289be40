//! Reads, writes and flushes, on threads that may block.
//!
//! A flush must cover what every client has written, so it takes as long as the unflushed bytes take
//! to reach the disk. A merge could put gigabytes into the page cache in a moment, and each sync in
//! the cluster would then wait for them. So large writes need *room*, which only flushes give back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use shoal_format::nbd::error;
use tokio::sync::Semaphore;

use crate::gate::{Gate, Session};
use crate::rounds::Rounds;
use crate::{Medium, Refusal, Shared};

/// The bytes of large writes that may be unflushed. `journal/decisions/010-the-store.md` has the trade-off.
const ROOM: usize = 32 << 20;
/// Smaller writes, such as the journal's, never wait for room.
pub const LARGE_WRITE: usize = 256 << 10;
/// Threads that may wait for reads: enough to keep a solid-state disk busy.
const READERS: usize = 128;
/// And for writes. Together they leave the host threads to flush with.
const WRITERS: usize = 64;

pub struct Data {
    shared: Arc<Shared>,
    gate: Arc<Gate>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
    room: Arc<Semaphore>,
    /// The room taken by writes that have landed, which the next flush gives back.
    owed: AtomicUsize,
    flushes: Rounds,
}

impl Data {
    pub fn new(shared: &Arc<Shared>, gate: &Arc<Gate>) -> Self {
        let [readers, writers, room] =
            [READERS, WRITERS, ROOM].map(|permits| Arc::new(Semaphore::new(permits)));
        let (owed, flushes) = Default::default();
        Self { shared: shared.clone(), gate: gate.clone(), readers, writers, room, owed, flushes }
    }

    /// Runs something that only looks at the medium.
    pub async fn look<T: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&dyn Medium) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let thread = self.readers.clone().acquire_owned().await;
        let shared = self.shared.clone();
        let looking = self.shared.env.blocking(move || {
            let _held = thread;
            work(&*shared.medium)
        });
        let looked = looking.await;
        // A lost path fails reads just as a bad sector does. But it fails the beat too, and the client then asks our successor.
        if let (Err(_), Some(tenure)) = (&looked, &self.shared.tenure) {
            tenure.until_next_beat().await;
        }
        looked.map_err(|error| match error.raw_os_error() {
            // A bad sector is the reader's problem, and no reason to stop serving the rest.
            Some(libc::EIO) => {
                self.shared.traffic.lock().read_errors += 1;
                Refusal::Error(error::IO)
            }
            _ => self.shared.stop(error),
        })
    }

    pub async fn write(self: Arc<Self>, session: Session, offset: u64, bytes: Bytes) -> Result<(), Refusal> {
        let needs = if bytes.len() >= LARGE_WRITE { bytes.len() } else { 0 };
        let room = self.room.clone().acquire_many_owned(needs as u32).await.expect("it is never closed");
        let data = self.clone();
        self.change(session, move |medium| {
            medium.write(offset, &bytes)?;
            room.forget();
            // At half, so that writers can fill the other half meanwhile.
            if needs > 0 && data.owed.fetch_add(needs, SeqCst) + needs >= ROOM / 2 {
                drop(data.flush());
            }
            Ok(())
        })
        .await
    }

    /// Small writes, in order. Handing each to a thread by itself would cost more than the write does.
    pub async fn write_all(
        self: Arc<Self>,
        session: Session,
        writes: Vec<(u64, Bytes)>,
    ) -> Result<(), Refusal> {
        let writer = session.clone();
        self.change(session.clone(), move |medium| {
            // A fence waits for the write that is under way, but not for those behind it.
            let mut allowed = writes.iter().take_while(|_| writer.check().is_ok());
            allowed.try_for_each(|(offset, bytes)| medium.write(*offset, bytes))
        })
        .await?;
        session.check()
    }

    pub async fn discard(self: Arc<Self>, session: Session, offset: u64, len: u64) -> Result<(), Refusal> {
        self.change(session, move |medium| medium.discard(offset, len)).await
    }

    async fn change(
        &self,
        session: Session,
        work: impl FnOnce(&dyn Medium) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Refusal> {
        let thread = self.writers.clone().acquire_owned().await;
        let turn = session.take_turn().await?;
        let shared = self.shared.clone();
        let changing = self.shared.env.blocking(move || {
            // They go with the work, which carries on even if the connection ends.
            let _held = (thread, turn);
            shared.must(work)
        });
        changing.await
    }

    /// For a store that has stopped: waits for the writes and the flush that are under way.
    pub async fn drain(self: &Arc<Self>) {
        drop(self.writers.acquire_many(WRITERS as u32).await);
        let _ = self.flush().await;
    }

    /// Makes durable all that has landed.
    pub fn flush(self: &Arc<Self>) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let data = self.clone();
        self.flushes.join(&self.shared.env, move || {
            let owed = data.owed.swap(0, SeqCst);
            let began = data.shared.env.now();
            let flushed = data.shared.must(|medium| medium.flush());
            data.shared.flushes.lock().add(data.shared.env.now() - began);
            data.room.add_permits(owed);
            flushed.map(|flushes| data.gate.flushed(flushes))
        })
    }
}
