//! Merges neighbouring sorted files into one, a slice at a time, in fixed memory.
//!
//! A slice ends between two positions, so all the entries for one tag and file move together, and the
//! index sums to the same before and after it is published.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use futures::future::try_join_all;
use shoal_disk::{BlockWriter, Packing, Result, Space, Volume};
use shoal_format::catalog::{Body, Position, Segment};
use shoal_format::ledger::TagHash;
use shoal_format::tag::Change;
use shoal_format::{Ino, Ledger, Malformed, Settings, postings};

use crate::lists::{Lists, Scope};
use crate::net_change;
use crate::write::SegmentWriter;

/// The leaves that all inputs together hold, read ahead. Each has 4 to 64 of them.
const READ_AHEAD: usize = 4096;

#[derive(Debug, Clone)]
pub struct Sliced {
    /// `None` if all the entries cancelled. It is written, but not yet flushed.
    pub output: Option<Segment>,
    /// Where the next slice starts. `None` if the inputs are used up.
    pub resume: Option<Position>,
    /// The ledger of the entries that were read, and so of the output.
    pub moved: Ledger,
    /// How many those were.
    pub read: u64,
}

/// Does the next slice. `inputs` are as the catalog left them after the one before.
pub async fn compact_slice(
    volume: &Volume,
    space: Arc<dyn Space>,
    inputs: &[Body],
    settings: &Settings,
) -> Result<Sliced> {
    let mut inputs = Inputs::open(volume, inputs).await?;
    let mut writer = BlockWriter::new(volume, space, Packing::Tight);
    let mut segment = SegmentWriter::new(&mut writer, settings);
    let (mut read, mut moved, mut resume) = (0, Ledger::default(), None);
    while let Some(ino) = inputs.next_ino() {
        if read >= settings.compact_slice_entries {
            let mut position = Vec::new();
            postings::encode_key(&inputs.tag, ino, &mut position);
            resume = Some(Position(position.into()));
            break;
        }
        let mut sum = 0;
        while let Some(change) = inputs.take(ino).await? {
            sum += change.weight();
            moved += Ledger::of_tag(inputs.hash, ino, change);
            read += 1;
        }
        if let Some(change) = net_change(sum)? {
            segment.push(&inputs.tag, (ino, change)).await?;
        }
    }

    let written = segment.finish().await?;
    if written.as_ref().map_or(Ledger::default(), |written| written.ledger) != moved {
        return Err(Malformed("compaction: what it wrote doesn't balance what it read").into());
    }
    let space = writer.finish().await?;
    Ok(Sliced { output: written.map(|written| written.into_segment(space)), resume, moved, read })
}

/// All inputs' entries in one order. Tags are compared once for each input that has them, and from
/// then on only inode numbers are.
struct Inputs {
    bodies: Vec<Lists>,
    /// The tag being merged, and the bodies that are at it, by their next inode.
    tag: Vec<u8>,
    hash: TagHash,
    at_tag: BinaryHeap<Reverse<(Ino, usize)>>,
    /// The other bodies that have entries left, by their next tag.
    waiting: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    /// Memory for those tags.
    spare: Vec<Vec<u8>>,
}

impl Inputs {
    async fn open(volume: &Volume, inputs: &[Body]) -> Result<Self> {
        let leaves = (READ_AHEAD / inputs.len().max(1)).clamp(4, 64);
        let lists = |body: &Body| {
            Lists::new(volume, body.iter().map(|segment| segment.part.clone()), Scope::All { leaves })
        };
        let mut bodies: Vec<Lists> = inputs.iter().map(lists).collect();
        try_join_all(bodies.iter_mut().map(|body| body.seek(&[])).collect::<Vec<_>>()).await?;
        let (tag, at_tag, waiting, spare) = Default::default();
        let mut this = Self { bodies, tag, hash: TagHash::of(&[]), at_tag, waiting, spare };
        (0..inputs.len()).for_each(|body| this.queue(body));
        Ok(this)
    }

    /// The inode of the next entry, whose tag is then `self.tag`.
    fn next_ino(&mut self) -> Option<Ino> {
        if self.at_tag.is_empty() {
            self.tag.clone_from(&self.waiting.peek()?.0.0);
            self.hash = TagHash::of(&self.tag);
            while let Some(next) = self.waiting.peek_mut().filter(|next| next.0.0 == self.tag) {
                let Reverse((tag, body)) = PeekMut::pop(next);
                self.spare.push(tag);
                self.at_tag.push(Reverse((self.bodies[body].entries()[0].0, body)));
            }
        }
        self.at_tag.peek().map(|Reverse((ino, _))| *ino)
    }

    /// Takes the next entry, if it is for the present tag and `ino`.
    async fn take(&mut self, ino: Ino) -> Result<Option<Change>> {
        let Some(mut next) = self.at_tag.peek_mut().filter(|next| next.0.0 == ino) else { return Ok(None) };
        let body = &mut self.bodies[next.0.1];
        let (_, change) = body.entries()[0];
        body.pass(1);
        if let Some((ino, _)) = body.entries().first() {
            next.0.0 = *ino;
        } else {
            let Reverse((_, number)) = PeekMut::pop(next);
            body.next_list().await?;
            self.queue(number);
        }
        Ok(Some(change))
    }

    /// Puts a body that has a new list where it belongs.
    fn queue(&mut self, number: usize) {
        let body = &self.bodies[number];
        let Some(&(ino, _)) = body.entries().first() else { return };
        if body.tag() == self.tag {
            self.at_tag.push(Reverse((ino, number)));
        } else {
            let mut tag = self.spare.pop().unwrap_or_default();
            body.tag().clone_into(&mut tag);
            self.waiting.push(Reverse((tag, number)));
        }
    }
}
