//! The held ranges, found by key or by holder.
//!
//! A hold is never split by another holder's, so giving or taking back a range costs only as much as
//! its own holder has there. A holder that departs is marked, and its holds are ignored until they
//! have been cleared away.
//!
//! Invariants: one holder's ranges don't overlap, whatever their modes; and `by_key` has exactly the
//! ranges that `by_holder` has.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use shoal_format::key::range;
use shoal_format::lock::{Mode, Release};
use shoal_format::{Key, KeyRange};
use smallvec::SmallVec;

use super::BATCH;
use super::index::Index;

const MODES: [Mode; 3] = [Mode::Shared, Mode::Joint, Mode::Exclusive];

/// One connection of one node. A node that reconnects declares its locks anew, as a new holder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder(u32);

#[derive(Default)]
pub struct Holds {
    /// One index for each mode, so that a search meets only the holds that can be in its way.
    by_key: [Index; 3],
    by_holder: BTreeMap<Holder, Held>,
    entered: u32,
    lookups: Cell<u64>,
}

/// What one holder has.
#[derive(Default)]
struct Held {
    /// For each mode, by first key: the end, and the serial of the grant that gave it.
    ranges: [BTreeMap<Key, (Key, u64)>; 3],
    last_serial: u64,
    has_departed: bool,
}

struct Hold {
    keys: KeyRange,
    mode: Mode,
    serial: u64,
}

impl Held {
    fn overlapping<'a>(&'a self, keys: &'a KeyRange, mode: Mode) -> impl Iterator<Item = Hold> {
        // They don't overlap, so going backwards their ends fall too.
        let before_end = self.ranges[mode as usize].range(..&keys.end).rev();
        before_end.take_while(|(_, (end, _))| *end > keys.start).map(move |(start, (end, serial))| Hold {
            keys: start.clone()..end.clone(),
            mode,
            serial: *serial,
        })
    }

    fn has(&self, keys: &KeyRange, mode: Mode) -> bool {
        let last = self.ranges[mode as usize].range(..&keys.end).next_back();
        !self.has_departed && last.is_some_and(|(_, (end, _))| *end > keys.start)
    }
}

/// Whether a hold must go before a request is granted. The asker's own can be in the way: between
/// joint and shared, it must first commit its stamp or drop what it has cached.
fn is_in_the_way(held: Mode, wanted: Mode, is_own: bool) -> bool {
    match is_own {
        true => wanted != Mode::Exclusive && (held == Mode::Joint) != (wanted == Mode::Joint),
        false => !held.allows(wanted),
    }
}

impl Holds {
    pub fn len(&self) -> usize {
        self.by_key.iter().map(Index::len).sum()
    }

    pub fn steps(&self) -> u64 {
        self.lookups.get() + self.by_key.iter().map(Index::steps).sum::<u64>()
    }

    pub fn enter(&mut self) -> Holder {
        self.entered += 1;
        self.by_holder.insert(Holder(self.entered), Held::default());
        Holder(self.entered)
    }

    pub fn depart(&mut self, holder: Holder) {
        self.by_holder.entry(holder).and_modify(|held| held.has_departed = true);
    }

    /// Removes a batch of what a departed holder had, and shows each to `visit`. True once nothing is left.
    pub fn clear_some(&mut self, holder: Holder, mut visit: impl FnMut(KeyRange)) -> bool {
        let Some(held) = self.by_holder.get_mut(&holder) else { return true };
        assert!(held.has_departed);
        for (ranges, index) in held.ranges.iter_mut().zip(&mut self.by_key) {
            for (start, (end, _)) in std::iter::from_fn(|| ranges.pop_first()).take(BATCH) {
                index.remove(&start, holder);
                visit(start..end);
            }
        }
        let is_clear = held.ranges.iter().all(BTreeMap::is_empty);
        if is_clear {
            self.by_holder.remove(&holder);
        }
        is_clear
    }

    fn live(&self, holder: Holder) -> Option<&Held> {
        self.lookups.set(self.lookups.get() + 1);
        self.by_holder.get(&holder).filter(|held| !held.has_departed)
    }

    pub fn is_live(&self, holder: Holder) -> bool {
        self.live(holder).is_some()
    }

    fn held_mut(&mut self, holder: Holder) -> &mut Held {
        self.by_holder.get_mut(&holder).expect("the holder has entered")
    }

    pub fn last_serial(&self, holder: Holder) -> u64 {
        self.by_holder.get(&holder).map_or(u64::MAX, |held| held.last_serial)
    }

    pub fn next_serial(&mut self, holder: Holder) -> u64 {
        let held = self.held_mut(holder);
        assert!(!held.has_departed, "nothing is granted to a departed holder");
        held.last_serial += 1;
        held.last_serial
    }

    /// Whether nobody has any of `keys`, not even a holder that has just departed.
    pub fn is_vacant(&self, keys: &KeyRange) -> bool {
        !self.by_key.iter().any(|index| index.holders(keys).next().is_some())
    }

    pub fn has(&self, holder: Holder, keys: &KeyRange, mode: Mode) -> bool {
        self.live(holder).is_some_and(|held| held.has(keys, mode))
    }

    pub fn has_any(&self, holder: Holder, keys: &KeyRange) -> bool {
        self.live(holder).is_some_and(|held| MODES.iter().any(|mode| held.has(keys, *mode)))
    }

    /// Those that have some of `keys` in `mode`. Where there are many holds, it asks each holder instead.
    pub fn holders(&self, keys: &KeyRange, mode: Mode) -> BTreeSet<Holder> {
        let mut found = BTreeSet::new();
        for (seen, holder) in self.by_key[mode as usize].holders(keys).enumerate() {
            if seen > self.by_holder.len() {
                return self
                    .by_holder
                    .keys()
                    .copied()
                    .filter(|holder| self.has(*holder, keys, mode))
                    .collect();
            }
            found.extend(self.is_live(holder).then_some(holder));
        }
        found
    }

    pub fn all_holders(&self, keys: &KeyRange) -> BTreeSet<Holder> {
        MODES.iter().flat_map(|mode| self.holders(keys, *mode)).collect()
    }

    /// Who must give something up before `asker` can have `keys` in `mode`, and in which mode they hold it.
    pub fn blockers(&self, asker: Holder, keys: &KeyRange, mode: Mode) -> Vec<(Holder, Mode)> {
        let mut blockers = Vec::new();
        for held in MODES.into_iter().filter(|held| !held.allows(mode)) {
            let holders = self.holders(keys, held).into_iter();
            let holders = holders.filter(|holder| is_in_the_way(held, mode, *holder == asker));
            blockers.extend(holders.map(|holder| (holder, held)));
        }
        blockers
    }

    /// The modes in which `holder` is among the [`Holds::blockers`].
    pub fn blocks(
        &self,
        holder: Holder,
        asker: Holder,
        keys: &KeyRange,
        mode: Mode,
    ) -> impl Iterator<Item = Mode> {
        let blocks =
            move |held: &Mode| is_in_the_way(*held, mode, holder == asker) && self.has(holder, keys, *held);
        MODES.into_iter().filter(blocks)
    }

    /// Visits some of the parts of `keys` that are held exclusively. Gives the part that is left to look at.
    pub fn visit_exclusive(&self, keys: &KeyRange, mut visit: impl FnMut(KeyRange)) -> Option<KeyRange> {
        self.by_key[Mode::Exclusive as usize].visit_some(keys, |held, holder| {
            if self.is_live(holder) {
                visit(range::clip(held, keys));
            }
        })
    }

    /// Shrinks `wish`, which holds `keys`, to what can be given with no recall.
    pub fn narrow(&self, asker: Holder, keys: &KeyRange, wish: &mut KeyRange, mode: Mode) {
        for held in MODES.into_iter().filter(|held| !held.allows(mode)) {
            let bars = |holder| (holder != asker || held == Mode::Joint) && self.is_live(holder);
            self.by_key[held as usize].narrow(wish, keys, bars);
        }
    }

    /// What `holder` has in a stronger mode stays so.
    pub fn give(&mut self, holder: Holder, serial: u64, keys: &KeyRange, mode: Mode) {
        let held = &self.by_holder[&holder];
        let mut earlier: SmallVec<[Hold; 2]> =
            MODES.iter().flat_map(|mode| held.overlapping(keys, *mode)).collect();
        earlier.sort_by(|a, b| a.keys.start.cmp(&b.keys.start));
        let mut from = keys.start.clone();
        for hold in earlier {
            let part = self.cut(holder, &hold, keys);
            if hold.mode > mode {
                let before = std::mem::replace(&mut from, part.end.clone())..part.start.clone();
                self.add(holder, Hold { keys: before, mode, serial });
                self.add(holder, Hold { keys: part, mode: hold.mode, serial });
            }
        }
        self.add(holder, Hold { keys: from..keys.end.clone(), mode, serial });
    }

    /// Carries out a release, or a batch from its end. Gives the part of its range that is left.
    pub fn take_back(&mut self, holder: Holder, release: &Release) -> Option<KeyRange> {
        let held = self.by_holder.get(&holder)?;
        let (mut holds, mut done_from) = (SmallVec::<[Hold; 2]>::new(), release.range.start.clone());
        for mode in MODES.into_iter().filter(|mode| !(release.keep_shared && *mode == Mode::Shared)) {
            let mut found = held.overlapping(&release.range, mode);
            holds.extend(found.by_ref().take(BATCH));
            if let Some(left) = found.next() {
                done_from = done_from.max(left.keys.end);
            }
        }
        *self.lookups.get_mut() += holds.len() as u64;
        for hold in holds.iter().filter(|hold| hold.serial <= release.seen) {
            let keys = self.cut(holder, hold, &release.range);
            if release.keep_shared && hold.mode == Mode::Exclusive {
                self.add(holder, Hold { keys, mode: Mode::Shared, serial: hold.serial });
            }
        }
        Some(release.range.start.clone()..done_from).filter(|left| !left.is_empty())
    }

    /// Removes the part of `hold` that is within `keys`, and gives that part.
    fn cut(&mut self, holder: Holder, hold: &Hold, keys: &KeyRange) -> KeyRange {
        self.held_mut(holder).ranges[hold.mode as usize].remove(&hold.keys.start);
        self.by_key[hold.mode as usize].remove(&hold.keys.start, holder);
        for (start, end) in [(&hold.keys.start, &keys.start), (&keys.end, &hold.keys.end)] {
            if start < end {
                self.add(holder, Hold { keys: start.clone()..end.clone(), ..*hold });
            }
        }
        range::clip(&hold.keys, keys)
    }

    fn add(&mut self, holder: Holder, Hold { keys, mode, serial }: Hold) {
        if !keys.is_empty() {
            self.held_mut(holder).ranges[mode as usize]
                .insert(keys.start.clone(), (keys.end.clone(), serial));
            self.by_key[mode as usize].insert(keys, holder);
        }
    }
}
