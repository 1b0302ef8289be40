//! Bytes that a `write`, a copy or a punch has changed behind a mapped page.
//!
//! A `write` passes by the kernel's cache, which drops the pages concerned before and after. But in
//! between, another thread may fault one in and store to some other byte of it. The kernel then writes
//! the whole page back, and would undo the `write`. So a page that is written back leaves alone what
//! was written since it was read. A store to those very bytes raced with the `write`, and may lose.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use shoal_format::Ino;

/// Has an entry for each open file of which the kernel has read pages.
#[derive(Default)]
pub struct Overtaken(BTreeMap<Ino, RangeSet<u64>>);

impl Overtaken {
    pub fn pages_read(&mut self, ino: Ino, bytes: Range<u64>) {
        let overtaken = self.0.entry(ino).or_default();
        if !bytes.is_empty() {
            overtaken.remove(bytes);
        }
    }

    pub fn written(&mut self, ino: Ino, bytes: Range<u64>) {
        if let Some(overtaken) = self.0.get_mut(&ino).filter(|_| !bytes.is_empty()) {
            overtaken.insert(bytes);
        }
    }

    pub fn closed(&mut self, ino: Ino) {
        self.0.remove(&ino);
    }

    /// The first stretch of `bytes` that may be written back.
    pub fn first_current(&self, ino: Ino, bytes: Range<u64>) -> Option<Range<u64>> {
        match self.0.get(&ino) {
            _ if bytes.is_empty() => None,
            Some(overtaken) => overtaken.gaps(&bytes).next(),
            None => Some(bytes),
        }
    }
}
