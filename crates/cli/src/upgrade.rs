//! `shoal upgrade`: the last step of a rolling upgrade.

use anyhow::Result;
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_env::Threads;
use shoal_format::release::Release;
use shoal_format::wire::Order;

use crate::change::PATIENCE;
use crate::print;
use crate::reach::Running;

#[derive(Args)]
#[command(
    after_help = "First restart every store, server and mount on this release; `shoal status` shows which \
                        each runs. Afterwards, older releases can't use the volume."
)]
pub struct Upgrade {
    #[command(flatten)]
    cluster: Running,
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        block_on(async {
            let waiting = Bar::spinner("Checking the release of each process");
            let before = shoal_cluster::status(&env, &devices, &config.settings).await?;
            shoal_node::order(&env, &devices, Order::Upgrade(Release::ours()), PATIENCE).await?;
            let after = shoal_cluster::status(&env, &devices, &config.settings).await?;
            drop(waiting);
            let new =
                Vec::from_iter(after.features.into_iter().filter(|name| !before.features.contains(name)));
            let (release, new) = (after.upgraded_to, new.join(", "));
            print(&match (before.can_upgrade, new.is_empty()) {
                (_, false) => format!("The volume is upgraded to {release}, and has gained {new}\n"),
                (true, true) => format!("The volume is upgraded to {release}\n"),
                (false, true) => format!("The volume was already upgraded to {release}\n"),
            })
        })
    }
}
