//! Finding a file's holes, from its spans. A mapped hole that could have been stored to counts as data, and so does all that is offline.

use shoal_format::item::Span;
use shoal_format::key::range;
use shoal_format::limits::{SECTOR, SPAN_BYTES, SPAN_SECTORS};
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::File;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// Spans that one step of a seek looks at.
const SEEK_STEP: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Whence {
    Data,
    Hole,
}

impl Node {
    /// The first offset from `offset` on that is data, or is in a hole. The end counts as a hole.
    pub async fn seek(&self, ino: Ino, offset: u64, whence: Whence) -> Result<u64> {
        let mut from = offset;
        loop {
            match self
                .core
                .transact(Effect::Reads, |txn| seek_step(txn, ino, from, whence, from == offset))
                .await?
            {
                Ok(found) => return Ok(found),
                Err(next) => from = next,
            }
        }
    }
}

/// The offset sought, or else the one to go on from.
fn seek_step(
    txn: &mut Txn,
    ino: Ino,
    mut from: u64,
    whence: Whence,
    is_first: bool,
) -> Step<Result<u64, u64>> {
    let file = File::load(txn, ino, Intent::Pass)?;
    file.check_regular()?;
    if from >= file.size && is_first {
        return Err(Error::PastEnd.into());
    }
    let may_be_dirty = txn.state.promises.may_be_dirty(ino);
    // A store to a file this small would go into its inode, so no sector is set aside for it.
    let is_small = file.fits_inode(txn.state, file.size);
    let has_first = !file.inline.is_empty() || is_small && may_be_dirty || txn.state.is_on_credit(ino);
    let mut stored = Vec::from_iter(has_first.then_some(0..1));
    let spans = txn.scan(&spans_from(ino, from), SEEK_STEP)?;
    let mut looked_to = u64::MAX;
    for (key, value) in &spans {
        let first = key.as_span()? * SPAN_SECTORS;
        stored.extend(
            (first..).zip(Span::decode(value)?.0).filter_map(|(number, ptr)| ptr.map(|_| number..number + 1)),
        );
        looked_to = if spans.len() == SEEK_STEP { first * SECTOR + SPAN_BYTES } else { u64::MAX };
    }
    if may_be_dirty {
        stored.extend(txn.state.purse.holes.overlapping(ino, &(from / SECTOR..looked_to / SECTOR)));
    }
    let offline = Some(file.offline_within(from..looked_to)).filter(|bytes| !bytes.is_empty());
    stored.extend(offline.map(|bytes| bytes.start / SECTOR..bytes.end.div_ceil(SECTOR)));
    stored.sort_by_key(|numbers| numbers.start);
    let stored = stored.into_iter().map(|numbers| (numbers.start * SECTOR, numbers.end * SECTOR));
    for (start, end) in stored.filter(|(start, _)| *start < file.size) {
        match whence {
            _ if end <= from => {}
            Whence::Data if from < file.size => return Ok(Ok(start.max(from))),
            Whence::Hole if start <= from => from = end,
            _ => break,
        }
    }
    match whence {
        Whence::Hole if from < looked_to || from >= file.size => Ok(Ok(from.min(file.size))),
        Whence::Data if looked_to >= file.size => Err(Error::PastEnd.into()),
        _ => Ok(Err(looked_to.max(from))),
    }
}

/// The keys of a file's spans from the one that holds `offset`.
fn spans_from(ino: Ino, offset: u64) -> KeyRange {
    Key::span(ino, offset / SPAN_BYTES)..range::kind(ino, Kind::Span).end
}
