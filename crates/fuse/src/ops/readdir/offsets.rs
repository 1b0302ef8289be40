//! Offsets in directories. The node lists by name, and the kernel by a number.
//!
//! An offset is a hash of the name that comes next. So it means the same to every descriptor, on any node and after a
//! restart, and it outlasts the names that have been given, which `rm -r` deletes. NFS clients keep offsets across an
//! upgrade, so the hash must never change.
//!
//! A hash can't be undone. A mount remembers the names behind its latest offsets, and looks through the directory for any other.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_format::Ino;
use siphasher::sip::SipHasher13;

/// After `.`. An NFS server keeps the offsets below 3 for itself, and never passes this one on.
pub const AFTER_DOT: u64 = 1;
/// After the last name.
pub const END: u64 = i64::MAX as u64;
/// Those of names begin here. Small ones are left unused, so that a count is never taken for one.
const FIRST: u64 = 1 << 32;
/// Under this key a directory has the name that was last looked for in it.
const LAST_SOUGHT: u64 = 0;
/// For each of two generations. That is more than 65,536 of the longest names.
const GENERATION_BYTES: usize = 24 << 20;
/// What a name takes beside its bytes: its counts, and its slot in a table that may be half empty.
const OVERHEAD: usize = 96;

pub type Name = Arc<[u8]>;

/// No user can find a name with the same offset as a given one, as with a faster hash.
pub fn before(dir: Ino, name: &[u8]) -> u64 {
    FIRST + SipHasher13::new_with_keys(dir.0, 0).hash(name) % (END - FIRST)
}

/// The names behind the offsets that this mount gave last.
#[derive(Clone, Default)]
pub struct Recent(Arc<Mutex<Generations>>);

#[derive(Default)]
struct Generations {
    young: HashMap<(Ino, u64), Name, foldhash::fast::RandomState>,
    old: HashMap<(Ino, u64), Name, foldhash::fast::RandomState>,
    young_bytes: usize,
}

impl Recent {
    pub fn note(&self, dir: Ino, names: impl IntoIterator<Item = (u64, Name)>) {
        let all = &mut *self.0.lock();
        for (offset, name) in names {
            let bytes = OVERHEAD + name.len();
            if all.young.insert((dir, offset), name).is_none() {
                all.young_bytes += bytes;
            }
            if all.young_bytes > GENERATION_BYTES {
                (all.old, all.young_bytes) = (std::mem::take(&mut all.young), 0);
            }
        }
    }

    pub fn name_at(&self, dir: Ino, offset: u64) -> Option<Name> {
        let all = self.0.lock();
        all.young.get(&(dir, offset)).or_else(|| all.old.get(&(dir, offset))).cloned()
    }

    pub fn note_sought(&self, dir: Ino, name: Name) {
        self.note(dir, [(LAST_SOUGHT, name)]);
    }

    pub fn last_sought(&self, dir: Ino) -> Option<Name> {
        self.name_at(dir, LAST_SOUGHT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_the_same_in_every_release() {
        assert_eq!([before(Ino(1), b"a"), before(Ino(2), b"a")], [0x4f425c99590c1157, 0x2733d9417cc44291]);
    }

    #[test]
    fn the_latest_names_are_remembered_and_no_more() {
        let (recent, name) = (Recent::default(), Name::from([b'n'; 255]));
        recent.note(Ino(1), (1..=200_000).map(|offset| (offset, name.clone())));
        let is_known = |offset| recent.name_at(Ino(1), offset).is_some();
        assert!((200_000 - 65_536..=200_000).all(is_known) && !is_known(1));
        assert_eq!(recent.name_at(Ino(2), 200_000), None);
    }
}
