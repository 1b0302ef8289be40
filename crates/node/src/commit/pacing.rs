//! Holds writers back: when the open set is full, and when the server's backlog is long.
//!
//! Whoever needs one of our locks waits for our commit. So the open set is full sooner if the disks are slow to take it.
//!
//! Under pressure each changed byte earns a delay, which grows without bound towards the hard limit.
//! Every node pays the same for a byte, and commits themselves are never delayed. The debt is bounded, and ends with the pressure.

use std::time::Duration;

use shoal_env::{Instant, Lane, Mark};
use shoal_format::Ino;
use shoal_format::limits::SECTOR;
use shoal_format::wire::News;

use crate::items::changes::Changes;
use crate::kernel_cache::PageUse;
use crate::space::Shortfall;
use crate::state::State;
use crate::txn::{Miss, Step};

/// The delay for a byte just above the soft limit, which the fastest node hardly feels.
const DELAY_PER_BYTE: Duration = Duration::from_nanos(25);
/// It doubles this often on the way to the hard limit. So a little more backlog slows writers by about
/// the same share whether there are two fast ones or a thousand slow ones, and neither overshoots.
const DOUBLINGS: f64 = 8.0;
/// Debts shorter than this aren't slept off yet, since timers are coarse.
const GRACE: Duration = Duration::from_millis(2);
/// The longest delay that one operation can earn. The pressure is stale by then.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Write-backs and commits earn delays without waiting them out, so the sum needs a bound too. The hard limit stops whoever gains by it.
const MAX_DEBT: Duration = Duration::from_secs(2);

/// After so many commits at the hard limit, a node gives the kernel no more files' pages that could be stored to.
const MOST_BEYOND_LIMIT: u32 = 8;

/// What a commit costs the server apart from its items, in bytes.
pub const COMMIT_COST: u64 = 8 << 10;
/// Likewise for each separate piece of space that it frees.
pub const FREED_COST: u64 = 64;

/// A commit is due once it would take this long to flush. Writers wait at twice that, and a recall for two such commits.
const FLUSH_TIME: Duration = Duration::from_millis(300);
/// The bytes that are taken to fit in that time when nothing is known, and at least.
const FIRST_WINDOW: u64 = 512 << 10;
const LEAST_WINDOW: u64 = 128 << 10;
/// A short burst says little of a link, so the window grows to so many times a commit's size at most.
const GROWTH: u64 = 8;
/// What was measured is forgotten after this, if it was better than the first guess.
const MEMORY: Duration = Duration::from_secs(10);
/// Items cost about so many times what they take on the disk.
const COST_PER_BYTE: u64 = 8;

#[derive(Default)]
pub struct Pacer {
    paid_at: Instant,
    /// The bytes that can be flushed in [`FLUSH_TIME`], and when that was measured.
    window: Option<(u64, Instant)>,
    /// The last commit that had much file data took long.
    is_slow: bool,
    /// See [`State::give_way`].
    gives_way: bool,
    /// The commits in a row that were made at the hard limit.
    beyond_limit: u32,
}

impl Pacer {
    fn window(&self, now: Instant) -> u64 {
        let holds = |(bytes, measured): &(u64, Instant)| *bytes < FIRST_WINDOW || now - *measured < MEMORY;
        self.window.filter(holds).map_or(FIRST_WINDOW, |(bytes, _)| bytes)
    }

    /// These were written and flushed between the two times.
    pub fn note_flush(&mut self, changes: &Changes, began: Instant, now: Instant) {
        let (bytes, window) = (changes.data_bytes() + changes.cost / COST_PER_BYTE, self.window(now));
        let fitting = (bytes as f64 * FLUSH_TIME.div_duration_f64(now - began)) as u64;
        let measured = fitting.min(GROWTH * bytes).max(LEAST_WINDOW);
        if changes.data_bytes() >= LEAST_WINDOW {
            self.is_slow = now - began > FLUSH_TIME / 2;
        }
        // A small commit's time is all latency, which no window shortens.
        if measured >= window || fitting < bytes && bytes >= window.min(FIRST_WINDOW) {
            self.window = Some((measured, now));
        }
    }
}

impl State {
    /// Whether an operation that changes something may start. It has taken no lock yet.
    pub fn admit(&self, now: Instant) -> Step<()> {
        let miss = if self.news.is_read_only {
            Miss::Space(Shortfall::Room)
        } else if !self.has_room() {
            Miss::Room
        } else if self.news.pressure > 0 && self.pacer.paid_at > now + GRACE {
            Miss::Pace(self.pacer.paid_at)
        } else {
            return Ok(());
        };
        if self.news.pressure > 0 {
            self.env.mark(if self.news.pressure >= News::STOP { Mark::HardLimit } else { Mark::WriterPaced });
        }
        miss.stop()
    }

    pub fn has_room(&self) -> bool {
        self.news.pressure < News::STOP
            && !self.is_open_set_over(2)
            && !self.pacer.gives_way
            && self.snapshots.paused_by.is_none()
    }

    /// For a recall that must wait for a commit. One `stat` takes the lock several times, and if our writers took it back
    /// in between, it would wait for a commit each time. So if those are slow, they rest a moment longer.
    pub fn give_way(&mut self) {
        if self.pacer.is_slow && !std::mem::replace(&mut self.pacer.gives_way, true) {
            let (core, began) = (self.core.upgrade().expect("its state is in use"), self.env.now());
            self.env.detach(Lane::Prompt, async move {
                let _ = core.env.timeout(core.settings.lease, core.sync()).await;
                core.env.sleep((core.env.now() - began) / 8).await;
                core.with(|state| state.pacer.gives_way = false);
                core.signals.progress.raise();
            });
        }
    }

    /// A lock must be able to go whatever the backlog, so the write-backs that its recall waits for go too.
    /// So do all other files' meanwhile: the kernel has one queue for them, and sends only so many at a time.
    /// Reads wait for a write-back that is held, and for a change in place that has begun, so those go as well.
    pub fn skips_backlog(&self, pages_of: Option<Ino>) -> bool {
        let promises = &self.promises;
        let is_awaited = |ino| {
            promises.may_be_dirty(ino) && (promises.are_draining() || promises.pages.has(ino, &PageUse::Held))
                || promises.pages.has(ino, &PageUse::Changing) && self.snapshots.paused_by.is_none()
        };
        pages_of.is_some_and(is_awaited) && !self.is_open_set_over(2)
    }

    /// Whether this file must wait for its first page that could be stored to. No later step can hold a store back.
    /// A turn may be waiting for that page, and a recall for the turn, so only a snapshot's short pause holds up such a fault.
    pub fn holds_stores_back(&self, ino: Ino, is_awaited: bool) -> bool {
        self.snapshots.paused_by.is_some()
            || self.news.pressure >= News::STOP
                && self.pacer.beyond_limit >= MOST_BEYOND_LIMIT
                && !is_awaited
                && !self.promises.pages.has(ino, &PageUse::Turn)
    }

    pub fn charge_for_commit(&mut self) {
        let is_stopped = self.news.pressure >= News::STOP;
        self.pacer.beyond_limit = if is_stopped { self.pacer.beyond_limit.saturating_add(1) } else { 0 };
        self.charge(COMMIT_COST, self.env.now());
    }

    pub fn is_commit_due_by_size(&self) -> bool {
        self.is_open_set_over(1)
    }

    fn is_open_set_over(&self, times: u64) -> bool {
        let open = &self.items.open;
        // Extents go in the commit's message, which must fit the journal.
        let most_extents = self.life.as_ref().map_or(u64::MAX, |life| life.max_commit / 128 * times);
        let crumbs = self.crumbs_needed();
        let window = self.pacer.window(open.since);
        open.cost.max(crumbs * SECTOR) >= self.settings.commit_item_bytes * times
            || open.cost >= COST_PER_BYTE * window * times
            || open.data_bytes() >= self.settings.commit_data_bytes.min(window) * times
            || open.listed_extents() as u64 + crumbs >= most_extents
    }

    pub fn charge(&mut self, bytes: u64, now: Instant) {
        if self.news.pressure > 0 {
            let pressure = f64::from(self.news.pressure.min(News::STOP - 1)) / f64::from(News::STOP);
            let delay =
                DELAY_PER_BYTE.mul_f64(bytes as f64 * (DOUBLINGS * pressure).exp2() / (1.0 - pressure));
            self.pacer.paid_at = (self.pacer.paid_at.max(now) + delay.min(MAX_DELAY)).min(now + MAX_DEBT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_follows_the_rate_of_large_commits_and_not_the_latency_of_small_ones() {
        let (mut pacer, mut now) = (Pacer::default(), Instant::default());
        let mut flush = |bytes: u64, millis| {
            let (began, changes) = (now, Changes { cost: bytes * COST_PER_BYTE, ..Changes::default() });
            now = began + Duration::from_millis(millis);
            pacer.note_flush(&changes, began, now);
            pacer.window(now)
        };
        assert_eq!([flush(4096, 1), flush(4096, 2000)], [FIRST_WINDOW; 2]);
        assert_eq!([flush(1 << 20, 1), flush(8 << 20, 8), flush(4096, 900)], [8 << 20, 64 << 20, 64 << 20]);
        assert_eq!(
            [flush(1 << 20, 1200), flush(4096, 20_000), flush(1 << 20, 1)],
            [1 << 18, 1 << 18, 8 << 20]
        );
    }
}
