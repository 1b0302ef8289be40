//! What an operator asks of the leader, through a node or without joining.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_disk::recover::recover_to_horizon;
use shoal_disk::{Access, Device, Volume, read_label};
use shoal_env::Env;
use shoal_format::Settings;
use shoal_format::disks::DiskReport;
use shoal_format::machine_keys::KeyOrder;
use shoal_format::status::Status;
use shoal_format::wire::{Call, Greeting, Objection, Order, Purpose};

use crate::state::Core;
use crate::{Error, Node, Result, session};

impl Node {
    /// Has the leader merge all the index's sorted files into one, which drops what deleted tags still take.
    /// Returns once that has begun. [`Node::status`] shows how it goes on.
    pub async fn compact_index(&self) -> Result<()> {
        self.core.call(Call::CompactIndex).await.map(drop)
    }

    /// It changes with each claim, after which the numbers of inodes and snapshots may be given out a second time.
    pub async fn timeline(&self) -> Result<u64> {
        let first = self.core.volume.arbiter();
        Ok(first.attend(None).await?.map_or_else(|| first.history(), |call| call.roster.timeline))
    }

    /// For a node that has failed, perhaps before any leader could tell it why. It asks the disks, which a node that
    /// is fenced can still read.
    pub async fn was_evicted(&self) -> bool {
        const PATIENCE: Duration = Duration::from_secs(10);
        let Core { env, volume, .. } = &*self.core;
        let who =
            match self.core.with(|state| (state.check_alive(), state.life.as_ref().map(|life| life.who))) {
                (Err(Error::Evicted), _) => return true,
                (Err(Error::Lost | Error::PagesStuck), Some(who)) => who,
                _ => return false,
            };
        let asking = async {
            // A leader that is at work can change what is being read.
            loop {
                match recover_to_horizon(volume).await {
                    Ok(recovered) => return recovered.state.accounts.evicted.contains(&who),
                    Err(shoal_disk::Error::Failed { .. }) => return false,
                    Err(_) => env.sleep(PATIENCE / 100).await,
                }
            }
        };
        env.timeout(PATIENCE, asking).await.unwrap_or(false)
    }

    /// The volume's disks, for reading, by connections and a cache of their own.
    pub async fn open_disks(&self, cache_bytes: u64) -> Result<Volume> {
        Ok(self.core.volume.reopen(Access::Observer, cache_bytes).await?)
    }

    /// See [`order`].
    pub async fn order(&self, order: Order) -> Result<()> {
        give_order(&self.core.env, &self.core.volume, order, Duration::from_secs(60)).await
    }

    /// The leader's account of the cluster. Waits out a failover, but not an outage.
    pub async fn status(&self) -> Result<Status> {
        self.core.status().await
    }
}

impl Core {
    pub async fn status(&self) -> Result<Status> {
        let Core { env, settings, volume, .. } = self;
        let until = env.now() + 2 * (settings.leader_timeout + settings.lease);
        loop {
            let asked = env.timeout(until - env.now(), ask_status(env, volume)).await;
            match asked.unwrap_or_else(|_| Err(Error::NoLeader("it or a store is silent".into()))) {
                Err(Error::NoLeader(_)) if env.now() < until => env.sleep(settings.heartbeat / 4).await,
                answer => return answer,
            }
        }
    }
}

/// The leader's account of the cluster, without joining it. Tries once.
pub async fn status(env: &Env, devices: &[Arc<dyn Device>]) -> Result<Status> {
    ask_status(env, &Volume::open(devices, Access::Observer, 0).await?).await
}

/// Has the leader change the cluster, and waits until it has. It outlasts failovers and other troubles
/// that may pass, for about `patience`.
pub async fn order(env: &Env, devices: &[Arc<dyn Device>], order: Order, patience: Duration) -> Result<()> {
    give_order(env, &Volume::open(devices, Access::Observer, 0).await?, order, patience).await
}

/// Enough of the volume to find its leader, whichever other stores are down.
async fn first_disk(devices: &[Arc<dyn Device>]) -> Result<Volume> {
    let if_first = async |device: &Arc<dyn Device>| {
        let disk = device.open(Access::Observer).await.ok()?;
        let label = read_label(&*disk).await.ok()?.ok().filter(|label| label.index == 0)?;
        Some(Volume::new(vec![(disk, label)], 0))
    };
    let opened = FuturesUnordered::from_iter(devices.iter().map(if_first));
    match opened.filter_map(std::future::ready).next().await {
        Some(volume) => Ok(volume),
        None => Ok(Volume::open(devices, Access::Observer, 0).await?),
    }
}

/// Like [`order`], for a key's name or id. It needs only the first disk, since a lost machine may have been another's store.
pub async fn revoke_key(env: &Env, devices: &[Arc<dyn Device>], key: &str, patience: Duration) -> Result<()> {
    let order = KeyOrder::Revoke { key: key.into(), asker: env.own_key() };
    give_order(env, &first_disk(devices).await?, Order::Keys(order), patience).await
}

pub async fn give_order(env: &Env, volume: &Volume, order: Order, patience: Duration) -> Result<()> {
    let until = env.now() + patience;
    loop {
        let greeted = session::greet(env, volume, patience, || Purpose::Order(order.clone())).await;
        match greeted.map(|greeted| greeted.greeting) {
            Err(Error::NoLeader(_)) | Ok(Greeting::Obeyed(Err(Objection { may_pass: true, .. })))
                if env.now() < until =>
            {
                env.sleep(patience / 256).await
            }
            Ok(Greeting::Obeyed(outcome)) => {
                return outcome.map_err(|objection| Error::Refused(objection.why));
            }
            other => return other.and(Err(Error::unexpected())),
        }
    }
}

/// The leader's account of each disk. It outlasts failovers, for about `patience`.
pub async fn disks(env: &Env, devices: &[Arc<dyn Device>], patience: Duration) -> Result<Vec<DiskReport>> {
    let (volume, until) = (first_disk(devices).await?, env.now() + patience);
    loop {
        match session::greet(env, &volume, patience, || Purpose::Disks).await.map(|greeted| greeted.greeting)
        {
            Err(Error::NoLeader(_)) if env.now() < until => env.sleep(patience / 256).await,
            Ok(Greeting::Disks(disks)) => return Ok(disks),
            other => return other.and(Err(Error::unexpected())),
        }
    }
}

async fn ask_status(env: &Env, volume: &Volume) -> Result<Status> {
    match session::greet(env, volume, Settings::default().lease / 2, || Purpose::Status).await?.greeting {
        Greeting::Status(status) => Ok(*status),
        _ => Err(Error::unexpected()),
    }
}
