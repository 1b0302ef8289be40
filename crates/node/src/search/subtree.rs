//! Lists the files beneath a directory, so that a search of a small one needn't try every match in the volume.
//!
//! Nothing says how much a directory holds. So a listing has a budget, and gives up beyond it, or on any trouble that
//! the index may not have. It is all read in one view, so no rename can hide a file from it. It judges no permissions.

use futures::future::try_join_all;
use shoal_disk::Error::{Lost, Mismatch};
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::wire::View;
use shoal_format::{Ino, Key, KeyRange, Kind};
use shoal_tree::Reach;

use super::metered::Metered;
use crate::{Error, Result};

/// No budget is larger. Their numbers take 8 MiB.
const MAX_ENTRIES: u64 = 1 << 20;
const DIRECTORIES_AT_ONCE: usize = 32;
/// A search first tries a listing when it has turned down so many candidates, and again at four times as many.
const FIRST_WASTE: u64 = 128;
/// The entries that it may list for each of those.
const ENTRIES_PER_WASTE: u64 = 8;

/// Decides when a search tries a listing, so that those which give up cost about what it has wasted anyway.
#[derive(Default)]
pub struct Waste {
    candidates: u64,
    at_last_try: u64,
}

impl Waste {
    pub fn add(&mut self, candidates: u64) {
        self.candidates += candidates;
    }

    /// That of a listing, if one is due.
    pub fn take_budget(&mut self) -> Option<u64> {
        let is_due = self.candidates >= FIRST_WASTE.max(4 * self.at_last_try);
        (is_due && self.at_last_try * ENTRIES_PER_WASTE < MAX_ENTRIES).then(|| {
            self.at_last_try = self.candidates;
            self.candidates * ENTRIES_PER_WASTE
        })
    }
}

/// An inode for each name beneath `top`, in no order. `None` if it gave up.
pub async fn list(core: &Metered, top: Ino, budget: u64) -> Result<Option<Vec<Ino>>> {
    core.own.commit(core).await?;
    match read(core, top, budget.min(MAX_ENTRIES) as usize).await {
        Err(Error::Retry | Error::Disk(Mismatch(_) | Lost)) => Ok(None),
        listed => listed,
    }
}

async fn read(core: &Metered, top: Ino, budget: usize) -> Result<Option<Vec<Ino>>> {
    let (mut inos, mut listing) = (Vec::new(), Listing::of(top));
    while inos.len() <= budget {
        let Some(entries) = listing.next(core).await? else { return Ok(Some(inos)) };
        inos.extend(entries.into_iter().map(|(_, ino)| ino));
    }
    Ok(None)
}

/// Goes through the committed names beneath a directory.
pub struct Listing {
    unread: Vec<KeyRange>,
    /// Fixed by the next read, if there is none.
    pub view: Option<View>,
}

impl Listing {
    pub fn of(top: Ino) -> Self {
        Self { unread: vec![range::kind(top, Kind::Entry)], view: None }
    }

    /// Some more names, in order, each with its inode. After an error it stands where it stood.
    pub async fn next(&mut self, core: &Metered) -> Result<Option<Vec<(Key, Ino)>>> {
        let first = self.unread.len().saturating_sub(DIRECTORIES_AT_ONCE);
        let mut ranges = self.unread[first..].to_vec();
        if ranges.is_empty() {
            return Ok(None);
        }
        // A directory that has moved between two views can be met twice.
        ranges.sort_by(|a, b| a.start.cmp(&b.start));
        ranges.dedup_by_key(|keys| keys.start.ino);
        let (view, layers) = core.locate(ranges.clone(), self.view).await?;
        self.view = Some(view);
        let scans = ranges.iter().map(|keys| layers.scan_far(&core.volume, keys.clone(), Reach::SCAN));
        let scanned = try_join_all(Vec::from_iter(scans)).await?;
        let (mut names, mut unread) = (Vec::new(), Vec::new());
        for (keys, (covered, entries)) in ranges.into_iter().zip(scanned) {
            for (name, entry) in entries {
                let Entry { ino, file_type } = Entry::decode(&entry)?;
                names.push((name, ino));
                unread.extend((file_type == FileType::Directory).then(|| range::kind(ino, Kind::Entry)));
            }
            unread.extend(Some(covered.end..keys.end).filter(|rest| !rest.is_empty()));
        }
        self.unread.splice(first.., unread);
        Ok(Some(names))
    }
}
