//! The paths that a search has given, each with the file that it stands for, in fixed memory.
//!
//! A path is known by a hash of 128 bits. The first so many are kept in memory, and the rest in a hash table
//! in a temporary file, which doubles whenever a bucket is full.

use std::collections::HashMap;
use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use shoal_format::Ino;

/// They fill a table of 25 MiB.
const IN_MEMORY: usize = 900_000;
/// A hash, and an inode number. No file has the number 0, which marks a free slot.
type Slot = [u8; 24];
type Hash = [u8; 16];
const FREE: Slot = [0; 24];
/// Larger buckets are fuller when the first overflows, but take longer to read.
const SLOTS: usize = 85;
type Bucket = [Slot; SLOTS];

pub struct Given {
    /// So that nobody can choose names that collide.
    seed: u64,
    first: HashMap<Hash, Ino, foldhash::fast::FixedState>,
    most_first: usize,
    rest: Option<Table>,
}

impl Default for Given {
    fn default() -> Self {
        let seed = std::hash::RandomState::new().hash_one(());
        Self { seed, first: HashMap::default(), most_first: IN_MEMORY, rest: None }
    }
}

impl Given {
    /// From now on `path` stands for `ino`. Gives the file that it stood for until now, if it has been given.
    pub fn insert(&mut self, path: &[u8], ino: Ino) -> io::Result<Option<Ino>> {
        let hash = xxhash_rust::xxh3::xxh3_128_with_seed(path, self.seed).to_le_bytes();
        if self.first.len() < self.most_first || self.first.contains_key(&hash) {
            return Ok(self.first.insert(hash, ino));
        }
        let mut insert = || match &mut self.rest {
            Some(table) => table.insert(hash, ino),
            none => none.insert(Table::new()?).insert(hash, ino),
        };
        insert().map_err(|why| {
            io::Error::other(format!("so long an answer needs room in TMPDIR, or else in /var/tmp: {why}"))
        })
    }
}

struct Table {
    file: File,
    /// A power of two.
    buckets: u64,
}

impl Table {
    fn new() -> io::Result<Self> {
        let mut file = temporary_file()?;
        file.write_all([FREE; SLOTS].as_flattened())?;
        Ok(Self { file, buckets: 1 })
    }

    fn insert(&mut self, hash: Hash, ino: Ino) -> io::Result<Option<Ino>> {
        loop {
            let index = bucket_of(&hash, self.buckets);
            let bucket = self.read(index)?;
            let Some(at) = bucket.iter().position(|slot| slot.starts_with(&hash) || *slot == FREE) else {
                self.double()?;
                continue;
            };
            let offset = index * size_of::<Bucket>() as u64 + (at * size_of::<Slot>()) as u64;
            self.file.write_all_at(&[&hash[..], &ino.0.to_le_bytes()].concat(), offset)?;
            let former = u64::from_le_bytes(*bucket[at].last_chunk().expect("a slot is longer"));
            return Ok((former != 0).then_some(Ino(former)));
        }
    }

    fn read(&self, index: u64) -> io::Result<Bucket> {
        let mut bucket = [FREE; SLOTS];
        self.file.read_exact_at(bucket.as_flattened_mut(), index * size_of::<Bucket>() as u64)?;
        Ok(bucket)
    }

    fn double(&mut self) -> io::Result<()> {
        let (mut larger, buckets) = (BufWriter::new(temporary_file()?), 2 * self.buckets);
        for index in 0..self.buckets {
            let bucket = self.read(index)?;
            for half in [2 * index, 2 * index + 1] {
                let ours = bucket.iter().filter(|slot| **slot != FREE && bucket_of(*slot, buckets) == half);
                ours.chain(std::iter::repeat(&FREE))
                    .take(SLOTS)
                    .try_for_each(|slot| larger.write_all(slot))?;
            }
        }
        *self = Self { file: larger.into_inner()?, buckets };
        Ok(())
    }
}

/// By the highest bits, so that a bucket splits into two neighbours.
fn bucket_of(hash: &[u8], buckets: u64) -> u64 {
    let word = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    ((u128::from(word) * u128::from(buckets)) >> 64) as u64
}

/// `/tmp` is often in memory, so it comes last.
fn temporary_file() -> io::Result<File> {
    match std::env::var_os("TMPDIR") {
        Some(_) => tempfile::tempfile(),
        None => tempfile::tempfile_in("/var/tmp").or_else(|_| tempfile::tempfile()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_beyond_those_in_memory_are_remembered_too() {
        let mut given = Given { most_first: 100, ..Given::default() };
        for round in 0..3 {
            for number in 1..20_000 {
                let former = given.insert(format!("dir/{number}").as_bytes(), Ino(number + round)).unwrap();
                assert_eq!(former, (round > 0).then(|| Ino(number + round - 1)));
            }
        }
        assert_eq!(given.first.len(), 100);
    }
}
