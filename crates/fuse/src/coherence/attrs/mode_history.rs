//! Whether the kernel surely has the mode that we last gave it, for each file that it has.
//!
//! Before it checks a permission the kernel asks for the attributes. If a revocation or a change overtakes our
//! answer, it drops that answer, and checks the mode that it had before, however old. So an answer with a new mode
//! waits until the kernel has taken that mode in by a look of our own (`coherence/attrs/modes.rs`). Dropping it is then harmless.
//!
//! The kernel gets modes only from us, and we note each before we send it. It always takes in a file's first.
//! So we also know the files for which it can have gone by no other than the last (`node/ops/actor.rs`).
//!
//! Most changes are checked and asked for under the file's lock in the kernel. So such a check went by something that we
//! sent after that lock was last seen in other hands (`caller/other_namespace_ops.rs`).

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, FileType, Permissions, Told};

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Offered,
    /// It was in the answer to a `SETATTR`, which the kernel takes in as soon as the caller runs (`coherence/attrs/late_replies`).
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
    /// Its attributes have had a timeout, so anybody may be checking them.
    was_lent: bool,
    recent: Recent,
}

/// What has been sent since the file's lock was last seen.
#[derive(Default)]
struct Recent {
    /// Somebody whose groups or capabilities we may be unable to see has asked for the attributes, and so may be checking.
    is_checked: bool,
    acl: Option<u64>,
    is_narrowed: bool,
    was_roots: bool,
    has_new_set_id: bool,
    passed_other_group: bool,
    /// We have set out to see that lock again.
    is_being_cleared: bool,
}

impl Recent {
    fn doubts_root(&self) -> bool {
        self.was_roots || self.has_new_set_id
    }
}

/// Whether somebody who could write to a file, or search it, or remove from it, may no longer.
fn narrows((old, old_uid, old_gid): Permissions, (new, uid, gid): Permissions) -> bool {
    // An ACL counts only while the group has some bit, and can refuse what everybody else may do.
    let wakes_acl = old & 0o070 == 0 && new & 0o070 != 0 && old & 0o002 != 0;
    old & !new & 0o333 != 0 || new & !old & 0o1000 != 0 || (old_uid, old_gid) != (uid, gid) || wakes_acl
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
        let new = File {
            mode,
            stage,
            changes: 0,
            is_steady: true,
            has_one_group: true,
            was_lent: false,
            recent: Recent::default(),
        };
        let file = files.entry(attr.ino).or_insert(new);
        if file.mode != mode {
            // No check of the kernel's can span a `SETATTR`, since both hold the file's lock.
            file.is_steady &= !is_offer;
            let (is_dir, gained) = (attr.file_type == FileType::Directory, attr.mode & !file.mode.0);
            let has_new_group = file.mode.2 != attr.gid || is_dir && gained & 0o2000 != 0;
            file.has_one_group &= !is_offer || !has_new_group;
            // A file's set-group-ID bit counts only while the group may run it.
            file.recent.has_new_set_id |= has_new_group || attr.mode & 0o6000 != 0 && gained & 0o6010 != 0;
            file.recent.passed_other_group |= is_offer
                && is_dir
                && file.mode.0 & 0o2000 != 0
                && (attr.mode & 0o2000 == 0 || attr.gid != file.mode.2);
            file.recent.is_narrowed |= (file.recent.is_checked || file.was_lent) && narrows(file.mode, mode);
            file.recent.was_roots |= file.mode.1 == 0 && (attr.uid, attr.gid) != (0, file.mode.2);
            (file.mode, file.stage, file.changes) = (mode, Stage::Offered, file.changes.wrapping_add(1));
        }
        then(file)
    }

    /// The kernel is about to be sent an ACL of this file.
    pub fn offer_acl(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|file| file.is_steady = false);
    }

    /// The same, for its access ACL or the lack of one.
    pub fn offer_access_acl(&self, ino: Ino, acl: Option<&[u8]>) {
        let digest = Told::digest(acl);
        self.files.lock().entry(ino).and_modify(|File { recent, was_lent, .. }| {
            recent.is_narrowed |= recent.acl.replace(digest).is_some_and(|old| old != digest)
                && (recent.is_checked || *was_lent);
        });
    }

    /// Comes after [`Self::doubt`]. Every check begins with a request for the attributes, and may go by any later answer.
    pub fn note_check(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|file| file.recent.is_checked = true);
    }

    pub fn note_loan(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|file| file.was_lent = true);
    }

    /// Whether a narrowing would now put changes in doubt.
    pub fn is_checked(&self, ino: Ino) -> bool {
        self.files.lock().get(&ino).is_some_and(|file| file.recent.is_checked || file.was_lent)
    }

    /// Whether the kernel may have passed user 0 without asking for its capabilities.
    pub fn doubts_root(&self, ino: Ino) -> bool {
        self.files.lock().get(&ino).is_some_and(|file| file.recent.doubts_root())
    }

    /// Whoever has the file's lock at this moment will ask for no further change under it.
    pub fn see_lock(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|file| {
            // The kernel checks an owner without asking, so it goes by a former one until it has taken the last in.
            let Recent { was_roots, has_new_set_id, passed_other_group, .. } =
                std::mem::take(&mut file.recent);
            if file.stage == Stage::Offered {
                file.recent = Recent { was_roots, has_new_set_id, passed_other_group, ..Recent::default() }
            }
        });
    }

    /// Whether a change would be doubted until the file's lock is seen. Only the first to ask is told so.
    pub fn needs_clearing(&self, ino: Ino) -> bool {
        let files = &mut self.files.lock();
        let recent = files.get_mut(&ino).map(|file| &mut file.recent);
        recent.is_some_and(|it| {
            (it.is_narrowed || it.doubts_root() || it.passed_other_group)
                && !std::mem::replace(&mut it.is_being_cleared, true)
        })
    }

    /// What it has been sent for those of these files that it has.
    pub fn told(&self, inos: impl IntoIterator<Item = Ino>) -> Vec<Told> {
        let files = self.files.lock();
        let told = |ino| {
            let &File {
                mode,
                is_steady,
                has_one_group,
                recent: Recent { is_narrowed, was_roots, has_new_set_id, passed_other_group, acl, .. },
                ..
            } = files.get(&ino)?;
            Some(Told {
                ino,
                last: mode,
                is_steady,
                has_one_group,
                is_narrowed,
                was_roots,
                has_new_set_id,
                passed_other_group,
                acl,
            })
        };
        inos.into_iter().filter_map(told).collect()
    }

    /// The kernel is about to be sent this mode, and may or may not take it in.
    pub fn offer(&self, attr: &Attr) {
        // The root is there from the start, with a mode that didn't come from us.
        self.note(attr, if attr.ino == Ino::ROOT { Stage::Offered } else { Stage::TakenIn }, |_| ());
    }

    /// The same, for an answer whose mode has been through [`Self::doubt`]. If the kernel has taken in a later one since, it will disregard this.
    pub fn offer_again(&self, attr: &Attr) {
        if !self.files.lock().get(&attr.ino).is_some_and(|file| file.stage == Stage::TakenIn) {
            self.offer(attr);
        }
    }

    /// The last that was noted.
    pub fn last(&self, ino: Ino) -> Option<Permissions> {
        self.files.lock().get(&ino).map(|file| file.mode)
    }

    /// For a mode in the answer to a `SETATTR`.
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

    /// The kernel has been found to have the present mode, since the doubt began. False if that is another by now.
    pub fn settle(&self, doubt: Doubt) -> bool {
        let files = &mut self.files.lock();
        let file = files.get_mut(&doubt.ino).filter(|file| file.changes == doubt.changes);
        file.map(|file| file.stage = Stage::TakenIn).is_some()
    }

    /// `forget` gives the files that the kernel no longer has. No lookup can offer a mode for one meanwhile.
    pub fn forget(&self, forget: impl FnOnce() -> Vec<Ino>) -> Vec<Ino> {
        let mut files = self.files.lock();
        let gone = forget();
        gone.iter().for_each(|ino| _ = files.remove(ino));
        gone
    }
}
