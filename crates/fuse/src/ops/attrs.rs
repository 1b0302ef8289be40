//! Attributes, plain and extended.
//!
//! A directory or special file may still be in use after another node has deleted it, and then answers
//! from its remains (`coherence/dentries/mirror`).

use fuser::{FileHandle, ReplyAttr};
use futures::future::OptionFuture;
use shoal_format::Ino;
use shoal_format::inode::ACCESS_ACL;
use shoal_node::{Attr, Error, Existing, FileType, Node, Result, SetAttr, SetTime};

use super::Mounted;
use crate::bypass::{Rings, is_stand_in, is_ticket};
use crate::caller::identity::Asker;
use crate::coherence::size::clearing_threads::Clearing;
use crate::coherence::size::lseek::Seek;
use crate::dispatch::fatal_signals::{unless_killed, unless_killed_first};
use crate::pages::EVERYTHING;
use crate::reentry;
use crate::reentry::own_lookup::NO_ATTRIBUTE;
use crate::warden::sweep::Inode;

impl Mounted {
    /// The kernel asks this of every directory that a path goes through, and doesn't say whether it
    /// wants the times or only the permissions. So a busy directory's times are asked of its writers, except for our own threads.
    pub async fn get_attr(&self, asker: Asker, ino: Ino) -> Result<Attr> {
        self.sightings.note_attributes(asker, ino, self.node.env().now());
        if is_stand_in(ino) && asker.thread == 0 {
            return Err(Error::Stale);
        } else if is_ticket(ino) {
            return Ok(Rings::ticket(asker, ino));
        }
        self.spare_mark(ino).await;
        self.node.note_caller(ino, asker.thread);
        self.before_passing(asker, ino).await?;
        let mut found = self.node.glance(ino).await;
        if found.as_ref().is_ok_and(Attr::is_partial)
            && !reentry::is_calling(asker.thread)
            && !self.rings.is_passing(asker)
        {
            found = Box::pin(self.node.stat_busy(ino)).await;
        }
        self.resizers.outwait(self.node.env(), ino, asker.thread).await;
        self.or_remains(found, ino, &SetAttr::default(), Ok)
    }

    pub async fn answer_seek(&self, asker: Asker, request: u64, ino: Ino, reply: ReplyAttr) {
        let mut reply = Some(reply);
        while reply.is_some() {
            let sizing = unless_killed(self.node.env(), asker.thread, self.get_size(asker, ino));
            let answered = sizing.await.and_then(|(attr, lapses, _seek, _clearing)| {
                let is_late = || self.warden.lapses() != Some(lapses);
                let send = || reply.take().into_iter().for_each(|reply| self.attr(reply, &attr));
                self.revoker.setters.answer_seek((asker.thread, request), &attr, is_late, send)
            });
            if let Err(error) = answered
                && let Some(reply) = reply.take()
            {
                reply.error(crate::dispatch::convert::errno(&error));
            }
        }
    }

    /// Gives the attributes, and the warden's lapses, for `lseek`.
    /// That goes by the kernel's size and not by our answer. The kernel disregards that if anything
    /// about the file has changed meanwhile. So unless it can have no other size, it is first seen to take the true one in.
    /// The [`Seek`] must be kept until the answer has been sent.
    async fn get_size(&self, asker: Asker, ino: Ino) -> Result<(Attr, u64, Seek, Option<Clearing>)> {
        let _request = self.under_lock(ino);
        // The warden's lapses, from before the size was seen to be in.
        let (seek, mut seen) = (self.revoker.seekers.begin(ino, asker.thread), None);
        let is_followed = asker.thread == 0 && !self.is_open_dir(ino);
        if is_followed {
            seek.follow(self.node.env(), self.target(asker, ino)).await?;
        }
        loop {
            let attr = self.get_attr(asker, ino).await?;
            let Some(lapses) = self.warden.lapses() else {
                self.node.env().sleep(self.node.settings().heartbeat / 16).await;
                continue;
            };
            let is_in = attr.file_type != FileType::Regular
                || seen == Some(lapses)
                || lapses == 0 && self.kept_sizes.bounds(ino) == Some((attr.size, attr.size));
            if !is_in {
                Box::pin(self.have_size_taken_in(asker, ino)).await?;
                seen = Some(lapses);
                continue;
            }
            let (shown, clearing) = self.before_showing(asker.thread, attr.clone()).await;
            let keeping = is_followed.then(|| self.node.keep_for_seek(ino, self.needs_exclusive(&attr)));
            let kept = OptionFuture::from(keeping).await.transpose()?;
            let is_current =
                shown.size == attr.size && kept.as_ref().is_none_or(|(size, _)| *size == attr.size);
            if is_current && self.warden.lapses() == Some(lapses) && seek.may_answer(attr.size) {
                kept.into_iter().for_each(|(_, lock)| seek.keep(lock));
                return Ok((attr, lapses, seek, clearing));
            }
            seen = None;
        }
    }

    pub async fn set_attr(
        &self,
        asker: Asker,
        ino: Ino,
        set: &SetAttr,
        by: Option<FileHandle>,
    ) -> Result<Attr> {
        let _locked = self.locked(ino);
        let _request = self.under_lock(ino);
        if reentry::is_looking(asker.thread) {
            // Its caller holds appends back until the next lease (`warden/hold_appends`).
            self.lease_reported().await?;
            return self.node.stat(ino).await;
        }
        if set.size.is_some() {
            self.pins.settle(ino, EVERYTHING).await;
            Box::pin(self.let_looks_finish(ino)).await;
        }
        if let (Some(size), None, Some(by)) = (set.size, set.mode, by) {
            self.use_handle(ino, by);
            let checking = self.node.while_truncating(ino, self.check_truncation(asker, ino, size));
            if let Some(unchanged) = Box::pin(checking).await? {
                return Ok(unchanged);
            }
        }
        // A later write-back of earlier stores would replace this time.
        if matches!(set.mtime, Some(SetTime::To(_))) {
            Box::pin(self.collect(ino, EVERYTHING)).await;
        }
        let setting = self.set_and_tell(asker, ino, set);
        let outcome = if set.size.is_some() {
            self.node.while_truncating(ino, Box::pin(setting)).await
        } else {
            self.show_owner_if_stale(asker, ino, setting.await).await
        };
        // A change that is in doubt is stale too, and must not pass for made.
        if matches!(outcome, Err(Error::Stale)) && !matches!(self.node.glance(ino).await, Err(Error::Stale)) {
            return outcome;
        }
        self.or_remains(outcome, ino, set, Ok)
    }

    /// Returns once other kernels know of a new owner or size.
    async fn set_and_tell(&self, asker: Asker, ino: Ino, set: &SetAttr) -> Result<Attr> {
        let (node, is_given, is_resized) =
            (&self.node, set.uid.is_some() || set.gid.is_some(), set.size.is_some());
        let actor = &self.actor(asker, [ino]);
        let setting = |node: Node| async move {
            unless_killed_first(self.node.env(), asker.thread, node.set_attr_as(actor, ino, set)).await
        };
        self.kept_sizes.begin_setting(ino);
        let attr = self.resize_by(ino, set.size, setting).await?;
        if is_resized {
            // With a reader that is left to `keep_size`, which lets reads of pages through meanwhile.
            if !self.revoker.open_files.has_readers(ino) {
                node.outwait_larger_sizes(ino, attr.size).await?;
            }
            node.truncation_known(ino).await?;
        }
        let has_waited = ((is_given || set.mode.is_some()) && node.searches_know(ino).await?)
            | (is_given && node.owner_known(ino).await?)
            | (is_resized && node.size_known(ino).await?);
        // The kernel takes in the size that we give it, whatever it has heard meanwhile.
        match (has_waited, is_resized) {
            (false, _) => Ok(attr),
            (true, false) => self.or_as_changed(node.glance(ino).await, &attr),
            (true, true) => self.or_as_changed(node.glance_for_truncation(ino).await, &attr),
        }
    }

    pub async fn get_xattr(&self, asker: Asker, ino: Ino, name: &[u8]) -> Result<Vec<u8>> {
        if crate::caller::low_priority::is_attribute(name) {
            return Box::pin(crate::caller::low_priority::answer(&self.node, asker.thread, ino, name)).await;
        }
        if name == crate::VOLUME_XATTR.to_bytes() {
            return Ok(self.terms.options.volume.clone().into());
        }
        if name == crate::mount::options::ACCESS_XATTR.to_bytes() {
            return Ok(self.terms.options.access.clone().into());
        }
        if name == crate::mount::options::S3_XATTR.to_bytes() {
            return Ok(self.terms.options.s3.as_os_str().as_encoded_bytes().into());
        }
        if name == shoal_ring::ADDRESS_XATTR.to_bytes() {
            // A call in a ring returns before it is committed.
            if self.terms.commits_each_change() {
                return Err(Error::NoAttribute);
            }
            return self.rings.address().map_err(|_| Error::NoAttribute);
        }
        let value = if name.starts_with(b"system.posix_acl_") {
            let reading = self
                .warden
                .guard(&self.node, (ino, Inode::File(ino)), 0..0, || self.node.get_xattr(ino, name));
            Box::pin(reading).await.inspect(|_| self.kept_modes.offer_acl(ino))
        } else {
            self.node.get_xattr(ino, name).await
        };
        if name == ACCESS_ACL && matches!(value, Ok(_) | Err(Error::NoAttribute)) {
            self.kept_modes.offer_access_acl(ino, value.as_deref().ok());
            if asker.thread == 0 {
                Box::pin(self.clear_doubt_of_unseen(asker, ino)).await;
                // That may have ended the time for which the note counts.
                self.kept_modes.offer_access_acl(ino, value.as_deref().ok());
            }
        }
        self.or_remains(value, ino, &SetAttr::default(), |_| Err(Error::NoAttribute))
    }

    /// Each name ends in NUL.
    pub async fn list_xattrs(&self, asker: Asker, ino: Ino) -> Result<Vec<u8>> {
        let names = self.node.list_xattrs(ino).await;
        let names = self.or_remains(names, ino, &SetAttr::default(), |_| Ok(Vec::new()))?;
        Ok(crate::dispatch::convert::xattr_names(&names, asker))
    }

    pub async fn set_xattr(
        &self,
        asker: Asker,
        ino: Ino,
        name: &[u8],
        value: &[u8],
        existing: Existing,
        drop_sgid: bool,
    ) -> Result<()> {
        let _locked = self.locked(ino);
        self.lock_was_taken(ino);
        let actor = self.actor(asker, [ino]);
        let outcome = unless_killed_first(
            self.node.env(),
            asker.thread,
            self.node.set_xattr_as(&actor, ino, (name, value), existing, drop_sgid),
        )
        .await;
        // The answer has no room for the mode that an ACL gives. An overlay copies the kernel's as soon as this call
        // returns, and judges by its copy from then on.
        if name == ACCESS_ACL && outcome.is_ok() {
            Box::pin(self.show_mode_under_lock(ino)).await;
        }
        self.show_owner_if_stale(asker, ino, outcome).await
    }

    pub async fn remove_xattr(&self, asker: Asker, ino: Ino, name: &[u8]) -> Result<()> {
        let _locked = self.locked(ino);
        self.lock_was_taken(ino);
        if name == NO_ATTRIBUTE && reentry::is_calling(asker.thread) {
            return Err(Error::NoAttribute);
        }
        let outcome = unless_killed_first(
            self.node.env(),
            asker.thread,
            self.node.remove_xattr_as(&self.actor(asker, [ino]), ino, name),
        )
        .await;
        self.show_owner_if_stale(asker, ino, outcome).await
    }

    /// Answers from what is left of a file that is stale, if anything is.
    fn or_remains<T>(
        &self,
        outcome: Result<T>,
        ino: Ino,
        set: &SetAttr,
        answer: fn(Attr) -> Result<T>,
    ) -> Result<T> {
        match outcome {
            Err(Error::Stale) => {
                answer(self.known.remains(ino, set, self.node.env().wall_time()).ok_or(Error::Stale)?)
            }
            outcome => outcome,
        }
    }
}
