//! What servers remember of a volume's first disk. That gives any other old one away, so it is enough. `places` has the rules.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use shoal_disk::{Device, Disk, Volume};
use shoal_env::Env;

use super::Seen;
use super::places::{Kinship, Memory, Place, by};

/// Fails if a server with this directory has seen `first` further on. It is served at `address`, or was.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk, address: &str) -> Result<()> {
    let (mut memory, here) = (Memory::of_servers(dir), Place::of(first, address));
    memory.part_copies_of_format_8(first, &here).await?;
    memory.refuse_rollback(first, &here, memory.line(&here)).await
}

/// The pool says so, but earlier builds kept their marks in `dir`.
async fn refuse_replaced_image(dir: &Path, first: &dyn Disk) -> Result<()> {
    let is_marked = dir.join(format!("image-{:016x}-replaced", first.history())).exists();
    ensure!(!is_marked && !first.is_outdated().await?, super::replaced(first, "a server"));
    Ok(())
}

/// The histories that an earlier build has met under the first disk's name, from its files `image-VOLUME-NAME-HISTORY`.
fn histories_met(dir: &Path, volume: &Volume) -> Vec<u64> {
    let prefix = format!("image-{:016x}-{}-", volume.id().0, volume.arbiter().name().replace('/', "_"));
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    Vec::from_iter(
        entries.filter_map(|entry| {
            u64::from_str_radix(entry.file_name().to_str()?.strip_prefix(&prefix)?, 16).ok()
        }),
    )
}

/// As [`refuse_rollback`], and if its store's machine has, for a disk that is being served. `device` is any of the volume's.
pub async fn refuse_served_rollback(
    env: &Env,
    dir: &Path,
    device: &dyn Device,
    volume: &Volume,
) -> Result<()> {
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        return refuse_replaced_image(dir, &**first).await;
    }
    let (mut memory, here) = (Memory::of_servers(dir), Place::of(&**first, first.name()));
    memory.part_copies_of_format_8(&**first, &here).await?;
    memory.judge(env, device, volume, &here).await.map(drop)
}

/// For `shoal up`, whose directory is copied along with its disks. No original relies on the notes there,
/// so where a server couldn't tell a copy from a move, this records a move.
pub async fn settle(env: &Env, dir: &Path, device: &dyn Device, volume: &Volume) -> Result<()> {
    let first = volume.arbiter();
    let (mut memory, here) = (Memory::of_servers(dir), Place::of(&**first, first.name()));
    if memory.places_of(volume.id()).any(|place| place == here) {
        return Ok(());
    }
    let verdict = memory.judge(env, device, volume, &here).await?;
    if let Kinship::Unknown(_) = verdict.kinship {
        memory.enter(volume.id(), &here, &verdict)?;
    }
    Ok(())
}

/// As [`refuse_served_rollback`]. Then it begins a note, except for an image in Ceph, which has a record of its own.
/// `server` is the caller's address, unless that is drawn at each start.
pub async fn recall(
    env: &Env,
    dir: &Path,
    server: Option<&str>,
    device: &dyn Device,
    volume: &Volume,
) -> Result<Option<Arc<Seen>>> {
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        refuse_replaced_image(dir, &**first).await?;
        first.take_name(volume.id(), histories_met(dir, volume)).await?;
        return Ok(None);
    }
    let (mut memory, here) = (Memory::of_servers(dir), Place::of(&**first, first.name()));
    memory.by = server.map(by);
    let marks = memory.part_copies_of_format_8(&**first, &here).await?;
    let verdict = memory.judge(env, device, volume, &here).await?;
    // Either guess would do harm: to the original, or to the notes that give an old disk away.
    if let Kinship::Unknown(former) = &verdict.kinship {
        bail!(
            "can't tell whether {} has this volume or a copy, since the store at its former address, {former}, \
             has other keys; for a copy give a --state-dir of its own, or else stop that store until this server has started",
            first.name()
        );
    }
    let marked = marks.iter().try_for_each(|place| memory.mark(place, "copy", memory.line(place)));
    let file = marked.and_then(|()| memory.enter(volume.id(), &here, &verdict)).map_err(|error| {
        anyhow!("can't keep the server's state in {}: {error}; give another --state-dir", dir.display())
    })?;
    Ok(Some(Seen::new(env, dir, first, file)))
}
