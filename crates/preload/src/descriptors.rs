//! Placeholders, and swapping them for real descriptors.
//!
//! A placeholder has the number that a real descriptor would. It is an `O_PATH` descriptor of a blank on its mount,
//! so a call that we miss can neither change nor learn anything. Its file stays open in the node until the real
//! descriptor exists.
//!
//! Each has an *anchor*: an `O_PATH` descriptor of the file's directory or one above it, at a high number. That leads to the file's name,
//! and keeps a number in hand for the swap. A call on that number makes the file real, and so finds it free.

use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::fs::{AtFlags, OFlags, SeekFrom, fcntl_getfl, seek};
use rustix::io::{DupFlags, Errno, FdFlags, dup3, fcntl_dupfd_cloexec, fcntl_getfd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_ring::{Directory, FILES, Refusal};

use crate::entry::{Answer, fail};
use crate::fd::Fd;
use crate::link::{Link, Machine};
use crate::memory::{self, Path};
use crate::place::{Place, borrow, identify, leads_to};
use crate::process::{DESCRIPTORS, Home, Process, home};
use crate::reopen::{Reopened, reopen};

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub fd: i32,
    pub link: usize,
    /// The file's, in that link's ring.
    pub slot: usize,
    pub flags: OFlags,
    pub offset: u64,
    /// What the placeholder and the anchor are descriptors of.
    blank: Directory,
    pub base: Directory,
    /// The same as `fd` if it has had to be given up.
    pub anchor: i32,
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
        let (anchor, opened) = match self.kept.anchor_of(place.base) {
            Some(&mut Some((kept, _))) => (kept, None),
            _ => out_of_the_way(&place.open_base()?).map(|opened| (opened.number(), Some(opened)))?,
        };
        let (new, blank) = self.open_blank(link, (anchor, place.base), flags)?;
        // The C library writes to the standard descriptors without passing us.
        let fd = Some(onto.unwrap_or(new.number())).filter(|fd| (3..DESCRIPTORS as i32).contains(fd))?;
        for number in [fd].into_iter().chain(opened.as_ref().map(Fd::number)) {
            // The program has closed it unseen, so it is no longer that descriptor's to close.
            if let Some(at) = self.index_of(number) {
                self.forget(at).filter(|old| old.anchor != anchor).inspect(Descriptor::close_anchor);
            }
        }
        (opened.is_some() || self.kept.anchor_of(place.base).is_some()).then_some(())?;
        let free = self.descriptors.iter().position(Option::is_none)?;
        self.ways[free] = Path::of(&[place.rest])?;
        if onto.is_some() {
            replace(fd, new.as_fd()).ok()?;
        }
        if flags.intersects(OFlags::RWMODE) {
            // The node must never take it for a reader's, and we don't yet know its slot.
            self.link(link).shared.read_only.store(0, SeqCst);
        }
        let Some(slot) = open(self.link(link)) else {
            self.show_readers(link);
            return None;
        };
        if opened.map(Fd::into_number).is_none() {
            self.kept.anchor_of(place.base).and_then(Option::take);
        }
        self.descriptors[free] =
            Some(Descriptor { fd, link, slot, flags, offset: 0, blank, base: place.base, anchor });
        [fd, anchor].iter().for_each(|fd| self.home.is_placeholder[*fd as usize].store(true, SeqCst));
        self.home.placeholders.fetch_add(1, SeqCst);
        self.show_readers(link);
        Some(onto.unwrap_or_else(|| new.into_number()))
    }

    fn show_readers(&mut self, link: usize) {
        let slots = |writes| {
            let is_one = |it: &&Descriptor| it.link == link && it.flags.intersects(OFlags::RWMODE) == writes;
            self.descriptors.iter().flatten().filter(is_one).fold(0, |slots, it| slots | 1 << it.slot)
        };
        let read_only = slots(false) & !slots(true);
        self.link(link).shared.read_only.store(read_only, SeqCst);
    }

    fn index_of(&mut self, fd: i32) -> Option<usize> {
        self.give_way(fd);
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
        self.show_readers(link);
        Some(old)
    }

    /// Does all of the file's together, since closing any one would then have to end the process's locks on it.
    fn make_real(&mut self, at: usize) -> Result<(), Errno> {
        let Some(Descriptor { link, slot, .. }) = self.descriptors[at] else { return Ok(()) };
        for at in 0..self.descriptors.len() {
            let Some(it) = self.descriptors[at].filter(|it| (it.link, it.slot) == (link, slot)) else {
                continue;
            };
            if self.placeholder(it.fd).is_some() && it.is_still_ours() {
                let real = match with_a_spare_descriptor(|| self.reopen(at, &it)) {
                    Err(Errno::MFILE) => self.reopen_in_place_of_anchor(at, it),
                    real => real,
                }?;
                if it.offset > 0 {
                    seek(&real, SeekFrom::Start(it.offset))?;
                }
                replace(it.fd, real.as_fd())?;
            }
            self.remove(at);
        }
        Ok(())
    }

    /// For a process that has no descriptor left.
    fn reopen_in_place_of_anchor(&mut self, at: usize, it: Descriptor) -> Result<Reopened, Errno> {
        if !it.is_anchored() {
            return Err(Errno::MFILE);
        }
        self.home.is_placeholder[it.anchor as usize].store(false, SeqCst);
        it.close_anchor();
        let it = *self.descriptors[at].insert(Descriptor { anchor: it.fd, ..it });
        self.reopen(at, &it)
    }

    fn reopen(&self, at: usize, it: &Descriptor) -> Result<Reopened, Errno> {
        reopen(self.links[it.link].as_ref().ok_or(Errno::NOTCONN)?, it, self.ways[at].get().to_bytes())
    }

    /// One that can't be swapped stays a placeholder.
    pub fn make_all_real(&mut self) {
        (0..self.descriptors.len()).for_each(|at| _ = self.make_real(at));
    }
}

impl Descriptor {
    /// The program may have closed the anchor unseen, and have a file of its own at that number.
    pub fn is_anchored(&self) -> bool {
        leads_to(self.anchor, self.base)
    }

    fn close_anchor(&self) {
        if self.is_anchored() {
            // SAFETY: it is ours, and has been forgotten.
            unsafe { rustix::io::close(self.anchor) }
        }
    }

    /// Likewise for the placeholder.
    fn is_still_ours(&self) -> bool {
        leads_to(self.fd, self.blank)
    }
}

/// Moves a descriptor to one of the last numbers that the process may have, or that we keep track of.
pub fn out_of_the_way(fd: &Fd) -> Option<Fd> {
    const ANCHORS: i32 = 2 * FILES as i32;
    static FIRST: AtomicI32 = AtomicI32::new(DESCRIPTORS as i32 - ANCHORS);
    let moved = fcntl_dupfd_cloexec(fd, FIRST.load(Relaxed)).ok().or_else(|| {
        let limit = getrlimit(Resource::Nofile).current?.min(DESCRIPTORS as u64) as i32;
        FIRST.store((limit >= 4 * ANCHORS).then_some(limit - ANCHORS)?, Relaxed);
        fcntl_dupfd_cloexec(fd, FIRST.load(Relaxed)).ok()
    });
    moved.map(Fd::new).filter(|moved| moved.number() < DESCRIPTORS as i32)
}

/// Makes `fd` a copy of `by`, and keeps its flag for `exec`.
fn replace(fd: i32, by: BorrowedFd) -> Result<(), Errno> {
    let closes = fcntl_getfd(borrow(fd))?.contains(FdFlags::CLOEXEC);
    // SAFETY: it is open, and isn't closed here.
    let mut place = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(fd) });
    dup3(by, &mut place, if closes { DupFlags::CLOEXEC } else { DupFlags::empty() })
}

fn with_a_spare_descriptor<T>(mut open: impl FnMut() -> Result<T, Errno>) -> Result<T, Errno> {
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

/// For a call that takes a lease through `fd`. The kernel goes by the file's other descriptors, so those must be real.
pub fn before_lease(fd: usize) -> Answer {
    real(fd).or_else(|| {
        let fd = (are_any() && fd as i32 >= 0).then(|| borrow(fd as i32))?;
        let (device, file, _) = identify(fd, c"", AtFlags::empty())?;
        make_file_real(device, file.ino)?.err().map(|_| fail(Errno::NOLCK))
    })
}

/// `None` if the file has no placeholder.
fn make_file_real(device: u64, ino: u64) -> Option<Result<(), Errno>> {
    home().filter(|home| home.may_have_ring_to(device))?.with(|process| {
        let mut descriptors = process.descriptors.into_iter();
        let at = descriptors.position(|it| {
            let Some(Descriptor { link, slot, .. }) = it else { return false };
            (process.link(link).device, process.link(link).writer.file(slot).ino) == (device, ino)
        })?;
        Some(process.make_real(at))
    })
}

/// For `dup2`, which leaves `to` as it was if it fails.
pub fn before_dup2(from: usize, to: usize) -> Answer {
    real(from).or_else(|| {
        home_of(to)?.with(|process| {
            let at = process.index_of(to as i32)?;
            process.make_real(at).inspect_err(|_| process.remove(at)).ok().and(None)
        })
    })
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
        let Descriptor { fd: placeholder, link, slot, .. } = process.descriptors[at]?;
        if placeholder != fd as i32 {
            return process.make_real(at).err().map(|_| fail(Errno::BADF));
        }
        // The process may have opened it again through the mount, and have locks that this close must end.
        // Or the node may have died with the file.
        let link = process.link(link);
        let is_mounts = matches!(link.writer.confirm(link.shared, &Machine, slot), Err(Refusal::Mount));
        let swapped = if is_mounts { process.make_real(at) } else { Ok(()) };
        if let Some(old) = process.forget(at).filter(|old| old.anchor != old.fd) {
            process.retire_anchor((old.anchor, old.base));
        }
        let lost =
            swapped.err().filter(|why| [Errno::NOTCONN, Errno::CONNABORTED, Errno::IO].contains(why))?;
        // SAFETY: the program is closing it, and a `close` that fails frees the number too.
        unsafe { rustix::io::close(placeholder) };
        Some(fail(lost))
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
