//! Tells whether a directory may bear a mount that we can't see. Replacing the directory would unmount that.
//!
//! Another machine's can't be known of, so only a local file system will do. In another mount namespace of this
//! machine, the mount's node has a *claim* on the directory: a lock on the byte that has the number of its connection.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::fcntl::{FcntlArg, fcntl};
use parking_lot::Mutex;

/// ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, tmpfs, ramfs and overlayfs.
const LOCAL: [u32; 9] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0xca45_1a4e,
    0x0102_1994,
    0x8584_58f6,
    0x794c_7630,
];

pub fn is_local(dir: &Path) -> bool {
    rustix::fs::statfs(dir).is_ok_and(|found| LOCAL.contains(&(found.f_type as u32)))
}

static CLAIMED: Mutex<Option<File>> = Mutex::new(None);

/// It lasts as long as this process, or until [`give_up`].
pub fn claim(dir: File, connection: u32) -> io::Result<()> {
    fcntl(&dir, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, connection, 1)))?;
    *CLAIMED.lock() = Some(dir);
    Ok(())
}

pub fn give_up() {
    *CLAIMED.lock() = None;
}

/// The claim of the `dead` connection doesn't count: its node may be paused, or slow to end.
pub fn is_claimed(dir: &File, dead: Option<u32>) -> io::Result<bool> {
    // A length of 0 reaches to the end. No connection has the number 0.
    match dead {
        Some(dead) => Ok(is_locked(dir, 0, dead)? || is_locked(dir, dead + 1, 0)?),
        None => is_locked(dir, 0, 0),
    }
}

/// Keeps other nodes from putting a mount on `at`, until it is dropped. Two at once would each take the other's for the dead one.
/// Anybody who can read the parent can pose as such a node, so it doesn't wait for ever.
pub fn take_turn(at: &Path) -> Option<File> {
    const LONGEST: Duration = Duration::from_secs(10);
    // Only shared locks can be had on a directory, so each takes one and looks for another's.
    let byte = crate::coherence::dentries::local_barrier::hash(at.file_name()?.as_encoded_bytes()) as u32;
    let began = Instant::now();
    loop {
        let above = File::open(at.parent()?).ok()?;
        fcntl(&above, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, byte, 1))).ok()?;
        if !is_locked(&above, byte, 1).ok()? || began.elapsed() > LONGEST {
            return Some(above);
        }
        drop(above);
        // Uneven, so that two don't keep meeting.
        std::thread::sleep(Duration::from_micros(u64::from(began.elapsed().subsec_nanos()) % 20_000));
    }
}

fn is_locked(dir: &File, start: u32, len: u32) -> io::Result<bool> {
    let mut wanted = lock(libc::F_WRLCK, start, len);
    fcntl(dir, FcntlArg::F_OFD_GETLK(&mut wanted))?;
    Ok(i32::from(wanted.l_type) != libc::F_UNLCK)
}

fn lock(kind: i32, start: u32, len: u32) -> libc::flock {
    let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
    libc::flock { l_type, l_whence, l_start: start.into(), l_len: len.into(), l_pid: 0 }
}
