//! The functions that we export and an older C library lacks.
//!
//! A program that looks for one, by `dlsym` or a weak symbol, finds ours. So it has to work with nothing behind it.

use std::arch::asm;
use std::ffi::CStr;
use std::mem::MaybeUninit;

use libc::*;
use rustix::fs::{Mode, OFlags, RawDir};
use rustix::io::Errno;
use rustix::process::Resource;

use crate::entry::{Args, fail, find};
use crate::fd::Fd;

const CWD: usize = AT_FDCWD as usize;

/// The address of a function that takes its arguments as an array.
macro_rules! function {
    (|$args:ident| $body:expr) => {{
        extern "C" fn function(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            let $args: Args = [a, b, c, d, e, f];
            $body
        }
        (function as *const ()).addr()
    }};
}

/// What does the work of a function that the C library doesn't have.
pub fn substitute(name: &CStr) -> Option<usize> {
    Some(match name.to_bytes() {
        b"stat" | b"stat64" => function!(|a| call(SYS_newfstatat, [CWD, a[0], a[1], 0, 0, 0])),
        b"lstat" | b"lstat64" => {
            function!(|a| call(SYS_newfstatat, [CWD, a[0], a[1], AT_SYMLINK_NOFOLLOW as usize, 0, 0]))
        }
        b"fstat" | b"fstat64" => function!(|a| call(SYS_fstat, a)),
        b"fstatat" | b"fstatat64" => function!(|a| call(SYS_newfstatat, a)),
        b"statx" => function!(|a| call(SYS_statx, a)),
        b"mknod" => function!(|a| make([CWD, a[0], a[1], a[2], 0, 0])),
        b"mknodat" => function!(|a| make(a)),
        b"renameat2" => function!(|a| call(SYS_renameat2, a)),
        b"getdents64" => function!(|a| call(SYS_getdents64, a)),
        b"copy_file_range" => function!(|a| call(SYS_copy_file_range, a)),
        // The kernel has room for a second half of the offset.
        b"preadv2" | b"preadv64v2" => function!(|a| call(SYS_preadv2, [a[0], a[1], a[2], a[3], 0, a[4]])),
        b"pwritev2" | b"pwritev64v2" => function!(|a| call(SYS_pwritev2, [a[0], a[1], a[2], a[3], 0, a[4]])),
        b"execveat" => function!(|a| call(SYS_execveat, a)),
        b"close_range" => function!(|a| call(SYS_close_range, a)),
        b"closefrom" => function!(|a| close_from((a[0] as i32).max(0))),
        b"fcntl64" => find(c"fcntl")?,
        // After the bare system call, the C library would take the child's thread for the parent's.
        b"_Fork" => find(c"fork")?,
        _ => return None,
    })
}

/// The library that had a function before 2.34, and its version there.
pub fn former_home(name: &CStr) -> Option<(&'static CStr, &'static CStr)> {
    match name.to_bytes() {
        b"forkpty" => Some((c"libutil.so.1", c"GLIBC_2.2.5")),
        b"lio_listio" | b"lio_listio64" => Some((c"librt.so.1", c"GLIBC_2.4")),
        name => name.starts_with(b"aio_").then_some((c"librt.so.1", c"GLIBC_2.2.5")),
    }
}

/// A module may have brought that library in for itself alone, where `find` can't see it.
pub fn load(name: &CStr) -> Option<usize> {
    let (library, version) = former_home(name)?;
    // SAFETY: the strings end in NUL, and the library is never closed.
    let found = unsafe {
        let library = Some(dlopen(library.as_ptr(), RTLD_LAZY)).filter(|it| !it.is_null())?;
        dlvsym(library, name.as_ptr(), version.as_ptr()).addr()
    };
    (found != 0).then_some(found)
}

/// The C library's `syscall` would come back to our hook.
pub fn bare_call(number: c_long, args: Args) -> isize {
    let result: isize;
    // SAFETY: the arguments are those that the program gave to the function of this call.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") number as isize => result,
            in("rdi") args[0], in("rsi") args[1], in("rdx") args[2],
            in("r10") args[3], in("r8") args[4], in("r9") args[5],
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    result
}

pub fn call(number: c_long, args: Args) -> isize {
    let result = bare_call(number, args);
    if (-4095..0).contains(&result) { fail(Errno::from_raw_os_error(-result as i32)) } else { result }
}

/// The kernel would cut a device's number to 32 bits.
fn make(args: Args) -> isize {
    if u32::try_from(args[3]).is_ok() { call(SYS_mknodat, args) } else { fail(Errno::INVAL) }
}

/// It has no way to fail, so it doesn't rely on a new kernel, or on `/proc`.
fn close_from(first: i32) -> isize {
    if call(SYS_close_range, [first as usize, u32::MAX as usize, 0, 0, 0, 0]) != 0
        && close_listed(first).is_none()
    {
        let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
        (first as usize..limit as usize).for_each(|fd| _ = call(SYS_close, [fd, 0, 0, 0, 0, 0]));
    }
    0
}

fn close_listed(first: i32) -> Option<()> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let list = Fd::new(rustix::fs::open(c"/proc/self/fd", flags, Mode::empty()).ok()?);
    let mut buffer = [MaybeUninit::uninit(); 512];
    let mut entries = RawDir::new(&list, &mut buffer);
    while let Some(entry) = entries.next() {
        let fd = entry.ok()?.file_name().to_str().ok()?.parse::<i32>().ok();
        if let Some(fd) = fd.filter(|fd| *fd >= first && *fd != list.number()) {
            call(SYS_close, [fd as usize, 0, 0, 0, 0, 0]);
        }
    }
    Some(())
}
