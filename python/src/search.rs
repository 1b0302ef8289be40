//! A search as an iterator that retries by itself.
//!
//! A retry goes on where the last attempt stopped ([`Once`]). A hit leaves our queue only
//! when it is handed over. So neither a retry nor an exception repeats or skips a file.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use futures::executor::block_on;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyString};
use shoal_format::filter::{BadArgument, Cell, Column};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::{Filter, Ino, Tag};
use shoal_node::{Caller, Count, EXPLAINING, Explainer, Hit, Node, Once, Pass, Query};

use crate::batches::{Batches, Stream};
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

fn stream(mut search: shoal_node::Search) -> Stream<Hit> {
    Box::new(std::iter::from_fn(move || block_on(search.next()).map_err(io_error).transpose()))
}

impl Way {
    fn hits(&self, query: Query, after: Ino) -> io::Result<Stream<Hit>> {
        Ok(match self {
            Way::Mount(root) => shoal_fuse::query_after(&path_to(root), query, after)?,
            Way::Node(node) => stream(node.search_after(query, after)),
        })
    }

    fn paths(&self, ino: Ino) -> io::Result<Stream<Hit>> {
        match self {
            Way::Mount(root) => shoal_fuse::paths_of(&path_to(root), [ino]),
            Way::Node(node) => Ok(stream(node.paths_of(vec![ino], Ino::ROOT, Caller::ROOT))),
        }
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
    fn hits(&self, once: Once, timeout: Option<f64>) -> io::Result<Batches<Hit>> {
        let (way, once) = (self.0.clone(), Arc::new(Mutex::new(once)));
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
            batches: self.hits(Once::new(query), timeout)?,
            hits: VecDeque::new(),
            as_path: Some(as_path),
        })
    }

    fn count(&self, query: &Bound<PyAny>, under: Option<u64>, timeout: Option<f64>) -> PyResult<usize> {
        let (py, query) =
            (query.py(), Query { under: under.map(Ino), paths: false, ..Query::new(filter(query)?) });
        let (mut batches, mut count) = (self.hits(Once::new(query), timeout)?, 0);
        while let Some(hits) = batches.next(py)? {
            count += hits.len();
        }
        Ok(count)
    }

    /// Each column's cells, and whether it is a tag's.
    fn table<'py>(
        &self,
        query: &Bound<'py, PyAny>,
        columns: Vec<Bound<PyString>>,
        under: Option<u64>,
        limit: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<Vec<(Bound<'py, PyList>, bool)>> {
        let names = columns.iter().map(|name| encode(name).map(Vec::from)).collect::<PyResult<Vec<_>>>()?;
        let (py, columns) = (query.py(), Column::all_named(&names).map_err(value_error)?);
        let (under, paths) = (under.map(Ino), columns.contains(&Column::Path));
        let query = Query { under, paths, columns: columns.clone(), limit, ..Query::new(filter(query)?) };
        let (mut batches, mut hits) = (self.hits(Once::with_corrections(query), timeout)?, Vec::new());
        while let Some(more) = batches.next(py)? {
            hits.extend(more);
        }
        let mut later = HashSet::new();
        let stands = Vec::from_iter(hits.iter().rev().map(|hit| !paths || later.insert(&hit.path[..])));

        let lists =
            Vec::from_iter(columns.iter().map(|column| (PyList::empty(py), column.tag_key().is_some())));
        for (hit, _) in hits.into_iter().zip(stands.into_iter().rev()).filter(|(_, stands)| *stands) {
            for (cell, (list, _)) in hit.into_row(&columns).iter().zip(&lists) {
                match cell {
                    Cell::Missing => list.append(py.None()),
                    Cell::Text(text) => list.append(decode(py, text)?),
                    Cell::Number(number) => list.append(number),
                    Cell::Time(time) => list.append(time.0),
                }?;
            }
        }
        Ok(lists)
    }

    fn paths(&self, py: Python, inode: u64, timeout: Option<f64>) -> PyResult<Vec<Vec<u8>>> {
        let way = self.0.clone();
        // All in one batch, so that nothing is left of an attempt that was cut short.
        let mut batches = Batches::start(timeout, move || {
            let all = way.paths(Ino(inode))?.collect::<io::Result<Vec<_>>>()?;
            Ok(Box::new(std::iter::once(Ok(all.concat()))))
        })?;
        let paths = BTreeSet::from_iter(batches.next(py)?.into_iter().flatten().map(|hit| hit.path));
        Ok(Vec::from_iter(paths))
    }

    fn explain(
        &self,
        query: &Bound<PyAny>,
        under: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<Vec<String>> {
        let (py, way, filter, under) = (query.py(), self.0.clone(), filter(query)?, under.map(Ino));
        let any = Query { under, paths: false, limit: Some(1), ..Query::new(filter.clone()) };
        if self.hits(Once::new(any), timeout)?.next(py)?.is_some() {
            return Ok(Vec::new());
        }
        let mut batches = Batches::start(timeout, move || {
            let began = Instant::now();
            let explainer = Explainer {
                search: &|query| way.hits(query, Ino(0)),
                counts: &|key| way.counts(key),
                has_time: &|| began.elapsed() < EXPLAINING,
                under,
            };
            Ok(Box::new(std::iter::once(Ok(explainer.explain(&filter)))))
        })?;
        Ok(batches.next(py)?.unwrap_or_default())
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
pub fn filter(query: &Bound<PyAny>) -> PyResult<Filter> {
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
    as_path: Option<Py<PyAny>>,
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
        let path = as_path.call1(py, (PyBytes::new(py, &hit.path),))?;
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
