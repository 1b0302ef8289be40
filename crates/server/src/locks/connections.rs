//! How a connection becomes a holder, and stops being one.
//!
//! A hello can declare any number of locks, so they are entered a step at a time. Until that is done
//! the node's earlier connection keeps its own. The new ones are in others' way from the start, and
//! what is sent about them is kept until the node has had its welcome.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_env::Outbox;
use shoal_format::file_lock::FileLock;
use shoal_format::kernel_files::KernelFiles;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode};
use shoal_format::wire::ToNode;
use shoal_format::{Incarnation, Ino, Key, KeyRange, Slot};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::table::Taken;
use super::{Disconnected, Holder, Locks, State};

/// What a hello says that its node holds.
#[derive(Default, Clone, Copy)]
pub struct Declared<'a> {
    pub locks: &'a [(KeyRange, Mode)],
    pub file_locks: &'a [FileLock],
}

impl Declared<'_> {
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.file_locks.is_empty()
    }
}

pub(super) struct Connection {
    who: Incarnation,
    stage: Stage,
}

enum Stage {
    /// With the messages that it is to get after its welcome.
    Declaring(Vec<ToNode>),
    Open(Open),
    /// It keeps its locks. Messages for it are dropped, since the node will say again what it holds and wants.
    Broken,
}

pub(super) struct Open {
    pub outbox: Outbox,
    pub slot: Slot,
    /// The requests that are part of a look, which is told their mode if there is anything to read.
    /// Each is under its number and its first key, since a walk may have several at once.
    pub looks: BTreeMap<(u64, Key), oneshot::Sender<Option<Mode>>>,
}

/// A task that has something to do. Waking one on another thread takes a system call, which is as long as all
/// the rest of a grant, so it waits until the mutex is free. The messages have their places in the order already.
pub(super) enum Wakeup {
    Writer(Outbox),
    Look(oneshot::Sender<Option<Mode>>, Option<Mode>),
}

pub(super) type Wakeups = SmallVec<[Wakeup; 2]>;

impl Wakeup {
    pub fn deliver(self) {
        match self {
            Self::Writer(outbox) => outbox.flush(),
            Self::Look(look, mode) => _ = look.send(mode),
        }
    }
}

impl State {
    pub(super) fn connection(&mut self, holder: Holder) -> Result<&mut Open, Disconnected> {
        match self.connections.get_mut(&holder) {
            Some(Connection { stage: Stage::Open(open), .. }) => Ok(open),
            _ => Err(Disconnected),
        }
    }

    pub(super) fn send(&mut self, to: Holder, message: ToNode) {
        match self.connections.get_mut(&to).map(|connection| &mut connection.stage) {
            Some(Stage::Declaring(kept)) => kept.push(message),
            Some(Stage::Open(open)) => {
                open.outbox.queue(&message);
                self.wakeups.push(Wakeup::Writer(open.outbox.clone()));
            }
            Some(Stage::Broken) | None => {}
        }
    }

    fn depart(&mut self, holders: &[Holder]) {
        holders.iter().for_each(|holder| _ = self.connections.remove(holder));
        if !holders.is_empty() {
            self.tallies.retain(|_| false);
            self.tallies.watches.forget(holders);
            self.stop_every_watcher();
        }
        self.file_locks.depart(holders);
        self.table.depart(holders);
    }
}

/// A new connection that is saying what it holds. If it is dropped, all that it said is forgotten.
pub struct Declaration<'a> {
    locks: &'a Locks,
    holder: Holder,
    is_accepted: bool,
}

impl Declaration<'_> {
    pub fn holder(&self) -> Holder {
        self.holder
    }

    /// Enters the first few of `declared`, and gives the rest. `None` if one of them is another node's.
    pub fn step<'a>(&self, declared: Declared<'a>) -> Option<Declared<'a>> {
        let (holder, now) = (self.holder, self.locks.env.now());
        self.locks.with(|State { table, file_locks, connections, .. }| {
            let node_of = |holder| connections.get(&holder).map(|connection| connection.who);
            // A holder with no node has departed, and its locks are being cleared away.
            let is_rival = |other| node_of(other).is_some_and(|node| Some(node) != node_of(holder));
            Some(Declared {
                locks: table.declare(holder, declared.locks, is_rival, now)?,
                file_locks: file_locks.declare(holder, declared.file_locks, is_rival)?,
            })
        })
    }

    /// It takes the place of the node's `earlier` connection. The welcome has been sent.
    pub fn accept(mut self, earlier: Option<Holder>, slot: Slot, outbox: Outbox) {
        self.is_accepted = true;
        self.locks.with(|state| {
            let stage = &mut state.connections.get_mut(&self.holder).expect("only we remove it").stage;
            if let Stage::Declaring(kept) = stage {
                kept.iter().for_each(|message| outbox.send(message));
            }
            *stage = Stage::Open(Open { outbox, slot, looks: BTreeMap::new() });
            state.depart(earlier.as_slice());
        });
    }
}

impl Drop for Declaration<'_> {
    fn drop(&mut self) {
        if !self.is_accepted {
            self.locks.depart(&[self.holder]);
        }
    }
}

impl Locks {
    pub fn begin_declaration(&self, who: Incarnation) -> Declaration<'_> {
        let holder = self.with(|state| {
            let holder = state.table.enter();
            state.connections.insert(holder, Connection { who, stage: Stage::Declaring(Vec::new()) });
            holder
        });
        Declaration { locks: self, holder, is_accepted: false }
    }

    /// For a node that is fenced, before its locks are handed on. `holder` has them all, or is `None` if nobody here does.
    pub fn keep_open_files(&self, who: Incarnation, holder: Option<Holder>) {
        self.with(|state| {
            if let Some(away) = self.published.read().state.away.get(&who) {
                state.table.keep_open_files(who, holder, away.end);
            }
        });
    }

    /// Gives a new holder, with no connection, that keeps `ino` as `holder` has it: exclusively, or not at all.
    pub fn stand_in(&self, holder: Holder, ino: Ino) -> Option<Holder> {
        self.with(|State { table, .. }| {
            table.serves(holder, &Key::inode(ino), Intent::Write).then(|| {
                let stand_in = table.enter();
                table.declare(stand_in, &[(range::body(ino), Mode::Exclusive)], |_| false, self.env.now());
                stand_in
            })
        })
    }

    /// Gives a new holder, with no connection, that keeps these files exclusively, whoever else has them.
    pub fn stand_in_for_all(&self, inos: &[Ino]) -> Holder {
        let locks = inos.iter().map(|ino| (range::body(*ino), Mode::Exclusive));
        self.enter_with(&Vec::from_iter(locks.filter(|(keys, _)| self.may_hold(keys))))
    }

    /// The same for any locks.
    pub fn enter_with(&self, mut left: &[(KeyRange, Mode)]) -> Holder {
        let stand_in = self.with(|state| state.table.enter());
        while !left.is_empty() {
            left = self
                .with(|it| it.table.declare(stand_in, left, |_| false, self.env.now()))
                .unwrap_or_default();
        }
        stand_in
    }

    /// Until it departs, `holder` may have any program's lock on a file in its list.
    pub fn suspect_of_file_locks(&self, holder: Holder, list: Arc<KernelFiles>) {
        self.with(|state| state.file_locks.suspect(holder, list));
    }

    /// From now on, others get the file locks that it is only suspected of.
    pub fn take_file_locks_from(&self, holder: Holder) {
        self.with(|state| state.file_locks.take_from(holder));
    }

    /// False if another may have had one of these `locks`.
    pub fn stop_taking_file_locks_from(&self, holder: Holder, locks: &[FileLock]) -> bool {
        self.with(|state| state.file_locks.stop_taking_from(holder, locks))
    }

    /// The connection has broken.
    pub fn hang_up(&self, holder: Holder) {
        self.with(|state| {
            state.connections.entry(holder).and_modify(|connection| connection.stage = Stage::Broken);
            state.file_locks.hang_up(holder);
        });
    }

    /// Whether a fence could cost its node anything: a change, or a program's lock.
    pub fn has_stake(&self, holder: Holder) -> bool {
        let State { table, file_locks, .. } = &*self.lock();
        table.may_write(holder) || file_locks.has_any(holder)
    }

    /// From now on, others get what they need of its locks on keys. Whoever waits for its stamp asks for the lock instead.
    pub fn take_from(&self, holder: Holder) {
        self.with(|State { table, tallies, .. }| {
            tallies.give_up_on(holder);
            table.take_from(holder);
        });
    }

    /// Its node has nothing more to lose, so chores get its locks too.
    pub fn give_up_on(&self, holder: Holder) {
        self.lock().table.give_up_on(holder);
    }

    /// Gives all that has been taken.
    pub fn stop_taking_from(&self, holder: Holder) -> Arc<Taken> {
        self.lock().table.stop_taking_from(holder)
    }

    /// Hands on the locks of nodes that are fenced.
    pub fn depart(&self, holders: &[Holder]) {
        self.with(|state| state.depart(holders));
    }

    /// The locks on keys go to other servers, or come back from them. No connection is served any more, and nothing
    /// is granted until every node has made a new one.
    pub fn start_over(&self) {
        self.with(|state| {
            for (holder, connection) in &mut state.connections {
                if let Stage::Open(_) = connection.stage {
                    connection.stage = Stage::Broken;
                    state.file_locks.hang_up(*holder);
                }
            }
            state.tallies.retain(|_| false);
            state.table.begin_recovery();
            state.name_filters.distrust(self.env.now());
        });
    }

    /// Every node has declared its locks, or is fenced.
    pub fn end_recovery(&self) {
        self.with(|state| {
            if state.table.is_recovering() {
                state.table.end_recovery();
                state.tallies.awaits_recovery = false;
                state.file_locks.end_recovery();
            }
        });
    }
}
