//! A small process beside each mount, for what a node can't do while it is paused or once it is dead.
//!
//! - **Pages and ACLs** have no timeout in the kernel. The node says which files and twins (`pages`) have any, and
//!   until when its lease lasts. In a lease's last quarter the node gives the kernel no more of them, and
//!   the warden drops them all (`warden/sweep`). If it can't in time, it ends the mount's connection, and then they go.
//!   The node gives no more clean ones than can go in that time (`node/kernel_cache/load.rs`). A paused node's dirty pages take longer,
//!   so a sweep that advances asks the leader for more. A warden that is itself stopped drops the clean ones first (`warden/final_invalidation`).
//! - **An open file's size** has none either. Once the lease is over, or the node is dead, the warden makes
//!   those files endless (`coherence/open_files`), once no answer can undo that (`warden/boost`). A node that comes back has the kernel look at them again.
//!   Appends are held back until then (`warden/hold_appends`).
//! - **The leader waits** until it hears that both are done (`warden/leader_link`), and no look can run that is clearing pages (`coherence/size/clearing_threads`), however long they take.
//! - **A killed node** may never finish dying: a thread that is revoking can be waiting, unkillably,
//!   for a request that now nobody will answer. Programs on the mount would hang instead of getting
//!   errors. So the warden, having dropped what it must, ends the mount's connection, or fails its `last_requests`. If it is killed too, its `sentinel` starts another for that.
//!   It also reports the death, so that nobody waits for the lease to end.
//!
//! It never asks whether the node runs. One that does keeps its mount by keeping the sweep from waiting:
//! it says which pages it has been asked for and won't fill, and answers write-backs at once (`pages/held_writeback`).

pub mod await_replies;
pub mod boost;
pub mod fail_requests;
mod final_invalidation;
pub mod hold_appends;
pub mod leader_link;
pub mod poison_size;
pub mod port;
pub mod sentinel;
pub mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::pin::pin;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::SignalFd;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use serde::{Deserialize, Serialize};
use shoal_env::{Instant, Lane, RealHost};
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, codec};
use shoal_node::{Error, Node, Result};
use tracing::warn;

use self::boost::{hurry, make_all_run};
use self::fail_requests::LastRequests;
use self::final_invalidation::FinalInvalidation;
use self::hold_appends::Appenders;
use self::leader_link::{Introduction, Voucher};
use self::poison_size::Endless;
use self::port::Port;
use self::sentinel::Sentinel;
use self::sweep::{Connections, Inode, Progress, Sweep, Unfilled};
use crate::coherence::attrs::reply_copy::send_copy;
use crate::coherence::invalidate::Revoker;
use crate::coherence::open_files::{ENDLESS, OpenFiles};
use crate::mount::attach::open_abort;
use crate::mount::generation;
use crate::pages::pinned::{Notices, Rescuer};
use crate::{caller, reentry};

/// Where the warden finds the mount's connection. Its orders come on standard input, and what it
/// writes to standard output aborts the connection.
const CONNECTION: RawFd = 3;
const OPEN_FILES: RawFd = 4;
const OUTBOX: RawFd = 5;
/// A `pidfd` of the node.
const NODE: RawFd = 6;
const PORT: [RawFd; 2] = [7, 8];
const GENERATIONS: RawFd = 9;
/// The hidden mount's connection, and what aborts that. Both are `/dev/null` if there is none.
const HIDDEN: [RawFd; 2] = [10, 11];
/// The two ends of the sentinel's pipe. The warden only holds the second.
const LIFELINE: [RawFd; 2] = [12, 13];
/// Brings what the warden needs for rescuing pages that are being tested.
const RESCUES: RawFd = 14;
/// Until the lease is renewed, files are made endless this often. An answer that was on its way can undo it.
const AGAIN: Duration = Duration::from_millis(100);
/// For callers to run, as a lease ends. If the node dies earlier they get the rest of it, up to a second.
const PATIENCE: Duration = Duration::from_millis(50);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// For a killed node's threads to end. If they take longer, the leader waits out its lease.
const DYING: Duration = Duration::from_millis(500);
/// Sent to it when the node dies. The orders' pipe stays open if the node is stuck.
const NODE_DIED: Signal = Signal::SIGUSR1;

/// A lease as it bears on pages and ACLs, in times since boot.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// From then on the kernel is given none, and the sweep begins.
    closes: Duration,
    ends: Duration,
    /// By then all must be gone. The leader waits an eighth of a lease beyond its end, and this is half way.
    deadline: Duration,
}

fn since_boot(time: Instant) -> Duration {
    time - Instant::default()
}

impl Lease {
    fn of(node: &Node) -> Self {
        let (end, length) = node.lease();
        let ends = since_boot(end);
        Self { closes: ends.saturating_sub(length / 4), ends, deadline: ends + length / 16 }
    }

    /// When the node asked for it.
    fn began(self) -> Instant {
        Instant::default() + self.ends.saturating_sub(4 * (self.ends - self.closes))
    }

    /// What the warden acknowledges it by. Later leases have greater ones.
    fn word(self) -> u64 {
        self.closes.as_nanos() as u64
    }

    fn time_open(self, node: &Node) -> Duration {
        self.closes.saturating_sub(since_boot(node.env().now()))
    }

    /// A warden that slept through all of its time, as on a suspended machine, has nothing to save by haste.
    fn sweep_until(self, now: Instant) -> Instant {
        if since_boot(now) < self.deadline {
            Instant::default() + self.deadline
        } else {
            now + (self.deadline - self.closes)
        }
    }

    pub fn is_closed(node: &Node) -> bool {
        Self::of(node).time_open(node).is_zero()
    }

    /// Resolves once the node's lease has closed without being renewed.
    pub async fn closing(node: &Node) {
        while let time = Self::of(node).time_open(node)
            && !time.is_zero()
        {
            node.env().sleep(time).await;
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Order {
    /// The kernel may have this inode's ACLs, and its pages below this offset.
    Watch(Inode, u64),
    Forget(Inode),
    /// Each is later than the last.
    Renew(Lease),
    /// The kernel is waiting for these bytes, and won't get them under this lease.
    Unfilled(Inode, Range<u64>),
    Call(Introduction),
    /// The node is about to close its end, and will then wait for us.
    Dismiss,
    /// Whether this twin's pages can be stored to. Until the first of these, and after [`Order::Forget`], they can't.
    MayBeDirty(Inode, bool),
}

/// The node's end. The signal is raised once the warden has died. The last mutex is held through a dismissal.
#[derive(Default)]
pub struct Warden(Mutex<Option<Post>>, shoal_env::Signal, OnceLock<Arc<Notices>>, Mutex<()>);

struct Post {
    process: Child,
    _port: Port,
    watched: BTreeMap<Inode, u64>,
    may_be_dirty: BTreeSet<Inode>,
    /// As last reported.
    lease: Lease,
    /// The report before this one ran out first, so files may be endless. Until that is put right, the kernel gets no pages.
    renewed_late: Option<Lease>,
    /// How often that has happened.
    lapses: u64,
    /// The last one that it was given, encoded.
    introduction: Vec<u8>,
}

impl Post {
    fn report(&mut self, lease: Lease) {
        if lease.closes > self.lease.closes {
            let before = std::mem::replace(&mut self.lease, lease);
            self.send(Order::Renew(lease));
            if before != Lease::default() && since_boot(RealHost::now()) >= before.ends {
                (self.renewed_late, self.lapses) = (Some(lease), self.lapses + 1);
            }
        }
    }

    fn introduce(&mut self, introduction: Introduction) {
        let encoded = codec::encode(&introduction);
        if encoded != self.introduction {
            self.introduction = encoded;
            self.send(Order::Call(introduction));
        }
    }

    /// Also has it pass over what the node has taken back, which keeps its work within the node's bound.
    fn watch(&mut self, node: &Node, ino: Inode, end: u64) {
        for (ino, has_acls) in node.take_unpromised() {
            let ino = Inode::File(ino);
            match self.watched.get_mut(&ino) {
                Some(end) if has_acls => {
                    *end = 0;
                    self.send(Order::Watch(ino, 0));
                }
                _ => self.forget(ino),
            }
        }
        if self.watched.get(&ino).is_none_or(|watched| *watched < end) {
            let end = end.next_multiple_of(SECTOR).saturating_mul(2).min(i64::MAX as u64);
            self.watched.insert(ino, end);
            self.send(Order::Watch(ino, end));
        }
    }

    fn note_stores(&mut self, twin: Inode, may_be_dirty: bool) {
        let has_changed =
            if may_be_dirty { self.may_be_dirty.insert(twin) } else { self.may_be_dirty.remove(&twin) };
        if has_changed {
            self.send(Order::MayBeDirty(twin, may_be_dirty));
        }
    }

    fn forget(&mut self, ino: Inode) {
        self.may_be_dirty.remove(&ino);
        self.watched.remove(&ino).inspect(|_| self.send(Order::Forget(ino)));
    }

    fn send(&mut self, order: Order) {
        let bytes = codec::encode(&order);
        let framed = [&(bytes.len() as u16).to_ne_bytes(), &bytes[..]].concat();
        if self.process.stdin.as_mut().is_some_and(|orders| orders.write_all(&framed).is_err()) {
            warn!("the warden is gone");
            self.process.stdin = None;
        }
    }
}

impl Warden {
    /// Starts `program`, which must call [`run`], for the mount with this connection and device number.
    /// It takes the death of the calling thread for the node's.
    pub fn start(
        self: &Arc<Self>,
        mut program: Command,
        node: &Node,
        connection: BorrowedFd,
        device: (u32, u32),
        revoker: &Revoker,
    ) -> io::Result<()> {
        let open_files = revoker.open_files.clone();
        let above = |fd: BorrowedFd| rustix::io::fcntl_dupfd_cloexec(fd, RESCUES + 1);
        let nothing = File::options().write(true).open("/dev/null")?;
        let hidden = revoker.twins.hidden().map_or([&nothing; 2], |it| [&it.connection, &it.abort]);
        let (watched_end, held_end) = io::pipe()?;
        let own = pidfd_open(getpid(), PidfdFlags::empty())?;
        let port = Port::new()?;
        let (notices, rescues) = Notices::new()?;
        assert!(self.2.set(notices).is_ok(), "a mount starts one warden");
        let handed = [
            (above(rescues.as_fd())?, RESCUES),
            (above(connection)?, CONNECTION),
            (above(open_files.as_fd())?, OPEN_FILES),
            (above(revoker.setters.outbox.as_fd())?, OUTBOX),
            (above(own.as_fd())?, NODE),
            (above(generation::file())?, GENERATIONS),
            (above(port.0[0].as_fd())?, PORT[0]),
            (above(port.0[1].as_fd())?, PORT[1]),
            (above(watched_end.as_fd())?, LIFELINE[0]),
            (above(held_end.as_fd())?, LIFELINE[1]),
            (above(hidden[0].as_fd())?, HIDDEN[0]),
            (above(hidden[1].as_fd())?, HIDDEN[1]),
        ];
        sentinel::hold(held_end)?;
        let (moves, died) =
            (handed.each_ref().map(|(fd, to)| (fd.as_raw_fd(), *to)), SigSet::from(NODE_DIED));
        let abort = open_abort(device).inspect_err(
            |error| warn!(%error, "if this node is killed, its mount may hang until `umount -f`"),
        );
        Appenders::tell(&mut program, &revoker.entrance.at, device);
        program.current_dir("/").process_group(0).stdin(Stdio::piped()).stderr(Stdio::null());
        program.stdout(abort.map_or_else(|_| Stdio::null(), Stdio::from));
        // SAFETY: these are bare system calls, which are allowed between `fork` and `exec`.
        unsafe {
            program.pre_exec(move || {
                moves.into_iter().for_each(|(from, to)| _ = libc::dup2(from, to));
                died.thread_block()?;
                Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, NODE_DIED as libc::c_ulong))
            })
        };
        let (process, (watched, lease, renewed_late, lapses)) = (program.spawn()?, Default::default());
        reentry::note_warden(process.id(), true);
        *self.0.lock() = Some(Post {
            process,
            _port: port,
            watched,
            may_be_dirty: BTreeSet::new(),
            lease,
            renewed_late,
            lapses,
            introduction: Vec::new(),
        });
        node.env().detach(Lane::Prompt, Self::report_lease(Arc::downgrade(self), node.clone(), open_files));
        Ok(())
    }

    async fn report_lease(warden: Weak<Self>, node: Node, open_files: Arc<OpenFiles>) {
        loop {
            let (lease, length) = (Lease::of(&node), node.lease().1);
            let introduction = Introduction::of(&node);
            let Some(warden) = warden.upgrade() else { return };
            let is_late = match &mut *warden.0.lock() {
                Some(post) => {
                    post.report(lease);
                    introduction.into_iter().for_each(|it| post.introduce(it));
                    let is_gone = post.process.stdin.is_none();
                    if post
                        .renewed_late
                        .take_if(|it| is_gone || open_files.acknowledged() >= it.word())
                        .is_some()
                    {
                        Self::restore_sizes(&node, &open_files);
                    }
                    post.renewed_late.is_some()
                }
                None => return,
            };
            if warden.has_died() {
                warden.1.raise();
            }
            drop(warden);
            let interval = node.settings().heartbeat.min(length / 8);
            node.env().sleep(if is_late { interval / 16 } else { interval }).await;
        }
    }

    /// Until then the leader wouldn't wait for it, so the mount mustn't be used.
    pub fn wait_for_welcome(&self, open_files: &OpenFiles) -> io::Result<()> {
        let until = RealHost::now() + Duration::from_secs(60);
        while !open_files.was_welcomed() && !self.has_died() {
            if RealHost::now() > until {
                return Err(io::Error::other("it hasn't reached the leader in a minute"));
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// `None` if there is no warden.
    pub fn notices(&self) -> Option<&Arc<Notices>> {
        self.2.get()
    }

    fn has_died(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|post| post.process.stdin.is_none())
    }

    /// We find out with the lease's next renewal.
    pub async fn died(&self) {
        self.1.when(|| self.has_died()).await;
    }

    /// `None` while it may be making files endless, or is about to, as it does when it is dismissed. Otherwise, how often it may have done so.
    pub fn lapses(&self) -> Option<u64> {
        let Some(post) = &*self.0.lock() else { return self.notices().is_none().then_some(0) };
        let is_early =
            since_boot(RealHost::now()) + (post.lease.deadline - post.lease.ends) < post.lease.ends;
        (is_early && post.renewed_late.is_none()).then_some(post.lapses)
    }

    /// Whether the lease is open, and the warden will go by it. One that goes by the last has held appends back already, and won't again.
    pub fn report_open_lease(&self, node: &Node) -> bool {
        let lease = Lease::of(node);
        self.0.lock().iter_mut().for_each(|post| post.report(lease));
        !lease.time_open(node).is_zero() && self.lapses().is_some()
    }

    /// Calls that go by a size don't wait for this (`coherence/size/eof.rs`). But some, such as `FIONREAD`, send no request.
    fn restore_sizes(node: &Node, open_files: &Arc<OpenFiles>) {
        let inos = open_files.inodes();
        inos.iter().for_each(|ino| node.note_kept_size(*ino, ENDLESS));
        let (looker, open_files) = (node.clone(), open_files.clone());
        node.env().detach(Lane::Prompt, async move {
            for ino in inos {
                // Without root a look takes a lookup, which isn't worth it for a file that has been closed since.
                if open_files.has_readers(ino) {
                    looker.restore_size(ino).await;
                } else {
                    looker.show_size(ino).await;
                }
            }
        });
    }

    /// Reads a file's ACLs, or these bytes of its pages, for the kernel to keep in the `inode`.
    ///
    /// They are given only while a lease is open, and once the warden has heard of the file and of that lease.
    /// So its sweep finds them, or waits for them.
    pub async fn guard<T, F: Future<Output = Result<T>>>(
        &self,
        node: &Node,
        (ino, inode): (Ino, Inode),
        bytes: Range<u64>,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let serving = async {
            loop {
                let was_late = self.0.lock().as_ref().is_some_and(|post| post.renewed_late.is_some());
                let (read, lease) = (read().await, Lease::of(node));
                // The kernel keeps the lack of an ACL, too.
                if !matches!(read, Ok(_) | Err(Error::NoAttribute)) {
                    return read;
                }
                let may_be_dirty = matches!(inode, Inode::Twin(_)) && node.may_have_stores(ino);
                let is_late = self.0.lock().as_mut().is_some_and(|post| {
                    post.note_stores(inode, may_be_dirty);
                    post.watch(node, inode, bytes.end);
                    post.report(lease);
                    post.renewed_late.is_some()
                });
                if !lease.time_open(node).is_zero() && (bytes.is_empty() || !was_late && !is_late) {
                    return read;
                }
                let pause = node.env().sleep(node.settings().heartbeat / 2);
                node.before_reading_pages((ino, inode.side()), bytes.clone(), pause).await;
            }
        };
        let warning = async {
            let mut warned = None;
            loop {
                Lease::closing(node).await;
                if let Some(post) = self.0.lock().as_mut().filter(|_| !bytes.is_empty()) {
                    post.report(Lease::of(node));
                    // It may have been renewed this very moment.
                    if post.lease.time_open(node).is_zero() && warned.replace(post.lease) != Some(post.lease)
                    {
                        post.send(Order::Unfilled(inode, bytes.clone()));
                    }
                }
                node.env().sleep(node.settings().heartbeat).await;
            }
        };
        select(pin!(serving), pin!(warning)).map(|first| first.factor_first().0).await
    }

    /// The kernel has nothing of these any more.
    pub fn forget(&self, inos: impl Iterator<Item = Inode>) {
        if let Some(post) = &mut *self.0.lock() {
            inos.for_each(|ino| post.forget(ino));
        }
    }

    /// Has it drop what the kernel has left, and end the mount if that hasn't ended.
    pub fn dismiss(&self) {
        let _until_it_has_ended = self.3.lock();
        // Waiting closes its input.
        let post = self.0.lock().take();
        post.as_ref().inspect(|post| reentry::note_warden(post.process.id(), false));
        let _ = post.map(|mut post| {
            post.send(Order::Dismiss);
            post.process.wait()
        });
    }
}

/// What the node has handed down to its warden, and that to its sentinel.
struct Handed {
    connections: Connections,
    hidden_abort: File,
    open_files: Arc<OpenFiles>,
    outbox: File,
    last_requests: LastRequests,
    port: Port,
}

impl Handed {
    /// Only once in a process.
    fn take() -> io::Result<Self> {
        let take = |fd| {
            // SAFETY: `Warden::start` put it there, and nothing else in this process knows of it.
            let file = unsafe { File::from_raw_fd(fd) };
            rustix::io::fcntl_getfd(&file).map(|_| file)
        };
        generation::share(take(GENERATIONS)?)?;
        let (visible, hidden) = (take(CONNECTION)?.into(), Arc::new(take(HIDDEN[0])?));
        // It stays open even if it is of no use, since the sentinel hands it on.
        std::mem::forget(hidden.clone());
        let is_there = rustix::fs::fcntl_getfl(&hidden)?.contains(rustix::fs::OFlags::RDWR);
        Ok(Self {
            connections: Connections { visible, hidden: is_there.then_some(hidden), rescuer: None },
            hidden_abort: take(HIDDEN[1])?,
            open_files: Arc::new(take(OPEN_FILES)?.into()),
            outbox: take(OUTBOX)?,
            last_requests: LastRequests::of(take(NODE)?.into()),
            port: Port([take(PORT[0])?.into(), take(PORT[1])?.into()]),
        })
    }
}

/// For a node that is dead. False if only an abort can do the rest.
fn sweep_for_good(connections: &Connections, watched: &BTreeMap<Inode, u64>) -> bool {
    let mut sweep = Sweep::begin(connections, watched, RealHost::now());
    let mut steps = std::iter::repeat_with(|| sweep.step(&Unfilled::new()));
    matches!(steps.find(|it| !matches!(it, Progress::More | Progress::Stalled)), Some(Progress::Done))
}

/// Comes just before the visible mount's abort. If the node `is_dead`, its requests are ours to answer.
///
/// The hidden mount's comes first, since a setter may be opening a twin.
fn make_endless_for_good(
    (connection, mut hidden_abort): (&Arc<File>, File),
    open_files: &OpenFiles,
    endless: &mut Endless,
    is_dead: bool,
) {
    let _ = hidden_abort.write_all(b"1");
    endless.make(connection, open_files.inodes());
    if is_dead
        && !open_files.with_unseen_setters().is_empty()
        && let Some(Appenders(entrance)) = Appenders::as_told()
    {
        await_replies::wait(connection, entrance, open_files);
        endless.make(connection, open_files.inodes());
    }
}

/// The whole life of the warden that a sentinel starts, once the node and the first warden are both dead.
///
/// It has had no orders. But only twins and files that are open for reading have pages in use, and no ACL is of use on a dead mount.
/// The leader waits for it, since the port stays open until it and the sentinel have ended.
pub fn run_last() -> io::Result<()> {
    let Handed { connections, hidden_abort, open_files, outbox, last_requests, port: _port } =
        Handed::take()?;
    let connection = connections.visible.clone();
    RealHost::put_first(RealHost::URGENT);
    let inodes = open_files.inodes().into_iter().map(Inode::File).chain(connections.twins());
    sweep_for_good(&connections, &inodes.map(|inode| (inode, i64::MAX as u64)).collect());
    send_copy(&outbox, &connection, Instant::default());
    let mut starved = hurry(&open_files, PATIENCE);
    while !starved.is_empty() {
        starved = make_all_run(starved, MOST_PATIENCE);
    }
    make_endless_for_good((&connection, hidden_abort), &open_files, &mut Endless::default(), true);
    let aborted = io::stdout().write_all(b"1\n");
    // That is the sentinel's pipe, which has ended.
    last_requests.fail(&connection, io::stdin().as_fd());
    aborted
}

/// The warden's whole life. Only for the program that [`crate::Mount::new`] is given.
pub fn run(keys: Option<&Path>) -> io::Result<()> {
    let Handed { mut connections, hidden_abort, open_files, outbox, last_requests, port } = Handed::take()?;
    // SAFETY: `Warden::start` put it there, and nothing else in this process knows of it.
    connections.rescuer = Some(Rescuer::new(unsafe { OwnedFd::from_raw_fd(RESCUES) })?);
    let connection = connections.visible.clone();
    // SAFETY: `Warden::start` put it there, and nothing else in this process knows of it.
    let _sentinel = Sentinel::start(unsafe { OwnedFd::from_raw_fd(LIFELINE[0]) }, HIDDEN[1]);
    // SAFETY: likewise. Our threads can be stuck in the kernel too, when we are killed.
    sentinel::hold(unsafe { io::PipeWriter::from_raw_fd(LIFELINE[1]) })?;
    let mut last_hurry = Instant::default();
    let mut hurry_setters = |patience| {
        send_copy(&outbox, &connection, std::mem::replace(&mut last_hurry, RealHost::now()));
        hurry(&open_files, patience)
    };
    let mut voucher = Voucher::new(keys, open_files.clone(), port)?;
    let appenders = Appenders::as_told();
    RealHost::put_first(RealHost::URGENT);
    let mut orders = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let death = SignalFd::new(&SigSet::from(NODE_DIED))?;
    let (mut watched, mut unfilled) = (BTreeMap::new(), Unfilled::new());
    let (mut may_be_dirty, mut final_invalidation) = (BTreeSet::new(), FinalInvalidation::new(&connections));
    // The lease whose sweep hasn't begun, and the sweep that hasn't ended.
    let (mut lease, mut sweep) = (None::<Lease>, None::<Sweep>);
    // When files are next to be made endless.
    let mut lapse = None::<Duration>;
    // The setters that have yet to run, once they have been hurried. Without a lease the node answers no more.
    let mut starved = None::<Vec<u32>>;
    let (mut is_swept, mut had_unseen, mut endless) = (false, false, Endless::default());
    let mut is_dismissed = false;
    loop {
        // Before we look for orders, so that a node knows from its clock whether its renewal came in time.
        let (now, question) = (since_boot(RealHost::now()), voucher.question());
        let mut events = [PollFd::new(&orders, PollFlags::IN), PollFd::new(&death, PollFlags::IN)];
        let due = lease.map(|lease| lease.closes).or(sweep.as_ref().map(|_| Duration::ZERO)).or(lapse);
        let patience = due.and_then(|due| due.saturating_sub(now).try_into().ok());
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut events, patience.as_ref()))?;
        // A dead node's last orders come before its death.
        let order = match events.map(|event| !event.revents().is_empty()) {
            [true, _] => read_order(&mut orders),
            [false, true] => None,
            [false, false] => {
                if let Some(lease) = lease.take() {
                    appenders
                        .iter()
                        .for_each(|it| it.hold_back(&open_files, Instant::default() + lease.ends));
                    sweep = Some(Sweep::begin(&connections, &watched, lease.sweep_until(RealHost::now())));
                }
                sweep.iter_mut().for_each(|sweep| sweep.allow_until(voucher.respite()));
                match sweep.as_mut().map(|sweep| sweep.step(&unfilled)) {
                    Some(Progress::TooLate) => break,
                    Some(Progress::Done) => sweep = None,
                    Some(Progress::More) => voucher.plead(),
                    Some(Progress::Stalled) | None => {}
                }
                if lapse.is_some_and(|lapse| lapse <= now) {
                    let has_unseen = !open_files.with_unseen_setters().is_empty() && reentry::can_look();
                    let before = starved.as_ref().map(Vec::len);
                    let left =
                        starved.map_or_else(|| hurry_setters(PATIENCE), |it| make_all_run(it, PATIENCE));
                    if before == Some(left.len()) && had_unseen == has_unseen {
                        endless.renew(&connection, open_files.inodes());
                    } else {
                        endless.make(&connection, open_files.inodes());
                    }
                    // The kernel now disregards the answer to any look that hasn't begun to clear.
                    let is_clearing = || open_files.clearers().into_iter().any(caller::is_at_work);
                    if let Some(question) = question
                        .filter(|_| sweep.is_none() && left.is_empty() && !has_unseen && !is_clearing())
                    {
                        voucher.answer(question);
                    }
                    (starved, had_unseen) = (Some(left), has_unseen);
                    lapse = Some(since_boot(RealHost::now()) + AGAIN);
                }
                continue;
            }
        };
        match order {
            Some(Order::Watch(ino, end)) => {
                watched.insert(ino, end);
                final_invalidation.set(ino, end > 0 && !may_be_dirty.contains(&ino));
            }
            Some(Order::Forget(ino)) => {
                watched.remove(&ino);
                may_be_dirty.remove(&ino);
                final_invalidation.set(ino, false);
            }
            Some(Order::MayBeDirty(twin, is_so)) => {
                _ = if is_so { may_be_dirty.insert(twin) } else { may_be_dirty.remove(&twin) };
                final_invalidation.set(twin, !is_so);
            }
            Some(Order::Renew(renewed)) => {
                (lease, sweep, unfilled) = (Some(renewed), None, Unfilled::new());
                (lapse, starved) = (Some(renewed.ends), None);
                open_files.acknowledge(renewed.word());
                voucher.note_lease(renewed.began());
            }
            Some(Order::Unfilled(ino, bytes)) => unfilled.entry(ino).or_default().insert(bytes),
            Some(Order::Dismiss) => is_dismissed = true,
            Some(Order::Call(introduction)) => voucher.call(introduction),
            None => {
                is_swept = sweep_for_good(&connections, &watched);
                break;
            }
        }
    }
    let began = RealHost::now();
    let time_left = lease.map_or(Duration::ZERO, |lease| lease.closes.saturating_sub(since_boot(began)));
    let mut starved = starved.unwrap_or_else(|| hurry_setters(time_left.clamp(PATIENCE, MOST_PATIENCE)));
    // After the abort no size can be given.
    while !starved.is_empty() && (is_swept || voucher.is_awaited() && voucher.question().is_some()) {
        starved = make_all_run(starved, MOST_PATIENCE);
    }
    let is_dead = fail_requests::is_readable(death.as_fd(), Duration::ZERO);
    make_endless_for_good((&connection, hidden_abort), &open_files, &mut endless, is_dead);
    voucher.take_leave();
    // Whatever was waiting for the node now fails, and the drops that were stuck behind it go on.
    let aborted = io::stdout().write_all(b"1\n");
    if is_swept {
        // Its rings take calls until their keeper has ended.
        if !is_dismissed && last_requests.node_ends_within(DYING) {
            voucher.report_death();
        }
        voucher.hang_up();
    } else {
        // The drops that the abort frees are still waited for.
        std::mem::forget(voucher);
    }
    last_requests.fail(&connection, death.as_fd());
    aborted
}

/// `None` once the node has closed its end.
fn read_order(orders: &mut File) -> Option<Order> {
    let mut len = [0; 2];
    orders.read_exact(&mut len).ok()?;
    let mut bytes = vec![0; u16::from_ne_bytes(len).into()];
    orders.read_exact(&mut bytes).ok()?;
    codec::decode(&bytes, "order").ok()
}
