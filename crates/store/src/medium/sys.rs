//! The system calls on files that the standard library lacks.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;

use rustix::fs::{self, Advice, FallocateFlags, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// In that very directory, whichever has its path by now. A new file is its owner's alone.
pub fn open_in(dir: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(fs::openat(dir, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

/// Like `read_at`, but fails instead of waiting for the disk.
pub fn read_cached(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    match preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)? {
        // Linux 5.9 and 5.10 can give this before the end of the file, where it would read as zeros.
        0 => Err(io::ErrorKind::WouldBlock.into()),
        count => Ok(count),
    }
}

/// Sends dirty pages on their way; a `len` of zero means all from `offset` on. It doesn't wait for
/// them, so it takes no error away from the next `fdatasync`.
pub fn start_writeback(file: &File, offset: u64, len: u64) -> io::Result<()> {
    // SAFETY: it takes no pointers.
    let result = unsafe {
        libc::sync_file_range(file.as_raw_fd(), offset as i64, len as i64, libc::SYNC_FILE_RANGE_WRITE)
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub fn punch_hole(file: &File, offset: u64, len: u64) -> io::Result<()> {
    Ok(fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?)
}

/// Where the next data or the next hole starts, if before the file's end.
pub fn seek(file: &File, next: SeekFrom) -> io::Result<Option<u64>> {
    match fs::seek(file, next) {
        Err(Errno::NXIO) => Ok(None),
        found => Ok(Some(found?)),
    }
}

/// Says that reads tell nothing of what will be read next, so that none reads ahead.
pub fn expect_random_reads(file: &File) {
    let _ = fs::fadvise(file, 0, None, Advice::Random);
}

pub fn is_on_tmpfs(file: &File) -> bool {
    fs::fstatfs(file).is_ok_and(|about| about.f_type == libc::TMPFS_MAGIC)
}

/// Drops the file's clean pages, but for those that somebody has mapped or pinned.
pub fn drop_cache(file: &File) -> io::Result<()> {
    Ok(fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// How many pages of this range are in the cache. It fails before Linux 6.5.
pub fn cached_pages(file: &File, offset: u64, len: u64) -> io::Result<u64> {
    const CACHESTAT: libc::c_long = 451;
    let (range, mut counts) = ([offset, len], [0u64; 5]);
    // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    let result =
        unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), range.as_ptr(), counts.as_mut_ptr(), 0) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(counts[0]) }
}

/// Whether the file system says that this byte has yet to be given a place on its disk.
pub fn is_unplaced(file: &File, offset: u64) -> bool {
    const FIEMAP: u32 = 0xc020_660b;
    const DELALLOC: u32 = 4;
    #[repr(C)]
    #[derive(Default)]
    struct Map {
        range: [u64; 2],
        flags: u32,
        found: u32,
        room: [u32; 2],
        extent: [u64; 5],
        extent_flags: [u32; 4],
    }
    let mut map = Map { range: [offset, 1], room: [1, 0], ..Map::default() };
    // SAFETY: `map` has the layout of a `fiemap` with room for one extent, and outlives the call.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), FIEMAP as _, &raw mut map) };
    result == 0 && map.found == 1 && map.extent_flags[0] & DELALLOC != 0
}
