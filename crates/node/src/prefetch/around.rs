//! Reading around: for reads that keep near one another, in no order that can be foreseen.
//!
//! A database jumps about in one file, and `grep -r` or `import` among the small files of a directory. A read that misses
//! the cache costs a round trip, in which time the disk could have sent some hundreds of KiB. So misses are counted for
//! each *area* of about a MiB, and once they have cost as much as all of it would, all of it is fetched. Whatever
//! the reads do next, they take at most about twice as long as with the better choice.

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use shoal_format::item::Span;
use shoal_format::limits::{SECTOR, SPAN_BYTES};
use shoal_format::{Ino, Key, Ptr};

use crate::items::Items;

pub const AREA_BYTES: u64 = 1 << 20;
/// Files that were made one after another, as a directory's mostly are, have numbers side by side.
const AREA_FILES: u64 = 64;
/// Small files are of any size up to a span, so an area of them is cut off here.
const MOST_SECTORS: usize = (2 * AREA_BYTES / SECTOR) as usize;
/// As many as cost about what an area does.
pub const MISSES: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Area {
    /// Of a file, from this offset.
    Part(Ino, u64),
    /// The files of one span or less, from this number.
    SmallFiles(Ino),
}

impl Area {
    /// For a read at `offset` of a file of `size`.
    pub fn of(ino: Ino, offset: u64, size: u64) -> Self {
        if size <= SPAN_BYTES {
            Area::SmallFiles(Ino(ino.0 - ino.0 % AREA_FILES))
        } else {
            Area::Part(ino, offset - offset % AREA_BYTES)
        }
    }

    /// Its sectors that are on the disk, as far as `items` has them at hand. A guess takes no lock from anybody.
    pub fn sectors(self, items: &Items) -> Vec<Ptr> {
        let span = |ino, index| Span::decode(&items.get(&Key::span(ino, index)).ok()??).ok();
        let spans: Vec<Span> = match self {
            Area::Part(ino, offset) => {
                let indexes = offset / SPAN_BYTES..(offset + AREA_BYTES) / SPAN_BYTES;
                indexes.filter_map(|index| span(ino, index)).collect()
            }
            Area::SmallFiles(first) => {
                let inos = (first.0..first.0 + AREA_FILES).map(Ino);
                inos.filter_map(|ino| span(ino, 0).filter(|_| span(ino, 1).is_none())).collect()
            }
        };
        let sectors = spans.into_iter().flat_map(|span| span.0).flatten();
        sectors.filter(|ptr| items.unwritten(ptr.addr).is_none()).take(MOST_SECTORS).collect()
    }
}

/// By area. It forgets those that are further apart in time than the cache of data could bridge.
pub struct Misses(Mutex<Cache<Area, u8, UnitWeighter, FixedState>>);

impl Misses {
    pub fn new(cache_bytes: u64) -> Self {
        let areas = cache_bytes / (MOST_SECTORS as u64 * SECTOR);
        Self(Mutex::new(Cache::with(areas, UnitWeighter, FixedState::default(), DefaultLifecycle::default())))
    }

    /// Counts one, and says whether it is time to fetch the whole area.
    pub fn count(&self, area: Area) -> bool {
        let mut areas = self.0.lock();
        let misses = areas.get(&area).map_or(1, |misses| misses + 1);
        areas.insert(area, misses % MISSES);
        misses == MISSES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fetches(cache_bytes: u64, areas: u64) -> usize {
        let misses = Misses::new(cache_bytes);
        let area = |read: u64| Area::of(Ino(7), read % areas * AREA_BYTES, u64::MAX);
        (0..areas * u64::from(MISSES)).filter(|read| misses.count(area(*read))).count()
    }

    #[test]
    fn areas_are_fetched_only_as_far_as_the_cache_could_hold_them() {
        assert_eq!(fetches(64 * AREA_BYTES, 16), 16);
        assert!(fetches(64 * AREA_BYTES, 10_000) <= 64);
        assert_eq!(fetches(AREA_BYTES, 1), 0);
    }
}
