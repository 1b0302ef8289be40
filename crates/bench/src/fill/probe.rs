//! One more node, which searches for stations all over the fill and checks what it finds.
//!
//! A station's files come from a hundred writers in turn. Every hit must be one of them, and none that a
//! writer on this machine has synced may be missing.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rand::RngExt;

use crate::client::{Client, Library};
use crate::ingest::workload::{FileId, Label, Workload};

const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// Searches for any saved file's station, if there is one yet, and gives the time with all tries.
/// `saved` is by writer.
pub fn search(client: &Library, workload: &Workload, saved: &[u64]) -> Result<Option<Duration>> {
    let (mut rng, writers) = (rand::rng(), workload.job.local_writers());
    let writer = writers[rng.random_range(0..writers.len())];
    let files @ 1.. = saved[writer as usize] else { return Ok(None) };
    let label = workload.station(FileId::new(writer, rng.random_range(0..files)), None);

    let (began, tag, mut paths) = (Instant::now(), workload.tag(label), Vec::new());
    while let Err(error) = client.search(vec![tag.clone()], None, |path| paths.push(path)) {
        ensure!(error.kind() == ErrorKind::WouldBlock, "can't search for {tag}: {error}");
        paths.clear();
        std::thread::sleep(RETRY_PAUSE);
    }
    let took = began.elapsed();
    judge(workload, label, saved, &paths).map(|()| Some(took))
}

fn judge(workload: &Workload, label: Label, saved: &[u64], paths: &[Vec<u8>]) -> Result<()> {
    let (Label::Station(station), tag) = (label, workload.tag(label)) else {
        unreachable!("it is a station")
    };
    let mut unseen: BTreeSet<_> =
        workload.near_station(station).filter(|&file| workload.station(file, None) == label).collect();
    for path in paths {
        let is_due = workload.identify(path).is_some_and(|file| unseen.remove(&file));
        ensure!(is_due, "a search for {tag} gave {} wrongly, or twice", path.escape_ascii());
    }
    if let Some(&file) = unseen.iter().find(|file| file.serial() < saved[file.writer() as usize]) {
        bail!("a search for {tag} missed {}", workload.name(file));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hit_that_is_missing_foreign_or_repeated_is_wrong() {
        let workload = Workload::for_test("--nodes 2");
        let label = workload.station(FileId::new(0, 0), None);
        let name = |file| workload.name(file).into_bytes();
        let all: Vec<_> = workload.near_station(0).map(name).collect();
        let is_right = |saved, paths: &[Vec<u8>]| judge(&workload, label, &[saved; 4], paths).is_ok();
        assert!(is_right(1000, &all[..100]) && is_right(0, &all[..7]));
        assert!(!is_right(1000, &all[..99]) && !is_right(1000, &all[..101]));
        assert!(!is_right(0, &[all[0].clone(), all[0].clone()]));
    }
}
