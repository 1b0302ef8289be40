//! The leader's account of itself, for operators.

use std::sync::Arc;

use futures::future::join_all;
use shoal_disk::{Traffic, Volume};
use shoal_env::{Env, Instant};
use shoal_format::release::Since;
use shoal_format::spread::Round;
use shoal_format::status::{AbsentNode, Lineage, MemberStatus, Status, Tier, Wait, Wanted};
use shoal_format::{Settings, Term};
use siphasher::sip::SipHasher;

use crate::backlog::Backlog;
use crate::damaged_data::DamagedData;
use crate::events::Events;
use crate::locks::{Locks, Report, WAITS};
use crate::members::{Members, Roster};
use crate::merge::{self, Merger};
use crate::probes::Probes;
use crate::scrub::Scrubber;
use crate::upgrade::rolling::Peers;
use crate::view::{self, Published};
use crate::workers::Workers;

/// It only reads these parts.
pub struct Reporter {
    pub env: Env,
    pub settings: Settings,
    pub term: Term,
    /// See [`Lineage::lead`].
    pub lead: u64,
    pub address: String,
    pub prompt_volume: Volume,
    pub published: view::Reader,
    pub backlog: Arc<Backlog>,
    pub locks: Arc<Locks>,
    pub members: Arc<Members>,
    pub events: Arc<Events>,
    pub probes: Probes,
    pub damaged_data: Arc<DamagedData>,
    pub workers: Arc<Workers>,
    pub merger: Arc<Merger>,
    pub scrubber: Arc<Scrubber>,
    pub remover: Arc<crate::removal::Remover>,
    pub peers: Arc<Peers>,
}

/// Probes the disks too. A store that is down must not keep the status from whoever is looking for that.
pub async fn traffic(reporter: &Reporter) -> Vec<Option<Traffic>> {
    let asked = reporter
        .prompt_volume
        .disks()
        .map(|disk| reporter.env.timeout(reporter.settings.heartbeat, disk.traffic()));
    reporter.probes.start();
    let probed = reporter.env.timeout(reporter.settings.heartbeat, reporter.probes.until_answered());
    let (answers, _) = futures::join!(join_all(asked), probed);
    answers.into_iter().map(|answer| Some(answer.ok()?.ok()?.unwrap_or_default())).collect()
}

pub fn report(reporter: &Reporter, traffic: Vec<Option<Traffic>>) -> Status {
    let (news, now) = (reporter.backlog.news(), reporter.env.now());
    let (locks, rounds) = (reporter.locks.report(), reporter.members.lock_servers.rounds());
    let lock_servers = Vec::from_iter(rounds.iter().map(|round| round.status.clone()));
    let (processes, scrub) = (reporter.peers.processes(), reporter.scrubber.report());
    let damaged_data = reporter.damaged_data.report();
    let is_damaged = |disk| damaged_data.iter().any(|it| it.block.addr.disk() == disk);
    let removal = reporter.remover.report(is_damaged);
    let roster = reporter.members.roster.lock();
    let links = reporter.members.links.lock();
    let published = reporter.published.read();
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
                served: seat.and_then(|seat| seat.served),
                has_unsafe_sendfile: seat.is_some_and(|seat| seat.has_unsafe_sendfile),
                is_lossy: Since(links.is_lossy(*who)),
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
    let snapshots = published.state.snapshots();
    let absent = published.state.absent().into_iter().filter(|(_, opener)| !opener.has_ended);
    let nameless = published.state.features.totals().map(|totals| totals.nameless()).unwrap_or_default();
    Status {
        leader: reporter.address.clone(),
        term: reporter.term,
        led_s: (now - reporter.events.began).as_secs_f64(),
        recovering: locks.is_recovering || lock_servers.iter().any(|server| server.recovering),
        members: members.collect(),
        absent: Since(absent.map(|(incarnation, it)| AbsentNode { name: it.name, incarnation }).collect()),
        nameless_files: Since(nameless.files.try_into().unwrap_or(0)),
        nameless_bytes: Since(nameless.bytes.max(0).try_into().unwrap_or(u64::MAX)),
        fences: reporter.events.fences(now),
        committed: published.tally.all,
        lineage: Since(Lineage {
            copy: reporter.prompt_volume.arbiter().copy().map(|copy| copy.id),
            repairs: published.state.features.repairs(),
            lead: reporter.lead,
        }),
        volume: format!("{:016x}", SipHasher::new_with_keys(reporter.prompt_volume.id().0, 0).hash(b"")),
        last_commit: catalog.last_commit,
        merged_through: catalog.main.floor,
        servers: reporter.workers.report(),
        shards: reporter.merger.shards(now),
        damage: [merge::damage_report(&catalog.main), damaged_data].concat(),
        damaged_paths: reporter.damaged_data.paths(),
        scrub,
        backlog: reporter.backlog.report_on(&published, now),
        tiers,
        inodes: news.inodes,
        tags: catalog.ledgers.tags.count.max(0) as u64,
        total_bytes: news.total_bytes,
        free_bytes: news.free_bytes,
        snapshots: snapshots.live().filter(|it| !it.is_temporary()).count() as u64,
        snapshot_bytes: snapshots.held_bytes(),
        is_read_only: news.is_read_only,
        features: published.state.features.names(),
        upgraded_to: published.state.features.release(),
        can_upgrade: !published.state.features.upgrade(reporter.env.release()).is_empty(),
        processes,
        keys: published.state.machine_keys(),
        traffic,
        disks: reporter.probes.report(),
        removal,
        locked_ranges: lock_servers
            .iter()
            .map(|it| it.locked_ranges)
            .fold(locks.ranges as u64, u64::saturating_add),
        lock_waiters: lock_servers
            .iter()
            .map(|it| it.lock_waiters)
            .fold(locks.waiters as u64, u64::saturating_add),
        lock_servers,
        waits: waits(locks, &rounds, &roster, &published, now),
        marks: reporter.env.marks().by_name(),
    }
}

/// Ours and the lock servers' together.
fn waits(locks: Report, rounds: &[Round], roster: &Roster, published: &Published, now: Instant) -> Vec<Wait> {
    let members = &published.state.accounts.members;
    let holders = roster.seats.iter().flat_map(|(who, seat)| seat.holders().map(move |holder| (holder, who)));
    let seated = holders.filter_map(|(holder, who)| Some((holder, &members.get(who)?.name)));
    let mut waits = locks.waits(&seated.collect(), now);
    waits.extend(rounds.iter().flat_map(|round| round.waits.clone()));
    let is_idle = |wait: &Wait| wait.wants == Wanted::LastClose;
    waits.sort_by(|a, b| is_idle(a).cmp(&is_idle(b)).then(b.waited_s.total_cmp(&a.waited_s)));
    waits.truncate(WAITS);
    waits
}
