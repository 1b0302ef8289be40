//! Tells the log and each leader of file data that doesn't read right. The read itself only gives an error.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::Ino;
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::status::FileSector;
use shoal_format::wire::Call;
use tracing::error;

use crate::ops::File;
use crate::state::Core;
use crate::txn::Effect;

/// Older ones are forgotten.
const MOST_FILES: usize = 256;
/// The log gives only the end of a deeper path.
const MOST_NAMES: usize = 64;

#[derive(Default)]
pub struct DamagedData {
    /// The latest sector of each file, oldest first.
    reports: Mutex<VecDeque<Report>>,
    noted: Signal,
}

struct Report {
    sector: FileSector,
    must_log: bool,
    /// To the present leader.
    is_sent: bool,
}

impl DamagedData {
    pub fn note(&self, sector: FileSector) {
        self.add(sector, true);
    }

    /// For a read that may have met a sector which is yet to be written, or has been freed. Only the leader can tell, and logs it.
    pub fn suspect(&self, sector: FileSector) {
        self.add(sector, false);
    }

    fn add(&self, sector: FileSector, must_log: bool) {
        let mut reports = self.reports.lock();
        reports.retain(|report| report.sector.ino != sector.ino);
        if reports.len() == MOST_FILES {
            reports.pop_front();
        }
        reports.push_back(Report { sector, must_log, is_sent: false });
        self.noted.raise();
    }
}

/// Runs for as long as one connection to a leader lasts.
pub async fn report(core: &Core) -> Infallible {
    let DamagedData { reports, noted } = &core.damaged_data;
    reports.lock().iter_mut().for_each(|report| report.is_sent = false);
    let take_next = || {
        let mut reports = reports.lock();
        let report = reports.iter_mut().find(|report| !report.is_sent)?;
        report.is_sent = true;
        Some((report.sector, std::mem::take(&mut report.must_log)))
    };
    loop {
        let (sector, must_log) = noted.until(take_next).await;
        let _ = core.call(Call::DamagedData(sector)).await;
        if must_log {
            let path =
                core.env.timeout(core.settings.lease, path_of(core, sector.ino)).await.unwrap_or_default();
            let (inode, offset, block) = (sector.ino.0, sector.number * SECTOR, sector.ptr);
            error!(event = "data_damaged", ?path, inode, offset, ?block, "a file's data doesn't read right");
        }
    }
}

/// From the volume's root, or as much of it as can be read.
async fn path_of(core: &Core, mut ino: Ino) -> PathBuf {
    let mut names = Vec::new();
    while ino != Ino::ROOT && names.len() < MOST_NAMES {
        let finding = core.transact(Effect::Reads, |txn| {
            File::load(txn, ino, Intent::Pass).map(|file| (file.parent, file.name.to_vec()))
        });
        let Ok((parent, name)) = finding.await else { break };
        names.push(name);
        ino = parent;
    }
    names.iter().rev().map(|name| OsStr::from_bytes(name)).collect()
}
