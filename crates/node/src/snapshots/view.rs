//! A snapshot as a node of its own, so that every way of reading and searching serves for it unchanged.
//!
//! It is a node that holds all keys shared, under a lease that never ends, and has no connection. What it would ask
//! the leader, it looks up in the snapshot's image.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_env::Instant;
use shoal_format::catalog::Catalog;
use shoal_format::key::range;
use shoal_format::lock::{Granted, Mode, RunRef};
use shoal_format::snapshot::Problem;
use shoal_format::state::State;
use shoal_format::wire::{Call, Cost, Reply, View};
use shoal_format::{Ino, KeyRange};
use shoal_tree::Layers;

use crate::Result;
use crate::locks::Origin;
use crate::state::{Core, Life};

pub struct Image {
    catalog: Catalog,
    next_ino: Ino,
}

impl Core {
    /// The view shares our connections to the disks, and our caches of pages and data.
    pub(super) fn view_of(&self, State { catalog, accounts, .. }: State, life: Life) -> Arc<Core> {
        let catalog = catalog.retrying_damage();
        let (main, runs) = (catalog.main.clone(), catalog.runs.clone());
        let image = Image { catalog, next_ino: accounts.next_ino };
        let (volume, sectors) = (self.volume.clone(), self.sectors.clone());
        let view = Core::assemble(
            &self.env,
            volume.clone(),
            &self.name,
            self.settings.clone(),
            sectors,
            Some(image),
        );
        self.cold.get().inspect(|tier| _ = view.cold.set(Arc::clone(tier)));
        let folds_acls = self.with(|state| state.folds_acls);
        view.with(|state| {
            state.folds_acls = folds_acls;
            let all = Granted {
                range: range::all(),
                mode: Mode::Shared,
                is_vacant: false,
                is_watched: false,
                runs: Vec::new(),
                leaves: Vec::new(),
            };
            state.life = Some(Life { volume, ..life });
            state.take_locks(vec![all], main.version, Origin::Need, None, &[]);
            (state.main, state.own_runs) = (main, runs);
            (state.lease_until, state.snapshots.is_view) = (Instant::from_nanos(u64::MAX), true);
        });
        view
    }
}

impl Image {
    pub fn answer(&self, call: Call) -> Result<Reply> {
        let Catalog { main, last_commit, files, .. } = &self.catalog;
        let (view, cost) = (View { main: main.version, upto: *last_commit }, Cost::default());
        Ok(match call {
            Call::Snapshot(sought) => {
                let sources = sought.iter().map(|sought| shoal_tags::sources_in(files, sought)).collect();
                Reply::Snapshot { sources, end: self.next_ino, cost }
            }
            Call::Locate { mut ranges, .. } => {
                ranges.retain(|keys| !keys.is_empty());
                let Layers { shards, runs, leaves } = layers_of(&self.catalog, &ranges);
                Reply::Located { view, shards, runs, leaves }
            }
            // A search reads for itself what it isn't given.
            Call::Directories { .. } => Reply::Directories { view, outlines: Vec::new(), cost },
            Call::Match(_) => Reply::Done,
            // There is never any news, and nothing that the leader could mend.
            Call::Heartbeat { .. } | Call::Recheck(_) | Call::Damaged(_) | Call::DamagedData(_) => {
                Reply::Done
            }
            _ => return Err(Problem::ReadOnly.into()),
        })
    }
}

/// Where the items of `ranges` are.
pub fn layers_of(catalog: &Catalog, ranges: &[KeyRange]) -> Layers {
    let places = BTreeSet::from_iter(ranges.iter().flat_map(|keys| catalog.main.places_of(keys)));
    let shards = places.into_iter().map(|place| catalog.main.shards[place].clone()).collect();
    Layers {
        shards,
        runs: ranges.iter().flat_map(|keys| runs_of(catalog, keys)).collect(),
        leaves: Vec::new(),
    }
}

/// Those that a reader of `keys` must lay over the main tree, oldest first.
fn runs_of(catalog: &Catalog, keys: &KeyRange) -> impl Iterator<Item = RunRef> {
    let main = &catalog.main;
    let after = main.shards_of(keys).iter().map(|shard| main.merge_point(shard)).min();
    catalog.runs_after(after.unwrap_or_default()).flat_map(|(commit, run)| {
        let touches = run.touches_within(keys).iter();
        touches.map(|touch| RunRef { commit: *commit, root: run.root, range: range::clip(&touch.keys, keys) })
    })
}
