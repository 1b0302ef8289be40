//! A released file comes back at the first read through a descriptor. Programs open files for much else: to tag them,
//! or, as Ganesha does, just for their attributes.

use std::collections::BTreeSet;

use fuser::FileHandle;
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Result;

use super::Mounted;
use crate::dispatch::fatal_signals::unless_killed;
use crate::reentry;

/// The handles whose files were offline when they were opened, and whose first read is still to come.
#[derive(Default)]
pub struct Unstaged(Mutex<BTreeSet<u64>>);

impl Unstaged {
    /// Says whether it was among them.
    pub(crate) fn remove(&self, handle: FileHandle) -> bool {
        self.0.lock().remove(&handle.0)
    }
}

impl Mounted {
    /// For an `open` of a released file.
    pub(crate) fn note_offline(&self, thread: u32, handle: FileHandle, flags: i32) {
        let may_wait = flags & libc::O_NONBLOCK == 0 && !reentry::is_calling(thread);
        if may_wait && !self.terms.options.restrictions.ro {
            self.unstaged.0.lock().insert(handle.0);
        }
    }

    /// Comes before a program's own read. A read for the kernel's cache has pages locked, and so doesn't wait for this.
    pub async fn stage_to_read(&self, thread: u32, ino: Ino, by: FileHandle) -> Result<()> {
        if !self.unstaged.remove(by) {
            return Ok(());
        }
        Box::pin(unless_killed(self.node.env(), thread, self.node.stage_to_read(ino))).await
    }
}
