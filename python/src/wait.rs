//! Waiting as Python expects: without the GIL, and only until a signal's handler raises.

use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use shoal_env::{Env, Lane};
use shoal_files::Progress;

/// How often we look for signals.
const TICK: Duration = Duration::from_millis(50);

/// `None` is never.
#[derive(Clone, Copy, Default)]
pub struct Deadline(Option<Instant>);

impl Deadline {
    pub fn after(seconds: Option<f64>) -> Self {
        let time = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds.max(0.0)).ok());
        Self(time.and_then(|time| Instant::now().checked_add(time)))
    }

    /// Fails if it has passed, or if a signal's handler raises.
    pub fn check(self, py: Python, lacking: &'static str) -> PyResult<()> {
        py.check_signals()?;
        if self.0.is_some_and(|at| at <= Instant::now()) {
            Err(PyTimeoutError::new_err(lacking))
        } else {
            Ok(())
        }
    }
}

/// What arrives within a tick.
pub fn receive<T: Send>(py: Python, from: &mut Receiver<T>) -> Option<T> {
    match py.detach(move || from.recv_timeout(TICK)) {
        Err(RecvTimeoutError::Disconnected) => panic!("a task ended without an answer"),
        received => received.ok(),
    }
}

/// Runs it on the node's own thread. On ours it would stand still whenever we need the GIL to look
/// for signals, and keep other nodes from the locks that it has pinned. An exception cancels it.
pub fn in_background<T: Send + 'static>(
    py: Python,
    env: &Env,
    (deadline, lacking): (Deadline, &'static str),
    future: impl Future<Output = T> + Send + 'static,
) -> PyResult<T> {
    let (sender, mut receiver) = sync_channel(1);
    let _task = env.start(Lane::Bulk, async move { _ = sender.send(future.await) });
    loop {
        match receive(py, &mut receiver) {
            Some(output) => return Ok(output),
            None => deadline.check(py, lacking)?,
        }
    }
}

/// Most operations finish in their first poll, in less time than it takes to get the GIL back.
pub fn finish<T: Send + 'static>(
    py: Python,
    env: &Env,
    future: impl Future<Output = T> + Send + 'static,
) -> PyResult<T> {
    let mut future = Box::pin(future);
    match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Ok(output),
        Poll::Pending => in_background(py, env, Default::default(), future),
    }
}

/// Runs `work` in a thread of its own. A signal's exception is raised at once, and `progress` tells the thread to stop.
pub fn in_thread<T: Send + 'static>(
    py: Python,
    progress: Progress,
    work: impl FnOnce(&Progress) -> PyResult<T> + Send + 'static,
) -> PyResult<T> {
    let (progress, (sender, mut receiver)) =
        (std::sync::Arc::new(progress), std::sync::mpsc::sync_channel(1));
    let shared = progress.clone();
    std::thread::Builder::new().spawn(move || _ = sender.send(work(&shared)))?;
    loop {
        match receive(py, &mut receiver) {
            Some(outcome) => return outcome,
            None => py.check_signals().inspect_err(|_| progress.cancel())?,
        }
    }
}
