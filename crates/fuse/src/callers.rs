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

/// Whether a write has `RWF_APPEND` or `RWF_NOAPPEND`, if it has either. The request has only the flags that
/// the file is open with, and for an append the end as the kernel last saw it.
pub fn appends(thread: u32) -> Option<bool> {
    let call = call_of(thread)?;
    let [number, _, _, _, _, _, flags, stack, _] = Vec::from_iter(call.split(' '))[..] else { return None };
    // A worker of `io_uring` has no stack of its own, and shows the call during which it was started.
    if number.parse() != Ok(libc::SYS_pwritev2) || stack == "0x0" {
        return None;
    }
    let flags = u64::from_str_radix(flags.strip_prefix("0x")?, 16).ok()? as i32;
    (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}

/// The first argument of a call that takes a descriptor.
pub fn descriptor(thread: u32) -> Option<u32> {
    // The kernel ignores the upper half.
    Some(u64::from_str_radix(call_of(thread)?.split(' ').nth(1)?.strip_prefix("0x")?, 16).ok()? as u32)
}
