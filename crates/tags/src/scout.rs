//! Reads ahead for a filter of several conditions, so that it waits for few round trips in a row.
//!
//! The sparsest conditions *lead*: every match is among their files. Their next entries are previewed, and the leaves
//! of the other conditions that cover those are fetched together. How many entries is worked out from the share of the
//! last round's that matched. So a thousand files of a rare tag AND another take two or three rounds, wherever they lie.
//!
//! It only fills the cache. No answer depends on it.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use futures::future::join_all;
use shoal_format::tag::Change;
use shoal_format::{Filter, Ino};

use crate::clause::Stream;

/// The entries of one round. The most take a millisecond or two to decode.
const ENTRIES: RangeInclusive<usize> = 256..=1 << 19;
/// The first round supposes that one entry in so many matches, and that no more than so many matches are wanted.
const FIRST_GUESS: usize = 8;
const FIRST_MATCHES: usize = 1024;
/// A round has at most this many entries for each that the last one came to need. Conditions that skip
/// each other's lists then waste little.
const GROWTH: usize = 64;
/// The most leaves that one round fetches for all conditions. They must fit a node's cache.
const LEAVES: usize = 256;
/// The leading conditions get a leaf for so many entries: several times what a full one needs, since each sorted
/// file has leaves of its own.
const ENTRIES_FOR_A_LEAF: usize = 512;
/// No leaf covers so few inodes, so entries that are this near count as one stretch.
const NEAR: u64 = 512;
const MAX_STRETCHES: usize = 2048;

#[derive(Default)]
pub struct Scout {
    /// The leaves are cached for all inodes below this.
    pub warm: Ino,
    /// The last round's streams, and their entries: those that it previewed, and those that matching has come to.
    leading: Vec<usize>,
    previewed: usize,
    needed: usize,
    matched: usize,
}

impl Scout {
    /// Notes a step that settles the inodes up to `to`.
    pub fn count(&mut self, streams: &[Stream], to: Ino, matched: usize) {
        self.needed += self.leading.iter().map(|stream| streams[*stream].weight(to)).sum::<usize>();
        self.matched += matched;
    }

    /// One round, for `wanted` more matches from `from` on. The streams are filled, as far as `horizon`.
    pub async fn read_ahead(
        &mut self,
        filter: &Filter<usize>,
        streams: &[Stream],
        (from, horizon): (Ino, Ino),
        wanted: usize,
    ) {
        let count = match self.previewed {
            0 => FIRST_GUESS * wanted.min(FIRST_MATCHES),
            // Half as many again, since a round too few costs more than some leaves too many.
            last => (wanted.saturating_mul(last + last / 2) / self.matched.max(1)).min(GROWTH * self.needed),
        };
        let count = count.clamp(*ENTRIES.start(), *ENTRIES.end());
        let Some(((reach, _), leading)) = lead(filter, streams, count) else {
            return self.warm = Ino(u64::MAX);
        };

        let all = [from..=reach];
        let warming = leading
            .iter()
            .map(|stream| streams[*stream].warm(&all, count.div_ceil(ENTRIES_FOR_A_LEAF).min(LEAVES)));
        let cold = join_all(warming.collect::<Vec<_>>()).await.into_iter().flatten().min();
        let reach = cold.map_or(reach, |cold| cold.max(horizon));
        let (stretches, previewed, end) = preview(streams, &leading, reach, count).await;

        let others: Vec<_> = (0..streams.len()).filter(|stream| !leading.contains(stream)).collect();
        let warming = others.iter().map(|stream| streams[*stream].warm(&stretches, LEAVES / others.len()));
        let cold = join_all(warming.collect::<Vec<_>>()).await.into_iter().flatten().min();
        let warm = cold.map_or(end, |cold| cold.min(end)).max(horizon);
        *self = Self { warm: Ino(warm.0.saturating_add(1)), leading, previewed, needed: 0, matched: 0 };
    }
}

/// How far so many entries reach. Of two streams that end before that, the one with fewer is the sparser.
type Sparseness = (Ino, Reverse<usize>);

/// A filter's leading streams, by their next `count` entries.
fn lead(filter: &Filter<usize>, streams: &[Stream], count: usize) -> Option<(Sparseness, Vec<usize>)> {
    match filter {
        Filter::Is(stream) => {
            let (reach, entries) = streams[*stream].reach(count);
            Some(((reach, Reverse(entries)), vec![*stream]))
        }
        Filter::All(all) => all.iter().filter_map(|filter| lead(filter, streams, count)).max(),
        Filter::Any(any) => {
            let leads: Option<Vec<_>> =
                any.iter().map(|filter| lead(filter, streams, count.div_ceil(any.len()))).collect();
            let (reaches, leading): (Vec<_>, Vec<_>) = leads?.into_iter().unzip();
            Some((reaches.into_iter().min()?, leading.concat()))
        }
        Filter::Not(_) => None,
    }
}

/// Where about `count` of the next additions up to `reach` lie, how many those are, and how far they go.
async fn preview(
    streams: &[Stream],
    leading: &[usize],
    reach: Ino,
    count: usize,
) -> (Vec<RangeInclusive<Ino>>, usize, Ino) {
    let previews = leading.iter().map(|stream| async move {
        let mut pieces = Vec::new();
        streams[*stream]
            .preview(reach, count, |entries| {
                for near in entries.chunk_by(|a, b| b.0.0 - a.0.0 <= NEAR) {
                    if near.iter().any(|(_, change)| *change == Change::Added) {
                        pieces.push((near[0].0, near[near.len() - 1].0, near.len()));
                    }
                }
            })
            .await;
        pieces
    });
    let mut pieces = join_all(previews.collect::<Vec<_>>()).await.concat();
    pieces.sort_unstable();
    let (mut stretches, mut entries) = (Vec::<RangeInclusive<Ino>>::new(), 0);
    for (first, last, length) in pieces {
        if entries >= count || stretches.len() == MAX_STRETCHES {
            return (stretches, entries, Ino(first.0.saturating_sub(1)));
        }
        entries += length;
        match stretches.last_mut() {
            Some(open) if first.0 <= open.end().0.saturating_add(NEAR) => {
                *open = *open.start()..=last.max(*open.end())
            }
            _ => stretches.push(first..=last),
        }
    }
    let end = stretches.last().filter(|_| entries >= count).map_or(reach, |last| *last.end());
    (stretches, entries, end)
}
