//! Gives a socket to a thread that has a table of descriptors of its own.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::net::UnixStream;
use std::sync::mpsc;

/// The thread has no other descriptor.
pub fn give(stream: UnixStream, work: impl FnOnce(UnixStream) + Send + 'static) -> io::Result<()> {
    let number = stream.as_raw_fd();
    // SAFETY: nothing else in the thread's own table has an owner there.
    let own = move || unsafe {
        libc::syscall(libc::SYS_close_range, number + 1, u32::MAX, 0);
        libc::syscall(libc::SYS_close_range, 0, number - 1, 0);
        UnixStream::from_raw_fd(number)
    };
    hand_over(stream, move || work(own()))
}

/// Closes a stranger's connection without waiting. That closes whatever descriptors it has sent, and a socket can be
/// set to linger for ever at its last close. The kernel lets none linger for a thread that is exiting.
pub fn discard(stream: UnixStream) {
    let _ = hand_over(stream, || ());
}

/// `work` begins with a copy of every descriptor, once the other threads have let go of this one.
fn hand_over(stream: UnixStream, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let ((parting, parted), (_closing, closed)) = (mpsc::channel::<()>(), mpsc::channel::<()>());
    std::thread::Builder::new().spawn(move || {
        // SAFETY: this closes nothing, and the thread passes no descriptor to another. Containers forbid `unshare`.
        let is_apart =
            unsafe { libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_UNSHARE) }
                == 0;
        drop(parting);
        let _ = closed.recv();
        is_apart.then(work)
    })?;
    let _ = parted.recv();
    drop(stream);
    Ok(())
}
