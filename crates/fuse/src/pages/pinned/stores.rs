//! Stores of our own to a twin, which the tester makes through a mapping.
//!
//! A `write` to the twin wouldn't do. It takes the inode's lock, which an `msync` holds while it waits for these.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use shoal_env::Mark;
use shoal_format::Ino;
use shoal_node::{Error, Result};

use super::references::{page_size, pages_of};
use super::tester::Exchange;
use super::testing::TEST_PATIENCE;
use super::{Late, Pins, Stowed};

impl Pins {
    /// Has `write_back` write these bytes back, with all that finished reads have brought. It blocks.
    ///
    /// A page can be written back while it is pinned. The block layer then makes it dirty again only some time after its read has returned.
    pub fn collect(
        self: &Arc<Self>,
        (ino, twin): (Ino, &Arc<Stowed>),
        bytes: Range<u64>,
        write_back: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        // A test could clear a page that has become dirty behind our back.
        let turn = self.enter(ino, twin, |it| it.turn.clone());
        let (_turn, pages) = (turn.read(), pages_of(bytes.clone()));
        write_back()?;
        let Some((references, bases)) = self.with(ino, |it| it.duplicate(&pages)).transpose()? else {
            return Ok(());
        };
        let mut changed = Vec::new();
        references.look(&pages, |page, now| {
            if bases.get(&page).is_some_and(|base| **base != *now) {
                changed.push(Exchange { offset: page * page_size(), ..Exchange::default() });
            }
        })?;
        if changed.is_empty() {
            // Somebody else may be writing such a page back.
            return crate::pages::faults::await_write_backs(twin, bytes);
        }
        self.node.env().mark(Mark::PagesDirtied);
        // One that has gone is being watched.
        self.testing.with_tester(None, |it| self.testing.as_own(it.process, || it.store(twin, changed)))?;
        write_back()
    }

    /// Merges late bytes into the twin's own pages, which are then dirty. Their faults must not wait for a merge.
    pub async fn store(self: &Arc<Self>, twin: Arc<Stowed>, late: &[Late], may_time_out: bool) -> Result<()> {
        let (pins, late) = (self.clone(), late.to_vec());
        let store = move || {
            let store = |exchanges| {
                pins.testing
                    .with_tester(may_time_out.then_some(TEST_PATIENCE), |it| it.store(&twin, exchanges))
            };
            // A fault that is under way merges its page itself, and a program may store there at once. So that comes first.
            store(late.iter().map(|late| Exchange { offset: late.offset, ..Exchange::default() }).collect())?;
            store(late.iter().flat_map(Late::exchanges).collect())
        };
        match self.node.env().blocking(store).await {
            Ok(lacking) if lacking.is_empty() => Ok(()),
            _ => Err(Error::ReadUnfinished),
        }
    }

    /// As [`Pins::settle`], for an `msync` that can't wait for [`super::Host::merge`]. If this fails, the bytes are merged later.
    pub async fn settle_by_storing(self: &Arc<Self>, ino: Ino, twin: Arc<Stowed>) -> Result<()> {
        let late = self.find_late(ino, 0..u64::MAX).await;
        if !late.is_empty() {
            self.discard_if_overwritten(ino, &late);
            self.store(twin, &late, true).await?;
            late.iter().for_each(|late| _ = late.note_merged());
        }
        Ok(())
    }
}
