//! Locks every step of a path that a node's kernel is about to follow.
//!
//! The kernel checks each directory's permissions and caches what it sees, so it needs each name and inode under a
//! lock. Left to itself it would ask for them one after another. This is only a head start: the node then answers its
//! kernel as always, so it doesn't matter if the path is wrong, or if what we read without a lock is out of date.
//!
//! The kernel hasn't judged the caller yet. So we go only where the user plainly may, or anybody could
//! take locks from other nodes, and time the answers, beneath a directory that is closed to them.

use shoal_format::inode::{ACCESS_ACL, FileType, Inode};
use shoal_format::lock::{Intent, Mode};
use shoal_format::wire::{Aim, Walk};
use shoal_format::{Ino, Key};

use super::{Disconnected, TO_CHANGE, TO_READ, Walker};

const SEARCH: u16 = 0o1;
const WRITE: u16 = 0o2;
const STICKY: u16 = 0o1000;

impl Walker<'_> {
    /// The kernel has let `user` search the first directory. If the path comes to another lock server's directory, this gives
    /// the number of names that led there, and the directory.
    pub(super) async fn lock_path(
        &mut self,
        walk: &Walk,
        user: u32,
    ) -> Result<Option<(usize, Ino)>, Disconnected> {
        let (mut dir, mut rest) = (walk.from, &walk.names[..]);
        while let Some(name) = rest.split_off_first() {
            let name = Key::entry(dir, name);
            // Renames may lead us round in a circle, and the node could take the first reading for the second grant's.
            if self.found.iter().any(|found| found.keys.start == name) {
                break;
            }
            let removes =
                rest.is_empty() && walk.aim == Aim::Remove && self.is_removable(&name, user).await?;
            let adds = rest.is_empty() && walk.aim == Aim::Add && self.is_addable(&name, user).await?;
            let intents = if removes || adds { TO_CHANGE } else { TO_READ };
            let Some(entry) = self.lock_name(name, intents).await? else { break };
            let goes_on = entry.file_type == FileType::Directory && !rest.is_empty();
            if !goes_on || !self.plainly_may(user, SEARCH, entry.ino).await {
                self.lock_file(entry, if removes { Intent::Write } else { Intent::Pass }).await?;
                break;
            }
            dir = entry.ino;
            if !self.locks.grants(dir) {
                return Ok(Some((walk.names.len() - rest.len(), dir)));
            }
        }
        Ok(None)
    }

    /// Whether removing a file is likely to succeed. A call that fails must take no name for writing: a directory
    /// would be torn from under other machines' working directories.
    async fn is_removable(&mut self, name: &Key, user: u32) -> Result<bool, Disconnected> {
        Ok(self.plainly_may(user, SEARCH | WRITE, name.ino).await
            && self.follow(name.clone()).await?.is_some_and(|entry| entry.file_type != FileType::Directory))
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
