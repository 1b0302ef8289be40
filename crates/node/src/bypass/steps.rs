//! Lends a program the steps that lead to a directory for which it has a permit (`shoal_ring::StepSlot`).
//!
//! A directory's inode has its parent and its name. So a step rests only on the locks of its two directories' bodies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, KeyRange};
use shoal_ring::{Shared, StepSlot};

use super::grant::borrow;
use super::names::{Directories, directories, places};
use crate::Caller;
use crate::ops::File;
use crate::state::State;

/// No path that the library takes has more.
const DEEPEST: usize = 512;

#[derive(Default)]
pub struct Steps {
    /// Each with its two directories, when the kernel judged the program, and the serial at which it was last lent.
    by_place: BTreeMap<usize, ([Ino; 2], Instant, u64)>,
    by_directory: BTreeSet<(Ino, usize)>,
    last_serial: u64,
}

impl Steps {
    /// The bodies within `keys` that they rest on.
    pub fn overlapping<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        let bodies = self.by_directory.range(places(directories(keys))).map(|(dir, _)| range::body(*dir));
        bodies.filter(|body| range::overlap(body, keys))
    }

    pub fn end(&mut self, shared: &Shared, dirs: Directories, is_over: impl Fn(Ino, Instant) -> bool) {
        let within = self.by_directory.range(places(dirs)).copied();
        for (_, place) in Vec::from_iter(within.filter(|(dir, place)| is_over(*dir, self.by_place[place].1)))
        {
            self.remove(shared, place);
        }
    }

    fn remove(&mut self, shared: &Shared, place: usize) {
        shared.steps[place].empty();
        for dir in self.by_place.remove(&place).into_iter().flat_map(|(both, ..)| both) {
            self.by_directory.remove(&(dir, place));
        }
    }

    fn add(&mut self, shared: &Shared, child: &File, judged: Instant) {
        let (both, places) = ([child.parent, child.ino], || StepSlot::places(child.parent.0, &child.name));
        let is_it = |place: &usize| self.by_place.get(place).is_some_and(|(theirs, ..)| *theirs == both);
        let (found, serial) = (places().find(is_it), self.last_serial + 1);
        self.last_serial = serial;
        if let Some(place) = found {
            self.by_place.entry(place).and_modify(|step| *step = (both, judged.max(step.1), serial));
        } else if let Some(place) = places().min_by_key(|place| self.by_place.get(place).map(|step| step.2)) {
            self.remove(shared, place);
            self.by_place.insert(place, (both, judged, serial));
            self.by_directory.extend(both.map(|dir| (dir, place)));
            shared.steps[place].fill(serial, (child.parent.0, &child.name), child.ino.0);
        }
    }
}

impl State {
    /// Climbs from `dir` for as long as all is at hand, and the program may search there. The rings must be shut.
    pub(super) fn lend_steps(&mut self, at: usize, dir: Ino) {
        let ring = &self.rings.all[at];
        let permit = ring.permits.get(&dir).filter(|_| ring.shared.uses_paths.load(Relaxed) != 0);
        let (Some(permit), Some(core)) = (permit, self.core.upgrade()) else { return };
        let (applicant, judged) = (permit.applicant.clone(), permit.judged);
        let _ = self.transact_leased(&core, dir, self.env.wall_time(), |txn| {
            let mut below = None::<File>;
            for _ in 0..DEEPEST {
                let ino = below.as_ref().map_or(dir, |below| below.parent);
                // A recall ends what has been lent only as it arrives.
                if txn.state.locks.are_recalled(&range::body(ino))
                    || !borrow(txn, &range::body(ino), Intent::Pass)
                {
                    break;
                }
                let here = File::load_dir(txn, ino, Intent::Pass)?;
                if !applicant.may(txn, Caller::SEARCH, &here)? {
                    break;
                }
                let ring = &mut txn.state.rings.all[at];
                below.replace(here).inspect(|child| ring.steps.add(&ring.shared, child, judged));
                if ino == Ino::ROOT {
                    break;
                }
            }
            Ok(())
        });
    }
}
