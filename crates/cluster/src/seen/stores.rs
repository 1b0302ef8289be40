//! What a store's machine remembers of its disk, in `store-DISK`. That is for servers which have no note of their own.
//!
//! A store serves an old disk all the same, since a further disk may lack nothing that its volume needs. It only tells the
//! servers, and leaves the note as it is. A copy that is served while its original has the note gets its own,
//! `store-DISK-ADDRESS-N`. That excuses it only at that address: anywhere else it may be standing in for its original.
//!
//! Accepting a rollback gives a disk a new id. When a leader first writes to it, the volume's other ids that aren't being
//! served get the mark `store-DISK-replaced`: they lack all that follows. An id from before one that was served here is
//! either a backup or the true disk after a rehearsal. The store can't tell which, so it leaves that to the servers.
//!
//! The note can be a second behind, and so pass a disk that the servers then refuse. It must not turn against the true one
//! for that, so it changes only once a leader has written.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use shoal_disk::{Access, Disk, read_label};
use shoal_env::Env;
use shoal_format::VolumeId;
use shoal_store::Store;

use super::{INTERVAL, Note, Seen, claim, has_reached, hold_to, may_be_from_before, read_note, touch};

fn name(disk: &dyn Disk) -> String {
    format!("store-{:016x}", disk.progress().disk)
}

async fn is_latest(dir: &Path, disk: &dyn Disk) -> shoal_disk::Result<bool> {
    let is_replaced = dir.join(format!("{}-replaced", name(disk))).exists();
    Ok(!is_replaced && hold_to(disk, read_note(&dir.join(name(disk))).as_slice()).await?)
}

/// The ids by which this machine knows the volume, with their notes, but for those that are being served.
fn idle_ids(dir: &Path, volume: VolumeId) -> impl Iterator<Item = (String, Note)> {
    std::fs::read_dir(dir).into_iter().flatten().flatten().filter_map(move |entry| {
        let name = entry.file_name().into_string().ok()?;
        u64::from_str_radix(name.strip_prefix("store-")?, 16).ok()?;
        let note = read_note(&entry.path()).filter(|note| note.1.is_some_and(|it| it.volume == volume))?;
        claim(dir, &name).ok()??;
        Some((name, note))
    })
}

/// For a disk that a leader has written to. It does nothing once that has a note.
fn replace_other_ids(dir: &Path, disk: &dyn Disk) {
    let Some(written) = disk.written().filter(|_| read_note(&dir.join(name(disk))).is_none()) else { return };
    for (other, _) in idle_ids(dir, written.volume) {
        let _ = touch(dir, &format!("{other}-replaced")).and_then(|mark| mark.sync_all());
    }
}

/// Whether the disk is new to this machine, which has served a later id of its volume, and seen more of that.
async fn has_later_id(env: &Env, dir: &Path, disk: &dyn Disk) -> bool {
    if read_note(&dir.join(name(disk))).is_some() {
        return false;
    }
    let Ok(Ok(label)) = read_label(disk).await else { return false };
    let notes = idle_ids(dir, label.volume).map(|(_, note)| note);
    let later = notes.filter(|note| may_be_from_before(env, disk.progress().disk, note.0.disk, &[*note]));
    has_reached(disk, &Vec::from_iter(later)).await == Ok(false)
}

/// For a volume's first disk, whose store isn't running.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk) -> Result<()> {
    ensure!(is_latest(dir, first).await?, super::rolled_back(first, "its store's machine"));
    Ok(())
}

/// For a store that has yet to serve anybody, and listens at `address`.
pub async fn recall(env: &Env, dir: &Path, store: &Store, address: &str) -> Result<Option<Arc<Seen>>> {
    let disk = store.device().open(Access::Observer).await?;
    let place = format!("{}-{}", name(&*disk), address.replace('/', "_"));
    let copies = || (1..).map(|number| format!("{place}-{number}"));
    let known = Vec::from_iter(copies().take_while(|copy| dir.join(copy).exists()));
    for copy in &known {
        if let Some(note) = read_note(&dir.join(copy))
            && hold_to(&*disk, &[note]).await?
            && let Some(file) = claim(dir, copy)?
        {
            return Ok(Some(Seen::new(env, dir, &disk, file)));
        }
    }
    let Some(file) = claim(dir, &name(&*disk))? else {
        let unused = copies().filter(|copy| read_note(&dir.join(copy)).is_none());
        let mut free = unused.filter_map(|copy| claim(dir, &copy).transpose());
        return Ok(Some(Seen::new(env, dir, &disk, free.next().expect("no machine has so many copies")?)));
    };
    if !is_latest(dir, &*disk).await? {
        store.set_outdated();
        return Ok(None);
    }
    if has_later_id(env, dir, &*disk).await {
        store.set_has_later_id();
    }
    // The address is the original's now.
    known.iter().for_each(|copy| _ = std::fs::remove_file(dir.join(copy)));
    Ok(Some(Seen::new(env, dir, &disk, file)))
}

/// Nothing else uses its handle, which hears of progress only when it asks.
pub async fn keep_up(seen: Arc<Seen>, store: Store) {
    while !store.has_new_batch() {
        seen.env.sleep(INTERVAL / 4).await;
    }
    let _ = seen.disk.lead().await;
    replace_other_ids(&seen.dir, &*seen.disk);
    let asking = async {
        while seen.disk.lead().await.is_ok() {
            seen.env.sleep(INTERVAL / 4).await;
        }
    };
    futures::join!(asking, seen.clone().keep_up());
}

/// For a store that is stopping.
pub async fn finish(seen: Arc<Seen>, store: &Store) {
    let saving = async {
        if store.has_new_batch() && seen.disk.lead().await.is_ok() {
            replace_other_ids(&seen.dir, &*seen.disk);
            let _ = seen.clone().save().await;
        }
    };
    let _ = seen.env.timeout(INTERVAL, saving).await;
}
