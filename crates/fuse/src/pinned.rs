//! Keeps a `read` into a shared mapping from being lost.
//!
//! Every read from the mount is direct: the kernel pins the buffer's pages, and copies our answer into them. If they are
//! a file's pages, and are dropped meanwhile, the answer goes into pages that the file no longer has. We can't tell which
//! pages are pinned, and a drop can't always wait. So before we answer, we store the same bytes through the caller's
//! mapping. That faults in whatever has been dropped, and leaves it dirty, as any store does.
//!
//! All of this blocks.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use rangemap::RangeSet;
use shoal_format::Ino;
use shoal_node::{Error, Result};

use crate::{callers, peeker};

/// Our own store pins its page too, for a microsecond. So it is read back, and if need be made again.
const TRIES: u32 = 8;

/// What we are about to answer.
pub struct Read {
    pub thread: u32,
    pub ino: Ino,
    pub offset: u64,
    pub parts: Vec<Bytes>,
}

/// Addresses within one page of the caller's, and where their bytes begin in the answer.
struct Piece {
    addresses: Range<u64>,
    place: usize,
}

impl Read {
    /// Does nothing unless we can see the call, and its buffer is a shared mapping of a file on this device.
    pub fn store_into_mappings(&self, device: (u32, u32)) -> Result<()> {
        let mut pieces = self.pieces().unwrap_or_default();
        self.pass_over_own_memory(&mut pieces);
        if pieces.is_empty() {
            return Ok(());
        }
        let mappings = shared_mappings(self.thread, device);
        pieces.retain(|piece| mappings.contains(&piece.addresses.start));
        if pieces.is_empty() {
            return Ok(());
        }
        let answer = self.parts.concat();
        // As when there is no space for a page that has to be faulted in again.
        if pieces.iter().all(|piece| self.store(piece, &answer)) { Ok(()) } else { Err(Error::BadBuffer) }
    }

    fn pieces(&self) -> Option<Vec<Piece>> {
        let (call, [fd, address, count, offset, ..]) = callers::own_call_of(self.thread)?;
        let vectors =
            || callers::words(self.thread, address, 2 * count.min(libc::UIO_MAXIOV as u64) as usize);
        let (buffers, offset) = match call {
            libc::SYS_read => (vec![address, count], None),
            libc::SYS_pread64 => (vec![address, count], Some(offset)),
            libc::SYS_readv => (vectors()?, None),
            libc::SYS_preadv | libc::SYS_preadv2 => (vectors()?, Some(offset).filter(|it| *it != u64::MAX)),
            _ => return None,
        };
        let about = callers::read(self.thread, &format!("fdinfo/{}", fd as u32)).ok()?;
        let field = |name| about.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
        // A file system on top of ours may be reading for itself. The position moves only once the whole call is over.
        let start = offset.or(field("pos:")).filter(|_| field("ino:") == Some(self.ino.0))?;
        let len = self.parts.iter().map(Bytes::len).sum();
        Some(cut(buffers.as_chunks().0, self.offset.checked_sub(start)?, len, page()))
    }

    /// This spares nearly every read a look at all of the caller's mappings.
    fn pass_over_own_memory(&self, pieces: &mut Vec<Piece>) {
        const IS_PRESENT: u64 = 1 << 63;
        const IS_OF_FILE: u64 = 1 << 61;
        let Ok(map) = File::open(format!("/proc/{}/pagemap", self.thread)) else { return };
        let number = |piece: &Piece| piece.addresses.start / page();
        let is_own = |run: &[Piece]| {
            let mut entries = vec![0; run.len() * size_of::<u64>()];
            let is_own =
                |entry: &[u8; 8]| u64::from_ne_bytes(*entry) & (IS_PRESENT | IS_OF_FILE) == IS_PRESENT;
            map.read_exact_at(&mut entries, number(&run[0]) * 8).is_ok()
                && entries.as_chunks().0.iter().all(is_own)
        };
        if pieces.chunk_by(|a, b| number(a) + 1 == number(b)).all(is_own) {
            pieces.clear();
        }
    }

    /// False if the page can't be had.
    fn store(&self, Piece { addresses, place }: &Piece, answer: &[u8]) -> bool {
        let bytes = &answer[*place..][..(addresses.end - addresses.start) as usize];
        for _ in 0..TRIES {
            if let Err(error) = peeker::write(self.thread, addresses.start, bytes) {
                // Any other error says that we may not make the call.
                return error != nix::errno::Errno::EFAULT;
            }
            match peeker::read(self.thread, addresses.start, bytes.len()) {
                Ok(found) if found == bytes => break,
                Ok(_) => {}
                Err(error) => return error != nix::errno::Errno::EIO,
            }
        }
        // Otherwise the program is storing there itself.
        true
    }
}

fn page() -> u64 {
    rustix::param::page_size() as u64
}

/// Where `len` bytes go, after `skip` have gone into `buffers`. Each of those is an address and a length.
fn cut(buffers: &[[u64; 2]], mut skip: u64, len: usize, page: u64) -> Vec<Piece> {
    let (mut pieces, mut place) = (Vec::new(), 0);
    for &[address, count] in buffers {
        let (skipped, end) = (skip.min(count), address.saturating_add(count));
        let mut from = address.saturating_add(skipped);
        skip -= skipped;
        while from < end && place < len {
            let step = (end - from).min(page - from % page).min((len - place) as u64);
            pieces.push(Piece { addresses: from..from + step, place });
            (from, place) = (from + step, place + step as usize);
        }
    }
    pieces
}

/// The addresses at which a thread can store to files on this device.
fn shared_mappings(thread: u32, (major, minor): (u32, u32)) -> RangeSet<u64> {
    let device = format!("{major:02x}:{minor:02x}");
    let addresses = |line: &str| {
        let [addresses, how, _, on, ..] = Vec::from_iter(line.splitn(5, ' '))[..] else { return None };
        let (start, end) = addresses
            .split_once('-')
            .filter(|_| on == device && matches!(how.as_bytes(), [_, b'w', _, b's']))?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    callers::read(thread, "maps").unwrap_or_default().lines().filter_map(addresses).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_request_of_a_call_goes_on_where_the_last_ended_and_is_cut_at_pages_and_buffers() {
        let pieces = cut(&[[10, 20], [0, 0], [190, 30], [500, 1000]], 25, 35, 100);
        let found = Vec::from_iter(pieces.into_iter().map(|piece| (piece.addresses, piece.place)));
        assert_eq!(found, [(195..200, 0), (200..220, 5), (500..510, 25)]);
    }
}
