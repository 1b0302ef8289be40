//! Checks the server's books: against themselves, and then against what the first pass added up.

use shoal_disk::Volume;
use shoal_disk::recover::Recovered;
use shoal_format::catalog::{Catalog, Segment, SortedFile};
use shoal_format::state::State;
use shoal_format::{CommitNo, ExtentSet, Ledger};

use crate::report::{Problems, demand, found};
use crate::space::Owner;
use crate::tally::Totals;

pub fn check(volume: &Volume, recovered: &Recovered, problems: &mut Problems) {
    let Recovered { superblock, state: State { accounts, catalog }, bad_copies, .. } = recovered;
    for copy in bad_copies {
        found!(problems, BadCopy, "{copy} is damaged; its twin is good");
    }

    // A disk that was being added isn't booked yet.
    let booked = &accounts.extent;
    let in_service = volume.labels().filter(|label| label.is_founder() || booked.overlaps(label.usable()));
    let usable = in_service.map(|label| label.usable()).collect();
    demand!(problems, *booked == usable, Accounts, "the accounts cover {booked:?}, but the disks {usable:?}");
    let grants: ExtentSet = accounts.members.values().flat_map(|member| member.grant.iter()).collect();
    demand!(
        problems,
        grants == accounts.granted,
        Accounts,
        "the space granted isn't the union of the grants"
    );
    for ptr in superblock.checkpoint {
        let within = accounts.checkpoint_areas[superblock.area].contains(ptr.extent());
        demand!(problems, within, Accounts, "the checkpoint block at {ptr:?} lies outside its area");
    }
    let (ours, theirs) = (accounts.last_commit, catalog.last_commit);
    demand!(problems, ours == theirs, Accounts, "the last commit is {ours}, but {theirs} in the catalog");
    check_catalog(catalog, problems);
}

fn check_catalog(catalog: &Catalog, problems: &mut Problems) {
    for lost in &catalog.main.lost {
        found!(problems, Lost, "the items from {:?} up to {:?} were lost to damage", lost.start, lost.end);
    }
    let mut previous = catalog.main.through;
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
