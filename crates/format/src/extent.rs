//! Stretches of disk space, and sets of them.

use std::fmt;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::DiskAddr;
use crate::limits::SECTOR;

/// Whole sectors that follow one another on one disk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub start: DiskAddr,
    pub len: u64,
}

impl Extent {
    /// The sectors that hold these bytes.
    pub fn covering(addr: DiskAddr, len: u64) -> Self {
        let start = addr.0 - addr.0 % SECTOR;
        let end = (addr + len + (SECTOR - 1)).0 / SECTOR * SECTOR;
        Self { start: DiskAddr(start), len: end - start }
    }

    /// Every address that this disk could have.
    pub fn whole_disk(index: usize) -> Self {
        Self { start: DiskAddr::new(index, 0), len: DiskAddr::MAX_DISK_SIZE }
    }

    pub fn end(self) -> DiskAddr {
        self.start + self.len
    }

    /// Cuts off the first `len` bytes, or all if there are fewer, and returns them.
    pub fn split_front(&mut self, len: u64) -> Extent {
        let front = Extent { start: self.start, len: len.min(self.len) };
        *self = Extent { start: front.end(), len: self.len - front.len };
        front
    }

    fn range(self) -> Range<u64> {
        self.start.0..self.end().0
    }

    fn of(range: &Range<u64>) -> Self {
        Self { start: DiskAddr(range.start), len: range.end - range.start }
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}+{:#x}", self.start, self.len)
    }
}

impl fmt::Debug for Extent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A set of sectors, held as the fewest extents.
///
/// Encoded as (gap, length) pairs counted in sectors, so that whatever decodes is aligned, sorted
/// and free of overlaps.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct ExtentSet {
    ranges: RangeSet<u64>,
    bytes: u64,
}

impl ExtentSet {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many extents there are.
    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// In address order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Extent> + '_ {
        self.ranges.iter().map(Extent::of)
    }

    /// The whole extent that holds `addr`.
    pub fn around(&self, addr: DiskAddr) -> Option<Extent> {
        self.ranges.get(&addr.0).map(Extent::of)
    }

    pub fn contains(&self, extent: Extent) -> bool {
        self.around(extent.start).is_some_and(|whole| extent.end() <= whole.end())
    }

    pub fn overlaps(&self, extent: Extent) -> bool {
        self.ranges.overlaps(&extent.range())
    }

    /// The parts of `extent` that are in the set.
    pub fn within(&self, extent: Extent) -> impl Iterator<Item = Extent> + '_ {
        let Range { start, end } = extent.range();
        self.ranges.overlapping(start..end).map(move |r| Extent::of(&(r.start.max(start)..r.end.min(end))))
    }

    pub fn bytes_within(&self, extent: Extent) -> u64 {
        self.within(extent).map(|part| part.len).sum()
    }

    /// What is in both. It goes through `self`, which had better be the smaller.
    #[must_use]
    pub fn shared_with(&self, other: &ExtentSet) -> ExtentSet {
        self.iter().flat_map(|extent| other.within(extent)).collect()
    }

    /// Adds `extent`, whether or not some of it is there already.
    pub fn insert(&mut self, extent: Extent) {
        if extent.len > 0 {
            self.bytes += extent.len - self.bytes_within(extent);
            self.ranges.insert(extent.range());
        }
    }

    /// Removes whatever part of `extent` is there.
    pub fn remove(&mut self, extent: Extent) {
        if extent.len > 0 {
            self.bytes -= self.bytes_within(extent);
            self.ranges.remove(extent.range());
        }
    }

    pub fn insert_all(&mut self, other: &ExtentSet) {
        self.extend(other.iter());
    }

    pub fn remove_all(&mut self, other: &ExtentSet) {
        other.iter().for_each(|extent| self.remove(extent));
    }

    /// Removes and returns up to `len` bytes from the front of the lowest extent.
    pub fn take_front(&mut self, len: u64) -> Option<Extent> {
        let taken = self.iter().next()?.split_front(len);
        self.remove(taken);
        Some(taken)
    }
}

impl Extend<Extent> for ExtentSet {
    fn extend<I: IntoIterator<Item = Extent>>(&mut self, extents: I) {
        extents.into_iter().for_each(|extent| self.insert(extent));
    }
}

impl FromIterator<Extent> for ExtentSet {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut set = Self::default();
        set.extend(extents);
        set
    }
}

impl fmt::Debug for ExtentSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl From<ExtentSet> for Vec<(u64, u64)> {
    fn from(set: ExtentSet) -> Self {
        let mut at = 0;
        let pair = |extent: Extent| {
            let gap = extent.start.0 - std::mem::replace(&mut at, extent.end().0);
            (gap / SECTOR, extent.len / SECTOR)
        };
        set.iter().map(pair).collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for ExtentSet {
    type Error = &'static str;

    fn try_from(pairs: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let past = |at: u64, sectors: u64| {
            let end = sectors.checked_mul(SECTOR).and_then(|bytes| at.checked_add(bytes));
            end.filter(|&end| end < 1 << 63).ok_or("an extent beyond every disk")
        };
        let (mut set, mut at) = (Self::default(), 0);
        for (gap, len) in pairs {
            let start = past(at, gap)?;
            at = past(start, len)?;
            set.insert(Extent::of(&(start..at)));
        }
        Ok(set)
    }
}
