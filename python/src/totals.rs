//! How much a directory holds, and quotas, through a mount or a node.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use shoal_format::Ino;
use shoal_node::{Caller, LimitChange, Limits, ListedQuota, Subject};

use crate::search::Index;
use crate::snapshots::ask;

/// Each owner's files, directories and bytes.
type ByUser = BTreeMap<u32, (i64, i64, i128)>;

/// With the number of directories that the caller may not enter. A mount's index is of the directory, and a node needs its number.
#[pyfunction]
pub fn du(index: &Bound<Index>, dir: u64) -> PyResult<(ByUser, u64)> {
    let (by_user, shut) =
        ask(index, shoal_fuse::du, async move |node| node.du_and_shut(Ino(dir), Caller::ROOT).await)?;
    Ok((by_user.into_iter().map(|(uid, it)| (uid, (it.files, it.directories, it.bytes))).collect(), shut))
}

/// A user's, or with none that of a directory, which is named as for [`du`]. Each limit comes with whether it changes.
#[pyfunction]
pub fn change_quota(
    index: &Bound<Index>,
    dir: u64,
    user: Option<u32>,
    limits: [(bool, Option<u64>); 2],
) -> PyResult<()> {
    let [files, bytes] = limits.map(|(changes, limit)| changes.then_some(limit));
    let (subject, change) =
        (user.map_or(Subject::Tree(Ino(dir)), Subject::User), LimitChange { files, bytes });
    ask(
        index,
        move |dir| shoal_fuse::change_quota(dir, user, change),
        async move |node| node.change_quota(subject, change).await,
    )
}

/// Its user or path, its files and bytes, and its limits on those.
type Fields = (Option<u32>, Vec<u8>, i64, i128, Option<u64>, Option<u64>);

#[pyfunction]
pub fn quotas(index: &Bound<Index>) -> PyResult<Vec<Fields>> {
    let all = ask(index, shoal_fuse::quotas, async |node| node.quotas(Ino::ROOT, Caller::ROOT).await)?;
    let fields = |ListedQuota { subject, path, limits: Limits { files, bytes }, used }| {
        let user = if let Subject::User(uid) = subject { Some(uid) } else { None };
        (user, path, used.files, used.bytes, files, bytes)
    };
    Ok(all.into_iter().map(fields).collect())
}
