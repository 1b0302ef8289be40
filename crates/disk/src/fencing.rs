//! Who leads a disk, and whose I/O may land on it.

use async_trait::async_trait;
use shoal_format::machine_keys::KeyId;
use shoal_format::{Incarnation, Term};

use crate::{Lead, Result};

/// The part of a [`Disk`](crate::Disk) that elects a leader and shuts others out. No safeguard has a default, so a new back
/// end can't leave one out by mistake.
#[async_trait]
pub trait Fencing: Send + Sync {
    /// That of its store, as last heard, if it is a machine's.
    fn key(&self) -> Option<KeyId>;

    /// For the leader: has the disk's store refuse these keys, durably. Gives all that it refuses. Anybody may give none.
    async fn revoke(&self, keys: &[KeyId]) -> Result<Vec<KeyId>>;

    /// For the leader: tells a further disk's store the address of the first's, which it asks for those after a restart.
    async fn refer_to(&self, first: &str) -> Result<()>;

    async fn lead(&self) -> Result<Lead>;

    /// The same. A disk that can will first wait for a later term than this, for so long at most.
    async fn lead_after(&self, _: Term, _: std::time::Duration) -> Result<Lead> {
        self.lead().await
    }

    /// Atomically and durably makes `term` the disk's term, if it is higher than the present one and
    /// the lead is still as `seen`, where that is given. When it returns true, no I/O of an earlier
    /// term can still land. An observer may call it. Two callers never both get true for one term,
    /// unless `seen` is `None`.
    async fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> Result<bool>;

    /// For the leader: changes the beat, which proves that it led at some time during the call.
    /// It never queues behind reads, writes or flushes.
    async fn confirm_lead(&self) -> Result<()>;

    /// For a node: says that it can't reach the leader. The disk may forget that.
    async fn knock(&self) -> Result<()>;

    /// For the leader: whether any node has knocked since it last asked.
    async fn take_knocks(&self) -> Result<bool>;

    /// For the leader: tells standbys not to wait for it.
    async fn resign(&self) -> Result<()>;

    /// For the leader: lets these incarnations in, durably. One that was ever fenced stays out.
    async fn admit(&self, nodes: &[Incarnation]) -> Result<()>;

    /// For the leader: shuts these incarnations out. When it returns, that is durable and none of
    /// their I/O can still land.
    async fn fence(&self, nodes: &[Incarnation]) -> Result<()>;
}
