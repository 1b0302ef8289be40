//! A crowd of library nodes that join at once, and then each sync a small change now and then.
//!
//! They share this process's threads, but each has its own connections. It fails if any is fenced, or if what one
//! synced last isn't what the next one reads. On several machines, start it on each at the same time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use futures::future::try_join_all;
use rustix::process::Signal;
use serde::Serialize;
use shoal_cluster::{Config, say};
use shoal_env::{Env, Instant, Lane, Mark, Threads};
use shoal_format::Ino;
use shoal_node::{New, Node};

use crate::client::Route;
use crate::site::{Site, SiteArgs, signal};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long they work, once all have joined
    #[arg(long, value_name = "S", default_value_t = 30)]
    secs: u64,
    /// Each node syncs once in so many seconds
    #[arg(long, value_name = "S", default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    period: u64,
    /// Kill the leader after so many of --secs
    #[arg(long, value_name = "S", requires = "dir")]
    kill_leader_at: Option<u64>,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    site: SiteArgs,
}

#[derive(Serialize)]
struct Report {
    nodes: usize,
    /// Until the last had joined, and then until the last had made its file.
    join_s: f64,
    create_s: f64,
    syncs: usize,
    sync_p50_ms: f64,
    sync_max_ms: f64,
    failovers: u64,
    fenced: u64,
}

pub fn run(mut args: Args) -> Result<()> {
    crate::interrupt::catch()?;
    ensure!(args.site.default_to_library(), "this benchmark has only library nodes");
    let site = Site::open(&args.site)?;
    let Route::Library(config) = &site.routes[0] else { bail!("this benchmark has only library nodes") };
    let (config, count) = (Config::load(config)?, site.routes.len());
    let leader = args.kill_leader_at.map(|at| site.leader().map(|leader| (at, leader.pid))).transpose()?;
    let times = [args.secs, args.period].map(Duration::from_secs);
    let report =
        crate::interrupt::unless_interrupted(move || block_on(measure(config, count, times, leader)))?;
    let crashes = site.close()?;

    let Report { nodes, join_s, create_s, syncs, sync_p50_ms, sync_max_ms, failovers, fenced } = report;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{nodes} nodes joined in {join_s:.1} s, and made a file each in {create_s:.1} s");
        println!("{syncs} syncs: p50 {sync_p50_ms:.0} ms, longest {sync_max_ms:.0} ms");
        println!("{failovers} failovers, {fenced} nodes fenced");
    }
    ensure!(crashes.is_empty(), "{}", crashes.join("; "));
    ensure!(fenced == 0, "{fenced} nodes were fenced");
    Ok(())
}

async fn measure(
    config: Config,
    count: usize,
    [window, period]: [Duration; 2],
    leader: Option<(u64, u32)>,
) -> Result<Report> {
    let threads = Threads::whole_machine();
    let (env, devices) =
        config.connect(Threads { prompt: threads.bulk.min(16), bulk: threads.prompt, ..threads })?;
    let (env, run, began) = (&env, format!("crowd-{:08x}", rand::random::<u32>()), env.now());
    let nodes = each(env, 0..count, |number| {
        let (env, name, settings) = (env.clone(), format!("{run}-{number}"), config.settings.clone());
        let devices = shoal_disk::devices(&env, &config.stores);
        async move { Node::join(&env, devices, &name, settings).await.map(Arc::new).context("can't join") }
    });
    let (nodes, joined) = (nodes.await?, env.now());
    say(format_args!("{count} nodes have joined in {:.1?}.", joined - began));

    let dir = nodes[0].create(Ino::ROOT, run.as_bytes(), New::directory(0o755)).await?.ino;
    let files = each(env, nodes.iter().cloned().enumerate(), |(number, node)| async move {
        let file = node.create(dir, number.to_string().as_bytes(), New::file(0o644)).await?.ino;
        Ok(node.sync().await.map(|()| file)?)
    });
    let (files, created) = (files.await?, env.now());
    let term =
        async || shoal_cluster::status(env, &devices, &config.settings).await.map(|status| status.term.0);
    let (first_term, start) = (term().await?, env.now());
    say(format_args!("Syncing for {window:?}."));

    let working =
        each(env, nodes.iter().cloned().zip(files.clone()).enumerate(), |(number, (node, file))| {
            let first = start + period.mul_f64(number as f64 / count as f64);
            async move { work(&node, file, first..start + window, period).await }
        });
    let killing = async {
        let Some((at, pid)) = leader else { return Ok(()) };
        env.sleep(Duration::from_secs(at)).await;
        signal(pid, Signal::KILL)
    };
    let (syncs, ()) = futures::try_join!(working, killing)?;
    let failovers = term().await? - first_term;

    let readers = nodes.iter().cloned().cycle().skip(1).zip(files).zip(syncs.iter().map(Vec::len));
    let reading = each(env, readers, |((node, file), syncs)| async move {
        let (found, right) = (node.read(file, 0, 8).await?, (syncs as u64).to_le_bytes());
        ensure!(syncs == 0 || found[..] == right, "inode {file} holds {found:?} after {syncs} syncs");
        Ok(())
    });
    reading.await?;
    let fenced = env.marks().get(Mark::Rejoined);
    each(env, nodes, |node| async move { node.leave().await.context("can't leave") }).await?;

    let mut syncs = syncs.concat();
    syncs.sort();
    let ms = |time: Option<&Duration>| time.map_or(0.0, |time| time.as_secs_f64() * 1000.0);
    Ok(Report {
        nodes: count,
        join_s: (joined - began).as_secs_f64(),
        create_s: (created - joined).as_secs_f64(),
        syncs: syncs.len(),
        sync_p50_ms: ms(syncs.get(syncs.len() / 2)),
        sync_max_ms: ms(syncs.last()),
        failovers,
        fenced,
    })
}

/// Writes the count of its syncs, once a `period`. Gives the time that each took.
async fn work(
    node: &Node,
    file: Ino,
    during: std::ops::Range<Instant>,
    period: Duration,
) -> Result<Vec<Duration>> {
    let (env, mut due, mut syncs) = (node.env(), during.start, Vec::new());
    while due < during.end {
        env.sleep(due - env.now()).await;
        let began = env.now();
        node.write(file, 0, &(syncs.len() as u64 + 1).to_le_bytes()).await.context("can't write")?;
        node.sync().await.context("can't sync")?;
        syncs.push(env.now() - began);
        due = due + period;
    }
    Ok(syncs)
}

/// Runs a task for each node, all at once. A node's connections stay on the thread on which it joined.
async fn each<T, R: Send + 'static, F: Future<Output = Result<R>> + Send + 'static>(
    env: &Env,
    nodes: impl IntoIterator<Item = T>,
    task: impl Fn(T) -> F,
) -> Result<Vec<R>> {
    let start = |(place, node)| env.start(Lane::PromptOn(place), task(node));
    try_join_all(Vec::from_iter(nodes.into_iter().enumerate().map(start))).await
}
