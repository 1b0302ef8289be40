//! Chooses a back end by a disk's address: `HOST:PORT` is a store, and `rbd:POOL/IMAGE` an image in Ceph.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::Env;

use crate::{Device, nbd, rbd};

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

/// The devices that one device has led to, kept for what they have seen.
#[derive(Default)]
pub(crate) struct Neighbours(Mutex<BTreeMap<String, Arc<dyn Device>>>);

impl Neighbours {
    pub fn at(&self, env: &Env, address: &str) -> Arc<dyn Device> {
        self.0.lock().entry(address.into()).or_insert_with(|| device(env, address)).clone()
    }
}
