//! `shoal upgrade`: turns on what this release adds, once no process of an older one is left.
//!
//! Every lasting connection is entered in [`Peers`] before it is answered. One mutex covers both that and the decision to
//! upgrade, so an older process either prevents the upgrade or is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_disk::Volume;
use shoal_env::{Env, Instant};
use shoal_format::machine_keys::KeyId;
use shoal_format::release::Release;
use shoal_format::status::{Process, Role};
use shoal_format::wire::Objection;
use shoal_format::{Incarnation, Settings};
use tracing::info;

use crate::journal::Journal;
use crate::view;

/// Those that a refusal names.
const NAMED: usize = 3;

/// The releases and the keys of the processes that are connected to the leader.
pub struct Peers {
    env: Env,
    settings: Settings,
    address: String,
    volume: Volume,
    published: view::Reader,
    began: Instant,
    table: Mutex<Table>,
}

struct Table {
    /// Nobody older is let in.
    least: Release,
    last_serial: u64,
    connections: BTreeMap<u64, Connection>,
}

struct Connection {
    release: Release,
    who: Option<Who>,
    key: Option<KeyId>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    /// By its address.
    Standby(String),
    Node(Incarnation),
}

/// A connection's place in the table, until it is dropped.
pub struct Entry(Arc<Peers>, u64);

impl Entry {
    pub fn identify(&self, who: Who) {
        self.0.table.lock().connections.entry(self.1).and_modify(|entry| entry.who = Some(who));
    }

    pub fn note_key(&self, key: Option<KeyId>) {
        self.0.table.lock().connections.entry(self.1).and_modify(|entry| entry.key = key);
    }

    pub fn withdraw(&self) {
        self.0.table.lock().connections.remove(&self.1);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Peers {
    pub fn new(
        env: &Env,
        settings: &Settings,
        address: &str,
        volume: &Volume,
        published: view::Reader,
    ) -> Self {
        let least = published.read().state.features.release();
        let table = Mutex::new(Table { least, last_serial: 0, connections: BTreeMap::new() });
        let (settings, address, volume) = (settings.clone(), address.into(), volume.clone());
        Self { env: env.clone(), settings, address, volume, published, began: env.now(), table }
    }

    /// Fails with the volume's release, if `release` is older.
    pub fn enter(self: &Arc<Self>, release: Release) -> Result<Entry, Release> {
        let table = &mut *self.table.lock();
        if release.protocol < table.least.protocol {
            return Err(table.least.clone());
        }
        table.last_serial += 1;
        table.connections.insert(table.last_serial, Connection { release, who: None, key: None });
        Ok(Entry(self.clone(), table.last_serial))
    }

    /// The stores, the leader, the standbys and the open members.
    pub fn processes(&self) -> Vec<Process> {
        self.list(&self.table.lock())
    }

    pub fn nodes_with(&self, key: KeyId) -> BTreeSet<Incarnation> {
        let node = |it: &Connection| match it.who {
            Some(Who::Node(who)) if it.key == Some(key) => Some(who),
            _ => None,
        };
        self.table.lock().connections.values().filter_map(node).collect()
    }

    fn list(&self, table: &Table) -> Vec<Process> {
        let process = |role, name: &str, release, key| Process { role, name: name.into(), release, key };
        let known = table.connections.values().filter_map(|it| Some((it.who.as_ref()?, it)));
        let known = BTreeMap::from_iter(known);
        let stores = self.volume.disks().filter(|disk| disk.release().is_some());
        let mut all =
            Vec::from_iter(stores.map(|disk| process(Role::Store, disk.name(), disk.release(), disk.key())));
        all.push(process(Role::Server, &self.address, Some(self.env.release()), self.env.own_key()));
        for (who, it) in &known {
            if let Who::Standby(address) = who {
                all.push(process(Role::Server, address, Some(it.release.clone()), it.key));
            }
        }
        let accounts = &self.published.read().state.accounts;
        all.extend(accounts.open_nodes().map(|(who, member)| {
            let it = known.get(&Who::Node(who));
            process(Role::Node, &member.name, it.map(|it| it.release.clone()), it.and_then(|it| it.key))
        }));
        all
    }

    /// Returns once the upgrade is durable. `wanted` is the release of whoever asks.
    pub async fn upgrade(&self, journal: &Journal, wanted: Release) -> Result<(), Objection> {
        let Self { env, settings, volume, .. } = self;
        let due = || self.published.read().state.features.upgrade(env.release());
        // Standbys are in no record. One whose leader has lost power takes a lease to look for the next.
        if !due().is_empty() {
            env.sleep_until(
                self.began + settings.lease + 2 * settings.leader_timeout.max(settings.heartbeat),
            )
            .await;
        }
        // A store's release is that of its latest handshake, and it may have been restarted since.
        let answers = join_all(volume.disks().map(|disk| env.timeout(settings.lease, disk.lead()))).await;
        if let Some((disk, _)) = volume.disks().zip(answers).find(|(_, answer)| !matches!(answer, Ok(Ok(_))))
        {
            return Err(Objection {
                why: format!("the store at {} doesn't answer", disk.name()),
                may_pass: true,
            });
        }
        {
            let table = &mut *self.table.lock();
            check_alike(&self.list(table), wanted)?;
            let ours = env.release();
            if table.connections.values().any(|it| it.who.is_none() && it.release.protocol < ours.protocol) {
                let why = "a process of an older release is joining".into();
                return Err(Objection { why, may_pass: true });
            }
            table.least = ours;
        }
        for record in due() {
            journal.append(record).await.map_err(|why| Objection { why: why.0, may_pass: false })?;
        }
        for (disk, label) in Vec::from_iter(volume.disks().zip(volume.labels())) {
            disk.mark_end(label).await.map_err(|why| Objection { why: why.to_string(), may_pass: true })?;
        }
        info!(event = "upgraded", "the volume is upgraded to {}", env.release());
        Ok(())
    }
}

/// Fails unless every process is known to be as new as `wanted`, and as every other.
fn check_alike(processes: &[Process], wanted: Release) -> Result<(), Objection> {
    let releases = processes.iter().filter_map(|process| process.release.as_ref());
    let newest = releases.chain([&wanted]).max_by_key(|release| release.protocol).unwrap_or(&wanted);
    let is_older =
        |process: &&Process| process.release.as_ref().is_some_and(|it| it.protocol < newest.protocol);
    if let Some(older) = name(processes.iter().filter(is_older)) {
        let why =
            format!("a release older than {newest} still runs on {older}; restart each on the new one first");
        return Err(Objection { why, may_pass: false });
    }
    let Some(silent) = name(processes.iter().filter(|process| process.release.is_none())) else {
        return Ok(());
    };
    let why = format!(
        "the leader can't tell which release runs on {silent}; let each connect, or use `shoal evict`"
    );
    Err(Objection { why, may_pass: true })
}

fn name<'a>(mut processes: impl Iterator<Item = &'a Process>) -> Option<String> {
    let named = Vec::from_iter(processes.by_ref().take(NAMED).map(Process::to_string)).join(", ");
    match processes.count() {
        0 => Some(named).filter(|named| !named.is_empty()),
        more => Some(format!("{named} and {more} more")),
    }
}
