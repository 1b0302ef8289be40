//! `shoal backup`: keeps an ordinary directory equal to a fresh snapshot.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use shoal_backup::{DEFAULT_JOBS, Done, MAX_JOBS, Options, Progress};
use shoal_cluster::Bar;

use crate::{Exit, print, print_json};

#[derive(Args)]
#[command(after_help = "A later run copies only what has changed, and finishes one that was interrupted. \
    Exits with 0 only if the copy is complete and on DEST's disk. Only root may run it.")]
pub struct Backup {
    /// Any directory of a mount
    mount: PathBuf,
    /// A directory that is new, empty, or an earlier backup of MOUNT
    dest: PathBuf,
    /// How many files are copied at once
    #[arg(short, long, value_name = "N", default_value_t = DEFAULT_JOBS, value_parser = clap::value_parser!(u16).range(1..=MAX_JOBS.into()))]
    jobs: u16,
    /// Don't look through DEST for files that something else has changed there
    #[arg(long)]
    quick: bool,
    /// Compare all of an earlier backup byte for byte, and replace or remove whatever differs
    #[arg(long, conflicts_with = "quick")]
    repair: bool,
    /// Print an object with `snapshot`, the `files` and `bytes` that were copied, and how many were `read_back`
    #[arg(long)]
    json: bool,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let Self { mount, dest, jobs, quick, repair, json } = self;
        let progress = Progress::default();
        let bar = Bar::of_files("Backing up", None);
        let work = || shoal_backup::backup(&mount, &dest, &Options { jobs, quick, repair }, &progress);
        let outcome = Bar::following(|| bar.reach(progress.seen.load(Relaxed) as usize), work);
        drop(bar);
        let Done { snapshot, read_back, is_all_checked } = outcome.map_err(|error| {
            Exit::with(if error.kind() == ErrorKind::WouldBlock { Exit::RETRY } else { Exit::FAILED }, error)
        })?;
        let (files, bytes) = (progress.files.into_inner(), progress.bytes.into_inner());
        if json {
            return print_json(
                &serde_json::json!({ "snapshot": snapshot, "files": files, "bytes": bytes, "read_back": read_back }),
            );
        }
        let plural = |count| if count == 1 { "" } else { "s" };
        let (copied, dest) =
            (format!("Copied {files} file{}, {}", plural(files), ByteSize(bytes)), dest.display());
        print(&if is_all_checked {
            format!("{copied}. {dest} is equal to the snapshot {snapshot}.\n")
        } else {
            let others = format!("{read_back} other{}", plural(read_back));
            format!(
                "{copied}, and read {others} back. {dest} has all changes up to the snapshot {snapshot}.\n"
            )
        })
    }
}
