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
/// The fields of `shoal.Change`.
type Fields = (&'static str, u64, Vec<u8>, Option<Vec<u8>>, bool, Option<bool>, u64);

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

#[pyclass(module = "shoal._native")]
pub struct Changes {
    batches: Batches<Changed>,
    ready: VecDeque<Changed>,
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
        Ok(Self { batches, ready: VecDeque::new() })
    }

    fn take(&mut self, py: Python) -> PyResult<Option<Fields>> {
        if self.ready.is_empty() {
            self.ready = self.batches.next(py)?.unwrap_or_default().into();
        }
        let fields =
            |it: Changed| (it.kind.into(), it.ino.0, it.path, it.old_path, it.contents, it.matches, it.round);
        Ok(self.ready.pop_front().map(fields))
    }

    fn close(&mut self) {
        self.ready.clear();
        self.batches.end(Err(value_error("the list of changes is closed")));
    }
}
