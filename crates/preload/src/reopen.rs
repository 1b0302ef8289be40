//! Opens the file that a placeholder stands for, wherever that has gone.
//!
//! By its name if that still leads to it, so that `/proc` shows the name. Otherwise by a ticket, which works in any
//! directory of the mount that the process may search.

use std::os::fd::{AsFd, BorrowedFd};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, fcntl_setfl, openat, readlinkat_raw};
use rustix::io::Errno;
use shoal_ring::{File, TICKET_PREFIX};

use crate::descriptors::Descriptor;
use crate::fd::Fd;
use crate::link::Link;
use crate::memory::{Path, digits};
use crate::place::{borrow, identify, path_of};

/// How far up from the file's first directory another is looked for.
const LEVELS: usize = 64;

pub fn reopen(link: &Link, descriptor: &Descriptor) -> Result<Fd, Errno> {
    let (dir, File { ino, name, .. }) = (borrow(descriptor.anchor), link.writer.file(descriptor.slot));
    let is_it = |from: BorrowedFd, path: &_| {
        let found = identify(from, path, AtFlags::SYMLINK_NOFOLLOW);
        found.is_some_and(|(device, found, _)| (device, found.ino) == (link.device, *ino))
    };
    let flags = descriptor.flags & (OFlags::RWMODE | OFlags::NOFOLLOW) | OFlags::CLOEXEC | OFlags::NOCTTY;
    let open = |from: BorrowedFd, path: &Path, how: OFlags| {
        let real = openat(from, path.get(), flags | how, Mode::RUSR | Mode::WUSR).map(Fd::new)?;
        fcntl_setfl(&real, descriptor.flags & OFlags::NONBLOCK)?;
        is_it(real.as_fd(), c"").then_some(real).ok_or(Errno::STALE)
    };
    // This waits if another process has a lease on the file, until that has given it up.
    let by_ticket = |from: BorrowedFd, dir: &[u8]| {
        let path = Path::of(&[dir, &TICKET_PREFIX, &digits::<16>(*ino, 16), b"/x"]);
        open(from, &path.ok_or(Errno::NAMETOOLONG)?, OFlags::CREATE)
    };
    let at_the_top = || by_ticket(CWD, link.mounted_at.get().to_bytes());
    if !descriptor.is_anchored() {
        return at_the_top().map_err(|_| Errno::BADF);
    }

    // Opening something else could do harm. If it is swapped in after this look, at least we won't wait for it.
    let by_name = Path::of(&[name.get()]).filter(|name| is_it(dir, name.get()));
    let by_name = by_name.and_then(|name| open(dir, &name, OFlags::NONBLOCK).ok());
    by_name.map_or_else(|| by_ticket(dir, b""), Ok).or_else(|error| {
        // The directory has been removed, or closed to us. In a container the node's own path may lead nowhere.
        let (dots, mut buffer) = ([*b"../"; LEVELS], [0; libc::PATH_MAX as usize]);
        let link_to_it = path_of(descriptor.anchor, b"").ok_or(error)?;
        let len = readlinkat_raw(CWD, link_to_it.get(), &mut buffer[..]).unwrap_or(0);
        let by_dots = (1..=LEVELS).map(|levels| dots[..levels].as_flattened());
        let by_path = (0..len).rev().filter(|at| buffer[*at] == b'/').map(|slash| &buffer[..=slash]);
        let device_of = |path| Some(identify(dir, Path::of(&[path])?.get(), AtFlags::empty())?.0);
        let by_dots = by_dots.take_while(|path| device_of(path) == Some(link.device));
        let by_path = by_path.take_while(|path| device_of(path).is_none_or(|it| it == link.device));
        let above = by_dots.chain(by_path).find_map(|path| by_ticket(dir, path).ok());
        above.or_else(|| at_the_top().ok()).ok_or(error)
    })
}
