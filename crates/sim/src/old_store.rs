//! Everything loses power, and comes back with an old copy of one disk.
//!
//! Either every server refuses that disk by name, nothing is written, and the true disk is put back; or the copy
//! lacks nothing that matters, and the run goes on with it. The model and the audit then judge whether that is so.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use shoal_store::{Medium, Memory};

use crate::cluster::Cluster;
use crate::plan::one_of;
use crate::world::{Blow, Machine};

impl Cluster {
    /// A snapshot of any disk, and its index. Most are taken just before `end`, since those are hardest to tell.
    pub async fn copy_a_disk_before(&self, end: Duration) -> (usize, Memory) {
        let mut random = self.world.random();
        let age = end.mul_f64(one_of(&mut random, &[1.0, 0.05, 0.01, 0.002]) * random.random_range(0.0..1.0));
        self.world.sleep((end - age).saturating_sub(self.world.elapsed())).await;
        let disk = random.random_range(0..self.stores().count());
        (disk, Memory::clone(&self.medium(disk)).lose_power(random.random()))
    }

    /// Says whether `old` was refused. Afterwards all stores and servers run.
    pub async fn restart_all_with(self: &Arc<Self>, disk: usize, old: Memory) -> bool {
        let black_out = || self.processes().iter().for_each(|process| process.strike(Blow::PowerLoss));
        // The count rises if anything has been written.
        let flushes = || {
            Vec::from_iter(self.stores().zip(0..).map(|(_, i)| Memory::clone(&self.medium(i)).flush().ok()))
        };
        black_out();
        let true_disk = self.medium(disk).lose_power(self.world.random().random());
        self.swap_medium(disk, old);
        assert!(self.exits().is_empty());
        self.stores().for_each(|store| self.start(store));
        let before = flushes();
        self.servers().for_each(|server| self.start(server));

        let env = self.outside.env();
        let verdict = async {
            while self.exits().len() < self.shape.servers {
                if let Ok(Some(_)) = env.timeout(self.shape.settings.lease, self.status()).await {
                    return false;
                }
                env.sleep(self.shape.settings.heartbeat).await;
            }
            true
        };
        let is_refused = self.promptly("serving or refusing an old disk", verdict).await;
        let exits = self.exits();
        self.forbid_exits();
        let is_named = exits.iter().all(|why| why.contains(&Machine::Store(disk).to_string()));
        if !is_named || if is_refused { flushes() != before } else { !exits.is_empty() } {
            self.world.fail(format!(
                "disk {disk} is old, but wasn't refused by all, by name and at once: {exits:?}"
            ));
        }
        if is_refused {
            black_out();
            self.swap_medium(disk, true_disk);
            self.stores().chain(self.servers()).for_each(|machine| self.start(machine));
        }
        is_refused
    }
}
