//! Notices an image that was rolled back, or copied without its record. Every call blocks.
//!
//! Ceph never serves an old replica, but `rbd snap rollback` turns the whole image back, and tells nobody.
//! It leaves the record alone, though. So the image starts with a count, `shoal-rbd 1 COUNT` and a newline,
//! which the leader raises before it acknowledges anything, and only then notes in the record. An image that has less
//! than its record was once further on. Nobody raises such a count, so it is refused until it is claimed.
//!
//! After a restore, the snapshots that it left behind have higher counts. So each claim draws a
//! *branch*, which follows the count on that line and is in the record too. An image of another branch is refused.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use shoal_format::Term;
use shoal_format::witness::{advice_for, old_disk};

use super::claim::Verdict;
use super::image::Image;
use super::record::Record;
use super::{home, marks, tail};

/// The disk starts after this, so that by default the count has an object to itself.
pub const HEADER_BYTES: u64 = 4 << 20;
const SIGNATURE: &str = "shoal-rbd 1 ";

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Stamp {
    pub count: u64,
    /// Zero until the first claim.
    pub branch: u64,
}

fn encode(Stamp { count, branch }: Stamp) -> [u8; 512] {
    let line = match (count, branch) {
        (0, 0) => String::new(),
        (_, 0) => format!("{SIGNATURE}{count}\n"),
        _ => format!("{SIGNATURE}{count} {branch}\n"),
    };
    let mut sector = [0; 512];
    sector[..line.len()].copy_from_slice(line.as_bytes());
    sector
}

fn foreign() -> io::Error {
    io::Error::other("the image holds something that this Shoal didn't write; use a new one")
}

pub fn read(image: &Image) -> io::Result<Stamp> {
    decode(&image.read(0, 512)?).ok_or_else(foreign)
}

pub fn decode(sector: &[u8]) -> Option<Stamp> {
    let line = String::from_utf8_lossy(sector);
    let mut words = line.strip_prefix(SIGNATURE).unwrap_or_default().split([' ', '\n']);
    let [count, branch] = [(); 2].map(|()| words.next().and_then(|word| word.parse().ok()).unwrap_or(0));
    Some(Stamp { count, branch }).filter(|stamp| sector == encode(*stamp))
}

/// Moves the image to this branch, as it is. Nobody else may be able to write it.
pub fn branch_off(image: &Image, branch: u64) -> io::Result<Stamp> {
    loop {
        let old = read(image)?;
        let new = Stamp { branch, ..old };
        if image.replace(0, &encode(old), &encode(new))? {
            return Ok(new);
        }
    }
}

pub fn rolled_back() -> String {
    old_disk("the image was rolled back, and lacks writes that were acknowledged")
}

pub fn unclaimed(reason: &str) -> String {
    format!(
        "the volume is closed: {reason}. If this is the latest image: shoal claim latest. \
         For a backup: shoal claim restore, or shoal claim copy NAME"
    )
}

/// The image's count, if it is the image that the record speaks of.
pub fn judge(record: &Record) -> Verdict<u64> {
    let (seen, (lead, noted)) = (record.furthest.load(SeqCst), record.read()?);
    let found = read(&record.image)?;
    Ok(match found.count {
        _ if noted.is_closed() => {
            Err(old_disk("a claim has closed the image (one that was interrupted must be given again)"))
        }
        _ if found.branch != noted.stamp.branch && lead.term > Term(0) => Err(rolled_back()),
        count if count < noted.stamp.count.max(seen) => {
            // The record may have gone back too, and then only we know.
            if count >= noted.stamp.count {
                record.note_rollback()?;
            }
            Err(rolled_back())
        }
        count if lead.term > Term(0) => {
            record.furthest.fetch_max(count, SeqCst);
            Ok(count)
        }
        // File systems and partition tables all put something there.
        0 if record.image.read(0, HEADER_BYTES as usize)?.iter().all(|&byte| byte == 0) => Ok(0),
        // Unless the first leader has come since we looked.
        _ if record.read()?.0.term > Term(0) => return judge(record),
        0 => return Err(foreign()),
        _ => Err(unclaimed("the image is a copy, or its record of who is fenced is gone")),
    })
}

pub fn verify(record: &Record) -> io::Result<u64> {
    record.entry.refuse_own_key()?;
    match judge(record)? {
        Ok(count) => Ok(count),
        Err(why) => Err(io::Error::other(advice_for(marks::read(&record.image)?.copy.as_ref(), why))),
    }
}

pub fn raise(record: &Record, image: &Image, term: Term) -> io::Result<()> {
    verify(record)?;
    raise_and_note(record, image, term)?;
    let _alone = record.repeating.lock();
    if !record.is_home_noted.load(SeqCst) {
        home::note(image)?;
        record.is_home_noted.store(true, SeqCst);
    }
    let (count, branch) = (record.furthest.load(SeqCst), record.branch.load(SeqCst));
    tail::repeat_stamp(image, &encode(Stamp { count, branch }))
}

pub fn raise_and_note(record: &Record, image: &Image, term: Term) -> io::Result<()> {
    // Or a lower count could be noted after a higher.
    let _alone = record.noting.lock();
    record.note_stamp(term, raise_in_image(record, image)?)
}

/// Gives the new count. It takes one write as a rule, which compares, or a rollback that came just now would
/// be covered up.
pub fn raise_in_image(record: &Record, image: &Image) -> io::Result<u64> {
    let (mut count, branch) = (record.furthest.load(SeqCst), record.branch.load(SeqCst));
    while !image.replace(0, &encode(Stamp { count, branch }), &encode(Stamp { count: count + 1, branch }))? {
        count = verify(record)?;
    }
    record.furthest.fetch_max(count + 1, SeqCst);
    Ok(count + 1)
}
