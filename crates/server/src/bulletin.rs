//! Works out how the quotas stand, for the news. That takes a pass through the totals, so one result serves for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::quota::{Bulletin, Overwriting, Subject};
use shoal_format::release::Since;
use shoal_format::state::State;

#[derive(Default)]
pub struct Bulletins {
    /// And until when it serves.
    latest: Mutex<(Bulletin, Instant)>,
    /// Until then some node is taken to be silent, and so to keep deleted files from being freed.
    pub silent_until: Mutex<Instant>,
    /// For each quota, until when some node is taken to be behind with its commits.
    pub in_doubt_until: Mutex<BTreeMap<Subject, Instant>>,
    /// See [`Bulletin::overwriting`]. Each word holds until the time beside it.
    overwritten: Mutex<BTreeMap<Subject, (Overwriting, Instant)>>,
}

impl Bulletins {
    pub fn outdate(&self) {
        self.latest.lock().1 = Instant::default();
    }

    pub fn in_doubt(&self, now: Instant) -> Vec<Subject> {
        let mut all = self.in_doubt_until.lock();
        all.retain(|_, until| now < *until);
        all.keys().copied().collect()
    }

    pub fn note_overwrites(&self, told: Vec<(Subject, Overwriting)>, until: Instant) {
        for (subject, word) in told {
            let mut all = self.overwritten.lock();
            let most = all.entry(subject).or_insert((word, until));
            *most = (word, until).max(*most);
        }
    }

    pub fn latest(&self, state: &State, now: Instant, lasts: Duration) -> Bulletin {
        let (bulletin, until) = &mut *self.latest.lock();
        if now >= *until {
            let spares_nameless = !state.away.is_empty() || now < *self.silent_until.lock();
            (*bulletin, *until) = (after(bulletin, state, spares_nameless), now + lasts);
        }
        let mut overwritten = self.overwritten.lock();
        overwritten.retain(|_, (_, until)| now < *until);
        Bulletin {
            in_doubt: Since(self.in_doubt(now)),
            overwriting: Since(overwritten.iter().map(|(it, (word, _))| (*it, *word)).collect()),
            ..bulletin.clone()
        }
    }
}

fn after(last: &Bulletin, state: &State, spares_nameless: bool) -> Bulletin {
    let (totals, edition) = (state.features.totals(), last.edition + 1);
    let outers = BTreeMap::from_iter(last.quotas.iter().map(|(_, subject, quota)| (*subject, quota.outer)));
    let former_outer = |tree| outers.get(&Subject::Tree(tree)).copied();
    let mut changed: BTreeMap<_, _> =
        totals.map(|totals| totals.quotas(spares_nameless, former_outer).all).unwrap_or_default();
    let has_lost_any = last.quotas.iter().any(|(_, subject, _)| !changed.contains_key(subject));
    let mut quotas = last.quotas.to_vec();
    quotas.retain(|(_, subject, quota)| {
        changed.get(subject) == Some(quota) && changed.remove(subject).is_some()
    });
    quotas.extend(changed.into_iter().map(|(subject, quota)| (edition, subject, quota)));
    Bulletin {
        upto: state.catalog.last_commit,
        is_any_relabelling: totals.is_some_and(|totals| totals.relabellings().next().is_some()),
        spares_nameless,
        quotas: quotas.into(),
        is_whole: true,
        edition,
        in_doubt: Since::default(),
        overwriting: Since::default(),
        last_removal: if has_lost_any { edition } else { last.last_removal.max(1) },
    }
}
