//! What a directory of files and a block device do alike.

use std::io;
use std::path::Path;

/// The start of the line that gives a disk's size. The number is the layout's version.
pub const SIGNATURE: &str = "shoal-store 1 ";
/// A write this long is sent on to the disk at once, so that the next flush finds little left to do.
pub const EAGER_BYTES: usize = 256 << 10;

/// The count of flushes and its complement, twice. A disk that lost its count would be refused as old.
pub const COUNT_BYTES: usize = 32;

pub fn encode_count(count: u64) -> Vec<u8> {
    [count, !count, count, !count].map(u64::to_le_bytes).concat()
}

/// Zero if both copies are damaged.
pub fn decode_count(stamp: &[u8]) -> u64 {
    let words = Vec::from_iter(stamp.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)));
    words
        .as_chunks()
        .0
        .iter()
        .filter(|[count, check]| *count == !check)
        .map(|[count, _]| *count)
        .max()
        .unwrap_or(0)
}

pub fn about(path: &Path, what: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{what} {}: {error}", path.display()))
}
