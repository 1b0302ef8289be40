//! Points a signpost at the address under which its disk was named, if the disk is no longer where it leads.
//! That is so after the disk has moved, and in a new copy, whose signposts lead to its original's disks.

use shoal_disk::{Access, Result, Volume, is_same};
use shoal_format::DiskAddr;
use shoal_format::superblock::{self, SIGNPOST_OFFSETS, Signpost};

/// For the leader, before it follows `signpost`. Nodes follow one only after a leader has.
pub async fn redirect(volume: &Volume, signpost: Signpost) -> Result<Signpost> {
    let Some(device) = volume.named(&signpost.label).filter(|device| device.name() != signpost.address)
    else {
        return Ok(signpost);
    };
    let named = volume.open_added(&signpost, Access::Observer).await?;
    if volume.is_removed(signpost.label.index) {
        return Ok(signpost);
    }
    // This server may only have a name of its own for it, which is no use to others.
    if let Some(former) = device.neighbour(&signpost)
        && let Ok(former) = former.open(Access::Observer).await
        && is_same(&*named, &*former).await == Ok(true)
    {
        return Ok(signpost);
    }
    let signpost = Signpost { address: device.name().into(), ..signpost };
    // One copy at a time, so that a crash leaves one whole.
    for offset in SIGNPOST_OFFSETS {
        volume
            .write(DiskAddr::new(signpost.label.index - 1, offset), superblock::seal(&signpost).into())
            .await?;
        volume.flush().await?;
    }
    Ok(signpost)
}
