//! Reads pages out of the kernel's own cache, and so finds what a direct read has put there, or that they have gone (`fillers`).
//!
//! That takes a handle that doesn't pass the cache by. Reading a page that is there takes no lock, so it works during a write-back or a drop.
//! A recall may be waiting for that write-back, so the handle's requests are answered without the file's lock. It is given no page.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::mpsc;
use std::time::Duration;

use fuser::{FileHandle, FopenFlags};
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use shoal_format::Ino;

use crate::reach::Target;
use crate::{callers, outside};

/// No other file's handle has this number.
pub const HANDLE: FileHandle = FileHandle(0);
/// Opening and closing it must neither drop a page nor write one back.
pub const HOW: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE.union(FopenFlags::FOPEN_NOFLUSH);
/// The way to the file may need a directory's lock, whose holder may be waiting for us.
const PATIENCE: Duration = Duration::from_secs(1);

static READERS: Mutex<BTreeMap<u32, Ino>> = Mutex::new(BTreeMap::new());

/// Whether a request from `thread` is for such a handle of this file.
pub fn is_reading(thread: u32, ino: Ino) -> bool {
    READERS.lock().get(&thread) == Some(&ino)
}

/// `None` if one has gone, or we can't open the file. It blocks.
pub fn read(target: &Target, bytes: Range<u64>) -> Option<Vec<u8>> {
    with_handle(target, move |file| {
        let mut found = vec![0; (bytes.end - bytes.start) as usize];
        file.read_exact_at(&mut found, bytes.start).ok().map(|()| found)
    })?
}

/// Whether the page of one of these bytes has gone. `None` if we can't open the file. It blocks.
pub fn lacks_any(target: &Target, bytes: RangeSet<u64>) -> Option<bool> {
    let page = rustix::param::page_size() as u64;
    with_handle(target, move |file| {
        let mut pages = bytes.iter().flat_map(|bytes| bytes.start / page..bytes.end.div_ceil(page));
        pages.any(|number| file.read_at(&mut [0], number * page).is_err())
    })
}

/// Has the kernel write the dirty pages back, and keep them. Unlike `fsync`, that doesn't take the inode's lock. It blocks.
///
/// False if a write-back has failed, which the kernel now takes to be reported. If we can neither open the file
/// nor borrow a program's descriptor, it does nothing.
/// The target's thread may have ended, so the `caller`'s descriptor is preferred, if it has one.
pub fn write_back(target: &Target, caller: Option<u32>, mappers: Vec<u32>) -> bool {
    let ((begin, begun), (end, ended)) = (mpsc::sync_channel(0), mpsc::channel());
    let lenders =
        Vec::from_iter(caller.into_iter().chain(mappers).map(|thread| Target { thread, ..target.clone() }));
    start(target, caller, move |file| {
        let borrowed = file.is_none().then(|| lenders.iter().find_map(borrow)).flatten();
        let Some(file) = file.or(borrowed.as_ref()).filter(|_| begin.send(()).is_ok()) else { return };
        let how = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: it takes only numbers.
        let _ = end.send(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, how) } == 0);
    });
    // Root's way takes no lock.
    let patience = if outside::can_look() { Duration::MAX } else { PATIENCE };
    begun.recv_timeout(patience).is_err() || ended.recv() != Ok(false)
}

fn with_handle<T: Send + 'static>(
    target: &Target,
    with: impl FnOnce(&File) -> T + Send + 'static,
) -> Option<T> {
    let (tell, told) = mpsc::channel();
    start(target, None, move |file| _ = tell.send(file.map(with)));
    told.recv_timeout(PATIENCE).ok()?
}

fn start(target: &Target, caller: Option<u32>, with: impl FnOnce(Option<&File>) + Send + 'static) {
    let target = target.clone();
    outside::start(move || {
        let thread = nix::unistd::gettid().as_raw() as u32;
        READERS.lock().insert(thread, target.ino);
        let by_caller = caller.map(|thread| Target { thread, ..target.clone() });
        let file = open(&by_caller.filter(|it| about_descriptor(it).is_some()).unwrap_or(target));
        // Before Linux 5.16, closing it waits for the write-back.
        with(file.as_ref());
        drop(file);
        READERS.lock().remove(&thread);
    });
}

fn open(target: &Target) -> Option<File> {
    let way = target.by_any_way(None).filter(|_| !has_write_lease(target))?;
    let path = format!("/proc/thread-self/fd/{}", way.as_raw_fd());
    // It mustn't wait for a lease that we have missed.
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    Some(file)
}

/// A copy of a descriptor that the target's thread has the file open by. That takes no right to the file, and breaks no lease.
/// It passes the cache by, so it is of no use for reading pages.
fn borrow(target: &Target) -> Option<File> {
    let (number, _) = descriptor(target)?;
    let process = Pid::from_raw(callers::process_of(target.thread)? as i32)?;
    let process = pidfd_open(process, PidfdFlags::empty()).ok()?;
    let copy = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
    // The program may have used the number again.
    (target.entrance.identify(&copy, "".as_ref())?.0 == target.ino).then(|| copy.into())
}

/// Whether a program is seen to have one (`F_SETLEASE`). Our `open` would break it, with a signal that kills by default.
fn has_write_lease(target: &Target) -> bool {
    let Some((major, minor)) = target.entrance.device.get() else { return false };
    let file = format!(" {major:02x}:{minor:02x}:{} ", target.ino.0);
    // Reading the machine's list holds up all its locking, and can be slow.
    let locks = about_descriptor(target).or_else(|| std::fs::read_to_string("/proc/locks").ok());
    let is_lease = |line: &str| [" LEASE ", " WRITE ", &file].iter().all(|word| line.contains(word));
    locks.is_some_and(|locks| locks.lines().any(is_lease))
}

/// The `fdinfo` of one that the target's thread has the file open by. A write lease is only ever on a file's sole handle, so this shows it.
fn about_descriptor(target: &Target) -> Option<String> {
    descriptor(target).map(|(_, about)| about)
}

/// The same, and its number.
fn descriptor(target: &Target) -> Option<(i32, String)> {
    std::fs::read_dir(format!("/proc/{}/fd", target.thread)).ok()?.flatten().find_map(|entry| {
        target.entrance.file_at(&entry.path()).filter(|ino| *ino == target.ino)?;
        let number = entry.file_name().to_str()?.parse().ok()?;
        let about = callers::read(target.thread, &format!("fdinfo/{number}")).ok()?;
        let flags = about.lines().find_map(|line| line.strip_prefix("flags:"))?;
        (i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_PATH == 0).then_some((number, about))
    })
}
