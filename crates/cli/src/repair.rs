//! `shoal repair`: says what it would do about damaged blocks of items, asks, and does it.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::executor::block_on;
use serde_json::json;
use shoal_cluster::Bar;
use shoal_env::Threads;
use shoal_node::{Fate, Node, Repair, RepairPlan};

use crate::give_up::is_confirmed;
use crate::reach::{Reach, Running};
use crate::{print, print_json};

#[derive(Args)]
#[command(
    after_help = "The volume stays in use. A damaged block may be a loose cable, and its files come back by \
                        themselves once it reads right. A repair does without it, and can't be undone. \
                        If one is interrupted, run it again."
)]
pub struct RepairVolume {
    /// Any directory of a mount
    #[arg(conflicts_with = "dir", conflicts_with_all = Reach::FLAGS)]
    mount: Option<PathBuf>,
    /// Only list what would be done
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Don't ask
    #[arg(long)]
    yes: bool,
    /// Print what was done as JSON, or without --yes what would be
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Running,
}

impl RepairVolume {
    pub fn run(self) -> Result<()> {
        let config = match &self.mount {
            Some(mount) => shoal_cluster::config_of(mount)
                .with_context(|| format!("can't repair {}", mount.display()))?,
            None => self.cluster.config()?,
        };
        let (env, devices) = config.connect(Threads::NODE)?;
        // Joining would wait for a leader.
        block_on(shoal_cluster::status(&env, &devices, &config.settings))?;
        let node = block_on(Node::join(&env, devices, "repair", config.settings.clone()))?;
        let outcome = self.repair(&node);
        let left = block_on(node.leave());
        outcome.and(left.map_err(Into::into))
    }

    fn repair(&self, node: &Node) -> Result<()> {
        let repair = match block_on(Repair::begin(node)) {
            Err(shoal_node::Error::Locked) => bail!("another `shoal repair` is running"),
            begun => begun?,
        };
        let looking = Bar::spinner("Reading all names and inodes");
        let mut plan = block_on(repair.plan())?;
        drop(looking);
        if !self.json {
            print(&describe(&plan))?;
        }
        let goes_on = plan.is_needed() && !self.dry_run && (self.yes || !self.json);
        if goes_on {
            if !self.yes && !is_confirmed("Repair the volume?")? {
                bail!("nothing was repaired; answer `yes`, or give --yes");
            }
            let _working = Bar::spinner("Repairing");
            plan = block_on(repair.carry_out(plan))
                .context("the repair isn't complete, and those files still fail")?;
        }
        let bad_data = block_on(node.status())?.damaged_paths;
        if self.json {
            return print_json(&json!({
                "needed": plan.is_needed(),
                "repaired": goes_on,
                "mended_pages": plan.mended_pages,
                "findings": plan.findings,
                "report": plan.report,
                "damaged_data": bad_data,
            }));
        }
        let mut text = String::from(if goes_on { "The volume is repaired.\n" } else { "" });
        text.extend(plan.report.map(|path| format!("The list is kept in {path}.\n")));
        text.extend(
            bad_data.iter().map(|path| format!("Its data is damaged, so restore or delete it: {path}\n")),
        );
        print(&text)
    }
}

fn describe(plan: &RepairPlan) -> String {
    let mut text = String::new();
    if plan.mended_pages > 0 {
        text +=
            &format!("Bad sectors that were rewritten from parity, with no loss: {}\n", plan.mended_pages);
    }
    if !plan.is_needed() {
        return text + "All names and inodes read right, so there is nothing to repair.\n";
    } else if plan.findings.is_empty() {
        return text + "No file is affected. A repair only lets go of the damaged blocks.\n";
    }
    // The worst last, next to the question.
    let groups = || plan.findings.chunk_by(|a, b| a.fate == b.fate).rev();
    text.extend(groups().flatten().map(|finding| format!("{finding}\n")));
    text += "\nA repair leaves these paths:\n";
    for group in groups() {
        let meaning = match group[0].fate {
            Fate::Restored => "their names are rebuilt, and nothing is lost",
            Fate::Incomplete => "directories that may have lost files whose names are gone too",
            Fate::Reset => {
                "directories that keep their files, but become root's, with mode 0700 and no tags or quota"
            }
            Fate::Moved => "to lost+found, where they may be out of date or have zeros for what is lost",
            Fate::Lost => "for good; restore them from a snapshot or a backup",
        };
        text += &format!("{:>8} {}: {meaning}\n", group.len(), group[0].fate);
    }
    text
}
