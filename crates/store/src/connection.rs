//! One client's requests and their replies, all in one task.
//!
//! - A small read of cached data is answered where it was received, and involves no other thread.
//! - Writes and discards land one at a time, in order, and a flush starts after those before it.
//!   Everything else goes side by side.
//! - A ping waits behind a long write, so on a slow network the client is told that the write is getting through.
//! - What a connection holds is bounded: beyond [`MAX_LOAD`] it isn't listened to.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use shoal_env::{Instant, Mark, Stream, Wire};
use shoal_format::limits::SECTOR;
use shoal_format::nbd::{self, Request, chunk, command, error};
use shoal_format::reservation::Access;

use crate::data::LARGE_WRITE;
use crate::dialect::Dialect;
use crate::gate::Session;
use crate::takeover::Tenure;
use crate::{Refusal, Store};

/// The weight of requests under way, and the bytes of replies not yet sent.
const MAX_LOAD: usize = 3 * nbd::WINDOW;
/// The weight that a connection takes in before it sends its replies, and lets other tasks run.
const BATCH: usize = 512 << 10;
/// Copying more than this would hold up the other connections on the thread.
const MAX_INLINE_READ: u32 = 256 << 10;
/// How often a client hears of a request that is still arriving. It bears several seconds of silence.
const ARRIVING_INTERVAL: Duration = Duration::from_secs(1);

/// A whole reply, or why there is none.
type Outcome = Result<Vec<u8>, Refusal>;
type Work = BoxFuture<'static, (Request, Outcome)>;

pub struct Connection {
    store: Store,
    session: Session,
    dialect: Dialect,
    wire: Wire,
    /// The request whose payload is arriving.
    arriving: Option<Request>,
    /// When that request first had to be waited for, or the client was last told of it.
    awaited_since: Option<Instant>,
    changes: VecDeque<(Request, Bytes)>,
    changing: Option<Work>,
    /// The writes that go with the one that is `changing`, and once that has ended, how it did.
    along: VecDeque<Request>,
    landed: Option<Result<(), Refusal>>,
    others: FuturesUnordered<Work>,
    /// The weight of the requests in all those.
    load: usize,
    /// To be told that this client gets through, if it is on another machine.
    listening: Option<Tenure>,
    /// Wakes us when a lease that has lapsed is renewed.
    renewal: Option<BoxFuture<'static, ()>>,
}

impl Connection {
    pub fn new(
        store: Store,
        stream: Stream,
        session: Session,
        dialect: Dialect,
        listening: Option<Tenure>,
    ) -> Self {
        let (arriving, changes, changing, along, landed, others, load) = Default::default();
        Self {
            store,
            session,
            dialect,
            wire: Wire::new(stream),
            arriving,
            awaited_since: None,
            changes,
            changing,
            along,
            landed,
            others,
            load,
            listening,
            renewal: None,
        }
    }

    pub async fn run(mut self) {
        let why = poll_fn(|context| self.turn(context).err().map_or(Poll::Pending, Poll::Ready)).await;
        tracing::debug!("a connection of {:?} ended: {why}", self.session.access());
    }

    /// Does what can be done without waiting, up to a batch.
    fn turn(&mut self, context: &mut Context) -> io::Result<()> {
        self.session.watch(context.waker());
        if self.session.is_replaced() || self.store.shared.failure.get().is_some() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let (mut taken, mut has_more, received) = (0, true, self.wire.received());
        while has_more && taken < BATCH && self.has_room() {
            match self.poll_request(context)? {
                Poll::Ready((request, payload)) => {
                    taken += request.weight();
                    self.take(request, payload)?;
                }
                Poll::Pending => has_more = false,
            }
        }
        while let Poll::Ready((request, outcome)) = self.poll_done(context) {
            self.finish(request, outcome)?;
        }
        if let Some(tenure) = &self.listening
            && (self.wire.received() > received || !self.has_room())
        {
            tenure.hear();
        }
        if self.poll_lease(context).is_ready() {
            let _ = self.wire.poll_send(context)?;
        }
        if has_more && self.has_room() {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// It is asked after the replies have been worked out, since a successor may have changed the disk during a read.
    fn poll_lease(&mut self, context: &mut Context) -> Poll<()> {
        if let Some(tenure) = self.store.shared.tenure.as_ref().filter(|tenure| !tenure.has_lease()) {
            ready!(
                self.renewal.get_or_insert_with(|| tenure.clone().until_leased().boxed()).poll_unpin(context)
            );
        }
        self.renewal = None;
        Poll::Ready(())
    }

    fn has_room(&self) -> bool {
        self.load + self.wire.queued() < MAX_LOAD
    }

    fn poll_request(&mut self, context: &mut Context) -> Poll<io::Result<(Request, Bytes)>> {
        let request = match self.arriving {
            Some(request) => request,
            None => {
                let header = ready!(self.wire.poll_receive(context, Request::BYTES))?;
                *self.arriving.insert(Request::decode(&header).map_err(io::Error::other)?)
            }
        };
        let received = self.wire.received();
        let Poll::Ready(payload) = self.wire.poll_receive(context, request.payload())? else {
            if self.wire.received() > received && self.dialect > Dialect::Structured {
                self.tell_of_arriving(request);
            }
            return Poll::Pending;
        };
        (self.arriving, self.awaited_since) = (None, None);
        Poll::Ready(Ok((request, payload)))
    }

    fn tell_of_arriving(&mut self, request: Request) {
        let now = self.store.shared.env.now();
        if now - *self.awaited_since.get_or_insert(now) >= ARRIVING_INTERVAL {
            self.awaited_since = Some(now);
            self.wire.queue(self.dialect.reply(request.cookie, chunk::ARRIVING, &[]).into());
        }
    }

    fn poll_done(&mut self, context: &mut Context) -> Poll<(Request, Outcome)> {
        if let Some(landed) = self.landed
            && let Some(request) = self.along.pop_front()
        {
            return Poll::Ready((
                request,
                landed.map(|()| self.dialect.reply(request.cookie, chunk::NONE, &[])),
            ));
        }
        self.landed = None;
        while self.changing.is_none()
            && let Some((request, payload)) = self.changes.pop_front()
        {
            match request.command {
                command::FLUSH => self.others.push(self.start(request, payload)),
                _ if is_small_write(request) => self.changing = Some(self.start_writes(request, payload)),
                _ => self.changing = Some(self.start(request, payload)),
            }
        }
        if let Some(Poll::Ready(done)) = self.changing.as_mut().map(|work| work.poll_unpin(context)) {
            (self.changing, self.landed) =
                (None, Some(done.1.as_ref().map(drop).map_err(|refusal| *refusal)));
            return Poll::Ready(done);
        }
        ready!(self.others.poll_next_unpin(context)).map_or(Poll::Pending, Poll::Ready)
    }

    fn take(&mut self, request: Request, payload: Bytes) -> io::Result<()> {
        self.load += request.weight();
        if let Err(refusal) = self.check(request) {
            return self.finish(request, Err(refusal));
        }
        self.count(request);
        if request.command == command::READ && request.len <= MAX_INLINE_READ {
            let (mut reply, start) = self.dialect.blank_read(request);
            if self.store.shared.medium.read_cached(request.offset, &mut reply[start..]) {
                return self.finish(request, Ok(reply));
            }
        }
        if request.is_change() {
            self.changes.push_back((request, payload));
        } else {
            self.others.push(self.start(request, payload));
        }
        Ok(())
    }

    fn count(&self, Request { command, len, .. }: Request) {
        let mut traffic = self.store.shared.traffic.lock();
        match command {
            command::READ => {
                traffic.reads += 1;
                traffic.bytes_read += u64::from(len);
            }
            command::WRITE => {
                traffic.writes += 1;
                traffic.bytes_written += u64::from(len);
            }
            command::FLUSH => traffic.flushes += 1,
            _ => {}
        }
    }

    fn check(&self, Request { command, offset, len, .. }: Request) -> Result<(), Refusal> {
        let len = u64::from(len) * if command == command::DISCARD { SECTOR } else { 1 };
        let inside =
            len > 0 && offset.checked_add(len).is_some_and(|end| end <= self.store.shared.medium.size());
        let valid = match command {
            command::DISCONNECT => return Err(Refusal::HangUp),
            command::WRITE | command::DISCARD if self.session.access() == Access::Observer => {
                return Err(Refusal::Error(error::NOT_PERMITTED));
            }
            command::WRITE | command::DISCARD => inside && (offset | len).is_multiple_of(SECTOR),
            command::READ => inside && len <= nbd::MAX_REQUEST.into(),
            command::FLUSH => true,
            command::BLOCK_STATUS => inside && self.dialect >= Dialect::Structured,
            command::CONTROL => self.dialect > Dialect::Structured,
            _ => false,
        };
        if valid { self.session.check() } else { Err(Refusal::Error(error::INVALID)) }
    }

    /// Takes the small writes that wait behind this one along with it.
    fn start_writes(&mut self, first: Request, payload: Bytes) -> Work {
        let (mut bytes, mut writes) = (payload.len(), vec![(first.offset, payload)]);
        while let Some((request, payload)) =
            self.changes.pop_front_if(|(next, _)| is_small_write(*next) && bytes < BATCH)
        {
            bytes += payload.len();
            writes.push((request.offset, payload));
            self.along.push_back(request);
        }
        let (written, dialect) =
            (self.store.data.clone().write_all(self.session.clone(), writes), self.dialect);
        written
            .map(move |written| (first, written.map(|()| dialect.reply(first.cookie, chunk::NONE, &[]))))
            .boxed()
    }

    /// For a request that has passed [`Self::check`].
    fn start(&self, request: Request, payload: Bytes) -> Work {
        let (Store { gate, data, .. }, session, dialect) =
            (self.store.clone(), self.session.clone(), self.dialect);
        let Request { cookie, offset, len, .. } = request;
        let done = move |()| dialect.reply(cookie, chunk::NONE, &[]);
        let work = match request.command {
            command::READ => data
                .look(move |medium| {
                    let (mut reply, start) = dialect.blank_read(request);
                    medium.read(offset, &mut reply[start..]).map(|()| reply)
                })
                .boxed(),
            command::WRITE => data.write(session, offset, payload).map_ok(done).boxed(),
            command::DISCARD => data.discard(session, offset, u64::from(len) * SECTOR).map_ok(done).boxed(),
            command::FLUSH => {
                data.flush().map_ok(move |()| dialect.answer(cookie, &gate.answer(false))).boxed()
            }
            command::BLOCK_STATUS => data
                .look(move |medium| {
                    let (stretch, is_data) = medium.stretch_at(offset)?;
                    let flags = if is_data { 0 } else { nbd::HOLE };
                    let words = [nbd::ALLOCATION_ID, stretch.min(len.into()) as u32, flags];
                    Ok(dialect.reply(cookie, chunk::BLOCK_STATUS, words.map(u32::to_be_bytes).as_flattened()))
                })
                .boxed(),
            command::CONTROL => async move {
                let control = dialect.control(&payload).ok_or(Refusal::Error(error::INVALID))?;
                Ok(dialect.answer(cookie, &gate.control(session, control).await?))
            }
            .boxed(),
            other => unreachable!("command {other} passed the check"),
        };
        work.map(move |outcome| (request, outcome)).boxed()
    }

    fn finish(&mut self, request: Request, outcome: Outcome) -> io::Result<()> {
        self.load -= request.weight();
        // A read that a fence overtook may hold what the next owner of the space wrote.
        let outcome =
            if request.command == command::READ { self.session.check().and(outcome) } else { outcome };
        let reply = match outcome {
            Ok(reply) => reply,
            Err(Refusal::HangUp) => return Err(io::ErrorKind::ConnectionAborted.into()),
            Err(Refusal::Error(code)) => {
                if code == error::FENCED {
                    self.store.shared.env.mark(Mark::FencedIoRefused);
                }
                self.dialect.error(request.cookie, code)
            }
        };
        self.wire.queue(reply.into());
        Ok(())
    }
}

fn is_small_write(request: Request) -> bool {
    request.command == command::WRITE && (request.len as usize) < LARGE_WRITE
}
