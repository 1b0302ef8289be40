//! Rates, from two of the leader's reports. They go by the leader's clock, so a slow answer bends none.

use std::collections::BTreeMap;

use serde::Serialize;
use shoal_disk::Traffic;
use shoal_format::Incarnation;
use shoal_format::status::{Committed, Status};

/// Each is for a second.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Rates {
    #[serde(flatten)]
    pub committed: Work,
    pub searches: f64,
    pub searches_refused: f64,
    pub lock_grants: f64,
    pub lock_recalls: f64,
    /// Of the stores that answered both times.
    pub disk_read_bytes: f64,
    pub disk_written_bytes: f64,
    pub disk_flushes: f64,
    pub by_member: BTreeMap<Incarnation, MemberRates>,
}

#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct MemberRates {
    #[serde(flatten)]
    pub committed: Work,
    /// Of files, from the node's cache too.
    pub reads: f64,
    pub read_bytes: f64,
    pub searches: f64,
}

#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Work {
    pub commits: f64,
    /// Inodes made, less those deleted.
    pub files: f64,
    pub tag_changes: f64,
    pub item_bytes: f64,
    pub data_bytes: f64,
}

impl Rates {
    /// `None` across a failover, since each leader counts from nothing.
    pub fn between(then: &Status, now: &Status) -> Option<Self> {
        let seconds =
            Some(now.led_s - then.led_s).filter(|seconds| then.term == now.term && *seconds > 0.0)?;
        let rate = |then: u64, now: u64| now.saturating_sub(then) as f64 / seconds;
        let work = |then: Committed, now: Committed| Work {
            commits: rate(then.commits, now.commits),
            files: now.inodes.wrapping_sub(then.inodes) as f64 / seconds,
            tag_changes: rate(then.tag_entries, now.tag_entries),
            item_bytes: rate(then.item_bytes, now.item_bytes),
            data_bytes: rate(then.data_bytes, now.data_bytes),
        };
        let mark = |name| {
            let [then, now] = [then, now].map(|status| status.marks.get(name).copied().unwrap_or(0));
            rate(then, now)
        };
        let disks = |count: fn(&Traffic) -> u64| {
            let both = then.traffic.iter().zip(&now.traffic).filter_map(|(then, now)| then.zip(*now));
            both.map(|(then, now)| rate(count(&then), count(&now))).sum()
        };
        let before: BTreeMap<_, _> = then.members.iter().map(|it| (it.incarnation, it)).collect();
        let by_member = now.members.iter().map(|member| {
            let then = before.get(&member.incarnation);
            // A member's tally ends when it is closed.
            let committed = then.map(|then| then.committed).filter(|_| member.committed.commits > 0);
            let (then, now) = then.and_then(|then| then.served).zip(member.served).unwrap_or_default();
            let rates = MemberRates {
                committed: work(committed.unwrap_or_default(), member.committed),
                reads: rate(then.reads, now.reads),
                read_bytes: rate(then.read_bytes, now.read_bytes),
                searches: rate(then.searches, now.searches),
            };
            (member.incarnation, rates)
        });
        Some(Self {
            committed: work(then.committed, now.committed),
            searches: mark("snapshot_asked"),
            searches_refused: mark("search_refused"),
            lock_grants: mark("lock_granted"),
            lock_recalls: mark("lock_recalled"),
            disk_read_bytes: disks(|traffic| traffic.bytes_read),
            disk_written_bytes: disks(|traffic| traffic.bytes_written),
            disk_flushes: disks(|traffic| traffic.flushes),
            by_member: by_member.collect(),
        })
    }
}
