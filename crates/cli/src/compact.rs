//! `shoal compact`: has the leader merge the whole tag index into one sorted file.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_env::Threads;
use shoal_format::status::Status;
use shoal_node::Node;

use crate::print;
use crate::reach::Running;

/// Between looks at how far the leader is.
const LOOK: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Compact {
    /// Return when it is done, and not when it has begun. Interrupting this doesn't stop the leader
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    cluster: Running,
}

impl Compact {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let asking = async {
            let node = Node::join(&env, devices.clone(), "compact", config.settings.clone()).await?;
            let is_read_only = node.status().await?.is_read_only;
            if !is_read_only {
                node.compact_index().await?;
            }
            node.leave().await.map(|()| is_read_only)
        };
        if Bar::during("Waiting for earlier compactions", || block_on(asking))? {
            bail!("an earlier release left the volume too full to change; add a disk with `shoal add-disk`");
        }
        if !self.wait {
            return print("The leader is compacting the index. `shoal status` shows when it is done.\n");
        }
        follow(|| block_on(shoal_cluster::status(&env, &devices, &config.settings)))?;
        print("The index is compacted.\n")
    }
}

/// Ours is the highest of the compactions under way. Those of new commits come and go below it.
fn follow(ask: impl Fn() -> Result<Status>) -> Result<()> {
    let tiers = ask()?.tiers;
    let Some(ours) = tiers.iter().rposition(|tier| tier.compacting) else { return Ok(()) };
    let all = tiers[ours].unmoved;
    let bar = Bar::percent("Compacting", all);
    while let Some(tier) = ask()?.tiers.get(ours).filter(|tier| tier.compacting) {
        bar.reach(all.saturating_sub(tier.unmoved) as usize);
        std::thread::sleep(LOOK);
    }
    Ok(())
}
