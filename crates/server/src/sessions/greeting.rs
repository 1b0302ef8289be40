//! What becomes of a hello: a node joins or resumes, or an operator gets an answer.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use shoal_env::{FrameReader, Mark, Outbox};
use shoal_format::features::Outdated;
use shoal_format::forfeit::Forfeited;
use shoal_format::record::Record;
use shoal_format::release::{Release, Since, speaking};
use shoal_format::spread::LockMap;
use shoal_format::wire::{Greeting, Hello, Purpose, Welcome};
use shoal_format::{Incarnation, Ino, codec};
use tracing::{error, info};

use super::{Parts, broken, changes};
use crate::locks::{Declared, Holder};
use crate::members::{Posted, Roster};
use crate::status;
use crate::upgrade::rolling::{Entry, Who};

/// What the record adds to a commit, and more.
const COMMIT_OVERHEAD: u64 = 64;
/// Between two [`Greeting::Working`]. A node's patience goes by its last leader's lease, which may be shorter than ours.
const WORKING_INTERVAL: Duration = Duration::from_millis(100);

/// Whom a hello leaves connected.
pub enum Peer {
    Node(Incarnation, Holder, Option<LockMap>),
    /// The warden of this member's mount.
    Warden(Incarnation),
    /// A standby that would grant locks at this address.
    LockServer(String),
    /// A member's connection for searches.
    Searcher(Incarnation),
    /// A standby that would answer searches at this address.
    Follower(String),
    /// A standby, which has yet to be answered.
    Helper {
        name: String,
        threads: u64,
    },
}

/// While a long one is arriving, neither end takes the other for silent.
pub async fn read_hello(
    parts: &Arc<Parts>,
    reader: &mut FrameReader,
    outbox: &Outbox,
) -> io::Result<Vec<u8>> {
    let (parts, outbox, mut noted) = (parts.clone(), outbox.clone(), None);
    reader.on_bytes(move |front| {
        let now = parts.env.now();
        if now - *noted.get_or_insert(now) >= WORKING_INTERVAL {
            noted = Some(now);
            outbox.send(&Greeting::Working);
            if let Some(who) = Hello::resumer(front, parts.volume.id()) {
                parts.members.with_roster(|roster| roster.note_bytes(who, now));
            }
        }
    });
    let hello = reader.read_bytes().await;
    reader.on_bytes(|_| ());
    hello
}

/// Answers a hello. The entry is to be kept for as long as the connection is.
pub async fn greet(
    parts: &Arc<Parts>,
    release: Release,
    hello: &[u8],
    outbox: &Outbox,
) -> io::Result<Option<(Peer, Entry)>> {
    let refuse = |greeting| {
        outbox.send::<Greeting>(&greeting);
        Ok(None)
    };
    let hello: Hello = speaking(outbox.protocol(), || codec::decode(hello, "hello")).map_err(broken)?;
    if !has_our_disks(parts, &hello).await {
        return refuse(Greeting::WrongVolume);
    }
    // An operator's command reads no item, so it may be of any release that we can talk to.
    if matches!(hello.purpose, Purpose::Status | Purpose::Disks | Purpose::Order(_)) {
        return answer(parts, hello, outbox).await.map(|_| None);
    }
    let entry = match parts.reporter.peers.enter(release) {
        Ok(entry) => entry,
        Err(needed) => return refuse(Greeting::Outdated(Outdated(needed))),
    };
    let peer = answer(parts, hello, outbox).await?;
    match &peer {
        Some(Peer::Node(who, ..) | Peer::Warden(who) | Peer::Searcher(who)) => {
            entry.identify(Who::Node(*who))
        }
        Some(Peer::Follower(at) | Peer::Helper { name: at, .. }) => entry.identify(Who::Standby(at.clone())),
        // Nothing is sent until it is needed, so it could outlast its standby for ever. That has other connections.
        Some(Peer::LockServer(_)) => entry.withdraw(),
        None => {}
    }
    Ok(peer.map(|peer| (peer, entry)))
}

async fn answer(parts: &Arc<Parts>, hello: Hello, outbox: &Outbox) -> io::Result<Option<Peer>> {
    let greeting = match hello {
        Hello { purpose: Purpose::Status, .. } => {
            let (traffic, _) = futures::join!(status::traffic(&parts.reporter), parts.heartbeat.confirm());
            Greeting::Status(Box::new(status::report(&parts.reporter, traffic)))
        }
        Hello { purpose: Purpose::Disks, .. } => {
            parts.heartbeat.confirm().await;
            Greeting::Disks(crate::disks::report(&parts.reporter).await)
        }
        Hello { purpose: Purpose::Help { name, threads }, .. } => {
            return Ok(Some(Peer::Helper { name, threads }));
        }
        Hello { purpose: Purpose::Search(who), .. } => {
            outbox.send(&Greeting::Searching);
            return Ok(Some(Peer::Searcher(who)));
        }
        Hello { purpose: Purpose::Follow { address }, .. } => {
            outbox.send(&Greeting::Searching);
            return Ok(Some(Peer::Follower(address)));
        }
        Hello { purpose: Purpose::ServeLocks { address }, .. } => {
            return Ok(Some(Peer::LockServer(address)));
        }
        Hello { purpose: Purpose::Warden(who), .. } => return Ok(Some(Peer::Warden(who))),
        Hello { purpose: Purpose::Locks(_), .. } => return Err(broken("a hello for a lock server")),
        Hello { purpose: Purpose::Order(order), .. } => Greeting::Obeyed(changes::obey(parts, order).await),
        Hello { purpose: Purpose::Resume { who, .. } | Purpose::Retire(who), .. }
            if parts.members.has_evicted(who) =>
        {
            Greeting::Evicted
        }
        Hello { purpose: Purpose::Join { name, token, attempt }, .. } => {
            let who = join(parts, name, token).await?;
            if parts.members.has_evicted(who) {
                Greeting::Evicted
            } else if parts.published.read().state.accounts.open(who).is_err() {
                Greeting::Fenced { counter: None }
            } else {
                return welcome(parts, who, Declared::default(), &[], attempt, outbox).await;
            }
        }
        Hello { purpose: Purpose::Resume { who, locks, file_locks, behind, attempt }, .. } => {
            let forfeited = parts.members.end_forfeit(who, &locks, &file_locks, attempt).await?;
            let last = parts.published.read().state.accounts.open(who).map(|it| (it.counter, it.last_commit));
            match last {
                Ok(_) if forfeited.is_empty() => {
                    parts.env.mark(Mark::LocksRedeclared);
                    let declared = Declared { locks: &locks, file_locks: &file_locks };
                    return welcome(parts, who, declared, &behind, attempt, outbox).await;
                }
                Ok((counter, number)) => Greeting::Forfeited(Forfeited {
                    locks: forfeited,
                    counter,
                    number,
                    news: parts.backlog.news(),
                    must_stay: Since(parts.members.is_guarded(who)),
                }),
                Err(_) => fenced(parts, who).await?,
            }
        }
        Hello { purpose: Purpose::Retire(who), .. } => {
            parts.members.let_retire(who).await;
            fenced(parts, who).await?
        }
    };
    outbox.send(&greeting);
    Ok(None)
}

async fn fenced(parts: &Parts, who: Incarnation) -> io::Result<Greeting> {
    let counter = {
        let accounts = &parts.published.read().state.accounts;
        if accounts.open(who).is_ok() {
            return Err(broken("the node isn't closed yet"));
        }
        accounts.members.get(&who).map(|member| member.counter)
    };
    // A deposed leader wouldn't know the members that joined after its time.
    parts.heartbeat.confirm().await;
    parts.members.note_told_of_fence(who);
    Ok(Greeting::Fenced { counter })
}

/// A peer that has only missed a restart of the store asks the disk who leads, and so learns of it, before it tries again.
async fn has_our_disks(parts: &Parts, hello: &Hello) -> bool {
    // A searcher, or a warden's node, has been welcomed here as a node.
    let is_same_boot = || {
        hello.boot_id == parts.volume.arbiter().history()
            || matches!(hello.purpose, Purpose::Search(_) | Purpose::Warden(_))
    };
    if hello.volume == parts.volume.id() && !is_same_boot() {
        // It may be we who have missed one.
        parts.heartbeat.confirm().await;
    }
    hello.volume == parts.volume.id() && is_same_boot()
}

async fn join(parts: &Parts, mut name: String, token: u64) -> io::Result<Incarnation> {
    name.truncate(name.floor_char_boundary(64));
    parts.members.note_newcomer(&name).await;
    if parts.journal.append(Record::NodeJoined { name: name.clone(), token }).await.is_err() {
        // An earlier attempt's record, which may still be in the queue.
        parts.journal.durable(parts.journal.ahead(|_| ()).1).await;
    }
    let who = parts.published.read().state.joins.get(&token).copied();
    let who = who.ok_or_else(|| broken("the node was fenced as it joined"))?;
    let admitted = [who];
    future::try_join_all(parts.volume.disks().map(|disk| disk.admit(&admitted))).await.map_err(broken)?;
    info!(event = "node_joined", node = name, incarnation = who.0, "a node has joined");
    Ok(who)
}

/// The time that we take over a hello counts neither against us nor against its node. All this only puts a fence off.
/// If the node has hung up, the writing fails, which ends the declaration.
async fn keep_waiting(parts: &Parts, who: Incarnation, outbox: &Outbox) -> Infallible {
    let is_excused = parts.members.with_roster(|roster| roster.excuse_long_hello(who));
    loop {
        if is_excused {
            parts.members.with_roster(|roster| roster.hear(who, parts.env.now()));
        }
        outbox.send(&Greeting::Working);
        parts.env.sleep(parts.settings.heartbeat.min(WORKING_INTERVAL)).await;
    }
}

/// A welcome carries no lease, so it needs no confirmation that we lead.
async fn welcome(
    parts: &Parts,
    who: Incarnation,
    mut declared: Declared<'_>,
    behind: &[Ino],
    attempt: u64,
    outbox: &Outbox,
) -> io::Result<Option<Peer>> {
    // Unused numbers are granted on the assumption that nobody holds them.
    if !declared.locks.iter().all(|(keys, _)| parts.locks.may_hold(keys)) {
        return Err(broken("the node claims inodes that nobody was given"));
    }
    let (moves, lock_map) = parts.members.with_roster(|roster| (roster.moves, roster.lock_map.clone()));
    if lock_map.is_some() {
        declared.locks = &[];
    }
    let slot_if_in_time = |roster: &Roster| {
        // Looked up under the roster's mutex, or a member fenced just now would get a seat again.
        let slot = parts.published.read().state.accounts.open(who).map_err(broken)?.slot;
        if roster.is_too_late(who, attempt) || roster.is_forfeiting(who) || roster.moves != moves {
            Err(broken("the hello is too late"))
        } else {
            Ok(slot)
        }
    };
    let declaration = parts.locks.begin_declaration(who);
    let step = |declared| {
        // A hello that is too late may name locks that others have now.
        slot_if_in_time(&parts.members.roster.lock())?;
        let Some(rest) = declaration.step(declared) else {
            slot_if_in_time(&parts.members.roster.lock())?;
            error!(incarnation = %who, "a node claims another's locks, and will be fenced");
            parts.env.mark(Mark::LocksClashed);
            return Err(broken("the node claims another's locks"));
        };
        Ok(rest)
    };
    if !declared.is_empty() {
        declared = step(declared)?;
    }
    if !declared.is_empty() {
        let entering = async {
            // One at a time, so that heartbeats wait for one step, however many nodes are declaring.
            let _turn = parts.turn_to_declare.lock().await;
            while !declared.is_empty() {
                shoal_env::yield_now().await;
                declared = step(declared)?;
                parts.env.mark(Mark::LongDeclarationStep);
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            entered = entering => entered?,
            never = keep_waiting(parts, who, outbox) => match never {},
        }
    }
    let (news, max_commit) = (parts.backlog.news(), parts.journal.max_record() - COMMIT_OVERHEAD);
    parts.members.with_roster(|roster| {
        let (slot, holder) = (slot_if_in_time(roster)?, declaration.holder());
        // It has given up whatever was asked of it, and has declared the rest.
        let guard = roster.seats.get(&who).and_then(|seat| seat.guard);
        let earlier = roster.connect(who, holder, attempt, outbox.clone(), parts.env.now());
        parts.members.note_welcome(who);
        let (term, lease) = (parts.term, parts.settings.lease);
        outbox.send(&Greeting::Welcome(Welcome {
            who,
            slot,
            term,
            lease,
            heartbeat: parts.settings.heartbeat,
            max_commit,
            news,
            lock_map: lock_map.clone(),
            generations: shoal_format::release::Since(parts.generation.all.clone()),
        }));
        if !behind.is_empty() {
            Posted::keep_until_retold(&parts.members, roster, behind);
        }
        declaration.accept(earlier, slot, outbox.clone());
        parts.locks.depart(guard.as_slice());
        if roster.have_all_declared() {
            parts.locks.end_recovery();
        }
        Ok(Some(Peer::Node(who, holder, lock_map)))
    })
}
