//! A file's contents. Only mappings go through the kernel's cache of pages.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use fuser::{FallocateFlags, FileHandle, INodeNo, WriteFlags};
use futures::future::{Either, OptionFuture, join_all, select};
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Error, Result};

use super::Mounted;
use crate::copiers::Copying;
use crate::direct_reads::Mapped;
use crate::owners::Asker;
use crate::pinned;
use crate::requests::largest_read;
use crate::resizers::Resizer;
use crate::warden::Lease;

/// How soon a read that may be in a drop's way finds that out.
const GIVING_WAY: Duration = Duration::from_millis(2);
/// For how many leases in a row, outages apart, a read of pages waits for the bell.
const BELL_LEASES: u32 = 3;

impl Mounted {
    pub async fn read(
        &self,
        asker: Asker,
        ino: Ino,
        handle: FileHandle,
        offset: u64,
        len: usize,
        for_pages: bool,
    ) -> Result<Vec<Bytes>> {
        if !for_pages {
            self.node.note_caller(ino, asker.thread);
            let reading = self.node.read_parts(ino, offset, len, false);
            let parts = crate::killed::unless_killed(self.node.env(), asker.thread, reading).await?;
            self.resizers.outwait(self.node.env(), ino, asker.thread).await;
            if self.node.has_writable_pages(None) && !parts.is_empty() {
                Box::pin(self.held.fillers.make_way(&self.node, ino)).await;
                let read = pinned::Read { thread: asker.thread, ino, offset, parts: parts.clone() };
                let device = self.device().unwrap_or_default();
                self.node.env().blocking(move || read.store_into_mappings(device)).await?;
            }
            return Ok(parts);
        }
        self.revoker.page_readers.note(ino, asker.thread);
        if self.node.is_writable(ino) {
            self.held.fillers.note(&self.revoker.entrance, ino, asker.thread);
        }
        let bytes = offset..offset + len as u64;
        let read = || async {
            if let Some(held) = self.held.last() {
                self.node.before_reading_pages(ino, bytes.clone(), held).await;
            }
            if self.terms.commits_each_change() {
                Box::pin(self.wait_for_bell(ino, bytes.clone())).await;
            }
            Box::pin(self.held.fillers.admit(&self.node, self.mapped(ino), asker.thread, &bytes)).await?;
            self.read_pages(asker, ino, offset, len, super::opens::writes(handle)).await
        };
        let reading = Box::pin(self.warden.guard(&self.node, (ino, bytes.clone()), read));
        if len < largest_read() {
            return reading.await;
        }
        select(reading, Box::pin(self.give_way(ino))).await.factor_first().0
    }

    pub fn mapped(&self, ino: Ino) -> Mapped {
        Mapped { device: self.device().unwrap_or_default(), ino }
    }

    /// Finding the bell takes a directory's lock in the kernel, whose holder could be waiting for these very pages.
    async fn wait_for_bell(&self, ino: Ino, bytes: Range<u64>) {
        let guarding = self.bell.guard(&self.revoker.entrance, ino, || self.node.is_writable(ino));
        let Some(wound) = guarding.filter(|it| it.peek().is_none()) else { return };
        let waiting = async {
            let mut leases = 0;
            while leases < BELL_LEASES
                && self.node.env().timeout(self.node.lease().1, wound.clone()).await.is_err()
            {
                leases = if Lease::is_closed(&self.node) { 0 } else { leases + 1 };
            }
        };
        self.node.before_reading_pages(ino, bytes, waiting).await;
    }

    /// A page's stores reach us only as it is dropped. If they can't be saved, its write-back fails the `syncfs`.
    pub async fn ring(&self, bell: INodeNo) {
        let save = |files: BTreeSet<Ino>| join_all(files.into_iter().map(|ino| self.collect_stores(ino)));
        self.bell.ring(bell, save).await;
    }

    /// Has the kernel write back a file's dirty pages, by dropping them all.
    async fn collect_stores(&self, ino: Ino) {
        let gate = self.held.fillers.gate_if_pinned(&self.node, self.mapped(ino)).await;
        OptionFuture::from(gate.as_ref().map(|gate| gate.wait_until_unpinned(&self.node))).await;
        self.node.drop_tail(ino, 0).await;
        self.held.fillers.note_dropped(ino);
    }

    /// For a read of pages that fills a whole request. It is the kernel's reading ahead, which may have locked further
    /// pages. No drop can go round those, since we haven't heard of them. If this fails, they are asked for as they are needed.
    async fn give_way<T>(&self, ino: Ino) -> Result<T> {
        let going = async {
            while !self.node.are_pages_going(ino) {
                self.node.env().sleep(GIVING_WAY).await;
            }
        };
        select(pin!(going), pin!(Lease::closing(&self.node))).await;
        Err(Error::Retry)
    }

    /// `flags` are those that the file is open with.
    pub async fn write(
        &self,
        asker: Asker,
        (ino, by): (Ino, FileHandle),
        offset: u64,
        data: Bytes,
        how: WriteFlags,
        flags: i32,
    ) -> Result<()> {
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            let end = offset + data.len() as u64;
            let is_dropping = self.revoker.page_readers.may_be_dropping(ino, &(offset..end));
            self.held.write_back(&self.node, self.mapped(ino), offset, data, is_dropping).await?;
            return Box::pin(self.commit_pages_if_due(ino, end)).await;
        }
        let _request = self.under_lock(ino);
        if asker.thread == 0 {
            self.revoker.seekers.lock_was_taken(ino);
        }
        let drop_privileges = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let (end, lapses) = (offset + data.len() as u64, self.warden.lapses());
        if flags & libc::O_APPEND != 0 {
            self.revoker.open_files.note_appender(ino, asker.thread);
        }
        self.write_in_place(asker, ino, offset, flags & libc::O_APPEND != 0, data, drop_privileges).await?;
        self.size_known(ino).await?;
        // `O_SYNC` includes this bit.
        if flags & libc::O_DSYNC != 0 {
            self.sync(asker, by).await?;
        }
        self.commit_if_due().await?;
        self.outlast_lapse(asker, ino, lapses).await;
        self.kept_sizes.raise(ino, asker.thread, end);
        // Threads that we can't see are all 0.
        if asker.thread != 0 && self.revoker.open_files.has_readers(ino) {
            self.node.note_writer(ino, asker.thread);
        }
        Ok(())
    }

    /// For a write-back that ends at `end`. It holds up neither a recall nor the warden as the lease closes (`anchors`).
    async fn commit_pages_if_due(&self, ino: Ino, end: u64) -> Result<()> {
        if !self.terms.commits_each_change() {
            return Ok(());
        }
        let commit = || async {
            OptionFuture::from(self.held.last()).await;
            self.node.commit_now().await
        };
        if !(self.node.are_pages_revoked(ino) || self.bell.is_ringing())
            && let Either::Left((committed, _)) =
                select(Box::pin(commit()), Box::pin(Lease::closing(&self.node))).await
        {
            return committed;
        }
        if !self.anchors.take(ino) {
            return Ok(());
        }
        let behind = end.next_multiple_of(rustix::param::page_size() as u64);
        if Lease::is_closed(&self.node) {
            self.warden.go_on_behind(&self.node, ino, behind);
        } else {
            let node = self.node.clone();
            self.node.env().detach(Lane::Prompt, async move { node.drop_tail(ino, behind).await });
        }
        self.anchors.hold(ino, commit).await.and(self.held.check(ino))
    }

    pub async fn sync_file(&self, asker: Asker, ino: Ino, by: FileHandle) -> Result<()> {
        let lapses = self.warden.lapses();
        if Box::pin(self.held.fillers.catch_up(&self.node, self.mapped(ino))).await {
            OptionFuture::from(self.held.last()).await;
        }
        Box::pin(self.held.fillers.make_way(&self.node, ino)).await;
        self.node.sync_file(ino).await?;
        self.report_losses(by)
            .and(self.held.check(ino))
            .inspect_err(|_| self.node.note_loss_reported(ino))?;
        let of_file = Box::pin(self.held.fillers.check_sync(&self.node, self.mapped(ino), by.0)).await;
        of_file.and(self.held.fillers.check_program(asker.thread))?;
        self.outlast_lapse(asker, ino, lapses).await;
        Ok(())
    }

    pub async fn sync_all(&self) -> Result<()> {
        self.node.sync().await?;
        self.held
            .check_all()
            .and(self.held.fillers.check_syncfs(&self.node, self.device().unwrap_or_default()).await)
    }

    pub async fn copy(
        &self,
        asker: Asker,
        from: (Ino, u64),
        to: (Ino, u64),
        len: u64,
        by: FileHandle,
    ) -> Result<(u64, Copying, Option<Resizer>)> {
        let _request = self.under_lock(to.0);
        let copying = self.copiers.begin(to.0, asker.thread);
        // We couldn't wait for a thread that we can't see.
        let may_be_mapped = asker.thread == 0 || self.node.is_writable(to.0);
        let page = if may_be_mapped { rustix::param::page_size() as u64 } else { 1 };
        let copied = self.node.copy_pages(from, to, len, page, !self.keeps_privileges(asker, to.0)).await?;
        self.size_known(to.0).await?;
        self.sync_if_asked(asker, by).await?;
        // After this error the kernel makes the same copy itself.
        let resizer = Box::pin(self.keep_size_or(Error::Unsupported, asker, to.0, to.1 + copied)).await?;
        if copied > 0 {
            self.kept_sizes.raise(to.0, asker.thread, to.1 + copied);
        }
        Ok((copied, copying, resizer))
    }

    pub async fn allocate(
        &self,
        asker: Asker,
        ino: Ino,
        offset: u64,
        len: u64,
        how: FallocateFlags,
        by: FileHandle,
    ) -> Result<Option<Resizer>> {
        let _request = self.under_lock(ino);
        let drop_privileges = !self.keeps_privileges(asker, ino);
        let (end, extends) = (offset.saturating_add(len), !how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE));
        let is_zeroing =
            how.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        if !how.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            self.node.allocate(ino, offset, len, extends && !is_zeroing, drop_privileges).await?;
        }
        self.size_known(ino).await?;
        let mut resizer = None;
        if is_zeroing {
            // The kernel zeroes its pages again once it has the answer. No other node may see the hole, and fill it, before that.
            resizer = Box::pin(self.keep_size(asker.thread, ino)).await.map(|(_, resizer)| resizer);
            self.node.punch_hole_as(ino, offset, len, extends, drop_privileges).await?;
            if extends {
                Box::pin(self.size_known(ino)).await?;
            }
        }
        if extends {
            Box::pin(self.raise_before_answering(ino, end)).await?;
        }
        self.sync_if_asked(asker, by).await?;
        if is_zeroing && extends {
            resizer = Box::pin(self.keep_size_or(Error::Interrupted, asker, ino, end)).await?.or(resizer);
        }
        if extends {
            self.kept_sizes.raise(ino, asker.thread, end);
        }
        Ok(resizer)
    }

    /// After our answer the kernel clears its pages from the size that it has by then, whenever the caller next runs. Somebody may
    /// have seen the new size, and put bytes there. So it is given that size first, which it can't lose during the call.
    async fn raise_before_answering(&self, ino: Ino, end: u64) -> Result<()> {
        if self.revoker.open_files.has_readers(ino) {
            // This drops the old last page too.
            self.node.glance(ino).await?;
        } else {
            self.revoker.push_size(ino, end).await;
        }
        Ok(())
    }
}
