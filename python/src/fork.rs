//! What has threads behind it is of no use in the child of a fork.
//!
//! The child has none of those threads, and any mutex that one of them held stays locked for ever.
//! So it may neither use such a thing nor drop it: its connections are still the parent's, too.

use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

/// How many forks lie behind this process. Asking for its id instead would be a system call for each file.
static FORKS: AtomicU64 = AtomicU64::new(0);

extern "C" fn count_fork() {
    FORKS.fetch_add(1, Relaxed);
}

/// Tells this process from its ancestors.
pub fn generation() -> u64 {
    static WATCHING: Once = Once::new();
    // SAFETY: the handler does nothing that a child may not.
    WATCHING.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) });
    FORKS.load(Relaxed)
}

pub struct Unforked<T> {
    /// Taken only when dropped.
    inner: Option<T>,
    generation: u64,
}

impl<T> Unforked<T> {
    pub fn new(inner: T) -> Self {
        Self { inner: Some(inner), generation: generation() }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.inner.as_ref().filter(|_| self.generation == generation()).ok_or_else(|| {
            PyRuntimeError::new_err("a Node or a Search can't be used in the child of a fork; make it there")
        })
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.generation != generation() {
            std::mem::forget(self.inner.take());
        }
    }
}
