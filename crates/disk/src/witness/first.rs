//! Finds a volume's first disk, whatever state that is in, and waits for it to open.

use std::sync::Arc;

use futures::future::try_join_all;
use shoal_env::Env;
use shoal_format::superblock::Label;

use super::{PAUSE, Witness};
use crate::label::require_label;
use crate::{Device, Disk, Error, Result};

/// A disk that is [open as a witness](Device::open_as_witness).
#[derive(Clone)]
pub struct Labelled {
    pub device: Arc<dyn Device>,
    pub disk: Arc<dyn Disk>,
    pub label: Label,
}

impl Labelled {
    pub async fn first(devices: &[Arc<dyn Device>]) -> Result<Self> {
        Ok(Self::open_all(devices).await?.swap_remove(0))
    }

    /// In the volume's order.
    pub async fn open_all(devices: &[Arc<dyn Device>]) -> Result<Vec<Self>> {
        let mut disks = try_join_all(devices.iter().cloned().map(Self::open)).await?;
        disks.sort_by_key(|disk| disk.label.index);
        crate::volume::check_set(disks.iter().map(|it| (&*it.disk, &it.label)))?;
        Ok(disks)
    }

    pub(super) async fn open(device: Arc<dyn Device>) -> Result<Self> {
        let disk = device.open_as_witness().await?;
        let label = require_label(&*disk).await?;
        Ok(Self { device, disk, label })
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
