//! Finding, moving and forgetting names, with our picture of the kernel's (`coherence/dentries/mirror`) kept in step.

use std::sync::Arc;

use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Actor, Attr, Displaced, Entry, Error, FileType, New, Rename, Result};

use super::Mounted;
use crate::bypass::{Rings, is_ticket};
use crate::caller::identity::Asker;
use crate::coherence::attrs::nlink::{Unanswered, Unlinker};
use crate::coherence::dentries::last_lookup::Seen;
use crate::coherence::dentries::local_barrier::Closed;
use crate::coherence::dentries::mirror::Place;
use crate::coherence::dentries::move_blockers::{Change, Work};
use crate::dispatch::fatal_signals::unless_killed_first;
use crate::reentry::open_inode;
use crate::{caller, reentry};

/// The kernel's word on the sticky bit counts only if we know which file it checked. On its second try we will.
fn or_again<T>(outcome: Result<T>, is_in_doubt: bool) -> Result<T> {
    outcome.map_err(|error| if error == Error::NotPermitted && is_in_doubt { Error::Stale } else { error })
}

impl Mounted {
    pub async fn lookup(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        if let Some(ticket) = self.rings.look_up_ticket(asker, dir, name) {
            return ticket;
        }
        if let Some(ino) = open_inode::by_private_name(asker.thread, name) {
            if ino == Ino::VOLUME {
                self.see_lock(dir);
            }
            let found = self.node.find(ino).await?;
            self.spare_link_count(asker, &found).await;
            return Ok(found);
        }
        if let Some(found) = self.look_up_for_replay(asker.thread, (dir, name)).await {
            return found;
        }
        let is_last = !matches!(name, b"." | b"..")
            && self.whole_paths.may_pay(&self.node, dir, name)
            && !Box::pin(self.whole_paths.lock(&self.node, &self.rings, asker, dir, name)).await;
        let found = self.look_up_one(asker, dir, name).await;
        let entry = found.as_ref().ok().map(|found| Entry { ino: found.ino, file_type: found.file_type });
        if !matches!(name, b"." | b"..") {
            self.sightings.note_lookup(asker, dir, name, entry, self.node.env().now());
            if asker.thread == 0 {
                self.unseen.note_lookup(dir, name, entry);
            }
        }
        // A rename's own lookup can't move a directory.
        if found.as_ref().is_err_and(|error| *error != Error::NotFound)
            || self.moves.has_met(asker.thread)
            || self.may_have_passed_unasked(asker)
        {
            self.sightings.note_failure(asker);
        }
        if let Some(Entry { ino, file_type: FileType::Directory }) = entry {
            self.whole_paths.note_passage(dir);
            if asker.thread != 0 && !is_ticket(ino) && reentry::can_look() {
                self.lent_names.note_lookup(ino, asker.thread, self.node.env().now());
            }
        } else if is_last {
            self.whole_paths.note_end(dir, self.node.env().now());
        }
        // Our own threads look a file up on their way to its mark.
        if let Ok(found) = &found
            && self.revoker.setters.is_marked(found.ino)
            && !reentry::is_calling(asker.thread)
        {
            self.spare_mark(found.ino).await;
        }
        if let Ok(found) = &found {
            self.spare_link_count(asker, found).await;
        }
        found
    }

    /// Comes before an answer with `attr` whose caller may not have the file's lock (`coherence/attrs/nlink`).
    pub(crate) async fn spare_link_count(&self, asker: Asker, attr: &Attr) {
        if attr.nlink > 0
            && let Some(unlinker) = self.unlinkers.of(attr.ino)
        {
            Box::pin(self.wait_for_unlinker(asker, attr.ino, unlinker)).await;
        }
    }

    async fn wait_for_unlinker(&self, asker: Asker, ino: Ino, unlinker: Arc<Unlinker>) {
        unlinker.answered().await;
        match unlinker.thread {
            // There is no way to the lock, and such callers can make no links here.
            0 if !reentry::can_look() => {}
            // Whoever has the lock may be waiting for this answer. So the kernel is made to disregard that instead.
            0 if !self.end_checks(ino).await => return self.revoker.drop_attributes(ino),
            thread if thread == 0 || thread == asker.thread => {}
            thread => {
                _ = self.node.env().blocking(move || caller::wait_until_it_has_run(thread, || true)).await
            }
        }
        self.unlinkers.has_run(ino, &unlinker);
    }

    pub(crate) async fn find(&self, thread: u32, dir: Ino, name: &[u8]) -> Result<Attr> {
        let _under_way = self.moves.begin(Work::Request(self.node.env().now()));
        match name {
            // The kernel asks for the dots only to open a file handle, and for `.` of any type of file.
            b"." => self.node.find(dir).await,
            b".." => self.node.find(self.node.parent(dir).await?).await,
            _ => self.find_by_name(thread, (dir, name.to_vec())).await,
        }
    }

    async fn find_by_name(&self, thread: u32, place: Place) -> Result<Attr> {
        // The kernel applies our answer to the directory that it asked about, even if that has moved meanwhile.
        let asked_about = self.known.directory_at(&place);
        let look = || self.retries.lookup(&self.node, thread, place.0, &place.1);
        let found = look().await;
        if let Ok(_) | Err(Error::NotFound) = found {
            let (found, ino) = (found.as_ref().ok(), found.as_ref().ok().map(|found| found.ino));
            let kept = if self.would_drop_protected(thread, &place, ino).await {
                Err(Error::Interrupted)
            } else {
                self.keep_covers(&place, found).await
            };
            kept.inspect_err(|_| ino.into_iter().for_each(|ino| self.withhold(ino)))?;
        }
        let had = self.known.directory_at(&place).or(asked_about);
        match found {
            Err(Error::NotFound) => Err(Box::pin(self.refuse_old_name(thread, &place, had)).await),
            Ok(found) if self.would_drop_submounts(thread, asked_about, found.ino, &place.1).await => {
                self.withhold(found.ino);
                match Box::pin(self.refuse_old_name(thread, &place, asked_about)).await {
                    Error::NotFound => Box::pin(look()).await,
                    refusal => Err(refusal),
                }
            }
            found => found,
        }
    }

    async fn look_up_one(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        let mut found = match name {
            b"." | b".." => return self.find(asker.thread, dir, name).await,
            _ if asker.thread == 0 => Box::pin(self.find_for_unseen(asker, dir, name)).await?,
            _ => self.find(asker.thread, dir, name).await?,
        };
        // A rename may have this directory under a former name that was lent, and then looks up only this one.
        if found.file_type == FileType::Directory
            && asker.thread != 0
            && self.lent_names.other_place(found.ino, (dir, name)).is_some()
            && !reentry::is_calling(asker.thread)
            && self.node.env().blocking(move || caller::may_be_renaming(asker.thread)).await
        {
            if self.is_seen_to_change(asker, name).await {
                return Ok(self.stand_in(asker, &found));
            }
            self.withhold(found.ino);
            found = Box::pin(self.find_for_unseen(asker, dir, name)).await?;
        }
        // If both of a rename's names lead to one file, the kernel reports success without asking us.
        if let Some((old, _)) = self
            .sightings
            .source(asker, dir, name)
            .filter(|(_, old)| old.ino == found.ino && asker.thread != 0)
        {
            let _under_way = self.moves.begin(Work::Request(self.node.env().now()));
            match Box::pin(self.node.look_up_both([(old.0, &old.1), (dir, name)])).await {
                Ok(both) if both == [Some(found.ino); 2] => {}
                // It may be no rename. The kernel makes the call again, and then we can tell.
                _ if self.may_have_passed_unasked(asker) => {
                    self.pause_lending();
                    self.withhold(found.ino);
                    self.retries.expect(asker.thread, self.node.env().now());
                    return Err(Error::Stale);
                }
                Ok([Some(_), Some(_)]) => return Ok(self.stand_in(asker, &found)),
                // If it takes the new name to be free, it asks, or fails an exchange as the node would.
                lacking => {
                    self.withhold(found.ino);
                    return lacking.and(Err(Error::NotFound));
                }
            }
        }
        let has_moved = self.known.has_moved(&found, dir);
        // Under a rename's locks the kernel can't move a directory. And a second try that is stale is the last.
        if (has_moved
            || found.file_type == FileType::Directory && self.sightings.was_refused(asker, dir, name))
            && !reentry::is_calling(asker.thread)
            && self.is_seen_to_change(asker, name).await
        {
            return Ok(self.stand_in(asker, &found));
        }
        if has_moved {
            if !reentry::is_calling(asker.thread) {
                self.moves.note(asker.thread, found.ino, self.node.env().now());
            }
            self.pause_lending();
            self.revoker.make_way(found.ino);
            if self.known.is_beneath(dir, found.ino) {
                self.withhold(found.ino);
                return Err(Error::Stale);
            }
        }
        Ok(found)
    }

    async fn is_seen_to_change(&self, asker: Asker, name: &[u8]) -> bool {
        let name = name.to_vec();
        self.node.env().blocking(move || caller::changes(asker.thread, &name)).await
    }

    /// For a call that has come to the name that it will change. The kernel finds nothing against a stand-in, and leaves all to the node.
    fn stand_in(&self, asker: Asker, found: &Attr) -> Attr {
        self.withhold(found.ino);
        if found.file_type == FileType::Directory {
            self.sightings.note_hidden(asker, found.ino, self.node.env().now());
        }
        Rings::stand_in(asker, self.next_handle(), found.file_type)
    }

    /// `may_lack` is whether the kernel asks for this change even if it finds no such name.
    fn seen(&self, asker: Asker, (dir, name): (Ino, &[u8]), may_lack: bool) -> Seen {
        let lent = self
            .lent_names
            .gone_by((dir, name), self.sightings.last_lookup(asker, dir, name).filter(|_| asker.thread != 0));
        let lent = lent.map(|ino| Entry { ino, file_type: FileType::Directory });
        let own = self.sightings.take(asker, dir, name);
        if asker.thread != 0 {
            return Seen { files: Vec::from_iter(lent.or(own)), is_in_doubt: false };
        }
        let mut seen = self.unseen.seen(dir, name, may_lack);
        if let Some(lent) = lent.filter(|lent| !seen.files.contains(lent)) {
            seen.is_in_doubt |= may_lack || !seen.files.is_empty();
            seen.files.push(lent);
        }
        seen
    }

    /// Who makes `new` in `dir`. The kernel clears a program's set-group-ID bit before it asks, by what it knows of `dir`.
    /// Another node may have changed that, and only the system call shows whether there was a bit.
    pub(crate) async fn maker(&self, asker: Asker, dir: Ino, new: &New<'_>) -> Actor {
        let mut actor = self.actor(asker, [dir]);
        let has = |mode: u16, bit: u32| u32::from(mode) & bit != 0;
        let may_be_cleared = new.file_type == FileType::Regular
            && has(new.mode, libc::S_IXGRP)
            && !has(new.mode, libc::S_ISGID)
            && actor.told.iter().any(|told| !told.is_steady || has(told.last.0, libc::S_ISGID));
        if may_be_cleared {
            // If its groups are unknown, the kernel may be acting with another's rights, and not for that call.
            let mode = match actor.credentials().groups {
                Some(_) => self.node.env().blocking(move || caller::mode_to_make(asker.thread)).await,
                None => None,
            };
            actor.asks_for_set_gid = mode.map(|mode| has(mode, libc::S_ISGID));
        }
        actor
    }

    /// Makes a file of any type.
    pub async fn make(&self, asker: Asker, dir: Ino, name: &[u8], new: New<'_>) -> Result<Attr> {
        let _locked = self.locked(dir);
        self.make_locked(asker, dir, name, new).await
    }

    pub(crate) async fn make_locked(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
        new: New<'_>,
    ) -> Result<Attr> {
        let _under_way = self.moves.begin_change(self.node.env().now());
        self.sightings.take(asker, dir, name);
        let is_umount_unheard = async { !self.hook_umount(|| true).await || self.is_umount_unheard().await };
        self.rings.check_probe(asker, dir, name, &new, is_umount_unheard).await?;
        let maker = self.maker(asker, dir, &new).await;
        let made =
            unless_killed_first(self.node.env(), asker.thread, self.node.create_as(&maker, dir, name, new))
                .await;
        // The kernel's second try is its last. If it has the present mode as its lock is seen, that begins with no doubt.
        if maker.asks_for_set_gid.is_none() && matches!(made, Err(Error::Stale)) {
            Box::pin(self.show_mode_under_lock(dir)).await;
        }
        made
    }

    pub async fn link(&self, asker: Asker, ino: Ino, dir: Ino, name: &[u8]) -> Result<Attr> {
        let _under_way = (self.moves.begin_change(self.node.env().now()), self.locked(dir));
        self.lock_was_taken(ino);
        unless_killed_first(
            self.node.env(),
            asker.thread,
            self.node.link_as(&self.actor(asker, [dir]), ino, dir, name),
        )
        .await
    }

    pub async fn unlink(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Unanswered> {
        let _under_way = (self.moves.begin_change(self.node.env().now()), self.locked(dir));
        let seen = self.seen(asker, (dir, name), false);
        // If in doubt, the kernel has locked one of them. To leave that one's turn would stall it for a lease.
        seen.others().for_each(|ino| self.lock_was_taken(ino));
        let actor = self.actor(asker, seen.checked().into_iter().chain([dir]));
        let unlinking = self.unlinkers.remove(
            asker.thread,
            seen.others(),
            unless_killed_first(self.node.env(), asker.thread, self.node.unlink_as(&actor, dir, name)),
        );
        let ((), unanswered) = or_again(unlinking.await, seen.is_in_doubt)?;
        self.covered_files.names.unlinked((dir, name));
        Ok(unanswered)
    }

    pub async fn rmdir(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<()> {
        let (under_way, _locked) = (self.moves.begin_change(self.node.env().now()), self.locked(dir));
        let seen = self.seen(asker, (dir, name), false);
        let _changing = self.lent_names.outwait((dir, name)).await;
        let actor = self.actor(asker, seen.checked().into_iter().chain([dir]));
        let removed = or_again(
            unless_killed_first(
                self.node.env(),
                asker.thread,
                self.node.rmdir_as(&actor, dir, name, &seen.directories()),
            )
            .await,
            seen.is_in_doubt,
        );
        drop(under_way);
        if let Some(checked) =
            seen.checked().filter(|it| removed.as_ref().is_ok_and(|removed| removed.dirs == [*it]))
        {
            self.known.unname(checked);
        }
        self.end_change(asker, Change::Removal, (dir, name), removed, Vec::new()).await
    }

    /// The result must be kept until the answer has been sent.
    pub async fn rename(
        &self,
        asker: Asker,
        from @ (dir, old): (Ino, &[u8]),
        to @ (new_dir, new): (Ino, &[u8]),
        how: Rename,
    ) -> Result<(Option<Unanswered>, Vec<Closed>)> {
        if self.covered_files.take_replay(asker.thread) {
            return Ok((None, Vec::new()));
        }
        let under_way = self.moves.begin_change(self.node.env().now());
        let _locked = [dir, new_dir].map(|dir| self.locked(dir));
        let (source, target) = (self.seen(asker, from, false), self.seen(asker, to, how != Rename::Exchange));
        source.others().chain(target.others()).for_each(|ino| self.lock_was_taken(ino));
        let _changing = [self.lent_names.outwait(from).await, self.lent_names.outwait(to).await];
        // We couldn't tell when an unseen caller has run.
        let is_moved = |seen: &Seen| asker.thread != 0 && !seen.directories().is_empty();
        let left = [(from, is_moved(&source)), (to, how == Rename::Exchange && is_moved(&target))];
        let left = Vec::from_iter(left.into_iter().filter_map(|(name, is_left)| is_left.then_some(name)));
        let closed =
            if left.is_empty() { Vec::new() } else { Box::pin(self.close_gates(asker.thread, &left)).await };
        let told = |dir, seen: &Seen| self.kept_modes.told(seen.checked().into_iter().chain([dir]));
        let at_old = asker.actor(told(dir, &source));
        let at_new = asker.actor(told(new_dir, &target));
        // The kernel marks for good a directory that it takes to be replaced. One that it moves wrongly can be moved back.
        let doomed = if how == Rename::Exchange { Vec::new() } else { target.directories() };
        let replaced = target.others().filter(|_| how != Rename::Exchange);
        let renaming = unless_killed_first(
            self.node.env(),
            asker.thread,
            self.node.rename_as([&at_old, &at_new], from, to, how, &doomed),
        );
        let (changed, unanswered) = match self.unlinkers.remove(asker.thread, replaced, renaming).await {
            Ok((moved, unanswered)) => (Ok(moved), Some(unanswered)),
            Err(error) => (Err(error), None),
        };
        drop(under_way);
        let mut misplaced = Vec::new();
        if changed.is_ok() {
            self.covered_files.names.renamed(from, to, how == Rename::Exchange);
            let found = [source.directories(), target.directories()];
            misplaced = found.concat();
            self.known.renamed(
                [(dir, old.to_vec()), (new_dir, new.to_vec())],
                found,
                how == Rename::Exchange,
            );
        }
        self.end_change(
            asker,
            Change::Rename,
            to,
            or_again(changed, source.is_in_doubt || target.is_in_doubt),
            misplaced,
        )
        .await?;
        self.node.searches_know_of_rename(dir, new_dir).await.map(|()| (unanswered, closed))
    }

    /// Has all kernels follow the directories that have been moved or removed. Ours may have `misplaced` others too.
    async fn end_change(
        &self,
        asker: Asker,
        change: Change,
        (dir, name): (Ino, &[u8]),
        changed: Result<Displaced>,
        mut misplaced: Vec<Ino>,
    ) -> Result<()> {
        if matches!(changed, Err(Error::Stale)) {
            self.sightings.note_refusal(asker, (dir, name.to_vec()));
        }
        misplaced.extend(self.sightings.take_hidden(asker));
        misplaced.extend(changed.iter().flat_map(|moved| &moved.dirs));
        misplaced.sort_unstable();
        misplaced.dedup();
        for directory in misplaced.into_iter().filter(|ino| !is_ticket(*ino)) {
            self.node.env().detach(Lane::Prompt, self.revoker.follow_own_move(directory));
        }
        let moved = changed?;
        for &directory in &moved.dirs {
            let _announcing = self.moves.begin(Work::Announcement(change));
            self.node.owner_known(directory).await?;
        }
        Ok(())
    }

    /// The node has counted a lookup that the kernel won't hear of, and so will never forget.
    pub(crate) fn withhold(&self, ino: Ino) {
        let gone = self.let_go([(ino, 1)].into_iter());
        self.covered_files.forget(&gone);
        self.warden.forget(gone.into_iter().map(crate::warden::sweep::Inode::File));
    }

    /// Gives the files that the kernel no longer has.
    fn let_go(&self, lookups: impl Iterator<Item = (Ino, u64)>) -> Vec<Ino> {
        self.unseen.forget(|| self.kept_sizes.forget(|| self.kept_modes.forget(|| self.node.forget(lookups))))
    }

    pub fn forget(&self, forgotten: impl Iterator<Item = (Ino, u64)> + Clone) {
        forgotten.clone().for_each(|(ino, count)| self.known.forget(ino, count));
        let gone = self.let_go(forgotten);
        self.held.forget(&gone);
        self.covered_files.forget(&gone);
        self.locks.forget(&gone);
        self.lent_names.forget(&gone);
        self.unlinkers.forget(&gone);
        self.revoker.setters.forget(&gone);
        self.revoker.seekers.forget(&gone);
        self.warden.forget(gone.into_iter().map(crate::warden::sweep::Inode::File));
    }
}
