//! Finds out whether a write is an append, which FUSE doesn't always say.
//!
//! A request has the flags that its file is open with, but not the `RWF_APPEND` or `RWF_NOAPPEND` of its
//! call. The kernel just puts in the end as it last saw it, and another node may append first. The
//! caller sleeps in that call until we answer, so `/proc` has its arguments.

use std::time::Duration;

/// The caller may not have gone to sleep yet. On a crowded machine that can take this many naps.
const NAPS: u32 = 50_000;
const NAP: Duration = Duration::from_micros(20);

/// `None` if its call says nothing, or can't be seen. This blocks.
pub fn said_by(thread: u32) -> Option<bool> {
    for _ in 0..NAPS {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            return said_in(&call);
        }
        std::thread::sleep(NAP);
    }
    None
}

/// `call` is its number, and six arguments in hexadecimal.
fn said_in(call: &str) -> Option<bool> {
    let mut words = call.split(' ');
    if words.next()?.parse() != Ok(libc::SYS_pwritev2) {
        return None;
    }
    let flags = u64::from_str_radix(words.nth(5)?.strip_prefix("0x")?, 16).ok()? as i32;
    (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}
