//! A tag, `key=value`, in the form in which the index sorts it.
//!
//! ```text
//! tag:   the key, 0, a rank if the value is a number, the value with each 0 written as 0 255, 0 0
//! rank:  0 1, the top four bytes of the nearest `f64`, made to sort as numbers do
//! ```
//!
//! So tags sort by key. A key's numbers lie together, in order as far as their first six digits, and
//! its other values sort as bytes. No tag is a prefix of another: whatever is appended to one sorts with it.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::filter::number;
use crate::limits::{MAX_NAME, MAX_TAG_VALUE};

/// The extended attributes whose names start with this are tags.
pub const XATTR_PREFIX: &[u8] = b"user.tag.";

/// A file has this attribute, in its inode, if it had too many tags to take out of the index along with its last name.
/// No program can see or set it. It stands for [`Tag::NAMELESS`].
pub const NAMELESS_XATTR: &[u8] = b"nameless";

/// What a rank starts with.
pub(crate) const RANKED: [u8; 2] = [0, 1];
const RANK_BYTES: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadTag {
    #[error("a tag is written key=value")]
    NoEquals,
    #[error("a tag's key must be 1 to {} bytes, with no '=' and no NUL", MAX_NAME - XATTR_PREFIX.len())]
    Key,
    #[error("a tag's value may be at most {MAX_TAG_VALUE} bytes")]
    ValueTooLong,
}

/// The usual one takes no allocation. A commit goes through thousands, and would miss the processor's cache at each.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Tag(SmallVec<[u8; INLINE_BYTES]>);

const INLINE_BYTES: usize = 40;

impl Clone for Tag {
    /// The derived one would copy a byte at a time.
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Tag {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl Tag {
    /// Marks a file that searches must leave out, whatever other tags it still has. Its key is empty, so it
    /// sorts first, and no query can name it.
    // SAFETY: the length is within the array.
    pub const NAMELESS: Self = Self(unsafe { SmallVec::from_const_with_len_unchecked([0; INLINE_BYTES], 3) });

    pub fn new(key: &[u8], value: &[u8]) -> Result<Self, BadTag> {
        let mut bytes = SmallVec::new();
        Self::spell_by(key, value, |part| bytes.extend_from_slice(part))?;
        Ok(Self(bytes))
    }

    /// Replaces `bytes` with what [`Tag::as_bytes`] would give.
    pub fn spell(key: &[u8], value: &[u8], bytes: &mut Vec<u8>) -> Result<(), BadTag> {
        bytes.clear();
        Self::spell_by(key, value, |part| bytes.extend_from_slice(part))
    }

    fn spell_by(key: &[u8], value: &[u8], mut put: impl FnMut(&[u8])) -> Result<(), BadTag> {
        vet_parts(key, value.len())?;
        put(key);
        put(&[0]);
        if let Some(number) = number::nearest(value) {
            put(&rank(number));
        }
        for part in value.split_inclusive(|&byte| byte == 0) {
            put(part);
            if part.ends_with(&[0]) {
                put(&[255]);
            }
        }
        put(&[0, 0]);
        Ok(())
    }

    /// Whether these are the bytes of some tag.
    pub fn vet(bytes: &[u8]) -> Result<(), BadTag> {
        let (key, value) = split(bytes);
        let rank = number::nearest(value).map(rank);
        let between =
            bytes.strip_suffix(&[0, 0]).and_then(|rest| rest.get(key.len() + 1..rest.len() - value.len()));
        if between.is_none_or(|between| !between.iter().eq(rank.iter().flatten())) {
            return Err(BadTag::Key);
        }
        let mut parts = value.split(|&byte| byte == 0);
        let first = parts.next().map_or(0, <[u8]>::len);
        let len = parts.try_fold(first, |len, part| part.starts_with(&[255]).then(|| len + part.len()));
        vet_parts(key, len.ok_or(BadTag::Key)?)
    }

    /// From `key=value`.
    pub fn parse(text: &[u8]) -> Result<Self, BadTag> {
        let equals = text.iter().position(|&byte| byte == b'=').ok_or(BadTag::NoEquals)?;
        Self::new(&text[..equals], &text[equals + 1..])
    }

    /// The tag that an extended attribute stands for, or `None` if it is an ordinary attribute.
    pub fn of_xattr(name: &[u8], value: &[u8]) -> Option<Result<Self, BadTag>> {
        let nameless = || (name == NAMELESS_XATTR).then_some(Ok(Self::NAMELESS));
        name.strip_prefix(XATTR_PREFIX).map(|key| Self::new(key, value)).or_else(nameless)
    }

    /// The bytes by which the index sorts.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn key(&self) -> &[u8] {
        split(&self.0).0
    }

    pub fn value(&self) -> Vec<u8> {
        unescape(split(&self.0).1)
    }
}

fn vet_parts(key: &[u8], value_len: usize) -> Result<(), BadTag> {
    if key.is_empty()
        || key.len() > MAX_NAME - XATTR_PREFIX.len()
        || key.iter().any(|b| matches!(b, 0 | b'='))
    {
        return Err(BadTag::Key);
    }
    if value_len > MAX_TAG_VALUE { Err(BadTag::ValueTooLong) } else { Ok(()) }
}

/// Never falls as the number rises.
pub(crate) fn rank(number: f64) -> [u8; RANK_BYTES] {
    // Adding zero makes -0 into 0.
    let top = ((number + 0.0).to_bits() >> 32) as u32;
    let [a, b, c, d] = if top >> 31 == 1 { !top } else { top | 1 << 31 }.to_be_bytes();
    [RANKED[0], RANKED[1], a, b, c, d]
}

/// The key in a tag's bytes, and the value with its zeros still escaped.
pub fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut parts = bytes[..bytes.len().saturating_sub(2)].splitn(2, |&byte| byte == 0);
    let (key, value) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    (key, if value.starts_with(&RANKED) { value.get(RANK_BYTES..).unwrap_or_default() } else { value })
}

pub fn unescape(escaped: &[u8]) -> Vec<u8> {
    let mut parts = escaped.split(|&byte| byte == 0);
    let mut value = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        value.push(0);
        value.extend(part.iter().skip(1));
    }
    value
}

impl TryFrom<Bytes> for Tag {
    type Error = BadTag;

    /// From what [`Tag::as_bytes`] gave.
    fn try_from(bytes: Bytes) -> Result<Self, BadTag> {
        Self::vet(&bytes).map(|()| Self(SmallVec::from_slice(&bytes)))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.key().escape_ascii(), self.value().escape_ascii())
    }
}

impl fmt::Debug for Tag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What an index entry says of a tag and a file. The entries for one pair strictly alternate in
/// commit order, so they are summed: the file has the tag if they come to one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    Added,
    Removed,
}

impl Change {
    pub fn weight(self) -> i64 {
        match self {
            Change::Added => 1,
            Change::Removed => -1,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const PARTS: &[&[u8]] =
        &[&[0], &[0, 0], &[0, 255], &[255], b"b", b"2", &[0, 1, 192, 0, 0, 0], &[b'c'; MAX_TAG_VALUE - 1]];

    proptest! {
        #[test]
        fn just_the_bytes_that_some_tag_spells_pass(
            key in vec(select(&b"aaaaa=\0"[..]), 0..3),
            rest in vec(select(PARTS), 0..5),
            framed in prop::bool::weighted(0.8),
        ) {
            let frame: &[u8] = if framed { &[0] } else { &[] };
            let bytes = [&key, frame, &rest.concat(), frame, frame].concat();
            let (key, value) = split(&bytes);
            let is_spelt = Tag::new(key, &unescape(value)).is_ok_and(|tag| tag.as_bytes() == bytes);
            assert_eq!(Tag::vet(&bytes).is_ok(), is_spelt);
        }
    }
}
