//! A caller's open file, read for us by the `peeker`. It may be on the caller's own FUSE server, which need never answer.
//!
//! Each has a connection of its own. The peeker first sends the inode's number. For each offset and length it then sends
//! whether the file has changed since, a count, and the bytes. All of this blocks.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{callers, peeker};

/// Enough for any direct read's offset, length and buffer.
const ALIGNMENT: usize = 64 << 10;

pub struct Borrowed {
    stream: UnixStream,
    pub ino: u64,
}

impl Borrowed {
    pub fn from(thread: u32, descriptor: i32) -> io::Result<Self> {
        let mut stream = peeker::borrow(thread, descriptor)?;
        Ok(Self { ino: read_word(&mut stream)?, stream })
    }

    /// What there is of these bytes, and whether the file has changed since it was borrowed.
    pub fn read(&self, offset: u64, len: usize) -> io::Result<(Vec<u8>, bool)> {
        let mut stream = &self.stream;
        stream.write_all([offset, len as u64].map(u64::to_ne_bytes).as_flattened())?;
        let has_changed = read_word(&mut stream)? != 0;
        let mut bytes = vec![0; len.min(read_word(&mut stream)? as usize)];
        stream.read_exact(&mut bytes).map(|()| (bytes, has_changed))
    }
}

/// The peeker's end. The descriptor gives it no right that the caller lacks.
pub fn serve(mut stream: UnixStream, thread: u32, descriptor: i32) -> io::Result<()> {
    let process = callers::process_of(thread).and_then(|it| Pid::from_raw(it as i32));
    let process = pidfd_open(process.ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    let file = File::from(pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?);
    let status = |how| {
        let it = statx(
            &file,
            "",
            AtFlags::EMPTY_PATH | how,
            StatxFlags::INO | StatxFlags::MTIME | StatxFlags::CTIME,
        )?;
        io::Result::Ok((it.stx_ino, [it.stx_mtime, it.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec))))
    };
    let before = status(AtFlags::STATX_DONT_SYNC)?;
    stream.write_all(&before.0.to_ne_bytes())?;
    loop {
        let (offset, len) = (read_word(&mut stream)?, read_word(&mut stream)? as usize);
        let skip = offset as usize % ALIGNMENT;
        let whole = (skip + len).next_multiple_of(ALIGNMENT);
        let mut room = vec![0; whole + ALIGNMENT];
        let aligned = room.as_ptr().align_offset(ALIGNMENT);
        let buffer = &mut room[aligned..][..whole];
        let count = file.read_at(buffer, offset - skip as u64)?;
        let bytes = &buffer[skip..count.clamp(skip, skip + len)];
        let words =
            [u64::from(status(AtFlags::empty())? != before), bytes.len() as u64].map(u64::to_ne_bytes);
        stream.write_all(&[words.as_flattened(), bytes].concat())?;
    }
}

fn read_word(stream: &mut impl Read) -> io::Result<u64> {
    let mut word = [0; 8];
    stream.read_exact(&mut word).map(|()| u64::from_ne_bytes(word))
}
