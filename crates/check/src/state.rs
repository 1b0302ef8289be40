//! Checks the server's books: against themselves, and then against what the first pass added up.

use shoal_disk::Volume;
use shoal_disk::recover::Recovered;
use shoal_format::catalog::{Catalog, Segment, SortedFile};
use shoal_format::state::State;
use shoal_format::{CommitNo, ExtentSet, KeyRange, Ledger};

use crate::report::{Problems, demand, found};
use crate::space::Owner;
use crate::tally::Totals;

pub fn check(volume: &Volume, recovered: &Recovered, problems: &mut Problems) {
    let Recovered { superblock, state, bad_copies, .. } = recovered;
    for copy in bad_copies {
        found!(problems, BadCopy, "{copy} is damaged; its twin is good");
    }
    for ptr in superblock.checkpoint {
        let within = state.accounts.checkpoint_areas[superblock.area].contains(ptr.extent());
        demand!(problems, within, Accounts, "the checkpoint block at {ptr:?} lies outside its area");
    }
    check_books(volume, state, problems);
}

pub fn check_books(volume: &Volume, state: &State, problems: &mut Problems) {
    let (State { accounts, catalog, disks, .. }, emptied) = (state, state.removals().emptied);
    // A disk that was being added isn't booked yet.
    let booked = &accounts.extent;
    let in_service = volume.labels().filter(|label| label.is_founder() || booked.overlaps(label.usable()));
    let usable =
        in_service.filter(|label| !emptied.contains(&label.index)).map(|label| label.usable()).collect();
    demand!(problems, *booked == usable, Accounts, "the accounts cover {booked:?}, but the disks {usable:?}");
    for (index, listed) in disks {
        let is_there = volume.labels().nth(*index) == Some(&listed.label);
        demand!(problems, is_there, Accounts, "disk {index} isn't the one in the table of disks");
    }
    let grants: ExtentSet = accounts.members.values().flat_map(|member| member.grant.iter()).collect();
    demand!(
        problems,
        grants == accounts.granted,
        Accounts,
        "the space granted isn't the union of the grants"
    );
    let (ours, theirs) = (accounts.last_commit, catalog.last_commit);
    demand!(problems, ours == theirs, Accounts, "the last commit is {ours}, but {theirs} in the catalog");
    check_catalog(catalog, problems);
}

fn check_catalog(catalog: &Catalog, problems: &mut Problems) {
    check_shards(catalog, problems);
    let mut previous = catalog.main.floor;
    for &(number, _) in &catalog.runs {
        let in_order = previous < number && number <= catalog.last_commit;
        demand!(problems, in_order, Structure, "{} is out of order", Owner::Run(number));
        previous = number;
    }
    let mut previous = CommitNo(0);
    for file in &catalog.files {
        let in_order = previous < file.first && file.first <= file.last && file.last <= catalog.last_commit;
        demand!(problems, in_order, Structure, "{} is out of order", name(file));
        previous = file.last;
        // Each input holds only positions that the output doesn't have yet.
        let inputs_follow = file.inputs.iter().all(|input| ascend(file.body.last().into_iter().chain(input)));
        let apart = ascend(file.body.iter()) && inputs_follow;
        demand!(problems, apart, Structure, "the segments of {} overlap", name(file));
    }
}

/// The keys for which readers get an error without trying.
pub fn list_damage(catalog: &Catalog, problems: &mut Problems) {
    for damage in catalog.main.shards.iter().flat_map(|shard| &shard.damage) {
        let fate = if damage.is_given_up { "were lost to" } else { "are waiting for" };
        for KeyRange { start, end } in &damage.keys {
            found!(
                problems,
                Lost,
                "the items from {start:?} up to {end:?} {fate} the damaged block at {:?}",
                damage.block
            );
        }
    }
}

fn check_shards(catalog: &Catalog, problems: &mut Problems) {
    list_damage(catalog, problems);
    let mut unmerged_bytes = 0u64;
    for shard in &*catalog.main.shards {
        let (first, through) = (&shard.keys.start, shard.through);
        demand!(
            problems,
            through <= catalog.last_commit,
            Structure,
            "the shard from {first:?} is merged beyond the last commit"
        );
        for (number, run) in catalog.runs.iter().filter(|(number, _)| *number > through) {
            let own = run.touches.iter().skip(run.touches.partition_point(|touch| touch.keys.start < *first));
            let own = own.take_while(|touch| touch.keys.start < shard.keys.end);
            unmerged_bytes = own.fold(unmerged_bytes, |sum, touch| sum.wrapping_add(touch.bytes));
            let crossed =
                run.touches_within(&shard.keys).iter().flat_map(|touch| catalog.main.shards_of(&touch.keys));
            let agree = crossed.into_iter().all(|other| other.through < *number);
            demand!(
                problems,
                agree,
                Structure,
                "one range of {} is merged only in part",
                Owner::Run(*number)
            );
        }
    }
    let booked = catalog.unmerged_bytes;
    demand!(
        problems,
        unmerged_bytes == booked,
        Accounts,
        "{unmerged_bytes} bytes wait to be merged, but {booked} are booked"
    );
}

fn ascend<'a>(segments: impl Iterator<Item = &'a Segment>) -> bool {
    segments.is_sorted_by(|a, b| a.part.last < b.part.first)
}

fn name(file: &SortedFile) -> Owner {
    Owner::SortedFile(file.first, file.last)
}

/// Holds the ledgers, which the commits added up, against what is on the disk.
pub fn compare(State { catalog, .. }: &State, totals: &Totals, problems: &mut Problems) {
    let (found, booked) = (totals.inodes as i64, catalog.ledgers.inodes);
    demand!(problems, found == booked, Ledger, "there are {found} inodes, but the ledger has {booked}");

    let mut balance = |what: std::fmt::Arguments, found: Ledger, booked: Ledger| match found.count {
        _ if found == booked => {}
        count if count == booked.count => {
            found!(problems, Ledger, "the {count} {what} aren't those in the ledger")
        }
        count => found!(problems, Ledger, "there are {count} {what}, but the ledger has {}", booked.count),
    };
    balance(format_args!("items"), totals.items, catalog.ledgers.items);
    balance(format_args!("tags in the index"), totals.entries.values().copied().sum(), catalog.ledgers.tags);
    for file in &catalog.files {
        let [moved, unmoved] =
            [false, true].map(|input| totals.entries.get(&(file.first, input)).copied().unwrap_or_default());
        balance(format_args!("tags in {}", name(file)), moved + unmoved, file.ledger);
        balance(format_args!("tags in the inputs of {}", name(file)), unmoved, file.unmoved);
    }
}
