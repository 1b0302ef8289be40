//! The files whose data nodes have failed to read, for the status and the alerts. Nothing is decided by it.
//!
//! A file stays on the list until that sector reads right, or is no longer part of it. The list ends with the term,
//! and nodes tell each new leader what they have met.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_disk::{Error, Result, Volume};
use shoal_env::{Env, Mark};
use shoal_format::limits::SECTOR;
use shoal_format::status::{DamageStatus, DamagedPart, FileSector};
use shoal_format::{Ino, Settings};
use tracing::{error, warn};

use crate::locks::Locks;

/// Files beyond this many are left out. Whoever reads one again reports it again.
const MOST_FILES: usize = 256;

pub struct DamagedData {
    env: Env,
    volume: Volume,
    locks: Arc<Locks>,
    /// One sector of each.
    files: Mutex<BTreeMap<Ino, FileSector>>,
}

impl DamagedData {
    pub fn new(env: &Env, volume: Volume, locks: Arc<Locks>) -> Self {
        Self { env: env.clone(), volume, locks, files: Mutex::default() }
    }

    /// A node's word isn't enough: the file may have changed since, or the fault be on that node's way to the disk.
    pub async fn examine(&self, sector: FileSector) {
        let has_room = |files: &BTreeMap<_, _>| files.len() < MOST_FILES && !files.contains_key(&sector.ino);
        if !has_room(&self.files.lock()) || self.is_damaged(sector).await != Some(true) {
            return;
        }
        let mut files = self.files.lock();
        if has_room(&files) {
            files.insert(sector.ino, sector);
            let (inode, offset, block) = (sector.ino.0, sector.number * SECTOR, sector.ptr);
            error!(event = "data_damaged", inode, offset, ?block, "a file's data doesn't read right");
            self.env.mark(Mark::DataDamageFound);
        }
    }

    /// `None` if that can't be told now.
    async fn is_damaged(&self, sector: FileSector) -> Option<bool> {
        let is_in_file = async || self.locks.is_committed(sector).await;
        if !is_in_file().await? {
            return Some(false);
        }
        match self.volume.read_sectors(&[sector.ptr]).await {
            Ok(_) => Some(false),
            // It may just have been freed and reused.
            Err(Error::Mismatch(_)) => is_in_file().await,
            Err(_) => None,
        }
    }

    pub fn report(&self) -> Vec<DamageStatus> {
        let report = |&FileSector { ino, number, ptr }: &FileSector| DamageStatus {
            block: ptr,
            place: DamagedPart::Data { offset: number * SECTOR },
            inodes: vec![(ino, ino)],
            is_given_up: false,
        };
        self.files.lock().values().map(report).collect()
    }

    /// Runs for as long as this server leads.
    pub async fn recheck(self: Arc<Self>, settings: Settings) -> Result<()> {
        loop {
            self.env.sleep(8 * settings.heartbeat).await;
            let listed = Vec::from_iter(self.files.lock().values().copied());
            for sector in listed {
                if self.is_damaged(sector).await == Some(false) {
                    self.files.lock().remove(&sector.ino);
                    let inode = sector.ino.0;
                    warn!(
                        event = "data_mended",
                        inode, "damaged data reads right again, or has been deleted"
                    );
                }
            }
        }
    }
}
