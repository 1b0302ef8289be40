//! Backs a mount's directory up, in a thread that a signal's exception stops.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use shoal_backup::{DEFAULT_JOBS, MAX_JOBS, Options, Progress};

use crate::errors::value_error;
use crate::wait::in_thread;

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
    in_thread(py, Progress::default(), move |progress| {
        let snapshot = shoal_backup::backup(&mount, &dest, &options, progress)?.snapshot;
        Ok((snapshot, progress.files.load(Relaxed), progress.bytes.load(Relaxed)))
    })
}
