//! A write that the file has, and that is still being copied into its twin's pages.
//!
//! The file gets it in one transaction, so that no refusal or crash leaves a part. Until a page has been given its part, a
//! write-back of that page would put the old bytes back. So those are replaced on their way.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use shoal_format::Ino;

use crate::state::State;

pub struct Uncopied {
    offset: u64,
    data: Bytes,
    /// The bytes of the file that the twin may have as they were before.
    pub left: RangeSet<u64>,
}

impl Uncopied {
    /// It has no effect until [`State::begin_copying`].
    pub fn new(offset: u64, data: Bytes) -> Self {
        Self { offset, data, left: RangeSet::new() }
    }

    fn part(&self, bytes: &Range<u64>) -> Bytes {
        self.data.slice((bytes.start - self.offset) as usize..(bytes.end - self.offset) as usize)
    }

    pub fn first_left(&self) -> Option<(u64, Bytes)> {
        self.left.first().map(|bytes| (bytes.start, self.part(bytes)))
    }

    /// What the file must get for `pages` that are written back at `offset`.
    pub fn lay_over(&self, offset: u64, pages: &[u8]) -> Bytes {
        let (all, mut pages) = (offset..offset + pages.len() as u64, pages.to_vec());
        for left in self.left.overlapping(&all) {
            let both = left.start.max(all.start)..left.end.min(all.end);
            let part = self.part(&both);
            pages[(both.start - offset) as usize..][..part.len()].copy_from_slice(&part);
        }
        pages.into()
    }
}

impl State {
    /// Comes as the file gets the write.
    pub fn begin_copying(&mut self, ino: Ino) {
        let Some(mut write) = self.promises.pages.uncopied.remove(&ino) else { return };
        let mut bytes = write.offset..write.offset + write.data.len() as u64;
        while let Some(given) = self.promises.first_given(ino, &bytes) {
            bytes.start = given.end;
            write.left.insert(given);
        }
        self.promises.pages.uncopied.insert(ino, write);
    }
}
