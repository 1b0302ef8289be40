//! Reads and writes callers' memory from another process, the *peeker*. Nothing else in a mount may touch that memory.
//!
//! It can be a mapping of a file that the caller's own FUSE server never reads. A thread that faults there can't even be
//! killed, so its process never ends, and keeps its descriptors and memory. The peeker has nothing that anybody waits for.
//!
//! It is nobody's child, and exits with the node. Each of the node's threads has its own
//! connection, so one that is held up holds up no other, and [`crate::outside::call`] makes no difference. All of this blocks.

use std::cell::Cell;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;

use nix::errno::Errno;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, PidfdFlags, geteuid, getppid, pidfd_open};

/// Of the peeker's socket, once one has been started.
static NAME: Mutex<Option<String>> = Mutex::new(None);

/// It is sent as four words, and then the bytes if it writes. The answer is an error's number or 0, and then the bytes if it has read.
#[derive(Clone, Copy)]
struct Access {
    thread: u32,
    address: u64,
    len: usize,
    writes: bool,
}

pub fn read(thread: u32, address: u64, len: usize) -> Result<Vec<u8>, Errno> {
    let mut bytes = vec![0; len];
    Access { thread, address, len, writes: false }.have_made(&mut bytes).map(|()| bytes)
}

/// As a store would, and so only where the thread could.
pub fn write(thread: u32, address: u64, bytes: &[u8]) -> Result<(), Errno> {
    Access { thread, address, len: bytes.len(), writes: true }.have_made(&mut bytes.to_vec())
}

impl Access {
    fn have_made(self, bytes: &mut [u8]) -> Result<(), Errno> {
        thread_local!(static CONNECTION: Cell<Option<UnixStream>> = const { Cell::new(None) });
        // A second time, in case the peeker has been killed.
        for _ in 0..2 {
            let Ok(mut stream) = CONNECTION.take().map_or_else(connect, Ok) else { break };
            if let Ok(outcome) = self.ask(&mut stream, bytes) {
                CONNECTION.set(Some(stream));
                return outcome;
            }
        }
        // Answers depend on this, so if no process can be started we take the risk.
        self.make(bytes)
    }

    fn ask(self, stream: &mut UnixStream, bytes: &mut [u8]) -> io::Result<Result<(), Errno>> {
        let words =
            [self.thread.into(), self.address, self.len as u64, self.writes.into()].map(u64::to_ne_bytes);
        stream.write_all(&[words.as_flattened(), if self.writes { bytes } else { &[] }].concat())?;
        let mut error = [0; 4];
        stream.read_exact(&mut error)?;
        match i32::from_ne_bytes(error) {
            0 if self.writes => Ok(Ok(())),
            0 => stream.read_exact(bytes).map(Ok),
            error => Ok(Err(Errno::from_raw(error))),
        }
    }

    fn make(self, bytes: &mut [u8]) -> Result<(), Errno> {
        if !self.writes {
            let memory = File::open(format!("/proc/{}/mem", self.thread));
            let read = memory.and_then(|memory| memory.read_exact_at(bytes, self.address));
            return read.map_err(|error| error.raw_os_error().map_or(Errno::EIO, Errno::from_raw));
        }
        let vector = |base: *const u8| libc::iovec { iov_base: base.cast_mut().cast(), iov_len: self.len };
        let (ours, theirs) = (vector(bytes.as_ptr()), vector(self.address as *const u8));
        // SAFETY: our own buffer is as long as its vector says, and the kernel checks the caller's.
        let written =
            Errno::result(unsafe { libc::process_vm_writev(self.thread as i32, &ours, 1, &theirs, 1, 0) })?;
        if written as usize == self.len { Ok(()) } else { Err(Errno::EFAULT) }
    }
}

/// So that no call has to wait for that.
pub fn start_now() {
    let _ = connect();
}

fn connect() -> io::Result<UnixStream> {
    let to = |name: &String| {
        let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?)?;
        // Anybody can take the name of one that has been killed.
        if socket_peercred(&stream)?.uid == geteuid() {
            Ok(stream)
        } else {
            Err(io::ErrorKind::NotFound.into())
        }
    };
    let mut name = NAME.lock();
    name.as_ref().and_then(|name| to(name).ok()).map_or_else(|| to(name.insert(start()?)), Ok)
}

fn start() -> io::Result<String> {
    let name = format!("shoal-peeker-{:016x}", RandomState::new().hash_one(0));
    let mut peeker = Command::new("/proc/self/exe");
    peeker.arg0("shoal").args(["peeker", &std::process::id().to_string(), &name]).current_dir("/");
    peeker.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).status()?;
    Ok(name)
}

/// The peeker's whole life. The process that calls this, which must have one thread, returns once it can be reached.
pub fn run(node: i32, name: &str) -> io::Result<()> {
    // SAFETY: nothing here has a descriptor yet.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    let node = Pid::from_raw(node).ok_or(io::ErrorKind::InvalidInput)?;
    let life = pidfd_open(node, PidfdFlags::empty())?;
    if getppid() != Some(node) {
        return Err(io::Error::other("only a mount can start this"));
    }
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
    // SAFETY: there is no other thread.
    if unsafe { nix::unistd::fork() }?.is_parent() {
        return Ok(());
    }
    std::thread::Builder::new().spawn(move || {
        let _ = rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&life, PollFlags::IN)], None));
        std::process::exit(0)
    })?;
    for stream in listener.incoming().flatten() {
        if socket_peercred(&stream).is_ok_and(|peer| (peer.pid, peer.uid) == (node, geteuid())) {
            let _ = serve_apart(stream);
        }
    }
    Ok(())
}

/// On a thread that has no other descriptor. If we are killed while it is stuck, the node must still see the others close.
fn serve_apart(stream: UnixStream) -> io::Result<()> {
    let (number, (parting, parted)) = (stream.as_raw_fd(), mpsc::channel::<()>());
    std::thread::Builder::new().spawn(move || {
        // SAFETY: with this flag the thread gets a table of its own first, in which nothing else owns that descriptor.
        let own = unsafe {
            Errno::result(libc::syscall(
                libc::SYS_close_range,
                number + 1,
                u32::MAX,
                libc::CLOSE_RANGE_UNSHARE,
            ))?;
            libc::syscall(libc::SYS_close_range, 0, number - 1, 0);
            UnixStream::from_raw_fd(number)
        };
        drop(parting);
        serve(own)
    })?;
    let _ = parted.recv();
    Ok(())
}

fn serve(mut stream: UnixStream) -> io::Result<()> {
    loop {
        let mut words = [[0; 8]; 4];
        stream.read_exact(words.as_flattened_mut())?;
        let [thread, address, len, writes] = words.map(u64::from_ne_bytes);
        let access = Access { thread: thread as u32, address, len: len as usize, writes: writes != 0 };
        let mut bytes = vec![0; access.len];
        if access.writes {
            stream.read_exact(&mut bytes)?;
        }
        let error = access.make(&mut bytes).err().map_or(0, |error| error as i32);
        let found = if error == 0 && !access.writes { &bytes[..] } else { &[] };
        stream.write_all(&[&error.to_ne_bytes(), found].concat())?;
    }
}
