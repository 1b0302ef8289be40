//! How a call gets here, and on to the C library.
//!
//! Each function that we stand in for saves its arguments, asks its hook, and then either returns the answer or
//! *jumps* to the function that it hides. So no frame of ours is on the stack during the real call, which may take
//! any number of arguments, return twice, or be cancelled.

use std::arch::naked_asm;
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::Errno;

use crate::{descriptors, missing, process};

/// The first six, as they were in their registers.
pub type Args = [usize; 6];

/// What to return, or `None` to let the C library make the call.
pub type Answer = Option<isize>;

pub struct Hook {
    pub name: &'static CStr,
    pub before: fn(&Args) -> Answer,
    /// The function that it hides, once that is known.
    pub next: AtomicUsize,
}

impl Hook {
    pub fn next(&self) -> usize {
        if self.next.load(Relaxed) == 0 {
            let found = find(self.name)
                .or_else(|| missing::substitute(self.name))
                .or_else(|| missing::load(self.name));
            self.next.store(found.unwrap_or((unsupported as *const ()).addr()), Relaxed);
        }
        self.next.load(Relaxed)
    }

    /// Finds the function ahead of any call, unless that would load a library which the program may never use.
    pub fn prepare(&self) {
        match missing::former_home(self.name) {
            Some(_) => self.next.store(find(self.name).unwrap_or(0), Relaxed),
            None => _ = self.next(),
        }
    }
}

/// The functions that the C library has in two forms, and the version of the newer. Before 2.36 `dlsym` gave the older.
const NEWER: [(&CStr, &CStr); 5] = [
    (c"realpath", c"GLIBC_2.3"),
    (c"posix_spawn", c"GLIBC_2.15"),
    (c"posix_spawnp", c"GLIBC_2.15"),
    (c"lio_listio", c"GLIBC_2.4"),
    (c"lio_listio64", c"GLIBC_2.4"),
];

/// In the libraries that come after ours. Some functions are there only for old programs, under their versions.
pub fn find(name: &CStr) -> Option<usize> {
    // SAFETY: the strings end in NUL. `dlerror` takes away the message that a failure has left.
    unsafe {
        let of_version =
            |version: &CStr| libc::dlvsym(libc::RTLD_NEXT, name.as_ptr(), version.as_ptr()).addr();
        // Our hook for this one would come back here.
        if name == c"dlsym" {
            return Some(of_version(c"GLIBC_2.2.5")).filter(|found| *found != 0);
        }
        let found = libc::dlsym(libc::RTLD_NEXT, name.as_ptr()).addr();
        let choices = match NEWER.iter().find(|(known, _)| *known == name) {
            _ if found == 0 => [c"GLIBC_2.2.5", c"GLIBC_2.4"].map(of_version),
            // If it is any other, it may be that of another preloaded library.
            Some((_, newer)) if found == of_version(c"GLIBC_2.2.5") => [of_version(newer), found],
            Some(_) => [found; 2],
            None => return Some(found),
        };
        libc::dlerror();
        choices.into_iter().find(|found| *found != 0)
    }
}

extern "C" fn unsupported() -> isize {
    fail(Errno::NOSYS)
}

pub fn fail(error: Errno) -> isize {
    // SAFETY: every thread has one.
    unsafe { *libc::__errno_location() = error.raw_os_error() };
    -1
}

/// Returned in two registers.
#[repr(C)]
struct Verdict {
    answer: isize,
    /// 0 if there is an answer.
    next: usize,
}

extern "C" fn decide(hook: &Hook, args: &Args) -> Verdict {
    // A process that has confined itself may be killed for any call of ours.
    let stands_aside = process::is_off() && !descriptors::are_any();
    match if stands_aside { None } else { (hook.before)(args) } {
        Some(answer) => Verdict { answer, next: 0 },
        None => Verdict { answer: 0, next: hook.next() },
    }
}

/// Entered by a jump, with the hook in `r11`.
#[unsafe(naked)]
pub extern "C" fn enter() {
    naked_asm!(
        ".cfi_startproc",
        "sub rsp, 184",
        ".cfi_adjust_cfa_offset 184",
        "mov [rsp], rdi; mov [rsp + 8], rsi; mov [rsp + 16], rdx; mov [rsp + 24], rcx",
        "mov [rsp + 32], r8; mov [rsp + 40], r9; mov [rsp + 48], rax",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
        "movups [rsp + 56 + 16 * \\n], xmm\\n",
        ".endr",
        "mov rdi, r11; mov rsi, rsp",
        "call {decide}",
        "mov r11, rdx",
        "test r11, r11; cmovnz rax, [rsp + 48]",
        "mov rdi, [rsp]; mov rsi, [rsp + 8]; mov rdx, [rsp + 16]; mov rcx, [rsp + 24]",
        "mov r8, [rsp + 32]; mov r9, [rsp + 40]",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
        "movups xmm\\n, [rsp + 56 + 16 * \\n]",
        ".endr",
        "add rsp, 184",
        ".cfi_adjust_cfa_offset -184",
        "test r11, r11; jz 2f",
        "jmp r11",
        "2: ret",
        ".cfi_endproc",
        decide = sym decide,
    )
}

/// Makes a module for each name, with its `HOOK` and its `function`. The attribute goes on the latter.
macro_rules! hook {
    ($name:ident, $before:expr $(, #[$attribute:meta])?) => {
        #[allow(non_snake_case)]
        mod $name {
            #[allow(unused_imports)]
            use super::*;

            pub static HOOK: $crate::entry::Hook = $crate::entry::Hook {
                name: match std::ffi::CStr::from_bytes_with_nul(concat!(stringify!($name), "\0").as_bytes()) {
                    Ok(name) => name,
                    Err(_) => unreachable!(),
                },
                before: $before,
                next: std::sync::atomic::AtomicUsize::new(0),
            };

            #[unsafe(naked)]
            $(#[$attribute])?
            pub extern "C" fn function() {
                std::arch::naked_asm!("lea r11, [rip + {}]", "jmp {}", sym HOOK, sym $crate::entry::enter)
            }
        }
    };
}
pub(crate) use hook;
