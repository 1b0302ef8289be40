//! Keeps a file from being made shorter while a call that has resized it is still in the kernel.
//!
//! Once it has its answer, a truncation waits for the pages that are being read, and the kernel takes in no size until it
//! is through. So do `fallocate` and `copy_file_range`. A read of the last page waits for the kernel's size to fall
//! (`node/kernel_cache/size/tails.rs`), and the two would wait for each other. So the file's lock stays until that caller, the
//! *resizer*, has left the kernel. Reads of pages use the lock meanwhile, so it has nothing else to wait for.
//!
//! A truncation that makes the file longer also clears the page of the old end, and a zeroing clears its range. The lock keeps
//! other nodes' bytes out of those pages until then, and nothing on this node is shown the new size ([`Resizers::outwait`]).
//!
//! A resizer holds the inode's lock. So a file has one at a time, and the next request under that lock shows it gone.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Lane, RealHost};
use shoal_format::Ino;
use shoal_node::{KeptLock, Node};

use crate::reentry::open_inode::Target;
use crate::{caller, reentry};

/// How soon we look whether a resizer has gone. It doubles so many times.
const NAP: Duration = Duration::from_micros(250);
const DOUBLINGS: u32 = 6;
/// After so many naps we take the inode's lock ourselves. The caller may be hidden, or may never sleep.
const NAPS_BEFORE_ASKING: u32 = 3;
/// For one that is hidden, or is neither at a page nor waiting for a processor. Whoever waits for it may have taken the inode's lock.
const BLIND_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Resizers(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Each with its serial and its thread.
    locks: HashMap<Ino, (u64, u32, KeptLock), foldhash::fast::FixedState>,
    last_serial: u64,
}

/// Must be kept until the answer has been sent. Until then its caller sleeps, and would seem to have gone.
pub struct Resizer {
    resizers: Arc<Resizers>,
    node: Node,
    target: Target,
    serial: u64,
}

impl Resizers {
    pub fn begin(self: &Arc<Self>, node: &Node, target: Target, lock: KeptLock) -> Resizer {
        let table = &mut *self.0.lock();
        table.last_serial += 1;
        table.locks.insert(target.ino, (table.last_serial, target.thread, lock));
        Resizer { resizers: self.clone(), node: node.clone(), target, serial: table.last_serial }
    }

    /// For a request whose caller holds the inode's lock. It must come before that request uses the file's lock, or
    /// a series of truncations could keep it here for ever.
    pub fn lock_was_taken(&self, ino: Ino) {
        let _ended = self.0.lock().locks.remove(&ino);
    }

    /// Comes after a program's request has read the file's size, and before its answer. Returns once the resizer has left the kernel.
    /// One that has yet to be answered isn't waited for: the kernel has been given that size by now, so it will find nothing to clear.
    pub async fn outwait(self: &Arc<Self>, env: &Env, ino: Ino, asker: u32) {
        let resizers = self.clone();
        let present = move || resizers.0.lock().locks.get(&ino).map(|(serial, thread, _)| (*serial, *thread));
        let Some(first @ (_, thread)) = present() else { return };
        // The page that it waits for may need a look of our own.
        if asker == thread && thread != 0 || reentry::is_calling(asker) {
            return;
        }
        let waiting = move || {
            let (had_run, mut last_excused) = (caller::time_run(thread), RealHost::now());
            while present() == Some(first) && !caller::is_idle(thread) {
                let is_busy =
                    caller::time_run(thread).zip(had_run).is_none_or(|(run, then)| run > then + BLIND_WAIT);
                if caller::is_at_page(thread) || caller::is_runnable(thread) && !is_busy {
                    last_excused = RealHost::now();
                } else if RealHost::now() - last_excused > BLIND_WAIT {
                    break;
                }
                std::thread::sleep(NAP);
            }
        };
        env.blocking(waiting).await
    }

    async fn watch(self: Arc<Self>, node: Node, target: Target, serial: u64) {
        let (env, ino, thread) = (node.env(), target.ino, target.thread);
        let is_ours = |table: &Table| table.locks.get(&ino).is_some_and(|(last, ..)| *last == serial);
        // The next holder of the inode's lock may be waiting for a recall, so this too must end.
        let until = env.now() + node.lease().1;
        for naps in 0.. {
            env.sleep(NAP * 2u32.pow(naps.min(DOUBLINGS))).await;
            if !is_ours(&self.0.lock())
                || env.now() > until
                || env.blocking(move || caller::is_idle(thread)).await
            {
                break;
            }
            if naps == NAPS_BEFORE_ASKING {
                let target = target.clone();
                env.spawn_blocking(Box::new(move || target.look_between_writes()));
            }
        }
        let table = &mut *self.0.lock();
        if is_ours(table) {
            table.locks.remove(&ino);
        }
    }
}

impl Drop for Resizer {
    fn drop(&mut self) {
        let watching = self.resizers.clone().watch(self.node.clone(), self.target.clone(), self.serial);
        self.node.env().detach(Lane::Prompt, watching);
    }
}
