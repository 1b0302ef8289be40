//! Finds out whether an invalidated page was still pinned, by letting go of it. The kernel frees it unless somebody else holds it.
//!
//! The tracepoint `kmem:mm_page_free` is counted for one thread. Opening and closing that counter take a tenth of a second, so the
//! thread stays while it has work.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use nix::errno::Errno;
use parking_lot::Mutex;
use perf_event_open_sys::ioctls;
use rustix::fs::{MemfdFlags, memfd_create};
use tracing::warn;

use super::references::{Page, References, page_size};
use super::tester::migrate;
use crate::tracepoint;

const PAGE_FREED: &str = "kmem/mm_page_free";
const IDLE_TIME: Duration = Duration::from_secs(5);
/// Leaves out what interrupts free: hard, soft and non-maskable ones.
const BY_THE_THREAD: &std::ffi::CStr = c"!(common_flags & 0x58)";

/// Of the pages that the thread which opened it has freed.
pub struct Counter(File);

/// Fails if the counter can't be had here. It opens none, since every page that the machine frees meanwhile would pay for that.
pub fn check_counter() -> io::Result<()> {
    const NO_TRACEPOINT: u64 = 0;
    match tracepoint::find(PAGE_FREED).map(|_| tracepoint::open_counter(NO_TRACEPOINT, 0))? {
        Ok(_) | Err(Errno::EINVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

impl Counter {
    fn open() -> io::Result<Self> {
        let counter = Self(tracepoint::open_counter(tracepoint::find(PAGE_FREED)?, 0)?);
        // SAFETY: the kernel only reads the filter.
        Errno::result(unsafe {
            ioctls::SET_FILTER(counter.0.as_raw_fd(), BY_THE_THREAD.as_ptr().cast_mut())
        })?;
        counter.probe().map(|()| counter)
    }

    /// Of two references to a page, only the last must free it.
    fn probe(&self) -> io::Result<()> {
        let mut file = File::from(memfd_create("probe", MemfdFlags::CLOEXEC)?);
        file.write_all(&vec![1; page_size() as usize])?;
        let (mut both, mut found) = (References::take(&file, [0])?, Vec::new());
        both.append(References::take(&file, [0])?);
        file.set_len(0)?;
        empty_batches()?;
        self.let_go(both, |_, _, is_freed| found.push(is_freed))?;
        if found == [false, true] { Ok(()) } else { Err(io::Error::other("it counts wrongly")) }
    }

    fn count(&self) -> io::Result<u64> {
        tracepoint::count(&self.0)
    }

    /// Shows each page's last bytes, and whether it was freed.
    pub fn let_go(&self, pages: References, mut show: impl FnMut(Page, &[u8], bool)) -> io::Result<()> {
        // Not zeros, which may have no memory yet. A fault can free pages.
        let mut bytes = vec![1; page_size() as usize];
        pages.read_each(|page, mut pipe| {
            let before = self.count()?;
            pipe.read_exact(&mut bytes)?;
            self.count().map(|after| show(page, &bytes, after > before))
        })
    }
}

/// Each processor holds the last few pages that it has put on an LRU list. Any migration makes them all let go.
fn empty_batches() -> io::Result<()> {
    memmap2::MmapMut::map_anon(1).map(|page| _ = migrate(page.as_ptr(), 1))
}

type Job = Box<dyn FnOnce(Option<&Counter>) + Send>;

#[derive(Default)]
pub struct Frees {
    /// To the thread, while there is one.
    jobs: Arc<Mutex<Option<mpsc::Sender<Job>>>>,
    can_count: OnceLock<bool>,
}

impl Frees {
    /// The first call blocks.
    pub fn can_count(&self) -> bool {
        *self.can_count.get_or_init(|| self.with_counter(|counter| counter.is_some()))
    }

    /// `call` gets none if none can be had. It blocks.
    pub fn with_counter<T: Send + 'static>(
        &self,
        call: impl FnOnce(Option<&Counter>) -> T + Send + 'static,
    ) -> T {
        let (give, outcome) = mpsc::channel();
        let job: Job = Box::new(move |counter| drop(give.send(call(counter))));
        let mut jobs = self.jobs.lock();
        if let Err(unsent) = jobs.get_or_insert_with(|| self.start()).send(job) {
            *jobs = None;
            unsent.0(None);
        }
        drop(jobs);
        outcome.recv().expect("every job is run")
    }

    fn start(&self) -> mpsc::Sender<Job> {
        let ((sender, queue), jobs) = (mpsc::channel::<Job>(), self.jobs.clone());
        let _ = std::thread::Builder::new().name("page-frees".into()).spawn(move || {
            let counter = Counter::open()
                .inspect_err(|error| warn!(%error, "can't count the tracepoint kmem:mm_page_free"));
            loop {
                match queue.recv_timeout(IDLE_TIME) {
                    Ok(job) => job(empty_batches().ok().and(counter.as_ref().ok())),
                    Err(mpsc::RecvTimeoutError::Timeout) => *jobs.lock() = None,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        sender
    }
}
