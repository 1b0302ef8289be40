//! The main tree, which is cut by key into *shards* that are merged independently of one another.
//!
//! A key's value is found in the newest run after its shard's merge point that has the key, or else in
//! the shard's middle level, or else in its leaves. An older run may still exist, for a slower shard, and
//! must not be read: it would bring deleted files back.
//!
//! Invariants: the shards' ranges follow one another and cover every key; and if one of a run's
//! [touches](crate::record::Touch) crosses from one shard into the next, both have merged it or neither has.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::key::range;
use crate::record::{Refusal, require};
use crate::{CommitNo, Ino, Key, KeyRange, Ledger, Malformed, Ptr, TreeVersion};

/// Far more than one merge goes through, and little enough to be added up over all the shards.
const MOST_BYTES: u64 = 1 << 50;

/// Cheap to clone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MainTree {
    pub version: TreeVersion,
    /// Every shard has merged what the commits up to this one hold for it, whatever its own merge point says.
    pub floor: CommitNo,
    /// In order of key.
    pub shards: Arc<[Arc<Shard>]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub keys: KeyRange,
    /// That of the main tree in which the shard last changed.
    pub version: TreeVersion,
    /// Its merge point: the leaves and the middle level hold exactly the commits up to this one.
    pub through: CommitNo,
    pub root: Option<Ptr>,
    pub middle: Option<Middle>,
    /// It has never held a key of this inode, or of a later one. So no damage to it can take those.
    pub end: Ino,
    /// About how many bytes its last merge went through. Shards are split and joined by this.
    pub work: u64,
    /// The blocks that a merge couldn't read.
    pub damage: Vec<Damage>,
    /// The keys that damage has kept at an earlier merge point, in order. Their runs are kept for them.
    pub behind: Vec<(KeyRange, CommitNo)>,
}

/// Merged changes that wait until their leaves are worth rewriting. It is a tree like a run's, but its pages
/// have sectors of their own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Middle {
    pub root: Ptr,
    /// What it will add to the ledger of the leaves.
    pub owed: Ledger,
    /// The size of its keys and values, and how many leaves they are for.
    pub bytes: u64,
    pub leaves: u64,
    /// It holds nothing but directories' entries, so readers of inodes needn't look at it.
    pub has_only_names: bool,
}

/// A block that doesn't read right. That may pass, so nothing is thrown away: its keys fail, and wait.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    pub block: Ptr,
    pub place: Place,
    /// The keys that it may have held, in order.
    pub keys: Vec<KeyRange>,
    /// An operator has said so. The block is not tried again, and no run is kept for its keys.
    pub is_given_up: bool,
}

impl Damage {
    pub fn is_in_quarantine(&self) -> bool {
        matches!(self.place, Place::Quarantine { .. })
    }
}

/// What a damaged block is part of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// The shard's own tree, where it stays.
    Tree,
    /// A middle level. Later ones are built without it, so only the record of the damage leads to it.
    Middle,
    Run(CommitNo),
    /// None any longer: a [repair](crate::repair) has let go of it. Its keys are merged again, but what they hold may
    /// be out of date, so only the repairing node reads them. Once it `is_merged`, no tree or kept run leads to the block.
    Quarantine {
        is_merged: bool,
    },
}

/// The shards that a connection hasn't been told of yet, out of a whole main tree.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TreeUpdate(pub MainTree);

impl Default for MainTree {
    fn default() -> Self {
        Self::of(Shard::empty(range::all(), CommitNo(0)))
    }
}

impl MainTree {
    /// The first version, which has one shard.
    pub fn of(shard: Shard) -> Self {
        Self { version: shard.version, floor: CommitNo(0), shards: [Arc::new(shard)].into() }
    }

    pub fn shard_of(&self, key: &Key) -> &Arc<Shard> {
        &self.shards[self.shards.partition_point(|shard| shard.keys.start <= *key) - 1]
    }

    /// Where a run's range that starts at `key` had better end. If it went on into the next shard, the two would have to
    /// be merged together. If it went on into damage, the run would be kept for as long as that lasts.
    pub fn border_after(&self, key: &Key) -> &Key {
        let shard = self.shard_of(key);
        let damage = shard.unreadable().map(|keys| &keys.start).filter(|start| *start > key);
        damage.fold(&shard.keys.end, Ord::min)
    }

    /// The places of the shards that hold any of `keys`.
    pub fn places_of(&self, keys: &KeyRange) -> Range<usize> {
        let first = self.shards.partition_point(|shard| shard.keys.end <= keys.start);
        first..first + self.shards[first..].partition_point(|shard| shard.keys.start < keys.end)
    }

    pub fn shards_of(&self, keys: &KeyRange) -> &[Arc<Shard>] {
        &self.shards[self.places_of(keys)]
    }

    /// The commit after which runs count for `shard`.
    pub fn merge_point(&self, shard: &Shard) -> CommitNo {
        shard.through.max(self.floor)
    }

    /// The keys that give an error, in no order.
    pub fn unreadable(&self) -> impl Iterator<Item = &KeyRange> {
        self.shards.iter().flat_map(|shard| shard.unreadable())
    }

    pub fn can_read(&self, keys: &KeyRange) -> bool {
        let mut unreadable = self.shards_of(keys).iter().flat_map(|shard| shard.unreadable());
        !unreadable.any(|unreadable| range::overlap(unreadable, keys))
    }

    pub fn is_healthy(&self) -> bool {
        self.shards.iter().all(|shard| shard.is_healthy())
    }

    /// Whether it is healthy, but for keys in quarantine that have been merged.
    pub fn is_whole(&self) -> bool {
        let is_past = |damage: &Damage| damage.place == Place::Quarantine { is_merged: true };
        self.shards.iter().all(|shard| shard.behind.is_empty() && shard.damage.iter().all(is_past))
    }

    /// Whether its shards are sound, and cover every key.
    pub fn is_sound(&self) -> bool {
        are_sound(&self.shards) && span(&self.shards) == Some(range::all())
    }

    /// The tree that `update` was taken from, if that is later than this one.
    pub fn updated(&self, TreeUpdate(update): &TreeUpdate) -> Result<Option<Self>, Malformed> {
        if update.version <= self.version {
            return Ok(None);
        }
        let unchanged = self.shards.iter().filter(|shard| update.places_of(&shard.keys).is_empty());
        let mut shards: Vec<_> = unchanged.chain(&*update.shards).cloned().collect();
        shards.sort_by(|a, b| a.keys.start.cmp(&b.keys.start));
        let updated = Self { shards: shards.into(), ..*update };
        if updated.is_sound() { Ok(Some(updated)) } else { Err(Malformed("update of the main tree")) }
    }
}

impl TreeUpdate {
    /// Leaves out what its receiver has been `told` by earlier messages, and notes what it now will be.
    pub fn trim(&mut self, told: &mut u64) {
        let tree = &mut self.0;
        let shards = if tree.version.0 > *told { &tree.shards[..] } else { &[] };
        tree.shards = shards.iter().filter(|shard| shard.version.0 > *told).cloned().collect();
        *told = tree.version.0.max(*told);
    }
}

/// Whether each is sound, and they are in order. There may be gaps between them.
pub fn are_sound(shards: &[Arc<Shard>]) -> bool {
    shards.is_sorted_by(|a, b| a.keys.end <= b.keys.start) && shards.iter().all(|shard| shard.is_sound())
}

/// The keys of them all, if each starts where the one before it ends.
pub fn span(shards: &[Arc<Shard>]) -> Option<KeyRange> {
    let (first, last) = (shards.first()?, shards.last()?);
    let follow = shards.is_sorted_by(|a, b| a.keys.end == b.keys.start);
    follow.then(|| first.keys.start.clone()..last.keys.end.clone())
}

impl Shard {
    pub fn empty(keys: KeyRange, through: CommitNo) -> Self {
        let (version, end) = (TreeVersion(0), keys.start.ino);
        let (root, middle, work, damage, behind) = Default::default();
        Self { keys, version, through, root, middle, end, work, damage, behind }
    }

    pub fn is_healthy(&self) -> bool {
        self.damage.is_empty() && self.behind.is_empty()
    }

    /// The keys that no merge may change.
    pub fn blocked(&self) -> impl Iterator<Item = &KeyRange> {
        self.damage.iter().filter(|damage| !damage.is_in_quarantine()).flat_map(|damage| &damage.keys)
    }

    pub fn in_quarantine(&self) -> impl Iterator<Item = &KeyRange> {
        self.damage.iter().filter(|damage| damage.is_in_quarantine()).flat_map(|damage| &damage.keys)
    }

    /// With no key in quarantine.
    #[must_use]
    pub fn released(mut self) -> Self {
        self.damage.retain(|damage| !damage.is_in_quarantine());
        self
    }

    /// The keys that give an error, in no order.
    pub fn unreadable(&self) -> impl Iterator<Item = &KeyRange> {
        self.damage.iter().flat_map(|damage| &damage.keys).chain(self.behind.iter().map(|(keys, _)| keys))
    }

    /// The middle level's root, unless it can have none of `keys`.
    pub fn middle_for(&self, keys: &KeyRange) -> Option<Ptr> {
        let names = range::kind(keys.start.ino, crate::Kind::Entry);
        self.middle
            .filter(|middle| !middle.has_only_names || keys.end > names.start)
            .map(|middle| middle.root)
    }

    /// Cuts off the keys from inode `at` on, of which it has never held any. That takes no reading or writing.
    pub fn split_off(&mut self, at: Ino) -> Shard {
        let border = Key::inode(at);
        assert!(at >= self.end && self.keys.start < border && border < self.keys.end);
        let upper = Shard { root: None, middle: None, end: at, work: 0, ..self.clone() };
        let upper = upper.narrowed(border.clone()..self.keys.end.clone());
        *self = self.clone().narrowed(self.keys.start.clone()..border);
        upper
    }

    pub(crate) fn narrowed(mut self, keys: KeyRange) -> Self {
        let clip = |range: &mut KeyRange| {
            *range = range::clip(range, &keys);
            !range.is_empty()
        };
        self.behind.retain_mut(|(range, _)| clip(range));
        self.damage.iter_mut().for_each(|damage| damage.keys.retain_mut(clip));
        self.damage.retain(|damage| !damage.keys.is_empty());
        Self { keys, ..self }
    }

    /// Leaders reckon with these numbers, and one that is in the journal would make each of them panic in turn.
    pub(crate) fn check_shape(&self, next_ino: Ino) -> Result<(), Refusal> {
        require!(
            self.end.max(self.keys.start.ino) <= next_ino.next(),
            "a shard has inodes that nobody was given"
        );
        let middle = self.middle.map_or(0, |middle| middle.bytes.max(middle.leaves));
        require!(self.work.max(middle) < MOST_BYTES, "a shard is larger than any merge");
        Ok(())
    }

    fn is_sound(&self) -> bool {
        !self.keys.is_empty()
            && self.unreadable().all(|keys| !keys.is_empty() && range::covers(&self.keys, keys))
            && self.behind.is_sorted_by(|a, b| a.0.end <= b.0.start)
    }
}
