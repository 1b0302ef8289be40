//! No working cluster offers the catalog a stale merge, since a shard has one job at a time. So it is tried here.

use shoal_format::catalog::Catalog;
use shoal_format::record::{Merge, Record, Turnover};

#[test]
fn a_merge_is_refused_if_its_shard_has_changed_since_it_was_planned() {
    let mut catalog = Catalog::default();
    let plan = |catalog: &Catalog| {
        let (based_on, shards) = (catalog.main.version, catalog.main.shards.to_vec());
        Record::Merged {
            merge: Merge { based_on, shards, leaves: Default::default() },
            space: Turnover::default(),
        }
    };
    let (first, stale) = (plan(&catalog), plan(&catalog));
    let effect = catalog.judge(&first).unwrap();
    catalog.apply(&first, effect);

    assert!(catalog.judge(&stale).is_err_and(|refusal| refusal.0.contains("have changed")));
    assert!(catalog.judge(&plan(&catalog)).is_ok());
}
