//! Copy-on-write: feeds a [`Builder`] one stretch of an old tree's keys, with changes applied.
//!
//! Only the pages that a change falls under, or that reach past an end of the stretch, are opened.
//! All else is grafted whole. The walk goes in key order, but opens a batch of pages of one level at
//! once, so its round trips are few and its memory is a batch for each level.

use std::ops::Range;

use futures::FutureExt;
use futures::future::BoxFuture;
use rangemap::RangeSet;
use shoal_disk::{BlockWriter, Caching, Error, Result, Volume};
use shoal_format::page::{Page, Reader};
use shoal_format::{ExtentSet, KeyRange, Ledger, Malformed, Ptr};

use crate::builder::Builder;
use crate::changes::{Change, Changes};
use crate::deferral::{Candidate, Policy};
use crate::level::Age;
use crate::pages;

#[derive(Debug)]
pub struct Updated {
    pub root: Option<Ptr>,
    /// The old tree's pages that the new one doesn't share.
    pub freed: ExtentSet,
}

/// Applies sorted, distinct `changes`, in which `None` deletes. The writer's packing must be aligned.
/// All the new pages are cached, for the next update.
pub async fn update(
    writer: &mut BlockWriter,
    root: Option<Ptr>,
    changes: &[(Vec<u8>, Option<Vec<u8>>)],
    page_bytes: u64,
) -> Result<Updated> {
    if changes.is_empty() {
        return Ok(Updated { root, freed: ExtentSet::default() });
    }
    let volume = writer.volume().clone();
    let mut packed = Changes::default();
    changes.iter().for_each(|(key, value)| packed.push(key, value.as_deref()));
    let root = match root {
        Some(ptr) => {
            let page = pages::read(&volume, ptr, None, Caching::Skip).await?;
            Some(Root {
                ptr,
                page,
                bounds: Bounds::default(),
                lost: Vec::new(),
                in_quarantine: RangeSet::new(),
            })
        }
        None => None,
    };
    let mut builder = Builder::for_rewriting(writer, page_bytes, Default::default()).caching_all();
    let outcome = rewrite(&mut builder, root, &Bounds::default(), &packed, None).await?;
    if let Some((ptr, _)) = outcome.damaged.first() {
        return Err(Error::Mismatch(*ptr));
    }
    let built = builder.finish_rewriting().await?;
    Ok(Updated { root: built.root, freed: retire(&volume, built.replaced) })
}

/// The space of replaced pages, which are dropped from the cache.
pub fn retire(volume: &Volume, replaced: Vec<Ptr>) -> ExtentSet {
    replaced.into_iter().inspect(|&ptr| volume.forget(ptr)).map(Ptr::extent).collect()
}

/// Keys from `low`, up to but without `high` if there is one.
#[derive(Debug, Clone, Default)]
pub struct Bounds {
    pub low: Vec<u8>,
    pub high: Option<Vec<u8>>,
}

impl Bounds {
    pub fn of(keys: &KeyRange) -> Self {
        Self { low: keys.start.encode(), high: Some(keys.end.encode()) }
    }

    pub fn overlaps(&self, other: &Bounds) -> bool {
        self.ends_above(&other.low) && other.ends_above(&self.low)
    }

    pub fn meets(&self, keys: &RangeSet<Vec<u8>>) -> bool {
        let end = self.high.as_ref().or(keys.last().map(|last| &last.end));
        end.is_some_and(|end| self.low < *end && keys.overlaps(&(self.low.clone()..end.clone())))
    }

    pub fn ends_above(&self, key: &[u8]) -> bool {
        self.high.as_deref().is_none_or(|high| key < high)
    }

    pub fn holds(&self, key: &[u8]) -> bool {
        &self.low[..] <= key && self.ends_above(key)
    }

    fn covers(&self, low: &[u8], high: Option<&[u8]>) -> bool {
        &self.low[..] <= low && self.high.as_deref().is_none_or(|end| high.is_some_and(|high| high <= end))
    }
}

#[derive(Default)]
pub struct Outcome {
    /// Items put in, less items taken out.
    pub ledger: Ledger,
    /// Pages that don't match, and the keys that they may hold. If there are any, what was built is useless.
    pub damaged: Vec<(Ptr, Bounds)>,
    /// For each leaf that was left alone, in order, the changes that are to wait.
    pub deferred: Vec<Range<usize>>,
    pub leaves_rewritten: u64,
}

/// The top of the old tree.
pub struct Root {
    pub ptr: Ptr,
    pub page: Page,
    pub bounds: Bounds,
    /// Pages that were given up. Those below them may have been reused, so one that has to be opened is dropped.
    pub lost: Vec<Ptr>,
    /// Among these keys lost pages are sought out, and no change waits.
    pub in_quarantine: RangeSet<Vec<u8>>,
}

/// `changes` are all within `stretch`. Without a `policy`, none waits.
pub async fn rewrite(
    builder: &mut Builder<'_>,
    root: Option<Root>,
    stretch: &Bounds,
    changes: &Changes,
    policy: Option<&Policy>,
) -> Result<Outcome> {
    let volume = &builder.volume().clone();
    let mut walk = Walk {
        volume,
        builder,
        stretch,
        changes,
        policy,
        lost: Vec::new(),
        in_quarantine: RangeSet::new(),
        outcome: Outcome::default(),
    };
    match root {
        Some(Root { ptr, page, bounds, lost, in_quarantine }) => {
            (walk.lost, walk.in_quarantine) = (lost, in_quarantine);
            let (mut steps, level) = (Vec::new(), page.child_level());
            walk.open(Visit { ptr, bounds, changes: changes.all() }, page, &mut steps).await?;
            walk.take(steps, level).await?;
        }
        None => walk.apply(changes.all()).await?,
    }
    Ok(walk.outcome)
}

/// A page that has to be opened, and the changes under it.
struct Visit {
    ptr: Ptr,
    bounds: Bounds,
    changes: Range<usize>,
}

enum Step {
    Open(Visit),
    /// Add these changes, in place of a lost page.
    Apply(Range<usize>),
    /// Graft `count` children of a page, from this one on, which starts at `low`.
    Keep {
        from: Reader,
        low: Vec<u8>,
        count: usize,
    },
}

struct Walk<'a, 'w> {
    volume: &'a Volume,
    builder: &'a mut Builder<'w>,
    stretch: &'a Bounds,
    changes: &'a Changes,
    policy: Option<&'a Policy>,
    lost: Vec<Ptr>,
    in_quarantine: RangeSet<Vec<u8>>,
    outcome: Outcome,
}

impl Walk<'_, '_> {
    /// Takes steps whose pages to open are all of `level`.
    fn take(&mut self, steps: Vec<Step>, level: Option<u8>) -> BoxFuture<'_, Result<()>> {
        async move {
            let Some(number) = level else { return Ok(()) };
            let mut steps = steps.into_iter().peekable();
            while steps.peek().is_some() {
                let (mut batch, mut ptrs) = (Vec::new(), Vec::new());
                while let Some(step) = steps.next_if(|_| ptrs.len() < pages::BATCH) {
                    if let Step::Open(visit) = &step {
                        ptrs.push(visit.ptr);
                    }
                    batch.push(step);
                }
                let mut read = pages::read_many(self.volume, &ptrs, level, Caching::Skip).await.into_iter();
                let mut below = Vec::new();
                for step in batch {
                    if let Step::Open(visit) = step {
                        let first_try = read.next().expect("one for each pointer");
                        let page = pages::insist(self.volume, first_try, level).await?;
                        match page.filter(|_| !self.builder.is_untouchable(visit.ptr)) {
                            Some(page) => self.open(visit, page, &mut below).await?,
                            None => self.outcome.damaged.push((visit.ptr, visit.bounds)),
                        }
                    } else {
                        below.push(step);
                    }
                    if number == 0 {
                        self.graft(below.pop()).await?;
                    }
                }
                self.take(below, number.checked_sub(1)).await?;
            }
            Ok(())
        }
        .boxed()
    }

    /// Rewrites a leaf now, or adds the steps that an inner page calls for.
    async fn open(&mut self, visit: Visit, page: Page, steps: &mut Vec<Step>) -> Result<()> {
        self.builder.replace(visit.ptr);
        if page.level() == 0 { self.rewrite_leaf(visit, page).await } else { self.plan(visit, page, steps) }
    }

    /// The places, in order, of the page's leaves whose changes are to wait.
    fn leaves_to_spare(&mut self, visit: &Visit, page: &Page) -> Result<Vec<usize>> {
        let Some(policy) = self.policy.filter(|_| page.level() == 1) else { return Ok(Vec::new()) };
        let (mut reader, mut rest, mut candidates) =
            (page.clone().read()?, visit.changes.clone(), Vec::new());
        for place in 0..page.count() {
            if rest.is_empty() {
                break;
            }
            reader.advance()?;
            let changes = self.changes.split_below(&mut rest, reader.key());
            let bytes = self.changes.bytes(&changes);
            let is_in_quarantine = |index| self.in_quarantine.contains(&self.changes.key(index).to_vec());
            if policy.is_little(bytes)
                && (self.in_quarantine.is_empty() || !changes.clone().any(is_in_quarantine))
            {
                let mut leaf = Candidate { place, bytes, has_only_names: true, ..Candidate::default() };
                for change in changes.map(|index| self.changes.get(index)) {
                    leaf.has_only_names &= change.is_name();
                    leaf.new_count += usize::from(change.is_new);
                    leaf.new_bytes += if change.is_new { change.bytes() } else { 0 };
                }
                candidates.push(leaf);
            }
        }
        Ok(policy.choose(visit.ptr, page.count(), &candidates))
    }

    fn plan(&mut self, visit: Visit, page: Page, steps: &mut Vec<Step>) -> Result<()> {
        let (mut spared, mut place) = (self.leaves_to_spare(&visit, &page)?.into_iter().peekable(), 0);
        let Visit { bounds, mut changes, .. } = visit;
        let (mut reader, mut low) = (page.read()?, bounds.low);
        // The last step's children, while the next may be added to them.
        let mut is_keeping = false;
        while reader.key().is_some() && self.stretch.ends_above(&low) {
            let (ptr, from) = (reader.child()?, (!is_keeping).then(|| reader.clone()));
            reader.advance()?;
            let high = reader.key().or(bounds.high.as_deref());
            if high.is_some_and(|high| high <= &low[..]) {
                return Err(Malformed("tree: a page reaches outside its bounds").into());
            }
            let changes = self.changes.split_below(&mut changes, high);
            let is_spared = spared.next_if_eq(&place).is_some();
            is_keeping = (changes.is_empty() || is_spared)
                && self.stretch.covers(&low, high)
                && !self.may_hide_loss(ptr, reader.page().level(), &low, high);
            if is_keeping && is_spared {
                self.outcome.deferred.push(changes.clone());
            }
            place += 1;
            match (from, steps.last_mut()) {
                (None, Some(Step::Keep { count, .. })) if is_keeping => *count += 1,
                (Some(from), _) if is_keeping => steps.push(Step::Keep { from, low: low.clone(), count: 1 }),
                _ if high.is_some_and(|high| high <= &self.stretch.low[..]) => {}
                _ if self.lost.contains(&ptr) => steps.push(Step::Apply(changes)),
                _ => {
                    let bounds = Bounds { low: low.clone(), high: high.map(<[u8]>::to_vec) };
                    steps.push(Step::Open(Visit { ptr, bounds, changes }));
                }
            }
            low.clear();
            low.extend_from_slice(reader.latest_key());
        }
        Ok(())
    }

    /// Whether a child of a page of `level` is a lost page in quarantine, or may lead to one.
    fn may_hide_loss(&self, child: Ptr, level: u8, low: &[u8], high: Option<&[u8]>) -> bool {
        !self.in_quarantine.is_empty()
            && (self.lost.contains(&child) || level > 1 && !self.builder.is_untouchable(child))
            && Bounds { low: low.into(), high: high.map(Vec::from) }.meets(&self.in_quarantine)
    }

    async fn graft(&mut self, step: Option<Step>) -> Result<()> {
        match step {
            Some(Step::Keep { mut from, low, count }) => {
                let level = from.page().level() - 1;
                self.builder.graft(level, &low, from.child()?).await?;
                for _ in 1..count {
                    from.advance()?;
                    self.builder.graft(level, from.latest_key(), from.child()?).await?;
                }
                Ok(())
            }
            Some(Step::Apply(changes)) => self.apply(changes).await,
            Some(Step::Open(_)) => unreachable!("nothing is below a leaf"),
            None => Ok(()),
        }
    }

    async fn rewrite_leaf(&mut self, Visit { bounds, mut changes, .. }: Visit, page: Page) -> Result<()> {
        self.outcome.leaves_rewritten += 1;
        let mut old = page.read()?;
        old.skip_to(&self.stretch.low)?;
        self.builder.bound((&bounds.low).max(&self.stretch.low));
        const MISPLACED: Malformed = Malformed("tree: it has a tombstone, or a key out of place");
        // The reader checks that keys ascend, so only the first can be too low.
        if old.key().is_some_and(|key| key < &bounds.low[..]) {
            return Err(MISPLACED.into());
        }
        let end = [&bounds.high, &self.stretch.high].into_iter().flatten().min().map(Vec::as_slice);
        loop {
            // Most items are carried over, and those take one comparison each.
            let next = changes.next();
            let stop = next.map(|index| self.changes.key(index)).or(end);
            while let Some((key, value)) = old.item().filter(|(key, _)| stop.is_none_or(|stop| *key < stop)) {
                self.builder.push_aged(key, Some(value.ok_or(MISPLACED)?), None, Age::Old).await?;
                old.advance()?;
            }
            let Some(index) = next else { break };
            if let Some((key, value)) = old.item().filter(|(key, _)| Some(*key) == stop) {
                self.outcome.ledger -= Ledger::of_item(key, value.ok_or(MISPLACED)?);
                old.advance()?;
            }
            self.apply(index..index + 1).await?;
        }
        // What is left must be another stretch's.
        if old.key().is_some_and(|key| self.stretch.ends_above(key)) { Err(MISPLACED.into()) } else { Ok(()) }
    }

    async fn apply(&mut self, changes: Range<usize>) -> Result<()> {
        for index in changes {
            if let Change { key, value: Some(value), .. } = self.changes.get(index) {
                self.outcome.ledger += Ledger::of_item(key, value);
                self.builder.push(key, Some(value)).await?;
            }
        }
        Ok(())
    }
}
