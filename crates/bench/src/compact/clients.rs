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
use shoal_node::{Caller, Count, Existing, New, Node, Query};

use super::files::{Digest, Files, Scan, name_of};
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

pub fn scratch_file(node: &Node) -> Result<Ino> {
    let name = format!("scratch-{:x}", rand::random::<u64>());
    Ok(block_on(node.create(Ino::ROOT, name.as_bytes(), New::file(0o644)))?.ino)
}

/// Retags one file and syncs, so that there are always small compactions too.
pub fn time_syncs(node: &Node, stop: &AtomicBool) -> Result<Times> {
    let ino = scratch_file(node)?;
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
/// its hits evenly over `least`. Even the retry error is a failure.
pub fn scan(node: &Node, scan: Scan, expected: Digest, slowness: u32, least: Duration) -> Result<String> {
    let (began, mut found) = (Instant::now(), Digest::default());
    let mut take = |last: &mut Option<u64>, batch: Vec<u64>| {
        for number in batch {
            ensure!(last.replace(number) < Some(number), "{scan:?} gave {number} out of order");
            found.add(number);
        }
        ensure!(found.count <= expected.count, "{scan:?} found too many");
        sleep(least.mul_f64(found.count as f64 / expected.count as f64).saturating_sub(began.elapsed()));
        Ok(())
    };
    let what = match &scan {
        Scan::Search(filter) => {
            let query = Query { paths: false, ..Query::new(Filter::parse(filter)?) };
            let (mut search, mut last) = (node.search(query), None);
            while let Some(hits) = slowly(search.next(), slowness)? {
                take(&mut last, hits.iter().map(|hit| hit.ino.0).collect())?;
            }
            format!("`{filter}`")
        }
        Scan::Values(keys) => {
            let number = |Count { name, files }| {
                ensure!(files == 1, "{files} files have a unique value");
                Ok(u64::from_str_radix(str::from_utf8(&name[1..17])?, 16)?)
            };
            for key in keys {
                let (mut values, mut last) =
                    (node.counts(Some(key.as_bytes()), shoal_format::Ino::ROOT, Caller::ROOT), None);
                while let Some(counts) = slowly(values.next(), slowness)? {
                    take(&mut last, counts.into_iter().map(number).collect::<Result<_>>()?)?;
                }
            }
            "the unique values".into()
        }
    };
    ensure!(found == expected, "{scan:?} found {found:?}, not {expected:?}");
    let [restarts, falls] = [Mark::SearchRestarted, Mark::SearchFellBack].map(|m| node.env().marks().get(m));
    let (count, took) = (found.count, began.elapsed());
    Ok(format!("{what} exactly, {count} in {took:.0?}, with {restarts} restarts and {falls} falls back"))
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
    let ino = scratch_file(node)?;
    let times = time(stop, async |noise| {
        Ok(node.write(ino, noise % 64 * data.len() as u64, &data).await.map(drop)?)
    })?;
    Ok((times.len() * data.len()) as u64)
}
