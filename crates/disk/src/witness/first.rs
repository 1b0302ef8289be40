//! Finds a volume's first disk, whatever state that is in, and waits for it to open.

use std::sync::Arc;

use shoal_env::Env;
use shoal_format::removal::removed_name;
use shoal_format::superblock::Label;

use super::{PAUSE, Witness};
use crate::label::require_label;
use crate::removed::open_set;
use crate::{Access, Device, Disk, Error, Result, read_signpost};

/// A disk that is [open as a witness](Device::open_as_witness).
#[derive(Clone)]
pub struct Labelled {
    pub device: Arc<dyn Device>,
    pub disk: Arc<dyn Disk>,
    pub label: Label,
}

impl Labelled {
    pub async fn first(devices: &[Arc<dyn Device>]) -> Result<Self> {
        Ok(open_set(devices, Access::Observer, Self::open).await?.0.swap_remove(0))
    }

    /// In the volume's order, with the removed ones.
    pub async fn open_all(devices: &[Arc<dyn Device>]) -> Result<Vec<Self>> {
        let (mut all, tombstones) = open_set(devices, Access::Observer, Self::open).await?;
        tombstones.refresh().await?;
        all.extend(tombstones.stand_ins(Access::Observer).await?);
        for device in tombstones.passed_over() {
            all.extend(
                Self::open(device).await.ok().filter(|it| it.label.volume == tombstones.first.label.volume),
            );
        }
        all.sort_by_key(|it| it.label.index);
        all.dedup_by_key(|it| it.label);
        Ok(all)
    }

    pub fn is_removed(&self) -> bool {
        self.disk.name().ends_with(&removed_name(""))
    }

    pub(super) async fn open(device: Arc<dyn Device>) -> Result<Self> {
        let disk = device.open_as_witness().await?;
        let label = require_label(&*disk).await?;
        Ok(Self { device, disk, label })
    }

    /// For a first disk, which was found among `devices`: why it needs a claim though nobody objects to it. Format 7 kept no notes,
    /// so a copy passes for the volume. That harms nothing else, unless its signposts lead to the original's added disks.
    pub async fn why_unproven(&self, devices: &[Arc<dyn Device>]) -> Result<Option<String>> {
        if !self.disk.attend(None).await?.is_some_and(|call| call.has_no_notes()) {
            return Ok(None);
        }
        let named = Self::open_all(devices).await?;
        for Self { disk, label, .. } in &named {
            if let Some(signpost) = read_signpost(&**disk, label).await?
                && named.iter().all(|other| other.label != signpost.label)
            {
                return Ok(Some(format!(
                    "format 7 can't show whether this is a copy, so the disk that was added at {} may be another volume's. \
                     Name this volume's with --store, or if this is the original: shoal claim latest",
                    signpost.address
                )));
            }
        }
        Ok(None)
    }

    pub async fn why_closed(&self) -> Result<Option<String>> {
        self.disk.why_closed(&self.label).await
    }

    /// `on_closed` is told of each new reason. It fails if `witness` objects to the disk meanwhile.
    pub async fn until_open(
        &self,
        env: &Env,
        witness: Option<&Witness>,
        mut on_closed: impl FnMut(&str),
    ) -> Result<()> {
        let mut said = None;
        while let Some(why) = self.why_closed().await? {
            if said.as_ref() != Some(&why) {
                if let Some(witness) = witness
                    && let Err(refusal @ Error::Volume(_)) = witness.judge(&*self.disk).await
                {
                    return Err(refusal);
                }
                on_closed(&why);
            }
            said = Some(why);
            env.sleep(2 * PAUSE).await;
        }
        Ok(())
    }
}
