//! Metrics for Prometheus: the [`port`] that it asks at, and the [`page`] that it is given.
//!
//! Nothing is kept for their sake but plain counters. A page is made from those when it is asked for.
//! Whoever can reach the port may read it, so it holds only numbers: no member's name, no path and no tag.
//! `docs/monitoring.md` describes every metric, and a test holds it to that.

mod page;
mod port;

use std::path::Path;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use shoal_env::{Env, Lane, Mark, Task};
use shoal_format::status::{Status, Tier, Wanted};
use shoal_node::{Cause, Node, Reading};
use shoal_server::Server;
use shoal_store::Store;
use strum::IntoEnumIterator;

pub use page::Page;

/// Serves what every process has, and what `fill` adds, until the task is dropped.
pub fn serve(
    env: &Env,
    address: String,
    role: &'static str,
    fill: impl Fn(&mut Page) + Send + Sync + 'static,
) -> Task<()> {
    let (ours, started) = (env.clone(), std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
    let render = move || {
        let mut page = Page::new(&ours);
        page.info(role);
        process(&mut page, started);
        fill(&mut page);
        page.counters(
            "shoal_events",
            "Notable events, once they have happened",
            "event",
            ours.marks().by_name(),
        );
        page.finish()
    };
    // Never on a prompt thread, where a stranger's requests would compete with renewing a lease.
    env.start(Lane::Bulk, port::serve(env.clone(), address, render))
}

fn process(page: &mut Page, started: f64) {
    let cpu_us = getrusage(UsageWho::RUSAGE_SELF)
        .map_or(0, |usage| (usage.user_time() + usage.system_time()).num_microseconds());
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).unwrap_or(0);
    page.counter("process_cpu_seconds", "User and system time", cpu_us as f64 / 1e6);
    page.gauge("process_resident_memory_bytes", "Resident memory", pages * rustix::param::page_size() as u64);
    page.gauge("process_start_time_seconds", "When the process started", started);
}

pub fn store(page: &mut Page, store: &Store, dir: &Path) {
    let traffic = store.traffic();
    let requests = [("read", traffic.reads), ("write", traffic.writes), ("flush", traffic.flushes)];
    page.counters("shoal_store_requests", "Requests from all clients", "op", requests);
    let bytes = [("read", traffic.bytes_read), ("write", traffic.bytes_written)];
    page.counters("shoal_store_bytes", "Bytes read and written", "op", bytes);
    page.histogram("shoal_store_flush_seconds", "Flushes of the medium", store.flushes());
    page.mark("shoal_store_fenced_requests", "Requests refused because of a fence", Mark::FencedIoRefused);
    if dir.is_dir()
        && let Ok(host) = rustix::fs::statvfs(dir)
    {
        let [size, free] = [host.f_blocks, host.f_bavail].map(|blocks| blocks * host.f_frsize);
        page.gauge("shoal_store_host_size_bytes", "The file system that holds the disk", size);
        page.gauge("shoal_store_host_free_bytes", "What is left of it", free);
    }
}

/// Both are false for a store without `--standby`.
pub fn pair(page: &mut Page, is_serving: bool, is_ready: bool) {
    page.gauge(
        "shoal_store_needs_standby",
        "Whether it serves its disk as one of a pair",
        u64::from(is_serving),
    );
    page.gauge("shoal_store_standby_ready", "Whether it could take over from the other", u64::from(is_ready));
}

/// A standby gives its counters too, so that the first fence after a failover shows as an increase.
pub fn server(page: &mut Page, server: &Server) {
    for (name, help, mark) in [
        ("shoal_takeovers", "Times that this server took the lead", Mark::TookLead),
        ("shoal_commits", "Commits taken", Mark::Commit),
        ("shoal_merge_rounds", "Merges of shards published", Mark::MergeRound),
        ("shoal_merged_bytes", "Bytes that those wrote", Mark::BytesMerged),
        (
            "shoal_helpers_dismissed",
            "Helping servers that broke off, or were silent, slow or wrong",
            Mark::HelperDismissed,
        ),
        ("shoal_compaction_slices", "Slices of compactions published", Mark::CompactionSlice),
        ("shoal_lock_grants", "Locks granted", Mark::LockGranted),
        ("shoal_lock_recalls", "Locks recalled", Mark::LockRecalled),
        ("shoal_snapshots", "Snapshots that searches asked for", Mark::SnapshotAsked),
        ("shoal_snapshots_refused", "Those refused because of the backlog", Mark::SearchRefused),
        ("shoal_fences", "Nodes fenced", Mark::NodeFenced),
        ("shoal_space_refusals", "Requests for space that were refused", Mark::VolumeFull),
    ] {
        page.mark(name, help, mark);
    }
    let damage = [
        ("items", Mark::DamageFound),
        ("data", Mark::DataDamageFound),
        ("index", Mark::IndexFrozen),
        ("free_tree", Mark::FreeTreeRebuilt),
        ("double_free", Mark::DoubleFreeRefused),
        ("unbalanced", Mark::Unbalanced),
    ];
    let damage = damage.map(|(kind, mark)| (kind, page.count_of(mark)));
    page.counters("shoal_damage", "Damage that this server has met", "kind", damage);
    let status = server.status();
    page.gauge("shoal_leader", "1 if this server leads", status.is_some());
    status.iter().for_each(|status| leader(page, status));
}

fn leader(page: &mut Page, status: &Status) {
    let Status { backlog, members, .. } = status;
    page.gauge("shoal_term", "The leader's term", status.term.0);
    page.gauge("shoal_recovering", "1 until every node has declared its locks", status.recovering);
    let states = crate::status::State::iter().map(|state| {
        let count = members.iter().filter(|member| crate::status::State::of(member) == state).count();
        (<&str>::from(state), count as u64)
    });
    page.gauges("shoal_members", "Members in each state", "state", states);
    page.gauge("shoal_inodes", "Files and directories", status.inodes);
    page.gauge("shoal_tags", "Tags on them", status.tags);
    page.gauge("shoal_volume_size_bytes", "Space for files, the reserve aside", status.total_bytes);
    page.gauge("shoal_volume_free_bytes", "What is left of it", status.free_bytes);
    page.gauge("shoal_volume_snapshots", "The volume's snapshots", status.snapshots);
    page.gauge("shoal_volume_snapshot_bytes", "The space that only snapshots use", status.snapshot_bytes);
    page.gauge(
        "shoal_volume_nameless_bytes",
        "The sizes of deleted files that are still open",
        status.nameless_bytes.0,
    );
    page.gauge("shoal_absent_nodes", "Fenced nodes whose open files are kept", status.absent.0.len() as u64);

    page.gauge(
        "shoal_backlog_pressure",
        "0 while writers run free, 1 when they are stopped",
        backlog.pressure,
    );
    let limits = || backlog.limits.iter().map(|limit| (&limit.setting, limit));
    let waiting = limits().map(|(setting, limit)| (setting, limit.waiting));
    page.gauges("shoal_backlog", "What waits to be merged or compacted", "limit", waiting);
    let soft = limits().map(|(setting, limit)| (setting, limit.soft));
    page.gauges("shoal_backlog_soft_limit", "Where writers begin to be slowed", "limit", soft);
    let lags = [("merging", backlog.merge_lag_s), ("compaction", backlog.compact_lag_s)];
    page.gauges("shoal_backlog_age_seconds", "The oldest commit that waits for each work", "work", lags);

    let damaged = [("waiting", false), ("given_up", true)].map(|(state, is_given_up)| {
        (state, status.damage.iter().filter(|damage| damage.is_given_up == is_given_up).count() as u64)
    });
    page.gauges("shoal_damaged_blocks", "Blocks that don't read right", "state", damaged);
    if let Some(scrub) = &status.scrub {
        page.gauge(
            "shoal_scrub_read_bytes",
            "What the scrub's present pass has read",
            scrub.bytes_read as f64,
        );
        page.gauge("shoal_scrub_passes", "The passes that the scrub has completed", scrub.passes as f64);
    }
    let silent = status.disks.iter().map(|disk| (&disk.address, disk.silent_s.unwrap_or(0.0)));
    page.gauges(
        "shoal_disk_silent_seconds",
        "How long each disk has failed to read and flush",
        "disk",
        silent,
    );
    let shards_of = |server: &str| {
        let server = Some(server.to_owned());
        status.shards.iter().filter(move |shard| shard.server == server)
    };
    let servers = || status.servers.iter().map(|server| (&server.address, server));
    let counts = servers().map(|(address, _)| (address, shards_of(address).count() as u64));
    page.gauges("shoal_server_shards", "The shards that each server merged last", "server", counts);
    let lags =
        servers().map(|(address, _)| (address, shards_of(address).map(|it| it.lag_s).fold(0.0, f64::max)));
    page.gauges("shoal_server_lag_seconds", "The oldest commit that waits for one of those", "server", lags);
    let jobs = servers().map(|(address, server)| (address, server.jobs));
    page.gauges("shoal_server_jobs", "The merges and compactions that each server is doing", "server", jobs);
    let lags = status.shards.iter().map(|shard| shard.lag_s).enumerate();
    page.gauges(
        "shoal_shard_lag_seconds",
        "The oldest commit that waits for each shard, in order of key",
        "shard",
        lags,
    );

    let tiers = |size: fn(&Tier) -> u64| status.tiers.iter().map(size).enumerate();
    page.gauges("shoal_tier_files", "The index's files; tier 0 is the chunks", "tier", tiers(|it| it.files));
    page.gauges("shoal_tier_bytes", "Their size", "tier", tiers(|it| it.bytes));

    page.gauge("shoal_locked_ranges", "Ranges of keys that nodes hold", status.locked_ranges);
    page.gauge("shoal_lock_waiters", "Requests for locks that wait", status.lock_waiters);
    page.gauge("shoal_lock_servers", "Standbys that grant the locks", status.lock_servers.len() as u64);
    // Programs may wait for one another, and a deleted file stay open, for as long as they like.
    let is_ours = |wants| !matches!(wants, Wanted::FileLock | Wanted::LastClose);
    let longest = status.waits.iter().find(|wait| is_ours(wait.wants)).map_or(0.0, |wait| wait.waited_s);
    page.gauge("shoal_lock_wait_seconds", "The longest wait for a lock on keys", longest);
}

pub fn node(page: &mut Page, node: &Node) {
    let Reading { meters, has_lease, uncommitted_bytes } = node.read_meters();
    page.gauge("shoal_node_lease", "1 while the node has its lease", has_lease);
    page.gauge("shoal_node_uncommitted_bytes", "Changes that a crash would lose", uncommitted_bytes);
    page.counter("shoal_node_operations", "File operations that succeeded", meters.operations);
    page.counter("shoal_node_inodes_made", "Files and directories made", meters.inodes_made);
    page.counter("shoal_node_inodes_deleted", "And deleted", meters.inodes_deleted);
    page.counter("shoal_node_tag_changes", "Tags set or removed", meters.tag_entries);
    page.counter("shoal_node_written_bytes", "File data, in whole sectors", meters.data_bytes);
    let waited =
        Cause::iter().map(|cause| (<&str>::from(cause), meters.waited[cause as usize].as_secs_f64()));
    page.counters(
        "shoal_node_wait_seconds",
        "How long operations have waited, and for what",
        "cause",
        waited,
    );
    page.histogram("shoal_node_sync_seconds", "Syncs", meters.syncs);
    page.histogram("shoal_node_search_seconds", "Searches, until their first hits", meters.searches);
    page.counter("shoal_node_search_retries", "Searches refused or cut short", meters.search_retries);
    page.counter("shoal_node_out_of_space", "Operations that found no space", meters.out_of_space);
    page.mark("shoal_node_stalls", "Times that the process stood still for half a lease", Mark::StoodStill);
    page.mark("shoal_node_rejoins", "Times that it was fenced and joined again", Mark::Rejoined);
}
