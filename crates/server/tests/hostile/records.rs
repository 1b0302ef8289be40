//! Records of the servers' own work that are wrong in one way each. The journal queues a record only if
//! `State::apply` takes it, so each must be refused there, and change nothing.

use std::sync::Arc;

use shoal_format::catalog::{SortedFile, space_of};
use shoal_format::limits::SECTOR;
use shoal_format::record::{Merge, Record, Slice, Turnover};
use shoal_format::shard::Shard;
use shoal_format::state::State;
use shoal_format::{CommitNo, ExtentSet, Incarnation, Ino, Key, codec};

use crate::nonsense::samples;
use crate::rig::run;

#[track_caller]
fn assert_refuses(state: &State, record: Record, why: &str) {
    let mut after = state.clone();
    let refusal = after.apply(&record).expect_err(why);
    assert!(refusal.0.contains(why), "`{refusal}` doesn't say `{why}`");
    assert!(codec::encode(state) == codec::encode(&after), "`{refusal}` changed something");
}

fn a_free_sector(state: &State, but_not: &ExtentSet) -> ExtentSet {
    let mut pool = state.accounts.pool.clone();
    pool.remove_all(but_not);
    pool.take_front(SECTOR).into_iter().collect()
}

/// `cut_last` rounds the last shard's `end` up. With this one it panics, in the leader and in each that follows.
#[test]
fn a_merge_whose_last_shard_ends_beyond_all_inodes_is_refused() {
    run(None, async |env| {
        let mut tried = 0;
        for (state, record) in samples(env).await.1 {
            let Record::Merged { mut merge, space } = record else { continue };
            let last = Arc::make_mut(merge.shards.last_mut().unwrap());
            if last.keys.end == state.catalog.main.shards.last().unwrap().keys.end {
                last.end = Ino(u64::MAX);
                assert!(
                    state.clone().apply(&Record::Merged { merge, space }).is_err(),
                    "the journal takes it"
                );
                tried += 1;
            }
        }
        assert!(tried > 0);
    });
}

#[test]
fn a_bad_merge_is_refused() {
    run(None, async |env| {
        let mut tried = 0;
        for (state, record) in samples(env).await.1 {
            let Record::Merged { merge, space } = &record else { continue };
            let runs = state.catalog.effect_of(merge).unwrap().freed;
            let Some(root) = merge.shards[0].root.filter(|_| !runs.is_empty()) else { continue };
            let refuses = |why, spoil: &dyn Fn(&mut Merge, &mut Turnover)| {
                let (mut merge, mut space) = (merge.clone(), space.clone());
                spoil(&mut merge, &mut space);
                assert_refuses(&state, Record::Merged { merge, space }, why);
            };
            fn first(merge: &mut Merge) -> &mut Shard {
                Arc::make_mut(&mut merge.shards[0])
            }
            let (before, last) = (state.catalog.main.shards[0].through, state.catalog.last_commit);
            refuses("doesn't balance", &|merge, _| merge.leaves.sum ^= 1);
            refuses("doesn't balance", &|merge, _| first(merge).through = before);
            refuses("out of order", &|merge, _| first(merge).through = last.next());
            refuses("out of order", &|merge, _| merge.shards.clear());
            refuses("out of order", &|merge, _| merge.shards.push(merge.shards[0].clone()));
            refuses("only part of one", &|merge, _| first(merge).keys.start = Key::inode(Ino(2)));
            refuses("frees its own root", &|merge, _| first(merge).root = Some(state.catalog.runs[0].1.root));
            refuses("frees its own root", &|_, space| space.freed.insert(root.extent()));
            refuses("the pool", &|_, space| space.used.insert_all(&runs));
            refuses("free", &|_, space| space.freed.insert_all(&a_free_sector(&state, &space.used)));
            refuses("999", &|_, space| space.helper = Some(Incarnation(999)));

            let mut after = state.clone();
            after.apply(&record).unwrap();
            // A list of the runs could outgrow the journal. They are freed without one, and only once.
            assert!(
                runs.iter().all(|run| !space.freed.overlaps(run) && after.accounts.resting.contains(run))
            );
            let mut freed_before = state.clone();
            freed_before.accounts.resting.insert_all(&runs);
            assert_refuses(&freed_before, record.clone(), "free already");
            assert_refuses(&after, record, "shards that have changed");
            tried += 1;
        }
        assert!(tried > 0);
    });
}

#[test]
fn a_bad_slice_of_a_compaction_is_refused() {
    run(None, async |env| {
        let mut tried = [0; 2];
        for (state, record) in samples(env).await.1 {
            let Record::Compacted { slice, space } = &record else { continue };
            let refuses = |why, spoil: &dyn Fn(&mut Slice, &mut Turnover)| {
                let (mut slice, mut space) = (slice.clone(), space.clone());
                spoil(&mut slice, &mut space);
                assert_refuses(&state, Record::Compacted { slice, space }, why);
            };
            let (beyond, spare) = (state.catalog.last_commit.next(), a_free_sector(&state, &space.used));
            refuses("in no sorted file", &|slice, _| (slice.first, slice.last) = (beyond, beyond));
            refuses("cuts a file", &|slice, _| slice.first = CommitNo(0));
            refuses("frees something other", &|_, space| space.freed.insert_all(&spare));
            refuses("isn't in the space", &|_, space| space.used.insert_all(&spare));
            if slice.resume.is_none() {
                refuses("doesn't balance", &|slice, _| slice.moved.sum ^= 1);
                refuses("frees something other", &|_, space| space.freed = ExtentSet::default());
            } else if slice.output.is_some() {
                refuses("doesn't balance", &|slice, _| (slice.resume, slice.moved.count) = (None, 1 << 40));
                let mut after = state.clone();
                after.apply(&record).unwrap();
                assert_refuses(&after, record.clone(), "out of order");
            }
            let mut frozen = state.clone();
            frozen.apply(&Record::IndexFrozen { through: beyond }).unwrap();
            tried[usize::from(slice.resume.is_some())] += 1;
            assert_refuses(&frozen, record, "frozen");
        }
        assert!(!tried.contains(&0), "{tried:?}");
    });
}

#[test]
fn a_bad_new_index_is_refused() {
    run(None, async |env| {
        let (thawed, _) = samples(env).await.1.pop().unwrap();
        let mut state = thawed.clone();
        state.apply(&Record::IndexFrozen { through: state.catalog.last_commit }).unwrap();
        let old = || state.catalog.files.iter().flat_map(SortedFile::segments);
        let (used, freed) = (a_free_sector(&state, &ExtentSet::default()), space_of(old()));
        let mut segment = old().next().unwrap().clone();
        (segment.space, segment.entries) = (used.clone(), state.catalog.ledgers.tags.count as u64);
        let record = |segments: &[_], used: &ExtentSet, freed: &ExtentSet| Record::Reindexed {
            segments: segments.to_vec(),
            space: Turnover::from_pool(used.clone(), freed.clone()),
        };
        let (segments, none) = ([segment], ExtentSet::default());
        assert_refuses(&thawed, record(&segments, &used, &freed), "no sorted file is frozen");
        assert_refuses(&state, record(&segments, &used, &none), "frees something other");
        assert_refuses(&state, record(&segments, &none, &freed), "isn't in the space");
        assert_refuses(&state, record(&[], &none, &freed), "has 0 entries");
        state.apply(&record(&segments, &used, &freed)).unwrap();
    });
}
