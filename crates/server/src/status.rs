//! The leader's account of itself, for operators.

use std::collections::BTreeMap;

use futures::future::join_all;
use shoal_disk::Traffic;
use shoal_env::Instant;
use shoal_format::status::{Backlog, Limit, MemberStatus, Status, Tier, Wait};
use shoal_format::wire::News;

use crate::leader::Leader;
use crate::locks::Waiting;
use crate::published::Published;
use crate::roster::Roster;
use crate::{Work, backlog, compacting, merge};

/// The waits that are told of, and the holders that are named for each.
const WAITS: usize = 32;
const HOLDERS: usize = 4;

/// A store that is down must not keep the status from whoever is looking for that.
pub async fn traffic(leader: &Leader) -> Vec<Option<Traffic>> {
    let asked = leader
        .prompt_volume
        .disks()
        .map(|disk| leader.env.timeout(leader.settings.heartbeat, disk.traffic()));
    join_all(asked).await.into_iter().map(|answer| Some(answer.ok()?.ok()?.unwrap_or_default())).collect()
}

pub fn report(leader: &Leader, traffic: Vec<Option<Traffic>>) -> Status {
    let (news, now) = (leader.news(), leader.env.now());
    let locks = leader.locks.report(WAITS);
    let roster = leader.roster.lock();
    let published = leader.published.read();
    let catalog = &published.state.catalog;

    let members = published.state.accounts.members.iter().filter(|(_, member)| !member.is_helper).map(
        |(who, member)| {
            let seat = roster.seats.get(who);
            MemberStatus {
                name: member.name.clone(),
                incarnation: *who,
                standing: member.standing,
                connected: seat
                    .and_then(|seat| seat.holder)
                    .is_some_and(|holder| roster.outboxes.contains_key(&holder)),
                silent_s: seat.map_or(0.0, |seat| (now - seat.last_heard).as_secs_f64()),
                has_unsafe_sendfile: seat.is_some_and(|seat| seat.has_unsafe_sendfile),
                commits: member.counter,
                committed: published.tally.by_member.get(who).copied().unwrap_or_default(),
            }
        },
    );
    // Frozen files count as one more tier.
    let frozen = catalog.frozen().count();
    let top = catalog.files.get(frozen).map_or(0, |file| usize::from(file.tier)) + frozen.min(1);
    let mut tiers = vec![Tier::default(); top + 1];
    for file in &catalog.files {
        let tier = &mut tiers[top.min(file.tier.into())];
        tier.files += 1;
        tier.entries += file.entries();
        tier.bytes += file.segments().map(|segment| segment.space.bytes()).sum::<u64>();
        tier.compacting |= file.is_unfinished();
        tier.unmoved += file.unmoved.count.max(0) as u64;
    }
    Status {
        leader: leader.address.clone(),
        term: leader.term,
        led_s: (now - leader.diary.began).as_secs_f64(),
        recovering: locks.is_recovering,
        members: members.collect(),
        fences: leader.diary.fences(now),
        committed: published.tally.all,
        last_commit: catalog.last_commit,
        merged_through: catalog.main.floor,
        servers: leader.workers.report(),
        shards: leader.merger.shards(now),
        damage: merge::damage_report(&catalog.main),
        backlog: backlog(leader, &published, now),
        tiers,
        inodes: news.inodes,
        tags: catalog.ledgers.tags.count.max(0) as u64,
        total_bytes: news.total_bytes,
        free_bytes: news.free_bytes,
        traffic,
        locked_ranges: locks.ranges as u64,
        lock_waiters: locks.waiters as u64,
        waits: waits(locks.longest_waits, &roster, &published, now),
        marks: leader.env.marks().by_name(),
    }
}

pub fn backlog(leader: &Leader, published: &Published, now: Instant) -> Backlog {
    let settings = &leader.settings;
    let (runs, chunks) = (published.state.catalog.runs.len() as u64, published.chunks() as u64);
    let limit = |setting: &str, waiting, soft: u64, work| Limit {
        setting: setting.into(),
        waiting,
        soft,
        hard: soft.saturating_mul(settings.backlog_hard_factor),
        stops_writers: true,
        work: if work == Work::Merging { "merging" } else { "compaction" }.into(),
        held: leader.server.holds(work),
    };
    let files = backlog::fullest_tier(&published.state.catalog, settings).div_ceil(backlog::WHOLE);
    let age = |arrival: Option<Instant>| arrival.map_or(0.0, |at| (now - at).as_secs_f64());
    Backlog {
        runs,
        run_bytes: published.state.catalog.unmerged_bytes,
        chunks,
        merge_lag_s: age(published.oldest_run()),
        compact_lag_s: age(published.oldest_chunk()),
        pressure: f64::from(backlog::pressure(leader, published, now)) / f64::from(News::STOP),
        limits: vec![
            limit("backlog_runs", runs, settings.backlog_runs, Work::Merging),
            limit(
                "backlog_bytes",
                published.state.catalog.unmerged_bytes,
                settings.backlog_bytes,
                Work::Merging,
            ),
            limit("backlog_chunks", chunks, settings.backlog_chunks, Work::Compacting),
            limit("backlog_entries", published.chunk_entries, settings.backlog_entries, Work::Compacting),
            Limit {
                stops_writers: false,
                ..limit("compact_fan_in", files, compacting::most_inputs(settings), Work::Compacting)
            },
            Limit {
                work: "freeing".into(),
                held: false,
                ..limit(
                    "backlog_extents",
                    backlog::resting(leader, published),
                    settings.backlog_extents,
                    Work::Merging,
                )
            },
        ],
        refuses_searches: backlog::refuses_searches(published, settings),
    }
}

fn waits(all: Vec<Waiting>, roster: &Roster, published: &Published, now: Instant) -> Vec<Wait> {
    let members = &published.state.accounts.members;
    let seated = roster.seats.iter().filter_map(|(who, seat)| Some((seat.holder?, &members.get(who)?.name)));
    let names: BTreeMap<_, _> = seated.collect();
    let name = |holder| names.get(&holder).map_or("a node that has left".into(), |name| name.to_string());
    let describe = |Waiting { waiter, wants, ino, holders, since }| Wait {
        waiter: name(waiter),
        wants,
        ino,
        holder_count: holders.len() as u64,
        holders: holders.into_iter().take(HOLDERS).map(name).collect(),
        waited_s: (now - since).as_secs_f64(),
    };
    all.into_iter().map(describe).collect()
}
