//! Fails a dead node's requests, for a warden that has no way to abort the connection, as an ordinary user's may not.
//!
//! The connection ends by itself with its last descriptor. But a thread that notifies the kernel, the node's or the
//! warden's, keeps one open while it waits for a page, and no signal ends that wait. Failing the page's read does.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_setfl};

/// The kernel refuses a buffer that couldn't take the largest write.
const ROOM: usize = 2 << 20;
const NAP: Duration = Duration::from_millis(10);
/// Puts the requests that the node has read back into the queue. Linux before 6.9 refuses it.
const NOTIFY_RESEND: i32 = 7;

/// It is readable once all the node's threads have ended.
pub struct LastRequests(OwnedFd);

impl LastRequests {
    /// `node` is a `pidfd`.
    pub fn of(node: OwnedFd) -> Self {
        Self(node)
    }

    /// Returns once the warden's exit will end the connection, or the node is there to answer. `death` is readable if it isn't.
    pub fn fail(&self, mut connection: &File, death: BorrowedFd) {
        let mut request = vec![0; ROOM];
        loop {
            let is_dead = is_readable(death, Duration::ZERO);
            let is_stuck = is_dead && !is_readable(self.0.as_fd(), Duration::ZERO);
            if !is_stuck && is_only_thread() {
                return;
            } else if !is_dead {
                is_readable(death, NAP);
                continue;
            }
            // Each time, since a dying thread may have read one more.
            let _ = connection.write(&header(NOTIFY_RESEND, &[0; 8]));
            let _ = fcntl_setfl(connection, OFlags::NONBLOCK);
            is_readable(connection.as_fd(), NAP);
            match connection.read(&mut request) {
                Ok(_) => _ = connection.write(&header(-libc::ENOTCONN, &request[8..16])),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                // It has been aborted.
                Err(_) => return,
            }
        }
    }
}

/// A `fuse_out_header` with nothing after it.
fn header(code: i32, request: &[u8]) -> Vec<u8> {
    [&16u32.to_ne_bytes(), &code.to_ne_bytes(), request].concat()
}

fn is_readable(file: BorrowedFd, patience: Duration) -> bool {
    poll(&mut [PollFd::new(&file, PollFlags::IN)], patience.try_into().ok().as_ref())
        .is_ok_and(|ready| ready > 0)
}

/// Of those that can be waiting for a page.
fn is_only_thread() -> bool {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let status = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("status")).ok();
    threads.filter_map(status).filter(|it| it.contains("\nState:\tD") || it.contains("\nState:\tR")).count()
        <= 1
}
