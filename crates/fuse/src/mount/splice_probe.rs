//! Finds out whether this kernel has "fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO".
//!
//! Without that, `sendfile` and `splice` go through the page cache, and can give zeros that nobody wrote.
//! Versions are a poor guide, since the fix reached some older series before newer ones. So we mount one file
//! outside the tree, which claims to be empty but gives a byte to whoever asks. Only a mended kernel asks.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Config, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyOpen, Request, Session, SessionACL,
};
use tracing::debug;

use crate::pages::hidden::mount_apart;
use crate::reentry;

/// For a user who can't mount outside the tree: the series, and its first release that we know to be mended.
const MENDED: [((u32, u32), u32); 1] = [((6, 12), 124)];

pub fn can_sendfile_give_zeros() -> bool {
    !splices_past_the_cache().unwrap_or_else(|error| {
        debug!(%error, "can't try the kernel's `sendfile`, and will go by its version");
        is_known_to_be_mended(&std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default())
    })
}

fn is_known_to_be_mended(release: &str) -> bool {
    let numbers = release.split(|c: char| !c.is_ascii_digit()).map_while(|number| number.parse().ok());
    let [major, minor, patch, ..] = Vec::<u32>::from_iter(numbers)[..] else { return false };
    MENDED.iter().any(|(series, first)| *series == (major, minor) && patch >= *first)
}

fn splices_past_the_cache() -> io::Result<bool> {
    let (connection, root) = mount_apart("100000")?;
    let session = Session::from_fd(OneByte, connection, SessionACL::All, Config::default())?;
    // It ends with the mount, when we return.
    std::thread::Builder::new().name("probe".into()).spawn(move || session.run())?;
    let path = format!("/proc/self/fd/{}", root.as_raw_fd());
    let trial = || {
        let (file, (_reader, pipe)) = (File::open(path)?, io::pipe()?);
        // Otherwise an empty answer below would prove nothing.
        file.read_exact_at(&mut [0], 0)?;
        Ok(rustix::fs::sendfile(pipe, file, Some(&mut 0), 1)? == 1)
    };
    reentry::call(trial).unwrap_or_else(|| Err(io::Error::other("there is no thread for it")))
}

struct OneByte;

#[rustfmt::skip]
impl Filesystem for OneByte {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (kind, time) = (FileType::RegularFile, UNIX_EPOCH);
        reply.attr(&Duration::ZERO, &FileAttr {
            ino, kind, size: 0, blocks: 0, perm: 0o400, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0, flags: 0,
            atime: time, mtime: time, ctime: time, crtime: time,
        });
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, _: u32, _: OpenFlags, _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply.data(b"x");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_versions_that_we_know_count_as_mended() {
        let releases = ["6.12.124+deb12-amd64\n", "6.12.130", "6.12.99-1", "7.3.0-rc1", "6.12", ""];
        assert_eq!(releases.map(is_known_to_be_mended), [true, true, false, false, false, false]);
    }

    #[test]
    fn root_can_try_the_kernel() {
        assert_eq!(splices_past_the_cache().is_ok(), crate::is_root() && crate::available());
    }
}
