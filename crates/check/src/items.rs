//! The current items: each shard of the main tree, with its middle level and the runs after its merge point laid over it.
//!
//! A crash under backlog can leave tens of thousands of runs that all touch one busy directory, and
//! a cursor on each would hold a page of each. So the runs are instead folded one at a time, oldest
//! first, into a *window* of keys, whose end is pulled in whenever it grows too large.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use shoal_disk::{Caching, Result};
use shoal_format::key::range;
use shoal_format::record::Run;
use shoal_format::shard::{Place, Shard};
use shoal_format::{CommitNo, Ino, Key, KeyRange, Kind, Ledger};

use crate::pass::Subject;
use crate::report::{demand, found};
use crate::space::Owner;
use crate::tally::Tally;
use crate::walk::{Bounds, Tree, Walk};

/// A range that ends at this inode takes in every key from there on, even one that makes no sense.
pub const END: Ino = Ino(u64::MAX);
/// What a window spends on an item, beyond its bytes.
const ITEM_OVERHEAD: usize = 128;

/// So many runs have their way to a window read at once. One after another, each would take a few round trips.
const FETCHED: usize = 64;

/// `None` is a tombstone.
type Changes = BTreeMap<Key, Option<Vec<u8>>>;

pub struct Items<'a> {
    subject: &'a Subject,
    caching: Caching,
    /// What lies beyond the window.
    rest: KeyRange,
    changes: Changes,
    /// The window's shard has no key from this inode on.
    end: Ino,
    /// That shard within the window, until that is all read.
    main: Option<Walk<'a>>,
    /// The main tree's next item, if it has been read.
    held: Option<(Key, Vec<u8>)>,
}

impl<'a> Items<'a> {
    pub fn new(subject: &'a Subject, range: KeyRange, caching: Caching) -> Self {
        Self { subject, caching, rest: range, changes: Changes::new(), end: END, main: None, held: None }
    }

    /// With a tally, the main tree's pages are checked on the way. Runs have jobs of their own.
    pub async fn next(&mut self, mut tally: Option<&mut Tally>) -> Result<Option<(Key, Vec<u8>)>> {
        loop {
            self.read_main(tally.as_deref_mut()).await?;
            let first = |change: &Key| self.held.as_ref().is_none_or(|(held, _)| change <= held);
            if let Some(change) = self.changes.first_entry().filter(|change| first(change.key())) {
                let (key, value) = change.remove_entry();
                self.held.take_if(|(held, _)| *held == key);
                if let Some(value) = value {
                    return Ok(Some((key, value)));
                }
            } else if self.held.is_some() || self.rest.is_empty() {
                return Ok(self.held.take());
            } else {
                self.open_window().await?;
            }
        }
    }

    async fn read_main(&mut self, mut tally: Option<&mut Tally>) -> Result<()> {
        while let (None, Some(main)) = (&self.held, &mut self.main) {
            let Some((key, value)) = main.next(tally.as_deref_mut()).await? else {
                self.main = None;
                break;
            };
            match (Key::decode(key), value, &mut tally) {
                (Ok(key), Some(value), tally) => {
                    if let Some(tally) = tally.as_mut().filter(|_| key.ino >= self.end) {
                        found!(
                            tally.problems,
                            Structure,
                            "the main tree has {key:?} beyond its end, where readers miss it"
                        );
                    }
                    self.held = Some((key, value.to_vec()));
                }
                (Ok(key), None, Some(tally)) => {
                    found!(tally.problems, Structure, "the main tree has a tombstone for {key:?}");
                }
                (Err(why), _, Some(tally)) => {
                    found!(tally.problems, Structure, "the main tree has a {why}: {}", key.escape_ascii());
                }
                (_, _, None) => {}
            }
        }
        Ok(())
    }

    async fn open_window(&mut self) -> Result<()> {
        let Subject { volume, state, limits, .. } = self.subject;
        let size =
            |key: &Key, value: Option<&[u8]>| ITEM_OVERHEAD + key.rest.len() + value.map_or(0, <[u8]>::len);
        let shard = state.catalog.main.shard_of(&self.rest.start);
        let (mut window, mut bytes) = (range::clip(&self.rest, &shard.keys), 0);
        let runs =
            state.catalog.all_runs().map(|(number, run)| (tree_of(*number, run), Some((*number, run))));
        let touches = |run: Option<(CommitNo, &Arc<Run>)>, window: &KeyRange| {
            let is_within = |touch: &KeyRange| touch.start < window.end;
            run.is_none_or(|(_, run)| first_touch_after(run, &window.start).is_some_and(is_within))
        };
        let trees = middles_of(shard).map(|(tree, _)| (tree, None)).chain(runs);
        let trees = Vec::from_iter(trees.filter(|(_, run)| touches(*run, &window)));
        for (at, &(tree, run)) in trees.iter().enumerate() {
            if at % FETCHED == 0 && trees.len() > 1 {
                // These walks only fill the cache. One that was kept waiting would hold up others who want its pages.
                let next = trees[at..].iter().take(FETCHED).filter(|(_, run)| touches(*run, &window));
                let walks = next.map(|(tree, _)| Walk::new(volume, *tree, bounds(&window), Caching::Keep));
                try_join_all(Vec::from_iter(walks.map(Walk::fetch_first))).await?;
            }
            if !touches(run, &window) {
                continue;
            }
            let mut walk = Walk::new(volume, tree, bounds(&window), Caching::Keep);
            while let Some((key, value)) = walk.next(None).await? {
                let Ok(key) = Key::decode(key) else { continue };
                if key >= window.end {
                    break;
                }
                let behind = shard.behind.iter().find(|(keys, _)| keys.contains(&key));
                if run.is_some_and(|(number, _)| number <= behind.map_or(shard.through, |(_, point)| *point))
                {
                    continue;
                }
                bytes += size(&key, value);
                self.changes.insert(key, value.map(<[u8]>::to_vec));
                // The first key always stays, so every window makes headway.
                if bytes > limits.window_bytes && self.changes.len() > 1 {
                    window.end =
                        self.changes.keys().nth(self.changes.len() / 2).expect("there are two").clone();
                    self.changes.split_off(&window.end);
                    bytes = self.changes.iter().map(|(key, value)| size(key, value.as_deref())).sum();
                }
            }
        }
        let main = Tree { root: shard.root, owner: Owner::MainTree, space: None };
        self.main = Some(Walk::within(volume, main, bounds(&shard.keys), bounds(&window), self.caching));
        (self.end, self.rest.start) = (shard.end, window.end);
        Ok(())
    }
}

/// Checks a run by itself, whether or not later ones override it.
pub async fn check_run(subject: &Subject, number: CommitNo, run: &Run, tally: &mut Tally) -> Result<()> {
    let tree = tree_of(number, run);
    run.space.iter().for_each(|extent| tally.claim(extent, tree.owner));
    let mut walk = Walk::new(&subject.volume, tree, Bounds::default(), Caching::Skip);
    let mut singles: BTreeSet<_> = run
        .touches
        .iter()
        .map(|touch| &touch.keys)
        .filter(|keys| range::is_single(keys))
        .map(|keys| &keys.start)
        .collect();
    let known = tally.problems.count();
    let mut ledgers = vec![Ledger::default(); run.touches.len()];
    while let Some((key, _)) = walk.next(Some(tally)).await? {
        match Key::decode(key).inspect(|key| _ = singles.remove(key)) {
            Ok(key) if first_touch_after(run, &key).is_some_and(|touch| touch.contains(&key)) => {
                ledgers[run.touches.partition_point(|touch| touch.keys.end <= key)] += walk.change();
            }
            Ok(key) => found!(
                tally.problems,
                Structure,
                "{} has {key:?} outside the ranges that it touches, where readers miss it",
                tree.owner
            ),
            Err(why) => {
                found!(tally.problems, Structure, "{} has a {why}: {}", tree.owner, key.escape_ascii())
            }
        }
    }
    if let Some(key) = singles.first().filter(|_| tally.problems.count() == known) {
        found!(
            tally.problems,
            Structure,
            "{} claims {key:?} but lacks it, and so hides older runs",
            tree.owner
        );
    }
    let unbalanced = run.touches.iter().zip(ledgers).find(|(touch, ledger)| touch.ledger != *ledger);
    if let Some((touch, _)) = unbalanced.filter(|_| tally.problems.count() == known) {
        let first = &touch.keys.start;
        found!(
            tally.problems,
            Ledger,
            "the range from {first:?} of {} doesn't add up, so no merge can take it",
            tree.owner
        );
    }
    Ok(())
}

/// Checks a shard's middle level by itself.
pub async fn check_middle(subject: &Subject, shard: &Shard, tally: &mut Tally) -> Result<()> {
    for (tree, has_only_names) in middles_of(shard) {
        let mut walk = Walk::new(&subject.volume, tree, Bounds::default(), Caching::Skip);
        let (known, mut owed) = (tally.problems.count(), Ledger::default());
        while let Some((key, _)) = walk.next(Some(tally)).await? {
            let is_found = |key: Key| {
                shard.keys.contains(&key)
                    && key.ino < shard.end
                    && (key.kind == Kind::Entry || !has_only_names)
            };
            demand!(
                tally.problems,
                Key::decode(key).is_ok_and(is_found),
                Structure,
                "the middle level has a key that readers miss: {}",
                key.escape_ascii()
            );
            owed += walk.change();
        }
        let booked = shard.middle.filter(|middle| Some(middle.root) == tree.root).map(|middle| middle.owed);
        demand!(
            tally.problems,
            booked.is_none_or(|booked| booked == owed) || tally.problems.count() > known,
            Ledger,
            "the middle level of the shard from {:?} doesn't hold what it owes",
            shard.keys.start
        );
    }
    Ok(())
}

/// The level, and the parts of earlier ones that damage has kept out of it. The flag is `has_only_names`.
fn middles_of(shard: &Shard) -> impl Iterator<Item = (Tree<'static>, bool)> {
    let damaged =
        shard.damage.iter().filter(|damage| damage.place == Place::Middle).map(|it| (it.block, false));
    let roots = damaged.chain(shard.middle.map(|middle| (middle.root, middle.has_only_names)));
    roots.map(|(root, has_only_names)| {
        (Tree { root: Some(root), owner: Owner::Middle, space: None }, has_only_names)
    })
}

fn tree_of(number: CommitNo, run: &Run) -> Tree<'_> {
    Tree { root: Some(run.root), owner: Owner::Run(number), space: Some(&run.space) }
}

/// The first of the run's ranges that ends after `key`.
fn first_touch_after<'a>(run: &'a Run, key: &Key) -> Option<&'a KeyRange> {
    run.touches.get(run.touches.partition_point(|touch| touch.keys.end <= *key)).map(|touch| &touch.keys)
}

fn bounds(range: &KeyRange) -> Bounds {
    let start = if range.start == Key::inode(Ino::VOLUME) { Vec::new() } else { range.start.encode() };
    Bounds { start, end: (range.end != Key::inode(END)).then(|| range.end.encode()) }
}
