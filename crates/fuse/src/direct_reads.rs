//! Another thread's direct read from some other file system, as `/proc` shows it, and the pages that it may have pinned.
//!
//! It is only a guess, so no byte may be changed and no page touched on the strength of it. All of this blocks.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rangemap::RangeSet;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use shoal_format::Ino;

use crate::{callers, late_reads, mount_table};

/// For a thread to get a processor. Its call shows only while it sleeps.
pub const PATIENCE: Duration = Duration::from_millis(500);
/// In an entry of `pagemap`.
const IS_PRESENT: u64 = 1 << 63;

#[derive(Clone, Copy)]
pub struct Mapped {
    pub device: (u32, u32),
    pub ino: Ino,
}

/// One into shared mappings of a file.
#[derive(Clone, PartialEq)]
pub struct DirectRead {
    pub thread: u32,
    /// How many its thread had ended before. The next may have the same buffer.
    number: Option<u64>,
    /// The address of its first byte.
    first: u64,
    parts: Vec<Part>,
}

/// In the order in which they decide what several reads have come to.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// The pages that it has pinned have their bytes.
    Landed,
    /// It may be waiting for the drop, and may have pinned that page or not.
    AtPage,
    Reading,
}

/// Bytes of the file, and the address of the first.
type Part = (Range<u64>, u64);

impl DirectRead {
    /// `None` unless the thread is seen to be in one. Those from the file's own mount are for `pinned`.
    pub fn of(thread: u32, into: Mapped, patience: Duration) -> Option<Self> {
        let (call, [descriptor, address, count, ..]) = callers::own_call_within(thread, patience)?;
        let is_vector = match call {
            libc::SYS_read | libc::SYS_pread64 => false,
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => true,
            _ => return None,
        };
        if !is_direct(thread, descriptor as u32, into.device)? || is_elsewhere(thread)? {
            return None;
        }
        let buffers = match is_vector {
            true => callers::words(thread, address, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?,
            false => vec![address, count],
        };
        let (buffers, maps) = (buffers.as_chunks().0, callers::read(thread, "maps").ok()?);
        let [first, _] = *buffers.iter().find(|[_, count]| *count > 0)?;
        let views = maps.lines().filter_map(|line| view(line, into));
        let parts = Vec::from_iter(views.flat_map(|view| parts(buffers, view)));
        (!parts.is_empty()).then(|| Self { thread, number: late_reads::reads_ended(thread), first, parts })
    }

    /// Pages are pinned in order. So it has none if it is still waiting for these.
    pub fn begins_within(&self, bytes: &Range<u64>) -> bool {
        self.parts.iter().any(|(part, address)| *address == self.first && bytes.contains(&part.start))
    }

    /// Whether its buffer has one of these bytes, in a page that may be being dropped. Any other write-back leaves a page mapped.
    pub fn may_be_losing(&self, bytes: &Range<u64>, is_dropping: bool) -> bool {
        self.parts.iter().any(|(part, address)| {
            let from = part.start.max(bytes.start);
            from < part.end.min(bytes.end) && (is_dropping || !self.is_mapped(address + (from - part.start)))
        })
    }

    /// For one that may have pinned a page which a drop has locked.
    pub fn progress(&self, into: Mapped) -> Progress {
        // The bytes are in before their pages are locked to be made dirty. Only root can tell that from a fault.
        let is_dirtying = |stack: String| {
            ["dirty_lock", "release_user_pages", "bio_release_pages"].iter().any(|it| stack.contains(it))
        };
        if Self::of(self.thread, into, PATIENCE).as_ref() != Some(self) {
            Progress::Landed
        } else if !callers::is_at_page(self.thread) {
            Progress::Reading
        } else if callers::read(self.thread, "stack").is_ok_and(is_dirtying) {
            Progress::Landed
        } else {
            Progress::AtPage
        }
    }

    /// Those of these bytes that its buffer has.
    pub fn share_of(&self, bytes: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let shares = self.parts.iter().map(|(part, _)| part.start.max(bytes.start)..part.end.min(bytes.end));
        shares.filter(|share| !share.is_empty())
    }

    /// Whether a page with some of these bytes has gone from its buffer, though that is still mapped. `witness` has the same memory.
    pub fn lacks_any(&self, bytes: &RangeSet<u64>, into: Mapped, witness: u32) -> bool {
        let Ok(map) = File::open(format!("/proc/{witness}/pagemap")) else { return false };
        let first_gap = |addresses: Range<u64>| {
            let first = addresses.start / page();
            let mut entries = vec![[0; 8]; (addresses.end.div_ceil(page()) - first) as usize];
            map.read_exact_at(entries.as_flattened_mut(), first * 8).ok()?;
            let index = entries.iter().position(|entry| u64::from_ne_bytes(*entry) & IS_PRESENT == 0)?;
            Some((first + index as u64) * page())
        };
        // This comes second, since `munmap` takes the view away before its pages.
        let is_in_view = |address: u64| {
            let maps = callers::read(witness, "maps").unwrap_or_default();
            maps.lines().filter_map(|line| view(line, into)).any(|(view, _)| view.contains(&address))
        };
        self.parts.iter().any(|(part, first)| {
            let address = |byte: u64| first + (byte.clamp(part.start, part.end) - part.start);
            let mut gaps = bytes.overlapping(part).map(|it| first_gap(address(it.start)..address(it.end)));
            gaps.any(|gap| gap.is_some_and(is_in_view))
        })
    }

    fn is_mapped(&self, address: u64) -> bool {
        let (map, mut entry) = (File::open(format!("/proc/{}/pagemap", self.thread)), [0; 8]);
        let found = map.and_then(|map| map.read_exact_at(&mut entry, address / page() * 8));
        found.is_ok() && u64::from_ne_bytes(entry) & IS_PRESENT != 0
    }
}

fn page() -> u64 {
    rustix::param::page_size() as u64
}

/// Whether a read through this descriptor pins its buffer, and isn't from our own `device`.
fn is_direct(thread: u32, descriptor: u32, device: (u32, u32)) -> Option<bool> {
    let path = format!("/proc/{thread}/fd/{descriptor}");
    let source = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    let is_storage = matches!(
        FileType::from_raw_mode(source.stx_mode.into()),
        FileType::RegularFile | FileType::BlockDevice
    );
    if !is_storage || (source.stx_dev_major, source.stx_dev_minor) == device {
        return Some(false);
    }
    let about = callers::read(thread, &format!("fdinfo/{descriptor}")).ok()?;
    let field = |name, radix| {
        u64::from_str_radix(about.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
    };
    let (has_flag, mount) = (field("flags:", 8)? & libc::O_DIRECT as u64 != 0, field("mnt_id:", 10)?);
    Some(has_flag || mount_table::read(thread).ok()?.iter().any(|it| it.id == mount && it.is_shoal))
}

/// Whether a thread that shows a read is seen not to be reading storage.
///
/// A call still shows while its thread is held on the way out. And one that waits for a pipe
/// or a socket shows a descriptor that may since have been closed and used again.
fn is_elsewhere(thread: u32) -> Option<bool> {
    let read = |file| callers::read(thread, file).ok();
    let field = |status: &str, name| Some(status.split_once(name)?.1.lines().next()?.trim().to_owned());
    let sleeps = |status: &str| field(status, "\nvoluntary_ctxt_switches:");
    let sleeps_in =
        |places: &[&str]| read("wchan").is_some_and(|at| places.iter().any(|it| at.starts_with(it)));
    let status = read("status")?;
    Some(match field(&status, "\nState:")?.chars().next()? {
        'R' => false,
        // It is frozen or throttled, or waits for another's read that has the same position.
        'D' => sleeps_in(&[
            "__refrig",
            "__mem_cgroup_handle",
            "mem_cgroup_handle",
            "blkcg_maybe",
            "fdget_pos",
            "__fdget_pos",
        ]),
        // Of all storage only FUSE lets a signal wake it. The place must be that of this very sleep.
        'S' => {
            !sleeps_in(&["0", "request_wait_answer", "fuse", "__fuse"])
                && sleeps(&status) == sleeps(&read("status")?)
        }
        _ => true,
    })
}

/// The addresses at which a line of `maps` lets its thread store to the file, and the offset of the first.
fn view(line: &str, Mapped { device: (major, minor), ino }: Mapped) -> Option<(Range<u64>, u64)> {
    let [addresses, how, from, on, number, ..] = Vec::from_iter(line.splitn(6, ' '))[..] else { return None };
    let is_ours = number.parse() == Ok(ino.0) && on == format!("{major:02x}:{minor:02x}");
    let (start, end) =
        addresses.split_once('-').filter(|_| is_ours && matches!(how.as_bytes(), [_, b'w', _, b's']))?;
    let [start, end, from] = [start, end, from].map(|number| u64::from_str_radix(number, 16).ok());
    Some((start?..end?, from?))
}

/// Each of the `buffers` is an address and a length.
fn parts(buffers: &[[u64; 2]], (view, offset): (Range<u64>, u64)) -> impl Iterator<Item = Part> {
    buffers.iter().filter_map(move |&[address, count]| {
        let (from, to) = (address.max(view.start), address.saturating_add(count).min(view.end));
        (from < to).then(|| (offset + (from - view.start)..offset + (to - view.start), from))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lands_in_a_shared_mapping_of_the_file_counts() {
        let into = Mapped { device: (7, 1), ino: Ino(9) };
        let line = |how, ino| format!("10000-13000 {how} 00002000 07:01 {ino}      /a file");
        assert_eq!([view(&line("rw-p", 9), into), view(&line("rw-s", 8), into)], [None, None]);
        let buffers = [[0xf000, 0x1200], [0x50000, 0x400], [0x12e00, 0x1000]];
        let parts = Vec::from_iter(parts(&buffers, view(&line("rw-s", 9), into).unwrap()));
        assert_eq!(parts, [(0x2000..0x2200, 0x10000), (0x4e00..0x5000, 0x12e00)]);
        // Its first page is somebody else's, so it may have pinned that.
        assert!(!DirectRead { thread: 1, number: None, first: 0xf000, parts }.begins_within(&(0..0x5000)));
    }
}
