//! The space of a disk that is [leaving](shoal_format::removal).
//!
//! The pool lends none of it, and settlements put it into the free tree and draw none. There it joins up. Once it is
//! one extent, nothing owns a sector of the disk, and that extent is taken out of the volume.

use std::sync::Arc;

use shoal_disk::{BlockWriter, Error, Packing, Result};
use shoal_format::record::{Record, Settlement, Turnover};
use shoal_format::removal::{Leaving, Step};
use shoal_format::{Extent, ExtentSet, Ptr};

use super::free_tree::{difference, load_touching, most_at_once};
use super::relocate::{Pages, relocate};
use super::{Allocator, Loan, Need, Settler};

impl Allocator {
    pub fn leaving(&self) -> Option<usize> {
        self.state.lock().leaving
    }

    /// The size of that disk. Its space leaves the budget as the record is queued, which is before we observe that.
    pub(super) fn leaving_bytes(&self) -> u64 {
        let space = self.leaving().map(Extent::whole_disk);
        space.map_or(0, |space| self.journal.ahead(|accounts| accounts.extent.bytes_within(space)).0)
    }

    /// So much of this disk is free, and counts for nobody.
    pub fn note_stranded(&self, disk: usize, bytes: u64) {
        let state = &mut *self.state.lock();
        if state.leaving == Some(disk) {
            state.stranded = bytes;
        }
    }

    pub(super) fn observe_removal(&self, step: &Step) {
        let leaving = if let Step::Began(leaving) = step { Some(leaving.disk) } else { None };
        let state = &mut *self.state.lock();
        if leaving != state.leaving {
            (state.leaving, state.stranded) = (leaving, 0);
            state.shun_disks();
            self.wanted.raise();
        }
    }
}

/// Runs between settlements, since it changes the free tree. `cursor` is how far that tree's own pages have been moved.
pub async fn step(settler: &Settler, cursor: &mut Vec<u8>) -> Result<()> {
    let (leaving, root) = {
        let state = &settler.published.read().state;
        (state.removals().leaving, state.accounts.free_root)
    };
    let Some((Leaving { disk, is_kept, .. }, root)) = leaving.zip(root) else { return Ok(()) };
    let loan = Arc::new(Loan::new(&settler.allocator, Need::FreeTree));
    let stepping = async {
        let pages = Pages::On { disk, from: cursor, most: most_at_once(&settler.allocator).min(256) };
        let moved = relocate(&settler.volume, &loan, root, pages).await?;
        *cursor = moved.resume.unwrap_or_default();
        if moved.root != root {
            publish(&loan, Some(moved.root), ExtentSet::default(), moved.space).await
        } else if is_kept {
            Ok(())
        } else {
            let whole = settler.published.read().state.disks[&disk].label.usable();
            withdraw_if_free(settler, &loan, root, whole).await
        }
    };
    match stepping.await {
        // The next settlement sees to these.
        Err(Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_)) => {
            settler.volume.flush().await
        }
        stepped => stepped,
    }
}

async fn withdraw_if_free(settler: &Settler, loan: &Arc<Loan>, root: Ptr, whole: Extent) -> Result<()> {
    let (Settler { settings, volume, allocator, .. }, drawn) = (settler, ExtentSet::from_iter([whole]));
    let first_sector = ExtentSet::from_iter([Extent::covering(whole.start, 1)]);
    if load_touching(volume, root, &first_sector).await? != drawn {
        return Ok(());
    }
    let mut writer = BlockWriter::new(volume, loan.clone(), Packing::Aligned);
    let changes = difference(&drawn, &ExtentSet::default());
    let updated = shoal_tree::update(&mut writer, Some(root), &changes, settings.page_bytes).await?;
    let used = writer.finish().await?;
    volume.flush().await?;
    publish(loan, updated.root, drawn, Turnover::from_pool(used, updated.freed)).await?;
    // Refused if the removal has just been cancelled.
    if allocator.journal.append(Record::Removal(Step::Emptied(whole.start.disk()))).await.is_err() {
        allocator.deposit(whole);
    }
    allocator.fit_reserve();
    Ok(())
}

async fn publish(loan: &Loan, root: Option<Ptr>, drawn: ExtentSet, space: Turnover) -> Result<()> {
    let used = space.used.clone();
    Ok(loan.spend(&used, Record::Settled(Settlement { root, drawn, space, ..Settlement::default() })).await?)
}
