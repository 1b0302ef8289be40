//! Cuts one level of a tree into pages. No I/O.
//!
//! The last full page is held back, so that a stretch of entries never ends in a tiny page: what is
//! left over joins the held page, or shares its entries. No page outgrows `page_bytes` by more than
//! one entry and one such remainder.

use std::mem::take;

use shoal_format::Malformed;
use shoal_format::limits::MAX_KEY;
use shoal_format::page::{Page, PageWriter, shared_prefix};

/// Whether an entry is new to the tree, or was carried over from a page that is being replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Age {
    New,
    Old,
}

/// A page that is ready to be written.
pub struct Cut {
    /// Above every key in earlier pages, and not above any in this one.
    pub low: Vec<u8>,
    pub page: Page,
    /// Whether it is at a place where the tree changes, rather than amid many new pages.
    pub hot: bool,
    /// How many entries it has up to the last new one.
    pub new_end: usize,
}

impl Cut {
    /// The fewest entries in a page: an inner one has two children.
    fn least_entries(&self) -> usize {
        1 + usize::from(self.page.level() > 0)
    }

    pub fn can_split(&self) -> bool {
        self.page.count() >= 2 * self.least_entries()
    }

    /// Gives from two to `parts` pages, of about one size.
    pub fn split(self, parts: usize) -> Result<Vec<Cut>, Malformed> {
        assert!(self.can_split() && parts >= 2);
        let (least, bytes) = (self.least_entries(), self.page.bytes().len() / parts);
        let (mut level, mut cuts, mut made) = (Level::new(self.page.level(), bytes), Vec::new(), 1);
        let (mut left, mut reader) = (self.page.count(), self.page.read()?);
        level.set_bound(Some(&self.low));
        while let Some((key, value)) = reader.item() {
            let is_due = level.open.bytes() + value.map_or(0, <[u8]>::len) / 2 >= bytes && made < parts;
            if level.open.count() >= least && left >= least && (is_due || made == 1 && left == least) {
                cuts.extend(level.cut_before(key));
                made += 1;
            }
            level.append(key, value, reader.replaces());
            left -= 1;
            reader.advance()?;
        }
        cuts.extend(level.drain());
        cuts.iter_mut().for_each(|cut| cut.hot = self.hot);
        Ok(cuts)
    }
}

/// What a tight bound may take beyond the shortest. With long tags, it would otherwise add a sixteenth to the index.
const MOST_FOR_TIGHT: usize = 128;

pub struct Level {
    number: u8,
    page_bytes: usize,
    held: Option<Cut>,
    open: PageWriter,
    /// The open page's lower bound, which a leaf may be told before its first item.
    low: Option<Vec<u8>>,
    new_end: usize,
    has_old: bool,
    /// See [`Builder::with_tight_bounds`](crate::Builder::with_tight_bounds).
    pub has_tight_bounds: bool,
}

impl Level {
    pub fn new(number: u8, page_bytes: usize) -> Self {
        let open = PageWriter::default();
        Self {
            number,
            page_bytes,
            held: None,
            open,
            low: None,
            new_end: 0,
            has_old: false,
            has_tight_bounds: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.count() == 0
    }

    /// Whether it holds exactly one entry.
    pub fn is_single(&self) -> bool {
        self.held.is_none() && self.open.count() == 1
    }

    /// Whether closing it now would make a page that is too small.
    pub fn is_underfull(&self) -> bool {
        !self.is_empty() && self.held.is_none() && !self.reaches(self.page_bytes / 4)
    }

    /// Offers a bound between all keys so far and all to come, or withdraws it.
    pub fn set_bound(&mut self, low: Option<&[u8]>) {
        if self.is_empty() {
            self.low = low.map(<[u8]>::to_vec);
        }
    }

    /// Adds an item, or a child by its lower bound. It may give a page to write.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>, replaces: Option<u64>, age: Age) -> Option<Cut> {
        let ready = if self.reaches(self.page_bytes) { self.cut_before(key) } else { None };
        self.append(key, value, replaces);
        match age {
            Age::New => self.new_end = self.open.count(),
            Age::Old => self.has_old = true,
        }
        ready
    }

    /// Gives all that it holds, as up to two pages.
    ///
    /// Two are cut in the middle, or just after the last new entry if that is later. More entries
    /// are likely to follow that one, so appends leave full pages behind them.
    pub fn close(&mut self) -> Result<Vec<Cut>, Malformed> {
        let (is_tiny, is_appended_to) = (!self.reaches(self.page_bytes / 4), self.new_end > 0);
        let mut cuts = self.drain();
        if let [held, rest] = &cuts[..]
            && (is_tiny || !is_appended_to)
        {
            let half = (held.page.bytes().len() + rest.page.bytes().len()) / 2;
            // A full page that grows a little is the usual case, and its entries needn't be encoded again.
            if is_tiny {
                self.set_bound(Some(&held.low));
                self.open.resume(&held.page)?;
            }
            for cut in [held, rest].into_iter().skip(is_tiny.into()) {
                let mut reader = cut.page.clone().read()?;
                self.set_bound(Some(&cut.low));
                while let Some((key, value)) = reader.item() {
                    let (key, count) = (if key.is_empty() { &cut.low } else { key }, self.open.count());
                    let is_due = count >= held.new_end && self.reaches(half) || count == held.page.count();
                    if is_due && !is_tiny && self.held.is_none() {
                        self.cut_before(key);
                    }
                    self.append(key, value, reader.replaces());
                    reader.advance()?;
                }
            }
            cuts = self.drain();
        }
        cuts.iter_mut().for_each(|cut| cut.hot = true);
        Ok(cuts)
    }

    /// Gives all that it holds as it is, however small.
    pub fn drain(&mut self) -> Vec<Cut> {
        let open = (!self.is_empty()).then(|| self.finish_open());
        self.held.take().into_iter().chain(open).collect()
    }

    fn reaches(&self, bytes: usize) -> bool {
        self.open.bytes() >= bytes && self.open.count() > usize::from(self.number > 0)
    }

    #[inline]
    fn append(&mut self, key: &[u8], value: Option<&[u8]>, replaces: Option<u64>) {
        let is_first = self.is_empty();
        if is_first && self.low.is_none() {
            self.low = Some(key.to_vec());
        }
        self.open.push_change(if is_first && self.number > 0 { &[] } else { key }, value, replaces);
    }

    /// Holds the open page back, and gives the one that was held before.
    fn cut_before(&mut self, key: &[u8]) -> Option<Cut> {
        let last = self.open.last_key();
        assert!(last < key, "keys out of order");
        // A child's bound can't be shortened: there are keys above `last` under the child before.
        let low = match self.number {
            0 if self.has_tight_bounds
                && last.len() < MAX_KEY.min(shared_prefix(last, key) + MOST_FOR_TIGHT) =>
            {
                [last, &[0]].concat()
            }
            0 => key[..=shared_prefix(last, key)].to_vec(),
            _ => key.to_vec(),
        };
        let cut = self.finish_open();
        self.low = Some(low);
        self.held.replace(cut)
    }

    fn finish_open(&mut self) -> Cut {
        let new_end = take(&mut self.new_end);
        let hot = take(&mut self.has_old) || self.number > 0;
        Cut { low: self.low.take().unwrap_or_default(), page: self.open.finish(self.number), hot, new_end }
    }
}
