//! One node of [`super`], in a process of its own.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::executor::block_on;
use serde::{Deserialize, Serialize};
use shoal_format::{Ino, Tag};
use shoal_node::{Error, Retag, Tagger};

use super::Way;
use crate::client::{Client, Library};
use crate::crew::{hear, say, start_own_session};
use crate::draw::mix;
use crate::fill::survey::Filled;
use crate::ingest::workload::{FileId, Workload};

const BATCH: u64 = 2048;
const THREADS: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub filled: Filled,
    pub config: PathBuf,
    pub way: Way,
    pub tag: Tag,
    /// The fill's files have lower numbers.
    pub inodes: u64,
    pub nodes: u64,
    pub seed: u64,
    pub window: Duration,
}

/// A worker says this three times: when it is ready, with its count when it has synced, and when it has left.
pub(super) type Word = Result<u64, String>;

pub fn run() -> Result<()> {
    start_own_session()?;
    say(&work(&hear()?).map(|()| 0u64).map_err(|error| format!("{error:#}")))?;
    // To exit before being dismissed would look like a crash.
    drop(hear::<()>());
    Ok(())
}

/// The `turn`th of the numbers below `count`, in an order that looks random. It is a Feistel network, walked until it
/// gives a number that is small enough.
fn shuffled(mut turn: u64, count: u64, seed: u64) -> u64 {
    let bits = count.ilog2() / 2 + 1;
    let mask = (1 << bits) - 1;
    let round = |(high, low): (u64, u64), round: u64| (low, high ^ mix(seed ^ round << 56 ^ low) & mask);
    loop {
        let (high, low) = (0..4).fold((turn >> bits, turn & mask), round);
        turn = high << bits | low;
        if turn < count {
            return turn;
        }
    }
}

fn work(Orders { filled, config, way, tag, inodes, nodes, seed, window }: &Orders) -> Result<()> {
    let (client, workload) = (Library::join(config, "retag")?, Workload::new(filled.job.clone()));
    let top = client.open_dir(client.root(), filled.job.top_directory().as_bytes())?;
    let (node, retag) = (client.node(), Retag { set: vec![tag.clone()], remove: Vec::new() });
    say(&Word::Ok(0))?;
    let (first, end, turns) = (hear::<u64>()?, Instant::now() + *window, AtomicU64::new(0));

    let writers = filled.saved.len() as u64;
    let count =
        if *way == Way::Numbers { *inodes } else { writers * filled.saved.iter().max().unwrap_or(&0) };
    let pick = |most: u64| {
        let from = turns.fetch_add(most, Ordering::Relaxed);
        let turns = (from..from + most).map(|turn| first + turn * nodes).filter(|turn| *turn < count);
        let picked = Vec::from_iter(turns.map(|turn| shuffled(turn, count, *seed)));
        (Instant::now() < end && !picked.is_empty()).then_some(picked)
    };
    let paths_of = |picked: Vec<u64>| {
        let files = picked.into_iter().map(|at| FileId::new((at % writers) as u32, at / writers));
        let saved = files.filter(|file| file.serial() < filled.saved[file.writer() as usize]);
        Vec::from_iter(saved.map(|file| workload.path(file)))
    };
    let retag_some = |picked: Vec<u64>| -> Result<usize> {
        Ok(match way {
            Way::Numbers => {
                let files = Vec::from_iter(picked.into_iter().map(Ino));
                let mut outcomes = block_on(node.retag(&files, &retag, &Tagger::ROOT))?;
                // Some numbers are those of directories, or of nothing.
                outcomes.retain(|outcome| !matches!(outcome, Err(Error::Stale | Error::Invalid(_))));
                outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.len()
            }
            Way::Paths => {
                let paths = paths_of(picked);
                let paths = Vec::from_iter(paths.iter().map(Vec::as_slice));
                let outcomes = block_on(node.retag_paths(top, &paths, &retag, &Tagger::ROOT))?;
                outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.len()
            }
            Way::Singly => {
                let replace =
                    |path: &Vec<u8>| client.replace_xattr(&top, path, c"user.tag.station", &tag.value());
                paths_of(picked).iter().map(replace).collect::<Result<Vec<_>, _>>()?.len()
            }
        })
    };
    let (threads, batch) = if *way == Way::Singly { (THREADS, 1) } else { (1, BATCH) };
    let retag_all = || std::iter::from_fn(|| pick(batch)).map(retag_some).sum::<Result<usize>>();
    let retagged = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(retag_all)));
        threads.into_iter().map(|thread| thread.join().expect("it panicked")).sum::<Result<usize>>()
    })?;
    client.sync()?;
    say(&Word::Ok(retagged as u64))?;
    hear::<()>()?;
    Ok(client.leave()?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_shuffle_gives_each_number_once() {
        for count in [1, 2, 7, 1000, 4096] {
            let mut all = Vec::from_iter((0..count).map(|turn| super::shuffled(turn, count, 5)));
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(0..count));
        }
    }
}
