//! Shows when the kernel has taken in the answer to a setter that we can't see in `/proc`.
//!
//! That answer has an unusual `st_blksize`, which is only a hint to programs. The kernel stores it with the size, under
//! one spinlock, and tells it to us without asking. Only root can find out.
//!
//! Waiting for the inode's lock would be simpler. But its next holder may be a write that waits for another node, whose
//! append waits for us.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use shoal_env::Env;
use shoal_format::Ino;
use shoal_ring::BEST_IO_SIZE;

use crate::reentry;
use crate::reentry::Kept;
use crate::reentry::find_mount::Entrance;

/// It doubles so many times, which takes a quarter of a second.
const NAP: Duration = Duration::from_micros(125);
const DOUBLINGS: u32 = 10;

/// A value for `st_blksize`.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark(pub u32);

impl Mark {
    /// Three take turns, so this is never one that the kernel may still have.
    pub fn after(last: Option<Self>) -> Self {
        Self(last.map(|last| last.0).filter(|last| *last > BEST_IO_SIZE / 8).unwrap_or(BEST_IO_SIZE) / 2)
    }

    /// True too if we can't tell, unless the mount has ended. It blocks.
    pub fn is_missing(self, entrance: &Arc<Entrance>, ino: Ino) -> bool {
        match entrance.surely(|entrance| reentry::kept(entrance, ino)) {
            Kept::Attributes(kept) => kept.stx_blksize != self.0,
            Kept::Nothing => false,
            Kept::Unknown => entrance.side_door.get().is_some_and(|door| !door.has_ended()),
        }
    }

    /// Also returns if `is_awaited` says that it no longer matters. It blocks.
    pub fn wait_until_seen(
        self,
        entrance: &Arc<Entrance>,
        ino: Ino,
        holds_lock: bool,
        is_awaited: impl Fn() -> bool,
    ) {
        for naps in (0u32..).take_while(|_| is_awaited() && self.is_missing(entrance, ino)) {
            // The kernel may have let the inode go, and made it anew for us. A request under its lock would settle that.
            if naps == DOUBLINGS && holds_lock {
                let entrance = entrance.clone();
                let look = move || entrance.surely(|entrance| reentry::look_between_writes(entrance, ino));
                let _ = std::thread::Builder::new().spawn(look);
            }
            std::thread::sleep(NAP * 2u32.pow(naps.min(DOUBLINGS)));
        }
    }
}

/// Keeps the kernel from letting an inode go, and its mark with it, until this is dropped. The caller of `mknod` holds nothing.
pub struct KeptInode {
    _release: mpsc::Sender<()>,
}

impl KeptInode {
    /// `None` if there is no way to the file. One that has been deleted needs no keeping.
    pub async fn new(env: &Env, entrance: Arc<Entrance>, ino: Ino) -> Option<Self> {
        let ((tell, told), (_release, released)) = (mpsc::channel(), mpsc::channel());
        reentry::start(move || {
            let is_found = entrance.open_each(&[ino], |_| {
                let _ = tell.send(true);
                let _ = released.recv();
            });
            let _ = tell.send(is_found);
        });
        env.blocking(move || told.recv() == Ok(true)).await.then_some(Self { _release })
    }
}
