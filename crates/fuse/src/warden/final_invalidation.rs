//! Has the kernel drop clean pages as the warden is being stopped or frozen, when no sweep could follow.
//!
//! A thread sleeps inside one `io_submit`, whose list is a read that never ends, and then one `FUSE_NOTIFY_INVAL_INODE` for each *slot*.
//! A stop signal or the freezer interrupts the read. A thread stops only on its way back to user space, so the kernel first finishes the
//! list. It copies each notification only when it gets there, so slots are filled and emptied while the thread sleeps.
//!
//! - A slot never has an inode whose pages may be dirty. Those need the node, and would hold up the slots after them. So does a page that
//!   is being read.
//! - Nothing relies on it: the leader still waits for a stopped warden that it can reach. To drop a clean page is always safe.
//!
//! This was seen to work on Linux 7.3, whose `io_submit` gives its list up at `SIGKILL`. The trial is `suspended-and-cut-off`.
//! A timeout on cached pages would let it be deleted.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use nix::sys::signal::SigSet;
use rustix::event::{EventfdFlags, eventfd};
use shoal_env::RealHost;

use super::sweep::{Connections, Inode};
use crate::coherence::invalidate::NOTIFY_INVAL_INODE;

/// Each slot counts against the machine's `fs.aio-max-nr`. So a mount begins with none, and each thread doubles them, within these bounds.
const FEWEST_SLOTS: usize = 16;
const MOST_SLOTS: usize = 512;
/// From `linux/aio_abi.h`.
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;
/// No inode has this number, so the kernel refuses its notification.
const EMPTY: u64 = 0;

/// A `fuse_out_header`, and a `fuse_notify_inval_inode_out` for all pages.
#[repr(C)]
struct Slot {
    header: [u32; 4],
    inode: AtomicU64,
    offset_and_length: [u64; 2],
}

impl Slot {
    fn empty() -> Arc<Self> {
        let header = [size_of::<Self>() as u32, NOTIFY_INVAL_INODE, 0, 0];
        Arc::new(Self { header, inode: EMPTY.into(), offset_and_length: [0; 2] })
    }
}

pub struct FinalInvalidation {
    visible: Slots,
    hidden: Option<Slots>,
}

/// Those of one connection.
struct Slots {
    connection: Arc<File>,
    filled: BTreeMap<u64, Arc<Slot>>,
    free: Vec<Arc<Slot>>,
}

impl FinalInvalidation {
    pub fn new(connections: &Connections) -> Self {
        let slots = |connection| Slots { connection, filled: BTreeMap::new(), free: Vec::new() };
        Self { visible: slots(connections.visible.clone()), hidden: connections.hidden.clone().map(slots) }
    }

    /// Says whether the kernel may have pages of this inode, all of them clean.
    pub fn set(&mut self, inode: Inode, has_clean_pages: bool) {
        let (slots, number) = match (inode, &mut self.hidden) {
            (Inode::File(ino), _) => (&mut self.visible, ino.0),
            (Inode::Twin(number), Some(hidden)) => (hidden, number),
            (Inode::Twin(_), None) => return,
        };
        if has_clean_pages { slots.fill(number) } else { slots.empty(number) }
    }
}

impl Slots {
    fn fill(&mut self, inode: u64) {
        if self.filled.contains_key(&inode) {
            return;
        }
        if self.free.is_empty() {
            let count = self.filled.len().clamp(FEWEST_SLOTS, MOST_SLOTS);
            let slots = Vec::from_iter(std::iter::repeat_with(Slot::empty).take(count));
            let (connection, theirs) = (self.connection.clone(), slots.clone());
            let thread = std::thread::Builder::new().name("final".into());
            if thread.spawn(move || stand_by(&connection, &theirs)).is_ok() {
                self.free = slots;
            }
        }
        if let Some(slot) = self.free.pop() {
            slot.inode.store(inode, SeqCst);
            self.filled.insert(inode, slot);
        }
    }

    fn empty(&mut self, inode: u64) {
        self.free.extend(self.filled.remove(&inode).inspect(|slot| slot.inode.store(EMPTY, SeqCst)));
    }
}

fn step<T>(opcode: u16, file: RawFd, buffer: *const T) -> libc::iocb {
    // SAFETY: it has only numbers.
    let mut step: libc::iocb = unsafe { std::mem::zeroed() };
    (step.aio_lio_opcode, step.aio_fildes) = (opcode, file as u32);
    (step.aio_buf, step.aio_nbytes) = (buffer as u64, size_of::<T>() as u64);
    step
}

/// Returns only if this machine can't do it, as when it has no AIO or has reached its limit.
fn stand_by(connection: &File, slots: &[Arc<Slot>]) -> io::Result<()> {
    SigSet::all().thread_block()?;
    RealHost::put_first(RealHost::URGENT);
    let (never, mut unread, mut context) = (eventfd(0, EventfdFlags::CLOEXEC)?, 0u64, 0usize);
    let notify = |slot: &Arc<Slot>| step(IOCB_CMD_PWRITE, connection.as_raw_fd(), Arc::as_ptr(slot));
    let mut steps = vec![step(IOCB_CMD_PREAD, never.as_raw_fd(), &raw mut unread)];
    steps.extend(slots.iter().map(notify));
    let list = Vec::from_iter(steps.iter_mut().map(std::ptr::from_mut));
    // Each is an `io_event`, whose third word is the result.
    let (mut events, count) = (vec![[0i64; 4]; list.len()], list.len() as libc::c_long);
    // SAFETY: every buffer outlives these calls, and is as long as its step says. Each step is over when `io_submit` returns.
    unsafe {
        if libc::syscall(libc::SYS_io_setup, count, &raw mut context) != 0 {
            return Err(io::Error::last_os_error());
        }
        while libc::syscall(libc::SYS_io_submit, context, count, list.as_ptr()) == count
            && libc::syscall(libc::SYS_io_getevents, context, count, count, events.as_mut_ptr(), 0usize)
                == count
            && events[0][2] == -i64::from(libc::EINTR)
        {}
        libc::syscall(libc::SYS_io_destroy, context);
    }
    Err(io::ErrorKind::Unsupported.into())
}
