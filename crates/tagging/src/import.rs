//! The two passes of an import.
//!
//! The second reads the rows back from a temporary file. So memory stays fixed, the manifest may be a pipe, and what is
//! set is what was checked, even if the manifest is saved again meanwhile.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use shoal_format::{Ino, codec};
use shoal_node::Retag;

use crate::manifest::{Cells, Manifest};
use crate::{Error, Faults, Result};

/// A batch ends at either limit.
const BATCH_ROWS: usize = 1 << 15;
const BATCH_BYTES: u64 = 8 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Row {
    /// The line of the manifest on which it begins.
    pub number: u64,
    pub path: Vec<u8>,
    pub retag: Retag,
    /// The line that each of its tags comes from. They differ once rows are joined.
    pub(crate) lines: Vec<u64>,
}

impl Row {
    /// Spells its path in one way only, from the directory that each of `prefixes` stands for.
    fn respell(&mut self, prefixes: &[PathBuf]) -> Result<()> {
        let path = Path::new(OsStr::from_bytes(&self.path));
        let rest = prefixes.iter().find_map(|prefix| path.strip_prefix(prefix).ok()).unwrap_or(path);
        let names = rest.components().filter(|name| *name != Component::CurDir);
        let depth = names.clone().try_fold(0usize, |depth, name| match name {
            Component::Normal(_) => Some(depth + 1),
            _ => depth.checked_sub(1),
        });
        depth.ok_or_else(|| self.failed(crate::leads_out()))?;
        self.path = PathBuf::from_iter(names).into_os_string().into_vec();
        self.path.extend(self.path.is_empty().then_some(b'.'));
        Ok(())
    }

    /// One row for these, which lead to one file and are in the manifest's order. The latest value for each key wins.
    fn joined<'a>(rows: impl Iterator<Item = &'a Row> + Clone) -> Row {
        let mut all = Vec::from_iter(rows.clone().flat_map(|row| row.lines.iter().zip(&row.retag.set)));
        all.sort_by_key(|(line, _)| **line);
        let mut latest = BTreeMap::new();
        latest.extend(all.into_iter().map(|(line, tag)| (tag.key(), (*line, tag))));
        let (lines, set) = latest.into_values().map(|(line, tag)| (line, tag.clone())).unzip();
        let Row { number, path, .. } = rows.into_iter().next().expect("there is one at least");
        Row { number: *number, path: path.clone(), retag: Retag { set, remove: Vec::new() }, lines }
    }

    pub fn failed(&self, cause: io::Error) -> Error {
        Error::File { row: self.number, path: self.path.clone(), cause }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    /// The rows have no tags, so to apply them only shows whether their files can be tagged.
    Check,
    Tag,
}

pub struct Batch {
    pub pass: Pass,
    /// Sorted by path, with each path once.
    pub rows: Vec<Row>,
}

/// Gives the batches of both passes. The caller applies each in turn. It hands a failure of the first pass to
/// [`Import::refuse`], and stops at any other.
pub struct Import<R> {
    manifest: Manifest<R>,
    pass: Pass,
    faults: Faults,
    spool: File,
    /// The lengths of the batches in `spool` that are yet to be given again.
    spooled: std::collections::VecDeque<usize>,
}

impl<R: Read> Import<R> {
    pub fn open(source: R, cells: Cells) -> Result<Self> {
        let manifest = Manifest::open(source, cells)?;
        Ok(Self {
            manifest,
            pass: Pass::Check,
            faults: Faults::default(),
            spool: tempfile::tempfile().map_err(Error::Spool)?,
            spooled: [].into(),
        })
    }

    /// Notes that files of the last batch failed their check. The first pass goes on to find more faults, and then fails with all.
    pub fn refuse(&mut self, error: Error) {
        assert!(self.pass == Pass::Check);
        self.faults.add(error);
    }

    /// Reads and judges the whole manifest without looking at any file. Then gives its rows in batches, with their tags as
    /// they are to be stored. A path may be in several batches, of which the later wins.
    pub fn judge(mut self, prefixes: &[PathBuf]) -> Result<impl Iterator<Item = Result<Vec<Row>>> + use<R>> {
        while self.check_batch(prefixes)?.is_some() {}
        Ok(std::iter::from_fn(move || self.next_batch(&[]).map(|it| it.map(|batch| batch.rows)).transpose()))
    }

    /// A row's path may start with any of `prefixes`, to mean the directory.
    pub fn next_batch(&mut self, prefixes: &[PathBuf]) -> Result<Option<Batch>> {
        if let Some(rows) = self.check_batch(prefixes)? {
            return Ok(Some(Batch { pass: Pass::Check, rows }));
        }
        let Some(len) = self.spooled.pop_front() else { return Ok(None) };
        let mut encoded = vec![0; len];
        self.spool.read_exact(&mut encoded).map_err(Error::Spool)?;
        let mut rows: Vec<Row> =
            codec::decode(&encoded, "rows").map_err(|why| Error::Spool(io::Error::other(why)))?;
        rows.retain(|row| !row.retag.set.is_empty());
        rows.iter_mut().for_each(|row| self.manifest.settle(row));
        Ok(Some(Batch { pass: Pass::Tag, rows }))
    }

    /// `None` once the first pass is over, and has found no fault.
    fn check_batch(&mut self, prefixes: &[PathBuf]) -> Result<Option<Vec<Row>>> {
        if self.pass == Pass::Tag {
            return Ok(None);
        }
        let mut rows = self.read_batch(prefixes);
        if rows.is_empty() {
            std::mem::take(&mut self.faults).into_result()?;
            self.pass = Pass::Tag;
            return self.spool.rewind().map(|()| None).map_err(Error::Spool);
        }
        let encoded = codec::encode(&rows);
        self.spool.write_all(&encoded).map_err(Error::Spool)?;
        self.spooled.push_back(encoded.len());
        rows.iter_mut().for_each(|row| row.retag = Retag::default());
        Ok(Some(rows))
    }

    fn read_batch(&mut self, prefixes: &[PathBuf]) -> Vec<Row> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < BATCH_ROWS
            && bytes < BATCH_BYTES
            && let Some(mut row) = self.manifest.next_row(&mut self.faults)
        {
            if let Err(error) = row.respell(prefixes) {
                self.faults.add(error);
                continue;
            }
            row.lines = vec![row.number; row.retag.set.len()];
            bytes += codec::size(&row);
            rows.push(row);
        }
        rows.sort_by(|a, b| a.path.cmp(&b.path));
        rows.chunk_by(|a, b| a.path == b.path).map(|same| Row::joined(same.iter())).collect()
    }
}

/// What has become of a row that was offered in bulk.
#[derive(Clone, Copy)]
pub enum Offered {
    Done(Ino),
    /// With the file that its path leads to, if any.
    Skipped(Option<Ino>),
}

/// Rows are applied in bulk in no order, and several paths can lead to one file. This gives the number of files, and one
/// row for each that is left to do or had several, in the manifest's order.
pub fn left_to_do(rows: &[Row], offered: &[Offered]) -> (usize, Vec<Row>) {
    let file = |at: &usize| match offered[*at] {
        Offered::Done(ino) => Some(ino),
        Offered::Skipped(ino) => ino,
    };
    let mut order = Vec::from_iter(0..rows.len());
    order.sort_by_key(|at| (file(at), rows[*at].number));
    let (mut files, mut left) = (0, Vec::new());
    for same in order.chunk_by(|a, b| file(a).is_some() && file(a) == file(b)) {
        files += 1;
        if same.len() > 1 || matches!(offered[same[0]], Offered::Skipped(_)) {
            left.push(Row::joined(same.iter().map(|at| &rows[*at])));
        }
    }
    left.sort_by_key(|row| row.number);
    (files, left)
}
