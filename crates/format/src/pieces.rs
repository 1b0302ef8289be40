//! A long attribute is kept in pieces, so that no item of it needs more than a sector.
//!
//! A merge must write each item in one place, and a full volume may have no free extent that is longer than that.
//!
//! The item under the attribute's name holds the first piece. The keys of the others sort before every name: a zero,
//! the name, a zero, and the piece's number from 1.

use crate::limits::MAX_XATTR_VALUE;
use crate::{Ino, Key, KeyRange, Kind};

/// Every piece but the last is this long. So is the longest target that a symbolic link's inode holds.
pub const PIECE_BYTES: usize = 2048;

/// The attribute that holds a longer target. No program can see or set it.
pub const TARGET_XATTR: &[u8] = b"target";

fn key(ino: Ino, name: &[u8], end: &[u8]) -> Key {
    Key::xattr(ino, &[&[0], name, end].concat())
}

/// The keys that the pieces after the first can have, in order.
pub fn later_keys(ino: Ino, name: &[u8]) -> impl Iterator<Item = Key> {
    (1..MAX_XATTR_VALUE.div_ceil(PIECE_BYTES) as u8).map(move |number| key(ino, name, &[0, number]))
}

/// Holds those, and no others.
pub fn later_range(ino: Ino, name: &[u8]) -> KeyRange {
    key(ino, name, &[0])..key(ino, name, &[1])
}

/// The keys of the first pieces of all a file's attributes.
pub fn first_range(ino: Ino) -> KeyRange {
    Key::xattr(ino, &[1])..crate::key::range::kind(ino, Kind::Xattr).end
}

/// The attribute's name and the piece's number, unless this is the key of a first piece.
pub fn as_later(key: &Key) -> Option<(&[u8], u8)> {
    match &key.rest[..] {
        [0, name @ .., 0, number] => Some((name, *number)),
        _ => None,
    }
}
