//! Notices an image that was rolled back, or copied without its record. Every call blocks.
//!
//! Ceph never serves an old replica, but `rbd snap rollback` turns the whole image back, and tells nobody.
//! It leaves the record alone, though. So the image starts with a count, `shoal-rbd 1 COUNT` and a newline,
//! which the leader raises a few times a second, and only then notes in the record. An image that has less
//! than its record was once further on. Nobody raises such a count, so it is refused for good.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use shoal_format::Term;

use super::image::Image;
use super::record::Record;

/// The disk starts after this, so that by default the count has an object to itself.
pub const HEADER_BYTES: u64 = 4 << 20;
const SIGNATURE: &str = "shoal-rbd 1 ";

fn encode(count: u64) -> [u8; 512] {
    let mut sector = [0; 512];
    if count > 0 {
        let line = format!("{SIGNATURE}{count}\n");
        sector[..line.len()].copy_from_slice(line.as_bytes());
    }
    sector
}

fn foreign() -> io::Error {
    io::Error::other("the image holds something that this Shoal didn't write; use a new one")
}

pub fn read(image: &Image) -> io::Result<u64> {
    let sector = image.read(0, 512)?;
    let line = String::from_utf8_lossy(&sector);
    let count = line.strip_prefix(SIGNATURE).and_then(|rest| rest.split('\n').next()?.parse().ok());
    Some(count.unwrap_or(0)).filter(|count| sector == encode(*count)).ok_or_else(foreign)
}

/// The image's count, if it is the image that the record speaks of.
pub fn verify(record: &Record) -> io::Result<u64> {
    let refuse = |why| {
        let remedy = "if that was meant, say so with `shoal store --accept-rollback --disk rbd:POOL/IMAGE`";
        Err(io::Error::other(format!("{why}; {remedy}")))
    };
    let (seen, (lead, noted)) = (record.furthest.load(SeqCst), record.read()?);
    match read(&record.image)? {
        count if count < noted.max(seen) => {
            // The record may have gone back too, and then only we know.
            if count >= noted {
                record.note_rollback()?;
            }
            refuse("the image was rolled back, and has lost writes that it had flushed")
        }
        count if lead.term > Term(0) => {
            record.furthest.fetch_max(count, SeqCst);
            Ok(count)
        }
        // File systems and partition tables all put something there.
        0 if record.image.read(0, HEADER_BYTES as usize)?.iter().all(|&byte| byte == 0) => Ok(0),
        // Unless the first leader has come since we looked.
        _ if record.read()?.0.term > Term(0) => verify(record),
        0 => Err(foreign()),
        _ => refuse("the image is a copy, or its record of who is fenced is gone"),
    }
}

pub fn raise(record: &Record, image: &Image, term: Term) -> io::Result<()> {
    verify(record)?;
    record.note_stamp(term, raise_in_image(record, image)?)
}

/// Gives the new count. It takes one write as a rule, which compares, or a rollback that came just now would
/// be covered up.
pub fn raise_in_image(record: &Record, image: &Image) -> io::Result<u64> {
    let mut count = record.furthest.load(SeqCst);
    while !image.replace(0, &encode(count), &encode(count + 1))? {
        count = verify(record)?;
    }
    record.furthest.fetch_max(count + 1, SeqCst);
    Ok(count + 1)
}
