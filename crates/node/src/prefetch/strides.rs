//! Notices reads that go through a file in equal steps, as for one column of an array, and says what comes next.

use std::ops::Range;

use shoal_format::Ino;
use shoal_format::limits::SECTOR;

/// Each is a request of its own to the disk.
const MOST_AHEAD: u64 = 32;

/// Of the last few files that were read, latest first.
#[derive(Default)]
pub struct Strides([Stride; 8]);

#[derive(Default, Clone, Copy)]
struct Stride {
    ino: Ino,
    /// Where the last read began, and how far that was from the one before.
    start: u64,
    step: i64,
    /// How often that step has been repeated, and how many of the steps to come have been fetched.
    repeats: u64,
    fetched: u64,
}

impl Strides {
    /// Notes a read, and gives those to fetch now. No more than `most` bytes are ever fetched ahead of it.
    pub fn advance(&mut self, ino: Ino, read: &Range<u64>, most: u64) -> Vec<Range<u64>> {
        let place = self.0.iter().position(|stride| stride.ino == ino);
        self.0[..=place.unwrap_or(7)].rotate_right(1);
        let (last, len) = (self.0[0], read.end - read.start);
        let step = if place.is_some() { read.start.wrapping_sub(last.start) as i64 } else { 0 };
        let stride = &mut self.0[0];
        *stride = Stride { ino, start: read.start, step, repeats: 0, fetched: 0 };
        // Reads that leave no sector out are a pass through the file.
        if step != last.step || step.unsigned_abs() < len.saturating_add(SECTOR) {
            return Vec::new();
        }
        (stride.repeats, stride.fetched) = (last.repeats + 1, last.fetched.saturating_sub(1));
        let lead = (2 * stride.repeats).min(MOST_AHEAD).min(most / len.max(SECTOR));
        let next = |steps: u64| {
            let start = read.start.checked_add_signed(step.checked_mul(steps as i64)?)?;
            Some(start - start % SECTOR..start.checked_add(len)?)
        };
        let ahead = (stride.fetched + 1..=lead).map_while(next).collect();
        stride.fetched = stride.fetched.max(lead);
        ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fetched(starts: &[u64]) -> Vec<u64> {
        let mut strides = Strides::default();
        let read = |start: &u64| strides.advance(Ino(5), &(start << 20..(start << 20) + 8), u64::MAX);
        starts.iter().flat_map(read).map(|bytes| bytes.start >> 20).collect()
    }

    #[test]
    fn each_step_is_fetched_once_in_either_direction() {
        assert_eq!(fetched(&[1, 3, 5, 7]), [7, 9, 11, 13, 15]);
        assert_eq!(fetched(&[4, 3, 2, 1]), [1, 0]);
        assert_eq!(fetched(&[1, 3, 4, 4, 4, 9]), [0; 0]);
    }
}
