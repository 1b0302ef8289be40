//! What a mount's machine remembers of a volume's first disk. That is for when the store and all the servers have lost
//! their notes. It judges as they do, by `places`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use shoal_disk::{Access, Device, Lead, Volume};
use shoal_env::Env;
use shoal_node::Node;

use super::places::{Kinship, Memory, Place, Role, by};
use super::{INTERVAL, PATIENCE, Seen, touch};

/// A user has none unless it is given, since a home directory may itself be on a mount. `/dev/null` stands for none.
pub fn state_dir(given: Option<PathBuf>) -> Option<PathBuf> {
    let default = || super::default_state_dir("mount").filter(|_| nix::unistd::geteuid().is_root());
    given.or_else(default).filter(|dir| dir != Path::new("/dev/null"))
}

/// Fails if a mount on this machine has seen the first disk further on. Otherwise it runs `join`, and begins a note if it can.
/// Until then it changes nothing: a disk that the servers refuse must not turn this machine against the true one.
pub async fn recall<T>(
    env: &Env,
    dir: Option<&Path>,
    devices: &[Arc<dyn Device>],
    join: impl Future<Output = Result<T>>,
) -> Result<(T, Option<Arc<Seen>>)> {
    let Some(dir) = dir else { return Ok((join.await?, None)) };
    let volume = Volume::open(devices, Access::Observer, 0).await?;
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        drop(volume);
        return Ok((join.await?, None));
    }
    let (mut memory, here) = (Memory::of_mounts(dir, &volume), Place::of(&**first, first.name()));
    memory.forget_rehearsal(env, volume.id(), &here);
    let mut verdict = memory.judge(env, &*devices[0], &volume, &here).await.map_err(|refusal| {
        if refusal.is::<shoal_disk::Error>() {
            return refusal;
        }
        let ids = BTreeSet::from_iter(memory.places_of(volume.id()).map(|place| place.disk));
        let notes =
            ids.iter().map(|id| dir.join(Role::Mount.file(&format!("{id:016x}-*"))).display().to_string());
        let notes = Vec::from_iter(notes).join(" ");
        anyhow!("{refusal}; if what this machine mounted was only a copy, delete its notes instead: {notes}")
    })?;

    let joined = join.await?;
    // Only now is it known who leads, which may show that what seemed a copy has moved.
    memory.by = first.lead().await.ok().and_then(|lead| lead.address).as_deref().map(by);
    if verdict.kinship == Kinship::Copy {
        verdict = memory.judge(env, &*devices[0], &volume, &here).await.unwrap_or(verdict);
    }
    match memory.enter(volume.id(), &here, &verdict) {
        Ok(file) => {
            let seen = Seen::new(env, dir, first, file);
            seen.clone().note().await;
            Ok((joined, Some(seen)))
        }
        Err(error) => {
            tracing::warn!(%error, "can't keep a note of the disk, so a rollback may go unnoticed; give --state-dir");
            Ok((joined, None))
        }
    }
}

/// Records it if the node has changed files since that was last recorded.
async fn note_changes(seen: &Seen, node: &Node) {
    let commits = node.commits();
    if seen.commits.load(Relaxed) >= commits {
        return;
    }
    let name = Role::Mount.file(&Place::of(&*seen.disk, seen.disk.name()).file("changed"));
    let (dir, now) = (seen.dir.clone(), SystemTime::now());
    let write = move || {
        let mark = touch(&dir, &name)?;
        mark.set_modified(now).map(|()| _ = mark.sync_all())
    };
    if seen.env.blocking(write).await.is_ok() {
        seen.commits.fetch_max(commits, Relaxed);
    }
}

/// For a node that has joined. It may never flush the first disk itself, so it asks for the progress when the journal has grown.
/// It also notes each server that leads, and the node's own changes.
pub async fn keep_up(seen: Arc<Seen>, node: Node) {
    let asking = async {
        let (mut asked, mut leader) = (None, None);
        loop {
            let written = seen.disk.written();
            if std::mem::replace(&mut asked, written) != written
                && let Ok(Lead { address: Some(server), .. }) = seen.disk.lead().await
                && leader.replace(server.clone()).as_ref() != Some(&server)
            {
                let name = Role::Mount.file(&Place::of(&*seen.disk, seen.disk.name()).file(by(&server)));
                let dir = seen.dir.clone();
                seen.env.spawn_blocking(Box::new(move || _ = touch(&dir, &name)));
            }
            seen.env.sleep(INTERVAL).await;
        }
    };
    let watching = async {
        loop {
            note_changes(&seen, &node).await;
            seen.env.sleep(INTERVAL).await;
        }
    };
    futures::future::join3(asking, watching, seen.clone().keep_up()).await;
}

/// For a node that has left.
pub async fn finish(seen: Arc<Seen>, node: &Node) {
    let _ = seen.env.timeout(PATIENCE, note_changes(&seen, node)).await;
    let _ = seen.env.timeout(PATIENCE, seen.disk.lead()).await;
    seen.note().await;
}
