//! What a directory of files and a block device do alike.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use shoal_format::limits::SECTOR;

/// Of the layout. Version 1 had no roster.
pub const VERSION: u32 = 2;
/// That of a block device whose last sector has made way for its tail.
pub const VERSION_WITH_MOVED_END: u32 = 3;
/// A write this long is sent on to the disk at once, so that the next flush finds little left to do.
pub const EAGER_BYTES: usize = 256 << 10;

/// The count of flushes and its complement, twice. A disk that lost its count would be refused as old.
pub const COUNT_BYTES: usize = 32;

/// The line that gives a disk's size.
pub fn encode_line(version: u32, size: u64) -> Vec<u8> {
    format!("shoal-store {version} {size}\n").into()
}

/// The version and the size in the line at the front of `bytes`.
pub fn decode_line(bytes: &[u8]) -> Option<(u32, u64)> {
    decode_line_up_to(VERSION, bytes)
}

pub fn decode_line_up_to(newest: u32, bytes: &[u8]) -> Option<(u32, u64)> {
    let text = String::from_utf8_lossy(bytes);
    let (version, size) = text.strip_prefix("shoal-store ")?.lines().next()?.split_once(' ')?;
    Some((version.parse().ok().filter(|it| (1..=newest).contains(it))?, size.trim_end().parse().ok()?))
}

pub fn encode_count(count: u64) -> Vec<u8> {
    [count, !count, count, !count].map(u64::to_le_bytes).concat()
}

/// Of the count at the front of `stamp`. Zero if both its copies are damaged.
pub fn decode_count(stamp: &[u8]) -> u64 {
    let stamp = stamp.get(..COUNT_BYTES).unwrap_or_default();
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

/// Pads `bytes` to whole sectors, and writes them at each place. Part of a sector can't be written without
/// reading it, which may fail.
pub fn write_twins(file: &impl FileExt, mut bytes: Vec<u8>, offsets: [u64; 2]) -> io::Result<()> {
    bytes.resize(bytes.len().next_multiple_of(SECTOR as usize), 0);
    offsets.into_iter().try_for_each(|offset| file.write_all_at(&bytes, offset))
}

/// A copy that the disk can't read is given as no bytes, unless that goes for both.
pub fn read_twins(offsets: [u64; 2], read: impl Fn(u64) -> io::Result<Vec<u8>>) -> io::Result<[Vec<u8>; 2]> {
    let is_bad_sector = |error: &io::Error| error.raw_os_error() == Some(libc::EIO);
    match offsets.map(read) {
        [Err(error), Ok(other)] if is_bad_sector(&error) => Ok([Vec::new(), other]),
        [Ok(other), Err(error)] if is_bad_sector(&error) => Ok([other, Vec::new()]),
        [first, second] => Ok([first?, second?]),
    }
}

pub fn about(path: &Path, what: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{what} {}: {error}", path.display()))
}
