//! `shoal scrub`: has the leader start its next pass now.

use anyhow::{Result, ensure};
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_env::Threads;
use shoal_format::status::Status;
use shoal_format::wire::Order;

use crate::change::PATIENCE;
use crate::print;
use crate::reach::Running;

#[derive(Args)]
#[command(after_help = "The leader does this by itself every `scrub_interval`, at `scrub_bytes_per_s`. \
                        A pass that is under way goes on. `shoal status` shows how far it is, and any damage.")]
pub struct Scrub {
    /// Wait for the pass to end, and exit with 1 if any damage is known then
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    cluster: Running,
}

impl Scrub {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let ask = || block_on(shoal_cluster::status(&env, &devices, &config.settings));
        let passes = |status: &Status| status.scrub.as_ref().map(|scrub| scrub.passes);
        let mut status = ask()?;
        block_on(shoal_node::order(&env, &devices, Order::Scrub, PATIENCE))?;
        if !self.wait {
            return print("The volume is being scrubbed; `shoal status` shows how far that is\n");
        }
        let (waiting, before) = (Bar::spinner("Scrubbing the volume"), passes(&status));
        while passes(&status) <= before {
            std::thread::sleep(config.settings.heartbeat);
            status = ask()?;
            ensure!(
                status.scrub.iter().all(|it| it.bytes_per_s > 0),
                "the new leader has scrubbing turned off"
            );
        }
        drop(waiting);
        ensure!(status.damage.is_empty(), "the volume is damaged; `shoal status` names the files");
        print("The scrub has ended, and no file is damaged\n")
    }
}
