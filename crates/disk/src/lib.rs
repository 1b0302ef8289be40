//! The shared disk: what Shoal asks of one, the back ends that give it, and blocks on top.

mod added;
mod address;
mod bounds;
mod cache;
mod error;
mod fencing;
mod io;
mod label;
mod lineage;
mod meter;
mod nbd;
pub mod notes;
mod parity;
mod pins;
mod rbd;
pub mod recover;
mod removed;
mod throttle;
mod volume;
pub mod witness;
mod wrapper;
mod writer;

use std::sync::Arc;

use async_trait::async_trait;
use shoal_format::superblock::Signpost;

pub use added::is_same;
pub use address::{device, devices, is_rbd, of_line};
pub use cache::Caching;
pub use error::{Error, Result};
pub use fencing::Fencing;
pub use io::Io;
pub use label::{read_label, read_label_with_format, read_signpost};
pub use lineage::{Lineage, Told};
pub use meter::Meter;
pub use nbd::{Duty, device_over, pair_address, split_pair};
pub use pins::{Pin, Pins};
#[doc(hidden)]
pub use rbd::a_name_in_each_group;
pub use rbd::why_full;
pub use shoal_format::reservation::{Access, Lead, Progress, Traffic, Written};
pub use volume::Volume;
pub use wrapper::Wrapper;
pub use writer::{Area, BlockWriter, Copies, Packing, Placed, Space, Writes};

/// A disk that isn't open yet: a way to reach it.
#[async_trait]
pub trait Device: Send + Sync {
    /// Its address, for messages.
    fn name(&self) -> &str;

    /// Tries once, and gives [`Error::Unreachable`] promptly if the disk isn't there.
    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>>;

    /// Waits out a disk that is unreachable, as calls on an open one do.
    async fn open_when_reachable(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.open(access).await
    }

    /// As an observer that any disk lets in, even one that was rolled back or belongs to a copy. The handle remembers nothing, and so
    /// outlasts a restore. It is for [`Lineage::attend`], [`Lineage::why_closed`], claims and labels.
    async fn open_as_witness(&self) -> Result<Arc<dyn Disk>> {
        self.open(Access::Observer).await
    }

    /// The device that a signpost leads to, if there is a way to one.
    fn neighbour(&self, _: &Signpost) -> Option<Arc<dyn Device>> {
        None
    }
}

/// One disk, open for one [`Access`].
///
/// Calls wait out a disk that is unreachable for a while, and fail only for good. Any number may be
/// in flight, in no order. A call that is dropped may still take effect, until the next flush returns.
pub trait Disk: Io + Fencing + Lineage {}

impl<T: Io + Fencing + Lineage> Disk for T {}
