//! Backs a mount's directory up, in a thread that a signal's exception stops.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::sync_channel;

use pyo3::prelude::*;
use shoal_backup::{DEFAULT_JOBS, MAX_JOBS, Options, Progress};

use crate::errors::value_error;
use crate::wait::receive;

/// Gives the snapshot's name, and the files and bytes that were copied.
#[pyfunction]
pub fn backup(
    py: Python,
    mount: PathBuf,
    dest: PathBuf,
    jobs: Option<u16>,
    quick: bool,
    repair: bool,
) -> PyResult<(String, u64, u64)> {
    let options = Options { jobs: jobs.unwrap_or(DEFAULT_JOBS), quick, repair };
    if !(1..=MAX_JOBS).contains(&options.jobs) {
        return Err(value_error(format!("`jobs` is from 1 to {MAX_JOBS}")));
    }
    let (progress, (sender, mut receiver)) = (Arc::new(Progress::default()), sync_channel(1));
    let shared = progress.clone();
    std::thread::Builder::new()
        .spawn(move || _ = sender.send(shoal_backup::backup(&mount, &dest, &options, &shared)))?;
    loop {
        match receive(py, &mut receiver) {
            Some(outcome) => {
                return Ok((outcome?, progress.files.load(Relaxed), progress.bytes.load(Relaxed)));
            }
            None => py.check_signals().inspect_err(|_| progress.is_cancelled.store(true, Relaxed))?,
        }
    }
}
