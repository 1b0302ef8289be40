//! Searching by tags and attributes, with no locks and no pins.
//!
//! A search asks the server where its tags' entries are, and reads them from the disk. If a block has
//! been freed and reused meanwhile, its checksum says so; the search then takes a new snapshot and
//! goes on after the last inode that it has dealt with. Results come in inode order, so that neither
//! repeats nor skips one. That no path is repeated takes more (`once`).
//!
//! For exact tags a server finds the first batch, with the inodes or the leaves that hold them. Most searches end there.
//!
//! A caller decides how much work a search is. So none of that is done under the node's mutex, and all in the caller's task
//! but for an exact search's first hits.

mod barrier;
mod candidates;
mod connections;
mod counts;
mod covered;
mod explain;
mod found;
mod gaps;
mod index_view;
mod meanwhile;
mod metered;
mod once;
mod order;
mod own;
mod paths;
pub mod places;
mod plan;
mod resolve;
mod seen_paths;
mod subtree;
mod tally;
mod visibility;

use std::collections::VecDeque;
use std::time::Duration;

use shoal_disk::Error::Mismatch;
use shoal_env::{Instant, Mark};
use shoal_format::filter::{Cell, Column};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::wire::{Cost, Matched, Matching, Reply};
use shoal_format::{Filter, Ino, Ptr, Tag};
use shoal_tags::{Clause, Matches, Reach};

pub use self::barrier::Barrier;
use self::candidates::Candidates;
pub use self::connections::{Connections, stay_connected};
pub use self::counts::{Count, Counts};
pub use self::covered::{Astray, Cover, Covered, Witness};
pub use self::explain::{EXPLAINING, Explainer};
pub use self::found::Found;
use self::index_view::Snapshots;
pub use self::meanwhile::Activity;
use self::metered::Metered;
pub use self::once::{Batches, Once, Pass};
pub use self::order::{Bearing, Visible};
use self::own::Overlay;
pub use self::paths::Facts;
use self::plan::Plan;
use self::resolve::{HeadStart, Sifter};
use self::seen_paths::Given;
use self::subtree::Waste;
use crate::{Caller, Error, Node, Result};

/// The first batch is small, so that it comes soon. Later ones grow, to share more reads.
const FIRST_BATCH: usize = 256;
/// An answer limited to this many comes in one batch.
const SHORT_ANSWER: u64 = 1024;
/// Each batch costs several round trips for its paths, so it waits this long to be filled.
const GATHERING: Duration = Duration::from_millis(15);
const LARGEST_BATCH: usize = 32 << 10;
/// No more hits are given at once when their paths take this much.
const PATH_BYTES: usize = 2 << 20;
/// After so many bare inode numbers for each hit, it is worth asking where the next file is.
const SPARSE: usize = 1024;
/// Scanning so many inodes costs about what trying one candidate does.
const SCANNED_PER_CANDIDATE: u64 = 8;

#[derive(Debug, Clone)]
pub struct Query {
    pub filter: Filter,
    /// The directory that is searched. Only files beneath it are found, and paths start there.
    pub top: Ino,
    /// Only files that have a name somewhere below this directory are found, and by that name.
    pub under: Option<Ino>,
    /// Paths are most of a selective search's cost.
    pub paths: bool,
    /// Each hit has a cell for each of these.
    pub columns: Vec<Column>,
    pub limit: Option<u64>,
    /// Only files that it could find with `find` and `getfattr` from `top` are found.
    pub caller: Caller,
}

impl Query {
    /// For the paths of all the files that match, as root.
    pub fn new(filter: Filter) -> Self {
        Self {
            filter,
            top: Ino::ROOT,
            under: None,
            paths: true,
            columns: Vec::new(),
            limit: None,
            caller: Caller::ROOT,
        }
    }

    /// The same, for the files that have all of these tags.
    pub fn tags(tags: impl IntoIterator<Item = Tag>) -> Self {
        Self::new(Filter::tags(tags))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Hit {
    pub ino: Ino,
    /// From the directory that was searched, with no leading slash. Empty unless paths were asked for.
    pub path: Vec<u8>,
    /// As they were at one moment when the file matched. [`Hit::into_row`] completes them.
    pub cells: Box<[Cell]>,
}

impl Hit {
    /// Its cells, with the path and the inode number filled in.
    pub fn into_row(mut self, columns: &[Column]) -> Box<[Cell]> {
        for (cell, column) in self.cells.iter_mut().zip(columns) {
            match column {
                Column::Path => *cell = Cell::Text(std::mem::take(&mut self.path)),
                Column::Inode => *cell = Cell::Number(self.ino.0),
                Column::Attribute(_) | Column::Tag(_) => {}
            }
        }
        self.cells
    }
}

pub struct Search {
    core: Metered,
    query: Query,
    plan: Plan,
    /// Whether the work for each hit is small and sure, as it mostly is for exact tags.
    is_steady: bool,
    /// Until the first batch has been found.
    asks_leader: bool,
    matches: Option<Matches>,
    /// If there are any, the index isn't asked.
    candidates: Option<Candidates>,
    /// It has no filter, and gives every name of each candidate.
    every_name: bool,
    /// It has no filter, and gives every key of each candidate.
    every_key: bool,
    /// `None` if the whole volume is searched, or the directory has been listed.
    waste: Option<Waste>,
    snapshots: Snapshots,
    /// Every match up to this one has been given, or is in `unspelled`.
    after: Ino,
    /// None of them is empty.
    unspelled: VecDeque<Found>,
    batch: usize,
    left: u64,
    /// Until it has been timed.
    began: Option<Instant>,
    /// Unless it is only a pass. An error there is final.
    given: Result<Option<Given>>,
}

impl Node {
    /// Finds every file whose tags were synced anywhere, or set here, before this call.
    ///
    /// It gives each file and each path once, and fails with [`Error::Overtaken`] if a rename makes that impossible.
    /// A caller that needs only the paths can be spared that by [`Once`].
    pub fn search(&self, query: Query) -> Search {
        Search { given: Ok(query.paths.then(Given::default)), ..self.search_after(query, Ino(0)) }
    }

    /// A pass through the matches beyond `after`, for [`Once`]. After a rename it may give two files one path.
    pub fn search_after(&self, query: Query, after: Ino) -> Search {
        Search::new(Metered::unbegun(&self.core), query, after)
    }

    /// Every path from `top` to each of these files that the caller's `find -inum` would give, in order of inode.
    pub fn paths_of(&self, mut inos: Vec<Ino>, top: Ino, caller: Caller) -> Search {
        inos.retain(|ino| i64::try_from(ino.0).is_ok());
        let search = self.search_after(Query { top, caller, ..Query::tags([]) }, Ino(0));
        Search { candidates: Some(Candidates::listed(inos)), every_name: true, waste: None, ..search }
    }
}

impl Search {
    fn new(core: Metered, query: Query, after: Ino) -> Self {
        let plan = Plan::new(&core.settings, &query.filter);
        Self {
            is_steady: query.top == Ino::ROOT
                && query.under.is_none()
                && plan.for_the_index().is_anchored()
                && plan.is_exact(),
            candidates: plan.needs_scan().then(Candidates::by_scan),
            every_name: false,
            every_key: false,
            waste: (query.under.unwrap_or(query.top) != Ino::ROOT).then(Waste::default),
            plan,
            asks_leader: true,
            matches: None,
            snapshots: Snapshots::default(),
            after,
            unspelled: VecDeque::new(),
            batch: query.limit.map_or(FIRST_BATCH, |limit| limit.min(SHORT_ANSWER) as usize),
            left: query.limit.unwrap_or(u64::MAX),
            began: Some(core.env.now()),
            given: Ok(None),
            core,
            query,
        }
    }

    /// The next hits, or `None` once the answer is complete. After [`Error::Retry`] it can be called
    /// again, and goes on where it stopped.
    pub async fn next(&mut self) -> Result<Option<Vec<Hit>>> {
        loop {
            match self.step().await? {
                Some(none) if none.is_empty() => shoal_env::yield_now().await,
                batch => return Ok(batch),
            }
        }
    }

    /// The same, but gives no hits rather than go on for long without any.
    pub async fn step(&mut self) -> Result<Option<Vec<Hit>>> {
        if self.core.has_begun() || !self.is_awaited() || !self.core.env.can_be_crowded() {
            return self.step_here().await;
        }
        // On a crowded machine the caller's thread would queue for a processor after each round trip.
        // A copy takes the step, so that a cancellation loses nothing.
        let mut copy = Self::new(self.core.clone(), self.query.clone(), self.after);
        (copy.began, copy.given) = (self.began, Ok(matches!(self.given, Ok(Some(_))).then(Given::default)));
        let stepping = async move { (copy.step_here().await, copy) };
        let found;
        (found, *self) = self.core.env.start(shoal_env::Lane::Query { is_long: false }, stepping).await;
        found
    }

    async fn step_here(&mut self) -> Result<Option<Vec<Hit>>> {
        self.core.begin();
        let found = self.find().await;
        if self.began.is_some() || found.is_err() {
            self.core.with(|state| state.count_search(&mut self.began, &found));
        }
        found
    }

    /// What it has taken so far. That tells of matches which the caller may not know of, so a mount never passes it on.
    pub async fn cost(&self) -> Cost {
        self.core.cost()
    }

    /// Whether [`Search::next`] is known to have no more.
    pub fn is_complete(&self) -> bool {
        self.left == 0 && self.unspelled.is_empty() && self.given.is_ok()
    }

    /// The first hits are what somebody is waiting for, and as a rule take a few round trips and little else.
    /// So they shouldn't queue behind long searches.
    pub fn is_awaited(&self) -> bool {
        self.is_steady && self.is_short()
    }

    /// Whether it is at its first hits, or will give few.
    fn is_short(&self) -> bool {
        self.after == Ino(0) || self.query.limit.is_some_and(|limit| limit <= SHORT_ANSWER)
    }

    async fn find(&mut self) -> Result<Option<Vec<Hit>>> {
        match self.query.filter.conditions().len() {
            0 if !self.every_name && !self.every_key => return Err(Error::Invalid("a search needs a tag")),
            _ if self.query.columns.len() > MAX_QUERY_TAGS => {
                return Err(Error::Invalid("a search has too many columns"));
            }
            0..=MAX_QUERY_TAGS => {}
            _ => return Err(Error::Invalid("a search has too many tags")),
        }
        self.given.as_ref().map_err(Error::clone)?;
        if self.unspelled.is_empty() && self.left > 0 {
            self.find_more().await?;
        }
        let mut hits = Vec::with_capacity(self.unspelled.iter().map(|found| found.hits.len()).sum());
        let mut room = PATH_BYTES;
        while let Some(found) = self.unspelled.front_mut() {
            found.spell(&mut hits, &mut room);
            if self.unspelled.pop_front_if(|found| found.hits.is_empty()).is_none() {
                break;
            }
        }
        if let Ok(Some(given)) = &mut self.given
            && let Err(error) = hits.iter().try_for_each(|hit| match given.insert(&hit.path, hit.ino) {
                Ok(former) => former.map_or(Ok(()), |_| Err(Error::Overtaken)),
                Err(why) => Err(Error::NoScratch(why.to_string())),
            })
        {
            self.given = Err(error.clone());
            return Err(error);
        }
        Ok(Some(hits).filter(|hits| !hits.is_empty() || !self.is_complete()))
    }

    async fn find_more(&mut self) -> Result<()> {
        if self.sifter().needs_times() {
            // Our own stamps on directories aren't laid over a view.
            self.core.own.commit(&self.core).await?;
        }
        if let Some(budget) = self.waste.as_mut().and_then(Waste::take_budget) {
            self.core.set_awaited(false);
            let dir = self.query.under.unwrap_or(self.query.top);
            if let Some(inos) = Box::pin(subtree::list(&self.core, dir, budget)).await? {
                (self.candidates, self.matches, self.waste) = (Some(Candidates::listed(inos)), None, None);
            }
        }
        if let Some(candidates) = &mut self.candidates {
            let next = candidates.next(&self.core, &self.query.filter, self.after, self.batch);
            let (inos, progress) = Box::pin(next).await?;
            let (all, sifted) = self.sifter().sift(&self.core, &inos).await?;
            let passed = progress.map_or(0, |progress| progress.0.saturating_sub(self.after.0));
            self.waste.iter_mut().for_each(|waste| waste.add(passed / SCANNED_PER_CANDIDATE));
            self.advance(all, &inos, sifted, progress);
            return Ok(());
        }
        self.core.set_awaited(self.is_short() && self.plan.is_exact());
        self.plan.take_overrides(&self.core).await?;
        if self.asks_leader {
            let is_done = self.find_by_leader().await?;
            self.asks_leader = false;
            if is_done {
                return Ok(());
            }
        }
        self.plan.choose(&self.core).await?;
        let (inos, after, matches) = self.next_matches().await?;
        let (all, sifted) = self.sifter().sift(&self.core, &inos).await?;
        self.is_steady &= !matches.has_taken_long();
        let hits: usize = all.iter().map(|found| found.hits.len()).sum();
        let is_sparse = !self.plan.for_the_index().is_anchored() && sifted >= SPARSE * hits.max(1);
        let moves_on = self.plan.moves_on(sifted);
        if self.advance(all, &inos, sifted, (!matches.is_finished()).then_some(after)) && !moves_on {
            self.matches = Some(matches);
        }
        if is_sparse && self.left > 0 {
            self.leap().await;
        }
        Ok(())
    }

    /// Passes the numbers that no file has. The search will meet any trouble again, and knows what to make of it.
    async fn leap(&mut self) {
        let Ok(next) = gaps::next_inode(&self.core, self.after.next()).await else { return };
        if next.0.saturating_sub(self.after.0) > self.batch as u64 {
            (self.after, self.batch) = (Ino(next.0 - 1), SPARSE);
            self.matches.iter_mut().for_each(|matches| matches.skip_to(next));
        }
    }

    /// Has the leader find the first batch, if the query is of that kind. Says whether it did.
    async fn find_by_leader(&mut self) -> Result<bool> {
        let Some(tags) = self.plan.plain_tags() else { return Ok(false) };
        let most = self.batch.min(Matching::MOST).min(self.core.settings.search_leader_matches as usize);
        let (core, sifter) = (&self.core, self.sifter());
        let trails = sifter.reads_inodes() && self.query.caller.covered.is_empty();
        let mut asked = Matching { tags, after: self.after, most, trails, outlines: None };
        if !asked.is_sound() {
            return Ok(false);
        }
        let (overlay, parents, meanwhile) = core.with(|state| {
            (core.own.overlay(state), own::parents(state, &asked), state.items.activity.watch())
        });
        asked.outlines = (trails && sifter.trial.is_none()).then_some((sifter.top, parents));
        let mut overlay = overlay?;
        if trails && matches!(overlay, Overlay::Impossible) {
            core.own.commit(core).await?;
            overlay = Overlay::Needless;
        }
        let Matched { inos, progress, view, trails, outlines, .. } = match core.first_matches(asked).await? {
            Reply::Matched(matched) if matched.inos.len() <= most => matched,
            Reply::Done => return Ok(false),
            Reply::Busy => return Err(Error::Retry),
            _ => return Err(Error::unexpected()),
        };
        let (all, sifted) =
            sifter.sift_from(HeadStart { overlay, meanwhile, view, trails, outlines }, core, &inos).await?;
        self.advance(all, &inos, sifted, progress);
        Ok(true)
    }

    fn sifter(&self) -> Sifter<'_> {
        let Query { ref filter, top, under, paths, ref columns, ref caller, .. } = self.query;
        let is_tried =
            (self.plan.needs_trial() || self.candidates.is_some() || !columns.is_empty()) && !self.every_name;
        Sifter {
            caller,
            top,
            under,
            trial: is_tried.then_some(filter),
            paths,
            columns,
            every_name: self.every_name,
            every_key: self.every_key,
        }
    }

    /// Takes the hits among the first `sifted` of `inos`, and says whether that was all of those. Any further
    /// matches are above `progress`.
    fn advance(&mut self, all: Vec<Found>, inos: &[Ino], sifted: usize, progress: Option<Ino>) -> bool {
        let hits: usize = all.iter().map(|found| found.hits.len()).sum();
        self.waste.iter_mut().for_each(|waste| waste.add(sifted.saturating_sub(hits) as u64));
        for mut found in all {
            found.hits.truncate(self.left.try_into().unwrap_or(usize::MAX));
            self.left -= found.hits.len() as u64;
            self.unspelled.extend(Some(found).filter(|found| !found.hits.is_empty()));
        }
        self.is_steady &= !self.unspelled.is_empty() && sifted == inos.len();
        match progress {
            // The index is asked again for the rest, and for fewer at a time.
            _ if sifted < inos.len() => (self.after, self.batch) = (inos[sifted - 1], sifted),
            Some(after) => (self.after, self.batch) = (after, (2 * self.batch).min(LARGEST_BATCH)),
            None => self.left = 0,
        }
        sifted == inos.len()
    }

    /// The next matches, and where the search stands once they are dealt with. Until then it stands
    /// where it stood, so an error or a cancellation loses nothing.
    async fn next_matches(&mut self) -> Result<(Vec<Ino>, Ino, Matches)> {
        let core = self.core.clone();
        let (mut restarts, mut suspect, mut broken) = (0, None, None);
        loop {
            let mut matches = match self.matches.take() {
                Some(matches) => matches,
                None => self.start(suspect).await?,
            };
            if let Some(earlier) = broken.take() {
                matches.inherit(earlier);
            }
            // Where many may be turned down, the last few hits are not sought one at a time.
            let wanted = if self.is_steady { self.left } else { u64::MAX };
            let (most, mut until) = (self.batch.min(wanted.try_into().unwrap_or(usize::MAX)), None);
            let is_patient = || core.env.now() < *until.get_or_insert(core.env.now() + GATHERING);
            let gathering = async {
                if !self.sifter().reads_inodes() {
                    self.snapshots.read_nameless(&core).await?;
                }
                matches.gather(most, is_patient).await
            };
            match gathering.await {
                Ok(mut inos) => {
                    let after = inos.last().copied().unwrap_or(matches.progress());
                    inos.retain(|ino| !self.snapshots.nameless().contains(ino));
                    return Ok((inos, after, matches));
                }
                Err(Mismatch(ptr)) => suspect = Some(ptr),
                Err(error) => return Err(error.into()),
            }
            core.env.mark(Mark::SearchRestarted);
            restarts = if matches.progress() > self.after { 0 } else { restarts + 1 };
            self.after = self.after.max(matches.progress());
            // The first restart asks for the same again, which is how damage is told from reuse.
            if restarts > 1 && self.plan.falls_back() {
                core.env.mark(Mark::SearchFellBack);
            } else if restarts > core.settings.search_restarts {
                return Err(Error::Retry);
            } else {
                broken = Some(matches);
            }
        }
    }

    /// Takes a snapshot. `suspect` is a block of the last one that didn't match its pointer.
    async fn start(&mut self, suspect: Option<Ptr>) -> Result<Matches> {
        let (core, filter) = (&self.core, self.plan.for_the_index().clone());
        let sought = filter.conditions().iter().map(|(condition, _)| condition.sought()).collect();
        let (sources, end) = self.snapshots.take(core, sought, suspect).await?;
        let mut sources = sources.into_iter();
        let filter = filter.map(&mut |(condition, overrides)| Clause {
            condition,
            sources: sources.next().expect("there is one for each"),
            overrides,
        });
        let reach = Reach { after: self.after, end, window_bytes: core.settings.search_window_bytes };
        Ok(Matches::new(&core.volume, filter, reach))
    }
}
