//! How using a disk, or the volume on it, can fail.

use shoal_env::{Env, Mark};
use shoal_format::features::{Outdated, UnknownFeature};
use shoal_format::journal::JournalPos;
use shoal_format::record::Refusal;
use shoal_format::superblock::Unreadable;
use shoal_format::witness::{Fork, advice_for};
use shoal_format::{Malformed, Ptr};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("can't reach the store at {disk}: {why}; check the address, and that it is running")]
    Unreachable { disk: String, why: String },
    /// This incarnation or term may do no more I/O.
    #[error("fenced at the disk")]
    Fenced,
    /// The disk answered with an error, or has lost writes that it had flushed.
    #[error("disk {disk} failed: {why}")]
    Failed { disk: String, why: String },
    /// One read failed. The disk goes on working, and a write may heal the sector.
    #[error("disk {disk} can't read {len} bytes at {offset}")]
    BadSector { disk: String, offset: u64, len: u64 },
    #[error("can't use disk {disk}: {why}")]
    Unreadable { disk: String, why: Unreadable },
    /// The block was reused, or is damaged. If a newer view still has the pointer, it is damaged.
    #[error("the block at {0:?} doesn't match its checksum")]
    Mismatch(Ptr),
    /// The checksum holds, but the contents make no sense.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The volume can't be used as it is. The text says why, and what to do.
    #[error("{0}")]
    Volume(String),
    #[error(transparent)]
    UnknownFeature(#[from] UnknownFeature),
    #[error(transparent)]
    Outdated(#[from] Outdated),
    /// Somebody has heard of more of the journal than the disks have. They belong to this copy, if to any.
    #[error(
        "the journal batch at {} was acknowledged, and no trace of it is left; restore the volume's disks, \
         or give up the last syncs: {}", .0.0, advice_for(.1.as_ref(), "shoal claim restore".into())
    )]
    CutShort(JournalPos, Option<Fork>),
    /// A witness's own fault, which says nothing of the disk.
    #[error("{0}")]
    Notes(String),
    #[error("this part of the volume is damaged; `shoal status` says more")]
    Lost,
    #[error("the volume is full")]
    NoSpace,
}

impl Error {
    /// Counts it too. Readers take such a sector for zeros, so only the count tells this from lasting damage.
    pub(crate) fn bad_sector(env: &Env, disk: &str, offset: u64, len: u64) -> Self {
        env.mark(Mark::ReadError);
        Self::BadSector { disk: disk.into(), offset, len }
    }
}

/// For the server's own records. One is refused only if something is wrong with the volume.
impl From<Refusal> for Error {
    fn from(Refusal(why): Refusal) -> Self {
        Self::Volume(why)
    }
}
