//! Random seeds. `shoal-sim --seed` replays one that fails.

use std::collections::BTreeSet;

use shoal_env::Mark;
use shoal_sim::{HELPER_SEEDS, MIDDLE_SEEDS, OLD_STORE_SEEDS, QUERY_SEEDS, SPREAD_SEEDS, WALK_SEEDS, run};

use crate::pass;

#[test]
fn a_seed_gives_the_same_trace_every_time_and_no_other_seed_does() {
    let traces = || (0..20).map(|seed| run(seed).trace).collect::<Vec<_>>();
    let (here, elsewhere) = (traces(), std::thread::spawn(traces).join().unwrap());
    assert_eq!(here, elsewhere);
    assert_eq!(BTreeSet::from_iter(&here).len(), here.len());
}

#[test]
fn a_thousand_seeds_keep_every_promise_and_reach_every_rare_path() {
    let batch = pass(0..1000, run);
    assert_eq!(batch.unreached(), []);
}

#[test]
fn seeds_with_a_middle_level_keep_every_promise() {
    let batch = pass(MIDDLE_SEEDS..MIDDLE_SEEDS + 200, run);
    assert!(batch.seeds_with.get(Mark::MiddleLevel) > 100);
}

#[test]
fn seeds_with_any_queries_keep_every_promise() {
    let batch = pass(QUERY_SEEDS.start..QUERY_SEEDS.start + 200, run);
    assert!(batch.seeds_with.get(Mark::SearchRestarted) > 20);
    assert!(batch.seeds_with.get(Mark::SearchLed) > 20);
}

#[test]
fn seeds_that_follow_paths_keep_every_promise() {
    let batch = pass(WALK_SEEDS.start..WALK_SEEDS.start + 200, run);
    assert!(batch.seeds_with.get(Mark::WalkWaited) > 50);
    assert!(batch.seeds_with.get(Mark::PathLocked) > 50);
}

#[test]
fn seeds_that_restart_with_an_old_store_keep_every_promise() {
    pass(OLD_STORE_SEEDS.start..OLD_STORE_SEEDS.start + 300, run);
}

#[test]
fn seeds_with_many_shards_and_troubled_helping_servers_keep_every_promise() {
    use Mark::*;
    let batch = pass(HELPER_SEEDS.start..HELPER_SEEDS.start + 300, run);
    let of_shards = [ShardSplit, ShardsJoined, ShardsMergedTogether, MiddleLevel];
    for mark in of_shards.into_iter().chain([HelperJobDone, HelperJobRedone, HelperRefused, HelperTooSlow]) {
        assert!(batch.seeds_with.get(mark) > 30, "{mark:?} in {} seeds", batch.seeds_with.get(mark));
    }
}

#[test]
fn seeds_in_which_standbys_grant_the_locks_keep_every_promise() {
    use Mark::*;
    let batch = pass(SPREAD_SEEDS.start..SPREAD_SEEDS.start + 300, run);
    for mark in [LocksSpread, DirectorySingledOut, LocksTakenBack, LockServerBehind, WalkHandedOn] {
        assert!(batch.seeds_with.get(mark) > 30, "{mark:?} in {} seeds", batch.seeds_with.get(mark));
    }
}
