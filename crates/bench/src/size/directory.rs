//! One huge directory: it is filled, listed, looked into, added to, emptied and removed.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, ensure};
use shoal_node::New;
use xxhash_rust::xxh3::xxh3_64;

use super::{Place, Rig};
use crate::{draw, interrupt};

const NAME: &str = "huge";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many empty files the directory gets
    #[arg(long, value_name = "N", default_value_t = 100_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1000..))]
    entries: u64,
    /// How many more the mount then adds, at random places among them
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    added: u64,
    #[command(flatten)]
    place: Place,
}

/// One node's names sort together.
fn name(node: u64, number: u64) -> String {
    format!("{node:03}-{number:012}")
}

pub fn run(args: &Args) -> Result<()> {
    let rig = Rig::up(&args.place)?;
    let (path, nodes) = (rig.cluster.mount(0).join(NAME), args.place.nodes);
    let filled =
        (0..nodes).flat_map(|node| (0..rig.share(args.entries, node)).map(move |number| name(node, number)));
    let at_random = |seed: u64| {
        let node = draw::mix(seed) % nodes;
        name(node, draw::mix(!seed) % rig.share(args.entries, node))
    };
    let added = (0..args.added).map(|seed| format!("{}+{seed}", at_random(seed)));
    // The count and the sum of hashes say that each name came once, without holding any.
    let list = |expected: &mut dyn Iterator<Item = String>| {
        let add = |(count, sum): (u64, u64), name: &[u8]| (count + 1, sum.wrapping_add(xxh3_64(name)));
        let listed = fs::read_dir(&path)?.try_fold((0, 0), |so_far, entry| {
            interrupt::check()?;
            anyhow::Ok(add(so_far, entry?.file_name().as_bytes()))
        })?;
        let expected = expected.fold((0, 0), |so_far, name| add(so_far, name.as_bytes()));
        ensure!(listed == expected, "the {} names listed aren't the {} made", listed.0, expected.0);
        Ok(listed.0)
    };

    fs::create_dir(&path)?;
    rig.step("fill", || {
        rig.on_nodes(async |node, ours| {
            let dir = node.resolve(NAME.as_bytes()).await?.ino;
            for number in 0..rig.share(args.entries, ours) {
                interrupt::check()?;
                node.create(dir, name(ours, number).as_bytes(), New::file(0o644)).await?;
            }
            Ok(rig.share(args.entries, ours))
        })
    })?;
    rig.step("look up at random", || {
        (args.added..2 * args.added)
            .try_for_each(|seed| fs::metadata(path.join(at_random(seed))).map(drop))?;
        Ok(args.added)
    })?;
    rig.step("add at random", || {
        added.clone().try_for_each(|name| File::create_new(path.join(name)).map(drop))?;
        File::open(&path)?.sync_all()?;
        Ok(args.added)
    })?;
    rig.step("list", || list(&mut filled.chain(added)))?;
    let refusal = fs::remove_dir(&path).map_err(|error| error.kind());
    ensure!(refusal == Err(ErrorKind::DirectoryNotEmpty), "removing the full directory gave {refusal:?}");

    rig.step("empty", || {
        rig.on_nodes(async |node, ours| {
            let dir = node.resolve(NAME.as_bytes()).await?.ino;
            for number in 0..rig.share(args.entries, ours) {
                interrupt::check()?;
                node.unlink(dir, name(ours, number).as_bytes()).await?;
            }
            Ok(rig.share(args.entries, ours))
        })
    })?;
    rig.step("remove, with those added", || Ok(fs::remove_dir_all(&path).map(|()| args.added)?))?;
    let report = rig.check()?;
    ensure!((report.files, report.directories) == (0, 1), "something is left: {report:?}");
    Ok(())
}
