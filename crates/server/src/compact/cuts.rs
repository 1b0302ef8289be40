//! Makes room for a compaction that has begun, by freeing the parts of its inputs that it has read.
//!
//! As a rule a segment is small, and goes whole. But one from a large commit or from a rebuild can be
//! larger than all the space that a full volume has left.

use std::sync::Arc;

use shoal_disk::{Error, Result};
use shoal_env::Mark;
use shoal_format::catalog::Segment;
use shoal_format::record::{Record, Turnover};

use super::slices::Job;
use super::{Compactor, Tools};
use crate::space::{Loan, Need};

/// Does nothing while the next slices can have space without. Says whether any input has changed.
pub async fn make_room(compactor: &Compactor, jobs: &[Job], has_lacked_space: bool) -> Result<bool> {
    let budget = compactor.tools.allocator.budget();
    let is_wanted = has_lacked_space || budget.spare(Need::Compacting) < budget.working_reserve() / 16;
    let mut has_cut = false;
    for input in jobs.iter().filter(|job| is_wanted && job.begun).flat_map(|job| &job.inputs) {
        if let Some(segment) = input.first() {
            has_cut |= cut(&compactor.tools, segment).await?;
        }
    }
    Ok(has_cut)
}

async fn cut(
    Tools { env, settings, index_volume: volume, allocator, .. }: &Tools,
    old: &Segment,
) -> Result<bool> {
    let loan = Arc::new(Loan::new(allocator, Need::Cutting));
    let written = shoal_tags::cut_front(volume, loan.clone(), old, settings.page_bytes).await;
    if matches!(written, Ok(None)) && loan.is_empty() {
        return Ok(false);
    }
    // Before the loan's space goes back: a write that isn't flushed may yet be sent again.
    volume.flush().await?;
    let segment = match written {
        Ok(Some(segment)) => segment,
        Ok(None) | Err(Error::NoSpace) => return Ok(false),
        Err(error) => return Err(error),
    };
    let (mut used, mut freed) = (segment.space.clone(), old.space.clone());
    used.remove_all(&old.space);
    freed.remove_all(&segment.space);
    let space = Turnover::from_pool(used.clone(), freed);
    loan.spend(&used, Record::SegmentCut { root: old.part.root, segment, space }).await?;
    env.mark(Mark::SegmentCut);
    Ok(true)
}
