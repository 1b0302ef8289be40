//! Reads the entries of one body, a list at a time, clipped to what its parts say counts.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

use futures::future::join_all;
use shoal_disk::{Caching, Result, Volume};
use shoal_format::catalog::Part;
use shoal_format::postings::{self, Posting};
use shoal_format::{Ino, Malformed, Ptr, Tag};
use shoal_tree::Cursor;

use crate::clause::up_to;

#[derive(Clone)]
pub enum Scope {
    /// One tag's entries, through the cache.
    Tag(Tag),
    /// Whichever entries are sought, through the cache.
    Any,
    /// All entries, past the cache, reading this many leaves at once.
    All { leaves: usize },
}

pub struct Lists {
    volume: Volume,
    scope: Scope,
    /// Those not yet passed. The cursor is in the first.
    parts: VecDeque<Part>,
    cursor: Option<Cursor>,
    tag: Vec<u8>,
    list: Vec<Posting>,
    /// How many entries of the list are passed.
    passed: usize,
}

impl Lists {
    /// It holds nothing until it has sought.
    pub fn new(volume: &Volume, parts: impl IntoIterator<Item = Part>, scope: Scope) -> Self {
        let (volume, parts) = (volume.clone(), parts.into_iter().collect());
        Self { volume, scope, parts, cursor: None, tag: Vec::new(), list: Vec::new(), passed: 0 }
    }

    /// Entries that are in memory already.
    pub fn of_entries(volume: &Volume, list: Vec<Posting>) -> Self {
        Self { list, ..Self::new(volume, [], Scope::Any) }
    }

    /// The tag of the present list.
    pub fn tag(&self) -> &[u8] {
        &self.tag
    }

    /// What is left of the present list. Just after a move it is empty only at the end.
    pub fn entries(&self) -> &[Posting] {
        &self.list[self.passed..]
    }

    pub fn pass(&mut self, count: usize) {
        self.passed += count;
    }

    pub fn is_finished(&self) -> bool {
        self.entries().is_empty() && self.parts.is_empty()
    }

    /// Whether the list that may hold `position` is at hand, or known not to exist.
    pub fn is_near(&self, position: &[u8]) -> bool {
        self.parts.back().is_none_or(|part| part.last.0 < position)
            || self.cursor.as_ref().is_some_and(|cursor| cursor.is_near(position))
                && self.parts[0].last.0 >= position
    }

    /// Moves to the first entry that is not below `position`, which is past the present list.
    pub async fn seek(&mut self, position: &[u8]) -> Result<()> {
        while self.parts.front().is_some_and(|part| part.last.0 < position) {
            self.leave_part();
        }
        if let Some(cursor) = &mut self.cursor {
            cursor.skip_to(position).await?;
        }
        self.load(position).await
    }

    pub async fn next_list(&mut self) -> Result<()> {
        if let Some(cursor) = &mut self.cursor {
            cursor.next().await?;
        }
        self.load(&[]).await
    }

    /// The first `most` leaves of each part that hold any of `ranges`, but for the one at hand. See [`shoal_tree::leaves_over`].
    pub async fn leaves_over(&self, ranges: &[RangeInclusive<Vec<u8>>], most: usize) -> Vec<(Vec<u8>, Ptr)> {
        let leaf_end = match &self.cursor {
            Some(cursor) => cursor.leaf_end(),
            None => Some(Vec::new()),
        };
        let leaves = self.parts.iter().enumerate().filter_map(|(place, part)| {
            let unread = if place == 0 { leaf_end.as_deref()? } else { &[] };
            let ranges =
                &ranges[ranges.partition_point(|range| &range.end()[..] < unread.max(&part.first.0))..];
            let ranges = &ranges[..ranges.partition_point(|range| part.last.0 >= range.start()[..])];
            (!ranges.is_empty()).then(|| shoal_tree::leaves_over(&self.volume, part.root, ranges, most))
        });
        let leaves = leaves.take(most).collect::<Vec<_>>();
        join_all(leaves).await.into_iter().flatten().flatten().collect()
    }

    /// Adds the last inode and the length of what is left of the present list, and of each list after it in the leaf at
    /// hand. That takes no decoding. Says whether more may follow those.
    pub fn lengths(&self, lengths: &mut Vec<(Ino, usize)>) -> bool {
        lengths.extend(self.entries().last().map(|(last, _)| (*last, self.entries().len())));
        let Some(mut leaf) = self.cursor.as_ref().map(Cursor::peek) else { return false };
        while leaf.advance().is_ok()
            && let Some((key, value)) = leaf.item()
        {
            match postings::decode_key(key) {
                Ok((tag, last)) if tag == self.tag => lengths.push((last, value.map_or(0, postings::count))),
                _ => return false,
            }
        }
        self.parts.back().is_some_and(|part| part.last.0 > leaf.latest_key())
    }

    /// Shows `see` the next entries up to `to`, until those are `most` or more, and stays where it is. It stops at any trouble.
    pub async fn preview(&self, to: Ino, most: usize, mut see: impl FnMut(&[Posting])) {
        let (mut copy, mut seen) = (None::<Box<Self>>, 0);
        loop {
            let entries = copy.as_deref().unwrap_or(self).entries();
            see(up_to(entries, to));
            seen += entries.len();
            if seen >= most || entries.last().is_none_or(|(last, _)| *last >= to) || self.parts.is_empty() {
                return;
            }
            let copy = copy.get_or_insert_with(|| {
                let lists = Self::new(&self.volume, self.parts.clone(), self.scope.clone());
                Box::new(Self { cursor: self.cursor.clone(), ..lists })
            });
            if copy.next_list().await.is_err() {
                return;
            }
        }
    }

    fn leave_part(&mut self) {
        self.parts.pop_front();
        self.cursor = None;
    }

    /// Decodes the list that the cursor is at, or else the first of a later part.
    async fn load(&mut self, from: &[u8]) -> Result<()> {
        while let Some(part) = self.parts.front() {
            let from = if self.cursor.is_none() { from.max(&part.first.0) } else { from };
            let cursor = match (&mut self.cursor, &self.scope) {
                (Some(cursor), _) => cursor,
                (none, scope) => none.insert(Box::pin(open(&self.volume, part, from, scope)).await?),
            };
            if let Some((key, value)) = cursor.item() {
                let (tag, last) = postings::decode_key(key)?;
                if matches!(&self.scope, Scope::Tag(wanted) if wanted.as_bytes() != tag) {
                    self.parts.clear();
                } else {
                    postings::decode(
                        last,
                        value.ok_or(Malformed("tag index: a tombstone"))?,
                        &mut self.list,
                    )?;
                    if part.last.0 < key {
                        self.list.retain(|&(ino, _)| compare(tag, ino, &part.last.0).is_le());
                    }
                    self.passed = self.list.partition_point(|&(ino, _)| compare(tag, ino, from).is_lt());
                    if self.passed < self.list.len() {
                        tag.clone_into(&mut self.tag);
                        return Ok(());
                    }
                }
            }
            self.leave_part();
        }
        self.passed = self.list.len();
        Ok(())
    }
}

async fn open(volume: &Volume, part: &Part, from: &[u8], scope: &Scope) -> Result<Cursor> {
    match scope {
        Scope::Tag(_) | Scope::Any => Cursor::seek(volume, part.root, from, Caching::Keep).await,
        Scope::All { leaves } => Cursor::scan(volume, part.root, from, *leaves).await,
    }
}

/// How an entry's position compares with another.
fn compare(tag: &[u8], ino: Ino, position: &[u8]) -> Ordering {
    // An empty slice points nowhere, and `memcmp` takes a hundred nanoseconds to find that out.
    if position.is_empty() {
        return Ordering::Greater;
    }
    let (front, back) = position.split_at(tag.len().min(position.len()));
    tag.cmp(front).then_with(|| ino.0.to_be_bytes()[..].cmp(back))
}
