//! How much log space a commit can take at most, judged from its changes' cost before any is encoded.

use shoal_format::limits::SECTOR;
use shoal_format::{ExtentSet, Settings};

const CRUMB_PAGE_BYTES: u64 = 256;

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

    /// Likewise, as [`for_crumbs`] writes them.
    pub fn in_crumbs(cost: u64, greatest_cost: u64) -> Self {
        Self {
            bytes: 2 * cost + cost / 8 + 4 * SECTOR,
            waste: 4 * CRUMB_PAGE_BYTES + 3 * greatest_cost.min(8 << 10) + greatest_cost,
        }
    }

    /// What would be left of `log` at least, if it is enough.
    pub fn spare(&self, log: &ExtentSet) -> Option<u64> {
        let roughly = log.bytes().checked_sub(log.len() as u64 * self.waste + self.bytes);
        let usable = || log.iter().map(|extent| extent.len.saturating_sub(self.waste)).sum::<u64>();
        roughly.or_else(|| usable().checked_sub(self.bytes))
    }
}

/// Pages so small that single sectors can hold a commit. A full volume may have nothing else.
pub fn for_crumbs(usual: &Settings) -> Settings {
    Settings { page_bytes: CRUMB_PAGE_BYTES, list_entries: 16, ..usual.clone() }
}
