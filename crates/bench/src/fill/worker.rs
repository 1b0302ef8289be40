//! The process that does one node's part of a fill.
//!
//! A node's commits are atomic and in order, and a library node makes a file in one operation. So whatever
//! stopped an earlier fill, each writer's files are whole and have no gap, and bisection finds their end.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::survey::{refuse_if_changed, written};
use crate::client::{Client, Library};
use crate::crew::{hear, say, start_own_session};
use crate::ingest::pen::{Pen, Places};
use crate::ingest::workload::{FileId, Job, Workload};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub job: Job,
    pub node: u32,
    pub config: PathBuf,
    /// Of all writers together.
    pub files: u64,
    pub window: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// Each of its writers, and how many durable files that has. The first is what it found.
    Saved(Vec<(u32, u64)>),
    Done,
    Failed(String),
}

/// How many of `files` are a writer's.
pub fn share(job: &Job, files: u64, writer: u32) -> u64 {
    files.saturating_sub(writer.into()).div_ceil(job.writers().into())
}

pub fn run() -> Result<()> {
    start_own_session()?;
    or_fail(work(hear()?));
    // To exit before being dismissed would look like a crash.
    drop(hear::<()>());
    Ok(())
}

/// An error on any thread is reported and ends the worker.
fn or_fail(outcome: Result<()>) {
    if let Err(error) = outcome {
        drop(say(&Event::Failed(format!("{error:#}"))));
        std::process::exit(1);
    }
}

fn work(Orders { job, node, config, files, window }: Orders) -> Result<()> {
    let (client, workload) = (Library::join(&config, &format!("fill-{node}"))?, Workload::new(job.clone()));
    refuse_if_changed(&client, &job.run)?;
    check_plan(&client, &job, node)?;
    let places = Places::open(&workload, &client, node)?;
    let found = |writer| Ok((writer, written(&client, &workload, &places.top, writer)?.into()));
    let writers: Vec<(u32, AtomicU64)> = job.writers_of(node).map(found).collect::<Result<_>>()?;
    let save = || {
        let covered = writers.iter().map(|(writer, done)| (*writer, done.load(Relaxed))).collect();
        client.sync().context("can't sync")?;
        say(&Event::Saved(covered))
    };
    save()?;

    hear::<()>()?;
    let began = Instant::now();
    let write = |(writer, done): &(u32, AtomicU64)| {
        let mut pen = Pen::new(&workload, &client, &places).resuming();
        let serials = done.load(Relaxed)..share(&job, files, *writer);
        for serial in serials.take_while(|_| began.elapsed() < window) {
            pen.write(FileId::new(*writer, serial))?;
            done.store(serial + 1, Relaxed);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = writers.iter().map(|writer| scope.spawn(|| or_fail(write(writer)))).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            thread::sleep(SYNC_INTERVAL);
            or_fail(save());
        }
    });
    save()?;
    client.leave().context("can't leave the cluster")?;
    say(&Event::Done)
}

/// A file's station depends on how many writers there are, so that is kept in a file beside the fill.
fn check_plan(client: &Library, job: &Job, node: u32) -> Result<()> {
    let (path, plan) = (super::plan_path(&job.run), job.nodes.to_string());
    loop {
        match client.read(client.root(), path.as_bytes()) {
            Err(error) if error.kind() == ErrorKind::NotFound && node == 0 => {
                client.create(client.root(), path.as_bytes(), plan.as_bytes(), std::iter::empty())?
            }
            Err(error) if error.kind() == ErrorKind::NotFound => thread::sleep(SYNC_INTERVAL),
            found => {
                let found = String::from_utf8(found?.0)?;
                ensure!(
                    found == plan,
                    "this fill was begun by {found} nodes; resume it with as many, or give another --run"
                );
                return Ok(());
            }
        }
    }
}
