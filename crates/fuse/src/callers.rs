//! What FUSE doesn't say about the call behind a request. The caller sleeps in it until we answer, so `/proc` has it.
//!
//! All of this blocks.

use std::time::Duration;

/// The caller may not have gone to sleep yet. On a crowded machine that can take this many naps.
const NAPS: u32 = 50_000;
const NAP: Duration = Duration::from_micros(20);

/// The call's number, six arguments, and the stack and instruction pointers. `None` if it can't be seen.
fn call_of(thread: u32) -> Option<String> {
    for _ in 0..NAPS {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            return Some(call);
        }
        std::thread::sleep(NAP);
    }
    None
}

/// The number and last argument of the call that a thread is in.
fn own_call_of(thread: u32) -> Option<(i64, u64)> {
    let call = call_of(thread)?;
    let [number, _, _, _, _, _, last, stack, _] = Vec::from_iter(call.split(' '))[..] else { return None };
    // A worker of `io_uring` has no stack of its own, and shows the call during which it was started.
    let last = u64::from_str_radix(last.strip_prefix("0x")?, 16).ok().filter(|_| stack != "0x0")?;
    Some((number.parse().ok()?, last))
}

/// Whether a write appends, given whether its file is open for appending. The request lacks `RWF_APPEND` and
/// `RWF_NOAPPEND`. `None` unless the call is one whose flags we can see.
pub fn appends(thread: u32, is_open_so: bool) -> Option<bool> {
    use libc::{RWF_APPEND, RWF_NOAPPEND};
    match own_call_of(thread)? {
        (libc::SYS_pwritev2, flags) if flags as i32 & (RWF_APPEND | RWF_NOAPPEND) != 0 => {
            Some(flags as i32 & RWF_APPEND != 0)
        }
        (
            libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2,
            _,
        )
        | (libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range, _) => Some(is_open_so),
        _ => None,
    }
}

/// Whether a truncation is known to be a program's, and not the kernel's own.
pub fn truncates(thread: u32) -> bool {
    matches!(own_call_of(thread), Some((libc::SYS_ftruncate, _)))
}

/// The first argument of a call that takes a descriptor.
pub fn descriptor(thread: u32) -> Option<u32> {
    // The kernel ignores the upper half.
    Some(u64::from_str_radix(call_of(thread)?.split(' ').nth(1)?.strip_prefix("0x")?, 16).ok()? as u32)
}
