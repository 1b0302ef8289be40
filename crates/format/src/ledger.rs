//! The ledger, which lets "nothing synced is lost" be checked with no outside record.
//!
//! It is a count and an order-independent sum of hashes of a set. Each commit carries its change to
//! the ledgers of the live items and of the live tags; a merge or a compaction must balance before
//! it is published; and the checker recomputes both from the disk.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Ino;
use crate::tag::Change;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub count: i64,
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
}

impl Ledger {
    /// Of one item, by its encoded key and its value.
    pub fn of_item(key: &[u8], value: &[u8]) -> Self {
        Self::of_hash(item_hash(key, value))
    }

    /// Of one item, by its [`item_hash`].
    pub fn of_hash(sum: u64) -> Self {
        Self { count: 1, sum }
    }

    /// Of a change to one key, which has no `value` if it deletes, and `replaces` nothing if it creates.
    pub fn of_change(key: &[u8], value: Option<&[u8]>, replaces: Option<u64>) -> Self {
        value.map(|value| Self::of_item(key, value)).unwrap_or_default()
            - replaces.map(Self::of_hash).unwrap_or_default()
    }

    /// Of one index entry. A removal cancels the addition.
    pub fn of_tag(tag: TagHash, ino: Ino, change: Change) -> Self {
        let added = Self { count: 1, sum: xxh3_64_with_seed(&ino.0.to_le_bytes(), tag.0) };
        if change == Change::Added { added } else { -added }
    }
}

pub fn item_hash(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

/// A tag's bytes, hashed once for all its entries.
#[derive(Clone, Copy)]
pub struct TagHash(u64);

impl TagHash {
    /// Of what [`crate::Tag::as_bytes`] gives.
    pub fn of(tag: &[u8]) -> Self {
        Self(xxh3_64(tag))
    }
}

impl Add for Ledger {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) }
    }
}

impl Neg for Ledger {
    type Output = Self;
    fn neg(self) -> Self {
        Self { count: self.count.wrapping_neg(), sum: self.sum.wrapping_neg() }
    }
}

impl Sub for Ledger {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl AddAssign for Ledger {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Ledger {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Ledger {
    fn sum<I: Iterator<Item = Self>>(ledgers: I) -> Self {
        ledgers.fold(Self::default(), Add::add)
    }
}

/// The volume's totals, as of the latest commit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledgers {
    pub items: Ledger,
    pub tags: Ledger,
    /// Inodes of every type, for `statfs`.
    pub inodes: i64,
}
