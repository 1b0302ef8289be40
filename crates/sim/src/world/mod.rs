//! A world of simulated machines: one thread, virtual time, and every choice drawn from one seed.
//!
//! Each step polls one task, picked at random among those that are ready. When none is, time jumps
//! to the next timer. So tasks interleave wherever they wait, and nowhere else: a race between two
//! threads *within* their polls is beyond this.
//!
//! No waker is woken and no future is dropped while the world's mutex is held.

mod log;
mod net;
mod process;

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use shoal_env::{Mark, Marks, Signal};
use shoal_format::release::Release;
use strum::IntoEnumIterator;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::log::show_logs;
use self::net::Network;
pub use self::process::{Blow, Process};

/// What a poll takes.
const STEP: u64 = 2_000;
/// Many times what the longest run needs. A cluster that is still busy by then is going in circles.
const MAX_STEPS: u64 = 40_000_000;

/// The same on every platform, so that a seed can be replayed anywhere.
pub type Random = Xoshiro256PlusPlus;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Store(usize),
    Server(usize),
    Node(usize),
    /// Where the test itself runs. No fault strikes it.
    Outside,
}

impl fmt::Display for Machine {
    /// Also its address.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Machine::Store(i) => write!(f, "store-{i}"),
            Machine::Server(i) => write!(f, "server-{i}"),
            Machine::Node(i) => write!(f, "node-{i}"),
            Machine::Outside => f.write_str("outside"),
        }
    }
}

/// How slow things are when nothing is wrong. Each is the most, and each use draws its own.
#[derive(Debug, Clone, Copy)]
pub struct Physics {
    pub network_delay: Duration,
    pub disk_delay: Duration,
    /// One ready task in a hundred is first kept waiting, as by a busy processor.
    pub task_delay: Duration,
    /// Whether a search's first hits are found in a task of their own, as on a real machine.
    pub is_crowded: bool,
}

impl Default for Physics {
    fn default() -> Self {
        let micros = Duration::from_micros;
        Self {
            network_delay: micros(300),
            disk_delay: micros(1000),
            task_delay: micros(1000),
            is_crowded: false,
        }
    }
}

/// What became of one run.
#[derive(Debug, Default)]
pub struct Outcome {
    pub failure: Option<String>,
    /// A hash of every poll, its time, and every byte sent.
    pub trace: u64,
    pub steps: u64,
    pub time: Duration,
    pub marks: Marks,
}

pub struct World {
    /// Nanoseconds since the start. No process sees this, only its own clock.
    now: AtomicU64,
    /// Raised after each poll of a task.
    stepped: Signal,
    physics: Physics,
    state: Mutex<State>,
    network: Mutex<Network>,
    /// What a process that starts on each machine says that it runs, if not this release.
    pub installed: Mutex<BTreeMap<Machine, Release>>,
    /// The key that it has, if not the cluster's. If this is empty, no process has any.
    pub keys: Mutex<BTreeMap<Machine, shoal_format::machine_keys::KeyId>>,
    /// How much longer than usual each access to a machine's disk takes.
    pub slow_disks: Mutex<BTreeMap<Machine, Duration>>,
}

struct State {
    random: Random,
    ready: Vec<Arc<Task>>,
    timers: BTreeMap<Timer, Waker>,
    /// The living and the dead.
    processes: Vec<Arc<Process>>,
    /// Tasks of the dead, to be dropped between two polls.
    doomed: Vec<Arc<Task>>,
    last_id: u64,
    trace: u64,
    failure: Option<String>,
}

/// When it is due, and which it is.
type Timer = (u64, u64);

struct Task {
    id: u64,
    process: Arc<Process>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.process.world.state.lock().ready.push(self.clone());
        }
    }
}

/// Wakes the future that [`World::run`] was given.
struct Director(AtomicBool);

impl Wake for Director {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl World {
    /// Runs a world until `director` is done, or anything fails or panics.
    pub fn run(seed: u64, physics: Physics, director: impl AsyncFnOnce(&Arc<World>)) -> Outcome {
        let (ready, timers, processes, doomed, last_id, trace, failure) = Default::default();
        let random = Random::seed_from_u64(seed);
        let state = Mutex::new(State { random, ready, timers, processes, doomed, last_id, trace, failure });
        let world = Arc::new(World {
            now: 0.into(),
            stepped: Signal::default(),
            physics,
            state,
            network: Mutex::default(),
            installed: Mutex::default(),
            keys: Mutex::default(),
            slow_disks: Mutex::default(),
        });
        let mut steps = 0;
        log::enter(seed);
        let _ = catch_unwind(AssertUnwindSafe(|| world.drive(director(&world), &mut steps)));
        let (failure, trace) = {
            let mut state = world.state.lock();
            (state.failure.take().or_else(log::panic), state.trace)
        };
        let marks = Marks::default();
        Mark::iter().for_each(|mark| marks.add(mark, world.count(mark)));
        let outcome = Outcome { failure, trace, steps, time: world.elapsed(), marks };
        world.end();
        log::leave();
        outcome
    }

    fn drive(&self, director: impl Future<Output = ()>, steps: &mut u64) {
        let (mut director, woken) = (pin!(director), Arc::new(Director(true.into())));
        let waker = Waker::from(woken.clone());
        while self.state.lock().failure.is_none() && log::panic().is_none() {
            self.bury();
            *steps += 1;
            if *steps > MAX_STEPS {
                self.fail("the cluster is busy, but gets nowhere");
            } else if woken.0.swap(false, Relaxed) {
                log::running(Machine::Outside, self.elapsed());
                if director.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                    return;
                }
            } else if let Some(due) = self.due_timer() {
                due.wake();
            } else if let Some(task) = self.ready_task() {
                self.poll(task);
                self.stepped.raise();
            } else {
                self.fail("everything waits, and for nothing");
            }
        }
    }

    fn due_timer(&self) -> Option<Waker> {
        let state = &mut *self.state.lock();
        let next =
            state.timers.first_entry().filter(|t| state.ready.is_empty() || t.key().0 <= self.now())?;
        self.now.fetch_max(next.key().0, Relaxed);
        Some(next.remove())
    }

    fn ready_task(&self) -> Option<Arc<Task>> {
        let State { ready, random, .. } = &mut *self.state.lock();
        (!ready.is_empty()).then(|| ready.swap_remove(random.random_range(0..ready.len())))
    }

    fn poll(&self, task: Arc<Task>) {
        task.is_queued.store(false, Relaxed);
        let waker = Waker::from(task.clone());
        if !task.process.runs_or_parks(task.id, &waker) {
            return;
        }
        if self.draw(|random| random.random_ratio(1, 100)) {
            self.wake_at(self.now() + self.up_to(self.physics.task_delay), waker);
            return;
        }
        self.trace(&(self.now.fetch_add(STEP, Relaxed) ^ task.id << 44).to_le_bytes());
        log::running(task.process.machine, self.elapsed());
        let mut future = task.future.lock();
        if future.as_mut().is_some_and(|f| f.as_mut().poll(&mut Context::from_waker(&waker)).is_ready()) {
            *future = None;
            task.process.forget(task.id);
        }
    }

    fn bury(&self) {
        while let Some(task) = { self.state.lock().doomed.pop() } {
            drop(task.future.lock().take());
        }
    }

    /// Breaks the circles of references, so that a batch of runs takes no more memory than one.
    fn end(&self) {
        let processes = std::mem::take(&mut self.state.lock().processes);
        processes.iter().for_each(|process| process.strike(Blow::Kill));
        self.bury();
        let network = std::mem::take(&mut *self.network.lock());
        drop(network);
        let mut state = self.state.lock();
        let waiting = (std::mem::take(&mut state.ready), std::mem::take(&mut state.timers));
        drop(state);
        drop(waiting);
    }

    /// Ends the run after the present poll. Only the first failure is kept.
    pub fn fail(&self, why: impl fmt::Display) {
        tracing::error!("FAILED: {why}");
        self.state.lock().failure.get_or_insert_with(|| format!("at {:.6?}: {why}", self.elapsed()));
    }

    /// The sum over all processes that there have been.
    pub fn count(&self, mark: Mark) -> u64 {
        self.state.lock().processes.iter().map(|process| process.count(mark)).sum()
    }

    pub fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.now())
    }

    /// A generator for the caller alone.
    pub fn random(&self) -> Random {
        self.draw(Random::from_rng)
    }

    pub fn sleep(self: &Arc<Self>, time: Duration) -> Sleep {
        self.sleep_until(self.now().saturating_add(nanos(time)))
    }

    /// For the director, who can thus see every state that there is: returns after the next poll of any task.
    pub async fn step(&self) {
        let before = self.now();
        self.stepped.when(|| self.now() > before).await;
    }

    fn sleep_until(self: &Arc<Self>, due: u64) -> Sleep {
        Sleep { world: self.clone(), timer: (due, self.new_id()) }
    }

    fn now(&self) -> u64 {
        self.now.load(Relaxed)
    }

    fn draw<T>(&self, draw: impl FnOnce(&mut Random) -> T) -> T {
        draw(&mut self.state.lock().random)
    }

    /// Nanoseconds, and mostly few.
    fn up_to(&self, most: Duration) -> u64 {
        let share: f64 = self.draw(|random| random.random());
        nanos(most.mul_f64(share * share))
    }

    fn new_id(&self) -> u64 {
        let mut state = self.state.lock();
        state.last_id += 1;
        state.last_id
    }

    fn wake_at(&self, due: u64, waker: Waker) {
        let timer = (due, self.new_id());
        self.state.lock().timers.insert(timer, waker);
    }

    fn trace(&self, bytes: &[u8]) {
        let mut state = self.state.lock();
        state.trace = xxh3_64_with_seed(bytes, state.trace);
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos().min(1 << 62) as u64
}

pub struct Sleep {
    world: Arc<World>,
    timer: Timer,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: std::pin::Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        if self.world.now() >= self.timer.0 {
            return Poll::Ready(());
        }
        let _replaced = self.world.state.lock().timers.insert(self.timer, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let _waker = self.world.state.lock().timers.remove(&self.timer);
    }
}
