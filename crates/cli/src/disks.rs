//! `shoal disks`: each disk's use, latency and errors.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use futures::executor::block_on;
use futures::future::join_all;
use serde::Serialize;
use shoal_disk::Duty;
use shoal_env::{Env, Threads};
use shoal_format::disks::DiskReport;
use shoal_format::removal::RemovalStatus;

use crate::change::PATIENCE;
use crate::reach::Running;
use crate::{print, print_json};

#[derive(Args)]
#[command(
    after_help = "READ and FLUSH are what one of each has just taken the leader. ERRORS counts the reads that \
                        have failed since the disk's store started, and DAMAGED the blocks that are known not to match \
                        their checksums."
)]
pub struct Disks {
    /// Print an object for each disk
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Running,
}

/// For a store to greet us.
const GREETING_TIME: Duration = Duration::from_secs(2);

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    report: DiskReport,
    /// For a disk with two addresses.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stores: Vec<Store>,
}

#[derive(Serialize)]
struct Store {
    address: String,
    duty: Duty,
}

impl Row {
    async fn new(env: &Env, report: DiskReport) -> Self {
        let duties = Duty::of_pair(env, &report.address, GREETING_TIME).await;
        Self { report, stores: duties.into_iter().map(|(address, duty)| Store { address, duty }).collect() }
    }
}

impl Disks {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.config()?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let listing = shoal_node::disks(&env, &devices, PATIENCE);
        let (removal, disks) = match block_on(shoal_cluster::status(&env, &devices, &config.settings)) {
            Ok(status) => (status.removal, block_on(listing)?),
            // The status needs every store, and the list only the first.
            Err(why) => {
                let listed = block_on(env.timeout(2 * config.settings.lease, listing));
                (None, listed.ok().and_then(Result::ok).ok_or(why)?)
            }
        };
        let disks = block_on(join_all(disks.into_iter().map(|report| Row::new(&env, report))));
        if self.json {
            return disks.iter().try_for_each(print_json);
        }
        print(&table(&disks))?;
        removal.map_or(Ok(()), |removal| print(&format!("\n{}\n", describe_removal(&removal))))
    }
}

pub fn describe_removal(RemovalStatus { leaving, bytes_left, waits_for }: &RemovalStatus) -> String {
    let (disk, rate) = (leaving.disk, ByteSize(leaving.bytes_per_s));
    let wait = waits_for.as_ref().map(|what| format!("; waiting for {what}")).unwrap_or_default();
    match bytes_left {
        Some(0) if leaving.is_kept => {
            format!("disk {disk} is empty and unused, but still part of the volume")
        }
        Some(left) => {
            format!("disk {disk} is being emptied at {rate}/s, with {} to go{wait}", ByteSize(*left))
        }
        None => format!("disk {disk} is being emptied at {rate}/s{wait}"),
    }
}

fn table(disks: &[Row]) -> String {
    let width =
        disks.iter().map(|disk| disk.report.address.chars().count()).fold("ADDRESS".len(), usize::max);
    let heading = ["DISK", "ADDRESS", "SIZE", "USED", "USE%", "READ", "FLUSH", "ERRORS", "DAMAGED", "STATE"];
    let line = |[index, address, size, used, share, read, flush, errors, damaged, state]: [String; 10]| {
        format!(
            "{index:>4}  {address:width$}  {size:>10}  {used:>10}  {share:>4}  {read:>9}  {flush:>9}  {errors:>6}  {damaged:>7}  {state}\n"
        )
    };
    std::iter::once(heading.map(String::from)).chain(disks.iter().map(cells)).map(line).collect()
}

fn cells(Row { report: disk, stores }: &Row) -> [String; 10] {
    let time = |seconds: f64| format!("{:.1} ms", seconds * 1e3);
    let cells = [
        Some(disk.index.to_string()),
        Some(disk.address.escape_debug().to_string()),
        Some(ByteSize(disk.size_bytes).to_string()),
        disk.used_bytes.map(|used| ByteSize(used).to_string()),
        disk.used_bytes.map(|used| format!("{:.0}%", 100.0 * used as f64 / disk.size_bytes as f64)),
        disk.read_s.map(time),
        disk.flush_s.map(time),
        disk.traffic.map(|traffic| traffic.read_errors.to_string()),
        Some(disk.damaged_blocks.to_string()),
        Some(state(disk, stores)),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}

fn state(disk: &DiskReport, stores: &[Store]) -> String {
    let health = if disk.read_s.and(disk.flush_s).is_some() { "up" } else { "not answering" };
    let role = if disk.index == 0 { "; has the journal" } else { "" };
    let duties = stores.iter().map(|Store { address, duty }| {
        let duty = match duty {
            Duty::Serving => "serves",
            Duty::Ready => "stands by",
            Duty::NotReady => "can't take over",
            Duty::Absent => "doesn't answer",
        };
        format!("; {} {duty}", address.escape_debug())
    });
    format!("{health}{role}{}", String::from_iter(duties))
}
