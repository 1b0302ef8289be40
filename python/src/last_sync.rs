//! Saves what is left once the interpreter has ended.
//!
//! Python's finalizers close most nodes before that. But they don't run for a node that an exit handler has made, and
//! none runs if another thread adds one at the wrong moment.

use std::io::Write;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use shoal_env::Lane;

use crate::fork;
use crate::joined::Joined;

/// For how long a node that was never closed may hold up the exit. A failover takes less.
pub const SECONDS: u64 = 10;
pub const UNANSWERED: &str = "the cluster doesn't answer, so what wasn't synced may be lost";

/// The nodes of which nobody has been told how their last sync went, each with its [generation](fork::generation).
static OWED: Mutex<Vec<(u64, Arc<Joined>)>> = Mutex::new(Vec::new());

/// For the module's import.
pub fn install() -> PyResult<()> {
    // SAFETY: the handler calls nothing of Python's.
    match unsafe { pyo3::ffi::Py_AtExit(Some(leave_all)) } {
        0 => Ok(()),
        _ => Err(PyRuntimeError::new_err("Python has no room for the exit handler that saves open nodes")),
    }
}

pub fn owe(joined: Arc<Joined>) {
    OWED.lock().unwrap().push((fork::generation(), joined));
}

pub fn settle(joined: &Arc<Joined>) {
    OWED.lock().unwrap().retain(|(_, owed)| !Arc::ptr_eq(owed, joined));
}

extern "C" fn leave_all() {
    let deadline = Instant::now() + Duration::from_secs(SECONDS);
    let begin = |(_, joined): (u64, Arc<Joined>)| {
        let (env, (sender, outcome)) = (joined.node.env().clone(), sync_channel(1));
        (env.start(Lane::Bulk, async move { _ = sender.send(joined.leave().await) }), outcome, env)
    };
    let is_ours = |(generation, _): &mut (u64, _)| *generation == fork::generation();
    let leaving = Vec::from_iter(OWED.lock().unwrap().extract_if(.., is_ours).map(begin));
    for (_, outcome, _) in &leaving {
        let why = match outcome.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Ok(())) => continue,
            Ok(Err(error)) => error.to_string(),
            Err(_) => UNANSWERED.into(),
        };
        _ = writeln!(std::io::stderr(), "shoal: a Node that was open at exit couldn't sync: {why}");
    }
}
