//! Keeps `lseek` from showing a size that other kernels still lack.
//!
//! `SEEK_END` asks us for the attributes, but then goes by the kernel's size, whenever its caller next runs. By then the
//! next append's notice could have raised that, here and nowhere else yet (`node/kernel_cache/size/unannounced.rs`). So:
//!
//! - A size is raised only once the caller that was last answered, the *seeker*, has read the kernel's.
//! - An answer that a larger size has overtaken isn't sent. Its attributes are read again, which waits until that size is told.
//!
//! A seeker holds the inode's lock throughout. So a file has one at a time, and the next request under that lock shows it done.
//! One that is still waiting for its answer is never waited for: it needs the writer's lock, and the writer is waiting for us.
//!
//! We can't see a seeker outside our process namespace, so we take the inode's lock after it. Its next holder may come first, and
//! mustn't wait for a writer that waits for us. So the file's lock stays here until then, and no other node can begin to append.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::SeekFrom;
use shoal_env::Env;
use shoal_format::Ino;
use shoal_node::{Error, KeptLock, Result};

use crate::reentry::open_inode::Target;
use crate::reentry::own_lookup::NO_ATTRIBUTE;
use crate::{caller, reentry};

const NAP: Duration = Duration::from_micros(50);
/// Without root the way to a file is a lookup, which can wait for a call that waits for the seeker.
const LONGEST_LOOKUP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// With the greatest size that has been raised since.
    Asked(u64),
    /// Its caller may still be asleep, and would seem to be done.
    Sending,
    Sent,
}

#[derive(Clone, Copy)]
struct Seeker {
    serial: u64,
    thread: u32,
    stage: Stage,
}

#[derive(Default)]
struct Table {
    of_files: HashMap<Ino, Seeker, foldhash::fast::FixedState>,
    /// Of the files whose seekers we can't see.
    locks: HashMap<Ino, KeptLock, foldhash::fast::FixedState>,
    last_serial: u64,
}

#[derive(Default)]
pub struct Seekers {
    table: Mutex<Table>,
}

/// Lasts from before the attributes for an answer are read until it has been sent.
pub struct Seek {
    seekers: Arc<Seekers>,
    ino: Ino,
    serial: u64,
}

/// Calls `is_sure` once nothing can stop it, and returns when it has had the inode's lock. That comes before any check of permissions.
fn pass_lock(file: &OwnedFd, may_be_read_only: bool, is_sure: impl FnOnce()) {
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    if !may_be_read_only {
        is_sure();
        let _ = rustix::fs::removexattr(&path, NO_ATTRIBUTE);
    } else if let Ok(file) = std::fs::File::open(path) {
        is_sure();
        let _ = rustix::fs::seek(file, SeekFrom::Data(i64::MAX as u64));
    }
}

impl Seek {
    /// For a seeker that we can't see. Has a thread take the inode's lock after it, or fails if that finds no way to the file.
    pub async fn follow(&self, env: &Env, target: Target) -> Result<()> {
        let (seekers, ino, serial, (tell, told)) =
            (self.seekers.clone(), self.ino, self.serial, mpsc::channel());
        let follow = move || {
            let may_be_read_only = !target.entrance.is_in_place()
                || target.entrance.mounts_of("self").any(|(_, is_read_only)| is_read_only);
            let queue = |target: Target| {
                target.by_any_way(None).map(|file| pass_lock(&file, may_be_read_only, || _ = tell.send(())))
            };
            target.entrance.surely(|way| reentry::call(|| queue(Target { entrance: way.clone(), ..target })));
            seekers.remove_if(ino, |seeker| seeker.serial == serial);
        };
        if std::thread::Builder::new().spawn(follow).is_err() {
            self.seekers.remove_if(ino, |seeker| seeker.serial == serial);
            return Err(Error::EndUnknown);
        }
        let patience = if reentry::can_look() { Duration::MAX } else { LONGEST_LOOKUP };
        env.blocking(move || told.recv_timeout(patience)).await.map_err(|_| Error::EndUnknown)
    }

    /// For one that is followed, and about to be answered. The file's `lock` stays until it is done.
    pub fn keep(&self, lock: KeptLock) {
        let mut table = self.seekers.table.lock();
        if table.of_files.get(&self.ino).is_some_and(|seeker| seeker.serial == self.serial) {
            table.locks.insert(self.ino, lock);
        }
    }

    /// If not, the attributes must be read again.
    pub fn may_answer(&self, size: u64) -> bool {
        let decide = |seeker: &mut Seeker| {
            let is_overtaken = matches!(seeker.stage, Stage::Asked(raised) if raised > size);
            seeker.stage = if is_overtaken { Stage::Asked(0) } else { Stage::Sending };
            !is_overtaken
        };
        self.seekers.change(self.ino, self.serial, decide).unwrap_or(true)
    }
}

impl Drop for Seek {
    fn drop(&mut self) {
        self.seekers.change(self.ino, self.serial, |seeker| seeker.stage = Stage::Sent);
    }
}

impl Seekers {
    pub fn begin(self: &Arc<Self>, ino: Ino, thread: u32) -> Seek {
        self.remove_if(ino, |_| true);
        let table = &mut *self.table.lock();
        table.last_serial += 1;
        let serial = table.last_serial;
        table.of_files.insert(ino, Seeker { serial, thread, stage: Stage::Asked(0) });
        Seek { seekers: self.clone(), ino, serial }
    }

    /// Returns once no `lseek` that we answer can show `size` before every kernel has it. One that begins later needs the writer's lock.
    pub async fn before_raising(self: &Arc<Self>, env: &Env, ino: Ino, size: u64) {
        let answered = match self.table.lock().of_files.get_mut(&ino) {
            Some(Seeker { stage: Stage::Asked(raised), .. }) => return *raised = size.max(*raised),
            Some(seeker) if seeker.thread != 0 => *seeker,
            _ => return,
        };
        let seekers = self.clone();
        env.blocking(move || seekers.wait_for(ino, answered)).await;
    }

    fn wait_for(&self, ino: Ino, Seeker { serial, thread, .. }: Seeker) {
        let stage = || self.change(ino, serial, |seeker| seeker.stage);
        while stage() == Some(Stage::Sending) {
            std::thread::sleep(NAP);
        }
        if !caller::wait_until_it_has_run(thread, || stage().is_some()) {
            // The page that it is waiting for may be waiting for the writer. The next size will look again.
            return;
        }
        self.remove_if(ino, |seeker| seeker.serial == serial);
    }

    /// Returns once each seeker that we can't see, and have answered, has read the kernel's size. It blocks.
    pub fn wait_for_unseen(&self) {
        let is_awaited = |seeker: &Seeker| seeker.thread == 0 && !matches!(seeker.stage, Stage::Asked(_));
        let last = self.table.lock().last_serial;
        while self.table.lock().of_files.values().any(|seeker| seeker.serial <= last && is_awaited(seeker)) {
            std::thread::sleep(20 * NAP);
        }
    }

    /// For a request whose caller holds the inode's lock.
    pub fn lock_was_taken(&self, ino: Ino) {
        self.remove_if(ino, |seeker| !matches!(seeker.stage, Stage::Asked(_)));
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        inos.iter().for_each(|ino| self.remove_if(*ino, |_| true));
    }

    fn remove_if(&self, ino: Ino, is_done: impl FnOnce(&Seeker) -> bool) {
        let mut table = self.table.lock();
        if table.of_files.get(&ino).is_some_and(is_done) {
            table.of_files.remove(&ino);
            // To end that takes the node's mutex.
            let _ended = table.locks.remove(&ino);
            drop(table);
        }
    }

    fn change<T>(&self, ino: Ino, serial: u64, change: impl FnOnce(&mut Seeker) -> T) -> Option<T> {
        self.table.lock().of_files.get_mut(&ino).filter(|seeker| seeker.serial == serial).map(change)
    }
}
