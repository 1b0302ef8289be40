//! The requests that the kernel sends in the background: last closes, and write-backs of mapped pages.
//!
//! Their callers don't wait for them, and the kernel lets us have only so many at once. The rest queue where we can't
//! see them, and ordinary requests overtake them. So a lock call could come before a close that was over long ago.
//!
//! That takes a full allowance, and all that fill it reach us before the call does. So we count them. While fewer than
//! the allowance have been under way since some moment, nothing has been overtaken since.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock};

/// How many we may have at once. The kernel would silently cut a user's mount down to this.
pub fn allowance() -> u16 {
    /// If the kernel's figure can't be read: less than it allows on a machine with a gigabyte.
    const MODEST: u16 = 256;
    static ALLOWANCE: LazyLock<u16> = LazyLock::new(|| {
        let most = std::fs::read_to_string("/sys/module/fuse/parameters/max_user_bgreq");
        most.ok().and_then(|most| most.trim().parse().ok()).filter(|most| *most > 0).unwrap_or(MODEST)
    });
    *ALLOWANCE
}

#[derive(Default)]
pub struct Background {
    read: AtomicU64,
    answered: AtomicU64,
    /// What `answered` was at the last moment of which we know that all earlier requests have been read.
    clear: AtomicU64,
}

/// To be dropped once the request has been answered.
pub struct UnderWay(Arc<Background>);

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.answered.fetch_add(1, SeqCst);
    }
}

impl Background {
    /// For the thread that reads requests, before it reads the next.
    pub fn begin(self: &Arc<Self>) -> UnderWay {
        self.read.fetch_add(1, SeqCst);
        UnderWay(self.clone())
    }

    /// Whether an ordinary request that has been read may have overtaken one of these.
    pub fn may_be_overtaken(&self) -> bool {
        self.may_have_filled(self.clear.load(SeqCst))
    }

    fn may_have_filled(&self, since: u64) -> bool {
        self.read.load(SeqCst) - since >= allowance().into()
    }

    /// Returns once all that were sent before it have been read. `probe` must send an ordinary request, and wait for it.
    pub async fn catch_up<F: Future<Output = ()>>(&self, probe: impl Fn() -> F) {
        loop {
            let since = self.answered.load(SeqCst);
            probe().await;
            if !self.may_have_filled(since) {
                self.clear.fetch_max(since, SeqCst);
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::executor::block_on;

    use super::*;

    #[test]
    fn catching_up_goes_on_until_the_kernel_can_have_held_nothing_back() {
        let (background, most) = (Arc::<Background>::default(), usize::from(allowance()));
        // Slow write-backs take up half of the allowance, and closes queue for the rest.
        let slow = Vec::from_iter((0..most / 2).map(|_| background.begin()));
        let queued = Cell::new(3 * most);
        let read_those_ahead = || {
            let ahead = queued.get().min(most - slow.len());
            queued.set(queued.get() - ahead);
            (0..ahead).for_each(|_| drop(background.begin()));
            std::future::ready(())
        };
        assert!(!background.may_be_overtaken());
        block_on(read_those_ahead());
        assert!(background.may_be_overtaken());
        block_on(background.catch_up(read_those_ahead));
        assert_eq!(queued.get(), 0);
        assert!(!background.may_be_overtaken());
    }
}
