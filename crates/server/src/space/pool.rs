//! The free space at hand that nobody has borrowed, and who may have how much of it.

use std::collections::BTreeSet;
use std::ops::Range;

use shoal_format::free::is_large;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::{DiskAddr, Extent, ExtentSet};

/// Longer than a sector, and no longer than an ordinary page needs.
const SHORT_HOLES: Range<u64> = 2 * SECTOR..9 * SECTOR;
const STRIPE: u64 = 16 << 20;

/// What space is wanted for. Each may dig deeper into the reserve than those before it, because
/// each is what gives space back to those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Data,
    Log,
    /// For a helping server, which may sit on it.
    Helping,
    /// And for data that replaces as much.
    Deleting,
    Compacting,
    /// See [`Budget::need_of_deleting`](super::Budget::need_of_deleting).
    DeletingLast,
    Merging,
    Checkpoint,
    /// Of a compaction's input, which frees more than it takes.
    Cutting,
    FreeTree,
}

impl Need {
    /// The sixteenths of the reserve that it must leave: in all, and in large extents.
    pub(super) fn leaves(self) -> (u64, u64) {
        match self {
            Need::Data | Need::Helping => (16, 16),
            Need::Log => (16, 10),
            Need::Deleting => (8, 6),
            Need::Compacting => (6, 4),
            Need::DeletingLast => (3, 2),
            Need::Merging => (2, 2),
            Need::Checkpoint | Need::Cutting => (1, 0),
            Need::FreeTree => (0, 0),
        }
    }

    /// Pages of the copy-on-write trees are small and freed one by one, so they both leave fragments
    /// and use them up. Everything else is better off in one piece.
    fn likes_crumbs(self) -> bool {
        matches!(self, Need::Merging | Need::FreeTree)
    }
}

/// Only as a last resort does anybody cut into the reserve's large extents. Nothing joins fragments up
/// again on a full volume, and checkpoints and items that are longer than a sector can't do without them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resort {
    First,
    Last,
}

pub struct Pool {
    space: ExtentSet,
    /// For each disk, its extents by length.
    by_size: Vec<BTreeSet<(u64, DiskAddr)>>,
    large_bytes: u64,
    /// The part of the reserve that is kept at hand.
    pub reserve: u64,
    /// Whoever fills the pool has no more large extents to put in it.
    pub is_out_of_large: bool,
    /// Disks take turns. Files' data has its own, or the server's blocks could keep it off a disk.
    turn: usize,
    data_turn: usize,
    /// What came back from rest and hasn't been used since. Only for counting.
    recycled: ExtentSet,
    /// The disks that are leaving or avoided, and their space, which counts for nothing and is on its way to the free tree.
    shunned: BTreeSet<usize>,
    aside: ExtentSet,
}

impl Pool {
    pub fn new(space: &ExtentSet, reserve: u64) -> Self {
        let (empty, recycled) = Default::default();
        let mut pool = Self {
            space: empty,
            by_size: Vec::new(),
            large_bytes: 0,
            reserve,
            is_out_of_large: false,
            turn: 0,
            data_turn: 0,
            recycled,
            shunned: BTreeSet::new(),
            aside: ExtentSet::default(),
        };
        space.iter().for_each(|extent| pool.insert(extent));
        pool
    }

    pub fn shunned(&self) -> &BTreeSet<usize> {
        &self.shunned
    }

    pub fn shun(&mut self, disks: BTreeSet<usize>) {
        let mut space = std::mem::take(&mut self.aside);
        space.extend(disks.iter().flat_map(|disk| self.take_within(Extent::whole_disk(*disk))));
        self.shunned = disks;
        space.iter().for_each(|extent| self.insert(extent));
    }

    /// For a settlement that has nothing else. Only that can bring the other disks' space to hand.
    fn take_aside(&mut self, len: u64) -> Option<Extent> {
        let taken = self.aside.iter().find(|extent| extent.len >= len)?.split_front(len);
        self.aside.remove(taken);
        Some(taken)
    }

    pub fn bytes(&self) -> u64 {
        self.space.bytes()
    }

    pub fn large_bytes(&self) -> u64 {
        self.large_bytes
    }

    pub fn extents(&self) -> usize {
        self.space.len()
    }

    /// Whether the only large extents are the reserve's.
    pub fn is_fragmented(&self) -> bool {
        self.is_out_of_large && self.large_bytes < self.reserve + MIN_LOG_EXTENT
    }

    /// As for [`shoal_disk::Space::longest`].
    pub fn longest_fragment(&self) -> Option<u64> {
        let longest = |disk: &BTreeSet<(u64, DiskAddr)>| {
            Some(disk.range(..(MIN_LOG_EXTENT, DiskAddr(0))).next_back()?.0)
        };
        // The few that are longer are better left to pages that can't be split.
        if self.is_fragmented() && self.large_bytes < self.reserve / 4 {
            // But short holes are used whole while there are plenty. Split pages compress less, so deleting would take space.
            let holes = || self.by_size.iter().map(|disk| between(disk, &SHORT_HOLES));
            let mut bytes = 0;
            let are_plenty = holes().flatten().any(|hole| {
                bytes += hole.len;
                bytes > self.reserve / 8
            });
            let longest = holes().filter_map(|mut holes| holes.next_back()).map(|hole| hole.len).max();
            return longest.filter(|_| are_plenty).or(Some(SECTOR));
        }
        self.is_fragmented().then(|| self.by_size.iter().filter_map(longest).max())?
    }

    /// Whether a good part of the reserve is in use.
    pub fn is_depleted(&self) -> bool {
        self.bytes() < self.reserve / 4 * 3
    }

    /// The longest piece that `need` may have, even as a last resort.
    pub fn longest_for(&self, need: Need) -> Option<Extent> {
        let (in_all, in_large) = need.leaves();
        let (most, most_of_large) =
            (self.spare(self.bytes(), in_all), self.spare(self.large_bytes, in_large));
        let longest = |lengths, most| {
            let ends = self.by_size.iter().filter_map(|disk| between(disk, &lengths).next_back());
            ends.max_by_key(|extent| extent.len).map(|mut extent| extent.split_front(most))
        };
        let pieces =
            [longest(MIN_LOG_EXTENT..u64::MAX, most.min(most_of_large)), longest(0..MIN_LOG_EXTENT, most)];
        pieces.into_iter().flatten().filter(|piece| piece.len > 0).max_by_key(|piece| piece.len)
    }

    pub fn take_longest(&mut self, need: Need, least: u64, most: u64) -> Option<Extent> {
        let Some(mut longest) = self.longest_for(need).filter(|longest| longest.len >= least) else {
            return self.take(need, Resort::Last, least, most.max(least));
        };
        let taken = longest.split_front(most.max(least));
        self.remove(taken);
        Some(taken)
    }

    /// The whole sectors that `have` has above so many sixteenths of the reserve.
    fn spare(&self, have: u64, sixteenths: u64) -> u64 {
        have.saturating_sub(self.reserve / 16 * sixteenths) / SECTOR * SECTOR
    }

    pub fn insert(&mut self, extent: Extent) {
        assert!(!self.space.overlaps(extent), "{extent} is in the pool twice");
        if self.shunned.contains(&extent.start.disk()) {
            self.recycled.remove(extent);
            return self.aside.insert(extent);
        }
        let before = extent.start.0.checked_sub(1).map(DiskAddr);
        for neighbour in before.into_iter().chain([extent.end()]) {
            if let Some(neighbour) = self.space.around(neighbour) {
                self.unlist(neighbour);
            }
        }
        self.space.insert(extent);
        self.space.around(extent.start).into_iter().for_each(|joined| self.list(joined));
    }

    /// The smallest extent that will do, so that space which was used before goes first.
    pub fn take(&mut self, need: Need, resort: Resort, least: u64, most: u64) -> Option<Extent> {
        let (in_all, in_large) = need.leaves();
        let in_large = match resort {
            Resort::First => 16,
            // A page that can't be split holds up every merge, and all who come after can do with fragments.
            Resort::Last if need == Need::Merging && least > SECTOR => 0,
            Resort::Last => in_large,
        };
        let most = most.min(self.spare(self.bytes(), in_all));
        let most_of_large = most.min(self.spare(self.large_bytes, in_large));
        let turn = if need == Need::Data { self.data_turn } else { self.turn };
        let smallest = |pool: &Self, least: u64| {
            let disks = pool.by_size.len();
            let fits = (0..disks)
                .filter_map(|i| pool.by_size[(turn + i) % disks].range((least, DiskAddr(0))..).next());
            let mut fits = fits.map(|&(len, start)| Extent { start, len });
            fits.find(|&extent| least <= if is_large(extent) { most_of_large } else { most })
        };
        // A file that stays keeps the extent around it in pieces for good.
        let spares_large = need == Need::Data && self.is_out_of_large && 2 * self.large_bytes < self.bytes();
        let in_one_piece = (!need.likes_crumbs() && !spares_large)
            .then(|| smallest(self, least.max(MIN_LOG_EXTENT)))
            .flatten();
        let Some(whole) = in_one_piece.or_else(|| smallest(self, least)) else {
            return ((need, resort) == (Need::FreeTree, Resort::Last)).then(|| self.take_aside(least))?;
        };
        *(if need == Need::Data { &mut self.data_turn } else { &mut self.turn }) = whole.start.disk() + 1;
        let taken =
            Extent { len: whole.len.min(if is_large(whole) { most_of_large } else { most }), ..whole };
        self.remove(taken);
        Some(taken)
    }

    /// For a node's grant that is being gathered from pieces, of which `last` is the latest. It stays on that one's disk
    /// for a stripe, since a commit waits for the slowest of the stores that it writes to.
    pub fn take_beside(
        &mut self,
        need: Need,
        (grant, last): (&ExtentSet, Extent),
        least: u64,
        most: u64,
    ) -> Option<Extent> {
        let there = grant.iter().filter(|piece| piece.start.disk() == last.start.disk());
        if there.map(|piece| piece.len).sum::<u64>() < STRIPE {
            *(if need == Need::Data { &mut self.data_turn } else { &mut self.turn }) = last.start.disk();
        }
        self.take(need, Resort::First, least, most)
    }

    /// The bytes in extents of these lengths.
    pub fn bytes_between(&self, lengths: &Range<u64>) -> u64 {
        self.by_size.iter().flat_map(|disk| between(disk, lengths)).map(|extent| extent.len).sum()
    }

    /// About so many `bytes` in extents of these lengths, from each disk in turn, and the smallest first.
    pub fn take_between(
        &mut self,
        need: Need,
        lengths: &Range<u64>,
        bytes: u64,
        most_extents: usize,
    ) -> Vec<Extent> {
        let (mut taken, mut left, disks) = (Vec::new(), bytes, self.by_size.len());
        let share = (bytes / disks.max(1) as u64).next_multiple_of(SECTOR).max(lengths.start);
        while left >= lengths.start && taken.len() < most_extents {
            let fits = |i| between(&self.by_size[(self.turn + i) % disks], lengths).next();
            let Some(mut whole) = (0..disks).find_map(fits) else { break };
            let (is_large, (in_all, in_large)) = (is_large(whole), need.leaves());
            let piece = if is_large { whole.split_front(share) } else { whole };
            let can_spare = |have: u64, sixteenths| have >= piece.len + self.reserve / 16 * sixteenths;
            if !can_spare(self.bytes(), in_all) || is_large && !can_spare(self.large_bytes, in_large) {
                break;
            }
            self.remove(piece);
            (self.turn, left) = (piece.start.disk() + 1, left.saturating_sub(piece.len));
            taken.push(piece);
        }
        taken
    }

    /// Takes out the smallest extents beyond `most_extents`, and the ends of the largest beyond
    /// `most_bytes`, in at most `limit` pieces. No large one goes for their number: the reserve is among them.
    pub fn take_excess(&mut self, most_extents: usize, most_bytes: u64, limit: usize) -> ExtentSet {
        let mut excess = ExtentSet::default();
        let each_disk = most_bytes / 2 / self.by_size.len().max(1) as u64 / SECTOR * SECTOR;
        if self.bytes() >= self.reserve / 4 {
            excess.extend(self.aside.iter().take(limit));
            self.aside.remove_all(&excess);
        }
        for _ in excess.len()..limit {
            let smallest = self.by_size.iter().filter_map(BTreeSet::first).min();
            let smallest = smallest.map(|&(len, start)| Extent { start, len }).filter(|it| !is_large(*it));
            let piece = if self.extents() > most_extents && smallest.is_some() {
                smallest
            } else if self.bytes() > most_bytes {
                self.by_size.iter().filter_map(BTreeSet::last).max().map(|&(len, start)| {
                    let kept = if len > each_disk { each_disk } else { 0 };
                    Extent { start: start + kept, len: len - kept }
                })
            } else {
                None
            };
            let Some(piece) = piece else { break };
            self.remove(piece);
            self.recycled.remove(piece);
            excess.insert(piece);
        }
        excess
    }

    /// Takes out whatever is there of `extent`.
    pub fn take_within(&mut self, extent: Extent) -> Vec<Extent> {
        let parts = Vec::from_iter(self.space.within(extent));
        parts.iter().for_each(|part| self.remove(*part));
        parts
    }

    pub fn note_recycled(&mut self, extents: impl Iterator<Item = Extent>) {
        self.recycled.extend(extents);
    }

    /// How much of `used` had been used before.
    pub fn count_reuse(&mut self, used: &ExtentSet) -> u64 {
        let before = self.recycled.bytes();
        self.recycled.remove_all(used);
        before - self.recycled.bytes()
    }

    fn remove(&mut self, part: Extent) {
        let whole = self.space.around(part.start).expect("only what is there is taken");
        self.unlist(whole);
        self.space.remove(part);
        self.list(Extent { start: whole.start, len: part.start.0 - whole.start.0 });
        self.list(Extent { start: part.end(), len: whole.end().0 - part.end().0 });
    }

    fn list(&mut self, extent: Extent) {
        if extent.len > 0 {
            self.by_size.resize_with(self.by_size.len().max(extent.start.disk() + 1), BTreeSet::new);
            self.by_size[extent.start.disk()].insert((extent.len, extent.start));
            self.large_bytes += if is_large(extent) { extent.len } else { 0 };
        }
    }

    fn unlist(&mut self, extent: Extent) {
        self.by_size[extent.start.disk()].remove(&(extent.len, extent.start));
        self.large_bytes -= if is_large(extent) { extent.len } else { 0 };
    }
}

fn between(
    by_size: &BTreeSet<(u64, DiskAddr)>,
    lengths: &Range<u64>,
) -> impl DoubleEndedIterator<Item = Extent> {
    let extents = by_size.range((lengths.start, DiskAddr(0))..(lengths.end, DiskAddr(0)));
    extents.map(|&(len, start)| Extent { start, len })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_of_many_pieces_stays_on_one_disk_for_a_stripe() {
        let piece = |disk, at| Extent { start: DiskAddr::new(disk, at * STRIPE), len: STRIPE / 4 };
        let pieces = (0..8).flat_map(|disk| (0..8).map(move |at| piece(disk, at)));
        let mut pool = Pool::new(&pieces.collect(), 0);
        let mut taken = vec![pool.take(Need::Data, Resort::First, SECTOR, STRIPE).unwrap()];
        for last in 0..7 {
            let grant = (&taken.iter().copied().collect(), taken[last]);
            taken.extend(pool.take_beside(Need::Data, grant, SECTOR, STRIPE));
        }
        assert_eq!(Vec::from_iter(taken.iter().map(|it| it.start.disk())), [0, 0, 0, 0, 1, 1, 1, 1]);
    }
}
