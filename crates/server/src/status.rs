//! The leader's account of itself, for operators.

use shoal_format::status::{Backlog, MemberStatus, Status, Tier};
use shoal_format::wire::News;

use crate::leader::Leader;

pub fn report(leader: &Leader) -> Status {
    let (news, now) = (leader.news(), leader.env.now());
    let roster = leader.roster.lock();
    let published = leader.published.read();
    let catalog = &published.state.catalog;

    let members = published.state.accounts.members.iter().map(|(who, member)| {
        let seat = roster.seats.get(who);
        MemberStatus {
            name: member.name.clone(),
            incarnation: *who,
            standing: member.standing,
            connected: seat
                .and_then(|seat| seat.holder)
                .is_some_and(|holder| roster.outboxes.contains_key(&holder)),
            silent_s: seat.map_or(0.0, |seat| (now - seat.last_heard).as_secs_f64()),
            commits: member.counter,
        }
    });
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
    }
    let (locked_ranges, lock_waiters) = roster.locks.counts();
    Status {
        leader: leader.address.clone(),
        term: leader.term,
        recovering: roster.locks.is_recovering(),
        members: members.collect(),
        last_commit: catalog.last_commit,
        merged_through: catalog.main.through,
        backlog: Backlog {
            runs: catalog.runs.len() as u64,
            run_bytes: published.run_bytes,
            chunks: published.chunks() as u64,
            merge_lag_s: published.oldest_run().map_or(0.0, |at| (now - at).as_secs_f64()),
            pressure: f64::from(news.pressure) / f64::from(News::STOP),
        },
        tiers,
        inodes: news.inodes,
        tags: catalog.ledgers.tags.count.max(0) as u64,
        total_bytes: news.total_bytes,
        free_bytes: news.free_bytes,
        locked_ranges: locked_ranges as u64,
        lock_waiters: lock_waiters as u64,
        marks: leader.env.marks().by_name(),
    }
}
