//! Threads for work that blocks.
//!
//! One of them lasts as long as the pool. So work is only delayed while the process may start no thread, where the
//! runtime's own pool would panic.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::RealHost;

/// The other threads end after so long without work.
const IDLE_TIME: Duration = Duration::from_secs(10);

type Work = Box<dyn FnOnce() + Send>;

pub struct Pool(Arc<Shared>);

struct Shared {
    most_threads: usize,
    priority: i32,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    threads: usize,
    /// Those that have no work, whether they sleep or are just starting.
    free: usize,
    is_closed: bool,
}

impl Pool {
    pub fn new(most_threads: usize, priority: i32) -> io::Result<Self> {
        let shared =
            Arc::new(Shared { most_threads, priority, state: Mutex::default(), changed: Condvar::new() });
        shared.start_thread(&mut shared.state.lock())?;
        Ok(Self(shared))
    }

    pub fn spawn(&self, work: Work) {
        let state = &mut *self.0.state.lock();
        state.queue.push_back(work);
        self.0.changed.notify_one();
        while state.free < state.queue.len()
            && state.threads < self.0.most_threads
            && self.0.start_thread(state).is_ok()
        {}
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn start_thread(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        let shared = self.clone();
        std::thread::Builder::new().name("blocking".into()).spawn(move || shared.serve())?;
        (state.threads, state.free) = (state.threads + 1, state.free + 1);
        Ok(())
    }

    fn serve(&self) {
        if self.priority > 0 {
            RealHost::put_first(self.priority);
        }
        let mut state = self.state.lock();
        loop {
            if let Some(work) = state.queue.pop_front() {
                state.free -= 1;
                let _ = MutexGuard::unlocked(&mut state, || catch_unwind(AssertUnwindSafe(work)));
                state.free += 1;
            } else if state.is_closed
                || self.changed.wait_for(&mut state, IDLE_TIME).timed_out()
                    && state.threads > 1
                    && state.queue.is_empty()
            {
                (state.threads, state.free) = (state.threads - 1, state.free - 1);
                return;
            }
        }
    }
}
