//! Whether the kernel surely has the mode that we last gave it, for each file that it has.
//!
//! Before it checks a permission the kernel asks for the attributes. If a revocation or a change overtakes our
//! answer, it drops that answer, and checks the mode that it had before, however old. So an answer with a new mode
//! waits until the kernel has taken that mode in by a look of our own (`mounted/attrs.rs`). Dropping it is then harmless.
//!
//! The kernel gets modes only from us, and we note each before we send it. It always takes in a file's first.

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;

struct File {
    mode: u16,
    is_taken_in: bool,
    changes: u32,
}

impl File {
    fn offer(&mut self, mode: u16) {
        if mode != self.mode {
            *self = Self { mode, is_taken_in: false, changes: self.changes.wrapping_add(1) };
        }
    }
}

#[derive(Default)]
pub struct KeptModes(Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>);

/// The kernel may have an older mode for this file.
pub struct Doubt {
    ino: Ino,
    changes: u32,
}

impl KeptModes {
    /// The kernel is about to be sent this mode, and may or may not take it in.
    pub fn offer(&self, ino: Ino, mode: u16) {
        // The root is there from the start, with a mode that didn't come from us.
        let first = File { mode, is_taken_in: ino != Ino::ROOT, changes: 0 };
        self.0.lock().entry(ino).or_insert(first).offer(mode);
    }

    /// `None` if the kernel surely has this mode.
    pub fn doubt(&self, ino: Ino, mode: u16) -> Option<Doubt> {
        let files = &mut *self.0.lock();
        let file = files.entry(ino).or_insert(File { mode, is_taken_in: false, changes: 0 });
        file.offer(mode);
        (!file.is_taken_in).then_some(Doubt { ino, changes: file.changes })
    }

    /// A look that began after the doubt has found the present mode in the kernel.
    pub fn settle(&self, Doubt { ino, changes }: Doubt) {
        self.0.lock().entry(ino).and_modify(|file| file.is_taken_in |= file.changes == changes);
    }

    /// `forget` gives the files that the kernel no longer has. No lookup can offer a mode for one meanwhile.
    pub fn forget(&self, forget: impl FnOnce() -> Vec<Ino>) -> Vec<Ino> {
        let mut files = self.0.lock();
        let gone = forget();
        gone.iter().for_each(|ino| _ = files.remove(ino));
        gone
    }
}
