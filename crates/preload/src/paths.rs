//! Follows the part of a path that lies within a mount by the steps that its node has lent, and so with no request.
//!
//! The kernel still follows the *prefix*, which leads to the mount. And the node can't know what is mounted where. So a step
//! is taken only if the kernel's own walk has been seen to take it, since the process's table of mounts last changed.
//! Nothing here takes the process's lock.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_ring::{Directory, STEPS, Shared, hash};

use crate::link::{Machine, ring_bell};
use crate::place::{Place, borrow, directory_at};
use crate::process::Home;

/// For other threads' polls to end.
const SPINS: u32 = 64;
const LENGTHS: u64 = 1 << 16;

/// All zeros knows no path.
pub struct Paths {
    /// A descriptor of the table of mounts, or 0.
    table: AtomicI32,
    /// Counts its changes. Only one poll hears of each, so this is behind while any thread is `polling`.
    version: AtomicU64,
    polling: AtomicU32,
    /// The [`fingerprint`] of the last few prefixes, and of the last path by which the kernel found a new file's directory.
    prefixes: [AtomicU64; 4],
    last_walked: AtomicU64,
    /// For each place of a step, the [`proof`] that nothing was mounted there.
    proofs: [AtomicU64; STEPS],
}

fn fingerprint(path: &[u8]) -> u64 {
    hash(path, 0) / LENGTHS * LENGTHS + path.len() as u64
}

fn proof(mount: u64, version: u64, dir: u64) -> u64 {
    hash([mount, version].map(u64::to_ne_bytes).as_flattened(), dir)
}

impl Paths {
    pub fn watch(&self, table: Option<i32>) {
        self.version.fetch_add(1, SeqCst);
        self.table.store(table.unwrap_or(0), SeqCst);
    }

    pub fn is_watching(&self) -> bool {
        self.table.load(Relaxed) != 0
    }

    /// That of the table of mounts, if it can be told.
    pub fn version(&self) -> Option<u64> {
        let table = Some(self.table.load(SeqCst)).filter(|table| *table != 0)?;
        let mut events =
            [PollFd::from_borrowed_fd(borrow(table), PollFlags::IN | PollFlags::OUT | PollFlags::PRI)];
        self.polling.fetch_add(1, SeqCst);
        // An ordinary file that had taken its number unseen would be writable too.
        if poll(&mut events, Some(&Timespec::default())).is_err() || events[0].revents() != PollFlags::IN {
            self.version.fetch_add(1, SeqCst);
        }
        self.polling.fetch_sub(1, SeqCst);
        (0..SPINS).inspect(|_| std::hint::spin_loop()).find(|_| self.polling.load(SeqCst) == 0)?;
        Some(self.version.load(SeqCst)).filter(|_| self.is_watching())
    }

    fn note_prefix(&self, prefix: &[u8]) {
        let new = fingerprint(prefix);
        if !prefix.is_empty() && self.prefixes.iter().all(|old| old.load(Relaxed) != new) {
            self.prefixes.iter().fold(new, |newer, old| old.swap(newer, Relaxed));
        }
    }

    pub fn note_walk(&self, parent: &[u8]) {
        self.last_walked.store(fingerprint(parent), Relaxed);
    }

    /// Whether a path with no steps may still lead to a lease, as by a link or `..`.
    pub fn may_be_leased(&self, parent: &[u8]) -> bool {
        self.last_walked.load(Relaxed) == fingerprint(parent)
    }

    fn walk(&self, shared: &Shared, version: u64, from: Directory, path: &[u8]) -> Option<u64> {
        let is_bare = |place: usize, dir| self.proofs[place].load(Relaxed) == proof(from.mount, version, dir);
        shared.follow(&Machine, from.ino, path, is_bare)
    }

    /// The directory that has this name.
    pub fn step_from(&self, shared: &Shared, place: &Place) -> Option<u64> {
        shared.follow(&Machine, place.dir.ino, place.name, |_, _| true)?;
        self.walk(shared, self.version()?, place.dir, place.name)
    }

    /// For a directory that was `made` after the table of mounts had this `version`, so that nothing was mounted on it.
    pub fn note_new(&self, shared: &Shared, version: u64, place: &Place, made: u64) {
        shared.follow(&Machine, place.dir.ino, place.name, |at, dir| {
            (dir == made)
                .then(|| self.proofs[at].store(proof(place.dir.mount, version, dir), Relaxed))
                .is_some()
        });
    }
}

impl Home {
    /// `None` if the path isn't known to lead to a ring's mount, and `Some(None)` if a step is lacking there.
    pub fn follow<'a>(
        &self,
        version: u64,
        from: i32,
        path: (&'a [u8], &'a [u8]),
    ) -> Option<Option<Place<'a>>> {
        let place = self.base_of(from, path)?;
        let ino = self.paths.walk(self.ring_to(place.device)?, version, place.base, place.rest);
        Some(ino.map(|ino| Place { dir: Directory { ino, ..place.base }, ..place }))
    }

    /// The path with only its prefix followed, if it may lead to a ring's mount.
    pub fn base_of<'a>(&self, from: i32, (parent, name): (&'a [u8], &'a [u8])) -> Option<Place<'a>> {
        let split = |last: u64| {
            parent.split_at_checked((last % LENGTHS) as usize).filter(|it| fingerprint(it.0) == last)
        };
        let known = self.paths.prefixes.iter().find_map(|last| split(last.load(Relaxed)));
        let (prefix, rest) = known.unwrap_or((&[], parent));
        if prefix.is_empty() && rest.starts_with(b"/") || from < 0 && from != libc::AT_FDCWD {
            return None;
        }
        let (device, base) = directory_at(from, prefix)?;
        Some(Place { device, dir: base, name, from, prefix, base, rest, walked: None })
    }

    /// For a place that the kernel has found. Gives the same place by way of steps, if there are those.
    pub fn learn<'a>(&self, place: &Place<'a>) -> Option<Place<'a>> {
        let &Place { device, dir, from, prefix: parent, walked, .. } = place;
        let (shared, version) = (self.ring_to(device)?, walked?);
        let mut ends = (0..=parent.len())
            .filter(|end| end.checked_sub(1).map_or(parent[0] != b'/', |at| parent[at] == b'/'));
        let on_mount = |end| {
            Some((
                end,
                directory_at(from, &parent[..end]).filter(|it| it.0 == device && it.1.mount == dir.mount)?.1,
            ))
        };
        let (end, base) = ends.find_map(on_mount)?;
        let (prefix, rest) = parent.split_at(end);
        self.paths.note_prefix(prefix);
        // The same steps must be found twice, since a directory may be moved meanwhile.
        let gate = shared.gate().openings();
        if shared.follow(&Machine, base.ino, rest, |_, _| true) == Some(dir.ino) {
            shared.follow(&Machine, base.ino, rest, |place, ino| {
                let is_same = shared.gate().openings() == gate;
                is_same
                    .then(|| self.paths.proofs[place].store(proof(dir.mount, version, ino), Relaxed))
                    .is_some()
            });
            Some(Place { prefix, base, rest, walked: None, ..*place })
        } else {
            shared.uses_paths.store(1, Relaxed);
            // The first time, a new lease may be about to bring them.
            if shared.wanted_path.swap(dir.ino, SeqCst) == dir.ino {
                ring_bell(shared);
            }
            None
        }
    }
}
