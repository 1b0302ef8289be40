//! A paused mount that has yet to tell a new leader which file locks it holds.
//!
//! It may hold any lock on a file in its list, so calls for those wait. Once it is fenced it *yields*: they are answered as
//! if it held none, and noted. It may come back only if it then declares no lock that would have been in their way.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_format::Ino;
use shoal_format::file_lock::{FileLock, LockCall};
use shoal_format::kernel_files::{Keeps, KernelFiles};

pub struct Suspect {
    list: Arc<KernelFiles>,
    pub yields: bool,
    /// The files of the calls that it has yielded to, and whether any was exclusive.
    yielded: BTreeMap<Ino, bool>,
}

impl Suspect {
    pub fn new(list: Arc<KernelFiles>) -> Self {
        Self { list, yields: false, yielded: BTreeMap::new() }
    }

    /// What `call` asks for, if a lock of this node's could be in the way.
    fn doubtful<'a>(&self, call: &'a LockCall) -> Option<&'a FileLock> {
        let (LockCall::Take { lock, .. } | LockCall::Test(lock)) = call else { return None };
        self.list.has(lock.owner.ino, Keeps::Contents).then_some(lock)
    }

    pub fn holds_up(&self, call: &LockCall) -> bool {
        !self.yields && self.doubtful(call).is_some()
    }

    /// For a call that found nothing in its way.
    pub fn note(&mut self, call: &LockCall) {
        if let Some(lock) = self.doubtful(call) {
            *self.yielded.entry(lock.owner.ino).or_default() |= lock.exclusive;
        }
    }

    pub fn may_have_lost(&self, lock: &FileLock) -> bool {
        self.yielded.get(&lock.owner.ino).is_some_and(|exclusive| *exclusive || lock.exclusive)
    }
}
