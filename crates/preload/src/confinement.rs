//! Whether a program was confined before it began. Its filter may kill it for any call that it doesn't make itself.
//!
//! Whoever confines itself first gives up new privileges. The filter of a container, or of root's service, comes without
//! that as a rule, and allows the ordinary calls on files. We ask `/proc`, since that takes only the loader's own calls.

use rustix::fs::{CWD, Mode, OFlags, openat};

use crate::fd::Fd;

/// Also true if it can't be told.
pub fn is_inherited() -> bool {
    let mut status = [0; 4096];
    let file =
        openat(CWD, c"/proc/self/status", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).map(Fd::new);
    let len = file.and_then(|file| rustix::io::read(file, &mut status)).unwrap_or(0);
    let mut lines = status[..len].split(|byte| *byte == b'\n');
    !lines.any(|line| matches!(line, b"NoNewPrivs:\t0" | b"Seccomp:\t0"))
}
