//! Another thread's direct read from some other file system, as `/proc` shows it, and the bytes that it will bring.
//!
//! All of this blocks.

use std::ops::Range;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use shoal_format::Ino;

use crate::borrowed::{Borrowed, is_storage};
use crate::{callers, mount_table};

/// The most that one call reads.
const MOST_READ: u64 = 0x7fff_f000;
/// For a thread to get a processor. Its call shows only while it sleeps.
pub const PATIENCE: Duration = Duration::from_millis(500);

/// Where a write-back begins.
#[derive(Clone, Copy)]
pub struct Place {
    pub device: (u32, u32),
    pub ino: Ino,
    pub offset: u64,
}

#[derive(PartialEq)]
pub struct DirectRead {
    thread: u32,
    call: (i64, [u64; 6]),
    /// The descriptor's position, flags and file. The position moves only once the whole call is over.
    about: String,
}

/// What it will put into one write-back.
pub struct Fill<'a> {
    read: &'a DirectRead,
    source: Borrowed,
    /// Each is a part of the write-back, and its offset in the source.
    parts: Vec<(Range<usize>, u64)>,
}

impl DirectRead {
    /// `None` unless the thread is seen to be in one. Those from our own `device` are for `pinned`.
    pub fn of(thread: u32, device: (u32, u32), patience: Duration) -> Option<Self> {
        let read = Self::any_of(thread, patience)?;
        let path = format!("/proc/{thread}/fd/{}", read.descriptor());
        let source = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        let is_apart = (source.stx_dev_major, source.stx_dev_minor) != device;
        let is_direct = || read.is_direct(read.field("mnt_id:", 10)?, read.field("flags:", 8)?);
        (is_storage(&source) && is_apart && is_direct()?).then_some(read)
    }

    fn any_of(thread: u32, patience: Duration) -> Option<Self> {
        let reads = [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
        let call @ (_, [fd, ..]) =
            callers::own_call_within(thread, patience).filter(|it| reads.contains(&it.0))?;
        let about = callers::read(thread, &format!("fdinfo/{}", fd as u32)).ok()?;
        (!is_elsewhere(thread)?).then_some(Self { thread, call, about })
    }

    fn descriptor(&self) -> i32 {
        self.call.1[0] as i32
    }

    fn field(&self, name: &str, radix: u32) -> Option<u64> {
        u64::from_str_radix(self.about.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
    }

    fn is_direct(&self, mount: u64, flags: u64) -> Option<bool> {
        let has_flag = flags & libc::O_DIRECT as u64 != 0;
        Some(has_flag || mount_table::read(self.thread).ok()?.iter().any(|it| it.id == mount && it.is_shoal))
    }

    fn goes_on(&self) -> bool {
        Self::any_of(self.thread, PATIENCE).as_ref() == Some(self)
    }

    /// Its buffers, each an address and a length, and where it begins in the source.
    fn buffers(&self) -> Option<(Vec<u64>, u64)> {
        let (call, [_, address, count, offset, ..]) = self.call;
        let buffers = match call {
            libc::SYS_read | libc::SYS_pread64 => vec![address, count],
            _ => callers::words(self.thread, address, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?,
        };
        let has_offset = !matches!(call, libc::SYS_read | libc::SYS_readv) && offset != u64::MAX;
        Some((buffers, if has_offset { offset } else { self.field("pos:", 10)? }))
    }

    fn parts(&self, place: Place, len: usize) -> Option<Vec<(Range<usize>, u64)>> {
        let (maps, (buffers, start)) = (callers::read(self.thread, "maps").ok()?, self.buffers()?);
        let views = maps.lines().filter_map(|line| view(line, place, len));
        let parts = Vec::from_iter(views.flat_map(|view| parts(buffers.as_chunks().0, start, view)));
        Some(parts).filter(|parts| !parts.is_empty())
    }

    /// `None` if it puts nothing into these `len` bytes.
    pub fn prepare(&self, place: Place, len: usize) -> Option<Fill<'_>> {
        self.parts(place, len)?;
        let source = Borrowed::from(self.thread, self.descriptor()).ok()?;
        // Again, since the mapping shows that no other program had been started by then.
        let parts = self.parts(place, len)?;
        // The peeker may have more rights than the caller, and the descriptor may stand for another file by now.
        let is_same = self.field("ino:", 10).is_none_or(|ino| ino == source.ino)
            && self.field("mnt_id:", 10)? == source.mount
            && self.is_direct(source.mount, source.flags)?;
        (is_same && self.goes_on()).then_some(Fill { read: self, source, parts })
    }
}

impl Fill<'_> {
    pub fn thread(&self) -> u32 {
        self.read.thread
    }

    /// What can't be read is left as it is, since the call will fail there too.
    pub fn apply(&self, data: &mut [u8]) {
        for (part, offset) in &self.parts {
            let Ok((bytes, has_changed)) = self.source.read(*offset, part.len()) else { return };
            // Once its call is over, the program may have changed the source.
            if !has_changed || self.read.goes_on() {
                data[part.start..][..bytes.len()].copy_from_slice(&bytes);
            }
        }
    }
}

/// Whether a thread that shows a read is seen not to be reading storage.
///
/// A call still shows while its thread is held on the way out, when the position has moved on. And one that waits for a pipe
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

/// Where a line of `maps` lets its thread store to a write-back's bytes, and which of those is first.
fn view(
    line: &str,
    Place { device: (major, minor), ino, offset }: Place,
    len: usize,
) -> Option<(Range<u64>, usize)> {
    let [addresses, how, from, on, number, ..] = Vec::from_iter(line.splitn(6, ' '))[..] else { return None };
    let is_ours = number.parse() == Ok(ino.0) && on == format!("{major:02x}:{minor:02x}");
    let (start, end) =
        addresses.split_once('-').filter(|_| is_ours && matches!(how.as_bytes(), [_, b'w', _, b's']))?;
    let [start, end, from] = [start, end, from].map(|number| u64::from_str_radix(number, 16).ok());
    let (start, end, from) = (start?, end?, from?);
    let (first, last) = (offset.max(from), (offset + len as u64).min(from + (end - start)));
    (first < last).then(|| (start + (first - from)..start + (last - from), (first - offset) as usize))
}

fn parts(buffers: &[[u64; 2]], start: u64, (view, first): (Range<u64>, usize)) -> Vec<(Range<usize>, u64)> {
    let (mut parts, mut done) = (Vec::new(), 0);
    for &[address, count] in buffers {
        let count = count.min(MOST_READ - done);
        let (from, to) = (address.max(view.start), address.saturating_add(count).min(view.end));
        if from < to {
            let place = |address| first + (address - view.start) as usize;
            parts.push((place(from)..place(to), start.saturating_add(done + (from - address))));
        }
        done += count;
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lands_in_a_shared_mapping_of_the_write_back_is_taken() {
        let place = Place { device: (7, 1), ino: Ino(9), offset: 0x1000 };
        let line = |how, ino| format!("10000-13000 {how} 00002000 07:01 {ino}      /a file");
        assert_eq!(
            [view(&line("rw-p", 9), place, 0x3000), view(&line("rw-s", 8), place, 0x3000)],
            [None, None]
        );
        let view = view(&line("rw-s", 9), place, 0x3000).unwrap();
        let buffers = [[0xf000, 0x1200], [0x50000, 0x400], [0x11e00, 0x1000]];
        assert_eq!(parts(&buffers, 0x20, view), [(0x1000..0x1200, 0x1020), (0x2e00..0x3000, 0x1620)]);
    }
}
