//! The files that meet a range or a prefix, in inode order and in fixed memory.
//!
//! Their entries lie in order of value, under any number of tags. A *pass* reads all those tags, and
//! keeps the files of a *window* of inode numbers. When they outgrow their memory, the window's end is
//! drawn in, and what lies beyond is left for another pass.
//!
//! A file has one value for a key, so all its entries come to one or to none. It is thus enough to flip
//! its bit for each, in any order: bodies need not be merged, and are read one after another.

use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use shoal_disk::{Result, Volume};
use shoal_format::Ino;
use shoal_format::catalog::Part;
use shoal_format::filter::Condition;
use shoal_format::postings::{self, Posting};
use shoal_format::tag::Change;

use crate::lists::{Lists, Scope};

/// The first window is small, so that a few huge tags give their first files soon. Later ones grow.
const FIRST_BYTES: usize = 16 << 10;
const GROWTH: usize = 8;
/// A window that holds a few files would take a pass for each few, and so time by the square of their number. So however
/// little it is allowed, it may double at every other pass, from the one size to the other.
const LEAST_BYTES: usize = 16;
const ROOMY_BYTES: usize = 1 << 20;
/// Every pass has to visit every tag, so with many of them a small window saves nothing.
const BYTES_PER_TAG: usize = 16;
/// The most entries that wait, unsorted, to be flipped together.
const MAX_WAITING: usize = 256 << 10;
const BODIES_AT_ONCE: usize = 16;
/// The lists that are read before other tasks get a turn.
const TURN: usize = 1024;
/// How many of a window's files are handed on at a time.
const LIST: usize = 4096;

pub struct Sweep {
    volume: Volume,
    condition: Condition,
    bodies: Vec<Vec<Part>>,
    most_bytes: usize,
    pub window: Option<Window>,
}

/// It is as true as the snapshot that it came from, so a search that restarts can keep it.
pub struct Window {
    inos: RangeInclusive<u64>,
    files: RoaringTreemap,
    /// What it may take.
    bytes: usize,
    /// How many came before it.
    number: u32,
}

impl Sweep {
    pub fn new(volume: &Volume, condition: Condition, bodies: Vec<Vec<Part>>, most_bytes: usize) -> Self {
        Self { volume: volume.clone(), condition, bodies, most_bytes, window: None }
    }

    /// Whether [`Sweep::files`] needs no pass.
    pub fn is_near(&self, from: Ino) -> bool {
        self.window.as_ref().is_some_and(|Window { inos, files, .. }| {
            inos.contains(&from.0) && (*inos.end() == u64::MAX || files.max() >= Some(from.0))
        })
    }

    /// The next few that are not below `from`. There are none only at the end.
    pub async fn files(&mut self, Ino(mut from): Ino) -> Result<Vec<Posting>> {
        while !self.is_near(Ino(from)) {
            let last = self.window.take();
            let number = last.as_ref().map_or(0, |last| last.number.saturating_add(1));
            self.most_bytes = self.most_bytes.max(ROOMY_BYTES.min(LEAST_BYTES << (number / 2).min(16)));
            let bytes = last.as_ref().map_or(FIRST_BYTES, |last| GROWTH * last.bytes).min(self.most_bytes);
            from = last.filter(|last| last.inos.contains(&from)).map_or(from, |last| last.inos.end() + 1);
            self.window = Some(Box::pin(self.pass(from, bytes, number)).await?);
        }
        let mut files = self.window.as_ref().expect("it is near").files.iter();
        files.advance_to(from);
        Ok(files.take(LIST).map(|ino| (Ino(ino), Change::Added)).collect())
    }

    async fn pass(&self, from: u64, bytes: usize, number: u32) -> Result<Window> {
        let window = Window { inos: from..=u64::MAX, files: RoaringTreemap::new(), bytes, number };
        let pass = Mutex::new(Pass { window, waiting: Vec::new(), tags: 0, most_bytes: self.most_bytes });
        // The youngest first, since they are the first to be compacted away.
        let reads = (0..self.bodies.len()).rev().map(|body| self.read(&self.bodies[body], from, &pass));
        stream::iter(reads).buffer_unordered(BODIES_AT_ONCE).try_collect::<()>().await?;
        let mut pass = pass.into_inner();
        pass.flip();
        Ok(pass.window)
    }

    async fn read(&self, parts: &[Part], from: u64, pass: &Mutex<Pass>) -> Result<()> {
        let (mut lists, mut position) = (Lists::new(&self.volume, parts.to_vec(), Scope::Any), Vec::new());
        let mut turn = (1..=TURN).cycle();
        for stretch in self.condition.stretches() {
            if lists.tag() < stretch.start.0 {
                lists.seek(&stretch.start.0).await?;
            }
            while let entries @ [.., (Ino(last), _)] = lists.entries()
                && lists.tag() < stretch.end.0
            {
                let wants_more = self.condition.accepts(lists.tag()) && pass.lock().add(entries);
                if entries.len() == 1 || wants_more && *last >= from {
                    lists.next_list().await?;
                } else {
                    postings::encode_key(
                        lists.tag(),
                        Ino(if wants_more { from } else { u64::MAX }),
                        &mut position,
                    );
                    position.extend((!wants_more).then_some(0));
                    lists.seek(&position).await?;
                }
                if turn.next() == Some(TURN) {
                    shoal_env::yield_now().await;
                }
            }
        }
        Ok(())
    }
}

struct Pass {
    window: Window,
    waiting: Vec<u64>,
    /// About how many it has visited.
    tags: usize,
    most_bytes: usize,
}

impl Pass {
    /// Says whether the window reaches beyond this list.
    fn add(&mut self, list: &[Posting]) -> bool {
        let inos = &self.window.inos;
        self.waiting.extend(list.iter().map(|(ino, _)| ino.0).filter(|ino| inos.contains(ino)));
        self.tags += 1;
        if self.waiting.len() >= (self.window.bytes / size_of::<u64>()).min(MAX_WAITING) {
            self.flip();
        }
        list.last().is_some_and(|(last, _)| last.0 < *self.window.inos.end())
    }

    fn flip(&mut self) {
        let Window { inos, files, bytes, .. } = &mut self.window;
        self.waiting.sort_unstable();
        let odd = self.waiting.chunk_by(|a, b| a == b).filter(|same| same.len() % 2 == 1).map(|same| same[0]);
        *files ^= RoaringTreemap::from_sorted_iter(odd).expect("they are sorted");
        self.waiting.clear();

        *bytes = (BYTES_PER_TAG * self.tags).clamp(*bytes, self.most_bytes);
        while files.serialized_size() > *bytes && files.len() > 1 {
            let end = files.select((files.len() - 1) * 3 / 4).expect("it has that many");
            files.remove_range(end + 1..);
            *inos = *inos.start()..=end;
        }
    }
}
