//! A page of a B+tree. Runs, the main tree, the free tree and the tag index are all made of these.
//!
//! ```text
//! page:     entries, restarts (u32 each), count of entries (u32), level (u8)
//! entry:    2 × shared + 1 if it replaces an item, suffix length, value length + 1 or 0 for a tombstone
//!           (varints), suffix, value, the hash of the item that it replaces (u64)
//! pointer:  address (u64), length (u23), whether it has parity (1 bit), length of the front (u8), checksum (u64)
//! ```
//!
//! Numbers are little-endian. A key is the first `shared` bytes of the key before, then the suffix.
//! Every sixteenth entry shares nothing and has its offset among the restarts, so a page is searched
//! where it lies in the cache. Keys strictly ascend, and no page is empty.
//!
//! Only the entries of runs and middle levels replace items. With those hashes, the ledger of any part of a
//! run can be worked out without reading the leaves that it will change.
//!
//! Level 0 is a leaf, whose entries are items. In a higher page each value is a pointer to a page
//! exactly one level down, so no descent can loop. That child holds the keys from its entry's key up
//! to the next entry's. The first entry's key is empty: it stands for the page's own lower bound.

use std::ops::Range;

use bytes::Bytes;

use crate::block::StoredPtr;
use crate::limits::{MAX_KEY, MAX_VALUE};
use crate::{DiskAddr, Malformed, Ptr, varint};

const BAD: Malformed = Malformed("page");
const RESTART_EVERY: usize = 16;
const TRAILER: usize = 5;
const HASH: usize = 8;
/// Inner pages have two children or more, bar those at a tree's right edge, so no tree is higher.
const MAX_LEVEL: u8 = 64;

/// A page whose trailer makes sense. Its entries are checked as they are read. Cheap to clone.
#[derive(Debug, Clone)]
pub struct Page {
    bytes: Bytes,
    level: u8,
    count: usize,
    entries_end: usize,
}

impl Page {
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let (body, &[a, b, c, d, level]) = bytes.split_last_chunk::<TRAILER>().ok_or(BAD)?;
        let count = u32::from_le_bytes([a, b, c, d]) as usize;
        let entries_end = body.len().checked_sub(4 * count.div_ceil(RESTART_EVERY)).ok_or(BAD)?;
        if count == 0 || level > MAX_LEVEL {
            return Err(BAD);
        }
        Ok(Self { bytes, level, count, entries_end })
    }

    /// The page, if it is of the level that its parent calls for. A root has no such level.
    pub fn at_level(self, level: Option<u8>) -> Result<Self, Malformed> {
        if level.is_none_or(|level| level == self.level) { Ok(self) } else { Err(Malformed("page level")) }
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    /// The level of its children, or `None` for a leaf.
    pub fn child_level(&self) -> Option<u8> {
        self.level.checked_sub(1)
    }

    /// How many entries it has.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn first_key(&self) -> Result<&[u8], Malformed> {
        self.restart_key(0)
    }

    /// A reader at the first entry.
    pub fn read(self) -> Result<Reader, Malformed> {
        let mut reader = Reader {
            page: self,
            index: 0,
            key: Vec::with_capacity(64),
            value: None,
            replaces: false,
            next: 0,
        };
        reader.load(true)?;
        if reader.page.level > 0 && !reader.key.is_empty() { Err(BAD) } else { Ok(reader) }
    }

    fn restart(&self, number: usize) -> usize {
        let at = self.entries_end + 4 * number;
        u32::from_le_bytes(self.bytes[at..at + 4].try_into().expect("four bytes")) as usize
    }

    fn restart_key(&self, number: usize) -> Result<&[u8], Malformed> {
        self.entry(self.restart(number)).map(|entry| entry.suffix).ok_or(BAD)
    }

    #[inline]
    fn entry(&self, offset: usize) -> Option<Stored<'_>> {
        let mut rest = self.bytes.get(offset..self.entries_end)?;
        let (shared, suffix_len) = (varint::take(&mut rest)?, varint::take(&mut rest)?);
        let (shared, replaces) = (shared / 2, shared % 2 == 1);
        let value_len = varint::take(&mut rest)?.checked_sub(1);
        let (suffix, rest) = rest.split_at_checked(suffix_len)?;
        let start = self.entries_end - rest.len();
        let value = start..start + value_len.unwrap_or(0);
        let end = value.end + if replaces { HASH } else { 0 };
        let fits = shared + suffix_len <= MAX_KEY && value.len() <= MAX_VALUE && end <= self.entries_end;
        fits.then(|| Stored { shared, suffix, value: value_len.and(Some(value)), replaces, end })
    }
}

struct Stored<'a> {
    shared: usize,
    suffix: &'a [u8],
    value: Option<Range<usize>>,
    replaces: bool,
    end: usize,
}

/// A place in a page: at an entry, or past the last. It only moves forward.
#[derive(Debug, Clone)]
pub struct Reader {
    page: Page,
    index: usize,
    key: Vec<u8>,
    value: Option<Range<usize>>,
    replaces: bool,
    /// The offset of the entry after this one.
    next: usize,
}

impl Reader {
    pub fn page(&self) -> &Page {
        &self.page
    }

    #[inline]
    pub fn key(&self) -> Option<&[u8]> {
        (self.index < self.page.count).then_some(&self.key)
    }

    /// The key of the entry that it is at, or was last at.
    pub fn latest_key(&self) -> &[u8] {
        &self.key
    }

    /// The key, and the value unless it is a tombstone.
    #[inline]
    pub fn item(&self) -> Option<(&[u8], Option<&[u8]>)> {
        Some((self.key()?, self.value.clone().map(|value| &self.page.bytes[value])))
    }

    /// The hash of the item that this entry replaces.
    #[inline]
    pub fn replaces(&self) -> Option<u64> {
        let hash = self.page.bytes[..self.next].last_chunk().filter(|_| self.replaces)?;
        Some(u64::from_le_bytes(*hash))
    }

    /// The value, sharing the page's memory.
    pub fn shared_value(&self) -> Option<Bytes> {
        self.key().and(self.value.clone()).map(|value| self.page.bytes.slice(value))
    }

    /// What this entry of an inner page points to.
    pub fn child(&self) -> Result<Ptr, Malformed> {
        self.item().and_then(|(_, value)| decode_child(value?)).ok_or(BAD)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<(), Malformed> {
        self.index += 1;
        if self.index < self.page.count {
            self.load(false)
        } else if self.next == self.page.entries_end {
            Ok(())
        } else {
            Err(BAD)
        }
    }

    /// Moves on to the first entry that is not below `key`.
    pub fn skip_to(&mut self, key: &[u8]) -> Result<(), Malformed> {
        self.leap_towards(key)?;
        while self.key().is_some_and(|here| here < key) {
            self.advance()?;
        }
        Ok(())
    }

    /// In an inner page, from an entry that is not above `key`: gives the child that covers `key`,
    /// and stops at the entry after it, whose key is that child's upper bound.
    pub fn pass_child_for(&mut self, key: &[u8]) -> Result<Ptr, Malformed> {
        self.leap_towards(key)?;
        loop {
            let child = self.child()?;
            self.advance()?;
            if self.key().is_none_or(|next| next > key) {
                return Ok(child);
            }
        }
    }

    /// Moves to the last restart that is not above `key`, if that is ahead.
    fn leap_towards(&mut self, key: &[u8]) -> Result<(), Malformed> {
        let here = self.index / RESTART_EVERY;
        let (mut low, mut high) = (here, self.page.count.div_ceil(RESTART_EVERY));
        while low + 1 < high {
            // Past the first entry this is one of a series of keys, and the next is mostly near.
            let middle = if low == here && self.index > 0 { low + 1 } else { low.midpoint(high) };
            *(if self.page.restart_key(middle)? <= key { &mut low } else { &mut high }) = middle;
        }
        self.go_to_restart(low)
    }

    /// Unless it is there, or beyond, already.
    fn go_to_restart(&mut self, number: usize) -> Result<(), Malformed> {
        if number > self.index / RESTART_EVERY {
            (self.index, self.next) = (number * RESTART_EVERY, self.page.restart(number));
            self.load(false)?;
        }
        Ok(())
    }

    /// Decodes the entry at `next`, which is the `index`th.
    #[inline]
    fn load(&mut self, first: bool) -> Result<(), Malformed> {
        let entry = self.page.entry(self.next).ok_or(BAD)?;
        let replaced = self.key.get(entry.shared..).ok_or(BAD)?;
        let ascends = entry.suffix.first() > replaced.first() || entry.suffix > replaced || first;
        let restarts = !self.index.is_multiple_of(RESTART_EVERY)
            || entry.shared == 0 && self.page.restart(self.index / RESTART_EVERY) == self.next;
        if !(ascends && restarts) {
            return Err(BAD);
        }
        self.key.truncate(entry.shared);
        self.key.extend_from_slice(entry.suffix);
        (self.value, self.replaces, self.next) = (entry.value, entry.replaces, entry.end);
        Ok(())
    }
}

/// The value by which an inner page points to a child.
pub fn encode_child(ptr: Ptr) -> [u8; 20] {
    let (ptr, mut value) = (StoredPtr::from(ptr), [0; 20]);
    value[..8].copy_from_slice(&ptr.addr.0.to_le_bytes());
    value[8..12].copy_from_slice(&ptr.len.to_le_bytes());
    value[11] = ptr.front;
    value[12..].copy_from_slice(&ptr.sum.to_le_bytes());
    value
}

fn decode_child(value: &[u8]) -> Option<Ptr> {
    let (addr, rest) = value.split_first_chunk()?;
    let (&[a, b, c, front], sum) = rest.split_first_chunk()?;
    let (addr, len) = (DiskAddr(u64::from_le_bytes(*addr)), u32::from_le_bytes([a, b, c, 0]));
    Some(StoredPtr { addr, len, front, sum: u64::from_le_bytes(sum.try_into().ok()?) }.into())
}

/// How many bytes two keys have in common at the front.
#[inline]
pub fn shared_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// A page being filled.
#[derive(Debug, Default)]
pub struct PageWriter {
    entries: Vec<u8>,
    restarts: Vec<u8>,
    count: usize,
    last_key: Vec<u8>,
}

impl PageWriter {
    /// Takes over the entries of `page`, so that more can follow them. It must have none itself.
    pub fn resume(&mut self, page: &Page) -> Result<(), Malformed> {
        assert_eq!(self.count, 0, "a page is being filled");
        let mut last = page.clone().read()?;
        last.go_to_restart((page.count - 1) / RESTART_EVERY)?;
        while last.key().is_some() {
            last.advance()?;
        }
        self.entries.extend_from_slice(&page.bytes[..page.entries_end]);
        self.restarts.extend_from_slice(&page.bytes[page.entries_end..page.bytes.len() - TRAILER]);
        (self.count, self.last_key) = (page.count, last.key);
        Ok(())
    }

    /// Adds an entry, whose key must be above the last.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.push_change(key, value, None);
    }

    /// The same, with the hash of the item that it replaces.
    #[inline]
    pub fn push_change(&mut self, key: &[u8], value: Option<&[u8]>, replaces: Option<u64>) {
        assert!(
            key.len() <= MAX_KEY && value.is_none_or(|value| value.len() <= MAX_VALUE),
            "an item too large"
        );
        let mut shared = shared_prefix(&self.last_key, key);
        assert!(self.count == 0 || key.get(shared) > self.last_key.get(shared), "keys out of order");
        if self.count.is_multiple_of(RESTART_EVERY) {
            self.restarts.extend_from_slice(&(self.entries.len() as u32).to_le_bytes());
            shared = 0;
        }
        varint::put(&mut self.entries, 2 * shared + usize::from(replaces.is_some()));
        varint::put(&mut self.entries, key.len() - shared);
        varint::put(&mut self.entries, value.map_or(0, |value| value.len() + 1));
        self.entries.extend_from_slice(&key[shared..]);
        self.entries.extend_from_slice(value.unwrap_or_default());
        if let Some(hash) = replaces {
            self.entries.extend_from_slice(&hash.to_le_bytes());
        }
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
        self.count += 1;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The length of the page, were it finished now.
    pub fn bytes(&self) -> usize {
        self.entries.len() + self.restarts.len() + TRAILER
    }

    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Gives the page, in memory of just its size, and starts another.
    pub fn finish(&mut self, level: u8) -> Page {
        let trailer = (self.count as u32).to_le_bytes();
        let bytes = [&self.entries[..], &self.restarts, &trailer, &[level]].concat();
        self.entries.clear();
        self.restarts.clear();
        self.count = 0;
        Page::decode(bytes.into()).expect("a page has entries, and a tree few levels")
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn keys_of(bytes: Vec<u8>, sought: &[u8]) -> Result<Vec<Vec<u8>>, Malformed> {
        let mut reader = Page::decode(bytes.into())?.read()?;
        _ = reader.clone().pass_child_for(sought);
        reader.skip_to(sought)?;
        let mut keys = Vec::new();
        while let Some((key, _)) = reader.item() {
            keys.push(key.to_vec());
            reader.advance()?;
        }
        Ok(keys)
    }

    proptest! {
        #[test]
        fn a_page_that_is_resumed_is_the_same_as_one_written_at_once(
            items in btree_map(vec(0..3u8, 0..12), proptest::option::of(vec(any::<u8>(), 0..22)), 1..100),
            pause in any::<prop::sample::Index>(),
        ) {
            let (mut at_once, mut resumed) = (PageWriter::default(), PageWriter::default());
            for (nth, (key, value)) in items.iter().enumerate() {
                at_once.push(key, value.as_deref());
                resumed.push(key, value.as_deref());
                if nth == pause.index(items.len()) {
                    let page = resumed.finish(0);
                    resumed = PageWriter::default();
                    resumed.resume(&page).unwrap();
                }
            }
            assert_eq!(resumed.finish(0).bytes(), at_once.finish(0).bytes());
        }

        #[test]
        fn a_page_is_searched_rightly_and_no_change_to_it_breaks_the_order(
            items in btree_map(vec(0..3u8, 0..12), proptest::option::of(vec(any::<u8>(), 0..22)), 1..100),
            sought in vec(0..3u8, 0..12),
            changes in vec(any::<(prop::sample::Index, u8)>(), 50),
        ) {
            let mut writer = PageWriter::default();
            items.iter().for_each(|(key, value)| writer.push(key, value.as_deref()));
            let bytes = writer.finish(0).bytes().to_vec();
            let expected: Vec<_> = items.range(sought.clone()..).map(|(key, _)| key.clone()).collect();
            assert_eq!(keys_of(bytes.clone(), &sought), Ok(expected));
            for (place, byte) in changes {
                let mut changed = bytes.clone();
                *place.get_mut(&mut changed) = byte;
                assert!(keys_of(changed, &sought).unwrap_or_default().is_sorted_by(|a, b| a < b));
            }
        }
    }
}
