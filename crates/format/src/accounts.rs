//! Who is a member, and who holds the space that is in no file or tree.
//!
//! Every sector outside the reserved area is in exactly one place, and moves only along these arrows:
//!
//! ```text
//! free tree ⇄ pool → a node's grant → in use → resting → free tree
//!               └──→ in use (the server's own blocks)
//! ```
//!
//! [Snapshots](crate::snapshot) take resting space aside, and give it back.
//!
//! [`Accounts::apply`] is where a record's space is judged. It changes nothing if it refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::INODE_GROUP;
use crate::record::{Commit, Record, Refusal, Settlement, Turnover, require};
use crate::repair::Correction;
use crate::snapshot::Step;
use crate::{CommitNo, Extent, ExtentSet, Incarnation, Ino, Ptr, Slot};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Accounts {
    /// A closed member stays until its space is reclaimed and its orphans are swept.
    pub members: BTreeMap<Incarnation, Member>,
    pub next_incarnation: Incarnation,
    pub next_ino: Ino,
    pub last_commit: CommitNo,
    /// All the space that can be given out: the disks, less the reserved area.
    pub extent: ExtentSet,
    /// Free space at hand. It is a small part of the whole; the rest is in the free tree.
    pub pool: ExtentSet,
    /// Space freed lately, which searches may still be reading.
    pub resting: ExtentSet,
    /// The root of the free tree, which [`crate::free`] describes.
    pub free_root: Option<Ptr>,
    pub free_tree_bytes: u64,
    /// Checkpoints are written to these two areas in turn.
    pub checkpoint_areas: [ExtentSet; 2],
    /// See [`Record::Checkpointing`].
    pub checkpointing: bool,
    /// How many leaders have stepped aside for lack of nodes since one last reached them.
    pub stepped_aside: u8,
    /// The union of the members' grants.
    pub granted: ExtentSet,
    /// Kept for ever, since an evicted node may sleep for any time before it asks.
    pub evicted: BTreeSet<Incarnation>,
    /// A new leader waits this long for the leases that earlier ones gave, whatever its own setting.
    pub longest_lease: Duration,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// A helping server, and not a node.
    pub is_helper: bool,
    pub slot: Slot,
    pub standing: Standing,
    /// The counter of its last commit, and the number which that was given.
    pub counter: u64,
    pub last_commit: CommitNo,
    pub grant: ExtentSet,
    /// By [`SpaceUse`]: how many grants it has had, and the last, in case that
    /// must be said again.
    pub last_grants: [(u64, ExtentSet); 4],
    /// Closed, and it may have left orphans that nobody has taken over.
    pub unswept: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Open,
    /// Its commits are refused, but its writes may still land.
    Closed,
    /// The disks refuse its I/O.
    Fenced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpaceUse {
    /// File data, which extents of any size can hold.
    Data,
    /// Runs and chunks.
    Log,
    /// Runs and chunks that free space, which may draw on the reserve.
    Deleting,
    /// What a helping server merges and compacts.
    Helping,
}

impl Accounts {
    /// For a volume with nothing in it, all of whose space is in the pool.
    pub fn new(extent: ExtentSet) -> Self {
        Self {
            members: BTreeMap::new(),
            next_incarnation: Incarnation(1),
            next_ino: Ino(INODE_GROUP),
            last_commit: CommitNo(0),
            pool: extent.clone(),
            extent,
            resting: ExtentSet::default(),
            free_root: None,
            free_tree_bytes: 0,
            checkpoint_areas: Default::default(),
            checkpointing: false,
            stepped_aside: 0,
            granted: ExtentSet::default(),
            evicted: BTreeSet::new(),
            longest_lease: Duration::ZERO,
        }
    }

    /// Space that is free or soon will be, and that no node holds.
    pub fn free_bytes(&self) -> u64 {
        self.free_tree_bytes + self.pool.bytes() + self.resting.bytes()
    }

    pub fn open_members(&self) -> impl Iterator<Item = (Incarnation, &Member)> {
        self.members.iter().filter(|(_, member)| member.standing == Standing::Open).map(|(who, m)| (*who, m))
    }

    /// The open members that are nodes.
    pub fn open_nodes(&self) -> impl Iterator<Item = (Incarnation, &Member)> {
        self.open_members().filter(|(_, member)| !member.is_helper)
    }

    pub fn open(&self, who: Incarnation) -> Result<&Member, Refusal> {
        let member = self.members.get(&who).filter(|member| member.standing == Standing::Open);
        member.ok_or_else(|| Refusal(format!("incarnation {who} is not open")))
    }

    pub fn apply(&mut self, record: &Record) -> Result<(), Refusal> {
        match record {
            Record::NodeJoined { name, .. } => self.join(name, false),
            Record::HelperJoined { name } => self.join(name, true),
            Record::SpaceReturned { by, space } => {
                self.take_from_grant(*by, space)?;
                self.resting.insert_all(space);
            }
            Record::Closed { who, has_orphans } => self.close(*who, *has_orphans)?,
            Record::Away { who, .. } => self.close(*who, true)?,
            Record::Reclaimed { who, space } => self.reclaim(*who, space)?,
            Record::Swept { who } => {
                let member = self.member(*who)?;
                require!(
                    member.standing == Standing::Fenced,
                    "incarnation {who} is swept before it is fenced"
                );
                member.unswept = false;
                self.forget_if_done(*who);
            }
            Record::SpaceGranted { to, purpose, earlier, space } => {
                let count = self.open(*to)?.last_grants[*purpose as usize].0;
                require!(*earlier == count, "{count} grants for {purpose:?} are taken for {earlier}");
                all_within(space, &self.pool, "the pool")?;
                self.pool.remove_all(space);
                self.granted.insert_all(space);
                let member = self.member(*to)?;
                member.grant.insert_all(space);
                member.last_grants[*purpose as usize] = (count + 1, space.clone());
            }
            Record::InodesGranted { count } => {
                let next =
                    self.next_ino.0.checked_add(*count).filter(|next| next.is_multiple_of(INODE_GROUP));
                self.next_ino = Ino(next.ok_or_else(|| Refusal(format!("a grant of {count} inodes")))?);
            }
            Record::Committed { by, commit } => self.commit(*by, commit)?,
            Record::Merged { space, .. }
            | Record::Compacted { space, .. }
            | Record::SegmentCut { space, .. }
            | Record::Reindexed { space, .. } => self.turn_over(space)?,
            Record::Settled(settlement) => self.settle(settlement)?,
            Record::Snapshots(Step::Made(snapshot)) => {
                self.turn_over(&Turnover::from_pool(snapshot.image_space.clone(), ExtentSet::default()))?
            }
            Record::Snapshots(Step::Held { held, released, space, .. }) => {
                all_within(held, &self.resting, "resting space")?;
                self.all_in_use(released)?;
                self.turn_over(space)?;
                self.resting.remove_all(held);
                self.resting.insert_all(released);
            }
            Record::Snapshots(Step::Deleted(_) | Step::Unlisted(_) | Step::Relisted) => {}
            Record::CheckpointResized { area, space } => {
                let old =
                    self.checkpoint_areas.get(*area).ok_or(Refusal("no such checkpoint area".into()))?;
                all_within(&space.freed, old, "the checkpoint area")?;
                self.turn_over(space)?;
                self.checkpoint_areas[*area].remove_all(&space.freed);
                self.checkpoint_areas[*area].insert_all(&space.used);
            }
            Record::Checkpointing { under_way } => self.checkpointing = *under_way,
            Record::SteppedAside { lately: true } => {
                self.stepped_aside = self.stepped_aside.saturating_add(1)
            }
            Record::SteppedAside { lately: false } => self.stepped_aside = 0,
            Record::LongestLease { length } => self.longest_lease = *length,
            Record::Corrected(Correction::Freed(space)) => {
                self.turn_over(&Turnover::from_pool(ExtentSet::default(), space.clone()))?
            }
            Record::IndexFrozen { .. }
            | Record::Corrected(Correction::Ledgers { .. })
            | Record::StillAway { .. }
            | Record::FeatureOn { .. }
            | Record::Keys(_)
            | Record::Generation(_)
            | Record::OpenFiles { .. }
            | Record::Upgraded(_)
            | Record::Totals(_)
            | Record::Removal(_)
            | Record::Scrubbed(_)
            | Record::DiskListed(_) => {}
            Record::Retired0(never) | Record::Retired10(never) | Record::Retired23(never) => match *never {},
            Record::WardenListens { who, .. }
            | Record::KernelFiles { who, .. }
            | Record::LinkLossy { who, .. }
            | Record::Forfeit { who, .. } => _ = self.open(*who)?,
            Record::DiskAdded { space } => {
                require!(!self.extent.overlaps(*space), "{space} is part of the volume already");
                self.extent.insert(*space);
                self.pool.insert(*space);
            }
            Record::Evicted { who } => {
                require!(*who < self.next_incarnation, "there has been no incarnation {who}");
                self.evicted.insert(*who);
            }
            Record::FreeTreeRebuilt { root, bytes, used } => {
                all_within(used, &self.pool, "the pool")?;
                require!(*bytes <= self.extent.bytes(), "the free tree holds more than the volume");
                self.pool.remove_all(used);
                (self.free_root, self.free_tree_bytes) = (*root, *bytes);
            }
        }
        Ok(())
    }

    fn member(&mut self, who: Incarnation) -> Result<&mut Member, Refusal> {
        self.members.get_mut(&who).ok_or_else(|| Refusal(format!("incarnation {who} is unknown")))
    }

    fn join(&mut self, name: &str, is_helper: bool) {
        let mut is_taken = vec![false; self.members.len() + 1];
        for Member { slot, .. } in self.members.values() {
            is_taken.get_mut(slot.0 as usize).into_iter().for_each(|is_taken| *is_taken = true);
        }
        let free =
            is_taken.iter().position(|is_taken| !is_taken).expect("there is one more than the members");
        let member = Member {
            name: name.to_owned(),
            is_helper,
            slot: Slot(free as _),
            standing: Standing::Open,
            counter: 0,
            last_commit: CommitNo(0),
            grant: ExtentSet::default(),
            last_grants: Default::default(),
            unswept: false,
        };
        self.members.insert(self.next_incarnation, member);
        self.next_incarnation = self.next_incarnation.next();
    }

    fn close(&mut self, who: Incarnation, has_orphans: bool) -> Result<(), Refusal> {
        self.open(who)?;
        let member = self.member(who)?;
        (member.standing, member.unswept) = (Standing::Closed, has_orphans);
        Ok(())
    }

    fn reclaim(&mut self, who: Incarnation, space: &ExtentSet) -> Result<(), Refusal> {
        let member = self.member(who)?;
        require!(member.standing != Standing::Open, "incarnation {who} is reclaimed while open");
        all_within(space, &member.grant, "the member's grant")?;
        member.standing = Standing::Fenced;
        member.grant.remove_all(space);
        self.granted.remove_all(space);
        self.resting.insert_all(space);
        self.forget_if_done(who);
        Ok(())
    }

    fn forget_if_done(&mut self, who: Incarnation) {
        if self.members.get(&who).is_some_and(|member| member.grant.is_empty() && !member.unswept) {
            self.members.remove(&who);
        }
    }

    fn commit(&mut self, by: Incarnation, commit: &Commit) -> Result<(), Refusal> {
        let member = self.open(by)?;
        require!(
            commit.counter == member.counter + 1,
            "commit {} follows {}",
            commit.counter,
            member.counter
        );
        let mut used = commit.data.clone();
        let logs =
            commit.run.iter().map(|run| &run.space).chain(commit.chunk.iter().map(|c| &c.segment.space));
        for extent in logs.flat_map(ExtentSet::iter) {
            require!(!used.overlaps(extent), "{extent} is used twice");
            used.insert(extent);
        }
        all_within(&used, &member.grant, "the sender's grant")?;
        // What this very commit takes out of the grant may be freed by it: a file can be written
        // and deleted between two commits.
        let mut older = commit.freed.clone();
        older.remove_all(&commit.data);
        self.all_in_use(&older)?;
        let is_ours = |extent| self.checkpoint_areas.iter().any(|area| area.overlaps(extent));
        require!(!older.iter().any(is_ours), "a checkpoint's space is freed");
        commit.check_shape(self.next_ino)?;

        self.last_commit = self.last_commit.next();
        let last_commit = self.last_commit;
        let member = self.member(by)?;
        (member.counter, member.last_commit) = (commit.counter, last_commit);
        member.grant.remove_all(&used);
        self.granted.remove_all(&used);
        self.resting.insert_all(&commit.freed);
        Ok(())
    }

    fn turn_over(&mut self, space: &Turnover) -> Result<(), Refusal> {
        // Where a merge joins its parts it may replace a page that it wrote itself.
        let mut older = space.freed.clone();
        older.remove_all(&space.used);
        self.all_in_use(&older)?;
        match space.helper {
            Some(helper) => self.take_from_grant(helper, &space.used)?,
            None => {
                all_within(&space.used, &self.pool, "the pool")?;
                self.pool.remove_all(&space.used);
            }
        }
        self.resting.insert_all(&space.freed);
        Ok(())
    }

    fn take_from_grant(&mut self, helper: Incarnation, space: &ExtentSet) -> Result<(), Refusal> {
        all_within(space, &self.open(helper)?.grant, "the helping server's grant")?;
        self.member(helper)?.grant.remove_all(space);
        self.granted.remove_all(space);
        Ok(())
    }

    fn settle(&mut self, settlement: &Settlement) -> Result<(), Refusal> {
        let Settlement { root, rested, spilled, drawn, refused, space } = settlement;
        all_within(rested, &self.resting, "resting space")?;
        all_within(refused, &self.resting, "resting space")?;
        all_within(spilled, &self.pool, "the pool")?;
        // A double free that arrived while the settlement was being written shows here.
        let mut from_tree = drawn.clone();
        from_tree.remove_all(rested);
        from_tree.remove_all(spilled);
        self.all_in_use(&from_tree)?;
        let in_tree = (self.free_tree_bytes + rested.bytes() + spilled.bytes()).checked_sub(drawn.bytes());
        let in_tree = in_tree.ok_or_else(|| Refusal("more is drawn than the free tree holds".into()))?;
        self.turn_over(space)?;
        self.resting.remove_all(rested);
        self.resting.remove_all(refused);
        self.pool.remove_all(spilled);
        self.pool.insert_all(drawn);
        (self.free_root, self.free_tree_bytes) = (*root, in_tree);
        Ok(())
    }

    /// Checks a free against all the free space that is in memory. It is checked against the free
    /// tree while it rests.
    pub(crate) fn all_in_use(&self, space: &ExtentSet) -> Result<(), Refusal> {
        all_within(space, &self.extent, "the volume")?;
        let is_free =
            |extent: &Extent| [&self.pool, &self.resting, &self.granted].iter().any(|s| s.overlaps(*extent));
        match space.iter().find(is_free) {
            Some(extent) => Err(Refusal(format!("{extent} is free already"))),
            None => Ok(()),
        }
    }
}

fn all_within(space: &ExtentSet, holder: &ExtentSet, name: &str) -> Result<(), Refusal> {
    match space.iter().find(|extent| !holder.contains(*extent)) {
        Some(extent) => Err(Refusal(format!("{extent} is outside {name}"))),
        None => Ok(()),
    }
}
