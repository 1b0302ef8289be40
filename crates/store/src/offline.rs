//! A stopped store's disk, for reading. Not a byte of its directory changes.

use std::io;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use shoal_disk::{Access, Device, Disk, Error, Fencing, Io, Lead, Lineage, Progress, Result, Told, Written};
use shoal_env::Env;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::release::Release;
use shoal_format::reservation::{HostRoom, Unwelcome};
use shoal_format::superblock::{Label, Signpost};
use shoal_format::witness::{Claim, Fork, Phase, Report, RollCall};
use shoal_format::{Incarnation, Term};

use crate::attendance::Attendance;
use crate::state::State;
use crate::{Files, Medium};

/// Fails with [`io::ErrorKind::ResourceBusy`] if a store is running on `dir`, and keeps one from
/// starting there until the device and its disks are dropped.
pub async fn read_only(env: &Env, dir: &Path) -> io::Result<Arc<dyn Device>> {
    let (name, dir) = (dir.display().to_string(), dir.to_owned());
    let opening = env.blocking(move || {
        let files = Files::open_read_only(&dir)?;
        let (mut state, _) = State::load(&files)?.unwrap_or_default();
        // Nothing has been written, so this only gives the count.
        state.past.now.flushes = files.flush()?;
        Ok::<_, io::Error>((Arc::new(state), Arc::new(files)))
    });
    let (state, files) = opening.await?;
    let written = Arc::new(Mutex::new(state.written));
    Ok(Arc::new(Offline { env: env.clone(), name, files, state, written }))
}

#[derive(Clone)]
struct Offline {
    env: Env,
    name: String,
    files: Arc<Files>,
    state: Arc<State>,
    written: Arc<Mutex<Option<Written>>>,
}

impl Offline {
    fn failed(&self, why: impl ToString) -> Error {
        Error::Failed { disk: self.name.clone(), why: why.to_string() }
    }

    fn refuse<T>(&self) -> Result<T> {
        Err(self.failed("it is open for reading only"))
    }
}

#[async_trait]
impl Device for Offline {
    fn name(&self) -> &str {
        &self.name
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        if access == Access::Observer { Ok(Arc::new(self.clone())) } else { self.refuse() }
    }

    /// A disk that was added is known only by the address of its store.
    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        Some(shoal_disk::device(&self.env, &signpost.address))
    }
}

#[async_trait]
impl Io for Offline {
    fn name(&self) -> &str {
        &self.name
    }

    fn failure(&self) -> Option<Error> {
        self.state.rolled_back.then(|| self.failed(Unwelcome::RolledBack))
    }

    fn size(&self) -> u64 {
        self.files.size()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        if offset.saturating_add(len as u64) > self.size() {
            return Err(self.failed(format!("{len} bytes at {offset} are beyond its end")));
        }
        let mut bytes = vec![0; len];
        if !self.files.read_cached(offset, &mut bytes) {
            let files = self.files.clone();
            let reading = self.env.blocking(move || files.read(offset, &mut bytes).map(|()| bytes));
            bytes = reading.await.map_err(|error| match error.raw_os_error() {
                Some(libc::EIO) => Error::BadSector { disk: self.name.clone(), offset, len: len as u64 },
                _ => self.failed(error),
            })?;
        }
        Ok(bytes.into())
    }

    async fn flush(&self) -> Result<()> {
        Ok(())
    }

    async fn write(&self, _: u64, _: Bytes) -> Result<()> {
        self.refuse()
    }

    async fn discard(&self, _: u64, _: u64) -> Result<()> {
        self.refuse()
    }

    fn size_for_volume(&self) -> u64 {
        self.size()
    }

    fn release(&self) -> Option<Release> {
        None
    }

    async fn until_unclogged(&self) {}

    async fn host_room(&self) -> Result<Option<HostRoom>> {
        Ok(None)
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        None
    }
}

#[async_trait]
impl Lineage for Offline {
    fn progress(&self) -> Progress {
        self.state.past.now
    }

    async fn has_reached(&self, progress: Progress) -> Result<bool> {
        Ok(self.state.past.has_reached(progress))
    }

    fn copy(&self) -> Option<Fork> {
        self.state.copy.clone()
    }

    async fn attend(&self, _: Option<Report>) -> Result<Option<RollCall>> {
        Ok(Attendance::new(Phase::Vouching, 0, self.env.now()).call(&self.state, self.env.now()))
    }

    fn written(&self) -> Option<Written> {
        *self.written.lock()
    }

    fn hear(&self, written: Written) {
        written.add_to(&mut self.written.lock());
    }

    fn history(&self) -> u64 {
        self.progress().boot_id
    }

    async fn count_flushes(&self) -> Result<()> {
        Ok(())
    }

    async fn anchor(&self) -> Result<()> {
        Ok(())
    }

    async fn enlist(&self, _: &Label, _copy: Option<&Fork>) -> Result<()> {
        Ok(())
    }

    async fn may_be_cut_short(&self) -> Result<bool> {
        Ok(false)
    }

    async fn mark_end(&self, _: &Label) -> Result<()> {
        Ok(())
    }

    async fn why_closed(&self, _: &Label) -> Result<Option<String>> {
        Ok(self.attend(None).await?.and_then(|call| call.why_closed()))
    }

    async fn take_turn_to_claim(&self) -> Result<bool> {
        Ok(true)
    }

    async fn check_claim(&self, _: &Label, _: &Claim) -> Result<()> {
        Ok(())
    }

    async fn claim(&self, _: &Label, _: &Claim) -> Result<()> {
        Err(self.failed("it takes no claims"))
    }

    async fn note_of_claim(&self, _new: Option<Note>) -> Result<Option<Note>> {
        Ok(None)
    }

    async fn close(&self) -> Result<()> {
        Ok(())
    }

    async fn tell(&self, written: Written) -> Result<()> {
        self.hear(written);
        Ok(())
    }

    async fn told(&self) -> Result<Option<Told>> {
        Ok(None)
    }

    async fn take_journal(&self, _: Written) -> Result<bool> {
        Ok(true)
    }
}

#[async_trait]
impl Fencing for Offline {
    async fn lead(&self) -> Result<Lead> {
        Ok(self.state.lead.clone())
    }

    async fn take_lead(&self, _: Term, _: &str, _: Option<&Lead>) -> Result<bool> {
        self.refuse()
    }

    async fn confirm_lead(&self) -> Result<()> {
        self.refuse()
    }

    async fn resign(&self) -> Result<()> {
        self.refuse()
    }

    async fn admit(&self, _: &[Incarnation]) -> Result<()> {
        self.refuse()
    }

    async fn fence(&self, _: &[Incarnation]) -> Result<()> {
        self.refuse()
    }

    fn key(&self) -> Option<KeyId> {
        None
    }

    async fn revoke(&self, _: &[KeyId]) -> Result<Vec<KeyId>> {
        Ok(Vec::new())
    }

    async fn refer_to(&self, _first: &str) -> Result<()> {
        Ok(())
    }

    async fn knock(&self) -> Result<()> {
        Ok(())
    }

    async fn take_knocks(&self) -> Result<bool> {
        Ok(false)
    }
}
