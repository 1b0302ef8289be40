//! An operator's machines and disks, for histories of moves, copies, restores and lost state directories.
//!
//! A [`Cluster`](crate::Cluster) has one volume that never goes back. Here there are several disks of one volume, any of which may be
//! started on either of two stores' machines. Each file that is synced is remembered, and whoever serves a disk without
//! one fails the run, unless an operator's claim has given that file up.

mod added;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use shoal_disk::witness::{Labelled, claim};
use shoal_disk::{Device, Error};
use shoal_env::Env;
use shoal_format::witness::{Claim, ClaimKind};
use shoal_format::{Ino, Settings};
use shoal_node::{FileType, New, Node};
use shoal_server::Server;
use shoal_store::Memory;

use crate::witness::{self, StateDir};
use crate::world::{Blow, Machine, Outcome, Physics, Process, World};

pub const STORES: [Machine; 2] = [Machine::Store(0), Machine::Store(1)];
pub const SERVERS: [Machine; 3] = [Machine::Server(0), Machine::Server(1), Machine::Server(2)];
/// The name of every copy.
pub const DRILL: &str = "drill";
pub const DISKS: usize = 3;
/// For a disk to open and a node to join, when nothing is in the way. It covers the lease of a node that has died.
const PATIENCE: Duration = Duration::from_secs(40);
const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone)]
struct Disk {
    medium: Arc<Memory>,
    /// Files with lower numbers may be missing, because of a claim.
    given_up: usize,
    /// The store that runs on it.
    store: Option<Machine>,
}

#[derive(Default)]
struct State {
    disks: Vec<Disk>,
    dirs: BTreeMap<Machine, Arc<StateDir>>,
    processes: BTreeMap<Machine, Arc<Process>>,
    /// For each file by its number: the id of the copy on which it was synced, if it was.
    synced: Vec<Option<Option<u64>>>,
    has_lost_notes: bool,
}

pub struct Estate {
    pub world: Arc<World>,
    outside: Arc<Process>,
    state: RefCell<State>,
}

fn devices(env: &Env, store: Machine, copy: Option<String>) -> Vec<Arc<dyn Device>> {
    vec![shoal_disk::of_line(shoal_disk::device(env, &store.to_string()), copy)]
}

fn settings() -> Settings {
    Settings { journal_bytes: 0, absence_timeout: Duration::from_secs(5), ..Settings::default() }
}

impl Estate {
    /// The history begins with a new volume on disk 0, which the first store and the first server have served. Nothing runs.
    pub fn run(seed: u64, history: impl AsyncFnOnce(&Self)) -> Outcome {
        World::run(seed, Physics::default(), async |world| {
            let disks =
                vec![Disk { medium: Arc::new(Memory::new(64 << 20)), given_up: 0, store: None }; DISKS];
            let state = RefCell::new(State { disks, ..State::default() });
            let estate = Self { world: world.clone(), outside: world.boot(Machine::Outside, drop), state };
            STORES.iter().chain(&SERVERS).for_each(|machine| estate.replace(*machine));
            estate.state.borrow_mut().has_lost_notes = false;
            estate.start_store(STORES[0], 0);
            world.sleep(Duration::from_millis(100)).await;
            let env = estate.outside.env();
            shoal_server::mkfs(&env, &devices(&env, STORES[0], None), &settings()).await.expect("mkfs works");
            estate.start_server(SERVERS[0], STORES[0], None);
            estate.must_serve(STORES[0], None).await;
            estate.strike_all(Blow::Kill);
            (1..DISKS).for_each(|disk| estate.copy(0, disk));
            history(&estate).await;
        })
    }

    fn boot(&self, machine: Machine) -> Arc<Process> {
        self.strike(machine, Blow::Kill);
        let process = self.world.boot(machine, drop);
        self.state.borrow_mut().processes.insert(machine, process.clone());
        process
    }

    /// In place of whatever runs on that machine, or on that disk.
    pub fn start_store(&self, store: Machine, disk: usize) {
        self.start_store_for(store, disk, None);
    }

    /// The same, with a `--copy`.
    pub fn start_store_for(&self, store: Machine, disk: usize, copy: Option<&'static str>) {
        tracing::info!("{store} starts on disk {disk}, for the copy {copy:?}");
        self.release(disk);
        let (process, mut state) = (self.boot(store), self.state.borrow_mut());
        state.disks[disk].store = Some(store);
        let (env, medium) = (process.env(), state.disks[disk].medium.clone());
        let witness = state.dirs[&store].witness(&env, store, copy.map(String::from));
        drop(process.run(async move {
            let listener = env.listen(&store.to_string()).await.expect("any address will do");
            panic!("{store} has ended: {}", witness::store(&env, medium, listener, &witness, copy).await);
        }));
    }

    /// In place of whatever runs on that machine.
    pub fn start_server(&self, server: Machine, store: Machine, copy: Option<&str>) {
        tracing::info!("{server} starts, for {store} and the copy {copy:?}");
        let (process, copy) = (self.boot(server), copy.map(String::from));
        let env = process.env();
        let witness = self.state.borrow().dirs[&server].witness(&env, server, copy.clone());
        drop(process.clone().run(async move {
            let (devices, address) = (devices(&env, store, copy), server.to_string());
            let serving = async || {
                let listener = env.listen(&address).await.expect("any address will do");
                let real = Server::new(&env, devices.clone(), settings()).witnessed_by(witness.clone());
                let run = real.run(listener, address.clone(), futures::future::pending());
                witness::once_open(&witness, Labelled::first(&devices).await?, server, run).await
            };
            loop {
                match serving().await {
                    Ok(()) | Err(Error::Unreachable { .. }) => env.sleep(RETRY).await,
                    Err(error) => break tracing::info!("{server} has ended: {error}"),
                }
            }
            process.strike(Blow::Kill);
        }));
    }

    /// A loss of power takes what its state directory hasn't synced, and what its disk hasn't flushed.
    pub fn strike(&self, machine: Machine, blow: Blow) {
        let state = &mut *self.state.borrow_mut();
        state.processes.get(&machine).inspect(|process| process.strike(blow));
        if let (Blow::PowerLoss, Some(dir)) = (blow, state.dirs.get(&machine)) {
            dir.lose_power();
        }
        for Disk { medium, store, .. } in state.disks.iter_mut().filter(|disk| disk.store == Some(machine)) {
            match blow {
                Blow::Pause(_) => continue,
                Blow::PowerLoss => *medium = Arc::new(medium.lose_power(self.world.random().random())),
                Blow::Kill => {}
            }
            *store = None;
        }
    }

    pub fn strike_all(&self, blow: Blow) {
        STORES.iter().chain(&SERVERS).for_each(|machine| self.strike(*machine, blow));
    }

    fn release(&self, disk: usize) {
        let store = self.state.borrow().disks[disk].store;
        store.inspect(|store| self.strike(*store, Blow::Kill));
    }

    /// A backup or a snapshot, even of a store that runs.
    pub fn copy(&self, from: usize, to: usize) {
        tracing::info!("disk {from} is copied to {to}");
        let Disk { medium, given_up, .. } = self.state.borrow().disks[from].clone();
        let medium = Memory::clone(&medium).lose_power(self.world.random().random());
        self.release(to);
        self.state.borrow_mut().disks[to] = Disk { medium: Arc::new(medium), given_up, store: None };
    }

    /// With a new machine, whose state directory is empty.
    pub fn replace(&self, machine: Machine) {
        self.put_back(machine, StateDir::new(self.world.random().random()));
    }

    pub fn back_up(&self, machine: Machine) -> Arc<StateDir> {
        self.state.borrow().dirs[&machine].backup()
    }

    pub fn put_back(&self, machine: Machine, dir: Arc<StateDir>) {
        tracing::info!("{machine} gets another state directory");
        self.strike(machine, Blow::Kill);
        let state = &mut *self.state.borrow_mut();
        state.dirs.insert(machine, dir);
        state.has_lost_notes = true;
    }

    /// It names every machine in `without`. `None` if there is no answer, and so it may have been carried out.
    pub async fn claim(
        &self,
        store: Machine,
        kind: ClaimKind,
        copy: Option<&str>,
    ) -> Option<Result<(), String>> {
        tracing::info!("{store} is claimed: {kind:?}");
        let disk = self.state.borrow().disks.iter().position(|disk| disk.store == Some(store))?;
        let (before, is_giving_up) = {
            let state = &mut *self.state.borrow_mut();
            // Once notes are lost, nobody may be left to contradict an operator who takes an old disk for the latest.
            (state.disks[disk].given_up, kind.overrules() || state.has_lost_notes)
        };
        if is_giving_up {
            let state = &mut *self.state.borrow_mut();
            state.disks[disk].given_up = state.synced.len();
        }
        let without = STORES.iter().chain(&SERVERS).map(Machine::to_string).collect();
        let (env, order) = (self.outside.env(), Claim { kind, without });
        match env
            .timeout(PATIENCE, claim(&env, &devices(&env, store, copy.map(String::from)), &order, copy))
            .await
        {
            Ok(Ok(())) => Some(Ok(())),
            Ok(Err(Error::Volume(why))) if why.contains("is old") || why.contains("is open") => {
                self.state.borrow_mut().disks[disk].given_up = before;
                Some(Err(why))
            }
            _ => None,
        }
    }

    /// Has a node on a new machine look for every file that was synced, and sync one more. False if it can't in `patience`.
    pub async fn work(&self, store: Machine, copy: Option<&str>, patience: Duration) -> bool {
        let (process, copy) = (self.boot(Machine::Node(0)), copy.map(String::from));
        let (env, number) = (process.env(), self.state.borrow().synced.len());
        self.state.borrow_mut().synced.push(None);
        let joining = process.run(async move {
            let devices = devices(&env, store, copy);
            let node = loop {
                match Node::join(&env, devices.clone(), "node", settings()).await {
                    Err(shoal_node::Error::Disk(Error::Unreachable { .. })) => env.sleep(RETRY).await,
                    joined => break joined.ok()?,
                }
            };
            let mut missing = Vec::new();
            for file in 0..number {
                match node.lookup(Ino::ROOT, file.to_string().as_bytes()).await {
                    Err(shoal_node::Error::NotFound) => missing.push(file),
                    found => _ = found.ok()?,
                }
            }
            Some((node, missing, Labelled::first(&devices).await.ok()?.disk.copy().map(|copy| copy.id)))
        });
        let outside = self.outside.env();
        let working = async {
            let (node, missing, line) = joining.await??;
            self.judge(store, line, &missing);
            let syncing = process.run(async move {
                node.create(Ino::ROOT, number.to_string().as_bytes(), New::of(FileType::Regular, 0o644))
                    .await
                    .ok()?;
                node.sync().await.ok().map(|()| node)
            });
            let node = syncing.await??;
            tracing::info!("file {number} is synced at {store}");
            self.state.borrow_mut().synced[number] = Some(line);
            Some(node)
        };
        let node = outside.timeout(patience, working).await.ok().flatten();
        let is_served = node.is_some();
        if let Some(node) = node.filter(|_| self.world.random().random()) {
            let _ = outside.timeout(patience, process.run(async move { node.leave().await })).await;
        }
        process.strike(Blow::Kill);
        is_served
    }

    fn judge(&self, store: Machine, line: Option<u64>, missing: &[usize]) {
        let state = self.state.borrow();
        let Some(disk) = state.disks.iter().position(|disk| disk.store == Some(store)) else { return };
        let is_due =
            |file: &&usize| **file >= state.disks[disk].given_up && state.synced[**file] == Some(line);
        if let Some(file) = missing.iter().find(is_due) {
            self.world.fail(format!("{store} serves disk {disk} without file {file}, which was synced"));
        }
    }

    pub async fn serves(&self, store: Machine, copy: Option<&str>) -> bool {
        self.work(store, copy, PATIENCE).await
    }

    pub async fn must_serve(&self, store: Machine, copy: Option<&str>) {
        if !self.serves(store, copy).await {
            self.world
                .fail(format!("{store} doesn't serve the true disk: {:?}", self.why_closed(store).await));
        }
    }

    pub async fn why_closed(&self, store: Machine) -> Option<String> {
        let env = self.outside.env();
        let asking = async { Labelled::first(&devices(&env, store, None)).await?.why_closed().await };
        env.timeout(PATIENCE, asking).await.ok()?.unwrap_or_else(|error| Some(error.to_string()))
    }
}
