//! Many nodes, each a process, that search for stations' paths without a pause.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};

use super::cases::{RARE, Searcher};
use super::{Filled, Timings};
use crate::client::{Client, Library};
use crate::crew::{Crew, hear, say, start_own_session};

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub filled: Filled,
    pub config: PathBuf,
    pub searchers: u32,
    pub window: Duration,
}

/// A worker says nothing but this: empty once it is ready, and then with its searches.
type Word = Result<Vec<Timings>, String>;

pub(super) fn run(orders: &Orders, nodes: usize) -> Result<Timings> {
    let mut crew = Crew::<Word>::start("search-worker", nodes)?;
    crew.tell_all(orders)?;
    hear_from_all(&crew, nodes)?;
    crew.tell_all(&())?;
    let mut all = Timings::default();
    for Timings { first, whole, hits, retries, time } in hear_from_all(&crew, nodes)? {
        all.first.extend(first);
        all.whole.extend(whole);
        (all.hits, all.retries, all.time) = (all.hits + hits, all.retries + retries, all.time.max(time));
    }
    Ok(all)
}

fn hear_from_all(crew: &Crew<Word>, nodes: usize) -> Result<Vec<Timings>> {
    let mut words = Vec::new();
    while words.len() < nodes {
        if let Some((worker, word)) = crew.listen()? {
            words.push(word.with_context(|| format!("worker {worker} died"))?.map_err(|why| anyhow!(why))?);
        }
    }
    Ok(words.into_iter().flatten().collect())
}

pub fn serve() -> Result<()> {
    start_own_session()?;
    say(&work(hear()?).map_err(|error| format!("{error:#}")))?;
    // To exit before being dismissed would look like a crash.
    drop(hear::<()>());
    Ok(())
}

fn work(Orders { filled, config, searchers, window }: Orders) -> Result<Vec<Timings>> {
    let client = Library::join(&config, "search")?;
    let searcher = Searcher::new(&client, &filled);
    say(&Word::Ok(Vec::new()))?;
    hear::<()>()?;
    let began = Instant::now();
    let search =
        || searcher.repeat(&RARE, window).map(|timings| Timings { time: began.elapsed(), ..timings });
    let timings = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..searchers).map(|_| scope.spawn(search)).collect();
        threads.into_iter().map(|thread| thread.join().expect("it panicked")).collect()
    });
    client.leave()?;
    timings
}
