//! The files of which a mount's kernel may keep something that has no timeout.
//!
//! A new leader can't ask a node that is stopped which locks it has. So a mount has the journal list each file *before* its
//! kernel is given it. That leader then holds up just those, until the mount's warden has run.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::features::{Features, KERNEL_FILES};
use crate::{Incarnation, Ino, codec};

/// What a kernel may do with a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeps {
    /// Answer from its ACLs.
    Acls,
    /// Answer from its size and its pages. A file that a program has locked counts too.
    Contents,
    /// Take stores to those pages as well.
    Stores,
    /// Run it.
    Program,
}

impl Keeps {
    pub const ALL: [Self; 4] = [Self::Acls, Self::Contents, Self::Stores, Self::Program];
}

/// One mount's list. It may name more than is kept.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelFiles {
    /// A list replaces only one with a lower number.
    pub serial: u64,
    /// For each of [`Keeps`], in order.
    pub ranges: [Vec<Range<Ino>>; 4],
}

impl KernelFiles {
    pub const MAX_RANGES: usize = 128;

    pub fn of(&self, keeps: Keeps) -> &[Range<Ino>] {
        &self.ranges[keeps as usize]
    }

    pub fn has(&self, ino: Ino, keeps: Keeps) -> bool {
        let ranges = self.of(keeps);
        ranges.get(ranges.partition_point(|it| it.end <= ino)).is_some_and(|it| it.start <= ino)
    }

    pub fn is_sound(&self) -> bool {
        self.ranges.iter().all(|ranges| {
            ranges.len() <= Self::MAX_RANGES
                && ranges.iter().all(|it| !it.is_empty())
                && ranges.is_sorted_by(|a, b| a.end <= b.start)
        })
    }
}

/// The lists of the mounts that are members, or may come back. Each stays encoded, since a record changes only one.
type Lists = BTreeMap<Incarnation, Bytes>;

impl Features {
    /// `None` if nothing is known of its kernel.
    pub fn kernel_files(&self, who: Incarnation) -> Option<KernelFiles> {
        codec::decode(self.state::<Lists>(KERNEL_FILES).ok()?.get(&who)?, KERNEL_FILES).ok()
    }

    pub(crate) fn set_kernel_files(&mut self, who: Incarnation, list: &KernelFiles) {
        if self.kernel_files(who).is_none_or(|last| last.serial < list.serial) {
            let mut lists: Lists = self.state(KERNEL_FILES).unwrap_or_default();
            lists.insert(who, codec::encode(list).into());
            self.set_state(KERNEL_FILES, &lists);
        }
    }

    pub(crate) fn remove_kernel_files(&mut self, who: Incarnation) {
        let mut lists: Lists = self.state(KERNEL_FILES).unwrap_or_default();
        if lists.remove(&who).is_some() {
            self.set_state(KERNEL_FILES, &lists);
        }
    }
}
