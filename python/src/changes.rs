//! The changes since a snapshot, as an iterator.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::executor::block_on;
use futures::{StreamExt, TryStreamExt};
use pyo3::prelude::*;
use shoal_format::Ino;
use shoal_format::snapshot::check_name;
use shoal_node::{Caller, ChangeQuery, Changed, Until};

use crate::batches::Batches;
use crate::errors::{io_error, value_error};
use crate::search::{Index, Way, filter, path_to};

/// An idle follower's thread looks this often whether anybody still listens.
const PATIENCE: Duration = Duration::from_millis(250);

type Source = Box<dyn Iterator<Item = io::Result<Vec<Changed>>> + Send>;

fn open(way: &Way, query: ChangeQuery) -> io::Result<Source> {
    Ok(match way.clone() {
        Way::Mount(root) => Box::new(shoal_fuse::changes(&path_to(&root), query)?),
        Way::Node(node) => {
            let mut changes = node.changes(query, Ino::ROOT, Caller::ROOT).map_err(io_error);
            let next = move || {
                block_on(node.env().timeout(PATIENCE, changes.next())).unwrap_or(Some(Ok(Vec::new())))
            };
            Box::new(std::iter::from_fn(next))
        }
    })
}

/// Changes as they come. After a TimeoutError or an interrupt it can go on.
#[pyclass(generic, module = "shoal")]
pub struct Changes {
    batches: Batches<Changed>,
    ready: VecDeque<Changed>,
    /// Makes a `shoal.Change` of its fields. `None` at the end, since it keeps a mount busy.
    as_change: Option<Py<PyAny>>,
}

#[pymethods]
impl Changes {
    #[new]
    fn new(
        index: &Bound<Index>,
        span: (String, Option<String>, bool),
        query: Option<&Bound<PyAny>>,
        directory_times: bool,
        timeout: Option<f64>,
        as_change: Py<PyAny>,
    ) -> PyResult<Self> {
        let (since, until, follow) = span;
        until.iter().chain([&since]).try_for_each(|name| check_name(name)).map_err(value_error)?;
        let until = match (until, follow) {
            (Some(_), true) => return Err(value_error("`until` doesn't go with `follow`")),
            (Some(name), false) => Until::Snapshot(name),
            (None, true) => Until::Follow,
            (None, false) => Until::Now,
        };
        let query = ChangeQuery { since, until, filter: query.map(filter).transpose()?, directory_times };
        // Every attempt goes on with the same source, since another would repeat changes. So no failure is retried.
        let (way, source) = (index.get().0.clone(), Arc::new(Mutex::new(None)));
        let batches = Batches::start(timeout, move || {
            if source.lock().unwrap().is_none() {
                *source.lock().unwrap() = Some(open(&way, query.clone())?);
            }
            let source = source.clone();
            let batches = std::iter::from_fn(move || source.lock().unwrap().as_mut()?.next());
            Ok(Box::new(batches.map(|batch| match batch {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(io::Error::other(error)),
                batch => batch,
            })))
        })?;
        Ok(Self { batches, ready: VecDeque::new(), as_change: Some(as_change) })
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// A signal's handler can raise in any line of Python, so a change stays here until the last such line has run.
    fn __next__(&mut self, py: Python) -> PyResult<Option<Py<PyAny>>> {
        if self.ready.is_empty() {
            self.ready = self.batches.next(py)?.unwrap_or_default().into();
        }
        let (Some(it), Some(as_change)) = (self.ready.front(), &self.as_change) else {
            self.as_change = None;
            return Ok(None);
        };
        let kind: &str = it.kind.into();
        let change = as_change
            .call1(py, (kind, it.ino.0, &it.path, &it.old_path, it.contents, it.matches, it.round))?;
        self.ready.pop_front();
        Ok(Some(change))
    }

    /// Ends the list early, as dropping it does.
    fn close(&mut self) {
        (self.ready, self.as_change) = Default::default();
        self.batches.end(Err(value_error("the list of changes is closed")));
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&mut self, _exception: &Bound<PyAny>) {
        self.close();
    }
}
