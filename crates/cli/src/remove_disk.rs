//! `shoal remove-disk`: gives the order, and shows how far the cluster is with it.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::{Bar, Cluster, say};
use shoal_env::Threads;
use shoal_format::removal::{Leaving, removed_name};
use shoal_format::status::Status;
use shoal_format::wire::Order;
use shoal_node::Node;

use crate::change::PATIENCE;
use crate::print;
use crate::reach::Running;

const BYTES_PER_S: u64 = 100 << 20;
const LOOK: Duration = Duration::from_millis(250);
/// What the removal waits for is said once it has lasted for so many looks.
const LOOKS_TO_MENTION: u32 = 20;

#[derive(Args)]
#[command(after_help = "The volume stays in use. If this command is interrupted the cluster carries on, \
                        and running it again shows the progress, or changes the rate.")]
pub struct RemoveDisk {
    /// Its number or its address, as `shoal disks` shows them
    disk: String,
    /// Move at most this much a second [default: 100MiB, or the rate of a removal that is under way]
    #[arg(long, value_name = "SIZE", value_parser = crate::check::rate)]
    rate: Option<u64>,
    /// Empty the disk, and keep it in the volume, unused until --cancel
    #[arg(long)]
    empty_only: bool,
    /// Return once the removal has begun
    #[arg(long)]
    no_wait: bool,
    /// Stop emptying the disk, and use it again
    #[arg(long, conflicts_with_all = ["rate", "empty_only", "no_wait"])]
    cancel: bool,
    #[command(flatten)]
    cluster: Running,
}

#[derive(PartialEq)]
enum Ending {
    Kept,
    Removed,
}

fn is_removed(status: &Status, disk: usize) -> bool {
    status.disks.get(disk).is_some_and(|it| it.address.ends_with(&removed_name("")))
}

impl RemoveDisk {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let ask = || block_on(shoal_cluster::status(&env, &devices, &config.settings));
        let status = ask()?;
        let disk = self.find(&status)?;
        if is_removed(&status, disk) && !self.cancel {
            return self.finish(disk);
        }
        if self.cancel {
            block_on(shoal_node::order(&env, &devices, Order::KeepDisk(disk), PATIENCE))?;
            return print(&format!("Disk {disk} is in use\n"));
        }
        let ordered = status.removal.as_ref().map(|it| it.leaving).filter(|it| it.disk == disk);
        let leaving = Leaving {
            disk,
            bytes_per_s: self.rate.or(ordered.map(|it| it.bytes_per_s)).unwrap_or(BYTES_PER_S),
            is_kept: self.empty_only || ordered.is_some_and(|it| it.is_kept),
        };
        ensure!(
            disk > 0 || leaving.is_kept,
            "disk 0 has the journal, so it can only be replaced: empty it with --empty-only, and then move its store"
        );
        if ordered != Some(leaving) {
            block_on(shoal_node::order(&env, &devices, Order::RemoveDisk(leaving), PATIENCE))?;
        }
        if self.no_wait {
            return print(&format!("Disk {disk} is being emptied; `shoal disks` shows how far that is\n"));
        }

        // Only nodes move file data, so we become one if there is no other.
        let mut node = None;
        let watched = self.watch(disk, || {
            let status = ask()?;
            if status.removal.is_some()
                && !status.recovering
                && status.members.iter().all(|it| !it.connected)
                && node.is_none()
            {
                node = Some(block_on(Node::join(
                    &env,
                    devices.clone(),
                    "remove-disk",
                    config.settings.clone(),
                ))?);
            }
            Ok(status)
        });
        // It has changed nothing that anybody relies on.
        node.inspect(|node| _ = block_on(node.leave()));
        if watched? == Ending::Kept {
            return print(&format!(
                "Disk {disk} is empty, and stays unused until `shoal remove-disk --cancel {disk}`\n"
            ));
        }
        self.finish(disk)
    }

    fn finish(&self, disk: usize) -> Result<()> {
        if let Some(dir) = &self.cluster.dir {
            Cluster::drop_store(dir, disk)?;
        }
        print(&format!("Disk {disk} is no longer part of the volume; its store can be stopped for good\n"))
    }

    /// An address may have been used again.
    fn find(&self, status: &Status) -> Result<usize> {
        let wanted = &self.disk;
        let at = |address: &str| status.disks.iter().rposition(|disk| disk.address == address);
        let by_number = wanted.parse().ok().filter(|index| *index < status.disks.len());
        let found = by_number.or(at(wanted)).or(at(&removed_name(wanted)));
        found.with_context(|| format!("the volume has no disk {wanted:?}; `shoal disks` lists them"))
    }

    fn watch(&self, disk: usize, mut ask: impl FnMut() -> Result<Status>) -> Result<Ending> {
        let (mut bar, mut wait) = (None, (None, 0));
        loop {
            let status =
                ask().context("the removal goes on once the cluster is back; run this again then")?;
            let removal = match &status.removal {
                _ if is_removed(&status, disk) => return Ok(Ending::Removed),
                Some(removal) if removal.leaving.disk == disk => removal,
                // An earlier disk is still getting its tombstone, and the status has room for only one.
                Some(removal) if removal.leaving.bytes_per_s == 0 => {
                    std::thread::sleep(LOOK);
                    continue;
                }
                _ => bail!("the removal of disk {disk} was cancelled"),
            };
            if let Some(left) = removal.bytes_left {
                let mebibytes = |bytes: u64| bytes.div_ceil(1 << 20) as usize;
                let new =
                    || (Bar::of(format!("Moving {} off disk {disk}", ByteSize(left)), mebibytes(left)), left);
                let (bar, all) = bar.get_or_insert_with(new);
                bar.reach(mebibytes(all.saturating_sub(left)));
                if left == 0 && removal.leaving.is_kept {
                    return Ok(Ending::Kept);
                }
            }
            wait = (removal.waits_for.clone(), if wait.0 == removal.waits_for { wait.1 + 1 } else { 0 });
            if let (Some(what), LOOKS_TO_MENTION) = &wait {
                say(format_args!("shoal: waiting for {what}"));
            }
            std::thread::sleep(LOOK);
        }
    }
}
