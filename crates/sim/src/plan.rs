//! What a seed draws before its run starts.
//!
//! Each seed leaves out some kinds of calls and faults altogether and has much of others. An even
//! mix of everything would never let a directory grow, or a backlog build up undisturbed.

use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_format::Settings;
use shoal_format::settings::{Deferral, Misdeed};
use strum::IntoEnumIterator;

use crate::cluster::Shape;
use crate::faults::Fault;
use crate::workload::Deed;
use crate::world::{Physics, Random};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// In seeds from this one on, merging puts all that it can into the middle level.
pub const MIDDLE_SEEDS: u64 = 1 << 40;

/// In these seeds values are also numbers and dates, and searches are any queries.
pub const QUERY_SEEDS: Range<u64> = 1 << 39..MIDDLE_SEEDS;

/// In these seeds the faults end with a blackout, after which one store has an old copy of its disk.
pub const OLD_STORE_SEEDS: Range<u64> = 1 << 38..QUERY_SEEDS.start;

/// In these seeds there are many shards and several servers, and faults are aimed at those that help.
pub const HELPER_SEEDS: Range<u64> = 1 << 37..OLD_STORE_SEEDS.start;

/// In these seeds directories are made and moved more often, and many calls follow whole paths.
pub const WALK_SEEDS: Range<u64> = 1 << 36..HELPER_SEEDS.start;

/// In these seeds standbys grant the locks whenever they can, and faults are aimed at them.
pub const SPREAD_SEEDS: Range<u64> = 1 << 35..WALK_SEEDS.start;

/// In these seeds the applications are programs under `shoal run`, and make more new files.
pub const RING_SEEDS: Range<u64> = 1 << 33..1 << 34;

/// In these seeds an operator makes, reads and deletes snapshots.
pub const SNAPSHOT_SEEDS: Range<u64> = 1 << 32..RING_SEEDS.start;

/// In these seeds a search's first hits are found in a task of their own.
pub const CROWDED_SEEDS: Range<u64> = 1 << 31..SNAPSHOT_SEEDS.start;

/// In these seeds nodes keep many locks that they don't use, and are away for a while, one after another.
pub const ABSENCE_SEEDS: Range<u64> = 900_000_000..1_000_000_000;

#[derive(Debug, Clone)]
pub struct Plan {
    pub shape: Shape,
    pub nodes: usize,
    /// Applications on each node.
    pub workers: usize,
    /// How long faults go on.
    pub time: Duration,
    /// About how many calls are made in that time.
    pub calls: u32,
    pub deeds: Vec<(Deed, u32)>,
    /// How often a worker keeps to its own node's files, so that changes stay uncommitted.
    pub locality: f64,
    pub cancels: f64,
    pub has_kernels: bool,
    pub has_queries: bool,
    pub has_rings: bool,
    /// The workload writes more than the volume holds.
    pub fills: bool,
    pub faults: Vec<(Fault, u32)>,
    pub fault_gap: Duration,
}

pub fn one_of<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())]
}

fn millis(random: &mut Random, choices: &[u64]) -> Duration {
    Duration::from_millis(one_of(random, choices))
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(!seed);
        let fills = random.random_ratio(1, if SNAPSHOT_SEEDS.contains(&seed) { 5 } else { 12 });
        let micros = |random: &mut Random, choices| Duration::from_micros(one_of(random, choices));
        let mut shape = Shape {
            settings: settings(random),
            other_settings: Vec::new(),
            has_witnesses: false,
            physics: Physics {
                network_delay: micros(random, &[50, 500, 500, 5000]),
                disk_delay: micros(random, &[50, 2000, 2000, 20_000]),
                task_delay: micros(random, &[0, 1000, 20_000]),
                is_crowded: CROWDED_SEEDS.contains(&seed),
            },
            disks: if fills { 1 } else { random.random_range(1..=3) },
            disk_bytes: if fills { 64 * MIB } else { one_of(random, &[256 * MIB, 1 << 30, 1 << 51]) },
            servers: random.random_range(1..=3),
        };
        shape.settings = suited(shape.settings, seed, random);
        shape.other_settings = other_settings(seed);
        if OLD_STORE_SEEDS.contains(&seed) && !fills {
            shape.disks = random.random_range(2..=3);
        }
        let has_queries = QUERY_SEEDS.contains(&seed);
        let lease = shape.settings.lease;
        let mut weight = |usual: u32| usual * one_of(random, &[0, 1, 1, 1, 4]);
        let usual = Deed::iter().filter(|deed| *deed != Deed::Follow);
        let mut deeds: Vec<_> = usual.map(|deed| (deed, weight(deed.usual_weight()))).collect();
        let usual = Fault::iter().filter(|fault| *fault != Fault::Succession);
        let mut faults: Vec<_> = usual.map(|fault| (fault, weight(1))).collect();
        faults.shuffle(random);
        faults.truncate(one_of(random, &[2, 3, 5, usize::MAX]));
        faults.extend((!shape.other_settings.is_empty()).then_some((Fault::Succession, 1)));
        let all: u32 = deeds.iter().map(|(_, weight)| weight).sum();
        deeds.extend([(Deed::Ingest, 1 + all / 16), (Deed::Fill, if fills { 1 + all / 6 } else { 0 })]);
        if has_queries {
            deeds.extend([(Deed::Search, 1 + all / 4), (Deed::Tag, 1 + all / 4)]);
        }
        if HELPER_SEEDS.contains(&seed) {
            shape.servers = random.random_range(2..=4);
            let all: u32 = faults.iter().map(|(_, weight)| weight).sum();
            faults.push((Fault::AmbushHelper, 1 + all * one_of(random, &[1, 1, 8])));
        }
        if SPREAD_SEEDS.contains(&seed) {
            shape.servers = random.random_range(2..=4);
            deeds.extend([(Deed::Follow, one_of(random, &[0, 1 + all / 2])), (Deed::Mkdir, 1 + all / 16)]);
            let all: u32 = faults.iter().map(|(_, weight)| weight).sum();
            faults.push((Fault::AmbushLocks, 1 + all * one_of(random, &[1, 4, 100])));
        }
        if RING_SEEDS.contains(&seed) {
            deeds.push((Deed::Ingest, 1 + all / 4));
        }
        if WALK_SEEDS.contains(&seed) {
            deeds.extend([
                (Deed::Follow, 1 + all),
                (Deed::Mkdir, 1 + all / 8),
                (Deed::RenameDir, 1 + all / 8),
            ]);
        }
        if ABSENCE_SEEDS.contains(&seed) {
            let all: u32 = faults.iter().map(|(_, weight)| weight).sum();
            faults.push((Fault::Absence, 1 + all * one_of(random, &[2, 100])));
            deeds.extend([(Deed::Follow, one_of(random, &[0, 8])), (Deed::Mkdir, 4)]);
        }
        let plan = Self {
            nodes: one_of(random, &[1, 2, 2, 3, 3, 4, 6]),
            workers: random.random_range(1..=3),
            time: lease * one_of(random, &[4, 10, 20]),
            calls: one_of(random, &[200, 200, 600, 600, 600, 2000, 2000, 5000]),
            locality: one_of(random, &[0.0, 0.5, 0.95]),
            cancels: one_of(random, &[0.0, 0.02, 0.2]),
            has_kernels: random.random_ratio(1, 3),
            fault_gap: lease.mul_f64(one_of(random, &[0.05, 0.2, 0.2, 0.7, 2.0])),
            has_queries,
            has_rings: RING_SEEDS.contains(&seed) || SPREAD_SEEDS.contains(&seed) && seed.is_multiple_of(8),
            shape,
            deeds,
            fills,
            faults,
        };
        if ABSENCE_SEEDS.contains(&seed) {
            let (nodes, has_rings) = (plan.nodes.clamp(2, 4), seed.is_multiple_of(4));
            return Self {
                nodes,
                has_rings,
                time: lease * 20,
                calls: plan.calls.min(600),
                locality: 0.9,
                ..plan
            };
        }
        plan
    }
}

/// In half the seeds, processes differ in every setting.
fn other_settings(seed: u64) -> Vec<Settings> {
    let random = &mut Random::seed_from_u64(seed.rotate_left(32) ^ 1);
    let count = one_of(random, &[0, 7]);
    let draw = |_| {
        let drawn = suited(settings(random), seed, random);
        // A wrong lease shows only if it outlasts a failover and a fence.
        Settings { lease: drawn.lease * one_of(random, &[1, 1, 5]), ..drawn }
    };
    (0..count).map(draw).collect()
}

/// With what the seeds in a special range are for.
fn suited(mut settings: Settings, seed: u64, random: &mut Random) -> Settings {
    if seed >= MIDDLE_SEEDS {
        settings.page_bytes = one_of(random, &[256, KIB, KIB]);
        settings.deferral = one_of(random, &[Deferral::Always, Deferral::Always, Deferral::ByCost]);
        settings.shard_bytes = one_of(random, &[KIB, 32 * MIB]);
    }
    if HELPER_SEEDS.contains(&seed) {
        settings.shard_bytes = one_of(random, &[1, 512, 2 * KIB, 8 * KIB]);
        settings.page_bytes = one_of(random, &[128, 256, KIB]);
        settings.merge_delay = millis(random, &[0, 20, 100, 500]);
        settings.deferral = one_of(random, &[Deferral::Always, Deferral::ByCost, Deferral::ByCost]);
        settings.test_misdeed = one_of(random, &[Misdeed::None, Misdeed::Any]);
    }
    if SPREAD_SEEDS.contains(&seed) {
        (settings.leader_locks_per_s, settings.lock_stripe) = (0, one_of(random, &[256, 256, KIB]));
    }
    if ABSENCE_SEEDS.contains(&seed) {
        (settings.max_locks, settings.lock_idle_time) = (2048, Duration::from_secs(3600));
        settings.absence_timeout = 8 * settings.lease;
        if seed.is_multiple_of(3) {
            (settings.leader_locks_per_s, settings.lock_stripe) = (0, 256);
        }
    }
    if QUERY_SEEDS.contains(&seed) {
        settings.search_window_bytes = one_of(random, &[0, 128, 16 * MIB]);
        settings.search_tried_files = one_of(random, &[0, 2, 8 * KIB]);
    }
    settings
}

/// The last of each list is about the default.
#[allow(clippy::needless_update, reason = "a new setting starts at its default")]
fn settings(random: &mut Random) -> Settings {
    let heartbeat = millis(random, &[100, 250]);
    let lease = heartbeat * one_of(random, &[8, 14]);
    let drawn = Settings {
        page_bytes: one_of(random, &[128, 256, KIB, 4 * KIB, 16 * KIB]),
        inline_data_bytes: one_of(random, &[0, 64, 4 * KIB, 512]),
        inline_xattr_bytes: one_of(random, &[0, 64, 4 * KIB, 512]),
        journal_bytes: one_of(random, &[256 * KIB, 256 * KIB, MIB]),
        lease,
        heartbeat,
        leader_timeout: heartbeat * one_of(random, &[3, 6]),
        absence_timeout: lease * one_of(random, &[2, 6]),
        busy_time: millis(random, &[10, 5000, 750]),
        commit_interval: millis(random, &[20, 5000, 1000]),
        commit_item_bytes: one_of(random, &[KIB, 32 * KIB, 4 * MIB]),
        commit_data_bytes: one_of(random, &[16 * KIB, MIB, 16 * MIB]),
        item_cache_bytes: one_of(random, &[0, 8 * KIB, 16 * MIB]),
        node_cache_bytes: one_of(random, &[0, 64 * KIB, 16 * MIB]),
        max_locks: one_of(random, &[1, 16, 2048]),
        lock_idle_time: millis(random, &[0, 500, 30_000]),
        inode_grant: one_of(random, &[1, 16 * KIB]),
        space_grant_bytes: one_of(random, &[4 * KIB, MIB, 16 * MIB]),
        trim_step_spans: one_of(random, &[1, 16]),
        search_restarts: {
            // For a setting that has gone, so that each seed keeps its plan.
            millis(random, &[100, 10_000, 1000]);
            one_of(random, &[1, 16])
        },
        server_cache_bytes: one_of(random, &[0, 64 * KIB, 16 * MIB]),
        merge_delay: millis(random, &[0, 100, 2000]),
        shard_bytes: one_of(random, &[1, 8 * KIB, 32 * MIB]),
        server_threads: one_of(random, &[1, 3, 16]),
        backlog_runs: one_of(random, &[2, 20, 12_000]),
        backlog_bytes: one_of(random, &[16 * KIB, 1024 * MIB, 1024 * MIB]),
        backlog_chunks: one_of(random, &[2, 20, 3000]),
        backlog_hard_factor: one_of(random, &[2, 3]),
        compact_delay: millis(random, &[0, 2000, 400]),
        compact_fan_in: one_of(random, &[2, 3, 6]),
        compact_max_chunks: one_of(random, &[1, 4, 1024]),
        compact_slice_entries: one_of(random, &[2, 30, 8 * MIB]),
        list_entries: one_of(random, &[1, 4, 1024]),
        rest_time: millis(random, &[0, 0, 100, 5000]),
        pool_bytes: one_of(random, &[0, 2048 * MIB]),
        pool_extents: one_of(random, &[16, 64 * KIB]),
        ..Settings::default()
    };
    // Nothing more is drawn for these, so that a seed's other settings stay as they were.
    let search_leader_matches = match drawn.page_bytes {
        128 => 0,
        256 => 3,
        _ => KIB,
    };
    Settings {
        name_filter_misses: drawn.max_locks / 8,
        backlog_extents: 4 * drawn.pool_extents,
        search_leader_matches,
        leader_searches_per_s: if drawn.pool_extents == 16 { 0 } else { drawn.leader_searches_per_s },
        data_cache_bytes: drawn.node_cache_bytes,
        ..drawn
    }
}
