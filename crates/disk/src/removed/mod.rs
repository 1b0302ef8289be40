//! Lets a volume do without the disks that were [removed](shoal_format::removal) from it.
//!
//! A removed disk keeps its index, so addresses, notes and the chain of signposts stay as they are. Its handles answer
//! as an empty disk would, from its tombstone on the first disk.
//!
//! Nobody needs to know of a removal in time: the disk is empty by then, so using it can only fail or wait. Either
//! makes the process read the tombstones.

mod handle;
mod set;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::codec;
use shoal_format::note::{NOTE_BYTES, Note};
use shoal_format::removal::{TOMBSTONE_OFFSETS, Tombstone};
use shoal_format::superblock::{Label, Signpost};

use self::handle::Handle;
pub(crate) use self::set::open_set;
use crate::notes::read_note;
use crate::witness::Labelled;
use crate::{Access, Device, Disk, Error, Result};

/// A disk that answers nothing for this long may have been removed.
const SILENCE: Duration = Duration::from_millis(500);

/// By their disks' indexes.
type Table = BTreeMap<usize, Tombstone>;

type Latecomer = (Arc<dyn Device>, Option<Label>);

/// Shared by all of a process's handles on one volume.
pub(crate) struct Tombstones {
    pub first: Labelled,
    /// The final ones that have been read.
    known: Mutex<Table>,
    handles: Mutex<Vec<Weak<Handle>>>,
    writing: tokio::sync::Mutex<()>,
    /// The named devices that weren't waited for, since each has a removed disk's address. Another disk may have moved
    /// there, so each is kept, with its label once that has been read.
    latecomers: Mutex<Vec<Latecomer>>,
}

impl Tombstones {
    fn new(first: Labelled) -> Arc<Self> {
        let (known, handles, writing, latecomers) = Default::default();
        Arc::new(Self { first, known, handles, writing, latecomers })
    }

    pub fn has(&self, index: usize) -> bool {
        self.known.lock().contains_key(&index)
    }

    fn handles(&self) -> Vec<Arc<Handle>> {
        self.handles.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// With the serial of each copy, which is zero if that isn't whole.
    async fn read(&self) -> Result<(Table, [u64; 2])> {
        let Labelled { disk, label, .. } = &self.first;
        let copies =
            try_join_all(TOMBSTONE_OFFSETS.map(|at| read_note(&**disk, label, at, NOTE_BYTES))).await?;
        let newest = copies.iter().flatten().max_by_key(|note| note.serial);
        let stored = newest.map(|note| codec::decode::<Table>(&note.batch, "tombstones")).transpose()?;
        Ok((
            // If both copies are damaged, the next change writes them again from memory.
            stored.unwrap_or_else(|| self.known.lock().clone()),
            [0, 1].map(|copy| copies[copy].as_ref().map_or(0, |note| note.serial)),
        ))
    }

    /// Reads them, and closes the disks that have one.
    pub async fn refresh(&self) -> Result<()> {
        let (table, _) = self.read().await?;
        // The operator is told what the leader knows, and may scrap the disk at once. So that must have been flushed.
        if self.writing.try_lock().is_err() {
            return Ok(());
        }
        self.known.lock().extend(table.into_iter().filter(|(_, tombstone)| tombstone.is_final));
        self.handles().iter().for_each(|handle| handle.close_if_removed());
        Ok(())
    }

    /// Durably. The older copy is written first, so a crash leaves one that is whole and lacks only this change.
    pub async fn change(&self, access: Access, change: impl FnOnce(&mut Table)) -> Result<()> {
        let alone = self.writing.lock().await;
        let (mut table, serials) = self.read().await?;
        change(&mut table);
        let (serial, batch) = (serials[0].max(serials[1]) + 1, codec::encode(&table));
        let note = Note { serial, journal: Default::default(), progress: Vec::new(), batch };
        let note = Bytes::from(note.seal(self.first.label.volume));
        if note.len() as u64 > NOTE_BYTES {
            return Err(Error::Volume("the first disk has no room to list another removed disk".into()));
        }
        let (disk, older) =
            (self.first.device.open_when_reachable(access).await?, usize::from(serials[1] < serials[0]));
        for copy in [older, 1 - older] {
            disk.write(TOMBSTONE_OFFSETS[copy], note.clone()).await?;
            disk.flush().await?;
        }
        drop(alone);
        self.refresh().await
    }

    /// Ends the calls that wait for a removed disk. It reads nothing while all disks answer.
    pub async fn watch(&self, env: &Env) -> ! {
        loop {
            env.sleep(SILENCE).await;
            if self.handles().iter().filter(|handle| handle.has_been_silent()).count() > 0 {
                // Whoever uses the first disk reports its failure.
                let _ = self.refresh().await;
            }
        }
    }

    /// `device` is `None` for a disk that is known to be removed.
    pub fn device(
        self: &Arc<Self>,
        label: Label,
        name: &str,
        device: Option<Arc<dyn Device>>,
    ) -> Arc<dyn Device> {
        Arc::new(Removable { tombstones: self.clone(), label, name: name.into(), device })
    }
}

/// Any device but the first.
struct Removable {
    tombstones: Arc<Tombstones>,
    label: Label,
    name: String,
    device: Option<Arc<dyn Device>>,
}

impl Removable {
    async fn open_by(
        &self,
        opening: Option<impl Future<Output = Result<Arc<dyn Disk>>>>,
        access: Access,
    ) -> Result<Arc<dyn Disk>> {
        Handle::open(&self.tombstones, self.label, &self.name, access, opening).await
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Device for Removable {
    fn name(&self) -> &str {
        &self.name
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.open_by(self.device.as_ref().map(|device| device.open(access)), access).await
    }

    async fn open_when_reachable(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.open_by(self.device.as_ref().map(|device| device.open_when_reachable(access)), access).await
    }

    async fn open_as_witness(&self) -> Result<Arc<dyn Disk>> {
        self.open_by(self.device.as_ref().map(|device| device.open_as_witness()), Access::Observer).await
    }

    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        self.device.as_ref()?.neighbour(signpost)
    }
}
