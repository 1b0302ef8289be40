//! Keeps from deletion every file that a fenced node may have open, for as long as it may come back.
//!
//! A file with no name is freed by whoever holds its `Open` key exclusively. A node opens files under locks that it
//! already has, and tells nobody. So all that is known is that its open files are among those whose keys it held, and
//! none of those keys is granted exclusively. A table that never heard what it held keeps every file that there was.
//! Once the node has been away for `absence_timeout`, only [the files that it has listed](shoal_format::open_files) are kept.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use shoal_format::key::range;
use shoal_format::state::State;
use shoal_format::{Incarnation, Ino, Key, KeyRange};

use super::{Holder, Table};

#[derive(Default)]
pub struct Away(BTreeMap<Incarnation, Kept>);

struct Kept {
    /// No file had this number, or a later one, when the node was closed.
    end: Ino,
    held: Held,
    /// It is no longer away, and `held` is its own list.
    is_listed: bool,
}

enum Held {
    Unknown,
    /// Gathered as this holder's locks are cleared away.
    SoFar(Holder, RangeSet<Ino>),
    Known(RangeSet<Ino>),
}

/// The files whose `Open` keys are within `keys`. That key is the last of each.
pub fn files_within(keys: &KeyRange) -> std::ops::Range<Ino> {
    let has_last = keys.end > Key::open(keys.end.ino);
    let has_first = keys.start <= Key::open(keys.start.ino);
    Ino(keys.start.ino.0 + u64::from(!has_first))..Ino(keys.end.ino.0 + u64::from(has_last))
}

impl Away {
    /// Whether `keys` must not be granted exclusively.
    pub fn bars(&self, keys: &KeyRange) -> bool {
        let files = files_within(keys);
        let keeps = |kept: &Kept| match &kept.held {
            Held::Known(held) => held.overlaps(&files),
            _ => files.start < kept.end,
        };
        !files.is_empty() && self.0.values().any(keeps)
    }

    /// Shrinks `wish`, which holds `keys`, to what may be granted exclusively.
    pub fn narrow(&self, keys: &KeyRange, wish: &mut KeyRange) {
        if self.bars(wish) {
            let stored = Key::inode(keys.start.ino)..Key::open(keys.start.ino).max(keys.end.clone());
            *wish = range::clip(wish, &stored);
        }
    }

    /// Where to note the keys that are cleared away of `holder`, if they are wanted.
    pub fn gatherer(&mut self, holder: Holder) -> impl FnMut(KeyRange) {
        let mut held = self.0.values_mut().find_map(|kept| match &mut kept.held {
            Held::SoFar(of, held) if *of == holder => Some(held),
            _ => None,
        });
        move |keys| {
            if let Some((held, files)) =
                held.as_mut().zip(Some(files_within(&keys)).filter(|it| !it.is_empty()))
            {
                held.insert(files);
            }
        }
    }

    /// Nothing is left of `holder`. True if fewer files are kept for that.
    pub fn cleared(&mut self, holder: Holder) -> bool {
        self.0.values_mut().any(|kept| match &mut kept.held {
            Held::SoFar(of, held) if *of == holder => {
                kept.held = Held::Known(std::mem::take(held));
                true
            }
            _ => false,
        })
    }
}

impl Table {
    /// For a fenced node, before `holder` departs. That must have all its locks, or be `None`.
    pub fn keep_open_files(&mut self, who: Incarnation, holder: Option<Holder>, end: Ino) {
        let held = holder.map_or(Held::Unknown, |holder| Held::SoFar(holder, RangeSet::new()));
        self.away.0.insert(who, Kept { end, held, is_listed: false });
    }

    /// Lets go of the files of all nodes but those that are still away, and those that absent ones have listed.
    pub fn keep_for_absent(&mut self, state: &State) {
        let (mut absent, mut has_let_go) = (state.absent(), false);
        absent.retain(|who, _| !state.away.contains_key(who));
        self.away.0.retain(|who, kept| {
            let stays = state.away.contains_key(who) || kept.is_listed && absent.remove(who).is_some();
            has_let_go |= !stays;
            stays
        });
        for (who, opener) in absent {
            let held = Held::Known(opener.list.files.into_iter().collect());
            self.away.0.insert(who, Kept { end: Ino(0), held, is_listed: true });
        }
        if has_let_go {
            self.sweep();
            self.work();
        }
    }
}
