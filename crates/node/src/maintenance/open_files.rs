//! Has the journal list the files that are open here ([`shoal_format::open_files`]). No call waits for that.
//!
//! Most files are open only for a moment, and are never listed. One is listed once two looks in a row have found it
//! open. If we know that it has no name, it is listed at the next look, or ahead of our next commit.

use std::collections::BTreeSet;

use rangemap::RangeSet;
use shoal_env::Instant;
use shoal_format::open_files::{OpenFiles, bounded};
use shoal_format::wire::Call;
use shoal_format::{Ino, KeyRange, Kind};

use crate::state::State;

const HEARTBEATS_PER_LOOK: u32 = 4;

#[derive(Default)]
pub struct OpenList {
    sent: OpenFiles,
    /// What was open at the last look, and when that was.
    seen: BTreeSet<Ino>,
    looked: Instant,
    /// The open files that have been found to have no name, and are yet to be listed.
    orphaned: BTreeSet<Ino>,
}

impl OpenList {
    pub fn closed(&mut self, ino: Ino) {
        self.orphaned.remove(&ino);
    }
}

impl State {
    pub fn note_open_orphan(&mut self, ino: Ino) {
        if self.opens.contains_key(&ino) {
            self.open_list.orphaned.insert(ino);
        }
    }

    /// Whoever waits to free a file asks for just its `Open` key.
    pub fn note_wanted_keys(&mut self, keys: &KeyRange) {
        if keys.start.kind == Kind::Open {
            self.note_open_orphan(keys.start.ino);
        }
    }

    /// With each heartbeat.
    pub fn look_at_open_files(&mut self) {
        let now = self.env.now();
        if now - self.open_list.looked >= HEARTBEATS_PER_LOOK * self.heartbeat_interval() {
            let mut seen = std::mem::replace(&mut self.open_list.seen, self.opens.keys().copied().collect());
            seen.append(&mut self.open_list.orphaned);
            self.open_list.looked = now;
            self.list_open_files(&seen, false);
        }
    }

    /// Just before a commit is sent.
    pub fn list_open_orphans(&mut self) {
        let orphaned = std::mem::take(&mut self.open_list.orphaned);
        if orphaned.iter().any(|ino| !self.open_list.sent.has(*ino)) {
            self.list_open_files(&orphaned, false);
        }
    }

    /// On each new connection. We may be a new incarnation, or the leader may have taken us for dead.
    pub fn list_open_files_again(&mut self) {
        if !self.open_list.sent.files.is_empty() {
            self.list_open_files(&BTreeSet::new(), true);
        }
    }

    /// Lists the open files that are listed already, or are among `more`.
    fn list_open_files(&mut self, more: &BTreeSet<Ino>, even_if_same: bool) {
        if !self.news.wants_open_files.0 || self.leaving {
            return;
        }
        let sent = &mut self.open_list.sent;
        let open = self.opens.keys().filter(|ino| more.contains(ino) || sent.has(**ino));
        let files = bounded(&RangeSet::from_iter(open.map(|ino| *ino..ino.next())), OpenFiles::MAX_RANGES);
        if even_if_same || files != sent.files {
            *sent = OpenFiles { serial: sent.serial + 1, files };
            drop(self.link.call(Call::OpenFiles(sent.clone()), self.env.now()));
        }
    }
}
