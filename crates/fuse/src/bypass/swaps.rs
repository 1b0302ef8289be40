//! Knows the requests that the preloaded library makes as it swaps a placeholder for a real descriptor.
//!
//! The library names its thread in the ring first. A program that does the same gains nothing but its own confusion:
//! the request must be from that process, and by the user who got the ring, which a set-user-ID program's isn't.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use shoal_format::Ino;
use shoal_ring::Swap;

use super::Rings;
use super::keeper::Program;
use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;

impl Rings {
    /// Whether this thread is opening a placeholder's file.
    pub fn is_reopening(&self, asker: Asker) -> bool {
        self.swapping(asker, Swap::Opening).is_some()
    }

    /// Whether a `FLUSH` is for the library's own descriptor, and so must end no lock.
    ///
    /// It holds for one only, and of that file. A thread that is killed just then goes on to close all of the program's.
    pub fn is_own_close(&self, asker: Asker, Ino(ino): Ino) -> bool {
        let program = self.swapping(asker, Swap::Closing(ino));
        program.is_some_and(|program| program.shared().swap.swap(0, SeqCst) != 0)
    }

    fn swapping(&self, asker: Asker, step: Swap) -> Option<Arc<Program>> {
        let word = |program: &Program| program.shared().swap.load(SeqCst);
        let busy: Vec<_> = self.programs.lock().iter().filter(|it| word(it) != 0).cloned().collect();
        let mut own = busy.into_iter().filter(|program| program.is(asker));
        own.find(|program| Thread(asker.thread).own_number().is_some_and(|it| word(program) == step.by(it)))
    }
}
