//! One life of the program on a machine: its tasks, its clocks, and what can befall it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use shoal_env::{Env, Host, Instant, Lane, Listener, Mark, Marks, Milestone, Revocations, Side, Stream};
use shoal_format::Timestamp;
use shoal_format::machine_keys::KeyId;
use shoal_format::release::Release;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Machine, Task, World, nanos, net};

/// Clocks run up to this many thousandths fast or slow, which is far more than real ones do.
const DRIFT: u64 = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Blow {
    /// Its connections are closed, after what it had sent.
    Kill,
    /// Some of what it had sent never arrives, and its peers aren't told for a long time.
    PowerLoss,
    /// Its clock runs on, and its kernel still accepts connections.
    Pause(Duration),
}

pub struct Process {
    pub machine: Machine,
    pub(super) world: Arc<World>,
    me: Weak<Process>,
    release: Release,
    key: Option<KeyId>,
    revocations: Arc<Revocations>,
    marks: Arc<Marks>,
    witness: Box<dyn Fn(Milestone) + Send + Sync>,
    /// Its clock's reading at the start of the world, and its thousandths for each true second.
    epoch: u64,
    rate: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<u64, Arc<Task>>,
    death: Option<Blow>,
    paused_until: u64,
    parked: Vec<Waker>,
    fuse: Option<Fuse>,
    wall_offset: i128,
    singled_out: Option<SingledOut>,
}

struct SingledOut {
    /// It is the last that was polled while this mark had this count.
    task: u64,
    by: (Mark, u64),
    is_starved: bool,
}

struct Fuse {
    /// It starts to burn when this mark passes this count.
    lit_by: Option<(Mark, u64)>,
    sends: u32,
    blow: Blow,
}

impl World {
    pub fn boot(
        self: &Arc<Self>,
        machine: Machine,
        witness: impl Fn(Milestone) + Send + Sync + 'static,
    ) -> Arc<Process> {
        let process = Arc::new_cyclic(|me| Process {
            machine,
            world: self.clone(),
            me: me.clone(),
            release: self.installed.lock().get(&machine).cloned().unwrap_or_else(Release::ours),
            key: self.keys.lock().get(&machine).copied(),
            revocations: Arc::default(),
            marks: Arc::default(),
            witness: Box::new(witness),
            epoch: self.draw(|random| random.random_range(1..1 << 50)),
            rate: self.draw(|random| random.random_range(1000 - DRIFT..=1000 + DRIFT)),
            state: Mutex::default(),
        });
        self.state.lock().processes.push(process.clone());
        process
    }
}

impl Process {
    pub fn env(&self) -> Env {
        Env::new(self.arc(), self.marks.clone())
    }

    pub fn count(&self, mark: Mark) -> u64 {
        self.marks.get(mark)
    }

    pub fn is_alive(&self) -> bool {
        self.death().is_none()
    }

    pub fn death(&self) -> Option<Blow> {
        self.state.lock().death
    }

    /// Starts `work` in this process. The result is `None` if the process dies first.
    pub fn run<F>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, result) = oneshot::channel();
        self.spawn(Lane::Prompt, work.map(|output| drop(sender.send(output))).boxed());
        result.map(Result::ok)
    }

    pub fn strike(&self, blow: Blow) {
        let mut state = self.state.lock();
        if state.death.is_some() {
            return;
        }
        tracing::info!("{}: {blow:?}", self.machine);
        if let Blow::Pause(time) = blow {
            state.paused_until = state.paused_until.max(self.world.now() + nanos(time));
            return self.world.wake_at(state.paused_until, self.arc().into());
        }
        state.death = Some(blow);
        state.parked.clear();
        self.world.state.lock().doomed.extend(std::mem::take(&mut state.tasks).into_values());
    }

    /// Strikes in place of the send after the next `sends`, counted from the next `mark` if one is
    /// given. All I/O goes through the network, so this can be any I/O.
    pub fn strike_later(&self, mark: Option<Mark>, sends: u32, blow: Blow) {
        self.state.lock().fuse =
            Some(Fuse { lit_by: mark.map(|mark| (mark, self.count(mark))), sends, blow });
    }

    /// Picks the task that next makes `mark`, for [`Process::starve`].
    pub fn single_out(&self, mark: Mark) {
        self.state.lock().singled_out =
            Some(SingledOut { task: 0, by: (mark, self.count(mark)), is_starved: false });
    }

    /// Pauses that task alone, as when its thread gets no processor.
    pub fn starve(&self) {
        let mut state = self.state.lock();
        let picked = state.singled_out.as_mut().filter(|it| self.count(it.by.0) > it.by.1);
        picked.expect("a task has been singled out").is_starved = true;
    }

    /// Ends a pause, and calls off a later blow.
    pub fn relieve(&self) {
        let mut state = self.state.lock();
        (state.paused_until, state.fuse, state.singled_out) = (0, None, None);
        drop(state);
        self.arc().wake();
    }

    pub fn set_wall_clock(&self, nanos_ahead: i128) {
        self.state.lock().wall_offset = nanos_ahead;
    }

    /// False if it dies instead.
    pub(super) fn lives_to_send(&self) -> bool {
        let burnt = self.state.lock().fuse.take_if(|fuse| {
            fuse.lit_by.is_none_or(|(mark, count)| self.count(mark) > count)
                && fuse.sends.checked_sub(1).map(|left| fuse.sends = left).is_none()
        });
        burnt.into_iter().for_each(|fuse| self.strike(fuse.blow));
        self.is_alive()
    }

    /// Whether a task may be polled. If the process is paused, `waker` is woken when it goes on.
    pub(super) fn runs_or_parks(&self, task: u64, waker: &Waker) -> bool {
        let mut state = self.state.lock();
        let mut is_paused = self.world.now() < state.paused_until;
        match &mut state.singled_out {
            Some(picked) if self.count(picked.by.0) == picked.by.1 => picked.task = task,
            Some(picked) => is_paused |= picked.is_starved && picked.task == task,
            None => {}
        }
        if is_paused && state.death.is_none() {
            state.parked.push(waker.clone());
        }
        !is_paused && state.death.is_none()
    }

    pub(super) fn forget(&self, task: u64) {
        self.state.lock().tasks.remove(&task);
    }

    fn arc(&self) -> Arc<Self> {
        self.me.upgrade().expect("a process is only ever in an Arc")
    }
}

impl Wake for Process {
    /// A pause may be over.
    fn wake(self: Arc<Self>) {
        let parked = std::mem::take(&mut self.state.lock().parked);
        parked.into_iter().for_each(Waker::wake);
    }
}

#[async_trait]
impl Host for Process {
    fn now(&self) -> Instant {
        Instant::from_nanos(self.epoch + self.world.now() * self.rate / 1000)
    }

    fn release(&self) -> Release {
        self.release.clone()
    }

    fn can_be_crowded(&self) -> bool {
        self.world.physics.is_crowded
    }

    fn wall_time(&self) -> Timestamp {
        Timestamp(1_800_000_000_000_000_000 + i128::from(self.world.now()) + self.state.lock().wall_offset)
    }

    fn random(&self) -> u64 {
        self.world.draw(|random| random.random())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let due = deadline.as_nanos().saturating_sub(self.epoch).saturating_mul(1000).div_ceil(self.rate);
        self.world.sleep_until(due).boxed()
    }

    fn spawn(&self, _: Lane, future: BoxFuture<'static, ()>) {
        let (id, future) = (self.world.new_id(), Mutex::new(Some(future)));
        let task = Arc::new(Task { id, process: self.arc(), future, is_queued: false.into() });
        if self.is_alive() {
            self.state.lock().tasks.insert(id, task.clone());
            task.wake();
        } else {
            self.world.state.lock().doomed.push(task);
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let slowness = self.world.slow_disks.lock().get(&self.machine).copied().map_or(0, super::nanos);
        let done = self.world.now() + slowness + self.world.up_to(self.world.physics.disk_delay);
        self.spawn(Lane::Bulk, self.world.sleep_until(done).map(|()| work()).boxed());
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        net::connect(&self.arc(), address).await
    }

    fn meter(&self, stream: &Stream) -> shoal_env::Meter {
        net::meter(stream)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(net::listen(&self.arc(), address))
    }

    /// Each end is taken at its word. Zero is the cluster's key.
    async fn authenticate(&self, mut stream: Stream, _: Side) -> io::Result<(Stream, Option<KeyId>)> {
        if !self.has_keys() {
            return Ok((stream, None));
        }
        stream.write_u64(self.key.map_or(0, |key| key.0)).await?;
        stream.flush().await?;
        let theirs = stream.read_u64().await?;
        Ok((stream, (theirs != 0).then_some(KeyId(theirs))))
    }

    fn has_keys(&self) -> bool {
        !self.world.keys.lock().is_empty()
    }

    fn own_key(&self) -> Option<KeyId> {
        self.key
    }

    fn revocations(&self) -> &Arc<Revocations> {
        &self.revocations
    }

    fn witness(&self, milestone: Milestone) {
        (self.witness)(milestone);
    }
}
