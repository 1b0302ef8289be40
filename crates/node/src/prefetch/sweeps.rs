//! Notices short reads that work their way forwards through a file, though not in any exact order.
//!
//! HDF5 steps aside to its index every few dozen chunks, and skips the chunks that it doesn't want. Each step aside would
//! end a pass or a stride, and each area (`around`) would be fetched only after three misses. So we look only at which
//! area a read is in. We go no further ahead than the sweep has come, so a wrong guess at most doubles what is read.

use std::ops::Range;

use shoal_format::Ino;

use super::around::{AREA_BYTES, MISSES};

/// Of the last few files that were read, latest first.
#[derive(Default)]
pub struct Sweeps([Sweep; 8]);

#[derive(Default, Clone, Copy)]
struct Sweep {
    ino: Ino,
    /// The number of the furthest area, and how many reads that has had.
    area: u64,
    reads: u8,
    /// How many areas in a row, before that one, had enough reads to be worth fetching whole.
    passed: u64,
    fetched_to: u64,
}

impl Sweeps {
    /// Notes a read. If it is part of a sweep, gives the bytes to fetch now, which go at most `most` beyond its area.
    pub fn advance(&mut self, ino: Ino, offset: u64, most: u64) -> Option<Range<u64>> {
        let place = self.0.iter().position(|sweep| sweep.ino == ino);
        self.0[..=place.unwrap_or(7)].rotate_right(1);
        let (sweep, area) = (&mut self.0[0], offset / AREA_BYTES);
        match place.and(area.checked_signed_diff(sweep.area)) {
            Some(-1) => {}
            Some(0) => sweep.reads = sweep.reads.saturating_add(1),
            Some(1) if sweep.reads >= MISSES => {
                *sweep = Sweep { area, reads: 1, passed: sweep.passed + 1, ..*sweep }
            }
            _ => *sweep = Sweep { ino, area, reads: 1, passed: 0, fetched_to: 0 },
        }
        let lead = Some(sweep.passed.min(most / AREA_BYTES)).filter(|lead| *lead >= 2)?;
        let (from, to) = (sweep.fetched_to.max(sweep.area), sweep.area + 1 + lead);
        sweep.fetched_to = to;
        Some(from.saturating_mul(AREA_BYTES)..to.saturating_mul(AREA_BYTES))
    }
}
