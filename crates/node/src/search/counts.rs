//! Lists the keys, or one key's values, with how many files have each.
//!
//! It walks the index in the index's own order, and like a search goes on from where it was if a block
//! has been reused. For root, from the volume's root, it only adds entries up. Otherwise it counts only
//! the files that a search would give, which takes each file's inode. A small directory is [tallied](super::tally) instead.
//!
//! Going on is right for one value, whose entries are in order of inode. But a file can move from one value of a key to
//! another, and so be met twice or never. So a key that one snapshot didn't last through is counted by a search instead.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_disk::Error::Mismatch;
use shoal_env::Mark;
use shoal_format::catalog::Position;
use shoal_format::filter::{Condition, stretch_of_key};
use shoal_format::wire::Sought;
use shoal_format::{Filter, Ino, Malformed, Ptr, Tag, postings, tag};
use shoal_tags::Terms;

use super::index_view::Snapshots;
use super::metered::Metered;
use super::resolve::Sifter;
use super::{Query, Search, tally};
use crate::{Caller, Error, Node, Result};

/// The entries that are counted before other tasks get a turn.
const BATCH: usize = 8 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// A key, or a value.
    pub name: Vec<u8>,
    pub files: u64,
}

pub struct Counts {
    core: Metered,
    caller: Caller,
    top: Ino,
    key: Option<Vec<u8>>,
    may_tally: bool,
    /// What is left to give of a tally.
    tallied: std::vec::IntoIter<Count>,
    /// What has yet to be counted. `None` once all has.
    rest: Option<Range<Position>>,
    is_synced: bool,
    terms: Option<Terms>,
    snapshots: Snapshots,
    /// The last, which may yet grow.
    open: Option<Count>,
    /// For the files of that key, if it is being counted again.
    recount: Option<Search>,
}

/// Some of the walk, which isn't counted until its files have been sifted.
#[derive(Default)]
struct Batch {
    counts: Vec<Count>,
    /// Each with its place in `counts`.
    unsifted: Vec<(Ino, usize)>,
    /// The position of its last entry.
    through: Vec<u8>,
}

impl Node {
    /// The values of `key`, or with none the keys, beneath `top` and as of no earlier than this call.
    pub fn counts(&self, key: Option<&[u8]>, top: Ino, caller: Caller) -> Counts {
        let (core, rest) = (Metered::new(&self.core), Some(stretch_of_key(key)));
        let (key, may_tally) = (key.map(Vec::from), top != Ino::ROOT);
        let (tallied, is_synced, terms, snapshots, open, recount) = Default::default();
        Counts {
            core,
            caller,
            top,
            key,
            may_tally,
            tallied,
            rest,
            is_synced,
            terms,
            snapshots,
            open,
            recount,
        }
    }
}

impl Counts {
    /// The next few, or `None` once there are no more. After [`Error::Retry`] it can be called again.
    pub async fn next(&mut self) -> Result<Option<Vec<Count>>> {
        let core = self.core.clone();
        if self.may_tally {
            if let Some(counts) =
                Box::pin(tally::beneath(&core, self.key.as_deref(), self.top, &self.caller)).await?
            {
                (self.tallied, self.rest, self.is_synced) = (counts.into_iter(), None, true);
            }
            self.may_tally = false;
        }
        if self.tallied.len() > 0 {
            return Ok(Some(self.tallied.by_ref().take(BATCH).collect()));
        }
        if !self.is_synced && core.with(|state| state.items.uncommitted().any(|set| !set.tags.is_empty())) {
            core.sync().await?;
        }
        self.is_synced = true;
        let (mut restarts, mut suspect) = (0, None);
        while let Some(rest) = self.rest.clone() {
            if self.key.is_none() && self.open.is_some() && self.terms.is_none() {
                match self.count_again(rest.end).await? {
                    Count { files: 0, .. } => continue,
                    count => return Ok(Some(vec![count])),
                }
            }
            let mut batch = Batch { counts: self.open.iter().cloned().collect(), ..Batch::default() };
            let walked = self.walk(&mut batch, rest.clone(), suspect.take()).await?;
            if !batch.unsifted.is_empty() {
                let inos = Vec::from_iter(BTreeSet::from_iter(batch.unsifted.iter().map(|(ino, _)| *ino)));
                let (mut rest, mut hits) = (&inos[..], Vec::new());
                while !rest.is_empty() {
                    let (all, sifted) = self.sifter().sift(&core, rest).await?;
                    hits.extend(all.iter().flat_map(|found| &found.hits).map(|(ino, _)| *ino));
                    rest = &rest[sifted..];
                }
                let is_seen = |(ino, _): &&(Ino, usize)| hits.binary_search(ino).is_ok();
                batch.unsifted.iter().filter(is_seen).for_each(|(_, place)| batch.counts[*place].files += 1);
            }

            if !batch.through.is_empty() {
                batch.through.push(0);
                (self.rest, restarts) = (Some(Position(batch.through.into())..rest.end), 0);
            }
            match walked {
                Walked::Some(terms) => self.terms = Some(terms),
                Walked::All => self.rest = None,
                Walked::Until(ptr) => {
                    core.env.mark(Mark::SearchRestarted);
                    (suspect, restarts) = (Some(ptr), restarts + 1);
                }
            }
            self.open = batch.counts.pop_if(|_| self.rest.is_some());
            batch.counts.retain(|count| count.files > 0);
            if !batch.counts.is_empty() {
                return Ok(Some(batch.counts));
            } else if restarts > core.settings.search_restarts {
                return Err(Error::Retry);
            }
            shoal_env::yield_now().await;
        }
        Ok(None)
    }

    /// Finishes the open key. `end` is that of the whole walk.
    async fn count_again(&mut self, end: Position) -> Result<Count> {
        let open = self.open.as_mut().expect("a key is open");
        let any_value = Tag::new(&open.name, b"").map_err(|_| Malformed("tag index: a key"))?;
        let search = self.recount.get_or_insert_with(|| {
            open.files = 0;
            let query = Query::new(Filter::Is(Condition::Prefix(any_value)));
            let query = Query { top: self.top, paths: false, caller: self.caller.clone(), ..query };
            Search::new(self.core.clone(), query, Ino(0))
        });
        while let Some(hits) = search.next().await? {
            open.files += hits.len() as u64;
            shoal_env::yield_now().await;
        }
        (self.rest, self.recount) = (Some(stretch_of_key(Some(&open.name)).end..end), None);
        Ok(self.open.take().expect("a key is open"))
    }

    fn sifter(&self) -> Sifter<'_> {
        Sifter::new(&self.caller, self.top)
    }

    async fn walk(
        &mut self,
        batch: &mut Batch,
        rest: Range<Position>,
        suspect: Option<Ptr>,
    ) -> Result<Walked> {
        let core = &self.core;
        let terms = match self.terms.take() {
            Some(terms) => Ok(terms),
            None => {
                let (mut sources, _) =
                    self.snapshots.take(core, vec![Sought::Stretch(rest.clone())], suspect).await?;
                Terms::open(&core.volume, sources.swap_remove(0).bodies, rest).await
            }
        };
        let walking = async {
            if self.sifter().passes_all() {
                self.snapshots.read_nameless(&self.core).await?;
            }
            self.gather(batch, terms?).await
        };
        match walking.await {
            Err(Mismatch(ptr)) => Ok(Walked::Until(ptr)),
            walked => Ok(walked?),
        }
    }

    async fn gather(&self, batch: &mut Batch, mut terms: Terms) -> shoal_disk::Result<Walked> {
        let mut entries = 0;
        while entries < BATCH {
            let Some(mut piece) = terms.next().await? else { return Ok(Walked::All) };
            let (key, value) = tag::split(piece.tag);
            if piece.tag == Tag::NAMELESS.as_bytes() {
                continue;
            }
            let name = if self.key.is_some() { Cow::Owned(tag::unescape(value)) } else { key.into() };
            if batch.counts.last().is_none_or(|last| last.name != *name) {
                batch.counts.push(Count { name: name.into_owned(), files: 0 });
            }
            let place = batch.counts.len() - 1;
            let nameless = self.snapshots.nameless();
            if self.sifter().passes_all() && nameless.is_empty() {
                batch.counts[place].files += piece.count();
            } else if self.sifter().passes_all() {
                batch.counts[place].files +=
                    piece.files()?.iter().filter(|ino| !nameless.contains(ino)).count() as u64;
            } else {
                batch.unsifted.extend(piece.files()?.into_iter().map(|ino| (ino, place)));
            }
            postings::encode_key(piece.tag, piece.through, &mut batch.through);
            entries += piece.entries();
        }
        Ok(Walked::Some(terms))
    }
}

enum Walked {
    Some(Terms),
    All,
    /// This block didn't match its pointer.
    Until(Ptr),
}
