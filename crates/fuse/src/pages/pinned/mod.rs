//! Keeps a direct read into a mapping from being lost when its pages are invalidated.
//!
//! Such a read pins its pages, and fills them later without a fault. Invalidation doesn't wait for a pin, so the bytes
//! would land in a page that no longer belongs to the file.
//!
//! - A page can be pinned for writing only while it is dirty. So from its write-back it is a *suspect*, until the kernel
//!   agrees to migrate it (`tester`).
//! - We hold a reference to every suspect (`references`), taken before its write-back is answered. So it doesn't matter who
//!   invalidates it. Only a test lets go of them, and none begins beside an invalidation. Our own wait for a test
//!   that is under way, and the warden takes the references for us (`rescue`).
//! - Our own drops first wait for their suspects to be cleared, with the file's lock kept.
//! - A suspect that is invalidated all the same is *watched*, and the bytes that land in it are merged into the file (`watch`).
//!   Those of a read from this mount are merged before anybody can look (`own_reads`), and all before another node overwrites them (`overwrites`).
//! - No watch ends unless its pages are seen to be freed (`frees`), or else the next sync fails.

mod frees;
mod line;
mod overwrites;
mod own_reads;
mod references;
mod rescue;
mod stores;
mod stowed;
mod suspects;
mod tester;
mod testing;
mod watch;

use std::collections::BTreeMap;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use shoal_env::{Instant, Lane, Mark, Signal};
use shoal_format::Ino;
use shoal_node::{Error, Node, Result};
use tokio::sync::Semaphore;
use tracing::warn;

use self::frees::Frees;
pub use self::frees::check_counter;
use self::own_reads::OwnReads;
pub use self::own_reads::{Obstacle, OwnRead};
use self::references::{References, page_size, pages_of};
pub use self::rescue::{Notices, Rescuer, Sweeping};
pub use self::stowed::Stowed;
use self::suspects::Suspects;
pub use self::tester::run as run_tester;
#[allow(unused_imports)]
pub use self::testing::Dropping;
use self::testing::{MOST_TESTERS, Testing};
pub use self::watch::Late;
use self::watch::Watch;
use crate::warden::Warden;

/// A file's suspects are tested this often, or as soon as they take so many bytes. Each costs its page and a copy.
const TEST_INTERVAL: Duration = Duration::from_secs(5);
const MOST_SUSPECT_BYTES: u64 = 512 << 10;
/// For so long a fault waits for a test, if all files together have more than that.
const FAULT_PATIENCE: Duration = Duration::from_millis(250);
/// For the whole mount. Beyond it, watches end.
const MOST_WATCHED_BYTES: u64 = 256 << 20;
/// Between looks at a file's watches. That grows with their age.
const SHORTEST_NAP: Duration = Duration::from_millis(2);
const LONGEST_NAP: Duration = Duration::from_millis(100);
/// For so long, no read-ahead brings a watched page back. The reader's own next load then finds its bytes merged.
const NO_READ_AHEAD: Duration = Duration::from_secs(30);
/// Before Linux 6.16 a page can be reclaimed during its write-back, and reading it then waits for our answer.
const REFERENCE_PATIENCE: Duration = Duration::from_secs(1);
/// For taking references and looking at watches. Thousands of files can be written back at once.
const MOST_THREADS: usize = 32;

pub trait Host: Send + Sync + 'static {
    /// Under the file's lock, rewrites each page by [`Late::merge_into`], or has [`Pins::store`] put them in the twin. It must not wait for
    /// [`Pins::settle`], nor for a fault that is in there.
    fn merge(&self, ino: Ino, late: Vec<Late>) -> BoxFuture<'static, Result<()>>;

    /// The file's next sync must fail.
    fn lose(&self, ino: Ino, why: Error);

    /// So must each of its syncs for as long as a read could still end in a page that we can't see.
    fn lose_sight(&self, ino: Ino);
}

pub struct Pins {
    node: Node,
    host: Box<dyn Host>,
    /// Each has a task, which removes it.
    files: Mutex<BTreeMap<Ino, Suspects>>,
    /// Wakes those tasks.
    news: Signal,
    testing: Testing,
    threads: Semaphore,
    /// For the tests that nobody is waiting for.
    spare_testers: Semaphore,
    frees: Frees,
    warden: Arc<Warden>,
    own_reads: OwnReads,
    /// Several merges can find the same bytes, whose loss must fail only one sync.
    discarding: Mutex<()>,
}

impl Pins {
    pub fn new(node: Node, warden: Arc<Warden>, host: impl Host) -> Arc<Self> {
        let (threads, spare_testers) = (Semaphore::new(MOST_THREADS), Semaphore::new(MOST_TESTERS));
        let (files, news, testing, frees, own_reads, discarding) = Default::default();
        Arc::new(Self {
            node,
            threads,
            spare_testers,
            host: Box::new(host),
            files,
            news,
            testing,
            frees,
            warden,
            own_reads,
            discarding,
        })
    }

    /// Whether the warden may have dropped a page since so many of its sweeps had ended.
    fn is_swept_since(&self, ended: u64) -> bool {
        self.warden.notices().is_some_and(|it| it.sweeps_begun() != ended)
    }

    fn sweeps_ended(&self) -> u64 {
        self.warden.notices().map_or(0, |it| it.sweeps_ended())
    }

    fn now(&self) -> Instant {
        self.node.env().now()
    }

    /// `None` if the file has nothing here.
    fn with<T>(&self, ino: Ino, change: impl FnOnce(&mut Suspects) -> T) -> Option<T> {
        self.files.lock().get_mut(&ino).map(change)
    }

    /// Or if this fails, which the file's next sync will tell.
    fn try_with<T>(&self, ino: Ino, change: impl FnOnce(&mut Suspects) -> io::Result<T>) -> Option<T> {
        let outcome = self.with(ino, |it| change(it).inspect_err(|_| it.forget_held()))?;
        outcome.inspect_err(|error| self.lose_sight(ino, error)).ok()
    }

    fn lose(&self, ino: Ino, why: impl std::fmt::Display) {
        warn!(?ino, %why, "a direct read into a mapping may be lost, so the file's next sync will fail");
        self.host.lose(ino, Error::ReadUnfinished);
    }

    fn lose_sight(&self, ino: Ino, why: impl std::fmt::Display) {
        self.host.lose_sight(ino);
        self.lose(ino, why);
    }

    fn enter<T>(
        self: &Arc<Self>,
        ino: Ino,
        twin: &Arc<Stowed>,
        change: impl FnOnce(&mut Suspects) -> T,
    ) -> T {
        let mut files = self.files.lock();
        let suspects = files.entry(ino).or_insert_with(|| {
            self.node.env().detach(Lane::Prompt, self.clone().tend(ino));
            Suspects::new(self.now(), self.sweeps_ended())
        });
        suspects.twin = Some(twin.clone());
        change(suspects)
    }

    /// For each write from a twin, as it arrives: a write-back, or else bytes that the node has put in its pages. It must not
    /// be answered until this resolves.
    pub fn written(
        self: &Arc<Self>,
        (ino, twin): (Ino, &Arc<Stowed>),
        offset: u64,
        data: &[u8],
        is_write_back: bool,
    ) -> impl Future<Output = ()> + Send + use<> {
        let wanted = if is_write_back {
            self.enter(ino, twin, |it| it.note_write_back(offset / page_size(), data))
        } else {
            self.try_with(ino, |it| it.note_overwritten(offset, data)).unwrap_or_default()
        };
        let (pins, twin) = (self.clone(), twin.clone());
        async move {
            if !wanted.is_empty() {
                let (env, news, _thread) = (pins.node.env(), &pins.news, pins.threads.acquire().await);
                let pins = pins.clone();
                let hold = move || {
                    let taken = pins.take_references(ino, &twin, &wanted);
                    pins.try_with(ino, |it| it.hold_written(&wanted, taken));
                };
                let _ = env.timeout(REFERENCE_PATIENCE, env.blocking(hold)).await;
                news.raise();
            }
        }
    }

    fn take_references(&self, ino: Ino, twin: &Stowed, pages: &[u64]) -> References {
        let taken = self.testing.as_own_thread(|| References::take(&*twin.get()?, pages.iter().copied()));
        taken.inspect_err(|error| self.lose_sight(ino, error)).unwrap_or_default()
    }

    /// For each read from a twin, as it arrives. If this is false, the read must fail at once.
    pub fn admit_read(&self, ino: Ino, bytes: Range<u64>, thread: u32) -> bool {
        let pages = pages_of(bytes);
        if self.with(ino, |it| it.suspects_any(&pages)) == Some(true) {
            self.find_orphans(ino, pages.clone());
        }
        let is_ahead = pages.end - pages.start > 1 && self.is_newly_watched(ino, &pages);
        !is_ahead && !self.testing.is_own(thread)
    }

    /// Comes before a fault is answered. A suspect can't be reclaimed, and counts against its program's limit on memory. So
    /// that must not get new pages faster than the old ones are tested.
    pub async fn thin_out(self: &Arc<Self>, ino: Ino) {
        let env = self.node.env();
        let testing = async {
            while let Some(ino) = self.most_crowded(ino)
                && let Ok(_tester) = self.spare_testers.acquire().await
            {
                let pins = self.clone();
                env.blocking(move || pins.test_unless_busy(ino)).await;
                if self.most_crowded(ino) == Some(ino) {
                    env.sleep(SHORTEST_NAP).await;
                }
            }
        };
        let _ = env.timeout(FAULT_PATIENCE, testing).await;
    }

    pub fn is_crowded(&self, ino: Ino) -> bool {
        self.most_crowded(ino).is_some()
    }

    /// The file that must be tested before a fault of this one is answered, if any.
    fn most_crowded(&self, ino: Ino) -> Option<Ino> {
        let (files, most) = (self.files.lock(), (MOST_SUSPECT_BYTES / page_size()) as usize);
        if files.get(&ino).is_some_and(|it| it.drops > 0)
            || files.values().map(Suspects::count).sum::<usize>() <= most
        {
            return None;
        }
        let untested = files.iter().filter(|(_, it)| it.drops == 0).map(|(ino, it)| (it.untested(), *ino));
        let (all, worst) =
            untested.fold((0, None), |(all, worst), file| (all + file.0, worst.max(Some(file))));
        worst.filter(|_| all > most).map(|(_, ino)| ino)
    }

    fn is_newly_watched(&self, ino: Ino, pages: &Range<u64>) -> bool {
        let is_new = |watch: &Watch| self.now() < watch.since + NO_READ_AHEAD;
        self.with(ino, |it| it.watches().any(|watch| is_new(watch) && watch.overlaps(pages))) == Some(true)
    }

    /// Comes before a read that has been admitted is answered.
    ///
    /// Reading ahead can ask for a single page, which looks like a fault. But then its thread goes on to the page that it needs.
    /// So the page that it last got is evicted, if that is watched. The kernel spares one that is mapped.
    pub async fn undo_read_ahead(&self, (ino, twin): (Ino, Arc<Stowed>), bytes: Range<u64>, thread: u32) {
        let pages = pages_of(bytes);
        let is_watched = self.is_newly_watched(ino, &pages);
        let swap = |it: &mut Suspects| match is_watched {
            true => it.last_reread.insert(thread, pages.start),
            false => it.last_reread.remove(&thread),
        };
        if let Some(page) = self.with(ino, swap).flatten().filter(|page| *page < pages.start) {
            let (offset, len) = (page * page_size(), NonZero::new(page_size()));
            let evict = move || twin.get().map(|twin| fadvise(twin, offset, len, Advice::DontNeed));
            let _ = self.node.env().blocking(evict).await;
        }
    }

    fn find_orphans(&self, ino: Ino, asked: Range<u64>) {
        if self.try_with(ino, |it| it.find_orphans(asked, self.now())).is_some_and(|count| count > 0) {
            self.node.env().mark(Mark::PagesWatched);
            self.news.raise();
        }
    }

    /// Comes before the pages beyond this new end are invalidated.
    pub fn truncated(&self, ino: Ino, size: u64) {
        self.try_with(ino, |it| it.forget_from(size.div_ceil(page_size())));
    }

    /// Comes after the twin's last drop, as its file lets it go.
    pub fn unmapped(&self, ino: Ino) {
        self.find_orphans(ino, 0..0);
        self.with(ino, |it| it.note_unmapped(self.now()));
    }

    /// The pages among these in which bytes have landed that the file lacks, oldest first.
    pub async fn find_late(&self, ino: Ino, bytes: Range<u64>) -> Vec<Late> {
        let pages = pages_of(bytes);
        if self.with(ino, |it| it.suspects_any(&pages)) == Some(true) {
            self.find_orphans(ino, 0..0);
        }
        let overlapping =
            |it: &mut Suspects| it.watches().filter(|it| it.overlaps(&pages)).cloned().collect();
        let watches: Vec<_> = self.with(ino, overlapping).unwrap_or_default();
        if watches.is_empty() {
            return Vec::new();
        }
        let look = move || watches.iter().map(|watch| watch.look(&pages)).collect::<io::Result<Vec<_>>>();
        let _thread = self.threads.acquire().await;
        let found = self.node.env().blocking(look).await;
        found.inspect_err(|error| self.lose(ino, error)).unwrap_or_default().concat()
    }

    /// Resolves once the file has every late byte that had landed among these.
    pub async fn settle(&self, ino: Ino, bytes: Range<u64>) {
        while let late = self.find_late(ino, bytes.clone()).await
            && !late.is_empty()
        {
            self.node.env().mark(Mark::LateBytesMerged);
            if let Err(why) = self.host.merge(ino, late.clone()).await {
                self.host.lose(ino, why);
            }
            if late.iter().filter(|late| !late.note_merged()).count() == 0 {
                return;
            }
        }
    }

    pub async fn settle_all(&self) {
        let inos = Vec::from_iter(self.files.lock().keys().copied());
        join_all(inos.into_iter().map(|ino| self.settle(ino, 0..u64::MAX))).await;
    }

    /// Merges a file's late bytes though nobody here asks for them, and keeps what it costs within bounds.
    async fn tend(self: Arc<Self>, ino: Ino) {
        let env = self.node.env().clone();
        loop {
            let _ = self.node.go_on_watching(ino).await;
            let began = self.now();
            self.settle(ino, 0..u64::MAX).await;
            self.with(ino, |it| it.settled = it.settled.max(began));
            let spent = self.now() - began;
            self.trim_watches(ino, began).await;
            let is_due = |it: &mut Suspects| {
                let has_many = it.count() as u64 * page_size() >= MOST_SUSPECT_BYTES;
                it.is_full(MOST_SUSPECT_BYTES)
                    || it.count() > 0
                        && it.tested + if has_many { LONGEST_NAP } else { TEST_INTERVAL } <= began
            };
            if self.with(ino, is_due) == Some(true)
                && let Ok(_tester) = self.spare_testers.try_acquire()
            {
                let pins = self.clone();
                env.blocking(move || pins.test_unless_busy(ino)).await;
            }
            let newest = || self.with(ino, |it| it.watches().next_back().map(|it| it.since)).flatten();
            let before = newest();
            let nap = before.map_or(LONGEST_NAP, |since| ((self.now() - since) / 16).min(LONGEST_NAP));
            // Looking takes at most a fifth of a processor.
            env.sleep((4 * spent).clamp(SHORTEST_NAP, 10 * LONGEST_NAP)).await;
            let is_full = || self.with(ino, |it| it.is_full(MOST_SUSPECT_BYTES)) == Some(true);
            let _ = env.timeout(nap, self.news.when(|| newest() != before || is_full())).await;
            let mut files = self.files.lock();
            if files[&ino].is_idle() {
                return drop(files.remove(&ino));
            }
        }
    }

    async fn trim_watches(self: &Arc<Self>, ino: Ino, now: Instant) {
        let (expired, pins) = (self.with(ino, |it| it.expired(now)).unwrap_or_default(), self.clone());
        if !expired.is_empty() && self.node.env().blocking(move || pins.frees.can_count()).await {
            self.end_watches(ino, expired, "a page is still held long after it was dropped").await;
        }
        let surplus = self.surplus(ino, now);
        if !surplus.is_empty() {
            self.end_watches(ino, surplus, "too many pages are being watched").await;
        }
    }

    /// The file that has the most gives way.
    fn surplus(&self, ino: Ino, now: Instant) -> Vec<Arc<Watch>> {
        let files = self.files.lock();
        let (ours, weights) = (files[&ino].weight(), || files.values().map(Suspects::weight));
        if ours == 0 || weights().any(|other| other > ours) {
            return Vec::new();
        }
        let excess = weights().sum::<usize>().saturating_sub((MOST_WATCHED_BYTES / page_size()) as usize);
        files[&ino].to_shed(excess, now)
    }

    async fn end_watches(self: &Arc<Self>, ino: Ino, watches: Vec<Arc<Watch>>, why: &'static str) {
        let (pins, ending) = (self.clone(), watches.clone());
        let end = move || {
            pins.clone().frees.with_counter(move |counter| {
                ending.iter().for_each(|watch| watch.end(counter, || pins.lose(ino, why)));
            })
        };
        self.node.env().blocking(end).await;
        self.settle(ino, 0..u64::MAX).await;
        self.with(ino, |it| it.remove(&watches));
        self.node.env().mark(Mark::WatchesEnded);
    }
}
