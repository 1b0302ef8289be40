//! What the leader checks of a helping server's product, before the journal judges it as it does the leader's own.
//!
//! The journal sees to the ledger, the order of versions and whose space was used. Here is what takes the job, or
//! the disks, to tell. It costs a few reads for a job, so leaves and lists are not read back: a helping server is
//! trusted with those, as a node is with its run.

use std::sync::Arc;

use shoal_disk::{Caching, Volume};
use shoal_format::Ptr;
use shoal_format::key::range;
use shoal_format::shard::{self, Shard};
use shoal_format::work::{CompactJob, Job, MergeJob, Merged, Product, Sliced};

/// Says what is wrong, if anything is.
type Verdict = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub async fn vet(volume: &Volume, job: &Job, product: &Product, has_readers: bool) -> Verdict {
    match (job, product) {
        (Job::Merge(job), Product::Merged(merged)) => vet_merge(volume, job, merged, has_readers).await,
        (Job::Compact(job), Product::Sliced(sliced)) => vet_slice(volume, job, sliced).await,
        _ => Err("it returned another kind of job"),
    }
}

/// If the leader `has_readers` of its own, this leaves the inner pages in its cache.
async fn vet_merge(volume: &Volume, job: &MergeJob, merged: &Merged, has_readers: bool) -> Verdict {
    let Merged { shards, space, inner_pages, .. } = merged;
    let through = job.shards.iter().map(|shard| shard.through).fold(job.upto, Ord::max);
    // Only the leader's own reading says what is damaged.
    let is_as_asked = shard::span(shards) == shard::span(&job.shards)
        && shards.iter().all(|shard| shard.through == through && shard.is_healthy());
    require(is_as_asked, "its merge isn't the one that was asked for")?;

    // Readers don't look beyond a shard's end.
    let touches = job.runs.iter().flat_map(|run| &*run.touches).map(|it| (&it.keys, it.keys.end.ino));
    let ends = touches.chain(job.shards.iter().map(|old| (&old.keys, old.end)));
    let holds_all = |new: &Arc<Shard>| {
        ends.clone()
            .all(|(keys, end)| !range::overlap(keys, &new.keys) || new.end >= end.min(new.keys.end.ino))
    };
    require(shards.iter().all(holds_all), "its merge ends a shard before its last inode")?;

    let roots = |shards: &[Arc<Shard>]| -> Vec<Ptr> {
        shards.iter().flat_map(|shard| shard.root.into_iter().chain(shard.middle.map(|it| it.root))).collect()
    };
    let (old, new) = (roots(&job.shards), roots(shards));
    let mut in_use = new.iter().chain(job.runs.iter().map(|run| &run.root));
    require(
        !in_use.any(|root| space.freed.overlaps(root.extent())),
        "its merge frees a block that is in use",
    )?;

    let inner_pages = if has_readers { &inner_pages[..] } else { &[] };
    let is_unread = |root: &&Ptr| !old.contains(root) && !inner_pages.contains(root);
    let pages = Vec::from_iter(new.iter().filter(is_unread).chain(inner_pages).copied());
    require(shoal_tree::fetch_pages(volume, &pages).await.is_ok(), "its merge can't be read back")
}

/// The journal can judge a compaction's whole ledger only at its last slice, so each slice's count is checked here.
async fn vet_slice(volume: &Volume, job: &CompactJob, sliced: &Sliced) -> Verdict {
    let Sliced { output, resume, moved, .. } = sliced;
    require(resume.is_none() || resume.as_ref() > job.start(), "its slice isn't the one that was asked for")?;
    let count = output.as_ref().map_or(0, |it| it.entries.wrapping_sub(it.removals.wrapping_mul(2)) as i64);
    require(count == moved.count, "its slice's ledger doesn't balance")?;
    let Some(output) = output else { return Ok(()) };
    require(volume.read_block(output.part.root, Caching::Skip).await.is_ok(), "its slice can't be read back")
}
