//! How much to ask for along with what an operation needs.
//!
//! Any answer is safe. Too little costs a round trip for each file; too much costs other nodes a
//! recall each. So a wish is wide where there is evidence that the neighbours will be wanted next.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Need};
use shoal_format::{Incarnation, Ino, Key, KeyRange, Kind};

/// Requests further apart than this are not steps of one walk.
const STRIDE: Duration = Duration::from_millis(250);
/// A series that must be asked for more often than this is not ours alone.
const SERIES_TRIES: u32 = 8;
const STEM_TRIES: u32 = 3;
/// About one for each of a node's writers.
const STEMS: usize = 32;

#[derive(Default)]
pub struct Wishes {
    /// The last inode that we had to ask for, when, and how many of its group came just before it.
    walk: (Ino, Instant, u32),
    series: BTreeMap<Ino, Series>,
    /// Of the latest series, in any directories.
    stems: Vec<Vec<u8>>,
    /// Since when we have been asking for a stem in a directory, and how often.
    stem_tries: BTreeMap<Key, (Instant, u32)>,
}

/// The names that we add to one busy directory.
struct Series {
    last: Key,
    since: Instant,
    tries: u32,
}

impl Wishes {
    /// `is_busy` says that we hold the inode jointly.
    pub fn need(&mut self, range: KeyRange, intent: Intent, is_busy: bool, now: Instant) -> Need {
        let key = &range.start;
        let wish = match key.kind {
            Kind::Orphan => range::orphans(key.as_orphan().map_or(Incarnation(0), |(keeper, _)| keeper)),
            Kind::Open => range.clone(),
            Kind::Entry if is_busy => self.series_of(&range, now).unwrap_or_else(|| range.clone()),
            Kind::Entry => range::kind(key.ino, Kind::Entry),
            _ if self.is_walking(key.ino, now) => range::group(key.ino),
            _ => range::whole(key.ino),
        };
        Need { range, intent, wish }
    }

    /// Notes a name that we are changing under a lock of its own.
    pub fn note_name(&mut self, name: &Key, now: Instant) {
        let series = self.series.entry(name.ino).or_insert_with(|| Series {
            last: name.clone(),
            since: now,
            tries: 0,
        });
        series.last = name.clone();
    }

    pub fn forget_older_than(&mut self, age: Duration, now: Instant) {
        self.series.retain(|_, series| now - series.since < age);
        self.stem_tries.retain(|_, (since, _)| now - *since < age);
    }

    /// If a name is mostly like the last that we added, all the names that differ from both only in
    /// a number at the end: `n17-` for `n17-0041` after `n17-0007`. A stem that has been found in one
    /// directory is tried at once in the next. Random names get a lock each.
    fn series_of(&mut self, keys: &KeyRange, now: Instant) -> Option<KeyRange> {
        let (dir, name) = (keys.start.ino, &keys.start.rest);
        if keys.end != keys.start.next() {
            return None;
        }
        let is_its_stem =
            |stem: &&Vec<u8>| name.starts_with(stem) && name.get(stem.len()).is_some_and(u8::is_ascii_digit);
        let known = self.stems.iter().rev().find(is_its_stem).map(Vec::len);
        if let Some(series) = known.and_then(|len| self.try_stem(dir, &name[..len], now)) {
            return Some(series);
        }
        let series = self.series.get_mut(&dir)?;
        let shared = name.iter().zip(&series.last.rest).take_while(|(a, b)| a == b).count();
        if 2 * shared < name.len() || series.last == keys.start || series.tries >= SERIES_TRIES {
            return None;
        }
        series.tries += 1;
        let stem = name[..shared].iter().rposition(|byte| !byte.is_ascii_digit()).map(|last| &name[..=last]);
        if let Some(stem) = stem.filter(|stem| !self.stems.iter().any(|known| known == stem)) {
            self.stems.drain(..self.stems.len().saturating_sub(STEMS - 1));
            self.stems.push(stem.to_vec());
        }
        // If that stem turns out to be other nodes' too, we keep to what the two names share.
        stem.and_then(|stem| self.try_stem(dir, stem, now)).or_else(|| starting_with(dir, &name[..shared]))
    }

    fn try_stem(&mut self, dir: Ino, stem: &[u8], now: Instant) -> Option<KeyRange> {
        let (_, tries) = self.stem_tries.entry(Key::entry(dir, stem)).or_insert((now, 0));
        *tries = tries.saturating_add(1);
        starting_with(dir, stem).filter(|_| *tries <= STEM_TRIES)
    }

    /// One file here and there is no reason to take its neighbours from a node that is using them.
    /// Three in a row are: somebody is walking a directory.
    fn is_walking(&mut self, ino: Ino, now: Instant) -> bool {
        let (last, then, steps) = self.walk;
        let follows = range::group(last) == range::group(ino) && now - then < STRIDE;
        self.walk = (ino, now, if follows { steps + u32::from(last != ino) } else { 0 });
        self.walk.2 >= 2 && range::group(ino) != range::group(Ino::VOLUME)
    }
}

fn starting_with(dir: Ino, prefix: &[u8]) -> Option<KeyRange> {
    let (&last, front) = prefix.split_last()?;
    Some(Key::entry(dir, prefix)..Key::entry(dir, &[front, &[last.checked_add(1)?]].concat()))
}
