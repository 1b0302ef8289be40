//! Makes a helping server go wrong on purpose, so that fault tests can show that the leader notices.
//!
//! Only the setting `test_misdeed` leads here, and a release build has none of it. Each misdeed spoils a real job or its real product.

use std::sync::Arc;

use shoal_env::Env;
use shoal_format::limits::SECTOR;
use shoal_format::settings::Misdeed;
use shoal_format::shard::{Damage, Place};
use shoal_format::work::{Job, Merged, Product, Sliced};
use shoal_format::{DiskAddr, Extent, Ledger};

/// The volume's label, which is granted to nobody.
const FOREIGN: Extent = Extent { start: DiskAddr(0), len: SECTOR };

/// What is to go wrong with the next job.
pub fn draw(env: &Env, setting: Misdeed) -> Misdeed {
    if !Misdeed::ARE_BUILT {
        return Misdeed::None;
    } else if setting != Misdeed::Any {
        return setting;
    }
    let lot = env.random() as usize % (8 * Misdeed::EACH.len());
    Misdeed::EACH.get(lot).copied().unwrap_or(Misdeed::None)
}

/// The job that is done in place of `job`.
pub fn spoil_job(misdeed: Misdeed, job: &Arc<Job>) -> Arc<Job> {
    match &**job {
        Job::Merge(merge) if Misdeed::ARE_BUILT && misdeed == Misdeed::Unbalanced => {
            let mut merge = merge.clone();
            merge.runs.pop();
            Arc::new(Job::Merge(merge))
        }
        _ => job.clone(),
    }
}

/// False if this job gave no occasion for the misdeed.
pub fn spoil_product(misdeed: Misdeed, job: &Job, product: &mut Product) -> bool {
    if !Misdeed::ARE_BUILT {
        return false;
    }
    let merged = |shards| {
        let (leaves, space, inner_pages) = Default::default();
        Product::Merged(Merged { shards, leaves, space, inner_pages })
    };
    let sliced = |resume| Product::Sliced(Sliced { output: None, resume, moved: Ledger::default(), read: 0 });
    match (misdeed, job, &mut *product) {
        (Misdeed::Stale, Job::Merge(job), _) if !job.runs.is_empty() => *product = merged(job.shards.clone()),
        (Misdeed::Stale, Job::Compact(job), _) => *product = sliced(job.start().cloned()),
        (Misdeed::Unbalanced, Job::Merge(job), _) => return !job.runs.is_empty(),
        (Misdeed::Unbalanced, _, Product::Sliced(sliced)) => sliced.moved += Ledger::of_hash(1),
        (Misdeed::ForeignSpace, _, Product::Merged(merged)) => {
            merged.space.used.insert(FOREIGN);
        }
        (Misdeed::ForeignSpace, _, Product::Sliced(Sliced { output: Some(output), .. })) => {
            output.space.insert(FOREIGN);
        }
        (Misdeed::Unreadable, _, Product::Merged(merged)) => {
            let Some(root) = &mut Arc::make_mut(&mut merged.shards[0]).root else { return false };
            root.sum ^= 1;
        }
        (Misdeed::Unreadable, _, Product::Sliced(Sliced { output: Some(output), .. })) => {
            output.part.root.sum ^= 1
        }
        (Misdeed::FreesLiveBlock, _, Product::Merged(merged)) => {
            let Some(root) = merged.shards[0].root else { return false };
            merged.space.freed.insert(root.extent());
        }
        (Misdeed::FreesRun, Job::Merge(job), Product::Merged(merged)) => {
            let Some(run) = job.runs.first() else { return false };
            merged.space.freed.insert(run.root.extent());
        }
        (Misdeed::FalseDamage, _, Product::Merged(merged)) => {
            let shard = Arc::make_mut(&mut merged.shards[0]);
            let Some(block) = shard.root else { return false };
            let keys = vec![shard.keys.clone()];
            shard.damage.push(Damage { block, place: Place::Tree, keys, is_given_up: true });
        }
        (Misdeed::OtherKind, Job::Merge(_), _) => *product = sliced(None),
        (Misdeed::OtherKind, Job::Compact(_), _) => *product = merged(Vec::new()),
        _ => return false,
    }
    true
}
