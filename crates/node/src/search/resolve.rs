//! Turns the inode numbers that the index gives into hits.
//!
//! What this node has changed but not committed is [laid over](super::own) the view that [`paths`](super::paths) reads.
//! If that view ends meanwhile, or its pages are reused, the hits so far are kept and the rest are read in a newer one.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::Error::{Lost, Mismatch};
use shoal_env::Mark;
use shoal_format::filter::{Attribute, Column};
use shoal_format::lock::Trail;
use shoal_format::wire::View;
use shoal_format::{Filter, Ino, Malformed};
use tracing::error;

use super::covered::Astray;
use super::found::Found;
use super::meanwhile::Meanwhile;
use super::metered::Metered;
use super::own;
use super::own::{Overlay, Premise};
use super::paths::{Batch, Inodes};
use crate::state::State;
use crate::{Caller, Error, Result};

/// More files than this are read as several batches side by side, so that one is worked on while the
/// others wait for their round trips.
const BATCH: usize = 2048;
/// More would hold up the other searches on its thread.
const AT_ONCE: usize = 4;
/// No more batches are taken once their names take this much.
const MAX_NAME_BYTES: usize = 12 << 20;

/// What only a file's inode, and those above it, can tell.
#[derive(Clone, Copy)]
pub struct Sifter<'a> {
    pub caller: &'a Caller,
    /// The directory that is searched.
    pub top: Ino,
    pub under: Option<Ino>,
    /// To be tried on each file. There is one if there are columns.
    pub trial: Option<&'a Filter>,
    pub paths: bool,
    pub columns: &'a [Column],
    /// Whether a file is a hit once for each of its names.
    pub every_name: bool,
    /// Whether a hit's cells are all its keys. There must be a trial.
    pub every_key: bool,
}

impl<'a> Sifter<'a> {
    /// For the files that the caller may know of, without their paths.
    pub fn new(caller: &'a Caller, top: Ino) -> Self {
        Self {
            caller,
            top,
            under: None,
            trial: None,
            paths: false,
            columns: &[],
            every_name: false,
            every_key: false,
        }
    }

    /// A directory's time isn't all in its inode.
    pub fn needs_times(&self) -> bool {
        self.columns.iter().filter_map(Column::attribute).any(Attribute::is_time)
            || self.trial.is_some_and(|filter| filter.comparisons().any(|it| it.attribute.is_time()))
    }

    /// Whether every file that the index gives is a hit.
    pub fn passes_all(&self) -> bool {
        self.caller.reads_everything
            && self.caller.covered.is_empty()
            && self.top == Ino::ROOT
            && self.under.is_none()
            && self.trial.is_none()
    }

    /// A hit that may be covered is vouched for by its path, even if that isn't wanted.
    pub fn needs_paths(&self) -> bool {
        self.paths || !self.caller.covered.is_empty()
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
        assert!(inos.len() <= BATCH);
        let inodes = match start.overlay {
            _ if start.trails.is_empty() && start.outlines.is_empty() || !self.caller.covered.is_empty() => {
                None
            }
            Overlay::Needless => Some(Inodes::default()),
            Overlay::Possible(standing) => core.with(|state| {
                own::inodes_as_asked(state, (standing, &start.meanwhile), start.view, inos, self)
            })?,
            Overlay::Impossible => None,
        };
        if let Some(inodes) = inodes {
            let mut batch = Batch::new(core, self, inodes);
            let resolving = async {
                batch.follow(start.view, inos, start.trails).await?;
                batch.take_outlines(start.outlines)?;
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

    /// The hits among the first of `inos`, and how many were dealt with. That is at least one.
    pub async fn sift(&self, core: &Metered, inos: &[Ino]) -> Result<(Vec<Found>, usize)> {
        if !self.reads_inodes() {
            return Ok((vec![Found::without_paths(inos)], inos.len()));
        }
        let batches: Vec<_> = inos.chunks(BATCH).map(|inos| vouched(core, inos, self)).collect();
        let mut batches = stream::iter(batches).buffered(AT_ONCE);
        let (mut all, mut sifted, mut bytes) = (Vec::new(), 0, 0);
        // After a batch that ended early, the next would leave a gap.
        while sifted % BATCH == 0 && bytes < MAX_NAME_BYTES {
            let (found, resolved) = match batches.try_next().await {
                Ok(Some(batch)) => batch,
                Ok(None) => break,
                // The hits before that file are given first.
                Err(Error::TooDeep(_) | Error::Retry) if sifted > 0 => break,
                Err(error) => return Err(error),
            };
            (sifted, bytes) = (sifted + resolved, bytes + found.size());
            all.push(found);
        }
        Ok((all, sifted))
    }
}

/// Like [`resolve`], less what is covered.
async fn vouched(core: &Metered, inos: &[Ino], sifter: &Sifter<'_>) -> Result<(Found, usize)> {
    let mut restarts = 0;
    while restarts <= core.settings.search_restarts {
        let (found, resolved) = resolve(core, inos, sifter).await?;
        let (mut found, astray) = sifter.caller.covered.vouch_for(found).await?;
        if sifter.needs_paths() && !sifter.paths {
            found.forget_paths();
        }
        match astray {
            None => return Ok((found, resolved)),
            Some(astray) if astray.hit > inos[0] => {
                return Ok((found, inos.partition_point(|ino| *ino < astray.hit)));
            }
            Some(Astray { cover: Some(_), .. }) => {}
            // Following the way has made any other node commit its change to it. But the change may be ours.
            Some(_) => {
                core.sync().await?;
                restarts += 1;
            }
        }
    }
    Err(Error::Retry)
}

/// The hits that still exist, and that the caller may know of, among the first so many of `inos`.
async fn resolve(core: &Metered, mut inos: &[Ino], sifter: &Sifter<'_>) -> Result<(Found, usize)> {
    let (mut is_committed, mut restarts, mut suspects) = (false, 0, Vec::new());
    while restarts <= core.settings.search_restarts {
        // Taken before the view, so that whatever has left the open set by then is in the view.
        let overlay = if is_committed {
            Some(Default::default())
        } else {
            core.with(|state| overlay(state, core, inos, sifter))?
        };
        let Some((inodes, premise)) = overlay else {
            core.own.commit(core).await?;
            is_committed = true;
            continue;
        };
        let mut batch = Batch::new(core, sifter, inodes);
        let resolved = batch.resolve(inos).await;
        if let Some(premise) = premise
            && (matches!(resolved, Err(Error::Stale)) || !core.with(|state| premise.holds(state)))
        {
            core.own.commit(core).await?;
            is_committed = true;
            continue;
        }
        match resolved {
            Err(Error::Stale) => return Err(Malformed("chain of directories").into()),
            // A page that was reused can come back, equal and at the same address, but only by a change to its shard.
            Err(Error::Disk(Mismatch(ptr))) => {
                let shards = batch.failed_shards();
                let is_unchanged = |earlier: &Vec<_>| shards.iter().all(|shard| earlier.contains(shard));
                if suspects.iter().any(|(suspect, earlier)| *suspect == ptr && is_unchanged(earlier)) {
                    error!("the page at {ptr:?} is damaged; run `shoal check`");
                    batch.report_damage().await?;
                    return Err(Mismatch(ptr).into());
                }
                suspects.push((ptr, shards));
                core.refresh().await?;
            }
            Err(Error::Disk(Lost)) if batch.report_damage().await? => {}
            // They took longer than a view lasts, or too many runs touch them.
            Err(Error::Retry) => inos = &inos[..inos.len().div_ceil(2)],
            done => return done,
        }
        core.env.mark(Mark::SearchRestarted);
        restarts += 1;
    }
    Err(Error::Retry)
}

/// What to lay over the next view, and what must still hold afterwards. `None` if our changes have to be committed.
fn overlay(
    state: &mut State,
    core: &Metered,
    inos: &[Ino],
    sifter: &Sifter,
) -> Result<Option<(Inodes, Option<Premise>)>> {
    Ok(match core.own.overlay(state)? {
        Overlay::Needless => Some(Default::default()),
        Overlay::Possible(standing) => {
            let inodes = own::inodes(&Vec::from_iter(state.items.uncommitted()), inos, sifter)?;
            inodes.map(|inodes| {
                let ours = Vec::from_iter(inos.iter().copied().filter(|ino| inodes.contains_key(ino)));
                (inodes, (!ours.is_empty()).then(|| Premise::new(state, standing, ours)))
            })
        }
        Overlay::Impossible => None,
    })
}

/// What came with the leader's matches.
pub struct HeadStart {
    /// As of just before they were asked for.
    pub overlay: Overlay,
    pub meanwhile: Meanwhile,
    pub view: View,
    pub trails: Vec<Trail>,
    pub outlines: Vec<(Ino, Option<Bytes>)>,
}
