//! Whether a silent node's kernel may still answer from what it has cached.
//!
//! A kernel keeps mapped pages, ACLs and the ends of open files for ever. Its mount's warden takes them away as the lease
//! ends, but it may be stopped too, or have more to do than time allows. So each warden keeps a connection with us, and
//! its node *lingers* until it says that it is done. That puts off the node's fence, and notices of larger sizes.
//!
//! A machine that has lost power must cost no more than a lease. One whose processes are stopped differs from it in this:
//! its kernel acknowledges what we send. So a node lingers for as long as that goes on, unless an operator evicts it.
//! A warden that exits closes its connection once its last drop has ended. It says so beforehand.
//!
//! A warden can't know that we wait, so at its deadline it would end its mount. While its sweep advances it asks for a *respite*, which is like a short lease.
//!
//! A new leader has no such connection with the warden of a silent node, and one can be reset. So the journal has the port of each, and we dial that.
//! A stopped warden's kernel accepts the connection, which is evidence of the same kind. But any user can take the port of one that has exited,
//! so we don't dial a warden that has taken its leave. A firewall may keep us from that port, so each warden also dials the standbys
//! in advance, and the one that takes over has its connection already (`warden_lines`).
//!
//! One that is killed has dropped nothing. Its port stays open while its node lives, and then until the sentinel has done the work (`fuse/warden/port.rs`).
//! In case a firewall keeps us from there, such a node also lingers while its own connection is acknowledged, and for half a lease more.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shoal_env::{Delivery, Instant, Lane, Outbox, Side, Signal, Stream};
use shoal_format::kernel_files::Keeps;
use shoal_format::record::Record;
use shoal_format::warden::{FromWarden, ToWarden};
use shoal_format::wire::{Hello, Purpose};
use shoal_format::{Incarnation, Ino};
use tracing::warn;

use super::{LONGEST_DEAFNESS, Members, Roster, Seat, WardenLine, with_slack};
use crate::locks::{Holder, broken};

#[derive(Default)]
pub struct Wardens {
    /// Each one's latest connection.
    lines: Mutex<BTreeMap<Incarnation, Arc<Line>>>,
    /// Those of silent nodes, with whether each node lingers even when its warden has no connection.
    sought: Mutex<BTreeMap<Incarnation, bool>>,
    /// They have said that they are leaving, and then closed their latest connection.
    gone: Mutex<BTreeSet<Incarnation>>,
    /// They have said that they are leaving.
    leaving: Mutex<BTreeSet<Incarnation>>,
    /// Until when each may count on being waited for.
    respites: Mutex<BTreeMap<Incarnation, Instant>>,
    /// The programs that each, or its node, last said were running.
    running: Mutex<BTreeMap<Incarnation, Vec<Ino>>>,
    /// The nodes' own connections, for as long as those are open.
    nodes: Mutex<BTreeMap<Holder, Delivery>>,
    /// The addresses of the other servers.
    standbys: Mutex<Vec<String>>,
    standbys_changed: Signal,
}

#[derive(Default)]
struct Line {
    /// The last question that was answered.
    cleared: AtomicU64,
    /// Its machine has long owed us an acknowledgement.
    is_unreachable: AtomicBool,
    /// It was made while we stood by, and may have died unnoticed. So we dial the port as well.
    is_inherited: bool,
}

/// Names a node's present silence. An answer holds until it is heard again, and so gets another lease.
fn question(seat: &Seat) -> u64 {
    (seat.last_heard - Instant::default()).as_nanos() as u64 + 1
}

impl Wardens {
    /// If so, its mount has ended.
    pub fn has_gone(&self, who: Incarnation) -> bool {
        self.gone.lock().contains(&who)
    }

    pub fn is_connected(&self, who: Incarnation) -> bool {
        self.lines.lock().get(&who).is_some_and(|line| !line.is_unreachable.load(Ordering::Relaxed))
    }

    /// For a node whose lease is over.
    pub fn lingers(&self, who: Incarnation, seat: &Seat) -> bool {
        let may_be_there = self.sought.lock().get(&who) == Some(&true);
        let has_respite = self.respites.lock().contains_key(&who) && !self.has_gone(who);
        self.lines.lock().get(&who).map_or(may_be_there || has_respite, |line| {
            line.cleared.load(Ordering::Relaxed) != question(seat)
                && (has_respite
                    || !line.is_unreachable.load(Ordering::Relaxed)
                    || line.is_inherited && may_be_there)
        })
    }
}

/// Lists a node's connection until it is dropped.
pub struct Connected<'a>(&'a Wardens, Holder);

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.0.nodes.lock().remove(&self.1);
    }
}

struct Listed<'a>(&'a Wardens, Incarnation, Arc<Line>);

impl<'a> Listed<'a> {
    fn new(wardens: &'a Wardens, who: Incarnation, is_inherited: bool) -> Self {
        let line = Arc::new(Line { is_inherited, ..Line::default() });
        wardens.lines.lock().insert(who, line.clone());
        wardens.gone.lock().remove(&who);
        Self(wardens, who, line)
    }

    fn note_end(&self, why: &io::Error) {
        let Self(Wardens { lines, gone, leaving, .. }, who, ours) = self;
        let lines = lines.lock();
        if why.kind() == io::ErrorKind::UnexpectedEof
            && leaving.lock().contains(who)
            && lines.get(who).is_some_and(|it| Arc::ptr_eq(it, ours))
        {
            gone.lock().insert(*who);
        }
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let Self(Wardens { lines, .. }, who, ours) = self;
        lines.lock().extract_if(*who..=*who, |_, line| Arc::ptr_eq(line, ours)).for_each(drop);
    }
}

impl Members {
    pub fn note_connection(&self, holder: Holder, delivery: Delivery) -> Connected<'_> {
        self.wardens.nodes.lock().insert(holder, delivery);
        Connected(&self.wardens, holder)
    }

    pub fn note_standbys(&self, addresses: Vec<String>) {
        *self.wardens.standbys.lock() = addresses;
        self.wardens.standbys_changed.raise();
    }

    pub(super) fn hears_warden_of(&self, who: Incarnation) -> bool {
        self.wardens.is_connected(who)
    }

    pub fn note_running(&self, who: Incarnation, programs: Vec<Ino>) {
        self.wardens.running.lock().insert(who, programs);
    }

    /// Whether a file runs as a program on one of these `silent` nodes, or on one that is fenced and may come back.
    pub(super) fn runs_unheard(&self, ino: Ino, silent: &[Incarnation]) -> bool {
        let away = Vec::from_iter(self.published.read().state.away.keys().copied());
        let runs = |who| {
            let as_told = self.wardens.running.lock().get(&who).map(|inos| inos.contains(&ino));
            as_told
                .unwrap_or_else(|| self.kernel_files(who).is_some_and(|list| list.has(ino, Keeps::Program)))
        };
        silent.iter().chain(&away).any(|who| runs(*who) && !self.wardens.has_gone(*who))
    }

    /// Whether the node has a connection, on which its kernel has acknowledged all that we have sent.
    fn is_acknowledged(&self, who: Incarnation) -> bool {
        let holder = self.with_roster(|roster| roster.seats.get(&who)?.holder);
        holder.is_some_and(|holder| self.wardens.nodes.lock().get(&holder).is_some_and(|it| it.is_complete()))
    }

    /// Returns when the connection breaks or is replaced, or the node is fenced.
    pub(super) async fn hear_warden(&self, line: &mut WardenLine, is_inherited: bool) -> io::Result<()> {
        let WardenLine { who, ref mut reader, ref outbox, delivery } = *line;
        self.note_sign_of_life(who);
        let listed = Listed::new(&self.wardens, who, is_inherited);
        let (line, _metered) = (&listed.2, self.meters.add(who, delivery.meter()));
        let (sweeping, mut is_sweeping) = tokio::sync::watch::channel(Duration::ZERO);
        let granting = async {
            while is_sweeping.changed().await.is_ok() {
                let asked = *is_sweeping.borrow_and_update();
                self.grant_respite(who, asked, outbox).await;
            }
        };
        let listening = async {
            loop {
                match reader.read().await.inspect_err(|why| listed.note_end(why))? {
                    FromWarden::Listens(port) => {
                        if let Some(at) = port.filter(|port| self.port_of(who) != Some(*port)) {
                            // Refused only if the node has been closed.
                            let _ = self.journal.append(Record::WardenListens { who, at }).await;
                        }
                        outbox.send(&ToWarden::Welcome);
                    }
                    FromWarden::Cleared(question) => line.cleared.store(question, Ordering::Relaxed),
                    FromWarden::Running(inos) => self.note_running(who, inos),
                    FromWarden::Sweeping(asked) => _ = sweeping.send(asked),
                    FromWarden::Leaving => _ = self.wardens.leaving.lock().insert(who),
                    FromWarden::NodeDied => {
                        self.with_roster(|roster| {
                            _ = roster.seats.entry(who).and_modify(|seat| seat.died = Some(self.env.now()))
                        });
                        self.death.notify_one();
                    }
                }
            }
        };
        tokio::select! {
            biased;
            broken = listening => broken,
            () = self.ask_warden(who, line, outbox, delivery) => Ok(()),
            () = granting => Ok(()),
        }
    }

    /// A successor waits a lease from when it took the lead, so only one who still leads may give this.
    async fn grant_respite(&self, who: Incarnation, asked: Duration, outbox: &Outbox) {
        let length = self.settings.lease.min(LONGEST_DEAFNESS) / 2;
        let has_its_locks = |roster: &mut Roster| {
            let is_kept = |seat: &Seat| seat.guard.is_some() || !roster.is_forfeiting(who);
            roster.seats.get(&who).is_some_and(|seat| !seat.closing && is_kept(seat))
        };
        if self.volume.arbiter().confirm_lead().await.is_ok() && self.with_roster(has_its_locks) {
            self.wardens.respites.lock().insert(who, self.env.now() + with_slack(length));
            outbox.send(&ToWarden::Respite { asked, length });
        }
    }

    fn port_of(&self, who: Incarnation) -> Option<SocketAddr> {
        self.published.read().state.wardens.get(&who).copied()
    }

    fn is_missed(&self, roster: &Roster, who: Incarnation) -> bool {
        let patience = self.settings.lease.min(LONGEST_DEAFNESS);
        roster.seats.get(&who).is_some_and(|seat| self.env.now() - seat.last_heard > patience / 4)
    }

    /// Dials whenever there is no connection. Returns once the node has been heard from, or is fenced.
    async fn find_warden(&self, who: Incarnation, port: SocketAddr) {
        let (env, patience) = (&self.env, self.settings.lease.min(LONGEST_DEAFNESS));
        let (began, note) = (env.now(), |may_be_there| self.wardens.sought.lock().insert(who, may_be_there));
        let mut last_acknowledged = None;
        while self.with_roster(|roster| self.is_missed(roster, who)) {
            last_acknowledged = self.is_acknowledged(who).then(|| env.now()).or(last_acknowledged);
            let is_unguarded = last_acknowledged.is_some_and(|last| env.now() - last < patience / 2)
                && !self.wardens.leaving.lock().contains(&who);
            if self.wardens.lines.lock().get(&who).is_some_and(|line| !line.is_inherited) {
                note(true);
            } else if self.wardens.gone.lock().contains(&who) {
                note(false);
            } else {
                if let Ok(Ok(stream)) = env.timeout(patience / 2, env.connect(&port.to_string())).await {
                    note(true);
                    // Ever more seldom, or a stopped warden's queue would fill up.
                    let time = (patience / 2).max((env.now() - began) / 8);
                    // After a reset, the next attempt tells whether it is still there.
                    if self.call_warden(who, stream, time).await.is_err_and(|why| is_foreign(&why)) {
                        note(is_unguarded);
                    }
                } else {
                    note(is_unguarded);
                }
            }
            env.sleep(patience / 16).await;
        }
        self.wardens.sought.lock().remove(&who);
    }

    /// For a node that is closed and may come back. Its warden calls only the last leader that the node knew.
    async fn keep_calling_warden(&self, who: Incarnation, port: SocketAddr) {
        let (env, patience) = (&self.env, self.settings.lease.min(LONGEST_DEAFNESS));
        while self.published.read().state.away.contains_key(&who) {
            if let Ok(Ok(stream)) = env.timeout(patience, env.connect(&port.to_string())).await {
                let _ = self.call_warden(who, stream, patience).await;
            }
            env.sleep(patience / 2).await;
        }
        self.wardens.sought.lock().remove(&who);
    }

    /// It has so much `time` to say hello.
    async fn call_warden(&self, who: Incarnation, stream: Stream, time: Duration) -> io::Result<()> {
        let (env, delivery) = (&self.env, Delivery::of(&stream));
        let agreeing =
            shoal_env::handshake::as_server(env, env.timeout(time, env.secure(stream, Side::Client)).await??);
        let (_, (mut reader, outbox, writing)) = env.timeout(time, agreeing).await??;
        let talking = async {
            let Hello { volume, purpose, .. } = env.timeout(time, reader.read()).await??;
            if volume != self.volume.id() || !matches!(purpose, Purpose::Warden(of) if of == who) {
                return Err(broken("another mount's warden has that port now"));
            }
            self.hear_warden(&mut WardenLine { who, reader, outbox, delivery }, false).await
        };
        futures::try_join!(talking, writing).map(drop)
    }

    async fn ask_warden(&self, who: Incarnation, line: &Arc<Line>, outbox: &Outbox, delivery: Delivery) {
        // A machine that has gone is known to be so before its node is missed.
        let (env, patience) = (&self.env, self.settings.lease.min(LONGEST_DEAFNESS));
        let (mut last_sent, mut asked, mut warned) = (env.now(), (0, env.now()), 0);
        let mut standbys = Vec::new();
        let is_untold =
            |told: &Vec<String>| outbox.protocol() >= 17 && *told != *self.wardens.standbys.lock();
        while self.wardens.lines.lock().get(&who).is_some_and(|latest| Arc::ptr_eq(latest, line)) {
            let Some((heard, lease_ends, question)) = self.with_roster(|roster| {
                let seat = roster.seats.get(&who)?;
                Some((
                    seat.last_heard,
                    roster.leases.end(who, seat.last_heard, |lease| lease),
                    question(seat),
                ))
            }) else {
                return;
            };
            let (now, is_delivered) = (env.now(), delivery.is_complete());
            line.is_unreachable.store(!is_delivered && now - last_sent > patience / 2, Ordering::Relaxed);
            let silence = now - heard;
            if silence < patience / 4 {
                if is_untold(&standbys) {
                    standbys.clone_from(&self.wardens.standbys.lock());
                    outbox.send(&ToWarden::Standbys(standbys.clone()));
                    last_sent = if is_delivered { now } else { last_sent };
                }
                let changed = self.wardens.standbys_changed.when(|| is_untold(&standbys));
                let _ = env.timeout(heard + patience / 4 - now, changed).await;
                continue;
            }
            // Ever more seldom, or a stopped warden's socket would fill up, and acknowledge no more.
            let is_due = now - last_sent >= (now - lease_ends) / 8;
            let is_owed = line.cleared.load(Ordering::Relaxed) != question;
            if is_delivered && is_due && is_owed {
                outbox.send(&if now < lease_ends { ToWarden::Probe } else { ToWarden::Ask(question) });
                last_sent = now;
            }
            if question != asked.0 || now < lease_ends {
                asked = (question, now);
            }
            if is_delivered
                && is_owed
                && now - asked.1 > patience / 2
                && std::mem::replace(&mut warned, question) != question
            {
                warn!(
                    event = "node_lingers",
                    incarnation = who.0,
                    "a silent node's warden is stopped or busy; its locks stay until that is done, or the node is evicted"
                );
            }
            let next = now + self.settings.heartbeat.min(patience / 16);
            env.sleep_until(if now < lease_ends { next.min(lease_ends) } else { next }).await;
        }
    }
}

/// Some other program has the port now.
fn is_foreign(why: &io::Error) -> bool {
    matches!(why.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied)
}

/// It never returns.
pub async fn find_wardens(members: Arc<Members>) -> shoal_disk::Result<()> {
    let (mut searches, Members { env, settings, wardens, .. }) = (FuturesUnordered::new(), &*members);
    loop {
        env.sleep(settings.heartbeat.min(settings.lease / 8)).await;
        wardens.respites.lock().retain(|_, until| env.now() < *until);
        while let Some(Some(())) = searches.next().now_or_never() {}
        let mut ports = members.published.read().state.wardens.clone();
        let away = BTreeSet::from_iter(members.published.read().state.away.keys().copied());
        wardens.running.lock().retain(|who, _| ports.contains_key(who) || away.contains(who));
        for list in [&wardens.gone, &wardens.leaving] {
            list.lock().retain(|who| ports.contains_key(who));
        }
        // In a copy, the earlier nodes are the original's, and have nothing of this volume in their kernels.
        if let Some(copy) = members.volume.arbiter().copy() {
            ports.retain(|who, _| *who > copy.last_node);
        }
        members.with_roster(|roster| {
            ports.retain(|who, _| members.is_missed(roster, *who) || away.contains(who))
        });
        for (who, port) in ports {
            if let Entry::Vacant(sought) = wardens.sought.lock().entry(who) {
                sought.insert(true);
                let (members, is_away) = (members.clone(), away.contains(&who));
                searches.push(env.start(Lane::Prompt, async move {
                    if is_away {
                        members.keep_calling_warden(who, port).await
                    } else {
                        members.find_warden(who, port).await
                    }
                }));
            }
        }
    }
}
