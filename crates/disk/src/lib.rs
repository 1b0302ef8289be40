//! The shared disk: what Shoal asks of one, the back ends that give it, and blocks on top.

mod added;
mod address;
mod bounds;
mod cache;
mod error;
mod label;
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
mod writer;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::release::Release;
use shoal_format::superblock::{Label, Signpost};
use shoal_format::witness::{Claim, Fork, Report, RollCall};
use shoal_format::{Incarnation, Term};

pub use added::is_same;
pub use address::{device, devices, is_rbd, of_line};
pub use cache::Caching;
pub use error::{Error, Result};
pub use label::{read_label, read_label_with_format, read_signpost};
pub use meter::Meter;
pub use nbd::device_over;
pub use pins::{Pin, Pins};
#[doc(hidden)]
pub use rbd::a_name_in_each_group;
pub use shoal_format::reservation::{Access, Lead, Progress, Traffic, Written};
pub use volume::Volume;
pub use writer::{Area, BlockWriter, Copies, Packing, Placed, Space, Writes};

/// What the first disk knows of the journal at one moment.
#[derive(Debug, Clone, Copy)]
pub struct Told {
    pub term: Term,
    /// The furthest that it has been [told](Disk::tell) of. It may have forgotten what it was told before this start.
    pub written: Option<Written>,
    pub boot_id: u64,
}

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
    /// outlasts a restore. It is for [`Disk::attend`], [`Disk::why_closed`], claims and labels.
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
#[async_trait]
pub trait Disk: Send + Sync {
    /// Its address, for messages.
    fn name(&self) -> &str;

    fn size(&self) -> u64;

    /// How much of that a new label may take.
    fn size_for_volume(&self) -> u64 {
        self.size()
    }

    /// That of its store, as last heard. `None` if it has no store.
    fn release(&self) -> Option<Release> {
        None
    }

    /// That of its store, as last heard, if it is a machine's.
    fn key(&self) -> Option<KeyId> {
        None
    }

    /// For the leader: has the disk's store refuse these keys, durably. Gives all that it refuses. Anybody may give none.
    async fn revoke(&self, _: &[KeyId]) -> Result<Vec<KeyId>> {
        Ok(Vec::new())
    }

    /// For the leader: tells a further disk's store the address of the first's, which it asks for those after a restart.
    async fn refer_to(&self, _first: &str) -> Result<()> {
        Ok(())
    }

    /// Why every call fails from now on, if that is known.
    fn failure(&self) -> Option<Error> {
        None
    }

    /// Any range of bytes. Space never written reads as zeros, except on a block device that was used before.
    async fn read(&self, offset: u64, len: usize) -> Result<Bytes>;

    /// Whole sectors. Others can read them once this returns, but only a flush makes them durable.
    /// Until a flush *through this handle* returns, the write may be repeated: don't hand its space on.
    async fn write(&self, offset: u64, data: Bytes) -> Result<()>;

    /// The same, of parts that follow one another.
    async fn write_parts(&self, offset: u64, parts: Vec<Bytes>) -> Result<()> {
        self.write(offset, parts.concat().into()).await
    }

    /// Makes durable every write that was started through this handle before the call, even if the
    /// disk has restarted since; and every other client's that the disk has acknowledged and still has.
    async fn flush(&self) -> Result<()>;

    /// Gives whole sectors back to whatever is behind the disk. They then hold anything. Once it
    /// has returned it is never repeated.
    async fn discard(&self, offset: u64, len: u64) -> Result<()>;

    /// The furthest that this process, through any handle, has known the disk to be. A copy of the disk that
    /// [has reached](Disk::has_reached) it has all that this process flushed or fenced before the last
    /// [`Disk::count_flushes`].
    fn progress(&self) -> Progress;

    /// The same for two ways to one disk, and not for a copy. A store draws it at each start, and an image when it is
    /// first led or restored.
    fn history(&self) -> u64 {
        self.progress().boot_id
    }

    /// For the leader: makes the progress reflect what anybody has flushed. A store counts flushes by itself.
    async fn count_flushes(&self) -> Result<()> {
        Ok(())
    }

    /// For the leader, before it acknowledges what it has flushed: fails if the disk has been rolled back under it, and
    /// makes sure that a later rollback is noticed. A store can be rolled back only by a restart, which clients see.
    async fn anchor(&self) -> Result<()> {
        Ok(())
    }

    /// Whether the disk has all that it had at `progress`. If so, [`Disk::progress`] now covers that.
    async fn has_reached(&self, progress: Progress) -> Result<bool>;

    /// The copy that the disk belonged to when it was opened. `None` for the volume itself.
    fn copy(&self) -> Option<Fork> {
        None
    }

    /// For the leader, before it labels a blank disk: marks that as part of the volume or of this copy. A first disk gets its roster.
    async fn enlist(&self, _: &Label, _copy: Option<&Fork>) -> Result<()> {
        Ok(())
    }

    /// For the leader of an upgraded volume: has the end of a disk from an earlier release give away a copy that was cut short.
    async fn mark_end(&self, _: &Label) -> Result<()> {
        Ok(())
    }

    /// Gives a witness's report, if any, and returns the roll call, unless the disk has no roster. After a report it first waits
    /// a moment for the round to change.
    async fn attend(&self, _: Option<Report>) -> Result<Option<RollCall>> {
        Ok(None)
    }

    /// For the first disk, which has this label: why nobody may lead it now, in words for the operator.
    async fn why_closed(&self, _: &Label) -> Result<Option<String>> {
        Ok(self.attend(None).await?.and_then(|call| call.why_closed()))
    }

    /// For the first disk: false while another claim is under way. If not, it holds off others until this handle is dropped.
    async fn take_turn_to_claim(&self) -> Result<bool> {
        Ok(true)
    }

    /// Fails if this disk would refuse `claim`. It changes nothing.
    async fn check_claim(&self, _: &Label, _: &Claim) -> Result<()> {
        Ok(())
    }

    /// Carries out `claim` on the disk with this label, and returns once that is open. Further disks are given it before the first is.
    async fn claim(&self, _: &Label, _: &Claim) -> Result<()> {
        Err(Error::Failed { disk: self.name().into(), why: "it takes no claims".into() })
    }

    /// For the first disk: gives the note in which the last claim said which further disks it took, after replacing
    /// that with `new`, if there is one. It is kept beside the disk, since only a leader may write on that.
    async fn note_of_claim(&self, _new: Option<Note>) -> Result<Option<Note>> {
        Ok(None)
    }

    /// For a further disk that a claim has replaced: nobody may use it until it is restored in turn.
    async fn close(&self) -> Result<()> {
        Ok(())
    }

    /// Waits while the store takes this process's connections, and yet its data doesn't get through, as with a wrong MTU.
    /// Small requests, such as those about the lead, don't show that.
    async fn until_unclogged(&self) {}

    /// `None` if no file system of a known size holds the disk.
    async fn host_room(&self) -> Result<Option<shoal_format::reservation::HostRoom>> {
        Ok(None)
    }

    /// When this process last got a connection back that it had lacked for a second or more.
    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        None
    }

    /// The furthest that this process has heard the journal to reach.
    fn written(&self) -> Option<Written> {
        None
    }

    /// Remembers that, for a store that has restarted and forgotten.
    fn hear(&self, _: Written) {}

    /// The same, and the disk hears of it at once. If a later leader has begun before that place, the disk counts as rolled back.
    async fn tell(&self, written: Written) -> Result<()> {
        self.hear(written);
        Ok(())
    }

    /// As of some moment during the call. `None`, at once, from a disk that can't say.
    async fn told(&self) -> Result<Option<Told>> {
        Ok(None)
    }

    /// For a new leader, before it writes: false if anybody has heard of more of the journal than it has found.
    async fn take_journal(&self, _: Written) -> Result<bool> {
        Ok(true)
    }

    /// `None` if the disk keeps no count.
    async fn traffic(&self) -> Result<Option<Traffic>> {
        Ok(None)
    }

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
    async fn knock(&self) -> Result<()> {
        Ok(())
    }

    /// For the leader: whether any node has knocked since it last asked.
    async fn take_knocks(&self) -> Result<bool> {
        Ok(false)
    }

    /// For the leader: tells standbys not to wait for it.
    async fn resign(&self) -> Result<()>;

    /// For the leader: lets these incarnations in, durably. One that was ever fenced stays out.
    async fn admit(&self, nodes: &[Incarnation]) -> Result<()>;

    /// For the leader: shuts these incarnations out. When it returns, that is durable and none of
    /// their I/O can still land.
    async fn fence(&self, nodes: &[Incarnation]) -> Result<()>;
}
