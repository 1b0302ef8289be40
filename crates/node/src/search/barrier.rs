//! The first rule of [`order`](super::order): how a node that changes a directory sees to the others' changes beneath it.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, select, try_join_all};
use rangemap::RangeSet;
use shoal_env::Instant;
use shoal_format::accounts::Standing;
use shoal_format::inode::Head;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Reply, Ticket};
use shoal_format::{Ino, Key};

use super::metered::Metered;
use super::order::MOST_CLIMBED;
use super::places;
use super::subtree::Listing;
use crate::bypass::Shut;
use crate::locks::{OpId, Pins};
use crate::state::{Core, State};
use crate::txn::{Effect, Txn};
use crate::{Error, Result};

const PLACES_AT_ONCE: usize = 64;

impl State {
    /// Answers once nothing that we have changed beneath the ticket's directory is uncommitted.
    pub fn commit_beneath(&mut self, ticket: Ticket) {
        let (tops, Some(core)) = (self.tops_of_changes(ticket.ino), self.core.upgrade()) else { return };
        if tops.as_ref().is_some_and(Vec::is_empty) {
            return self.note(ticket, false);
        }
        let notice = (self.env.now(), ticket.number);
        self.notices.awaiting_commit.insert(notice);
        self.env.detach(shoal_env::Lane::Prompt, async move {
            // If we can't commit, as when we are cut off from a store, that must hold up no move elsewhere.
            let ruling_out = async {
                loop {
                    core.env.sleep(core.settings.heartbeat / 2).await;
                    if let Some(tops) = &tops
                        && are_outside(&core, tops, ticket.ino).await?
                    {
                        return Ok(());
                    }
                }
            };
            let is_done = select(pin!(core.sync()), pin!(ruling_out)).await.factor_first().0.is_ok();
            core.with(|state| state.notices.awaiting_commit.remove(&notice));
            if is_done {
                core.with(|state| state.note(ticket, true));
            }
        });
    }

    /// Climbs from our changes, and gives the directories at which the cache ends. `None` if some change may be beneath `dir`
    /// wherever those are.
    fn tops_of_changes(&mut self, dir: Ino) -> Option<Vec<Ino>> {
        let state = &*Shut::new(self);
        let (mut passed, mut tops) = (BTreeSet::new(), Vec::new());
        for start in state.items.uncommitted().flat_map(|changes| &changes.visible.changed_in) {
            for (at, inode) in state.ancestry(*start) {
                if at == dir || at == Ino::VOLUME {
                    return None;
                } else if at == Ino::ROOT || !passed.insert(at) {
                    break;
                } else if inode.is_none() || passed.len() > MOST_CLIMBED {
                    tops.push(at);
                    break;
                }
            }
        }
        tops.sort_unstable();
        Some(tops)
    }
}

/// Whether the leader's outlines show that none of `dirs` is beneath `top`.
async fn are_outside(core: &Core, dirs: &[Ino], top: Ino) -> Result<bool> {
    let reply = core.call(Call::Directories { dirs: dirs.into(), top: Ino::ROOT, view: None }).await?;
    let Reply::Directories { outlines, .. } = reply else { return Ok(false) };
    let (outlines, mut passed, mut next) = (BTreeMap::from_iter(outlines), BTreeSet::new(), dirs.to_vec());
    while let Some(dir) = next.pop() {
        match outlines.get(&dir) {
            _ if dir == top => return Ok(false),
            _ if dir == Ino::ROOT || !passed.insert(dir) => {}
            Some(outline) => next.push(Head::decode(outline)?.parent),
            None => return Ok(false),
        }
    }
    Ok(true)
}

/// How far an operation has come with the rule.
#[derive(Default)]
pub struct Barrier {
    passed: Vec<Ino>,
    /// No node that was silent by then can commit a change of names beneath these.
    cleared: BTreeMap<Ino, Instant>,
    tries: u32,
}

impl Barrier {
    pub fn is_passed(&self, dirs: &[Ino]) -> bool {
        dirs.iter().all(|dir| self.passed.contains(dir))
    }

    /// Whether it was the last thing that the operation waited for, and is passed.
    pub fn is_open(&self) -> bool {
        !self.passed.is_empty()
    }

    /// For any further wait, in which the operation may lose its locks.
    pub fn close(&mut self) {
        self.passed.clear();
    }

    /// It counts only if `op` has kept its locks throughout. Otherwise another node could make a change after its answer, and
    /// then see that ours had yet to come. But others may be waiting for those locks, so a slow try lets them go.
    pub async fn try_to_pass(&mut self, core: &Core, op: OpId, dirs: Vec<Ino>) -> Result<()> {
        let unpin = || core.with(|state| state.pin(op, Pins::new()));
        let ask = |dir: &Ino| is_settled_beneath(core, *dir, self.cleared.get(dir).copied());
        let mut asking = pin!(try_join_all(Vec::from_iter(dirs.iter().map(ask))));
        let (replies, mut is_passed) = match core.env.timeout(self.patience(core), &mut asking).await {
            Ok(replies) => (replies?, true),
            Err(_) => {
                unpin();
                self.tries += 1;
                (asking.await?, false)
            }
        };
        for (dir, _) in dirs.iter().zip(replies).filter(|(_, is_settled)| !is_settled) {
            unpin();
            self.cleared.insert(*dir, core.env.now());
            lock_names_beneath(core, *dir).await?;
            is_passed = false;
        }
        self.passed = if is_passed { dirs.clone() } else { Vec::new() };
        Ok(())
    }

    fn patience(&self, core: &Core) -> Duration {
        core.settings.heartbeat * 4u32.pow(self.tries.min(4))
    }
}

/// Whether every node has committed what it changed beneath `dir`, or has been silent since before that was `cleared`.
async fn is_settled_beneath(core: &Core, dir: Ino, cleared: Option<Instant>) -> Result<bool> {
    let have_all = core.have_all_committed_beneath(dir).await?;
    let Some(cleared) = cleared.filter(|_| !have_all) else { return Ok(have_all) };
    let age = core.env.now() - cleared;
    let is_recent =
        |silence: f64| (core.settings.longest_silence().as_secs_f64()..age.as_secs_f64()).contains(&silence);
    if age <= core.settings.longest_silence() {
        return Ok(true);
    }
    let members = core.status().await.map(|status| status.members);
    Ok(members.is_ok_and(|all| !all.iter().any(|it| it.standing == Standing::Open && is_recent(it.silent_s))))
}

/// Takes each committed name beneath `top` from any silent node, and each inode's [place](places). One that had changed any
/// of them can then never commit that. One that had only made or written files there loses nothing.
///
/// It ends early once every node has answered after all, or has been closed.
fn lock_names_beneath(core: &Core, top: Ino) -> BoxFuture<'_, Result<()>> {
    // Boxed, since it runs operations for an operation.
    Box::pin(lock_or_outwait(core, top))
}

async fn lock_or_outwait(core: &Core, top: Ino) -> Result<()> {
    let core = core.with(|state| state.core.upgrade()).ok_or(Error::Left)?;
    let locking = async {
        // From then on no commit of a silent node that has moved files can arrive, and be missing from the listing.
        take_places(&core, [top]).await?;
        let (reader, mut listing) = (Metered::new(&core), Listing::of(top));
        loop {
            let (names, inos): (Vec<_>, Vec<_>) = match listing.next(&reader).await {
                Ok(Some(entries)) => entries.into_iter().unzip(),
                Ok(None) => return Ok(()),
                // Whatever has moved since the last view was not with a silent node.
                Err(Error::Retry | Error::Disk(shoal_disk::Error::Mismatch(_) | shoal_disk::Error::Lost)) => {
                    listing.view = None;
                    core.env.sleep(core.settings.heartbeat).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let lock = |txn: &mut Txn, name: &Key| txn.lock(name.only(), Intent::Read).map(drop);
            let outcomes = core.in_clusters(&names, |a, b| a.ino == b.ino, Effect::Reads, lock).await;
            outcomes.into_iter().collect::<Result<()>>()?;
            take_places(&core, inos).await?;
        }
    };
    let asking = async {
        loop {
            core.env.sleep(core.settings.lease / 4).await;
            if core.have_all_committed_beneath(top).await? {
                return Ok(());
            }
        }
    };
    select(pin!(locking), pin!(asking)).await.factor_first().0
}

async fn take_places(core: &Core, inos: impl IntoIterator<Item = Ino>) -> Result<()> {
    let runs = Vec::from_iter(RangeSet::from_iter(inos.into_iter().map(|ino| ino..ino.next())));
    for runs in runs.chunks(PLACES_AT_ONCE) {
        let take = |inos: &std::ops::Range<Ino>| {
            let keys = places::keys(inos.clone());
            core.transact(Effect::Reads, move |txn| txn.lock(keys.clone(), Intent::Write))
        };
        try_join_all(Vec::from_iter(runs.iter().map(take))).await?;
    }
    Ok(())
}
