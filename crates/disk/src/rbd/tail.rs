//! Gives away a copy of an image that was cut short. `rbd cp` and `rbd import` go from start to end. Every call blocks.
//!
//! A volume leaves the image's last sector unused. That has the line `shoal-tail OFFSET`, with its own place, and so has the header.
//!
//! `rbd snap rollback` goes from start to end too, but over an image that has that line already. So a leader repeats its
//! `stamp` after the line: first at the end, and then in the header. An end whose stamp isn't between the header's two is
//! from another moment.

use std::io;

use shoal_format::limits::SECTOR;

use super::image::Image;
use super::{marks, stamp};

const OFFSET: u64 = 8192;
const SIGNATURE: &str = "shoal-tail ";

/// For an image that is in use up to `end`. An earlier release used all of it, and it then grows by a sector.
pub fn add(image: &Image, end: u64) -> io::Result<()> {
    if image.read(OFFSET, 512)?.starts_with(SIGNATURE.as_bytes()) {
        return Ok(());
    }
    write(image, image.grow_to(end.next_multiple_of(SECTOR) + SECTOR)?)
}

/// For an image of this size, whose last sector is unused.
pub fn write(image: &Image, size: u64) -> io::Result<()> {
    let tail = (size / SECTOR - 1) * SECTOR;
    let (line, mut sector) = (format!("{SIGNATURE}{tail}\n"), [0; 512]);
    sector[..line.len()].copy_from_slice(line.as_bytes());
    for offset in [tail, OFFSET] {
        let old = image.read(offset, 512)?.try_into().expect("it is that long");
        image.replace(offset, &old, &sector)?;
    }
    Ok(())
}

/// Where the header says that the tail is, and its line. An image that an earlier release labelled has none at first.
fn announced(image: &Image) -> io::Result<Option<(u64, Vec<u8>)>> {
    let head = image.read(OFFSET, 512)?;
    let line = String::from_utf8_lossy(&head);
    let tail = line.lines().next().and_then(|line| line.strip_prefix(SIGNATURE)?.parse().ok());
    Ok(tail.map(|tail| (tail, head)))
}

pub fn is_announced(image: &Image) -> io::Result<bool> {
    Ok(announced(image)?.is_some())
}

pub fn is_missing(image: &Image) -> io::Result<bool> {
    announced(image)?
        .map_or(Ok(false), |(tail, head)| Ok(tail >= image.size || image.read(tail, 512)? != head))
}

fn stamp_offset(image: &Image) -> io::Result<Option<u64>> {
    Ok(announced(image)?
        .map(|(tail, _)| tail)
        .filter(|tail| tail.saturating_add(SECTOR) <= image.size)
        .map(|tail| tail + 512))
}

/// For a stamp that the header has had. Calls must not overlap.
pub fn repeat_stamp(image: &Image, stamp: &[u8; 512]) -> io::Result<()> {
    let Some(at_end) = stamp_offset(image)? else { return Ok(()) };
    for offset in [at_end, OFFSET + 512] {
        let old = image.read(offset, 512)?.try_into().expect("it is that long");
        if !image.replace(offset, &old, stamp)? {
            break;
        }
    }
    Ok(())
}

pub fn is_of_another_moment(image: &Image) -> io::Result<bool> {
    let Some(at_end) = stamp_offset(image)? else { return Ok(false) };
    let read = |offset| image.read(offset, 512).map(|sector| stamp::decode(&sector));
    // In this order, since a leader may be raising all three.
    let (Some(least), Some(end)) = (read(OFFSET + 512)?, read(at_end)?) else { return Ok(false) };
    let now = stamp::read(image)?;
    // The end moves to a new branch first, so it may differ from a `least` that is still on a former one.
    let is_behind =
        if end.branch == least.branch { end.count < least.count } else { least.branch == now.branch };
    Ok(is_behind || !marks::read(image)?.has_reached(now, end))
}
