//! Reads callers' memory from another process, the *peeker*. Nothing else in a mount may touch that memory.
//!
//! It can be a mapping of a file that the caller's own FUSE server never reads. A thread that faults there can't even be
//! killed, so its process never ends, and keeps its descriptors and memory. The peeker has nothing that anybody waits for.
//!
//! It is nobody's child, and has no address of its own. The node passes it a connection for each access that is under way, so one that is
//! held up holds up no other. It exits once no more can come. All of this blocks.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{OnceLock, mpsc};

use nix::errno::Errno;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

use super::credentials::Thread;
use crate::bypass::private_fds;
use crate::limits::users;
use crate::reentry;

/// Each has a thread in the peeker.
const MOST_IDLE: usize = 4;
/// Each takes a descriptor of ours too. So many are anybody's, and beyond those each user but root has as many.
const MOST_UNDER_WAY: usize = 256;

/// Over which connections are passed.
static LINE: Mutex<Option<UnixStream>> = Mutex::new(None);
static IDLE: Mutex<Vec<UnixStream>> = Mutex::new(Vec::new());
/// Starts threads for those that are in an [`reentry::call`], and so have none of these descriptors.
static DEPUTY: OnceLock<mpsc::Sender<Box<dyn FnOnce() + Send>>> = OnceLock::new();

/// How many accesses count against each account, or against none.
static UNDER_WAY: Mutex<BTreeMap<Option<u32>, usize>> = Mutex::new(BTreeMap::new());
static ONE_HAS_ENDED: Condvar = Condvar::new();

/// In the fourth word: the connection is for the rings' `door`, whose number is in place of the address.
const KEEPS_DOOR: u64 = 1;

/// It is sent as four words. The answer is an error's number, or else 0 and the bytes.
#[derive(Clone, Copy)]
struct Access {
    thread: u32,
    address: u64,
    len: usize,
}

/// Comes before any access.
pub fn start() {
    DEPUTY.get_or_init(|| {
        let (deputy, jobs) = mpsc::channel();
        let start_each = move || jobs.into_iter().for_each(|job| _ = std::thread::Builder::new().spawn(job));
        let _ = std::thread::Builder::new().name("peeker".into()).spawn(start_each);
        deputy
    });
    IDLE.lock().extend(connect());
}

pub fn read(thread: u32, address: u64, len: usize) -> Result<Vec<u8>, Errno> {
    Access { thread, address, len }.have_made(vec![0; len])
}

pub fn keep_door(number: u64) -> io::Result<UnixStream> {
    let (mut stream, words) = (connect()?, [0, number, 0, KEEPS_DOOR]);
    stream.write_all(words.map(u64::to_ne_bytes).as_flattened()).map(|()| stream)
}

impl Access {
    fn have_made(self, mut bytes: Vec<u8>) -> Result<Vec<u8>, Errno> {
        if reentry::is_calling(nix::unistd::gettid().as_raw() as u32) {
            let (tell, told) = mpsc::channel();
            DEPUTY.get().map(|deputy| deputy.send(Box::new(move || _ = tell.send(self.have_made(bytes)))));
            return told.recv().unwrap_or(Err(Errno::EAGAIN));
        }
        let _turn = Turn::wait_for(self.thread);
        // If the peeker has been killed, all that are idle lead nowhere.
        for _ in 0..MOST_IDLE + 2 {
            let idle = IDLE.lock().pop();
            let Ok(mut stream) = idle.map_or_else(connect, Ok) else { break };
            if let Ok(outcome) = self.ask(&mut stream, &mut bytes) {
                let mut idle = IDLE.lock();
                idle.push(stream);
                idle.truncate(MOST_IDLE);
                return outcome.map(|()| bytes);
            }
        }
        // Answers depend on this, so if no process can be had we take the risk.
        reentry::call(|| self.make(&mut bytes)).unwrap_or(Err(Errno::EAGAIN)).map(|()| bytes)
    }

    fn ask(self, stream: &mut UnixStream, bytes: &mut [u8]) -> io::Result<Result<(), Errno>> {
        let (words, mut error) = ([self.thread.into(), self.address, self.len as u64, 0], [0; 4]);
        stream.write_all(words.map(u64::to_ne_bytes).as_flattened())?;
        stream.read_exact(&mut error)?;
        match i32::from_ne_bytes(error) {
            0 => stream.read_exact(bytes).map(Ok),
            error => Ok(Err(Errno::from_raw(error))),
        }
    }

    fn make(self, bytes: &mut [u8]) -> Result<(), Errno> {
        let memory = File::open(format!("/proc/{}/mem", self.thread));
        let read = memory.and_then(|memory| memory.read_exact_at(bytes, self.address));
        read.map_err(|error| error.raw_os_error().map_or(Errno::EIO, Errno::from_raw))
    }
}

/// A user whose accesses never end makes only its own wait.
struct Turn(Option<u32>);

impl Turn {
    fn wait_for(thread: u32) -> Self {
        let is_full = |counts: &BTreeMap<_, _>, account| counts.get(&account) >= Some(&MOST_UNDER_WAY);
        let (mut counts, mut account) = (UNDER_WAY.lock(), None);
        if is_full(&counts, None) {
            let look = || users::of(Thread(thread).file_user().unwrap_or(u32::MAX), thread);
            account = Some(MutexGuard::unlocked(&mut counts, look));
            ONE_HAS_ENDED.wait_while(&mut counts, |counts| account != Some(0) && is_full(counts, account));
        }
        *counts.entry(account).or_default() += 1;
        Self(account)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut counts = UNDER_WAY.lock();
        let count = counts.remove(&self.0).expect("it was counted");
        counts.extend((count > 1).then_some((self.0, count - 1)));
        // Waking them for every other user's access would let them take our processors.
        if count == MOST_UNDER_WAY && self.0.is_some() {
            ONE_HAS_ENDED.notify_all();
        }
    }
}

fn connect() -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    let pass = |line: &UnixStream| {
        let (files, mut space) =
            ([theirs.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(line, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)
    };
    let mut line = LINE.lock();
    if line.as_ref().is_none_or(|line| pass(line).is_err()) {
        pass(line.insert(spawn()?))?;
    }
    Ok(ours)
}

fn spawn() -> io::Result<UnixStream> {
    let ((ours, theirs), mut peeker) = (UnixStream::pair()?, Command::new("/proc/self/exe"));
    peeker.arg0("shoal").arg("peeker").current_dir("/");
    peeker.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
    // There is nothing to wait for if whoever started us had `SIGCHLD` ignored.
    let _ = peeker.spawn()?.wait();
    Ok(ours)
}

/// Forks a helper's process, which must have one thread, so that the node needn't reap it. True in the parent.
pub fn detach() -> io::Result<bool> {
    // SAFETY: nothing here has a descriptor yet, and there is no other thread.
    let forked = unsafe {
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
        nix::unistd::fork()?
    };
    Ok(forked.is_parent())
}

/// The peeker's whole life. The process that calls this, which must have one thread, returns at once.
pub fn run() -> io::Result<()> {
    if detach()? {
        return Ok(());
    }
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let receive =
            || recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty());
        if rustix::io::retry_on_intr(receive)?.bytes == 0 {
            return Ok(());
        }
        if let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() {
            // If we are killed while that thread is stuck, the node must still see the other connections close.
            files.next().map(|stream| private_fds::give(stream.into(), |stream| _ = serve(stream)));
        }
    }
}

fn serve(mut stream: UnixStream) -> io::Result<()> {
    loop {
        let mut words = [[0; 8]; 4];
        stream.read_exact(words.as_flattened_mut())?;
        let [thread, address, len, kind] = words.map(u64::from_ne_bytes);
        if kind == KEEPS_DOOR {
            return crate::bypass::socket::keep(stream, address);
        }
        let access = Access { thread: thread as u32, address, len: len as usize };
        let mut bytes = vec![0; access.len];
        let error = access.make(&mut bytes).err().map_or(0, |error| error as i32);
        let found = if error == 0 { &bytes[..] } else { &[] };
        stream.write_all(&[&error.to_ne_bytes(), found].concat())?;
    }
}
