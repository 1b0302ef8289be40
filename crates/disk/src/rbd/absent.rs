//! What a build without Ceph has in its place.

use std::sync::Arc;

use async_trait::async_trait;
use shoal_env::Env;

use crate::{Access, Device, Disk, Error, Result};

struct Absent(String);

fn absent(address: &str) -> Error {
    Error::Volume(format!("can't use {address}: this Shoal has no Ceph; build it with `--features ceph`"))
}

pub fn device(_: &Env, address: &str) -> Arc<dyn Device> {
    Arc::new(Absent(address.into()))
}

pub fn accept_rollback(_: &Env, address: &str) -> Result<()> {
    Err(absent(address))
}

#[async_trait]
impl Device for Absent {
    fn name(&self) -> &str {
        &self.0
    }

    async fn open(&self, _: Access) -> Result<Arc<dyn Disk>> {
        Err(absent(&self.0))
    }
}
