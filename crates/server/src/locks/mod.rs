//! Locks on keys (`table`), and those that programs take on files (`file_locks`). The leader has both. While the first
//! kind is spread (`crate::spread`), each lock server has a part of them, and runs this same code.
//!
//! Both are plain state machines. [`Locks`] keeps them under one mutex, which covers nothing else, and
//! sends what they decide. So messages leave in the order in which they were decided, and renewing a
//! lease doesn't need the mutex.
//!
//! Nobody keeps the mutex for more than a short step. Work that is larger is done a step at a time,
//! by [`Locks::run`] or by the task that asked for it. The thread that shows the disk that we lead
//! never takes the mutex.

mod connections;
mod demand;
mod file_locks;
mod looks;
mod name_filter;
mod requests;
mod table;
mod tallies;
mod walks;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shoal_disk::Volume;
use shoal_env::{Env, Instant, Lane, Mark, Signal};
use shoal_format::file_lock::LockCall;
use shoal_format::key::range;
use shoal_format::lock::{Granted, Mode, Need, Release};
use shoal_format::shard::TreeUpdate;
use shoal_format::spread::LockMap;
use shoal_format::status::{Wait, Wanted};
use shoal_format::wire::{Grant, Ticket, ToNode};
use shoal_format::{Ino, Key, KeyRange, Settings};
use tokio::sync::oneshot;

pub use self::connections::Declared;
use self::connections::{Connection, Wakeup, Wakeups};
use self::file_locks::FileLocks;
use self::name_filter::NameFilters;
pub use self::requests::{Request, broken, serve_connection};
use self::table::{Action, Table};
pub use self::table::{Holder, Waiting};
use self::tallies::Tallies;
use crate::view;

/// Where the leader's own tasks run if they use the locks. The first thread is the heartbeat's.
pub const LANE: Lane = Lane::PromptOn(1);
/// The work that one call may do, counted in entries visited.
const STEPS: u64 = 16 << 10;
/// The leaves that a grant names: enough for a directory of a few thousand files.
const LEAVES: usize = 4;
/// About as long as several others' turns at the mutex.
const SPINS: u32 = 4000;
/// Between two steps of a long task, so that others get the mutex and the thread.
const PAUSE: Duration = Duration::from_micros(200);

/// The waits that an operator is told of, and the holders that are named for each.
pub const WAITS: usize = 32;
const HOLDERS: usize = 4;

pub struct Locks {
    env: Env,
    published: view::Reader,
    /// For its cache of pages, and for counting names.
    volume: Volume,
    /// For the reads that a node is waiting for.
    prompt_volume: Volume,
    /// For a lock server: the map, and its place there.
    part: Option<(LockMap, usize)>,
    state: Mutex<State>,
    /// The busy directories that heartbeats have named since the last tick.
    stamped: Mutex<Vec<(Holder, Ino)>>,
    fell_behind: Signal,
    pub demand: demand::Demand,
}

struct State {
    table: Table,
    file_locks: FileLocks,
    name_filters: NameFilters,
    tallies: Tallies,
    connections: BTreeMap<Holder, Connection>,
    wakeups: Wakeups,
}

/// Whom somebody is waiting for, for locks of one kind.
pub struct Awaited {
    pub holders: BTreeSet<Holder>,
    /// The nodes that have yet to declare their locks, since any request may be for one of those.
    pub undeclared: bool,
}

/// For an operator.
pub struct Report {
    pub is_recovering: bool,
    pub ranges: usize,
    pub waiters: usize,
    /// Those that hold up no program come last.
    pub longest_waits: Vec<Waiting>,
}

impl Report {
    pub fn waits(self, names: &BTreeMap<Holder, &String>, now: Instant) -> Vec<Wait> {
        let name = |holder| names.get(&holder).map_or("a node that has left".into(), |name| name.to_string());
        let describe = |Waiting { waiter, wants, ino, holders, since }| Wait {
            waiter: name(waiter),
            wants,
            ino,
            holder_count: holders.len() as u64,
            holders: holders.into_iter().take(HOLDERS).map(name).collect(),
            waited_s: (now - since).as_secs_f64(),
        };
        self.longest_waits.into_iter().map(describe).collect()
    }
}

/// The connection has ended, or its node has connected again or is fenced.
#[derive(Debug)]
pub struct Disconnected;

impl Locks {
    /// While it is `recovering`, nothing is granted.
    pub fn new(
        env: &Env,
        settings: &Settings,
        published: view::Reader,
        [volume, prompt_volume]: [Volume; 2],
        part: Option<(LockMap, usize)>,
        recovering: bool,
    ) -> Self {
        let mut table = Table::new(settings.busy_time, recovering);
        published
            .read()
            .state
            .away
            .iter()
            .for_each(|(who, away)| table.keep_open_files(*who, None, away.end));
        table.keep_for_absent(&published.read().state);
        let state = Mutex::new(State {
            table,
            file_locks: FileLocks::new(recovering),
            name_filters: NameFilters::new(settings),
            tallies: Tallies::default(),
            connections: BTreeMap::new(),
            wakeups: Wakeups::new(),
        });
        let (stamped, fell_behind, demand) = Default::default();
        Self { env: env.clone(), published, volume, prompt_volume, part, state, stamped, fell_behind, demand }
    }

    /// Whether this inode's keys are granted here.
    pub fn grants(&self, ino: Ino) -> bool {
        self.part.as_ref().is_none_or(|(map, place)| map.place_of(ino) == *place)
    }

    /// Whether all these keys are, and none is of an inode that nobody was given.
    pub fn may_hold(&self, keys: &KeyRange) -> bool {
        keys.end <= Key::inode(self.published.read().state.accounts.next_ino)
            && self.grants(keys.start.ino)
            && self
                .part
                .as_ref()
                .is_none_or(|(map, _)| keys.end <= Key::inode(map.stretch(keys.start.ino).end))
    }

    /// Up to `most`, in order.
    pub fn busy_directories(&self, most: usize) -> Vec<Ino> {
        self.state.lock().table.busy_directories().take(most).collect()
    }

    /// Does the work that calls have left over. It never returns.
    pub async fn run(self: Arc<Self>) -> shoal_disk::Result<()> {
        loop {
            self.fell_behind.when(|| self.state.lock().is_behind()).await;
            self.env.sleep(PAUSE).await;
            self.env.mark(Mark::LockWorkDeferred);
            self.with(|state| {
                state.table.catch_up();
                state.file_locks.catch_up();
            });
        }
    }

    /// Gives the mode through `looked`, if there is one and the grant leaves anything to read.
    pub fn acquire(
        &self,
        holder: Holder,
        id: u64,
        mut needs: Vec<Need>,
        looked: Option<oneshot::Sender<Option<Mode>>>,
    ) -> Result<(), Disconnected> {
        if let Some((map, _)) = &self.part {
            for need in &mut needs {
                need.wish = range::clip(&need.wish, &range::inodes(map.stretch(need.range.start.ino)));
            }
        }
        let now = self.env.now();
        self.with(|state| {
            state
                .connection(holder)?
                .looks
                .extend(looked.map(|looked| ((id, needs[0].range.start.clone()), looked)));
            state.table.acquire(holder, id, needs, now);
            Ok(())
        })
    }

    pub fn release(&self, holder: Holder, releases: Vec<Release>) -> Result<(), Disconnected> {
        self.env.mark(Mark::LockReleased);
        self.with_holder(holder, |state| state.table.release(holder, releases))
    }

    /// Grants inode numbers that were never used. False if anyone has locked them.
    pub fn grant_fresh(&self, holder: Holder, id: u64, inos: Range<Ino>) -> Result<bool, Disconnected> {
        let keys = range::inodes(inos.clone());
        self.with_holder(holder, |state| {
            let Some(serial) = state.table.grant_fresh(holder, &keys) else { return false };
            self.send_grant(state, holder, id, serial, vec![(keys, Mode::Exclusive)], Some(inos));
            true
        })
    }

    pub fn call_file_lock(&self, holder: Holder, id: u64, call: LockCall) -> Result<(), Disconnected> {
        self.with_holder(holder, |state| state.file_locks.call(holder, id, call, self.env.now()))
    }

    pub fn withdraw_file_lock(&self, holder: Holder, id: u64) -> Result<(), Disconnected> {
        self.with_holder(holder, |state| state.file_locks.withdraw(holder, id))
    }

    pub fn caught_up(&self, holder: Holder, doubt: Ticket) -> Result<(), Disconnected> {
        self.with_holder(holder, |state| state.file_locks.caught_up(holder, doubt))
    }

    /// A node has changed these directories under joint locks. This doesn't wait for the table.
    pub fn note_stamps(&self, holder: Holder, dirs: Vec<Ino>) {
        self.stamped.lock().extend(dirs.into_iter().map(|dir| (holder, dir)));
    }

    /// For each heartbeat of ours. `silent` are the holders that haven't been heard lately.
    pub async fn tick(&self, silent: BTreeSet<Holder>) {
        /// Each takes a few lookups.
        const STAMPS_AT_ONCE: usize = 1024;
        let mut stamped = std::mem::take(&mut *self.stamped.lock());
        while stamped.len() > STAMPS_AT_ONCE {
            let some = stamped.split_off(stamped.len() - STAMPS_AT_ONCE);
            self.with(|state| state.table.stamped(&some, self.env.now()));
            shoal_env::yield_now().await;
        }
        let now = self.env.now();
        self.with(|state| {
            state.table.stamped(&stamped, now);
            state.table.work_round(silent, now);
            state.table.tick(now);
            state.tallies.retain(|dir| state.table.is_busy(dir));
            state.tallies.watches.tidy(|holder, dir| state.table.has_jointly(holder, dir), now);
            state.table.keep_for_absent(&self.published.read().state);
        });
    }

    pub fn awaited(&self) -> Awaited {
        let State { table, tallies, .. } = &*self.state.lock();
        Awaited {
            holders: &table.awaited() | &tallies.awaited(),
            undeclared: table.is_recovering() && (tallies.awaits_recovery || table.counts().1 > 0),
        }
    }

    /// For each round of the leader's watch.
    pub fn awaited_for_file_locks(&self, askers: &BTreeSet<Holder>) -> Awaited {
        let State { table, file_locks, .. } = &mut *self.state.lock();
        let undeclared = file_locks.holds_back(askers);
        Awaited { holders: file_locks.awaited(table.silent(), askers), undeclared }
    }

    pub fn may_write(&self, holder: Holder) -> bool {
        self.state.lock().table.may_write(holder)
    }

    /// Those that may have `ino` open.
    pub fn holders_of(&self, key: &shoal_format::Key) -> BTreeSet<Holder> {
        self.state.lock().table.holders_of(key)
    }

    pub fn report(&self) -> Report {
        let State { table, file_locks, .. } = &*self.state.lock();
        let mut longest_waits = table.longest_waits(WAITS);
        longest_waits.extend(file_locks.longest_waits(WAITS));
        longest_waits.sort_by_key(|waiting| (waiting.wants == Wanted::LastClose, waiting.since));
        longest_waits.truncate(WAITS);
        let (ranges, waiters) = table.counts();
        let waiters = waiters + file_locks.waiter_count();
        Report { is_recovering: table.is_recovering(), ranges, waiters, longest_waits }
    }

    fn with_holder<T>(
        &self,
        holder: Holder,
        change: impl FnOnce(&mut State) -> T,
    ) -> Result<T, Disconnected> {
        self.with(|state| {
            state.connection(holder)?;
            Ok(change(state))
        })
    }

    /// Whoever has the mutex is running, and will be done far sooner than a sleeper could be woken. So we keep
    /// trying, even when another waiter gets in first.
    /// Returns once the locks' mutex has been free.
    pub fn await_mutex(&self) {
        drop(self.lock());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        for _ in 0..SPINS {
            if let Some(guard) = self.state.try_lock() {
                return guard;
            }
            std::hint::spin_loop();
        }
        self.state.lock()
    }

    /// Changes the state, and sends the grants and recalls that follow.
    fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.lock();
        let state = &mut *guard;
        let was_behind = state.is_behind();
        let result = change(state);
        for action in state.table.take_actions() {
            match action {
                Action::Grant { to, id, serial, ranges } => {
                    self.send_grant(state, to, id, serial, ranges, None)
                }
                Action::Decline { to, id, first } => {
                    match state.connection(to).ok().and_then(|it| it.looks.remove(&(id, first))) {
                        Some(looked) => _ = looked.send(None),
                        None => state.send(to, ToNode::Reply { id, reply: shoal_format::wire::Reply::Busy }),
                    }
                }
                Action::Recall { from, recall } => {
                    self.env.mark(Mark::LockRecalled);
                    state.send(from, ToNode::Recall(recall));
                }
                Action::StampTaken(dir) => state.forget_stamps(dir),
                Action::BecameBusy => self.env.mark(Mark::DirectoryBusy),
            }
        }
        for (to, message) in state.file_locks.take_messages() {
            state.send(to, message);
        }
        let (fell_behind, wakeups) = (state.is_behind() && !was_behind, std::mem::take(&mut state.wakeups));
        drop(guard);
        wakeups.into_iter().for_each(Wakeup::deliver);
        if fell_behind {
            self.fell_behind.raise();
        }
        result
    }

    /// The last holder committed before it released, and a commit is published before it is
    /// acknowledged. So what is published now is all that has ever been done to these ranges.
    fn send_grant(
        &self,
        state: &mut State,
        to: Holder,
        id: u64,
        serial: u64,
        ranges: Vec<(KeyRange, Mode)>,
        fresh: Option<Range<Ino>>,
    ) {
        self.env.mark(Mark::LockGranted);
        ranges.iter().for_each(|(keys, mode)| state.tallies.note_grant(to, serial, keys, *mode));
        let (items, volume) = (self.published.read().items(), self.volume.clone());
        let bare = |(range, mode)| {
            let is_vacant =
                state.name_filters.grant(&range, mode, self.env.now()) && items.main.can_read(&range);
            self.env.marks().add(Mark::VacancyGranted, is_vacant.into());
            let is_watched = mode == Mode::Joint && state.tallies.watches.forbid(to, range.start.ino);
            Granted { range, mode, is_vacant, is_watched, runs: Vec::new(), leaves: Vec::new() }
        };
        let mut ranges: Vec<Granted> = ranges.into_iter().map(bare).collect();
        let unread = ranges.first().filter(|first| !first.is_vacant).map(|first| first.mode);
        let Ok(connection) = state.connection(to) else { return };
        let look = ranges.first().and_then(|Granted { range, .. }| {
            connection
                .looks
                .extract_if((id, range.start.clone())..(id, range.end.clone()), |_, _| true)
                .next()
        });
        let (slot, is_looked) = (connection.slot, look.is_some());
        // This is most of a grant's cost, and needs no mutex.
        connection.outbox.draft(move |told| {
            for Granted { range, mode, runs, leaves, .. } in
                ranges.iter_mut().filter(|granted| !granted.is_vacant)
            {
                runs.extend(mode.parts_read(range, slot).iter().flat_map(|keys| items.runs(keys)));
                // A look brings all that there is of one name, and as a rule of a directory's inode.
                let is_brought =
                    is_looked && (range::is_single(range) || *range == range::body(range.start.ino));
                if fresh.is_none() && !is_brought {
                    *leaves = items.leaves(&volume, range, LEAVES);
                }
            }
            let (mut main, upto) = (TreeUpdate(items.main), items.upto);
            main.trim(told);
            ToNode::Grant(Grant { id, serial, ranges, fresh, main, upto })
        });
        let wakeup = match look {
            Some((_, look)) => Wakeup::Look(look, unread),
            None => Wakeup::Writer(connection.outbox.clone()),
        };
        state.wakeups.push(wakeup);
    }
}

impl State {
    fn is_behind(&self) -> bool {
        self.table.is_behind() || self.file_locks.is_behind()
    }
}
