//! What other nodes do meanwhile: syncs and searches that are timed, slow scans, and writes that reuse space.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::executor::block_on;
use shoal_env::Mark;
use shoal_format::{Filter, Ino};
use shoal_node::{Existing, New, Node, Query};

use super::files::{Digest, Files, name_of};
use crate::draw;

const PAUSE: Duration = Duration::from_millis(10);

/// When each call began, and how long it took.
pub type Times = Vec<(Instant, Duration)>;

fn time(stop: &AtomicBool, mut call: impl AsyncFnMut(u64) -> Result<()>) -> Result<Times> {
    let mut times = Times::new();
    while !stop.load(Relaxed) {
        let began = Instant::now();
        block_on(call(rand::random()))?;
        times.push((began, began.elapsed()));
        sleep(PAUSE);
    }
    Ok(times)
}

/// Retags one file and syncs, so that there are always small compactions too.
pub fn time_syncs(node: &Node, stop: &AtomicBool) -> Result<Times> {
    let ino = block_on(node.create(Ino::ROOT, b"retagged", New::file(0o644)))?.ino;
    time(stop, async |noise| {
        node.set_xattr(ino, b"user.tag.noise", noise.to_string().as_bytes(), Existing::Either).await?;
        Ok(node.sync().await?)
    })
}

/// Finds a file at random by its unique tag, or else the first hundred that share its value, with paths.
pub fn time_searches(node: &Node, files: &Files, stop: &AtomicBool) -> Result<Times> {
    time(stop, async |noise| {
        let (file, mut hits) = (noise % files.files, Vec::new());
        let mut search = node.search(Query { limit: Some(100), ..Query::tags([files.rarest_tag(file)]) });
        while let Some(batch) = search.next().await? {
            hits.extend(batch);
        }
        let is_it = hits.len() == 1 && hits[0].path.ends_with(name_of(file).as_bytes());
        ensure!(is_it || files.unique == 0 && !hits.is_empty(), "a search for file {file} gave {hits:?}");
        Ok(())
    })
}

/// Scans on a node that is made slow: it rests for `slowness` times as long as it works or waits, and takes
/// its hits evenly over `least`. Gives how often the search restarted. Even the retry error is a failure.
pub fn scan(node: &Node, filter: &str, expected: Digest, slowness: u32, least: Duration) -> Result<u64> {
    let (began, mut found, mut last) = (Instant::now(), Digest::default(), Ino(0));
    let mut search = node.search(Query { paths: false, ..Query::new(Filter::parse(filter)?) });
    while let Some(batch) = slowly(search.next(), slowness)? {
        for hit in batch {
            ensure!(
                std::mem::replace(&mut last, hit.ino) < hit.ino,
                "`{filter}` gave {} out of order",
                hit.ino
            );
            found.add(hit.ino);
        }
        ensure!(found.count <= expected.count, "`{filter}` found too many files");
        sleep(least.mul_f64(found.count as f64 / expected.count as f64).saturating_sub(began.elapsed()));
    }
    ensure!(found == expected, "`{filter}` found {found:?}, not {expected:?}");
    Ok(node.env().marks().get(Mark::SearchRestarted))
}

fn slowly<T>(work: impl Future<Output = T>, slowness: u32) -> T {
    let (mut work, mut rested) = (pin!(work), Instant::now());
    block_on(poll_fn(|context| {
        if rested.elapsed() > PAUSE {
            sleep(rested.elapsed().min(10 * PAUSE) * slowness);
            rested = Instant::now();
        }
        work.as_mut().poll(context)
    }))
}

/// Writes a file's data again and again, each time into fresh space. Gives how many bytes that was.
pub fn rewrite(node: &Node, stop: &AtomicBool) -> Result<u64> {
    let mut data = vec![0; 1 << 20];
    draw::fill(&mut data, 1);
    let ino = block_on(node.create(Ino::ROOT, b"rewritten", New::file(0o644)))?.ino;
    let times = time(stop, async |noise| {
        Ok(node.write(ino, noise % 64 * data.len() as u64, &data).await.map(drop)?)
    })?;
    Ok((times.len() * data.len()) as u64)
}
