//! Moves a mount along with the file that it covers, when another node has renamed that file.
//!
//! `d_splice_alias` moves a directory that is found under a new name, but gives a file a second dentry, which nothing covers. Only
//! `vfs_rename` moves a file's dentry. So we *replay* the rename through our own mount, and answer its requests without changing anything.
//!
//! Linux tells us of no mount, and a rename must not wait for nodes that have none. So the renamer does nothing. We find out from the first
//! lookup of either name (`file_names`), and only then read the machine's tables of mounts. If the file is covered, that lookup can't be
//! answered: the new name would bare the file, and the old one unmount its cover. Nor can it wait, since its caller may have the
//! directory locked. It gets `ESTALE` for the new name, which the kernel tries again, and `EINTR` for the old (`late_moves`).
//!
//! The trial is `mount-on-a-renamed-file`. A notification that moves a dentry would let the replay be deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use shoal_env::{Instant, Lane};
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Result};

use super::file_names::FileNames;
use super::local_barrier::LONGEST;
use super::mirror::Place;
use super::move_blockers::Work;
use super::submounts::Namespaces;
use crate::ops::Mounted;
use crate::reentry;
use crate::reentry::open_inode::{Target, Trail};

/// Lookups wait for the tables to be read for one part in so many of the time, but for a [`BURST`]. In between they go by the last reading.
const SHARE: u32 = 500;
const BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct CoveredFiles {
    pub names: FileNames,
    survey: futures::lock::Mutex<Survey>,
    /// The files that have a replay coming, or under way.
    planned: Mutex<BTreeSet<Ino>>,
    /// By our thread that makes each, which alone takes it out. Otherwise its `RENAME` would be taken for a real one.
    replays: Mutex<BTreeMap<u32, Replay>>,
    /// Where replays have put files. The tables of mounts show that only once the replaying thread has run.
    replayed: Mutex<BTreeMap<Ino, Place>>,
}

#[derive(Default)]
struct Survey {
    /// Each with the name that the kernel has for it.
    covered: BTreeMap<Ino, Place>,
    began: Instant,
    /// When the surveys so far will have had no more than their share.
    paid_off: Instant,
}

#[derive(Clone)]
struct Replay {
    file: Ino,
    from: Place,
    to: Place,
    /// The covered file that the kernel has under the new name, and so exchanges with this one.
    in_the_way: Option<Ino>,
}

impl CoveredFiles {
    fn replay_by(&self, thread: u32) -> Option<Replay> {
        self.replays.lock().get(&thread).cloned()
    }

    fn is_due(&self, replay: &Replay) -> bool {
        self.names.file_at((replay.from.0, &replay.from.1)) == Some(replay.file)
    }

    /// True if this `RENAME` is a replay's, which needs only an answer.
    pub fn take_replay(&self, thread: u32) -> bool {
        let Some(Replay { file, from, to, in_the_way }) = self.replay_by(thread) else { return false };
        let replayed = &mut *self.replayed.lock();
        self.names.renamed((from.0, &from.1), (to.0, &to.1), in_the_way.is_some());
        replayed.insert(file, to);
        replayed.extend(in_the_way.map(|other| (other, from)));
        true
    }

    /// The name to which a replay has moved this file, if the kernel still has it there.
    fn replayed_name(&self, file: Ino) -> Option<Place> {
        let replayed = self.replayed.lock();
        replayed.get(&file).filter(|(dir, name)| self.names.file_at((*dir, name)) == Some(file)).cloned()
    }

    pub fn forget(&self, inos: &[Ino]) {
        self.names.forget(inos);
        let replayed = &mut *self.replayed.lock();
        inos.iter().for_each(|ino| _ = replayed.remove(ino));
    }
}

impl Mounted {
    /// The answer to a lookup by a replay, for which the rename has yet to be made.
    pub(crate) async fn look_up_for_replay(
        &self,
        thread: u32,
        (dir, name): (Ino, &[u8]),
    ) -> Option<Result<Attr>> {
        let (replay, place) = (self.covered_files.replay_by(thread)?, (dir, name.to_vec()));
        let is_blocked = match self.covered_files.names.file_at((replay.to.0, &replay.to.1)) {
            there if there == replay.in_the_way => false,
            Some(other) if replay.in_the_way.is_none() => {
                Box::pin(self.names_of_covered(other)).await != Ok(None)
            }
            _ => true,
        };
        // Our own kernel was renaming it and had the lock first, or files have moved again since this was planned.
        if is_blocked || !self.covered_files.is_due(&replay) {
            return Some(Err(Error::Interrupted));
        }
        let names = [(replay.from, Some(replay.file)), (replay.to, replay.in_the_way)];
        Some(match names.into_iter().find(|(name, _)| *name == place)?.1 {
            Some(file) => Box::pin(self.node.find(file)).await.map_err(|_| Error::Interrupted),
            None => Err(Error::NotFound),
        })
    }

    /// Comes before a lookup is answered with what it has `found`. It must get the error instead.
    pub(crate) async fn keep_covers(&self, place @ (dir, name): &Place, found: Option<&Attr>) -> Result<()> {
        let (names, name) = (&self.covered_files.names, (*dir, &name[..]));
        let found = found.filter(|found| found.file_type != FileType::Directory);
        // Nothing says which of several names a former one has become.
        let only_here = found.filter(|found| found.nlink == 1).map(|found| found.ino);
        while let Some([left, arrived]) = names.changes(name, found.map(|found| found.ino)) {
            if let Some(file) = left
                && Box::pin(self.is_cover_moving(file)).await?
            {
                return Err(Error::Interrupted);
            }
            if let Some(file) = arrived.and(only_here)
                && Box::pin(self.is_cover_moving(file)).await?
            {
                // If it has come back, the kernel may be asking about the very dentry that has been moved.
                return Err(if self.late_moves.is_protected(place) {
                    Error::Interrupted
                } else {
                    Error::Stale
                });
            }
            // A replay may have put a covered file there meanwhile.
            if names.replace(name, left, only_here) {
                break;
            }
        }
        Ok(())
    }

    /// Whether a file that was found to have moved is covered. If so, a replay is started, unless it has come back or has one already.
    async fn is_cover_moving(&self, file: Ino) -> Result<bool> {
        let Some(names) = self.names_of_covered(file).await? else { return Ok(false) };
        if let Some(mounted) = self.revoker.mounted.get().and_then(Weak::upgrade)
            && let Some((replay, protection)) = self.plan_replay(file, names)
        {
            self.node.env().detach(Lane::Prompt, mounted.replay_in_order(replay, protection));
        }
        Ok(true)
    }

    /// If the file is covered, and has one name: the name that the kernel has for it, and the true one.
    async fn names_of_covered(&self, file: Ino) -> Result<Option<[Place; 2]>> {
        let Some(from) = self.covered_name(file).await else { return Ok(None) };
        match self.node.only_name(file).await {
            Ok(to) => Ok(to.map(|to| [from, to])),
            Err(Error::NotFound | Error::Stale) => Ok(None),
            // After any other error the kernel would drop the name.
            Err(_) => Err(Error::Interrupted),
        }
    }

    /// Also protects the old name. `None` if no replay is needed, or there is one already.
    fn plan_replay(&self, file: Ino, [from, to]: [Place; 2]) -> Option<(Replay, u64)> {
        let replay = Replay { file, from, to, in_the_way: None };
        let is_needed = replay.from != replay.to && self.covered_files.is_due(&replay);
        (is_needed && self.covered_files.planned.lock().insert(file)).then(|| {
            let protection = self.protect(vec![(replay.from.clone(), file)], Some(replay.to.0));
            (replay, protection)
        })
    }

    /// The kernel may still have another covered file under the new name, as when logs are rotated or two files exchanged. A rename
    /// would unmount that one's cover. So the two are exchanged, and it moves on from the first one's old name.
    async fn replay_in_order(self: Arc<Self>, first: Replay, protection: u64) {
        let (from, mut seen) = (first.from.clone(), BTreeSet::from([first.file]));
        let mut chain = vec![(first, protection)];
        while let (Replay { to, .. }, _) = &chain[chain.len() - 1]
            && let Some(next) = self.covered_files.names.file_at((to.0, &to.1)).filter(|it| seen.insert(*it))
            && let Ok(Some(names)) = self.names_of_covered(next).await
            && let Some(planned) = self.plan_replay(next, names)
        {
            chain.push(planned);
        }
        for (at, (planned @ Replay { file, .. }, _)) in chain.iter().enumerate() {
            let in_the_way = chain.get(at + 1).map(|(next, _)| next.file);
            let replay = Replay { from: from.clone(), in_the_way, ..planned.clone() };
            let outcome = if replay.to == from { Some(Ok(())) } else { self.replay(replay.clone()).await };
            self.covered_files.planned.lock().remove(file);
            if !matches!(outcome, Some(Ok(()) | Err(Errno::INTR))) && self.covered_files.is_due(&replay) {
                tracing::warn!(%file, ?outcome, "another node has renamed a file, and the mount that covered it couldn't be moved along");
                self.covered_files.forget(&[*file]);
            }
        }
        for (_, protection) in chain {
            self.end_protection(protection).await;
        }
    }

    async fn replay(self: &Arc<Self>, replay: Replay) -> Option<Result<(), Errno>> {
        let (env, mounted) = (self.node.env(), self.clone());
        let _following = self.moves.begin(Work::Following(env.now()));
        let (open_old, open_new) =
            (self.way_to_parent(replay.from.0).await?, self.way_to_parent(replay.to.0).await?);
        let how = if replay.in_the_way.is_some() { RenameFlags::EXCHANGE } else { RenameFlags::empty() };
        let rename = move || {
            let (old_dir, new_dir) = (open_old()?, open_new()?);
            let thread = nix::unistd::gettid().as_raw() as u32;
            mounted.covered_files.replays.lock().insert(thread, replay.clone());
            let rename = || renameat_with(&old_dir, &replay.from.1, &new_dir, &replay.to.1, how);
            let outcome = match rename() {
                Err(Errno::BUSY) => leave_all_mounts().and_then(|()| rename()),
                outcome => outcome,
            };
            mounted.covered_files.replays.lock().remove(&thread);
            Some(outcome)
        };
        env.blocking(|| reentry::call(rename)).await?
    }

    async fn way_to_parent(&self, dir: Ino) -> Option<impl FnOnce() -> Option<std::os::fd::OwnedFd> + use<>> {
        let trail =
            Trail::from_iter(self.node.trail(dir).await.ok()?.into_iter().map(|it| (it.parent, it.name)));
        let target = Target { ino: dir, entrance: self.revoker.entrance.clone(), thread: 0 };
        Some(move || target.by_any_way(Some(&trail)))
    }

    /// The name that the kernel has for this file, if something is mounted on it.
    async fn covered_name(&self, file: Ino) -> Option<Place> {
        let (env, names) = (self.node.env(), &self.covered_files.names);
        if let Some(name) = self.covered_files.replayed_name(file) {
            return Some(name);
        }
        let asked = env.now();
        let survey = &mut *self.covered_files.survey.lock().await;
        let has_moved = |(dir, name): &Place| names.file_at((*dir, name)) != Some(file);
        let may_renew = survey.paid_off - env.now() < BURST * SHARE;
        if survey.began < asked && may_renew || survey.covered.get(&file).is_some_and(has_moved) {
            let began = env.now();
            if let Ok(ways) = env.timeout(LONGEST, self.ways_to_submounts(Namespaces::All)).await {
                survey.covered = ways.iter().filter_map(|way| self.file_at_end_of(way)).collect();
            }
            // One that is starved must not put the next off for long.
            let cost = BURST.min(env.now() - began) * SHARE;
            (survey.began, survey.paid_off) = (began, survey.paid_off.max(began) + cost);
        }
        self.covered_files.replayed_name(file).or_else(|| survey.covered.get(&file).cloned())
    }

    fn file_at_end_of(&self, way: &Path) -> Option<(Ino, Place)> {
        let step = |dir, name: &std::ffi::OsStr| self.known.directory_at(&(dir, name.as_bytes().to_vec()));
        let (dir, name) = (way.parent()?.iter().try_fold(Ino::ROOT, step)?, way.file_name()?.as_bytes());
        Some((self.covered_files.names.file_at((dir, name))?, (dir, name.to_vec())))
    }
}

/// The kernel refuses to rename what is a mount point in the caller's own namespace. Only within a [`reentry::call`].
fn leave_all_mounts() -> Result<(), Errno> {
    // SAFETY: this gives the thread a root and a mount namespace of its own, and touches no descriptor.
    unsafe { unshare_unsafe(UnshareFlags::FS | UnshareFlags::NEWNS) }?;
    // Or the unmounting would reach the namespace that we have left.
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    unmount("/", UnmountFlags::DETACH)
}
