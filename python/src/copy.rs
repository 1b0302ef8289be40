//! Copies a tree onto a mount, in a thread that a signal's exception stops.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use shoal_copy::{DEFAULT_JOBS, Event, MAX_JOBS, Options, Part, Progress, Tags};
use shoal_tagging::Pass;

use crate::errors::value_error;
use crate::import::{cells, open_manifest, raise};
use crate::wait::in_thread;

/// So many faults are kept, and so many paths of a dry run. A tree may have a billion.
const MAX_LISTED: usize = 10_000;

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Arguments {
    tags: Option<PathBuf>,
    decimal: Option<String>,
    verbatim: bool,
    part: Option<(u32, u32)>,
    dry_run: bool,
    verify: bool,
    rate: Option<u64>,
    jobs: Option<u16>,
}

/// The numbers of names, files, bytes and faults; the first faults, each a path and a reason; and a dry run's first paths.
type Outcome = ([u64; 4], Vec<(OsString, String)>, Vec<OsString>);

#[pyfunction]
pub fn copy(py: Python, source: PathBuf, dest: PathBuf, given: Arguments) -> PyResult<Outcome> {
    let Arguments { dry_run, verify, rate, .. } = given;
    let jobs = given.jobs.unwrap_or(DEFAULT_JOBS);
    if !(1..=MAX_JOBS).contains(&jobs) || rate == Some(0) {
        return Err(value_error(format!("`jobs` is from 1 to {MAX_JOBS}, and `rate` is above 0")));
    }
    let part = given.part.map(|(number, of)| Part::new(number, of)).transpose();
    let part = part.map_err(|_| value_error("`part` is (K, N), with K from 1 to N"))?;
    let cells = cells(given.decimal.as_deref(), given.verbatim)?;
    let manifest = given.tags.map(|path| open_manifest(py, &path)).transpose()?;
    in_thread(py, Progress::at_rate(rate), move |progress| {
        let tags = manifest.map(|manifest| Tags::read(manifest, cells, [&source, &dest], progress));
        let tags = tags.transpose().map_err(|error| raise(error, Pass::Check))?;
        progress.seen.store(0, Relaxed);
        let lists = Mutex::new((Vec::new(), Vec::new()));
        let keep = |event: Event| {
            let (faults, paths) = &mut *lists.lock().expect("no thread panics");
            let own = |path: &[u8]| OsString::from_vec(path.into());
            match event {
                Event::Fault(path, error) if faults.len() < MAX_LISTED => {
                    faults.push((own(path), error.to_string()))
                }
                Event::WouldChange(path) if paths.len() < MAX_LISTED => paths.push(own(path)),
                _ => {}
            }
        };
        let count = shoal_copy::copy(
            &source,
            &dest,
            &Options { jobs, part, tags, dry_run, verify },
            progress,
            &keep,
        )?;
        let [names, files, bytes] =
            [&progress.seen, &progress.files, &progress.bytes].map(|it| it.load(Relaxed));
        let (faults, paths) = lists.into_inner().expect("no thread panics");
        Ok(([names, files, bytes, count], faults, paths))
    })
}
