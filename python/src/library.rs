//! A node inside the Python process.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::future::Shared;
use pyo3::exceptions::{PyRuntimeError, PyTimeoutError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyDict, PyIterator, PyString};
use shoal_cluster::{Config, state_dir};
use shoal_env::{Lane, Task, Threads};
use shoal_format::Ino;
use shoal_node::{Aim, Error, FileType, Owner, Result};

use crate::conveyor::Conveyor;
use crate::errors::{os_error, value_error};
use crate::fork::{self, Unforked};
use crate::joined::{Joined, Open, follow, split};
use crate::last_sync;
use crate::search::{Index, Way};
use crate::text::{decode, relative, xattrs};
use crate::wait::{Deadline, finish, in_background};

/// The most that one transaction writes.
pub const PIECE: usize = 1 << 20;
/// Between attempts to reach a store.
const RETRY_TIME: std::time::Duration = std::time::Duration::from_millis(100);

#[pyclass(frozen, module = "shoal._native")]
pub struct Library {
    life: Unforked<Mutex<Life>>,
}

#[derive(Clone)]
enum Life {
    Open(Arc<Joined>),
    /// It goes on though whoever began it has been interrupted.
    Leaving(Shared<Task<Result<()>>>, Arc<Joined>),
    Closed(Result<()>),
}

/// The generation of each node that is open in this process, or was when it was forked.
static OPEN: Mutex<Vec<u64>> = Mutex::new(Vec::new());

impl Drop for Library {
    fn drop(&mut self) {
        self.end(Ok(()));
    }
}

impl Library {
    fn of(joined: Joined) -> Self {
        OPEN.lock().unwrap().push(fork::generation());
        Self { life: Unforked::new(Mutex::new(Life::Open(Arc::new(joined)))) }
    }

    pub fn joined(&self) -> PyResult<Arc<Joined>> {
        match &*self.life.get()?.lock().unwrap() {
            Life::Open(joined) => Ok(joined.clone()),
            _ => Err(value_error("the volume is closed")),
        }
    }

    /// Gives what follows from that. `None` in the child of a fork.
    fn begin_leaving(&self) -> Option<Life> {
        let life = &mut *self.life.get().ok()?.lock().unwrap();
        if let Life::Open(joined) = life.clone() {
            let own = joined.clone();
            let leaving = joined.node.env().start(Lane::Bulk, async move { own.leave().await });
            *life = Life::Leaving(leaving.shared(), joined);
        }
        Some(life.clone())
    }

    fn end(&self, outcome: Result<()>) {
        let Ok(life) = self.life.get() else { return };
        let last = std::mem::replace(&mut *life.lock().unwrap(), Life::Closed(outcome));
        if !matches!(last, Life::Closed(_)) {
            OPEN.lock().unwrap().pop();
        }
    }

    fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        path: &Bound<PyString>,
        call: impl FnOnce(Arc<Joined>, Vec<u8>) -> F,
    ) -> PyResult<T> {
        let (joined, bytes) = (self.joined()?, relative(path)?);
        finish(path.py(), joined.node.env(), call(joined.clone(), bytes.clone()))?
            .map_err(|error| os_error(error, Some(&bytes)))
    }
}

#[pymethods]
impl Library {
    #[new]
    fn join(
        py: Python,
        config: PathBuf,
        name: String,
        ids: (u32, u32, u16),
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        // Its threads may have held a mutex that all nodes of a process share.
        if OPEN.lock().unwrap().iter().any(|generation| *generation != fork::generation()) {
            return Err(PyRuntimeError::new_err(
                "this process was forked while a Node was open, so it can't have one; close that first, \
                 or use multiprocessing's start method 'spawn' or 'forkserver'",
            ));
        }
        let connected = py.detach(|| {
            let config = Config::load(&config)?;
            config.connect(Threads::NODE).map(|connected| (connected, config))
        });
        let ((env, devices), config) = connected.map_err(|error| {
            let kind = error.downcast_ref().map_or(io::ErrorKind::InvalidData, io::Error::kind);
            io::Error::new(kind, format!("{error:#}"))
        })?;
        // Not even its first poll may be ours: children of one parent would draw the same random numbers
        // on this thread, and so pass for one another at the stores.
        let (theirs, refusal) = (env.clone(), Arc::new(Mutex::new(None)));
        let (state_dir, last_refusal) =
            (std::env::var_os("SHOAL_STATE_DIR").map(PathBuf::from), refusal.clone());
        let joining = async move {
            loop {
                match state_dir::node::join(&theirs, &devices, &name, &config, state_dir.clone()).await {
                    Err(error) if error.is_unreachable() => {
                        *refusal.lock().unwrap() = Some((error, theirs.now()))
                    }
                    outcome => return outcome,
                }
                theirs.sleep(RETRY_TIME).await;
            }
        };
        let limit = (Deadline::after(timeout), "no leader answers; check that a `shoal server` is running");
        let joined = in_background(py, &env, limit, joining).or_else(|ended| {
            match last_refusal.lock().unwrap().take() {
                // An attempt that has lasted longer has got past the stores.
                Some((error, at))
                    if ended.is_instance_of::<PyTimeoutError>(py) && env.now() - at < 20 * RETRY_TIME =>
                {
                    Ok(Err(error))
                }
                _ => Err(ended),
            }
        });
        let (node, noting) = joined?.map_err(|error| os_error(error, None))?;
        let library =
            Self::of(Joined { node, noting, owner: Owner { uid: ids.0, gid: ids.1 }, umask: ids.2 });
        last_sync::owe(library.joined()?);
        Ok(library)
    }

    /// For contents of at most a [`PIECE`].
    fn create(&self, path: &Bound<PyString>, contents: PyBackedBytes, tags: &Bound<PyAny>) -> PyResult<()> {
        let xattrs = xattrs(tags)?;
        self.call(path, async move |joined, path| joined.create(&path, &contents, &xattrs).await)
    }

    /// For many such files.
    fn conveyor(&self, skip_existing: bool) -> PyResult<Conveyor> {
        Conveyor::start(self.joined()?, skip_existing)
    }

    /// The file has no name until it is whole, and vanishes if it never is.
    fn create_in_pieces(
        &self,
        path: &Bound<PyString>,
        pieces: Bound<PyIterator>,
        tags: &Bound<PyAny>,
    ) -> PyResult<()> {
        let xattrs = xattrs(tags)?;
        let file = self.call(path, async move |joined, path| {
            let create = |dir| joined.clone().create_unnamed(dir, &xattrs);
            follow(|| joined.make_directories(split(&path).0), create).await.map(Unforked::new)
        })?;
        let ino = file.get()?.1;
        for piece in pieces {
            let piece: PyBackedBytes = piece?.extract()?;
            self.call(path, async move |joined, _| joined.node.append(ino, &piece).await)?;
            path.py().detach(|| ());
            path.py().check_signals()?;
        }
        // The path is followed again, since its directory may have been moved or replaced meanwhile.
        self.call(path, async move |joined, path| {
            let (dirs, name) = split(&path);
            follow(|| joined.make_directories(dirs), |dir| joined.node.link(ino, dir, name)).await.map(drop)
        })
    }

    fn read<'py>(&self, path: &Bound<'py, PyString>) -> PyResult<Bound<'py, PyBytes>> {
        let contents = self.call(path, async |joined, path| {
            let node = &joined.node;
            let find = || async { Ok(node.resolve(&path).await?.ino) };
            let ino = follow(find, |ino| async move { node.open(ino).await.map(|_| ino) }).await?;
            let (_open, mut contents) = (Open(joined.clone(), ino), Vec::new());
            loop {
                let piece = joined.node.read(ino, contents.len() as u64, PIECE).await?;
                contents.extend_from_slice(&piece);
                if piece.len() < PIECE {
                    return Ok(contents);
                }
            }
        })?;
        Ok(PyBytes::new(path.py(), &contents))
    }

    fn exists(&self, path: &Bound<PyString>) -> PyResult<bool> {
        self.call(path, async |joined, path| match joined.node.resolve(&path).await {
            Err(Error::NotFound | Error::NotDir) => Ok(false),
            found => found.map(|_| true),
        })
    }

    fn remove(&self, path: &Bound<PyString>) -> PyResult<()> {
        self.call(path, async |joined, path| {
            let (node, (_, name)) = (&joined.node, split(&path));
            follow(|| node.walk(Ino::ROOT, &path, Aim::Remove), |dir| node.unlink(dir, name)).await
        })
    }

    fn tags<'py>(&self, path: &Bound<'py, PyString>) -> PyResult<Bound<'py, PyDict>> {
        let found = self.call(path, async |joined, path| {
            follow(|| joined.taggable(&path, Aim::Read), |ino| joined.tags(ino)).await
        })?;
        let (py, tags) = (path.py(), PyDict::new(path.py()));
        found.iter().try_for_each(|(key, value)| tags.set_item(decode(py, key)?, decode(py, value)?))?;
        Ok(tags)
    }

    /// A value of `None` removes the attribute, if it is there.
    fn change(&self, path: &Bound<PyString>, xattrs: Vec<(Vec<u8>, Option<Vec<u8>>)>) -> PyResult<()> {
        self.call(path, async move |joined, path| {
            follow(|| joined.taggable(&path, Aim::Write), |ino| joined.change(ino, &xattrs)).await
        })
    }

    /// A directory's inode number.
    fn directory(&self, path: &Bound<PyString>) -> PyResult<u64> {
        self.call(path, async |joined, path| {
            let found = joined.node.resolve(&path).await?;
            (found.file_type == FileType::Directory).then_some(found.ino.0).ok_or(Error::NotDir)
        })
    }

    fn index(&self) -> PyResult<Index> {
        Ok(Index(Way::Node(self.joined()?.node.clone())))
    }

    fn open_snapshot(&self, py: Python, name: String) -> PyResult<Self> {
        let Joined { ref node, owner, umask, .. } = *self.joined()?;
        let live = node.clone();
        let opening = async move { live.open_snapshot(live.find_snapshot(&name).await?).await };
        let node = finish(py, node.env(), opening)?.map_err(|error| os_error(error, None))?;
        Ok(Self::of(Joined { node, noting: None, owner, umask }))
    }

    fn sync(&self, py: Python) -> PyResult<()> {
        let node = self.joined()?.node.clone();
        finish(py, &node.env().clone(), async move { node.sync().await })?
            .map_err(|error| os_error(error, None))
    }

    /// Syncs and leaves. A second call has the first one's outcome, and waits for that if need be. Does nothing in the child of a fork.
    /// The call with a `timeout` is nobody's, so it repeats no error.
    fn close(&self, py: Python, timeout: Option<f64>) -> PyResult<()> {
        let limit = (Deadline::after(timeout), last_sync::UNANSWERED);
        let outcome = match self.begin_leaving() {
            Some(Life::Leaving(leaving, joined)) => {
                let waited = in_background(py, joined.node.env(), limit, leaving);
                if waited.is_ok() || timeout.is_some() {
                    last_sync::settle(&joined);
                }
                let outcome = waited?;
                self.end(outcome.clone());
                outcome
            }
            Some(Life::Closed(outcome)) if timeout.is_none() => outcome,
            _ => Ok(()),
        };
        outcome.map_err(|error| os_error(error, None))
    }
}
