//! Making, listing and deleting snapshots, through a mount or a node.

use std::io;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::time::SystemTime;

use pyo3::prelude::*;
use shoal_node::Node;

use crate::errors::{io_error, value_error};
use crate::search::{Index, Way, path_to};
use crate::wait::{finish, receive};

/// A mount's `ioctl` can't be interrupted, so it gets a thread of its own.
pub fn ask<T: Send + 'static, F: Future<Output = shoal_node::Result<T>> + Send + 'static>(
    index: &Bound<Index>,
    of_mount: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    of_node: impl FnOnce(Node) -> F,
) -> PyResult<T> {
    let py = index.py();
    let outcome = match index.get().0.clone() {
        Way::Node(node) => finish(py, &node.env().clone(), of_node(node))?.map_err(io_error),
        Way::Mount(root) => {
            let (sender, mut receiver) = sync_channel(1);
            std::thread::Builder::new().spawn(move || _ = sender.send(of_mount(&path_to(&root))))?;
            loop {
                match receive(py, &mut receiver) {
                    Some(outcome) => break outcome,
                    None => py.check_signals()?,
                }
            }
        }
    };
    outcome.map_err(|error| {
        if error.kind() == io::ErrorKind::InvalidInput { value_error(error) } else { error.into() }
    })
}

#[pyfunction]
pub fn create_snapshot(index: &Bound<Index>, name: String) -> PyResult<()> {
    let same = name.clone();
    ask(
        index,
        move |mount| shoal_fuse::create_snapshot(mount, &same),
        async move |node| node.create_snapshot(&name).await,
    )
}

#[pyfunction]
pub fn delete_snapshot(index: &Bound<Index>, name: String) -> PyResult<()> {
    let same = name.clone();
    ask(
        index,
        move |mount| shoal_fuse::delete_snapshot(mount, &same),
        async move |node| node.delete_snapshot(&name).await,
    )
}

/// Each one's name, time and held bytes.
#[pyfunction]
pub fn snapshots(index: &Bound<Index>) -> PyResult<Vec<(String, SystemTime, u64)>> {
    let all = ask(index, shoal_fuse::snapshots, async |node| node.snapshots().await)?;
    Ok(all.into_iter().map(|it| (it.name, it.created.into(), it.held_bytes)).collect())
}
