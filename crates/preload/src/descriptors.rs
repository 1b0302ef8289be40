//! Placeholders, and swapping them for real descriptors.
//!
//! A placeholder has the number that a real descriptor would. It is an `O_PATH` descriptor of `/proc/self`, which is
//! immutable even to root, so a call that we miss can change nothing. Its file stays open in the node until the real
//! descriptor exists.
//!
//! Each has an *anchor*: an `O_PATH` descriptor of the file's directory, at a high number. That keeps the mount busy,
//! and leads back to it whatever becomes of paths. A call on that number makes the file real, and so finds it free.

use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, SeekFrom, fcntl_getfl, fcntl_setfl, fstatfs,
    openat, seek,
};
use rustix::io::{DupFlags, Errno, FdFlags, dup3, fcntl_dupfd_cloexec, fcntl_getfd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_ring::{Directory, FILES, File, TICKET_PREFIX};

use crate::entry::{Answer, fail};
use crate::link::Link;
use crate::memory::{self, Path, digits};
use crate::place::{Place, borrow, identify};
use crate::process::{DESCRIPTORS, Home, Process, home};

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub fd: i32,
    pub link: usize,
    /// The file's, in that link's ring.
    pub slot: usize,
    pub flags: OFlags,
    pub offset: u64,
    dir: Directory,
    anchor: i32,
}

/// Whether the process's limits let it have placeholders. The kernel would check a file's size against one, and
/// swapping a placeholder takes a spare descriptor.
pub fn are_within_limits() -> bool {
    let files = getrlimit(Resource::Nofile);
    getrlimit(Resource::Fsize).current.is_none()
        && (files.current != files.maximum || files.current.is_none_or(|most| most > 4 * DESCRIPTORS as u64))
}

fn home_of(fd: usize) -> Option<&'static Home> {
    home().filter(|home| home.is_placeholder.get(fd as u32 as usize).is_some_and(|is| is.load(Relaxed)))
}

pub fn are_any() -> bool {
    home().is_some_and(|home| home.placeholders.load(Relaxed) > 0)
}

impl Process {
    /// Gives the program a placeholder for the file that `open` makes or opens. It goes in place of `onto`, if that is given.
    pub fn add_placeholder(
        &mut self,
        (link, place): (usize, &Place),
        flags: OFlags,
        onto: Option<i32>,
        open: impl FnOnce(&mut Link) -> Option<usize>,
    ) -> Option<i32> {
        let anchor = out_of_the_way(place.open_directory(true)?)?;
        let new = openat(CWD, c"/proc/self", OFlags::PATH | flags & OFlags::CLOEXEC, Mode::empty()).ok()?;
        // The C library writes to the standard descriptors without passing us.
        let fd = Some(onto.unwrap_or(new.as_raw_fd())).filter(|fd| (3..DESCRIPTORS as i32).contains(fd))?;
        for number in [fd, anchor.as_raw_fd()] {
            // The program has closed it unseen, so it is no longer that descriptor's to close.
            if let Some(at) = self.index_of(number) {
                self.forget(at)
                    .filter(|old| old.anchor != anchor.as_raw_fd())
                    .inspect(Descriptor::close_anchor);
            }
        }
        let free = self.descriptors.iter().position(Option::is_none)?;
        if onto.is_some() {
            replace(fd, &new).ok()?;
        }
        let slot = open(self.link(link))?;
        let anchor = anchor.into_raw_fd();
        self.descriptors[free] =
            Some(Descriptor { fd, link, slot, flags, offset: 0, dir: place.dir, anchor });
        [fd, anchor].iter().for_each(|fd| self.home.is_placeholder[*fd as usize].store(true, SeqCst));
        self.home.placeholders.fetch_add(1, SeqCst);
        Some(onto.unwrap_or_else(|| new.into_raw_fd()))
    }

    fn index_of(&self, fd: i32) -> Option<usize> {
        self.descriptors.iter().position(|it| it.is_some_and(|it| it.fd == fd || it.anchor == fd))
    }

    /// The same, unless the program has closed it unseen, and the number is now another file's.
    fn placeholder(&mut self, fd: i32) -> Option<usize> {
        let at = self.index_of(fd)?;
        if fcntl_getfl(borrow(fd)).is_ok_and(|flags| flags.contains(OFlags::PATH)) {
            return Some(at);
        }
        self.remove(at);
        None
    }

    fn remove(&mut self, at: usize) {
        self.forget(at).inspect(Descriptor::close_anchor);
    }

    fn forget(&mut self, at: usize) -> Option<Descriptor> {
        let old @ Descriptor { fd, link, slot, anchor, .. } = self.descriptors[at].take()?;
        [fd, anchor].iter().for_each(|fd| self.home.is_placeholder[*fd as usize].store(false, SeqCst));
        self.home.placeholders.fetch_sub(1, SeqCst);
        if !self.descriptors.iter().flatten().any(|other| (other.link, other.slot) == (link, slot)) {
            let link = self.link(link);
            link.writer.close(link.shared, slot);
            if !link.writer.is_leased(link.shared, slot) {
                link.ring();
            }
        }
        Some(old)
    }

    /// Does all of the file's together, since closing any one would have to end the process's locks on it.
    fn make_real(&mut self, at: usize) -> Result<(), Errno> {
        let Some(Descriptor { link, slot, .. }) = self.descriptors[at] else { return Ok(()) };
        for at in 0..self.descriptors.len() {
            let Some(it) = self.descriptors[at].filter(|it| (it.link, it.slot) == (link, slot)) else {
                continue;
            };
            if self.placeholder(it.fd).is_some() && is_still_blank(it.fd) {
                let real = with_a_spare_descriptor(|| reopen(self.link(link), &it))?;
                if it.offset > 0 {
                    seek(&real, SeekFrom::Start(it.offset))?;
                }
                replace(it.fd, &real)?;
            }
            self.remove(at);
        }
        Ok(())
    }

    /// One that can't be swapped stays a placeholder.
    pub fn make_all_real(&mut self) {
        (0..self.descriptors.len()).for_each(|at| _ = self.make_real(at));
    }
}

impl Descriptor {
    /// The program may have closed the anchor unseen, and have a file of its own at that number.
    fn close_anchor(&self) {
        if identify(borrow(self.anchor), c"", AtFlags::empty()).is_some_and(|found| found.1 == self.dir) {
            // SAFETY: it is ours, and has been forgotten.
            drop(unsafe { OwnedFd::from_raw_fd(self.anchor) });
        }
    }
}

/// Likewise for a placeholder. Its path may lead elsewhere by now, so we go by the kind of file system.
fn is_still_blank(fd: i32) -> bool {
    identify(borrow(fd), c"", AtFlags::empty()).is_some_and(|found| found.2 == FileType::Directory)
        && fstatfs(borrow(fd)).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC)
}

/// Moves a descriptor to one of the last numbers that the process may have, or that we keep track of.
fn out_of_the_way(fd: OwnedFd) -> Option<OwnedFd> {
    const ANCHORS: i32 = 2 * FILES as i32;
    static FIRST: AtomicI32 = AtomicI32::new(DESCRIPTORS as i32 - ANCHORS);
    let moved = fcntl_dupfd_cloexec(&fd, FIRST.load(Relaxed)).ok().or_else(|| {
        let limit = getrlimit(Resource::Nofile).current?.min(DESCRIPTORS as u64) as i32;
        FIRST.store((limit >= 4 * ANCHORS).then_some(limit - ANCHORS)?, Relaxed);
        fcntl_dupfd_cloexec(&fd, FIRST.load(Relaxed)).ok()
    });
    moved.filter(|moved| moved.as_raw_fd() < DESCRIPTORS as i32)
}

/// Makes `fd` a copy of `by`, and keeps its flag for `exec`.
fn replace(fd: i32, by: &OwnedFd) -> Result<(), Errno> {
    let closes = fcntl_getfd(borrow(fd))?.contains(FdFlags::CLOEXEC);
    // SAFETY: it is open, and isn't closed here.
    let mut place = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(fd) });
    dup3(by, &mut place, if closes { DupFlags::CLOEXEC } else { DupFlags::empty() })
}

fn with_a_spare_descriptor(mut open: impl FnMut() -> Result<OwnedFd, Errno>) -> Result<OwnedFd, Errno> {
    open().or_else(|error| {
        let limit = getrlimit(Resource::Nofile);
        if error != Errno::MFILE
            || setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).is_err()
        {
            return Err(error);
        }
        let opened = open();
        let _ = setrlimit(Resource::Nofile, limit);
        opened
    })
}

/// By its name if that still leads to it, so that `/proc` shows the name. Otherwise by a ticket, in its directory or
/// else at the top of the mount.
fn reopen(link: &Link, descriptor: &Descriptor) -> Result<OwnedFd, Errno> {
    let (dir, File { ino, name, .. }) = (borrow(descriptor.anchor), link.writer.file(descriptor.slot));
    let is_it = |from, path: &_| {
        let found = identify(from, path, AtFlags::SYMLINK_NOFOLLOW);
        found.is_some_and(|(device, found, _)| (device, found.ino) == (link.device, *ino))
    };
    let flags = descriptor.flags & (OFlags::RWMODE | OFlags::NOFOLLOW) | OFlags::CLOEXEC | OFlags::NOCTTY;
    let open = |from, parts: &[&[u8]], how: OFlags| {
        let path = Path::of(parts).ok_or(Errno::NAMETOOLONG)?;
        // Opening something else could do harm. If it is swapped in after this look, at least we won't wait for it.
        if how.is_empty() && !is_it(from, path.get()) {
            return Err(Errno::STALE);
        }
        let real = openat(from, path.get(), flags | how | OFlags::NONBLOCK, Mode::RUSR | Mode::WUSR)?;
        fcntl_setfl(&real, descriptor.flags & OFlags::NONBLOCK)?;
        let found = identify(real.as_fd(), c"", AtFlags::empty());
        found.is_some_and(|it| (it.0, it.1.ino) == (link.device, *ino)).then_some(real).ok_or(Errno::STALE)
    };
    let (number, top) = (digits::<16>(*ino, 16), link.mounted_at.get().to_bytes());
    let is_anchored = identify(dir, c"", AtFlags::empty()).is_some_and(|found| found.1 == descriptor.dir);
    let by_ticket = |_| open(dir, &[&TICKET_PREFIX, &number, b"/x"], OFlags::CREATE);
    let near = if is_anchored {
        open(dir, &[name.get()], OFlags::empty()).or_else(by_ticket)
    } else {
        Err(Errno::BADF)
    };
    near.or_else(|error| open(CWD, &[top, &TICKET_PREFIX, &number, b"/x"], OFlags::CREATE).map_err(|_| error))
}

/// For a call on `fd`. If that is a placeholder, and `answer` has none, it is made real first.
pub fn with(fd: usize, answer: impl FnOnce(&mut Link, &mut Descriptor) -> Answer) -> Answer {
    home_of(fd)?.with(|process| {
        let at = process.placeholder(fd as i32)?;
        let descriptor = process.descriptors[at].as_mut()?;
        let link = process.links[descriptor.link].as_mut()?;
        (descriptor.fd == fd as i32)
            .then(|| answer(link, descriptor))
            .flatten()
            .or_else(|| process.make_real(at).err().map(fail))
    })
}

/// Answers only if it fails.
pub fn real(fd: usize) -> Answer {
    with(fd, |_, _| None)
}

pub fn all_real() -> Answer {
    home().filter(|_| are_any())?.with(|process| {
        process.make_all_real();
        None
    })
}

pub fn close(fd: usize) -> Answer {
    home_of(fd)?.with(|process| {
        let at = process.index_of(fd as i32)?;
        let Descriptor { link, slot, anchor, .. } = process.descriptors[at]?;
        if anchor == fd as i32 {
            return process.make_real(at).err().map(|_| fail(Errno::BADF));
        }
        // The process may have opened it again through the mount, and have locks that this close must end.
        let link = process.link(link);
        if !link.writer.is_leased(link.shared, slot) {
            let _ = process.make_real(at);
        }
        process.remove(at);
        None
    })
}

pub fn poll(list: usize, count: usize) -> Answer {
    let list = memory::bytes(list, count.checked_mul(size_of::<libc::pollfd>()).filter(|_| are_any())?)?;
    let fds = list.as_chunks::<8>().0.iter().map(|[a, b, c, d, ..]| u32::from_ne_bytes([*a, *b, *c, *d]));
    fds.for_each(|fd| _ = real(fd as usize));
    None
}

pub fn select(count: usize, sets: [usize; 3]) -> Answer {
    let count = are_any().then_some((count as u32 as usize).min(DESCRIPTORS))?;
    for set in sets.into_iter().filter_map(|set| memory::bytes(set, count.div_ceil(8))) {
        (0..count).filter(|fd| set[fd / 8] & 1 << (fd % 8) != 0).for_each(|fd| _ = real(fd));
    }
    None
}
