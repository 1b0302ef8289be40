//! The network, as a program sees it through TCP: bytes arrive in order or not at all, at any time.
//! A partition therefore loses nothing. It holds bytes up until it heals, or somebody gives up.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use shoal_env::{Listener, Meter, Packets, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Blow, Machine, Process, World, nanos};

/// A writer waits while this much is unread.
const WINDOW: usize = 512 << 10;
/// How often a connection is tried across a partition.
const RETRY: Duration = Duration::from_millis(500);
/// TCP's first timeout, and how many it waits before they double.
const TIMEOUT: Duration = Duration::from_millis(200);
const LINEAR_TIMEOUTS: u32 = 6;
/// The longest that a connection stays half open.
const LINGER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Network {
    listeners: BTreeMap<String, (Machine, mpsc::UnboundedSender<Stream>)>,
    /// Until when nothing gets from one machine to another.
    cuts: BTreeMap<(Machine, Machine), u64>,
    /// How much longer all that a machine sends takes to arrive.
    delays: BTreeMap<Machine, RangeInclusive<Duration>>,
    /// The share of packets that is lost on each machine's link, either way.
    losses: BTreeMap<Machine, f64>,
    /// The two directions of each connection.
    connections: Vec<[Weak<Pipe>; 2]>,
}

struct Pipe {
    route: (Machine, Machine),
    flow: Mutex<Flow>,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

#[derive(Default)]
struct Flow {
    /// Each with when it arrives, though none overtakes another.
    pieces: VecDeque<(u64, Bytes)>,
    bytes: usize,
    jammed_until: u64,
    /// Those of the pieces that have been read.
    packets: Packets,
    /// Losses that are repaired by then. Nothing that is written later arrives sooner.
    repairs: VecDeque<(u64, u32)>,
    /// When the reader learns that no more is coming, and whether by an error.
    end: Option<(u64, bool)>,
    /// When the writer learns that nobody reads.
    refused_from: Option<u64>,
}

impl Wake for Pipe {
    fn wake(self: Arc<Self>) {
        self.reader.wake();
        self.writer.wake();
    }
}

impl Pipe {
    /// Tells the reader at `time`, and with an error if some of what was sent is to be lost.
    fn end(self: &Arc<Self>, world: &World, time: u64, is_abrupt: bool) {
        let mut flow = self.flow.lock();
        if is_abrupt {
            let kept = world.draw(|random| random.random_range(0..=flow.pieces.len()));
            flow.pieces.truncate(kept);
        }
        flow.end.get_or_insert((time, is_abrupt));
        world.wake_at(time, self.clone().into());
    }

    fn refuse(self: &Arc<Self>, world: &World, time: u64) {
        self.flow.lock().refused_from.get_or_insert(time);
        world.wake_at(time, self.clone().into());
    }
}

impl World {
    /// Nothing gets from one to the other for a while. The other direction is a cut of its own.
    pub fn cut(&self, from: Machine, to: Machine, time: Duration) {
        tracing::info!("{from} can't reach {to} for {time:?}");
        let mut network = self.network.lock();
        let until = network.cuts.entry((from, to)).or_default();
        *until = (self.now() + nanos(time)).max(*until);
    }

    /// From now on, each piece that a machine sends takes so much longer.
    pub fn delay(&self, machine: Machine, by: RangeInclusive<Duration>) {
        self.network.lock().delays.insert(machine, by);
    }

    /// From now on a machine's link loses this share of its packets, each way. They are sent again as TCP would.
    pub fn lose(&self, machine: Machine, share: f64) {
        assert!((0.0..1.0).contains(&share), "a link that loses everything is cut");
        tracing::info!("{machine} loses {share} of its packets");
        self.network.lock().losses.insert(machine, share);
    }

    /// How often the next packet on a route is lost, and how long that holds it up.
    fn draw_losses(&self, route: (Machine, Machine)) -> (u32, u64) {
        let share = {
            let losses = &self.network.lock().losses;
            [route.0, route.1].iter().filter_map(|end| losses.get(end)).fold(0.0, |a, b| b.max(a))
        };
        let is_lost = || share > 0.0 && self.draw(|random| random.random_bool(share));
        let count = std::iter::repeat_with(is_lost).take_while(|is_lost| *is_lost).count() as u32;
        let timeouts = (0..count).map(|tries| nanos(TIMEOUT) << tries.saturating_sub(LINEAR_TIMEOUTS).min(9));
        (count, timeouts.sum())
    }

    /// Holds up one direction of one of a machine's connections, so that newer ones overtake it.
    pub fn jam(&self, machine: Machine, time: Duration) {
        let pipes = self.connections_of(machine).concat();
        if let Some(pipe) = self.draw(|random| pipes.choose(random)) {
            tracing::info!("a connection from {} to {} jams for {time:?}", pipe.route.0, pipe.route.1);
            pipe.flow.lock().jammed_until = self.now() + nanos(time);
        }
    }

    /// Holds up what one sends to the other on their present connections, as TCP's back-off does after a cut.
    pub fn back_off(&self, from: Machine, to: Machine, time: Duration) {
        for pipe in self.connections().concat().iter().filter(|pipe| pipe.route == (from, to)) {
            pipe.flow.lock().jammed_until = self.now() + nanos(time);
        }
    }

    /// Breaks about half of a machine's connections. Each end finds out in its own time.
    pub fn reset(&self, machine: Machine) {
        for [there, back] in self.connections_of(machine) {
            if self.draw(|random| random.random()) {
                tracing::info!("a connection from {} to {} is reset", there.route.0, there.route.1);
                for (read, written) in [(&there, &back), (&back, &there)] {
                    let time = self.now() + self.up_to(Duration::from_millis(200));
                    read.end(self, time, true);
                    written.refuse(self, time);
                }
            }
        }
    }

    /// Breaks the connections between two machines at once.
    pub fn reset_between(&self, one: Machine, other: Machine) {
        for [there, back] in self.connections_of(one) {
            if there.route.0 == other || there.route.1 == other {
                for (read, written) in [(&there, &back), (&back, &there)] {
                    read.end(self, self.now(), true);
                    written.refuse(self, self.now());
                }
            }
        }
    }

    /// Ends all cuts, losses and jams.
    pub fn heal(&self) {
        self.network.lock().losses.clear();
        self.network.lock().cuts.clear();
        for pipe in self.connections().concat() {
            pipe.flow.lock().jammed_until = 0;
            pipe.wake();
        }
    }

    fn connections(&self) -> Vec<[Arc<Pipe>; 2]> {
        let connections = &mut self.network.lock().connections;
        connections.retain(|[pipe, _]| pipe.strong_count() > 0);
        connections.iter().filter_map(|[there, back]| Some([there.upgrade()?, back.upgrade()?])).collect()
    }

    fn connections_of(&self, machine: Machine) -> Vec<[Arc<Pipe>; 2]> {
        self.connections().into_iter().filter(|pipes| pipes.iter().any(|p| p.route.0 == machine)).collect()
    }

    fn cut_until(&self, route: (Machine, Machine)) -> u64 {
        self.network.lock().cuts.get(&route).copied().unwrap_or(0)
    }

    fn arrival(&self) -> u64 {
        self.now() + 10_000 + self.up_to(self.physics.network_delay)
    }
}

pub async fn connect(process: &Arc<Process>, address: &str) -> io::Result<Stream> {
    let (world, from) = (&process.world, process.machine);
    world.sleep_until(world.arrival()).await;
    loop {
        let listener = world.network.lock().listeners.get(address).cloned();
        let (to, backlog) = listener.ok_or(ErrorKind::ConnectionRefused)?;
        if world.cut_until((from, to)).max(world.cut_until((to, from))) > world.now() {
            world.sleep(RETRY).await;
            continue;
        }
        if world.draw_losses((from, to)).0 + world.draw_losses((to, from)).0 > 0 {
            world.sleep(RETRY / 2).await;
            continue;
        }
        let [there, back] = [(from, to), (to, from)].map(|route| {
            Arc::new(Pipe {
                route,
                flow: Mutex::default(),
                reader: AtomicWaker::new(),
                writer: AtomicWaker::new(),
            })
        });
        world.network.lock().connections.push([&there, &back].map(Arc::downgrade));
        let acceptor = world.state.lock().processes.iter().rfind(|process| process.machine == to).cloned();
        let far =
            End { process: acceptor.expect("it listened"), incoming: there.clone(), outgoing: back.clone() };
        let near = End { process: process.clone(), incoming: back, outgoing: there };
        backlog.unbounded_send(Box::new(far)).map_err(|_| ErrorKind::ConnectionRefused)?;
        return Ok(Box::new(near));
    }
}

pub fn meter(stream: &Stream) -> Meter {
    let end = (&**stream as &dyn std::any::Any).downcast_ref::<End>();
    let Some((world, pipe)) = end.map(|end| (end.process.world.clone(), Arc::downgrade(&end.outgoing)))
    else {
        return Box::new(|| None);
    };
    Box::new(move || {
        let pipe = pipe.upgrade()?;
        let (flow, now) = (&mut *pipe.flow.lock(), world.now());
        if now < world.cut_until(pipe.route) || flow.end.is_some() || flow.refused_from.is_some() {
            return None;
        }
        while let Some((_, lost)) = flow.repairs.pop_front_if(|(time, _)| *time <= now) {
            flow.packets.lost += lost;
        }
        Some(flow.packets)
    })
}

pub fn listen(process: &Process, address: &str) -> Box<dyn Listener> {
    let (sender, backlog) = mpsc::unbounded();
    process.world.network.lock().listeners.insert(address.to_owned(), (process.machine, sender));
    Box::new(Port { address: address.to_owned(), backlog })
}

struct Port {
    address: String,
    backlog: mpsc::UnboundedReceiver<Stream>,
}

#[async_trait]
impl Listener for Port {
    fn address(&self) -> String {
        self.address.clone()
    }

    async fn accept(&mut self) -> io::Result<Stream> {
        self.backlog.next().await.ok_or(ErrorKind::AddrInUse.into())
    }
}

struct End {
    process: Arc<Process>,
    incoming: Arc<Pipe>,
    outgoing: Arc<Pipe>,
}

impl Drop for End {
    fn drop(&mut self) {
        let (world, is_silent) = (&self.process.world, self.process.death() == Some(Blow::PowerLoss));
        let time = world.arrival() + if is_silent { world.up_to(LINGER) } else { 0 };
        self.outgoing.end(world, time, is_silent);
        self.incoming.refuse(world, time);
        drop((self.incoming.reader.take(), self.outgoing.writer.take()));
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (world, pipe) = (&self.process.world, &self.incoming);
        pipe.reader.register(context.waker());
        let flow = &mut *pipe.flow.lock();
        let (now, blocked_until) = (world.now(), flow.jammed_until.max(world.cut_until(pipe.route)));
        if now < blocked_until {
            world.wake_at(blocked_until, pipe.clone().into());
            return Poll::Pending;
        }
        let before = buffer.remaining();
        while buffer.remaining() > 0
            && let Some((_, piece)) = flow.pieces.front_mut().filter(|(arrival, _)| *arrival <= now)
        {
            buffer.put_slice(&piece.split_to(piece.len().min(buffer.remaining())));
            if flow.pieces.pop_front_if(|(_, piece)| piece.is_empty()).is_some() {
                flow.packets.delivered += 1;
            }
        }
        if buffer.remaining() < before {
            if flow.bytes >= WINDOW {
                pipe.writer.wake();
            }
            flow.bytes -= before - buffer.remaining();
            return Poll::Ready(Ok(()));
        }
        match flow.end.filter(|(time, _)| *time <= now && flow.pieces.is_empty()) {
            Some((_, true)) => Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            Some((_, false)) => Poll::Ready(Ok(())),
            None => Poll::Pending,
        }
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (world, pipe) = (&self.process.world, &self.outgoing);
        let flow = &mut *pipe.flow.lock();
        if flow.refused_from.is_some_and(|time| time <= world.now()) {
            // No reset crosses a partition, so there the writer can only have given up by itself.
            let is_cut = world.now() < world.cut_until(self.incoming.route);
            return Poll::Ready(Err(if is_cut { ErrorKind::TimedOut } else { ErrorKind::BrokenPipe }.into()));
        }
        if flow.bytes >= WINDOW || !self.process.lives_to_send() {
            pipe.writer.register(context.waker());
            return Poll::Pending;
        }
        // Some writes are short, so that a message can arrive, or be lost, in part.
        let mut len = slices.iter().map(|slice| slice.len()).sum::<usize>().min(WINDOW);
        if len > 1 && world.draw(|random| random.random_ratio(1, 8)) {
            len = world.draw(|random| random.random_range(1..len));
        }
        let mut piece = Vec::with_capacity(len);
        slices.iter().for_each(|slice| piece.extend_from_slice(&slice[..slice.len().min(len - piece.len())]));
        world.trace(&piece);
        if flow.end.is_none() && len > 0 {
            let delay = world.network.lock().delays.get(&pipe.route.0).cloned();
            let delay = delay.map_or(0, |by| nanos(world.draw(|random| random.random_range(by))));
            let mut arrival = world.arrival() + delay;
            // What is written during a stall goes in the packet that ends it.
            if let Some((repaired, _)) = flow.repairs.back().filter(|(time, _)| *time > arrival) {
                arrival = *repaired;
            } else if let (lost @ 1.., stall) = world.draw_losses(pipe.route) {
                arrival += stall;
                flow.repairs.push_back((arrival, lost));
            }
            flow.pieces.push_back((arrival, piece.into()));
            flow.bytes += len;
            world.wake_at(arrival, pipe.clone().into());
        }
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.outgoing.end(&self.process.world, self.process.world.arrival(), false);
        Poll::Ready(Ok(()))
    }
}
