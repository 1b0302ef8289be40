//! The one ordered key space, by inode number first.
//!
//! In a tree a key is `ino` (8 bytes, big-endian), `kind` (1 byte), `rest`; those bytes sort as
//! [`Key`] does. Locks cover ranges of the same keys, so the order of [`Kind`] decides what can be
//! locked together.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::INODE_GROUP;
use crate::{Incarnation, Ino, Malformed, Slot};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Kind {
    /// An [`Inode`](crate::inode::Inode).
    Inode,
    /// A [`Stamp`](crate::item::Stamp), by slot (4 bytes, big-endian).
    Stamp,
    /// The value of an extended attribute that is too large for the inode, by name, or one of its [`pieces`](crate::pieces).
    Xattr,
    /// One of a file's names beyond the first, by parent (8 bytes, big-endian) and name. No value.
    Link,
    /// A [`Span`](crate::item::Span), by its index (8 bytes, big-endian).
    Span,
    /// An [`Entry`](crate::item::Entry), by name.
    Entry,
    /// Under [`Ino::VOLUME`]: a file whose space is still to be freed, by the incarnation that must
    /// see to it and the file (8 bytes each, big-endian). No value.
    Orphan,
    /// Never stored, only locked: shared by every node that has the file open.
    Open,
}

impl Kind {
    const ALL: [Kind; 8] = [
        Kind::Inode,
        Kind::Stamp,
        Kind::Xattr,
        Kind::Link,
        Kind::Span,
        Kind::Entry,
        Kind::Orphan,
        Kind::Open,
    ];
}

/// An item's key, or a point between keys at which a range starts or ends.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub ino: Ino,
    pub kind: Kind,
    pub rest: SmallVec<[u8; 24]>,
}

/// Keys from `start`, up to but without `end`.
pub type KeyRange = Range<Key>;

impl Clone for Key {
    /// The derived one would copy `rest` a byte at a time.
    fn clone(&self) -> Self {
        Self::new(self.ino, self.kind, &self.rest)
    }
}

impl Key {
    pub fn new(ino: Ino, kind: Kind, rest: &[u8]) -> Self {
        Self { ino, kind, rest: SmallVec::from_slice(rest) }
    }

    /// The least key of this inode and kind.
    pub fn first(ino: Ino, kind: Kind) -> Self {
        Self { ino, kind, rest: SmallVec::new() }
    }

    pub fn inode(ino: Ino) -> Self {
        Self::first(ino, Kind::Inode)
    }

    pub fn stamp(dir: Ino, slot: Slot) -> Self {
        Self::new(dir, Kind::Stamp, &slot.0.to_be_bytes())
    }

    pub fn xattr(ino: Ino, name: &[u8]) -> Self {
        Self::new(ino, Kind::Xattr, name)
    }

    pub fn link(ino: Ino, parent: Ino, name: &[u8]) -> Self {
        Self::new(ino, Kind::Link, &[&parent.0.to_be_bytes(), name].concat())
    }

    pub fn span(ino: Ino, index: u64) -> Self {
        Self::new(ino, Kind::Span, &index.to_be_bytes())
    }

    pub fn entry(dir: Ino, name: &[u8]) -> Self {
        Self::new(dir, Kind::Entry, name)
    }

    pub fn orphan(keeper: Incarnation, ino: Ino) -> Self {
        Self::new(Ino::VOLUME, Kind::Orphan, &[keeper.0.to_be_bytes(), ino.0.to_be_bytes()].concat())
    }

    pub fn open(ino: Ino) -> Self {
        Self::first(ino, Kind::Open)
    }

    /// Never stored, since a regular file has no entries. It is shared by the nodes whose mapped pages of the file may be pinned.
    pub fn watch(file: Ino) -> Self {
        Self::first(file, Kind::Entry)
    }

    /// The parent and name of a [`Kind::Link`].
    pub fn as_link(&self) -> Result<(Ino, &[u8]), Malformed> {
        let (parent, name) = self.rest.split_first_chunk().ok_or(Malformed("link key"))?;
        Ok((Ino(u64::from_be_bytes(*parent)), name))
    }

    /// The index of a [`Kind::Span`].
    pub fn as_span(&self) -> Result<u64, Malformed> {
        self.rest[..].try_into().map(u64::from_be_bytes).map_err(|_| Malformed("span key"))
    }

    /// The keeper and file of a [`Kind::Orphan`].
    pub fn as_orphan(&self) -> Result<(Incarnation, Ino), Malformed> {
        let both = self.rest[..].try_into().map(u128::from_be_bytes).map_err(|_| Malformed("orphan key"))?;
        Ok((Incarnation((both >> 64) as u64), Ino(both as u64)))
    }

    /// The least key above this one.
    #[must_use]
    pub fn next(&self) -> Self {
        let mut next = self.clone();
        next.rest.push(0);
        next
    }

    /// The first inode whose own item isn't below this key.
    pub fn next_inode(&self) -> Ino {
        if *self == Self::inode(self.ino) { self.ino } else { self.ino.next() }
    }

    /// The range that holds this key alone.
    pub fn only(&self) -> KeyRange {
        self.clone()..self.next()
    }

    /// The shortest key that is above `self` and not above `high`.
    #[must_use]
    pub fn separator(&self, high: &Key) -> Key {
        debug_assert!(self < high);
        if self.ino != high.ino {
            Key::inode(high.ino)
        } else if self.kind != high.kind {
            Key::first(high.ino, high.kind)
        } else {
            let shared = self.rest.iter().zip(&high.rest).take_while(|(a, b)| a == b).count();
            Key::new(high.ino, high.kind, &high.rest[..=shared])
        }
    }

    pub fn encode_onto(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ino.0.to_be_bytes());
        out.push(self.kind as u8);
        out.extend_from_slice(&self.rest);
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(9 + self.rest.len());
        self.encode_onto(&mut out);
        out
    }

    /// The least key whose bytes are not below `bound`, which may be any prefix of a key.
    pub fn least_from(bound: &[u8]) -> Self {
        let mut front = [0; 9];
        front[..bound.len().min(9)].copy_from_slice(&bound[..bound.len().min(9)]);
        let [ino @ .., _] = front;
        let key = Key::decode(if bound.len() < 9 { &front } else { bound });
        key.unwrap_or_else(|_no_such_kind| Key::inode(Ino(u64::from_be_bytes(ino)).next()))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let Some((ino, [kind, rest @ ..])) = bytes.split_first_chunk() else { return Err(Malformed("key")) };
        let kind = *Kind::ALL.get(usize::from(*kind)).ok_or(Malformed("key"))?;
        Ok(Self::new(Ino(u64::from_be_bytes(*ino)), kind, rest))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{:?}/{}", self.ino, self.kind, self.rest.escape_ascii())
    }
}

/// The ranges that have names.
pub mod range {
    use super::*;

    /// Every key of these inodes.
    pub fn inodes(inos: Range<Ino>) -> KeyRange {
        Key::inode(inos.start)..Key::inode(inos.end)
    }

    /// Every key that there can be.
    pub fn all() -> KeyRange {
        inodes(Ino(0)..Ino(u64::MAX))
    }

    /// Every key of one inode.
    pub fn whole(ino: Ino) -> KeyRange {
        inodes(ino..ino.next())
    }

    /// Every key of the aligned group that `ino` is in.
    pub fn group(ino: Ino) -> KeyRange {
        let first = ino.0 - ino.0 % INODE_GROUP;
        inodes(Ino(first)..Ino(first.saturating_add(INODE_GROUP)))
    }

    /// All that describes a file or a directory itself, which is always locked as one.
    pub fn body(ino: Ino) -> KeyRange {
        Key::inode(ino)..Key::first(ino, Kind::Entry)
    }

    /// One inode's keys of one kind.
    pub fn kind(ino: Ino, kind: Kind) -> KeyRange {
        let end = Kind::ALL.get(kind as usize + 1).map_or(Key::inode(ino.next()), |&k| Key::first(ino, k));
        Key::first(ino, kind)..end
    }

    /// The orphans that one incarnation keeps.
    pub fn orphans(keeper: Incarnation) -> KeyRange {
        Key::orphan(keeper, Ino(0))..Key::orphan(keeper.next(), Ino(0))
    }

    /// Whether it is what [`Key::only`] gives.
    pub fn is_single(KeyRange { start, end }: &KeyRange) -> bool {
        (start.ino, start.kind) == (end.ino, end.kind) && end.rest.split_last() == Some((&0, &start.rest[..]))
    }

    pub fn overlap(a: &KeyRange, b: &KeyRange) -> bool {
        a.start < b.end && b.start < a.end
    }

    pub fn covers(outer: &KeyRange, inner: &KeyRange) -> bool {
        outer.start <= inner.start && inner.end <= outer.end
    }

    /// The part of `a` that is in `b`.
    pub fn clip(a: &KeyRange, b: &KeyRange) -> KeyRange {
        (&a.start).max(&b.start).clone()..(&a.end).min(&b.end).clone()
    }
}
