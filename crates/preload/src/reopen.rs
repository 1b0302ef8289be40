//! Opens the file that a placeholder stands for, wherever that has gone.
//!
//! By its name if that still leads to it, so that `/proc` shows the name. Otherwise by a ticket in the placeholder
//! itself, which is a directory that only this thread may search, and only now. So no permission can stand in the way.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{AtFlags, Mode, OFlags, fcntl_setfl, openat};
use rustix::io::Errno;
use rustix::thread::gettid;
use shoal_ring::{File, Shared, Swap, TICKET_PREFIX};

use crate::descriptors::Descriptor;
use crate::fd::Fd;
use crate::line::Line;
use crate::link::Link;
use crate::memory::{Path, digits};
use crate::place::{borrow, identify};

/// A descriptor that the program never had. Closing any other of its file would end the process's locks on that.
pub struct Reopened {
    fd: Option<Fd>,
    ino: u64,
    shared: &'static Shared,
}

impl AsFd for Reopened {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_ref().expect("it is there until it is dropped").as_fd()
    }
}

impl Drop for Reopened {
    fn drop(&mut self) {
        announcing(self.shared, Swap::Closing(self.ino), || self.fd = None)
    }
}

/// Signals are blocked, so all that this thread asks of the mount meanwhile is ours.
fn announcing<T>(shared: &Shared, step: Swap, work: impl FnOnce() -> T) -> T {
    let before = shared.swap.swap(step.by(gettid().as_raw_nonzero().get() as u32), SeqCst);
    let outcome = work();
    shared.swap.store(before, SeqCst);
    outcome
}

/// `way` leads from the anchor to the file's directory.
pub fn reopen(link: &Link, descriptor: &Descriptor, way: &[u8]) -> Result<Reopened, Errno> {
    let (blank, File { ino, name, .. }) = (borrow(descriptor.fd), link.writer.file(descriptor.slot));
    let is_it = |from: BorrowedFd, path: &_| {
        let found = identify(from, path, AtFlags::SYMLINK_NOFOLLOW);
        found.is_some_and(|(device, found, _)| (device, found.ino) == (link.device, *ino))
    };
    let flags = descriptor.flags & (OFlags::RWMODE | OFlags::NOFOLLOW) | OFlags::CLOEXEC | OFlags::NOCTTY;
    let open = |from: BorrowedFd, path: &Path, how: OFlags| {
        let fd = openat(from, path.get(), flags | how, Mode::RUSR | Mode::WUSR).map(Fd::new)?;
        let real = Reopened { fd: Some(fd), ino: *ino, shared: link.shared };
        fcntl_setfl(&real, descriptor.flags & OFlags::NONBLOCK)?;
        is_it(real.as_fd(), c"").then_some(real).ok_or(Errno::STALE)
    };
    let by_name = || {
        let _line = Line::open(link.shared);
        let way = &way[way.iter().take_while(|byte| **byte == b'/').count()..];
        let (from, up) =
            if descriptor.is_anchored() { (borrow(descriptor.anchor), "") } else { (blank, "../") };
        // Opening something else could do harm. If it is swapped in after this look, at least we won't wait for it.
        let name = Path::of(&[up.as_bytes(), way, name.get()]).filter(|name| is_it(from, name.get()))?;
        open(from, &name, OFlags::NONBLOCK).ok()
    };
    // This waits if another process has a lease on the file, until that has given it up.
    let by_ticket = || {
        let path = Path::of(&[&TICKET_PREFIX, &digits::<16>(*ino, 16), b"/x"]);
        open(blank, &path.ok_or(Errno::NAMETOOLONG)?, OFlags::CREATE)
    };
    announcing(link.shared, Swap::Opening, || by_name().map_or_else(by_ticket, Ok))
}
