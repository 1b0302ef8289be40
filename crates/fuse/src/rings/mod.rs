//! The rings of programs that run with the preloaded library: who gets one, and who gets a lease.
//!
//! The library reads an attribute to learn of our socket, connects, and is sent its ring (`keeper`). Until the first
//! one asks there is no socket and no thread. A lease is granted only along with a file that the kernel has let
//! the same process make. What is then done with the ring is the node's business.

pub mod blank;
mod keeper;
mod memory;
mod remounts;
mod swaps;
mod tickets;

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::net::{AddressFamily, Shutdown, SocketAddrUnix, SocketFlags, SocketType, shutdown, sockopt};
use rustix::process::Pid;
use shoal_format::Ino;
use shoal_node::{Applicant, FileType, New, Node, Owner};
use shoal_ring::{Maker, VERSION, Wish};
use tracing::debug;

use self::keeper::Program;
pub use self::tickets::is_ticket;
use crate::credentials::Thread;
use crate::owners::Asker;
use crate::revoker::Revoker;

/// Each has two threads, and 4.4 MiB. A program that gets none uses the mount.
const MAX_RINGS: usize = 256;
const MAX_RINGS_OF_USER: usize = 64;

pub struct Rings {
    node: Node,
    revoker: Revoker,
    listener: Mutex<Option<(Arc<UnixListener>, String)>>,
    programs: Mutex<Vec<Arc<Program>>>,
    /// The user of each, and of those that are yet to map their rings.
    seats: Mutex<Vec<u32>>,
    turns: Mutex<()>,
}

impl Rings {
    pub fn new(node: Node, revoker: Revoker) -> Arc<Self> {
        let (listener, programs, seats, turns) = Default::default();
        Arc::new(Self { node, revoker, listener, programs, seats, turns })
    }

    /// The version (8 bytes), the socket's abstract name, a NUL, and our device (8 bytes).
    pub fn address(self: &Arc<Self>) -> io::Result<Vec<u8>> {
        let (major, minor) = *self.revoker.entrance.device.get().ok_or(io::ErrorKind::NotConnected)?;
        let device = rustix::fs::makedev(major, minor).to_le_bytes();
        let mut listener = self.listener.lock();
        let (_, name) = match &mut *listener {
            Some(listening) => listening,
            none => none.insert(self.listen()?),
        };
        Ok([&VERSION.to_le_bytes(), name.as_bytes(), b"\0", &device].concat())
    }

    fn listen(self: &Arc<Self>) -> io::Result<(Arc<UnixListener>, String)> {
        // Nobody can take it first.
        let name = format!("shoal-{:016x}", self.node.env().random());
        let listener = Arc::new(listen_at(&name)?);
        let (rings, accepting) = (self.clone(), listener.clone());
        std::thread::Builder::new().name("rings".into()).spawn(move || {
            for stream in accepting.incoming() {
                let admit = |stream: UnixStream| {
                    let outcome = stream.try_clone().and_then(|stream| rings.admit(stream));
                    crate::apart::discard(stream);
                    outcome
                };
                match stream.and_then(admit) {
                    Err(_) if rings.listener.lock().is_none() => return,
                    Err(error) => debug!(%error, "a program got no ring"),
                    Ok(()) => {}
                }
            }
        })?;
        Ok((listener, name))
    }

    fn admit(self: &Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let peer = sockopt::socket_peercred(&stream)?;
        let user = Owner { uid: peer.uid.as_raw(), gid: peer.gid.as_raw() };
        // It has run another program, which knows nothing of the last one's ring.
        let is_old = |old: &&Arc<Program>| old.pid == peer.pid && old.user == user;
        self.programs.lock().iter().filter(is_old).for_each(|old| old.dismiss());
        if !Thread(peer.pid.as_raw_nonzero().get() as u32).is_in_our_namespace() {
            return Err(io::Error::other("it has other numbers for users than ours"));
        }
        let account = crate::accounts::of(user.uid, peer.pid.as_raw_nonzero());
        let mut seats = self.seats.lock();
        if seats.len() >= MAX_RINGS
            || seats.iter().filter(|uid| **uid == account).count() >= MAX_RINGS_OF_USER
        {
            return Err(io::Error::other("there are too many"));
        }
        let rings = self.clone();
        std::thread::Builder::new().name("ring".into()).spawn(move || {
            if let Err(error) = rings.keep(peer.pid, user, stream) {
                debug!(%error, "a program got no ring");
                // The library never does that. It costs its user a seat for good, which bounds what we pay.
                if error.kind() == memory::KEPT_GUARDS {
                    return;
                }
            }
            let mut seats = rings.seats.lock();
            let seat = seats.iter().position(|uid| *uid == account).expect("it was given one");
            seats.swap_remove(seat);
        })?;
        seats.push(account);
        Ok(())
    }

    fn keep(&self, pid: Pid, user: Owner, stream: UnixStream) -> io::Result<()> {
        let program = Program::new(&self.node, pid, user, &stream)?;
        self.programs.lock().push(program.clone());
        let has_stopped = self.listener.lock().is_none();
        let outcome = if has_stopped { Ok(()) } else { program.keep(stream, &self.turns) };
        // The last reference goes outside the list's lock, since it takes the node's.
        self.programs.lock().retain(|other| !Arc::ptr_eq(other, &program));
        outcome
    }

    /// For when the mount has ended.
    pub fn stop(&self) {
        self.listener.lock().take().map(|(listener, _)| shutdown(listener, Shutdown::Both));
        self.programs.lock().iter().for_each(|program| program.dismiss());
    }

    /// For a file that has just been made, before the kernel hears of that.
    pub async fn grant(&self, asker: Asker, dir: Ino, name: &[u8], new: &New<'_>) {
        let wished = |program: &Arc<Program>| {
            let is_it =
                |wish: u64| Wish(wish).is_for(dir.0, name) && program.is(asker) && program.user == new.owner;
            let mut wishes = program.shared().wishes.iter();
            let wish = wishes
                .find_map(|wish| wish.fetch_update(SeqCst, SeqCst, |it| is_it(it).then_some(0)).ok())?;
            Some((program.clone(), Wish(wish)))
        };
        let found =
            self.programs.lock().iter().filter(|_| new.file_type == FileType::Regular).find_map(wished);
        let Some((program, wish)) = found else { return };
        // In a user namespace even root can't give a file to just anybody, so it is lent only what any user is.
        let maker =
            Maker { uid: new.owner.uid, gid: new.owner.gid, is_root: asker.is_root() && knows_all_users() };
        let groups = if maker.is_root { Some(Vec::new()) } else { Thread(asker.thread).groups() };
        let Some(applicant) = groups.map(|groups| Applicant { maker, groups, umask: new.umask }) else {
            return;
        };
        if let Some(offer) = Box::pin(program.ring.offer(wish, dir, name, &applicant)).await {
            self.revoker.drop_attributes(dir);
            program.ring.confirm(offer);
        }
    }
}

/// Since Linux 6.16 nobody can send a descriptor there. We might be the last to close it, which can wait for its sender's own FUSE server.
fn listen_at(name: &str) -> io::Result<UnixListener> {
    const SO_PASSRIGHTS: i32 = 83;
    let socket =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    // SAFETY: the value is as long as we say.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, SO_PASSRIGHTS, [0i32].as_ptr().cast(), 4)
    };
    rustix::net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    rustix::net::listen(&socket, libc::SOMAXCONN)?;
    Ok(socket.into())
}

/// Whether our user namespace has a number for every user and group.
fn knows_all_users() -> bool {
    let is_whole = |map| match std::fs::read_to_string(map) {
        Ok(map) => map.split_whitespace().eq(["0", "0", "4294967295"]),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    };
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| ["/proc/self/uid_map", "/proc/self/gid_map"].into_iter().all(is_whole))
}
