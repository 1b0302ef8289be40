//! `shoal check`: the checker. Exits with 0 if clean, 1 on damage, and 2 if it couldn't check.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use shoal_check::{Limits, Report};
use shoal_cluster::Bar;
use shoal_cluster::state_dir::default_state_dir;
use shoal_format::witness::Role;

use crate::reach::Reach;
use crate::{Exit, print, print_json};

#[derive(Args)]
#[command(
    after_help = "Exits with 0 if the volume is clean, 1 if it is damaged, and 2 if it can't be checked."
)]
pub struct Check {
    /// Any directory of a mount. The whole volume is checked as it is now, while it stays in use
    #[arg(conflicts_with_all = ["dir", "snapshots"], conflicts_with_all = Reach::FLAGS.into_iter().filter(|flag| *flag != "s3"))]
    mount: Option<PathBuf>,
    /// Read and verify the files' data too, as is always done on a stopped volume
    #[arg(long)]
    data: bool,
    /// Read at most this much a second, such as 200MiB
    #[arg(long, value_name = "SIZE", value_parser = rate)]
    rate: Option<u64>,
    /// A stopped cluster's directory, as given to `up`; the stores of added disks must be running, and --store names any that have moved. Or else name running stores that no server leads
    #[arg(long, conflicts_with_all = &Reach::FLAGS[1..])]
    dir: Option<PathBuf>,
    /// Where this machine's server keeps its notes, which give an old disk away [default: as for `shoal server`]
    #[arg(long, value_name = "DIR", env = "SHOAL_STATE_DIR")]
    state_dir: Option<PathBuf>,
    /// Also read each snapshot whole, which takes as long again for each. Their space is always checked
    #[arg(long)]
    snapshots: bool,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reach: Reach,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let state_dir =
            self.state_dir.clone().or_else(|| default_state_dir(Role::Server)).unwrap_or_default();
        let reads_data = self.data || self.mount.is_none();
        let limits = Limits {
            bytes_per_s: self.rate,
            reads_data,
            reads_snapshots: self.snapshots,
            ..Limits::default()
        };
        let report = Bar::checking(|progress| match (&self.mount, &self.dir) {
            (Some(mount), _) => shoal_cluster::check_mount(mount, self.reach.s3.clone(), &limits, progress)
                .with_context(|| format!("can't check {}", mount.display())),
            (_, Some(dir)) => shoal_cluster::check_with_added(dir, &self.reach.stores, &limits, progress),
            _ => self.reach.config().and_then(|config| config.check(&state_dir, &limits, progress)),
        });
        let report = report.map_err(|error| Exit::with(Exit::USAGE, error))?;
        let printed = if self.json { print_json(&report) } else { print(&describe(&report, reads_data)?) };
        ensure!(report.is_clean(), "the volume is damaged");
        if report.unread_bucket.is_some() {
            return Err(Exit::with(
                Exit::USAGE,
                "the disks are sound, but released files couldn't be checked",
            ));
        }
        printed.map_err(|error| Exit::with(Exit::USAGE, error.context("can't write the report")))
    }
}

pub fn rate(text: &str) -> Result<u64> {
    let bytes = text.parse::<ByteSize>().ok().filter(|size| size.0 > 0);
    Ok(bytes.context("give a size above 0, such as 200MiB")?.0)
}

fn describe(report: &Report, has_read_data: bool) -> Result<String> {
    let mut text = String::new();
    for problem in &report.problems {
        writeln!(text, "{problem}")?;
    }
    if report.unlisted > 0 {
        writeln!(text, "and {} more problems", report.unlisted)?;
    }
    for path in &report.paths {
        writeln!(text, "affected: {path}")?;
    }
    writeln!(text, "{} files, {} directories, {} tags", report.files, report.directories, report.tags)?;
    let [data, metadata, index] =
        [report.data_bytes, report.metadata_bytes, report.index_bytes].map(ByteSize);
    writeln!(text, "{data} of data, {metadata} of metadata, {index} of index")?;
    if report.snapshots > 0 {
        writeln!(text, "{} held by snapshots", ByteSize(report.snapshot_bytes))?;
    }
    if let Some(why) = &report.unread_bucket {
        writeln!(text, "Released files weren't checked: {why}")?;
    } else if report.is_clean() {
        text.push_str(if has_read_data { "" } else { "The files' data wasn't read; --data does that.\n" });
        text.push_str("The volume is clean.\n");
    }
    Ok(text)
}
