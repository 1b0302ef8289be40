//! What this node does while a search waits for a server's answer. A busy node commits several times a second, so many
//! answers arrive after a commit that they lack.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_format::{CommitNo, Ino};

use crate::items::changes::Changes;

/// An answer that more than these have overtaken is of no use.
const MAX_INODES: usize = 4096;
const MAX_COMMITS: usize = 8;

type Commits = Mutex<Vec<(CommitNo, Arc<Changes>)>>;

#[derive(Default)]
pub struct Activity {
    /// The inodes that were changed last, oldest first, each with the count of changes by then.
    inodes: VecDeque<(Ino, u64)>,
    changes: u64,
    waiting: Vec<Weak<Commits>>,
}

/// The [`Activity`] since one moment.
pub struct Meanwhile {
    changes: u64,
    commits: Arc<Commits>,
}

impl Activity {
    pub fn note_change(&mut self, ino: Ino) {
        self.changes += 1;
        if self.inodes.pop_back_if(|(last, _)| *last == ino).is_none() && self.inodes.len() == MAX_INODES {
            self.inodes.pop_front();
        }
        self.inodes.push_back((ino, self.changes));
    }

    pub fn note_commit(&mut self, number: CommitNo, changes: &Arc<Changes>) {
        self.waiting.retain(|commits| {
            commits.upgrade().is_some_and(|commits| {
                let mut commits = commits.lock();
                commits.push((number, changes.clone()));
                commits.len() < MAX_COMMITS
            })
        });
    }

    pub fn watch(&mut self) -> Meanwhile {
        let commits = Arc::default();
        self.waiting.retain(|commits| commits.strong_count() > 0);
        self.waiting.push(Arc::downgrade(&commits));
        Meanwhile { changes: self.changes, commits }
    }
}

impl Meanwhile {
    /// Whether any of these sorted inodes may have been changed.
    pub fn may_have_changed(&self, activity: &Activity, inos: &[Ino]) -> bool {
        let first = activity.inodes.partition_point(|(_, changes)| *changes <= self.changes);
        let mut changed = activity.inodes.range(first..);
        changed.len() == MAX_INODES && !inos.is_empty()
            || changed.any(|(ino, _)| inos.binary_search(ino).is_ok())
    }

    /// The commits after `last`, oldest first. `None` unless it has seen `count` in all.
    pub fn commits_after(&self, last: CommitNo, count: u64) -> Option<Vec<Arc<Changes>>> {
        let commits = self.commits.lock();
        let later = commits.iter().filter(|(number, _)| *number > last);
        (commits.len() as u64 == count).then(|| later.map(|(_, changes)| changes.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_counts_if_it_repeats_an_earlier_one_or_has_been_forgotten() {
        let mut activity = Activity::default();
        [1, 2].into_iter().for_each(|ino| activity.note_change(Ino(ino)));
        let meanwhile = activity.watch();
        activity.note_change(Ino(2));
        assert_eq!([1, 2].map(|ino| meanwhile.may_have_changed(&activity, &[Ino(ino)])), [false, true]);
        (0..MAX_INODES as u64).for_each(|ino| activity.note_change(Ino(10 + ino)));
        assert!(meanwhile.may_have_changed(&activity, &[Ino(2)]));
    }
}
