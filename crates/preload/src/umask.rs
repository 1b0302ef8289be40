//! A lease carries the umask, which a bare system call can change unseen. So the kernel is asked before anything is made.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicU8};

use rustix::fs::{CWD, Mode, OFlags, openat};
use rustix::process::umask;

use crate::fd::Fd;
use crate::process::Process;

/// The C library's flag, which it has since 2.32.
static IS_SINGLE_THREADED: AtomicPtr<AtomicU8> = AtomicPtr::new(std::ptr::null_mut());

pub fn prepare() {
    // SAFETY: the strings end in NUL. `dlerror` takes away the message that a failure has left.
    unsafe {
        let flag =
            libc::dlvsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr(), c"GLIBC_2.32".as_ptr());
        IS_SINGLE_THREADED.store(flag.cast(), Relaxed);
        libc::dlerror();
    }
}

impl Process {
    /// Forgets the leases and permits of a former umask. `None` if it can't be read.
    pub fn check_umask(&mut self) -> Option<()> {
        // SAFETY: the C library is never unloaded.
        let is_alone =
            unsafe { IS_SINGLE_THREADED.load(Relaxed).as_ref() }.is_some_and(|it| it.load(Relaxed) != 0);
        // The call reads the umask only by setting it. Signals are blocked, but another thread could make a file meanwhile.
        let now = if is_alone { umask(self.umask) } else { from_proc()? };
        if std::mem::replace(&mut self.umask, now) != now {
            if is_alone {
                umask(now);
            }
            self.forget_leases();
        }
        Some(())
    }
}

fn from_proc() -> Option<Mode> {
    // It is on the second line, after the program's name.
    let mut status = [0; 128];
    let file = openat(CWD, c"/proc/thread-self/status", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let len = rustix::io::read(file.map(Fd::new).ok()?, &mut status).ok()?;
    let digits =
        status[..len].split(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(b"Umask:\t"))?;
    u32::from_str_radix(str::from_utf8(digits).ok()?, 8).ok().map(Mode::from_raw_mode)
}
