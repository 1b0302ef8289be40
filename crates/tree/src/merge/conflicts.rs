//! Finds out why a merge doesn't balance.
//!
//! Each change says which value it replaces. If the key had another, its node wrote from a cache that was out of date.
//! Neither value can then be trusted, so the key goes into [quarantine](Place::Quarantine), and waits for a repair.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::key::range;
use shoal_format::ledger::item_hash;
use shoal_format::shard::{Damage, Place, Shard};
use shoal_format::work::RunShare;
use shoal_format::{Key, Kind, Ptr};

use crate::get_many;
use crate::load::{Scrutiny, load};
use crate::rewrite::Bounds;

/// One key's changes so far. Values are given by their hashes.
struct History {
    /// The tree that has the first change, and what that replaces.
    first: (Ptr, Option<u64>),
    latest: Option<u64>,
}

/// The damage that stands for all such keys in the shard's middle level and these runs, if there are any.
pub async fn conflicts(volume: &Volume, shard: &Shard, runs: &[RunShare]) -> Result<Option<Damage>> {
    let (wanted, mut histories, mut found) = (Bounds::of(&shard.keys), BTreeMap::new(), Vec::new());
    let runs = runs.iter().filter(|run| run.commit > shard.through).map(|run| run.root);
    for root in Vec::from_iter(shard.middle.map(|middle| middle.root).into_iter().chain(runs)) {
        let loaded = load(volume, root, Bounds::default(), &wanted, Scrutiny::EveryEntry).await?;
        if let Some((block, _)) = loaded.damaged.first() {
            return Err(Error::Mismatch(*block));
        }
        for leaf in loaded.leaves {
            let mut reader = leaf.read()?;
            while let Some((encoded, value)) = reader.item() {
                let (key, replaces) = (Key::decode(encoded)?, reader.replaces());
                if shard.keys.contains(&key) && !shard.unreadable().any(|keys| keys.contains(&key)) {
                    let unseen = History { first: (root, replaces), latest: replaces };
                    let history = histories.entry(key.clone()).or_insert(unseen);
                    found.extend((history.latest != replaces).then_some((root, key)));
                    history.latest = value.map(|value| item_hash(encoded, value));
                }
                reader.advance()?;
            }
        }
    }
    let keys = Vec::from_iter(histories.keys().map(Key::encode));
    let stored = match shard.root.filter(|_| !keys.is_empty()) {
        Some(root) => get_many(volume, root, &keys, Caching::Skip).await?,
        None => vec![None; keys.len()],
    };
    for (((key, History { first: (root, replaces), .. }), encoded), stored) in
        histories.into_iter().zip(&keys).zip(stored)
    {
        let stored = stored.flatten().map(|value| item_hash(encoded, &value));
        found.extend((stored != replaces).then_some((root, key)));
    }

    let Some(&(block, _)) = found.first() else { return Ok(None) };
    let in_doubt = |key: &Key| if key.kind < Kind::Entry { range::body(key.ino) } else { key.only() };
    let keys = RangeSet::from_iter(found.iter().map(|(_, key)| range::clip(&in_doubt(key), &shard.keys)));
    let place = Place::Quarantine { is_merged: false };
    Ok(Some(Damage { block, place, keys: keys.into_iter().collect(), is_given_up: true }))
}
