//! Counts how often a thread passes one of the kernel's tracepoints.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::FromRawFd;

use nix::errno::Errno;
use perf_event_open_sys::bindings::{PERF_FLAG_FD_CLOEXEC, PERF_TYPE_TRACEPOINT, perf_event_attr};
use perf_event_open_sys::perf_event_open;
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

/// The number of one, which is named as in `kmem/mm_page_free`. It needs tracefs mounted nowhere.
pub fn find(name: &str) -> io::Result<u64> {
    let context = mount::fsopen("tracefs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_create(&context)?;
    let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
    let id = File::from(openat(root, format!("events/{name}/id"), OFlags::CLOEXEC, Mode::empty())?);
    io::read_to_string(id)?.trim().parse().map_err(io::Error::other)
}

/// `thread` is 0 for the calling one.
pub fn open_counter(tracepoint: u64, thread: i32) -> nix::Result<File> {
    let mut event = perf_event_attr::default();
    (event.type_, event.size, event.config) = (PERF_TYPE_TRACEPOINT, size_of_val(&event) as u32, tracepoint);
    // SAFETY: `event` gives its own size, and the descriptor is new.
    unsafe {
        let opened = perf_event_open(&raw mut event, thread, -1, -1, PERF_FLAG_FD_CLOEXEC.into());
        Errno::result(opened).map(|opened| File::from_raw_fd(opened))
    }
}

pub fn count(mut counter: &File) -> io::Result<u64> {
    let mut count = [0; 8];
    counter.read_exact(&mut count).map(|()| u64::from_ne_bytes(count))
}
