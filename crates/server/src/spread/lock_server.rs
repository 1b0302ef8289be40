//! A standby's part of the locks under one map, and its connections from the nodes.
//!
//! Mutexes nest only in this order: the seats, the locks, the view.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use shoal_disk::Volume;
use shoal_env::{Env, FrameReader, Mark, Outbox, Signal};
use shoal_format::accounts::{Accounts, Standing};
use shoal_format::forfeit::Declaration;
use shoal_format::key::range;
use shoal_format::record::Record;
use shoal_format::spread::{LockMap, Round};
use shoal_format::status::LockServerStatus;
use shoal_format::wire::{Call, LocksHello, Reply, ToNode, ToServer};
use shoal_format::{Incarnation, Ino, KeyRange, Settings};
use tracing::{debug, error};

use crate::locks::{Declared, Holder, Locks, Request, broken, serve_connection};
use crate::view;

pub struct LockServer {
    env: Env,
    settings: Settings,
    pub map: LockMap,
    place: usize,
    pub(super) locks: Arc<Locks>,
    published: view::Reader,
    /// The copy has got another batch.
    advanced: Signal,
    seats: Mutex<Seats>,
    /// How many reports have been made.
    rounds: AtomicU64,
    reported: Signal,
    earlier_requests: u64,
}

struct Seats {
    /// Each node's latest connection, which keeps its locks even when broken, and the attempt that made it.
    taken: BTreeMap<Incarnation, (Holder, u64)>,
    /// These may hold locks from before this map, and haven't said which.
    undeclared: BTreeSet<Incarnation>,
}

impl LockServer {
    pub(super) fn new(
        env: &Env,
        settings: &Settings,
        published: view::Reader,
        volumes: [Volume; 2],
        map: LockMap,
        place: usize,
    ) -> Self {
        let undeclared =
            BTreeSet::from_iter(published.read().state.accounts.open_nodes().map(|(who, _)| who));
        let locks = Locks::new(
            env,
            settings,
            published.clone(),
            volumes,
            Some((map.clone(), place)),
            !undeclared.is_empty(),
        );
        Self {
            env: env.clone(),
            settings: settings.clone(),
            map,
            place,
            locks: Arc::new(locks),
            published,
            advanced: Signal::default(),
            seats: Mutex::new(Seats { taken: BTreeMap::new(), undeclared }),
            rounds: AtomicU64::new(0),
            reported: Signal::default(),
            earlier_requests: env.marks().get(Mark::LockRequest),
        }
    }

    /// For each batch that the copy has got.
    pub(super) fn observe(&self, records: &[Record]) {
        self.advanced.raise();
        for record in records {
            // The leader writes this only once the node is fenced at every disk.
            if let Record::Reclaimed { who, .. } = record {
                let seats = &mut *self.seats.lock();
                let holder = seats.taken.remove(who).map(|(holder, _)| holder);
                if holder.is_some() || seats.undeclared.contains(who) {
                    self.locks.keep_open_files(*who, holder);
                }
                self.locks.depart(holder.as_slice());
                self.note_declared(seats, *who);
            }
        }
    }

    fn note_declared(&self, seats: &mut Seats, who: Incarnation) {
        if seats.undeclared.remove(&who) && seats.undeclared.is_empty() {
            self.locks.end_recovery();
        }
    }

    /// No hello of its is taken meanwhile. A copy that has the forfeit has all its commits.
    pub(super) fn take_from(&self, who: Incarnation) {
        let is_forfeiting = self.published.read().state.forfeiting().contains_key(&who);
        if let Some((holder, attempt)) = self.seats.lock().taken.get_mut(&who).filter(|_| is_forfeiting) {
            *attempt = u64::MAX;
            self.locks.hang_up(*holder);
            self.locks.take_from(*holder);
        }
    }

    /// Any later hello comes after the leader has welcomed the node again.
    pub(super) fn stop_taking(&self, declaration: &Declaration) -> Vec<(KeyRange, bool)> {
        let taken = self.seats.lock().taken.get_mut(&declaration.who).map(|(holder, attempt)| {
            if *attempt == u64::MAX {
                *attempt = declaration.attempt;
            }
            self.locks.stop_taking_from(*holder)
        });
        taken.unwrap_or_default().among(&declaration.locks)
    }

    /// Those that may have `ino` open.
    pub(super) fn openers(&self, ino: Ino) -> Vec<Incarnation> {
        let seats = self.seats.lock();
        seats
            .nodes_of(&self.locks.holders_of(&shoal_format::Key::open(ino)))
            .chain(seats.undeclared.iter().copied())
            .collect()
    }

    /// Does what only needs time to pass, and gives the report for the leader.
    pub(super) async fn round(&self, silent: &[Incarnation]) -> Round {
        let silent = {
            let seats = self.seats.lock();
            silent.iter().filter_map(|who| Some(seats.taken.get(who)?.0)).collect()
        };
        self.locks.tick(silent).await;
        let busy = self.locks.busy_directories(super::MOST_SINGLES);
        let strays = busy.iter().filter(|dir| self.map.find_single(**dir).is_err()).count();
        let seats = self.seats.lock();
        let (awaited, report) = (self.locks.awaited(), self.locks.report());
        let undeclared = seats.undeclared.iter().copied().filter(|_| awaited.undeclared);
        let status = LockServerStatus {
            address: self.map.servers[self.place].clone(),
            recovering: report.is_recovering,
            requests: self.env.marks().get(Mark::LockRequest) - self.earlier_requests,
            locked_ranges: report.ranges as u64,
            lock_waiters: report.waiters as u64,
        };
        let members = &self.published.read().state.accounts.members;
        let names =
            seats.taken.iter().filter_map(|(who, (holder, _))| Some((*holder, &members.get(who)?.name)));
        let waits = report.waits(&names.collect(), self.env.now());
        self.rounds.fetch_add(1, SeqCst);
        self.reported.raise();
        Round { awaited: seats.nodes_of(&awaited.holders).chain(undeclared).collect(), strays, status, waits }
    }

    /// Returns once our map has been the present one at some moment since the call. The leader asks for the next
    /// report but one only after it has had the next, and has then made sure that it leads.
    async fn confirm(&self) {
        let wanted = self.rounds.load(SeqCst) + 2;
        self.reported.when(|| self.rounds.load(SeqCst) >= wanted).await
    }

    /// Waits until the copy has what a node has heard of from the leader.
    async fn catch_up(&self, has: impl Fn(&Accounts) -> bool) -> io::Result<()> {
        let has = || has(&self.published.read().state.accounts);
        if !has() {
            self.env.mark(Mark::LockServerBehind);
            self.env.timeout(2 * self.settings.lease, self.advanced.when(has)).await?;
        }
        Ok(())
    }

    /// Enters what a node holds, in place of what its last connection did.
    async fn seat(&self, hello: LocksHello, outbox: &Outbox) -> io::Result<Holder> {
        let LocksHello { who, locks, attempt, after, .. } = hello;
        self.catch_up(|accounts| accounts.next_incarnation > who && accounts.last_commit >= after).await?;
        if !locks.iter().all(|(keys, _)| self.locks.may_hold(keys)) {
            return Err(broken("the node claims inodes that aren't granted here"));
        }
        let slot_if_in_time = |seats: &Seats| {
            // Looked up under the seats' mutex, or a member fenced just now would get a seat again.
            let published = self.published.read();
            let member =
                published.state.accounts.members.get(&who).filter(|it| it.standing == Standing::Open);
            let is_overtaken = seats.taken.get(&who).is_some_and(|(_, latest)| attempt < *latest);
            member
                .filter(|_| !is_overtaken)
                .map(|member| member.slot)
                .ok_or_else(|| broken("the hello is too late"))
        };
        let declaration = self.locks.begin_declaration(who);
        let mut declared = Declared { locks: &locks, file_locks: &[] };
        while !declared.is_empty() {
            // A hello that is too late may name locks that others have now.
            slot_if_in_time(&self.seats.lock())?;
            let Some(rest) = declaration.step(declared) else {
                slot_if_in_time(&self.seats.lock())?;
                error!(incarnation = %who, "a node claims another's locks");
                self.env.mark(Mark::LocksClashed);
                return Err(broken("the node claims another's locks"));
            };
            declared = rest;
            shoal_env::yield_now().await;
        }
        let seats = &mut *self.seats.lock();
        let (slot, holder) = (slot_if_in_time(seats)?, declaration.holder());
        let earlier = seats.taken.insert(who, (holder, attempt));
        declaration.accept(earlier.map(|(holder, _)| holder), slot, outbox.clone());
        self.note_declared(seats, who);
        Ok(holder)
    }
}

impl Seats {
    fn nodes_of(&self, holders: &BTreeSet<Holder>) -> impl Iterator<Item = Incarnation> {
        self.taken.iter().filter(|(_, (holder, _))| holders.contains(holder)).map(|(who, _)| *who)
    }
}

/// Takes over a node's connection.
pub async fn serve(
    server: Arc<LockServer>,
    hello: LocksHello,
    reader: FrameReader,
    outbox: Outbox,
    writing: impl Future<Output = io::Result<()>>,
) {
    let serving = async {
        let (who, holder) = (hello.who, server.seat(hello, &outbox).await?);
        Session { server: &server, who, holder, outbox }.run(reader).await
    };
    if let Err(error) = futures::try_join!(serving, writing) {
        debug!(%error, "a connection for locks has ended");
    }
}

struct Session<'a> {
    server: &'a LockServer,
    who: Incarnation,
    holder: Holder,
    outbox: Outbox,
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.server.locks.hang_up(self.holder);
    }
}

impl Session<'_> {
    async fn run(&self, reader: FrameReader) -> io::Result<()> {
        let LockServer { env, settings, seats, .. } = self.server;
        // A peer that vanished without a word would otherwise keep this task for ever.
        let watching = async {
            while seats.lock().taken.get(&self.who).is_some_and(|(holder, _)| *holder == self.holder) {
                env.sleep(settings.lease).await;
            }
        };
        tokio::select! {
            biased;
            ended = serve_connection(reader, |message| self.receive(message), |request| self.reply(request)) => ended,
            () = watching => Err(broken("the node has reconnected, or is fenced")),
        }
    }

    /// Nothing more is read until this is done.
    async fn receive(&self, message: ToServer) -> io::Result<Option<(u64, Request)>> {
        let (server, holder) = (self.server, self.holder);
        match message {
            ToServer::After(commit) => server.catch_up(|accounts| accounts.last_commit >= commit).await?,
            ToServer::Stamped(dirs) => server.locks.note_stamps(holder, dirs),
            ToServer::Ping => self.outbox.send(&ToNode::Pong),
            ToServer::Call { id, call: Call::Claim(inos) } => {
                server.catch_up(|accounts| accounts.next_ino >= inos.end).await?;
                if inos.is_empty() || !server.locks.may_hold(&range::inodes(inos.clone())) {
                    return Err(broken("the node claims inodes that aren't granted here"));
                }
                if !server.locks.grant_fresh(holder, id, inos)? {
                    self.outbox.send(&ToNode::Reply { id, reply: Reply::Busy });
                }
            }
            message => return server.locks.receive(holder, message),
        }
        Ok(None)
    }

    async fn reply(&self, (id, request): (u64, Request)) -> io::Result<()> {
        let reply = self.server.locks.answer(self.holder, id, request, self.server.confirm()).await?;
        self.outbox.send(&ToNode::Reply { id, reply });
        Ok(())
    }
}
