//! Changes to a tree, in key order, packed into one allocation.

use std::ops::Range;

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
}

impl Changes {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let value_len = value.map_or(0, |value| value.len() as u32 + 1);
        self.places.push(Place { start: self.bytes.len(), key_len: key.len() as u32, value_len });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    pub fn all(&self) -> Range<usize> {
        0..self.places.len()
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.key_at(&self.places[index])
    }

    /// The new value, or `None` if the key is deleted.
    pub fn value(&self, index: usize) -> Option<&[u8]> {
        let Place { start, key_len, value_len } = self.places[index];
        Some(&self.bytes[start + key_len as usize..][..value_len.checked_sub(1)? as usize])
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
