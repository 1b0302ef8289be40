//! A file's contents. Mappings are in `pages`. Here only `sendfile`, `splice` and, where files have no twins, private
//! mappings go through the kernel's cache, whose pages are always clean.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{FallocateFlags, FileHandle, LockType, WriteFlags};
use futures::channel::oneshot;
use futures::future::{OptionFuture, select};
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Error, Place, Reader, Result, Side};

use super::Mounted;
use crate::caller::identity::Asker;
use crate::coherence::size::resize_guard::Resizer;
use crate::dispatch::largest_read;
use crate::pages::EVERYTHING;
use crate::warden::Lease;
use crate::warden::sweep::Inode;

/// How soon a read that may be in a drop's way finds that out.
const GIVING_WAY: Duration = Duration::from_millis(2);
/// For the stores of a mount that has been aborted, however long a lease is.
const LAST_SAVING: Duration = Duration::from_secs(5);

impl Mounted {
    pub async fn read(
        &self,
        asker: Asker,
        ino: Ino,
        offset: u64,
        len: usize,
        for_pages: bool,
    ) -> Result<Vec<Bytes>> {
        let bytes = offset..offset.saturating_add(len as u64);
        if !for_pages {
            self.node.note_caller(ino, asker.thread);
            self.collect(ino, bytes).await;
            let reading = self.node.read_parts(ino, offset, len, Reader::Program);
            let parts =
                crate::dispatch::fatal_signals::unless_killed(self.node.env(), asker.thread, reading).await?;
            self.resizers.outwait(self.node.env(), ino, asker.thread).await;
            return Ok(parts);
        }
        let read = || async {
            let merging = Box::pin(self.pins.settle(ino, bytes.clone()));
            self.node.before_reading_pages((ino, Side::Visible), bytes.clone(), merging).await;
            self.read_pages(asker, ino, offset, len).await
        };
        self.give_pages((ino, Inode::File(ino)), asker.thread, bytes.clone(), read).await
    }

    /// Has `read` read these bytes of a file, for the kernel to keep as pages of the `inode`.
    pub async fn give_pages<F: Future<Output = Result<Vec<Bytes>>>>(
        &self,
        (ino, inode): (Ino, Inode),
        thread: u32,
        bytes: Range<u64>,
        read: impl Fn() -> F,
    ) -> Result<Vec<Bytes>> {
        self.revoker.page_readers.note((ino, inode.side()), thread);
        let read = || async {
            if let Some(held) = self.held.last() {
                _ = self.node.before_reading_pages((ino, inode.side()), bytes.clone(), held).await;
            }
            read().await
        };
        let reading = Box::pin(self.warden.guard(&self.node, (ino, inode), bytes.clone(), read));
        if bytes.end - bytes.start < largest_read() as u64 {
            return reading.await;
        }
        select(reading, Box::pin(self.give_way((ino, inode.side())))).await.factor_first().0
    }

    /// For a read of pages that fills a whole request. It is the kernel's reading ahead, which may have locked further
    /// pages. No drop can go round those, since we haven't heard of them. If this fails, they are asked for as they are needed.
    async fn give_way<T>(&self, pages: (Ino, Side)) -> Result<T> {
        let going = async {
            while !self.node.are_pages_going(pages) {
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
        let _request = self.under_lock(ino);
        let writer = asker.actor(Vec::new()).as_writer(how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID));
        let (end, lapses) = (offset + data.len() as u64, self.warden.lapses());
        if flags & libc::O_APPEND != 0 {
            self.revoker.open_files.note_appender(ino, asker.thread);
        }
        self.pins.settle(ino, EVERYTHING).await;
        self.write_as_meant(asker, ino, offset, flags & libc::O_APPEND != 0, data, writer).await?;
        self.size_known(ino).await?;
        // `O_SYNC` includes this bit.
        if flags & libc::O_DSYNC != 0 {
            self.sync(by).await?;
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

    pub async fn sync_file(&self, asker: Asker, ino: Ino, by: FileHandle) -> Result<()> {
        let lapses = self.warden.lapses();
        self.collect_all().await;
        self.save(ino, by).await?;
        self.outlast_lapse(asker, ino, lapses).await;
        Ok(())
    }

    /// For a sync of a file whose stores and late bytes have been collected.
    pub async fn save(&self, ino: Ino, by: FileHandle) -> Result<()> {
        self.node.sync_file(ino).await?;
        self.report_losses(by)
            .and(self.held.check(ino))
            .and(self.held.losses.check_sight(ino))
            .and(self.node.check_stores(ino))
            .inspect_err(|_| self.node.note_loss_reported(ino))
    }

    pub async fn sync_all(self: &Arc<Self>, thread: u32) -> Result<()> {
        let mounted = self.clone();
        let saving = async move {
            mounted.collect_all().await;
            mounted.node.sync().await
        };
        // A caller that is killed leaves any loss for the next to hear of.
        crate::dispatch::fatal_signals::outliving(self.node.env(), thread, saving).await?;
        self.held.check_all()
    }

    /// Once the connection has been aborted, the saving may need drops that can't be made. It is then waited for only
    /// briefly, and ends after the cache has been abandoned. The node syncs again as it leaves.
    pub async fn save_before_ending(self: &Arc<Self>) {
        let (mounted, env, (saving, mut saved)) = (self.clone(), self.node.env(), oneshot::channel::<()>());
        env.detach(Lane::Prompt, async move {
            mounted.collect_all().await;
            OptionFuture::from(mounted.held.last()).await;
            let _ = mounted.node.sync().await;
            drop(saving);
        });
        let patience = LAST_SAVING.min(self.node.lease().1 / 2);
        let is_cut_off = || self.revoker.entrance.side_door.get().is_none_or(|door| door.has_ended());
        while env.timeout(patience, &mut saved).await.is_err() && !is_cut_off() {}
    }

    /// Reports a failed write-back. Closing a descriptor also ends its process's locks.
    pub async fn collect_for_close(&self, ino: Ino) -> Result<()> {
        let is_written = self.collect_stores(ino, EVERYTHING).await;
        self.pins.settle_all().await;
        self.held.check(ino).and(if is_written { Ok(()) } else { self.held.losses.last() })
    }

    /// The next holder must see what direct reads have brought under a lock.
    pub async fn before_locking(&self, kind: LockType) {
        if kind == LockType::Unlock {
            self.pins.settle_all().await;
        }
    }

    pub async fn copy(
        &self,
        asker: Asker,
        from: (Ino, u64),
        to: (Ino, u64),
        len: u64,
        by: FileHandle,
    ) -> Result<(u64, Option<Resizer>)> {
        let _request = self.under_lock(to.0);
        self.collect(from.0, from.1..from.1.saturating_add(len)).await;
        self.pins.settle(to.0, EVERYTHING).await;
        let writer = asker.actor(Vec::new()).as_writer(!self.keeps_privileges(asker, to.0));
        let write =
            |copied, data| self.write_once(asker.thread, to.0, Place::At(to.1 + copied), data, writer);
        let copied = self.node.copy_by(from.0, from.1, len, write).await?;
        self.size_known(to.0).await?;
        self.sync_if_asked(by).await?;
        // After this error the kernel makes the same copy itself.
        let resizer = Box::pin(self.keep_size_or(Error::Unsupported, asker, to.0, to.1 + copied)).await?;
        if copied > 0 {
            self.kept_sizes.raise(to.0, asker.thread, to.1 + copied);
        }
        Ok((copied, resizer))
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
        let writer = asker.actor(Vec::new()).as_writer(!self.keeps_privileges(asker, ino));
        let (end, extends) = (offset.saturating_add(len), !how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE));
        let is_zeroing =
            how.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        self.pins.settle(ino, EVERYTHING).await;
        if !how.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            self.make_room(ino, offset, len, extends && !is_zeroing, writer).await?;
        }
        self.size_known(ino).await?;
        let mut resizer = None;
        if is_zeroing {
            Box::pin(self.node.before_punching(ino, offset..end)).await?;
            // The kernel zeroes its pages again once it has the answer. No other node may see the hole, and fill it, before that.
            resizer = Box::pin(self.keep_size(asker.thread, ino)).await.map(|(_, resizer)| resizer);
            self.punch(ino, offset..end, extends, writer).await?;
            if extends {
                Box::pin(self.size_known(ino)).await?;
            }
        }
        if extends {
            Box::pin(self.raise_before_answering(ino, end)).await?;
        }
        self.sync_if_asked(by).await?;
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
            match self.node.glance(ino).await {
                Err(Error::Disk(_)) => self.node.look_once_readable(ino),
                found => return found.map(drop),
            }
            self.node.note_kept_size(ino, end);
        }
        self.revoker.push_size(ino, end).await;
        Ok(())
    }
}
