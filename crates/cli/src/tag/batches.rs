//! Takes files' names in batches, and visits each batch with many threads.
//!
//! A file that the node hasn't seen lately costs a round trip to the leader, so one at a time is slow. Each thread
//! takes files that were named in a row. A search names neighbours in a row, and the node locks those together.
//!
//! A batch is whatever has arrived, so a slow pipe's files don't wait for those that come later.

use std::ffi::OsString;
use std::io::{self, BufRead, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{iter, thread};

use anyhow::{Context, Result};
use shoal_tagging::{CALL_THREADS, in_parts};

use crate::Exit;

/// Gives each thread a group of inode numbers.
const BATCH: usize = CALL_THREADS * shoal_format::limits::INODE_GROUP as usize;
/// Far beyond any path that a search gives.
const LONGEST_NAME: usize = 16 << 20;

pub type Batches = Box<dyn Iterator<Item = Result<Vec<PathBuf>>>>;

pub fn of(files: Vec<PathBuf>) -> Batches {
    let mut files = files.into_iter().peekable();
    Box::new(iter::from_fn(move || files.peek().is_some().then(|| Ok(files.by_ref().take(BATCH).collect()))))
}

/// A name that can't be read gives an error, after those before it. Empty names are left out.
pub fn from_stdin(separator: u8) -> Result<Batches> {
    let (sender, names) = mpsc::sync_channel(BATCH);
    let read = move || {
        let mut input = io::stdin().lock();
        let names = iter::from_fn(|| (&mut input).take(LONGEST_NAME as u64 + 1).split(separator).next());
        let names = names.filter(|name| !name.as_ref().is_ok_and(Vec::is_empty));
        names.map(path_of).try_for_each(|name| sender.send(name))
    };
    thread::Builder::new().spawn(read).context("can't start a thread")?;
    let mut failure = None;
    Ok(Box::new(iter::from_fn(move || {
        if let Some(error) = failure.take() {
            return Some(Err(error));
        }
        let arrived = iter::once(names.recv().ok()?).chain(names.try_iter()).take(BATCH);
        Some(Ok(arrived.map_while(|name| name.map_err(|error| failure = Some(error)).ok()).collect()))
    })))
}

fn path_of(name: io::Result<Vec<u8>>) -> Result<PathBuf> {
    let name = name.context("can't read standard input")?;
    if name.contains(&0) {
        return Err(Exit::with(Exit::USAGE, "the names on standard input end with NUL; give -0"));
    } else if name.len() > LONGEST_NAME {
        return Err(Exit::with(Exit::USAGE, "a name on standard input has no end; give one on each line"));
    }
    Ok(OsString::from_vec(name).into())
}

/// What each visit gave, in the order of `files`.
pub fn visit_all<F: AsRef<Path> + Sync, T: Send>(
    files: &[F],
    visit: &(impl Fn(&Path) -> T + Sync),
) -> Vec<T> {
    in_parts(files, CALL_THREADS, &|files| files.iter().map(|file| visit(file.as_ref())).collect())
}
