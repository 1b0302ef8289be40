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

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::{Condvar, Mutex};
use shoal_env::{Env, Instant};
use shoal_format::Ino;
use shoal_node::{Attr, LateAnswer, LateTimeouts, SLACK};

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

#[derive(Default)]
struct Tables {
    by_thread: HashMap<u32, Answer, FixedState>,
    late: LateTimeouts,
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
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), tables: Mutex::default(), has_work: Condvar::new() }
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
        // Under the mutex: if the node has found a promise to be over, it is over by this clock too.
        let (ino, began) = (attr.ino, self.env.now());
        let (time, name_time) = (attr.keep_until - began, attr.keep_name_until - began);
        let answer = Answer { ino, began, time, name_time, is_sent: false, progress: None };
        let before = if time.is_zero() && name_time.is_zero() {
            tables.by_thread.remove(&thread)
        } else {
            self.has_work.notify_one();
            tables.by_thread.insert(thread, answer)
        };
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
            if tables.by_thread.is_empty() {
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
        let old = tables.by_thread.iter().filter(|(_, answer)| answer.is_sent && now - answer.began >= LOOK);
        let old = Vec::from_iter(old.map(|(thread, answer)| (*thread, *answer)));
        drop(tables);
        for (thread, answer) in old {
            let progress = Progress::until_done(thread, answer.progress);
            let Tables { by_thread, late } = &mut *self.tables.lock();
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
