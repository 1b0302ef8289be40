//! The inode numbers of snapshots' files.
//!
//! They differ from the live ones, and from snapshot to snapshot, or `cp` and `diff` would take two versions for one file.
//! They are the same on every node.
//!
//! ```text
//! 0 1 | the snapshot's short id: 16 bits | the file's own number: 46 bits
//! ```

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::{Ino, SnapshotId};
use shoal_node::{Error, Result};

const OWN_BITS: u32 = 46;
/// `.snapshots` itself. No file's own number is 0.
pub const DIRECTORY: Ino = Ino(1 << 62);
/// Nor is this one any file's (`mount/umount_hook`).
pub const HOOK: Ino = Ino(DIRECTORY.0 | 1 << OWN_BITS);

/// Whether it is `.snapshots`, or beneath it.
pub fn is_ours(ino: Ino) -> bool {
    ino.0 >> 62 == 1
}

/// What a snapshot adds to its files' own numbers. The default is the live volume's, and adds nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Prefix(u64);

impl Prefix {
    pub fn of(id: SnapshotId) -> Self {
        Self(DIRECTORY.0 | u64::from(id.short()) << OWN_BITS)
    }

    /// Takes any number that a program may have seen, and gives the file's own too.
    pub fn split(ino: Ino) -> (Self, Ino) {
        let prefix = if is_ours(ino) { ino.0 >> OWN_BITS << OWN_BITS } else { 0 };
        (Self(prefix), Ino(ino.0 - prefix))
    }

    /// The own number of a directory that a search is confined to.
    pub fn strip(self, under: Ino) -> Result<Ino> {
        const ELSEWHERE: Error =
            Error::Invalid("a search can't lead into a snapshot, or out of one; start it there");
        let (prefix, own) = Self::split(under);
        if prefix == self { Ok(own) } else { Err(ELSEWHERE) }
    }

    pub fn join(self, own: Ino) -> Result<Ino> {
        const TOO_LARGE: Error =
            Error::Invalid("a mount can't show a file of a snapshot whose inode number is 2^46 or more");
        if self.0 == 0 || own.0 >> OWN_BITS == 0 { Ok(Ino(self.0 | own.0)) } else { Err(TOO_LARGE) }
    }
}

/// For each prefix of which the kernel has any inode: its snapshot, and the lookups that haven't been forgotten.
///
/// A short id comes round again, and a file that stayed open meanwhile must not then lead into the new snapshot.
#[derive(Default)]
pub struct InUse(Mutex<HashMap<Prefix, (SnapshotId, u64)>>);

impl InUse {
    pub fn snapshot(&self, prefix: Prefix) -> Option<SnapshotId> {
        self.0.lock().get(&prefix).map(|(id, _)| *id)
    }

    pub fn count_lookup(&self, id: SnapshotId) -> Result<()> {
        match self.0.lock().entry(Prefix::of(id)).or_insert((id, 0)) {
            (owner, _) if *owner != id => return Err(Error::Stale),
            (_, lookups) => *lookups += 1,
        }
        Ok(())
    }

    pub fn forget(&self, ino: Ino, count: u64) {
        let (all, (prefix, _)) = (&mut *self.0.lock(), Prefix::split(ino));
        match all.get_mut(&prefix).filter(|_| ino != DIRECTORY) {
            Some((_, lookups)) if *lookups > count => *lookups -= count,
            Some(_) => _ = all.remove(&prefix),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_id_goes_to_another_snapshot_only_once_the_kernel_has_forgotten_the_first() {
        let (in_use, old, new) = (InUse::default(), SnapshotId(7), SnapshotId(7 + (1 << 16)));
        let file = Prefix::of(old).join(Ino(99)).unwrap();
        in_use.count_lookup(old).and(in_use.count_lookup(old)).unwrap();
        in_use.forget(file, 1);
        assert_eq!(
            (in_use.count_lookup(new), in_use.snapshot(Prefix::of(new))),
            (Err(Error::Stale), Some(old))
        );
        in_use.forget(file, 1);
        assert_eq!((in_use.count_lookup(new), in_use.snapshot(Prefix::of(old))), (Ok(()), Some(new)));
    }
}
