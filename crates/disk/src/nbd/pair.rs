//! A disk with two addresses: finds the store that serves it, and notices when the other has taken over.
//!
//! Either may be silent for any time, so neither is ever waited for alone. Only one that serves greets as NBD does.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use parking_lot::Mutex;
use shoal_env::{Env, Instant, Side, Stream};
use shoal_format::nbd::{self, standby};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::dial::{CONNECT_TIME, HANDSHAKE_TIME};

/// Between the two in a disk's address.
const AND: char = '+';
const PAUSE: Duration = Duration::from_millis(100);
/// A link that has waited this long in silence pings, and after as long again it looks for a successor.
const SUSPICION: Duration = Duration::from_millis(250);
/// How often a process that finds only a standby tells it so.
const KNOCK_INTERVAL: Duration = Duration::from_millis(300);

/// What is at one of a disk's addresses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Duty {
    Serving,
    Ready,
    /// A standby that couldn't take over now.
    NotReady,
    Absent,
}

impl Duty {
    pub(super) async fn read(stream: &mut Stream) -> io::Result<Self> {
        let mut greeting = [0; nbd::GREETING.len()];
        stream.read_exact(&mut greeting).await?;
        match &greeting {
            standby::READY => Ok(Self::Ready),
            standby::NOT_READY => Ok(Self::NotReady),
            _ if greeting[..16] == nbd::GREETING[..16] => Ok(Self::Serving),
            _ => Err(io::Error::other("what answers there doesn't speak NBD")),
        }
    }

    /// At each of a disk's addresses, unless it has only one.
    pub async fn of_pair(env: &Env, address: &str, patience: Duration) -> Vec<(String, Self)> {
        let ask = async |address: &str| {
            let duty = env.timeout(patience, greeting_at(env, address)).await.ok().and_then(Result::ok);
            (address.to_owned(), duty.map_or(Self::Absent, |(duty, _)| duty))
        };
        futures::future::join_all(split_pair(address).into_iter().flatten().map(ask)).await
    }
}

pub fn pair_address(one: &str, other: &str) -> String {
    format!("{one}{AND}{other}")
}

/// `None` for a disk with one address.
pub fn split_pair(address: &str) -> Option<[&str; 2]> {
    address.split_once(AND).filter(|_| !crate::is_rbd(address)).map(Into::into)
}

async fn greeting_at(env: &Env, address: &str) -> io::Result<(Duty, Stream)> {
    let _ = env.look_up(address).await;
    let mut stream = env.timeout(CONNECT_TIME, env.connect(address)).await??;
    Ok((env.timeout(HANDSHAKE_TIME, Duty::read(&mut stream)).await??, stream))
}

pub struct Pair {
    env: Env,
    addresses: [String; 2],
    /// Which of them served when any link last dialled.
    serving: AtomicUsize,
    /// Since when we have found only a standby, and haven't knocked.
    unserved_since: Mutex<Option<Instant>>,
}

impl Pair {
    pub fn new(env: &Env, addresses: [&str; 2]) -> Self {
        let (serving, unserved_since) = Default::default();
        Self { env: env.clone(), addresses: addresses.map(Into::into), serving, unserved_since }
    }

    /// The store that serves, after its greeting, and which of the two it is. It fails once both have failed.
    pub async fn reach(&self) -> io::Result<(Stream, usize)> {
        let has_failed = [false, false].map(AtomicBool::new);
        let keep_trying = async |which: usize| {
            loop {
                match self.attempt(which).await {
                    Ok(stream) => return Ok((stream, which)),
                    Err(error) if has_failed[1 - which].load(SeqCst) => return Err(error),
                    Err(_) => has_failed[which].store(true, SeqCst),
                }
                self.env.sleep(PAUSE).await;
            }
        };
        select_all([0, 1].map(|which| Box::pin(keep_trying(which)))).await.0
    }

    async fn attempt(&self, which: usize) -> io::Result<Stream> {
        let (duty, stream) = greeting_at(&self.env, &self.addresses[which]).await?;
        if duty == Duty::Serving {
            self.serving.store(which, SeqCst);
            *self.unserved_since.lock() = None;
            return Ok(stream);
        }
        let now = self.env.now();
        let is_due = {
            let since = &mut *self.unserved_since.lock();
            now - *since.get_or_insert(now) >= KNOCK_INTERVAL && since.replace(now).is_some()
        };
        if is_due {
            let knocking = async {
                let mut stream = self.env.secure(stream, Side::Client).await?;
                stream.write_u64(standby::KNOCK).await?;
                stream.flush().await?;
                // It hangs up once it has counted that. Closing sooner could reset the connection.
                stream.read_u8().await
            };
            let _ = self.env.timeout(KNOCK_INTERVAL, knocking).await;
        }
        Err(io::Error::other(format!("{} is a standby that has not taken over", self.addresses[which])))
    }
}

/// Looks out, for one connection, for the other store to take over.
pub struct Lookout {
    pair: Arc<Pair>,
    /// The one that the connection is to.
    which: usize,
    received: u64,
    /// Runs while the connection is waited for in silence. It ends when a ping is due, and then when the other serves.
    step: Option<BoxFuture<'static, Alarm>>,
}

pub enum Alarm {
    Ping,
    Moved,
}

impl Lookout {
    pub fn new(pair: &Arc<Pair>, which: usize) -> Self {
        Self { pair: pair.clone(), which, received: 0, step: None }
    }

    /// `received` counts the connection's bytes.
    pub fn poll(&mut self, context: &mut Context, is_waiting: bool, received: u64) -> Poll<Alarm> {
        let (pair, other) = (&self.pair, 1 - self.which);
        if pair.serving.load(SeqCst) == other {
            return Poll::Ready(Alarm::Moved);
        }
        if !is_waiting || std::mem::replace(&mut self.received, received) != received {
            self.step = None;
        }
        if !is_waiting {
            return Poll::Pending;
        }
        let step = self.step.get_or_insert_with(|| pair.env.sleep(SUSPICION).map(|()| Alarm::Ping).boxed());
        let alarm = std::task::ready!(step.poll_unpin(context));
        let pair = pair.clone();
        let searching = async move {
            pair.env.sleep(SUSPICION).await;
            while pair.attempt(other).await.is_err() {
                pair.env.sleep(PAUSE).await;
            }
            Alarm::Moved
        };
        self.step = Some(searching.boxed());
        Poll::Ready(alarm)
    }
}
