//! Keeps an answer that the kernel never disregards from undoing a newer size or owner.
//!
//! Those are the answers to `SETATTR`, `LINK`, `CREATE` and `MKNOD`, whose callers we call *setters*. The kernel takes
//! one in whenever its caller next runs, which may be after another node has changed the file. So:
//!
//! - A look begins either before the attributes for such an answer are read, or after it is in, however long that takes.
//!   We see that in `/proc` (`caller`), or by a mark in the answer if the caller isn't there (`coherence/attrs/blksize_marker`).
//! - Nobody waits for our looks once the lease is over. So the warden is told of each answer about a file that is open for
//!   reading, and gets it out of the way before it makes that file endless (`outbox`, `hurry`).
//!   It can't do that for a caller that isn't in `/proc`. So we strike those off once we see their marks, and until then it doesn't vouch. If we die first, it goes by their locks (`warden/await_replies`).
//!
//! A file has at most one such answer on its way.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::{FileHandle, Request};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Attr;
use shoal_ring::BEST_IO_SIZE;

use super::blksize_marker::Mark;
use super::reply_copy::{Outbox, Shape};
use crate::caller;
use crate::coherence::open_files::OpenFiles;
use crate::reentry::find_mount::Entrance;

/// Between looks for the marks of setters that the warden has listed.
const STRIKING_PAUSE: Duration = Duration::from_millis(5);

/// A thread, which is 0 if it is outside our process namespace, and its request.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Setter {
    pub thread: u32,
    pub request: u64,
    /// Until it has taken the answer in, it has the kernel's lock on this file or directory.
    pub locked: Ino,
}

impl Setter {
    pub fn of(request: &Request, locked: Ino) -> Self {
        Self { thread: request.pid(), request: request.request_id().0, locked }
    }
}

/// What else would show that an answer is in.
#[derive(Clone, Copy, PartialEq)]
pub enum Proof {
    /// Its caller holds the inode's lock until then, so the next request under that lock.
    Lock,
    /// A request through the handle that it gives.
    Handle(FileHandle),
    None,
}

#[derive(Clone, Copy, PartialEq)]
struct Answer {
    setter: Setter,
    proof: Proof,
    mark: Option<Mark>,
}

#[derive(Default)]
struct File {
    /// How many [`Turn`]s there are.
    turns: u32,
    unseen_turns: u32,
    looks: u64,
    on_its_way: Option<Answer>,
    /// The kernel may still have this one.
    last_mark: Option<Mark>,
}

pub struct Setters {
    files: Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>,
    open_files: Arc<OpenFiles>,
    entrance: Arc<Entrance>,
    /// Is empty unless `files` is locked.
    pub outbox: Outbox,
    /// A thread is in [`Self::strike_off_unseen`]. It changes only while `files` is locked.
    is_striking: AtomicBool,
    is_closed: AtomicBool,
    /// The node is leaving, and about to make files endless itself.
    is_leaving: AtomicBool,
}

/// Lasts from before the attributes for an answer are read until it is sent.
pub struct Turn {
    setters: Arc<Setters>,
    ino: Ino,
    setter: Setter,
    proof: Proof,
    /// The file's looks and the warden's lapses, from before the attributes were read.
    looks: u64,
    lapses: Option<u64>,
}

impl Turn {
    pub fn thread(&self) -> u32 {
        self.setter.thread
    }

    /// Comes before the attributes are read again.
    pub fn renew(&mut self, lapses: Option<u64>) {
        let looks = self.setters.change(self.ino, |file| file.looks);
        (self.looks, self.lapses) = (looks.expect("a file is kept while it has turns"), lapses);
    }

    /// The attributes that were read can't be trusted.
    pub fn spoil(&mut self) {
        self.looks = u64::MAX;
    }

    /// Another thread's answer must be in before this one is sent.
    pub fn is_behind(&self) -> bool {
        self.setters.change(self.ino, |file| file.on_its_way.is_some()) == Some(true)
    }

    /// Sends the answer, or gives it back if the attributes must be read again.
    pub fn answer<R>(
        &self,
        lapses: impl Fn() -> Option<u64>,
        (shape, attr): (Shape, &Attr),
        reply: R,
        send: impl FnOnce(R, Option<Mark>),
    ) -> Option<R> {
        let (mut files, setter, proof) = (self.setters.files.lock(), self.setter, self.proof);
        let file = files.get_mut(&self.ino).expect("a file is kept while it has turns");
        if file.looks != self.looks || file.on_its_way.is_some() {
            return Some(reply);
        }
        // In this order: if the lease lasts, the warden has yet to read the list.
        let is_listed = self.setters.list(self.ino, setter);
        let is_late = || self.lapses.is_none() || lapses() != self.lapses;
        let (outbox, mark) =
            (&self.setters.outbox, (setter.thread == 0).then(|| Mark::after(file.last_mark)));
        let block_size = mark.map_or(BEST_IO_SIZE, |mark| mark.0);
        if is_listed && !outbox.put_unless(is_late, setter.request, (shape, attr), block_size) {
            return Some(reply);
        }
        (file.on_its_way, file.last_mark) = (Some(Answer { setter, proof, mark }), mark);
        // Under the mutex, since until this is sent the caller sleeps, and would seem to be done.
        send(reply, mark);
        if is_listed {
            outbox.take_back();
        }
        None
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.setters.change(self.ino, |file| {
            file.turns -= 1;
            file.unseen_turns -= u32::from(self.setter.thread == 0);
        });
    }
}

impl Setters {
    pub fn new(open_files: Arc<OpenFiles>, entrance: Arc<Entrance>) -> io::Result<Self> {
        Ok(Self {
            files: Mutex::default(),
            is_leaving: false.into(),
            open_files,
            entrance,
            outbox: Outbox::new()?,
            is_striking: false.into(),
            is_closed: false.into(),
        })
    }

    /// Only while `files` is locked. False if the file isn't open for reading.
    fn list(self: &Arc<Self>, ino: Ino, setter: Setter) -> bool {
        let is_listed = self.open_files.list_setter(ino, setter);
        if is_listed && setter.thread == 0 && !self.is_striking.swap(true, Ordering::Relaxed) {
            let setters = self.clone();
            let started = std::thread::Builder::new().spawn(move || setters.strike_off_unseen());
            self.is_striking.store(started.is_ok(), Ordering::Relaxed);
        }
        is_listed
    }

    /// Returns once none is listed.
    fn strike_off_unseen(&self) {
        loop {
            std::thread::sleep(STRIKING_PAUSE);
            let files = self.files.lock();
            let inos = self.open_files.with_unseen_setters();
            if inos.is_empty() {
                return self.is_striking.store(false, Ordering::Relaxed);
            }
            drop(files);
            for ino in inos {
                let answer = self.change(ino, |file| file.on_its_way).flatten();
                if answer.and_then(|it| it.mark).is_some_and(|mark| mark.is_missing(&self.entrance, ino)) {
                    continue;
                }
                let files = self.files.lock();
                let latest = files.get(&ino).and_then(|file| file.on_its_way);
                if latest.is_none_or(|latest| latest.mark.is_some() && Some(latest) == answer) {
                    self.open_files.list_setter(ino, Setter::default());
                }
            }
        }
    }

    pub fn begin(self: &Arc<Self>, ino: Ino, setter: Setter, proof: Proof, lapses: Option<u64>) -> Turn {
        let files = &mut *self.files.lock();
        let file = files.entry(ino).or_default();
        file.turns += 1;
        file.unseen_turns += u32::from(setter.thread == 0);
        file.on_its_way.take_if(|last| {
            (last.proof, proof) == (Proof::Lock, Proof::Lock)
                || last.setter.thread == setter.thread && setter.thread != 0
        });
        Turn { setters: self.clone(), ino, setter, proof, looks: file.looks, lapses }
    }

    /// If not, there is nothing to wait for.
    pub fn has(&self, ino: Ino) -> bool {
        self.files.lock().get(&ino).is_some_and(|file| file.turns > 0 || file.on_its_way.is_some())
    }

    /// If not, every answer that has been sent is in.
    pub fn is_on_its_way(&self, ino: Ino) -> bool {
        self.files.lock().get(&ino).is_some_and(|file| file.on_its_way.is_some())
    }

    /// If so, no other attributes may be sent before [`Self::wait_for`] has returned. They could wipe the mark out.
    pub fn is_marked(&self, ino: Ino) -> bool {
        self.files.lock().get(&ino).and_then(|file| file.on_its_way?.mark).is_some()
    }

    /// Returns once no answer with attributes from before this call can still be taken in. It blocks.
    pub fn wait_for(&self, ino: Ino) {
        let overtake = |file: &mut File| {
            file.looks += 1;
            file.on_its_way
        };
        let Some(Some(answer)) = self.change(ino, overtake) else { return };
        let is_awaited = || self.change(ino, |file| file.on_its_way) == Some(Some(answer));
        match answer.mark {
            Some(mark) => mark.wait_until_seen(&self.entrance, ino, answer.proof == Proof::Lock, is_awaited),
            None => _ = caller::wait_until_it_has_run(answer.setter.thread, is_awaited),
        }
        self.change(ino, |file| file.on_its_way.take_if(|last| *last == answer));
    }

    /// The same, for a node that is leaving, and so can see no mark. [`Self::close`] has seen those that matter.
    pub fn wait_for_all(&self, inos: Vec<Ino>) {
        let files = self.files.lock();
        self.is_leaving.store(true, Ordering::SeqCst);
        drop(files);
        inos.into_iter().filter(|ino| !self.is_marked(*ino)).for_each(|ino| self.wait_for(ino));
        let mut starved = self.open_files.seekers();
        while !starved.is_empty() {
            starved = crate::warden::boost::make_all_run(starved, Duration::from_secs(1));
        }
    }

    /// Has `send` answer a seek, unless it `is_late`. No file is then made endless before the seeker has run.
    pub fn answer_seek(
        &self,
        (thread, request): (u32, u64),
        attr: &Attr,
        is_late: impl Fn() -> bool,
        send: impl FnOnce(),
    ) -> shoal_node::Result<()> {
        let _one_copy = self.files.lock();
        if self.is_leaving.load(Ordering::SeqCst) {
            return Err(shoal_node::Error::Left);
        } else if !self.open_files.list_seeker(attr.ino, thread) {
            send();
        } else if self.outbox.put_unless(is_late, request, (Shape::Attributes, attr), BEST_IO_SIZE) {
            send();
            self.outbox.take_back();
        }
        Ok(())
    }

    /// Sees the marks of open files while that is still possible. No setter that would need one may begin from now on. It blocks.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        for ino in self.open_files.inodes() {
            loop {
                let is_coming = self.change(ino, |file| file.unseen_turns > 0) == Some(true);
                if self.is_marked(ino) {
                    self.wait_for(ino);
                } else if is_coming {
                    std::thread::sleep(STRIKING_PAUSE);
                } else {
                    break;
                }
            }
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    /// Lists a reader for the warden, with the answer that may be on its way.
    pub fn add_reader(self: &Arc<Self>, ino: Ino) {
        let files = self.files.lock();
        self.open_files.add_reader(ino);
        if let Some(answer) = files.get(&ino).and_then(|file| file.on_its_way) {
            self.list(ino, answer.setter);
        }
    }

    /// The same as [`Self::has`], for a request whose caller holds the inode's lock.
    pub fn has_without_lock(&self, ino: Ino) -> bool {
        let is_waiting = |file: &mut File| {
            file.on_its_way.take_if(|last| last.proof == Proof::Lock);
            file.turns > 0 || file.on_its_way.is_some()
        };
        self.change(ino, is_waiting) == Some(true)
    }

    /// A request has come through this handle.
    pub fn use_handle(&self, ino: Ino, handle: FileHandle) {
        self.change(ino, |file| file.on_its_way.take_if(|last| last.proof == Proof::Handle(handle)));
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        for ino in inos {
            self.change(*ino, |file| (file.on_its_way, file.last_mark) = (None, None));
        }
    }

    fn change<T>(&self, ino: Ino, change: impl FnOnce(&mut File) -> T) -> Option<T> {
        let files = &mut *self.files.lock();
        let file = files.get_mut(&ino)?;
        let result = change(file);
        if file.turns == 0 && file.on_its_way.is_none() && file.last_mark.is_none() {
            files.remove(&ino);
        }
        Some(result)
    }
}
