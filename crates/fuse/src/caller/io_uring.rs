//! Finds the flags of a write that came through `io_uring`.
//!
//! FUSE drops them, and the kernel's worker shows no call. But the worker shares its program's memory, where the entry
//! that asked for the write stays until the queue has gone round. We know that entry by its file and its data.
//!
//! All of this blocks, and is only for within an `outside::call`.

use rustix::fs::CWD;

use super::peeker;
use crate::caller;
use crate::reentry::open_inode::Target;

/// The offset in a ring's descriptor at which its entries are mapped.
const ENTRIES: &str = "10000000";
/// An entry that is twice as long has a second half that passes for none.
const ENTRY_WORDS: usize = 8;
/// The operations that write from one buffer, and from several.
const WRITES: [u8; 2] = [5, 23];
const GATHERING_WRITES: [u8; 2] = [2, 61];
const MOST_BUFFERS: u64 = 1024;
/// A write comes in pieces only if it spans more pages than this.
const PAGES_IN_ONE_PIECE: u64 = 255;
const PAGE: u64 = 4096;
const WORD: usize = size_of::<u64>();
/// Of a program's buffers, and again of its rings, for one request.
const MOST_READ: u64 = 256 << 20;
/// Of a buffer or a ring. A program chooses their sizes, and can have many requests waiting.
const READ_AT_ONCE: u64 = 1 << 20;
/// Among an entry's own flags: it names its file by a place in the ring's table, which we can't read.
const REGISTERED_FILE: u8 = 1;

struct Write {
    descriptor: Option<i32>,
    gathers: bool,
    /// `u64::MAX` for the descriptor's position.
    offset: u64,
    address: u64,
    count: u64,
    flags: i32,
}

impl Write {
    fn of(entry: &[u64; ENTRY_WORDS]) -> Option<Self> {
        let ([operation, options, _, _, file @ ..], sizes) = (entry[0].to_ne_bytes(), entry[3].to_ne_bytes());
        let descriptor = (options & REGISTERED_FILE == 0).then(|| i32::from_ne_bytes(file));
        let [count, flags] = [0, 1].map(|half| u32::from_ne_bytes(sizes.as_chunks().0[half]));
        let gathers = GATHERING_WRITES.contains(&operation);
        let (offset, address) = (entry[1], entry[2]);
        let write = Self { descriptor, gathers, offset, address, count: count.into(), flags: flags as i32 };
        (gathers || WRITES.contains(&operation)).then_some(write)
    }

    /// A registered file counts, or no program that has those could share a log.
    fn may_be_to(&self, Target { ino, entrance, thread }: &Target) -> bool {
        let found = |descriptor| entrance.identify(CWD, format!("/proc/{thread}/fd/{descriptor}").as_ref());
        self.descriptor.is_none_or(|descriptor| found(descriptor).is_some_and(|(file, _)| file == *ino))
    }

    /// Each one's address and length.
    fn buffers(&self, thread: u32) -> Option<Vec<[u64; 2]>> {
        if !self.gathers {
            return Some(vec![[self.address, self.count]]);
        }
        let list = caller::words(thread, self.address, 2 * self.count.min(MOST_BUFFERS) as usize)?;
        Some(list.as_chunks().0.into())
    }

    /// Whether `data` is what it writes, or a piece of that. What is read is taken from `allowance`.
    fn has(&self, data: &[u8], thread: u32, allowance: &mut u64) -> Option<bool> {
        let buffers = self.buffers(thread)?;
        let len = buffers.iter().try_fold(0u64, |sum, [_, len]| sum.checked_add(*len))?;
        let pages: u64 = buffers.iter().map(|[_, len]| len / PAGE + 2).sum();
        if len != data.len() as u64 && pages <= PAGES_IN_ONE_PIECE {
            return Some(false);
        }
        let mut last = Vec::new();
        for [address, len] in buffers {
            for from in (0..len).step_by(READ_AT_ONCE as usize) {
                let more = (len - from).min(READ_AT_ONCE);
                *allowance = allowance.checked_sub(more)?;
                if last.len() > 2 * data.len() {
                    last.drain(..last.len() - data.len());
                }
                let known = last.len().saturating_sub(data.len());
                last.extend(peeker::read(thread, address.checked_add(from)?, more as usize).ok()?);
                if contains(&last[known..], data) {
                    return Some(true);
                }
            }
        }
        Some(false)
    }
}

fn contains(all: &[u8], part: &[u8]) -> bool {
    // SAFETY: both are valid for reading, for as long as we say.
    !unsafe { libc::memmem(all.as_ptr().cast(), all.len(), part.as_ptr().cast(), part.len()) }.is_null()
}

/// Whether a worker's write of `data` at `offset` is known to lack `RWF_NOAPPEND`. It is if we find its entry, and none
/// with that flag which could lead to this offset.
pub fn is_plain(target: &Target, offset: u64, data: &[u8]) -> bool {
    let thread = target.thread;
    let may_lead_here = |write: &Write| {
        let len = if write.gathers { u64::MAX } else { write.count };
        write.offset == u64::MAX || (write.offset..write.offset.saturating_add(len)).contains(&offset)
    };
    let (mut allowance, mut is_found) = (MOST_READ, false);
    let is_flagged = |write: &Write| write.flags & libc::RWF_NOAPPEND != 0;
    let Some(pieces) = pieces_of_rings(thread) else { return false };
    for (start, len) in pieces {
        let Some(words) = caller::words(thread, start, len as usize / WORD) else { return false };
        for write in words.as_chunks().0.iter().filter_map(Write::of) {
            if is_flagged(&write) && may_lead_here(&write) {
                return false;
            }
            is_found = is_found
                || !is_flagged(&write)
                    && write.may_be_to(target)
                    && write.has(data, thread, &mut allowance) == Some(true);
        }
    }
    is_found
}

/// Of the entries in all the rings that a thread's program has mapped, each with its address and length.
fn pieces_of_rings(thread: u32) -> Option<Vec<(u64, u64)>> {
    let (maps, mut pieces, mut allowance) = (caller::read(thread, "maps").ok()?, Vec::new(), MOST_READ);
    for line in maps.lines() {
        let [range, _, ENTRIES, _, _, "anon_inode:[io_uring]"] = Vec::from_iter(line.split_whitespace())[..]
        else {
            continue;
        };
        let [start, end] = <[_; 2]>::from(range.split_once('-')?).map(|it| u64::from_str_radix(it, 16).ok());
        let (start, end) = (start?, end?);
        allowance = allowance.checked_sub(end.checked_sub(start)?)?;
        pieces.extend((start..end).step_by(READ_AT_ONCE as usize).map(|at| (at, READ_AT_ONCE.min(end - at))));
    }
    Some(pieces)
}
