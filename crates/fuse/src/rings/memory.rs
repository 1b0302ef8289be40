//! The memory of a ring. The node reads it under its mutex, so it must never wait for one of its pages.
//!
//! Whoever has the file could punch a hole in it, and then be slow to let the kernel fill that. A seal forbids holes,
//! but also any new mapping that can be written. So the program maps the file first. Then we seal it, bring in every
//! page, and only then look at it.
//!
//! A page counts against the limits of whoever first touched it, for as long as anybody keeps the file. So the program
//! must have touched them all.

use std::io::{self, IoSlice, Read};
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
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
pub struct Memory(Arc<MmapRaw>);

impl Deref for Memory {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        // SAFETY: the file is sealed at this size, and any bytes will do for atomic integers.
        unsafe { &*self.0.as_ptr().cast() }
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
        mapping.advise(Advice::PopulateWrite)?;
        // Against swapping, if we may.
        let _ = mapping.lock();
        Ok(Self(Arc::new(mapping)))
    }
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
