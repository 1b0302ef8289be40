//! Giving up a range that another node needs.
//!
//! From the moment of the recall no new operation may use the range, unless the recall may be waiting for it. It goes once those
//! that pinned it have run, its changes are committed, its sizes are told (`untold`), and the kernel has let go. That commit is the heart of the
//! design: it makes commit order the order of versions, for every key.
//!
//! With the range goes as much around it as the other node wished for and we aren't using. The cut is
//! the shortest key between what we use and what it needs: so a node writing `n17-0001`, `n17-0002`, …
//! next to one writing `n18-0001`, … is left all of `n17…`, and neither has to ask again.

use std::cell::LazyCell;

use rangemap::RangeSet;
use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::lock::{Mode, Recall};
use shoal_format::{Key, KeyRange, Kind};

use tracing::debug;

use super::Locks;
use super::pending::{RecallId, forbids};
use crate::bypass::Shut;
use crate::state::State;

impl Locks {
    /// A new connection's server recalls again whatever it still needs.
    pub fn forget_recalls(&mut self) {
        self.recalls.clear();
    }

    /// Of those that aren't waiting for a file to be closed.
    pub fn oldest_recall(&self) -> Option<Instant> {
        self.recalls.pressing_since()
    }
}

impl State {
    pub fn recall(&mut self, recall: Recall) {
        // The rings stay shut until the recall is noted, or the same keys could be lent again.
        Shut::new(self).note_recall(recall);
    }

    fn note_recall(&mut self, mut recall: Recall) {
        self.end_leases(&recall.range);
        // Where names are asked for one at a time, we would otherwise be asked for each of them.
        let (dir, names) = (recall.range.start.ino, range::kind(recall.range.start.ino, Kind::Entry));
        // But whoever wants a name that we made, in a directory that we made, isn't adding to it. If we gave up the
        // rest, it is we who would ask for each name.
        let is_visit = self.locks.at(&recall.range.start).is_some_and(|lock| lock.is_fresh)
            && matches!(self.items.get(&recall.range.start), Ok(Some(_)));
        if self.locks.is_busy(dir) && range::covers(&names, &recall.wish) && !is_visit {
            recall.wish = names;
            recall.keep_shared = false;
        }
        if self.items.has_changes_in(&recall.range) {
            self.env.mark(Mark::CommitForRecall);
            self.give_way();
        }
        let id = self.locks.recalls.add(recall, self.env.now());
        self.answer_recall(id);
    }

    /// Answers the recalls that nothing holds up any more, and hurries what holds up the others.
    pub fn answer_recalls(&mut self) {
        self.promises.set_awaited(false);
        self.locks.recalls.pressing().into_iter().for_each(|id| self.answer_recall(id));
    }

    /// The same, for when only these keys can have become free.
    pub fn answer_recalls_of<'a>(&mut self, ranges: impl IntoIterator<Item = &'a KeyRange>) {
        let mut ids = Vec::from_iter(ranges.into_iter().flat_map(|keys| self.locks.recalls.within(keys)));
        ids.sort_unstable();
        ids.dedup();
        ids.into_iter().for_each(|id| self.answer_recall(id));
    }

    fn answer_recall(&mut self, id: RecallId) {
        let Some(recall) = self.locks.recalls.get(id) else { return };
        self.env.mark(Mark::RecallExamined);
        let (keys, keep_shared) = (recall.range.clone(), recall.keep_shared);
        let is_open = !keep_shared && self.open_keys(&keys).next().is_some();
        let is_held_up = is_open
            || self.locks.pins.values().flatten().any(|(pinned, intent)| forbids(recall, pinned, *intent));
        self.locks.recalls.set_parked(id, is_open, self.env.now());
        let revoke = if keep_shared { Self::revoke_outdated } else { Self::revoke };
        // The commit and the kernel's part go on side by side.
        if is_held_up
            || !self.drain_pages(&keys)
            || !(self.commit_range(&keys) & revoke(self, &keys) & self.tell_sizes(&keys))
        {
            return;
        }
        let Some((Recall { wish, .. }, since)) = self.locks.recalls.remove(id) else { return };
        let took = self.env.now() - since;
        if took > self.settings.heartbeat / 4 {
            debug!(?keys, keep_shared, ?took, "a recall was slow");
        }
        let spared = self.spare(&keys, wish, keep_shared);
        if self.locks.at(&spared.end).is_some() && self.locks.at(&spared.start).is_some() {
            self.env.mark(Mark::LockSplit);
        }
        self.release(&[spared], keep_shared, false);
    }

    /// True if nothing in `keys` is uncommitted. If something is, it soon won't be.
    fn commit_range(&mut self, keys: &KeyRange) -> bool {
        if self.items.open.has_any_in(keys) {
            self.want_commit();
        }
        !self.items.has_changes_in(keys)
    }

    /// The keys in `keys` that say that we have a file open.
    fn open_keys<'a>(&'a self, keys: &'a KeyRange) -> impl DoubleEndedIterator<Item = Key> + 'a {
        self.opens
            .range(keys.start.ino..=keys.end.ino)
            .map(|(ino, _)| Key::open(*ino))
            .filter(|key| keys.contains(key))
    }

    /// The first and the last key, of each of several kinds, that we can't give up unasked.
    fn keys_in_use(&self, keys: &KeyRange, keep_shared: bool) -> Vec<Key> {
        let mut in_use = Vec::new();
        for changes in self.items.uncommitted() {
            in_use.extend(ends(changes.items.range(&keys.start..&keys.end).map(|(key, _)| key.clone())));
            in_use.extend(ends(changes.places_in(keys).cloned()));
        }
        let (elsewhere, here) = self.untold_within(keys);
        in_use.extend(ends(elsewhere).chain(ends(here)));
        // A turn that had lost its lock would hold up the next recall, and what it waits for couldn't join it.
        in_use.extend(ends(self.promises.pages.turns_within(keys)));
        if keep_shared {
            in_use.extend(ends(self.promises.outdated_within(keys)));
        } else {
            in_use.extend(ends(self.promises.within(keys)).chain(ends(self.open_keys(keys))));
            in_use.extend(ends(self.watch_keys(keys)));
        }
        in_use
    }

    /// The ranges that we can't give up unasked.
    fn ranges_in_use(&self) -> impl Iterator<Item = KeyRange> {
        let pinned = self.locks.pins.values().flatten().map(|(keys, _)| keys.clone());
        pinned.chain(self.unused_inos.iter().map(|inos| range::inodes(inos.clone())))
    }

    /// Those of `ranges` that we can give up unasked.
    pub(crate) fn unused(&self, ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
        let used =
            LazyCell::new(|| RangeSet::from_iter(self.ranges_in_use().filter(|keys| !keys.is_empty())));
        let is_unused = |keys: &KeyRange| {
            self.keys_in_use(keys, false).is_empty() && !self.rings.have_lent(keys) && !used.overlaps(keys)
        };
        ranges.filter(is_unused).collect()
    }

    /// The widest range around `needed`, within `wish`, that we can do without.
    fn spare(&self, needed: &KeyRange, mut wish: KeyRange, keep_shared: bool) -> KeyRange {
        let sides = [wish.start.clone()..needed.start.clone(), needed.end.clone()..wish.end.clone()];
        let mut kept: Vec<KeyRange> = self.ranges_in_use().chain(self.rings.lent_near(&wish)).collect();
        for side in sides.iter().filter(|side| !side.is_empty()) {
            let anchored = self.locks.overlapping(side).filter(|(start, lock)| {
                lock.mode != Mode::Shared && (*start..&lock.end).contains(&&lock.anchor)
            });
            let anchors =
                anchored.map(|(_, lock)| lock.anchor.clone()).filter(|anchor| side.contains(anchor));
            kept.extend(
                self.keys_in_use(side, keep_shared).into_iter().chain(ends(anchors)).map(|key| unit(&key)),
            );
        }
        let cut = |low: &Key, high: &Key, otherwise: &Key| {
            if low < high { low.separator(high) } else { otherwise.clone() }
        };
        for kept in kept {
            if kept.start < needed.start && kept.end > wish.start {
                wish.start = cut(&kept.end, &needed.start, &needed.start);
            }
            if kept.end > needed.end && kept.start < wish.end {
                wish.end = cut(&needed.end, &kept.start, &needed.end);
            }
        }
        // The server looks at every lock within what we release, and in a crowd most are not ours.
        let held = ends(self.locks.overlapping(&wish));
        let hull = held.fold(needed.clone(), |hull, (start, lock)| {
            hull.start.min(start.clone())..hull.end.max(lock.end.clone())
        });
        range::clip(&wish, &hull)
    }
}

fn ends<T>(mut all: impl DoubleEndedIterator<Item = T>) -> impl Iterator<Item = T> {
    all.next().into_iter().chain(all.next_back())
}

/// The range that is locked in order to use `key`. A body is never cut in two.
fn unit(key: &Key) -> KeyRange {
    if key.kind < Kind::Entry { range::body(key.ino) } else { key.only() }
}
