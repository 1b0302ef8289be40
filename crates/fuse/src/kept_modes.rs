//! Whether the kernel surely has the mode that we last gave it, for each file that it has.
//!
//! Before it checks a permission the kernel asks for the attributes. If a revocation or a change overtakes our
//! answer, it drops that answer, and checks the mode that it had before, however old. So an answer with a new mode
//! waits until the kernel has taken that mode in by a look of our own (`mounted/modes.rs`). Dropping it is then harmless.
//!
//! The kernel gets modes only from us, and we note each before we send it. It always takes in a file's first.

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Attr;

/// The mode, user and group. A notice of a `chown` is no proof, since its look may have found no way to the file.
type Mode = (u16, u32, u32);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Offered,
    /// It was in the answer to a `SETATTR`, which the kernel takes in as soon as the caller runs (`setters`).
    Set,
    TakenIn,
}

struct File {
    mode: Mode,
    stage: Stage,
    changes: u32,
}

#[derive(Default)]
pub struct KeptModes {
    files: Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>,
}

/// The kernel may have an older mode for this file.
pub struct Doubt {
    ino: Ino,
    changes: u32,
    /// It won't once the caller of the last `SETATTR` has run.
    pub was_set: bool,
}

impl KeptModes {
    /// Notes a mode that is about to be sent. `first` is its stage if we know nothing of the file.
    fn note<T>(&self, attr: &Attr, first: Stage, then: impl FnOnce(&mut File) -> T) -> T {
        let mode = (attr.mode, attr.uid, attr.gid);
        let files = &mut *self.files.lock();
        let file = files.entry(attr.ino).or_insert(File { mode, stage: first, changes: 0 });
        if file.mode != mode {
            *file = File { mode, stage: Stage::Offered, changes: file.changes.wrapping_add(1) };
        }
        then(file)
    }

    /// The kernel is about to be sent this mode, and may or may not take it in.
    pub fn offer(&self, attr: &Attr) {
        // The root is there from the start, with a mode that didn't come from us.
        self.note(attr, if attr.ino == Ino::ROOT { Stage::Offered } else { Stage::TakenIn }, |_| ());
    }

    /// The same, in the answer to a `SETATTR`.
    pub fn set(&self, attr: &Attr) {
        self.note(attr, Stage::Offered, |file| {
            if file.stage == Stage::Offered {
                file.stage = Stage::Set;
            }
        });
    }

    /// `None` if the kernel surely has this mode.
    pub fn doubt(&self, attr: &Attr) -> Option<Doubt> {
        self.note(attr, Stage::Offered, |&mut File { stage, changes, .. }| {
            (stage != Stage::TakenIn).then_some(Doubt {
                ino: attr.ino,
                changes,
                was_set: stage == Stage::Set,
            })
        })
    }

    /// The kernel has been found to have the present mode, since the doubt began.
    pub fn settle(&self, doubt: Doubt) {
        if let Some(file) = self.files.lock().get_mut(&doubt.ino).filter(|file| file.changes == doubt.changes)
        {
            file.stage = Stage::TakenIn;
        }
    }

    /// `forget` gives the files that the kernel no longer has. No lookup can offer a mode for one meanwhile.
    pub fn forget(&self, forget: impl FnOnce() -> Vec<Ino>) -> Vec<Ino> {
        let mut files = self.files.lock();
        let gone = forget();
        gone.iter().for_each(|ino| _ = files.remove(ino));
        gone
    }
}
