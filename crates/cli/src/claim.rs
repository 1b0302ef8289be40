//! `shoal claim`: the operator's word on which disk is the volume.

use anyhow::Result;
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::Bar;
use shoal_env::Threads;
use shoal_format::Incarnation;
use shoal_format::witness::{self, ClaimKind, Fork};

use crate::reach::{Reach, copy_name};
use crate::{Exit, print};

#[derive(Args)]
#[command(after_help = "The claims:
  latest      The disk has moved, or witnesses are lost. Refused if one that is present has seen more
  restore     The disks are a backup, or a copy that is to take the volume's place. All that came after is given up,
              and running nodes are shut out. With --copy NAME they are a backup of that copy, and replace only it
  copy NAME   The disks are a copy, to be used beside the volume by processes that are given --copy NAME

Start the stores and one server first, and name every disk of a copy or a backup. A claim that was interrupted must be given again.")]
pub struct Claim {
    /// latest, restore, or copy NAME
    #[arg(value_name = "CLAIM", required = true, num_args = 1..=2)]
    words: Vec<String>,
    /// A witness that is gone for good, by the name or the id that `shoal status` gives
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    without: Vec<String>,
    /// Don't read the volume first. That is done if a disk is from before `shoal upgrade`, and so may be half a copy
    #[arg(long)]
    skip_check: bool,
    #[command(flatten)]
    reach: Reach,
}

pub fn parse(words: &[String], without: Vec<String>) -> Result<witness::Claim> {
    let kind = match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["latest"] => ClaimKind::Latest,
        ["restore"] => ClaimKind::Restore,
        ["copy", name] => {
            let name = copy_name(name).map_err(|why| Exit::with(Exit::USAGE, why))?;
            ClaimKind::Copy(Fork { name, id: rand::random(), last_node: Incarnation(0) })
        }
        _ => {
            return Err(Exit::with(Exit::USAGE, "a claim is `latest`, `restore` or `copy NAME`; see --help"));
        }
    };
    Ok(witness::Claim { kind, without })
}

impl Claim {
    pub fn run(self) -> Result<()> {
        let claim = parse(&self.words, self.without)?;
        let config = self.reach.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let waiting = Bar::spinner("Waiting for the witnesses");
        let copy = config.copy.as_deref();
        match self.skip_check {
            true => block_on(shoal_disk::witness::claim(&env, &devices, &claim, copy)),
            false => block_on(shoal_cluster::claim_if_whole(&env, &devices, &claim, copy)),
        }?;
        drop(waiting);
        let subject = if config.copy.is_some() { "copy" } else { "volume" };
        print(&match claim.kind {
            ClaimKind::Latest => format!("The {subject} is open.\n"),
            ClaimKind::Restore => {
                format!("The {subject} is open, as these disks have it. Mount it again on every node.\n")
            }
            ClaimKind::Copy(Fork { name, .. }) => {
                format!("The copy is open, to processes with --copy {name}.\n")
            }
        })
    }
}
