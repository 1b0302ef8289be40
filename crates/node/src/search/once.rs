//! Makes an answer that has each path once, and a path for each file, out of passes through the index.
//!
//! A pass gives each file once, but its batches are of different moments. So after a rename a later file can have a path
//! that was given for an earlier one. That path then stands for the later file, and the earlier is *displaced*: it is
//! looked up again, and if it still matches it is given by its new path. That may displace a third.
//!
//! Invariant: every path that has been given stands for one file, which had it during the search, and no file has two.
//!
//! This runs in the program that asks, which also outlasts a pass that is cut short. A mount keeps nothing for it.

use std::collections::BTreeSet;
use std::io;

use shoal_format::Ino;

use super::seen_paths::Given;
use super::{Hit, Query};
use crate::Error;

/// The main pass stops for the displaced files once there are so many.
const MOST_DISPLACED: usize = 256 << 10;

/// The batches of [`Node::search_after`](crate::Node::search_after), directly or through a mount.
pub type Batches<T = Hit> = Box<dyn Iterator<Item = io::Result<Vec<T>>>>;

pub struct Once {
    query: Query,
    on_repeat: OnRepeat,
    /// The last hit of the main pass, until that is complete.
    after: Option<Ino>,
    left: Option<u64>,
    given: Given,
    displaced: BTreeSet<Ino>,
}

/// What becomes of a hit whose path has been given already.
#[derive(PartialEq)]
enum OnRepeat {
    Skip,
    Fail,
    Give,
}

/// A pass that is under way. It may be dropped between two batches, and [`Once::next`] then begins another.
#[derive(Default)]
pub struct Pass(Option<(Batches, Purpose)>);

enum Purpose {
    /// It will give so many more hits at most.
    Main(Option<u64>),
    /// It has dealt with the displaced files up to this one.
    Displaced(Ino),
}

impl Once {
    /// For a caller that goes by the paths alone, or by the inodes if there are no paths.
    pub fn new(query: Query) -> Self {
        let (given, displaced) = Default::default();
        Self { on_repeat: OnRepeat::Skip, after: Some(Ino(0)), left: query.limit, query, given, displaced }
    }

    /// For one that goes by both. The search fails with [`Error::Overtaken`] rather than displace a file.
    pub fn in_pairs(query: Query) -> Self {
        Self { on_repeat: OnRepeat::Fail, ..Self::new(query) }
    }

    /// For one that keeps the last hit for each path. A path comes again whenever it comes to stand for another file.
    pub fn with_corrections(query: Query) -> Self {
        Self { on_repeat: OnRepeat::Give, ..Self::new(query) }
    }

    /// The next hits, perhaps none, or `None` once the answer is complete. If a pass fails, it can be called again.
    pub fn next(
        &mut self,
        Pass(pass): &mut Pass,
        ask: impl FnOnce(Query, Ino) -> io::Result<Batches>,
    ) -> io::Result<Option<Vec<Hit>>> {
        let (mut batches, purpose) = match (pass.take(), self.after, self.displaced.first()) {
            (Some(pass), ..) => pass,
            // A limit of 0 is asked for too, so that a bad query is refused.
            _ if self.left == Some(0) && self.after != Some(Ino(0)) => return Ok(None),
            (None, None, None) => return Ok(None),
            (None, after, Some(first)) if after.is_none() || self.displaced.len() >= MOST_DISPLACED => {
                let before = Ino(first.0 - 1);
                (ask(Query { limit: None, ..self.query.clone() }, before)?, Purpose::Displaced(before))
            }
            (None, after, _) => {
                let query = Query { limit: self.left, ..self.query.clone() };
                (ask(query, after.expect("it isn't complete"))?, Purpose::Main(self.left))
            }
        };
        let (hits, goes_on) = match (purpose, batches.next().transpose()?) {
            (Purpose::Main(most), Some(hits)) => {
                self.after = hits.last().map(|last| last.ino).or(self.after);
                let most = most.map(|most| most.saturating_sub(hits.len() as u64));
                (hits, (self.displaced.len() < MOST_DISPLACED).then_some(Purpose::Main(most)))
            }
            (Purpose::Main(most), None) => {
                // Hits that we left out have counted towards its limit.
                self.after.take_if(|_| most != Some(0) || self.left == Some(0));
                (Vec::new(), None)
            }
            (Purpose::Displaced(done), Some(hits)) => self.find_displaced(done, hits),
            (Purpose::Displaced(done), None) => {
                self.displaced.split_off(&done.next());
                (Vec::new(), None)
            }
        };
        let hits = self.admit(hits)?;
        *pass = goes_on
            .filter(|it| self.left != Some(0) || matches!(it, Purpose::Main(_)))
            .map(|it| (batches, it));
        Ok(Some(hits))
    }

    /// Keeps the displaced files among `hits`. Any that the pass has gone by no longer match.
    fn find_displaced(&mut self, done: Ino, mut hits: Vec<Hit>) -> (Vec<Hit>, Option<Purpose>) {
        let Some(last) = hits.last().map(|last| last.ino) else {
            return (hits, Some(Purpose::Displaced(done)));
        };
        let due = Vec::from_iter(self.displaced.extract_if(done.next()..=last, |_| true));
        hits.retain(|hit| due.binary_search(&hit.ino).is_ok());
        // Otherwise a new pass gets to the next one sooner.
        let is_fruitful = !due.is_empty() && self.displaced.last() > Some(&last);
        (hits, is_fruitful.then_some(Purpose::Displaced(last)))
    }

    /// Keeps the hits whose paths are new, as far as the limit allows.
    fn admit(&mut self, mut hits: Vec<Hit>) -> io::Result<Vec<Hit>> {
        let room = self.left.map_or(usize::MAX, |left| left.try_into().unwrap_or(usize::MAX));
        let mut new = 0;
        if self.query.paths {
            for hit in std::mem::take(&mut hits) {
                if new == room {
                    break;
                }
                let former = self.given.insert(&hit.path, hit.ino)?;
                if former.is_some() && self.on_repeat == OnRepeat::Fail {
                    return Err(io::Error::new(io::ErrorKind::WouldBlock, Error::Overtaken));
                } else if former.is_none() || self.on_repeat == OnRepeat::Give {
                    hits.push(hit);
                }
                self.displaced.extend(former);
                new += usize::from(former.is_none());
            }
        } else {
            hits.truncate(room);
            new = hits.len();
        }
        self.left = self.left.map(|left| left - new as u64);
        Ok(hits)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeMap;
    use std::rc::Rc;

    use super::*;

    /// Each file's name is a number.
    type Files = Rc<RefCell<BTreeMap<Ino, u8>>>;

    /// Of twelve files that are named as they are numbered, in batches of three. `change` comes after the second batch.
    fn search(limit: Option<u64>, breaks_off: bool, change: fn(&mut BTreeMap<Ino, u8>)) -> Vec<u8> {
        let files = Files::new(RefCell::new((1..=12).map(|number| (Ino(number.into()), number)).collect()));
        let ask = |query: Query, mut after: Ino| -> io::Result<Batches> {
            let (files, mut left) = (files.clone(), query.limit.map_or(usize::MAX, |most| most as usize));
            Ok(Box::new(std::iter::from_fn(move || {
                let files = files.borrow();
                let next = files.range(after.next()..).take(left.min(3));
                let hits =
                    Vec::from_iter(next.map(|(&ino, &name)| Hit { ino, path: vec![name], ..Hit::default() }));
                (after, left) = (hits.last()?.ino, left - hits.len());
                Some(Ok(hits))
            })))
        };
        let (mut once, mut pass) = (Once::new(Query { limit, ..Query::tags([]) }), Pass::default());
        let (mut names, mut change) = (Vec::new(), Some(change));
        while let Some(hits) = once.next(&mut pass, ask).unwrap() {
            names.extend(hits.iter().map(|hit| hit.path[0]));
            change.take_if(|_| names.len() == 6).inspect(|change| change(&mut files.borrow_mut()));
            pass.0.take_if(|_| breaks_off);
        }
        names.sort_unstable();
        names
    }

    #[test]
    fn a_correction_takes_no_place_within_the_limit() {
        let hit = |ino, name| Hit { ino: Ino(ino), path: vec![name], ..Hit::default() };
        let hits = vec![hit(1, 1), hit(2, 1), hit(3, 3), hit(4, 4)];
        let mut once = Once::with_corrections(Query { limit: Some(2), ..Query::tags([]) });
        let given = once.next(&mut Pass::default(), |_, _| Ok(Box::new(std::iter::once(Ok(hits.clone())))));
        assert_eq!(given.unwrap().unwrap(), hits[..3]);
    }

    #[test]
    fn renames_neither_repeat_a_path_nor_hide_a_file() {
        let upto = |last: u8| Vec::from_iter(1..=last);
        for breaks_off in [false, true] {
            let search = |limit, change| search(limit, breaks_off, change);
            assert_eq!(search(None, |_| ()), upto(12));
            // Exchanged, rotated either way, and replaced.
            assert_eq!(
                search(None, |files| files.values_mut().for_each(|name| *name = 13 - *name)),
                upto(12)
            );
            assert_eq!(
                search(None, |files| files.values_mut().for_each(|name| *name = *name % 12 + 1)),
                upto(12)
            );
            assert_eq!(
                search(None, |files| files.values_mut().for_each(|name| *name = (*name + 10) % 12 + 1)),
                upto(12)
            );
            assert_eq!(search(None, |files| _ = (files.remove(&Ino(1)), files.insert(Ino(12), 1))), upto(11));
            // What is left out doesn't count towards a limit.
            assert_eq!(
                search(Some(8), |files| _ = (files.remove(&Ino(1)), files.insert(Ino(7), 1))),
                [1, 2, 3, 4, 5, 6, 8, 9]
            );
            assert_eq!(
                search(Some(9), |files| files.values_mut().for_each(|name| *name = 13 - *name)).len(),
                9
            );
            assert_eq!(search(Some(0), |_| ()), upto(0));
        }
    }
}
