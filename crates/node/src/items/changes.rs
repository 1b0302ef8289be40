//! A set of changes: the open one that operations add to, or the frozen one that is being committed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shoal_env::Instant;
use shoal_format::inode::directory_outline;
use shoal_format::limits::SECTOR;
use shoal_format::tag::Change;
use shoal_format::totals::Sums;
use shoal_format::wire::DirectoryChanges;
use shoal_format::{DiskAddr, Extent, ExtentSet, Ino, Key, KeyRange, Kind, Ptr, Tag};

use super::Value;

/// What an item costs beyond its bytes: in memory, and at most in a run.
pub const OVERHEAD: u64 = 80;

/// The most bytes of directories' outlines that go along with a commit. The leader can read the rest.
const OUTLINE_BYTES: usize = 16 << 10;

/// The most that an item takes in a run, its share of inner pages included.
pub fn cost(key: &Key, value: Option<&Value>) -> u64 {
    OVERHEAD + 2 * key.rest.len() as u64 + value.map_or(0, |value| value.len() as u64)
}

pub fn tag_cost(tag: &Tag) -> u64 {
    OVERHEAD / 2 + 2 * tag.as_bytes().len() as u64
}

#[derive(Clone)]
pub struct Changed {
    /// `None` deletes.
    pub value: Option<Value>,
    /// What the last commit to touch the key left, for the ledger.
    pub before: Option<Value>,
}

/// What one commit will hold: only ever whole operations.
#[derive(Clone, Default)]
pub struct Changes {
    pub items: BTreeMap<Key, Changed>,
    /// In the order in which they happened.
    pub tags: Vec<(Tag, Ino, Change)>,
    /// Sectors of file data, by where they will be written.
    pub sectors: BTreeMap<DiskAddr, Bytes>,
    pub data: ExtentSet,
    /// The part of `data` that has been sent to the disk ahead of the commit.
    pub sent: ExtentSet,
    /// Some of it may have been sent, even if it has all been freed since.
    pub has_had_data: bool,
    pub freed: ExtentSet,
    pub inodes: i64,
    pub sums: Sums,
    /// The sum of the items' and tags' costs, and the greatest.
    pub cost: u64,
    pub greatest_cost: u64,
    /// They move a directory, or change links or who may see what: a search can't patch them in.
    pub reshapes: bool,
    pub visible: crate::search::Visible,
    /// Some program asked for one of them. Otherwise they are chores, which an orphan item on the
    /// disk will have somebody do again.
    pub are_owed: bool,
    /// The files whose changes here could all be undone (`chores.rs`).
    pub undoable: BTreeSet<Ino>,
    pub since: Instant,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Whether an item in `keys` has changed, or a [place](crate::search::places).
    pub fn has_any_in(&self, keys: &KeyRange) -> bool {
        self.items.range(&keys.start..&keys.end).next().is_some() || self.places_in(keys).next().is_some()
    }

    pub fn places_in(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = &Key> {
        self.visible.places.range(&keys.start..&keys.end)
    }

    pub fn data_bytes(&self) -> u64 {
        self.sectors.len() as u64 * SECTOR
    }

    /// For the leader's cache. It goes by the inodes' bytes, so that no operation can forget to tell.
    pub fn directories(&self) -> DirectoryChanges {
        let (mut changes, mut bytes) = (DirectoryChanges::default(), 0);
        for (key, Changed { value, before }) in self.items.iter().filter(|(key, _)| key.kind == Kind::Inode) {
            let [new, old] = [value, before].map(|inode| directory_outline(inode.as_deref()?));
            if new != old {
                changes.altered.extend(old.map(|_| key.ino));
                bytes += new.as_ref().map_or(0, Bytes::len);
                changes.outlines.extend(new.filter(|_| bytes <= OUTLINE_BYTES).map(|new| (key.ino, new)));
            }
        }
        changes
    }

    /// What `sums` must be, by the inodes' bytes.
    pub fn recount(&self) -> Sums {
        let mut sums = Sums::default();
        for (key, Changed { value, before }) in self.items.iter().filter(|(key, _)| key.kind == Kind::Inode) {
            sums.add_change(key.ino, before.as_deref(), value.as_deref());
        }
        sums
    }

    /// The extents that the commit's message lists. A line of its sums takes as much room as three.
    pub fn listed_extents(&self) -> usize {
        self.data.len() + self.freed.len() + 3 * self.sums.iter().len()
    }

    /// Gives how much the cost grew.
    pub fn add_tag(&mut self, entry: (Tag, Ino, Change)) -> u64 {
        let cost = tag_cost(&entry.0);
        (self.cost, self.greatest_cost) = (self.cost + cost, self.greatest_cost.max(cost));
        self.tags.push(entry);
        cost
    }

    pub fn add_sector(&mut self, ptr: Ptr, sector: Bytes) {
        self.has_had_data = true;
        self.data.insert(ptr.extent());
        self.sectors.insert(ptr.addr, sector);
    }

    /// If the old contents have been sent, these are sent after them, and writes land in order.
    pub fn rewrite_sector(&mut self, ptr: Ptr, sector: Bytes) {
        self.sectors.insert(ptr.addr, sector).expect("only a sector of this set is rewritten");
        self.sent.remove(ptr.extent());
    }

    /// Gives back the place of a sector that was never committed. That can simply be used again, since
    /// writes land in order.
    pub fn free_sector(&mut self, ptr: Ptr) -> Option<Extent> {
        if self.sectors.remove(&ptr.addr).is_none() {
            self.freed.insert(ptr.extent());
            return None;
        }
        self.data.remove(ptr.extent());
        self.sent.remove(ptr.extent());
        Some(ptr.extent())
    }

    pub fn unsent(&self) -> ExtentSet {
        let mut unsent = self.data.clone();
        unsent.remove_all(&self.sent);
        unsent
    }

    /// The contents of a part of `data`.
    pub fn sectors_in(&self, extent: Extent) -> Vec<Bytes> {
        let sectors: Vec<_> = self.sectors.range(extent.start..extent.end()).map(|it| it.1.clone()).collect();
        assert_eq!(sectors.len() as u64 * SECTOR, extent.len);
        sectors
    }
}
