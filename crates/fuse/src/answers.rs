//! Finds out how late the kernel may have started the timeouts that we gave it.
//!
//! It starts one when the caller takes the answer in, and a caller may get no processor for any length of time. So a
//! promise lasts until its timeout has passed since the answer was *known to be in*. There are two ways to know:
//!
//! - The same thread is answered again. A thread makes one call at a time, so this costs a busy program nothing.
//! - A thread of ours sees in `/proc` that the caller has run (`callers`).
//!
//! Invariant: an answer is listed from before its timeouts are worked out until it is known to be in. If that took longer
//! than [`SLACK`], it then stays listed until they are over. So the node needn't trust the watcher to be on time.
//!
//! Nobody waits for a node that has lost its lease. So as a lease closes, the warden makes those callers run (`hurry`).
//! No timeout is given from then on, and none is longer than the time that is then left.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::{Condvar, Mutex};
use shoal_env::{Env, Instant};
use shoal_format::Ino;
use shoal_node::{Attr, LateAnswer, LateTimeouts, SLACK};

use crate::answered::Answered;
use crate::callers::Progress;

/// How often the watcher looks, and how old an answer must be. A thread's last promise lasts a few times this much longer.
const LOOK: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
struct Answer {
    ino: Ino,
    began: Instant,
    time: Duration,
    name_time: Duration,
    /// Until then its caller sleeps, and would seem to be done.
    is_sent: bool,
    /// As of the first look.
    progress: Option<Progress>,
}

struct Tables {
    by_thread: HashMap<u32, Answer, FixedState>,
    late: LateTimeouts,
    /// Includes all of `by_thread`.
    answered: Answered,
    /// When the last lease that the warden has been told of closes, and the longest timeout that it leaves room for.
    closes: Instant,
    longest: Duration,
}

/// Notes that `answer` is in by `now`, and no sooner for all we know.
fn note_if_late(late: &mut LateTimeouts, answer: &Answer, now: Instant) {
    if now - answer.began > SLACK {
        let end = |time: Duration| if time.is_zero() { Instant::default() } else { now + time };
        let (attributes_end, name_end) = (end(answer.time), end(answer.name_time));
        late.entry(answer.ino).or_default().push(LateAnswer {
            given: answer.began,
            attributes_end,
            name_end,
        });
    }
}

pub struct Answers {
    env: Env,
    tables: Mutex<Tables>,
    has_work: Condvar,
}

impl Answers {
    pub fn new(env: &Env) -> io::Result<Self> {
        let (by_thread, late, closes, longest) = Default::default();
        let tables = Tables { by_thread, late, answered: Answered::new()?, closes, longest };
        Ok(Self { env: env.clone(), tables: Mutex::new(tables), has_work: Condvar::new() })
    }

    /// For the warden's [`Answered`].
    pub fn list(&self) -> io::Result<OwnedFd> {
        self.tables.lock().answered.as_fd().try_clone_to_owned()
    }

    /// The warden has been told of a lease.
    pub fn allow(&self, closes: Instant, longest: Duration) {
        let tables = &mut *self.tables.lock();
        (tables.closes, tables.longest) = (closes, longest);
    }

    /// Starts the watcher, which ends once these are dropped.
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        let answers = Arc::downgrade(self);
        std::thread::Builder::new().name("answers".into()).spawn(move || Self::watch(&answers)).map(drop)
    }

    /// Calls `send` with how long the kernel may keep `attr` and its name.
    pub fn send(&self, thread: u32, attr: &Attr, send: impl FnOnce(&Duration, &Duration)) {
        // We could never know when a thread outside our process namespace has run.
        if thread == 0 {
            return send(&Duration::ZERO, &Duration::ZERO);
        }
        let mut tables = self.tables.lock();
        // In this order: if the lease is open, the warden has yet to read the list.
        let is_listed = tables.answered.add(thread);
        // Under the mutex: if the node has found a promise to be over, it is over by this clock too.
        let (ino, began) = (attr.ino, self.env.now());
        let longest = if is_listed && began < tables.closes { tables.longest } else { Duration::ZERO };
        let [time, name_time] = [attr.keep_until, attr.keep_name_until].map(|end| longest.min(end - began));
        let answer = Answer { ino, began, time, name_time, is_sent: false, progress: None };
        let before = if time.is_zero() && name_time.is_zero() {
            tables.by_thread.remove(&thread)
        } else {
            tables.by_thread.insert(thread, answer)
        };
        self.has_work.notify_one();
        before.inspect(|before| note_if_late(&mut tables.late, before, began));
        drop(tables);
        send(&time, &name_time);
        if let Some(listed) = self.tables.lock().by_thread.get_mut(&thread).filter(|it| **it == answer) {
            listed.is_sent = true;
        }
    }

    pub fn late_timeouts(&self) -> LateTimeouts {
        let tables = self.tables.lock();
        let (mut late, now) = (tables.late.clone(), self.env.now());
        tables.by_thread.values().for_each(|answer| note_if_late(&mut late, answer, now));
        late
    }

    fn watch(answers: &Weak<Self>) {
        while let Some(answers) = answers.upgrade() {
            let mut tables = answers.tables.lock();
            if tables.answered.is_empty() {
                answers.has_work.wait_for(&mut tables, 100 * LOOK);
            }
            drop(tables);
            std::thread::sleep(LOOK);
            answers.look();
        }
    }

    fn look(&self) {
        let (mut tables, now) = (self.tables.lock(), self.env.now());
        tables.late.retain(|_, answers| {
            answers.retain(|answer| now < answer.attributes_end.max(answer.name_end) + SLACK);
            !answers.is_empty()
        });
        let Tables { by_thread, answered, .. } = &mut *tables;
        answered.retain(|thread| by_thread.contains_key(&thread));
        let old = tables.by_thread.iter().filter(|(_, answer)| answer.is_sent && now - answer.began >= LOOK);
        let old = Vec::from_iter(old.map(|(thread, answer)| (*thread, *answer)));
        drop(tables);
        for (thread, answer) in old {
            let progress = Progress::until_done(thread, answer.progress);
            let Tables { by_thread, late, .. } = &mut *self.tables.lock();
            match by_thread.get_mut(&thread).filter(|listed| **listed == answer) {
                Some(listed) if progress.is_some() => listed.progress = progress,
                Some(_) => {
                    by_thread.remove(&thread);
                    note_if_late(late, &answer, self.env.now());
                }
                None => {}
            }
        }
    }
}
