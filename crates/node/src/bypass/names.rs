//! One ring's leases on names. Every operation of the node asks about them, so they are kept by directory.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::{Ino, KeyRange};
use shoal_ring::Terms;

pub type Directories = RangeInclusive<Ino>;

pub const EVERYWHERE: Directories = Ino(0)..=Ino(u64::MAX);

pub fn directories(keys: &KeyRange) -> Directories {
    keys.start.ino..=keys.end.ino.max(keys.start.ino)
}

pub fn places(dirs: Directories) -> RangeInclusive<(Ino, usize)> {
    (*dirs.start(), 0)..=(*dirs.end(), usize::MAX)
}

pub struct NameLease {
    pub slot: usize,
    pub serial: u32,
    pub terms: Terms,
    /// How many names its filter is meant for.
    pub room: usize,
    pub keys: KeyRange,
    pub is_joint: bool,
    pub began: Instant,
    pub used: Instant,
    pub looks: u32,
}

impl NameLease {
    pub fn ranges(&self) -> [KeyRange; 2] {
        [range::body(self.keys.start.ino), self.keys.clone()]
    }

    pub fn overlaps(&self, keys: &KeyRange) -> bool {
        self.ranges().iter().any(|leased| range::overlap(leased, keys))
    }
}

#[derive(Default)]
pub struct Names {
    by_place: BTreeMap<(Ino, usize), Box<NameLease>>,
    /// The directory of each slot's last lease.
    directories: BTreeMap<usize, Ino>,
}

impl Names {
    pub fn len(&self) -> usize {
        self.by_place.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    /// Its slot must be free.
    pub fn add(&mut self, lease: NameLease) {
        debug_assert!(self.in_slot(lease.slot).is_none());
        self.directories.insert(lease.slot, lease.keys.start.ino);
        self.by_place.insert((lease.keys.start.ino, lease.slot), Box::new(lease));
    }

    pub fn in_slot(&mut self, slot: usize) -> Option<&mut NameLease> {
        self.by_place.get_mut(&(*self.directories.get(&slot)?, slot)).map(Box::as_mut)
    }

    pub fn within(&self, dirs: Directories) -> impl Iterator<Item = &NameLease> {
        self.by_place.range(places(dirs)).map(|(_, lease)| &**lease)
    }

    pub fn within_mut(&mut self, dirs: Directories) -> impl Iterator<Item = &mut NameLease> {
        self.by_place.range_mut(places(dirs)).map(|(_, lease)| &mut **lease)
    }

    pub fn overlapping(&self, keys: &KeyRange) -> impl Iterator<Item = &NameLease> {
        self.within(directories(keys)).filter(|lease| lease.overlaps(keys))
    }

    /// Gives the slots of those that it removes.
    pub fn remove(
        &mut self,
        dirs: Directories,
        is_over: impl Fn(&NameLease) -> bool,
    ) -> impl Iterator<Item = usize> {
        self.by_place.extract_if(places(dirs), move |_, lease| is_over(lease)).map(|((_, slot), _)| slot)
    }
}
