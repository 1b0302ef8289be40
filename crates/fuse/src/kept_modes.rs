//! Whether the kernel surely has the mode that we last gave it, for each file that it has.
//!
//! Before it checks a permission the kernel asks for the attributes. If a revocation or a change overtakes our
//! answer, it drops that answer, and checks the mode that it had before, however old. So an answer with a new mode
//! waits until the kernel has taken that mode in by a look of our own (`mounted/modes.rs`). Dropping it is then harmless.
//!
//! The kernel gets modes only from us, and we note each before we send it. It always takes in a file's first.
//! So we also know the files for which it can have gone by no other than the last (`node/fs/actor.rs`).

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, Permissions, Told};

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Offered,
    /// It was in the answer to a `SETATTR`, which the kernel takes in as soon as the caller runs (`setters`).
    Set,
    TakenIn,
}

struct File {
    /// With the owner. A notice of a `chown` is no proof, since its look may have found no way to the file.
    mode: Permissions,
    stage: Stage,
    changes: u32,
    /// As in [`Told`].
    is_steady: bool,
    has_one_group: bool,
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
        let is_offer = first != Stage::Set;
        let stage = if is_offer { first } else { Stage::Offered };
        let new = File { mode, stage, changes: 0, is_steady: true, has_one_group: true };
        let file = files.entry(attr.ino).or_insert(new);
        if file.mode != mode {
            // No check of the kernel's can span a `SETATTR`, since both hold the file's lock.
            file.is_steady &= !is_offer;
            file.has_one_group &= !is_offer || file.mode.2 == attr.gid;
            (file.mode, file.stage, file.changes) = (mode, Stage::Offered, file.changes.wrapping_add(1));
        }
        then(file)
    }

    /// The kernel is about to be sent an ACL of this file.
    pub fn offer_acl(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|file| file.is_steady = false);
    }

    /// What it has been sent for those of these files that it has.
    pub fn told(&self, inos: impl IntoIterator<Item = Ino>) -> Vec<Told> {
        let files = self.files.lock();
        let told = |ino| {
            let &File { mode, is_steady, has_one_group, .. } = files.get(&ino)?;
            Some(Told { ino, last: mode, is_steady, has_one_group })
        };
        inos.into_iter().filter_map(told).collect()
    }

    /// The kernel is about to be sent this mode, and may or may not take it in.
    pub fn offer(&self, attr: &Attr) {
        // The root is there from the start, with a mode that didn't come from us.
        self.note(attr, if attr.ino == Ino::ROOT { Stage::Offered } else { Stage::TakenIn }, |_| ());
    }

    /// The same, in the answer to a `SETATTR`.
    pub fn set(&self, attr: &Attr) {
        self.note(attr, Stage::Set, |file| {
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
