//! The files whose data a node or the scrub has failed to read, for the status and the alerts. Nothing is decided by it.
//!
//! A file stays on the list until all of its data reads right. The scrub journals the list,
//! and nodes also tell each new leader what they have met.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_disk::{Error, Result, Volume};
use shoal_env::{Env, Mark};
use shoal_format::limits::SECTOR;
use shoal_format::status::{DamageStatus, DamagedPart, FileSector};
use shoal_format::{Ino, Settings, path_text};
use tracing::{error, warn};

use crate::locks::Locks;

/// Files beyond this many are left out. Whoever reads one again reports it again.
const MOST_FILES: usize = 256;
/// Renames may make the way up seem endless.
const MOST_NAMES: usize = 256;
/// How much is read between two pauses, of files that may be sound again.
const SECTORS_PER_ROUND: u64 = (128 << 20) / SECTOR;

pub struct DamagedData {
    env: Env,
    volume: Volume,
    locks: Arc<Locks>,
    /// One sector of each, and its path as last seen.
    files: Mutex<BTreeMap<Ino, (FileSector, Option<String>)>>,
}

impl DamagedData {
    pub fn new(env: &Env, volume: Volume, locks: Arc<Locks>, known: Vec<FileSector>) -> Self {
        let files = Mutex::new(known.into_iter().map(|sector| (sector.ino, (sector, None))).collect());
        Self { env: env.clone(), volume, locks, files }
    }

    /// A node's word isn't enough: the file may have changed since, or the fault be on that node's way to the disk.
    pub async fn examine(&self, sector: FileSector) {
        let has_room = |files: &BTreeMap<_, _>| files.len() < MOST_FILES && !files.contains_key(&sector.ino);
        if !has_room(&self.files.lock()) || self.is_damaged(sector).await != Some(true) {
            return;
        }
        let path = self.path_of(sector.ino).await;
        let mut files = self.files.lock();
        if has_room(&files) {
            files.insert(sector.ino, (sector, path.clone()));
            let (inode, offset, block) = (sector.ino.0, sector.number * SECTOR, sector.ptr);
            error!(event = "data_damaged", path, inode, offset, ?block, "a file's data doesn't read right");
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

    /// From the volume's root. `None` if it has no name, or the way up can't be read.
    async fn path_of(&self, mut ino: Ino) -> Option<String> {
        let mut names = Vec::new();
        while ino != Ino::ROOT {
            let inode = self
                .locks
                .committed_inode(ino)
                .await
                .filter(|it| it.nlink > 0 && names.len() < MOST_NAMES)?;
            names.insert(0, inode.name.to_vec());
            ino = inode.parent;
        }
        Some(path_text(&names.join(&b'/')))
    }

    pub fn sectors(&self) -> Vec<FileSector> {
        self.files.lock().values().map(|(sector, _)| *sector).collect()
    }

    pub fn paths(&self) -> Vec<String> {
        self.files.lock().values().filter_map(|(_, path)| path.clone()).collect()
    }

    pub fn report(&self) -> Vec<DamageStatus> {
        let report = |&FileSector { ino, number, ptr }: &FileSector| DamageStatus {
            block: ptr,
            place: DamagedPart::Data { offset: number * SECTOR },
            inodes: vec![(ino, ino)],
            is_given_up: false,
        };
        self.sectors().iter().map(report).collect()
    }

    /// Reads on through a file whose listed sector is no longer bad, since others may be. True once all of it has read right.
    async fn is_rest_sound(&self, ino: Ino, next_span: &mut u64, budget: &mut u64) -> bool {
        while *budget > 0 {
            let Some((sectors, next)) = self.locks.committed_sectors(ino, *next_span).await else { break };
            *budget = budget.saturating_sub(sectors.len() as u64 + 1);
            if self.volume.read_sectors(&Vec::from_iter(sectors.iter().map(|it| it.ptr))).await.is_err() {
                for sector in sectors {
                    match self.is_damaged(sector).await {
                        Some(false) => continue,
                        Some(true) => _ = self.files.lock().entry(ino).and_modify(|file| file.0 = sector),
                        None => {}
                    }
                    return false;
                }
            }
            let Some(next) = next else { return true };
            *next_span = next;
        }
        false
    }

    /// Runs for as long as this server leads.
    pub async fn recheck(self: Arc<Self>, settings: Settings) -> Result<()> {
        let mut next_spans = BTreeMap::new();
        loop {
            let mut budget = SECTORS_PER_ROUND;
            for sector @ FileSector { ino, .. } in self.sectors() {
                let mut next_span = next_spans.remove(&ino).unwrap_or(0);
                if self.is_damaged(sector).await == Some(false) {
                    if self.is_rest_sound(ino, &mut next_span, &mut budget).await {
                        self.files.lock().remove(&ino);
                        let inode = ino.0;
                        warn!(
                            event = "data_mended",
                            inode, "damaged data reads right again, or has been deleted"
                        );
                        continue;
                    }
                    next_spans.insert(ino, next_span);
                }
                let path = self.path_of(ino).await;
                self.files.lock().entry(ino).and_modify(|file| file.1 = path);
            }
            self.env.sleep(8 * settings.heartbeat).await;
        }
    }
}
