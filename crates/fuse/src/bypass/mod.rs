//! The rings of programs that run with the preloaded library: who gets one, and who gets a permit.
//!
//! The library reads an attribute to learn of our socket, connects, and is sent its ring (`keeper`). Until the first
//! one asks there is no socket and no thread. A permit is given only for a probe that the kernel has let
//! the same process make. What is then done with the ring is the node's business.

pub mod blank;
mod keeper;
mod memory;
pub mod private_fds;
mod remounts;
pub mod socket;
mod swaps;
mod tickets;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::net::{AddressFamily, Shutdown, SocketAddrUnix, SocketFlags, SocketType, shutdown};
use rustix::process::Pid;
use shoal_format::Ino;
use shoal_format::wire::Aim;
use shoal_node::{Applicant, Error, FileType, New, Node, Owner};
use shoal_ring::{LastName, Maker, PROBE_PREFIX, VERSION};
use tracing::debug;

use self::keeper::Program;
use self::socket::Peer;
pub use self::tickets::{is_stand_in, is_ticket};
use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;
use crate::coherence::invalidate::Revoker;

/// Each has two threads, and 4.7 MiB. A program that gets none uses the mount.
const MAX_RINGS: usize = 256;
const MAX_RINGS_OF_USER: usize = 64;

pub struct Rings {
    node: Node,
    revoker: Revoker,
    /// Shutting it ends the thread that takes connections.
    listener: Mutex<Option<(OwnedFd, String)>>,
    has_stopped: AtomicBool,
    programs: Mutex<Vec<Arc<Program>>>,
    /// The user of each, and of those that are yet to map their rings.
    seats: Mutex<Vec<u32>>,
    turns: Mutex<()>,
}

impl Rings {
    pub fn new(node: Node, revoker: Revoker) -> Arc<Self> {
        let (listener, has_stopped, programs, seats, turns) = Default::default();
        Arc::new(Self { node, revoker, listener, has_stopped, programs, seats, turns })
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

    fn listen(self: &Arc<Self>) -> io::Result<(OwnedFd, String)> {
        // Nobody can take it first.
        let (number, rings) = (self.node.env().random(), self.clone());
        let (name, thread) = (socket::name(number), std::thread::Builder::new().name("rings".into()));
        let Some(listener) = listen_at(&name)? else {
            let line = socket::open(number)?;
            let ours = line.try_clone()?;
            thread.spawn(move || {
                std::iter::from_fn(|| socket::accept(&line)).for_each(|program| rings.welcome(program));
                // If the peeker was killed, the next program to ask gets a new socket.
                rings.listener.lock().take();
            })?;
            return Ok((ours.into(), name));
        };
        let ours = listener.try_clone()?;
        thread.spawn(move || {
            for stream in listener.incoming().take_while(|_| !rings.has_stopped.load(SeqCst)) {
                rings.welcome(stream.and_then(|stream| Ok((socket::peer_of(&stream)?, stream))));
            }
        })?;
        Ok((ours.into(), name))
    }

    fn welcome(self: &Arc<Self>, program: io::Result<(Peer, UnixStream)>) {
        if let Err(error) = program.and_then(|(peer, stream)| self.admit(peer, stream)) {
            debug!(%error, "a program got no ring");
        }
    }

    fn admit(self: &Arc<Self>, (pid, user): Peer, stream: UnixStream) -> io::Result<()> {
        // It has run another program, which knows nothing of the last one's ring.
        let is_old = |old: &&Arc<Program>| old.pid == pid && old.user == user;
        self.programs.lock().iter().filter(is_old).for_each(|old| old.dismiss());
        if !Thread(pid.as_raw_nonzero().get() as u32).is_in_our_namespace() {
            return Err(io::Error::other("it has other numbers for users than ours"));
        }
        let account = crate::limits::users::of(user.uid, pid.as_raw_nonzero());
        let mut seats = self.seats.lock();
        if seats.len() >= MAX_RINGS
            || seats.iter().filter(|uid| **uid == account).count() >= MAX_RINGS_OF_USER
        {
            return Err(io::Error::other("there are too many"));
        }
        let rings = self.clone();
        std::thread::Builder::new().name("ring".into()).spawn(move || {
            if let Err(error) = rings.keep(pid, user, stream) {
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
        let program = Program::new(&self.node, &self.revoker, pid, user, &stream)?;
        self.programs.lock().push(program.clone());
        let has_stopped = self.has_stopped.load(SeqCst);
        let outcome = if has_stopped { Ok(()) } else { program.keep(stream, &self.turns) };
        // The last reference goes outside the list's lock, since it takes the node's.
        self.programs.lock().retain(|other| !Arc::ptr_eq(other, &program));
        outcome
    }

    pub fn end_leases(&self) {
        let programs = self.programs.lock().clone();
        programs.iter().for_each(|program| program.ring.end_leases());
    }

    /// For when the mount has ended.
    pub fn stop(&self) {
        self.has_stopped.store(true, SeqCst);
        self.listener.lock().take().map(|(listener, _)| shutdown(listener, Shutdown::Both));
        self.programs.lock().iter().for_each(|program| program.dismiss());
    }

    /// Comes before anything is made. It fails for a probe, whose program then has its permit, unless the mount `commits_each_change`.
    pub async fn check_probe(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
        new: &New<'_>,
        commits_each_change: impl Future<Output = bool>,
    ) -> Result<(), Error> {
        let Some(serial) = serial_of_probe(name) else { return Ok(()) };
        if commits_each_change.await {
            return Err(Error::NameTooLong);
        }
        let program = self.programs.lock().iter().find(|it| it.user == new.owner && it.is(asker)).cloned();
        // In a user namespace even root can't give a file to just anybody, so it is lent only what any user is.
        let maker =
            Maker { uid: new.owner.uid, gid: new.owner.gid, is_root: asker.is_root() && knows_all_users() };
        if let (Some(program), FileType::Regular | FileType::Directory) = (program, new.file_type)
            && let Some(groups) = if maker.is_root { Some(Vec::new()) } else { Thread(asker.thread).groups() }
        {
            let applicant = Applicant { maker, groups, umask: new.umask };
            let may_have_permits = program.may_have_permits.lock();
            if *may_have_permits {
                program.ring.permit(dir, serial, new.file_type == FileType::Directory, applicant);
            }
        }
        Err(Error::NameTooLong)
    }

    /// Whether the library has said that this thread's call shows no attributes. A program that lies misleads only itself.
    pub fn is_passing(&self, asker: Asker) -> bool {
        self.programs.lock().iter().any(|program| program.line_of(asker).is_some())
    }

    /// The path that the library has said this thread's call is following (`caller/path_prefetch`).
    pub fn shown_path(&self, asker: Asker) -> Option<(Vec<u8>, Aim)> {
        let (path, last) =
            self.programs.lock().iter().find_map(|program| program.line_of(asker)?.shown_path())?;
        let aim = match last {
            LastName::Followed => Aim::Read,
            LastName::Added => Aim::Add,
            LastName::Removed => Aim::Remove,
        };
        Some((path.get().to_vec(), aim))
    }
}

fn serial_of_probe(name: &[u8]) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(name.strip_prefix(&PROBE_PREFIX)?).ok()?, 16).ok()
}

/// Nobody can send a descriptor there. `None` before Linux 6.16, which can't see to that (`door`).
fn listen_at(name: &str) -> io::Result<Option<UnixListener>> {
    const SO_PASSRIGHTS: i32 = 83;
    let socket =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    // SAFETY: the value is as long as we say.
    let failed = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, SO_PASSRIGHTS, [0i32].as_ptr().cast(), 4)
    };
    if failed != 0 {
        return Ok(None);
    }
    rustix::net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    rustix::net::listen(&socket, libc::SOMAXCONN)?;
    Ok(Some(socket.into()))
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
