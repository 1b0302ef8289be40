//! `give-up`: the only way in which Shoal lets go of damaged data. It says what would go, and asks.

use std::fmt::Write as _;
use std::io::{BufRead, IsTerminal};

use anyhow::{Result, bail};
use clap::Args;
use futures::executor::block_on;
use shoal_env::Threads;
use shoal_format::wire::Order;

use crate::change::PATIENCE;
use crate::print;
use crate::reach::Running;
use crate::status::words;

#[derive(Args)]
#[command(
    after_help = "A damaged block may be a loose cable or the wrong disk, and its files come back by themselves \
                        once it reads right. Giving it up can't be undone: those files fail for good. All that it \
                        gains is the space of the changes that are waiting for them, and an end to the alert. \
                        `shoal repair` saves more, and leaves a clean volume."
)]
pub struct GiveUp {
    /// Only list what would go
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Don't ask
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    cluster: Running,
}

impl GiveUp {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let mut damage = block_on(shoal_cluster::status(&env, &devices, &config.settings))?.damage;
        damage.retain(|damage| !damage.is_given_up && !damage.is_of_data());
        if damage.is_empty() {
            return print("No block of items is known to be damaged, so there is nothing to give up.\n");
        }
        let mut list =
            String::from("These would be lost for good. Of a directory, that may be only some names.\n");
        for damage in &damage {
            writeln!(
                list,
                "  {}: {}",
                words::damaged_block(damage),
                words::inodes(&damage.inodes, usize::MAX)
            )?;
        }
        print(&list)?;
        let looking = shoal_cluster::Bar::spinner("Looking for the files that they lead to");
        let cut_off = block_on(shoal_node::cut_off(&devices));
        drop(looking);
        match cut_off {
            Ok(inodes) if inodes.is_empty() => {}
            Ok(inodes) => {
                let count: u64 = inodes.iter().map(|(first, last)| last.0 - first.0 + 1).sum();
                let inodes = words::inodes(&inodes, usize::MAX);
                print(&format!("So would {count} more that no path would then lead to: {inodes}\n"))?
            }
            Err(error) => print(&format!(
                "So would all that is beneath those directories, which can't be listed: {error}\n"
            ))?,
        }
        if self.dry_run {
            return Ok(());
        }
        if !self.yes && !is_confirmed("Give them up?")? {
            bail!("nothing was given up; answer `yes`, or give --yes");
        }
        block_on(shoal_node::order(&env, &devices, Order::GiveUp(damage), PATIENCE))?;
        print("Given up. `shoal check` names what is lost, and `shoal repair` saves what is left.\n")
    }
}

pub fn is_confirmed(question: &str) -> Result<bool> {
    if std::io::stdin().is_terminal() {
        print(&format!("{question} Type yes: "))?;
    }
    let answer = std::io::stdin().lock().lines().next().transpose()?;
    Ok(answer.is_some_and(|answer| answer.trim() == "yes"))
}
