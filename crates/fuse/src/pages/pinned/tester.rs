//! Finds out which pages are pinned, by asking the kernel to migrate them. It refuses while anything but a mapping holds one.
//!
//! It also stores to pages, which takes no lock of the twin's. Both take a mapping, and so run in another process. `munmap` waits for the file's write-backs with its address
//! space locked, and the node must be able to take them.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use memmap2::{Advice, MmapOptions, MmapRaw};
use rangemap::RangeSet;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::line::{receive, receive_file, send, send_files};
use super::references::{Page, References, absent, page_size, runs};
use super::stowed::Stowed;

/// Runs of pages share a mapping while it is no longer than this many pages.
const MOST_MAPPED: u64 = 1 << 18;
/// A refusal doesn't say which page it is for. So many more tries may be spent on finding out, and none after so long.
const MOST_HALVINGS: usize = 24;
const HALVING_TIME: Duration = Duration::from_millis(50);
const MPOL_MF_STRICT: u32 = 1;
const MPOL_MF_MOVE_ALL: u32 = 4;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Verdict {
    /// These may be pinned.
    pub refused: RangeSet<Page>,
    /// The kernel hadn't got these, or took them from us during the test.
    pub absent: RangeSet<Page>,
    /// To all of those that are still there. The tester takes them, since the node may have been paused meanwhile.
    #[serde(skip)]
    pub references: References,
}

/// Bytes within one page. Each is stored to if it still has its old value. With none, the page is only made dirty.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Exchange {
    pub offset: u64,
    pub old: Vec<u8>,
    pub new: Vec<u8>,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Job {
    Find(RangeSet<Page>),
    Test(RangeSet<Page>),
    Store(Vec<Exchange>),
}

/// The node's end. The process ends when this is dropped.
pub struct Tester {
    line: UnixStream,
    pub process: u32,
    pidfd: OwnedFd,
}

impl Tester {
    pub fn start() -> io::Result<Self> {
        let ((mut line, theirs), mut tester) = (UnixStream::pair()?, Command::new("/proc/self/exe"));
        tester.arg0("shoal").arg("page-tester").current_dir("/");
        tester.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        // There is nothing to wait for if whoever started us had `SIGCHLD` ignored.
        let _ = tester.spawn()?.wait();
        drop(tester);
        let process: u32 = receive(&mut line)?;
        let pid = Pid::from_raw(process as i32).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { line, process, pidfd: pidfd_open(pid, PidfdFlags::empty())? })
    }

    /// Ends it in the middle of its job. Gives its `pidfd`.
    pub fn kill(self) -> OwnedFd {
        let _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
        self.pidfd
    }

    /// Comes before each job. Until then the last one may be causing write-backs, which take references.
    ///
    /// Neither this nor that job is awaited for longer than `patience`.
    pub fn wait_until_idle(&mut self, patience: Option<Duration>) -> io::Result<()> {
        self.line.set_read_timeout(patience)?;
        self.line.read_exact(&mut [0])
    }

    pub fn test(&mut self, file: &Stowed, pages: &RangeSet<Page>) -> io::Result<Verdict> {
        self.ask(file, &Job::Test(pages.clone()))
    }

    /// Those of these pages that the kernel lacks, or has yet to fill.
    pub fn unfilled(&mut self, file: &Stowed, pages: RangeSet<Page>) -> io::Result<RangeSet<Page>> {
        self.ask(file, &Job::Find(pages)).map(|verdict| verdict.absent)
    }

    /// Gives the pages that couldn't be had.
    pub fn store(&mut self, file: &Stowed, exchanges: Vec<Exchange>) -> io::Result<RangeSet<Page>> {
        self.ask(file, &Job::Store(exchanges)).map(|verdict| verdict.absent)
    }

    fn ask(&mut self, file: &Stowed, job: &Job) -> io::Result<Verdict> {
        send_files(&self.line, &[file.get()?.as_fd()])?;
        send(&mut self.line, job)?;
        let verdict = receive(&mut self.line)?;
        Ok(Verdict { references: References::receive(&mut self.line)?, ..verdict })
    }

    /// Fails unless a page that is held can be told from one that isn't.
    pub fn probe(&mut self) -> io::Result<()> {
        let mut file = File::from(memfd_create("probe", MemfdFlags::CLOEXEC)?);
        file.write_all(&vec![1; page_size() as usize])?;
        absent(&file, 0..1).map_err(|error| io::Error::other(format!("`cachestat` fails: {error}")))?;
        let copy = Stowed::new(file.try_clone()?);
        let mut is_refused = || {
            self.wait_until_idle(None)?;
            self.test(&copy, &runs([0])).map(|verdict| !verdict.refused.is_empty())
        };
        let held = References::take(&file, [0])?;
        if !is_refused()? {
            return Err(io::Error::other("`mbind` doesn't report pages that it can't move"));
        }
        drop(held);
        // The kernel may hold any page for a moment.
        for _ in 0..20 {
            if !is_refused()? {
                return Ok(());
            }
        }
        Err(io::Error::other("`mbind` can't move pages; that takes CAP_SYS_NICE, and a kernel with NUMA"))
    }
}

/// The tester's whole life. The process that calls this, which must have one thread, returns at once.
pub fn run() -> io::Result<()> {
    if crate::caller::peeker::detach()? {
        return Ok(());
    }
    let mut line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    send(&mut line, &std::process::id())?;
    loop {
        line.write_all(&[0])?;
        let Ok(file) = receive_file(&line).map(File::from) else { return Ok(()) };
        // Unmapping writes the file back, so it comes last.
        let (mut verdict, mut views) = (Verdict::default(), Vec::new());
        let job = receive(&mut line)?;
        let pages = match &job {
            Job::Find(pages) | Job::Test(pages) => pages.clone(),
            Job::Store(exchanges) => runs(exchanges.iter().map(|it| it.offset / page_size())),
        };
        for group in groups(pages) {
            let view = View::new(&file, group[0].start..group[group.len() - 1].end)?;
            match &job {
                Job::Find(_) => group.into_iter().try_for_each(|run| view.find(run, &mut verdict))?,
                Job::Test(_) => view.test(&file, group, &mut verdict)?,
                Job::Store(exchanges) => exchanges.iter().for_each(|it| view.store(it, &mut verdict)),
            }
            views.push(view);
        }
        send(&mut line, &verdict)?;
        verdict.references.send(&mut line)?;
    }
}

fn groups(pages: RangeSet<Page>) -> Vec<Vec<Range<Page>>> {
    let mut groups = Vec::<Vec<Range<Page>>>::new();
    for run in pages {
        match groups.last_mut().filter(|group| run.end - group[0].start <= MOST_MAPPED) {
            Some(group) => group.push(run),
            None => groups.push(vec![run]),
        }
    }
    groups
}

struct View {
    mapping: MmapRaw,
    first: Page,
}

impl View {
    fn new(file: &File, pages: Range<Page>) -> io::Result<Self> {
        let len = ((pages.end - pages.start) * page_size()) as usize;
        let mapping = MmapOptions::new().offset(pages.start * page_size()).len(len).map_raw(file)?;
        mapping.advise(Advice::Random)?;
        Ok(Self { mapping, first: pages.start })
    }

    /// As an offset and a length.
    fn place(&self, pages: &Range<Page>) -> (usize, usize) {
        let bytes = |pages| (pages * page_size()) as usize;
        (bytes(pages.start - self.first), bytes(pages.end - pages.start))
    }

    fn test(&self, file: &File, group: Vec<Range<Page>>, verdict: &mut Verdict) -> io::Result<()> {
        let mut mapped = Vec::new();
        for run in group {
            if self.populate(&run) {
                mapped.extend(run);
            } else {
                for page in run {
                    match self.populate(&(page..page + 1)) {
                        true => mapped.push(page),
                        false => verdict.absent.insert(page..page + 1),
                    }
                }
            }
        }
        let mut parts =
            std::collections::VecDeque::from_iter([&mapped[..]].into_iter().filter(|it| !it.is_empty()));
        let (mut halvings, began) = (0, std::time::Instant::now());
        while let Some(part) = parts.pop_front() {
            if self.migrate(&(part[0]..part[part.len() - 1] + 1)) {
                continue;
            }
            if part.len() > 1 && halvings < MOST_HALVINGS && began.elapsed() < HALVING_TIME {
                halvings += 2;
                parts.extend(<[_; 2]>::from(part.split_at(part.len() / 2)));
            } else {
                verdict.refused.extend(runs(part.iter().copied()));
            }
        }
        // In this order, so that a reference to a page that isn't absent is to the very page that was refused.
        let (refused, others): (Vec<_>, Vec<_>) =
            mapped.into_iter().partition(|it| verdict.refused.contains(it));
        verdict.references.append(References::take(file, refused.iter().copied())?);
        verdict.absent.extend(runs(self.unmapped(refused)?));
        // `mbind` passes over these. Reclaim can unmap a page that it then fails to free.
        let untested = self.unmapped(others)?;
        verdict.references.append(References::take(file, untested.iter().copied())?);
        verdict.absent.extend(runs(untested));
        Ok(())
    }

    fn unmapped(&self, pages: Vec<Page>) -> io::Result<Vec<Page>> {
        const PRESENT_OR_MIGRATING: u64 = 3 << 62;
        let (table, mut unmapped) = (File::open("/proc/self/pagemap")?, Vec::new());
        for run in runs(pages) {
            let mut entries = vec![[0; 8]; run.clone().count()];
            let address = self.mapping.as_ptr() as u64 + self.place(&run).0 as u64;
            table.read_exact_at(entries.as_flattened_mut(), address / page_size() * 8)?;
            let is_unmapped =
                |(_, entry): &(Page, [u8; 8])| u64::from_ne_bytes(*entry) & PRESENT_OR_MIGRATING == 0;
            unmapped.extend(run.zip(entries).filter(is_unmapped).map(|(page, _)| page));
        }
        Ok(unmapped)
    }

    fn find(&self, pages: Range<Page>, verdict: &mut Verdict) -> io::Result<()> {
        let ((offset, len), mut found) = (self.place(&pages), vec![0u8; pages.clone().count()]);
        let start = self.mapping.as_mut_ptr().wrapping_add(offset);
        // SAFETY: there is a byte for each page.
        nix::errno::Errno::result(unsafe { libc::mincore(start.cast(), len, found.as_mut_ptr()) })?;
        verdict.absent.extend(runs(pages.zip(found).filter(|(_, it)| it & 1 == 0).map(|(page, _)| page)));
        Ok(())
    }

    /// Passes over bytes that lie elsewhere.
    fn store(&self, Exchange { offset, old, new }: &Exchange, verdict: &mut Verdict) {
        let page = offset / page_size();
        if page < self.first || (page - self.first) * page_size() >= self.mapping.len() as u64 {
            return;
        }
        let (start, len) = self.place(&(page..page + 1));
        if self.mapping.advise_range(Advice::PopulateWrite, start, len).is_err() {
            return verdict.absent.insert(page..page + 1);
        }
        for (at, (old, new)) in ((offset % page_size()) as usize..len).zip(old.iter().zip(new)) {
            // SAFETY: the byte lies within our mapping, and this process makes no other access to it.
            let byte = unsafe { AtomicU8::from_ptr(self.mapping.as_mut_ptr().add(start + at)) };
            let _ = byte.compare_exchange(*old, *new, Ordering::SeqCst, Ordering::SeqCst);
        }
    }

    fn populate(&self, pages: &Range<Page>) -> bool {
        let (offset, len) = self.place(pages);
        self.mapping.advise_range(Advice::PopulateRead, offset, len).is_ok()
    }

    fn migrate(&self, pages: &Range<Page>) -> bool {
        let (offset, len) = self.place(pages);
        migrate(self.mapping.as_ptr().wrapping_add(offset), len)
    }
}

/// For a mapping of our own. False if the kernel refuses any page.
pub fn migrate(start: *const u8, len: usize) -> bool {
    let flags = MPOL_MF_MOVE_ALL | MPOL_MF_STRICT;
    // SAFETY: this moves pages, and changes none of their bytes.
    unsafe { libc::syscall(libc::SYS_mbind, start, len, libc::MPOL_LOCAL, 0usize, 0usize, flags) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_runs_get_mappings_of_their_own() {
        let far = 3 * MOST_MAPPED;
        assert_eq!(groups(runs([0, 1, 9, far, far + 2])), [[0..2, 9..10], [far..far + 1, far + 2..far + 3]]);
    }
}
