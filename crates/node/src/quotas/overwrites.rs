//! `cp` overwrites a file by emptying it first. That must work even where more is in use than a quota allows.
//!
//! So until it is closed, a truncated file may have its bytes back. But no quota's use then gets beyond what it was
//! before, or could have come to anyway, so bytes that another file has taken meanwhile aren't given twice.
//!
//! *Before* means before all the overwrites that overlap in time, on any node. Heartbeats and the news pass that figure on.
//! It ends once other files take the room: a log may stay open for ever, and its figure must not serve files that came after it.
//! Each file then goes by the use before its own truncation.

use std::collections::BTreeMap;

use shoal_format::Ino;
use shoal_format::quota::{Overwriting, Quota, Subject};

use super::LAST_WRITE;
use crate::state::State;

#[derive(Default)]
pub struct Overwrites {
    own: BTreeMap<Subject, Truncated>,
    /// As the news has it.
    heard: BTreeMap<Subject, Overwriting>,
    /// What our other files have added while a figure stood. Up to one write's worth doesn't end it.
    taken: BTreeMap<Subject, i128>,
}

#[derive(Default)]
struct Truncated {
    files: BTreeMap<Ino, Former>,
    /// The figure that they share.
    most_used: i128,
    /// The commit that has all that was written to the files which are closed. Until then other nodes may see them empty.
    last_commit: u64,
}

/// Just before a file's truncation.
#[derive(Default)]
struct Former {
    size: u64,
    used: i128,
}

fn is_near_limit(quota: &Quota, used: i128) -> bool {
    quota.limits.bytes.is_none_or(|limit| used <= i128::from(limit) + LAST_WRITE)
}

impl Overwrites {
    fn figure(&self, subject: Subject) -> i128 {
        let own = self.own.get(&subject).map_or(0, |it| it.most_used);
        match self.heard.get(&subject) {
            Some(Overwriting::UsedBefore(theirs)) => own.max(*theirs),
            _ => own,
        }
    }

    /// Whether some node's files may grow back beyond the limit, so that others' growth must be [counted](Self::take).
    pub(super) fn are_beyond(&self, (subject, quota): (Subject, &Quota)) -> bool {
        !is_near_limit(quota, self.figure(subject))
    }

    /// For each quota over an open file that shrinks. True if the leader must hear of it before its commit.
    pub(super) fn note(&mut self, (subject, quota): (Subject, &Quota), ino: Ino, from: u64) -> bool {
        let (known, used) = (self.figure(subject), quota.used.bytes);
        let Truncated { files, most_used, .. } = self.own.entry(subject).or_default();
        let former = files.entry(ino).or_default();
        if from >= former.size {
            *former = Former { size: from, used };
        }
        *most_used = used.max(known);
        used > known && !is_near_limit(quota, used)
    }

    /// For each quota that a change adds to, unless it gives a file its bytes back. True as for [`Self::note`].
    pub(super) fn take(&mut self, (subject, quota): (Subject, &Quota), bytes: i128) -> bool {
        if bytes <= 0 || !self.are_beyond((subject, quota)) {
            return false;
        }
        let taken = self.taken.entry(subject).or_default();
        *taken += bytes;
        let is_ended = *taken > LAST_WRITE;
        if is_ended {
            self.heard.remove(&subject);
            self.own.entry(subject).and_modify(|ours| ours.most_used = 0);
        }
        is_ended
    }

    pub(super) fn allows(&self, (subject, quota): (Subject, &Quota), ino: Ino, from: u64, to: u64) -> bool {
        let used = quota.used.bytes + i128::from(to) - i128::from(from);
        self.own.get(&subject).is_some_and(|it| {
            it.files.get(&ino).is_some_and(|former| {
                to <= former.size && (is_near_limit(quota, used) || used <= former.used.max(it.most_used))
            })
        })
    }

    pub(super) fn hear(&mut self, all: &[(Subject, Overwriting)]) {
        let last = std::mem::replace(&mut self.heard, all.iter().copied().collect());
        for (subject, ours) in &mut self.own {
            match self.heard.get(subject) {
                Some(Overwriting::UsedBefore(theirs)) => ours.most_used = ours.most_used.max(*theirs),
                taken @ Some(Overwriting::Taken) if taken != last.get(subject) => ours.most_used = 0,
                _ => {}
            }
        }
    }
}

impl State {
    pub fn end_overwrite(&mut self, closed: Ino) {
        let commit = self.commits.counts().0 + u64::from(!self.items.open.is_empty());
        for truncated in self.quotas.overwrites.own.values_mut() {
            if truncated.files.remove(&closed).is_some() {
                truncated.last_commit = commit;
            }
        }
    }

    /// For a heartbeat.
    pub fn overwriting(&mut self) -> Vec<(Subject, Overwriting)> {
        let (Overwrites { own, heard, taken }, table) = (&mut self.quotas.overwrites, &self.quotas.table);
        own.retain(|_, it| !it.files.is_empty() || it.last_commit > self.commits.counts().1);
        let is_beyond = |subject, used| table.all.get(subject).is_some_and(|it| !is_near_limit(it, used));
        let beyond = own.iter().filter(|(subject, it)| is_beyond(*subject, it.most_used));
        let mut told =
            Vec::from_iter(beyond.map(|(subject, it)| (*subject, Overwriting::UsedBefore(it.most_used))));
        taken.retain(|subject, bytes| {
            told.extend((*bytes > LAST_WRITE).then_some((*subject, Overwriting::Taken)));
            *bytes <= LAST_WRITE && (own.contains_key(subject) || heard.contains_key(subject))
        });
        told
    }
}
