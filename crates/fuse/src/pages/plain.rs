//! A `CREATE` that only writes gets no twin, since it can't be mapped. That spares it two requests on the hidden mount.
//!
//! The kernel fails such a *plain* open with `EIO` if it finishes it while the inode has one that is passed through. So no twin is
//! lent until the creator is through. A request by its handle or its thread shows that. So does getting the lock of its directory, which it holds until then.

use std::pin::pin;
use std::time::Duration;

use fuser::FileHandle;
use futures::future::select;
use shoal_env::Mark;
use shoal_format::Ino;

use crate::coherence::attrs::late_replies::Setter;
use crate::ops::Mounted;
use crate::reentry;

/// For an opener that can't get that lock, or whom its next holder may be waiting for.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Creator {
    pub handle: FileHandle,
    pub setter: Setter,
}

impl Mounted {
    /// For an open by `thread`, which has the kernel's lock on `locked`.
    pub async fn outwait_creator(&self, ino: Ino, creator: Creator, thread: u32, locked: Option<Ino>) {
        let (env, dir) = (self.node.env(), creator.setter.locked);
        if locked != Some(dir) && (thread != creator.setter.thread || thread == 0) {
            env.mark(Mark::CreatorAwaited);
            let (entrance, setters) = (self.revoker.entrance.clone(), self.revoker.setters.clone());
            let take_lock = move || {
                let mut has_had_it = false;
                reentry::as_looker(&entrance, &[dir], |dir| has_had_it = reentry::set_no_time(dir).is_ok());
                if !has_had_it {
                    while setters.has(ino) {
                        setters.wait_for(ino);
                        std::thread::sleep(Duration::from_millis(10));
                    }
                }
            };
            let (locking, used) =
                (pin!(env.blocking(take_lock)), pin!(self.twins.until_through(ino, creator.handle)));
            if locked.is_some() || reentry::is_calling(thread) {
                let _ = env.timeout(PATIENCE, select(locking, used)).await;
            } else {
                select(locking, used).await;
            }
        }
        self.twins.note_through(ino, creator.handle);
    }
}
