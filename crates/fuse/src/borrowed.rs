//! A caller's open file, read for us by the `peeker`. It may be on the caller's own FUSE server, which need never answer.
//!
//! Each has a connection of its own. The peeker first sends the numbers of the inode and its mount, and the file's flags.
//! For each offset and length it then sends whether the file has changed since, a count, and the bytes. All of this blocks.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use rustix::fs::{AtFlags, FileType, Statx, StatxFlags, fcntl_getfl, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{callers, peeker};

/// Enough for any direct read's offset, length and buffer.
const ALIGNMENT: usize = 64 << 10;

pub struct Borrowed {
    stream: UnixStream,
    pub ino: u64,
    pub mount: u64,
    pub flags: u64,
}

/// Reading any other kind a second time could take its bytes away.
pub fn is_storage(file: &Statx) -> bool {
    matches!(FileType::from_raw_mode(file.stx_mode.into()), FileType::RegularFile | FileType::BlockDevice)
}

impl Borrowed {
    pub fn from(thread: u32, descriptor: i32) -> io::Result<Self> {
        let mut stream = peeker::borrow(thread, descriptor)?;
        let mut word = || read_word(&mut stream);
        Ok(Self { ino: word()?, mount: word()?, flags: word()?, stream })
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

/// The peeker's end. Some files, such as those of `/proc`, go by the rights of their reader: the node must ask for none of those.
pub fn serve(mut stream: UnixStream, thread: u32, descriptor: i32) -> io::Result<()> {
    let process = callers::process_of(thread).and_then(|it| Pid::from_raw(it as i32));
    let process = pidfd_open(process.ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    let file = File::from(pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?);
    let wanted =
        StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID | StatxFlags::MTIME | StatxFlags::CTIME;
    let status = |how| statx(&file, "", AtFlags::EMPTY_PATH | how, wanted);
    let times = |it: Statx| [it.stx_mtime, it.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec));
    let before =
        Some(status(AtFlags::STATX_DONT_SYNC)?).filter(is_storage).ok_or(io::ErrorKind::InvalidInput)?;
    let about = [before.stx_ino, before.stx_mnt_id, fcntl_getfl(&file)?.bits().into()];
    stream.write_all(about.map(u64::to_ne_bytes).as_flattened())?;
    loop {
        let (offset, len) = (read_word(&mut stream)?, read_word(&mut stream)? as usize);
        let skip = offset as usize % ALIGNMENT;
        let whole = (skip + len).next_multiple_of(ALIGNMENT);
        let mut room = vec![0; whole + ALIGNMENT];
        let aligned = room.as_ptr().align_offset(ALIGNMENT);
        let buffer = &mut room[aligned..][..whole];
        let count = file.read_at(buffer, offset - skip as u64)?;
        let bytes = &buffer[skip..count.clamp(skip, skip + len)];
        let words = [u64::from(times(status(AtFlags::empty())?) != times(before)), bytes.len() as u64]
            .map(u64::to_ne_bytes);
        stream.write_all(&[words.as_flattened(), bytes].concat())?;
    }
}

fn read_word(stream: &mut impl Read) -> io::Result<u64> {
    let mut word = [0; 8];
    stream.read_exact(&mut word).map(|()| u64::from_ne_bytes(word))
}
