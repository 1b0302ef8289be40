//! Finds out from the volume alone what a fill has made.
//!
//! That works only while the fill has no gaps. So before the main job changes any of its files, it marks the fill.

use std::io::ErrorKind;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::client::Client;
use crate::ingest::workload::{FileId, Job, Workload};

/// The threads that find out how far the fill's writers have got.
const SURVEYORS: usize = 16;
/// What `bench retag` leaves in the mark.
const ONLY_RETAGGED: &[u8] = b"retagged";

/// What is known to be on the volume.
#[derive(Clone, Serialize, Deserialize)]
pub struct Filled {
    pub job: Job,
    /// Files, by writer.
    pub saved: Vec<u64>,
}

impl Filled {
    /// `None` if the volume has no file of such a fill.
    pub fn find(client: &impl Client, run: &str) -> Result<Option<Self>> {
        refuse_if_changed(client, run)?;
        Self::survey(client, run)
    }

    /// The same, and marks the fill. Retags leave no gaps, so it may have had some before.
    pub fn find_to_retag(client: &impl Client, run: &str) -> Result<Option<Self>> {
        if read(client, &mark_path(run))?.is_some_and(|mark| mark == ONLY_RETAGGED) {
            return Self::survey(client, run);
        }
        let filled = Self::find(client, run)?;
        filled.iter().try_for_each(|_| mark(client, run, ONLY_RETAGGED))?;
        Ok(filled)
    }

    fn survey(client: &impl Client, run: &str) -> Result<Option<Self>> {
        let Some(nodes) = read(client, &super::plan_path(run))? else { return Ok(None) };
        let job =
            Job::new(run.into(), super::SEED, 0, String::from_utf8(nodes)?.parse()?, None, super::shape())?;
        let (workload, writers) = (Workload::new(job.clone()), job.local_writers());
        let top = client.open_dir(client.root(), job.top_directory().as_bytes())?;
        let find =
            |some: &[u32]| some.iter().map(|writer| written(client, &workload, &top, *writer)).collect();
        let saved: Vec<Vec<u64>> = std::thread::scope(|scope| {
            let shares = writers.chunks(writers.len().div_ceil(SURVEYORS));
            let threads: Vec<_> = shares.map(|share| scope.spawn(|| find(share))).collect();
            threads.into_iter().map(|thread| thread.join().expect("it panicked")).collect::<Result<_>>()
        })?;
        let saved = saved.concat();
        Ok(saved.iter().any(|files| *files > 0).then_some(Self { job, saved }))
    }
}

fn mark_path(run: &str) -> String {
    format!("run-{run}.changed")
}

pub fn mark_changed(client: &impl Client, run: &str) -> Result<()> {
    mark(client, run, b"")
}

fn mark(client: &impl Client, run: &str, contents: &[u8]) -> Result<()> {
    client.create(client.root(), mark_path(run).as_bytes(), contents, std::iter::empty())?;
    Ok(client.sync()?)
}

pub fn is_changed(client: &impl Client, run: &str) -> Result<bool> {
    Ok(read(client, &mark_path(run))?.is_some())
}

pub fn refuse_if_changed(client: &impl Client, run: &str) -> Result<()> {
    ensure!(
        !is_changed(client, run)?,
        "`bench retag` or `bench ingest --change-earlier` has changed the fill named {run}; make another, with its own --run"
    );
    Ok(())
}

fn read(client: &impl Client, path: &str) -> Result<Option<Vec<u8>>> {
    match client.read(client.root(), path.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?.0)),
    }
}

/// How many files a writer has on the volume.
pub fn written<C: Client>(client: &C, workload: &Workload, top: &C::Dir, writer: u32) -> Result<u64> {
    let has = |files: u64| match client.read(top, &workload.path(FileId::new(writer, files - 1))) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    };
    let (mut files, mut step) = (0, 1);
    while has(files + step)? {
        (files, step) = (files + step, step * 2);
    }
    while step > 1 {
        step /= 2;
        files += if has(files + step)? { step } else { 0 };
    }
    Ok(files)
}
