//! Makes the kernel's cache of a file tell the truth, before a store believes anything that it reads.
//!
//! After a failed `fdatasync` Linux calls the unwritten pages clean, and keeps them. They read as if they were
//! saved, and no later sync writes them. The store that met the failure has stopped, but the cache outlives it.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use super::sys;

/// A multiple of every size of page.
const PAGE: u64 = 64 << 10;
/// No file system places less.
const LEAST_BLOCK: u64 = 512;

/// Afterwards all that can be read from `file` is durable. Nobody else may be writing it.
pub fn settle(mut file: &File) -> io::Result<()> {
    // A store that was killed leaves writes in the cache, which clients may have read.
    file.sync_data()?;
    if sys::is_on_tmpfs(file) && file.metadata()?.is_file() {
        return Ok(());
    }
    sys::drop_cache(file)?;
    let len = file.seek(SeekFrom::End(0))?;
    write_back_cached(file, 0, len)?;
    file.sync_data()
}

/// Like `read_at`. If a write to a hole has failed, ext4 can go on saying that the block waits for a place on the disk, and
/// fail each read of it until it is mounted again. The disk still has the hole, so that is what is read.
pub fn read(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    match file.read_at(buffer, offset) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) && sys::is_unplaced(file, offset) => {
            let len = buffer.len().min((LEAST_BLOCK - offset % LEAST_BLOCK) as usize);
            buffer[..len].fill(0);
            Ok(len)
        }
        read => read,
    }
}

/// The kernel keeps a page that another program has mapped, as a backup may. Such a page is written again.
fn write_back_cached(file: &File, offset: u64, len: u64) -> io::Result<()> {
    if len == 0 || sys::cached_pages(file, offset, len).unwrap_or(0) == 0 {
        return Ok(());
    }
    if len > PAGE {
        let half = (len / 2).next_multiple_of(PAGE);
        write_back_cached(file, offset, half)?;
        return write_back_cached(file, offset + half, len - half);
    }
    // A sector at a time, so that one that can't be read stays as it is.
    let mut sector = [0; 4096];
    for at in (offset..offset + len).step_by(sector.len()) {
        if sys::cached_pages(file, at, sector.len() as u64).unwrap_or(0) > 0
            && let Ok(count) = file.read_at(&mut sector, at)
        {
            file.write_all_at(&sector[..count], at)?;
        }
    }
    Ok(())
}
