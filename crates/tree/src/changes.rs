//! Changes to a tree, in key order, packed into one allocation.

use std::ops::Range;

use shoal_format::Kind;

#[derive(Default)]
pub struct Changes {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

/// A key, with its value right behind it.
struct Place {
    start: usize,
    key_len: u32,
    /// One more than the value's length, or zero for a deletion.
    value_len: u32,
    replaces: Option<u64>,
    is_new: bool,
}

#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub key: &'a [u8],
    /// `None` deletes the key.
    pub value: Option<&'a [u8]>,
    /// The hash of the item that is in the leaves.
    pub replaces: Option<u64>,
    /// It comes from a run, and not from a middle level.
    pub is_new: bool,
}

impl Change<'_> {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// Whether it is to a directory's entry.
    pub fn is_name(&self) -> bool {
        self.key.get(8) == Some(&(Kind::Entry as u8))
    }
}

impl Changes {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.push_place(key, value, None, true);
    }

    /// Adds a change that knows what it replaces.
    pub fn push_change(&mut self, key: &[u8], value: Option<&[u8]>, replaces: Option<u64>, is_new: bool) {
        self.drop_last_if_idle();
        self.push_place(key, value, replaces, is_new);
    }

    fn push_place(&mut self, key: &[u8], value: Option<&[u8]>, replaces: Option<u64>, is_new: bool) {
        let value_len = value.map_or(0, |value| value.len() as u32 + 1);
        self.places.push(Place {
            start: self.bytes.len(),
            key_len: key.len() as u32,
            value_len,
            replaces,
            is_new,
        });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        self.places.last().map(|place| self.key_at(place))
    }

    pub fn set_last_replaces(&mut self, replaces: Option<u64>) {
        self.places.last_mut().expect("there is a change").replaces = replaces;
    }

    /// A key that was made and deleted again before it reached the leaves needs no leaf.
    pub fn drop_last_if_idle(&mut self) {
        if let Some(idle) = self.places.pop_if(|last| last.value_len == 0 && last.replaces.is_none()) {
            self.bytes.truncate(idle.start);
        }
    }

    pub fn all(&self) -> Range<usize> {
        0..self.places.len()
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.key_at(&self.places[index])
    }

    pub fn get(&self, index: usize) -> Change<'_> {
        let Place { start, key_len, value_len, replaces, is_new } = self.places[index];
        let (key, rest) = self.bytes[start..].split_at(key_len as usize);
        Change { key, value: value_len.checked_sub(1).map(|len| &rest[..len as usize]), replaces, is_new }
    }

    /// The size of their keys and values.
    pub fn bytes(&self, range: &Range<usize>) -> usize {
        let start = |index| self.places.get(index).map_or(self.bytes.len(), |place: &Place| place.start);
        start(range.end) - start(range.start)
    }

    /// Cuts those below `end` off the front of `range`. With no end, that is all.
    pub fn split_below(&self, range: &mut Range<usize>, end: Option<&[u8]>) -> Range<usize> {
        let is_below = |place: &Place| end.is_none_or(|end| self.key_at(place) < end);
        let places = &self.places[range.clone()];
        let count = if places.first().is_some_and(is_below) { places.partition_point(is_below) } else { 0 };
        range.start += count;
        range.start - count..range.start
    }

    fn key_at(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start..][..place.key_len as usize]
    }
}
