//! Finds out when a thread that may be clearing a file's pages is through (`coherence/size/clearing.rs`).
//!
//! One thread watches them all: after an outage the warden may have one for each of thousands of files.
//!
//! The file's lock can't always stay for so long: a fence takes it, and a look that sleeps at a page may need it to go.
//! So each look is listed with its size until it is through, and **the kernel gets no data beyond that size meanwhile.**
//! The warden reads the list too, and puts a fence off while a look can run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_env::{Instant, RealHost};
use shoal_format::Ino;
use shoal_node::Node;

use crate::coherence::open_files::OpenFiles;
use crate::{caller, reentry};

const NAP: Duration = Duration::from_micros(250);
/// For a thread that is hidden, or sleeps at something other than a page. That may be the lock of an append that we hold up.
const BLIND_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Clearers {
    /// Those that the watcher has yet to take over. `None` if there is no watcher.
    new: Mutex<Option<Vec<Clearer>>>,
    looks: Mutex<Looks>,
}

/// One of our own that has been given a size.
#[derive(Clone, Copy, PartialEq)]
pub struct Look {
    thread: u32,
    size: u64,
}

#[derive(PartialEq)]
pub enum Stage {
    Through,
    AtPage,
    Unfinished,
}

impl Look {
    /// It blocks.
    pub fn is_at_work(self) -> bool {
        caller::is_at_work(self.thread)
    }

    /// It blocks.
    pub fn stage(self) -> Stage {
        if !caller::is_at_page(self.thread) || self.is_at_work() {
            return Stage::Unfinished;
        }
        if has_cleared(self.thread) { Stage::Through } else { Stage::AtPage }
    }
}

/// After clearing, the kernel drops the other pages, which loses nothing. Only root can see that.
fn has_cleared(thread: u32) -> bool {
    caller::read(thread, "stack").is_ok_and(|stack| stack.contains("invalidate_inode_pages"))
}

#[derive(Default)]
struct Looks {
    /// By file and serial.
    listed: BTreeMap<(Ino, u64), Look>,
    last_serial: u64,
}

impl Looks {
    fn of(&self, ino: Ino) -> impl Iterator<Item = Look> {
        self.listed.range((ino, 0)..=(ino, u64::MAX)).map(|(_, look)| *look)
    }

    /// The warden hears of the oldest. Those after it mostly have the same size, and so clear nothing.
    fn tell(&self, open_files: &OpenFiles, ino: Ino) {
        open_files.list_clearer(ino, self.of(ino).next().map_or(0, |look| look.thread));
    }
}

/// Lists a look until it is dropped.
pub struct Listed {
    clearers: Arc<Clearers>,
    open_files: Arc<OpenFiles>,
    key: (Ino, u64),
}

impl Drop for Listed {
    fn drop(&mut self) {
        let looks = &mut *self.clearers.looks.lock();
        looks.listed.remove(&self.key);
        looks.tell(&self.open_files, self.key.0);
    }
}

/// What is dropped once a thread is through.
pub type Kept = Box<dyn Send + Sync>;

/// Must be kept until the answer has been sent. Until then its caller sleeps, and would seem to be through.
pub struct Clearing {
    clearers: Arc<Clearers>,
    node: Node,
    ino: Ino,
    thread: u32,
    is_ours: bool,
    kept: Option<Kept>,
    listed: Option<Listed>,
}

struct Clearer {
    ino: Ino,
    thread: u32,
    last_runnable: Instant,
    /// Since when each look has found it asleep at something else.
    blind_since: Option<Instant>,
    kept: Option<Kept>,
    listed: Option<Listed>,
}

impl Clearers {
    pub fn begin(
        self: &Arc<Self>,
        node: &Node,
        ino: Ino,
        thread: u32,
        kept: Kept,
        listed: Option<Listed>,
    ) -> Clearing {
        let is_ours = reentry::is_calling(thread);
        Clearing {
            clearers: self.clone(),
            node: node.clone(),
            ino,
            thread,
            is_ours,
            kept: Some(kept),
            listed,
        }
    }

    /// For a look of our own that is about to be given `size`. Its thread is through with any earlier one.
    pub fn list(self: &Arc<Self>, open_files: &Arc<OpenFiles>, ino: Ino, thread: u32, size: u64) -> Listed {
        let looks = &mut *self.looks.lock();
        looks.listed.extract_if((ino, 0)..=(ino, u64::MAX), |_, look| look.thread == thread).for_each(drop);
        looks.last_serial += 1;
        let key = (ino, looks.last_serial);
        looks.listed.insert(key, Look { thread, size });
        looks.tell(open_files, ino);
        Listed { clearers: self.clone(), open_files: open_files.clone(), key }
    }

    pub fn looks_at(&self, ino: Ino) -> Vec<Look> {
        self.looks.lock().of(ino).collect()
    }

    /// Those that were given less than the `size` which the file has now.
    pub fn overdue(&self, ino: Ino, size: u64) -> Vec<Look> {
        self.looks.lock().of(ino).filter(|look| look.size < size).collect()
    }

    /// The looks that may yet make zeros of data in these `parts`, which begin at `offset`. Pages that lie wholly beyond a size are only dropped.
    pub fn threatening(&self, ino: Ino, offset: u64, parts: &[Bytes]) -> Vec<Look> {
        let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let has_data_beyond = |size: u64| {
            let bytes = parts.iter().flat_map(|part| part.iter());
            offset < size && size < end && bytes.skip((size - offset) as usize).any(|byte| *byte != 0)
        };
        self.looks_at(ino).into_iter().filter(|look| has_data_beyond(look.size)).collect()
    }

    /// It blocks.
    fn watch(&self, node: &Node) {
        let mut watched = Vec::new();
        loop {
            let mut new = self.new.lock();
            watched.extend(new.replace(Vec::new()).unwrap_or_default());
            if watched.is_empty() {
                return *new = None;
            }
            drop(new);
            watched.retain_mut(|clearer| clearer.is_watched(node));
            std::thread::sleep(NAP);
        }
    }
}

impl Clearer {
    /// The lock stays for as long as the thread can run, and for a lease while it sleeps at a page. That is given up for a
    /// truncation here that waits for other nodes' looks: those need the lock, and the page may need that truncation.
    fn is_watched(&mut self, node: &Node) -> bool {
        if caller::is_idle(self.thread) {
            return false;
        }
        let now = RealHost::now();
        if caller::is_runnable(self.thread) {
            (self.last_runnable, self.blind_since) = (now, None);
            return true;
        }
        self.blind_since = self.blind_since.or(Some(now)).filter(|_| !caller::is_at_page(self.thread));
        if now - self.last_runnable > BLIND_WAIT && has_cleared(self.thread) {
            return false;
        }
        if node.awaits_looks(self.ino) || now - self.last_runnable >= node.lease().1 {
            self.kept = None;
        }
        (self.kept.is_some() || self.listed.is_some())
            && self.blind_since.is_none_or(|since| now - since < BLIND_WAIT)
    }
}

impl Drop for Clearing {
    fn drop(&mut self) {
        let (node, ino, thread, kept, now) =
            (self.node.clone(), self.ino, self.thread, self.kept.take(), RealHost::now());
        // A program may never sleep again. But it is a setter, whose answer has the size that our look has brought, and only has to be taken in.
        if !self.is_ours && thread != 0 {
            return self.node.env().spawn_blocking(Box::new(move || {
                caller::wait_until_it_has_run(thread, || {
                    RealHost::now() - now < node.lease().1 && !node.awaits_looks(ino)
                });
                drop(kept)
            }));
        }
        let mut new = self.clearers.new.lock();
        if new.is_none() {
            let clearers = self.clearers.clone();
            self.node.env().spawn_blocking(Box::new(move || clearers.watch(&node)));
        }
        new.get_or_insert_default().push(Clearer {
            ino,
            thread,
            last_runnable: now,
            blind_since: None,
            kept,
            listed: self.listed.take(),
        });
    }
}
