//! How much a directory holds, through a mount or a node.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use shoal_format::Ino;
use shoal_node::Caller;

use crate::search::Index;
use crate::snapshots::ask;

/// Each owner's files, directories and bytes. A mount's index is of the directory, and a node needs its number.
#[pyfunction]
pub fn du(index: &Bound<Index>, dir: u64) -> PyResult<BTreeMap<u32, (i64, i64, i128)>> {
    let by_user = ask(index, shoal_fuse::du, async move |node| node.du(Ino(dir), Caller::ROOT).await)?;
    Ok(by_user.into_iter().map(|(uid, it)| (uid, (it.files, it.directories, it.bytes))).collect())
}
