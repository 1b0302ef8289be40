//! Which names are *not* in the directories that have outgrown the cache.
//!
//! A new name must be shown to be free. Names in series are all in the gap after the last, which one
//! read finds. Random ones would each cost a read of a leaf and of every recent run. So when the cache
//! lets go of a directory that it knew whole, a Bloom filter of its names stays, at some 3 bytes each.
//!
//! Invariant: a sieve covers only what a lock covers, and has every committed name that it covers.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use rangemap::RangeSet;
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange, Kind};

/// With two words of four bits for each name, about one free name in a thousand passes a full filter.
const NAMES_PER_WORD: usize = 4;
const FIRST_WORDS: usize = 256;
const GROWTH: usize = 4;
/// The most directories that have one.
const MOST: usize = 64;

#[derive(Default)]
pub struct Sieves {
    by_dir: BTreeMap<Ino, Sieve>,
    /// Counts the names added to any.
    clock: u64,
}

#[derive(Default)]
struct Sieve {
    covers: RangeSet<Key>,
    /// Each larger than the last, which was full.
    filters: Vec<Vec<u64>>,
    room: usize,
    added_to: u64,
}

/// The words of a filter of this length, and the bits in each, that stand for `name`.
fn bits(name: &Key, words: usize) -> [(usize, u64); 2] {
    [0, 1].map(|seed| {
        let hash = FixedState::with_seed(seed).hash_one(&name.rest[..]);
        (
            (hash >> 24) as usize & (words - 1),
            (0..4).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)),
        )
    })
}

impl Sieves {
    /// Starts afresh with a directory. All its names must be added next.
    pub fn begin(&mut self, dir: Ino) {
        let covers = [range::kind(dir, Kind::Entry)].into_iter().collect();
        self.by_dir.insert(dir, Sieve { covers, ..Sieve::default() });
    }

    /// Notes a committed item, if it is a name in a directory that has a sieve.
    pub fn add(&mut self, key: &Key) {
        let Some(sieve) = (key.kind == Kind::Entry).then(|| self.by_dir.get_mut(&key.ino)).flatten() else {
            return;
        };
        if sieve.room == 0 {
            let words = sieve.filters.last().map_or(FIRST_WORDS, |full| GROWTH * full.len());
            sieve.filters.push(vec![0; words]);
            sieve.room = NAMES_PER_WORD * words;
        }
        let filter = sieve.filters.last_mut().expect("there is room");
        bits(key, filter.len()).into_iter().for_each(|(word, bits)| filter[word] |= bits);
        self.clock += 1;
        (sieve.room, sieve.added_to) = (sieve.room - 1, self.clock);
    }

    pub fn rule_out(&self, key: &Key) -> bool {
        let has = |filter: &Vec<u64>| {
            bits(key, filter.len()).iter().all(|&(word, bits)| filter[word] & bits == bits)
        };
        self.by_dir
            .get(&key.ino)
            .is_some_and(|sieve| sieve.covers.contains(key) && !sieve.filters.iter().any(has))
    }

    pub fn forget(&mut self, keys: &KeyRange) {
        let emptied = self.by_dir.extract_if(keys.start.ino..=keys.end.ino, |_, sieve| {
            sieve.covers.remove(keys.clone());
            sieve.covers.is_empty()
        });
        emptied.for_each(drop);
    }

    /// Keeps those that were added to last, as far as they fit in `bytes`.
    pub fn bound(&mut self, mut bytes: u64) {
        let mut newest_first: Vec<_> = std::mem::take(&mut self.by_dir).into_iter().collect();
        newest_first.sort_by_key(|(_, sieve)| std::cmp::Reverse(sieve.added_to));
        self.by_dir.extend(newest_first.into_iter().take(MOST).filter(
            |(_, Sieve { covers, filters, .. })| {
                let size =
                    covers.len() * size_of::<KeyRange>() + 8 * filters.iter().map(Vec::len).sum::<usize>();
                bytes.checked_sub(size as u64).inspect(|left| bytes = *left).is_some()
            },
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rules_out_nearly_all_free_names_and_no_others() {
        let (mut sieves, name) =
            (Sieves::default(), |dir, n: u32| Key::entry(Ino(dir), n.to_string().as_bytes()));
        for dir in [7, 8] {
            sieves.begin(Ino(dir));
            (0..50_000).for_each(|n| sieves.add(&name(dir, 2 * n)));
        }
        let ruled_out = |sieves: &Sieves, dir, odd: u32| {
            (0..50_000).filter(|n| sieves.rule_out(&name(dir, 2 * n + odd))).count()
        };
        assert_eq!([ruled_out(&sieves, 7, 0), ruled_out(&sieves, 9, 1)], [0, 0]);
        assert!(ruled_out(&sieves, 7, 1) > 49_500 && !sieves.rule_out(&Key::inode(Ino(7))));

        sieves.forget(&(name(8, 3)..name(8, 4)));
        assert!(!sieves.rule_out(&name(8, 33)) && ruled_out(&sieves, 8, 1) > 40_000);
        sieves.bound(200_000);
        assert!(ruled_out(&sieves, 7, 1) == 0 && ruled_out(&sieves, 8, 1) > 40_000);
    }
}
