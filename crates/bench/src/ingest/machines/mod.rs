//! One run on several machines. The [`first`] directs and judges it, and the [`other`]s pass on what their workers say.
//!
//! They talk in *exchanges*, one after another. The first machine sends everybody's [`News`] to all, and each
//! answers, after a pause, with its own news and its workers' events. No verdict depends on a clock:
//!
//! - What an operation *must* see is read from its own machine's board before it begins, which is never ahead.
//! - What it *may* see of other machines' work comes from an exchange that began after it was reported.
//!
//! Once the writing has begun, a machine that doesn't answer is *lost*, and its nodes count as [struck](super::blows).
//! All that it had reported as synced is still owed, and only the changes that it had announced can have been made.
//!
//! Only counters, answers and timings travel. What a machine runs, and where it writes, is on its own command line.

pub mod first;
pub mod other;

use std::collections::BTreeMap;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::earlier::Earlier;
use super::news::News;
use super::worker::Event;
use crate::crew::{frame, read_message};
use crate::interrupt;

/// A machine that is silent for this long is lost. Until then no other hears any news.
pub const LOST_TIME: Duration = Duration::from_secs(15);
/// How often a wait for another machine looks whether it has been interrupted.
const POLL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Hello {
    /// The flags that must be the same everywhere.
    terms: String,
    nodes: Range<u32>,
}

/// What only the first machine knows, or why the machine can't join.
type Welcome = Result<(String, Vec<Earlier>), String>;

/// The step that the run has come to.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum Phase {
    Writing,
    Audit,
    Over,
}

/// The first machine's half of an exchange.
#[derive(Serialize, Deserialize)]
struct Bulletin {
    news: Vec<News>,
    phase: Option<Phase>,
    /// The nodes of each machine that has been lost so far.
    lost: Vec<Range<u32>>,
}

/// Another machine's half.
#[derive(Serialize, Deserialize)]
struct Reply {
    /// By node. `None` if its worker has exited.
    events: Vec<(usize, Option<Event>)>,
    /// Read after the events were collected.
    news: News,
    /// Once a second.
    usage: Option<Usage>,
}

/// What a machine's own processes have used, by role.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: BTreeMap<String, f64>,
    pub peak_rss_mib: BTreeMap<String, f64>,
}

struct Link(BufReader<Socket>);

struct Socket {
    stream: TcpStream,
    deadline: Instant,
}

impl Link {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        Ok(Self(BufReader::new(Socket { stream, deadline: Instant::now() })))
    }

    fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(&frame(message)?)
    }

    fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.get_mut().stream.write_all(frame)
    }

    fn receive<T: DeserializeOwned>(&mut self, patience: Duration) -> io::Result<T> {
        self.0.get_mut().deadline = Instant::now() + patience;
        read_message(&mut self.0)
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            interrupt::check().map_err(io::Error::other)?;
            match self.stream.read(buffer) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if Instant::now() >= self.deadline => return Err(ErrorKind::TimedOut.into()),
                Err(_) => {}
                read => return read,
            }
        }
    }
}
