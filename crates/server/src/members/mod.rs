//! What becomes of a node that goes silent.
//!
//! It is left alone until its lease is over *and* somebody needs its locks, so a pause usually costs
//! nothing. An outage that hits everybody doesn't count against it (`outages`), and losses on its own link buy it time (`links`).
//! Nor is it fenced while its kernel may still answer from its cache (`wardens`).
//!
//! At first a fence only stops its commits. It forfeits the locks that are needed, and may come back (`forfeits`).
//! One that has yet to declare its locks to a new leader may have a stand-in for that (`stand_ins`).
//! It is closed for good only if that won't do, if it has nothing to lose, or if it stays away for too long.
//!
//! That goes in this order: it is closed in the journal, which ends its commits; it is fenced
//! at the disks, which ends its writes; and only then are its locks and space handed on. Each step
//! can be repeated, so a new leader just carries on.

mod away;
mod commits;
mod forfeits;
mod knocks;
mod leases;
mod links;
mod lock_servers;
mod notices;
mod outages;
mod owed;
mod retelling;
mod roster;
mod stand_ins;
mod warden_lines;
mod wardens;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_env::{Env, Instant, Mark, Meter, Milestone, Signal};
use shoal_format::accounts::Standing;
use shoal_format::record::Record;
use shoal_format::spread::LockMap;
use shoal_format::wire::{Presses, ToNode};
use shoal_format::{ExtentSet, Incarnation, Settings};
use tracing::warn;

use self::away::Countdowns;
pub use self::commits::Late;
use self::forfeits::Forfeit;
use self::knocks::Knocks;
pub use self::leases::with_slack;
use self::links::{Links, Meters};
pub use self::lock_servers::{LockServers, Question};
use self::notices::Notices;
pub use self::notices::Posted;
use self::outages::Outages;
use self::retelling::Retelling;
pub use self::roster::Roster;
use self::roster::Seat;
pub use self::warden_lines::WardenLine;
use self::wardens::Wardens;
pub use self::wardens::find_wardens;
use crate::events::{Accused, Events};
use crate::journal::Journal;
use crate::locks::{Awaited, Locks};
use crate::view;

/// A leader that has lost most nodes steps aside after a lease, or this long if that is sooner. Every sync is waiting.
const LONGEST_DEAFNESS: Duration = Duration::from_secs(15);

const LOCKS_NEEDED: &str = "its lease is over and another node needs its locks";

pub struct Members {
    env: Env,
    settings: Settings,
    volume: Volume,
    published: view::Reader,
    journal: Arc<Journal>,
    locks: Arc<Locks>,
    events: Arc<Events>,
    pub roster: Mutex<Roster>,
    pub notices: Notices,
    wardens: Wardens,
    /// It nests inside the roster's mutex.
    pub links: Mutex<Links>,
    meters: Meters,
    pub lock_servers: LockServers,
    countdowns: Countdowns,
    /// A member has been closed.
    closed: Signal,
    death: tokio::sync::Notify,
}

/// What [`Members`] is given to work with.
pub struct Tools {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub locks: Arc<Locks>,
    pub events: Arc<Events>,
}

impl Members {
    pub async fn hear_every_disk(&self) {
        join_all(Vec::from_iter(self.volume.disks().map(|disk| disk.lead()))).await;
    }

    /// Any lease from an earlier leader was asked for before `took_lead`.
    pub fn new(
        Tools { env, settings, volume, published, journal, locks, events }: Tools,
        took_lead: Instant,
    ) -> Self {
        let roster = Mutex::new(Roster::new(&published.read().state, &settings, took_lead));
        let links = Mutex::new(Links::new(&settings, published.read().state.lossy_links()));
        let (notices, lock_servers, countdowns, closed) = Default::default();
        let members = Self {
            env,
            settings,
            volume,
            published,
            journal,
            locks,
            events,
            roster,
            notices,
            wardens: Wardens::default(),
            links,
            meters: Meters::default(),
            lock_servers,
            countdowns,
            closed,
            death: Default::default(),
        };
        members.announce_closed();
        members
    }

    pub fn with_roster<T>(&self, change: impl FnOnce(&mut Roster) -> T) -> T {
        change(&mut self.roster.lock())
    }

    /// Gives what to call whenever bytes arrive on one of a node's connections. Its packets are counted while that lasts.
    pub fn listen_to(self: Arc<Self>, who: Incarnation, meter: Meter) -> impl FnMut(&[u8]) {
        let (mut noted, metered) = (None, self.meters.add(who, meter));
        move |_| {
            let (now, _held) = (self.env.now(), &metered);
            if noted.is_none_or(|noted| now - noted >= self.settings.heartbeat / 2) {
                noted = Some(now);
                self.with_roster(|roster| roster.note_bytes(who, now));
            }
        }
    }

    /// Has the servers of `map` grant the locks on keys, or with `None` ourselves. To the nodes it is like a failover.
    pub fn move_locks(&self, map: Option<LockMap>) {
        self.with_roster(|roster| {
            self.locks.start_over();
            roster.move_locks(map);
            self.end_recovery_if_due(roster);
        });
    }

    /// Under the roster's mutex, or the locks might have moved meanwhile.
    fn end_recovery_if_due(&self, roster: &Roster) {
        if roster.have_all_declared() {
            self.locks.end_recovery();
        }
    }

    /// For each batch that is published.
    pub fn observe(&self, records: &[Record]) {
        if records.iter().any(|record| matches!(record, Record::Closed { .. } | Record::Away { .. })) {
            self.announce_closed();
        }
    }

    fn announce_closed(&self) {
        for (&who, member) in &self.published.read().state.accounts.members {
            if member.standing != Standing::Open {
                self.env.witness(Milestone::Closed { who, counter: member.counter });
            }
        }
        self.closed.raise();
    }

    pub fn has_evicted(&self, who: Incarnation) -> bool {
        self.published.read().state.accounts.evicted.contains(&who)
    }

    async fn close(&self, accused: Accused, record: Record) {
        let is_news = !self.published.read().state.forfeiting().contains_key(&accused.who);
        // Refused only if it has just left by itself.
        let closed = match record {
            Record::Away { who, left } => self.close_for(who, left).await,
            record => self.journal.append(record).await,
        };
        if closed.is_ok() && is_news {
            self.events.note_fence(accused);
        }
    }

    fn accuse(&self, who: Incarnation, why: &'static str, silence: Duration) -> Accused {
        let name = self.published.read().state.accounts.members.get(&who).map(|member| member.name.clone());
        Accused { who, name: name.unwrap_or_default(), why, silence }
    }
}

enum Verdict {
    /// Most nodes are silent, so it may well be we who are cut off.
    StepAside,
    /// These are to be fenced, for these reasons and by these records. One with no record is to forfeit its locks.
    /// The flag says whether most nodes are in touch.
    Close(Vec<(Accused, Option<Record>)>, bool),
}

/// Runs until this leader should step aside. `servers` counts those that it is in touch with, and itself.
/// `own_turn` says how many terms ago this server last stepped aside.
pub async fn watch(
    members: Arc<Members>,
    own_turn: Option<u64>,
    servers: impl Fn() -> usize,
    mut each_round: impl FnMut(),
) -> Result<()> {
    let Members { env, settings, journal, .. } = &*members;
    let turns_given = || journal.ahead(|accounts| accounts.stepped_aside).0;
    let mut outages = Outages::new(settings, turns_given() > 0, env.now());
    let (mut retelling, mut most_servers) = (Retelling::default(), 1);
    let (mut knocks, patience) = (Knocks::new(env.now()), settings.lease.min(LONGEST_DEAFNESS));
    members.close_inherited_forfeits().await;
    loop {
        let before = env.now();
        // One that has just died may be waiting for its last sizes to be told.
        let is_new = |seat: &Seat| {
            !seat.closing && seat.died.is_some_and(|died| before - died < 2 * settings.heartbeat)
        };
        let hurries = members.with_roster(|roster| roster.seats.values().any(is_new));
        let _ = env.timeout(settings.heartbeat / if hurries { 8 } else { 1 }, members.death.notified()).await;
        each_round();
        try_join_all(members.volume.disks().map(|disk| disk.confirm_lead())).await?;
        let is_wanted = knocks.is_anyone_shut_out(&**members.volume.arbiter(), patience, env.now()).await?;
        let now = env.now();
        let (turns, servers) = (turns_given(), servers().min(u8::MAX.into()));
        most_servers = servers.max(most_servers);
        let packets = members.meters.read();
        let silent = members.with_roster(|roster| {
            let links = &mut *members.links.lock();
            links.judge(&roster.seats.iter().map(|(who, it)| (*who, it.last_heard)).collect(), &packets, now);
            outages.observe(before, &roster.seats, links, now);
            let is_silent = |seat: &&Seat| outages.silence(seat.last_heard, now) > settings.longest_silence();
            roster.seats.values().filter(is_silent).flat_map(Seat::holders).collect()
        });
        members.locks.tick(silent).await;
        let verdict = members.with_roster(|roster| {
            assign_sweeps(&members, roster);
            retelling.go_on(&members, roster, now);
            // A successor that hears no node at all passes the lead on too, until each server has tried.
            // Some may be cut off from us as well, so that is known only when the lead has come round.
            let has_come_round = own_turn.is_some_and(|ago| ago <= turns.into());
            let may_be_another = usize::from(turns) + 1 < servers || !has_come_round;
            // A link that loses packets may be faulty or full. Only another server can show which, so one gets a try.
            // Not if a sound node and every standby still get through: they are all on our side of the losses.
            let links = &*members.links.lock();
            let is_any_sound =
                || roster.seats.iter().any(|(who, it)| links.is_sound(*who, it.last_heard, now));
            let may_do_better =
                !links.is_congested() || most_servers > 1 && (servers < most_servers || !is_any_sound());
            let may_step_aside =
                may_do_better && (turns == 0 || may_be_another && !outages.has_heard_anyone());
            // Heartbeats may keep getting through on such a link, so that nobody is ever missed while everybody crawls.
            if turns == 0 && most_servers > 1 && links.has_congestion_lasted(now) && !is_any_sound() {
                return Verdict::StepAside;
            }
            if roster.seats.values().any(|seat| !seat.closing) {
                knocks = Knocks::new(now);
            } else if is_wanted {
                return Verdict::StepAside;
            }
            judge(&members, roster, &retelling, &outages, links, may_step_aside, now)
        });
        match verdict {
            Verdict::StepAside => {
                warn!(
                    event = "stepped_aside",
                    "most nodes are silent; letting another server try before they are fenced"
                );
                env.mark(Mark::SteppedAside);
                members.record_lossy_links().await;
                let _ = journal.append(Record::SteppedAside { lately: true }).await;
                return Ok(());
            }
            Verdict::Close(silent, in_touch) => {
                let close = async |(accused, record)| match record {
                    Some(record) => members.close(accused, record).await,
                    None => _ = members.begin_forfeit(accused).await,
                };
                join_all(silent.into_iter().map(close)).await;
                if turns > 0 && in_touch {
                    let _ = journal.append(Record::SteppedAside { lately: false }).await;
                }
            }
        }
    }
}

fn judge(
    members: &Members,
    roster: &mut Roster,
    retelling: &Retelling,
    outages: &Outages,
    links: &Links,
    may_step_aside: bool,
    now: Instant,
) -> Verdict {
    let settings = &members.settings;
    // A node whose connection broke while it was joining is a member that we have never heard.
    for (who, _) in members.published.read().state.accounts.open_nodes() {
        roster.seats.entry(who).or_insert_with(|| Seat::new(now));
    }
    for (_, seat) in roster.seats.iter_mut().filter(|(who, seat)| members.awaits_welcome(**who, seat)) {
        seat.last_heard = now;
    }
    let silence = |seat: &Seat| outages.silence(seat.last_heard, now);
    let is_expired = |seat: &Seat| seat.died.is_some() || silence(seat) > with_slack(settings.lease);

    let unclosed = || roster.seats.iter().filter(|(_, seat)| !seat.closing);
    let patience = settings.lease.min(LONGEST_DEAFNESS);
    // On such a link stray bytes get through, but only a heartbeat shows that a node is served.
    let last_sign = |seat: &Seat| if links.is_congested() { seat.last_heard } else { seat.last_sign() };
    let is_anyone_missed =
        unclosed().any(|(_, seat)| outages.silence(last_sign(seat), now) > with_slack(patience));
    // The silence of a node that is evicted, dead or fenced is no sign that we are cut off.
    let counts = |(who, seat): &(&Incarnation, &Seat)| {
        !members.has_evicted(**who) && seat.died.is_none() && !roster.is_forfeiting(**who)
    };
    let open = || unclosed().filter(counts);
    let is_heard = |seat: &Seat| seat.has_spoken() && now - last_sign(seat) <= patience / 2;
    // If its machine answers, it isn't we who are cut off. But that passes, so it must not start the turns over.
    let may_be_reached = |(who, seat): &(&Incarnation, &Seat)| {
        is_heard(seat)
            || !links.is_congested()
                && now - seat.last_heard > settings.lease
                && members.wardens.lingers(**who, seat)
    };
    let most_are_silent = 2 * open().filter(may_be_reached).count() < open().count();
    let in_touch =
        !links.is_congested() && 2 * open().filter(|(_, seat)| is_heard(seat)).count() > open().count();
    if is_anyone_missed && most_are_silent && may_step_aside {
        return Verdict::StepAside;
    }

    let owing = if retelling.is_done() { BTreeSet::new() } else { roster.may_owe_notices.clone() };
    let pressing = |least| {
        open().filter(move |(_, seat)| seat.presses >= least && now - seat.last_heard <= settings.lease)
    };
    let are_keys_needed = pressing(Presses::ForAnyLock).next().is_some();
    let askers = pressing(Presses::ForFileLocks).filter_map(|(_, seat)| seat.holder).collect();
    let (keys, file_locks) = (members.locks.awaited(), members.locks.awaited_for_file_locks(&askers));
    let (mut silent, mut stood_in, mut must_move) = (Vec::new(), Vec::new(), false);
    roster.seats.iter_mut().for_each(|(who, seat)| members.look_at_guard(*who, seat));
    for (who, seat) in roster.seats.iter_mut().filter(|(_, seat)| !seat.closing && is_expired(seat)) {
        let is_among = |awaited: &Awaited| {
            seat.undeclared && awaited.undeclared
                || seat.holder.is_some_and(|it| awaited.holders.contains(&it))
        };
        // A stand-in's file locks are only a guess.
        let is_suspected = is_among(&file_locks) && seat.stood_in_with.is_some() && !seat.undeclared;
        let is_fence_needed = is_among(&file_locks) && !is_suspected
            || are_keys_needed
                && (members.lock_servers.await_hello_of(*who) || members.notices.awaits_commit_of(*who));
        let lingers = members.wardens.lingers(*who, seat);
        let is_overdue =
            silence(seat) > settings.absence_timeout && *seat.commit_missed.lock() == Some(seat.last_heard);
        let is_needed = is_fence_needed
            || is_suspected
            || are_keys_needed && (is_among(&keys) || members.lock_servers.await_node(*who))
            // Only a guard tells the next leader that this kernel may lack a size whose writer has gone.
            || lingers && (is_overdue || members.notices.has_stand_ins());
        let is_excused =
            silence(seat) <= settings.absence_timeout && links.excuse(*who, seat.last_sign(), now);
        let is_to_blame =
            !is_excused && outages.own_silence(seat.last_sign(), now) > with_slack(settings.lease);
        let is_untold = members.notices.has_untold_size(*who) || owing.contains(who);
        let may_come_back = silence(seat) <= settings.absence_timeout && seat.forfeit != Forfeit::Inherited;
        let why = if seat.died.is_none() && now <= roster.leases.end(*who, seat.last_heard, with_slack) {
            continue;
        } else if is_untold && silence(seat) <= settings.absence_timeout {
            // Or the next holder could show an end that a later call elsewhere would miss.
            continue;
        } else if is_untold
            && (seat.undeclared || roster.lock_map.is_some())
            && *seat.moves_when_due.get_or_insert(roster.moves) == roster.moves
        {
            // Our table doesn't show which files to keep. After a move, each follower's hello names them.
            must_move = true;
            continue;
        } else if members.has_evicted(*who) {
            "an operator has evicted it"
        } else if seat.died.is_some() {
            "its process has ended"
        } else if is_needed
            && is_to_blame
            && match lingers {
                true => members.may_stand_in_for(*who, seat) || members.may_guard(*who, seat, silence(seat)),
                false => {
                    members.may_stand_in_for(*who, seat)
                        && may_come_back
                        && members.wardens.is_connected(*who)
                }
            }
        {
            if is_overdue {
                Members::give_up_on(seat);
            }
            match roster.lock_map {
                Some(_) => {
                    members.lock_servers.complain("a node is stopped, and others need its locks".into())
                }
                None => stood_in.push(members.accuse(*who, LOCKS_NEEDED, now - seat.last_heard)),
            }
            continue;
        } else if lingers || seat.guard.is_some() {
            continue;
        } else if seat.forfeit == Forfeit::Inherited || is_needed && is_to_blame && seat.undeclared {
            "it didn't come back after a failover"
        } else if is_needed && is_to_blame {
            if !is_fence_needed && may_come_back && members.is_worth_keeping(*who, seat) {
                if is_suspected {
                    members.take_file_locks(seat);
                }
                if members.take_locks(*who, seat) {
                    seat.holder.inspect(|holder| _ = roster.outboxes.remove(holder));
                    silent.push((members.accuse(*who, LOCKS_NEEDED, now - seat.last_heard), None));
                }
                continue;
            }
            LOCKS_NEEDED
        } else if silence(seat) > settings.absence_timeout
            && !links.is_struggling(*who, seat.last_sign(), now)
        {
            "it has been silent for too long"
        } else {
            let mark = if is_excused { Mark::LossExcused } else { Mark::OutageExcused };
            members.env.marks().add(mark, is_needed.into());
            continue;
        };
        seat.closing = true;
        let (who, left) = (*who, members.time_to_return(*who, silence(seat)));
        let may_have_files = (seat.holder.is_some() || seat.undeclared) && seat.died.is_none();
        let record = if may_have_files && !left.is_zero() && !members.has_evicted(who) {
            Record::Away { who, left }
        } else {
            Record::Closed { who, has_orphans: true }
        };
        silent.push((members.accuse(who, why, now - seat.last_heard), Some(record)));
    }
    silent
        .extend(stood_in.into_iter().filter(|it| members.go_on_without(roster, it.who)).map(|it| (it, None)));
    if must_move && roster.lock_map.is_some() {
        members.lock_servers.complain("a node lacks a size whose writer has gone".into());
    } else if must_move {
        members.locks.start_over();
        roster.move_locks(None);
    }
    Verdict::Close(silent, in_touch)
}

/// Tells the journal what a successor must know of absent and lossy nodes. Apart from the watch, since it may have to wait for room.
pub async fn keep_records(members: Arc<Members>) -> Result<()> {
    loop {
        members.record_absences().await;
        members.record_lossy_links().await;
        members.env.sleep(members.settings.heartbeat).await;
    }
}

/// Asks connected nodes to take over the orphans of fenced ones.
fn assign_sweeps(members: &Members, roster: &mut Roster) {
    let all = &members.published.read().state.accounts.members;
    roster.sweepers.retain(|who, sweeper| all.contains_key(who) && roster.outboxes.contains_key(sweeper));
    let mut connected = roster.outboxes.iter().cycle();
    for (who, _) in all.iter().filter(|(_, member)| member.standing == Standing::Fenced && member.unswept) {
        if !roster.sweepers.contains_key(who)
            && let Some((sweeper, outbox)) = connected.next()
        {
            outbox.send(&ToNode::Sweep(*who));
            roster.sweepers.insert(*who, *sweeper);
        }
    }
}

/// Fences closed members at the disks, and hands on what they held, in pieces that fit the journal.
pub async fn reclaim(members: Arc<Members>) -> Result<()> {
    let most_extents = (members.journal.max_record() / 32) as usize;
    let unfinished = || {
        let all = &members.published.read().state.accounts.members;
        let unfinished = all.iter().filter(|(_, member)| match member.standing {
            Standing::Open => false,
            Standing::Closed => true,
            Standing::Fenced => !member.grant.is_empty(),
        });
        let pieces = unfinished.map(|(who, member)| (*who, member.grant.iter().take(most_extents).collect()));
        Some(pieces.collect::<Vec<(Incarnation, ExtentSet)>>()).filter(|pieces| !pieces.is_empty())
    };
    loop {
        let pieces = members.closed.until(unfinished).await;
        let closed: Vec<Incarnation> = pieces.iter().map(|(who, _)| *who).collect();
        try_join_all(members.volume.disks().map(|disk| disk.fence(&closed))).await?;
        let holders = members.with_roster(|roster| {
            for (who, seat) in closed.iter().filter_map(|who| Some((*who, roster.seats.get(who)?))) {
                let is_known = !seat.undeclared && roster.lock_map.is_none();
                members.locks.keep_open_files(who, seat.holder.filter(|_| is_known));
                if let Some(holder) = seat.holder.filter(|_| is_known) {
                    members.notices.keep_untold_files(who, holder, &members.locks);
                }
            }
            roster.remove(&closed)
        });
        members.locks.depart(&holders);
        members.with_roster(|roster| members.end_recovery_if_due(roster));
        let records =
            pieces.into_iter().map(|(who, space)| members.journal.append(Record::Reclaimed { who, space }));
        try_join_all(records).await.expect("a closed member's grant changes only here");
    }
}
