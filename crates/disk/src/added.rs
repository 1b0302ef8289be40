//! Finds the disks that were added to a volume after `mkfs`, whether or not anybody has named them.
//!
//! Each disk from the last founder on may hold a [`Signpost`] to the next. One that is only in a store's
//! cache can vanish, and another disk take that place. So a signpost is followed only once it must be
//! durable: by a leader that has flushed it, or on the way to an address that a leader gave out.

use std::sync::Arc;

use shoal_format::superblock::{Label, Signpost};

use crate::{Access, Device, Disk, Error, Result, read_label};

/// The devices that were named, in the volume's order.
pub(crate) struct Named(pub Vec<(Label, Arc<dyn Device>)>);

impl Named {
    pub fn founders(&self) -> impl Iterator<Item = &Arc<dyn Device>> {
        self.0.iter().filter(|(label, _)| label.is_founder()).map(|(_, device)| device)
    }

    pub fn device_for(&self, label: &Label) -> Option<&Arc<dyn Device>> {
        self.0.iter().find(|(named, _)| named == label).map(|(_, device)| device)
    }

    /// Waits for the disk: where it was named, since its store may have moved, or else where it was added.
    pub async fn open(
        &self,
        Signpost { address, label }: &Signpost,
        access: Access,
    ) -> Result<Arc<dyn Disk>> {
        let device = match self.device_for(label) {
            Some(device) => device.clone(),
            None => self.0[0].1.neighbour(address).ok_or_else(|| Error::Unreachable {
                disk: address.clone(),
                why: "it was added to the volume, and must be named too".into(),
            })?,
        };
        let (disk, name) = (device.open_when_reachable(access).await?, device.name());
        if read_label(&*disk).await? == Ok(*label) && label.size <= disk.size() {
            return Ok(disk);
        }
        let why = "it isn't the disk that was added there; start that store on its own directory, \
                   or list its new address under `stores`";
        Err(Error::Failed { disk: name.into(), why: why.into() })
    }
}
