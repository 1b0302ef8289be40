//! Reads the entries of one body, a list at a time, clipped to what its parts say counts.

use std::cmp::Ordering;
use std::collections::VecDeque;

use futures::future::join_all;
use shoal_disk::{Caching, Result, Volume};
use shoal_format::catalog::Part;
use shoal_format::postings::{self, Posting};
use shoal_format::{Ino, Malformed, Tag};
use shoal_tree::Cursor;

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

    /// Brings into the cache, all at once, the leaves that seeking these sorted positions will need.
    /// It is only a hint: what fails here will fail again when it matters.
    pub async fn warm(&self, positions: &[Vec<u8>]) {
        let positions = &positions[positions.iter().take_while(|position| self.is_near(position)).count()..];
        let reads = self.parts.iter().map(|part| {
            let start = positions.partition_point(|position| part.first.0 > position[..]);
            let count = positions[start..].partition_point(|position| part.last.0 >= position[..]);
            shoal_tree::get_many(&self.volume, part.root, &positions[start..start + count], Caching::Keep)
        });
        join_all(reads.collect::<Vec<_>>()).await;
    }

    /// The last inodes of the present list and of those after it, up to `most`, as far as the leaf at hand tells.
    pub fn ends(&self, most: usize) -> Vec<Ino> {
        let (mut ends, Some(mut leaf)) = (Vec::new(), self.cursor.as_ref().map(Cursor::peek)) else {
            return Vec::new();
        };
        while let Some(Ok((tag, last))) = leaf.key().map(postings::decode_key)
            && tag == self.tag
            && ends.len() < most
        {
            ends.push(last);
            if leaf.advance().is_err() {
                break;
            }
        }
        ends
    }

    /// How many inode numbers the present list reaches across.
    pub fn span(&self) -> u64 {
        self.list.first().zip(self.list.last()).map_or(0, |(first, last)| last.0.0 - first.0.0)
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
