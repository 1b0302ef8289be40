//! A small process beside each mount, for what a node can't do while it is paused or once it is dead.
//!
//! - **Mapped pages and ACLs** have no timeout in the kernel. The node says which files have any, and
//!   until when its lease lasts. If that time comes, the warden drops them.
//! - **A killed node** may never finish dying: a thread that is revoking can be waiting, unkillably,
//!   for a request that now nobody will answer. Programs on the mount would hang instead of getting
//!   errors. So the warden, having dropped what it must, ends the mount's connection.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::SignalFd;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use serde::{Deserialize, Serialize};
use shoal_env::{Instant, Lane, RealHost};
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, codec};
use shoal_node::Node;
use tracing::warn;

use crate::sweep::sweep;

/// Where the warden finds the mount's connection. Its orders come on standard input, and what it
/// writes to standard output aborts the connection.
const CONNECTION: RawFd = 3;
/// Sent to it when the node dies. The orders' pipe stays open if the node is stuck.
const NODE_DIED: Signal = Signal::SIGUSR1;
/// A node that has sent nothing for this long is not running.
const SILENT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Order {
    /// The kernel may have this file's ACLs, and its pages below this offset.
    Watch(Ino, u64),
    Forget(Ino),
    /// The node is running. Its lease is nearly over, and then over, so long after boot.
    Until([Duration; 2]),
}

/// The node's end. A mount that maps nothing and reads no ACL sends no orders.
#[derive(Default)]
pub struct Warden(Mutex<Option<Post>>);

struct Post {
    process: Child,
    watched: BTreeMap<Ino, u64>,
    /// The end of the lease, as last reported.
    until: Instant,
}

impl Post {
    fn report(&mut self, until: Instant, lease: Duration) {
        self.until = until;
        let end = until - Instant::default();
        self.send(Order::Until([end.saturating_sub(lease / 8), end]));
    }

    fn send(&mut self, order: Order) {
        let bytes = codec::encode(&order);
        let framed = [&[bytes.len() as u8], &bytes[..]].concat();
        if self.process.stdin.as_mut().is_some_and(|orders| orders.write_all(&framed).is_err()) {
            warn!("the warden is gone; if this node is paused or killed, mapped pages may be read stale");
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
    ) -> io::Result<()> {
        let connection = rustix::io::fcntl_dupfd_cloexec(connection, CONNECTION + 1)?;
        let (connection_fd, died) = (connection.as_raw_fd(), SigSet::from(NODE_DIED));
        let abort = open_abort(device).inspect_err(
            |error| warn!(%error, "if this node is killed, its mount may hang until `umount -f`"),
        );
        program.current_dir("/").process_group(0).stdin(Stdio::piped()).stderr(Stdio::null());
        program.stdout(abort.map_or_else(|_| Stdio::null(), Stdio::from));
        // SAFETY: these are bare system calls, which are allowed between `fork` and `exec`.
        unsafe {
            program.pre_exec(move || {
                libc::dup2(connection_fd, CONNECTION);
                died.thread_block()?;
                Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, NODE_DIED as libc::c_ulong))
            })
        };
        *self.0.lock() =
            Some(Post { process: program.spawn()?, watched: BTreeMap::new(), until: Instant::default() });
        node.env().detach(Lane::Prompt, Self::report_lease(Arc::downgrade(self), node.clone()));
        Ok(())
    }

    async fn report_lease(warden: Weak<Self>, node: Node) {
        loop {
            node.env().sleep(node.settings().heartbeat).await;
            let Some(warden) = warden.upgrade() else { return };
            let until = node.lease_until();
            match &mut *warden.0.lock() {
                Some(post) if post.watched.is_empty() => {}
                Some(post) => post.report(until, node.settings().lease),
                None => return,
            }
        }
    }

    /// Reads a file's ACLs, or its pages up to `end`, for the kernel to keep.
    ///
    /// The warden hears of the file before they are read, and of the lease that they were read under before
    /// the kernel has them. So its last drop under that lease finds them, or waits for them.
    pub async fn guard<T>(&self, node: &Node, ino: Ino, end: u64, reading: impl Future<Output = T>) -> T {
        self.watch(ino, end);
        let (read, until) = (reading.await, node.lease_until());
        if let Some(post) = self.0.lock().as_mut().filter(|post| post.until != until) {
            post.report(until, node.settings().lease);
        }
        read
    }

    fn watch(&self, ino: Ino, end: u64) {
        if let Some(post) = &mut *self.0.lock()
            && post.watched.get(&ino).is_none_or(|watched| *watched < end)
        {
            let end = end.max(SECTOR).saturating_mul(2).min(i64::MAX as u64);
            post.watched.insert(ino, end);
            post.send(Order::Watch(ino, end));
        }
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: impl Iterator<Item = Ino>) {
        if let Some(post) = &mut *self.0.lock() {
            for ino in inos {
                post.watched.remove(&ino).inspect(|_| post.send(Order::Forget(ino)));
            }
        }
    }

    /// Has it drop what the kernel has left, and end the mount if that hasn't ended.
    pub fn dismiss(&self) {
        // Waiting closes its input.
        let post = self.0.lock().take();
        let _ = post.map(|mut post| post.process.wait());
    }
}

fn open_abort((major, minor): (u32, u32)) -> io::Result<File> {
    let name = format!("{}/abort", major << 20 | minor);
    File::options().write(true).open(format!("/sys/fs/fuse/connections/{name}")).or_else(|_| {
        // FUSE's control file system isn't mounted on this machine.
        let context = mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        mount::fsconfig_create(&context)?;
        let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        Ok(rustix::fs::openat(root, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
    })
}

/// The warden's whole life. Only for the program that [`crate::Mount::new`] is given.
pub fn run() -> io::Result<()> {
    // SAFETY: `Warden::start` put the connection there, and nothing else in this process knows of it.
    let connection = Arc::new(unsafe { File::from_raw_fd(CONNECTION) });
    rustix::io::fcntl_getfd(connection.as_fd())?;
    RealHost::put_first(1);
    let mut orders = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let death = SignalFd::new(&SigSet::from(NODE_DIED))?;
    // It drops all a little early, to leave slack. And again at the end, since the node serves until then.
    let (mut watched, mut until, mut sweeps) = (BTreeMap::new(), [Duration::ZERO; 2], 0);
    // Each time it has an eighth of a lease, which is how long the leader waits beyond the end.
    let (mut last_heard, mut is_unswept, mut slack) = (RealHost::now(), false, Duration::ZERO);
    loop {
        let mut events = [PollFd::new(&orders, PollFlags::IN), PollFd::new(&death, PollFlags::IN)];
        slack = slack.max(until[1] - until[0]);
        let due = until
            .get(sweeps)
            .map(|due| Instant::default() + *due)
            .or(is_unswept.then_some(last_heard + SILENT));
        let patience = due.and_then(|due| (due - RealHost::now()).try_into().ok());
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut events, patience.as_ref()))?;
        // A dead node's last orders come before its death.
        let order = match events.map(|event| !event.revents().is_empty()) {
            [true, _] => read_order(&mut orders),
            [false, true] => None,
            [false, false] => {
                // A node that is only cut off takes back what it can by itself, and must keep its mount.
                let is_paused = RealHost::now() - last_heard >= SILENT;
                is_unswept = !sweep(&connection, &watched, slack);
                if is_unswept && is_paused {
                    break;
                }
                sweeps += 1;
                continue;
            }
        };
        last_heard = RealHost::now();
        match order {
            Some(Order::Watch(ino, end)) => _ = watched.insert(ino, end),
            Some(Order::Forget(ino)) => _ = watched.remove(&ino),
            Some(Order::Until(times)) if times == until => {}
            Some(Order::Until(times)) => (until, sweeps, is_unswept) = (times, 0, false),
            None => {
                sweep(&connection, &watched, slack);
                break;
            }
        }
    }
    // Whatever was waiting for the node now fails, and the drops that were stuck behind it go on.
    io::stdout().write_all(b"1\n")
}

/// `None` once the node has closed its end.
fn read_order(orders: &mut File) -> Option<Order> {
    let (mut len, mut bytes) = ([0], [0; 255]);
    orders.read_exact(&mut len).ok()?;
    let bytes = &mut bytes[..usize::from(len[0])];
    orders.read_exact(bytes).ok()?;
    codec::decode(bytes, "order").ok()
}
