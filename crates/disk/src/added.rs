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

    pub fn device_for(&self, label: &Label) -> Option<&Arc<dyn Device>> {
        self.0.iter().find(|(named, _)| named == label).map(|(_, device)| device)
    }

    /// Waits for the disk: where it was named, since its store may have moved, or else where it was added.
    pub async fn open(&self, signpost: &Signpost, access: Access) -> Result<Arc<dyn Disk>> {
        let Signpost { address, label } = signpost;
        let device = match self.device_for(label) {
            Some(device) => device.clone(),
            None => {
                let device = self.0[0].1.neighbour(address);
                if device.is_none() {
                    self.2.refresh().await?;
                }
                if device.is_none() && !self.2.has(label.index) {
                    let why = "it was added to the volume, and must be named too".into();
                    return Err(Error::Unreachable { disk: address.clone(), why });
                }
                self.2.device(*label, address, device)
            }
        };
        let ((disk, ()), name) =
            (futures::try_join!(device.open_when_reachable(access), self.2.refresh())?, device.name());
        if read_label(&*disk).await? == Ok(*label) && label.size <= disk.size() {
            return if copy_id(&*disk) == self.1 { Ok(disk) } else { Err(may_be_anothers(signpost)) };
        }
        let why = "it isn't the disk that was added there; start that store on its own directory, \
                   or list its new address under `stores`";
        Err(Error::Failed { disk: name.into(), why: why.into() })
    }
}
