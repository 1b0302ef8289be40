//! Chooses a back end by a disk's address: `HOST:PORT` is a store, `HOST:PORT+HOST:PORT` a pair of them, and `rbd:POOL/IMAGE` an image in Ceph.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::superblock::Signpost;
use shoal_format::witness::why_other_line;

use crate::{Access, Device, Disk, Error, Result, nbd, rbd};

pub(crate) const RBD: &str = "rbd:";

/// A store can be on a host called `rbd`.
pub fn is_rbd(address: &str) -> bool {
    address.strip_prefix(RBD).is_some_and(|rest| rest.parse::<u16>().is_err())
}

pub fn device(env: &Env, address: &str) -> Arc<dyn Device> {
    if is_rbd(address) { rbd::device(env, address) } else { nbd::device(env, address) }
}

pub fn devices(env: &Env, addresses: &[String]) -> Vec<Arc<dyn Device>> {
    addresses.iter().map(|address| device(env, address)).collect()
}

/// A device that opens only a disk of the copy with this name, or with none only the volume's own.
pub fn of_line(device: Arc<dyn Device>, copy: Option<String>) -> Arc<dyn Device> {
    Arc::new(OfLine { device, copy })
}

struct OfLine {
    device: Arc<dyn Device>,
    copy: Option<String>,
}

impl OfLine {
    fn check(&self, disk: Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
        let other = why_other_line(self.copy.as_deref(), disk.copy().as_ref());
        other.map_or(Ok(disk), |why| Err(Error::Volume(format!("can't use {}: {why}", self.name()))))
    }
}

#[async_trait]
impl Device for OfLine {
    fn name(&self) -> &str {
        self.device.name()
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.check(self.device.open(access).await?)
    }

    async fn open_when_reachable(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.check(self.device.open_when_reachable(access).await?)
    }

    async fn open_as_witness(&self) -> Result<Arc<dyn Disk>> {
        self.device.open_as_witness().await
    }

    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        self.device.neighbour(signpost)
    }
}

/// The devices that one device has led to, kept for what they have seen. Each is for one disk, since an address may come to
/// serve another.
#[derive(Default)]
pub(crate) struct Neighbours(Mutex<Vec<(Signpost, Arc<dyn Device>)>>);

impl Neighbours {
    pub fn at(&self, env: &Env, signpost: &Signpost) -> Arc<dyn Device> {
        let known = &mut *self.0.lock();
        let place = known.iter().position(|(other, _)| other == signpost).unwrap_or_else(|| {
            known.push((signpost.clone(), device(env, &signpost.address)));
            known.len() - 1
        });
        known[place].1.clone()
    }
}
