//! The memory of a ring. The node reads it under its mutex, so it must never wait for one of its pages.
//!
//! Whoever has the file could punch a hole in it, and then be slow to let the kernel fill that. A seal forbids holes,
//! but also any new mapping that can be written. So the program maps the file first. Then we seal it, bring in every
//! page, and only then look at it.
//!
//! A page counts against the limits of whoever first touched it, for as long as anybody keeps the file. So the program
//! must have touched them all.

use std::io::{self, IoSlice, PipeReader, Read};
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::Duration;

use memmap2::{Advice, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fstat, ftruncate, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use shoal_env::{Instant, RealHost};
use shoal_ring::Shared;

/// A program that hasn't mapped its ring by then will find that it can't, and use the mount.
const TIME_TO_MAP: Duration = Duration::from_secs(5);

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
    /// Shares new memory with the other end of `stream`, which can hold this up.
    pub fn share(mut stream: &UnixStream) -> io::Result<Self> {
        let file = memfd_create("shoal-ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, size_of::<Shared>() as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let mapping = MmapRaw::map_raw(&file)?;
        send(stream, &file)?;
        // It says that it is done by ending its half of the stream.
        stream.set_read_timeout(Some(TIME_TO_MAP))?;
        let _ = stream.read(&mut [0]);
        fcntl_add_seals(&file, SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        if fstat(&file)?.st_blocks * 512 < size_of::<Shared>() as i64 {
            return Err(io::Error::other("it has left the ring's pages for us to pay for"));
        }
        let pins = pin(&file)?;
        mapping.advise(Advice::PopulateWrite)?;
        // Against swapping, if we may.
        let _ = mapping.lock();
        Ok(Self { mapping: Arc::new(mapping), _pins: Arc::new(pins) })
    }
}

/// Keeps the program from having the pages gathered into huge ones, which takes them out of our mapping meanwhile.
///
/// The kernel doesn't begin that if one of them has a use that it can't account for. Lying in a pipe is such a use.
fn pin(file: &OwnedFd) -> io::Result<PipeReader> {
    const HUGE_PAGE: usize = 2 << 20;
    let (pins, pipe) = io::pipe()?;
    for mut at in (0..size_of::<Shared>() as i64).step_by(HUGE_PAGE) {
        let (from, to) = (file.as_raw_fd(), pipe.as_raw_fd());
        // SAFETY: both are open, and the offset outlives the call.
        if unsafe { libc::splice(from, &mut at, to, null_mut(), 1, libc::SPLICE_F_NONBLOCK) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(pins)
}

/// With the time, so that a program whose clock is set apart from ours can tell.
fn send(stream: &UnixStream, file: &OwnedFd) -> io::Result<()> {
    let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    let now = ((RealHost::now() - Instant::default()).as_nanos() as u64).to_le_bytes();
    sendmsg(stream, &[IoSlice::new(&now)], &mut control, SendFlags::NOSIGNAL | SendFlags::DONTWAIT)?;
    Ok(())
}
