//! Keeps the cluster's clock, and carries all its connections (`shoal_env::conducted`).
//!
//! While the clock stands, nothing that a timer starts can happen: no heartbeat, merge or timed commit. Whatever is sent
//! then is sent because of the call that is being measured. It goes on in *hops*: once every machine is at rest, all that
//! has been sent is delivered, and what is sent in answer waits for the next hop. So messages that can be under way together
//! share a hop, and the hops until a call returns are the longest chain of messages that it waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::buffer::spare_capacity;
use rustix::event::epoll;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use shoal_env::RealHost;
use shoal_env::conducted::{self, Request};

use super::PATIENCE;
use super::machine::{Machine, parent_of};
use crate::crew::read_message;
use crate::{interrupt, namespace};

/// How far the clock moves at once while the cluster runs freely.
const TICK: Duration = Duration::from_millis(50);
/// The same while a script waits. After a whole `leader_timeout` the leader would think that it had stood still.
const STRIDE: Duration = Duration::from_millis(500);
/// Wardens and preloaded programs hold a node's deadlines against the machine's own clock. Ours is so far ahead of that
/// that none of those passes while it stands.
const HEAD_START: Duration = Duration::from_secs(24 * 3600);
const LISTENER: u64 = 0;

pub struct Conductor {
    listener: TcpListener,
    events: OwnedFd,
    now: shoal_env::Instant,
    clocks: Vec<TcpStream>,
    /// A connection's dialler has an even number, and its listener the next.
    ends: BTreeMap<u64, End>,
    last_end: u64,
    pub machines: Vec<Machine>,
}

struct End {
    socket: TcpStream,
    owner: Owner,
}

#[derive(Clone, Copy)]
enum Owner {
    Process(u32),
    Listener(SocketAddr),
}

/// All that one end had sent, or with no bytes, its closing.
struct Sent {
    from: u64,
    bytes: Vec<u8>,
}

/// What went between machines because of a call.
#[derive(Default)]
pub struct Traffic {
    /// The bytes from and to each place in [`Conductor::machines`].
    pub hops: Vec<BTreeMap<(usize, usize), usize>>,
    /// How many of those it had taken when it returned.
    pub awaited: usize,
}

impl Conductor {
    /// Moves this thread to a network of its own. Every process that is started from now on is conducted.
    ///
    /// # Safety
    ///
    /// There may be no other thread yet.
    pub unsafe fn start() -> Result<Self> {
        namespace::enter()?;
        // A delayed acknowledgement could keep bytes in the sender's kernel, though all seems at rest.
        let route = "route change local 127.0.0.1 dev lo table local scope host quickack 1 congctl reno\n";
        let routes = [route, &route.replace("127.0.0.1", "127.0.0.0/8")].concat();
        namespace::run(Command::new("ip").args(["-batch", "-"]), &routes)?;
        let (listener, events) =
            (TcpListener::bind("127.0.0.1:0")?, epoll::create(epoll::CreateFlags::CLOEXEC)?);
        rustix::net::listen(&listener, i32::MAX)?;
        listener.set_nonblocking(true)?;
        epoll::add(&events, &listener, epoll::EventData::new_u64(LISTENER), epoll::EventFlags::IN)?;
        // SAFETY: the caller has seen to that.
        unsafe { conducted::conduct_children(listener.local_addr()?) };
        let (clocks, ends, machines) = Default::default();
        Ok(Self { listener, events, now: RealHost::now() + HEAD_START, clocks, ends, last_end: 1, machines })
    }

    /// Does `work` while the cluster runs as any other does.
    pub fn with_time<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.meanwhile(true, work)
    }

    /// The same, but the clock stands.
    pub fn without_time<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.meanwhile(false, work)
    }

    fn meanwhile<T: Send>(&mut self, ticks: bool, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            let (working, mut last_tick) = (scope.spawn(work), Instant::now());
            while !working.is_finished() {
                self.collect(Duration::from_millis(2))?.iter().for_each(|sent| self.deliver(sent));
                if ticks && last_tick.elapsed() >= TICK {
                    last_tick = Instant::now();
                    self.tick(TICK);
                }
            }
            working.join().expect("a panic is a bug")
        })
    }

    fn tick(&mut self, time: Duration) {
        self.now = self.now + time;
        self.clocks.retain_mut(|clock| clock.write_all(&self.now.as_nanos().to_le_bytes()).is_ok());
    }

    /// Lets so much time pass, in strides, each of which lasts until all that it has set off is over.
    pub fn let_pass(&mut self, time: Duration) -> Result<()> {
        (0..time.as_nanos().div_ceil(STRIDE.as_nanos())).try_for_each(|_| {
            self.tick(STRIDE);
            self.follow(0..self.machines.len(), || Ok(true)).map(drop)
        })
    }

    /// Goes from hop to hop until a call `has_returned` and nothing more is sent. Only the `busy` machines have been given
    /// anything to do since all were at rest.
    pub fn follow(
        &mut self,
        busy: impl Iterator<Item = usize>,
        mut has_returned: impl FnMut() -> Result<bool>,
    ) -> Result<Traffic> {
        let (mut hops, mut awaited, mut last_hop) = (Vec::new(), None, Instant::now());
        let mut involved = BTreeSet::from_iter(busy);
        let mut unsure = involved.clone();
        loop {
            std::mem::take(&mut unsure).into_iter().try_for_each(|at| self.machines[at].await_rest())?;
            if awaited.is_none() && has_returned()? {
                awaited = Some(hops.len());
            }
            let (connections, all_sent) = (self.last_end, self.collect(Duration::ZERO)?);
            if all_sent.is_empty() {
                if let Some(awaited) = awaited.filter(|_| connections == self.last_end) {
                    return Ok(Traffic { hops, awaited });
                }
                ensure!(last_hop.elapsed() < PATIENCE, "the call doesn't return while the clock stands");
                interrupt::check()?;
                unsure = involved.clone();
                continue;
            }
            let mut hop = BTreeMap::new();
            for sent in all_sent {
                let (from, to) = (self.machine_at(sent.from), self.machine_at(sent.from ^ 1));
                self.deliver(&sent);
                // One at a time, so that no race decides in which order a machine hears from several.
                to.map_or(Ok(()), |to| self.machines[to].await_rest())?;
                involved.extend(to);
                from.zip(to).into_iter().for_each(|pair| *hop.entry(pair).or_default() += sent.bytes.len());
            }
            hops.push(hop);
            last_hop = Instant::now();
        }
    }

    /// `None` if it has closed, or belongs to a process that has left.
    fn machine_at(&self, end: u64) -> Option<usize> {
        match self.ends.get(&end)?.owner {
            Owner::Listener(address) => self.machines.iter().position(|it| it.address == Some(address)),
            Owner::Process(process) => std::iter::successors(Some(process), |child| parent_of(*child))
                .find_map(|process| self.machines.iter().position(|it| it.has(process))),
        }
    }

    /// Takes all that has been sent, in the order of the connections. If there is nothing, it waits for so long at most.
    fn collect(&mut self, patience: Duration) -> Result<Vec<Sent>> {
        while let Ok((socket, _)) = self.listener.accept() {
            // Its process may have ended, or nobody may listen where it wants to go. Either end then sees a closed connection.
            drop(self.welcome(socket));
        }
        let mut ready = Vec::with_capacity(self.ends.len() + 1);
        match epoll::wait(&self.events, spare_capacity(&mut ready), Some(&patience.try_into()?)) {
            Err(Errno::INTR) => return self.collect(patience),
            waited => waited?,
        };
        let ready = BTreeSet::from_iter(ready.iter().map(|event| event.data.u64()));
        let take = |from| {
            let (socket, mut bytes, mut piece) = (&self.ends.get(&from)?.socket, Vec::new(), [0; 1 << 16]);
            while let Ok((len @ 1.., _)) = recv(socket, &mut piece, RecvFlags::DONTWAIT) {
                bytes.extend(&piece[..len]);
            }
            Some(Sent { from, bytes })
        };
        Ok(ready.into_iter().filter_map(take).collect())
    }

    fn welcome(&mut self, mut socket: TcpStream) -> Result<()> {
        socket.set_nodelay(true)?;
        let Request { process, to } = read_message(&mut socket)?;
        let Some(address) = to else {
            socket.write_all(&self.now.as_nanos().to_le_bytes())?;
            self.clocks.push(socket);
            return Ok(());
        };
        let onward = TcpStream::connect(address).context("nobody listens")?;
        onward.set_nodelay(true)?;
        for (socket, owner) in [(socket, Owner::Process(process)), (onward, Owner::Listener(address))] {
            self.last_end += 1;
            epoll::add(
                &self.events,
                &socket,
                epoll::EventData::new_u64(self.last_end),
                epoll::EventFlags::IN,
            )
            .expect("the socket is new");
            self.ends.insert(self.last_end, End { socket, owner });
        }
        Ok(())
    }

    fn deliver(&mut self, Sent { from, bytes }: &Sent) {
        let to = self.ends.get(&(from ^ 1)).map(|to| &to.socket);
        if bytes.is_empty() || to.is_none_or(|mut to| to.write_all(bytes).is_err()) {
            // A child that is being started shares our descriptors for a moment, so closing them isn't enough.
            for End { socket, .. } in [*from, from ^ 1].iter().filter_map(|end| self.ends.remove(end)) {
                drop((epoll::delete(&self.events, &socket), socket.shutdown(Shutdown::Both)));
            }
        }
    }
}
