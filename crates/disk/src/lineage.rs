//! Whether a disk is the volume's latest, or an old state or a copy of it.

use async_trait::async_trait;
use shoal_format::Term;
use shoal_format::note::Note;
use shoal_format::superblock::Label;
use shoal_format::witness::{Claim, Fork, Report, RollCall};

use crate::{Progress, Result, Written};

/// What the first disk knows of the journal at one moment.
#[derive(Debug, Clone, Copy)]
pub struct Told {
    pub term: Term,
    /// The furthest that it has been [told](Lineage::tell) of. It may have forgotten what it was told before this start.
    pub written: Option<Written>,
    pub boot_id: u64,
}

/// The part of a [`Disk`](crate::Disk) that notices a rollback and takes claims. No method has a default, so a new back end
/// can't leave a safeguard out by mistake.
#[async_trait]
pub trait Lineage: Send + Sync {
    /// The furthest that this process, through any handle, has known the disk to be. A copy of the disk that
    /// [has reached](Lineage::has_reached) it has all that this process flushed or fenced before the last
    /// [`Lineage::count_flushes`].
    fn progress(&self) -> Progress;

    /// The same for two ways to one disk, and not for a copy. A store draws it at each start, and an image when it is
    /// first led or restored.
    fn history(&self) -> u64;

    /// For the leader: makes the progress reflect what anybody has flushed. A store counts flushes by itself.
    async fn count_flushes(&self) -> Result<()>;

    /// For the leader, before it acknowledges what it has flushed: fails if the disk has been rolled back under it, and
    /// makes sure that a later rollback is noticed. A store can be rolled back only by a restart, which clients see.
    async fn anchor(&self) -> Result<()>;

    /// Whether the disk has all that it had at `progress`. If so, [`Lineage::progress`] now covers that.
    async fn has_reached(&self, progress: Progress) -> Result<bool>;

    /// The copy that the disk belonged to when it was opened. `None` for the volume itself.
    fn copy(&self) -> Option<Fork>;

    /// For the leader, before it labels a blank disk: marks that as part of the volume or of this copy. A first disk gets its roster.
    async fn enlist(&self, label: &Label, copy: Option<&Fork>) -> Result<()>;

    /// For the leader of an upgraded volume: has the end of a disk from an earlier release give away a copy that was cut short.
    async fn mark_end(&self, label: &Label) -> Result<()>;

    /// Whether the disk may be a copy, and has no such mark to show that it is whole.
    async fn may_be_cut_short(&self) -> Result<bool>;

    /// Gives a witness's report, if any, and returns the roll call, unless the disk has no roster. After a report it first waits
    /// a moment for the round to change.
    async fn attend(&self, report: Option<Report>) -> Result<Option<RollCall>>;

    /// For the first disk, which has this label: why nobody may lead it now, in words for the operator.
    async fn why_closed(&self, label: &Label) -> Result<Option<String>>;

    /// For the first disk: false while another claim is under way. If not, it holds off others until this handle is dropped.
    async fn take_turn_to_claim(&self) -> Result<bool>;

    /// Fails if this disk would refuse `claim`. It changes nothing.
    async fn check_claim(&self, label: &Label, claim: &Claim) -> Result<()>;

    /// Carries out `claim` on the disk with this label, and returns once that is open. Further disks are given it before the first is.
    async fn claim(&self, label: &Label, claim: &Claim) -> Result<()>;

    /// For the first disk: gives the note in which the last claim said which further disks it took, after replacing
    /// that with `new`, if there is one. It is kept beside the disk, since only a leader may write on that.
    async fn note_of_claim(&self, new: Option<Note>) -> Result<Option<Note>>;

    /// For a further disk that a claim has replaced: nobody may use it until it is restored in turn.
    async fn close(&self) -> Result<()>;

    /// The furthest that this process has heard the journal to reach.
    fn written(&self) -> Option<Written>;

    /// Remembers that, for a store that has restarted and forgotten.
    fn hear(&self, written: Written);

    /// The same, and the disk hears of it at once. If a later leader has begun before that place, the disk counts as rolled back.
    async fn tell(&self, written: Written) -> Result<()>;

    /// As of some moment during the call. `None`, at once, from a disk that can't say.
    async fn told(&self) -> Result<Option<Told>>;

    /// For a new leader, before it writes: false if anybody has heard of more of the journal than it has found.
    async fn take_journal(&self, written: Written) -> Result<bool>;
}
