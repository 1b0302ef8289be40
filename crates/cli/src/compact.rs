//! `shoal compact`: has the leader merge the whole tag index into one sorted file.

use anyhow::Result;
use clap::Args;
use futures::executor::block_on;
use shoal_env::Threads;
use shoal_node::Node;

use crate::print;
use crate::reach::Reach;

#[derive(Args)]
pub struct Compact {
    #[command(flatten)]
    reach: Reach,
}

impl Compact {
    pub fn run(self) -> Result<()> {
        let config = self.reach.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        block_on(async {
            let node = Node::join(&env, devices, "compact", config.settings).await?;
            node.compact_index().await?;
            node.leave().await
        })?;
        print("The leader is compacting the index. `shoal status` shows when it is done.\n")
    }
}
