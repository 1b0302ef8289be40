//! A *line*: one thread's slot for asks in a ring. It is held without the process's lock, so other threads go on meanwhile.
//!
//! It also tells the node that this thread wants no attributes. Linux asks for a directory's in the same way for `stat` and for
//! a check of permissions, and the times of one that other nodes are filling take a message to each of them. So no handler may
//! run while a line is open, and signals are blocked. Those that would just end or stop the process still do.
//!
//! Another thread's `exec` kills this one, and may take its number. So the slot is a robust futex, from which the kernel
//! clears the number of a thread that ends.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use rustix::thread::{futex, gettid};
use rustix::time::Timespec;
use shoal_ring::{Ask, AskSlot, Clock, LastName, Name, Outcome, Question, Shared};

use crate::link::{Machine, ring_bell};
use crate::memory::signal_mask;
use crate::missing::bare_call;

/// How soon a waiter notices that its node has died.
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// Waking a core that has gone to sleep takes longer than most answers do.
const SPIN_NANOS: u64 = 200_000;

pub struct Line {
    shared: &'static Shared,
    slot: &'static AskSlot,
    mask: u64,
    list: &'static RobustList,
    /// A handler may have interrupted the C library's own use of that.
    former_pending: usize,
}

/// The head of a thread's list of robust futexes, which the C library has registered.
#[repr(C)]
struct RobustList {
    _first: AtomicUsize,
    /// From an entry to its futex.
    offset: usize,
    /// An entry that counts though it isn't in the list.
    pending: AtomicUsize,
}

impl RobustList {
    /// It is only for the calling thread.
    fn own() -> Option<&'static Self> {
        let (mut head, mut len) = (std::ptr::null::<Self>(), 0usize);
        bare_call(
            libc::SYS_get_robust_list,
            [0, (&raw mut head).expose_provenance(), (&raw mut len).expose_provenance(), 0, 0, 0],
        );
        // SAFETY: the kernel reads it as the thread ends, so it lasts that long.
        unsafe { head.as_ref() }
    }

    fn set_pending(&self, futex: &AtomicU32) {
        self.pending.store(futex.as_ptr().addr().wrapping_sub(self.offset), SeqCst);
    }
}

fn has_handler(signal: i32) -> bool {
    let mut action = [1usize; 4];
    bare_call(libc::SYS_rt_sigaction, [signal as usize, 0, (&raw mut action).expose_provenance(), 8, 0, 0]);
    action[0] != libc::SIG_DFL
}

fn restore(mask: u64) {
    signal_mask(libc::SIG_SETMASK, (&raw const mask).expose_provenance(), 0);
}

impl Line {
    /// `None` if other threads have them all.
    pub fn open(shared: &'static Shared) -> Option<Self> {
        use libc::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM};
        let list = RobustList::own()?;
        let fatal = [SIGHUP, SIGINT, SIGQUIT, SIGALRM, SIGTERM].into_iter().filter(|it| !has_handler(*it));
        let (blocked, mut mask) = (fatal.fold(u64::MAX, |all, signal| all & !(1 << (signal - 1))), 0u64);
        signal_mask(
            libc::SIG_BLOCK,
            (&raw const blocked).expose_provenance(),
            (&raw mut mask).expose_provenance(),
        );
        let thread = gettid().as_raw_nonzero().get() as u32;
        let former_pending = list.pending.load(SeqCst);
        let slot = shared.asks.iter().find(|slot| {
            list.set_pending(&slot.thread);
            slot.thread.compare_exchange(0, thread, SeqCst, SeqCst).is_ok()
        });
        if slot.is_none() {
            list.pending.store(former_pending, SeqCst);
            restore(mask);
        }
        slot.map(|slot| Self { shared, slot, mask, list, former_pending })
    }

    /// So the node can ask for all of the path's locks at once, and needn't read our memory.
    #[inline(never)]
    pub fn show_path(&self, path: &[u8], last: LastName) {
        self.slot.show_path(Some((path, last)));
    }

    /// It waits as long as a call on the mount would.
    #[inline(never)]
    pub fn ask(&self, dir: u64, name: &[u8], ask: Ask) -> Outcome {
        self.slot.post(&Question { dir, name: Name::new(name), ask });
        ring_bell(self.shared);
        if self.shared.is_lingering.load(SeqCst) != 0 {
            let until = Machine.uptime() + SPIN_NANOS;
            while self.slot.outcome().is_err() && Machine.uptime() < until {
                rustix::thread::sched_yield();
            }
        }
        loop {
            let is_kept = self.shared.is_kept();
            match self.slot.outcome() {
                Ok(outcome) => return outcome,
                Err(_) if !is_kept => return Outcome::Refused,
                Err(state) => _ = futex::wait(&self.slot.state, futex::Flags::empty(), state, Some(&NAP)),
            }
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.slot.show_path(None);
        self.slot.thread.store(0, SeqCst);
        self.list.pending.store(self.former_pending, SeqCst);
        restore(self.mask);
    }
}
