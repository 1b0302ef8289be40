//! Retags files all over a volume that [`crate::fill`] has made, from many nodes, in each of three ways.
//!
//! The files are picked at random, none twice in one way, and each has the value of its `station` replaced. A file counts
//! once it is synced. Afterwards a search must find the new value on just as many files as were counted.

pub(crate) mod worker;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ValueEnum, value_parser};
use futures::executor::block_on;
use serde::{Deserialize, Serialize};
use shoal_cluster::Bar;
use shoal_format::Tag;
use shoal_node::{New, Query};

use self::worker::{Orders, Word};
use crate::client::{Client, Library, Route};
use crate::crew::Crew;
use crate::fill::survey::Filled;
use crate::interrupt;
use crate::site::{Site, SiteArgs};

#[derive(Debug, clap::Parser)]
pub struct Args {
    /// The fill's name. `bench search` and `bench ingest --change-earlier` can't use it afterwards
    #[arg(long, value_name = "NAME", default_value = "fill")]
    run: String,
    /// How long each way is timed
    #[arg(long, value_name = "S", default_value_t = 10, value_parser = value_parser!(u64).range(1..))]
    secs: u64,
    /// Only this way [default: each in turn]
    #[arg(long)]
    way: Option<Way>,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    site: SiteArgs,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Way {
    /// Thousands of inode numbers in each call
    Numbers,
    /// Thousands of paths in each call
    Paths,
    /// One path in each call, from 16 threads on each node
    Singly,
}

#[derive(Serialize)]
struct Line {
    way: Way,
    files: u64,
    retagged: u64,
    retags_per_s: u64,
    /// When the last node had synced.
    merge_lag_s: f64,
}

/// Fails on a wrong answer.
pub fn run(mut args: Args) -> Result<()> {
    interrupt::catch()?;
    ensure!(args.site.default_to_library(), "these retags are made by library nodes; give --dir or --config");
    let site = Site::open(&args.site)?;
    let Route::Library(config) = &site.routes[0] else { unreachable!("that was checked") };
    let client = Library::join(config, "retag")?;
    let filled = Bar::during("Surveying the fill", || Filled::find_to_retag(&client, &args.run))?;
    let filled = filled.with_context(|| {
        format!("the volume has no fill named {}; make one with `shoal bench fill`", args.run)
    })?;
    let (nodes, files) = (site.routes.len(), filled.saved.iter().sum());
    for &way in Way::value_variants().iter().filter(|way| args.way.is_none_or(|only| only == **way)) {
        let (seed, window) = (rand::random(), Duration::from_secs(args.secs));
        let tag = Tag::new(b"station", format!("moved-{seed:x}").as_bytes())?;
        let (filled, config, inodes) = (filled.clone(), config.clone(), inodes_so_far(&client, seed)?);
        let orders =
            Orders { filled, config, way, tag: tag.clone(), inodes, nodes: nodes as u64, seed, window };
        let (retagged, time) = Bar::during("Retagging", || time(&orders))?;
        let merge_lag_s = site.watch().context("nobody watches the cluster")?.status()?.backlog.merge_lag_s;
        let found = count(&client, tag)?;
        ensure!(found == retagged, "{retagged} files were retagged, but a search finds {found}");
        let line = Line {
            way,
            files,
            retagged,
            retags_per_s: (retagged as f64 / time.as_secs_f64()) as u64,
            merge_lag_s,
        };
        if args.json {
            println!("{}", serde_json::to_string(&line)?);
        } else {
            println!(
                "{way:?}: {} retags a second over {files} files; merge lag {merge_lag_s:.1} s",
                line.retags_per_s
            );
        }
    }
    client.leave()?;
    site.close().map(drop)
}

/// A number above those of the fill's files, which is that of a new directory.
fn inodes_so_far(client: &Library, seed: u64) -> Result<u64> {
    let (node, name) = (client.node(), format!("retag-{seed:x}"));
    let made = block_on(node.create(*client.root(), name.as_bytes(), New::directory(0o755)))?;
    block_on(node.rmdir(*client.root(), name.as_bytes()))?;
    Ok(made.ino.0)
}

fn time(orders: &Orders) -> Result<(u64, Duration)> {
    let nodes = orders.nodes as usize;
    let mut crew = Crew::<Word>::start("retag-worker", nodes)?;
    crew.tell_all(orders)?;
    hear_from_all(&crew, nodes)?;
    let began = Instant::now();
    (0..nodes).try_for_each(|node| crew.tell(node, &(node as u64)))?;
    let retagged = hear_from_all(&crew, nodes)?;
    let time = began.elapsed();
    crew.tell_all(&())?;
    hear_from_all(&crew, nodes)?;
    Ok((retagged, time))
}

fn hear_from_all(crew: &Crew<Word>, mut nodes: usize) -> Result<u64> {
    let mut sum = 0;
    while nodes > 0 {
        if let Some((worker, word)) = crew.listen()? {
            sum += word.with_context(|| format!("worker {worker} died"))?.map_err(|why| anyhow!(why))?;
            nodes -= 1;
        }
    }
    Ok(sum)
}

fn count(client: &Library, tag: Tag) -> Result<u64> {
    loop {
        let (mut search, mut found) =
            (client.node().search(Query { paths: false, ..Query::tags(vec![tag.clone()]) }), 0);
        loop {
            match block_on(search.next()) {
                Ok(Some(hits)) => found += hits.len() as u64,
                Ok(None) => return Ok(found),
                Err(shoal_node::Error::Retry) => break std::thread::sleep(Duration::from_millis(100)),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
