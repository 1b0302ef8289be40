//! A write that the file has, and that is still being copied into its twin's pages.
//!
//! The file gets it in one transaction, so that no refusal or crash leaves a part. Until a page has been given its part, a
//! write-back of that page would put the old bytes back. So those are replaced on their way. And if the page is
//! reclaimed, a fault gets the old bytes again. Otherwise a program could see the write, and store before the copy undid that.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use shoal_format::Ino;

use crate::state::State;

pub struct Uncopied {
    offset: u64,
    data: Bytes,
    /// What the twin has in its place, and which of those bytes have come by write-backs.
    old: Vec<u8>,
    written_back: RangeSet<u64>,
    /// The bytes of the file that the twin may have as they were before.
    pub left: RangeSet<u64>,
}

impl Uncopied {
    /// It has no effect until [`State::begin_copying`].
    pub fn new(offset: u64, data: Bytes) -> Self {
        Self { offset, old: vec![0; data.len()], data, written_back: RangeSet::new(), left: RangeSet::new() }
    }

    pub fn bytes(&self) -> Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }

    /// The file had these bytes at some time since this was made.
    pub fn note_old(&mut self, old: &[u8]) {
        for gap in self.written_back.gaps(&self.bytes()) {
            copy(&gap, (self.offset, old), (self.offset, &mut self.old));
        }
    }

    fn part(&self, bytes: &Range<u64>) -> Bytes {
        self.data.slice((bytes.start - self.offset) as usize..(bytes.end - self.offset) as usize)
    }

    pub fn first_left(&self) -> Option<(u64, Bytes)> {
        self.left.first().map(|bytes| (bytes.start, self.part(bytes)))
    }

    /// What the file must get for `pages` that are written back at `offset`.
    pub fn take_write_back(&mut self, offset: u64, pages: &[u8]) -> Bytes {
        let (all, mut pages) = (offset..offset + pages.len() as u64, pages.to_vec());
        copy(&all, (offset, &pages), (self.offset, &mut self.old));
        self.left.iter().for_each(|left| copy(left, (self.offset, &self.data), (offset, &mut pages)));
        self.written_back.insert(all);
        pages.into()
    }

    /// What a fault must get for the `parts` that the file has at `offset`.
    pub fn hide_from_fault(&self, offset: u64, parts: &[Bytes]) -> Bytes {
        let mut pages = parts.concat();
        self.left.iter().for_each(|left| copy(left, (self.offset, &self.old), (offset, &mut pages)));
        pages.into()
    }
}

/// Copies those of a file's `bytes` that both buffers hold. Each comes with its offset in the file.
fn copy(bytes: &Range<u64>, (from_at, from): (u64, &[u8]), (to_at, to): (u64, &mut [u8])) {
    let start = bytes.start.max(from_at).max(to_at);
    let end = bytes.end.min(from_at + from.len() as u64).min(to_at + to.len() as u64);
    if start < end {
        let within = |at: u64| (start - at) as usize..(end - at) as usize;
        to[within(to_at)].copy_from_slice(&from[within(from_at)]);
    }
}

impl State {
    /// Comes as the file gets the write.
    pub fn begin_copying(&mut self, ino: Ino) {
        let Some(mut write) = self.promises.pages.uncopied.remove(&ino) else { return };
        let mut bytes = write.bytes();
        while let Some(given) = self.promises.first_given(ino, &bytes) {
            bytes.start = given.end;
            write.left.insert(given);
        }
        self.promises.pages.uncopied.insert(ino, write);
    }
}
