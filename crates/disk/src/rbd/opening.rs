//! Whether a volume's first image may be led, and how one from an earlier release comes to be listed.
//!
//! Those releases kept no line. An image of theirs is listed at once if it is the volume's only sound first image. If there
//! are two, either may be a restore or a rehearsal, so both wait for a claim.

use std::sync::Arc;

use shoal_format::VolumeId;
use shoal_format::witness::{advice_for, old_disk};

use super::{Address, RbdDisk, claim, device, line, marks, renamed, stamp};
use crate::{Access, Disk, Error, Io, Lineage, Result, read_label};

pub(super) async fn why_closed(disk: &RbdDisk, volume: VolumeId) -> Result<Option<String>> {
    let mut why = disk.ask(move |record| claim::why_closed(record, volume)).await?;
    if why.is_some() {
        // Whoever waits would never notice that the latest image was put back.
        let address = disk.name().to_owned();
        disk.ask(move |record| {
            line::is_called(&record.image, &Address::parse(&address)?.image)?
                .then_some(())
                .ok_or_else(renamed)
        })
        .await?;
        if disk
            .ask(move |record| Ok(stamp::judge(record)?.is_ok() && claim::is_unlisted(record, volume)?))
            .await?
        {
            if let Some(rival) = rivals(disk, volume).await?.first().map(|rival| rival.name()) {
                return Ok(Some(stamp::unclaimed(&format!(
                    "an earlier release has also served it as {rival}"
                ))));
            }
            disk.ask(move |record| claim::list(&record.image, volume)).await?;
            why = disk.ask(move |record| claim::why_closed(record, volume)).await?;
        }
    }
    *disk.0.copy.lock() = disk.ask(|record| marks::read(&record.image)).await?.copy;
    Ok(why.map(|why| advice_for(disk.copy().as_ref(), why)))
}

/// For `claim latest` on a new copy, while no line names the image that it must have caught up with.
pub(super) async fn refuse_older_than_rivals(disk: &RbdDisk, volume: VolumeId) -> Result<()> {
    if disk
        .ask(move |record| Ok(!record.entry.has_been_led()? && claim::is_unlisted(record, volume)?))
        .await?
    {
        for rival in rivals(disk, volume).await? {
            if !disk.has_reached(rival.progress()).await? {
                return Err(Error::Volume(old_disk(format_args!("{} is further on", rival.name()))));
            }
        }
    }
    Ok(())
}

/// The other sound first images of the same line.
async fn rivals(disk: &RbdDisk, volume: VolumeId) -> Result<Vec<Arc<dyn Disk>>> {
    let (ours, mut rivals) = (disk.name().to_owned(), Vec::new());
    let others = disk.ask(move |record| {
        let (ours, others) = (Address::parse(&ours)?, line::images_beside(&record.entry.env, &record.image)?);
        Ok(Vec::from_iter(others.iter().map(|(pool, image)| ours.beside(pool, image))))
    });
    for address in others.await? {
        let other = match device(&disk.0.env, &address).open(Access::Observer).await {
            Err(Error::Failed { .. }) => continue,
            opened => opened?,
        };
        let is_first =
            read_label(&*other).await?.is_ok_and(|label| (label.volume, label.index) == (volume, 0));
        if is_first && other.copy() == disk.copy() {
            rivals.push(other);
        }
    }
    Ok(rivals)
}
