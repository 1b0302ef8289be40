//! Hits whose paths have not been spelled out yet.
//!
//! A thousand files in one deep directory have a gigabyte of paths, but only a megabyte of names. So each
//! name is kept once, with a link to the name of its directory, and paths are put together a few at a time.

use std::collections::VecDeque;

use shoal_format::Ino;
use shoal_format::filter::Cell;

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
    ino: Ino,
}

#[derive(Default)]
pub struct Found {
    /// In order of inode number.
    pub(super) hits: VecDeque<(Ino, PathId)>,
    /// One for each hit, if any columns were asked for.
    rows: VecDeque<Box<[Cell]>>,
    row_bytes: usize,
    names: Vec<Name>,
    bytes: Vec<u8>,
}

fn size_of_row(row: &[Cell]) -> usize {
    let text = |cell: &Cell| if let Cell::Text(text) = cell { text.len() } else { 0 };
    size_of_val(row) + row.iter().map(text).sum::<usize>()
}

impl Found {
    pub fn without_paths(inos: &[Ino]) -> Self {
        Self { hits: inos.iter().map(|&ino| (ino, PathId::EMPTY)).collect(), ..Self::default() }
    }

    /// Makes room for so many hits, with names of a usual length.
    pub fn reserve(&mut self, hits: usize, has_paths: bool) {
        self.hits.reserve(hits);
        if has_paths {
            self.names.reserve(hits + hits / 8);
            self.bytes.reserve(32 * hits);
        }
    }

    pub(super) fn join(&mut self, above: PathId, name: &[u8], ino: Ino) -> PathId {
        assert!(above == PathId::EMPTY || (above.0 as usize) < self.names.len());
        self.bytes.extend_from_slice(name);
        let end = self.bytes.len().try_into().expect("a batch ends long before its names take 4 GiB");
        self.names.push(Name { above, end, ino });
        PathId(self.names.len() as u32 - 1)
    }

    /// The names that lead to the hit at this place, each with its inode, from the last to the first.
    pub fn way_to(&self, hit: usize) -> Option<impl Iterator<Item = (&[u8], Ino)> + Clone> {
        let above = |at: &PathId| Some(self.name(*at)?.0);
        let way = std::iter::successors(Some(self.hits.get(hit)?.1), above);
        Some(way.map_while(|at| Some((self.name(at)?.1, self.names[at.0 as usize].ino))))
    }

    pub(super) fn add_row(&mut self, row: Box<[Cell]>) {
        self.row_bytes += size_of_row(&row);
        self.rows.push_back(row);
    }

    pub(super) fn keep_hits_before(&mut self, end: Ino) {
        self.hits.retain(|(ino, _)| *ino < end);
        self.rows.truncate(self.hits.len());
    }

    pub(super) fn forget_paths(&mut self) {
        self.hits.iter_mut().for_each(|(_, path)| *path = PathId::EMPTY);
        (self.names, self.bytes) = Default::default();
    }

    pub fn name_count(&self) -> usize {
        self.names.len()
    }

    /// Forgets all but the first `count` names. No hit may need the rest.
    pub fn keep_names(&mut self, count: usize) {
        self.names.truncate(count);
        self.bytes.truncate(self.names.last().map_or(0, |name| name.end as usize));
    }

    /// The memory that the names and rows take.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.names[..]) + self.row_bytes
    }

    /// Moves the first hits to `spelled`, until their paths and rows have used up `room`.
    pub fn spell(&mut self, spelled: &mut Vec<Hit>, room: &mut usize) {
        if self.names.is_empty() && self.rows.is_empty() {
            let hits = Vec::from(std::mem::take(&mut self.hits));
            return spelled.extend(hits.into_iter().map(|(ino, _)| Hit { ino, ..Hit::default() }));
        }
        // Most hits are in the same directory as the one before.
        let (mut dir, mut dir_path) = (PathId::EMPTY, Vec::new());
        while *room > 0
            && let Some((ino, last)) = self.hits.pop_front()
        {
            let cells = self.rows.pop_front().unwrap_or_default();
            let (above, name) = self.name(last).unwrap_or((PathId::EMPTY, &[]));
            if above != dir {
                dir = above;
                self.spell_directory(dir, &mut dir_path);
            }
            *room = room.saturating_sub(dir_path.len() + name.len() + size_of_row(&cells));
            spelled.push(Hit { ino, path: [&dir_path, name].concat(), cells });
        }
    }

    /// With a slash after each name.
    fn spell_directory(&self, dir: PathId, path: &mut Vec<u8>) {
        let upwards = || std::iter::successors(self.name(dir), |(above, _)| self.name(*above));
        let mut end = upwards().map(|(_, name)| name.len() + 1).sum();
        path.clear();
        path.resize(end, b'/');
        for (_, name) in upwards() {
            end -= name.len() + 1;
            path[end..][..name.len()].copy_from_slice(name);
        }
    }

    /// The last name of a path, and the path above it.
    fn name(&self, PathId(at): PathId) -> Option<(PathId, &[u8])> {
        let name = self.names.get(at as usize)?;
        let start = at.checked_sub(1).map_or(0, |before| self.names[before as usize].end);
        Some((name.above, &self.bytes[start as usize..name.end as usize]))
    }
}
