//! Compares the two sides of a relation without sorting or holding either.
//!
//! One side states each [`Fact`] with a weight, and the other with its negative, in any order and on
//! any thread. On a healthy volume every fact comes to zero. The first pass only adds weight × hash
//! into buckets, and wrong facts leave them all at zero about once in 2⁶⁴ times. A second pass
//! keeps the facts themselves, for as many of the unbalanced buckets as fit in memory.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_format::item::Entry;
use shoal_format::{DiskAddr, Extent, Ino, Ledgers, Tag, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::report::{Affected, Problems, found};
use crate::space::{Edges, Watch};

/// With 10 billion tags, the facts of one bucket then take some 15 MB to hold.
const MOST_BUCKETS: i64 = 1 << 17;
/// What a map spends on a fact, beyond its name or tag.
const FACT_OVERHEAD: u64 = 96;
const PENDING: usize = 256;
const RELATIONS: usize = 4;
const EDGES: usize = 2;

/// Each variant is one relation.
#[derive(Debug, Serialize, Deserialize)]
pub enum Fact<'a> {
    /// For, by an entry. Against, by the inode's own name or one of its links.
    Name {
        dir: Ino,
        entry: Entry,
        #[serde(serialize_with = "as_bytes")]
        name: &'a [u8],
    },
    /// For, by the index. Against, by an attribute.
    Tag {
        ino: Ino,
        #[serde(serialize_with = "as_bytes")]
        tag: &'a [u8],
    },
    /// The number of owners steps up at this address: see [`crate::space`].
    Edge(DiskAddr),
    /// For, by the free tree's index of large extents. Against, by the extent's item by address.
    Large(Extent),
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Fact<'_> {
    /// Its relation, and all else that it says. Encoding it for a hash would cost more than the hash.
    #[inline]
    fn parts(&self) -> (usize, [u64; 3], &[u8]) {
        match *self {
            Fact::Name { dir, entry, name } => (0, [dir.0, entry.ino.0, entry.file_type as u64], name),
            Fact::Tag { ino, tag } => (1, [ino.0, 0, 0], tag),
            Fact::Edge(addr) => (EDGES, [addr.0, 0, 0], &[]),
            Fact::Large(extent) => (3, [extent.start.0, extent.len, 0], &[]),
        }
    }

    /// Says what it means that the fact came to `net`, which isn't zero.
    fn explain(self, net: i64, problems: &mut Problems, edges: &mut Edges) {
        match self {
            Fact::Name { dir, entry: Entry { ino, file_type }, name } => {
                problems.affect(Affected { ino, name: Some((dir, name.into())) });
                let name = name.escape_ascii();
                if net > 0 {
                    found!(
                        problems,
                        Name,
                        "entry \"{name}\" of directory {dir} dangles: inode {ino} is no {file_type:?} with that name"
                    );
                } else {
                    found!(
                        problems,
                        Name,
                        "inode {ino} is named \"{name}\" in directory {dir}, which has no such entry for a {file_type:?}"
                    );
                }
            }
            Fact::Tag { ino, tag } => {
                let tag = Tag::try_from(Bytes::copy_from_slice(tag))
                    .map_or_else(|_| tag.escape_ascii().to_string(), |tag| tag.to_string());
                match net {
                    -1 => found!(
                        problems,
                        Tag,
                        "the index lacks tag {tag} of inode {ino}, or removes it once too often"
                    ),
                    1 => found!(
                        problems,
                        Tag,
                        "the index has tag {tag} for inode {ino}, which doesn't have it, or adds it twice"
                    ),
                    _ => found!(
                        problems,
                        Tag,
                        "the index's entries for tag {tag} of inode {ino} are off by {net}"
                    ),
                }
            }
            Fact::Edge(addr) => edges.at.push(addr),
            Fact::Large(extent) => {
                let verb = if net > 0 { "has a stray" } else { "lacks" };
                found!(problems, Accounts, "the free tree's index of large extents {verb} {extent}");
            }
        }
    }
}

/// What one pass does with facts. Each worker has a copy, and the copies are added up at the end.
#[derive(Debug, Clone)]
pub enum Balance {
    Sums(Sums),
    Suspects(Suspects),
    /// The third pass has no use for facts: it asks who owns certain sectors.
    Owners(Watch),
}

#[derive(Debug, Clone)]
pub struct Sums {
    /// One relation's buckets after another's.
    buckets: Vec<u64>,
    /// What it would take to hold all the facts of each relation.
    bytes: [u64; RELATIONS],
    /// Terms not yet added to their buckets. Each is a cache miss, and in a batch those overlap.
    pending: Vec<(usize, u64)>,
}

impl Sums {
    fn settle(&mut self) {
        for (bucket, term) in self.pending.drain(..) {
            self.buckets[bucket] = self.buckets[bucket].wrapping_add(term);
        }
    }
}

#[derive(Debug, Clone)]
pub struct Suspects {
    buckets: usize,
    chosen: BTreeSet<usize>,
    /// Whether every unbalanced bucket of edges is among them.
    all_edges: bool,
    /// Encoded.
    facts: BTreeMap<Vec<u8>, i64>,
}

impl Balance {
    /// For the first pass, with few buckets on a small volume.
    pub fn sums(ledgers: &Ledgers) -> Self {
        let each = ledgers.items.count.max(ledgers.tags.count).clamp(16, MOST_BUCKETS) as usize;
        Self::Sums(Sums { buckets: vec![0; RELATIONS * each], bytes: [0; RELATIONS], pending: Vec::new() })
    }

    #[inline]
    pub fn add(&mut self, fact: &Fact, weight: i64) {
        let (relation, [a, b, c], bytes) = fact.parts();
        let numbers = [a.to_le_bytes(), b.to_le_bytes(), c.to_le_bytes()];
        let hash = xxh3_64_with_seed(numbers.as_flattened(), xxh3_64(bytes));
        let bucket = |of: usize| {
            let each = of / RELATIONS;
            relation * each + ((u128::from(hash) * each as u128) >> 64) as usize
        };
        match self {
            Self::Sums(sums) => {
                sums.bytes[relation] += bytes.len() as u64 + FACT_OVERHEAD;
                sums.pending.push((bucket(sums.buckets.len()), hash.wrapping_mul(weight as u64)));
                if sums.pending.len() == PENDING {
                    sums.settle();
                }
            }
            Self::Suspects(suspects) if suspects.chosen.contains(&bucket(suspects.buckets)) => {
                *suspects.facts.entry(codec::encode(fact)).or_default() += weight;
            }
            Self::Suspects(_) | Self::Owners(_) => {}
        }
    }

    pub fn absorb(&mut self, other: Balance) {
        match (self, other) {
            (Self::Sums(ours), Self::Sums(mut theirs)) => {
                theirs.settle();
                ours.buckets.iter_mut().zip(theirs.buckets).for_each(|(a, b)| *a = a.wrapping_add(b));
                ours.bytes.iter_mut().zip(theirs.bytes).for_each(|(a, b)| *a += b);
            }
            (Self::Suspects(ours), Self::Suspects(theirs)) => {
                theirs.facts.into_iter().for_each(|(fact, net)| *ours.facts.entry(fact).or_default() += net);
            }
            (Self::Owners(ours), Self::Owners(theirs)) => ours.absorb(theirs),
            _ => unreachable!("the workers of one pass start from copies of one balance"),
        }
    }

    /// After the first pass: the balance for a second, unless all came to zero. It takes at least
    /// one bucket of each relation that is off, and more while they fit in `room` bytes.
    pub fn suspects(self, room: u64) -> Option<Balance> {
        let Self::Sums(mut sums) = self else { return None };
        sums.settle();
        let Sums { buckets, bytes, .. } = sums;
        let (each, mut chosen, mut all_edges) = (buckets.len() / RELATIONS, BTreeSet::new(), true);
        for (relation, bytes) in bytes.iter().enumerate() {
            let fit = (room / (bytes / each as u64).max(1)).max(1);
            let mut unbalanced = (relation * each..(relation + 1) * each).filter(|&at| buckets[at] != 0);
            chosen.extend(unbalanced.by_ref().take(fit as usize));
            all_edges &= relation != EDGES || unbalanced.next().is_none();
        }
        let suspects = Suspects { buckets: buckets.len(), chosen, all_edges, facts: BTreeMap::new() };
        (!suspects.chosen.is_empty()).then_some(Self::Suspects(suspects))
    }

    /// After the second or third pass. Gives the unbalanced edges, which only a third can explain.
    pub fn name_culprits(self, problems: &mut Problems) -> Edges {
        let mut edges = Edges::default();
        match self {
            Self::Sums(_) => {}
            Self::Suspects(suspects) => {
                edges.complete = suspects.all_edges;
                for (fact, net) in suspects.facts.iter().filter(|(_, net)| **net != 0) {
                    let fact: Fact = codec::decode(fact, "fact").expect("we encoded it");
                    fact.explain(*net, problems, &mut edges);
                }
            }
            Self::Owners(watch) => watch.name_culprits(problems),
        }
        edges
    }
}
