//! `shoal demo`: the main job at a size that fits the machine, with the leader killed half way.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use shoal_cluster::say;

use crate::{ingest, interrupt};

/// Keeps the demo's volume to a few gigabytes on a fast machine.
const MAX_FILES_PER_S: usize = 200_000;

#[derive(Debug, clap::Args)]
pub struct Demo {
    /// Keep the volume under this directory meanwhile [default: the system's for temporary files]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// How many nodes write [default: two for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    nodes: Option<u32>,
    /// How long they write
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u64).range(2..=3600))]
    secs: u64,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        interrupt::catch()?;
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        let scratch = tempfile::Builder::new()
            .prefix("shoal-demo-")
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o755))
            .tempdir_in(&parent);
        let scratch = scratch.with_context(|| format!("can't make a directory in {}", parent.display()))?;
        let outcome = ingest::run(&self.job(scratch.path())?);
        // If the cluster couldn't be stopped there may be mounts in there, so leave it for a person.
        if shoal_cluster::Cluster::open(scratch.path())
            .is_ok_and(|cluster| cluster.ps().iter().any(|p| p.alive))
        {
            say(format_args!("Left {} behind, as parts of its cluster still run.", scratch.keep().display()));
        }
        outcome
    }

    fn job(&self, dir: &Path) -> Result<ingest::Args> {
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        let nodes = self.nodes.unwrap_or((2 * cores).clamp(4, 64) as u32);
        let (via, kind) = match shoal_fuse::available() {
            true => ("mount", "mounts"),
            false => ("library", "library nodes (FUSE isn't available here)"),
        };
        let (secs, half_way) = (self.secs, self.secs / 2);
        let flags = format!(
            "--nodes {nodes} --secs {secs} --via {via} --rate {MAX_FILES_PER_S} --kill-leader-at {half_way}"
        );
        say(format_args!(
            "Starting a store, three servers and {nodes} {kind}, each a process of its own.\n\
             The nodes will write tagged files and search for them, and every answer will be checked.\n\
             This is: shoal bench ingest --dir {} {flags}\n",
            dir.display()
        ));
        let words = ["ingest".into(), "--dir".into(), dir.into()].into_iter();
        Ok(ingest::Args::try_parse_from(words.chain(flags.split(' ').map(OsString::from)))?)
    }
}
