//! Calls into our own mount.
//!
//! A thread that waits for the mount's answer can't be killed, and while it lives so does our
//! descriptor of `/dev/fuse`. A node killed at that moment would hang for ever, and its mount with it.
//! So such calls are made by a thread that has let go of all the process's descriptors.

pub mod detached_mount;
pub mod find_mount;
pub mod open_inode;
pub mod own_lookup;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsRawFd;
use std::os::fd::{BorrowedFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::pin::pin;
use std::sync::LazyLock;

use futures::channel::oneshot;
use futures::future::{Shared, select};
use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, OFlags, Statx, StatxFlags, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, statx, utimensat,
};
use rustix::io::Errno;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use shoal_format::Ino;

use self::find_mount::{Entrance, ONLY_PATH};
use crate::caller::memo::Memo;
use crate::coherence::open_files::ENDLESS;

/// The kernel disregards attributes that crossed a change or a revocation. Not this often in a row.
pub const LOOKS: usize = 64;
/// After so many, a size that is too large will do. An appender elsewhere may be raising it after each.
const EXACT_LOOKS: usize = 8;

/// The threads that are in a [`call`], and those of them that only want the kernel to look.
static CALLERS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
static LOOKERS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
/// Those that wait at `gates`, as programs do.
static PASSERS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// Our wardens' processes, all of whose calls into the mount are looks (`warden/hold_appends`).
static WARDENS: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// Between attempts to start a thread.
const THREAD_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);
/// Enough for a look.
const SMALL_STACK: usize = 256 << 10;

/// Waits while the process may start no thread, since a look that is left out leaves the kernel with a wrong answer.
/// `call` must use no descriptor that it didn't open. So it may wake no task, which takes one of the runtime's.
pub fn call<T: Send>(call: impl FnOnce() -> T + Send) -> Option<T> {
    let call = Mutex::new(Some(call));
    let run = || {
        let call = call.lock().take()?;
        without_descriptors(call)
    };
    std::thread::scope(|scope| {
        loop {
            match std::thread::Builder::new().spawn_scoped(scope, run) {
                Ok(thread) => return thread.join().ok()?,
                Err(_) => std::thread::sleep(THREAD_PAUSE),
            }
        }
    })
}

/// The same, and nobody waits for it.
pub fn start(call: impl FnOnce() + Send + 'static) {
    let _ = std::thread::Builder::new().stack_size(SMALL_STACK).spawn(|| without_descriptors(call));
}

fn without_descriptors<T>(call: impl FnOnce() -> T) -> Option<T> {
    // SAFETY: with this flag the thread gets a table of its own first, and the others keep theirs.
    let closed = unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    among(&CALLERS, || (closed == 0).then(call))
}

fn among<T>(threads: &Mutex<BTreeSet<u32>>, work: impl FnOnce() -> T) -> T {
    let thread = nix::unistd::gettid().as_raw() as u32;
    threads.lock().insert(thread);
    let result = work();
    threads.lock().remove(&thread);
    result
}

/// For looking up a directory that our kernel may be renaming. A lookup that crossed the rename would unmount what is beneath it.
/// Only within a [`call`], and none that a rename waits for.
pub fn as_passer<T>(look_up: impl FnOnce() -> T) -> T {
    among(&PASSERS, look_up)
}

pub fn is_passing(thread: u32) -> bool {
    PASSERS.lock().contains(&thread)
}

/// Its threads count as our own, until `is_ours` is false. That must come before its number is free again.
pub fn note_warden(process: u32, is_ours: bool) {
    let wardens = &mut *WARDENS.lock();
    wardens.retain(|other| *other != process);
    wardens.extend(is_ours.then_some(process));
}

fn is_wardens(thread: u32) -> bool {
    // SAFETY: it takes only numbers, and signal 0 isn't sent.
    let has_thread = |process: &u32| unsafe { libc::syscall(libc::SYS_tgkill, *process, thread, 0) } == 0;
    thread_local!(static LAST: Memo<u32, bool> = const { Memo::new() });
    LAST.with(|last| last.get(thread, || WARDENS.lock().iter().any(has_thread)))
}

/// The threads whose calls are for somebody who may stop waiting, and what tells of that.
static ERRANDS: Mutex<BTreeMap<u32, GivenUp>> = Mutex::new(BTreeMap::new());

/// Ends when its sender is dropped.
pub type GivenUp = Shared<oneshot::Receiver<()>>;

/// A [`call`] whose lookups stop waiting once it is `given_up`. They would keep the mount busy, with no program to show for it.
pub fn errand<T: Send>(given_up: GivenUp, errand: impl FnOnce() -> T + Send) -> Option<T> {
    call(|| until_given_up(given_up, || as_passer(errand)))
}

/// The same, for one that waits at no gate. Only within a [`call`].
pub fn until_given_up<T>(given_up: GivenUp, errand: impl FnOnce() -> T) -> T {
    let thread = nix::unistd::gettid().as_raw() as u32;
    ERRANDS.lock().insert(thread, given_up);
    let result = errand();
    ERRANDS.lock().remove(&thread);
    result
}

/// For the requests that following a path can send. After any other error of a lookup, the kernel would drop the name, and unmount what is beneath it.
pub async fn unless_given_up<T>(
    thread: u32,
    request: impl Future<Output = shoal_node::Result<T>>,
) -> shoal_node::Result<T> {
    let given_up = async {
        let given_up = ERRANDS.lock().get(&thread).cloned();
        match given_up {
            Some(given_up) => drop(given_up.await),
            None => std::future::pending().await,
        }
        Err(shoal_node::Error::Interrupted)
    };
    select(pin!(request), pin!(given_up)).await.factor_first().0
}

/// Returns once every ordinary request that the kernel has queued for the mount has been read, by
/// sending one more after them. Reading this attribute takes no permission, and so no lock.
/// False if there is no way in.
pub fn catch_up(entrance: &Entrance) -> bool {
    let probe = |way: &Path| {
        let Some((file, ..)) = entrance.open_if_ours(way) else { return false };
        let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
        let _ = rustix::fs::getxattr(path, "system.shoal", &mut [0u8; 0]);
        true
    };
    call(|| entrance.try_ways(probe)) == Some(true)
}

/// Whether this process may open a file by its number, which all looks but those of `reach` need.
/// Root often may not in a container: it takes `CAP_DAC_READ_SEARCH` over the whole machine.
pub fn can_look() -> bool {
    static ANSWER: LazyLock<bool> = LazyLock::new(|| {
        // The kernel checks the right first, and `/proc` then knows no number.
        let try_one = || {
            let proc = rustix::fs::open("/proc", ONLY_PATH, rustix::fs::Mode::empty()).ok()?;
            within(&proc, || open_by_number(Ino::ROOT).err())?
        };
        crate::is_root() && call(try_one).flatten() == Some(Errno::STALE)
    });
    *ANSWER
}

/// Has the kernel take in these files' present owners and sizes. False if it kept disregarding them, or a look couldn't be made.
pub fn look_at(entrance: &Entrance, inos: &[Ino]) -> bool {
    let mut is_all_in = true;
    let wanted = StatxFlags::UID | StatxFlags::GID | StatxFlags::SIZE;
    let is_taken_in = |file: &OwnedFd, looks| {
        let stat = |how| statx(file, "", AtFlags::EMPTY_PATH | how, wanted);
        let (present, kept) = (stat(AtFlags::STATX_FORCE_SYNC)?, stat(AtFlags::STATX_DONT_SYNC)?);
        let will_do = looks >= EXACT_LOOKS && (present.stx_size..ENDLESS).contains(&kept.stx_size);
        Ok((kept.stx_uid, kept.stx_gid) == (present.stx_uid, present.stx_gid)
            && (kept.stx_size == present.stx_size || will_do))
    };
    let look = |file: &OwnedFd| {
        let outcome = (0..LOOKS).map(|looks| is_taken_in(file, looks)).find(|outcome| *outcome != Ok(false));
        is_all_in &= matches!(outcome, Some(Ok(true) | Err(Errno::STALE)));
    };
    as_looker(entrance, inos, look) && is_all_in
}

/// The same, at a moment when no write to the file is under way. Setting a time waits for that, and
/// the mount knows not to set it.
pub fn look_between_writes(entrance: &Entrance, ino: Ino) {
    as_looker(entrance, &[ino], |file| _ = set_no_time(file));
}

/// The same, for a file that `open` finds a way to. Only within a [`call`].
pub fn look_between_writes_of(open: impl FnOnce() -> Option<OwnedFd>) {
    as_only_looking(|| open().map(|file| set_no_time(&file)).is_some());
}

pub fn set_no_time(file: &OwnedFd) -> Result<(), Errno> {
    let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
    let times = Timestamps { last_access: time(UTIME_NOW), last_modification: time(UTIME_OMIT) };
    utimensat(file, "", &times, AtFlags::EMPTY_PATH)
}

/// With `dir` for a working directory. Unlike opening it for reading, that takes no `OPENDIR`. Only within a [`call`].
pub fn within<T>(dir: &OwnedFd, inside: impl FnOnce() -> T) -> Option<T> {
    // SAFETY: this gives the thread a working directory of its own, and touches no descriptor.
    unsafe { unshare_unsafe(UnshareFlags::FS) }.ok()?;
    rustix::process::fchdir(dir).ok()?;
    let result = inside();
    // The thread lets go of it only some time after it has been joined, and `umount` would find the mount busy.
    let _ = std::env::set_current_dir("/");
    Some(result)
}

/// False if we found no way to one of them, as always without root.
pub fn as_looker(entrance: &Entrance, inos: &[Ino], look: impl FnMut(&OwnedFd) + Send) -> bool {
    can_look() && call(|| as_only_looking(|| entrance.open_each(inos, look))) == Some(true)
}

fn as_only_looking(look: impl FnOnce() -> bool) -> bool {
    among(&LOOKERS, look)
}

/// What the kernel has for a file.
pub enum Kept {
    Attributes(Box<Statx>),
    /// The file has been deleted.
    Nothing,
    /// We can't find out.
    Unknown,
}

/// It sends no request about the file itself, unless the kernel has let it go.
pub fn kept(entrance: &Entrance, ino: Ino) -> Kept {
    let mut kept = Kept::Nothing;
    let look = |file: &OwnedFd| {
        let found = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        kept = found.map_or(Kept::Unknown, |found| Kept::Attributes(found.into()));
    };
    if as_looker(entrance, &[ino], look) { kept } else { Kept::Unknown }
}

pub fn kept_size(entrance: &Entrance, ino: Ino) -> Option<u64> {
    if let Kept::Attributes(kept) = kept(entrance, ino) { Some(kept.stx_size) } else { None }
}

/// Has the kernel take in a file's present mode and owner, and says whether it has. Only within a [`call`].
pub fn look_at_mode(file: &OwnedFd) -> Option<bool> {
    let wanted = StatxFlags::MODE | StatxFlags::UID | StatxFlags::GID;
    let stat = |how| statx(file, "", AtFlags::EMPTY_PATH | how, wanted).ok();
    let mode = |how| stat(how).map(|found| (found.stx_mode, found.stx_uid, found.stx_gid));
    let is_taken_in = || Some(mode(AtFlags::STATX_FORCE_SYNC)? == mode(AtFlags::STATX_DONT_SYNC)?);
    (0..LOOKS).map(|_| is_taken_in()).find(|found| *found != Some(false)).unwrap_or(Some(false))
}

/// Whether a request from `thread` is one of our own.
pub fn is_calling(thread: u32) -> bool {
    CALLERS.lock().contains(&thread) || is_wardens(thread)
}

/// Whether a request from `thread` is part of a look of our own.
pub fn is_looking(thread: u32) -> bool {
    LOOKERS.lock().contains(&thread) || is_wardens(thread)
}

/// On the mount of the working directory.
pub fn open_by_number(ino: Ino) -> Result<OwnedFd, Errno> {
    open_beside(CWD, ino, ONLY_PATH)
}

/// On the mount of `other`, which must be open for more than its path.
pub fn open_beside(other: BorrowedFd, ino: Ino, how: OFlags) -> Result<OwnedFd, Errno> {
    const FILEID_INO64_GEN: u32 = 0x81;
    // A `file_handle`: its length and type, then the number's halves and its generation.
    let handle = [
        12,
        FILEID_INO64_GEN,
        (ino.0 >> 32) as u32,
        ino.0 as u32,
        crate::mount::generation::of(ino).0 as u32,
    ];
    // SAFETY: the handle is as long as it says, and a descriptor that comes back is ours alone.
    unsafe {
        let fd = libc::syscall(libc::SYS_open_by_handle_at, other.as_raw_fd(), handle.as_ptr(), how.bits());
        let failure = || Errno::from_raw_os_error(nix::errno::Errno::last_raw());
        (fd >= 0).then(|| OwnedFd::from_raw_fd(fd as i32)).ok_or_else(failure)
    }
}
