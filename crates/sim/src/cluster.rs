//! The real stores, servers and nodes, each a process on a machine of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, pending, select};
use parking_lot::Mutex;
use rand::RngExt;
use shoal_disk::witness::{Labelled, Witness};
use shoal_disk::{Device, Error};
use shoal_env::{Env, Mark};
use shoal_format::Settings;
use shoal_format::status::Status;
use shoal_format::wire::Order;
use shoal_node::Node;
use shoal_server::{Server, Work};
use shoal_store::{Memory, Store};

use crate::array::Array;
use crate::client::{Client, Judge};
use crate::model::NodeId;
use crate::witness::{self, StateDir};
use crate::world::{Blow, Machine, Outcome, Physics, Process, World};

/// How long anything may take once nothing is wrong. It is many leases, and longer than a
/// connection stays half open.
pub const PATIENCE: Duration = Duration::from_secs(180);
/// The stores of one disk's pair have numbers that are so far apart.
const PAIR_STEP: usize = 100;
const LOOK: Duration = Duration::from_millis(50);

/// Why one store of a pair may end.
const ROUTINE_ENDS: [&str; 3] = ["has taken over", "lost its reservation", "no path"];

/// Each of these is a bug, whatever the faults.
const FORBIDDEN: [Mark; 4] =
    [Mark::LocksClashed, Mark::Unbalanced, Mark::DoubleFreeRefused, Mark::DamageFound];

#[derive(Debug, Clone)]
pub struct Shape {
    pub settings: Settings,
    /// Each server and node takes one of these or `settings`, at random, whenever it starts.
    pub other_settings: Vec<Settings>,
    pub physics: Physics,
    pub disks: usize,
    pub disk_bytes: u64,
    pub servers: usize,
    /// Without them the first disk has no roster, and is always open.
    pub has_witnesses: bool,
}

pub struct Cluster {
    pub world: Arc<World>,
    pub shape: Shape,
    pub judge: Arc<Judge>,
    pub outside: Arc<Process>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest on each machine.
    processes: BTreeMap<Machine, Arc<Process>>,
    media: Vec<Arc<Memory>>,
    /// For each disk that a pair of stores serves.
    arrays: Vec<Arc<Array>>,
    named: Vec<Machine>,
    dirs: BTreeMap<Machine, Arc<StateDir>>,
    servers: BTreeMap<Machine, Server>,
    stops: BTreeMap<Machine, oneshot::Sender<()>>,
    held: Vec<Work>,
    configured: BTreeMap<Machine, Settings>,
    /// The errors that servers and stores have ended with, if a scenario expects any.
    exits: Option<Vec<String>>,
}

impl Cluster {
    /// Makes a volume, starts its stores and servers, and runs `director` on them.
    pub fn run(seed: u64, shape: Shape, director: impl AsyncFnOnce(&Arc<Cluster>)) -> Outcome {
        Self::run_prepared(seed, shape, |_| (), director)
    }

    /// The same, with `prepare` called before any process starts.
    pub fn run_prepared(
        seed: u64,
        shape: Shape,
        prepare: impl FnOnce(&World),
        director: impl AsyncFnOnce(&Arc<Cluster>),
    ) -> Outcome {
        Self::run_on(seed, shape, false, prepare, director)
    }

    /// Like [`Self::run`], with witnesses, and with each disk on an [`Array`] that a [pair](Self::pair) of stores serves.
    pub fn run_on_arrays(seed: u64, shape: Shape, director: impl AsyncFnOnce(&Arc<Cluster>)) -> Outcome {
        Self::run_on(seed, Shape { has_witnesses: true, ..shape }, true, |_| (), director)
    }

    fn run_on(
        seed: u64,
        shape: Shape,
        has_arrays: bool,
        prepare: impl FnOnce(&World),
        director: impl AsyncFnOnce(&Arc<Cluster>),
    ) -> Outcome {
        let mut outcome = World::run(seed, shape.physics, async |world| {
            prepare(world);
            let media = Vec::from_iter((0..shape.disks).map(|_| Arc::new(Memory::new(shape.disk_bytes))));
            let arrays = media.iter().filter(|_| has_arrays).cloned().map(Array::new).collect();
            let cluster = Arc::new(Cluster {
                world: world.clone(),
                judge: Arc::new(Judge { world: world.clone(), model: Mutex::default() }),
                outside: world.boot(Machine::Outside, drop),
                state: Mutex::new(State { media, arrays, ..State::default() }),
                shape,
            });
            cluster.stores().chain(cluster.second_stores()).for_each(|store| cluster.start(store));
            let (env, settings) = (cluster.outside.env(), &cluster.shape.settings);
            world.sleep(Duration::from_millis(if has_arrays { 3000 } else { 100 })).await;
            shoal_server::mkfs(&env, &cluster.devices(&env), settings).await.expect("mkfs works");
            cluster.servers().for_each(|server| cluster.start(server));
            director(&cluster).await;
        });
        let forbidden = FORBIDDEN.into_iter().find(|mark| outcome.marks.get(*mark) > 0);
        outcome.failure = forbidden.map(|mark| format!("{mark:?} happened")).or(outcome.failure);
        outcome
    }

    pub fn stores(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.state.lock().media.len()).map(Machine::Store)
    }

    pub(crate) fn second_stores(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.state.lock().arrays.len()).map(|disk| Machine::Store(disk + PAIR_STEP))
    }

    pub fn pair(&self, disk: usize) -> [Machine; 2] {
        [disk, disk + PAIR_STEP].map(Machine::Store)
    }

    pub fn array(&self, disk: usize) -> Arc<Array> {
        self.state.lock().arrays[disk].clone()
    }

    fn array_of(&self, machine: Machine) -> Option<Arc<Array>> {
        let Machine::Store(number) = machine else { return None };
        self.state.lock().arrays.get(number % PAIR_STEP).cloned()
    }

    fn address_of(&self, store: Machine) -> String {
        match (store, self.array_of(store)) {
            (Machine::Store(disk), Some(_)) => {
                shoal_disk::pair_address(&store.to_string(), &self.pair(disk)[1].to_string())
            }
            _ => store.to_string(),
        }
    }

    pub fn servers(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.shape.servers).map(Machine::Server)
    }

    /// As the configuration has them: those that the volume was made with, and any [named](Self::name) since.
    pub fn devices(&self, env: &Env) -> Vec<Arc<dyn Device>> {
        let named = (0..self.shape.disks).map(Machine::Store).chain(self.state.lock().named.clone());
        named.map(|store| shoal_disk::device(env, &self.address_of(store))).collect()
    }

    /// Starts a store on an empty disk.
    pub fn new_store(self: &Arc<Self>, bytes: u64) -> Machine {
        let store = Machine::Store(self.stores().count());
        self.state.lock().media.push(Arc::new(Memory::new(bytes)));
        self.start(store);
        store
    }

    /// Puts a store into the configuration of processes that start from now on.
    pub fn name(&self, store: Machine) {
        self.state.lock().named.push(store);
    }

    /// Takes effect when its server or node next starts.
    pub fn configure(&self, machine: Machine, settings: Settings) {
        self.state.lock().configured.insert(machine, settings);
    }

    fn settings_for(&self, machine: Machine) -> Settings {
        let Shape { settings, other_settings: others, .. } = &self.shape;
        let drawn = if others.is_empty() { 0 } else { self.world.random().random_range(0..=others.len()) };
        self.state.lock().configured.get(&machine).or(others.get(drawn)).unwrap_or(settings).clone()
    }

    /// As an operator would give it, who tries again while a store can't be reached.
    pub async fn order(&self, order: Order) -> shoal_node::Result<()> {
        let env = self.outside.env();
        if let Order::Evict(who) = order {
            self.judge.model.lock().evicted.insert(who);
        }
        loop {
            match shoal_node::order(&env, &self.devices(&env), order.clone(), PATIENCE / 8).await {
                Err(shoal_node::Error::NoLeader(_) | shoal_node::Error::Disk(Error::Unreachable { .. })) => {
                    env.sleep(4 * LOOK).await
                }
                outcome => return outcome,
            }
        }
    }

    pub async fn add_disk(&self, store: Machine) -> shoal_node::Result<()> {
        self.order(Order::AddDisk { address: store.to_string(), serial: self.world.random().random() }).await
    }

    /// The latest on each machine, dead or alive.
    pub fn processes(&self) -> Vec<Arc<Process>> {
        self.state.lock().processes.values().cloned().collect()
    }

    pub fn process(&self, machine: Machine) -> Arc<Process> {
        self.state.lock().processes[&machine].clone()
    }

    pub fn medium(&self, disk: usize) -> Arc<Memory> {
        self.state.lock().media[disk].clone()
    }

    /// Takes effect when its store next starts.
    pub fn swap_medium(&self, disk: usize, medium: Memory) {
        self.state.lock().media[disk] = Arc::new(medium);
    }

    fn boot(&self, machine: Machine, node: Option<NodeId>) -> Arc<Process> {
        let judge = Arc::downgrade(&self.judge);
        let process = self.world.boot(machine, move |milestone| {
            tracing::debug!("{milestone:?}");
            judge.upgrade().inspect(|judge| judge.rule(|model| model.witness(node, milestone)));
        });
        let earlier = self.state.lock().processes.insert(machine, process.clone());
        assert!(earlier.is_none_or(|earlier| !earlier.is_alive()), "{machine} runs twice");
        process
    }

    /// Starts a store or a server that isn't running.
    pub fn start(self: &Arc<Self>, machine: Machine) {
        let death = self.state.lock().processes.get(&machine).and_then(|earlier| earlier.death());
        let is_paired = self.array_of(machine).is_some();
        if let (Machine::Store(disk), Some(Blow::PowerLoss), false) = (machine, death, is_paired) {
            self.swap_medium(disk, self.medium(disk).lose_power(self.world.random().random()));
        }
        if death == Some(Blow::PowerLoss) {
            self.state.lock().dirs.get(&machine).inspect(|dir| dir.lose_power());
        }
        tracing::info!("{machine} starts");
        let (cluster, process) = (self.clone(), self.boot(machine, None));
        drop(process.clone().run(async move {
            let why = match machine {
                Machine::Store(disk) => cluster.store(&process.env(), disk).await,
                _ => cluster.serve(&process.env(), machine).await.to_string(),
            };
            match &mut cluster.state.lock().exits {
                _ if is_paired && ROUTINE_ENDS.iter().any(|end| why.contains(end)) => {
                    tracing::info!("{machine} has ended: {why}")
                }
                Some(exits) => exits.push(format!("{machine}: {why}")),
                None => cluster.world.fail(format!("{machine} has ended: {why}")),
            }
            process.strike(Blow::Kill);
        }));
    }

    fn witness(&self, env: &Env, machine: Machine) -> Option<Witness> {
        let new = || StateDir::new(self.world.random().random());
        let dir = || self.state.lock().dirs.entry(machine).or_insert_with(new).clone();
        self.shape.has_witnesses.then(|| dir().witness(env, machine, None))
    }

    async fn store(&self, env: &Env, disk: usize) -> String {
        let listener = env.listen(&Machine::Store(disk).to_string()).await.expect("any address will do");
        if let Some(witness) = self.witness(env, Machine::Store(disk)) {
            if let Some(array) = self.array_of(Machine::Store(disk)) {
                let id = self.state.lock().dirs[&Machine::Store(disk)].id;
                return array.run_store(env, Machine::Store(disk), listener, (id, &witness)).await;
            }
            return witness::store(env, self.medium(disk), listener, &witness, None).await;
        }
        match Store::new(env, self.medium(disk)).await {
            Ok(store) => store.serve(listener).await.to_string(),
            Err(error) => error.to_string(),
        }
    }

    async fn serve(&self, env: &Env, machine: Machine) -> Error {
        let (devices, witness) = (self.devices(env), self.witness(env, machine));
        let server = Server::new(env, devices.clone(), self.settings_for(machine));
        let server = witness.iter().cloned().fold(server, Server::witnessed_by);
        self.state.lock().held.iter().for_each(|work| server.hold(*work, true));
        self.state.lock().servers.insert(machine, server.clone());
        loop {
            let listener = env.listen(&machine.to_string()).await.expect("any address will do");
            let (stop, stopped) = oneshot::channel();
            self.state.lock().stops.insert(machine, stop);
            let run = server.run(listener, machine.to_string(), stopped.map(drop));
            let running = async {
                let Some(witness) = &witness else { return run.await };
                witness::once_open(witness, Labelled::first(&devices).await?, machine, run).await
            };
            match running.await {
                Ok(()) | Err(Error::Unreachable { .. }) => env.sleep(4 * LOOK).await,
                Err(error) => return error,
            }
        }
    }

    /// Stops a server in good order. It starts again a moment later.
    pub fn stop(&self, server: Machine) {
        tracing::info!("{server} is told to stop");
        self.state.lock().stops.remove(&server);
    }

    /// Starts a node, and waits until it has joined. `None` if it dies first.
    pub async fn join(self: &Arc<Self>, index: usize) -> Option<Client> {
        let id = self.judge.model.lock().add_node();
        let (cluster, process) = (self.clone(), self.boot(Machine::Node(index), Some(id)));
        let env = process.env();
        let node = process.run(async move {
            loop {
                let (name, settings) =
                    (Machine::Node(index).to_string(), cluster.settings_for(Machine::Node(index)));
                match Node::join(&env, cluster.devices(&env), &name, settings).await {
                    Err(shoal_node::Error::Disk(Error::Unreachable { .. })) => env.sleep(4 * LOOK).await,
                    Err(shoal_node::Error::Evicted) if !cluster.judge.model.lock().evicted.is_empty() => {}
                    joined => return joined.expect("a node can join"),
                }
            }
        });
        Some(Client { node: node.await?, process, id, judge: self.judge.clone() })
    }

    /// On every server, those that start later too.
    pub fn hold(&self, work: Work, held: bool) {
        tracing::info!("{work:?} is {}", if held { "held" } else { "let go" });
        let state = &mut *self.state.lock();
        state.held.retain(|other| *other != work);
        state.held.extend(held.then_some(work));
        state.servers.values().for_each(|server| server.hold(work, held));
    }

    /// The errors that stores and servers have ended with. Until the first call, any is a failure.
    pub fn exits(&self) -> Vec<String> {
        self.state.lock().exits.get_or_insert_default().clone()
    }

    /// From now on, any such error is a failure again.
    pub fn forbid_exits(&self) {
        self.state.lock().exits = None;
    }

    pub async fn status(&self) -> Option<Status> {
        let env = self.outside.env();
        shoal_node::status(&env, &self.devices(&env)).await.ok()
    }

    /// Waits until a leader says that `what` holds.
    pub async fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let deadline = self.world.elapsed() + PATIENCE;
        let mut pause = LOOK;
        loop {
            match self.status().await {
                Some(status) if holds(&status) => return status,
                status if self.world.elapsed() > deadline => {
                    self.world.fail(format!("never {what}: {status:?}"))
                }
                _ => {}
            }
            self.world.sleep(pause).await;
            pause += pause / 8;
        }
    }

    /// The leader, if one says so at once.
    pub async fn prompt_leader(&self) -> Option<Arc<Process>> {
        let status = self.outside.env().timeout(2 * LOOK, self.status()).await.ok()??;
        Some(self.process_at(&status.leader))
    }

    fn process_at(&self, address: &str) -> Arc<Process> {
        self.processes().into_iter().find(|it| it.machine.to_string() == address).expect("a server leads")
    }

    pub async fn leader(&self) -> Arc<Process> {
        self.process_at(&self.until("led", |_| true).await.leader)
    }

    /// Fails the run unless `work` is done within [`PATIENCE`].
    pub async fn promptly<T>(&self, what: &str, work: impl Future<Output = T>) -> T {
        if let Either::Left((output, _)) = select(Box::pin(work), self.world.sleep(PATIENCE)).await {
            return output;
        }
        let status = self.outside.env().timeout(PATIENCE, self.status()).await;
        self.world.fail(format!("{what} makes no progress: {status:?}"));
        pending().await
    }
}
