//! What `shoal disks` is told.

use serde::{Deserialize, Serialize};

use crate::reservation::Traffic;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiskReport {
    pub index: usize,
    /// As the leader knows it.
    pub address: String,
    /// Without its labels and the journal.
    pub size_bytes: u64,
    /// By files, metadata and snapshots. `None` if the free tree couldn't be read in time.
    pub used_bytes: Option<u64>,
    /// What one small read, and one flush, have just taken the leader. `None` if it failed, or is late.
    pub read_s: Option<f64>,
    pub flush_s: Option<f64>,
    /// `None` for a disk that keeps no count, or doesn't answer.
    pub traffic: Option<Traffic>,
    /// Of those that the status lists.
    pub damaged_blocks: u64,
}
