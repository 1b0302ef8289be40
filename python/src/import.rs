//! Tags files from a manifest, through a mount or a node.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pyo3::prelude::*;
use shoal_format::Ino;
use shoal_format::tag::XATTR_PREFIX;
use shoal_node::{Aim, Tagger};
use shoal_tagging::{
    ABSENT_XATTR, Cells, Error, Faults, Import, Mount, Offered, PARTLY_DONE, Pass, Row, left_to_do,
};

use crate::errors::{io_error, value_error};
use crate::joined::{Joined, follow};
use crate::library::Library;
use crate::wait::in_background;

#[derive(FromPyObject)]
pub enum Volume<'py> {
    Node(Bound<'py, Library>),
    Mount(PathBuf),
}

/// Says how many files it tagged. It doesn't sync.
#[pyfunction]
pub fn import_tags(
    py: Python,
    volume: Volume,
    manifest: PathBuf,
    decimal: Option<&str>,
    verbatim: bool,
) -> PyResult<usize> {
    let cells = cells(decimal, verbatim)?;
    let source = open_manifest(py, &manifest)?;
    let import = py.detach(|| Import::open(source, cells)).map_err(|error| raise(error, Pass::Check))?;
    match volume {
        Volume::Mount(dir) => {
            let mount = py.detach(|| Mount::open(&dir))?;
            run(py, import, &mount.prefixes, |rows| Ok(py.detach(|| mount.apply(&rows))))
        }
        Volume::Node(library) => run(py, import, &["/".into()], |rows| {
            let joined = library.get().joined()?;
            in_background(py, joined.node.env(), Default::default(), apply(joined.clone(), rows))
        }),
    }
}

pub fn cells(decimal: Option<&str>, verbatim: bool) -> PyResult<Cells> {
    Ok(match (decimal, verbatim) {
        (None, false) => Cells::BySeparator,
        (None, true) => Cells::Verbatim,
        (Some("comma"), false) => Cells::DecimalComma,
        (Some("point"), false) => Cells::DecimalPoint,
        _ => return Err(value_error("`decimal` is 'comma' or 'point', and doesn't go with `verbatim`")),
    })
}

pub fn open_manifest(py: Python, path: &Path) -> io::Result<File> {
    py.detach(|| File::open(path)).map_err(shoal_files::about(path))
}

fn run(
    py: Python,
    mut import: Import<File>,
    prefixes: &[PathBuf],
    apply: impl Fn(Vec<Row>) -> PyResult<Result<usize, Error>>,
) -> PyResult<usize> {
    let mut tagged = 0;
    while let Some(batch) =
        py.detach(|| import.next_batch(prefixes)).map_err(|error| raise(error, Pass::Check))?
    {
        py.check_signals()?;
        match (apply(batch.rows)?, batch.pass) {
            (Ok(_), Pass::Check) => {}
            (Err(error), Pass::Check) => import.refuse(error),
            (files, Pass::Tag) => tagged += files.map_err(|error| raise(error, Pass::Tag))?,
        }
    }
    Ok(tagged)
}

/// What the node skips in bulk, such as a directory, is then tagged by itself.
async fn apply(joined: Arc<Joined>, rows: Vec<Row>) -> Result<usize, Error> {
    let (retags, paths): (Vec<_>, Vec<_>) = rows.iter().map(|row| (&row.retag, &row.path[..])).unzip();
    let outcomes =
        joined.node.retag_each_path(Ino::ROOT, &paths, &retags, &Tagger::ROOT).await.unwrap_or_default();
    let mut offered = Vec::new();
    for (at, row) in rows.iter().enumerate() {
        offered.push(match outcomes.get(at) {
            Some(Ok(ino)) => Offered::Done(*ino),
            _ => Offered::Skipped(joined.taggable(&row.path, Aim::Write).await.ok()),
        });
    }
    let (files, rest) = left_to_do(&rows, &offered);
    let mut faults = Faults::default();
    for row in rest {
        let xattrs = row.retag.set.iter().map(|tag| ([XATTR_PREFIX, tag.key()].concat(), Some(tag.value())));
        let xattrs =
            Vec::from_iter(xattrs.chain(row.retag.set.is_empty().then(|| (ABSENT_XATTR.into(), None))));
        let outcome =
            follow(|| joined.taggable(&row.path, Aim::Write), |ino| joined.change(ino, &xattrs)).await;
        outcome.unwrap_or_else(|error| faults.add(row.failed(io_error(error))));
        if faults.is_full() {
            break;
        }
    }
    faults.into_result().map(|()| files)
}

pub fn raise(error: Error, pass: Pass) -> PyErr {
    let message = if pass == Pass::Tag { format!("{PARTLY_DONE}: {error}") } else { error.to_string() };
    match &error.each()[0] {
        Error::NoHeader | Error::Row { .. } | Error::Several(_) | Error::More => value_error(message),
        Error::File { cause, .. } | Error::Spool(cause) | Error::Read(cause) => {
            io::Error::new(cause.kind(), message).into()
        }
    }
}
