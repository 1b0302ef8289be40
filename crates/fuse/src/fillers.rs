//! Keeps a direct read from another file system or mount into a shared mapping from being lost.
//!
//! Such a read pins its pages, and its bytes land in them even if they have been dropped meanwhile. We hear of no pin. So before
//! a drop we look for threads that are reading into the file (`direct_reads`), and put the drop off until none can have a pin.
//!
//! Such a *filler* may be faulting in its next page, which it must then get. And it may begin its next call at any time. So it is given
//! no page ahead of need, and a [`Gate`] holds back the first page of its next call. There it waits, with no pin, while the pages go.
//!
//! The bound on holes waits for as long as the read takes, and doesn't count that file meanwhile. So it holds nobody up.
//!
//! A drop can outlast its purpose, asleep at a page or starved. So one of such a file covers only the pages that were there as it began.
//!
//! Some drops can't be put off, and a read can begin during one. But pinning makes a page dirty, so it is written back before
//! it goes. That write-back waits for the read, and takes the page's bytes anew (`page_copies`). If it can't, it fails, and so does the file's next sync.
//! So they do if the bytes can't be had, and a read may have ended just before our look (`late_reads`).
//! An ordinary write-back can make a pinned page clean, and it would then go unheard. So such pages are watched until their read ends.
//!
//! Only the kernel's own bytes are ever written. Reading the source for ourselves can give others than the program gets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_env::{Instant, Lane, RealHost};
use shoal_format::Ino;
use shoal_node::{Error, Node, Result};
use tracing::debug;

use crate::callers::{self, Program};
use crate::direct_reads::{DirectRead, Mapped, PATIENCE, Progress};
use crate::entrance::Entrance;
use crate::late_reads::{self, LateReads};
use crate::reach::Target;
use crate::warden::Lease;
use crate::{page_copies, peeker};

/// Between looks at a filler that is waited for, or at a gate.
const NAP: Duration = Duration::from_millis(1);
/// How often a look that hasn't ended is looked at.
const CHECK: Duration = Duration::from_millis(10);
/// A block device leaves it to a worker of the kernel's to make a clean page dirty, after the read has ended. A drop gives that so long.
const SETTLING: Duration = Duration::from_millis(100);
/// The longest that a write-back which leaves its pages in place waits for a read into them. Only the first during each read does.
const LANDING: Duration = Duration::from_millis(20);
/// The longest that a call waits for such a drop. The flusher may keep that waiting all the same.
const MAKING_WAY: Duration = Duration::from_millis(400);
/// A look that is found asleep this often in a row is waiting for an `mmap`, `munmap` or `execve`, which is waiting for us.
const TIMES_ASLEEP: u32 = 5;
/// Looking at all of a file's threads may take this long every time. Beyond that it rests for so many times as long.
const QUICK: Duration = Duration::from_micros(500);
const REST: u32 = 4;
const MOST_THREADS: usize = 4096;
const MOST_REMEMBERED: usize = 8;
/// Fillers are forgotten once so many looks in a row have found none reading. Each look may wait for them to have a millisecond on a processor.
const MOST_MISSES: u32 = 64;

#[derive(Default)]
pub struct Fillers {
    files: Mutex<BTreeMap<Ino, Arc<File>>>,
    untold: Untold,
}

/// The programs that may have lost a read into some file, and whose next sync of anything must fail.
type Untold = Arc<Mutex<BTreeSet<Program>>>;

/// One that may be mapped for writing.
struct File {
    target: Target,
    known: Mutex<Known>,
    /// The looks that we have given up on, and that haven't ended. No other begins meanwhile.
    overdue: AtomicU32,
    gates: AtomicU32,
    late_reads: LateReads,
}

#[derive(Default, Clone)]
struct Known {
    /// Those that have read its pages.
    processes: BTreeSet<u32>,
    /// The threads that last did so, and those that were last seen to fill some. They are looked at every time.
    readers: VecDeque<u32>,
    fillers: VecDeque<u32>,
    /// The programs of all its fillers, which stay when those are forgotten.
    programs: BTreeSet<Program>,
    untold: Untold,
    misses: u32,
    has_had_filler: bool,
    cleaned: Vec<Cleaned>,
    is_watching: bool,
    /// Until then a page may be clean though a read has changed it.
    settles_at: Instant,
    /// The same, for pages that we know to have been cleaned during a read. It stays until a sync has written them back.
    dirty_again_at: Option<Instant>,
    /// If a clean page has gone during a read into it: the handles whose syncs have failed since.
    told_of_loss: Option<BTreeSet<u64>>,
    next_census: Instant,
    is_loss_told_to_syncfs: bool,
    /// Since when its pages have been waiting to go, and when they last were.
    put_off: Option<Range<Instant>>,
}

/// Bytes that were written back during a read into them.
#[derive(Clone, PartialEq)]
struct Cleaned {
    read: DirectRead,
    /// The thread may end with its read.
    process: u32,
    bytes: RangeSet<u64>,
}

impl Known {
    fn note_cleaned(&mut self, read: &DirectRead, process: u32, bytes: Range<u64>) {
        match self.cleaned.iter_mut().find(|it| it.read == *read) {
            Some(cleaned) => cleaned.bytes.insert(bytes),
            None => self.cleaned.push(Cleaned {
                read: read.clone(),
                process,
                bytes: RangeSet::from_iter([bytes]),
            }),
        }
    }

    /// `losers` are the processes whose reads those were. Unless we know them all, it may have been any filler.
    fn note_loss(&mut self, losers: &[u32]) {
        (self.told_of_loss, self.is_loss_told_to_syncfs) = (Some(BTreeSet::new()), false);
        let is_known = |loser: &u32| self.programs.iter().any(|it| it.process == *loser);
        let are_known = !losers.is_empty() && losers.iter().all(is_known);
        let programs = self.programs.iter().filter(|it| !are_known || losers.contains(&it.process));
        self.untold.lock().extend(programs);
    }

    fn has_untold_loss(&self) -> bool {
        self.told_of_loss.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Pages wait for a lease at most, since other nodes may be waiting for them. A drop that was put off may never be wanted again.
    fn may_put_off(&mut self, node: &Node) -> bool {
        let (now, lease) = (node.env().now(), node.lease().1);
        let since =
            self.put_off.take().filter(|time| now - time.end < lease / 2).map_or(now, |time| time.start);
        self.put_off = Some(since..now);
        now - since < lease && !Lease::is_closed(node)
    }

    fn note_look(&mut self, has_found_a_filler: bool) {
        self.misses = if has_found_a_filler || self.fillers.is_empty() { 0 } else { self.misses + 1 };
        if self.misses >= MOST_MISSES {
            self.fillers.clear();
        }
    }
}

/// While a file has one, its fillers can finish their calls, and begin no others with a page that they lack.
pub struct Gate(Arc<File>, Mapped);

impl Gate {
    fn new(file: Arc<File>, into: Mapped) -> Self {
        file.gates.fetch_add(1, Ordering::Relaxed);
        Self(file, into)
    }

    /// Returns once no filler can have a pin, however long that takes. Their next calls are held back for a lease at most.
    pub async fn wait_until_filled(self, node: &Node) {
        let (file, into, until) = (self.0.clone(), self.1, node.env().now() + node.lease().1);
        let mut gate = Some(self);
        loop {
            match file.look_if_ready(node, into).await {
                Some(true) => return,
                Some(false) if node.env().now() < until && !Lease::is_closed(node) => {}
                // A look that is stuck may be waiting for a page at the gate.
                _ => gate = None,
            }
            node.env().sleep(if gate.is_some() { NAP } else { CHECK }).await;
        }
    }

    /// Returns once no filler can have a pin, or the pages can wait no longer.
    pub async fn wait_until_unpinned(&self, node: &Node) {
        while self.0.is_worth_waiting(node, self.1).await {
            node.env().sleep(NAP).await;
        }
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.0.gates.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Fillers {
    /// This thread is reading pages that it could store to.
    pub fn note(&self, entrance: &Arc<Entrance>, ino: Ino, thread: u32) {
        let new = || {
            let known = Mutex::new(Known { untold: self.untold.clone(), ..Known::default() });
            let (target, (overdue, gates, late_reads)) =
                (Target { ino, entrance: entrance.clone(), thread }, Default::default());
            Arc::new(File { target, known, overdue, gates, late_reads })
        };
        let file = self.files.lock().entry(ino).or_insert_with(new).clone();
        if thread == 0 || file.known.lock().readers.contains(&thread) {
            return;
        }
        let process = callers::process_of(thread);
        process.inspect(|process| file.late_reads.note_process(*process));
        let known = &mut *file.known.lock();
        remember(&mut known.readers, thread);
        if process.is_some_and(|it| known.processes.insert(it)) && known.processes.len().is_power_of_two() {
            known.processes.retain(|process| callers::exists(*process));
        }
    }

    /// It can no longer be mapped for writing. A loss is kept until a sync has told of it, and so is what may turn out to be one.
    pub fn forget(&self, ino: Ino) {
        let is_over = |known: &Known| known.cleaned.is_empty() && !known.has_untold_loss();
        self.files.lock().extract_if(ino..=ino, |_, file| is_over(&file.known.lock())).for_each(drop);
    }

    fn file(&self, ino: Ino) -> Option<Arc<File>> {
        self.files.lock().get(&ino).cloned()
    }

    /// Comes before a drop of all of a file's pages. `None` if that can go ahead.
    pub async fn gate_if_pinned(&self, node: &Node, into: Mapped) -> Option<Gate> {
        let file = self.file(into.ino)?;
        file.is_worth_waiting(node, into).await.then(|| Gate::new(file, into))
    }

    /// The same, for a drop that can wait for ever.
    pub async fn gate_if_being_filled(&self, node: &Node, into: Mapped) -> Option<Gate> {
        let file = self.file(into.ino)?;
        file.must_wait(node, into).await.then(|| Gate::new(file, into))
    }

    pub fn has_had_any(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| file.known.lock().has_had_filler)
    }

    /// Comes after a drop of all of them.
    pub fn note_dropped(&self, ino: Ino) {
        self.file(ino).inspect(|file| file.known.lock().put_off = None);
    }

    /// Comes before a read of pages. After an error the kernel asks for just those that it needs, one at a time.
    pub async fn admit(&self, node: &Node, into: Mapped, thread: u32, bytes: &Range<u64>) -> Result<()> {
        if let Some(file) = self.file(into.ino) {
            let known = &mut *file.known.lock();
            // The kernel asks only for pages that it lacks.
            let lost = known.cleaned.extract_if(.., |it| it.bytes.overlaps(bytes));
            let losers = Vec::from_iter(lost.map(|it| it.process));
            if !losers.is_empty() {
                known.note_loss(&losers);
            }
        }
        let is_one_page = bytes.end - bytes.start <= rustix::param::page_size() as u64;
        let Some(file) = self.file(into.ino).filter(|file| !is_one_page || file.has_gate()) else {
            return Ok(());
        };
        // Behind a gate the bounds on pages may be waived.
        if !is_one_page && (file.has_gate() || file.known.lock().fillers.contains(&thread)) {
            return Err(Error::Retry);
        }
        let patience = if file.has_gate() { PATIENCE } else { CHECK };
        let Some(read) = file.look(node, move |_| DirectRead::of(thread, into, patience)).await.flatten()
        else {
            return Ok(());
        };
        file.note_filler(node, thread);
        if !is_one_page {
            return Err(Error::Retry);
        }
        if read.begins_within(bytes) {
            let opening = async {
                while file.has_gate() {
                    node.env().sleep(NAP).await;
                }
            };
            node.before_reading_pages(into.ino, bytes.clone(), opening).await;
        }
        Ok(())
    }

    /// Comes before a write-back, and may give it newer `data`. Fails if its pages are being dropped, and may be pinned.
    /// `is_dropping` says that a drop of ours is under way.
    pub async fn check(
        &self,
        node: &Node,
        into: Mapped,
        offset: u64,
        data: &mut Bytes,
        is_dropping: bool,
    ) -> Result<()> {
        let Some(file) = self.file(into.ino) else { return Ok(()) };
        let (ours, start, end) = (node.clone(), offset, offset + data.len() as u64);
        let arrived = node.env().now();
        // A drop writes back one page at a time.
        let may_be_drop = data.len() <= rustix::param::page_size();
        let find_losers = move |file: &Arc<File>| {
            let is_losing = |read: &DirectRead| may_be_drop && read.may_be_losing(&(start..end), is_dropping);
            let (losers, others): (Vec<_>, Vec<_>) =
                file.pinners(&ours, into).into_iter().partition(is_losing);
            let is_new = |read: &&DirectRead| {
                read.share_of(&(start..end)).next().is_some()
                    && !file.known.lock().cleaned.iter().any(|it| it.read == **read)
            };
            let new = Vec::from_iter(others.iter().filter(is_new).cloned());
            file.note_write_back(&ours, &others, &(start..end), is_dropping);
            let has_had_filler = file.known.lock().has_had_filler;
            let has_read =
                if may_be_drop { LateReads::may_have_had_a_first } else { LateReads::may_have_had_any };
            (losers, new, !has_had_filler && has_read(&file.late_reads))
        };
        let (losers, new, may_have_had_a_first) = file.look(node, find_losers).await.unwrap_or_default();
        file.watch(node, into);
        file.let_land(node, into, new).await;
        // A read may have ended since the kernel copied these bytes, and before our look. Even if its pages stay,
        // a sync could pass them over before a worker has made them dirty again.
        let may_have_missed = may_have_had_a_first || file.known.lock().has_had_filler;
        if losers.is_empty() && !may_have_missed {
            return Ok(());
        }
        let has_landed = losers.is_empty() || file.outwait(node, into, &losers).await;
        let target = file.target.clone();
        let copy = move || page_copies::read(&target, start..end);
        let newer = if Lease::is_closed(node) { None } else { node.env().blocking(copy).await };
        let is_whole = match newer {
            Some(_) => has_landed,
            None if !may_be_drop => true,
            None => losers.is_empty() && !file.may_have_lost_a_late_read(node, arrived, is_dropping).await,
        };
        newer.into_iter().for_each(|newer| *data = newer.into());
        if is_whole {
            return Ok(());
        }
        let losers = losers.iter().map(|read| callers::process_of(read.thread).unwrap_or(read.thread));
        let losers = Vec::from_iter(losers);
        // The kernel forgets a failed write-back along with the file, which it may do as soon as that is closed.
        file.known.lock().note_loss(&losers);
        debug!(ino = into.ino.0, start, end, is_dropping, "pages go during a direct read into them");
        Err(Error::ReadUnfinished)
    }

    /// Has a file's stores written back without a drop, so no read into its pages is lost. A failure is kept for its syncs too.
    pub async fn write_back_in_place(&self, node: &Node, ino: Ino, caller: Option<u32>) -> Result<()> {
        let Some(file) = self.file(ino) else { return Ok(()) };
        // The note is made even if our caller has stopped waiting.
        let write_back = move || {
            let mappers =
                Vec::from_iter(file.known.lock().processes.iter().copied().filter(|_| caller.is_some()));
            if page_copies::write_back(&file.target, caller, mappers) {
                return Ok(());
            }
            file.known.lock().note_loss(&[]);
            Err(Error::ReadUnfinished)
        };
        node.env().blocking(write_back).await
    }

    /// For a close. The next `open` drops the file's pages, and it would then be too late to see that they had outlasted their read.
    /// Once the last handle that `writes` has gone, the kernel can't write back what a worker makes dirty.
    pub async fn review(&self, node: &Node, into: Mapped, writes: bool) {
        if let Some(file) = self.file(into.ino) {
            if writes {
                self.catch_up(node, into).await;
            } else {
                file.review_now(node, into).await;
            }
            self.make_way(node, into.ino).await;
        }
    }

    /// For a call before which the kernel writes pages back. If a drop is waiting for them to settle, the next such call would
    /// begin that wait anew. So this one returns only once the drop has had its chance.
    pub async fn make_way(&self, node: &Node, ino: Ino) {
        let Some(file) = self.file(ino) else { return };
        let until = node.env().now() + MAKING_WAY;
        while file.has_gate() && node.env().now() < until.min(file.known.lock().settles_at + SETTLING) {
            node.env().sleep(NAP).await;
        }
    }

    /// Comes before a truncation, after which the kernel drops all pages. Those of a read that has ended are dirty again by then.
    pub async fn settle(&self, node: &Node, into: Mapped, thread: u32) {
        let Some(file) = self.file(into.ino) else { return };
        file.late_reads.note_truncation(thread);
        file.review_now(node, into).await;
        let (due, now) = (file.known.lock().dirty_again_at, node.env().now());
        if let Some(due) = due.filter(|due| *due > now) {
            node.env().sleep(due - now).await;
        }
    }

    /// Comes before a sync or a close. The kernel's own write-back may have passed over pages that a worker had yet to make dirty again.
    /// True if they have been written back.
    pub async fn catch_up(&self, node: &Node, into: Mapped) -> bool {
        let Some(file) = self.file(into.ino) else { return false };
        file.review_now(node, into).await;
        let Some(due) = file.known.lock().dirty_again_at else { return false };
        node.env().sleep(due - node.env().now().min(due)).await;
        // A failure is noted, for `check_sync`.
        let _ = self.write_back_in_place(node, into.ino, None).await;
        file.known.lock().dirty_again_at.take_if(|latest| *latest == due);
        true
    }

    /// Fails once for each handle, if a clean page has gone during a read into it.
    pub async fn check_sync(&self, node: &Node, into: Mapped, handle: u64) -> Result<()> {
        let Some(file) = self.file(into.ino) else { return Ok(()) };
        file.review_now(node, into).await;
        let is_news = file.known.lock().told_of_loss.as_mut().is_some_and(|told| told.insert(handle));
        if is_news { Err(Error::ReadUnfinished) } else { Ok(()) }
    }

    /// For any sync, since each vouches for the whole mount. It fails once for a program that may have lost a read.
    /// No other is told, since any user can bring such a loss about.
    pub fn check_program(&self, thread: u32) -> Result<()> {
        let mut untold = self.untold.lock();
        untold.retain(|program| callers::exists(program.process));
        if untold.is_empty() {
            return Ok(());
        }
        drop(untold);
        let is_news = callers::program_of(thread).is_some_and(|program| self.untold.lock().remove(&program));
        if is_news { Err(Error::ReadUnfinished) } else { Ok(()) }
    }

    /// Fails once for each loss, for a `syncfs`. That may be part of a `sync`, which tells nobody, so it spares no handle.
    pub async fn check_syncfs(&self, node: &Node, device: (u32, u32)) -> Result<()> {
        let (files, mut is_news) = (self.files.lock().clone(), false);
        for (ino, file) in files {
            file.review_now(node, Mapped { device, ino }).await;
            let known = &mut *file.known.lock();
            is_news |=
                known.told_of_loss.is_some() && !std::mem::replace(&mut known.is_loss_told_to_syncfs, true);
        }
        if is_news { Err(Error::ReadUnfinished) } else { Ok(()) }
    }
}

impl File {
    /// From the first on, their reads are counted for as long as the file is known.
    fn note_filler(self: &Arc<Self>, node: &Node, thread: u32) {
        self.late_reads.note_filler(thread);
        let is_new = !self.known.lock().fillers.contains(&thread);
        let program = is_new.then(|| callers::program_of(thread)).flatten();
        let mut known = self.known.lock();
        remember(&mut known.fillers, thread);
        if program.is_some_and(|it| known.programs.insert(it)) && known.programs.len().is_power_of_two() {
            known.programs.retain(|program| callers::exists(program.process));
        }
        if std::mem::replace(&mut known.has_had_filler, true) {
            return;
        }
        drop(known);
        let (file, env) = (Arc::downgrade(self), node.env().clone());
        node.env().detach(Lane::Prompt, async move {
            while let Some(file) = file.upgrade() {
                let clock = env.clone();
                env.blocking(move || file.late_reads.keep_count(|| clock.now())).await;
                env.sleep(late_reads::PERIOD).await;
            }
        });
    }

    async fn may_have_lost_a_late_read(
        self: &Arc<Self>,
        node: &Node,
        arrived: Instant,
        is_dropping: bool,
    ) -> bool {
        let env = node.env().clone();
        let find = move |file: &Arc<Self>| {
            file.late_reads.may_have_lost_one(&file.target, arrived, is_dropping, || env.now())
        };
        let has_had_filler = self.known.lock().has_had_filler;
        has_had_filler && !Lease::is_closed(node) && self.look(node, find).await != Some(false)
    }

    /// True once these reads have put their bytes into the pages that they have pinned. False if we can't tell, or can wait no longer.
    async fn outwait(self: &Arc<Self>, node: &Node, into: Mapped, reads: &[DirectRead]) -> bool {
        let (is_first, mut times_asleep) = (self.known.lock().put_off.is_none(), 0);
        loop {
            let reads = reads.to_vec();
            match self.look(node, move |_| reads.iter().map(|read| read.progress(into)).max()).await.flatten()
            {
                Some(Progress::Landed) => break,
                Some(Progress::Reading) => times_asleep = 0,
                Some(Progress::AtPage) if times_asleep < TIMES_ASLEEP => times_asleep += 1,
                _ => return false,
            }
            if !self.known.lock().may_put_off(node) {
                return false;
            }
            node.env().sleep(NAP).await;
        }
        self.known.lock().put_off.take_if(|_| is_first);
        true
    }

    /// Gives reads a moment to end, so that a write-back has their bytes. Their pages may be made dirty again only when the
    /// file has been closed, and the kernel can no longer write them back.
    async fn let_land(self: &Arc<Self>, node: &Node, into: Mapped, reads: Vec<DirectRead>) {
        let until = node.env().now() + LANDING;
        while !reads.is_empty() && node.env().now() < until && !Lease::is_closed(node) {
            let reads = reads.clone();
            let goes_on =
                move |_: &_| reads.iter().any(|read| matches!(read.progress(into), Progress::Reading));
            if self.look(node, goes_on).await != Some(true) {
                return;
            }
            node.env().sleep(NAP).await;
        }
    }

    async fn review_now(self: &Arc<Self>, node: &Node, into: Mapped) {
        if !self.known.lock().cleaned.is_empty() {
            let ours = node.clone();
            self.look(node, move |file| file.review_cleaned(&ours, into, true)).await;
        }
    }

    /// For one that leaves the pages of these `reads` in place. It blocks.
    fn note_write_back(&self, node: &Node, reads: &[DirectRead], bytes: &Range<u64>, is_dropping: bool) {
        for read in reads {
            for share in read.share_of(bytes) {
                let process = callers::process_of(read.thread).unwrap_or(read.thread);
                self.known.lock().note_cleaned(read, process, share);
            }
        }
        // A read may have ended just before our look.
        let (now, mut known) = (node.env().now(), self.known.lock());
        if !is_dropping && !known.fillers.is_empty() {
            known.settles_at = now + SETTLING;
        }
    }

    /// Has the cleaned pages reviewed for as long as there are any.
    fn watch(self: &Arc<Self>, node: &Node, into: Mapped) {
        let mut known = self.known.lock();
        if known.cleaned.is_empty() || std::mem::replace(&mut known.is_watching, true) {
            return;
        }
        drop(known);
        let (file, ours) = (self.clone(), node.clone());
        let goes_on = |file: &Self| {
            let known = &mut *file.known.lock();
            known.is_watching = !known.cleaned.is_empty();
            known.is_watching
        };
        node.env().detach(Lane::Prompt, async move {
            while goes_on(&file) {
                ours.env().sleep(CHECK).await;
                let node = ours.clone();
                file.look(&ours, move |file| file.review_cleaned(&node, into, false)).await;
            }
        });
    }

    /// Forgets the cleaned pages whose read has ended, and notes if they have gone. For a sync it looks at the others too. It blocks.
    fn review_cleaned(&self, node: &Node, into: Mapped, is_for_sync: bool) {
        let all = self.known.lock().cleaned.clone();
        for cleaned in all {
            let Cleaned { read, process, bytes } = &cleaned;
            // In this order. Pages that are still there after the read were there throughout.
            let goes_on = DirectRead::of(read.thread, into, PATIENCE).as_ref() == Some(read)
                && may_have_pins(node, into, read);
            // Its page table is the worse witness: it lacks what was never touched since a `fork`, and goes with the mapping.
            let is_unmapped = || [*process, read.thread].iter().any(|it| read.lacks_any(bytes, into, *it));
            let is_lost = (is_for_sync || !goes_on || is_unmapped())
                && page_copies::lacks_any(&self.target, bytes.clone()).unwrap_or_else(is_unmapped);
            let (now, mut known) = (node.env().now(), self.known.lock());
            // If another review has struck it off, a drop may have gone ahead since.
            if is_lost && known.cleaned.iter().any(|it| it.read == *read) {
                known.note_loss(&[*process]);
            }
            if is_lost || !goes_on {
                known.cleaned.retain(|it| *it != cleaned);
                known.settles_at = now + SETTLING;
                known.dirty_again_at = Some(known.settles_at);
            }
        }
    }

    fn has_gate(&self) -> bool {
        self.gates.load(Ordering::Relaxed) > 0
    }

    async fn is_worth_waiting(self: &Arc<Self>, node: &Node, into: Mapped) -> bool {
        self.must_wait(node, into).await && self.known.lock().may_put_off(node)
    }

    async fn must_wait(self: &Arc<Self>, node: &Node, into: Mapped) -> bool {
        !Lease::is_closed(node) && self.look_if_ready(node, into).await == Some(false)
    }

    async fn look_if_ready(self: &Arc<Self>, node: &Node, into: Mapped) -> Option<bool> {
        let ours = node.clone();
        self.look(node, move |file| file.is_ready(&ours, into)).await
    }

    /// Makes the call `look`, which blocks. `None` if that is stuck.
    async fn look<T: Send + 'static>(
        self: &Arc<Self>,
        node: &Node,
        look: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> Option<T> {
        if self.overdue.load(Ordering::Relaxed) > 0 {
            return None;
        }
        let (env, thread, (finish, mut finished)) =
            (node.env(), Arc::<AtomicU32>::default(), oneshot::channel());
        let (file, own_thread) = (self.clone(), thread.clone());
        env.spawn_blocking(Box::new(move || {
            own_thread.store(nix::unistd::gettid().as_raw() as u32, Ordering::Relaxed);
            _ = finish.send(look(&file))
        }));
        let (began, mut times_asleep) = (env.now(), 0);
        while times_asleep < TIMES_ASLEEP && env.now() - began <= node.lease().1 {
            if let Ok(found) = env.timeout(CHECK, &mut finished).await {
                return found.ok();
            }
            let status = callers::read(peeker::acting_for(thread.load(Ordering::Relaxed)), "status");
            times_asleep =
                if status.is_ok_and(|it| it.contains("\nState:\tD")) { times_asleep + 1 } else { 0 };
        }
        let file = self.clone();
        file.overdue.fetch_add(1, Ordering::Relaxed);
        env.detach(shoal_env::Lane::Prompt, async move {
            let _ = finished.await;
            file.overdue.fetch_sub(1, Ordering::Relaxed);
        });
        None
    }

    /// For a drop. False if pages may be pinned, or clean though a read has changed them. It blocks.
    fn is_ready(self: &Arc<Self>, node: &Node, into: Mapped) -> bool {
        let is_settled = |now, known: &Known| known.cleaned.is_empty() && now >= known.settles_at;
        let is_ready =
            self.pinners(node, into).is_empty() && is_settled(node.env().now(), &self.known.lock());
        if is_ready {
            self.late_reads.before_dropping(|| node.env().now());
        }
        is_ready
    }

    /// The reads that may have pages pinned. It blocks.
    fn pinners(self: &Arc<Self>, node: &Node, into: Mapped) -> Vec<DirectRead> {
        let mut reads = self.direct_reads(into);
        reads.iter().for_each(|read| self.note_filler(node, read.thread));
        reads.retain(|read| may_have_pins(node, into, read));
        reads
    }

    /// The look at all threads comes last, lest it put off that at the likely ones.
    fn direct_reads(&self, into: Mapped) -> Vec<DirectRead> {
        let known = self.known.lock().clone();
        let look = |thread, patience| DirectRead::of(thread, into, patience);
        let mut reads = Vec::from_iter(known.fillers.iter().filter_map(|thread| look(*thread, PATIENCE)));
        self.known.lock().note_look(!reads.is_empty());
        let began = RealHost::now();
        let is_thorough = began >= known.next_census;
        let patience = if is_thorough { PATIENCE } else { Duration::ZERO };
        let readers = known.readers.iter().filter(|it| !known.fillers.contains(it));
        reads.extend(readers.filter_map(|thread| look(*thread, patience)));
        if is_thorough {
            let is_new = |it: &u32| !known.fillers.contains(it) && !known.readers.contains(it);
            let others = threads_of(known.processes.clone()).into_iter().filter(is_new);
            reads.extend(others.filter_map(|thread| look(thread, Duration::ZERO)));
            let now = RealHost::now();
            self.known.lock().next_census = now + REST * (now - began).saturating_sub(QUICK);
        }
        reads
    }
}

/// It has none while it waits for its first page.
fn may_have_pins(node: &Node, into: Mapped, read: &DirectRead) -> bool {
    !node.pages_being_read(into.ino).iter().any(|bytes| read.begins_within(bytes))
}

fn remember<T: PartialEq>(latest: &mut VecDeque<T>, new: T) {
    if !latest.contains(&new) {
        latest.push_front(new);
        latest.truncate(MOST_REMEMBERED);
    }
}

/// And of their descendants, which may have inherited the mapping with its pages in place.
fn threads_of(mut processes: BTreeSet<u32>) -> BTreeSet<u32> {
    let mut threads = BTreeSet::new();
    while let Some(process) = processes.pop_first() {
        let listed = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
        for thread in listed.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            if threads.len() == MOST_THREADS {
                return threads;
            } else if threads.insert(thread) {
                let children = callers::read(thread, "children").unwrap_or_default();
                processes.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
            }
        }
    }
    threads
}
