//! Refuses changes that a quota has no room for.
//!
//! The news tells every node how each quota stands, and the node adds its own changes since. So a change that fits
//! costs no message. That figure lacks what other nodes have deleted and not committed, so before a node begins to
//! refuse, it has them all commit. So it does before it adds anything, while the news says that some node can't commit in time.
//!
//! Only sizes count, and no write-back changes a size. A ring's calls can't be refused, so near a limit it gets no lease.

mod labels;
mod manage;
mod overwrites;
mod relabel;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_env::{Instant, Mark};
use shoal_format::quota::{Bulletin, Problem, Quota, Subject, Table};
use shoal_format::totals::{Amount, Line, Sums};
use shoal_format::{CommitNo, Ino};
use smallvec::SmallVec;

pub use self::manage::ListedQuota;
pub use self::relabel::Relabeller;
use crate::bypass::{MOST_ADDED, Shut};
use crate::state::State;
use crate::txn::{Miss, Step, Txn};

/// A change may cross a limit on bytes if it adds no more than one write does. So a writer that is refused has really
/// used the quota up, and smaller writes don't go on elsewhere.
const LAST_WRITE: i128 = 1 << 20;
/// For so long after all nodes' commits have shown a quota to be used up, the news alone is enough to refuse by.
const CERTAIN_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Quotas {
    /// As the leader last said.
    table: Table,
    /// Our commits that it doesn't hold yet.
    unheard: VecDeque<(CommitNo, Sums)>,
    /// What those, and our uncommitted changes, add to each quota.
    own: BTreeMap<Subject, Amount>,
    certain_until: BTreeMap<Subject, Instant>,
    /// The trees and users that rings may have leases for. `None` is any user.
    lent: BTreeSet<(Ino, Option<u32>)>,
    /// Some quota may have come near its limit since those were last looked at.
    is_any_tight: bool,
    /// See [`Bulletin::in_doubt`].
    in_doubt: Vec<Subject>,
    /// Until then we go by the news all the same, since all nodes have just committed.
    trusted_until: BTreeMap<Subject, Instant>,
    overwrites: overwrites::Overwrites,
}

/// Which quotas can refuse a transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Liability {
    #[default]
    All,
    /// It moves or links a file. A tree that is filling may have held that already, unlabelled.
    Settled,
    None,
}

fn refuses(Quota { limits, used, .. }: &Quota, more: Amount) -> bool {
    let adds_inode = more.files > 0 || more.directories > 0;
    let files = i128::from(used.files) + i128::from(more.files.max(adds_inode.into()));
    let bytes = used.bytes.saturating_add(if more.bytes > LAST_WRITE { more.bytes } else { 1 });
    let exceeds = |limit: Option<u64>, count| limit.is_some_and(|limit| i128::from(limit) < count);
    (adds_inode || more.bytes > 0) && (exceeds(limits.files, files) || exceeds(limits.bytes, bytes))
}

impl Quotas {
    fn with_own(&self, subject: Subject, quota: &Quota) -> Quota {
        Quota { used: quota.used + self.own.get(&subject).copied().unwrap_or_default(), ..*quota }
    }

    pub fn are_none(&self) -> bool {
        self.table.all.is_empty()
    }

    pub fn add_own(&mut self, lines: impl Iterator<Item = (Line, Amount)>) {
        for (line, amount) in lines.take_while(|_| !self.table.all.is_empty()) {
            for subject in self.table.subjects_of(line) {
                *self.own.entry(subject).or_default() += amount;
                self.is_any_tight |= self.is_tight(subject);
            }
        }
    }

    fn is_tight(&self, subject: Subject) -> bool {
        let quota = self.with_own(subject, &self.table.all[&subject]);
        self.in_doubt.contains(&subject)
            || self.overwrites.are_beyond((subject, &quota))
            || refuses(&quota, MOST_ADDED)
    }

    fn has_room_for_ring(&self, (tree, uid): (Ino, Option<u32>)) -> bool {
        let all = self.table.all.keys().copied().take_while(|_| uid.is_none());
        let users = all.filter(|subject| matches!(subject, Subject::User(_)));
        self.table.over(tree, uid).map(|(subject, _)| subject).chain(users).all(|it| !self.is_tight(it))
    }

    /// Whether a ring may make this user's files in this tree, or with `None` anybody's.
    pub fn lend(&mut self, tree: Ino, uid: Option<u32>) -> bool {
        self.has_room_for_ring((tree, uid)).then(|| self.lent.insert((tree, uid))).is_some()
    }

    /// If so, all rings' leases must end now.
    pub fn ends_leases(&mut self) -> bool {
        let is_tight = std::mem::take(&mut self.is_any_tight)
            && !self.lent.iter().all(|lent| self.has_room_for_ring(*lent));
        is_tight.then(|| self.lent.clear()).is_some()
    }
}

impl State {
    pub fn hear_of_quotas(&mut self, bulletin: &Bulletin) {
        // The calls in rings were made under the former quotas, and their leases may not outlast those.
        if bulletin.quotas.is_empty() && bulletin.in_doubt.0.is_empty() {
            self.adopt_quotas(bulletin)
        } else {
            Shut::new(self).adopt_quotas(bulletin)
        }
    }

    fn adopt_quotas(&mut self, bulletin: &Bulletin) {
        let Quotas { table, is_any_tight, in_doubt, overwrites, .. } = &mut self.quotas;
        overwrites.hear(&bulletin.overwriting.0);
        in_doubt.clone_from(&bulletin.in_doubt.0);
        *is_any_tight |= !in_doubt.is_empty() || !bulletin.quotas.is_empty();
        if bulletin.is_whole {
            table.all.clear();
        }
        table.all.extend(bulletin.quotas.iter().map(|(_, subject, quota)| (*subject, *quota)));
        table.spares_nameless = bulletin.spares_nameless;
        self.sum_own(bulletin.upto);
        if bulletin.is_any_relabelling {
            self.offer_to_relabel();
        }
    }

    /// Those under which we have changes that should have been committed by now.
    pub fn quotas_behind(&self) -> Vec<Subject> {
        let in_time = self.settings.commit_is_overdue_after();
        let overdue = self.items.uncommitted().filter(|changes| self.env.now() - changes.since > in_time);
        let lines = overdue.flat_map(|changes| changes.sums.iter());
        Vec::from_iter(BTreeSet::from_iter(lines.flat_map(|(line, _)| self.quotas.table.subjects_of(line))))
    }

    fn sum_own(&mut self, heard: CommitNo) {
        self.quotas.own.clear();
        let mut unheard = std::mem::take(&mut self.quotas.unheard);
        unheard.retain(|(number, _)| *number > heard);
        let sums =
            unheard.iter().map(|(_, sums)| sums).chain(self.items.uncommitted().map(|changes| &changes.sums));
        self.quotas.add_own(sums.flat_map(Sums::iter));
        self.quotas.unheard = unheard;
    }

    /// These sums are no longer among the uncommitted changes.
    pub fn note_committed(&mut self, number: CommitNo, sums: Sums) {
        self.quotas.unheard.push_back((number, sums));
        self.sum_own(self.news.quotas.upto);
    }
}

impl Txn<'_> {
    /// Comes after its last change. `is_certain` says that all nodes have committed for it.
    pub fn check_quotas(&mut self, is_certain: bool) -> Step<()> {
        let quotas = &mut self.state.quotas;
        let is_exempt = self.liability == Liability::None;
        if quotas.table.all.is_empty()
            || is_exempt && !quotas.overwrites.is_counting()
            || self.state.is_repairing
        {
            return Ok(());
        }
        let (mut growth, mut uses_one_up) = (SmallVec::<[(Subject, Amount); 4]>::new(), false);
        for (line, amount) in &self.sums {
            let subjects = match line {
                // A tree that moves arrives as any other directory does.
                Line::Top { top, .. } => {
                    quotas.table.over(top.outer, None).map(|(subject, _)| subject).collect()
                }
                line => quotas.table.subjects_of(*line),
            };
            for subject in subjects {
                match growth.iter_mut().find(|(other, _)| *other == subject) {
                    Some((_, sum)) => *sum += *amount,
                    None => growth.push((subject, *amount)),
                }
            }
        }
        if is_exempt {
            growth.iter().for_each(|(subject, more)| quotas.overwrites.give_back(*subject, -more.bytes));
            return Ok(());
        }
        let adds = |more: &Amount| more.files > 0 || more.directories > 0 || more.bytes > 0;
        let grown = growth.iter().filter(|(_, more)| adds(more)).map(|(subject, _)| *subject);
        let grown = SmallVec::<[Subject; 4]>::from_iter(grown);
        quotas.trusted_until.retain(|_, until| self.now < *until);
        if is_certain {
            quotas.trusted_until.extend(grown.iter().map(|it| (*it, self.now + CERTAIN_FOR / 2)));
        } else if grown
            .iter()
            .any(|it| quotas.in_doubt.contains(it) && !quotas.trusted_until.contains_key(it))
        {
            return Miss::Quota(grown.to_vec()).stop();
        }
        let resized = self.resized.filter(|(ino, ..)| self.state.opens.contains_key(ino));
        let mut must_tell = false;
        for (subject, more) in growth {
            let quotas = &mut self.state.quotas;
            let quota = quotas.with_own(subject, &quotas.table.all[&subject]);
            if let Some((ino, from, _)) = resized.filter(|(_, from, to)| to < from) {
                must_tell |= quotas.overwrites.note((subject, &quota), ino, from);
            }
            let grows_back = resized
                .is_some_and(|(ino, from, to)| quotas.overwrites.allows((subject, &quota), ino, from, to));
            if grows_back || !refuses(&quota, more) || quota.is_filling && self.has_been_in(subject)? {
                must_tell |= !grows_back && self.state.quotas.overwrites.take((subject, &quota), more.bytes);
                let is_used_up = |used| refuses(&Quota { used, ..quota }, Amount::DIRECTORY);
                uses_one_up |= is_used_up(quota.used + more) && !is_used_up(quota.used);
                continue;
            }
            let quotas = &mut self.state.quotas;
            quotas.certain_until.retain(|_, until| self.now < *until);
            if is_certain {
                quotas.certain_until.insert(subject, self.now + CERTAIN_FOR);
            } else if !quotas.certain_until.contains_key(&subject) {
                return Miss::Quota(grown.to_vec()).stop();
            }
            self.state.env.mark(Mark::QuotaRefused);
            return Err(Problem::Exceeded.into());
        }
        if must_tell && self.state.may_beat() {
            drop(self.state.heartbeat());
        }
        // The other nodes should hear of it soon.
        if uses_one_up {
            self.afterwards(|state, _| _ = state.want_commit(), Ino::VOLUME);
        }
        Ok(())
    }
}
