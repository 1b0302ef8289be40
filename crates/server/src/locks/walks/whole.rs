//! Locks every step of a path that a node's kernel is about to follow.
//!
//! The kernel checks each directory's permissions and caches what it sees, so it needs each name and inode under a
//! lock. Left to itself it would ask for them one after another. This is only a head start: the node then answers its
//! kernel as always, so it doesn't matter if the path is wrong, or if what we read without a lock is out of date.
//! So while one step is being recalled we go on by what is committed, and all the recalls are under way together.
//!
//! The kernel hasn't judged the caller yet. So we go only where the user plainly may, or anybody could
//! take locks from other nodes, and time the answers, beneath a directory that is closed to them.

use futures::future::{BoxFuture, OptionFuture};
use shoal_format::inode::{ACCESS_ACL, FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::lock::{Intent, Mode};
use shoal_format::wire::{Aim, Walk};
use shoal_format::{Ino, Key};

use super::{Disconnected, TO_CHANGE, TO_READ, Walker};
use crate::locks::State;

const SEARCH: u16 = 0o1;
const WRITE: u16 = 0o2;
const STICKY: u16 = 0o1000;

impl Walker<'_> {
    /// The kernel has let `user` search the first directory. If the path comes to another lock server's directory, this gives
    /// the number of names that led there, and the directory.
    /// `passed` are the directories that it has come to so far.
    pub(super) fn lock_path<'a>(
        &'a self,
        walk: &'a Walk,
        user: u32,
        mut passed: Vec<Ino>,
    ) -> BoxFuture<'a, Result<Option<(usize, Ino)>, Disconnected>> {
        Box::pin(async move {
            let steps = passed.len();
            let Some(name) = walk.names.get(steps - 1) else { return Ok(None) };
            let (name, is_last) = (Key::entry(passed[steps - 1], name), steps == walk.names.len());
            let doomed =
                if is_last && walk.aim == Aim::Remove { self.removable(&name, user).await? } else { None };
            let adds = is_last && walk.aim == Aim::Add && self.is_addable(&name, user).await?;
            let go_on = async move |entry: Entry| {
                // Renames may lead us round in a circle, and the node could take the first reading for the second grant's.
                if passed.contains(&entry.ino) {
                    return Ok(None);
                }
                if is_last
                    || entry.file_type != FileType::Directory
                    || !self.plainly_may(user, SEARCH, entry.ino).await
                {
                    let intent = if doomed.is_some() { Intent::Write } else { Intent::Pass };
                    return self.lock_file(entry, intent).await.map(|()| None);
                }
                if !self.locks.grants(entry.ino) {
                    return Ok(Some((steps, entry.ino)));
                }
                passed.push(entry.ino);
                self.lock_path(walk, user, passed).await
            };
            let expected = if doomed.is_none() && self.is_anothers(&name)? {
                self.committed_entry(&name).await
            } else {
                doomed
            };
            let locking = self.lock_name(name, if doomed.is_some() || adds { TO_CHANGE } else { TO_READ });
            match expected {
                Some(entry) => Ok(futures::try_join!(locking, go_on(entry))?.1),
                None => OptionFuture::from(locking.await?.map(go_on)).await.unwrap_or(Ok(None)),
            }
        })
    }

    /// Whether a name or its directory must be recalled from a node that may have changed it.
    fn is_anothers(&self, name: &Key) -> Result<bool, Disconnected> {
        self.locks.with_holder(self.holder, |State { table, .. }| {
            let is_anothers =
                |key: &Key| !table.is_settled(&key.only()) && !table.serves(self.holder, key, Intent::Write);
            is_anothers(name) || is_anothers(&Key::inode(name.ino))
        })
    }

    async fn committed_entry(&self, name: &Key) -> Option<Entry> {
        self.entry_in(self.locks.read(name.only(), Mode::Shared).await.as_ref())
    }

    /// The file, if removing it is likely to succeed. A call that fails must take no name for writing: a directory
    /// would be torn from under other machines' working directories.
    async fn removable(&self, name: &Key, user: u32) -> Result<Option<Entry>, Disconnected> {
        if !self.plainly_may(user, SEARCH | WRITE, name.ino).await {
            return Ok(None);
        }
        let is_file = |entry: &Entry| entry.file_type != FileType::Directory;
        Ok(match self.committed_entry(name).await.filter(is_file) {
            None => self.follow(name.clone()).await?.filter(is_file),
            file => file,
        })
    }

    /// The same for making a name. One that is unsettled is left alone, since it may have just been made.
    async fn is_addable(&self, name: &Key, user: u32) -> Result<bool, Disconnected> {
        let is_settled = self.locks.with_holder(self.holder, |state| state.table.is_settled(&name.only()))?;
        Ok(is_settled
            && self.plainly_may(user, SEARCH | WRITE, name.ino).await
            && self.locks.read(name.only(), Mode::Shared).await.is_some_and(|found| found.items.is_empty()))
    }

    /// Whether `user` has the rights `wanted` in a directory, whatever groups it is in.
    async fn plainly_may(&self, user: u32, wanted: u16, dir: Ino) -> bool {
        if user == 0 {
            return true;
        }
        let Some(inode) = self.inode_of(dir).await else { return false };
        let grants = |shift: u16| inode.mode >> shift & wanted == wanted;
        let may_have_acl = inode.spilled_names > 0 || inode.xattrs.get(ACCESS_ACL).is_some();
        let is_for_owners = wanted & WRITE != 0 && inode.mode & STICKY != 0;
        if inode.uid == user { grants(6) } else { grants(3) && grants(0) && !may_have_acl && !is_for_owners }
    }

    async fn inode_of(&self, ino: Ino) -> Option<Inode> {
        let (_, value) = self.locks.read(Key::inode(ino).only(), Mode::Shared).await?.items.pop()?;
        Inode::decode(&value).ok()
    }
}
