//! A long answer, fetched by a thread that asks again whenever it is told to retry.
//!
//! It takes a thread because no signal ends a call that a mount is working on. The thread stays one
//! batch ahead, and ends once nobody listens.

use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use pyo3::prelude::*;

use crate::fork::Unforked;
use crate::wait::{Deadline, receive};

/// The pause before a retry doubles from the one to the other, until something is found.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// One attempt.
pub type Stream<T> = Box<dyn Iterator<Item = io::Result<Vec<T>>>>;

enum Message<T> {
    Some(Vec<T>),
    Retrying,
    Ended(io::Result<()>),
}

enum State<T> {
    Running(Unforked<Mutex<Receiver<Message<T>>>>),
    /// Said again at each later call, so that an answer that has failed never looks complete.
    Ended(PyResult<()>),
}

pub struct Batches<T> {
    state: State<T>,
    /// For each batch.
    timeout: Option<f64>,
    pub retries: u64,
}

impl<T: Clone + Send + 'static> Batches<T> {
    /// `ask` is told the last item so far, and how many there have been.
    pub fn start(
        timeout: Option<f64>,
        ask: impl Fn(Option<&T>, u64) -> io::Result<Stream<T>> + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = sync_channel(0);
        std::thread::Builder::new().name("search".into()).spawn(move || {
            let ending = fetch(ask, &sender);
            let _ = sender.send(Message::Ended(ending));
        })?;
        Ok(Self { state: State::Running(Unforked::new(Mutex::new(receiver))), timeout, retries: 0 })
    }

    /// Never an empty one. `None` once the answer is complete.
    pub fn next(&mut self, py: Python) -> PyResult<Option<Vec<T>>> {
        let deadline = Deadline::after(self.timeout);
        loop {
            py.check_signals()?;
            let message = match &self.state {
                State::Running(receiver) => receive(py, &mut receiver.get()?.lock().unwrap()),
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

fn fetch<T: Clone>(
    ask: impl Fn(Option<&T>, u64) -> io::Result<Stream<T>>,
    sender: &SyncSender<Message<T>>,
) -> io::Result<()> {
    let send = |message| sender.send(message).map_err(|_| io::Error::from(ErrorKind::BrokenPipe));
    let (mut last, mut given, mut pause) = (None, 0, FIRST_PAUSE);
    loop {
        let attempt = ask(last.as_ref(), given).and_then(|mut batches| {
            batches.try_for_each(|batch| {
                let batch = batch?;
                if let Some(item) = batch.last() {
                    (last, given, pause) = (Some(item.clone()), given + batch.len() as u64, FIRST_PAUSE);
                }
                send(Message::Some(batch))
            })
        });
        match attempt {
            Err(error) if error.kind() == ErrorKind::WouldBlock => send(Message::Retrying)?,
            ending => return ending,
        }
        std::thread::sleep(pause);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}
