//! `shoal keys`: a key for each machine, so that one can be shut out alone.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_env::{NewKey, Threads};
use shoal_format::Timestamp;
use shoal_format::machine_keys::{KeyId, KeyOrder, check_name};
use shoal_format::status::Status;
use shoal_format::wire::Order;

use crate::change::PATIENCE;
use crate::reach::Running;
use crate::{print, print_json};

/// Enough for a failover. A store that is down for longer is told without us.
const PATIENCE_TO_REVOKE: Duration = Duration::from_secs(15);

#[derive(Subcommand)]
#[command(
    after_help = "The cluster's key, from `shoal mkfs --make-keys`, issues the others and can't be revoked. \
                        Once each machine has its own, keep that one off them."
)]
pub enum Keys {
    /// Make a key for one machine. It takes the cluster's key
    Issue {
        /// What the key is called, such as the machine's name
        #[arg(value_parser = name)]
        name: String,
        /// A new directory, to copy to that machine and give as its `keys`
        #[arg(value_name = "DIR")]
        into: PathBuf,
        #[command(flatten)]
        cluster: Running,
    },
    /// Shut a key out of all servers and stores, at once and for good. Its mounts lose what they haven't synced
    Revoke {
        /// Its name or its id
        name: String,
        #[command(flatten)]
        cluster: Running,
    },
    /// List the keys, and the processes that use each
    List {
        /// An object a line, with name, id, issued, revoked and used_by
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: Running,
    },
}

fn name(text: &str) -> Result<String, String> {
    check_name(text).map(|()| text.into()).map_err(|why| why.0)
}

impl Keys {
    pub fn run(self) -> Result<()> {
        let (Self::Issue { cluster, .. } | Self::Revoke { cluster, .. } | Self::List { cluster, .. }) = &self;
        let config = cluster.config()?;
        let own = config.keys.as_deref().context("a cluster without TLS has no keys")?;
        let (env, devices) = config.connect(Threads::NODE)?;
        match self {
            Self::Issue { name, into, .. } => {
                let key = NewKey::issue(own, &name, &into)?;
                let id = key.id;
                let order = Order::Keys(KeyOrder::Issue { id, name: name.clone() });
                block_on(shoal_node::order(&env, &devices, order, PATIENCE))?;
                key.save().with_context(|| format!("revoke {name}, and issue it again"))?;
                print(&format!("Issued {name} ({id}). Move {} to that machine alone.\n", into.display()))
            }
            Self::Revoke { name, .. } => {
                let revoking = shoal_node::revoke_key(&env, &devices, &name, PATIENCE_TO_REVOKE);
                Bar::during("Telling the stores", || block_on(revoking))?;
                ensure!(
                    !config.stores.iter().any(|store| shoal_disk::is_rbd(store)),
                    "{name} is revoked, but Ceph still lets that machine use the image. Take its Ceph user away \
                     (ceph auth rm client.USER), and end its connections (ceph osd blocklist add ADDRESS:0/0 315360000)"
                );
                print(&format!("{name} is revoked\n"))
            }
            Self::List { json, .. } => {
                let rows = rows(&block_on(shoal_cluster::status(&env, &devices, &config.settings))?);
                if json { rows.iter().try_for_each(print_json) } else { print(&table(&rows)) }
            }
        }
    }
}

#[derive(serde::Serialize)]
struct Row {
    name: String,
    id: Option<String>,
    issued: Option<String>,
    revoked: Option<String>,
    used_by: Vec<String>,
}

/// The cluster's key, those that are listed, and any others in use, as after a restore.
fn rows(status: &Status) -> Vec<Row> {
    let date = |time: Timestamp| humantime::format_rfc3339_seconds(time.into()).to_string();
    let connected = || status.processes.iter().filter(|process| process.release.is_some());
    let row = |name: &str, id: Option<KeyId>, issued: Option<Timestamp>, revoked: Option<Timestamp>| Row {
        name: if name.is_empty() { "(unlisted)" } else { name }.into(),
        id: id.map(|id| id.to_string()),
        issued: issued.map(date),
        revoked: revoked.map(date),
        used_by: connected()
            .filter(|it| it.key == id && revoked.is_none())
            .map(ToString::to_string)
            .collect(),
    };
    let unlisted = connected().filter_map(|process| process.key).filter(|id| status.keys.get(*id).is_none());
    let mut rows = vec![row("(cluster)", None, None, None)];
    rows.extend(status.keys.0.iter().map(|key| row(&key.name, Some(key.id), Some(key.issued), key.revoked)));
    rows.extend(
        std::collections::BTreeSet::from_iter(unlisted).into_iter().map(|id| row("", Some(id), None, None)),
    );
    rows
}

fn table(rows: &[Row]) -> String {
    let width = rows.iter().map(|row| row.name.len()).max().unwrap_or_default();
    let line = |name: &str, [id, issued, revoked]: [&str; 3], users: &str| {
        format!("{name:width$}  {id:16}  {issued:20}  {revoked:20}  {users}").trim_end().to_owned() + "\n"
    };
    let lines = rows.iter().map(|row| {
        let cells = [&row.id, &row.issued, &row.revoked].map(|cell| cell.as_deref().unwrap_or("-"));
        line(&row.name, cells, &row.used_by.join(", "))
    });
    std::iter::once(line("NAME", ["ID", "ISSUED", "REVOKED"], "USED BY")).chain(lines).collect()
}
