//! Calls that the mount must answer, and that show no attributes. On a node that shares directories with other writers
//! we make them ourselves, on a [`Line`]. The kernel's checks on the way then cost no message to those writers.

use std::ffi::c_long;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, openat};
use shoal_ring::LastName;

use crate::descriptors::out_of_the_way;
use crate::entry::{Answer, Args};
use crate::fd::Fd;
use crate::line::Line;
use crate::memory::{self, Path};
use crate::missing;
use crate::place::{borrow, identify, path_of, split};
use crate::process::{home, is_off};

/// Those that mean the same when a file is opened again through `/proc`, and that change nothing.
const REOPENED: OFlags = OFlags::RWMODE
    .union(OFlags::CLOEXEC)
    .union(OFlags::NOCTTY)
    .union(OFlags::NONBLOCK)
    .union(OFlags::LARGEFILE);

/// With the mount's device.
#[inline(never)]
pub fn line_for(from: usize, path: usize, last: LastName) -> Option<(Line, u64)> {
    let home = home().filter(|home| !is_off() && home.rings().any(|it| it.has_shared.load(Relaxed) != 0))?;
    let path = memory::string(path)?;
    let base = home.base_of(from as i32, split(path))?;
    let line = Line::open(home.ring_to(base.device)?)?;
    line.show_path(path, last);
    Some((line, base.device))
}

/// For a call that never waits for another program.
pub fn call(from: usize, path: usize, number: c_long, args: Args) -> Answer {
    let last = match number {
        libc::SYS_unlink | libc::SYS_unlinkat => LastName::Removed,
        libc::SYS_mkdirat => LastName::Added,
        _ => LastName::Followed,
    };
    line_for(from, path, last).map(|_line| missing::call(number, args))
}

/// For an `openat` that has this `flag`, with which it opens no FIFO and no leased file.
pub fn open_with(flag: OFlags, args @ [from, path, flags, ..]: Args) -> Answer {
    OFlags::from_bits_retain(flags as u32).contains(flag).then(|| call(from, path, libc::SYS_openat, args))?
}

/// Opening one of those can wait for ever. So only the path is followed on the line.
#[inline(never)]
pub fn open_file(from: usize, path: usize, flags: usize) -> Answer {
    let how = OFlags::from_bits_retain(flags as u32);
    let found = REOPENED.contains(how).then(|| find_file(from, path))??;
    let opened = openat(CWD, path_of(found.number(), b"")?.get(), how, Mode::empty()).map(Fd::new);
    match opened {
        Ok(fd) => Some(fd.into_number() as isize),
        Err(error) => (error == rustix::io::Errno::INTR).then(|| crate::entry::fail(error)),
    }
}

#[inline(never)]
fn find_file(from: usize, path: usize) -> Option<Fd> {
    let (_line, device) = line_for(from, path, LastName::Followed)?;
    let (from, path) = (borrow(from as i32), Path::of(&[memory::string(path)?])?);
    let found = openat(from, path.get(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).map(Fd::new).ok()?;
    identify(found.as_fd(), c"", AtFlags::empty())
        .filter(|it| (it.0, it.2) == (device, FileType::RegularFile))?;
    out_of_the_way(&found)
}
