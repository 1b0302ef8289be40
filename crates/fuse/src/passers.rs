//! Tells a check of a directory's permissions from a `stat`. Linux sends the same `GETATTR` for both.
//!
//! The caller sleeps until we answer, so its system call or else its kernel stack shows which it is. Only root can read the stack. Whoever
//! isn't seen to be checking permissions is taken to want the times, which costs time but is always right.
//!
//! This can go once directories' attributes have a timeout for permission checks alone, or `GETATTR` says what is wanted.

use std::fs::File;
use std::io::Read;

use shoal_env::Env;

use crate::callers;

/// The usual calls of a directory's writers. None gives attributes, and that is quicker to see than a stack.
const WRITING: &[i64] = &[
    libc::SYS_openat,
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_unlinkat,
    libc::SYS_renameat2,
    libc::SYS_setxattr,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_unlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
];

pub async fn checks_permission(env: &Env, thread: u32) -> bool {
    // This waits until the caller sleeps. The stack of one that is running can't be trusted.
    let look = move || {
        callers::own_call_of(thread)
            .is_some_and(|(call, _)| WRITING.contains(&call) || is_in_permission(thread))
    };
    thread != 0 && env.blocking(look).await
}

fn is_in_permission(thread: u32) -> bool {
    let mut stack = [0; 4096];
    let read = File::open(format!("/proc/{thread}/stack")).and_then(|mut file| file.read(&mut stack));
    read.is_ok_and(|len| String::from_utf8_lossy(&stack[..len]).contains("] fuse_permission+"))
}
