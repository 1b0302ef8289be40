//! `shoal status`: what the leader knows. `top` shares the way of asking, and the [`words`].

mod releases;
pub mod words;

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::executor::block_on;
use shoal_env::Threads;
use shoal_format::status::{self, DiskStatus};

pub use self::words::State;
use self::words::{bytes, count, time};
use crate::reach::{Reach, Running};
use crate::{print, print_json};

/// With more members than this, those in good health are only counted.
const MEMBERS: usize = 20;
const WAITS: usize = 8;

/// Which cluster to ask.
#[derive(Args)]
pub struct Target {
    /// Ask through this mount
    #[arg(conflicts_with = "dir", conflicts_with_all = Reach::FLAGS)]
    mount: Option<PathBuf>,
    #[command(flatten)]
    cluster: Running,
}

/// Each call waits out a failover, but not an outage.
pub type Asker = Box<dyn Fn() -> Result<status::Status> + Send>;

impl Target {
    pub fn asker(self) -> Result<Asker> {
        if let Some(mount) = self.mount {
            let failed = format!("can't ask {}", mount.display());
            return Ok(Box::new(move || shoal_fuse::status(&mount).context(failed.clone())));
        }
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        Ok(Box::new(move || block_on(shoal_cluster::status(&env, &devices, &config.settings))))
    }
}

#[derive(Args)]
#[command(after_help = "Exits with 1 if there is no leader, or a disk is down.")]
pub struct Status {
    /// List every member and every wait, however many there are
    #[arg(long)]
    all: bool,
    /// Print everything as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let ask = self.target.asker()?;
        let (mut status, began) = (ask()?, Instant::now());
        // Each answer comes only after a heartbeat, while a disk is silent. It is slow or down: wait to see which.
        let is_down = |status: &status::Status| status.disks.iter().any(DiskStatus::is_down);
        let mut doubted =
            Vec::from_iter((0..status.disks.len()).filter(|disk| status.disks[*disk].silent_s.is_some()));
        while !doubted.is_empty()
            && !is_down(&status)
            && began.elapsed().as_secs_f64() < 2.0 * DiskStatus::PATIENCE_S
        {
            status = ask()?;
            doubted.retain(|disk| status.disks.get(*disk).is_some_and(|disk| disk.silent_s.is_some()));
        }
        if self.json { print_json(&status) } else { print(&describe(&status, self.all)?) }?;
        let down = status.disks.iter().filter(|disk| disk.is_down()).map(|disk| words::name(&disk.address));
        ensure!(
            !is_down(&status),
            "every sync waits for the store at {}",
            Vec::from_iter(down).join(" and ")
        );
        Ok(())
    }
}

fn describe(status: &status::Status, all: bool) -> Result<String> {
    let status::Status { backlog, last_commit, merged_through, .. } = status;
    let mut text = String::new();
    writeln!(text, "Leader   {}", words::leader(status))?;
    writeln!(text, "Members  {}", words::members(status))?;
    writeln!(text, "Volume   {}", words::volume(status))?;
    if let Some(absent) = words::absent(status, if all { usize::MAX } else { MEMBERS }) {
        writeln!(text, "Absent   {absent}")?;
    }
    if let Some(removal) = &status.removal {
        writeln!(text, "Disks    {}", crate::disks::describe_removal(removal))?;
    }
    writeln!(text, "Commits  {last_commit}, merged through {merged_through}")?;
    writeln!(text, "Writers  {}", words::writers(backlog))?;
    writeln!(
        text,
        "Locks    {} ranges held, {} requests waiting",
        status.locked_ranges, status.lock_waiters
    )?;
    for server in &status.lock_servers {
        let (address, requests) = (words::name(&server.address), server.requests);
        writeln!(
            text,
            "         {address} grants {} of them, and has had {requests} requests",
            server.locked_ranges
        )?;
    }
    writeln!(text, "Scrub    {}", words::scrub(status))?;
    writeln!(text, "Release  {}", releases::summary(status).join("\n         "))?;
    let unmended = Vec::from_iter(status.members.iter().filter(|member| member.has_unsafe_sendfile));
    if let Some(first) = unmended.first() {
        let (name, others) = (words::name(&first.name), unmended.len() - 1);
        let others = if others == 0 { String::new() } else { format!(" and {others} more") };
        writeln!(text, "Kernels  `sendfile` can give zeros on {name}{others}; see known-issues.md")?;
    }
    for trouble in words::troubles(status) {
        writeln!(text, "Trouble  {trouble}")?;
    }
    for path in &status.damaged_paths {
        writeln!(text, "Damaged  {path}")?;
    }

    writeln!(text, "\n{:16} {:>10} {:>10} {:>10}  DRAINED BY", "BACKLOG", "WAITING", "SLOWS AT", "STOPS AT")?;
    for limit in &backlog.limits {
        let [waiting, soft, hard] = [limit.waiting, limit.soft, limit.hard].map(words::unit_of(limit));
        let hard = if limit.stops_writers { &hard } else { "never" };
        let work = words::work(limit, backlog);
        writeln!(text, "{:16} {waiting:>10} {soft:>10} {hard:>10}  {work}", limit.setting)?;
    }

    let width = status.servers.iter().map(|server| server.address.len()).fold(16, usize::max);
    writeln!(
        text,
        "\n{:width$} {:>10} {:>10} {:>10} {:>10}",
        "SERVER", "SHARDS", "THEIR LAG", "JOBS NOW", "JOBS DONE"
    )?;
    for status::ServerStatus { address, jobs, jobs_done, .. } in &status.servers {
        let shards = || status.shards.iter().filter(|shard| shard.server.as_ref() == Some(address));
        let (count, lag) = (shards().count(), time(shards().map(|shard| shard.lag_s).fold(0.0, f64::max)));
        writeln!(text, "{address:width$} {count:>10} {lag:>10} {jobs:>10} {jobs_done:>10}")?;
    }
    if all {
        writeln!(
            text,
            "\n{:16} {:>10} {:>10} {:>10}  SERVER",
            "SHARD FROM INODE", "LAG", "LAST MERGE", "DEFERRED"
        )?;
    }
    for shard in status.shards.iter().filter(|_| all) {
        let (lag, work, deferred) = (time(shard.lag_s), bytes(shard.work_bytes), bytes(shard.middle_bytes));
        let (server, note) =
            (shard.server.as_deref().unwrap_or("none yet"), if shard.is_merging { ", merging" } else { "" });
        writeln!(text, "{:<16} {lag:>10} {work:>10} {deferred:>10}  {server}{note}", shard.first_ino.0)?;
    }

    writeln!(text, "\n{:16} {:>10} {:>10} {:>10}", "INDEX TIER", "FILES", "ENTRIES", "SIZE")?;
    for (number, tier) in status.tiers.iter().enumerate() {
        let (entries, size) = (count(tier.entries as f64), bytes(tier.bytes));
        let note = if tier.compacting { "  compacting" } else { "" };
        writeln!(text, "{number:<16} {:>10} {entries:>10} {size:>10}{note}", tier.files)?;
    }

    let is_listed = |member: &&status::MemberStatus| {
        all || status.members.len() <= MEMBERS || State::of(member) != State::Live || member.is_lossy.0
    };
    let listed: Vec<_> = status.members.iter().filter(is_listed).collect();
    let width = listed.iter().map(|member| member.name.len()).fold(16, usize::max);
    if !listed.is_empty() {
        writeln!(text, "\n{:width$} {:>10} {:>10}  STATE", "MEMBER", "NUMBER", "COMMITS")?;
    }
    for member in &listed {
        let (name, state) = (words::name(&member.name), words::state(member));
        writeln!(text, "{name:width$} {:>10} {:>10}  {state}", member.incarnation, member.commits)?;
    }
    if listed.len() < status.members.len() {
        writeln!(text, "\n--all lists the {} live members too.", status.members.len() - listed.len())?;
    }

    let processes = if all {
        Vec::from_iter(&status.processes)
    } else {
        releases::behind(status).take(MEMBERS).collect()
    };
    let width = processes.iter().map(|process| process.to_string().len()).fold(16, usize::max);
    if !processes.is_empty() {
        writeln!(text, "\n{:width$}  RELEASE", if all { "PROCESS" } else { "STILL TO RESTART" })?;
    }
    for process in processes {
        let release = process.release.as_ref().map_or("unknown".into(), ToString::to_string);
        writeln!(text, "{:width$}  {release}", process.to_string())?;
    }

    if !status.waits.is_empty() {
        writeln!(text, "\nWAITING")?;
    }
    for wait in status.waits.iter().take(if all { usize::MAX } else { WAITS }) {
        writeln!(text, "{:>8}  {}", time(wait.waited_s), words::wait(wait))?;
    }
    if !status.fences.is_empty() {
        writeln!(text, "\nLATELY")?;
    }
    for fence in &status.fences {
        writeln!(text, "{:>8} {}", time(fence.ago_s), words::fence(fence))?;
    }
    Ok(text)
}
