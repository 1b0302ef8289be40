//! A test lets go of its pages, and the warden can wait neither for a node nor for its tester. So before it sweeps, it takes
//! references to the pages of each test that is under way, and hands them to the node: a *rescue*.
//!
//! The node posts a notice of its test, and then looks for a sweep. The warden counts its sweep, and then looks for notices.
//! So either the test doesn't begin, or it is rescued. No clock takes part.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use memmap2::MmapRaw;
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{RecvFlags, recv};
use shoal_env::{Instant, RealHost};

use super::line::{receive, receive_files, send, send_files};
use super::references::{Page, References, absent, runs};
use super::testing::{MOST_TESTERS, TEST_PATIENCE};
use crate::warden::fail_requests::is_readable;

/// How many sweeps have begun, and how many have ended, in memory that both processes share.
struct Sweeps(MmapRaw);

impl Sweeps {
    fn counts(&self) -> &[AtomicU64; 2] {
        // SAFETY: the mapping is aligned and long enough, and nobody uses it in any other way.
        unsafe { &*self.0.as_ptr().cast() }
    }

    fn begun(&self) -> &AtomicU64 {
        &self.counts()[0]
    }

    fn ended(&self) -> &AtomicU64 {
        &self.counts()[1]
    }
}

/// Holds one notice. Both processes have the end that is read, and whoever reads first has the notice.
struct Slot {
    sender: UnixStream,
    receiver: UnixStream,
}

/// The node's end.
pub struct Notices {
    sweeps: Sweeps,
    free: Mutex<Vec<Slot>>,
}

impl Notices {
    /// Also gives what [`Rescuer::new`] takes.
    pub fn new() -> io::Result<(Arc<Self>, UnixStream)> {
        let memory = File::from(memfd_create("sweeps", MemfdFlags::CLOEXEC)?);
        memory.set_len(size_of::<[AtomicU64; 2]>() as u64)?;
        let slot = |_| UnixStream::pair().map(|(sender, receiver)| Slot { sender, receiver });
        let slots = (0..MOST_TESTERS).map(slot).collect::<io::Result<Vec<_>>>()?;
        let (ours, theirs) = UnixStream::pair()?;
        let files = slots.iter().map(|slot| slot.receiver.as_fd()).chain([memory.as_fd()]);
        send_files(&ours, &Vec::from_iter(files))?;
        Ok((Arc::new(Self { sweeps: Sweeps(MmapRaw::map_raw(&memory)?), free: slots.into() }), theirs))
    }

    pub(super) fn sweeps_begun(&self) -> u64 {
        self.sweeps.begun().load(SeqCst)
    }

    pub(super) fn sweeps_ended(&self) -> u64 {
        self.sweeps.ended().load(SeqCst)
    }

    /// The pages may be let go of once this is done, if no sweep is under way then.
    pub(super) fn post(self: &Arc<Self>, twin: BorrowedFd, pages: &RangeSet<Page>) -> io::Result<Notice> {
        let mut list = File::from(memfd_create("pages in a test", MemfdFlags::CLOEXEC)?);
        send(&mut list, pages)?;
        list.rewind()?;
        let (line, theirs) = UnixStream::pair()?;
        let slot = self.free.lock().pop().ok_or_else(|| io::Error::other("too many tests at once"))?;
        let sent = send_files(&slot.sender, &[twin, list.as_fd(), theirs.as_fd()]);
        let notice = Notice { notices: self.clone(), slot: Some(slot), line };
        sent.map(|()| notice)
    }
}

pub struct Notice {
    notices: Arc<Notices>,
    slot: Option<Slot>,
    line: UnixStream,
}

impl Notice {
    /// True before the warden drops any page.
    pub fn is_answered(&self) -> bool {
        is_readable(self.line.as_fd(), Duration::ZERO)
    }

    /// False if the warden has it.
    fn withdraw(&mut self) -> bool {
        self.slot.take().is_some_and(|slot| {
            let is_ours = recv(&slot.receiver, &mut [0], RecvFlags::DONTWAIT).is_ok();
            self.notices.free.lock().push(slot);
            is_ours
        })
    }

    /// Gives what the warden has rescued. Fails if that may drop pages to which nobody has a reference.
    pub fn end(mut self) -> io::Result<References> {
        if self.withdraw() {
            return Ok(References::default());
        }
        self.line.set_read_timeout(Some(TEST_PATIENCE))?;
        let rescued = self.line.read_exact(&mut [0]).and_then(|()| References::receive(&mut self.line));
        rescued.map_err(|_| io::Error::other("the warden couldn't keep the pages that were being tested"))
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        self.withdraw();
    }
}

/// The warden's end.
pub struct Rescuer {
    sweeps: Sweeps,
    slots: Vec<UnixStream>,
}

/// No test begins while this lives. It must outlast each of the sweep's drops, which can sleep until the node is back.
pub struct Sweeping(Arc<Rescuer>);

impl Drop for Sweeping {
    fn drop(&mut self) {
        self.0.sweeps.ended().fetch_add(1, SeqCst);
    }
}

impl Rescuer {
    pub fn new(line: impl AsFd) -> io::Result<Arc<Self>> {
        let mut files = receive_files(line, RecvFlags::DONTWAIT)?;
        let sweeps = Sweeps(MmapRaw::map_raw(&files.pop().ok_or(io::ErrorKind::UnexpectedEof)?)?);
        Ok(Arc::new(Self { sweeps, slots: files.into_iter().map(UnixStream::from).collect() }))
    }

    /// A rescue that is asleep at the time `until` fails, and so does its file's next sync.
    pub fn before_sweep(self: &Arc<Self>, until: Instant) -> Sweeping {
        self.sweeps.begun().fetch_add(1, SeqCst);
        let notices = self.slots.iter().flat_map(|slot| receive_files(slot, RecvFlags::DONTWAIT));
        for [twin, list, line] in notices.flat_map(<[_; 3]>::try_from) {
            // The node takes the end of the line for a failure.
            let _ = rescue(twin.into(), list.into(), line.into(), until);
        }
        Sweeping(self.clone())
    }
}

/// A page that has gone already was reclaimed, and so wasn't pinned.
fn take_cached(twin: &File, mut pages: RangeSet<Page>) -> io::Result<References> {
    for run in pages.clone() {
        runs(absent(twin, run)?).into_iter().for_each(|gone| pages.remove(gone));
    }
    References::take(twin, pages.into_iter().flatten())
}

/// Another thread does whatever can wait for the node: taking a page that is being read anew, sending, and closing the twin.
fn rescue(twin: File, mut list: File, mut line: UnixStream, until: Instant) -> io::Result<()> {
    let ((tell_thread, thread), (tell_taken, taken)) = (mpsc::channel(), mpsc::channel());
    let (give_line, given) = mpsc::channel();
    std::thread::Builder::new().spawn(move || {
        RealHost::put_first(RealHost::URGENT);
        tell_thread.send(nix::unistd::gettid()).ok()?;
        let references = take_cached(&twin, receive(&mut list).ok()?).ok()?;
        tell_taken.send(()).ok()?;
        references.send(&mut given.recv().ok()?).ok()
    })?;
    let status = format!("/proc/self/task/{}/status", thread.recv().map_err(io::Error::other)?);
    loop {
        let is_stuck = RealHost::now() >= until
            && !std::fs::read_to_string(&status).is_ok_and(|status| status.contains("State:\tR"));
        match taken.recv_timeout(Duration::from_millis(5)) {
            Ok(()) => break,
            Err(mpsc::RecvTimeoutError::Timeout) if !is_stuck => {}
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    line.write_all(&[0])?;
    give_line.send(line).map_err(io::Error::other)
}
