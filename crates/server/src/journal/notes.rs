//! Records how far each disk has come, so that an old copy of one is refused (`disk/notes.rs`).
//!
//! Invariant: the progress in a batch or a note covers every write, fence and admission that was flushed before
//! it was asked for, if this process made it or was [told](Notes::depend_on) of it. So whoever else writes blocks
//! must send [`Volume::progress`] along with the record that points to them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::notes::require;
use shoal_disk::{Progress, Result, Volume};
use shoal_env::{Env, Instant};
use shoal_format::DiskAddr;
use shoal_format::journal::JournalPos;
use shoal_format::note::{NOTE_OFFSETS, Note, RECEIPT_OFFSETS, SPARE_DISK};

use crate::view;

pub struct Notes {
    /// It has every disk open.
    volume: Volume,
    /// The furthest that each disk, by its index, is known to have come in each boot of its store.
    claims: Mutex<Vec<(usize, Progress)>>,
    /// The serials in each disk's two places. Held while a note is written.
    serials: tokio::sync::Mutex<Vec<[u64; 2]>>,
    /// Every disk has a note of all the batches that were published before then.
    covered: Mutex<Instant>,
}

impl Notes {
    pub fn new(volume: &Volume, serials: Vec<[u64; 2]>) -> Self {
        Self {
            volume: volume.clone(),
            claims: Mutex::default(),
            serials: serials.into(),
            covered: Mutex::default(),
        }
    }

    /// Takes another process's [`Volume::progress`]. Call it before queueing a record that depends on its writes.
    /// It waits only if a store has restarted, and fails if that no longer has those writes.
    pub async fn depend_on(&self, progress: &[Progress]) -> Result<()> {
        let mut doubtful = Vec::new();
        for (index, (new, own)) in progress.iter().zip(self.volume.progress()).enumerate() {
            let claims = &mut *self.claims.lock();
            match claims.iter_mut().find(|(disk, old)| (*disk, old.boot_id) == (index, new.boot_id)) {
                _ if (new.boot, new.boot_id) != (own.boot, own.boot_id) => doubtful.push((index, *new)),
                Some((_, old)) => *old = old.merge(*new),
                None => claims.push((index, *new)),
            }
        }
        if doubtful.is_empty() { Ok(()) } else { require(&self.volume, doubtful).await }
    }

    /// What a batch or a note is to say. It asks a store nothing, unless that has restarted since the last call.
    pub async fn progress(&self) -> Result<Vec<Progress>> {
        let has_several = self.volume.disks().count() > 1;
        if has_several {
            try_join_all(self.volume.disks().map(|disk| disk.count_flushes())).await?;
        }
        let mut claims = self.claims.lock().clone();
        loop {
            // Counts from two boots can't be merged: the store may have come back old, and counted on from there.
            let mut progress = self.volume.progress();
            let doubtful =
                Vec::from_iter(claims.extract_if(.., |(disk, it)| it.boot_id != progress[*disk].boot_id));
            if doubtful.is_empty() {
                claims.into_iter().for_each(|(disk, claim)| progress[disk] = progress[disk].merge(claim));
                return Ok(if has_several { progress } else { Vec::new() });
            }
            require(&self.volume, doubtful.clone()).await?;
            self.claims.lock().retain(|claim| !doubtful.contains(claim));
        }
    }

    /// Writes a note on every disk, and flushes. All batches before `journal` must be flushed.
    pub async fn write(&self, journal: JournalPos) -> Result<()> {
        let (volume, mut serials) = (&self.volume, self.serials.lock().await);
        let serial = serials.iter().flatten().max().map_or(1, |last| last.saturating_add(1));
        let note = Note { serial, journal, progress: self.progress().await?, batch: Vec::new() };
        let note = Bytes::from(note.seal(volume.id()));
        serials.resize(volume.disks().count(), [0; 2]);
        let writes = serials.iter_mut().enumerate().map(|(disk, serials)| {
            let older = usize::from(serials[1] < serials[0]);
            serials[older] = serial;
            volume.write(DiskAddr::new(disk, NOTE_OFFSETS[older]), note.clone())
        });
        try_join_all(Vec::from_iter(writes)).await?;
        volume.flush().await
    }

    /// Where the spare of this leader's batch with this number goes, and its bytes, if there is a second disk.
    /// Our predecessor's spares may be overwritten, since our first note covers their batches.
    pub fn spare(&self, number: u64, journal: JournalPos, batch: &[u8]) -> Option<(DiskAddr, Bytes)> {
        self.volume.disks().nth(SPARE_DISK)?;
        let place = self.volume.label().spare(number % 2);
        let spare =
            Note { serial: 0, journal, progress: Vec::new(), batch: batch.into() }.seal(self.volume.id());
        assert!(spare.len() as u64 <= place.len, "a spare of {} bytes", spare.len());
        Some((place.start, spare.into()))
    }

    /// Where the receipt for all batches before `journal` goes, and its bytes. They must be flushed.
    /// If the disk for spares is removed, the next gets the receipt too, and so still gives an old first disk away.
    pub async fn receipts(&self, journal: JournalPos) -> Result<Vec<(DiskAddr, Bytes)>> {
        let on = |disk, progress| {
            let receipt = Note { serial: 0, journal, progress, batch: Vec::new() };
            let receipt = Bytes::from(receipt.seal(self.volume.id()));
            RECEIPT_OFFSETS.map(|offset| (DiskAddr::new(disk, offset), receipt.clone()))
        };
        let mut receipts = Vec::from(on(0, Vec::new()));
        if let Some((second, _)) = self.volume.second().filter(|(index, _)| *index != SPARE_DISK) {
            // Only the first disk's, so that it fits its sector.
            receipts.extend(on(second, self.progress().await?[..1].into()));
        }
        Ok(receipts)
    }

    /// Notes the journal's end as it is now, on every disk.
    pub async fn write_now(&self, published: &view::Reader) -> Result<JournalPos> {
        let end = published.read().journal_end;
        self.write(end).await.map(|()| end)
    }

    async fn write_dated(&self, env: &Env, published: &view::Reader) -> Result<JournalPos> {
        let began = env.now();
        let end = self.write_now(published).await?;
        let covered = &mut *self.covered.lock();
        *covered = began.max(*covered);
        Ok(end)
    }

    /// Call it before space that was freed `when` is written or discarded. Otherwise a copy of its disk could lack what an
    /// earlier copy of the journal points to, and have nothing to say so. The first two disks have the batch itself.
    pub async fn cover(&self, env: &Env, published: &view::Reader, when: Instant) -> Result<()> {
        if self.volume.disks().count() > SPARE_DISK + 1 && *self.covered.lock() <= when {
            self.write_dated(env, published).await?;
        }
        Ok(())
    }

    pub async fn keep_up(
        self: Arc<Self>,
        env: Env,
        interval: Duration,
        published: view::Reader,
    ) -> Result<()> {
        let mut noted = published.read().journal_end;
        loop {
            env.sleep(interval).await;
            if published.read().journal_end > noted {
                noted = self.write_dated(&env, &published).await?;
            }
        }
    }
}
