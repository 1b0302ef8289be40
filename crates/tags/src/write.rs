//! Writes a segment, from entries in order.

use std::borrow::Borrow;

use bytes::Bytes;
use shoal_disk::{BlockWriter, Caching, Result};
use shoal_format::catalog::{Part, Position, Segment};
use shoal_format::ledger::TagHash;
use shoal_format::limits::{FRAGMENT_LIST, MAX_POSTING};
use shoal_format::postings::{self, Posting};
use shoal_format::tag::Change;
use shoal_format::{ExtentSet, Ino, Ledger, Malformed, Settings, Tag};
use shoal_tree::Builder;

use crate::bounds::{at_least, at_most};

const OUT_OF_ORDER: Malformed = Malformed("tag index: its entries are out of order");

/// A segment, but for its space, which the block writer knows.
#[derive(Debug, Clone)]
pub struct Written {
    pub part: Part,
    pub entries: u64,
    pub removals: u64,
    /// Of what the lists decode to, so it vouches for their encoding too.
    pub ledger: Ledger,
}

impl Written {
    pub fn into_segment(self, space: ExtentSet) -> Segment {
        Segment { part: self.part, space, entries: self.entries, removals: self.removals }
    }
}

/// Writes one commit's entries, which are sorted, distinct and not empty.
pub async fn write_chunk(
    writer: &mut BlockWriter,
    entries: &[(impl Borrow<Tag>, Ino, Change)],
    settings: &Settings,
) -> Result<Written> {
    let mut segment = SegmentWriter::new(writer, settings);
    for (tag, ino, change) in entries {
        segment.extend(tag.borrow().as_bytes(), &[(*ino, *change)]).await?;
    }
    let mut written = segment.finish().await?.expect("a chunk has entries");
    // It has no neighbours to keep clear of.
    (written.part.first, written.part.last) =
        (at_most(&written.part.first.0, &[]), at_least(&written.part.last.0, &[]));
    Ok(written)
}

pub struct SegmentWriter<'a> {
    tree: Builder<'a>,
    list_entries: usize,
    /// The list being gathered.
    tag: Vec<u8>,
    list: Vec<Posting>,
    /// The positions of the first and last entries that are written.
    first: Vec<u8>,
    last: Vec<u8>,
    entries: u64,
    removals: u64,
    ledger: Ledger,
    scratch: Vec<u8>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(writer: &'a mut BlockWriter, settings: &Settings) -> Self {
        let most =
            if writer.has_place_for(settings.list_entries * MAX_POSTING) { u64::MAX } else { FRAGMENT_LIST };
        Self {
            tree: Builder::new(writer, settings.page_bytes, Caching::Skip).with_tight_bounds(),
            list_entries: settings.list_entries.min(most) as usize,
            tag: Vec::new(),
            list: Vec::new(),
            first: Vec::new(),
            last: Vec::new(),
            entries: 0,
            removals: 0,
            ledger: Ledger::default(),
            scratch: Vec::new(),
        }
    }

    pub async fn extend(&mut self, tag: &[u8], mut entries: &[Posting]) -> Result<()> {
        while let Some(first) = entries.first() {
            if self.list.len() == self.list_entries || self.tag != tag {
                self.write_list().await?;
                tag.clone_into(&mut self.tag);
            }
            let (now, later) = entries.split_at(entries.len().min(self.list_entries - self.list.len()));
            if self.list.last().is_some_and(|last| last.0 >= first.0) || !now.is_sorted_by(|a, b| a.0 < b.0) {
                return Err(OUT_OF_ORDER.into());
            }
            self.list.extend_from_slice(now);
            entries = later;
        }
        Ok(())
    }

    /// `None` if there were no entries.
    pub async fn finish(mut self) -> Result<Option<Written>> {
        self.write_list().await?;
        let Self { tree, first, last, entries, removals, ledger, .. } = self;
        let (first, last) = (Position(Bytes::from(first)), Position(Bytes::from(last)));
        Ok(tree.finish().await?.map(|root| Written {
            part: Part { root, first, last },
            entries,
            removals,
            ledger,
        }))
    }

    async fn write_list(&mut self) -> Result<()> {
        let (Some(&(first, _)), Some(&(last, _))) = (self.list.first(), self.list.last()) else {
            return Ok(());
        };
        postings::encode_key(&self.tag, first, &mut self.scratch);
        if self.scratch <= self.last {
            return Err(OUT_OF_ORDER.into());
        }
        if self.entries == 0 {
            self.first.clone_from(&self.scratch);
        }
        postings::encode_key(&self.tag, last, &mut self.last);
        postings::encode(&self.list, &mut self.scratch);
        self.tree.push(&self.last, Some(&self.scratch)).await?;

        postings::decode(last, &self.scratch, &mut self.list)?;
        self.ledger += ledger_of(&self.tag, &self.list);
        self.entries += self.list.len() as u64;
        self.removals += self.list.drain(..).filter(|(_, change)| *change == Change::Removed).count() as u64;
        Ok(())
    }
}

pub fn ledger_of(tag: &[u8], list: &[Posting]) -> Ledger {
    let tag = TagHash::of(tag);
    list.iter().map(|&(ino, change)| Ledger::of_tag(tag, ino, change)).sum()
}
