//! Inode numbers. They come in ranges that are locked and known to be empty, so using one takes no
//! round trip and no read.

use std::ops::Range;

use shoal_format::key::range;
use shoal_format::limits::INODE_GROUP;
use shoal_format::wire::Call;
use shoal_format::{Ino, Key};

use crate::state::State;

impl State {
    /// Whether an inode number is at hand. If not, asks for more.
    pub fn want_inos(&mut self) -> bool {
        if self.unused_inos.is_empty() {
            self.ask_for_inos();
        }
        !self.unused_inos.is_empty() || self.life.is_none()
    }

    pub fn ask_for_inos(&mut self) {
        if self.life.is_some()
            && !self.link.awaits(|call| matches!(call, Call::Inodes { .. } | Call::Claim(_)))
        {
            // Doubling keeps the numbers dense, though a node that goes away takes some with it.
            let count = self.purse.inos_granted.max(INODE_GROUP).min(self.settings.inode_grant);
            drop(self.link.call(Call::Inodes { count }, self.env.now()));
        }
    }

    pub fn receive_inos(&mut self, inos: Range<Ino>) {
        self.purse.inos_granted += inos.end.0 - inos.start.0;
        self.items.know(range::inodes(inos.clone()));
        // Each piece then falls idle soon after it is used up.
        self.locks.split_at(
            (inos.start.0..inos.end.0).step_by(4 * INODE_GROUP as usize).map(|ino| Key::inode(Ino(ino))),
        );
        self.unused_inos.push_back(inos);
        self.signals.progress.raise();
    }

    pub fn use_ino(&mut self, ino: Ino) {
        self.use_inos(ino..ino.next());
    }

    pub fn use_inos(&mut self, used: Range<Ino>) {
        // More are asked for once, as those that are left run down past a mark that even the smallest range has.
        let mark = (self.purse.inos_granted.min(self.settings.inode_grant) / 4).max(1);
        let left: u64 = self.unused_inos.iter().map(|inos| inos.end.0 - inos.start.0).sum();
        let inos = self.unused_inos.front_mut().expect("the numbers came from here");
        assert!(inos.start == used.start && used.end <= inos.end);
        inos.start = used.end;
        if inos.is_empty() {
            self.unused_inos.pop_front();
        }
        if left > mark && left - (used.end.0 - used.start.0) <= mark {
            self.ask_for_inos();
        }
    }
}
