//! Waits awake for the next call of a program that makes one after another.
//!
//! Such a program and the mount's thread take turns, each on a core of its own, and waking a core that has
//! gone to sleep takes longer than most calls do. Lingering saves one of a call's two wake-ups.
//!
//! It uses only time that nobody else wants: it needs a machine that isn't crowded, and yields as it spins.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_env::Instant;
use shoal_node::Node;

/// Answers this close together are taken to be in a row.
const IN_A_ROW: Duration = Duration::from_millis(1);
/// How long we believe that the machine has room.
const ROOMY_FOR: Duration = Duration::from_millis(20);
/// And that it hasn't, at first. A commit or a search crowds any machine for a moment.
const BURST: Duration = Duration::from_micros(500);
/// That doubles up to this. Hundreds of mounts on one machine shouldn't all keep asking.
const CROWDED_FOR: Duration = Duration::from_millis(250);

static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

#[derive(Default)]
pub struct Linger {
    /// `/dev/fuse`.
    requests: OnceLock<OwnedFd>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    last_answer: Instant,
    has_room: bool,
    crowded_for: Duration,
    look_again: Instant,
}

impl Linger {
    pub fn start(&self, requests: BorrowedFd) -> io::Result<()> {
        LazyLock::force(&CORES);
        let _ = self.requests.set(requests.try_clone_to_owned()?);
        Ok(())
    }

    /// For the mount's thread, after an answer. It returns as soon as there is another request.
    pub fn wait(&self, node: &Node) {
        let Some(requests) = self.requests.get().filter(|_| self.is_worthwhile(node)) else { return };
        let mut requests = [PollFd::new(requests, PollFlags::IN)];
        spin(node, || poll(&mut requests, Some(&Timespec::default())) != Ok(0));
    }

    /// For a thread that has just answered a call.
    pub fn is_worthwhile(&self, node: &Node) -> bool {
        !node.settings().linger.is_zero()
            && self.seen.lock().is_worthwhile(node.env().now(), || has_room(*CORES))
    }
}

pub fn spin(node: &Node, mut has_call: impl FnMut() -> bool) {
    let until = node.env().now() + node.settings().linger;
    while !has_call() && node.env().now() < until {
        std::thread::yield_now();
    }
}

impl Seen {
    fn is_worthwhile(&mut self, now: Instant, has_room: impl FnOnce() -> bool) -> bool {
        if now - std::mem::replace(&mut self.last_answer, now) > IN_A_ROW {
            return false;
        }
        if now >= self.look_again {
            self.has_room = has_room();
            self.crowded_for = if self.has_room {
                self.crowded_for / 4
            } else {
                (2 * self.crowded_for).clamp(BURST, CROWDED_FOR)
            };
            self.look_again = now + if self.has_room { ROOMY_FOR } else { self.crowded_for };
        }
        self.has_room
    }
}

/// Whether the threads that want to run, on the whole machine, are fewer than two for each of our cores.
/// Lingering threads count among them, and each gives its core up to any other.
fn has_room(cores: usize) -> bool {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let running = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<usize>().ok());
    running.is_some_and(|running| running < 2 * cores)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_in_a_row_on_a_machine_with_room_are_waited_for() {
        let (mut seen, mut now) = (Seen::default(), Instant::default());
        let mut after = |wait, has_room| {
            now = now + wait;
            seen.is_worthwhile(now, || has_room)
        };
        assert!(!after(CROWDED_FOR, true) && after(IN_A_ROW, true) && !after(2 * IN_A_ROW, true));
        assert!(!after(ROOMY_FOR, false) && !after(IN_A_ROW, false) && after(IN_A_ROW, true));
        assert!(
            !after(ROOMY_FOR, false) && (0..100).all(|_| !after(IN_A_ROW, false)) && !after(IN_A_ROW, true)
        );
        assert!(!after(CROWDED_FOR, true) && after(IN_A_ROW, true));
    }
}
