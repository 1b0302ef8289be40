//! Finds the leader, stays connected to it, and keeps the lease.
//!
//! A node that has been silent may have to give up some locks first (`locks/forfeit.rs`).
//! One that finds itself fenced rejoins as a new incarnation if all that programs asked of it was
//! committed, and it held no file locks. If not, it ends: no later sync may vouch for lost changes.

pub mod generations;
pub mod heartbeat;
pub mod link;
pub mod lock_servers;
pub mod revoked_keys;
pub mod waits;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_disk::{Access, Device, Volume};
use shoal_env::handshake::{self, WrongVersion};
use shoal_env::{Env, FrameReader, Mark, Outbox, Side};
use shoal_format::forfeit::Forfeited;
use shoal_format::key::range;
use shoal_format::spread::LockMap;
use shoal_format::wire::{Call, Greeting, Purpose, ToNode, Welcome};
use shoal_format::{Incarnation, Term};
use tokio::sync::Notify;
use tracing::{debug, info, warn};

use crate::locks::Forfeit;
use crate::state::{Core, Ending, Life};
use crate::{Error, Result, search};

pub struct Greeted {
    pub greeting: Greeting,
    address: String,
    reader: FrameReader,
    outbox: Outbox,
    writing: BoxFuture<'static, std::io::Result<()>>,
}

/// A store that thousands of nodes dial at once keeps some waiting for longer than one attempt lasts. So an attempt
/// that was slow to fail is made again, a few times. One that was refused is not.
pub async fn open_disks(env: &Env, devices: &[Arc<dyn Device>], cache_bytes: u64) -> Result<Volume> {
    const ATTEMPTS: u32 = 4;
    const SLOW: Duration = Duration::from_secs(2);
    let mut attempts = 0;
    loop {
        let began = env.now();
        attempts += 1;
        match Volume::open(devices, Access::Observer, cache_bytes).await {
            Err(shoal_disk::Error::Unreachable { .. }) if attempts < ATTEMPTS && env.now() - began > SLOW => {
            }
            opened => return Ok(opened?),
        }
    }
}

fn no_leader(why: impl ToString) -> Error {
    Error::NoLeader(why.to_string())
}

/// Says hello to whoever the disk says leads. `patience` begins again whenever that one answers, or says that it is working on it.
pub async fn greet(
    env: &Env,
    volume: &Volume,
    patience: Duration,
    purpose: impl FnOnce() -> Purpose,
) -> Result<Greeted> {
    let lead = volume.arbiter().lead().await?;
    let address = lead.address.ok_or_else(|| no_leader("no server has taken the lead"))?;
    let is_working = Notify::new();
    let greeting = async {
        let stream = env.secure(env.connect(&address).await?, Side::Client).await?;
        is_working.notify_one();
        let (mut reader, outbox, writing) = handshake::as_client(env, stream).await?;
        is_working.notify_one();
        let mut writing = writing.boxed();
        outbox.send(&volume.hello(purpose()));
        loop {
            let greeting = tokio::select! {
                biased;
                greeting = reader.read() => greeting?,
                written = &mut writing => return Err(written.expect_err("we hold an outbox")),
            };
            match greeting {
                Greeting::Working => is_working.notify_one(),
                greeting => {
                    return Ok(Greeted { greeting, address: address.clone(), reader, outbox, writing });
                }
            }
        }
    };
    // A leader that is paused accepts the connection and says nothing.
    let silence = async {
        loop {
            if let Err(late) = env.timeout(patience, is_working.notified()).await {
                return late;
            }
        }
    };
    let greeted = tokio::select! {
        biased;
        greeted = greeting => greeted,
        late = silence => Err(late.into()),
        replaced = replaced(env, volume, lead.term, patience / 16) => return replaced.and(Err(no_leader("it was replaced"))),
    };
    let explain = |error: std::io::Error| match WrongVersion::inside(&error) {
        Some(why) => Error::Refused(why.to_string()),
        None => no_leader(format!("{address}: {error}")),
    };
    match greeted.map_err(explain)? {
        Greeted { greeting: Greeting::Outdated(why), .. } => Err(shoal_disk::Error::from(why).into()),
        Greeted { greeting: Greeting::WrongVolume, .. } => {
            Err(no_leader(format!("{address} serves another volume, or another copy of this one")))
        }
        greeted => Ok(greeted),
    }
}

/// Returns once the disk has a later term than `term`.
async fn replaced(env: &Env, volume: &Volume, term: Term, interval: Duration) -> Result<()> {
    env.sleep(interval).await;
    while !is_replaced(env, volume, term, interval).await? {}
    Ok(())
}

/// Says yes as soon as the disk has a later term, and no only after one to four `interval`s.
async fn is_replaced(env: &Env, volume: &Volume, term: Term, interval: Duration) -> Result<bool> {
    let pause = env.sleep(interval);
    if volume.arbiter().lead_after(term, 4 * interval).await?.term > term {
        return Ok(true);
    }
    pause.await;
    Ok(false)
}

pub async fn stay_connected(core: Arc<Core>) {
    let trying = async {
        let (mut unsettled, mut token) = (None, core.env.random());
        let mut waiting_since = core.env.now();
        loop {
            let former_token = token;
            let ended = connect(&core, &mut unsettled, &mut token).await;
            core.with(|state| {
                state.link.disconnect();
                state.locks.forget_recalls();
            });
            // Each answer to a hello changes the token.
            if token != former_token {
                waiting_since = core.env.now();
            }
            match ended {
                Ok(()) => continue,
                Err(why @ (Error::NoLeader(_) | Error::Disk(shoal_disk::Error::Unreachable { .. }))) => {
                    debug!("{why}")
                }
                Err(error) => return core.with(|state| state.end(Ending::Failed(error))),
            }
            // A leader with no members misses nobody, so it has to be told.
            if core.env.now() - waiting_since > core.settings.lease {
                let _ = core.volume.arbiter().knock().await;
                waiting_since = core.env.now();
            }
            core.env.sleep(core.settings.heartbeat / 4).await;
        }
    };
    tokio::select! {
        biased;
        () = core.ended.when(|| core.state.lock().ending.is_some()) => {}
        () = trying => {}
    }
}

/// One connection, from its hello to its end.
///
/// `unsettled` is an incarnation that we were given, but couldn't open the disks as. We ask after it
/// before we ask for another, or we would never hear that it has been evicted. For the same reason we
/// join with the same `token` until we have an answer.
async fn connect(core: &Core, unsettled: &mut Option<Incarnation>, token: &mut u64) -> Result<()> {
    let Core { env, volume, .. } = core;
    core.wait(|state| (!state.doubts_disks).then_some(())).await?;
    let (given, joining_as) = (*unsettled, *token);
    let purpose = || {
        core.with(|state| match state.life.as_ref().map(|life| life.who).or(given) {
            Some(who) => Purpose::Resume {
                who,
                locks: state.declare_locks(),
                file_locks: state.declare_file_locks(),
                behind: state.long_behind(core.settings.absence_timeout / 2),
                attempt: state.link.next_attempt(),
            },
            None => Purpose::Join {
                name: core.name.clone(),
                token: joining_as,
                attempt: state.link.next_attempt(),
            },
        })
    };
    // Joining writes to the journal.
    let patience =
        core.with(|state| if state.life.is_some() { state.lease() / 2 } else { state.lease() * 2 });
    let Greeted { greeting, address, mut reader, outbox, mut writing } =
        greet(env, volume, patience, purpose).await.map_err(|error| match error {
            // A server of another release may give way again, and we may have changes that aren't synced.
            Error::Refused(why) if core.with(|state| state.life.is_some()) => Error::NoLeader(why),
            error => error,
        })?;
    *token = token.wrapping_add(1);
    let welcome = match greeting {
        Greeting::Welcome(welcome)
            if welcome.news.main.0.is_sound() && welcome.lock_map.iter().all(LockMap::is_sound) =>
        {
            welcome
        }
        Greeting::Fenced { .. } if unsettled.take().is_some() || core.with(|state| state.life.is_none()) => {
            return Ok(());
        }
        Greeting::Fenced { counter } => return fenced(core, counter),
        Greeting::Forfeited(forfeited) if forfeited.is_sound() => {
            return forfeit(core, forfeited, patience).await;
        }
        Greeting::Evicted => return Err(Error::Evicted),
        _ => return Err(Error::unexpected()),
    };
    let (term, who, lock_map) = (welcome.term, welcome.who, welcome.lock_map.clone());
    *unsettled = Some(welcome.who);
    core.with(|state| state.link.leader.clone_from(&address));
    if !settle_in(core, welcome, outbox).await? {
        return Ok(());
    }
    *unsettled = None;

    let (ask_to_dial, asked_to_dial) = futures::channel::mpsc::unbounded();
    let reading = async {
        loop {
            let message: ToNode = reader.read().await?;
            if !message.is_sound() {
                return Err(std::io::Error::other("it sent nonsense"));
            }
            if let ToNode::LocksMoved = message {
                return Ok(());
            } else if let ToNode::Dial { ticket, servers } = &message {
                let _ = ask_to_dial.unbounded_send((*ticket, servers.clone()));
            }
            core.with(|state| {
                state.link.last_heard = env.now();
                state.link.answers += u64::from(matches!(message, ToNode::Reply { .. } | ToNode::Grant(_)));
                state.receive(0, message)
            });
        }
    };
    let ended = tokio::select! {
        biased;
        read = reading => read.map_err(no_leader),
        written = &mut writing => written.map_err(no_leader),
        given_up = give_up(core, term) => given_up,
        unheard = until_unheard(core) => unheard,
        () = until_cut_from_a_disk(core) => Ok(()),
        () = core.signals.link_must_end.when(|| core.state.lock().link.must_end) => Ok(()),
        never = lock_servers::dial_when_asked(core, asked_to_dial) => match never {},
        never = lock_servers::stay_connected(core, lock_map.as_ref(), who) => match never {},
        never = crate::maintenance::damaged_data::report(core) => match never {},
        never = search::stay_connected(core, &address, who) => match never {},
    };
    core.with(|state| state.link.say_we_hang_up());
    ended
}

/// False if we were fenced before we could even open the disks.
async fn settle_in(core: &Core, welcome: Welcome, outbox: Outbox) -> Result<bool> {
    let Welcome { who, slot, term, lease, heartbeat, max_commit, news, lock_map, generations } = welcome;
    // A broken server's lease would overflow the times that are worked out from it. To trust one for less is always safe.
    let lease = lease.min(std::time::Duration::from_hours(24 * 365));
    let volume = match core.with(|state| state.life.as_ref().map(|life| life.volume.clone())) {
        Some(volume) => volume,
        None => match core.volume.reopen(Access::Node(who), 0).await {
            Err(shoal_disk::Error::Fenced) => return Ok(false),
            opened => opened?,
        },
    };
    info!(event = "connected", incarnation = who.0, term = term.0, "connected to the leader");
    core.with(|state| {
        core.env.witness(shoal_env::Milestone::Became(who));
        state.generations.hear(generations.0);
        state.life = Some(Life { who, slot, volume, lease, heartbeat, max_commit });
        state.programs.tell_again(&outbox);
        state.link.connect(outbox, lock_map, core.env.now());
        state.hear(news);
        state.drop_snapshot_list();
        drop(state.heartbeat());
        state.list_open_files_again();
        state.signals.orphans_wanted.raise();
        if !state.has_lease(core.env.now()) {
            state.look_at_all_again();
        }
    });
    Ok(true)
}

/// Returns when the leader has been replaced, or has been silent for so long that the connection
/// itself must be suspected.
async fn give_up(core: &Core, term: Term) -> Result<()> {
    let Core { env, volume, .. } = core;
    let (interval, lease) = core.with(|state| (state.heartbeat_interval(), state.lease()));
    // Our question should be waiting at the disk by the time that a standby has taken over.
    let overdue = interval * 5 / 4;
    // Counted in looks, so that a pause of our own isn't held against the leader.
    let (mut silence, mut since) = (Duration::ZERO, env.now());
    loop {
        let began = env.now();
        // Only Ceph is polled, and an idle node hears little at the best of times.
        let between_asks = if silence < 3 * interval { interval } else { interval / 4 };
        if silence < overdue {
            env.sleep(overdue - silence).await;
        } else if silence > lease / 2 || is_replaced(env, volume, term, between_asks).await? {
            return Ok(());
        }
        silence += overdue.min(env.now() - began);
        let last_heard = core.with(|state| state.link.last_heard);
        if last_heard > since {
            (silence, since) = (overdue.min(env.now() - last_heard), last_heard);
        }
    }
}

/// Returns when the leader has answered nothing for a lease, whatever else it sends.
///
/// After an outage TCP may wait about as long again before it resends what we had under way. Recalls and notices arrive
/// meanwhile, so [`give_up`] sees no silence, while the leader counts ours towards a fence.
async fn until_unheard(core: &Core) -> Result<()> {
    let Core { env, volume, .. } = core;
    let (interval, lease) = core.with(|state| (state.heartbeat_interval(), state.lease()));
    loop {
        // Counted in looks, so that a pause of our own isn't held against the connection.
        let (mut waited, mut answers) = (Duration::ZERO, 0);
        while waited <= lease {
            env.sleep(interval).await;
            let is_waiting = core.with(|state| {
                std::mem::replace(&mut answers, state.link.answers) == answers
                    && state.link.awaits(|call| matches!(call, Call::Heartbeat { .. }))
            });
            waited = if is_waiting { waited + interval } else { Duration::ZERO };
        }
        // Without this disk no leader answers a heartbeat, and none can be found.
        volume.arbiter().lead().await?;
        env.sleep(2 * interval).await;
        if !core.with(|state| state.has_lease(env.now())) {
            return Ok(());
        }
    }
}

/// We then mean to be silent, and the leader takes any bytes for a sign that we are well.
async fn until_cut_from_a_disk(core: &Core) {
    let (lease, mut looks) = (core.with(|state| state.lease()), 0);
    while looks < 2 {
        core.env.sleep(lease / 4).await;
        let is_cut =
            core.with(|state| state.doubts_disks && core.env.now() - state.link.last_heartbeat > lease / 4);
        looks = if is_cut { looks + 1 } else { 0 };
    }
}

async fn forfeit(core: &Core, forfeited: Forfeited, patience: Duration) -> Result<()> {
    let who = core.with(|state| state.life.as_ref().map(|life| life.who)).ok_or_else(Error::unexpected)?;
    match core.with(|state| state.forfeit(forfeited)) {
        Forfeit::Done => Ok(()),
        Forfeit::NotYet => {
            Err(no_leader("locks were taken from this node, and its kernel has yet to drop their pages"))
        }
        Forfeit::Lost => Err(Error::Lost),
        Forfeit::Retire => {
            let greeted = greet(&core.env, &core.volume, 4 * patience, || Purpose::Retire(who)).await;
            match greeted.map_err(no_leader)?.greeting {
                Greeting::Fenced { counter } => fenced(core, counter),
                Greeting::Evicted => Err(Error::Evicted),
                _ => Err(Error::unexpected()),
            }
        }
    }
}

fn fenced(core: &Core, counter: Option<u64>) -> Result<()> {
    core.with(|state| {
        // What programs have left in their rings is owed like any other change.
        state.end_leases(&range::all());
        // The last commit may have got in, and only its reply been lost.
        if counter.is_some() && state.commits.in_flight() == counter {
            state.finish_commit();
        }
        if state.items.owes_changes() {
            core.env.mark(Mark::ChangesLost);
            return Err(Error::Lost);
        }
        if state.leaving {
            state.end(Ending::Left);
        } else if !state.declare_file_locks().is_empty() {
            return Err(Error::LocksLost);
        } else if !state.give_up_pages()? {
            return Err(no_leader("this node was fenced, and its kernel has yet to drop its pages"));
        } else {
            state.note_stall();
            warn!(event = "node_rejoining", "this node was fenced with no change uncommitted; joining again");
            core.env.mark(Mark::Rejoined);
            state.forget_life();
        }
        Ok(())
    })
}

/// Sends heartbeats, and does what only needs time to pass.
pub async fn keep_house(core: Arc<Core>) {
    let Core { env, settings, signals, volume, .. } = &*core;
    let tidying = async {
        loop {
            core.with(|state| state.troubles.asleep_since = Some(env.now()));
            env.sleep(core.with(|state| state.heartbeat_interval())).await;
            core.with(|state| state.look_for_troubles());
            // A node that can reach the server but not a disk can't commit, and so can't give up its
            // locks. It must not keep them for ever by renewing its lease, nor hold up a directory's move.
            if core.with(|state| {
                let oldest_notice = state.notices.awaiting_commit.first().map(|(since, _)| *since);
                oldest_notice
                    .into_iter()
                    .chain(state.locks.oldest_recall())
                    .any(|since| env.now() - since > state.lease())
            }) {
                core.with(|state| state.doubts_disks = true);
                core.hear_every_disk().await;
                core.with(|state| {
                    state.doubts_disks = false;
                    state.beat_along()
                });
                signals.progress.raise();
            }
            if volume.disks().skip(1).any(|disk| disk.failure().is_some()) {
                // It may have been removed.
                let _ = volume.note_removals().await;
            }
            core.with(|state| {
                // This handle will never work again, even if the right disk comes back.
                if let Some(failure) = volume.disks().find_map(|disk| disk.failure()) {
                    state.end(Ending::Failed(failure.into()));
                }
                if state.link.is_connected() && state.ending.is_none() {
                    state.return_idle_reserve();
                    state.return_space_on_leaving_disk();
                }
                state.shed_locks();
            });
        }
    };
    let expiring = async {
        loop {
            signals.alarm.when(|| core.state.lock().promises.are_awaited()).await;
            env.sleep(std::time::Duration::from_millis(20)).await;
            core.with(|state| state.answer_recalls());
        }
    };
    // No recall reaches a node that is cut off. The leader waits a little longer than this.
    let lapsing = async {
        loop {
            let left = core.with(|state| {
                if !state.has_lease(env.now()) {
                    state.revoke_all();
                }
                state.lease_until - env.now()
            });
            env.sleep(if left.is_zero() { settings.heartbeat } else { left }).await;
        }
    };
    futures::join!(
        crate::session::heartbeat::keep_beating(&core),
        crate::session::waits::keep_judging(&core),
        crate::kernel_cache::journalled::keep_listing(&core),
        tidying,
        expiring,
        lapsing,
        volume.watch_removals(env)
    );
}
