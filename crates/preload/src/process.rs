//! What a process knows of its rings and placeholders, under one lock.
//!
//! Signals are blocked while the lock is held, so no handler can meet it or jump out of it. It all lies in memory that
//! the kernel wipes in the child of a `fork`, which so begins afresh. A child of `vfork` shares it, and leaves it alone.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU32, AtomicU64};

use rustix::fs::Mode;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::process::getpid;
use rustix::thread::futex;
use shoal_ring::{FILES, Shared};

use crate::descriptors::Descriptor;
use crate::entry::Answer;
use crate::kept::Kept;
use crate::link::Link;
use crate::memory::{Path, signal_mask};
use crate::paths::Paths;
use crate::stack::Stack;
use crate::writable::OpenDirectory;

/// The mounts that one process may have rings to.
pub const LINKS: usize = 4;
/// No placeholder or anchor has a higher number.
pub const DESCRIPTORS: usize = 4096;

static HOME: AtomicPtr<Home> = AtomicPtr::new(null_mut());
/// Its children inherit this, as they do what it stands for.
static IS_OFF: AtomicBool = AtomicBool::new(false);
/// Other libraries are started before ours, and may make calls before we know whether the process is confined.
static HAS_STARTED: AtomicBool = AtomicBool::new(false);
/// A child may be running in our memory. Until then no call need ask the kernel whose it is.
static MAY_BE_SHARED: AtomicBool = AtomicBool::new(false);

/// What can be read without the lock, so that a call which is none of our business costs a few loads.
pub struct Home {
    /// 0 if free, 1 if held, and 2 if somebody may be waiting.
    lock: AtomicU32,
    /// 0 until `process` has been written.
    pid: AtomicI32,
    pub is_connecting: AtomicBool,
    /// Those of `process.links`, and their devices. None is ever unmapped.
    pub rings: [AtomicPtr<Shared>; LINKS],
    pub devices: [AtomicU64; LINKS],
    pub placeholders: AtomicU32,
    /// Anchors and kept descriptors are marked too.
    pub is_placeholder: [AtomicBool; DESCRIPTORS],
    pub paths: Paths,
    pub open_directory: OpenDirectory,
    process: UnsafeCell<MaybeUninit<Process>>,
    /// For whoever holds the lock.
    stack: Stack,
}

pub struct Process {
    pub home: &'static Home,
    pub links: [Option<Link>; LINKS],
    pub descriptors: [Option<Descriptor>; 2 * FILES],
    /// For each of those, the path from its anchor to its directory.
    pub ways: [Path; 2 * FILES],
    pub kept: Kept,
    /// As last seen. Its leases and permits carry this.
    pub umask: Mode,
}

/// `None` until the process has made files on a Shoal mount.
pub fn home() -> Option<&'static Home> {
    // SAFETY: it is never unmapped, and all zeros is a valid one.
    unsafe { HOME.load(Acquire).as_ref() }
}

pub fn make_home() -> Option<&'static Home> {
    if home().is_none() {
        let (size, access) = (size_of::<Home>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, and is unmapped only if nobody has seen it.
        unsafe {
            let new = mmap_anonymous(null_mut(), size, access, MapFlags::PRIVATE).ok()?;
            if madvise(new, size, Advice::LinuxWipeOnFork).is_err()
                || HOME.compare_exchange(null_mut(), new.cast(), SeqCst, SeqCst).is_err()
            {
                let _ = munmap(new, size);
            }
        }
    }
    home()
}

impl Home {
    pub fn rings(&self) -> impl Iterator<Item = &'static Shared> {
        // SAFETY: none is ever unmapped.
        self.rings.iter().filter_map(|ring| unsafe { ring.load(Acquire).as_ref() })
    }

    /// Whether any ring may have a lease.
    pub fn has_leases(&self) -> bool {
        self.rings().any(|ring| ring.deadline.load(Relaxed) != 0 && ring.is_kept())
    }

    pub fn with_link<T>(&'static self, device: u64, work: impl FnOnce(&mut Link) -> T) -> Option<T> {
        self.with(|process| process.link_to(device).map(|link| work(process.link(link))))
    }

    /// A call on another file system mustn't queue for the lock, whose holder may be waiting for a node.
    pub fn may_have_ring_to(&self, device: u64) -> bool {
        self.devices.iter().any(|ours| ours.load(Relaxed) == device)
    }

    pub fn ring_to(&self, device: u64) -> Option<&'static Shared> {
        let rings = self.rings.iter().zip(&self.devices).filter(|(_, ours)| ours.load(Acquire) == device);
        // SAFETY: none is ever unmapped.
        rings.filter_map(|(ring, _)| unsafe { ring.load(Acquire).as_ref() }).find(|ring| ring.is_kept())
    }

    /// `None` in a child of `vfork`.
    pub fn with<T>(&'static self, work: impl FnOnce(&mut Process) -> Option<T>) -> Option<T> {
        let pid = || getpid().as_raw_nonzero().get();
        if MAY_BE_SHARED.load(Relaxed) && ![0, pid()].contains(&self.pid.load(Relaxed)) {
            return None;
        }
        let (all, mut before) = (u64::MAX, 0u64);
        signal_mask(
            libc::SIG_SETMASK,
            (&raw const all).expose_provenance(),
            (&raw mut before).expose_provenance(),
        );
        if self.lock.compare_exchange(0, 1, Acquire, Relaxed).is_err() {
            while self.lock.swap(2, Acquire) != 0 {
                let _ = futex::wait(&self.lock, futex::Flags::PRIVATE, 2, None);
            }
        }
        // SAFETY: we hold the lock, and `process` is written before it is used.
        let outcome = unsafe {
            self.stack.run(|| {
                if self.pid.load(Relaxed) == 0 {
                    self.begin(pid());
                }
                work((*self.process.get()).assume_init_mut())
            })
        };
        if self.lock.swap(0, Release) == 2 {
            let _ = futex::wake(&self.lock, futex::Flags::PRIVATE, 1);
        }
        signal_mask(libc::SIG_SETMASK, (&raw const before).expose_provenance(), 0);
        outcome
    }

    fn begin(&'static self, pid: i32) {
        let process = self.process.get().cast::<Process>();
        // SAFETY: we hold the lock.
        unsafe {
            (&raw mut (*process).home).write(self);
            (&raw mut (*process).descriptors).write([None; _]);
            (&raw mut (*process).kept).write(Kept::default());
            (&raw mut (*process).umask).write(Mode::empty());
            (&raw mut (*process).ways).write_bytes(0, 1);
            (0..LINKS).for_each(|at| (&raw mut (*process).links[at]).write(None));
        }
        self.pid.store(pid, Relaxed);
    }
}

impl Process {
    pub fn forget_leases(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| link.writer.forget_leases());
    }
}

/// Comes before a call that may start a process in our memory.
pub fn share_memory() {
    MAY_BE_SHARED.store(true, SeqCst);
}

pub fn is_off() -> bool {
    IS_OFF.load(SeqCst)
}

pub fn note_start() {
    HAS_STARTED.store(true, SeqCst);
}

pub fn may_make_files() -> bool {
    HAS_STARTED.load(SeqCst) && !is_off()
}

/// For a process that changes who it is, or confines itself. One thread may do that alone, and a lease is for all.
pub fn turn_off() -> Answer {
    IS_OFF.store(true, SeqCst);
    give_up_leases()
}

/// The next file goes through the mount, so that the kernel judges the process anew.
pub fn give_up_leases() -> Answer {
    home()?.with(|process| {
        process.make_all_real();
        process.close_kept();
        process.forget_leases();
        None
    })
}
