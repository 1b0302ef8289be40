//! A copy of the setter's or seeker's answer that the node is about to send, which the warden sends if the node doesn't in time.
//!
//! A node can be paused just before it sends one, and once it is back that answer would undo the warden's size. The kernel
//! takes only the first answer to a request, and never uses its number again. So the warden's copy makes the node's harmless.
//!
//! The copy lies in a pipe, so only one of the two can take it out. Invariant: there is at most one.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

use fuser::{FileHandle, FopenFlags};
use rustix::fs::{OFlags, fcntl_setfl};
use shoal_env::{Instant, RealHost};
use shoal_format::Timestamp;
use shoal_node::Attr;

use crate::coherence::open_files::ENDLESS;
use crate::mount::generation;

/// What surrounds the attributes in an answer.
#[derive(Clone, Copy)]
pub enum Shape {
    Attributes,
    Entry,
    /// With the backing id of the file's twin.
    Created(FileHandle, Option<u32>),
}

const HEADER: usize = 16;
/// More than any copy takes, and less than a pipe writes in one piece.
const ROOM: usize = 256;

/// The node's end.
pub struct Outbox {
    reader: PipeReader,
    writer: PipeWriter,
}

/// For [`send_copy`].
impl AsFd for Outbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }
}

impl Outbox {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        fcntl_setfl(&reader, OFlags::NONBLOCK)?;
        Ok(Self { reader, writer })
    }

    /// False if the lease has lapsed, and the answer must not be sent.
    pub fn put_unless(
        &self,
        is_late: impl Fn() -> bool,
        request: u64,
        (shape, attr): (Shape, &Attr),
        block_size: u32,
    ) -> bool {
        let now = RealHost::now();
        if is_late() {
            return false;
        }
        self.put(request, shape, attr, block_size, now);
        // The warden may have looked here already.
        !(is_late() && self.take_back())
    }

    /// `attr` is a regular file's, and was still true at `true_at`. The copy has no timeouts.
    ///
    /// In the pipe are that time, the size's place in the answer, and the answer as `linux/fuse.h` lays it out.
    fn put(&self, request: u64, shape: Shape, attr: &Attr, block_size: u32, true_at: Instant) {
        // With another generation, the kernel would take the file for deleted, and fail every call on it.
        let entry = || longs(&[attr.ino.0, generation::of(attr.ino).0, 0, 0, 0]);
        let (before, after) = match shape {
            Shape::Attributes => (longs(&[0; 2]), vec![]),
            Shape::Entry => (entry(), vec![]),
            Shape::Created(handle, backing) => {
                let mut how = FopenFlags::FOPEN_DIRECT_IO;
                how.set(FopenFlags::FOPEN_PASSTHROUGH, backing.is_some());
                (entry(), [longs(&[handle.0]), words(&[how.bits(), backing.unwrap_or(0)])].concat())
            }
        };
        let size_at = HEADER + before.len() + size_of::<u64>();
        let body = [before, encode(attr, block_size), after].concat();
        let header = [words(&[(HEADER + body.len()) as u32, 0]), longs(&[request])].concat();
        let copy = [longs(&[nanos(true_at), size_at as u64]), header, body].concat();
        (&self.writer).write_all(&copy).expect("the pipe is empty, and we have both its ends");
    }

    /// False if the warden has taken it. Then it is sent, by one of us, before any file is made endless.
    pub fn take_back(&self) -> bool {
        (&self.reader).read(&mut [0; ROOM]).is_ok()
    }
}

/// For the warden, which last did this at `last_time`.
pub fn send_copy(mut outbox: &File, mut connection: &File, last_time: Instant) {
    let mut copy = [0; ROOM];
    let Ok(len @ 1..) = outbox.read(&mut copy) else { return };
    let (notes, answer) = copy[..len].split_at_mut(2 * size_of::<u64>());
    let [true_at, size_at] = [0, 1].map(|at| u64::from_ne_bytes(notes.as_chunks().0[at]));
    // The node slept through an earlier lapse before it put this here, so the file may have grown since.
    if true_at < nanos(last_time) {
        answer[size_at as usize..][..size_of::<u64>()].copy_from_slice(&ENDLESS.to_ne_bytes());
    }
    let _ = connection.write(answer);
}

/// A `fuse_attr`.
fn encode(attr: &Attr, block_size: u32) -> Vec<u8> {
    const SECOND: i128 = 1_000_000_000;
    let times = [attr.atime, attr.mtime, attr.ctime];
    let mode = libc::S_IFREG | u32::from(attr.mode);
    [
        longs(&[attr.ino.0, attr.size, attr.bytes_used / 512]),
        longs(&times.map(|Timestamp(time)| time.div_euclid(SECOND) as u64)),
        words(&times.map(|Timestamp(time)| time.rem_euclid(SECOND) as u32)),
        words(&[mode, attr.nlink, attr.uid, attr.gid, attr.rdev, block_size, 0]),
    ]
    .concat()
}

fn nanos(time: Instant) -> u64 {
    (time - Instant::default()).as_nanos() as u64
}

fn longs(numbers: &[u64]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_ne_bytes()).collect()
}

fn words(numbers: &[u32]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_ne_bytes()).collect()
}
