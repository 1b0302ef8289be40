//! Keeps the answer to a `SETATTR` from undoing a newer size or owner.
//!
//! The kernel disregards any other answer that is out of date. This one it takes in whenever its caller next runs,
//! which may be after another node has changed the file and our kernel has looked. So a look begins either before the
//! attributes for that answer are read, or after its caller has run, however long that takes.
//!
//! The answer to a `LINK` is of the same kind. Both hold the inode's lock, so a file has one at a time, and the next shows that the last is over.

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;

use crate::callers;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked,
    /// A look has begun since the attributes were read.
    Overtaken,
    /// With the caller's thread, and a number that no other answer has.
    Answered(u32, u64),
}

#[derive(Default)]
struct Files {
    stages: HashMap<Ino, Stage, foldhash::fast::FixedState>,
    answers: u64,
}

#[derive(Default)]
pub struct Setters(Mutex<Files>);

impl Setters {
    /// Comes before the attributes are read.
    pub fn begin(&self, ino: Ino) {
        self.0.lock().stages.insert(ino, Stage::Asked);
    }

    /// Sends the answer, or gives it back if the attributes must be read again.
    pub fn answer<R>(&self, ino: Ino, thread: u32, reply: R, send: impl FnOnce(R)) -> Option<R> {
        let files = &mut *self.0.lock();
        if files.stages.insert(ino, Stage::Asked) == Some(Stage::Overtaken) {
            return Some(reply);
        }
        files.answers += 1;
        files.stages.insert(ino, Stage::Answered(thread, files.answers));
        // Under the mutex, since until this is sent the caller sleeps, and would seem to be done.
        send(reply);
        None
    }

    /// If not, there is nothing to wait for.
    pub fn has(&self, ino: Ino) -> bool {
        self.0.lock().stages.contains_key(&ino)
    }

    /// Returns once no answer with attributes from before this call can still be taken in. It blocks.
    pub fn wait_for(&self, ino: Ino) {
        let stage = self.0.lock().stages.get_mut(&ino).map(|stage| {
            if *stage == Stage::Asked {
                *stage = Stage::Overtaken;
            }
            *stage
        });
        if let Some(answered @ Stage::Answered(thread, _)) = stage {
            let is_last = |files: &Files| files.stages.get(&ino) == Some(&answered);
            callers::wait_until_it_has_run(thread, || is_last(&self.0.lock()));
            let files = &mut *self.0.lock();
            if is_last(files) {
                files.stages.remove(&ino);
            }
        }
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        let files = &mut *self.0.lock();
        inos.iter().for_each(|ino| _ = files.stages.remove(ino));
    }
}
