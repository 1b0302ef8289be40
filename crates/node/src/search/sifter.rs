//! Turns the inode numbers that the index gives into hits.
//!
//! What this node has changed but not committed is laid over the view that [`paths`](super::paths) reads.
//! If that view's pages are reused meanwhile, the batch is read again in a newer one.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::Error::{Lost, Mismatch};
use shoal_env::Mark;
use shoal_format::lock::Trail;
use shoal_format::wire::View;
use shoal_format::{Filter, Ino, Key, Kind, Malformed};
use tracing::error;

use super::found::Found;
use super::metered::Metered;
use super::paths::{Batch, Inodes, Known};
use crate::items::Value;
use crate::state::State;
use crate::{Caller, Error, Result};

/// More files than this are read as several batches side by side, so that one is worked on while the
/// others wait for their round trips.
const BATCH: usize = 2048;
/// More would hold up this node's commits, with which a long search may share its thread.
const AT_ONCE: usize = 4;
/// No more batches are taken once their names take this much.
const MAX_NAME_BYTES: usize = 12 << 20;

/// What only a file's inode, and those above it, can tell.
pub struct Sifter<'a> {
    pub caller: &'a Caller,
    /// The directory that is searched.
    pub top: Ino,
    pub under: Option<Ino>,
    /// To be tried on the tags in the inode.
    pub trial: Option<&'a Filter>,
    pub paths: bool,
}

impl Sifter<'_> {
    /// Whether every file that the index gives is a hit.
    pub fn passes_all(&self) -> bool {
        self.caller.reads_everything
            && self.caller.covered.is_empty()
            && self.top == Ino::ROOT
            && self.under.is_none()
            && self.trial.is_none()
    }

    pub fn reads_inodes(&self) -> bool {
        self.paths || !self.passes_all()
    }

    /// Like [`Sifter::sift`], for the leader's matches. If the head start is of no use, it begins again without.
    pub async fn sift_from(
        &self,
        start: HeadStart,
        core: &Metered,
        inos: &[Ino],
    ) -> Result<(Vec<Found>, usize)> {
        assert!(self.trial.is_none() && inos.len() <= BATCH);
        if !start.trails.is_empty() {
            let mut batch = Batch::new(core, self, patch(|ino| start.own.0.get(&ino), inos, self)?);
            let resolving = async {
                batch.follow(start.view, inos, start.trails).await?;
                batch.resolve(inos).await
            };
            match resolving.await {
                // The slow way knows how to tell reuse from damage, and has the leader look into damage.
                Err(Error::Stale | Error::Retry | Error::Disk(Mismatch(_) | Lost)) => {
                    core.env.mark(Mark::SearchRestarted)
                }
                done => return done.map(|(found, resolved)| (vec![found], resolved)),
            }
        }
        self.sift(core, inos).await
    }

    /// The hits among the first of `inos`, and how many were dealt with: all, unless the tree is very deep.
    pub async fn sift(&self, core: &Metered, inos: &[Ino]) -> Result<(Vec<Found>, usize)> {
        if !self.reads_inodes() {
            return Ok((vec![Found::without_paths(inos)], inos.len()));
        }
        let batches: Vec<_> = inos.chunks(BATCH).map(|inos| resolve(core, inos, self)).collect();
        let mut batches = stream::iter(batches).buffered(AT_ONCE);
        let (mut all, mut sifted, mut bytes) = (Vec::new(), 0, 0);
        // After a batch that ended early, the next would leave a gap.
        while sifted % BATCH == 0 && bytes < MAX_NAME_BYTES {
            let (found, resolved) = match batches.try_next().await {
                Ok(Some(batch)) => batch,
                Ok(None) => break,
                // The hits before that file are given first.
                Err(Error::TooDeep(_)) if sifted > 0 => break,
                Err(error) => return Err(error),
            };
            (sifted, bytes) = (sifted + resolved, bytes + found.size());
            all.push(found);
        }
        Ok((all, sifted))
    }
}

/// The hits that still exist, and that the caller may know of, among the first so many of `inos`.
async fn resolve(core: &Metered, inos: &[Ino], sifter: &Sifter<'_>) -> Result<(Found, usize)> {
    let mut patching = true;
    let mut suspects = Vec::new();
    for _ in 0..=core.settings.search_restarts {
        // Taken before the view, so that whatever has left the open set by then is in the view.
        let patched = if patching { core.with(|state| uncommitted(state, inos, sifter)) } else { Ok(None) }?;
        // Attributes that have spilled are not in the patch.
        let has_spilled = |inodes: &Inodes| {
            inos.iter().any(|ino| inodes.get(ino).into_iter().flatten().any(Known::has_spilled))
        };
        let patched = patched.filter(|inodes| sifter.trial.is_none() || !has_spilled(inodes));
        if patched.is_none() {
            core.sync().await?;
        }
        let is_patched = patched.as_ref().is_some_and(|inodes| !inodes.is_empty());
        let mut batch = Batch::new(core, sifter, patched.unwrap_or_default());
        match batch.resolve(inos).await {
            // A directory that our patch leads to is no longer in the view.
            Err(Error::Stale) if is_patched => patching = false,
            Err(Error::Stale) => return Err(Malformed("chain of directories").into()),
            // A page that was reused is in no later view.
            Err(Error::Disk(Mismatch(ptr))) => {
                if suspects.contains(&ptr) {
                    error!("the page at {ptr:?} is damaged; run `shoal check`");
                    batch.report_damage().await?;
                    return Err(Mismatch(ptr).into());
                }
                suspects.push(ptr);
                core.refresh().await?;
            }
            Err(Error::Disk(Lost)) if batch.report_damage().await? => {}
            Err(Error::Retry) => {}
            done => return done,
        }
        core.env.mark(Mark::SearchRestarted);
    }
    Err(Error::Retry)
}

/// The uncommitted inodes among `inos` and above them. `None` if our changes go beyond that.
///
/// Short of moving a directory, nothing that we do changes the path of a file whose own inode we
/// haven't changed.
fn uncommitted(state: &State, inos: &[Ino], sifter: &Sifter) -> Result<Option<Inodes>> {
    state.check_alive()?;
    if state.items.uncommitted().any(|changes| changes.reshapes) {
        return Ok(None);
    }
    patch(|ino| state.items.changed(&Key::inode(ino)), inos, sifter).map(Some)
}

fn patch<'a>(
    changed: impl Fn(Ino) -> Option<&'a Option<Value>>,
    inos: &[Ino],
    sifter: &Sifter,
) -> Result<Inodes> {
    let mut inodes = Inodes::default();
    for mut ino in inos.iter().copied() {
        while !inodes.contains_key(&ino)
            && let Some(value) = changed(ino)
        {
            let inode = Known::decode(value.as_deref(), sifter.caller, sifter.trial.is_some())?;
            let parent = inode.as_ref().map_or(ino, |inode| inode.parent);
            inodes.insert(std::mem::replace(&mut ino, parent), inode);
        }
    }
    Ok(inodes)
}

/// All the inodes that we had changed but not committed, before the leader was asked for matches and a view.
/// Afterwards would be too late: a commit in between would be neither here nor in the view.
#[derive(Default)]
pub struct OwnInodes(HashMap<Ino, Option<Value>, FixedState>);

impl OwnInodes {
    pub async fn take(core: &Metered) -> Result<Self> {
        let own = core.with(|state| {
            let sets = || state.items.uncommitted();
            let inodes = sets().flat_map(|changes| &changes.items).filter(|(key, _)| key.kind == Kind::Inode);
            let inodes = inodes.map(|(key, changed)| (key.ino, changed.value.clone()));
            (!sets().any(|changes| changes.reshapes)).then(|| Vec::from_iter(inodes))
        });
        match own {
            Some(oldest_first) => Ok(Self(oldest_first.into_iter().collect())),
            None => core.sync().await.map(|()| Self::default()),
        }
    }
}

/// What came with the leader's matches.
pub struct HeadStart {
    pub own: OwnInodes,
    pub view: View,
    pub trails: Vec<Trail>,
}
