//! Hits whose paths have not been spelled out yet.
//!
//! A thousand files in one deep directory have a gigabyte of paths, but only a megabyte of names. So each
//! name is kept once, with a link to the name of its directory, and paths are put together a few at a time.

use std::collections::VecDeque;

use shoal_format::Ino;

use super::Hit;

/// The place of a name in a [`Found`], which stands for the path that ends in it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PathId(u32);

impl PathId {
    /// That of the directory which is searched, and of every hit if no paths are wanted.
    pub const EMPTY: Self = Self(u32::MAX);
}

struct Name {
    /// Always an earlier one.
    above: PathId,
    /// In `bytes`. It starts where the one before it ends.
    end: u32,
}

#[derive(Default)]
pub struct Found {
    /// In order of inode number.
    pub hits: VecDeque<(Ino, PathId)>,
    names: Vec<Name>,
    bytes: Vec<u8>,
}

impl Found {
    pub fn without_paths(inos: &[Ino]) -> Self {
        Self { hits: inos.iter().map(|&ino| (ino, PathId::EMPTY)).collect(), ..Self::default() }
    }

    pub fn join(&mut self, above: PathId, name: &[u8]) -> PathId {
        assert!(above == PathId::EMPTY || (above.0 as usize) < self.names.len());
        self.bytes.extend_from_slice(name);
        let end = self.bytes.len().try_into().expect("a batch ends long before its names take 4 GiB");
        self.names.push(Name { above, end });
        PathId(self.names.len() as u32 - 1)
    }

    pub fn name_count(&self) -> usize {
        self.names.len()
    }

    /// Forgets all but the first `count` names. No hit may need the rest.
    pub fn keep_names(&mut self, count: usize) {
        self.names.truncate(count);
        self.bytes.truncate(self.names.last().map_or(0, |name| name.end as usize));
    }

    /// The memory that the names take.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.names[..])
    }

    /// Takes the first hit, and spells its path.
    pub fn pop(&mut self) -> Option<Hit> {
        let (ino, last) = self.hits.pop_front()?;
        let len = self.upwards(last).map(|name| name.len() + 1).sum::<usize>().saturating_sub(1);
        let (mut path, mut end) = (vec![b'/'; len], len);
        for name in self.upwards(last) {
            path[end - name.len()..end].copy_from_slice(name);
            end = end.saturating_sub(name.len() + 1);
        }
        Some(Hit { ino, path })
    }

    /// The names of a path, from the last to the first.
    fn upwards(&self, mut at: PathId) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let name = self.names.get(at.0 as usize)?;
            let start = at.0.checked_sub(1).map_or(0, |before| self.names[before as usize].end);
            at = name.above;
            Some(&self.bytes[start as usize..name.end as usize])
        })
    }
}
