//! `fopen` for writing. The C library's streams call the kernel without passing us.
//!
//! They do that through a table of functions, which the library exports. The first time that a stream may get a
//! placeholder, we put hooks in four of its entries. No code is patched, and the stream is an ordinary one. If the table
//! isn't as we expect, streams use the mount.

use std::ffi::c_void;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicUsize};

use rustix::fs::OFlags;
use rustix::mm::{Advice, MprotectFlags, madvise, mprotect};

use crate::entry::{Answer, Hook, find, hook};
use crate::process::{home, may_make_files};
use crate::{by_descriptor, by_path, descriptors, memory};

/// Where a `FILE` has these. Programs have them compiled in, so they can't move.
const FILENO: usize = 112;
const OFFSET: usize = 144;
/// The entry for writing. Those for seeking, closing and `stat` follow.
const FIRST_ENTRY: usize = 15;
const PAGE: usize = 4096;

hook!(_IO_file_write, |a| write(a[0], a[1], a[2]));
hook!(_IO_file_seek, |a| by_descriptor::seek(fd_of(a[0]), a[1], a[2]));
hook!(_IO_file_close, |a| descriptors::close(fd_of(a[0])));
hook!(_IO_file_stat, |a| by_descriptor::stat(fd_of(a[0]), a[1]));

static ENTRIES: [(&Hook, extern "C" fn()); 4] = [
    (&_IO_file_write::HOOK, _IO_file_write::function),
    (&_IO_file_seek::HOOK, _IO_file_seek::function),
    (&_IO_file_close::HOOK, _IO_file_close::function),
    (&_IO_file_stat::HOOK, _IO_file_stat::function),
];

fn fd_of(stream: usize) -> usize {
    // SAFETY: the C library has given us one of its streams.
    unsafe { *((stream + FILENO) as *const i32) as usize }
}

/// If the placeholder can't be made real, the library's own write fails on it, and marks the stream.
fn write(stream: usize, data: usize, len: usize) -> Answer {
    let written = by_descriptor::write(fd_of(stream), data, len, None).filter(|written| *written >= 0)?;
    // SAFETY: as above, and the stream is locked.
    let offset = unsafe { &mut *((stream + OFFSET) as *mut i64) };
    *offset += if *offset >= 0 { written as i64 } else { 0 };
    Some(written)
}

pub fn open(path: usize, mode: usize) -> Answer {
    by_path::or_pass(libc::AT_FDCWD as usize, path, || open_new(path, mode))
}

/// The C library would unwind a cancelled thread through our frames.
fn without_cancellation<T>(work: impl FnOnce() -> T) -> T {
    const DISABLE: i32 = 1;
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: i32, before: &mut i32) -> i32;
    }
    let mut before = 0;
    pthread_setcancelstate(DISABLE, &mut before);
    let answer = work();
    pthread_setcancelstate(before, &mut 0);
    answer
}

fn open_new(path: usize, mode: usize) -> Answer {
    // SAFETY: the C library would read it without checking too.
    let letters = unsafe { std::ffi::CStr::from_ptr(mode as *const _) }.to_bytes().strip_prefix(b"w")?;
    let flags =
        letters.iter().try_fold(
            OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC,
            |flags, letter| match letter {
                b'b' => Some(flags),
                b'e' => Some(flags | OFlags::CLOEXEC),
                b'x' => Some(flags | OFlags::EXCL),
                _ => None,
            },
        );
    let flags = flags.filter(|_| letters.len() <= 3 && may_make_files())?;
    memory::string(path).filter(|path| *path != b"/dev/null")?;
    let place = by_path::place_for_new(libc::AT_FDCWD as usize, path)?;
    // A stream comes first, since there is no going back once the file has been made.
    let null_mode = if flags.contains(OFlags::CLOEXEC) { c"we" } else { c"w" };
    let is_ready = home().is_some_and(|home| home.has_leases()) && is_table_hooked();
    // SAFETY: both strings end in NUL.
    let stream = is_ready
        .then(|| without_cancellation(|| unsafe { libc::fopen(c"/dev/null".as_ptr(), null_mode.as_ptr()) }));
    let stream = stream.filter(|stream| !stream.is_null());
    // With no stream there is nowhere to put a placeholder, and all that comes of this is a wish.
    let onto = stream.map_or(-1, |stream| fd_of(stream.expose_provenance()) as i32);
    if by_path::create(&place, flags, 0o666, Some(onto)).is_some() {
        return stream.map(|stream| stream.expose_provenance() as isize);
    }
    // SAFETY: nobody else has seen it.
    stream.map(|stream| without_cancellation(|| unsafe { libc::fclose(stream) }));
    None
}

fn is_table_hooked() -> bool {
    const UNTRIED: u8 = 0;
    const TRIED: u8 = 1;
    const HOOKED: u8 = 2;
    static STATE: AtomicU8 = AtomicU8::new(UNTRIED);
    if STATE.compare_exchange(UNTRIED, TRIED, SeqCst, SeqCst).is_ok()
        && [c"_IO_file_jumps", c"_IO_wfile_jumps"]
            .into_iter()
            .all(|table| find(table).and_then(hook_table).is_some())
    {
        STATE.store(HOOKED, SeqCst);
    }
    STATE.load(SeqCst) == HOOKED
}

fn hook_table(table: usize) -> Option<()> {
    for (at, (hook, function)) in (table + 8 * FIRST_ENTRY..).step_by(8).zip(ENTRIES) {
        let page = (at - at % PAGE) as *mut c_void;
        // SAFETY: the entry is checked to hold the function that ours leads on to. Its page is left as it was found.
        unsafe {
            let entry = AtomicUsize::from_ptr(at as *mut usize);
            (entry.load(Relaxed) == hook.next()).then_some(())?;
            let is_protected = madvise(page, PAGE, Advice::LinuxPopulateWrite).is_err();
            mprotect(page, PAGE, MprotectFlags::READ | MprotectFlags::WRITE).ok()?;
            entry.store(function as usize, SeqCst);
            if is_protected {
                mprotect(page, PAGE, MprotectFlags::READ).ok()?;
            }
        }
    }
    Some(())
}
