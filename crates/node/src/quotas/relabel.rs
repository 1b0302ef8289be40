//! Brings a directory's children into its tree, after it has been moved, or has gained or lost a quota.
//!
//! The directory is marked until one pass through its names has ended. Whatever enters it meanwhile is labelled as it does,
//! so the pass can miss nothing. Each subdirectory is marked in turn. The marks are in the totals, and so the leader can hand a
//! dead node's to another.

use std::sync::Arc;

use futures::future::join_all;
use shoal_env::{Instant, Lane, Mark};
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::quota::Relabelling;
use shoal_format::totals::{Answer, Request};
use shoal_format::{Ino, Key, Kind};
use tracing::warn;

use super::Liability;
use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn, Urgency};
use crate::{Error, Result};

/// Subdirectories go first, so these also bound the marks at each level.
const NAMES_AT_ONCE: usize = 512;
const PASSES_AT_ONCE: usize = 16;
const LEASES_BETWEEN_TRIES: u32 = 4;

#[derive(Default)]
pub struct Relabeller {
    /// The next is last.
    passes: Vec<Pass>,
    is_running: bool,
    last_serial: u64,
    next_offer: Instant,
    /// The latest.
    pub(super) failure: Option<Error>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Depth {
    OwnTree,
    /// A move changes which trees nest, and so which one a file with several names counts towards.
    InnerTrees,
}

#[derive(Clone)]
struct Pass {
    depth: Depth,
    /// The next name.
    from: Key,
    /// The directory's, once the pass has begun.
    mark: Option<Relabelling>,
    /// Damage has kept it from some child.
    is_spoilt: bool,
}

impl Pass {
    fn through(dir: Ino, depth: Depth) -> Self {
        Self { depth, from: Key::first(dir, Kind::Entry), mark: None, is_spoilt: false }
    }

    /// Unless it has gone, or has been marked anew.
    fn directory(&self, txn: &mut Txn, intent: Intent) -> Step<Option<File>> {
        let who = txn.state.life().who;
        let is_ours = |mark: Relabelling| mark.by == who && self.mark.is_none_or(|ours| ours == mark);
        let dir = File::find(txn, self.from.ino, intent)?;
        Ok(dir.filter(|dir| dir.nlink > 0 && dir.label.relabelling.is_some_and(is_ours)))
    }

    fn relabel(&self, txn: &mut Txn, child: Ino) -> Step<()> {
        let Some(dir) = self.directory(txn, Intent::Pass)? else { return Ok(()) };
        let file = File::find(txn, child, Intent::Write)?;
        let is_due = |file: &File| {
            !file.is_wholly_in(dir.label.tree) || file.is_dir() && self.depth == Depth::InnerTrees
        };
        let Some(mut file) = file.filter(|file| file.nlink > 0 && is_due(file)) else {
            return Ok(());
        };
        let links = Key::link(child, dir.ino, b"")..Key::link(child, dir.ino.next(), b"");
        if file.parent != dir.ino && txn.scan(&links, 1)?.is_empty() {
            return Ok(());
        }
        txn.liability = Liability::None;
        file.follow(txn, &dir, Some(dir.ino), self.depth)?;
        file.check_growth(txn)?;
        file.store(txn)?;
        txn.afterwards(State::expect_scattered, child);
        Ok(())
    }
}

impl Relabeller {
    pub(super) fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }
}

impl State {
    pub(super) fn relabel_soon(&mut self, dir: Ino, depth: Depth) {
        self.add_pass(Pass::through(dir, depth));
    }

    fn add_pass(&mut self, pass: Pass) {
        self.relabeller.passes.push(pass);
        if let Some(core) =
            self.core.upgrade().filter(|_| !self.relabeller.is_running && self.ending.is_none())
        {
            self.relabeller.is_running = true;
            self.env.detach(Lane::Bulk, core.relabel());
        }
    }

    /// Now and then, asks for the directories that a lost node has left marked.
    pub(super) fn offer_to_relabel(&mut self) {
        let is_due = !self.relabeller.is_running && self.env.now() >= self.relabeller.next_offer;
        if let Some(core) = self.core.upgrade().filter(|_| is_due) {
            self.relabeller.next_offer = self.env.now() + self.lease() / 4;
            self.env.detach(Lane::Bulk, async move { drop(core.adopt_marks().await) });
        }
    }
}

impl Core {
    async fn adopt_marks(&self) -> Result<()> {
        let Answer::Abandoned(dirs) = self.ask_about_totals(Request::Abandoned).await? else {
            return Err(Error::unexpected());
        };
        for (dir, lost) in dirs {
            let adopting = self.transact_as(Urgency::Guess, Effect::Tidies, |txn| {
                let dir = File::find(txn, dir, Intent::Write)?;
                let Some(mut dir) =
                    dir.filter(|dir| dir.label.relabelling.is_some_and(|mark| mark.by == lost))
                else {
                    return Ok(());
                };
                txn.state.env.mark(Mark::RelabellingAdopted);
                dir.put_in_tree(txn, dir.label.tree, Depth::InnerTrees);
                dir.store(txn)
            });
            // The leader will offer it again.
            let _ = adopting.await;
        }
        Ok(())
    }

    async fn relabel(self: Arc<Self>) {
        let next = |State { relabeller, .. }: &mut State| {
            let place = relabeller.passes.len().saturating_sub(PASSES_AT_ONCE);
            relabeller.is_running = !relabeller.passes.is_empty();
            relabeller.is_running.then(|| (relabeller.passes.split_off(place), place))
        };
        while let Some((passes, place)) = self.with(next) {
            let unfinished = join_all(passes.into_iter().map(|pass| self.advance(pass))).await;
            self.with(|state| {
                _ = state.relabeller.passes.splice(place..place, unfinished.into_iter().flatten())
            });
            shoal_env::yield_now().await;
        }
        let _ = self.sync().await;
    }

    /// Gives the pass back if it can go on at once. One that fails is tried again later.
    async fn advance(self: &Arc<Self>, mut pass: Pass) -> Option<Pass> {
        let error = match self.step(&mut pass).await {
            Ok(goes_on) => return goes_on.then_some(pass),
            Err(_) if self.with(|state| state.leaving || state.ending.is_some()) => return None,
            Err(error) => error,
        };
        warn!(directory = pass.from.ino.0, "its files can't all be counted towards their quota yet: {error}");
        self.with(|state| state.relabeller.failure = Some(error));
        let core = self.clone();
        self.env.detach(Lane::Bulk, async move {
            core.env.sleep(LEASES_BETWEEN_TRIES * core.settings.lease).await;
            core.with(|state| state.add_pass(pass));
        });
        None
    }

    /// Says whether the pass goes on.
    async fn step(&self, pass: &mut Pass) -> Result<bool> {
        let names = pass.from.clone()..range::kind(pass.from.ino, Kind::Entry).end;
        let listing = self.transact_as(Urgency::Chore, Effect::Reads, |txn| {
            let Some(dir) = pass.directory(txn, Intent::Pass)? else { return Ok(None) };
            txn.lock(names.clone(), Intent::Read)?;
            Ok(Some((dir.label, txn.scan(&names, NAMES_AT_ONCE)?)))
        });
        let Some((label, entries)) = listing.await? else { return Ok(false) };
        if pass.mark.is_none() && pass.depth == Depth::InnerTrees && label.top.is_some() {
            // Labels are chosen by the news, which must first have this tree's new place.
            self.sync().await?;
            self.ask_about_totals(Request::Publish).await?;
            self.refresh().await?;
        }
        pass.mark = label.relabelling;

        let children = entries.iter().map(|(_, entry)| Ok(Key::inode(Entry::decode(entry)?.ino)));
        let mut children = children.collect::<Result<Vec<_>>>()?;
        children.sort_unstable();
        children.dedup();
        let are_near = |a: &Key, b: &Key| range::group(a.ino) == range::group(b.ino);
        let outcomes = self
            .in_clusters(&children, are_near, Effect::Tidies, |txn, key| pass.relabel(txn, key.ino))
            .await;
        for outcome in outcomes {
            match outcome {
                Err(Error::Disk(_)) => pass.is_spoilt = true,
                outcome => outcome?,
            }
        }
        if let Some((last, _)) = entries.get(NAMES_AT_ONCE - 1) {
            pass.from = last.next();
            return Ok(true);
        } else if pass.is_spoilt {
            *pass = Pass::through(pass.from.ino, pass.depth);
            return Err(shoal_disk::Error::Lost.into());
        }
        let unmarking = self.transact_as(Urgency::Chore, Effect::Tidies, |txn| {
            let Some(mut dir) = pass.directory(txn, Intent::Write)? else { return Ok(()) };
            dir.label.relabelling = None;
            dir.store(txn)
        });
        unmarking.await.map(|()| false)
    }
}
