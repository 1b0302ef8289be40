//! What FUSE doesn't say about the call behind a request. The caller sleeps in it until we answer, so `/proc` has it.
//!
//! All of this blocks.

pub mod credentials;
pub mod identity;
pub mod io_uring;
pub mod low_priority;
pub mod memo;
pub mod other_namespace;
pub mod other_namespace_ops;
pub mod path_prefetch;
pub mod peeker;

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::ptr::null;
use std::str::FromStr;
use std::time::Duration;

use bytes::Buf;
use shoal_env::RealHost;
use shoal_node::Aim;

use crate::reentry::open_inode::Target;

/// The caller may not have gone to sleep yet. On a crowded machine that can take this many naps.
const NAPS: u32 = 50_000;
const NAP: Duration = Duration::from_micros(20);
/// Of processor time, for a caller to take in an answer.
const ENOUGH: Duration = Duration::from_millis(1);
/// For a caller to take in an answer, on a kernel that doesn't say how long a thread has run.
const UNCOUNTED_TIME: Duration = Duration::from_millis(250);
/// The least size of a page, and the most of a path.
const PAGE: u64 = 4096;

/// The call's number, six arguments, and the stack and instruction pointers. `None` if it can't be seen.
pub fn call_of(thread: u32) -> Option<String> {
    for _ in 0..NAPS {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            return Some(call);
        }
        std::thread::sleep(NAP);
    }
    None
}

/// Whether a thread's call can be seen, once it sleeps.
pub fn may_trace(thread: u32) -> bool {
    std::fs::read(format!("/proc/{thread}/syscall")).is_ok()
}

/// The number and arguments of the call that a thread is in.
pub fn own_call_of(thread: u32) -> Option<(i64, [u64; 6])> {
    parse(&call_of(thread)?)
}

fn parse(call: &str) -> Option<(i64, [u64; 6])> {
    let (number, rest) = call.split_once(' ')?;
    let words = rest.split_whitespace().map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let [arguments @ .., stack, _] = <[u64; 8]>::try_from(words.collect::<Option<Vec<_>>>()?).ok()?;
    // A worker of `io_uring` has no stack of its own, and shows the call during which it was started.
    Some(if stack == 0 { (libc::SYS_io_uring_enter, [0; 6]) } else { (number.parse().ok()?, arguments) })
}

/// So many words of a thread's memory.
pub fn words(thread: u32, address: u64, count: usize) -> Option<Vec<u64>> {
    let bytes = peeker::read(thread, address, count * size_of::<u64>()).ok()?;
    Some(bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect())
}

/// Whether a write appends, given whether its file is open for appending. The request lacks `RWF_APPEND` and
/// `RWF_NOAPPEND`. `None` unless the call is one whose flags we can see.
pub fn appends(thread: u32, is_open_so: bool) -> Option<bool> {
    use libc::{RWF_APPEND, RWF_NOAPPEND};
    match own_call_of(thread).unwrap_or((-1, [0; 6])) {
        (libc::SYS_pwritev2, [.., flags]) if flags as i32 & (RWF_APPEND | RWF_NOAPPEND) != 0 => {
            Some(flags as i32 & RWF_APPEND != 0)
        }
        (
            libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2,
            _,
        )
        | (libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range, _) => Some(is_open_so),
        // The kernel's own writers, such as a loop device, use neither flag.
        _ => is_kernels(thread).then_some(is_open_so),
    }
}

/// Whether a thread is the kernel's own. A worker of `io_uring` isn't.
pub fn is_kernels(thread: u32) -> bool {
    has_flag(thread, libc::PF_KTHREAD)
}

/// It is closing its files, and no signal reaches it any more.
pub fn is_exiting(thread: u32) -> bool {
    has_flag(thread, libc::PF_EXITING)
}

fn has_flag(thread: u32, flag: i32) -> bool {
    let stat = read(thread, "stat").unwrap_or_default();
    let flags = stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & flag as u32 != 0)
}

/// Whether a write is seen to be asynchronous, and we can't rule out that it has `RWF_NOAPPEND`.
pub fn may_forgo_appending(target: &Target, offset: u64, data: &[u8]) -> bool {
    /// The kernel's default bound on what all programs have submitted.
    const MOST_SUBMITTED: u64 = 1 << 16;
    let thread = target.thread;
    // The second word of an `iocb` has its flags and a key, in an order that keeps the flags in the upper half.
    let is_plain =
        |iocb: &u64| words(thread, *iocb, 2).is_some_and(|it| (it[1] >> 32) as i32 & libc::RWF_NOAPPEND == 0);
    match own_call_of(thread) {
        Some((libc::SYS_io_submit, [_, count, list, ..])) => {
            !words(thread, list, count.min(MOST_SUBMITTED) as usize)
                .is_some_and(|all| all.iter().all(is_plain))
        }
        Some((libc::SYS_io_uring_enter, _)) => {
            crate::reentry::call(|| crate::caller::io_uring::is_plain(target, offset, data)) != Some(true)
        }
        _ => false,
    }
}

/// Whether a truncation is known to be a program's, and not the kernel's own.
pub fn truncates(thread: u32) -> bool {
    matches!(own_call_of(thread), Some((libc::SYS_ftruncate, _)))
}

/// As in a `struct flock`.
pub struct LockRange {
    pub whence: i32,
    pub start: i64,
    pub len: i64,
}

/// What a call on an `fcntl` lock asks for, if it can be seen.
pub fn lock_range(thread: u32) -> Option<LockRange> {
    use libc::{F_GETLK, F_OFD_GETLK, F_OFD_SETLKW, F_SETLKW};
    /// A 32-bit program's calls and further commands, on x86 and on Arm. No call of ours with such a number takes a lock.
    const FCNTL_32: i64 = 55;
    const FCNTL64_32: i64 = 221;
    const F_GETLK64: i32 = 12;
    const F_SETLKW64: i32 = 14;
    let (call, [_, command, lock, ..]) = own_call_of(thread)?;
    // Two shorts, `l_type` and `l_whence`, come first. `l_start` is at `first`, and `l_len` follows it.
    let (lock, first, width) = match (call, command as i32) {
        (libc::SYS_fcntl, F_GETLK..=F_SETLKW | F_OFD_GETLK..=F_OFD_SETLKW) => (lock, 8, 8),
        (FCNTL_32 | FCNTL64_32, F_GETLK..=F_SETLKW) => (lock as u32 as u64, 4, 4),
        (FCNTL64_32, F_GETLK64..=F_SETLKW64 | F_OFD_GETLK..=F_OFD_SETLKW) => {
            (lock as u32 as u64, if cfg!(target_arch = "x86_64") { 4 } else { 8 }, 8)
        }
        _ => return None,
    };
    let bytes = peeker::read(thread, lock, first + 2 * width).ok()?;
    let (mut whence, mut offsets) = (bytes.get(2..)?, bytes.get(first..)?);
    let mut offset =
        || if width == 4 { offsets.try_get_i32_ne().map(i64::from) } else { offsets.try_get_i64_ne() }.ok();
    Some(LockRange { whence: whence.try_get_i16_ne().ok()?.into(), start: offset()?, len: offset()? })
}

/// Whether it is seen to wait for an open file description's lock.
pub fn waits_as_description(thread: u32) -> bool {
    matches!(own_call_of(thread), Some((libc::SYS_fcntl, [_, command, ..])) if command as i32 == libc::F_OFD_SETLKW)
}

/// Whether it is seen to ask for a process's own lock. Samba and Ganesha use those of open file descriptions.
pub fn locks_as_process(thread: u32) -> bool {
    let commands = [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW];
    matches!(own_call_of(thread), Some((libc::SYS_fcntl, [_, command, ..])) if commands.contains(&(command as i32)))
}

/// The mode that a call gives for a new file, if it is seen to be one that makes files.
pub fn mode_to_make(thread: u32) -> Option<u16> {
    match own_call_of(thread)? {
        (libc::SYS_openat, [_, _, _, mode, ..]) | (libc::SYS_mknodat, [_, _, mode, ..]) => Some(mode as u16),
        // The second word of an `open_how`.
        (libc::SYS_openat2, [_, _, how, ..]) => Some(words(thread, how, 2)?[1] as u16),
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [_, _, mode, ..]) | (libc::SYS_creat | libc::SYS_mknod, [_, mode, ..]) => {
            Some(mode as u16)
        }
        _ => None,
    }
}

/// False if it is seen to be in some other call.
pub fn may_be_renaming(thread: u32) -> bool {
    match own_call_of(thread) {
        #[cfg(target_arch = "x86_64")]
        Some((libc::SYS_rename | libc::SYS_renameat, _)) => true,
        Some((libc::SYS_renameat2, _)) | None => true,
        Some(_) => false,
    }
}

/// Whether it is seen to be making, renaming or removing `name`, by paths that have that only at their ends. Like [`path`], it is only a guess.
pub fn changes(thread: u32, name: &[u8]) -> bool {
    let Some((call, arguments)) = own_call_of(thread) else { return false };
    let places: &[usize] = match call {
        libc::SYS_renameat2 => &[1, 3],
        libc::SYS_unlinkat | libc::SYS_mkdirat | libc::SYS_mknodat => &[1],
        libc::SYS_symlinkat => &[2],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_renameat => &[1, 3],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => &[0, 1],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rmdir | libc::SYS_mkdir | libc::SYS_mknod => &[0],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_symlink => &[1],
        _ => &[],
    };
    let mut is_at_an_end = false;
    for path in places.iter().map(|&place| string_at(thread, arguments[place]).unwrap_or_default()) {
        let mut names = path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
        is_at_an_end |= names.next() == Some(name);
        if names.any(|above| above == name) {
            return false;
        }
    }
    is_at_an_end
}

/// Whether it is seen to be renaming or removing something, or making something that it won't open.
pub fn changes_a_name(thread: u32) -> bool {
    match own_call_of(thread).map(|(call, _)| call) {
        Some(libc::SYS_renameat2 | libc::SYS_unlinkat) => true,
        Some(libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_symlinkat) => true,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_renameat | libc::SYS_rename | libc::SYS_unlink | libc::SYS_rmdir) => true,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_mkdir | libc::SYS_mknod | libc::SYS_symlink) => true,
        _ => false,
    }
}

/// Whether it is seen to be in a call that locks no directory while it follows its path.
pub fn only_looks(thread: u32) -> bool {
    use libc as c;
    match own_call_of(thread) {
        Some((c::SYS_openat, [_, _, flags, ..])) => flags as i32 & c::O_CREAT == 0,
        Some((c::SYS_newfstatat | c::SYS_statx | c::SYS_faccessat | c::SYS_faccessat2, _)) => true,
        Some((c::SYS_readlinkat | c::SYS_getxattr | c::SYS_lgetxattr | c::SYS_chdir | c::SYS_execve, _)) => {
            true
        }
        #[cfg(target_arch = "x86_64")]
        Some((c::SYS_stat | c::SYS_lstat | c::SYS_access | c::SYS_readlink, _)) => true,
        _ => false,
    }
}

/// The first argument of a call that takes a descriptor.
pub fn descriptor(thread: u32) -> Option<u32> {
    // The kernel ignores the upper half.
    Some(u64::from_str_radix(call_of(thread)?.split(' ').nth(1)?.strip_prefix("0x")?, 16).ok()? as u32)
}

/// The path that a call is following, and what it will do at the end. It is only a guess: the program's other
/// threads can change its memory, and the kernel may be following a symbolic link.
pub fn path(thread: u32) -> Option<(Vec<u8>, Aim)> {
    let call = call_of(thread)?;
    let (number, arguments) = call.split_once(' ')?;
    let (place, aim) = place_of_path(number.parse().ok()?)?;
    let from = u64::from_str_radix(arguments.split(' ').nth(place)?.strip_prefix("0x")?, 16).ok()?;
    Some((string_at(thread, from)?, aim))
}

fn string_at(thread: u32, mut from: u64) -> Option<Vec<u8>> {
    let mut path = Vec::new();
    // A page at a time, since the one after the path's end may have to be fetched.
    for _ in 0..2 {
        let more = PAGE - from % PAGE;
        path.extend(peeker::read(thread, from, more as usize).ok()?);
        if let Some(end) = path.iter().position(|&byte| byte == 0) {
            path.truncate(end);
            return Some(path);
        }
        from = from.checked_add(more)?;
    }
    None
}

fn has_name(path: &[u8], name: &[u8]) -> bool {
    path.split(|&byte| byte == b'/').any(|it| it == name)
}

/// False if it is seen to be looking at or changing a name, by paths that have no `..`. Like [`path`], it is only a guess.
///
/// It is in a directory that is called `here`. An absolute path without that name has led there by a link, which may go on.
pub fn may_climb(thread: u32, here: &[u8]) -> bool {
    let Some((call, arguments)) = own_call_of(thread) else { return true };
    let places = match call {
        libc::SYS_renameat2 | libc::SYS_linkat => vec![1, 3],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_renameat => vec![1, 3],
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => vec![0, 1],
        libc::SYS_mknodat => vec![1],
        libc::SYS_symlinkat => vec![2],
        _ => Vec::from_iter(place_of_path(call).map(|(place, _)| place)),
    };
    let climbs = |path: Vec<u8>| has_name(&path, b"..") || path.starts_with(b"/") && !has_name(&path, here);
    places.is_empty() || places.iter().any(|&place| string_at(thread, arguments[place]).is_none_or(climbs))
}

/// Which of a call's arguments is its first path.
fn place_of_path(call: i64) -> Option<(usize, Aim)> {
    use libc as c;
    Some(match call {
        c::SYS_unlinkat => (1, Aim::Remove),
        c::SYS_openat | c::SYS_openat2 | c::SYS_newfstatat | c::SYS_statx => (1, Aim::Read),
        c::SYS_mkdirat => (1, Aim::Add),
        c::SYS_renameat2 | c::SYS_linkat | c::SYS_readlinkat => (1, Aim::Read),
        c::SYS_faccessat | c::SYS_faccessat2 | c::SYS_fchmodat | c::SYS_fchownat => (1, Aim::Read),
        c::SYS_utimensat => (1, Aim::Read),
        c::SYS_getxattr | c::SYS_setxattr | c::SYS_listxattr | c::SYS_removexattr => (0, Aim::Read),
        c::SYS_lgetxattr | c::SYS_lsetxattr | c::SYS_llistxattr | c::SYS_lremovexattr => (0, Aim::Read),
        c::SYS_chdir | c::SYS_execve => (0, Aim::Read),
        #[cfg(target_arch = "x86_64")]
        c::SYS_unlink => (0, Aim::Remove),
        #[cfg(target_arch = "x86_64")]
        c::SYS_open | c::SYS_stat | c::SYS_lstat | c::SYS_access => (0, Aim::Read),
        #[cfg(target_arch = "x86_64")]
        c::SYS_mkdir => (0, Aim::Add),
        #[cfg(target_arch = "x86_64")]
        c::SYS_rename | c::SYS_chmod => (0, Aim::Read),
        _ => return None,
    })
}

/// Returns once a thread that has been answered has taken the answer in, or `is_awaited` says that it no longer matters.
///
/// The answer woke it, and it doesn't sleep again before it is done, which takes microseconds. So it is done once it is
/// no longer runnable, or has had a processor for a millisecond.
///
/// False if it was found asleep where no signal can wake it. That may be at a page, just after the answer has gone in.
/// It allocates nothing, since `hurry` calls it at real-time priority.
pub fn wait_until_it_has_run(thread: u32, is_awaited: impl Fn() -> bool) -> bool {
    let mut first = None;
    while is_awaited() {
        match status_field(thread, "State:") {
            Ok(Some('R')) => {}
            Ok(state) => return state != Some('D'),
            Err(_) if !exists(thread) => break,
            // `hidepid` hides it for good, so only time can tell.
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {}
            // We are short of descriptors or memory, which says nothing of the thread.
            Err(_) => {
                std::thread::sleep(10 * NAP);
                continue;
            }
        }
        let (run, now) = (time_run(thread), RealHost::now());
        let has_had_time = match *first.get_or_insert((run, now)) {
            (Some(before), _) => run >= Some(before + ENOUGH),
            (None, began) => now - began > UNCOUNTED_TIME,
        };
        if has_had_time {
            break;
        }
        std::thread::sleep(10 * NAP);
    }
    true
}

pub fn time_run(thread: u32) -> Option<Duration> {
    word_after(thread, "schedstat", "").ok()?.map(Duration::from_nanos)
}

/// One of the first few fields of its `status`.
pub fn status_field<T: FromStr>(thread: u32, label: &str) -> io::Result<Option<T>> {
    word_after(thread, "status", label)
}

/// The word that follows `label` at the start of one of a file's first lines. It allocates nothing.
fn word_after<T: FromStr>(thread: u32, file: &str, label: &str) -> io::Result<Option<T>> {
    let (mut path, mut start) = (io::Cursor::new([0; 64]), [0; 256]);
    io::Write::write_fmt(&mut path, format_args!("/proc/{thread}/task/{thread}/{file}"))?;
    let path = OsStr::from_bytes(&path.get_ref()[..path.position() as usize]);
    let length = io::Read::read(&mut std::fs::File::open(path)?, &mut start)?;
    let rest =
        start[..length].split(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(label.as_bytes()));
    Ok(rest.and_then(|rest| str::from_utf8(rest).ok()?.split_whitespace().next()?.parse().ok()))
}

/// Its limit on the sizes of files, if it is seen to have one.
pub fn size_limit(thread: u32) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
    // SAFETY: it sets nothing, and writes only to `limit`.
    let mut ask = || unsafe { libc::prlimit(thread as i32, libc::RLIMIT_FSIZE, null(), &mut limit) };
    if thread == 0 || ask() == 0 {
        return Some(limit.rlim_cur).filter(|limit| *limit != libc::RLIM_INFINITY);
    }
    // For another user's, that takes `CAP_SYS_RESOURCE`.
    let limits = read(thread, "limits").ok()?;
    limits
        .lines()
        .find_map(|line| line.strip_prefix("Max file size"))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

pub fn is_runnable(thread: u32) -> bool {
    read(thread, "status").is_ok_and(|status| status.contains("\nState:\tR"))
}

/// Whether a thread is seen to have ended, or to be asleep where a signal can wake it. That is never at a page.
pub fn is_idle(thread: u32) -> bool {
    let is_busy = |status: String| status.contains("\nState:\tR") || status.contains("\nState:\tD");
    thread != 0 && read(thread, "status").map_or_else(|_| !exists(thread), |status| !is_busy(status))
}

/// Whether a thread is seen to be waiting for a page's lock or write-back, or for the list of a file's mappings.
pub fn is_at_page(thread: u32) -> bool {
    read(thread, "wchan").is_ok_and(|place| ["folio", "page", "mapping"].iter().any(|it| place.contains(it)))
}

/// Whether a thread is seen to be running, or waiting only for a processor or for the list of a file's mappings.
pub fn is_at_work(thread: u32) -> bool {
    let is_unmapping = || read(thread, "wchan").is_ok_and(|place| place.starts_with("unmap_mapping"));
    // It may wake in between.
    is_runnable(thread) || is_unmapping() || is_runnable(thread)
}

/// This takes no descriptor and no right.
pub fn exists(thread: u32) -> bool {
    // SAFETY: it takes only a number.
    thread != 0 && unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread) } >= 0
}

/// A thread's name or a path in there needn't be UTF-8.
pub fn read(thread: u32, file: &str) -> io::Result<String> {
    let bytes = std::fs::read(format!("/proc/{thread}/task/{thread}/{file}"))?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
