//! The items that write-backs will need.
//!
//! A store can't be refused at its write-back, and the disk may fail reads by then. So a page that could be stored to is
//! given out only once those items are cached, and they stay until it has gone. A write-back reads nothing from the disk.

use std::ops::Range;

use rangemap::RangeSet;
use shoal_format::key::range;
use shoal_format::limits::SPAN_BYTES;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::pages::key_of;
use super::{Promises, Side};
use crate::ops::File;
use crate::state::State;
use crate::txn::{Step, Txn};

fn spans_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / SPAN_BYTES..bytes.end.div_ceil(SPAN_BYTES)
}

impl File {
    /// Comes before these pages are given out.
    pub fn prepare_for_write_back(&self, txn: &Txn, bytes: &Range<u64>) -> Step<()> {
        self.xattr(txn, b"security.capability")?;
        // What is in the inode would move to the first.
        let first = (!self.inline.is_empty()).then_some(0);
        spans_of(bytes).chain(first).try_for_each(|index| txn.get(&Key::span(self.ino, index)).map(drop))
    }
}

impl Promises {
    pub fn needed_items(&self) -> RangeSet<Key> {
        let mut needed = RangeSet::new();
        for Key { ino, .. } in self.dirty_within(&range::all()) {
            needed.extend([Key::inode(ino).only(), range::kind(ino, Kind::Xattr), Key::span(ino, 0).only()]);
            let spans = self.made[&key_of(ino, Side::Twin)].given.iter().map(spans_of);
            needed.extend(spans.map(|spans| Key::span(ino, spans.start)..Key::span(ino, spans.end)));
        }
        needed
    }
}

impl State {
    /// Forgets items that damage blocks. Those that write-backs need are kept until their pages have gone, which this begins.
    pub fn forget_blocked(&mut self, blocked: &KeyRange) {
        self.promises.needed_items().gaps(blocked).for_each(|keys| self.items.forget(&keys));
        self.take_back_dirty_twins(&range::inodes(
            blocked.start.ino..Ino(blocked.end.ino.0.saturating_add(1)),
        ));
    }

    pub fn forget_all_blocked(&mut self) {
        Vec::from_iter(self.main.unreadable().cloned()).iter().for_each(|keys| self.forget_blocked(keys));
    }
}
