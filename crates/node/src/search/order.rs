//! Keeps commits in the order of the calls, wherever a search could tell the difference.
//!
//! A search reads only commits, and puts a hit's path together from several inodes. Locks order the changes to each inode,
//! but not one node's change to a file and another's to a directory above it. Two rules do that:
//!
//! 1. Before a directory gets another place or [`Audience`], other nodes commit what they have changed beneath it.
//! 2. Such a call returns only once it is committed. So does any other that may hide a file from somebody, and
//!    a link into another directory: if its node fell silent, rule 1 would find no changed name to give it away.
//!
//! Neither applies to what has never been committed, since no other node knows of it.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, select};
use shoal_format::inode::{FileType, Head, Inode, with_outline};
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Reply, Ticket};
use shoal_format::{Ino, Key, Kind};
use smallvec::SmallVec;

use super::metered::Metered;
use super::subtree::Listing;
use crate::changes::Changes;
use crate::fs::ACCESS_ACL;
use crate::locks::{OpId, Pins};
use crate::rings::Shut;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// The most directories that are climbed under the node's mutex for one question. Beyond that we assume the worst.
const MOST_CLIMBED: usize = 256;
/// Likewise for a file's names.
const MOST_LINKS: usize = 64;

/// How a set of changes bears on what other nodes' searches can see.
#[derive(Clone, Default)]
pub struct Visible {
    /// The directories that held committed inodes before or after a change to those. [`Ino::VOLUME`] stands for any.
    changed_in: BTreeSet<Ino>,
    /// A committed file has a new parent. So a directory that was never committed may hold what others know of.
    has_moved: bool,
    /// The inodes that rule 2 applies to, and the directories that they were moved into.
    awaited: BTreeSet<Ino>,
}

/// The same for one transaction.
#[derive(Default)]
pub struct Bearing {
    changed_in: SmallVec<[Ino; 2]>,
    has_moved: bool,
    awaited: Vec<Ino>,
    /// The directories that rule 1 applies to.
    pub dirs: Vec<Ino>,
}

/// Who may read a file's tags, or list and enter a directory.
#[derive(PartialEq)]
enum Audience<'a> {
    Everybody,
    Some { owner: (u32, u32), bits: u16, acl: Option<&'a [u8]> },
}

impl<'a> Audience<'a> {
    fn of(inode: &'a Inode) -> Self {
        let (all, acl) = (if inode.is_dir() { 0o555 } else { 0o444 }, inode.xattrs.get(ACCESS_ACL));
        match inode.mode & all {
            // An ACL may be among the attributes that have spilled.
            bits if bits == all && acl.is_none() && inode.spilled_names == 0 => Self::Everybody,
            bits => Self::Some { owner: (inode.uid, inode.gid), bits, acl },
        }
    }

    fn surely_includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Everybody, _) => true,
            (Self::Some { owner, bits, acl: None }, Self::Some { owner: former, bits: had, acl: None }) => {
                owner == former && had & !bits == 0
            }
            _ => self == other,
        }
    }
}

fn permissions(inode: &Inode) -> impl PartialEq {
    (inode.mode, inode.uid, inode.gid, inode.xattrs.get(ACCESS_ACL))
}

impl State {
    /// For a transaction's writes, before they are applied. It goes by their bytes, so that no operation can forget to tell.
    /// Unless it `reshapes`, it changes no more of a directory than its times and counts.
    pub fn bearing_of<'a>(
        &self,
        writes: impl Iterator<Item = (&'a Key, Option<&'a [u8]>)> + Clone,
        reshapes: bool,
    ) -> Step<Bearing> {
        let mut bearing = Bearing::default();
        for (key, new) in writes.clone().filter(|(key, _)| key.kind == Kind::Inode) {
            let Ok(Some(old)) = self.items.get(key) else { continue };
            let is_dir = Head::type_of(&old)? == FileType::Directory;
            if is_dir && !reshapes && new.is_some() {
                continue;
            }
            let head = Head::decode(&old)?;
            if head.nlink == 0 || self.is_unknown_elsewhere(key, &head) {
                continue;
            }
            bearing.changed_in.push(head.parent);
            if head.has_other_names() {
                bearing.changed_in.extend(self.other_parents(key.ino).unwrap_or(vec![Ino::VOLUME]));
            }
            let Some(new) = new else { continue };
            let own = writes.clone().filter(|(other, _)| other.ino == key.ino);
            if reshapes || !with_outline(&old, |old| with_outline(new, |new| old == new))?? {
                self.compare(&mut bearing, key.ino, [&Inode::decode(&old)?, &Inode::decode(new)?], own)?;
            }
        }
        Ok(bearing)
    }

    /// Whether an inode was never committed, and neither holds nor has taken the name of one that was.
    fn is_unknown_elsewhere(&self, inode: &Key, head: &Head) -> bool {
        let is_new = |key: &Key| self.items.open.items.get(key).is_some_and(|it| it.before.is_none());
        is_new(inode)
            && self.items.uncommitted().all(|Changes { visible, items, .. }| {
                let may_hold_old = head.file_type == FileType::Directory && visible.has_moved;
                let has_old_name = [head.parent, Ino::VOLUME]
                    .iter()
                    .any(|dir| visible.changed_in.contains(dir))
                    && items.get(&Key::entry(head.parent, head.name)).is_some_and(|it| it.before.is_some());
                !may_hold_old && !has_old_name
            })
    }

    /// `None` if they are many, or aren't cached.
    fn other_parents(&self, file: Ino) -> Option<Vec<Ino>> {
        let links = self.items.scan(&range::kind(file, Kind::Link), MOST_LINKS).ok();
        links
            .filter(|all| all.len() < MOST_LINKS)?
            .iter()
            .map(|(link, _)| Some(link.as_link().ok()?.0))
            .collect()
    }

    /// As far as the cache shows.
    fn has_link_in(&self, file: Ino, dir: Ino) -> bool {
        let links = Key::link(file, dir, b"")..Key::link(file, dir.next(), b"");
        self.items.scan(&links, 1).is_ok_and(|found| !found.is_empty())
    }

    fn compare<'a>(
        &self,
        bearing: &mut Bearing,
        ino: Ino,
        [old, new]: [&Inode; 2],
        writes: impl Iterator<Item = (&'a Key, Option<&'a [u8]>)>,
    ) -> Step<()> {
        if new.nlink == 0 || !new.is_dir() && new.nlink < old.nlink {
            return Ok(());
        }
        let (mut from, mut to, mut has_other_acl) = (old.parent, new.parent, false);
        for (key, value) in writes {
            has_other_acl |= key.kind == Kind::Xattr && *key.rest == *ACCESS_ACL;
            if key.kind == Kind::Link {
                *if value.is_some() { &mut to } else { &mut from } = key.as_link()?.0;
            }
        }
        let (before, after) = (Audience::of(old), Audience::of(new));
        let has_other_audience = has_other_acl || permissions(old) != permissions(new) && before != after;
        bearing.has_moved |= from != to;
        bearing.changed_in.push(to);
        if new.is_dir() && (has_other_audience || from != to || old.name != new.name) {
            bearing.dirs.push(ino);
            bearing.awaited.extend([ino, to]);
        } else if has_other_acl || has_other_audience && !after.surely_includes(&before) {
            bearing.awaited.push(ino);
        } else if from != to {
            let is_link = new.nlink > old.nlink;
            let is_awaited =
                if is_link { !self.has_link_in(ino, to) } else { self.may_be_more_closed(to, from) };
            bearing.awaited.extend(is_awaited.then_some(to));
        }
        Ok(())
    }

    /// For a transaction that has been applied.
    pub fn note_bearing(&mut self, Bearing { changed_in, has_moved, awaited, .. }: Bearing) {
        if !awaited.is_empty() {
            self.want_commit();
        }
        let visible = &mut self.items.open.visible;
        visible.changed_in.extend(changed_in);
        visible.has_moved |= has_moved;
        visible.awaited.extend(awaited);
    }

    /// `dir` and those above it. It ends at the root, or with the first that isn't cached.
    fn ancestry(&self, dir: Ino) -> impl Iterator<Item = (Ino, Option<Inode>)> {
        let cached = |dir| (dir, self.items.cached_inode(dir).filter(|it| it.nlink > 0));
        std::iter::successors(Some(cached(dir)), move |(dir, inode)| {
            inode.as_ref().filter(|_| *dir != Ino::ROOT).map(|inode| cached(inode.parent))
        })
    }

    /// Whether somebody who stands in `other`, and can list it, may be unable to find a file in `dir`.
    /// The way leads up to the first directory that is above both, and down from there.
    fn may_be_more_closed(&self, dir: Ino, other: Ino) -> bool {
        let [down, up] = [dir, other].map(|start| Vec::from_iter(self.ancestry(start).take(MOST_CLIMBED)));
        let place = |dir: Ino| up.iter().position(|(passed, _)| *passed == dir);
        let Some((depth, height)) = down.iter().enumerate().find_map(|(at, it)| Some((at, place(it.0)?)))
        else {
            return true;
        };
        let theirs = up[0].1.as_ref().map_or(Audience::Everybody, Audience::of);
        // Nothing brings the top of the way back into the cache, so doubting it would cost each later move a commit.
        let climbed =
            up[1..=height].iter().filter(|(above, inode)| inode.is_some() || *above != up[height].0);
        let mut way = climbed.chain(&down[..depth]);
        way.any(|(_, inode)| inode.as_ref().is_none_or(|inode| !Audience::of(inode).surely_includes(&theirs)))
    }

    /// Answers once nothing that we have changed beneath the ticket's directory is uncommitted.
    pub fn commit_beneath(&mut self, ticket: Ticket) {
        let (tops, Some(core)) = (self.tops_of_changes(ticket.ino), self.core.upgrade()) else { return };
        if tops.as_ref().is_some_and(Vec::is_empty) {
            return self.note(ticket, false);
        }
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
            if select(pin!(core.sync()), pin!(ruling_out)).await.factor_first().0.is_ok() {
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

/// How far an operation has come with rule 1.
#[derive(Default)]
pub struct Barrier {
    passed: Vec<Ino>,
    /// No silent node can commit the removal of a name beneath these.
    cleared: Vec<Ino>,
    tries: u32,
}

impl Barrier {
    pub fn is_passed(&self, dirs: &[Ino]) -> bool {
        dirs.iter().all(|dir| self.passed.contains(dir))
    }

    /// It counts only if `op` has kept its locks throughout. Otherwise another node could make a change after its answer, and
    /// then see that ours had yet to come. But others may be waiting for those locks, so a slow try lets them go.
    pub async fn try_to_pass(&mut self, core: &Core, op: OpId, dirs: Vec<Ino>) -> Result<()> {
        let unpin = || core.with(|state| state.pin(op, Pins::new()));
        let ask = |dir: &Ino| core.have_all_committed_beneath(*dir);
        let mut asking = pin!(futures::future::try_join_all(Vec::from_iter(dirs.iter().map(ask))));
        let (replies, mut is_passed) = match core.env.timeout(self.patience(core), &mut asking).await {
            Ok(replies) => (replies?, true),
            Err(_) => {
                unpin();
                self.tries += 1;
                (asking.await?, false)
            }
        };
        for (dir, have_all) in dirs.iter().zip(replies) {
            if !have_all && !self.cleared.contains(dir) {
                unpin();
                lock_names_beneath(core, *dir).await?;
                self.cleared.push(*dir);
                is_passed = false;
            }
        }
        self.passed = if is_passed { dirs.clone() } else { Vec::new() };
        Ok(())
    }

    fn patience(&self, core: &Core) -> Duration {
        core.settings.heartbeat * 4u32.pow(self.tries.min(4))
    }
}

/// Takes each committed name beneath `top` from any silent node. One that had removed or renamed any of them can then
/// never commit that. One that had only made or written files there loses nothing.
///
/// It ends early once every node has answered after all, or has been closed.
fn lock_names_beneath(core: &Core, top: Ino) -> BoxFuture<'_, Result<()>> {
    // Boxed, since it runs operations for an operation.
    Box::pin(lock_or_outwait(core, top))
}

async fn lock_or_outwait(core: &Core, top: Ino) -> Result<()> {
    let core = core.with(|state| state.core.upgrade()).ok_or(Error::Left)?;
    let locking = async {
        let (reader, mut listing) = (Metered::new(&core), Listing::of(top));
        loop {
            let names = match listing.next(&reader).await {
                Ok(Some(entries)) => Vec::from_iter(entries.into_iter().map(|(name, _)| name)),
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

impl Node {
    /// Returns once every node's searches go by the permissions that this file has been given here, or by what has been
    /// moved into this directory. Says whether that took any waiting.
    pub async fn searches_know(&self, ino: Ino) -> Result<bool> {
        let target = self.core.with(|state| {
            let is_awaited = state.items.uncommitted().map(|it| it.visible.awaited.contains(&ino));
            (state.commits.counts().1 + 1..).zip(is_awaited).filter(|(_, is)| *is).last()
        });
        let Some((target, _)) = target else { return Ok(false) };
        self.core.wait(|state| (state.commits.counts().1 >= target).then_some(true)).await
    }
}
