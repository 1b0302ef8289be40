//! A twin's pages, from their first fault until the twin is taken back.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use fuser::FileHandle;
use futures::future::{Either, OptionFuture, join, select};
use futures::{FutureExt, StreamExt, stream};
use shoal_env::{Lane, Mark};
use shoal_format::Ino;
use shoal_node::{Error, Reader, Result, Revocation, Side};

use super::Lent;
use super::pinned::Stowed;
use crate::dispatch::fatal_signals::unless_dead;
use crate::ops::Mounted;
use crate::warden::sweep::Inode;

pub const EVERYTHING: Range<u64> = 0..u64::MAX;
/// Each that is being written back takes a thread and a descriptor.
const FILES_AT_ONCE: usize = 64;

/// Returns once the dirty pages among these have been written back.
pub(super) fn write_back(twin: &Stowed, bytes: Range<u64>) -> io::Result<()> {
    let how =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    sync_range(twin, bytes, how)
}

/// Only for those that have begun.
pub(super) fn await_write_backs(twin: &Stowed, bytes: Range<u64>) -> io::Result<()> {
    sync_range(twin, bytes, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
}

fn sync_range(twin: &Stowed, bytes: Range<u64>, how: libc::c_uint) -> io::Result<()> {
    let twin = twin.get()?;
    // A length of 0 has no end.
    let len = if bytes.end < i64::MAX as u64 { bytes.end - bytes.start } else { 0 };
    // SAFETY: it takes only numbers.
    let failed = unsafe { libc::sync_file_range(twin.as_raw_fd(), bytes.start as i64, len as i64, how) };
    if failed == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl Mounted {
    /// Gives whole pages, since after a short read the kernel would truncate the twin.
    ///
    /// An error is a `SIGBUS`, as beyond the file's end. But if the kernel was reading ahead, it asks again for the page that it needs.
    pub async fn fault(
        &self,
        lent: &Lent,
        thread: u32,
        bytes: Range<u64>,
        may_store: bool,
    ) -> Result<Vec<Bytes>> {
        let (node, ino, len) = (&self.node, lent.ino, (bytes.end - bytes.start) as usize);
        if !self.pins.admit_read(ino, bytes.clone(), thread) {
            return Err(Error::Retry);
        }
        // A merge would wait for a change in place, and that for the twin's lock, whose holder may be waiting for this page.
        let may_merge = node.note_fault(ino, bytes.clone()) && !may_store && !node.may_have_stores(ino);
        self.twins.open_own(node.env(), lent).await?;
        let twin = lent.file().ok_or(Error::Stale)?;
        Box::pin(self.pins.undo_read_ahead((ino, twin), bytes.clone(), thread)).await;
        let reader = Reader::Twin { page: rustix::param::page_size() as u64, may_store };
        let read = || async {
            if self.pins.is_crowded(ino) {
                node.before_reading_pages(
                    (ino, Side::Twin),
                    bytes.clone(),
                    Box::pin(self.pins.thin_out(ino)),
                )
                .await;
            }
            if may_merge {
                let merging = Box::pin(self.try_settle(lent, bytes.clone()));
                node.before_reading_pages((ino, Side::Twin), bytes.clone(), merging).await;
            }
            let parts = loop {
                match node.read_parts(ino, bytes.start, len, reader).await {
                    Err(Error::TextBusy) => {
                        let waiting = Box::pin(unless_dead(node.env(), thread, node.outwait_program(ino)));
                        node.before_reading_pages((ino, Side::Twin), bytes.clone(), waiting).await?
                    }
                    read => break read?,
                }
            };
            let parts = node.hide_uncopied(ino, bytes.start, parts);
            Box::pin(self.merge_into_fault(lent, bytes.clone(), parts)).await
        };
        let mut parts =
            self.give_pages((ino, Inode::Twin(lent.number())), thread, bytes.clone(), read).await?;
        let lacking = len - parts.iter().map(Bytes::len).sum::<usize>();
        parts.extend((lacking > 0).then(|| vec![0; lacking].into()));
        Ok(parts)
    }

    /// Puts late bytes in the `parts` that a fault is about to get. If those can be stored to, the file gets them first, as a write-back.
    async fn merge_into_fault(
        &self,
        lent: &Lent,
        bytes: Range<u64>,
        parts: Vec<Bytes>,
    ) -> Result<Vec<Bytes>> {
        let late = self.pins.find_late(lent.ino, bytes.clone()).await;
        if late.is_empty() {
            return Ok(parts);
        }
        self.pins.discard_if_overwritten(lent.ino, &late);
        let (mut data, mut is_changed) = (parts.concat(), false);
        for late in &late {
            is_changed |=
                late.merge_into(data.get_mut((late.offset - bytes.start) as usize..).unwrap_or_default());
        }
        let data = Bytes::from(data);
        if self.node.may_have_stores(lent.ino) {
            if is_changed {
                self.node.env().mark(Mark::LateBytesMerged);
                self.held
                    .write_back(
                        &self.node,
                        (lent.ino, bytes.start),
                        (data.clone(), false),
                        lent.queue_write(),
                    )
                    .await?;
            }
            late.iter().for_each(|late| _ = late.note_merged());
        }
        Ok(vec![data])
    }

    /// For a write-back, or else a change of our own that has been put into the twin. They are made in the order of their
    /// arrival, in which the kernel has copied their bytes.
    pub async fn take_pages(&self, lent: &Lent, offset: u64, data: Bytes, is_write_back: bool) -> Result<()> {
        let (ino, twin) = (lent.ino, lent.file().ok_or(Error::Stale)?);
        // Without a lease a twin's pages go even during a change in place, which must then begin again.
        if !is_write_back && !self.node.has_twin_pages(ino) {
            return Err(Error::Retry);
        }
        let holding = self.pins.written((ino, &twin), offset, &data, is_write_back);
        let writing =
            self.held.write_back(&self.node, (ino, offset), (data, !is_write_back), lent.queue_write());
        join(writing, holding).await.0
    }

    /// Returns once the file has the stores that were made to these bytes. A failure is for the next sync to report.
    pub async fn collect_stores(&self, ino: Ino, bytes: Range<u64>) -> bool {
        if !self.node.may_have_stores(ino) || bytes.is_empty() {
            return true;
        }
        let Some((twin, lent)) = self.twins.of_file(ino).and_then(|it| Some((it.file()?, it))) else {
            return true;
        };
        let (pins, held) = (self.pins.clone(), self.held.clone());
        let writing = move || {
            // For want of descriptors no write-back is even tried, so none would report it.
            twin.get().inspect_err(|_| held.losses.note(&Error::Stale))?;
            pins.collect((ino, &twin), bytes.clone(), || write_back(&twin, bytes.clone()))
        };
        let written = Box::pin(self.node.env().blocking(writing)).await;
        // `fsync` would wait for them too, but it takes the twin's lock, which an `msync` may hold while it waits for us.
        if !self.terms.awaits_write_backs() {
            self.twins.catch_up(self.node.env()).await;
            let (earlier, _ours) = lent.queue_write();
            OptionFuture::from(earlier).await;
        }
        OptionFuture::from(self.held.last()).await;
        written.is_ok()
    }

    /// The same, and also the late bytes of direct reads.
    pub async fn collect(&self, ino: Ino, bytes: Range<u64>) -> bool {
        let is_written = self.collect_stores(ino, bytes.clone()).await;
        self.pins.settle(ino, bytes).await;
        is_written
    }

    /// Merges late bytes, for one that the holder of the twin's lock may be waiting for: an `msync`, or a fault on a page
    /// that `MADV_REMOVE` wants. It gives up, with false, if a change in place asks for that lock, since any merge waits for the change.
    async fn try_settle(&self, lent: &Lent, bytes: Range<u64>) -> bool {
        let (env, ino) = (self.node.env(), lent.ino);
        let blocking = async {
            while !lent.is_being_written.load(SeqCst) {
                env.sleep(Duration::from_millis(2)).await;
            }
        };
        matches!(select(self.pins.settle_apart(ino, bytes), pin!(blocking)).await, Either::Left(_))
    }

    /// For an `msync`, which holds the twin's lock.
    pub async fn collect_for_msync(&self, lent: &Lent) -> Result<()> {
        let ino = lent.ino;
        if !self.try_settle(lent, EVERYTHING).await
            && let Some(twin) = lent.file()
        {
            self.pins.settle_by_storing(ino, twin).await?;
        }
        self.collect_all_stores().await;
        Ok(())
    }

    /// It takes no twin's lock, and waits for no merge.
    async fn collect_all_stores(&self) {
        let collect = |ino| self.collect_stores(ino, EVERYTHING).map(drop);
        let pass = async {
            stream::iter(self.node.files_with_stores()).for_each_concurrent(FILES_AT_ONCE, collect).await;
        };
        Box::pin(self.twins.passes.share(pass)).await;
    }

    /// Comes before each sync, since that vouches for the whole mount.
    pub async fn collect_all(&self) {
        self.collect_all_stores().await;
        self.pins.settle_all().await;
    }

    /// For [`shoal_node::Cached::Pins`].
    pub async fn outwait_pins(&self, ino: Ino, revocation: Revocation) {
        if let Some(lent) = self.twins.of_file(ino)
            && let Some(twin) = lent.file()
        {
            let dropping = self.pins.before_drop(ino, &twin).await;
            *lent.dropping.lock() = Some(dropping);
        }
        revocation.done();
    }

    /// Comes after a description has ended, and before the node closes it.
    pub fn let_twin_go(self: &Arc<Self>, ino: Ino, handle: FileHandle) {
        let Some(lent) = self.twins.note_end(ino, handle) else { return };
        if !self.take_twin_back(&lent) {
            self.node.keep_open(ino);
            let mounted = self.clone();
            self.node.env().detach(Lane::Prompt, async move {
                while mounted.node.drop_twin(ino, || !lent.is_unused()).await.is_ok()
                    && !mounted.take_twin_back(&lent)
                {
                    mounted.node.env().sleep(Duration::from_millis(1)).await;
                }
                mounted.node.close(ino);
            });
        }
    }

    fn take_twin_back(&self, lent: &Arc<Lent>) -> bool {
        self.twins.take_back(lent, || {
            if Arc::strong_count(&lent.uses) > 1 {
                return false;
            } else if lent.file().is_none() {
                return true;
            }
            let is_empty = !self.node.has_twin_pages(lent.ino);
            if is_empty {
                self.pins.unmapped(lent.ino);
                self.held.losses.note_unmapped(lent.ino);
                self.revoker.page_readers.forget((lent.ino, Side::Twin));
                self.warden.forget([Inode::Twin(lent.number())].into_iter());
            }
            is_empty
        })
    }
}
