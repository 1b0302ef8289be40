//! A search as an iterator that retries by itself.
//!
//! A retry goes on where the last attempt stopped ([`Once`]). A hit leaves our queue only
//! when it is handed over. So neither a retry nor an exception repeats or skips a file.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use futures::executor::block_on;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyString};
use shoal_format::filter::BadArgument;
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::{Filter, Ino, Tag};
use shoal_node::{Caller, Count, Hit, Node, Once, Pass, Query};

use crate::batches::{Batches, Stream};
use crate::callback::{self, Held};
use crate::errors::{QueryError, io_error, value_error};
use crate::text::{decode, encode, xattrs};

/// Whom to ask.
#[pyclass(frozen, module = "shoal._native")]
pub struct Index(pub Way);

#[derive(Clone)]
pub enum Way {
    /// The directory itself, since its path may come to lead elsewhere.
    Mount(Arc<File>),
    Node(Node),
}

pub fn path_to(dir: &File) -> PathBuf {
    format!("/proc/self/fd/{}", dir.as_raw_fd()).into()
}

impl Way {
    fn hits(&self, query: Query, after: Ino) -> io::Result<Stream<Hit>> {
        Ok(match self {
            Way::Mount(root) => shoal_fuse::query_after(&path_to(root), query, after)?,
            Way::Node(node) => {
                let mut search = node.search_after(query, after);
                Box::new(std::iter::from_fn(move || block_on(search.next()).map_err(io_error).transpose()))
            }
        })
    }

    fn counts(&self, key: Option<&[u8]>) -> io::Result<Stream<Count>> {
        Ok(match self {
            Way::Mount(root) => Box::new(shoal_fuse::counts(&path_to(root), key)?),
            Way::Node(node) => {
                let mut counts = node.counts(key, Ino::ROOT, Caller::ROOT);
                Box::new(std::iter::from_fn(move || block_on(counts.next()).map_err(io_error).transpose()))
            }
        })
    }
}

impl Index {
    fn hits(&self, query: Query, timeout: Option<f64>) -> io::Result<Batches<Hit>> {
        let (way, once) = (self.0.clone(), Arc::new(Mutex::new(Once::new(query))));
        Batches::start(timeout, move || {
            let (way, once, mut pass) = (way.clone(), once.clone(), Pass::default());
            let next = move || {
                once.lock().unwrap().next(&mut pass, |query, after| way.hits(query, after)).transpose()
            };
            Ok(Box::new(std::iter::from_fn(next)))
        })
    }
}

#[pymethods]
impl Index {
    #[new]
    fn of_mount(root: PathBuf) -> io::Result<Self> {
        // This asks the mount nothing, so it doesn't wait for one that is stuck.
        let root = File::options().read(true).custom_flags(libc::O_PATH).open(root)?;
        Ok(Self(Way::Mount(Arc::new(root))))
    }

    fn search(
        &self,
        query: &Bound<PyAny>,
        under: Option<u64>,
        limit: Option<u64>,
        timeout: Option<f64>,
        as_path: Py<PyAny>,
    ) -> PyResult<Search> {
        let query = Query { under: under.map(Ino), limit, ..Query::new(filter(query)?) };
        Ok(Search {
            batches: self.hits(query, timeout)?,
            hits: VecDeque::new(),
            as_path: Some(Held::new(as_path)),
        })
    }

    fn count(&self, query: &Bound<PyAny>, under: Option<u64>, timeout: Option<f64>) -> PyResult<usize> {
        let (py, query) =
            (query.py(), Query { under: under.map(Ino), paths: false, ..Query::new(filter(query)?) });
        let (mut batches, mut count) = (self.hits(query, timeout)?, 0);
        while let Some(hits) = batches.next(py)? {
            count += hits.len();
        }
        Ok(count)
    }

    fn tag_counts<'py>(
        &self,
        py: Python<'py>,
        key: Option<&Bound<PyString>>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let (way, key) = (self.0.clone(), key.map(encode).transpose()?.map(Vec::from));
        // A retry starts from the top, and its counts replace those before.
        let mut batches = Batches::start(timeout, move || way.counts(key.as_deref()))?;
        let (mut counts, all) = (BTreeMap::new(), PyDict::new(py));
        while let Some(some) = batches.next(py)? {
            counts.extend(some.into_iter().map(|count| (count.name, count.files)));
        }
        counts.iter().try_for_each(|(name, files)| all.set_item(decode(py, name)?, files))?;
        Ok(all)
    }
}

/// From text, which is read as `shoal search` reads an argument, or from a mapping of exact tags.
fn filter(query: &Bound<PyAny>) -> PyResult<Filter> {
    if let Ok(text) = query.cast() {
        let text = encode(text)?;
        return Filter::from_argument(&text).map_err(|bad| match bad {
            BadArgument::Query(bad) => QueryError::new_err(format!("{bad}\n{}", bad.underline(&text))),
            BadArgument::Tag(bad) => QueryError::new_err(bad.to_string()),
        });
    }
    let xattrs = xattrs(query)?;
    if !(1..=MAX_QUERY_TAGS).contains(&xattrs.len()) {
        return Err(QueryError::new_err(format!("a search takes 1 to {MAX_QUERY_TAGS} tags")));
    }
    let tags = xattrs.iter().filter_map(|(name, value)| Tag::of_xattr(name, value));
    tags.collect::<Result<Vec<_>, _>>().map(Filter::tags).map_err(value_error)
}

/// The paths that a query finds, as they come. After a TimeoutError or an interrupt it can go on.
#[pyclass(generic, module = "shoal")]
pub struct Search {
    batches: Batches<Hit>,
    hits: VecDeque<Hit>,
    /// `None` once the search is over, since it keeps a mount busy.
    as_path: Option<Held>,
}

#[pymethods]
impl Search {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&mut self, py: Python) -> PyResult<Option<Py<PyAny>>> {
        if self.hits.is_empty() {
            self.hits = self.batches.next(py)?.unwrap_or_default().into();
        }
        let (Some(hit), Some(as_path)) = (self.hits.front(), &self.as_path) else {
            self.as_path = None;
            return Ok(None);
        };
        let path = callback::call(as_path.bind(py), &PyBytes::new(py, &hit.path))?.unbind();
        self.hits.pop_front();
        Ok(Some(path))
    }

    /// How often it has been refused or cut short so far.
    #[getter]
    fn retries(&self) -> u64 {
        self.batches.retries
    }

    /// Ends the search early, as dropping it does.
    fn close(&mut self) {
        self.hits.clear();
        self.as_path = None;
        self.batches.end(Err(value_error("the search is closed")));
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&mut self, _exception: &Bound<PyAny>) {
        self.close();
    }
}
