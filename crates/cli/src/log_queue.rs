//! Takes a daemon's log to standard error on a thread of its own.
//!
//! A full pipe or a hung disk would otherwise stop whichever thread logs, while the others went on renewing the lease.
//! Whoever logs still waits a moment for its line, so that a healthy log is complete whenever the process ends.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex};
use std::thread::ThreadId;
use std::time::Duration;

use shoal_env::{RealHost, Threads};

/// A log that takes longer than this for a line has stalled. Nobody waits for it then, until it has caught up.
const PATIENCE: Duration = Duration::from_millis(50);
/// Lines beyond this are dropped, and counted.
const MOST_BYTES: usize = 1 << 20;

struct Queue {
    has_thread: bool,
    waiting: Vec<u8>,
    /// In bytes since the start.
    queued: u64,
    written: u64,
    is_stalled: bool,
    dropped: u64,
    /// The thread that is ending the process. No other may log any more.
    last_speaker: Option<ThreadId>,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    has_thread: false,
    waiting: Vec::new(),
    queued: 0,
    written: 0,
    is_stalled: false,
    dropped: 0,
    last_speaker: None,
});
static CHANGED: Condvar = Condvar::new();

/// Until this is called, lines are written by whoever logs them.
pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(|| {
        RealHost::put_first(Threads::NODE.priorities[0]);
        loop {
            let mut queue =
                CHANGED.wait_while(QUEUE.lock().unwrap(), |queue| queue.waiting.is_empty()).unwrap();
            let (lines, dropped) = (std::mem::take(&mut queue.waiting), std::mem::take(&mut queue.dropped));
            drop(queue);
            let _ = io::stderr().write_all(&lines);
            if dropped > 0 {
                tracing::warn!(dropped, "the log had stalled, and lines were dropped");
            }
            let mut queue = QUEUE.lock().unwrap();
            queue.written += lines.len() as u64;
            queue.is_stalled &= queue.written < queue.queued;
            CHANGED.notify_all();
        }
    })?;
    QUEUE.lock().unwrap().has_thread = true;
    Ok(())
}

/// Before the process ends. Other threads' later lines are dropped, since `shoal up` and `--background` take the last for the reason.
pub fn drain() {
    let (mut queue, patience) = (QUEUE.lock().unwrap(), Duration::from_secs(2));
    queue.last_speaker = Some(std::thread::current().id());
    drop(CHANGED.wait_timeout_while(queue, patience, |queue| queue.written < queue.queued));
}

pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock().unwrap();
        if queue.last_speaker.is_some_and(|it| it != std::thread::current().id()) {
            return Ok(line.len());
        }
        if !queue.has_thread {
            drop(queue);
            return io::stderr().write_all(line).map(|()| line.len());
        }
        if queue.waiting.len() >= MOST_BYTES {
            queue.dropped += 1;
            return Ok(line.len());
        }
        queue.waiting.extend_from_slice(line);
        queue.queued += line.len() as u64;
        CHANGED.notify_all();
        let end = queue.queued;
        let is_awaited = |queue: &mut Queue| !queue.is_stalled && queue.written < end;
        let (mut queue, wait) = CHANGED.wait_timeout_while(queue, PATIENCE, is_awaited).unwrap();
        queue.is_stalled |= wait.timed_out();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
