//! Has the journal list each file before the kernel is given it ([`shoal_format::kernel_files`]).
//!
//! The first few are listed one by one. After that each takes ever more neighbours along, so a walk through any tree waits
//! for the journal only so often. Every two leases the list is cut back to what is still kept or was just asked for, unless
//! such a walk is going on.
//!
//! Invariant: the journal has no list for this incarnation, or one with all that both `listed` and `sent` have.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rangemap::RangeSet;
use shoal_env::Instant;
use shoal_format::kernel_files::{Keeps, KernelFiles};
use shoal_format::key::range;
use shoal_format::wire::Call;
use shoal_format::{Incarnation, Ino};

use crate::state::{Core, State};
use crate::{Node, Result};

/// So many lists in a row name single files. After that their widths double with every few.
const EXACT_LISTS: u32 = 32;
const LISTS_PER_DOUBLING: u32 = 2;

#[derive(Default)]
pub struct Listing {
    is_for_a_mount: bool,
    /// The volume has been seen to have the feature.
    is_wanted: bool,
    listed: Arc<KernelFiles>,
    /// The latest list, which may not be durable yet, and the incarnation that sent it.
    sent: Arc<KernelFiles>,
    sent_as: Option<Incarnation>,
    /// How each open file is kept, but for running it.
    open: BTreeSet<(Ino, Keeps)>,
    /// Those that a caller is waiting for.
    missing: BTreeSet<(Ino, Keeps)>,
    /// How many [`Listed`] each file has.
    callers: BTreeMap<Ino, u32>,
    /// When a file was last asked for.
    last_used: Instant,
    period: Period,
    /// When programs that had ended were last taken off.
    last_forgotten: Instant,
    /// How many lists have added files since the last was cut back.
    additions: u32,
}

/// The time since the list was last due to be cut back.
#[derive(Default)]
struct Period {
    began: Instant,
    /// What has been asked for, until that is more than a list can name singly.
    asked: BTreeSet<(Ino, Keeps)>,
    /// How long the journal has taken over lists.
    waited: Duration,
}

impl Period {
    fn is_full(&self) -> bool {
        self.asked.len() > KernelFiles::MAX_RANGES
    }
}

impl Listing {
    fn has(&self, ino: Ino, keeps: Keeps) -> bool {
        !self.is_wanted || self.listed.has(ino, keeps) && self.sent.has(ino, keeps)
    }

    pub fn closed(&mut self, ino: Ino) {
        self.open.extract_if((ino, Keeps::Acls)..=(ino, Keeps::Program), |_| true).for_each(drop);
    }
}

/// The file's ACLs stay on the list while this lasts.
pub struct Listed<'a>(&'a Core, Ino);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.with(|State { listing, .. }| match listing.callers.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = listing.callers.remove(&self.1),
        });
    }
}

fn bounded(all: &RangeSet<Ino>) -> Vec<Range<Ino>> {
    shoal_format::open_files::bounded(all, KernelFiles::MAX_RANGES)
}

impl State {
    /// The list to send, if one is due.
    fn next_list(&mut self) -> Option<Arc<KernelFiles>> {
        let (now, lease, who) = (self.env.now(), self.lease(), self.life.as_ref()?.who);
        let Self { listing, news, promises, programs, .. } = self;
        let is_first = !listing.is_wanted;
        listing.is_wanted |= news.wants_kernel_files.0;
        let is_quiet = is_first || now - listing.last_used > 2 * lease;
        if is_quiet {
            (listing.period, listing.last_used) = (Period { began: now, ..Period::default() }, now);
        }
        // On a slow disk even a walk asks for few files.
        let calm = (now - listing.period.began > 2 * lease)
            .then(|| std::mem::replace(&mut listing.period, Period { began: now, ..Period::default() }))
            .filter(|period| !period.is_full() && period.waited < lease / 2);
        let cuts_back = is_quiet || calm.is_some();
        let forgets_programs = now - listing.last_forgotten > lease / 4;
        let has_programs = !listing.sent.of(Keeps::Program).is_empty();
        let must_send = !listing.missing.is_empty() || listing.sent_as != Some(who);
        if !listing.is_wanted || !(must_send || cuts_back || forgets_programs && has_programs) {
            return None;
        }

        let mut sets = Keeps::ALL.map(|keeps| {
            let is_dropped = if keeps == Keeps::Program { forgets_programs } else { cuts_back };
            RangeSet::from_iter(listing.sent.of(keeps).iter().filter(|_| !is_dropped).cloned())
        });
        let mut add = |(ino, keeps): (Ino, Keeps), width: u64| {
            let start = ino.0 - ino.0 % width;
            sets[keeps as usize].insert(Ino(start)..Ino(start.saturating_add(width)));
        };
        programs.running().for_each(|ino| add((ino, Keeps::Program), 1));
        if forgets_programs {
            listing.last_forgotten = now;
        }
        if cuts_back {
            listing.additions = 0;
            calm.iter().flat_map(|period| &period.asked).for_each(|kept| add(*kept, 1));
            listing.callers.keys().for_each(|ino| add((*ino, Keeps::Acls), 1));
            listing.open.iter().for_each(|kept| add(*kept, 1));
            promises.within(&range::all()).for_each(|key| add((key.ino, Keeps::Acls), 1));
        }
        let width = 1 << (listing.additions.saturating_sub(EXACT_LISTS) / LISTS_PER_DOUBLING).min(63);
        listing.additions += u32::from(listing.missing.iter().any(|(_, keeps)| *keeps != Keeps::Program));
        for (ino, keeps) in std::mem::take(&mut listing.missing) {
            add((ino, keeps), if keeps == Keeps::Program { 1 } else { width });
        }
        let ranges = sets.each_ref().map(bounded);
        if !must_send && ranges == listing.sent.ranges {
            return None;
        }
        listing.sent = Arc::new(KernelFiles { serial: listing.sent.serial + 1, ranges });
        listing.sent_as = Some(who);
        Some(listing.sent.clone())
    }
}

impl Core {
    /// ACLs must be promised before the result is dropped. Anything else counts until the file is closed.
    pub async fn list_for_kernel(&self, ino: Ino, ways: &[Keeps]) -> Result<Listed<'_>> {
        self.with(|State { listing, opens, .. }| {
            *listing.callers.entry(ino).or_default() += 1;
            listing.last_used = self.env.now();
            if !listing.period.is_full() {
                let ways = ways.iter().filter(|keeps| **keeps != Keeps::Program);
                listing.period.asked.extend(ways.map(|keeps| (ino, *keeps)));
            }
            let lasting = ways.iter().filter(|keeps| matches!(keeps, Keeps::Contents | Keeps::Stores));
            listing.open.extend(lasting.filter(|_| opens.contains_key(&ino)).map(|keeps| (ino, *keeps)));
        });
        let listed = Listed(self, ino);
        let is_listed = |State { listing, signals, .. }: &mut State| {
            let lacking = Vec::from_iter(ways.iter().filter(|keeps| !listing.has(ino, **keeps)));
            for keeps in lacking.iter().filter(|keeps| !listing.sent.has(ino, ***keeps)) {
                listing.missing.insert((ino, **keeps));
                signals.list_wanted.raise();
            }
            lacking.is_empty().then_some(())
        };
        self.wait(is_listed).await.map(|()| listed)
    }
}

impl Node {
    /// For a mount, before it answers any request.
    pub fn keep_listing_kernel_files(&self) {
        self.core.with(|state| state.listing.is_for_a_mount = true);
        self.core.signals.list_wanted.raise();
    }

    /// For a file that is open, before the kernel hears so.
    pub async fn list_for_kernel(&self, ino: Ino, ways: &[Keeps]) -> Result<()> {
        if ways.is_empty() { Ok(()) } else { self.core.list_for_kernel(ino, ways).await.map(drop) }
    }
}

pub async fn keep_listing(core: &Core) -> Infallible {
    let wanted = &core.signals.list_wanted;
    wanted.when(|| core.state.lock().listing.is_for_a_mount).await;
    loop {
        let due = wanted.until(|| core.with(State::next_list));
        let Ok(list) = core.env.timeout(core.with(|state| state.heartbeat_interval()), due).await else {
            continue;
        };
        let began = core.env.now();
        // That fails only if the node has ended.
        if core.call(Call::KernelFiles(list.clone())).await.is_err() {
            return std::future::pending().await;
        }
        core.with(|State { listing, .. }| {
            listing.listed = list;
            listing.period.waited += core.env.now() - began;
        });
        core.signals.progress.raise();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_ranges_are_joined_where_they_are_nearest_and_none_is_left_out() {
        let inos = Vec::from_iter((1..1000).map(|n| Ino(n * n)));
        let mut list = KernelFiles::default();
        list.ranges[0] = bounded(&inos.iter().map(|ino| *ino..ino.next()).collect());
        assert!(list.is_sound() && inos.iter().all(|ino| list.has(*ino, Keeps::Acls)));
        assert!(!list.has(Ino(0), Keeps::Acls) && !list.has(Ino(999 * 999 - 1), Keeps::Acls));
    }
}
