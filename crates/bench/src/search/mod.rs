//! What searches cost on a volume that [`crate::fill`] has made, and may still be making.
//!
//! One node times each kind of search in turn ([`cases`]), with its usual cache, which holds next to
//! nothing of a large index. Then many nodes search at once, as fast as they are answered ([`crowd`]).

mod cases;
pub(crate) mod crowd;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use shoal_cluster::Bar;

use crate::client::{Client, Library, Route};
use crate::fill::survey::Filled;
use crate::site::{Site, SiteArgs};
use crate::{interrupt, memory};

#[derive(Debug, clap::Parser)]
pub struct Args {
    /// The fill's name
    #[arg(long, value_name = "NAME", default_value = "fill")]
    run: String,
    /// How long each kind of search is timed, and then all --nodes together
    #[arg(long, value_name = "S", default_value_t = 5, value_parser = value_parser!(u64).range(1..))]
    secs: u64,
    /// Only the kinds whose names have this in them. The last is `crowd`
    #[arg(long, value_name = "TEXT", default_value = "")]
    only: String,
    /// The searches that each of the --nodes has under way at a time
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(1..=1000))]
    searchers: u32,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    site: SiteArgs,
}

/// Fails on a wrong answer.
pub fn run(mut args: Args) -> Result<()> {
    interrupt::catch()?;
    ensure!(
        args.site.default_to_library(),
        "these searches are made by library nodes; give --dir or --config"
    );
    let (site, window) = (Site::open(&args.site)?, Duration::from_secs(args.secs));
    let Route::Library(config) = &site.routes[0] else { unreachable!("that was checked") };
    let client = Library::join(config, "search")?;
    let filled = Bar::during("Surveying the fill", || Filled::find(&client, &args.run))?;
    let filled = filled.with_context(|| {
        format!("the volume has no fill named {}; make one with `shoal bench fill`", args.run)
    })?;
    let print = |name, timings: Timings| {
        let line = Line::new(name, filled.saved.iter().sum(), timings)?;
        println!("{}", if args.json { serde_json::to_string(&line)? } else { line.to_string() });
        anyhow::Ok(())
    };

    let searcher = cases::Searcher::new(&client, &filled);
    for case in cases::ALL.iter().filter(|case| case.name.contains(&args.only)) {
        print(case.name, Bar::during(&format!("Timing {}", case.name), || searcher.repeat(case, window))?)?;
    }
    client.leave()?;
    if "crowd".contains(&args.only) {
        let orders = crowd::Orders {
            filled: filled.clone(),
            config: config.clone(),
            searchers: args.searchers,
            window,
        };
        print("crowd", Bar::during("Timing a crowd", || crowd::run(&orders, site.routes.len()))?)?;
    }
    site.close().map(drop)
}

/// Of one kind of search.
#[derive(Default, Serialize, Deserialize)]
struct Timings {
    /// For each search: until its first hit, or its end if it had none.
    first: Vec<Duration>,
    /// For each that ran to its end.
    whole: Vec<Duration>,
    hits: u64,
    retries: u64,
    /// How long they took together, without the checking where there is only one searcher.
    time: Duration,
}

#[derive(Serialize)]
struct Line {
    name: &'static str,
    files: u64,
    searches: usize,
    /// The others were still going when the time was up.
    finished: usize,
    retries: u64,
    searches_per_s: u64,
    hits_per_search: u64,
    hits_per_s: u64,
    /// By percentile.
    first_hit_ms: BTreeMap<&'static str, f64>,
    whole_ms: BTreeMap<&'static str, f64>,
    /// The most that the one node's process has held so far.
    peak_rss_mib: u64,
}

impl Line {
    fn new(
        name: &'static str,
        files: u64,
        Timings { first, whole, hits, retries, time }: Timings,
    ) -> Result<Self> {
        let percentiles = |mut times: Vec<Duration>| {
            times.sort();
            let at =
                |percent: usize| Some(times.get(times.len() * percent / 100)?.as_micros() as f64 / 1000.0);
            [("p50", 50), ("p99", 99)]
                .into_iter()
                .filter_map(|(name, percent)| Some((name, at(percent)?)))
                .collect()
        };
        let peak = memory::peak(std::process::id()).context("Linux doesn't say what we hold")?;
        let per_s = |count: f64| (count / time.as_secs_f64()) as u64;
        Ok(Self {
            name,
            files,
            searches: first.len(),
            finished: whole.len(),
            retries,
            searches_per_s: per_s(whole.len() as f64),
            hits_per_search: hits / first.len() as u64,
            hits_per_s: per_s(hits as f64),
            first_hit_ms: percentiles(first),
            whole_ms: percentiles(whole),
            peak_rss_mib: peak.0 >> 20,
        })
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Line { name, searches_per_s, hits_per_search, hits_per_s, peak_rss_mib, .. } = self;
        let times = |ms: &BTreeMap<_, f64>| match ms.get("p50").zip(ms.get("p99")) {
            Some((median, tail)) => format!("{median:7.1} ms (p99 {tail:7.1})"),
            None => format!("{:24}", "cut short"),
        };
        write!(f, "{name:24} first {}, whole {}; ", times(&self.first_hit_ms), times(&self.whole_ms))?;
        write!(
            f,
            "{searches_per_s:5}/s of {hits_per_search:9} hits, {hits_per_s:9} hits/s; {peak_rss_mib} MiB"
        )
    }
}
