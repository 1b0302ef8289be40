//! Fails a dead node's requests, for a warden that has no way to abort the connection, as an ordinary user's may not.
//!
//! The connection ends by itself with its last descriptor. But a thread that notifies the kernel, the node's or the
//! warden's, keeps one open while it waits for a page, and no signal ends that wait. Failing the page's read does.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Once;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_setfl};

/// The kernel refuses a buffer that couldn't take the largest write.
const ROOM: usize = 2 << 20;
const NAP: Duration = Duration::from_millis(10);
/// Puts the requests that the node has read back into the queue. Linux before 6.9 refuses it.
const NOTIFY_RESEND: i32 = 7;

/// They take about a second. An older one keeps its caller waiting, and whoever needs its lock, until `umount -f`.
const MOST_EARLIER: usize = 1 << 21;

/// It is readable once all the node's threads have ended.
pub struct LastRequests(OwnedFd);

impl LastRequests {
    /// `node` is a `pidfd`.
    pub fn of(node: OwnedFd) -> Self {
        Self(node)
    }

    pub fn node_ends_within(&self, time: Duration) -> bool {
        is_readable(self.0.as_fd(), time)
    }

    /// Returns once the warden's exit will end the connection, or the node is there to answer. `death` is readable if it isn't.
    pub fn fail(&self, connection: &File, death: BorrowedFd) {
        let mut request = room();
        loop {
            let is_dead = is_readable(death, Duration::ZERO);
            let is_stuck = is_dead && !is_readable(self.0.as_fd(), Duration::ZERO);
            if !is_stuck && is_only_thread() {
                return;
            } else if !is_dead {
                is_readable(death, NAP);
                continue;
            }
            if !answer_next(connection, &mut request, |_| None) {
                return;
            }
        }
    }
}

/// Of its `fuse_in_header`.
pub struct Request {
    pub opcode: u32,
    pub node: u64,
    pub thread: u32,
}

pub fn room() -> Vec<u8> {
    vec![0; ROOM]
}

fn resend(mut connection: &File) -> bool {
    connection.write(&message(NOTIFY_RESEND, &[0; 8], &[])).is_ok()
}

/// Waits a moment for a request, and fails it unless there is an `answer`. False if the connection has been aborted.
pub fn answer_next(
    mut connection: &File,
    room: &mut [u8],
    answer: impl Fn(Request) -> Option<Vec<u8>>,
) -> bool {
    // Each time, since a dying thread may have read one more.
    let is_resent = resend(connection);
    let _ = fcntl_setfl(connection, OFlags::NONBLOCK);
    is_readable(connection.as_fd(), NAP);
    if let Err(error) = connection.read(room) {
        return matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted);
    }
    let word = |place: usize| u32::from_ne_bytes(room.as_chunks().0[place]);
    let node = u64::from_ne_bytes(room.as_chunks().0[2]);
    let answer = answer(Request { opcode: word(1), node, thread: word(8) });
    let (code, body) = answer.map_or((-libc::ENOTCONN, Vec::new()), |body| (0, body));
    let _ = connection.write(&message(code, &room[8..16], &body));
    if !is_resent {
        fail_earlier(connection, u64::from_ne_bytes(room.as_chunks().0[1]));
    }
    true
}

/// Where the kernel won't send again what the node had read. It numbers requests in twos, and refuses an answer to one that is over.
fn fail_earlier(connection: &File, request: u64) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let Ok(mut connection) = connection.try_clone() else { return };
        let fail =
            move |half: u64| _ = connection.write(&message(-libc::ENOTCONN, &(2 * half).to_ne_bytes(), &[]));
        let _ = std::thread::Builder::new()
            .spawn(move || (1..request / 2).rev().take(MOST_EARLIER).for_each(fail));
    });
}

/// It begins with a `fuse_out_header`.
fn message(code: i32, request: &[u8], body: &[u8]) -> Vec<u8> {
    [&(16 + body.len() as u32).to_ne_bytes(), &code.to_ne_bytes(), request, body].concat()
}

pub fn is_readable(file: BorrowedFd, patience: Duration) -> bool {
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
