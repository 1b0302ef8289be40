//! Free space in a hundred million pieces, and what that does to a failover and a mount.
//!
//! Each node writes two files by turns, a sector at a time, and then one of them is deleted. The
//! leader is killed before that, during it and after it, and at last the free tree is damaged.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use rustix::process::Signal;
use shoal_cluster::{Process, Role};
use shoal_disk::recover::recover;
use shoal_disk::witness::{Labelled, Witness};
use shoal_disk::{Access, Caching, Device, Volume};
use shoal_env::Threads;
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, free};
use shoal_node::New;
use shoal_tree::Cursor;

use super::zeros::ZEROS;
use super::{Place, Rig};
use crate::interrupt;
use crate::site::signal;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many sectors are freed, each between two that stay
    #[arg(long, value_name = "N", default_value_t = 100_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(10_000..))]
    fragments: u64,
    /// How often each failover and mount is timed
    #[arg(long, value_name = "N", default_value_t = 3)]
    repeats: u64,
    #[command(flatten)]
    place: Place,
}

pub fn run(args: &Args) -> Result<()> {
    let rig = Rig::up(&args.place)?;
    let time_both =
        |when: &str| (0..args.repeats).try_for_each(|_| rig.fail_over(when).and_then(|()| rig.remount(when)));
    time_both("empty")?;
    rig.step("write", || {
        rig.on_nodes(async |node, ours| {
            let mut files = Vec::new();
            for name in [format!("kept-{ours}"), format!("doomed-{ours}")] {
                files.push(node.create(Ino::ROOT, name.as_bytes(), New::file(0o644)).await?.ino);
            }
            for sector in 0..rig.share(args.fragments, ours) {
                interrupt::check()?;
                node.write(files[0], sector * SECTOR, &ZEROS).await?;
                node.write(files[1], sector * SECTOR, &ZEROS).await?;
            }
            Ok(2 * rig.share(args.fragments, ours))
        })
    })?;

    // The mount frees them in the background, and an inode goes when all its sectors have.
    let (before, nodes) = (rig.cluster.status()?, args.place.nodes);
    (0..nodes).try_for_each(|node| fs::remove_file(rig.cluster.mount(0).join(format!("doomed-{node}"))))?;
    let is_gone = || Ok(rig.cluster.status()?.inodes <= before.inodes - nodes);
    let part = args.fragments / (args.repeats + 1);
    for parts in 1..=args.repeats {
        let goal = before.free_bytes + parts * part * SECTOR;
        rig.step("free a part", || {
            until(|| Ok(is_gone()? || rig.cluster.status()?.free_bytes >= goal)).map(|()| part)
        })?;
        rig.fail_over("while freeing")?;
    }
    rig.step("free the rest", || until(is_gone).map(|()| part))?;

    let (env, devices) = rig.cluster.access().connect(Threads::NODE)?;
    let volume = block_on(Volume::open(&devices, Access::Observer, 0))?;
    let count = || {
        let fragments = count_fragments(&volume)?;
        ensure!(fragments >= args.fragments / 10 * 9, "free space is in only {fragments} pieces");
        Ok(fragments)
    };
    rig.step("settle, and count", count)?;
    time_both("fragmented")?;

    let servers = Vec::from_iter(rig.cluster.ps().into_iter().filter(|process| process.role == Role::Server));
    servers.iter().try_for_each(|server| signal(server.pid, Signal::KILL))?;
    until(|| Ok(rig.find(|process| process.role == Role::Server && process.alive).is_err()))?;
    block_on(damage_free_tree(&rig.cluster.witness(&env), &volume, &devices))?;
    servers.iter().try_for_each(|server| rig.cluster.restart(&server.name))?;
    rig.step("rebuild, and count", || {
        until(|| Ok(rig.cluster.status()?.marks.get("free_tree_rebuilt").is_some_and(|count| *count > 0)))?;
        count()
    })?;
    rig.check().map(drop)
}

impl Rig<'_> {
    /// From the death of the leader until a new file is durable.
    fn fail_over(&self, when: &str) -> Result<()> {
        let leader = self.find(|process| process.leader)?;
        self.step(&format!("failover, {when}"), || {
            signal(leader.pid, Signal::KILL)?;
            self.write_and_sync()
        })?;
        self.cluster.restart(&leader.name)
    }

    /// From the start of the node until a new file is durable.
    fn remount(&self, when: &str) -> Result<()> {
        let node = self.find(|process| process.mount.is_some())?;
        signal(node.pid, Signal::TERM)?;
        until(|| Ok(!self.find(|process| process.name == node.name)?.alive))?;
        self.step(&format!("mount, {when}"), || {
            self.cluster.restart(&node.name)?;
            self.write_and_sync()
        })
    }

    fn write_and_sync(&self) -> Result<u64> {
        let path = self.cluster.mount(0).join("probe");
        let mut file = File::create(path)?;
        file.write_all(&[1; 64 << 10])?;
        Ok(file.sync_all().map(|()| 1)?)
    }

    fn find(&self, is_it: impl Fn(&Process) -> bool) -> Result<Process> {
        self.cluster.ps().into_iter().find(is_it).context("a process of the cluster is missing")
    }
}

fn until(mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    while !holds()? {
        interrupt::check()?;
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// Those in the pool and the free tree, once few are resting.
fn count_fragments(volume: &Volume) -> Result<u64> {
    let (mut count, mut last) = (0, Vec::new());
    // The leader moves pages under us now and then. We go on from where we were.
    let mut go_on = async || {
        let accounts = recover(volume).await?.state.accounts;
        let Some(root) = accounts.free_root.filter(|_| accounts.resting.len() < 100) else {
            return Ok(false);
        };
        let mut cursor = Cursor::seek(volume, root, &last, Caching::Skip).await?;
        while let Some((key, _)) = cursor.item().filter(|(key, _)| key[0] == free::BY_ADDRESS) {
            count += u64::from(*key > *last);
            key.clone_into(&mut last);
            cursor.next().await?;
        }
        count += accounts.pool.len() as u64;
        Ok::<_, shoal_disk::Error>(true)
    };
    until(|| Ok(block_on(go_on()) == Ok(true)))?;
    Ok(count)
}

/// Takes the lead, and zeroes the root.
async fn damage_free_tree(witness: &Witness, volume: &Volume, devices: &[Arc<dyn Device>]) -> Result<()> {
    let _attending = witness.join(&Labelled::first(devices).await?, "nobody", None, |_| ()).await?;
    let term = volume.arbiter().lead().await?.term.next();
    ensure!(volume.arbiter().take_lead(term, "nobody", None).await?, "a server still runs");
    let volume = Volume::open(devices, Access::Leader(term), 0).await?;
    let root = recover(&volume).await?.state.accounts.free_root.context("there is no free tree")?;
    volume.write(root.addr, ZEROS.to_vec().into()).await?;
    Ok(volume.flush().await?)
}
