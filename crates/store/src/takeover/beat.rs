//! The sector in which a holder tells its standbys how it is doing:
//!
//! ```text
//! 0  checksum (u64, XXH3, of the rest)    8  a `Beat` in `postcard`, and zeros up to 512
//! ```
//!
//! It fits the smallest sector that an array has, so it is never read torn. Fields are only ever added, at the end.

use serde::{Deserialize, Serialize};
use shoal_format::codec;
use shoal_format::limits::SECTOR;
use shoal_format::reservation::Progress;
use shoal_format::witness::WitnessId;
use xxhash_rust::xxh3::xxh3_64;

use super::Key;

const USED: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    pub key: Key,
    /// Each of one holder's is higher than the last.
    pub count: u64,
    /// It grows while clients on other machines get through.
    pub heard: u64,
    pub disk: Standing,
    /// The holder has given up its lease, for good.
    pub has_resigned: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Closed,
    /// Closed, and it stays so without the store that has this witness.
    Awaits(WitnessId),
    /// It is open and has come so far, or the holder has proof that it had.
    Reached(Progress),
}

impl Beat {
    pub fn encode(&self) -> Vec<u8> {
        let mut sector = codec::encode_onto(self, vec![0; 8]);
        assert!(sector.len() <= USED);
        sector.resize(SECTOR as usize, 0);
        let checksum = xxh3_64(&sector[8..USED]);
        sector[..8].copy_from_slice(&checksum.to_le_bytes());
        sector
    }

    pub fn decode(sector: &[u8]) -> Option<Self> {
        let (checksum, rest) = sector.get(..USED)?.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == xxh3_64(rest)).then_some(())?;
        Some(codec::decode_front(rest, "beat").ok()?.0)
    }
}
