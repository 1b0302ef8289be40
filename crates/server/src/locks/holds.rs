//! The table of held ranges.
//!
//! A holder that departs is only marked, and its holds are ignored from then on. Finding them at
//! once would take a scan of the table for each of a thousand nodes that leave together.

use rangemap::RangeMap;
use shoal_format::key::range;
use shoal_format::lock::{Mode, Release};
use shoal_format::{Ino, Key, KeyRange, Kind};
use smallvec::SmallVec;

/// Ranges that one call of [`Holds::tidy`] looks at, and that a grant is widened over on each side.
const STEP: usize = 4096;
const WIDEN_STEP: usize = 64;

/// One connection of one node. A node that reconnects declares its locks anew, as a new holder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder(u32);

impl Holder {
    pub const NOBODY: Holder = Holder(u32::MAX);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hold {
    pub holder: Holder,
    pub mode: Mode,
    /// Of the grant that gave it.
    pub serial: u64,
}

/// Sorted by holder, so that equal sets are equal and their ranges join up.
type Set = SmallVec<[Hold; 1]>;

#[derive(Default)]
pub struct Holds {
    table: RangeMap<Key, Set>,
    /// By holder: its last grant's serial, or `None` once it has departed.
    serials: Vec<Option<u64>>,
    /// Where tidying goes on, while there is any to do.
    untidy_from: Option<Key>,
}

impl Holds {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn enter(&mut self) -> Holder {
        self.serials.push(Some(0));
        Holder(self.serials.len() as u32 - 1)
    }

    pub fn depart(&mut self, holder: Holder) {
        self.serials[holder.0 as usize] = None;
        self.untidy_from = Some(Key::inode(Ino(0)));
    }

    pub fn next_serial(&mut self, holder: Holder) -> u64 {
        let serial =
            self.serials[holder.0 as usize].as_mut().expect("nothing is granted to a departed holder");
        *serial += 1;
        *serial
    }

    fn live<'a>(&'a self, set: &'a Set) -> impl Iterator<Item = &'a Hold> {
        set.iter().filter(|hold| self.serials[hold.holder.0 as usize].is_some())
    }

    pub fn over<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = &'a Hold> {
        self.table.overlapping(keys).flat_map(|(_, set)| self.live(set))
    }

    pub fn exclusive<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        let is_exclusive = |set| self.live(set).any(|hold| hold.mode == Mode::Exclusive);
        self.table
            .overlapping(keys)
            .filter(move |(_, set)| is_exclusive(set))
            .map(|(part, _)| range::clip(part, keys))
    }

    pub fn mode_of(&self, holder: Holder, key: &Key) -> Option<Mode> {
        let set = self.table.get(key)?;
        set.binary_search_by_key(&holder, |hold| hold.holder).ok().map(|at| set[at].mode)
    }

    /// The holds that must go before `holder` can have `keys` in `mode`. Its own can be among them:
    /// between joint and shared, it must first commit its stamp or drop what it has cached.
    pub fn blocking<'a>(
        &'a self,
        holder: Holder,
        keys: &'a KeyRange,
        mode: Mode,
    ) -> impl Iterator<Item = &'a Hold> {
        self.over(keys).filter(move |hold| match hold.holder == holder {
            true => mode != Mode::Exclusive && (hold.mode == Mode::Joint) != (mode == Mode::Joint),
            false => !hold.mode.allows(mode),
        })
    }

    /// As much of `wish` around `keys` as can be given with no recall.
    pub fn widen(&self, holder: Holder, keys: &KeyRange, mut wish: KeyRange, mode: Mode) -> KeyRange {
        let bars = |(seen, (_, set)): &(usize, (&KeyRange, &Set))| {
            let bars =
                |hold: &Hold| !(hold.mode.allows(mode) || hold.holder == holder && hold.mode != Mode::Joint);
            *seen >= WIDEN_STEP || self.live(set).any(bars)
        };
        let (below, above) = (wish.start.clone()..keys.start.clone(), keys.end.clone()..wish.end.clone());
        if !below.is_empty()
            && let Some((_, (part, _))) = self.table.overlapping(&below).rev().enumerate().find(bars)
        {
            avoid(&mut wish, keys, &range::clip(part, &below));
        }
        if !above.is_empty()
            && let Some((_, (part, _))) = self.table.overlapping(&above).enumerate().find(bars)
        {
            avoid(&mut wish, keys, &range::clip(part, &above));
        }
        wish
    }

    /// What `holder` has exclusively stays so.
    pub fn give(&mut self, holder: Holder, serial: u64, keys: &KeyRange, mode: Mode) {
        let given = Hold { holder, mode, serial };
        let held = self.parts(keys);
        self.table.insert(keys.clone(), SmallVec::from_buf([given]));
        for (part, mut set) in held {
            match set.binary_search_by_key(&holder, |hold| hold.holder) {
                Ok(at) => set[at] = Hold { mode: mode.max(set[at].mode), ..given },
                Err(at) => set.insert(at, given),
            }
            self.table.insert(part, set);
        }
    }

    pub fn take_back(&mut self, holder: Holder, release: &Release) {
        for (part, mut set) in self.parts(&release.range) {
            let Some(at) = set.iter().position(|hold| hold.holder == holder && hold.serial <= release.seen)
            else {
                continue;
            };
            match set[at].mode {
                Mode::Shared if release.keep_shared => continue,
                Mode::Exclusive if release.keep_shared => set[at].mode = Mode::Shared,
                _ => drop(set.remove(at)),
            }
            self.put(part, set);
        }
    }

    /// Clears some of what departed holders left.
    pub fn tidy(&mut self) {
        let Some(from) = self.untidy_from.take() else { return };
        let rest = from..Key::first(Ino(u64::MAX), Kind::Open);
        let mut parts = self.table.overlapping(&rest);
        let littered = parts.by_ref().take(STEP).filter(|(_, set)| self.live(set).count() < set.len());
        let cleaned: Vec<_> =
            littered.map(|(part, set)| (part.clone(), self.live(set).copied().collect())).collect();
        self.untidy_from = parts.next().map(|(part, _)| part.start.clone());
        cleaned.into_iter().for_each(|(part, set)| self.put(part, set));
    }

    /// The held parts of `keys`, with their live holds.
    fn parts(&self, keys: &KeyRange) -> Vec<(KeyRange, Set)> {
        self.table
            .overlapping(keys)
            .map(|(part, set)| (range::clip(part, keys), self.live(set).copied().collect()))
            .collect()
    }

    fn put(&mut self, part: KeyRange, set: Set) {
        if set.is_empty() { self.table.remove(part) } else { self.table.insert(part, set) }
    }
}

/// Shrinks `wish`, which holds `keys`, until it has no more of `obstacle` than `keys` has.
pub fn avoid(wish: &mut KeyRange, keys: &KeyRange, obstacle: &KeyRange) {
    if obstacle.start < keys.start && obstacle.end > wish.start {
        wish.start = (&obstacle.end).min(&keys.start).clone();
    }
    if obstacle.end > keys.end && obstacle.start < wish.end {
        wish.end = (&obstacle.start).max(&keys.end).clone();
    }
}
