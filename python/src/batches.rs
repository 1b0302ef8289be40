//! A long answer, fetched by a thread that asks again whenever it is told to retry.
//!
//! It takes a thread because no signal ends a call that a mount is working on. The thread stays one
//! batch ahead, and ends once nobody listens.
//!
//! A mount lets a user have only so many unfinished answers. So when one is refused, those that nobody is reading
//! break off, and ask again once they are read. Otherwise a program could wait for itself.

use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use pyo3::prelude::*;

use crate::fork::Unforked;
use crate::wait::{Deadline, receive};

/// The pause before a retry doubles from the one to the other, until something is found.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// An answer whose batch lies untaken for this long isn't being read.
const UNREAD: Duration = Duration::from_millis(200);

/// How many of this process's attempts were refused.
static REFUSALS: AtomicU64 = AtomicU64::new(0);

/// One attempt.
pub type Stream<T> = Box<dyn Iterator<Item = io::Result<Vec<T>>>>;

enum Message<T> {
    Some(Vec<T>),
    Retrying,
    Ended(io::Result<()>),
}

/// The thread's messages, and the way to tell it that one was taken.
type Ends<T> = (Mutex<Receiver<Message<T>>>, Sender<()>);

enum State<T> {
    Running(Unforked<Ends<T>>),
    /// Said again at each later call, so that an answer that has failed never looks complete.
    Ended(PyResult<()>),
}

pub struct Batches<T> {
    state: State<T>,
    /// For each batch.
    timeout: Option<f64>,
    pub retries: u64,
}

impl<T: Send + 'static> Batches<T> {
    /// `ask` is called for each attempt.
    pub fn start(
        timeout: Option<f64>,
        ask: impl Fn() -> io::Result<Stream<T>> + Send + 'static,
    ) -> io::Result<Self> {
        let ((sender, receiver), (take, taken)) = (channel(), channel());
        std::thread::Builder::new().name("search".into()).spawn(move || {
            let ending = fetch(ask, &sender, &taken);
            let _ = sender.send(Message::Ended(ending));
        })?;
        Ok(Self { state: State::Running(Unforked::new((Mutex::new(receiver), take))), timeout, retries: 0 })
    }

    /// Never an empty one. `None` once the answer is complete.
    pub fn next(&mut self, py: Python) -> PyResult<Option<Vec<T>>> {
        let deadline = Deadline::after(self.timeout);
        loop {
            py.check_signals()?;
            let message = match &self.state {
                State::Running(ends) => {
                    let (receiver, take) = ends.get()?;
                    receive(py, &mut receiver.lock().unwrap()).inspect(|_| _ = take.send(()))
                }
                State::Ended(Ok(())) => return Ok(None),
                State::Ended(Err(error)) => return Err(error.clone_ref(py)),
            };
            match message {
                Some(Message::Some(items)) if !items.is_empty() => return Ok(Some(items)),
                Some(Message::Ended(ending)) => self.end(ending.map_err(PyErr::from)),
                waiting => {
                    self.retries += u64::from(matches!(waiting, Some(Message::Retrying)));
                    deadline.check(py, "the search is being delayed or refused")?;
                }
            }
        }
    }

    pub fn end(&mut self, ending: PyResult<()>) {
        self.state = State::Ended(ending);
    }
}

fn fetch<T>(
    ask: impl Fn() -> io::Result<Stream<T>>,
    sender: &Sender<Message<T>>,
    taken: &Receiver<()>,
) -> io::Result<()> {
    let send = |message| sender.send(message).map_err(|_| io::Error::from(ErrorKind::BrokenPipe));
    let await_taking = || taken.recv().map_err(|_| io::Error::from(ErrorKind::BrokenPipe));
    let mut pause = FIRST_PAUSE;
    loop {
        // Says whether the answer is complete. If not, it broke off with a batch untaken.
        let attempt = ask().and_then(|batches| {
            for batch in batches {
                let batch = batch?;
                if !batch.is_empty() {
                    pause = FIRST_PAUSE;
                }
                send(Message::Some(batch))?;
                if !is_taken_before_a_refusal(taken)? {
                    return Ok(false);
                }
            }
            Ok(true)
        });
        match attempt {
            Ok(true) => return Ok(()),
            Ok(false) => await_taking()?,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                _ = REFUSALS.fetch_add(1, Ordering::Relaxed)
            }
            Err(error) => return Err(error),
        }
        send(Message::Retrying)?;
        await_taking()?;
        std::thread::sleep(pause);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

fn is_taken_before_a_refusal(taken: &Receiver<()>) -> io::Result<bool> {
    let before = REFUSALS.load(Ordering::Relaxed);
    loop {
        match taken.recv_timeout(UNREAD) {
            Ok(()) => return Ok(true),
            Err(RecvTimeoutError::Timeout) if REFUSALS.load(Ordering::Relaxed) == before => {}
            Err(RecvTimeoutError::Timeout) => return Ok(false),
            Err(RecvTimeoutError::Disconnected) => return Err(ErrorKind::BrokenPipe.into()),
        }
    }
}
