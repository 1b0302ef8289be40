//! Gives away a copy of an image that was cut short. `rbd cp` and `rbd import` go from start to end. Every call blocks.
//!
//! A volume leaves the image's last sector unused. That has the line `shoal-tail OFFSET`, with its own place, and so has the header.

use std::io;

use shoal_format::limits::SECTOR;

use super::image::Image;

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

/// False for an image that an earlier release labelled, until it gets a tail.
pub fn is_missing(image: &Image) -> io::Result<bool> {
    let head = image.read(OFFSET, 512)?;
    let line = String::from_utf8_lossy(&head);
    let tail = line.lines().next().and_then(|line| line.strip_prefix(SIGNATURE)?.parse::<u64>().ok());
    tail.map_or(Ok(false), |tail| Ok(tail >= image.size || image.read(tail, 512)? != head))
}
