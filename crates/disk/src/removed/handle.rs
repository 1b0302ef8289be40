//! A handle on any disk but the first. It passes each call on, until the disk is removed.
//!
//! After that it has its label and its signpost, and reads as zeros elsewhere. So a stale pointer into it fails its checksum,
//! like one into any space that has been reused.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::release::Release;
use shoal_format::removal::removed_name;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label, SIGNPOST_OFFSETS};
use shoal_format::witness::{Claim, Fork, Report, RollCall};
use shoal_format::{Incarnation, Term};

use super::Tombstones;
use crate::{Access, Disk, Error, Fencing, Io, Lead, Lineage, Progress, Result, Told, Traffic, Written};

pub struct Handle {
    tombstones: Arc<Tombstones>,
    label: Label,
    name: String,
    access: Access,
    /// `None` while it is being opened, and once it is removed.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    /// Its name from then on.
    removed: OnceLock<String>,
    closed: Signal,
    calls: AtomicUsize,
    /// Calls were under way at the last look, and none has been answered since.
    is_silent: AtomicBool,
}

struct Call<'a>(&'a AtomicUsize);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Makes the call on the disk. Gives `None` if that is removed, even meanwhile.
macro_rules! pass_on {
    ($handle:ident.$($call:tt)+) => {
        match $handle.disk() {
            Some(disk) => $handle.unless_removed(disk.$($call)+).await?,
            None => None,
        }
    };
}

impl Handle {
    pub async fn open(
        tombstones: &Arc<Tombstones>,
        label: Label,
        name: &str,
        access: Access,
        opening: Option<impl Future<Output = Result<Arc<dyn Disk>>>>,
    ) -> Result<Arc<dyn Disk>> {
        let (name, (disk, removed, closed, calls, is_silent)) = (name.into(), Default::default());
        let handle = Arc::new(Self {
            tombstones: tombstones.clone(),
            label,
            name,
            access,
            disk,
            removed,
            closed,
            calls,
            is_silent,
        });
        tombstones.handles.lock().retain(|other| other.strong_count() > 0);
        tombstones.handles.lock().push(Arc::downgrade(&handle));
        handle.close_if_removed();
        if let Some(opening) = opening.filter(|_| !handle.is_removed()) {
            let opened = handle.unless_removed(opening).await;
            *handle.disk.lock() = match opened {
                // A removed disk has heard of no later term or incarnation.
                Err(Error::Fenced) => handle.excuse(Error::Fenced).await?,
                opened => opened?,
            };
            handle.close_if_removed();
        }
        Ok(handle)
    }

    fn disk(&self) -> Option<Arc<dyn Disk>> {
        self.disk.lock().clone()
    }

    fn is_removed(&self) -> bool {
        self.removed.get().is_some()
    }

    pub fn close_if_removed(&self) {
        if let Some(tombstone) = self.tombstones.known.lock().get(&self.label.index) {
            self.removed.get_or_init(|| removed_name(&tombstone.address));
            *self.disk.lock() = None;
            self.closed.raise();
        }
    }

    /// Since the last time that this was asked.
    pub fn has_been_silent(&self) -> bool {
        let is_awaited = self.calls.load(Relaxed) > 0;
        self.is_silent.swap(is_awaited, Relaxed) && is_awaited
    }

    async fn unless_removed<T>(&self, call: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        self.calls.fetch_add(1, Relaxed);
        let _counted = Call(&self.calls);
        let outcome = tokio::select! {
            biased;
            outcome = call => outcome,
            () = self.closed.when(|| self.is_removed()) => return Ok(None),
        };
        self.is_silent.store(false, Relaxed);
        match outcome {
            Ok(_) | Err(Error::Fenced | Error::BadSector { .. }) => outcome.map(Some),
            Err(error) => Box::pin(self.excuse(error)).await,
        }
    }

    /// Fails with `error`, unless the disk turns out to be removed.
    async fn excuse<T>(&self, error: Error) -> Result<Option<T>> {
        let _ = self.tombstones.refresh().await;
        if self.is_removed() { Ok(None) } else { Err(error) }
    }

    async fn read_removed(&self, offset: u64, len: usize) -> Result<Bytes> {
        let mut bytes = Vec::new();
        if LABEL_OFFSETS.contains(&offset) {
            bytes = superblock::seal(&self.label);
        } else if SIGNPOST_OFFSETS.contains(&offset) {
            let tombstone = self.tombstones.read().await?.0.remove(&self.label.index);
            bytes.extend(tombstone.and_then(|it| it.signpost).iter().flat_map(superblock::seal));
        }
        bytes.resize(len, 0);
        Ok(bytes.into())
    }

    /// Notes and spares are dropped.
    async fn write_removed(&self, offset: u64, data: &[u8]) -> Result<()> {
        // Whoever still believes that it has space here has been fenced, or the space wouldn't have become free.
        if offset >= self.label.usable().start.offset() {
            return Err(Error::Fenced);
        }
        if !SIGNPOST_OFFSETS.contains(&offset) {
            return Ok(());
        }
        let (index, signpost) = (self.label.index, superblock::unseal(data).ok());
        self.tombstones
            .change(self.access, |table| _ = table.entry(index).and_modify(|it| it.signpost = signpost))
            .await
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Io for Handle {
    fn name(&self) -> &str {
        // Or a status could find the removal over, and the disk still there.
        if !self.is_removed() {
            self.close_if_removed();
        }
        self.removed.get().unwrap_or(&self.name)
    }

    fn size(&self) -> u64 {
        self.disk().map_or(self.label.size, |disk| disk.size())
    }

    fn size_for_volume(&self) -> u64 {
        self.label.size
    }

    fn release(&self) -> Option<Release> {
        self.disk()?.release()
    }

    fn failure(&self) -> Option<Error> {
        self.disk()?.failure()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        match pass_on!(self.read(offset, len)) {
            Some(bytes) => Ok(bytes),
            None => Box::pin(self.read_removed(offset, len)).await,
        }
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        match pass_on!(self.write(offset, data.clone())) {
            Some(()) => Ok(()),
            None => Box::pin(self.write_removed(offset, &data)).await,
        }
    }

    async fn write_parts(&self, offset: u64, parts: Vec<Bytes>) -> Result<()> {
        pass_on!(self.write_parts(offset, parts)).ok_or(Error::Fenced)
    }

    async fn host_room(&self) -> Result<Option<shoal_format::reservation::HostRoom>> {
        Ok(pass_on!(self.host_room()).unwrap_or_default())
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        self.disk()?.outage_ended()
    }

    async fn until_unclogged(&self) {
        if let Some(disk) = self.disk() {
            let _ = self.unless_removed(futures::FutureExt::map(disk.until_unclogged(), Ok)).await;
        }
    }

    async fn flush(&self) -> Result<()> {
        pass_on!(self.flush());
        Ok(())
    }

    async fn discard(&self, offset: u64, len: u64) -> Result<()> {
        pass_on!(self.discard(offset, len));
        Ok(())
    }

    async fn traffic(&self) -> Result<Option<Traffic>> {
        Ok(pass_on!(self.traffic()).unwrap_or_default())
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Lineage for Handle {
    fn progress(&self) -> Progress {
        self.disk().map(|disk| disk.progress()).unwrap_or_default()
    }

    fn history(&self) -> u64 {
        self.disk().map_or(0, |disk| disk.history())
    }

    fn copy(&self) -> Option<Fork> {
        self.disk().as_ref().unwrap_or(&self.tombstones.first.disk).copy()
    }

    fn written(&self) -> Option<Written> {
        self.disk()?.written()
    }

    fn hear(&self, written: Written) {
        self.disk().inspect(|disk| disk.hear(written));
    }

    /// What a removed disk says of itself, every disk has reached.
    async fn has_reached(&self, progress: Progress) -> Result<bool> {
        Ok(progress == Progress::default() || pass_on!(self.has_reached(progress)).unwrap_or(true))
    }

    async fn count_flushes(&self) -> Result<()> {
        pass_on!(self.count_flushes());
        Ok(())
    }

    async fn anchor(&self) -> Result<()> {
        pass_on!(self.anchor());
        Ok(())
    }

    async fn enlist(&self, label: &Label, copy: Option<&Fork>) -> Result<()> {
        pass_on!(self.enlist(label, copy));
        Ok(())
    }

    async fn may_be_cut_short(&self) -> Result<bool> {
        pass_on!(self.may_be_cut_short());
        Ok(false)
    }

    async fn mark_end(&self, label: &Label) -> Result<()> {
        pass_on!(self.mark_end(label));
        Ok(())
    }

    async fn attend(&self, report: Option<Report>) -> Result<Option<RollCall>> {
        Ok(pass_on!(self.attend(report)).unwrap_or_default())
    }

    async fn why_closed(&self, label: &Label) -> Result<Option<String>> {
        Ok(pass_on!(self.why_closed(label)).unwrap_or_default())
    }

    async fn take_turn_to_claim(&self) -> Result<bool> {
        Ok(pass_on!(self.take_turn_to_claim()).unwrap_or(true))
    }

    async fn check_claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        pass_on!(self.check_claim(label, claim));
        Ok(())
    }

    async fn claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        pass_on!(self.claim(label, claim));
        Ok(())
    }

    async fn note_of_claim(&self, new: Option<Note>) -> Result<Option<Note>> {
        Ok(pass_on!(self.note_of_claim(new)).unwrap_or_default())
    }

    async fn close(&self) -> Result<()> {
        pass_on!(self.close());
        Ok(())
    }

    async fn tell(&self, written: Written) -> Result<()> {
        pass_on!(self.tell(written));
        Ok(())
    }

    async fn told(&self) -> Result<Option<Told>> {
        Ok(pass_on!(self.told()).unwrap_or_default())
    }

    async fn take_journal(&self, found: Written) -> Result<bool> {
        Ok(pass_on!(self.take_journal(found)).unwrap_or(true))
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Fencing for Handle {
    fn key(&self) -> Option<KeyId> {
        self.disk()?.key()
    }

    async fn revoke(&self, keys: &[KeyId]) -> Result<Vec<KeyId>> {
        Ok(pass_on!(self.revoke(keys)).unwrap_or_default())
    }

    async fn refer_to(&self, first: &str) -> Result<()> {
        pass_on!(self.refer_to(first));
        Ok(())
    }

    async fn lead(&self) -> Result<Lead> {
        Ok(pass_on!(self.lead()).unwrap_or_default())
    }

    async fn lead_after(&self, term: Term, patience: Duration) -> Result<Lead> {
        Ok(pass_on!(self.lead_after(term, patience)).unwrap_or_default())
    }

    async fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> Result<bool> {
        Ok(pass_on!(self.take_lead(term, address, seen)).unwrap_or(true))
    }

    async fn confirm_lead(&self) -> Result<()> {
        pass_on!(self.confirm_lead());
        Ok(())
    }

    async fn knock(&self) -> Result<()> {
        pass_on!(self.knock());
        Ok(())
    }

    async fn take_knocks(&self) -> Result<bool> {
        Ok(pass_on!(self.take_knocks()).unwrap_or_default())
    }

    async fn resign(&self) -> Result<()> {
        pass_on!(self.resign());
        Ok(())
    }

    async fn admit(&self, nodes: &[Incarnation]) -> Result<()> {
        pass_on!(self.admit(nodes));
        Ok(())
    }

    async fn fence(&self, nodes: &[Incarnation]) -> Result<()> {
        pass_on!(self.fence(nodes));
        Ok(())
    }
}
