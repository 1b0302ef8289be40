//! Finding, moving and forgetting names, with our picture of the kernel's (`known`) kept in step.

use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Actor, Attr, Entry, Error, FileType, New, OuterCache, Rename, Result};

use super::Mounted;
use crate::moves::Work;
use crate::owners::Asker;
use crate::{callers, outside, reach};

impl Mounted {
    pub async fn lookup(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        if let Some(ticket) = self.rings.look_up_ticket(asker, dir, name) {
            return ticket;
        }
        if let Some(ino) = reach::by_private_name(asker.thread, name) {
            return self.node.find(ino).await;
        }
        let is_last = !matches!(name, b"." | b"..")
            && self.whole_paths.may_pay(&self.node, dir, name)
            && !Box::pin(self.whole_paths.lock(&self.node, asker, dir, name)).await;
        let found = self.look_up_one(asker, dir, name).await;
        let entry = found.as_ref().ok().map(|found| Entry { ino: found.ino, file_type: found.file_type });
        if !matches!(name, b"." | b"..") {
            self.sightings.note_lookup(asker, dir, name, entry, self.node.env().now());
        }
        // A rename's own lookup can't move a directory.
        if found.as_ref().is_err_and(|error| *error != Error::NotFound) || self.moves.has_met(asker.thread) {
            self.sightings.note_failure(asker);
        }
        if found.as_ref().is_ok_and(|found| found.file_type == FileType::Directory) {
            self.whole_paths.note_passage(dir);
        } else if is_last {
            self.whole_paths.note_end(dir, self.node.env().now());
        }
        // Our own threads look a file up on their way to its mark.
        if let Ok(found) = &found
            && self.revoker.setters.is_marked(found.ino)
            && !outside::is_calling(asker.thread)
        {
            self.spare_mark(found.ino).await;
        }
        found
    }

    async fn look_up_one(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        let _under_way = self.moves.begin(Work::Request(self.node.env().now()));
        let found = match name {
            // The kernel asks for the dots only to open a file handle, and for `.` of any type of file.
            b"." => return self.node.find(dir).await,
            b".." => return self.node.find(self.node.parent(dir).await?).await,
            _ => self.retries.lookup(&self.node, asker.thread, dir, name).await?,
        };
        // If both of a rename's names lead to one file, the kernel reports success without asking us.
        if let Some((old, _)) =
            self.sightings.source(asker, dir, name).filter(|(_, old)| old.ino == found.ino)
            && Box::pin(self.node.are_both(found.ino, [(old.0, &old.1), (dir, name)])).await != Ok(true)
        {
            self.withhold(found.ino);
            // If it takes the new name to be free, it does ask, and the node decides. "Stale" works only once in a call.
            let is_plain = found.file_type != FileType::Directory
                && self.node.env().blocking(move || callers::renames_one_way(asker.thread)).await;
            return Err(if is_plain { Error::NotFound } else { Error::Stale });
        }
        if self.known.has_moved(&found, dir) {
            if !outside::is_calling(asker.thread) {
                self.moves.note(asker.thread, found.ino, self.node.env().now());
            }
            self.revoker.make_way(found.ino);
            if self.known.is_beneath(dir, found.ino) {
                self.withhold(found.ino);
                return Err(Error::Stale);
            }
        }
        Ok(found)
    }

    /// Makes a file of any type.
    pub async fn make(&self, asker: Asker, dir: Ino, name: &[u8], new: New<'_>) -> Result<Attr> {
        let _under_way = self.moves.begin_change(self.node.env().now());
        self.sightings.take(asker, dir, name);
        let attr = self.node.create_as(&self.actor(asker, [dir]), dir, name, new).await?;
        self.rings.grant(asker, dir, name, &new).await;
        Ok(attr)
    }

    pub async fn unlink(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<()> {
        let _under_way = self.moves.begin_change(self.node.env().now());
        let seen = self.sightings.take(asker, dir, name).map(|seen| seen.ino);
        self.node.unlink_as(&self.actor(asker, seen.into_iter().chain([dir])), dir, name).await
    }

    pub async fn rmdir(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<()> {
        let _under_way = self.moves.begin_change(self.node.env().now());
        let seen = self.sightings.take(asker, dir, name).map(|seen| seen.ino);
        self.node.rmdir_as(&self.actor(asker, seen.into_iter().chain([dir])), dir, name, seen).await
    }

    pub async fn rename(
        &self,
        asker: Asker,
        (dir, old): (Ino, &[u8]),
        (new_dir, new): (Ino, &[u8]),
        how: Rename,
    ) -> Result<()> {
        let under_way = self.moves.begin_change(self.node.env().now());
        let seen = [(dir, old), (new_dir, new)].map(|(dir, name)| self.sightings.take(asker, dir, name));
        let told =
            |dir, seen: Option<Entry>| self.kept_modes.told(seen.map(|it| it.ino).into_iter().chain([dir]));
        let at_old = asker.actor(told(dir, seen[0]));
        let at_new = Actor { told: told(new_dir, seen[1]), ..at_old.clone() };
        let directories = seen.map(|seen| Some(seen.filter(|it| it.file_type == FileType::Directory)?.ino));
        // The kernel marks for good a directory that it takes to be replaced. One that it moves wrongly can be moved back.
        let doomed = directories[1].filter(|_| how != Rename::Exchange);
        let moved = self.node.rename_as([&at_old, &at_new], (dir, old), (new_dir, new), how, doomed).await?;
        drop(under_way);
        self.known.renamed((dir, old.to_vec()), (new_dir, new.to_vec()), how == Rename::Exchange);
        for other in directories.into_iter().flatten().filter(|seen| !moved.contains(seen)) {
            self.node.env().detach(Lane::Prompt, self.revoker.follow_move(other));
        }
        for directory in moved {
            let _announcing = self.moves.begin(Work::Announcement);
            self.node.owner_known(directory).await?;
        }
        Ok(())
    }

    /// The node has counted a lookup that the kernel won't hear of, and so will never forget.
    pub(super) fn withhold(&self, ino: Ino) {
        let gone = self.let_go([(ino, 1)].into_iter());
        self.warden.forget(gone.into_iter());
    }

    /// Gives the files that the kernel no longer has.
    fn let_go(&self, lookups: impl Iterator<Item = (Ino, u64)>) -> Vec<Ino> {
        self.kept_sizes.forget(|| self.kept_modes.forget(|| self.node.forget(lookups)))
    }

    pub fn forget(&self, forgotten: impl Iterator<Item = (Ino, u64)> + Clone) {
        forgotten.clone().for_each(|(ino, count)| self.known.forget(ino, count));
        let gone = self.let_go(forgotten);
        self.held.forget(&gone);
        self.copiers.forget(&gone);
        self.revoker.setters.forget(&gone);
        self.revoker.seekers.forget(&gone);
        self.warden.forget(gone.into_iter());
    }
}
