//! Reads what a disk says of itself and of the next disk. Each is kept twice, and either copy will do.

use shoal_format::limits::SECTOR;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label, SIGNPOST_OFFSETS, Signpost, Unreadable};

use crate::{Disk, Error, Result};

/// A disk's label, from either copy.
pub async fn read_label(disk: &dyn Disk) -> Result<Result<Label, Unreadable>> {
    Ok(read_label_with_format(disk).await?.map(|(label, _)| label))
}

pub(crate) async fn require_label(disk: &dyn Disk) -> Result<Label> {
    read_label(disk).await?.map_err(|why| Error::Unreadable { disk: disk.name().to_owned(), why })
}

/// As [`read_label`], with the version of the format that it was written in.
pub async fn read_label_with_format(disk: &dyn Disk) -> Result<Result<(Label, u32), Unreadable>> {
    let mut verdict = Unreadable::Foreign;
    for offset in LABEL_OFFSETS.into_iter().filter(|offset| offset + SECTOR <= disk.size()) {
        let label = match disk.read(offset, SECTOR as usize).await {
            // Not foreign, or `mkfs` would take the disk for blank.
            Err(Error::BadSector { .. }) => Err(Unreadable::Damaged),
            sector => sector.map(|it| {
                Ok((superblock::unseal::<Label>(&it)?, superblock::version_of(&it).unwrap_or(0)))
            })?,
        };
        match label {
            Ok(found) if found.0.is_sane() => return Ok(Ok(found)),
            Ok(_) => verdict = verdict.max(Unreadable::Damaged),
            Err(why) => verdict = verdict.max(why),
        }
    }
    Ok(Err(verdict))
}

/// From either copy on the disk with this `label`.
pub async fn read_signpost(disk: &dyn Disk, label: &Label) -> Result<Option<Signpost>> {
    for offset in SIGNPOST_OFFSETS {
        let signpost = match disk.read(offset, SECTOR as usize).await {
            Err(Error::BadSector { .. }) => continue,
            sector => superblock::unseal::<Signpost>(&sector?).ok(),
        };
        if let Some(signpost) = signpost.filter(|signpost| signpost.label.follows(label)) {
            return Ok(Some(signpost));
        }
    }
    Ok(None)
}
