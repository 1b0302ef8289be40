//! A ring to one mount's node: getting it, and waiting for room in it.

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use rustix::fs::getxattr;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, Shutdown, SocketAddrUnix,
    SocketFlags, SocketType, connect, recvmsg, shutdown, socket_with,
};
use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};
use shoal_ring::{ADDRESS_XATTR, Clock, Refusal, Shared, VERSION, Writer};

use crate::fd::Fd;
use crate::place::Place;
use crate::process::{Home, Process, make_home};

/// A node has its gate shut for less, as a rule. And going to sleep costs about as much, since its keeper must wake us.
const SPIN_NANOS: u64 = 30_000;
/// The node wakes a program that it isn't pacing, so then the naps double.
const NAP_NANOS: u64 = 2_000_000;
/// Signals and the process's other threads wait meanwhile. After this, a call does its waiting in the mount.
const PATIENCE_NANOS: u64 = 100_000_000;

/// The mounts that were found to have no ring for us. Their numbers are never reused.
static STRANGERS: [AtomicU64; 16] = [const { AtomicU64::new(0) }; _];
static STRANGERS_MET: AtomicUsize = AtomicUsize::new(0);

pub fn is_stranger(mount: u64) -> bool {
    STRANGERS.iter().any(|stranger| stranger.load(Relaxed) == mount)
}

pub struct Machine;

impl Clock for Machine {
    fn uptime(&self) -> u64 {
        nanos(ClockId::Boottime) as u64
    }

    fn date(&self) -> i64 {
        nanos(ClockId::Realtime)
    }
}

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

pub struct Link {
    pub device: u64,
    pub shared: &'static Shared,
    pub writer: Writer,
}

impl Link {
    /// Tries until the answer is something other than "busy". `None` leaves the call to the mount.
    pub fn persist<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Writer, &Shared) -> Result<T, Refusal>,
    ) -> Option<T> {
        let (shared, mut began) = (self.shared, None);
        loop {
            match attempt(&mut self.writer, shared) {
                Ok(done) => {
                    if self.writer.should_ring(shared) {
                        self.ring();
                    }
                    return Some(done);
                }
                Err(Refusal::Mount) => return None,
                Err(Refusal::Busy) => {}
            }
            let now = Machine.uptime();
            match now - *began.get_or_insert(now) {
                ..SPIN_NANOS => (0..16).for_each(|_| std::hint::spin_loop()),
                PATIENCE_NANOS.. => return None,
                waited => {
                    shared.waiting.store(1, SeqCst);
                    self.ring();
                    let more = if shared.is_paced.load(Relaxed) == 0 { waited } else { 0 };
                    let nap = Timespec {
                        tv_sec: 0,
                        tv_nsec: (NAP_NANOS + more).min(PATIENCE_NANOS - waited) as i64,
                    };
                    let _ = futex::wait(&shared.waiting, futex::Flags::empty(), 1, Some(&nap));
                }
            }
        }
    }

    pub fn ring(&self) {
        ring_bell(self.shared);
    }
}

pub fn ring_bell(shared: &Shared) {
    if shared.bell.load(Relaxed) == 0 && shared.bell.swap(1, SeqCst) == 0 {
        let _ = futex::wake(&shared.bell, futex::Flags::empty(), 1);
    }
}

impl Process {
    /// A device's number may go to another mount once this one has died.
    pub fn link_to(&self, device: u64) -> Option<usize> {
        let is_it = |link: &Link| link.device == device && link.shared.is_kept();
        self.links.iter().position(|link| link.as_ref().is_some_and(is_it))
    }

    pub fn link(&mut self, at: usize) -> &mut Link {
        self.links[at].as_mut().expect("a link stays while it has placeholders")
    }

    fn free_link(&self) -> Option<usize> {
        let is_used = |at| self.descriptors.iter().flatten().any(|descriptor| descriptor.link == at);
        (0..self.links.len())
            .find(|at| self.links[*at].as_ref().is_none_or(|it| !it.shared.is_kept() && !is_used(*at)))
    }
}

/// Gets a ring to the node of this place's mount, or notes that there is none to be had.
#[inline(never)]
pub fn connect_to(place: &Place) {
    let mut address = [0; 512];
    let connected = read_address(place, &mut address).and_then(|address| {
        let mut parts = address.strip_prefix(&VERSION.to_le_bytes())?.splitn(2, |byte| *byte == 0);
        let (name, device) = (parts.next()?, parts.next()?.first_chunk()?);
        // An overlay, or any other file system that is stacked on a mount, shows that mount's attributes.
        let home = (u64::from_le_bytes(*device) == place.device).then(make_home)??;
        // The node would take a second ring for a sign that the first is done with.
        if home.is_connecting.swap(true, SeqCst) {
            return Some(());
        }
        let added = add_link(home, place.device, name);
        home.is_connecting.store(false, SeqCst);
        added
    });
    if connected.is_none() {
        STRANGERS[STRANGERS_MET.fetch_add(1, Relaxed) % STRANGERS.len()].store(place.dir.mount, Relaxed);
    }
}

#[inline(never)]
fn read_address<'a>(place: &Place, room: &'a mut [u8]) -> Option<&'a [u8]> {
    let len = getxattr(place.path().as_ref()?.get(), ADDRESS_XATTR, &mut *room).ok()?;
    Some(&room[..len])
}

fn add_link(home: &'static Home, device: u64, name: &[u8]) -> Option<()> {
    // A child of `vfork` gets none, and mustn't tell its parent that there is none to be had.
    if home.with(|process| Some(process.link_to(device).is_some())) != Some(false) {
        return Some(());
    }
    let (at, shared) = (home.with(|process| process.free_link())?, receive(name)?);
    home.with(|process| {
        process.links[at] = Some(Link { device, shared, writer: Writer::default() });
        home.devices[at].store(device, SeqCst);
        home.rings[at].store(std::ptr::from_ref(shared).cast_mut(), SeqCst);
        Some(())
    })
}

#[inline(never)]
fn receive(name: &[u8]) -> Option<&'static Shared> {
    let socket =
        socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).map(Fd::new).ok()?;
    for timeout in [Timeout::Send, Timeout::Recv] {
        set_socket_timeout(&socket, timeout, Some(std::time::Duration::from_secs(5))).ok()?;
    }
    let asked = Machine.uptime();
    connect(&socket, &SocketAddrUnix::new_abstract_name(name).ok()?).ok()?;
    let (mut time, mut space) = ([0; 8], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut receive =
        || recvmsg(&socket, &mut [IoSliceMut::new(&mut time)], &mut control, RecvFlags::CMSG_CLOEXEC);
    rustix::io::retry_on_intr(&mut receive).ok()?;
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else { return None };
    // In a time namespace of our own we would misread the node's deadline.
    let memory = files.next().map(Fd::new);
    let memory = memory.filter(|_| (asked..=Machine.uptime()).contains(&u64::from_le_bytes(time)))?;
    let (size, access) = (size_of::<Shared>(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the node has sealed the file at this size, and any bytes will do. It is never unmapped.
    let shared: &Shared = unsafe {
        let mapped = mmap(null_mut(), size, access, MapFlags::SHARED, memory, 0).ok()?;
        madvise(mapped, size, Advice::LinuxDontFork).ok()?;
        // The node takes only a ring whose pages we have paid for.
        madvise(mapped, size, Advice::LinuxPopulateWrite).ok()?;
        &*mapped.cast()
    };
    // The node now seals it against all but the mappings that there are, takes it on, and hangs up.
    shutdown(&socket, Shutdown::Write).ok()?;
    rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut [0])).ok()?;
    shared.is_kept().then_some(shared)
}
