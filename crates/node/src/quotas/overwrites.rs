//! `cp` overwrites a file by emptying it first. That must work even where more is in use than a quota allows.
//!
//! So until it is closed, a truncated file may have its bytes back. But no quota's use then gets beyond what it was
//! before, or could have come to anyway, so bytes that another file has taken meanwhile aren't given twice.
//!
//! *Before* means before all the overwrites that overlap in time, on any node. Heartbeats and the news pass that figure on.

use std::collections::BTreeMap;

use shoal_format::Ino;
use shoal_format::quota::{Quota, Subject};

use crate::state::State;

#[derive(Default)]
pub struct Overwrites {
    own: BTreeMap<Subject, Truncated>,
    /// As the news has it.
    most_used: BTreeMap<Subject, i128>,
}

#[derive(Default)]
struct Truncated {
    former_sizes: BTreeMap<Ino, u64>,
    /// Before any of those truncations.
    most_used: i128,
    /// The commit that has all that was written to the files which are closed. Until then other nodes may see them empty.
    last_commit: u64,
}

fn is_near_limit(quota: &Quota, used: i128) -> bool {
    quota.limits.bytes.is_none_or(|limit| used <= i128::from(limit) + super::LAST_WRITE)
}

impl Overwrites {
    /// For each quota over an open file that shrinks. True if the leader must hear of it before its commit.
    pub(super) fn note(&mut self, (subject, quota): (Subject, &Quota), ino: Ino, from: u64) -> bool {
        let Truncated { former_sizes, most_used, .. } = self.own.entry(subject).or_default();
        former_sizes.entry(ino).and_modify(|size| *size = from.max(*size)).or_insert(from);
        let known = self.most_used.get(&subject).copied().unwrap_or(0).max(*most_used);
        *most_used = quota.used.bytes.max(known);
        *most_used > known && !is_near_limit(quota, *most_used)
    }

    pub(super) fn allows(&self, (subject, quota): (Subject, &Quota), ino: Ino, from: u64, to: u64) -> bool {
        let used = quota.used.bytes + i128::from(to) - i128::from(from);
        self.own.get(&subject).is_some_and(|it| {
            it.former_sizes.get(&ino) >= Some(&to) && (is_near_limit(quota, used) || used <= it.most_used)
        })
    }

    pub(super) fn hear(&mut self, most_used: &[(Subject, i128)]) {
        self.most_used = most_used.iter().copied().collect();
        for (subject, theirs) in most_used {
            self.own.entry(*subject).and_modify(|ours| ours.most_used = ours.most_used.max(*theirs));
        }
    }
}

impl State {
    pub fn end_overwrite(&mut self, closed: Ino) {
        let commit = self.commits.counts().0 + u64::from(!self.items.open.is_empty());
        for truncated in self.quotas.overwrites.own.values_mut() {
            if truncated.former_sizes.remove(&closed).is_some() {
                truncated.last_commit = commit;
            }
        }
    }

    /// For a heartbeat.
    pub fn used_before_overwrites(&mut self) -> Vec<(Subject, i128)> {
        let (own, table) = (&mut self.quotas.overwrites.own, &self.quotas.table);
        own.retain(|_, it| !it.former_sizes.is_empty() || it.last_commit > self.commits.counts().1);
        let all = own.iter().map(|(subject, it)| (*subject, it.most_used));
        all.filter(|(subject, used)| table.all.get(subject).is_some_and(|it| !is_near_limit(it, *used)))
            .collect()
    }
}
