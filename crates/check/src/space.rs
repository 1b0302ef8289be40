//! Shows that every sector has exactly one owner, with two hashes for each extent however long.
//!
//! Think of the number of owners as a function of the address. A claim steps it up at its start and
//! down at its end, and the volume's own extent does the opposite. The function is zero everywhere
//! just if the steps cancel at every address, and each step is a [`Fact::Edge`]. Where they don't, a
//! stretch of wrongly owned sectors starts or ends, and one more pass asks who claims it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use shoal_disk::{Caching, Result};
use shoal_format::limits::SECTOR;
use shoal_format::{CommitNo, DiskAddr, Extent, ExtentSet, Incarnation, Ino, SnapshotId, free};

use crate::Limits;
use crate::balance::Fact;
use crate::pass::Subject;
use crate::report::{Problems, demand, found};
use crate::tally::Tally;
use crate::walk::{Bounds, Tree, Walk};

/// The most owners that are remembered of one stretch.
const OWNERS_NAMED: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// Not an owner, but what all of them together must come to.
    Volume,
    Pool,
    Resting,
    Grant(Incarnation),
    /// Listed in the free tree.
    Free,
    /// One of the free tree's own pages.
    FreeTree,
    Checkpoint(usize),
    MainTree,
    Middle,
    Run(CommitNo),
    SortedFile(CommitNo, CommitNo),
    File(Ino),
    /// Its image, its held tree, or what that lists.
    Snapshot(SnapshotId),
}

impl Owner {
    pub fn weight(self) -> i64 {
        if self == Owner::Volume { -1 } else { 1 }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Owner::Volume => write!(f, "the volume"),
            Owner::Pool => write!(f, "the pool"),
            Owner::Resting => write!(f, "resting space"),
            Owner::Grant(who) => write!(f, "the grant of incarnation {who}"),
            Owner::Free => write!(f, "free space"),
            Owner::FreeTree => write!(f, "the free tree"),
            Owner::Checkpoint(area) => write!(f, "checkpoint area {area}"),
            Owner::MainTree => write!(f, "the main tree"),
            Owner::Middle => write!(f, "the middle level"),
            Owner::Run(number) => write!(f, "the run of commit {number}"),
            Owner::SortedFile(first, last) => write!(f, "the sorted file of commits {first} to {last}"),
            Owner::File(ino) => write!(f, "inode {ino}"),
            Owner::Snapshot(id) => write!(f, "snapshot number {id}"),
        }
    }
}

/// Claims all the space that the accounts hold, and checks the free tree.
pub async fn check(subject: &Subject, tally: &mut Tally) -> Result<()> {
    let accounts = &subject.state.accounts;
    let mut claim = |space: &ExtentSet, owner| space.iter().for_each(|extent| tally.claim(extent, owner));
    claim(&accounts.extent, Owner::Volume);
    claim(&accounts.pool, Owner::Pool);
    claim(&accounts.resting, Owner::Resting);
    accounts.members.iter().for_each(|(who, member)| claim(&member.grant, Owner::Grant(*who)));
    accounts.checkpoint_areas.iter().enumerate().for_each(|(at, area)| claim(area, Owner::Checkpoint(at)));

    let tree = Tree { root: accounts.free_root, owner: Owner::FreeTree, space: None };
    let mut walk = Walk::new(&subject.volume, tree, Bounds::default(), Caching::Skip);
    let (mut bytes, mut previous_end) = (0u64, None);
    while let Some((key, value)) = walk.next(Some(tally)).await? {
        let Some(Ok(extent)) = value.map(|value| free::decode(key, value)) else {
            found!(tally.problems, Structure, "the free tree's item {} is no extent", key.escape_ascii());
            continue;
        };
        if key[0] == free::LARGE {
            tally.state(&Fact::Large(extent), 1);
            continue;
        }
        tally.claim(extent, Owner::Free);
        if free::is_large(extent) {
            tally.state(&Fact::Large(extent), -1);
        }
        let apart = previous_end.replace(extent.end()) != Some(extent.start);
        demand!(tally.problems, apart, Accounts, "the free extent {extent} isn't joined with the one before");
        bytes = bytes.saturating_add(extent.len);
    }
    let booked = accounts.free_tree_bytes;
    demand!(tally.problems, bytes == booked, Accounts, "the free tree holds {bytes} bytes, not {booked}");
    Ok(())
}

/// Addresses at which the steps don't cancel.
#[derive(Debug, Default)]
pub struct Edges {
    pub at: Vec<DiskAddr>,
    /// If these are all, the number of owners is the same all the way from one to the next.
    pub complete: bool,
}

/// Stretches that may be wrongly owned, and who claims them. None overlaps another.
#[derive(Debug, Clone)]
pub struct Watch(BTreeMap<DiskAddr, Stretch>);

#[derive(Debug, Clone, Default)]
struct Stretch {
    len: u64,
    /// The owners of its first sector, less the one that is due. All its sectors have as many.
    excess: i64,
    /// Of any part of it.
    owners: BTreeSet<Owner>,
}

impl Stretch {
    fn add(&mut self, owner: Owner) {
        self.owners.insert(owner);
        if self.owners.len() > OWNERS_NAMED {
            self.owners.pop_last();
        }
    }
}

impl Watch {
    pub fn over(edges: &Edges, limits: &Limits) -> Option<Self> {
        let mut at = edges.at.clone();
        at.sort();
        let stretch = |start, len| (start, Stretch { len, ..Stretch::default() });
        // Of two stretches that meet at an edge, at least one is wrong. Both kinds of wrong get listed.
        let most = 4 * limits.listed.max(1);
        let stretches: BTreeMap<_, _> = if edges.complete {
            at.windows(2).map(|pair| stretch(pair[0], pair[1].0 - pair[0].0)).take(most).collect()
        } else {
            let sides = |edge: &DiskAddr| [DiskAddr(edge.0.saturating_sub(SECTOR)), *edge];
            at.iter().flat_map(sides).map(|sector| stretch(sector, SECTOR)).take(most).collect()
        };
        (!stretches.is_empty()).then_some(Self(stretches))
    }

    pub fn claim(&mut self, extent: Extent, owner: Owner) {
        let below = self.0.range_mut(..extent.end()).rev();
        for (start, stretch) in below.take_while(|(start, stretch)| extent.start < **start + stretch.len) {
            stretch.excess += if extent.start <= *start { owner.weight() } else { 0 };
            stretch.add(owner);
        }
    }

    pub fn absorb(&mut self, other: Watch) {
        for (ours, theirs) in self.0.values_mut().zip(other.0.into_values()) {
            ours.excess += theirs.excess;
            theirs.owners.into_iter().for_each(|owner| ours.add(owner));
        }
    }

    pub fn name_culprits(self, problems: &mut Problems) {
        for (start, Stretch { len, excess, mut owners }) in self.0 {
            let (extent, usable) = (Extent { start, len }, owners.remove(&Owner::Volume));
            let names = owners.iter().map(Owner::to_string).collect::<Vec<_>>().join(" and ");
            match excess {
                0 => {}
                ..0 => found!(problems, Leaked, "{extent} is leaked: it is neither free nor in use"),
                _ if usable => found!(problems, DoublyOwned, "{extent} is owned more than once, by {names}"),
                _ => found!(
                    problems,
                    DoublyOwned,
                    "{extent} is reserved or outside the volume, yet owned by {names}"
                ),
            }
        }
    }
}
