//! `add-disk` and `evict`: changes to a running cluster. Each returns when its change is durable, and is
//! safe to run again.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::ToSocketAddrs;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_disk::Access;
use shoal_env::Threads;
use shoal_format::accounts::Standing;
use shoal_format::wire::Order;

use crate::print;
use crate::reach::Running;

/// Several leases and failovers.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
#[command(after_help = "The volume remembers the address, so no configuration file needs to change. \
                        `shoal remove-disk` takes a disk out again.")]
pub struct AddDisk {
    /// A running store with an empty disk, or a new rbd:POOL/IMAGE, at an address that every server and node can reach
    #[arg(value_name = "HOST:PORT")]
    address: String,
    #[command(flatten)]
    cluster: Running,
}

impl AddDisk {
    pub fn run(self) -> Result<()> {
        let (config, address) = (self.cluster.config()?, self.address);
        let (env, devices) = config.connect(Threads::NODE)?;
        block_on(async {
            let adding = Bar::spinner(format!("Adding {address}"));
            let leader = shoal_cluster::status(&env, &devices, &config.settings).await?.leader;
            ensure!(
                !is_loopback(&address) || is_loopback(&leader),
                "other machines couldn't reach {address}; give the store's address on the network"
            );
            shoal_disk::device(&env, &address).open(Access::Observer).await?;
            // The same each time, to finish what an interrupted command began. A copy's first store has another address.
            let first = (devices[0].open(Access::Observer).await?.progress().disk, devices[0].name());
            let serial = BuildHasherDefault::<DefaultHasher>::new().hash_one((first, &address));
            let order = Order::AddDisk { address: address.clone(), serial };
            shoal_node::order(&env, &devices, order, PATIENCE).await?;
            let total = ByteSize(shoal_cluster::status(&env, &devices, &config.settings).await?.total_bytes);
            drop(adding);
            print(&format!("{address} is part of the volume, which holds {total}\n"))
        })
    }
}

fn is_loopback(address: &str) -> bool {
    let mut places = address.to_socket_addrs().into_iter().flatten().peekable();
    places.peek().is_some() && places.all(|place| place.ip().is_loopback() || place.ip().is_unspecified())
}

#[derive(Args)]
#[command(
    after_help = "The node loses what it hasn't synced, and its mount fails until it is mounted again. \
                        To take a healthy node out, unmount it instead."
)]
pub struct Evict {
    /// Its name or its incarnation, as `status` shows them
    member: String,
    #[command(flatten)]
    cluster: Running,
}

impl Evict {
    pub fn run(self) -> Result<()> {
        let (config, wanted) = (self.cluster.config()?, self.member);
        let (env, devices) = config.connect(Threads::NODE)?;
        block_on(async {
            let status = shoal_cluster::status(&env, &devices, &config.settings).await?;
            let members =
                status.members.iter().map(|it| (it.incarnation, &it.name, it.standing != Standing::Fenced));
            let absent = status.absent.0.iter().map(|it| (it.incarnation, &it.name, true));
            let meant = members.chain(absent).filter_map(|(number, name, goes_by_name)| {
                (number.to_string() == wanted || *name == wanted && goes_by_name).then_some((number, name))
            });
            let (incarnation, name) = match Vec::from_iter(BTreeMap::from_iter(meant))[..] {
                [] => bail!("no member is called {wanted}; `shoal status` lists them"),
                [member] => member,
                ref several => {
                    let all: Vec<_> = several.iter().map(|(number, _)| number.to_string()).collect();
                    bail!("incarnations {} are all called {wanted}; give one of those", all.join(", "))
                }
            };
            let waiting = Bar::spinner("Waiting for its lease to end");
            shoal_node::order(&env, &devices, Order::Evict(incarnation), PATIENCE).await?;
            drop(waiting);
            print(&format!("{name} (incarnation {incarnation}) is fenced\n"))
        })
    }
}
