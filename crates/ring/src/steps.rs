//! A *step* says that a name in one directory leads to another, and that the program may search the first.
//!
//! With those a program follows a path by itself. The node takes a step back before either directory can be moved,
//! removed or closed to it. So each is true at the moment when it is read, which is all that the kernel's own walk promises.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::shared::SharedName;
use crate::{Clock, Name, Shared};

pub const STEPS: usize = 1024;
const CHOICES: usize = 8;

#[repr(C)]
pub struct StepSlot {
    /// 0 while it is empty. No other is used twice.
    serial: AtomicU64,
    parent: AtomicU64,
    child: AtomicU64,
    name: SharedName,
}

impl StepSlot {
    /// Where a step may be kept.
    pub fn places(parent: u64, name: &[u8]) -> impl Iterator<Item = usize> + use<> {
        (xxh3_64_with_seed(name, parent) as usize % STEPS..).take(CHOICES).map(|place| place % STEPS)
    }

    /// It must be empty.
    pub fn fill(&self, serial: u64, (parent, name): (u64, &[u8]), child: u64) {
        fence(Release);
        self.parent.store(parent, Relaxed);
        self.child.store(child, Relaxed);
        self.name.set(&Name::new(name));
        self.serial.store(serial, SeqCst);
    }

    pub fn empty(&self) {
        self.serial.store(0, SeqCst);
    }

    fn follow(&self, parent: u64, name: &[u8]) -> Option<u64> {
        let serial = self.serial.load(SeqCst);
        let is_it = serial != 0 && self.parent.load(Relaxed) == parent && self.name.get().get() == name;
        let child = self.child.load(Relaxed);
        fence(Acquire);
        (is_it && self.serial.load(Relaxed) == serial).then_some(child)
    }
}

impl Shared {
    /// The directory that `path` leads to. `passes` is given each step's place and directory, and may refuse it.
    pub fn follow(
        &self,
        clock: &impl Clock,
        from: u64,
        path: &[u8],
        passes: impl Fn(usize, u64) -> bool,
    ) -> Option<u64> {
        // A lease that is renewed after a fence comes with no steps, so this is read first.
        let deadline = self.deadline.load(SeqCst);
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        let end = names.try_fold(from, |dir, name| {
            let step =
                |place: usize| self.steps[place].follow(dir, name).filter(|child| passes(place, *child));
            StepSlot::places(dir, name).find_map(step)
        })?;
        (self.is_kept() && clock.uptime() < deadline).then_some(end)
    }
}
