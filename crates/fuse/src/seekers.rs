//! Keeps `lseek` from showing a size that other kernels still lack.
//!
//! `SEEK_END` asks us for the attributes, but then goes by the kernel's size, whenever its caller next runs. By then the
//! next append's notice could have raised that, here and nowhere else yet (`node/locks/untold.rs`). So:
//!
//! - A size is raised only once the caller that was last answered, the *seeker*, has read the kernel's.
//! - An answer that a larger size has overtaken isn't sent. Its attributes are read again, which waits until that size is told.
//!
//! A seeker holds the inode's lock throughout. So a file has one at a time, and the next request under that lock shows it done.
//! One that is still waiting for its answer is never waited for: it needs the writer's lock, and the writer is waiting for us.
//!
//! We can't see a seeker outside our process namespace, so we take the inode's lock after it. The next holder may come first,
//! and be waiting for the writer. But then some request stays unanswered, and only that ends the wait early.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant, RealHost};
use shoal_format::Ino;

use crate::entrance::Entrance;
use crate::{callers, outside};

const NAP: Duration = Duration::from_micros(50);
/// For a seeker that we can't see, if we have no way to the inode's lock, or a request is as old.
const BLIND_WAIT: Duration = Duration::from_millis(250);
/// Otherwise. Any program can keep that lock without a request, by writing from memory that it is slow to supply.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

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
    last_serial: u64,
}

pub struct Seekers {
    table: Mutex<Table>,
    entrance: Arc<Entrance>,
    /// When each of the mount's requests began to wait, by serials.
    waiting: Mutex<BTreeMap<u64, Instant>>,
}

/// Lists a request that has had to wait, until it is dropped.
pub struct Waiting(Arc<Seekers>, u64);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

/// Lasts from before the attributes for an answer are read until it has been sent.
pub struct Seek {
    seekers: Arc<Seekers>,
    ino: Ino,
    serial: u64,
}

impl Seek {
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
    pub fn new(entrance: Arc<Entrance>) -> Self {
        Self { table: Mutex::default(), entrance, waiting: Mutex::default() }
    }

    pub fn note_waiting(self: &Arc<Self>) -> Waiting {
        let (now, waiting) = (RealHost::now(), &mut *self.waiting.lock());
        let serial = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(serial, now);
        Waiting(self.clone(), serial)
    }

    fn has_old_request(&self) -> bool {
        self.waiting.lock().first_key_value().is_some_and(|(_, since)| RealHost::now() > *since + BLIND_WAIT)
    }

    pub fn begin(self: &Arc<Self>, ino: Ino, thread: u32) -> Seek {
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
            Some(seeker) => *seeker,
            None => return,
        };
        let seekers = self.clone();
        env.blocking(move || seekers.wait_for(ino, answered)).await;
    }

    fn wait_for(&self, ino: Ino, Seeker { serial, thread, .. }: Seeker) {
        let stage = || self.change(ino, serial, |seeker| seeker.stage);
        while stage() == Some(Stage::Sending) {
            std::thread::sleep(NAP);
        }
        if thread == 0 {
            let (entrance, began) = (self.entrance.clone(), RealHost::now());
            let look =
                std::thread::Builder::new().spawn(move || outside::look_between_writes(&entrance, ino));
            let is_of_use = || look.as_ref().is_ok_and(|look| !look.is_finished()) && !self.has_old_request();
            while stage().is_some()
                && RealHost::now() < began + if is_of_use() { LONGEST_WAIT } else { BLIND_WAIT }
            {
                std::thread::sleep(NAP);
            }
        } else if !callers::wait_until_it_has_run(thread, || stage().is_some()) {
            // The page that it is waiting for may be waiting for the writer. The next size will look again.
            return;
        }
        self.remove_if(ino, |seeker| seeker.serial == serial);
    }

    /// For a request whose caller holds the inode's lock.
    pub fn lock_was_taken(&self, ino: Ino) {
        self.remove_if(ino, |seeker| !matches!(seeker.stage, Stage::Asked(_)));
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        let of_files = &mut self.table.lock().of_files;
        inos.iter().for_each(|ino| _ = of_files.remove(ino));
    }

    fn remove_if(&self, ino: Ino, is_done: impl FnOnce(&Seeker) -> bool) {
        let of_files = &mut self.table.lock().of_files;
        if of_files.get(&ino).is_some_and(is_done) {
            of_files.remove(&ino);
        }
    }

    fn change<T>(&self, ino: Ino, serial: u64, change: impl FnOnce(&mut Seeker) -> T) -> Option<T> {
        self.table.lock().of_files.get_mut(&ino).filter(|seeker| seeker.serial == serial).map(change)
    }
}
