//! Walks a stretch of the index in its own order, a tag at a time, with all bodies side by side.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use futures::future::try_join_all;
use shoal_disk::{Result, Volume};
use shoal_format::Ino;
use shoal_format::catalog::{Part, Position};
use shoal_format::filter::Condition;
use shoal_format::postings::Posting;

use crate::clause::{files_of, up_to};
use crate::lists::{Lists, Scope};

/// After an error, or a call that was dropped half way, it is of no further use.
pub struct Terms {
    bodies: Vec<Lists>,
    end: Position,
    /// The bodies that are at a later tag, or have been through the present one's last piece.
    waiting: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    /// Those that made up the last piece.
    taken: Vec<(Vec<u8>, usize)>,
    entries: Vec<Posting>,
}

/// All the entries of one tag, after its last piece and up to some inode.
pub struct Piece<'a> {
    pub tag: &'a [u8],
    pub through: Ino,
    entries: &'a mut Vec<Posting>,
}

impl Terms {
    pub async fn open(volume: &Volume, bodies: Vec<Vec<Part>>, stretch: Range<Position>) -> Result<Self> {
        let mut bodies: Vec<_> =
            bodies.into_iter().map(|parts| Lists::new(volume, parts, Scope::Any)).collect();
        try_join_all(bodies.iter_mut().map(|body| body.seek(&stretch.start.0)).collect::<Vec<_>>()).await?;
        let taken = (0..bodies.len()).map(|body| (Vec::new(), body)).collect();
        Ok(Self { bodies, end: stretch.end, waiting: BinaryHeap::new(), taken, entries: Vec::new() })
    }

    pub async fn next(&mut self) -> Result<Option<Piece<'_>>> {
        for (mut tag, number) in self.taken.drain(..) {
            let body = &mut self.bodies[number];
            if body.entries().is_empty() {
                body.next_list().await?;
            }
            if !body.entries().is_empty() && body.tag() < self.end.0 {
                body.tag().clone_into(&mut tag);
                self.waiting.push(Reverse((tag, number)));
            }
        }
        while let Some(next) = self.waiting.peek_mut()
            && self.taken.first().is_none_or(|(tag, _)| *tag == next.0.0)
        {
            self.taken.push(PeekMut::pop(next).0);
        }
        let ends = self.taken.iter().filter_map(|(_, body)| self.bodies[*body].entries().last());
        let Some(through) = ends.map(|(ino, _)| *ino).min() else { return Ok(None) };
        self.entries.clear();
        for (_, body) in &self.taken {
            let (body, before) = (&mut self.bodies[*body], self.entries.len());
            self.entries.extend_from_slice(up_to(body.entries(), through));
            body.pass(self.entries.len() - before);
        }
        Ok(Some(Piece { tag: &self.taken[0].0, through, entries: &mut self.entries }))
    }
}

/// Whether more than `most` entries lie where a condition's do. It reads little more than that many.
pub async fn is_wide(
    volume: &Volume,
    condition: &Condition,
    bodies: &[Vec<Part>],
    most: u64,
) -> Result<bool> {
    let mut entries = 0;
    for stretch in condition.stretches() {
        let mut terms = Terms::open(volume, bodies.to_vec(), stretch).await?;
        while let Some(piece) = terms.next().await? {
            entries += piece.entries() as u64;
            if entries > most {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

impl Piece<'_> {
    /// How much work it was.
    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    /// How many files have the tag.
    pub fn count(&self) -> u64 {
        self.entries.iter().map(|(_, change)| change.weight()).sum::<i64>().max(0) as u64
    }

    pub fn files(&mut self) -> Result<Vec<Ino>> {
        files_of(self.entries)
    }
}
