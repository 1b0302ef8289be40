//! One more store's machine, for disks that are added and removed. No configuration or claim names it.

use std::sync::Arc;

use rand::RngExt;
use shoal_format::removal::Leaving;
use shoal_format::wire::Order;
use shoal_store::{Memory, Store};

use super::{Estate, PATIENCE, RETRY, devices};
use crate::world::{Blow, Machine};

const ADDED: Machine = Machine::Store(2);

impl Estate {
    /// In place of whatever runs there.
    pub fn serve_added(&self, medium: Option<&Arc<Memory>>) {
        let Some(medium) = medium.cloned() else { return self.strike(ADDED, Blow::Kill) };
        let process = self.boot(ADDED);
        let env = process.env();
        drop(process.run(async move {
            let listener = env.listen(&ADDED.to_string()).await.expect("any address will do");
            let store = Store::with_roster(&env, medium).await.expect("the medium is sound");
            panic!("{ADDED} has ended: {}", store.serve(listener).await);
        }));
    }

    /// Adds an empty disk to the volume whose first is at `store`.
    pub async fn add_disk(&self, store: Machine) -> Arc<Memory> {
        let medium = Arc::new(Memory::new(64 << 20));
        self.serve_added(Some(&medium));
        self.order(
            store,
            Order::AddDisk { address: ADDED.to_string(), serial: self.world.random().random() },
        )
        .await;
        medium
    }

    /// Removes that disk, and scraps it.
    pub async fn remove_disk(&self, store: Machine) {
        let env = self.outside.env();
        let until = env.now() + 4 * PATIENCE;
        let status = async || loop {
            match shoal_node::status(&env, &devices(&env, store, None)).await {
                // A leader steps aside once before it fences its only node.
                Err(shoal_node::Error::NoLeader(_)) if env.now() < until => env.sleep(RETRY).await,
                status => break status.expect("a server leads"),
            }
        };
        let leaving = Leaving { disk: status().await.disks.len() - 1, bytes_per_s: 1 << 30, is_kept: false };
        self.order(store, Order::RemoveDisk(leaving)).await;
        while let Some(removal) = status().await.removal {
            assert!(env.now() < until, "the removal doesn't end: {removal:?}");
            env.sleep(RETRY).await;
        }
        self.serve_added(None);
    }

    async fn order(&self, store: Machine, order: Order) {
        let env = self.outside.env();
        shoal_node::order(&env, &devices(&env, store, None), order, PATIENCE).await.expect("it is obeyed");
    }
}
