//! A main tree of several shards, each with its own merge point, and what can be wrong with that.

use std::sync::Arc;

use shoal_check::Damage::{Accounts, Ledger, Structure, Unrecoverable};
use shoal_format::settings::Deferral;
use shoal_format::{CommitNo, Ino, Key, Timestamp};

use crate::forge::Forge;
use crate::sample::{BIG, sample, tight_limits};
use crate::{assert_mentions, assert_names};

const FILE: Ino = Ino(310);

fn place_of(forge: &Forge, ino: Ino) -> usize {
    forge.state.catalog.main.places_of(&Key::inode(ino).only()).start
}

/// `FILE` has changed twice. Its shard has merged both runs, and the first is still there for the last shard.
fn sharded() -> Forge {
    let mut forge = sample();
    forge.merge_shard(0, 3, Deferral::Never);
    assert!(place_of(&forge, FILE) < place_of(&forge, BIG));
    forge.commit([FILE, BIG].map(|ino| (Key::inode(ino), forge.get(&Key::inode(ino)).map(Vec::from))));
    forge.edit(FILE, |file| file.mtime = Timestamp(99));
    forge.merge_shard(place_of(&forge, FILE), 0, Deferral::Always);
    forge
}

#[test]
fn a_run_counts_only_for_the_shards_that_have_yet_to_merge_it() {
    let mut forge = sharded();
    assert_names(&forge.check(), &[]);
    assert_names(&forge.check_as_is(&tight_limits()), &[]);

    // Only the first run is left, which would bring the old inode back.
    let (_, merged) = forge.state.catalog.runs.pop_back().unwrap();
    forge.state.accounts.resting.insert_all(&merged.space);
    assert_names(&forge.check(), &[]);
    let (place, floor) = (place_of(&forge, FILE), forge.state.catalog.main.floor);
    forge.shard(place).through = floor;
    assert_names(&forge.check(), &[(Ledger, "items aren't those in the ledger")]);
}

#[test]
fn a_shard_that_has_skipped_a_run() {
    let mut forge = sharded();
    forge.edit(BIG, |file| file.mtime = Timestamp(99));
    let (place, last) = (place_of(&forge, BIG), forge.state.catalog.last_commit);
    forge.shard(place).through = last;
    assert_names(&forge.check(), &[(Ledger, "items aren't those in the ledger")]);
    forge.shard(place).through = CommitNo(last.0 + 1);
    assert_mentions(&forge.check(), &[(Structure, "merged beyond the last commit")]);
}

#[test]
fn a_key_in_the_wrong_shard() {
    for (ino, other) in [(FILE, BIG), (BIG, FILE)] {
        let mut forge = sharded();
        let stray = (Key::xattr(ino, b"user.stray").encode(), Some(Vec::new()));
        forge.update_shard(place_of(&forge, other), &[stray]);
        assert_mentions(&forge.check(), &[(Structure, "of the main tree is wrong")]);
    }
}

#[test]
fn a_gap_or_an_overlap_between_shards() {
    for shift in [-1, 1] {
        let mut forge = sharded();
        let start = &mut forge.shard(1).keys.start;
        start.ino.0 = start.ino.0.wrapping_add_signed(shift);
        assert_names(&forge.check(), &[(Unrecoverable, "don't cover every key once")]);
    }
}

#[test]
fn a_middle_level_that_owes_something_else() {
    let mut forge = sharded();
    let place = place_of(&forge, FILE);
    forge.shard(place).middle.as_mut().unwrap().owed.sum ^= 1;
    assert_names(&forge.check(), &[(Ledger, "doesn't hold what it owes")]);
}

#[test]
fn ranges_of_a_run_that_are_booked_wrongly() {
    let mut forge = sharded();
    // The run as a whole still balances.
    let touches = &mut Arc::make_mut(&mut forge.state.catalog.runs[0].1).touches;
    (touches[0].ledger.count, touches[1].ledger.count, touches[1].bytes) = (1, -1, 5);
    assert_names(&forge.check(), &[(Ledger, "doesn't add up"), (Accounts, "5 bytes wait to be merged")]);
}
