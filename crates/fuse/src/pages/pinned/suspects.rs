//! One file's suspects, and its watches. Nothing here waits for the kernel or the node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rangemap::RangeSet;
use shoal_env::Instant;

use super::references::{Page, References, absent, page_size, pages_of, runs};
use super::rescue::Notice;
use super::stowed::Stowed;
use super::tester::Verdict;
use super::watch::{Base, Watch};

/// An asynchronous read can outlast its mapping.
const AFTER_UNMAPPING: Duration = Duration::from_secs(30);
/// A page that two nodes store to by turns leaves a raced watch at nearly every drop, so only the last are kept.
const MOST_RACED: usize = 256;
/// Ending watches interrupts every processor, so it waits for this many more.
const RACED_BATCH: usize = 32;
const RACED_AT_LEAST: Duration = Duration::from_secs(1);
const MOST_THREADS: usize = 4096;
/// What a watch's pipe counts as, in pages.
const PIPE_WEIGHT: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Hold {
    /// Its write-back stays unanswered until we have a reference.
    Coming,
    Held,
    /// We have let go of it, so that it can migrate.
    InTest,
}

struct Suspect {
    base: Base,
    hold: Hold,
    /// The last test was refused, or couldn't be made.
    is_doubted: bool,
}

pub struct Suspects {
    /// There is one while there are suspects.
    pub twin: Option<Arc<Stowed>>,
    pages: BTreeMap<Page, Suspect>,
    references: References,
    /// The pages of the present test that the kernel has asked for anew, with their bases.
    reread: BTreeMap<Page, Base>,
    /// Of the present test, until that has ended or been rescued.
    notice: Option<Notice>,
    /// So many of the warden's sweeps had ended when all suspects were last known to be in the cache.
    pub sweeps: u64,
    /// For each thread whose last read from the twin was of a watched page, that page.
    pub last_reread: BTreeMap<u32, Page>,
    pub tested: Instant,
    /// No byte that landed before then is still to be merged.
    pub settled: Instant,
    /// Is held exclusively through each test.
    pub turn: Arc<RwLock<()>>,
    /// How many of our own invalidations are under way. No test begins meanwhile.
    pub drops: usize,
    /// One has left suspects behind since the last test.
    has_survivors: bool,
    /// Oldest first, each with when the file was unmapped.
    watches: VecDeque<(Arc<Watch>, Option<Instant>)>,
}

impl Suspects {
    pub fn new(now: Instant, sweeps: u64) -> Self {
        let (twin, pages, references, reread, last_reread, turn, drops, has_survivors, watches) =
            Default::default();
        Self {
            twin,
            pages,
            references,
            reread,
            notice: None,
            sweeps,
            last_reread,
            tested: now,
            settled: now,
            turn,
            drops,
            has_survivors,
            watches,
        }
    }

    pub fn count(&self) -> usize {
        self.pages.len()
    }

    /// How many no test has refused yet.
    pub fn untested(&self) -> usize {
        self.pages.values().filter(|it| !it.is_doubted).count()
    }

    /// Whether those take so many bytes, and a test could begin.
    pub fn is_full(&self, bytes: u64) -> bool {
        self.drops == 0 && self.untested() as u64 * page_size() >= bytes
    }

    pub fn has_pages(&self) -> bool {
        !(self.pages.is_empty() && self.reread.is_empty() && self.watches.is_empty())
    }

    pub fn is_idle(&self) -> bool {
        self.pages.is_empty()
            && self.watches.is_empty()
            && self.drops == 0
            && Arc::strong_count(&self.turn) == 1
    }

    /// Gives the pages that need a reference.
    pub fn note_write_back(&mut self, first: Page, data: &[u8]) -> Vec<Page> {
        let mut wanted = Vec::new();
        for (page, bytes) in (first..).zip(data.chunks_exact(page_size() as usize)) {
            let before = self.pages.get(&page);
            let hold = if before.is_some_and(|it| it.hold == Hold::Held) { Hold::Held } else { Hold::Coming };
            let is_doubted = before.is_some_and(|it| it.is_doubted);
            self.pages.insert(page, Suspect { base: bytes.into(), hold, is_doubted });
            wanted.extend((hold == Hold::Coming).then_some(page));
        }
        wanted
    }

    /// Gives the pages that need a reference.
    ///
    /// A write makes a page with no read, so it may have gone into a new one while we hold an orphan. What that shows
    /// there must not pass for late bytes. And a new page that is whole is used from now on, so we take it instead.
    pub fn note_overwritten(&mut self, offset: u64, data: &[u8]) -> io::Result<Vec<Page>> {
        self.notice_rescue()?;
        let (end, mut whole) = (offset + data.len() as u64, Vec::new());
        let pages = pages_of(offset..end);
        let within = |page: Page| offset.max(page * page_size())..end.min((page + 1) * page_size());
        let part = |page, from: u64| (within(page).start - from) as usize..(within(page).end - from) as usize;
        for (&page, suspect) in self.pages.range_mut(pages.clone()) {
            let new = &data[part(page, offset)];
            Arc::make_mut(&mut suspect.base)[part(page, page * page_size())].copy_from_slice(new);
            if new.len() as u64 == page_size() && suspect.hold == Hold::Held {
                suspect.hold = Hold::Coming;
                whole.push(page);
            }
        }
        if !whole.is_empty() {
            let keep = |page| whole.binary_search(&page).is_err().then_some(0);
            std::mem::take(&mut self.references).deal(&mut [&mut self.references], keep)?;
        }
        self.references.duplicate(&pages)?.look(&pages, |page, shown| {
            let part = part(page, page * page_size());
            self.pages
                .entry(page)
                .and_modify(|it| Arc::make_mut(&mut it.base)[part.clone()].copy_from_slice(&shown[part]));
        })?;
        Ok(whole)
    }

    /// Takes in the references to those of the `wanted` pages that are still in this state. Gives those that it lacks.
    fn hold(&mut self, wanted: &[Page], state: Hold, taken: References) -> io::Result<Vec<Page>> {
        let mut got = Vec::new();
        let outcome = taken.deal(&mut [&mut self.references], |page| {
            self.pages.get(&page).filter(|it| it.hold == state).inspect(|_| got.push(page)).map(|_| 0)
        });
        for page in got {
            self.pages.entry(page).and_modify(|it| it.hold = Hold::Held);
        }
        let lacking = self.forget(wanted.iter().copied(), state);
        outcome.map(|()| lacking)
    }

    /// Gives those that were in this state.
    fn forget(&mut self, pages: impl Iterator<Item = Page>, state: Hold) -> Vec<Page> {
        let found =
            Vec::from_iter(pages.filter(|page| self.pages.get(page).is_some_and(|it| it.hold == state)));
        found.iter().for_each(|page| _ = self.pages.remove(page));
        found
    }

    /// For a write-back. A page that had gone already was reclaimed, and so wasn't pinned.
    pub fn hold_written(&mut self, wanted: &[Page], taken: References) -> io::Result<()> {
        self.hold(wanted, Hold::Coming, taken).map(drop)
    }

    fn in_state(&self, state: Hold) -> impl Iterator<Item = Page> {
        self.pages.iter().filter(move |(_, it)| it.hold == state).map(|(page, _)| *page)
    }

    pub fn doubt_all(&mut self) {
        self.pages.values_mut().for_each(|it| it.is_doubted = true);
    }

    pub fn end_drop(&mut self) {
        self.drops -= 1;
        self.has_survivors = !self.pages.is_empty();
    }

    /// The suspects that an invalidation may have passed over.
    pub fn unsure(&self, is_swept: bool) -> RangeSet<Page> {
        runs(self.in_state(Hold::Held).filter(|_| is_swept || self.has_survivors))
    }

    pub fn held(&self) -> RangeSet<Page> {
        runs(self.in_state(Hold::Held))
    }

    /// The suspects to which we have no reference.
    pub fn in_test(&mut self) -> io::Result<RangeSet<Page>> {
        self.notice_rescue().map(|()| runs(self.in_state(Hold::InTest)))
    }

    /// Comes before we act on anything that a drop of the warden's can have caused.
    fn notice_rescue(&mut self) -> io::Result<()> {
        if self.notice.as_ref().is_some_and(Notice::is_answered) { self.end_notice() } else { Ok(()) }
    }

    /// Pages that were rescued are held again, as if there had been no test.
    pub fn end_notice(&mut self) -> io::Result<()> {
        let Some(notice) = self.notice.take() else { return Ok(()) };
        self.hold(&[], Hold::InTest, notice.end()?).map(drop)
    }

    /// Lets go of every reference.
    pub fn begin_test(&mut self, notice: Option<Notice>) -> RangeSet<Page> {
        self.notice = notice;
        self.references = References::default();
        self.has_survivors = false;
        self.pages.values_mut().filter(|it| it.hold == Hold::Held).for_each(|it| it.hold = Hold::InTest);
        runs(self.in_state(Hold::InTest))
    }

    /// Gives the pages that need a reference again.
    pub fn note_verdict(&mut self, tested: &RangeSet<Page>, verdict: &Verdict) -> Vec<Page> {
        let is_free = |page: &Page| !verdict.refused.contains(page) && !verdict.absent.contains(page);
        let (free, others): (Vec<_>, Vec<_>) = tested.iter().cloned().flatten().partition(is_free);
        for page in tested.iter().cloned().flatten() {
            self.pages.entry(page).and_modify(|it| it.is_doubted = !is_free(&page));
        }
        self.forget(free.into_iter(), Hold::InTest);
        others
            .into_iter()
            .filter(|page| self.pages.get(page).is_some_and(|it| it.hold == Hold::InTest))
            .collect()
    }

    /// A page that has left the cache with no reference was reclaimed, and so wasn't pinned.
    pub fn end_test(&mut self, wanted: &[Page], mut verdict: Verdict, now: Instant) -> io::Result<()> {
        let (mut cached, mut orphans, mut bases) =
            (References::default(), References::default(), BTreeMap::new());
        std::mem::take(&mut verdict.references).deal(&mut [&mut cached, &mut orphans], |page| {
            let is_orphan = self.reread.contains_key(&page) && !verdict.absent.contains(&page);
            bases.extend(is_orphan.then(|| self.reread.remove_entry(&page)).flatten());
            Some(is_orphan.into())
        })?;
        if !bases.is_empty() {
            self.watches.push_back((Arc::new(Watch::new(orphans, bases, now, false)), None));
        }
        self.reread.clear();
        self.hold(wanted, Hold::InTest, cached).map(drop)
    }

    /// Watches the suspects that have left the cache, of which the kernel is asking for these. Says how many there were.
    pub fn find_orphans(&mut self, asked: Range<Page>, now: Instant) -> io::Result<usize> {
        self.notice_rescue()?;
        let Some(twin) = &self.twin else { return Ok(0) };
        let mut gone = BTreeSet::new();
        for run in runs(self.in_state(Hold::Held)) {
            gone.extend(absent(&*twin.get()?, run)?);
        }
        let asked = Vec::from_iter(self.pages.range(asked).map(|(page, it)| (*page, it.hold)));
        gone.extend(asked.iter().filter(|(_, hold)| *hold == Hold::Held).map(|(page, _)| page));
        for (page, _) in asked.into_iter().filter(|(_, hold)| *hold == Hold::InTest) {
            self.reread.extend(self.pages.remove(&page).map(|it| (page, it.base)));
        }
        if gone.is_empty() {
            return Ok(0);
        }
        let orphans = Vec::from_iter(gone.iter().filter_map(|page| self.pages.remove_entry(page)));
        // Whoever else invalidates has made no test.
        let is_raced = self.drops > 0 && orphans.iter().all(|(_, it)| !it.is_doubted);
        let mut theirs = References::default();
        let choose = |page| Some(gone.contains(&page).into());
        std::mem::take(&mut self.references).deal(&mut [&mut self.references, &mut theirs], choose)?;
        let bases = orphans.into_iter().map(|(page, it)| (page, it.base)).collect();
        self.watches.push_back((Arc::new(Watch::new(theirs, bases, now, is_raced)), None));
        Ok(gone.len())
    }

    /// References to the suspects among these pages, and what the file has of each.
    pub fn duplicate(&self, pages: &Range<Page>) -> io::Result<(References, BTreeMap<Page, Base>)> {
        let bases = self.pages.range(pages.clone()).map(|(page, it)| (*page, it.base.clone())).collect();
        Ok((self.references.duplicate(pages)?, bases))
    }

    pub fn suspects_any(&self, pages: &Range<Page>) -> bool {
        self.pages.range(pages.clone()).next().is_some()
    }

    /// After a failure that may have cost references.
    pub fn forget_held(&mut self) {
        self.references = References::default();
        self.pages.retain(|_, it| it.hold != Hold::Held);
    }

    pub fn forget_from(&mut self, first: Page) -> io::Result<()> {
        self.watches().for_each(|watch| watch.forget_from(first));
        self.watches.retain(|(watch, _)| watch.page_count() > 0);
        if self.pages.split_off(&first).is_empty() {
            return Ok(());
        }
        std::mem::take(&mut self.references)
            .deal(&mut [&mut self.references], |page| (page < first).then_some(0))
    }

    pub fn note_unmapped(&mut self, now: Instant) {
        (self.twin, self.references, self.pages) = Default::default();
        self.watches.iter_mut().for_each(|(_, unmapped)| _ = unmapped.get_or_insert(now));
    }

    pub fn watches(&self) -> impl DoubleEndedIterator<Item = &Arc<Watch>> {
        self.watches.iter().map(|(watch, _)| watch)
    }

    /// In pages.
    pub fn weight(&self) -> usize {
        self.watches().map(|watch| watch.page_count() + PIPE_WEIGHT).sum()
    }

    /// The watches that have had their time.
    pub fn expired(&mut self, now: Instant) -> Vec<Arc<Watch>> {
        if self.last_reread.len() > MOST_THREADS {
            self.last_reread.clear();
        }
        let mut raced = self.watches().filter(|watch| watch.is_raced).count();
        let has_batch = raced >= MOST_RACED + RACED_BATCH;
        let expired = self.watches.iter().filter(|(watch, unmapped)| {
            let is_surplus = watch.is_raced && raced > MOST_RACED && watch.since + RACED_AT_LEAST < now;
            raced -= usize::from(watch.is_raced);
            is_surplus && has_batch || unmapped.is_some_and(|unmapped| unmapped + AFTER_UNMAPPING <= now)
        });
        expired.map(|(watch, _)| watch.clone()).collect()
    }

    /// The watches that must end to save so many pages. Those that are least likely to be pinned come first.
    pub fn to_shed(&self, mut excess: usize, now: Instant) -> Vec<Arc<Watch>> {
        let mut watches = Vec::from_iter(self.watches().cloned());
        watches.sort_by_key(|watch| !(watch.is_raced && watch.since + RACED_AT_LEAST < now));
        watches.retain(|watch| {
            let is_needed = excess > 0;
            excess = excess.saturating_sub(watch.page_count() + PIPE_WEIGHT);
            is_needed
        });
        watches
    }

    /// For watches that have ended, and been merged since.
    pub fn remove(&mut self, ended: &[Arc<Watch>]) {
        let ended = BTreeSet::from_iter(ended.iter().map(Arc::as_ptr));
        self.watches.retain(|(watch, _)| !ended.contains(&Arc::as_ptr(watch)));
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;
    use crate::pages::pinned::references::tests::{numbered, put};
    use crate::pages::pinned::rescue::{Notices, Rescuer};

    /// All three pages have been written back.
    fn written() -> (Suspects, Arc<std::fs::File>) {
        let (mut suspects, file) = (Suspects::new(Instant::default(), 0), Arc::new(numbered(3)));
        suspects.twin = Some(Stowed::new(file.try_clone().unwrap()).into());
        let data = Vec::from_iter((0..3 * page_size()).map(|at| (at / page_size()) as u8));
        let wanted = suspects.note_write_back(0, &data);
        suspects.hold_written(&wanted, References::take(&file, wanted.clone()).unwrap()).unwrap();
        (suspects, file)
    }

    fn late(suspects: &Suspects) -> Vec<u64> {
        let found = suspects.watches().flat_map(|watch| watch.look(&(0..Page::MAX)).unwrap());
        found.map(|late| late.offset / page_size()).collect()
    }

    #[test]
    fn whoever_invalidates_a_suspect_it_is_watched_while_the_file_is_mapped() {
        let ((mut suspects, file), began) = (written(), Instant::default());
        put(&file, 1, 5, b"written");
        suspects.note_overwritten(page_size() + 5, b"written").unwrap();
        put(&file, 2, 5, b"landed");
        file.set_len(page_size()).unwrap();
        assert_eq!(suspects.find_orphans(0..0, began).unwrap(), 2);

        let later = began + 100 * AFTER_UNMAPPING;
        assert!(suspects.expired(later).is_empty());
        assert_eq!((suspects.count(), late(&suspects)), (1, vec![2]));
        suspects.note_unmapped(later);
        assert!(suspects.expired(later + AFTER_UNMAPPING / 2).is_empty());
        assert_eq!(late(&suspects), [2]);
        let expired = suspects.expired(later + AFTER_UNMAPPING);
        suspects.remove(&expired);
        assert!(suspects.is_idle());
    }

    #[test]
    fn a_page_that_is_swept_during_its_test_is_watched_or_else_reported() {
        for can_rescue in [true, false] {
            let ((mut suspects, file), now) = (written(), Instant::default());
            let (notices, line) = Notices::new().unwrap();
            // No descriptor of this kind can be asked for its pages.
            let useless = rustix::fs::open("/", rustix::fs::OFlags::PATH, rustix::fs::Mode::empty()).unwrap();
            let twin = if can_rescue { file.as_fd() } else { useless.as_fd() };
            suspects.begin_test(Some(notices.post(twin, &suspects.held()).unwrap()));
            let _sweeping =
                Rescuer::new(line).unwrap().before_sweep(shoal_env::RealHost::now() + AFTER_UNMAPPING);
            put(&file, 2, 5, b"landed");
            file.set_len(0).unwrap();
            assert_eq!(suspects.find_orphans(0..0, now).ok(), can_rescue.then_some(3));
            assert_eq!(late(&suspects), Vec::from_iter(can_rescue.then_some(2)));
            assert_eq!((notices.sweeps_begun(), notices.sweeps_ended()), (1, 0));
        }
    }

    #[test]
    fn a_page_that_goes_after_the_tester_has_taken_it_is_watched() {
        let ((mut suspects, file), now) = (written(), Instant::default());
        let tested = suspects.begin_test(None);
        let references = References::take(&file, [2]).unwrap();
        let verdict = Verdict { refused: runs([2]), references, ..Verdict::default() };
        put(&file, 2, 5, b"landed");
        file.set_len(2 * page_size()).unwrap();
        suspects.find_orphans(2..3, now).unwrap();
        let wanted = suspects.note_verdict(&tested, &verdict);
        suspects.end_test(&wanted, verdict, now).unwrap();
        assert_eq!((suspects.count(), late(&suspects)), (0, vec![2]));
    }

    #[test]
    fn a_write_that_has_missed_an_orphan_makes_none_of_its_bytes_late() {
        let ((mut suspects, file), size) = (written(), page_size());
        file.set_len(0).unwrap();
        let data = vec![9; size as usize + 7];
        put(&file, 1, 0, &data);
        let wanted = suspects.note_overwritten(size, &data).unwrap();
        suspects.hold_written(&wanted, References::take(&file, wanted.clone()).unwrap()).unwrap();
        assert_eq!(suspects.find_orphans(0..3, Instant::default()).unwrap(), 3);
        assert_eq!((wanted, late(&suspects)), (vec![1], vec![]));
    }
}
