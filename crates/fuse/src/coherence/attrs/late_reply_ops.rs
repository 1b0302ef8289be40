//! The answers that the kernel takes in whatever it has heard meanwhile (`coherence/attrs/late_replies`).

use std::sync::Arc;

use fuser::{Errno, FileAttr, ReplyAttr, ReplyCreate, ReplyEntry};
use futures::future::OptionFuture;
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Result};

use super::blksize_marker::{KeptInode, Mark};
use super::late_replies::{Proof, Setter, Turn};
use super::reply_copy::Shape;
use crate::dispatch::convert;
use crate::ops::Mounted;
use crate::reentry;

fn marked(attr: &Attr, mark: Option<Mark>) -> FileAttr {
    let plain = convert::attr(attr);
    FileAttr { blksize: mark.map_or(plain.blksize, |mark| mark.0), ..plain }
}

impl Mounted {
    /// Refuses one whose answer we could never know to be in. It comes before anything is changed.
    pub fn check_setter(&self, setter: Setter) -> Result<()> {
        if setter.thread == 0 && self.revoker.setters.is_closed() {
            return Err(Error::Left);
        }
        let can_see_mark = || reentry::can_look() && self.revoker.entrance.is_in_place();
        if setter.thread != 0 || can_see_mark() { Ok(()) } else { Err(Error::NotPermitted) }
    }

    pub fn take_turn(&self, ino: Ino, setter: Setter, proof: Proof) -> Turn {
        self.revoker.setters.begin(ino, setter, proof, self.warden.lapses())
    }

    /// Comes before any other answer with this file's attributes.
    pub(crate) async fn spare_mark(&self, ino: Ino) {
        if self.revoker.setters.is_marked(ino) {
            Box::pin(self.wait_for_setter(ino)).await;
        }
    }

    /// Comes before the answer to a call that may have made the file longer. Our own kernel mustn't go back either.
    pub(crate) async fn size_known(&self, ino: Ino) -> Result<()> {
        if self.revoker.setters.has_without_lock(ino) {
            Box::pin(self.wait_for_setter(ino)).await;
        }
        self.node.size_known(ino).await.map(drop)
    }

    async fn wait_for_setter(&self, ino: Ino) {
        let setters = self.revoker.setters.clone();
        self.node.env().blocking(move || setters.wait_for(ino)).await;
    }

    pub async fn changed_attr(&self, reply: ReplyAttr, turn: Turn, attr: Attr, is_resized: bool) {
        let kept = if is_resized { Box::pin(self.keep_size(turn.thread(), attr.ino)).await } else { None };
        if is_resized && kept.is_none() {
            // The last reader may have left since `set_and_tell`.
            let _ = self.node.outwait_larger_sizes(attr.ino, attr.size).await;
        }
        let (kept_attr, resizer) = kept.unzip();
        let attr = kept_attr.unwrap_or(attr);
        let send = |reply, attr: &Attr, shown| {
            // A `stat` waits for a resizer.
            let may_hide =
                is_resized && resizer.is_none() && self.kept_sizes.may_be_below(attr.ino, attr.size);
            self.kept_sizes.set(attr.ino, attr.size);
            if is_resized {
                self.kept_sizes.with_sure(attr.ino, |sure| sure.truncate(attr.size, may_hide));
            }
            self.kept_modes.set(attr);
            // Its caller has the lock until it has taken this in.
            self.kept_modes.see_lock(attr.ino);
            self.attr_as(reply, attr, &shown);
        };
        if let Err((reply, errno)) =
            self.send_in_turn(turn, attr, is_resized, (reply, Shape::Attributes), send).await
        {
            reply.error(errno);
        }
    }

    pub async fn linked(&self, reply: ReplyEntry, turn: Turn, (dir, name): (Ino, &[u8]), attr: Attr) {
        let ino = attr.ino;
        let send = |reply, attr: &Attr, shown| self.entry_as(reply, dir, name, attr, &shown);
        if let Err((reply, errno)) = self.send_in_turn(turn, attr, false, (reply, Shape::Entry), send).await {
            self.withhold(ino);
            reply.error(errno);
        }
    }

    /// For a file that was made without being opened.
    pub async fn made(&self, reply: ReplyEntry, setter: Setter, (dir, name): (Ino, &[u8]), attr: Attr) {
        if attr.file_type != FileType::Regular {
            return self.entry(reply, dir, name, &attr);
        }
        let (ino, mut kept) = (attr.ino, None);
        if setter.thread == 0 {
            kept = Box::pin(KeptInode::new(self.node.env(), self.revoker.entrance.clone(), ino)).await;
            if kept.is_none() {
                self.withhold(ino);
                return reply.error(Errno::EIO);
            }
        }
        let turn = self.take_turn(ino, setter, Proof::None);
        let attr = self.read_again(&attr, false).await.unwrap_or(attr);
        Box::pin(self.linked(reply, turn, (dir, name), attr)).await;
        if kept.is_some() {
            Box::pin(self.wait_for_setter(ino)).await;
        }
    }

    pub async fn created(
        self: &Arc<Self>,
        reply: ReplyCreate,
        setter: Setter,
        uid: u32,
        attr: Attr,
        flags: i32,
    ) {
        self.before_opening(attr.ino, flags).await;
        let (ino, (handle, _)) = (attr.ino, self.new_handle(uid, setter.thread, attr.ino, flags));
        self.revoker.open_files.note_appender(ino, setter.thread);
        self.outwait_unguarded(ino).await;
        let backing = match self.lend_twin_to(ino, crate::pages::Creator { handle, setter }).await {
            Ok(backing) => backing,
            Err(error) => {
                self.withhold(ino);
                // The kernel won't know that the directory has changed.
                self.node.end_loan(setter.locked);
                return reply.error(convert::errno(&error));
            }
        };
        let mut turn = self.take_turn(ino, setter, Proof::Handle(handle));
        // The file's number wasn't known before its attributes were read.
        if self.node.has_shared(ino) {
            turn.spoil();
        }
        let send = |reply, attr: &Attr, shown| self.created_as(reply, attr, &shown, (handle, backing, flags));
        let reply = (reply, Shape::Created(handle, backing));
        if let Err((reply, errno)) = self.send_in_turn(turn, attr, false, reply, send).await {
            self.abandon(ino, handle);
            self.withhold(ino);
            reply.error(errno);
        }
    }

    /// The change has been made by now. Even so, an error is better than a size that may be out of date.
    async fn send_in_turn<R>(
        &self,
        mut turn: Turn,
        mut attr: Attr,
        is_resized: bool,
        (mut reply, shape): (R, Shape),
        send: impl Fn(R, &Attr, FileAttr),
    ) -> Result<(), (R, Errno)> {
        let (mut has_started_over, mut kept) = (false, None);
        loop {
            let mut clearing = None;
            // A resizer keeps the file as it is anyway.
            if !is_resized {
                (attr, clearing) = self.before_setting(turn.thread(), attr).await;
            }
            let sending = |reply, mark| send(reply, &attr, marked(&attr, mark));
            let Some(unsent) = turn.answer(|| self.warden.lapses(), (shape, &attr), reply, sending) else {
                return Ok(());
            };
            drop((clearing, kept));
            match Box::pin(self.start_over(&mut turn, &attr, is_resized, has_started_over)).await {
                Ok((found, lock)) => (reply, attr, kept, has_started_over) = (unsent, found, lock, true),
                Err(error) => return Err((unsent, convert::errno(&error))),
            }
        }
    }

    /// While we wait for the file's lock, each append elsewhere spoils the `turn` anew. So if once wasn't enough, the lock comes first.
    async fn start_over(
        &self,
        turn: &mut Turn,
        attr: &Attr,
        is_resized: bool,
        locks_first: bool,
    ) -> Result<(Attr, Option<shoal_node::Turn>)> {
        if turn.is_behind() {
            self.wait_for_setter(attr.ino).await;
        }
        if self.warden.lapses().is_none() {
            self.node.env().sleep(self.node.settings().heartbeat / 16).await;
        }
        let taking = OptionFuture::from(locks_first.then(|| self.node.take_turn(attr.ino)));
        let lock = if is_resized { self.node.while_truncating(attr.ino, taking).await } else { taking.await };
        turn.renew(self.warden.lapses());
        Ok((self.read_again(attr, is_resized).await?, lock.and_then(Result::ok).map(|(_, lock)| lock)))
    }

    async fn read_again(&self, attr: &Attr, is_resized: bool) -> Result<Attr> {
        let (node, ino) = (&self.node, attr.ino);
        let found = if is_resized {
            node.while_truncating(ino, node.glance_for_truncation(ino)).await
        } else {
            node.glance(ino).await
        };
        match found {
            // Nobody can append to a file that is gone.
            Err(Error::Stale) => Ok(attr.clone()),
            found => self.or_as_changed(found, attr),
        }
    }

    /// A call that has been made must not fail because the disk then does. Its answer is what it left, with any larger size
    /// that we have been told of since. The kernel looks again once it can.
    pub(crate) fn or_as_changed(&self, read_again: Result<Attr>, changed: &Attr) -> Result<Attr> {
        let Err(Error::Disk(_)) = read_again else { return read_again };
        let size = changed.size.max(self.kept_sizes.forced(changed.ino));
        self.node.note_kept_size(changed.ino, size);
        self.node.look_once_readable(changed.ino);
        Ok(Attr { size, ..changed.clone() })
    }
}
