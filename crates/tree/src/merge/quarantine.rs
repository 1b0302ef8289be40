//! Lets go of damaged blocks for a repair. Their keys go into [quarantine](Place::Quarantine).
//!
//! The next merges drop the bad pages, and take in what can be read of the kept runs. What results may be out of date,
//! since a lost change may have replaced or deleted it. Nor does it balance, so no change to such a key waits in a middle level.

use rangemap::RangeSet;
use shoal_disk::{Result, Volume};
use shoal_format::catalog::Catalog;
use shoal_format::key::range;
use shoal_format::shard::{Place, Shard};
use shoal_format::{Key, KeyRange, Ptr};

use super::points::lacking;
use crate::load::{Scrutiny, load};
use crate::rewrite::Bounds;

/// The keys whose values can't be known without the damaged blocks. Of a run that is still there, only the bad pages count.
pub async fn keys_in_doubt(volume: &Volume, catalog: &Catalog) -> Result<RangeSet<Key>> {
    let (mut keys, all) = (RangeSet::new(), Bounds::default());
    for damage in Vec::from_iter(catalog.main.shards.iter().flat_map(|shard| &shard.damage)) {
        let run = catalog.all_runs().find(|(number, _)| damage.place == Place::Run(*number));
        match run.filter(|_| !damage.is_given_up) {
            Some((_, run)) => {
                let loaded = load(volume, run.root, all.clone(), &all, Scrutiny::EveryEntry).await?;
                // One that was only cached may not be, when the merge comes.
                let is_cached = loaded.damaged.iter().all(|(block, _)| *block != damage.block);
                let bad = if is_cached { RangeSet::from([range::all()]) } else { keys_of(&loaded.damaged) };
                keys.extend(shared(&damage.keys, &bad));
            }
            None => keys.extend(damage.keys.iter().cloned()),
        }
    }
    // No merge reads a kept run, so damage to one isn't listed.
    for (number, run) in &catalog.kept {
        let bad = keys_of(&load(volume, run.root, all.clone(), &all, Scrutiny::EveryEntry).await?.damaged);
        for shard in catalog.main.shards.iter().filter(|shard| !shard.behind.is_empty()) {
            keys.extend(shared(&lacking(shard, *number, &run.touches), &bad));
        }
    }
    Ok(keys)
}

/// Leaves alone any damage that isn't within `in_doubt`. A run that turns out to have lost more is noted again.
pub fn quarantine(shard: &mut Shard, in_doubt: &RangeSet<Key>) {
    for damage in shard.damage.iter_mut().filter(|damage| !damage.is_in_quarantine()) {
        let within = shared(&damage.keys, in_doubt);
        if within == damage.keys || matches!(damage.place, Place::Run(_)) && !damage.is_given_up {
            (damage.place, damage.keys, damage.is_given_up) =
                (Place::Quarantine { is_merged: false }, within, true);
        }
    }
    shard.damage.retain(|damage| !damage.keys.is_empty());
}

/// Whether the shard can do without these pages of a run, from which it needs the `lacking` keys.
pub fn excuses(shard: &Shard, lacking: &[KeyRange], pages: &[(Ptr, Bounds)]) -> bool {
    let lost = shared(lacking, &keys_of(pages));
    shared(&lost, &shard.in_quarantine().cloned().collect()) == lost
}

fn keys_of(pages: &[(Ptr, Bounds)]) -> RangeSet<Key> {
    let keys = |Bounds { low, high }: &Bounds| {
        Key::least_from(low)..high.as_deref().map_or(range::all().end, Key::least_from)
    };
    pages.iter().map(|(_, bounds)| keys(bounds)).filter(|keys| !keys.is_empty()).collect()
}

fn shared(ranges: &[KeyRange], set: &RangeSet<Key>) -> Vec<KeyRange> {
    ranges.iter().flat_map(|keys| set.overlapping(keys).map(move |other| range::clip(keys, other))).collect()
}
