//! The items of the tag index: lists of inodes, each added or removed.
//!
//! ```text
//! key:    the tag's bytes, the list's last inode (8 bytes, big-endian)
//! value:  nothing, if the list is the addition of that one inode; or else
//!         2 × gaps + (1 if any entry is a removal) (varint), k (u8),
//!         a bit for each entry that is set for a removal (only if there are any; padded to a byte),
//!         the gaps
//! ```
//!
//! A key is thus the [`Position`](crate::catalog::Position) of its list's last entry, and a seek to
//! any position finds the one list that may hold it.
//!
//! A gap is the distance between two neighbouring inodes, less one, and they run from the last inode
//! down. Each is a Rice code, lowest bit first: `gap >> k` zeros, a one, then the low `k` bits. That
//! is within a tenth of a bit of the entropy when files take a tag at random. A gap that would need
//! twelve zeros or more, such as one between two nodes' inodes, is twelve zeros, its width less one
//! in six bits, then its bits.

use crate::limits::MAX_LIST;
use crate::tag::Change;
use crate::{Ino, Malformed, varint};

pub type Posting = (Ino, Change);

const BAD: Malformed = Malformed("list of inodes");
const ESCAPE: u32 = 12;
/// So that a whole code is in any eight bytes that it starts in the first of.
const MAX_K: u32 = 40;

/// Replaces `key` with the key of a list of `tag` that ends at `last`.
pub fn encode_key(tag: &[u8], last: Ino, key: &mut Vec<u8>) {
    key.clear();
    key.extend_from_slice(tag);
    key.extend_from_slice(&last.0.to_be_bytes());
}

/// The tag's bytes, and the last inode.
pub fn decode_key(key: &[u8]) -> Result<(&[u8], Ino), Malformed> {
    let (tag, last) = key.split_last_chunk().ok_or(BAD)?;
    Ok((tag, Ino(u64::from_be_bytes(*last))))
}

/// Replaces `value` with the encoding of `list`, whose inodes strictly ascend.
pub fn encode(list: &[Posting], value: &mut Vec<u8>) {
    assert!((1..=MAX_LIST).contains(&list.len()), "a list of {} inodes", list.len());
    value.clear();
    if let [(_, Change::Added)] = list {
        return;
    }
    let gap = |pair: &[Posting]| pair[1].0.0.checked_sub(pair[0].0.0 + 1).expect("inodes ascend");
    let gaps = list.windows(2).rev().map(gap);
    let removed = |&(_, change): &Posting| change == Change::Removed;
    let has_removals = list.iter().any(removed);
    // The mean width of the gaps, unlike the width of their mean, ignores a few huge ones.
    let widths: usize = gaps.clone().map(|gap| width(gap) as usize).sum();
    let k = (((widths + list.len() / 4) / gaps.len().max(1)) as u32).min(MAX_K);

    varint::put(value, 2 * gaps.len() + usize::from(has_removals));
    value.push(k as u8);
    if has_removals {
        let byte =
            |eight: &[Posting]| eight.iter().rfold(0, |byte, entry| byte << 1 | u8::from(removed(entry)));
        value.extend(list.chunks(8).map(byte));
    }
    let mut bits = BitWriter { out: value, pending: 0, count: 0 };
    for gap in gaps {
        if gap >> k < ESCAPE.into() {
            let zeros = (gap >> k) as u32;
            bits.put((low_bits(gap, k) << 1 | 1) << zeros, zeros + 1 + k);
        } else {
            bits.put(u64::from(width(gap) - 1) << ESCAPE, ESCAPE + 6);
            bits.put(gap, width(gap));
        }
    }
    bits.finish();
}

/// How many entries a list has, without decoding them.
pub fn count(mut value: &[u8]) -> usize {
    varint::take(&mut value).map_or(1, |header| (header / 2 + 1).min(MAX_LIST))
}

/// Replaces `list` with the entries of the item whose key ends in `last`, in ascending order.
pub fn decode(last: Ino, mut value: &[u8], list: &mut Vec<Posting>) -> Result<(), Malformed> {
    list.clear();
    if value.is_empty() {
        list.push((last, Change::Added));
        return Ok(());
    }
    let header = varint::take(&mut value).ok_or(BAD)?;
    let (gaps, k) = (header / 2, u32::from(*value.split_off_first().ok_or(BAD)?));
    let (removals, bits) = value.split_at_checked(header % 2 * (gaps + 1).div_ceil(8)).ok_or(BAD)?;
    if gaps >= MAX_LIST || gaps > 8 * bits.len() || k > MAX_K {
        return Err(BAD);
    }

    list.resize(gaps + 1, (last, Change::Added));
    let (mut ino, mut at) = (last.0, 0);
    for entry in list[..gaps].iter_mut().rev() {
        let word = peek(bits, at);
        let zeros = word.trailing_zeros();
        let gap = if zeros < ESCAPE {
            at += zeros + 1 + k;
            u64::from(zeros) << k | low_bits(word >> (zeros + 1), k)
        } else {
            let (start, width) = (at + ESCAPE + 6, low_bits(word >> ESCAPE, 6) as u32 + 1);
            at = start + width;
            (low_bits(peek(bits, start), 32) | peek(bits, start + 32) << 32) & u64::MAX >> (64 - width)
        };
        if gap >= ino {
            return Err(BAD);
        }
        ino -= gap + 1;
        entry.0 = Ino(ino);
    }
    for (eight, byte) in list.chunks_mut(8).zip(removals) {
        let removed = eight.iter_mut().enumerate().filter(|(i, _)| byte >> i & 1 == 1);
        removed.for_each(|(_, entry)| entry.1 = Change::Removed);
    }
    if at.div_ceil(8) as usize == bits.len() { Ok(()) } else { Err(BAD) }
}

fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

fn low_bits(number: u64, count: u32) -> u64 {
    number & ((1 << count) - 1)
}

/// At least 57 bits from the `at`th on, with zeros past the end.
#[inline]
fn peek(bits: &[u8], at: u32) -> u64 {
    let rest = bits.get(at as usize / 8..).unwrap_or_default();
    let word = match rest.first_chunk() {
        Some(eight) => u64::from_le_bytes(*eight),
        None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word >> (at % 8)
}

struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    pending: u128,
    count: u32,
}

impl BitWriter<'_> {
    fn put(&mut self, bits: u64, count: u32) {
        self.pending |= u128::from(bits) << self.count;
        self.count += count;
        if self.count >= 64 {
            self.out.extend_from_slice(&(self.pending as u64).to_le_bytes());
            self.pending >>= 64;
            self.count -= 64;
        }
    }

    fn finish(self) {
        self.out.extend_from_slice(&self.pending.to_le_bytes()[..self.count.div_ceil(8) as usize]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_comes_back_and_no_change_to_it_breaks_the_order(
            entries in btree_map(any::<(u64, u32)>().prop_map(|(n, shift)| n >> (shift % 64)), any::<bool>(), 1..200),
            changes in vec(any::<(prop::sample::Index, u8)>(), 50),
        ) {
            let entry = |(ino, added)| (Ino(ino), if added { Change::Added } else { Change::Removed });
            let list: Vec<Posting> = entries.into_iter().map(entry).collect();
            let (last, mut value, mut decoded) = (list[list.len() - 1].0, Vec::new(), Vec::new());
            encode(&list, &mut value);
            decode(last, &value, &mut decoded).unwrap();
            assert_eq!(decoded, list);
            for (place, byte) in changes.into_iter().filter(|_| !value.is_empty()) {
                let mut changed = value.clone();
                *place.get_mut(&mut changed) = byte;
                assert!(decode(last, &changed, &mut decoded).is_err() || decoded.is_sorted_by(|a, b| a.0 < b.0));
            }
        }
    }
}
