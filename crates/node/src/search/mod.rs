//! Searching by tag, with no locks and no pins.
//!
//! A search asks the server where its tags' entries are, and reads them from the disk. If a block has
//! been freed and reused meanwhile, its checksum says so; the search then takes a new snapshot and
//! goes on after the last inode that it has dealt with. Results come in inode order, so that neither
//! repeats nor skips one.

mod paths;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::lock::Mutex;
use shoal_disk::Error::Mismatch;
use shoal_env::{Lane, Mark};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::tag::Change;
use shoal_format::wire::{Call, Reply, Sources};
use shoal_format::{Ino, Ptr, Tag};
use shoal_tags::{Clause, Matches};
use tracing::error;

use crate::{Caller, Error, Node, Result};

/// The first batch is small, so that it comes soon. Later ones grow, to share more reads.
const FIRST_BATCH: usize = 256;
/// An answer limited to this many comes in one batch.
const SHORT_ANSWER: u64 = 1024;
/// Each batch costs a dozen round trips for its paths, so it waits this long to be filled.
const GATHERING: Duration = Duration::from_millis(15);
const LARGEST_BATCH: usize = 8 << 10;

#[derive(Debug, Clone)]
pub struct Query {
    /// A file must have all of them.
    pub tags: Vec<Tag>,
    /// Paths are most of a selective search's cost.
    pub paths: bool,
    pub limit: Option<u64>,
    /// Only files whose tags it could read by path are found.
    pub caller: Caller,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hit {
    pub ino: Ino,
    /// From the root, with no leading slash. Empty unless paths were asked for.
    pub path: Vec<u8>,
}

pub struct Search(Arc<Mutex<Progress>>);

struct Progress {
    node: Node,
    query: Query,
    /// For each tag, what this node had done to it but not committed when the search began.
    overrides: Vec<Vec<(Ino, bool)>>,
    matches: Option<Matches>,
    sources: Vec<Sources>,
    /// Every match up to this one has been given.
    after: Ino,
    batch: usize,
    left: u64,
    /// For a caller that may have stopped waiting.
    found: Option<Vec<Hit>>,
}

impl Node {
    /// Finds every file whose tags were synced anywhere, or set here, before this call.
    pub fn search(&self, query: Query) -> Search {
        let overrides = self.core.with(|state| {
            let mut overrides = vec![BTreeMap::new(); query.tags.len()];
            for (tag, ino, change) in state.items.uncommitted().flat_map(|changes| &changes.tags) {
                for (_, overrides) in
                    query.tags.iter().zip(&mut overrides).filter(|(sought, _)| *sought == tag)
                {
                    overrides.insert(*ino, *change == Change::Added);
                }
            }
            overrides.into_iter().map(|overrides| overrides.into_iter().collect()).collect()
        });
        let left = query.limit.unwrap_or(u64::MAX);
        let batch = query.limit.map_or(FIRST_BATCH, |limit| limit.min(SHORT_ANSWER) as usize);
        Search(Arc::new(Mutex::new(Progress {
            node: self.clone(),
            query,
            overrides,
            matches: None,
            sources: Vec::new(),
            after: Ino(0),
            batch,
            left,
            found: None,
        })))
    }
}

impl Search {
    /// The next hits, or `None` once the answer is complete. After [`Error::Retry`] it can be called
    /// again, and goes on where it stopped.
    pub async fn next(&mut self) -> Result<Option<Vec<Hit>>> {
        let shared = self.0.clone();
        let finding = async move {
            let progress = &mut *shared.lock().await;
            if progress.found.is_none() {
                progress.found = progress.find().await?;
            }
            Ok::<_, Error>(())
        };
        let env = self.0.lock().await.node.env().clone();
        if self.is_awaited() {
            env.start(Lane::Prompt, finding).await?
        } else {
            finding.await?
        }
        Ok(self.0.lock().await.found.take())
    }

    /// Whether [`Search::next`] is known to have no more.
    pub fn is_complete(&self) -> bool {
        self.0.try_lock().is_some_and(|progress| {
            progress.found.is_none()
                && (progress.left == 0 || progress.matches.as_ref().is_some_and(Matches::is_finished))
        })
    }

    /// The first hits are what somebody is waiting for, and take a dozen round trips and little else.
    /// So they are worked out where the replies arrive. The rest are the caller's own work.
    pub fn is_awaited(&self) -> bool {
        self.0.try_lock().is_some_and(|progress| {
            progress.after == Ino(0) || progress.query.limit.is_some_and(|limit| limit <= SHORT_ANSWER)
        })
    }
}

impl Progress {
    async fn find(&mut self) -> Result<Option<Vec<Hit>>> {
        if self.query.tags.is_empty() {
            return Err(Error::Invalid("a search needs a tag"));
        }
        if self.query.tags.len() > MAX_QUERY_TAGS {
            return Err(Error::Invalid("a search has too many tags"));
        }
        while self.left > 0 {
            let (inos, passed) = self.next_matches().await?;
            if inos.is_empty() {
                break;
            }
            let hits = if self.query.paths || self.query.caller.uid != 0 {
                paths::resolve(&self.node.core, &inos, &self.query).await?
            } else {
                inos.into_iter().map(|ino| Hit { ino, path: Vec::new() }).collect()
            };
            (self.after, self.matches) = passed;
            self.batch = (2 * self.batch).min(LARGEST_BATCH);
            self.left -= hits.len() as u64;
            if !hits.is_empty() {
                return Ok(Some(hits));
            }
        }
        self.left = 0;
        Ok(None)
    }

    /// The next matches, and where the search stands once they are dealt with. Until then it stands
    /// where it stood, so an error or a cancellation loses nothing.
    async fn next_matches(&mut self) -> Result<(Vec<Ino>, (Ino, Option<Matches>))> {
        let core = self.node.core.clone();
        let (mut restarts, mut suspect) = (0, None);
        loop {
            let mut matches = match self.matches.take() {
                Some(matches) => matches,
                None => self.start(suspect).await?,
            };
            let (most, mut until) = (self.batch.min(self.left.try_into().unwrap_or(usize::MAX)), None);
            let is_patient = || core.env.now() < *until.get_or_insert(core.env.now() + GATHERING);
            match matches.gather(most, is_patient).await {
                Ok(inos) => {
                    let after = inos.last().copied().unwrap_or(self.after);
                    return Ok((inos, (after, Some(matches))));
                }
                Err(Mismatch(ptr)) => suspect = Some(ptr),
                Err(error) => return Err(error.into()),
            }
            core.env.mark(Mark::SearchRestarted);
            restarts = if matches.progress() > self.after { 0 } else { restarts + 1 };
            self.after = self.after.max(matches.progress());
            if restarts > core.settings.search_restarts {
                return Err(Error::Retry);
            }
        }
    }

    /// Takes a snapshot. `suspect` is a block of the last one that didn't match its pointer.
    async fn start(&mut self, suspect: Option<Ptr>) -> Result<Matches> {
        let core = &self.node.core;
        let sources = match core.call(Call::Snapshot { tags: self.query.tags.clone() }).await? {
            Reply::Snapshot(sources) if sources.len() == self.query.tags.len() => sources,
            Reply::Busy => return Err(Error::Retry),
            _ => return Err(Error::unexpected()),
        };
        // If everything that we were reading is still in use, nothing of it can have been reused.
        let roots = |sources: &[Sources]| -> Vec<Ptr> {
            sources.iter().flat_map(|tag| tag.bodies.iter().flatten()).map(|part| part.root).collect()
        };
        if let Some(ptr) = suspect {
            let current = roots(&sources);
            if roots(&self.sources).iter().all(|root| current.contains(root)) {
                error!("the index block at {ptr:?} is damaged; asking for the index to be rebuilt");
                core.call(Call::Damaged(ptr)).await?;
                return Err(Mismatch(ptr).into());
            }
        }
        self.sources =
            sources.iter().map(|tag| Sources { bodies: tag.bodies.clone(), recent: Vec::new() }).collect();
        let clauses = self.query.tags.iter().zip(sources).zip(&self.overrides);
        let clauses = clauses.map(|((tag, sources), overrides)| Clause {
            tag: tag.clone(),
            sources,
            overrides: overrides.clone(),
        });
        Ok(Matches::new(&core.volume, clauses.collect(), self.after))
    }
}
