//! Whether a program was confined before it began. Its filter may kill it for any call that it doesn't make itself.
//!
//! Nobody can read a filter, so `shoal run` tries it: it starts a process that only makes each of our calls. If that
//! survives and is refused none, programs are told how many filters it had. They can only gain more, so one with as many has the same.
//! We ask `/proc` for the number, since that takes only the loader's own calls.

use std::ffi::CStr;

use libc::*;
use rustix::fs::{CWD, Mode, OFlags, openat};
use shoal_ring::{REHEARSAL_CODE, REHEARSAL_VARIABLE, TRIED_FILTERS_VARIABLE};

use crate::fd::Fd;

const NONE: c_int = -1;

/// Every system call that the library makes, with each command or flag that a filter may go by. None has an effect that outlasts the process.
const CALLS: &[(c_long, &[c_int])] = &[
    (SYS_statx, &[NONE, 0, AT_EMPTY_PATH | AT_STATX_DONT_SYNC]),
    (SYS_openat, &[NONE, 0, O_PATH | O_CLOEXEC]),
    (SYS_openat, &[NONE, 0, O_CREAT | O_RDWR | O_CLOEXEC | O_NOCTTY]),
    (SYS_openat, &[NONE, 0, O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC]),
    (SYS_mkdirat, &[NONE]),
    (SYS_rt_sigaction, &[]),
    (SYS_getxattr, &[]),
    (SYS_setxattr, &[]),
    (SYS_fsetxattr, &[NONE]),
    (SYS_fstatfs, &[NONE]),
    (SYS_lseek, &[NONE]),
    (SYS_dup, &[NONE]),
    (SYS_ppoll, &[0, 1]),
    (SYS_dup3, &[NONE, NONE, O_CLOEXEC]),
    (SYS_fcntl, &[NONE, F_GETFD]),
    (SYS_fcntl, &[NONE, F_GETFL]),
    (SYS_fcntl, &[NONE, F_SETFL]),
    (SYS_fcntl, &[NONE, F_DUPFD_CLOEXEC]),
    (SYS_socket, &[AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC]),
    (SYS_setsockopt, &[NONE, SOL_SOCKET, SO_SNDTIMEO_NEW]),
    (SYS_setsockopt, &[NONE, SOL_SOCKET, SO_RCVTIMEO_NEW]),
    (SYS_connect, &[NONE]),
    (SYS_recvmsg, &[NONE, 0, MSG_CMSG_CLOEXEC]),
    (SYS_shutdown, &[NONE, SHUT_WR]),
    (SYS_mmap, &[0, 0, PROT_READ | PROT_WRITE, MAP_SHARED, NONE]),
    (SYS_munmap, &[]),
    (SYS_mprotect, &[0, 0, PROT_READ | PROT_WRITE]),
    (SYS_madvise, &[0, 0, MADV_WIPEONFORK]),
    (SYS_madvise, &[0, 0, MADV_DONTFORK]),
    (SYS_madvise, &[0, 0, MADV_POPULATE_WRITE]),
    (SYS_futex, &[0, FUTEX_WAIT]),
    (SYS_futex, &[0, FUTEX_WAKE]),
    (SYS_futex, &[0, FUTEX_WAIT | FUTEX_PRIVATE_FLAG]),
    (SYS_futex, &[0, FUTEX_WAKE | FUTEX_PRIVATE_FLAG]),
    (SYS_rt_sigprocmask, &[NONE, 0, 0, 8]),
    (SYS_prlimit64, &[0, RLIMIT_NOFILE as c_int]),
    (SYS_prctl, &[PR_GET_SECCOMP]),
    (SYS_clock_gettime, &[CLOCK_BOOTTIME]),
    (SYS_getrandom, &[0, 0, GRND_NONBLOCK as c_int]),
    (SYS_umask, &[]),
    (SYS_get_robust_list, &[]),
    (SYS_sched_yield, &[]),
    (SYS_getpid, &[]),
    (SYS_gettid, &[]),
];

fn variable(name: &CStr) -> Option<&'static [u8]> {
    // SAFETY: the program hasn't begun, so nothing changes the environment.
    unsafe { getenv(name.as_ptr()).as_ref().map(|value| CStr::from_ptr(value).to_bytes()) }
}

/// Ends the process, one way or the other, if it was started for this.
pub fn rehearse_if_asked() {
    if variable(REHEARSAL_VARIABLE).is_none() {
        return;
    }
    let no_core = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
    let _ = rustix::process::setrlimit(rustix::process::Resource::Core, no_core);
    for (number, arguments) in CALLS {
        let [a, b, c, d, e, f] =
            std::array::from_fn(|at| arguments.get(at).map_or(0, |it| c_long::from(*it)));
        let result: c_long;
        // SAFETY: every pointer is null.
        unsafe {
            std::arch::asm!("syscall", inlateout("rax") *number => result, in("rdi") a, in("rsi") b, in("rdx") c,
                in("r10") d, in("r8") e, in("r9") f, lateout("rcx") _, lateout("r11") _, options(nostack));
        }
        // Any other error is a filter's, and the real call would get it too.
        if result < 0 && !matches!(-result as c_int, EBADF | EFAULT | EINVAL) {
            // SAFETY: there is nothing to save.
            unsafe { _exit(EXIT_FAILURE) }
        }
    }
    // SAFETY: there is nothing to save.
    unsafe { _exit(REHEARSAL_CODE) }
}

/// Whether it has a filter that hasn't been tried. Also true if it can't be told.
pub fn is_inherited() -> bool {
    let mut status = [0; 4096];
    let file =
        openat(CWD, c"/proc/self/status", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).map(Fd::new);
    let len = file.and_then(|file| rustix::io::read(file, &mut status)).unwrap_or(0);
    let field = |name: &[u8]| {
        let mut lines = status[..len].split_inclusive(|byte| *byte == b'\n');
        lines.find_map(|line| line.strip_prefix(name)?.strip_suffix(b"\n"))
    };
    match field(b"Seccomp_filters:\t") {
        Some(filters) => filters != b"0" && Some(filters) != variable(TRIED_FILTERS_VARIABLE),
        // A kernel without filters goes straight on to the next field.
        None => field(b"Speculation_Store_Bypass:").is_none() || field(b"Seccomp:").is_some(),
    }
}
