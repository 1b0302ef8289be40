//! `cp` overwrites a file by emptying it first. That must work even where more is in use than a quota allows.
//!
//! So until it is closed, a truncated file may have its bytes back. But no quota's use then gets beyond what it was
//! before, or could have come to anyway, so bytes that another file has taken meanwhile aren't given twice.
//!
//! *Before* means before all the overwrites that overlap in time, on any node. Heartbeats and the news pass that figure on.
//! It ends once other files take the room: a log may stay open for ever, and its figure must not serve files that came after it.
//! Files that are truncated from then on begin a new one.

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
    /// What our other files have added while a figure stood, less what was deleted. Up to one write's worth doesn't end it.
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

impl Truncated {
    /// Those who share it keep it, since the room may be given back.
    fn end_figure(&mut self) {
        let most_used = std::mem::take(&mut self.most_used);
        self.files.values_mut().for_each(|former| former.used = former.used.max(most_used));
    }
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

    /// For each quota whose use a change alters, unless it gives a file its bytes back. True as for [`Self::note`].
    pub(super) fn take(&mut self, (subject, quota): (Subject, &Quota), bytes: i128) -> bool {
        self.give_back(subject, -bytes);
        if bytes <= 0 || !self.are_beyond((subject, quota)) {
            return false;
        }
        let taken = self.taken.entry(subject).or_default();
        *taken += bytes;
        let is_ended = *taken > LAST_WRITE;
        if is_ended {
            self.heard.remove(&subject);
            self.own.entry(subject).and_modify(Truncated::end_figure);
        }
        is_ended
    }

    pub(super) fn is_counting(&self) -> bool {
        !self.taken.is_empty()
    }

    /// That can't bring back a figure that has ended.
    pub(super) fn give_back(&mut self, subject: Subject, bytes: i128) {
        if let Some(taken) = self.taken.get_mut(&subject).filter(|taken| **taken <= LAST_WRITE) {
            *taken -= bytes.clamp(0, *taken);
        }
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
        // A figure that we have ended stays in the news until the leader has heard of that.
        self.taken.retain(|subject, bytes| match self.heard.get(subject).copied() {
            Some(Overwriting::UsedBefore(_)) => *bytes <= LAST_WRITE || self.heard.remove(subject).is_some(),
            Some(Overwriting::Taken) if *bytes > LAST_WRITE => false,
            _ => self.own.contains_key(subject),
        });
        for (subject, ours) in &mut self.own {
            match self.heard.get(subject) {
                Some(Overwriting::UsedBefore(theirs)) => ours.most_used = ours.most_used.max(*theirs),
                taken @ Some(Overwriting::Taken) if taken != last.get(subject) => ours.end_figure(),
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
        let (Overwrites { own, taken, .. }, table) = (&mut self.quotas.overwrites, &self.quotas.table);
        own.retain(|_, it| !it.files.is_empty() || it.last_commit > self.commits.counts().1);
        let is_beyond = |subject, used| table.all.get(subject).is_some_and(|it| !is_near_limit(it, used));
        let beyond = own.iter().filter(|(subject, it)| is_beyond(*subject, it.most_used));
        let mut told =
            Vec::from_iter(beyond.map(|(subject, it)| (*subject, Overwriting::UsedBefore(it.most_used))));
        let ended = taken.iter().filter(|(_, bytes)| **bytes > LAST_WRITE);
        told.extend(ended.map(|(subject, _)| (*subject, Overwriting::Taken)));
        told
    }
}
