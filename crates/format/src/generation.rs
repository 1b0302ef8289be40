//! Tells an inode from another that had its number before the disks went back in time.
//!
//! Nothing can tell such a start from one after a loss of power, but either brings a new leader. So each leader draws a
//! number, and journals it before it gives out any inode. An inode's *generation* is that of the leader which gave it out.
//! It never changes, and takes no room in the inode.

use serde::{Deserialize, Serialize};

use crate::Ino;

/// The state of the feature [`GENERATIONS`](crate::features::GENERATIONS): each with the first inode that has it, in order.
/// Earlier inodes have 0.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations(pub Vec<(Ino, u32)>);

impl Generations {
    /// The list is in each checkpoint, at about ten bytes an entry. Later leaders go on with the last generation.
    pub const MOST: usize = 1 << 16;

    /// With `generation` for the inodes from `next_ino` on, none of which has been given out.
    #[must_use]
    pub fn and(mut self, next_ino: Ino, generation: u32) -> Self {
        self.0.retain(|(first, _)| *first < next_ino);
        self.0.push((next_ino, generation));
        self.0.truncate(Self::MOST);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_generation_that_no_inode_has_is_replaced() {
        let all = Generations::default().and(Ino(256), 7).and(Ino(512), 8).and(Ino(512), 9);
        assert_eq!(all.0, [(Ino(256), 7), (Ino(512), 9)]);
    }

    #[test]
    fn a_full_list_changes_no_inodes_generation() {
        let full = Generations(Vec::from_iter((0..Generations::MOST).map(|n| (Ino(n as u64), n as u32))));
        assert_eq!(full.clone().and(Ino(1 << 20), 7), full);
    }
}
