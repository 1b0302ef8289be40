//! Finds the disks that were added to a volume after `mkfs`, whether or not anybody has named them.
//!
//! Each disk from the last founder on may hold a [`Signpost`] to the next. One that is only in a store's
//! cache can vanish, and another disk take that place. So a signpost is followed only once it must be
//! durable: by a leader that has flushed it, or on the way to an address that a leader gave out.

use std::sync::Arc;

use shoal_format::superblock::{Label, Signpost};

use crate::removed::Tombstones;
use crate::{Access, Device, Disk, Error, Result, read_label};

/// The devices that were named, in the volume's order.
/// Then the id of the copy that they belong to, if any.
pub(crate) struct Named(pub Vec<(Label, Arc<dyn Device>)>, pub Option<u64>, pub Arc<Tombstones>);

pub(crate) fn copy_id(disk: &dyn Disk) -> Option<u64> {
    disk.copy().map(|copy| copy.id)
}

/// For a signpost of a copy, which may still lead to its original's disk.
pub(crate) fn may_be_anothers(Signpost { address, label }: &Signpost) -> Error {
    Error::Volume(format!(
        "the disk that was added at {address} may belong to the original or to another copy; \
         name this one's disk {} too, with --store",
        label.index
    ))
}

impl Named {
    pub fn founders(&self) -> impl Iterator<Item = &Arc<dyn Device>> {
        self.0.iter().filter(|(label, _)| label.is_founder()).map(|(_, device)| device)
    }

    pub fn device_for(&self, label: &Label) -> Option<Arc<dyn Device>> {
        let named = self.0.iter().find(|(named, _)| named == label);
        named.map(|(_, device)| device.clone()).or_else(|| self.2.latecomer(label))
    }

    /// Waits for the disk: where it was named, since its store may have moved, or else where it was added.
    pub async fn open(&self, signpost: &Signpost, access: Access) -> Result<Arc<dyn Disk>> {
        let Signpost { address, label } = signpost;
        if let Some(device) = self.device_for(label) {
            return self.open_at(&*device, signpost, access).await;
        }
        let device = self.0[0].1.neighbour(signpost);
        if device.is_none() {
            self.2.refresh().await?;
        }
        if device.is_none() && !self.2.has(label.index) {
            let why = "it was added to the volume, and must be named too".into();
            return Err(Error::Unreachable { disk: address.clone(), why });
        }
        let device = self.2.device(*label, address, device);
        tokio::select! {
            biased;
            named = self.2.until_named(label) => self.open_at(&*named, signpost, access).await,
            opened = self.open_at(&*device, signpost, access) => opened.map_err(may_have_moved),
        }
    }

    async fn open_at(
        &self,
        device: &dyn Device,
        signpost: &Signpost,
        access: Access,
    ) -> Result<Arc<dyn Disk>> {
        let (disk, ()) = futures::try_join!(device.open_when_reachable(access), self.2.refresh())?;
        let label = read_label(&*disk).await?;
        if let Err(why @ shoal_format::superblock::Unreadable::Damaged) = label {
            return Err(Error::Unreadable { disk: device.name().into(), why });
        }
        if label == Ok(signpost.label) && signpost.label.size <= disk.size() {
            return if copy_id(&*disk) == self.1 { Ok(disk) } else { Err(may_be_anothers(signpost)) };
        }
        let why = "it isn't the disk that was added there; start that store on its own directory";
        Err(Error::Failed { disk: device.name().into(), why: why.into() })
    }
}

/// For the failure of a disk that only its signpost has led to.
fn may_have_moved(mut error: Error) -> Error {
    if let Error::Failed { why, .. } = &mut error {
        *why += ". If the disk has moved, list its new address under `stores`";
    }
    error
}

/// Whether these are two ways to one disk. A store's history changes as it restarts, so a difference counts only once
/// both have been asked again, and neither has changed.
pub async fn is_same(ours: &dyn Disk, offered: &dyn Disk) -> Result<bool> {
    let mut before = None;
    loop {
        let now = (ours.history(), offered.history());
        if now.0 == now.1 || before.replace(now) == Some(now) {
            return Ok(now.0 == now.1);
        }
        ours.lead().await?;
        offered.lead().await?;
    }
}
