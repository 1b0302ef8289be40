//! Cold data in S3.

use pyo3::prelude::*;
use shoal_format::Ino;
use shoal_node::Caller;

use crate::search::Index;
use crate::snapshots::ask;

/// Files, bytes, and each inode that was left, with the reason.
type Moved = (u64, u64, Vec<(u64, String)>);

/// Releases these inodes, or else stages them.
#[pyfunction]
pub fn move_data(index: &Bound<Index>, inodes: Vec<u64>, releases: bool) -> PyResult<Moved> {
    let inos = Vec::from_iter(inodes.into_iter().map(Ino));
    let (same, mover) = (inos.clone(), if releases { shoal_fuse::release } else { shoal_fuse::stage });
    let moved = ask(
        index,
        move |mount| mover(mount, &same),
        async move |node| {
            if releases { node.release(&inos).await } else { node.stage(&inos, &Caller::ROOT).await }
        },
    )?;
    Ok((moved.files, moved.bytes, moved.left.into_iter().map(|(ino, why)| (ino.0, why)).collect()))
}
