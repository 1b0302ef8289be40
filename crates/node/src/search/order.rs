//! Keeps commits in the order of the calls, wherever a search could tell the difference.
//!
//! A search reads only commits, and puts a hit's path together from several inodes. Locks order the changes to each inode,
//! but not one node's change to a file and another's to a directory above it. Two rules do that:
//!
//! 1. Before a directory gets another place or [`Audience`], what other nodes have changed beneath it is committed
//!    ([`barrier`](super::barrier)). A silent node's changes of names there are ruled out instead.
//! 2. A change may stay uncommitted after its call only if it hides nothing, and rule 1 would find it on a silent node. That takes
//!    a lock: on a committed name that it removes, or on a file's [place](super::places) if it changes which directories hold that.
//!
//! Neither applies to what has never been committed, since no other node knows of it.

use std::collections::BTreeSet;

use shoal_format::inode::{FileType, Head, Inode, with_outline};
use shoal_format::key::range;
use shoal_format::{Ino, Key, Kind};
use smallvec::{SmallVec, smallvec};

use super::visibility::Audience;
use crate::items::changes::Changes;
use crate::ops::ACCESS_ACL;
use crate::state::State;
use crate::txn::Step;
use crate::{Node, Result};

/// The most directories that are climbed under the node's mutex for one question. Beyond that we assume the worst.
pub(super) const MOST_CLIMBED: usize = 256;
/// Likewise for a file's names.
const MOST_LINKS: usize = 64;

/// How a set of changes bears on what other nodes' searches can see.
#[derive(Clone, Default)]
pub struct Visible {
    /// The directories that held committed inodes before or after a change to those. [`Ino::VOLUME`] stands for any.
    pub(super) changed_in: BTreeSet<Ino>,
    /// A committed file has a new parent. So a directory that was never committed may hold what others know of.
    has_moved: bool,
    /// The inodes whose changes fail rule 2, and the directories whose names those changed.
    awaited: BTreeSet<Ino>,
    /// The keys of the places that they depend on. These count as changed.
    pub places: BTreeSet<Key>,
}

/// The same for one transaction.
#[derive(Default)]
pub struct Bearing {
    changed_in: SmallVec<[Ino; 2]>,
    has_moved: bool,
    awaited: Vec<Ino>,
    pub places: Vec<Key>,
    /// It changes which directories hold a committed file.
    is_placing: bool,
    /// The directories that rule 1 applies to.
    pub dirs: Vec<Ino>,
    /// With these directories at hand it might pass rule 2. [`Ino::VOLUME`] stands for the lock on all places.
    pub lacking: Vec<Ino>,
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
            if reshapes || !with_outline(&old, |old| with_outline(new, |new| old == new))?? {
                self.compare(
                    &mut bearing,
                    key.ino,
                    [&Inode::decode(&old)?, &Inode::decode(new)?],
                    writes.clone(),
                )?;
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

    fn compare<'a>(
        &self,
        bearing: &mut Bearing,
        ino: Ino,
        [old, new]: [&Inode; 2],
        writes: impl Iterator<Item = (&'a Key, Option<&'a [u8]>)>,
    ) -> Step<()> {
        if new.nlink == 0 {
            return Ok(());
        }
        let [mut left, mut entered]: [SmallVec<[Ino; 2]>; 2] = [smallvec![old.parent], smallvec![new.parent]];
        let (mut has_other_acl, mut puts_name) = (false, false);
        for (key, value) in writes {
            puts_name |= key.kind == Kind::Entry && value.is_some();
            has_other_acl |= key.ino == ino && key.kind == Kind::Xattr && *key.rest == *ACCESS_ACL;
            if key.ino == ino && key.kind == Kind::Link {
                if value.is_some() { &mut entered } else { &mut left }.push(key.as_link()?.0);
            }
        }
        let from = left.iter().copied().find(|dir| !entered.contains(dir));
        let to = entered.iter().copied().find(|dir| !left.contains(dir));
        bearing.has_moved |= to.is_some();
        bearing.changed_in.extend(entered);

        let [before, after] = [old, new].map(|inode| Audience::of(self, ino, inode));
        let is_changed = permissions(old) != permissions(new);
        let narrows = has_other_acl || is_changed && !after.surely_includes(&before);
        let widens = is_changed && !before.surely_includes(&after);
        if new.is_dir() && (narrows || widens || to.is_some() || old.name != new.name) {
            bearing.dirs.push(ino);
            bearing.awaited.extend([ino, new.parent]);
        } else if narrows {
            bearing.awaited.push(ino);
        } else if let Some(dir) = to.or(from) {
            // A name that is only deleted counts once that is committed, as a deleted file does.
            let hides = from
                .filter(|_| puts_name)
                .map_or(Ok(false), |from| self.may_be_more_closed(to.unwrap_or(new.parent), from));
            let can_be_found = hides != Ok(true) && self.hold_places(bearing, ino, to);
            bearing.awaited.extend((hides != Ok(false) || !can_be_found).then_some(dir));
            bearing.lacking.extend(hides.err().filter(|_| self.placings.are_many(self)).unwrap_or_default());
            bearing.is_placing = true;
        }
        Ok(())
    }

    /// For a transaction that has been applied.
    pub fn note_bearing(
        &mut self,
        Bearing { changed_in, has_moved, awaited, places, is_placing, .. }: Bearing,
    ) {
        if !awaited.is_empty() {
            self.want_commit();
        }
        if is_placing {
            self.placings = self.placings.and_one(self);
        }
        let visible = &mut self.items.open.visible;
        visible.changed_in.extend(changed_in);
        visible.has_moved |= has_moved;
        visible.awaited.extend(awaited);
        visible.places.extend(places);
    }

    /// `dir` and those above it. It ends at the root, or with the first that isn't cached.
    pub(super) fn ancestry(&self, dir: Ino) -> impl Iterator<Item = (Ino, Option<Inode>)> {
        let cached = |dir| (dir, self.items.cached_inode(dir).filter(|it| it.nlink > 0));
        std::iter::successors(Some(cached(dir)), move |(dir, inode)| {
            inode.as_ref().filter(|_| *dir != Ino::ROOT).map(|inode| cached(inode.parent))
        })
    }
}

impl Node {
    /// Returns once every node's searches go by the permissions that this file has been given here, or by what has become of
    /// this directory's names, as far as they must. Says whether that took any waiting.
    pub async fn searches_know(&self, ino: Ino) -> Result<bool> {
        let target = self.core.with(|state| {
            let is_awaited = state.items.uncommitted().map(|it| it.visible.awaited.contains(&ino));
            (state.commits.counts().1 + 1..).zip(is_awaited).filter(|(_, is)| *is).last()
        });
        let Some((target, _)) = target else { return Ok(false) };
        let began = self.core.env.now();
        self.core.wait(|state| (state.commits.counts().1 >= target).then_some(())).await?;
        self.core.with(|state| state.placings.discount(began..state.env.now()));
        Ok(true)
    }
}
