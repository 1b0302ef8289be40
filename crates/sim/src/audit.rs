//! The checks at the end of a run: everything is read back, nothing is left over, and the offline
//! checker is content.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::RngExt;
use shoal_check::{Limits, Progress, Report};
use shoal_disk::{Access, Device, read_label};
use shoal_format::Ino;
use shoal_format::accounts::Standing;
use shoal_format::status::Status;
use shoal_node::{FileType, Result};
use shoal_store::{Memory, Store};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::model::{File, Op};

/// A machine that no workload runs on.
const AUDITOR: usize = 99;

/// The calls that read all of a file.
pub fn reads_of(ino: Ino, file: &File) -> Vec<Op> {
    let mut ops = vec![Op::Stat(ino), Op::ListXattrs(ino)];
    ops.extend(file.xattrs.keys().map(|name| Op::GetXattr { ino, name: name.clone() }));
    ops.extend(file.names.iter().cloned().map(Op::Lookup).filter(|_| ino != Ino::ROOT));
    match file.kind {
        FileType::Directory => ops.push(Op::List { dir: ino, after: None, most: usize::MAX }),
        FileType::Symlink => ops.push(Op::ReadLink(ino)),
        _ => ops.extend(file.contents.written().map(|range| {
            let offset = range.start.saturating_sub(100);
            Op::Read { ino, offset, len: range.end + 100 - offset }
        })),
    }
    ops.truncate(if file.names.is_empty() { 1 } else { usize::MAX });
    ops
}

impl Client {
    /// Reads all that the model has, and what it once had.
    pub async fn read_everything(&self) -> Result<()> {
        let tree = self.judge.model.lock().tree.clone();
        for (&ino, file) in &tree.files {
            for op in reads_of(ino, file) {
                let _judged = self.call(op).await;
            }
        }
        for tag in tree.files.values().flat_map(File::tags).collect::<BTreeSet<_>>() {
            self.search(tag).await?;
        }
        Ok(())
    }
}

async fn is_labelled(device: &dyn Device) -> bool {
    let disk = device.open(Access::Observer).await.expect("it is within this process");
    matches!(read_label(&*disk).await, Ok(Ok(_)))
}

impl Cluster {
    /// For when no fault is left, and every node has left or died.
    pub async fn audit(self: &Arc<Self>) {
        let is_alone =
            |status: &Status| status.members.iter().all(|member| member.standing == Standing::Fenced);
        for absent in self.until("rid of the dead", is_alone).await.absent.0 {
            self.order(shoal_format::wire::Order::Evict(absent.incarnation)).await.expect("it was a member");
        }
        assert!(self.judge.model.lock().is_settled());
        let auditor = self.promptly("joining", self.join(AUDITOR)).await.expect("nothing kills it");
        self.promptly("reading back", auditor.read_everything()).await.expect("nothing fences it");
        if self.judge.model.lock().has_had_snapshots() {
            for name in auditor.snapshots().await.expect("nothing fences it") {
                self.promptly(&name, auditor.read_snapshot(self, &name, 1)).await.expect("it can be read");
            }
        }

        let tree = self.judge.model.lock().tree.clone();
        let named = || tree.files.values().filter(|file| !file.names.is_empty());
        self.promptly("counting", auditor.count_everything()).await.expect("nothing fences it");
        let inodes = named().count() as u64;
        let is_tidy = |status: &Status| {
            (status.members.len(), status.inodes) == (1, inodes)
                && status.backlog.runs + status.backlog.chunks == 0
                && status.tiers.iter().all(|tier| !tier.compacting)
        };
        self.until(&format!("drained, with {inodes} inodes"), is_tidy).await;
        self.promptly("leaving", auditor.leave()).await.expect("nothing fences it");
        auditor.process.strike(crate::world::Blow::Kill);

        let report = self.check().await;
        let of_kind = |kind| named().filter(|file| file.kind == kind).count() as u64;
        let tags = named().flat_map(File::tags).count() as u64;
        let expected = (of_kind(FileType::Regular), of_kind(FileType::Directory), tags);
        if (report.files, report.directories, report.tags) != expected {
            self.world.fail(format!("expected {expected:?} files, directories and tags: {report:?}"));
        }
    }

    /// Runs the offline checker on what the disks would hold if all lost power at this moment.
    pub async fn check(&self) -> Report {
        let (env, mut random) = (self.outside.env(), self.world.random());
        let copy = |disk| Arc::new(Memory::clone(&self.medium(disk)).lose_power(random.random()));
        let mut devices = Vec::new();
        for medium in (0..self.stores().count()).map(copy).collect::<Vec<_>>() {
            let device = Store::new(&env, medium).await.expect("a store starts after a crash").device();
            if is_labelled(&*device).await {
                devices.push(device);
            }
        }
        let limits = Limits {
            workers: 2,
            cache_bytes: 8 << 20,
            naming_bytes: 8 << 20,
            reads_snapshots: true,
            ..Limits::default()
        };
        let report = shoal_check::check_with(&env, &devices, &limits, &Progress::default()).await;
        let report = report.expect("the checker can read the disks");
        if !report.is_clean() {
            self.world.fail(format!("the checker finds {:?}", report.problems));
        }
        report
    }
}
