//! One pipelined connection to a store, made anew whenever it breaks or falls silent.
//!
//! A slow answer is no sign of a dead connection, since a flush can take any time. So a link that
//! has waited a while sends a ping, which the store answers without touching its disk, and only
//! silence counts. It is counted in ticks, so that a process that was paused doesn't blame the store.
//! Nor is a slow network silent: the store tells of a long write while that is arriving.
//!
//! A link is *clogged* if a new connection falls silent like the last, over the same request. Or if no new one comes
//! about though the store answers other links, since a handshake has long packets too.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use shoal_env::{Lane, Mark, Signal, Stream, Task, Wire};
use shoal_format::limits::PROTOCOL_VERSION;
use shoal_format::nbd::{Chunk, chunk, command, error};
use shoal_format::release::speaking;
use shoal_format::reservation::{Answer, Welcome};
use shoal_format::{Malformed, codec};
use tokio::sync::mpsc;

use super::calls::{Call, Calls};
use super::dial::Dialler;
use super::pair::{Alarm, Lookout};
use crate::{Error, Result};

const TICK: Duration = Duration::from_secs(1);
/// The silent ticks after which a connection is given up. On a data link a ping may be behind
/// mebibytes of writes. A control link must be replaced within a lease: it is how a node finds a new
/// leader before that leader fences it.
pub const DATA_PATIENCE: u32 = 4;
pub const CONTROL_PATIENCE: u32 = 2;
/// Patience doubles up to this while silence keeps happening, so that even the slowest network gets
/// a request through in the end.
const MOST_PATIENCE: u32 = 64;

/// Counts a store's clogged links, and the answers on all of them.
#[derive(Default)]
pub struct Clogs {
    count: AtomicUsize,
    cleared: Signal,
    answers: AtomicUsize,
    pub outage_ended: parking_lot::Mutex<Option<shoal_env::Instant>>,
}

impl Clogs {
    pub async fn until_none(&self) {
        self.cleared.when(|| self.count.load(SeqCst) == 0).await;
    }

    pub fn answers(&self) -> usize {
        self.answers.load(SeqCst)
    }
}

struct Clog(Arc<Clogs>);

impl Clog {
    fn new(clogs: &Arc<Clogs>) -> Self {
        clogs.count.fetch_add(1, SeqCst);
        Self(clogs.clone())
    }
}

impl Drop for Clog {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, SeqCst);
        self.0.cleared.raise();
    }
}

pub struct Link {
    inbox: mpsc::UnboundedSender<Call>,
    /// Why the disk can't be used any more. Its links share this.
    end: Arc<OnceLock<Error>>,
    _task: Task<()>,
}

impl Link {
    /// Without a first connection, it dials at the first call.
    pub fn start(
        dialler: Dialler,
        first: Option<(Stream, Welcome)>,
        patience: u32,
        end: &Arc<OnceLock<Error>>,
    ) -> Self {
        let (sender, inbox) = mpsc::unbounded_channel();
        let (env, ended) = (dialler.store.env.clone(), end.clone());
        let mut driver = Driver {
            dialler,
            inbox,
            calls: Calls::default(),
            patience,
            least_patience: patience,
            stuck: None,
            clog: None,
        };
        let task = env.start(Lane::Prompt, async move {
            let Err(why) = driver.run(first).await else { return };
            if why != Error::Fenced {
                tracing::error!("{why}");
            }
            // Callers look here when the driver drops their calls.
            let _ = ended.set(why);
        });
        Self { inbox: sender, end: end.clone(), _task: task }
    }

    /// The call takes its place in the order now, and not when the future is polled.
    pub fn call(&self, call: Call) -> impl Future<Output = Result<Bytes>> {
        let (caller, outcome) = oneshot::channel();
        if self.end.get().is_none() {
            let _ = self.inbox.send(Call { caller: Some(caller), ..call });
        } else {
            drop(caller);
        }
        async {
            match (outcome.await, self.end.get()) {
                (Ok(outcome), _) => outcome,
                (Err(_), Some(why)) => Err(why.clone()),
                (Err(_host_is_stopping), None) => std::future::pending().await,
            }
        }
    }
}

struct Driver {
    dialler: Dialler,
    inbox: mpsc::UnboundedReceiver<Call>,
    calls: Calls,
    patience: u32,
    least_patience: u32,
    /// The oldest request that was under way when a connection was given up, for as long as it still is.
    stuck: Option<u64>,
    clog: Option<Clog>,
}

struct Connection {
    wire: Wire,
    /// Calls outlast a connection, so they and their answers are kept in our newest protocol, and translated if this is another.
    protocol: u32,
    /// The header of the reply that is arriving.
    arriving: Option<Chunk>,
    tick: BoxFuture<'static, ()>,
    received_at_tick: u64,
    silent_ticks: u32,
    lookout: Option<Lookout>,
}

/// Why a connection ends.
enum Break {
    Retry(io::Error),
    ForGood(Error),
}

impl From<io::Error> for Break {
    fn from(error: io::Error) -> Self {
        Self::Retry(error)
    }
}

impl From<Malformed> for Break {
    fn from(error: Malformed) -> Self {
        Self::Retry(io::Error::other(error))
    }
}

impl Driver {
    async fn run(&mut self, first: Option<(Stream, Welcome)>) -> Result<()> {
        let (mut stream, mut welcome) = match first {
            Some(first) => first,
            None => {
                let Some(call) = self.inbox.recv().await else { return Ok(()) };
                self.calls.add(call);
                self.dialler.dial().await?
            }
        };
        let store = self.dialler.store.clone();
        loop {
            let (wire, tick) = (Wire::new(stream), store.env.sleep(TICK));
            let protocol = welcome.release.protocol.min(self.dialler.store.env.release().protocol);
            let mut connection = Connection {
                wire,
                protocol,
                arriving: None,
                tick,
                received_at_tick: 0,
                silent_ticks: 0,
                lookout: self.dialler.lookout(),
            };
            match poll_fn(|context| {
                self.turn(&mut connection, context).err().map_or(Poll::Pending, Poll::Ready)
            })
            .await
            {
                Break::Retry(why) => tracing::info!("lost the store at {}: {why}", store.name),
                Break::ForGood(why) => return Err(why),
            }
            drop(connection);
            let boot = welcome.progress.boot;
            let (clog, is_stuck) = (&mut self.clog, self.stuck.is_some());
            let on_clog = || {
                if is_stuck {
                    clog.get_or_insert_with(|| Clog::new(&store.clogs));
                }
            };
            let lost = store.env.now();
            (stream, welcome) = self.dialler.dial_and_watch(on_clog).await?;
            if store.env.now() - lost >= TICK {
                *store.clogs.outage_ended.lock() = Some(store.env.now());
            }
            self.calls.reconnected();
            if welcome.progress.boot != boot {
                store.env.marks().add(Mark::WritesResent, self.calls.store_restarted() as u64);
            }
        }
    }

    /// Does all that can be done without waiting.
    fn turn(&mut self, connection: &mut Connection, context: &mut Context) -> Result<(), Break> {
        while let Poll::Ready(Some(call)) = self.inbox.poll_recv(context) {
            self.calls.add(call);
        }
        while let Poll::Ready((header, body)) = connection.poll_reply(context)? {
            self.take_reply(header, body, connection.protocol)?;
        }
        while connection.tick.poll_unpin(context).is_ready() {
            self.tick(connection)?;
        }
        while let Some(call) = self.calls.next() {
            connection.queue(call);
        }
        while let Some(lookout) = &mut connection.lookout
            && let Poll::Ready(alarm) =
                lookout.poll(context, self.calls.is_waiting(), connection.wire.received())
        {
            match alarm {
                Alarm::Ping => connection.queue(self.calls.ping()),
                Alarm::Moved => {
                    self.dialler.store.env.mark(Mark::StoreFollowed);
                    return Err(io::Error::other("the other store of its pair has taken over").into());
                }
            }
        }
        if self.stuck.is_some_and(|cookie| self.calls.sent(cookie).is_none()) {
            (self.stuck, self.clog) = (None, None);
        }
        let _ = connection.wire.poll_send(context)?;
        Ok(())
    }

    fn take_reply(&mut self, header: Chunk, mut body: Bytes, protocol: u32) -> Result<(), Break> {
        let store = &self.dialler.store;
        let request = self.calls.sent(header.cookie).ok_or(Malformed("NBD reply: nothing asked for it"))?;
        store.clogs.answers.fetch_add(1, SeqCst);
        let outcome = match (request.command, header.kind) {
            (_, chunk::ARRIVING) => return Ok(()),
            (command::READ, chunk::DATA) if body.len() == request.len as usize + 8 => Ok(body.slice(8..)),
            (command::WRITE | command::DISCARD, chunk::NONE) => Ok(body),
            (command::FLUSH | command::CONTROL, chunk::ANSWER) => {
                let answer: Answer = speaking(protocol, || codec::decode(&body, "answer from the store"))?;
                store.saw(answer.progress);
                answer.written.inspect(|written| store.hear(*written));
                Ok(if protocol == PROTOCOL_VERSION { body } else { codec::encode(&answer).into() })
            }
            (_, chunk::ERROR) => Err(match body.try_get_u32().map_err(|_| Malformed("NBD error"))? {
                error::FENCED => return Err(Break::ForGood(Error::Fenced)),
                error::IO => Error::bad_sector(&store.env, &store.name, request.offset, request.len.into()),
                error::NOT_PERMITTED => store.failed("only the leader may ask that of it"),
                other => store.failed(format!("it refused a request with error {other}")),
            }),
            _ => return Err(Malformed("NBD reply: it doesn't fit its request").into()),
        };
        match outcome {
            // Its caller may be gone, and a later flush must not vouch for it.
            Err(why) if request.is_change() => return Err(Break::ForGood(why)),
            outcome => self.calls.answered(header.cookie, outcome),
        }
        Ok(())
    }

    fn tick(&mut self, connection: &mut Connection) -> io::Result<()> {
        let env = &self.dialler.store.env;
        connection.tick = env.sleep(TICK);
        let before = std::mem::replace(&mut connection.received_at_tick, connection.wire.received());
        if !self.calls.is_waiting() {
            (connection.silent_ticks, self.patience) = (0, self.least_patience);
        } else if before < connection.received_at_tick {
            connection.silent_ticks = 0;
        } else if connection.silent_ticks < self.patience {
            connection.silent_ticks += 1;
            if connection.silent_ticks == 1 {
                connection.queue(self.calls.ping());
            }
        } else {
            env.mark(Mark::StoreSilent);
            let oldest = self.calls.oldest();
            if self.least_patience == DATA_PATIENCE && std::mem::replace(&mut self.stuck, oldest) == oldest {
                self.clog.get_or_insert_with(|| Clog::new(&self.dialler.store.clogs));
            }
            self.patience = MOST_PATIENCE.min(self.patience * 2);
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it has fallen silent"));
        }
        Ok(())
    }
}

impl Connection {
    fn queue(&mut self, call: &Call) {
        let translated =
            (self.protocol != PROTOCOL_VERSION).then(|| call.in_protocol(self.protocol)).flatten();
        let call = translated.as_ref().unwrap_or(call);
        self.wire.queue(call.request.encode().into());
        call.payload.iter().for_each(|part| self.wire.queue(part.clone()));
    }

    fn poll_reply(&mut self, context: &mut Context) -> Poll<Result<(Chunk, Bytes), Break>> {
        let header = match self.arriving {
            Some(header) => header,
            None => {
                *self.arriving.insert(Chunk::decode(&ready!(self.wire.poll_receive(context, Chunk::BYTES))?)?)
            }
        };
        let body = ready!(self.wire.poll_receive(context, header.len as usize))?;
        self.arriving = None;
        Poll::Ready(Ok((header, body)))
    }
}
