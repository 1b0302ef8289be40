//! Bulk ingest: a thread of ours creates files while Python makes up the next ones.
//!
//! Files are created in the order given, and none after the first that fails. Python hears of that
//! failure at its next call. Each side naps when it must wait for the other, since waking a thread
//! for each file would cost more than the file.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::executor::block_on;
use futures::future::{AbortHandle, abortable, join, poll_immediate};
use pyo3::prelude::*;
use pyo3::types::PyString;
use shoal_format::Ino;
use shoal_node::Error;

use crate::errors::{os_error, value_error};
use crate::fork::Unforked;
use crate::joined::Joined;
use crate::text::{Xattrs, relative, xattrs};

/// Python waits while the files that it has given weigh more than this.
const CAPACITY: usize = 4 << 20;
/// What a file weighs beside its contents.
const TARE: usize = 1 << 10;
/// The files whose names are asked for together.
const PREPARED: usize = 64;
const NAP: Duration = Duration::from_micros(500);

struct File {
    path: Vec<u8>,
    contents: Vec<u8>,
    xattrs: Xattrs,
}

#[derive(Default)]
struct Tally {
    /// Of the files given and not yet dealt with.
    weight: AtomicUsize,
    created: AtomicUsize,
    failure: OnceLock<(Error, Vec<u8>)>,
}

#[pyclass(module = "shoal._native")]
pub struct Conveyor {
    /// `None` once stopped.
    belt: Option<Unforked<Belt>>,
    tally: Arc<Tally>,
}

struct Belt(Sender<File>, AbortHandle);

/// The thread may be waiting for a cluster that is gone.
impl Drop for Belt {
    fn drop(&mut self) {
        self.1.abort();
    }
}

impl Conveyor {
    pub fn start(joined: Arc<Joined>, skips_existing: bool) -> PyResult<Self> {
        let ((sender, files), tally) = (channel(), Arc::<Tally>::default());
        let (carrying, abort) = abortable(carry(joined, files, skips_existing, tally.clone()));
        std::thread::Builder::new().name("ingest".into()).spawn(|| block_on(carrying))?;
        Ok(Self { belt: Some(Unforked::new(Belt(sender, abort))), tally })
    }

    fn wait_until_within(&self, py: Python, weight: usize) -> PyResult<&Belt> {
        let belt = self.belt.as_ref().ok_or_else(|| value_error("the ingest is over"))?.get()?;
        loop {
            // A file that fails keeps its weight.
            if let Some((error, path)) = self.tally.failure.get() {
                return Err(os_error(error.clone(), Some(path)));
            } else if self.tally.weight.load(SeqCst) <= weight {
                return Ok(belt);
            }
            py.detach(|| std::thread::sleep(NAP));
            py.check_signals()?;
        }
    }
}

#[pymethods]
impl Conveyor {
    /// For contents of at most a piece.
    fn put(&self, path: &Bound<PyString>, contents: &[u8], tags: &Bound<PyAny>) -> PyResult<()> {
        let file = File { path: relative(path)?, contents: contents.to_vec(), xattrs: xattrs(tags)? };
        let Belt(sender, _) = self.wait_until_within(path.py(), CAPACITY)?;
        self.tally.weight.fetch_add(TARE + contents.len(), SeqCst);
        // If the thread has just ended, the next call says why.
        _ = sender.send(file);
        Ok(())
    }

    /// Waits for all the files so far, and says how many were created.
    fn drain(&self, py: Python) -> PyResult<usize> {
        self.wait_until_within(py, 0)?;
        Ok(self.tally.created.load(SeqCst))
    }

    /// Those that still wait may or may not be created.
    fn stop(&mut self) {
        self.belt = None;
    }
}

async fn carry(joined: Arc<Joined>, files: Receiver<File>, skips_existing: bool, tally: Arc<Tally>) {
    while let Ok(first) = files.recv() {
        std::thread::sleep(NAP);
        let mut prepared = VecDeque::from([first]);
        while let Some(file) = prepared.pop_front().or_else(|| files.try_recv().ok()) {
            let mut creating = pin!(joined.create(&file.path, &file.contents, &file.xattrs));
            let created = match poll_immediate(&mut creating).await {
                Some(created) => created,
                // It may be waiting for its name in a shared directory, and then so would each of the next.
                None if prepared.is_empty() => {
                    prepared.extend(files.try_iter().take(PREPARED));
                    let paths = Vec::from_iter(prepared.iter().map(|file| (Ino::ROOT, &file.path[..])));
                    join(creating, joined.node.prepare_to_create(paths)).await.0
                }
                None => creating.await,
            };
            match created {
                Ok(()) => _ = tally.created.fetch_add(1, SeqCst),
                Err(Error::Exists) if skips_existing => {}
                Err(error) => return drop(tally.failure.set((error, file.path.clone()))),
            }
            tally.weight.fetch_sub(TARE + file.contents.len(), SeqCst);
        }
    }
}
