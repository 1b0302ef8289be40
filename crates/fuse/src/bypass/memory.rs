//! The memory of a ring. The node reads it under its mutex, so it must never wait for one of its pages.
//!
//! Whoever has the file could punch a hole in it, and then be slow to let the kernel fill that. A seal forbids holes,
//! but also any new mapping that can be written. So the program maps the file first. Then we seal it, bring in every
//! page, and only then look at it.
//!
//! No seal keeps it from having the pages gathered into huge ones, which takes them out of our mapping one by one.
//! The kernel begins with the first of each 2 MiB, and gives up there if that has a use which it can't account for.
//! So those pages are *guards*: they hold nothing, and lie in a pipe of ours from before the program has the file.
//!
//! It can also have the pages that nobody else maps moved, by `mbind` or `move_pages`. The kernel sets them aside first,
//! and later takes each out of every mapping that it has by then. So once we have mapped them, we move them ourselves.
//! That fails for a page that is set aside, and from then on none is the program's alone.
//!
//! A page counts against the limits of whoever first touched it, for as long as anybody keeps the file. So the program
//! must have touched all the others, and we take the guards back from a ring that we refuse.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, Read};
use std::ops::Deref;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::Duration;

use memmap2::{Advice, MmapRaw};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, MemfdFlags, SealFlags, StatxFlags, fallocate, fcntl_add_seals, fstat,
    ftruncate, memfd_create, statx,
};
use rustix::net::SendFlags;
use shoal_env::{Instant, RealHost};
use shoal_ring::{HUGE_PAGE, PAGE, Shared};

/// A program that hasn't mapped its ring by then will find that it can't, and use the mount.
const TIME_TO_MAP: Duration = Duration::from_secs(5);

const TRIES_TO_MOVE: u32 = 3;

/// The kind of error for a program that has made a ring unfit, and sealed in the guards that we paid for.
pub const KEPT_GUARDS: ErrorKind = ErrorKind::QuotaExceeded;

#[derive(Clone)]
pub struct Memory {
    mapping: Arc<MmapRaw>,
    _pins: Arc<PipeReader>,
}

impl Deref for Memory {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        // SAFETY: the file is sealed at this size, and any bytes will do for atomic integers.
        unsafe { &*self.mapping.as_ptr().cast() }
    }
}

impl Memory {
    /// Shares new memory with `uid`, at the other end of `stream`, which can hold this up.
    pub fn share(mut stream: &UnixStream, uid: u32) -> io::Result<Self> {
        if rustix::param::page_size() != PAGE {
            return Err(ErrorKind::Unsupported.into());
        }
        // Root and our own user could stop us with a signal anyway. A kernel without NUMA has no call that moves pages.
        let may_be_moving = ![0, nix::unistd::geteuid().as_raw()].contains(&uid)
            && Path::new("/proc/self/numa_maps").exists();
        if may_be_moving && !can_move_pages() {
            return Err(io::Error::other("another user's ring takes CAP_SYS_NICE, and Linux 6.8"));
        }
        let file = memfd_create("shoal-ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, size_of::<Shared>() as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let mapping = MmapRaw::map_raw(&file)?;
        let pins = pin_guards(&file, &mapping)?;
        send(stream, &file)?;
        // It says that it is done by ending its half of the stream.
        let _ = stream.set_read_timeout(Some(TIME_TO_MAP)).and_then(|()| stream.read(&mut [0]));
        if let Err(error) = seal(&file, &mapping) {
            let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let punched = fallocate(&file, how, 0, mapping.len() as u64);
            return Err(if punched == Err(rustix::io::Errno::PERM) { KEPT_GUARDS.into() } else { error });
        }
        mapping.advise(Advice::PopulateWrite)?;
        // Against swapping, if we may.
        let _ = mapping.lock();
        if may_be_moving {
            for guard in guards() {
                let len = HUGE_PAGE.min(mapping.len() - guard) - PAGE;
                // The kernel may have a page in hand for reasons of its own.
                (0..TRIES_TO_MOVE)
                    .find(|_| move_pages(mapping.as_ptr().addr() + guard + PAGE, len))
                    .ok_or_else(|| io::Error::other("it is having the ring's pages moved"))?;
            }
        }
        Ok(Self { mapping: Arc::new(mapping), _pins: Arc::new(pins) })
    }
}

fn guards() -> impl Iterator<Item = usize> {
    (0..size_of::<Shared>()).step_by(HUGE_PAGE)
}

/// Whether every page there has been replaced by a copy. Whoever paid for a page pays for its copy.
fn move_pages(at: usize, len: usize) -> bool {
    // With no node named, every page counts as misplaced.
    const MPOL_LOCAL: usize = 4;
    const STRICT_AND_EVEN_IF_SHARED: usize = 1 | 4;
    // SAFETY: it changes no contents, and is given no list to read.
    unsafe {
        libc::syscall(libc::SYS_mbind, at, len, MPOL_LOCAL, 0usize, 0usize, STRICT_AND_EVEN_IF_SHARED) == 0
    }
}

/// Before Linux 6.7 a move kept our whole memory locked while it waited for a page. The library needs 6.8 anyway, for the numbers of mounts.
fn can_move_pages() -> bool {
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let found = statx(CWD, "/proc", AtFlags::STATX_DONT_SYNC, unique);
    found.is_ok_and(|found| found.stx_mask & unique.bits() != 0) && move_pages(0, 0)
}

fn pin_guards(file: &OwnedFd, mapping: &MmapRaw) -> io::Result<PipeReader> {
    // Or we would pay for huge ones. A kernel without them refuses this.
    let _ = mapping.advise(Advice::NoHugePage);
    let (pins, pipe) = io::pipe()?;
    for guard in guards() {
        mapping.advise_range(Advice::PopulateWrite, guard, PAGE)?;
        let (from, mut at, to) = (file.as_raw_fd(), guard as i64, pipe.as_raw_fd());
        // SAFETY: both are open, and the offset outlives the call.
        if unsafe { libc::splice(from, &mut at, to, null_mut(), 1, libc::SPLICE_F_NONBLOCK) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(pins)
}

/// Only the second look proves anything. The first comes while we can still free the guards.
fn seal(file: &OwnedFd, mapping: &MmapRaw) -> io::Result<()> {
    check(file, mapping)?;
    fcntl_add_seals(file, SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
    check(file, mapping)
}

fn check(file: &OwnedFd, mapping: &MmapRaw) -> io::Result<()> {
    /// In an entry of `pagemap`: the page is there, or the kernel is moving it.
    const MAPPED: u64 = 3 << 62;
    if fstat(file)?.st_blocks * 512 < size_of::<Shared>() as i64 {
        return Err(io::Error::other("it has left the ring's pages for us to pay for"));
    }
    // A page that is punched out leaves our mapping, and we have touched none since.
    let (pages, mut entry) = (File::open("/proc/self/pagemap")?, [0; 8]);
    for guard in guards() {
        pages.read_exact_at(&mut entry, ((mapping.as_ptr().addr() + guard) / PAGE * 8) as u64)?;
        if u64::from_ne_bytes(entry) & MAPPED == 0 {
            return Err(io::Error::other("it has replaced one of the ring's guards"));
        }
    }
    Ok(())
}

/// With the time, so that a program whose clock is set apart from ours can tell.
fn send(stream: &UnixStream, file: &OwnedFd) -> io::Result<()> {
    let now = ((RealHost::now() - Instant::default()).as_nanos() as u64).to_le_bytes();
    super::socket::send(stream, &now, file, SendFlags::DONTWAIT)
}
