//! The rings of programs that run with the preloaded library: who gets one, and who gets a lease.
//!
//! The library reads an attribute to learn of our socket, connects, and is sent its ring (`keeper`). Until the first
//! one asks there is no socket and no thread. A lease is granted only along with a file that the kernel has let
//! the same process make. What is then done with the ring is the node's business.

mod keeper;
mod remounts;
mod tickets;

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown, sockopt};
use shoal_format::Ino;
use shoal_node::{Applicant, FileType, New, Node, Owner};
use shoal_ring::{Maker, VERSION, Wish};
use tracing::debug;

use self::keeper::Program;
pub use self::tickets::is_ticket;
use crate::credentials::Thread;
use crate::owners::Asker;
use crate::revoker::Revoker;

/// Each has two threads, and up to 4.4 MiB. A program that gets none uses the mount.
const MAX_RINGS: usize = 256;
const MAX_RINGS_OF_USER: usize = 64;

pub struct Rings {
    node: Node,
    revoker: Revoker,
    at: PathBuf,
    listener: Mutex<Option<(Arc<UnixListener>, String)>>,
    programs: Mutex<Vec<Arc<Program>>>,
}

impl Rings {
    pub fn new(node: Node, revoker: Revoker, at: &Path) -> Arc<Self> {
        let (listener, programs) = Default::default();
        Arc::new(Self { node, revoker, at: at.to_owned(), listener, programs })
    }

    /// The version (8 bytes), the socket's abstract name, a NUL, and where we are mounted.
    pub fn address(self: &Arc<Self>) -> io::Result<Vec<u8>> {
        let mut listener = self.listener.lock();
        let (_, name) = match &mut *listener {
            Some(listening) => listening,
            none => none.insert(self.listen()?),
        };
        Ok([&VERSION.to_le_bytes(), name.as_bytes(), b"\0", self.at.as_os_str().as_bytes()].concat())
    }

    fn listen(self: &Arc<Self>) -> io::Result<(Arc<UnixListener>, String)> {
        // Nobody can take it first.
        let name = format!("shoal-{:016x}", self.node.env().random());
        let listener = Arc::new(UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?);
        let (rings, accepting) = (self.clone(), listener.clone());
        std::thread::Builder::new().name("rings".into()).spawn(move || {
            for stream in accepting.incoming() {
                match stream.and_then(|stream| rings.admit(stream)) {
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
        let mut programs = self.programs.lock();
        // It has run another program, which knows nothing of the last one's ring.
        programs.iter().filter(|old| old.pid == peer.pid && old.user == user).for_each(|old| old.dismiss());
        let theirs = programs.iter().filter(|other| other.user.uid == user.uid).count();
        if programs.len() >= MAX_RINGS || theirs >= MAX_RINGS_OF_USER {
            return Err(io::Error::other("there are too many"));
        }
        if !Thread(peer.pid.as_raw_nonzero().get() as u32).is_in_our_namespace() {
            return Err(io::Error::other("it has other numbers for users than ours"));
        }
        let (program, memory) = Program::new(&self.node, peer.pid, user)?;
        let (rings, kept) = (self.clone(), program.clone());
        std::thread::Builder::new().name("ring".into()).spawn(move || {
            if let Err(error) = kept.keep(stream, memory) {
                debug!(%error, "a program got no ring");
            }
            // The last reference goes outside the list's lock, since it takes the node's.
            rings.programs.lock().retain(|other| !Arc::ptr_eq(other, &kept));
        })?;
        programs.push(program);
        Ok(())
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
        let maker = Maker { uid: new.owner.uid, gid: new.owner.gid, is_root: asker.is_root() };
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
