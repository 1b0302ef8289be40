//! One more node, which caches nothing and writes nothing, and times two things in turn: the `stat` of
//! any synced file by its whole path, and a request to the server.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_cluster::Config;
use shoal_format::Settings;
use shoal_node::{Error, Node};

use super::board::{Board, Stage};
use super::workload::{FileId, Job, Workload};
use crate::client::join;

const PAUSE: Duration = Duration::from_millis(20);

pub struct Timing {
    pub stat: Duration,
    pub request: Duration,
}

pub struct Gauge {
    /// `None` while there is no file yet.
    pub timings: Receiver<Option<Timing>>,
    thread: JoinHandle<Result<()>>,
}

impl Gauge {
    pub fn start(config: &Path, job: Job, board: Arc<Board>) -> Result<Self> {
        let config = Config::load(config)?;
        let settings = Settings { item_cache_bytes: 0, node_cache_bytes: 0, max_locks: 1, ..config.settings };
        let node = join(&Config { settings, ..config }, "gauge")?;
        let (sender, timings) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut rng, writers) = (SmallRng::seed_from_u64(job.seed), job.writers());
            let workload = Workload::new(job);
            loop {
                thread::sleep(PAUSE);
                let writer = rng.random_range(0..writers);
                let synced = board.progress(writer, Stage::Synced).files;
                let file = (synced > 0).then(|| FileId::new(writer, rng.random_range(0..synced)));
                let timing = file.map(|file| block_on(measure(&node, &workload, file))).transpose()?;
                if sender.send(timing).is_err() {
                    return Ok(block_on(node.leave())?);
                }
            }
        });
        Ok(Self { timings, thread })
    }

    pub fn finish(self) -> Result<()> {
        drop(self.timings);
        self.thread.join().expect("the gauge panicked").context("in the gauge")
    }
}

async fn measure(node: &Node, workload: &Workload, file: FileId) -> Result<Timing> {
    let (path, mut contents) = (workload.name(file), Vec::new());
    workload.contents(file, &mut contents);
    let began = Instant::now();
    match node.resolve(path.as_bytes()).await {
        Err(Error::NotFound | Error::Stale) if workload.job.shape.change_percent > 0 => {}
        found => ensure!(found?.size == contents.len() as u64, "{path} has the wrong size"),
    }
    let stat = began.elapsed();
    node.usage().await?;
    Ok(Timing { stat, request: began.elapsed() - stat })
}
