//! Voids an answer that is about to be sent too late.
//!
//! The whole node can be stopped just after it has looked at the clock. When it goes on, a signal's handler runs before
//! anything else that the thread does. So a timer sends one, whose handler invalidates the inode.

use std::fs::File;
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use shoal_format::Ino;

use crate::revoker::{NO_PAGES, invalidate};

const SIGNAL: Signal = Signal::SIGVTALRM;

extern "C" fn void(_: libc::c_int, about: *mut libc::siginfo_t, _: *mut libc::c_void) {
    let errno = nix::errno::Errno::last_raw();
    // SAFETY: only our timers send this signal with that code. The value points into the stack of the thread that gets it, and outlives the timer.
    unsafe {
        if (*about).si_code == libc::SI_TIMER {
            let (connection, ino) = *(*about).si_value().sival_ptr.cast::<(&File, Ino)>();
            let _ = invalidate(connection, ino, NO_PAGES, 0);
        }
    }
    nix::errno::Errno::set_raw(errno);
}

/// If `send` is still running so long `after_boot`, the inode is invalidated before it goes on. It is told whether that could be arranged.
pub fn with(after_boot: Duration, inode: (&File, Ino), send: impl FnOnce(bool)) {
    static HANDLING: LazyLock<nix::Result<()>> = LazyLock::new(|| {
        let action = SigAction::new(SigHandler::SigAction(void), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler makes one system call, and allocates nothing.
        unsafe { sigaction(SIGNAL, &action) }.map(drop)
    });
    let (thread_id, si_value) = (nix::unistd::gettid().as_raw(), &raw const inode as libc::intptr_t);
    let timer = HANDLING.and_then(|()| {
        SigSet::from(SIGNAL).thread_unblock()?;
        let event = SigEvent::new(SigevNotify::SigevThreadId { signal: SIGNAL, thread_id, si_value });
        let mut timer = Timer::new(ClockId::CLOCK_BOOTTIME, event)?;
        timer.set(Expiration::OneShot(after_boot.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
        Ok(timer)
    });
    send(timer.is_ok());
}

#[cfg(test)]
mod tests {
    use shoal_env::{Instant, RealHost};

    use super::*;

    #[test]
    fn only_an_answer_that_is_late_finds_its_inode_invalidated() {
        for (millis, bytes) in [(3_600_000, 0), (1, 40)] {
            let connection =
                File::from(rustix::fs::memfd_create("", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
            let deadline = RealHost::now() - Instant::default() + Duration::from_millis(millis);
            with(deadline, (&connection, Ino::ROOT), |is_arranged| {
                std::thread::sleep(Duration::from_millis(200));
                assert_eq!((is_arranged, connection.metadata().unwrap().len()), (true, bytes));
            });
        }
    }
}
