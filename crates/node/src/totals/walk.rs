//! Counts what is beneath a directory, from the committed items, and with no locks.
//!
//! It lists many directories at once, and reads their inodes in order. It stays in one view for as long as that lasts, and
//! then goes on in the latest. So, like `find`, a long walk can miss a file that is moved meanwhile. It counts none twice.

use futures::future::try_join_all;
use roaring::RoaringTreemap;
use shoal_disk::Error::Mismatch;
use shoal_env::Mark;
use shoal_format::inode::{ACCESS_ACL, Inode};
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::totals::{Amount, ByUser};
use shoal_format::{Ino, Key, KeyRange, Kind, pieces};
use shoal_tree::Reach;

use crate::items::viewer::Viewer;
use crate::state::Core;
use crate::{Caller, Error, Result};

/// The most that one step takes. Each failure halves them, since the leader names only so many runs at a time.
const DIRECTORIES_AT_ONCE: usize = 128;
const INODES_AT_ONCE: usize = 16 << 10;
const MOST_FAILURES: u32 = INODES_AT_ONCE.ilog2();

struct Walk<'a> {
    viewer: Viewer<'a>,
    caller: &'a Caller,
    /// Recent ones.
    failures: u32,
    seen: RoaringTreemap,
    unread: Vec<Ino>,
    unlisted: Vec<KeyRange>,
    found: ByUser,
    /// The directories that the caller may not enter.
    shut: u64,
}

/// With how many directories the caller may not enter.
pub async fn count(core: &Core, top: Ino, caller: &Caller) -> Result<(ByUser, u64)> {
    if top == Ino::VOLUME || i64::try_from(top.0).is_err() {
        return Err(Error::NotFound);
    }
    core.env.mark(Mark::CountedByWalk);
    let walk = walk(core, vec![top], caller, true).await?;
    match walk.found.values().copied().sum() {
        Amount::NONE => Err(Error::NotFound),
        Amount { directories: 0, .. } => Err(Error::NotDir),
        _ => Ok((walk.found, walk.shut)),
    }
}

/// How many of these directories the caller may not enter.
pub async fn count_shut(core: &Core, dirs: Vec<Ino>, caller: &Caller) -> Result<u64> {
    Ok(walk(core, dirs, caller, false).await?.shut)
}

async fn walk<'a>(core: &'a Core, unread: Vec<Ino>, caller: &'a Caller, descends: bool) -> Result<Walk<'a>> {
    let (failures, unlisted, found, shut) = Default::default();
    let mut walk = Walk {
        viewer: Viewer::new(core),
        caller,
        failures,
        seen: unread.iter().map(|ino| ino.0).collect(),
        unread,
        unlisted,
        found,
        shut,
    };
    while !walk.unread.is_empty() || descends && !walk.unlisted.is_empty() {
        let is_to_read = !descends || walk.unlisted.is_empty() || walk.unread.len() >= INODES_AT_ONCE;
        match if is_to_read { walk.read().await } else { walk.list().await } {
            Ok(()) => walk.failures = walk.failures.saturating_sub(1),
            Err(Error::Retry | Error::Disk(Mismatch(_))) if walk.failures < MOST_FAILURES => {
                (walk.viewer, walk.failures) = (Viewer::new(core), walk.failures + 1)
            }
            Err(error) => return Err(error),
        }
        shoal_env::yield_now().await;
    }
    Ok(walk)
}

/// A step that fails changes nothing.
impl Walk<'_> {
    async fn list(&mut self) -> Result<()> {
        let first = self.unlisted.len().saturating_sub((DIRECTORIES_AT_ONCE >> self.failures).max(1));
        let mut ranges = self.unlisted[first..].to_vec();
        ranges.sort_by_key(|names| names.start.ino);
        let layers = self.viewer.locate(ranges.clone()).await?;
        let (volume, reach) = (
            &self.viewer.core.volume,
            if first == 0 { Reach::listing(&self.viewer.core.settings) } else { Reach::SCAN },
        );
        let scans = Vec::from_iter(ranges.iter().map(|names| layers.scan_far(volume, names.clone(), reach)));
        let scanned = try_join_all(scans).await?;

        self.unlisted.truncate(first);
        for (names, (covered, entries)) in ranges.into_iter().zip(scanned) {
            for (_, entry) in entries {
                let ino = Entry::decode(&entry)?.ino;
                self.unread.extend(self.seen.insert(ino.0).then_some(ino));
            }
            self.unlisted.extend(Some(covered.end..names.end).filter(|rest| !rest.is_empty()));
        }
        Ok(())
    }

    async fn read(&mut self) -> Result<()> {
        self.unread.sort_unstable();
        let first = self.unread.len().saturating_sub(INODES_AT_ONCE >> self.failures);
        let keys = Vec::from_iter(self.unread[first..].iter().copied().map(Key::inode));
        let (mut found, mut dirs) = (ByUser::new(), Vec::new());
        for (key, inode) in keys.iter().zip(self.viewer.get(&keys).await?) {
            let inode = inode.as_deref().map(Inode::decode).transpose()?;
            let Some(inode) = inode.as_ref().filter(|inode| inode.nlink > 0) else { continue };
            *found.entry(inode.uid).or_default() += Amount::of(inode);
            if inode.is_dir() && (self.caller.reads_everything || self.may_enter(key.ino, inode).await?) {
                dirs.push(range::kind(key.ino, Kind::Entry));
            }
        }

        self.unread.truncate(first);
        self.shut += found.values().map(|it| it.directories as u64).sum::<u64>() - dirs.len() as u64;
        self.unlisted.extend(dirs);
        found.into_iter().for_each(|(uid, amount)| *self.found.entry(uid).or_default() += amount);
        Ok(())
    }

    async fn may_enter(&mut self, ino: Ino, dir: &Inode) -> Result<bool> {
        let mut acl = dir.xattrs.get(ACCESS_ACL).map(Vec::from);
        if acl.is_none() && dir.spilled_names > 0 {
            // The first piece sorts last.
            let keys =
                Vec::from_iter(pieces::later_keys(ino, ACCESS_ACL).chain([Key::xattr(ino, ACCESS_ACL)]));
            let mut pieces = self.viewer.get(&keys).await?;
            pieces.rotate_right(1);
            acl = pieces[0].is_some().then(|| pieces.into_iter().flatten().flatten().collect());
        }
        Ok(self.caller.may_enter(dir, acl.as_deref()))
    }
}
