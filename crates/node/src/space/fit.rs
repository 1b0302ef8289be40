//! How much log space a commit can take at most, judged from its changes' cost before any is encoded.

use shoal_format::limits::{FRAGMENT_LIST, MAX_POSTING, SECTOR};
use shoal_format::{ExtentSet, Settings};

/// More than a page needs besides its one item, or its three children's keys.
const PAGE_OVERHEAD: u64 = 256;

/// The room that a commit takes in the log.
pub struct Fit {
    /// The most in all, padding included.
    pub bytes: u64,
    /// What may go unused at the end of each extent: one page, with its largest item.
    pub waste: u64,
}

impl Fit {
    /// Of changes of `cost` in all, none above `greatest_cost`, in pages of the usual size.
    pub fn usual(settings: &Settings, cost: u64, greatest_cost: u64) -> Self {
        // Pages of a few hundred bytes are mostly pointers and separators.
        let factor = if settings.page_bytes < SECTOR { 2 } else { 1 };
        Self {
            bytes: cost * factor + cost / 8 + 4 * SECTOR,
            waste: settings.page_bytes + 3 * greatest_cost.min(8 << 10) + greatest_cost + 2 * SECTOR,
        }
    }

    /// Likewise, if pages are split to fit the extents that there are, and lists are [short](for_crumbs).
    ///
    /// No block need then be longer than the largest item with a page around it. The inner pages may take as much
    /// again as the items. And the end of a sector is left empty only for a block that is longer than that end,
    /// so padding at most doubles the whole.
    pub fn in_crumbs(cost: u64, greatest_cost: u64) -> Self {
        let longest_block = greatest_cost + FRAGMENT_LIST * MAX_POSTING + PAGE_OVERHEAD;
        Self { bytes: 4 * cost + 4 * SECTOR, waste: longest_block.next_multiple_of(SECTOR) - SECTOR }
    }

    /// The shortest extent that is of any use.
    pub fn shortest(&self) -> u64 {
        self.waste + SECTOR
    }

    /// What would be left of `log` at least, if it is enough.
    pub fn spare(&self, log: &ExtentSet) -> Option<u64> {
        let roughly = log.bytes().checked_sub(log.len() as u64 * self.waste + self.bytes);
        let usable = || log.iter().map(|extent| extent.len.saturating_sub(self.waste)).sum::<u64>();
        roughly.or_else(|| usable().checked_sub(self.bytes))
    }

    /// Takes this much out of `log`, which must be enough.
    pub fn take(&self, log: &mut ExtentSet) -> ExtentSet {
        let (mut needed, mut taken) = (self.bytes, ExtentSet::default());
        while needed > 0 {
            let extent = log.take_front((needed + self.waste).next_multiple_of(SECTOR));
            let extent = extent.expect("the space was checked as each change was made");
            needed = needed.saturating_sub(extent.len.saturating_sub(self.waste));
            taken.insert(extent);
        }
        taken
    }
}

/// A page can be split, but a list of the index can't.
pub fn for_crumbs(usual: &Settings) -> Settings {
    Settings { list_entries: usual.list_entries.min(FRAGMENT_LIST), ..usual.clone() }
}
