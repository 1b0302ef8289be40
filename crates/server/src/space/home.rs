//! Keeps a copy of a volume away from the original's added disks.
//!
//! A copy's signposts lead to those, and nothing on them tells a copy from a volume whose first store has restarted.
//! So the first disk records its [`Home`]. A leader that finds it elsewhere follows no signpost: every added disk must be
//! named, and it points the signposts at those. Nodes follow one only after a leader has, and so need no check.

use std::net::SocketAddr;

use bytes::Bytes;
use futures::future::try_join_all;
use shoal_disk::{Access, Error, Result, Volume};
use shoal_format::DiskAddr;
use shoal_format::limits::SECTOR;
use shoal_format::superblock::{self, HOME_OFFSETS, Home, SIGNPOST_OFFSETS, Signpost};

/// For the leader at `leader`.
pub async fn has_moved(volume: &Volume, leader: &str) -> Result<bool> {
    match read(volume).await?.into_iter().flatten().next() {
        Some(home) if home != present(volume, leader) => Ok(!is_other_name(volume, &home.address).await?),
        Some(_) => Ok(false),
        // Format 7 recorded none, so this may be a copy as well as not.
        None => Ok(true),
    }
}

/// The first disk's address when the signposts were last known to be right.
pub async fn recorded(volume: &Volume) -> Result<Option<String>> {
    Ok(read(volume).await?.into_iter().flatten().next().map(|home| home.address))
}

/// Whether the store at `address` is the first disk's all the same.
async fn is_other_name(volume: &Volume, address: &str) -> Result<bool> {
    let ours = (volume.arbiter().lead().await?, volume.arbiter().history());
    let Some(device) = volume.named(volume.label()).and_then(|first| first.neighbour(address)) else {
        return Ok(false);
    };
    let Ok(disk) = device.open(Access::Observer).await else { return Ok(false) };
    Ok(disk.history() == ours.1
        && disk.lead().await.is_ok_and(|lead| (lead.term, lead.address) == (ours.0.term, ours.0.address)))
}

/// Points `signpost` at the disk that was named, or fails if none was.
pub async fn redirect(volume: &Volume, Signpost { address, label }: Signpost) -> Result<Signpost> {
    let Some(device) = volume.named(&label) else {
        return Err(Error::Volume(format!(
            "the volume's first disk has moved to {}, or is a copy, so the disk that was added at {address} may be \
             another volume's; list this volume's disk {} under `stores` too, or with `shoal up --store`",
            volume.arbiter().name(),
            label.index
        )));
    };
    let signpost = Signpost { address: device.name().into(), label };
    rewrite(
        volume,
        SIGNPOST_OFFSETS.map(|offset| DiskAddr::new(label.index - 1, offset)),
        superblock::seal(&signpost),
    )
    .await?;
    Ok(signpost)
}

/// Records that all the signposts are right for the first disk where it is now.
pub async fn settle(volume: &Volume, leader: &str) -> Result<()> {
    let home = present(volume, leader);
    if read(volume).await?.iter().any(|copy| copy.as_ref() != Some(&home)) {
        rewrite(volume, HOME_OFFSETS.map(DiskAddr), superblock::seal(&home)).await?;
    }
    Ok(())
}

/// A loopback address would be the same on every machine, so it gives way to the leader's own host.
fn present(volume: &Volume, leader: &str) -> Home {
    let name = volume.arbiter().name();
    let is_loopback = |address: &str| {
        address.starts_with("localhost:")
            || address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
    };
    let address = match (leader.rsplit_once(':'), name.rsplit_once(':')) {
        (Some((host, _)), Some((_, port))) if is_loopback(name) && !is_loopback(leader) => {
            format!("{host}:{port}")
        }
        _ => name.into(),
    };
    Home { volume: volume.id(), address }
}

async fn read(volume: &Volume) -> Result<Vec<Option<Home>>> {
    let copies = try_join_all(HOME_OFFSETS.map(|at| volume.read_raw(DiskAddr(at), SECTOR as usize))).await?;
    let open = |sector: &Bytes| superblock::unseal::<Home>(sector).ok().filter(|it| it.volume == volume.id());
    Ok(copies.iter().map(open).collect())
}

/// One copy at a time, so that a crash leaves one whole.
async fn rewrite(volume: &Volume, addrs: [DiskAddr; 2], sector: Vec<u8>) -> Result<()> {
    for addr in addrs {
        volume.write(addr, sector.clone().into()).await?;
        volume.flush().await?;
    }
    Ok(())
}
