//! How the files of a store's directory vouch for one another, so that an old copy of one is refused.
//!
//! Each file has a count that only grows: a chunk's is of flushes, and the state's of saves. Each also carries a
//! *roll* of all the files' counts, which is written along with its own and costs no further sync:
//!
//! ```text
//! 0  checksum (u64, XXH3, of the rest)    8  length (u32)    12  the state's count, and each chunk's, in `postcard`
//! ```
//!
//! Invariant: a roll lists only what was durable before it was written. So no crash leaves a file behind any roll.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use shoal_format::codec;
use xxhash_rust::xxh3::xxh3_64;

const HEADER: usize = 12;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roll {
    pub saves: u64,
    /// By chunk, up to the last that has been flushed.
    flushes: Vec<u64>,
}

impl Roll {
    pub fn most_bytes(chunks: usize) -> usize {
        HEADER + 10 * (chunks + 2)
    }

    /// That of the whole disk.
    pub fn flushes(&self) -> u64 {
        self.flushes.iter().copied().max().unwrap_or(0)
    }

    pub fn set_flushes(&mut self, chunk: usize, count: u64) {
        self.flushes.resize(self.flushes.len().max(chunk + 1), 0);
        self.flushes[chunk] = count;
    }

    /// Fails if one of the files that we have counted is behind what `witness` says of it.
    pub fn answer_to(&self, witness: &str, roll: &Self) -> io::Result<()> {
        let is_behind = |(chunk, count): (usize, &u64)| self.flushes.get(chunk).unwrap_or(&0) < count;
        let old = match roll.flushes.iter().enumerate().position(is_behind) {
            Some(chunk) => chunk_name(chunk),
            None if self.saves < roll.saves => "state".into(),
            None => return Ok(()),
        };
        let why = format!(
            "its file `{old}` is missing or is an old copy: `{witness}` has seen a later one; put the latest \
             back, or restore the whole directory from one moment"
        );
        Err(io::Error::new(ErrorKind::InvalidData, why))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode_onto(self, vec![0; HEADER]);
        let len = (bytes.len() - HEADER) as u32;
        bytes[8..HEADER].copy_from_slice(&len.to_le_bytes());
        let sum = xxh3_64(&bytes[8..]);
        bytes[..8].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    /// The roll at the front of `bytes`. One that is torn or damaged vouches for nothing.
    pub fn decode(bytes: &[u8]) -> Self {
        let whole = || {
            let (sum, rest) = bytes.split_first_chunk()?;
            let rest = rest.get(..4 + u32::from_le_bytes(*rest.first_chunk()?) as usize)?;
            (u64::from_le_bytes(*sum) == xxh3_64(rest)).then_some(())?;
            codec::decode(&rest[4..], "roll").ok()
        };
        whole().unwrap_or_default()
    }
}

pub fn chunk_name(index: usize) -> String {
    format!("chunk-{index:04}")
}
