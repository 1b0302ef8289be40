//! Reads and writes at the end of a file, where the kernel's idea of its size matters.
//!
//! `node/kernel_cache/size/mod.rs` says how that is kept true, and `node/kernel_cache/size/tails.rs` why it must never be too large.
//!
//! It can still be out of date by the time that a request arrives. So a write or truncation at a size that the kernel
//! may have had (`coherence/size/history`) is made only if that is the true size, or we can see its call (`caller`). Otherwise it
//! is refused, and the kernel is set right. Made again, an append has the new end in it, and a plain write hasn't.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::select;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Attr, Error, Node, Place, Result, Side, Writer, Written};

use super::former_ends::UnderLock;
use super::history::Found;
use super::resize_guard::Resizer;
use crate::caller::identity::Asker;
use crate::coherence::open_files::ENDLESS;
use crate::ops::Mounted;
use crate::reentry::open_inode::Target;
use crate::{caller, reentry};

/// How long the kernel gets to take in a smaller size. It doubles ten times, and all tries take 14 s.
const NAP: Duration = Duration::from_micros(250);
const TRIES: u32 = 64;
/// How long other nodes are kept waiting while the kernel is set right.
const LONGEST_TURN: Duration = Duration::from_millis(50);
/// The same, while it takes in a smaller size.
const LONGEST_LOWERING: Duration = Duration::from_millis(500);

/// Keeps a file's lock here until its last copy is dropped, or it is cancelled.
type Stillness = Arc<oneshot::Sender<()>>;

impl Mounted {
    /// After a short read the kernel lowers its size by itself, but not if anything was revoked meanwhile.
    pub(crate) async fn read_pages(
        &self,
        asker: Asker,
        ino: Ino,
        offset: u64,
        len: usize,
    ) -> Result<Vec<Bytes>> {
        let (node, mut turn) = (&self.node, None::<Stillness>);
        for tries in 0..TRIES {
            let parts = self.read_uncleared(asker.thread, ino, offset, len).await?;
            let found: usize = parts.iter().map(Bytes::len).sum();
            if found < len {
                self.kept_sizes.offer(ino, offset + found as u64);
            }
            if found == len || node.may_give_tail(ino, offset + found as u64) {
                return Ok(parts);
            }
            // Reading ahead keeps other pages locked too, which a resizer may wait for. They are asked for as they are needed.
            if tries > 0 && len > rustix::param::page_size() {
                break;
            }
            let lowering = async {
                if tries > 0
                    && !node.is_truncating(ino)
                    && turn.as_ref().is_none_or(|turn| turn.is_canceled())
                {
                    turn = self.keep_size_still(ino).await.ok();
                }
                self.lower_size(self.target(asker, ino), tries, turn.clone()).await
            };
            node.before_reading_pages((ino, Side::Visible), offset..offset + len as u64, lowering).await;
        }
        Err(Error::Retry)
    }

    /// Otherwise a node that appends and truncates could raise it for ever. It ends if a truncation comes here: the size
    /// can't fall before that is answered, which waits for other nodes' looks, and they for the lock.
    async fn keep_size_still(&self, ino: Ino) -> Result<Stillness> {
        let (turn, (keeping, mut is_over)) = (self.node.take_turn_for_pages(ino).await?, oneshot::channel());
        let (node, until) = (self.node.clone(), self.node.env().now() + LONGEST_LOWERING);
        self.node.env().detach(Lane::Prompt, async move {
            let is_of_use = || node.env().now() < until && !node.is_truncating(ino);
            while is_of_use() && node.env().timeout(8 * NAP, &mut is_over).await.is_err() {}
            drop(turn)
        });
        Ok(keeping.into())
    }

    /// The first try only finds out whether it is too large.
    async fn lower_size(&self, target: Target, tries: u32, turn: Option<Stillness>) {
        let (node, env) = (self.node.clone(), self.node.env());
        if tries > 0 {
            // The kernel takes the size in first, but then waits for the pages that are being read.
            let target = target.clone();
            env.detach(Lane::Prompt, async move {
                show_size(&node, target).await;
                drop(turn)
            });
            env.sleep(NAP * 2u32.pow(tries.min(10))).await;
        }
        self.measure_size(target, tries).await;
    }

    async fn measure_size(&self, target: Target, tries: u32) {
        let (env, ino) = (self.node.env(), target.ino);
        let _alone = self.measuring.lock().await;
        let kept = async {
            self.revoker.drop_attributes(ino);
            let may_be_endless = self.warden.lapses() != Some(0);
            let greatest =
                || self.kept_sizes.bounds(ino).filter(|_| !may_be_endless).map_or(ENDLESS, |bounds| bounds.1);
            // Without root the way to the file may be a lookup, which can wait for this very page.
            let patience =
                if reentry::can_look() { self.node.lease().1 } else { NAP * 2u32.pow(6 + tries.min(5)) };
            let measured = env.timeout(patience, env.blocking(move || target.kept_size())).await;
            measured.ok().flatten().unwrap_or_else(greatest)
        };
        self.node.measure_kept_size(ino, kept).await;
    }

    /// Comes before the answer to a call that leaves the kernel waiting for pages, and deaf to sizes (`coherence/size/resize_guard`).
    /// Gives the attributes that the file will keep, unless nothing here can read its pages.
    pub(crate) async fn keep_size(&self, thread: u32, ino: Ino) -> Option<(Attr, Resizer)> {
        if !self.revoker.open_files.has_readers(ino) {
            return None;
        }
        // Reads would hold the call up until the warden had made the file endless.
        while self.is_lease_closing() {
            self.node.check_running().ok()?;
            self.node.env().sleep(self.node.settings().heartbeat / 16).await;
        }
        let (attr, lock) = self.node.keep_size(ino).await.ok()?;
        let target = Target { ino, entrance: self.revoker.entrance.clone(), thread };
        Some((attr, self.resizers.begin(&self.node, target, lock)))
    }

    /// The same, for a call that has zeroed or copied up to `end`. Its answer can't lower the kernel's size. If another node
    /// has made that too large meanwhile, the call must `fail`, since then the kernel waits for no page.
    pub(crate) async fn keep_size_or(
        &self,
        fail: Error,
        asker: Asker,
        ino: Ino,
        end: u64,
    ) -> Result<Option<Resizer>> {
        if !self.node.has_shared(ino) {
            return Ok(None);
        }
        let Some((Attr { size, .. }, resizer)) = self.keep_size(asker.thread, ino).await else {
            return Ok(None);
        };
        let page = rustix::param::page_size() as u64;
        if end <= size / page * page || !self.revoker.page_readers.has_any(ino) {
            return Ok(Some(resizer));
        }
        let target = self.target(asker, ino);
        let is_small = async |target: Target| {
            let measuring = self.node.env().blocking(move || target.kept_size());
            let kept = self.node.env().timeout(LONGEST_LOWERING, measuring).await;
            kept.is_ok_and(|kept| kept.is_some_and(|kept| kept <= size))
        };
        if end <= size && (self.node.may_give_tail(ino, size) || is_small(target.clone()).await) {
            return Ok(Some(resizer));
        }
        self.node.env().spawn_blocking(Box::new(move || target.look_between_writes()));
        Err(fail)
    }

    /// Comes first in a request whose caller holds the inode's lock. The result must be kept while it may wait.
    pub(crate) fn under_lock(&self, ino: Ino) -> Option<UnderLock<'_>> {
        self.lock_was_taken(ino);
        self.revoker.former_ends.under_lock(ino)
    }

    /// The inode's earlier holders have left the kernel, so the file's lock needn't stay for them.
    pub(crate) fn lock_was_taken(&self, ino: Ino) {
        self.resizers.lock_was_taken(ino);
        self.revoker.seekers.lock_was_taken(ino);
    }

    /// True from a sixteenth of a lease before it closes.
    fn is_lease_closing(&self) -> bool {
        let (end, length) = self.node.lease();
        self.node.env().now() + length * 5 / 16 > end || self.warden.lapses().is_none()
    }

    pub(crate) fn target(&self, asker: Asker, ino: Ino) -> Target {
        Target { ino, entrance: self.revoker.entrance.clone(), thread: asker.thread }
    }

    /// For a seek. Returns once the kernel has been seen with a size that the file has had since this was called.
    pub(crate) async fn have_size_taken_in(&self, asker: Asker, ino: Ino) -> Result<()> {
        let (env, setters) = (self.node.env(), self.revoker.setters.clone());
        if setters.has(ino) {
            env.blocking(move || setters.wait_for(ino)).await;
        }
        for tries in 0..TRIES {
            let target = self.target(asker, ino);
            let look = move || target.show_size();
            // An older answer that is still on its way mustn't undo it.
            self.revoker.drop_attributes(ino);
            if env.blocking(look).await.ok_or(Error::EndUnknown)? {
                return Ok(());
            }
            env.sleep(NAP * 2u32.pow(tries.min(10)) / 4).await;
        }
        Err(Error::EndUnknown)
    }

    /// Returns once the lease is open, and the warden will make no file endless before it ends.
    pub(crate) async fn lease_reported(&self) -> Result<()> {
        // Thousands may be waiting (`warden/hold_appends`).
        let mut alone = None;
        while !self.warden.report_open_lease(&self.node) {
            if alone.is_none() {
                alone = Some(self.watching_lease.lock().await);
                continue;
            }
            self.node.check_running()?;
            self.node.env().sleep(self.node.settings().heartbeat / 16).await;
        }
        Ok(())
    }

    /// Comes just before a handle is made. Once the lease is closing, the warden would make its file endless without
    /// having held its appends back (`warden/hold_appends`).
    pub(crate) async fn before_opening(&self, ino: Ino, flags: i32) {
        let open_files = &self.revoker.open_files;
        let reads = || flags & libc::O_ACCMODE != libc::O_WRONLY || open_files.has_readers(ino);
        let appends = || flags & libc::O_APPEND != 0 || open_files.has_appenders(ino);
        while appends() && reads() && self.is_lease_closing() && self.node.check_running().is_ok() {
            self.node.env().sleep(self.node.settings().heartbeat / 4).await;
        }
    }

    /// For a call that an append may follow at once, before the file's size has been put back (`warden/hold_appends`).
    /// `lapses` are the warden's, from when it can't have been endless.
    pub(crate) async fn outlast_lapse(&self, asker: Asker, ino: Ino, lapses: Option<u64>) {
        if (lapses.is_none() || self.warden.lapses() != lapses)
            && self.revoker.open_files.has_readers(ino)
            && self.lease_reported().await.is_ok()
        {
            let target = self.target(asker, ino);
            let look = self.node.env().blocking(move || (0..4).any(|_| target.show_size() != Some(false)));
            // The size goes in first, and the look may then wait for a page.
            let _ = self.node.env().timeout(LONGEST_LOWERING, look).await;
        }
    }

    /// `None` if we can't make the kernel look at this file.
    pub(crate) async fn kept_size(&self, ino: Ino) -> Option<u64> {
        let entrance = self.revoker.entrance.clone();
        self.node.env().blocking(move || reentry::kept_size(&entrance, ino)).await
    }

    fn look_between_writes(&self, ino: Ino) {
        let entrance = self.revoker.entrance.clone();
        self.node.env().spawn_blocking(Box::new(move || reentry::look_between_writes(&entrance, ino)));
    }

    /// After an asynchronous write past the end has failed, the kernel truncates the file to its own idea of the size.
    /// That looks just like `ftruncate`, and would cut off what other nodes have appended. So one that may be the
    /// kernel's is never made. If the file has that size anyway, this gives its attributes. The kernel ignores an error.
    pub(crate) async fn check_truncation(&self, asker: Asker, ino: Ino, size: u64) -> Result<Option<Attr>> {
        let (node, env) = (&self.node, self.node.env());
        if !self.kept_sizes.may_be(ino, size) || env.blocking(move || caller::truncates(asker.thread)).await {
            return Ok(None);
        }
        let attr = node.glance_for_truncation(ino).await?;
        if attr.size == size {
            return Ok(Some(attr));
        }
        // With no other node about, the kernel had the true size. So this is a program's.
        if size < ENDLESS && node.follows(ino) && !node.has_shared(ino) {
            return Ok(None);
        }
        // The kernel disregards a look during a truncation. So a size is raised now, or lowered afterwards.
        if attr.size < size {
            self.look_between_writes(ino);
        } else if let Some(recount) = self.kept_sizes.begin_recount(ino, false) {
            let floor = if self.push_size(ino, attr.size).await { attr.size } else { 0 };
            self.kept_sizes.end_recount(recount, Found::AtLeast(floor));
        }
        Err(Error::EndMoved)
    }

    /// Sets the kernel right first, so that the write can be told from an append when it is made again.
    async fn refuse_write(&self, asker: Asker, ino: Ino) -> Result<Error> {
        let (size, turn) = self.node.take_turn(ino).await?;
        let setting_right = async {
            show_size(&self.node, self.target(asker, ino)).await;
            self.recount(ino, size, Some(asker)).await;
        };
        // A look can wait for a page, which can wait for the turn to end.
        let ending_turn = async {
            self.node.env().sleep(LONGEST_TURN).await;
            drop(turn);
            std::future::pending::<()>().await
        };
        select(pin!(setting_right), pin!(ending_turn)).await;
        Ok(Error::EndMoved)
    }

    /// It would leave its descriptor's position at [`ENDLESS`]. Once the kernel has looked, the same call will work,
    /// and `EINTR` is the error after which programs make it again.
    async fn refuse_endless_append(&self, asker: Asker, ino: Ino) -> Result<Error> {
        let target = self.target(asker, ino);
        if self.node.env().blocking(move || target.kept_size()).await.is_none() {
            return Ok(Error::EndUnknown);
        }
        self.refuse_write(asker, ino).await.map(|_| Error::Interrupted)
    }

    /// Strikes off the sizes that the kernel no longer has. The file has `size`, or has just had.
    /// With no `writer`, the file is being opened.
    pub(crate) async fn recount(&self, ino: Ino, size: u64, writer: Option<Asker>) {
        let Some(recount) = self.kept_sizes.begin_recount(ino, writer.is_none()) else { return };
        self.revoker.drop_attributes(ino);
        let kept = match writer.map(|writer| self.target(writer, ino)) {
            Some(target) => self.node.env().blocking(move || target.kept_size()).await,
            None => self.kept_size(ino).await,
        };
        let found = match kept {
            Some(kept) => Found::Exactly(kept),
            None => Found::AtLeast(if self.push_size(ino, size).await { size } else { 0 }),
        };
        self.kept_sizes.end_recount(recount, found);
    }

    async fn push_size(&self, ino: Ino, size: u64) -> bool {
        self.node.note_kept_size(ino, size);
        self.revoker.push_size(ino, size).await
    }

    /// `offset` is the kernel's, and `appends` is how the file is open.
    pub(crate) async fn write_as_meant(
        &self,
        asker: Asker,
        ino: Ino,
        offset: u64,
        appends: bool,
        data: Bytes,
        writer: Writer,
    ) -> Result<()> {
        let node = &self.node;
        // The kernel's idea of where the file ends may be another node's append behind. If we found
        // that out only with the lock in hand, we might lose the lock while we asked the caller.
        let (is_elsewhere, may_be_end) = (node.is_end_elsewhere(ino), self.kept_sizes.may_be(ino, offset));
        let write = |place| self.write_once(asker.thread, ino, place, data.clone(), writer);
        let at_once = match (appends || may_be_end, is_elsewhere) {
            (false, _) => write(Place::At(offset)).await?,
            (true, false) => write(Place::Guessed(offset)).await?,
            (true, true) => None,
        };
        let written = match at_once {
            Some(written) => Some(written),
            None => {
                let place = match node.env().blocking(move || caller::appends(asker.thread, appends)).await {
                    Some(true) => Place::End,
                    Some(false) => Place::At(offset),
                    None if appends && may_be_end => {
                        let (data, target) = (data.clone(), self.target(asker, ino));
                        let is_in_doubt =
                            node.env().blocking(move || caller::may_forgo_appending(&target, offset, &data));
                        if is_in_doubt.await { Place::Guessed(offset) } else { Place::End }
                    }
                    // It must have `RWF_NOAPPEND`. But if we were wrong about that, we would overwrite data.
                    None if appends => return Err(Error::Unsupported),
                    None => Place::Guessed(offset),
                };
                if place == Place::End && offset == ENDLESS {
                    return Err(Box::pin(self.refuse_endless_append(asker, ino)).await?);
                }
                // The kernel has held the caller's limit against a size that may be too small.
                let limit = (place == Place::End).then(|| caller::size_limit(asker.thread)).flatten();
                match write(limit.map_or(place, Place::EndWithin)).await? {
                    // With no other node about, the kernel had the true size. So this is no append.
                    None if !appends && offset < ENDLESS && !node.has_shared(ino) => {
                        write(Place::At(offset)).await?
                    }
                    written => written,
                }
            }
        };
        let Some(Written { offset: landed, is_tail_kept }) = written else {
            return Err(Box::pin(self.refuse_write(asker, ino)).await?);
        };
        if landed < offset {
            // The file was truncated, but the kernel will raise its size to where it thought that the write
            // went. So would every append after it, whatever it was told in the middle of one.
            node.note_kept_size(ino, offset + data.len() as u64);
            self.look_between_writes(ino);
        }
        // The kernel drops it too, but only after it has raised the size.
        if is_tail_kept {
            Box::pin(node.drop_tail((ino, Side::Visible), landed)).await;
        }
        // An appender's kernel is set right only if nodes aren't taking turns, to spare it our asking.
        if landed > offset && (!is_elsewhere || node.follows(ino)) {
            Box::pin(node.show_size(ino)).await;
        }
        Ok(())
    }
}

/// Has the kernel look at a file again.
async fn show_size(node: &Node, target: Target) {
    let ino = target.ino;
    if reentry::can_look() || node.env().blocking(move || target.show_size()).await != Some(true) {
        node.show_size(ino).await;
    }
}
