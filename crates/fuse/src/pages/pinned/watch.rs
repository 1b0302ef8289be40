//! Pages that were invalidated while they may have been pinned, and the bytes that land in them afterwards.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use shoal_env::Instant;

use super::frees::Counter;
use super::references::{Page, References, page_size};
use super::tester::Exchange;

/// What the file was given of a page. Whatever differs from it has landed since.
pub type Base = Arc<[u8]>;

enum Pages {
    Held(References),
    /// We have let go of them. These had late bytes then.
    Ended(BTreeMap<Page, Base>),
}

/// The pages that were found gone at one time.
pub struct Watch {
    /// Shared through each look, which takes more references.
    pages: RwLock<Pages>,
    bases: Mutex<BTreeMap<Page, Base>>,
    pub since: Instant,
    /// If so, they were stored to in the instant between a test that found no pin and their invalidation.
    pub is_raced: bool,
}

impl Watch {
    pub fn new(references: References, bases: BTreeMap<Page, Base>, since: Instant, is_raced: bool) -> Self {
        Self { pages: Pages::Held(references).into(), bases: Mutex::new(bases), since, is_raced }
    }

    pub fn page_count(&self) -> usize {
        self.bases.lock().len()
    }

    pub fn pages(&self) -> Vec<Page> {
        self.bases.lock().keys().copied().collect()
    }

    pub fn overlaps(&self, pages: &Range<Page>) -> bool {
        self.bases.lock().range(pages.clone()).next().is_some()
    }

    pub fn forget_from(&self, page: Page) {
        self.bases.lock().split_off(&page);
    }

    /// Those of these pages in which bytes have landed.
    pub fn look(self: &Arc<Self>, pages: &Range<Page>) -> io::Result<Vec<Late>> {
        // In this order. Bytes that are older than their base would undo a merge.
        let bases =
            BTreeMap::from_iter(self.bases.lock().range(pages.clone()).map(|(at, it)| (*at, it.clone())));
        let mut found = Vec::new();
        let mut compare = |page, bytes: &[u8]| {
            if let Some(base) = bases.get(&page).filter(|base| ***base != *bytes) {
                let (offset, watch) = (page * page_size(), self.clone());
                found.push(Late { offset, base: base.clone(), bytes: bytes.into(), watch });
            }
        };
        match &*self.pages.read() {
            Pages::Held(references) => references.duplicate(pages)?.look(pages, compare)?,
            Pages::Ended(last) => last.iter().for_each(|(page, bytes)| compare(*page, bytes)),
        }
        Ok(found)
    }

    /// Lets go of the pages. What has landed can still be merged. Unless all are seen to be freed, it calls `lose` before any look goes on.
    pub fn end(&self, counter: Option<&Counter>, lose: impl FnOnce()) {
        let (mut pages, mut last, mut is_held) = (self.pages.write(), BTreeMap::new(), false);
        let Pages::Held(references) = &mut *pages else { return };
        let note = |page, bytes: &[u8], is_freed: bool| {
            if let Some(base) = self.bases.lock().get(&page) {
                is_held |= !is_freed;
                // A merge that is under way has a copy of the base, and will replace it.
                last.extend((**base != *bytes || Arc::strong_count(base) > 1).then(|| (page, bytes.into())));
            }
        };
        if counter.is_none_or(|it| it.let_go(std::mem::take(references), note).is_err()) || is_held {
            lose();
        }
        *pages = Pages::Ended(last);
    }
}

/// A page in which bytes have landed since it was invalidated.
#[derive(Clone)]
pub struct Late {
    pub offset: u64,
    base: Base,
    bytes: Base,
    watch: Arc<Watch>,
}

impl Late {
    /// What must be written, and where in the file, given the page as the file has it `now`.
    ///
    /// A byte that has changed in the file is left alone, since that store may have come after the read.
    fn stretches(&self, now: &[u8]) -> Vec<(u64, &[u8])> {
        if !self.is_pending() {
            return Vec::new();
        }
        let is_late = |at: &usize| self.base[*at] != self.bytes[*at] && self.base[*at] == now[*at];
        let late = Vec::from_iter((0..now.len().min(self.base.len())).filter(is_late));
        let stretch = |run: &[usize]| (self.offset + run[0] as u64, &self.bytes[run[0]..][..run.len()]);
        late.chunk_by(|a, b| a + 1 == *b).map(stretch).collect()
    }

    /// Whether any of these bytes of the file is one that has landed.
    pub(super) fn is_among(&self, bytes: &Range<u64>) -> bool {
        let pairs = self.base.iter().zip(self.bytes.iter());
        (self.offset..).zip(pairs).any(|(at, (old, new))| old != new && bytes.contains(&at))
    }

    /// Puts them in a copy of the page, which is short at the file's end. False if there are none.
    pub fn merge_into(&self, page: &mut [u8]) -> bool {
        let stretches = self.stretches(page);
        for (offset, bytes) in &stretches {
            page[(offset - self.offset) as usize..][..bytes.len()].copy_from_slice(bytes);
        }
        !stretches.is_empty()
    }

    /// The same, for a page that may change at any moment.
    pub(super) fn exchanges(&self) -> Vec<Exchange> {
        let exchanges = |(offset, bytes): (u64, &[u8])| {
            let old = &self.base[(offset - self.offset) as usize..][..bytes.len()];
            Exchange { offset, old: old.to_vec(), new: bytes.to_vec() }
        };
        self.stretches(&self.base).into_iter().map(exchanges).collect()
    }

    pub(super) fn is_pending(&self) -> bool {
        !self.is_overtaken(&self.watch.bases.lock())
    }

    fn is_overtaken(&self, bases: &BTreeMap<Page, Base>) -> bool {
        bases.get(&(self.offset / page_size())).is_none_or(|base| !Arc::ptr_eq(base, &self.base))
    }

    /// These bytes are not to be merged again. False if the file may lack some, since another merge came first with others.
    pub fn note_merged(&self) -> bool {
        let mut bases = self.watch.bases.lock();
        let is_first = !self.is_overtaken(&bases);
        let Some(base) = bases.get_mut(&(self.offset / page_size())) else { return true };
        if is_first {
            *base = self.bytes.clone();
        }
        *base == self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pages::pinned::references::tests::{numbered, put};

    #[test]
    fn late_bytes_are_merged_once_and_undo_no_store() {
        let (file, size, all) = (numbered(2), page_size(), 0..Page::MAX);
        let (bases, mut now) = (BTreeMap::from([(1, vec![1; size as usize].into())]), vec![1; 15]);
        let watch =
            Arc::new(Watch::new(References::take(&file, [1]).unwrap(), bases, Instant::default(), false));
        assert!(watch.look(&all).unwrap().is_empty());

        put(&file, 1, 10, b"abcdefg");
        now[12] = b'!';
        let (first, second) = (watch.look(&all).unwrap().remove(0), watch.look(&all).unwrap().remove(0));
        assert_eq!(first.stretches(&now), [(size + 10, &b"ab"[..]), (size + 13, b"de")]);
        assert!(first.note_merged());
        assert!(second.stretches(&now).is_empty() && second.note_merged());
        assert!(watch.look(&all).unwrap().is_empty());
    }

    #[test]
    fn its_end_keeps_late_bytes_and_is_a_loss_only_if_a_page_may_be_held() {
        let frees = crate::pages::pinned::frees::Frees::default();
        assert_eq!([frees.can_count(), crate::pages::pinned::check_counter().is_ok()], [crate::is_root(); 2]);
        for (is_pinned, may_count) in [(false, true), (true, true), (false, false)] {
            let (file, bases) = (numbered(2), BTreeMap::from([(1, vec![1; page_size() as usize].into())]));
            let take = || References::take(&file, [1]).unwrap();
            let (watch, _pin) =
                (Arc::new(Watch::new(take(), bases, Instant::default(), true)), is_pinned.then(take));
            put(&file, 1, 10, b"landed");
            file.set_len(0).unwrap();
            let (ending, counts) = (watch.clone(), may_count && frees.can_count());
            let is_lost = frees.with_counter(move |counter| {
                let mut is_lost = false;
                ending.end(counter.filter(|_| may_count), || is_lost = true);
                is_lost
            });
            assert_eq!((is_lost, watch.look(&(0..2)).unwrap().len()), (is_pinned || !counts, counts.into()));
        }
    }
}
