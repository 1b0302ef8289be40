//! The calls that change a file's contents. A large one is a series of transactions (`contents`).

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use bytes::Bytes;
use shoal_format::Ino;
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::wire::Call;

use super::contents::{WRITE_STEP, end_of};
use super::{File, Writer, write_turns};
use crate::kernel_cache::{BusyPages, PageUse, Side};
use crate::maintenance::orphans::Trimmer;
use crate::state::State;
use crate::txn::{Effect, Step, Txn};
use crate::{Attr, Error, Node, Result};

/// The most that one call copies. The caller can't be interrupted meanwhile.
const COPY_STEP: u64 = 256 << 20;

/// Where a write goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place {
    At(u64),
    /// The same, whatever pages the twin has within the file. Only for a [`super::InPlace`], which then copies the bytes there.
    BeneathTwin(u64),
    End,
    /// The same, unless the file would then be longer than this.
    EndWithin(u64),
    /// The kernel's offset, which may stand for the end. Nothing is written unless it is the end.
    Guessed(u64),
}

impl Place {
    /// Where `len` bytes go in a file of this `size`, if anywhere.
    pub fn offset(self, size: u64, len: usize) -> Result<Option<u64>> {
        match self {
            Place::At(offset) | Place::BeneathTwin(offset) => Ok(Some(offset)),
            Place::EndWithin(limit) if size + len as u64 > limit => Err(Error::FileTooLarge),
            Place::End | Place::EndWithin(_) => Ok(Some(size)),
            Place::Guessed(offset) => Ok((offset == size).then_some(size)),
        }
    }
}

pub struct Written {
    pub offset: u64,
    /// The file has grown, and the kernel may have its last page, with zeros past the old end (`tails`).
    pub is_tail_kept: bool,
}

/// A write-back that the kernel has sent. The file's lock stays until it is made or dropped.
pub struct WriteBack {
    ino: Ino,
    _pages: BusyPages,
}

/// See [`Node::take_turn`].
pub struct Turn(Option<BusyPages>);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(BusyPages::end_soon);
    }
}

/// See [`Node::keep_size`]. Unlike a [`Turn`], it ends as soon as it is dropped.
pub struct KeptLock {
    _uses: Vec<BusyPages>,
}

impl File {
    fn touch_contents(&mut self, txn: &mut Txn) -> Step<()> {
        self.check_regular()?;
        self.touch(txn)?;
        self.mtime = self.ctime;
        // The kernel leaves this to us, since writes pass by its cache.
        self.put_xattr(txn, b"security.capability", None).map(drop)
    }
}

impl Node {
    /// Runs `change` on a file and stores it, once no truncation of it is unfinished.
    pub(crate) fn change_file<T>(
        &self,
        ino: Ino,
        effect: Effect,
        change: impl FnMut(&mut Txn, &mut File) -> Step<T>,
    ) -> impl Future<Output = Result<T>> {
        self.change_file_for(None, ino, effect, change)
    }

    /// The same, with `pages_of` as for [`crate::state::Core::transact_for`].
    pub(crate) async fn change_file_for<T>(
        &self,
        pages_of: Option<Ino>,
        ino: Ino,
        effect: Effect,
        mut change: impl FnMut(&mut Txn, &mut File) -> Step<T>,
    ) -> Result<T> {
        let pages_of = pages_of.or(self.is_in_place.then_some(ino));
        let (mut trimmer, mut _using) = (Trimmer::default(), None);
        loop {
            let changing = self.core.transact_for(pages_of, effect, |txn| {
                txn.join_turn(ino);
                let mut file = File::load(txn, ino, Intent::Write)?;
                let size = file.size;
                let output = if file.trimming {
                    Continue(trimmer.step(txn, &mut file)?)
                } else {
                    Break(change(txn, &mut file)?)
                };
                self.check_resizing(txn, &file, size)?;
                file.store(txn)?;
                txn.resize(ino, size, file.size)?;
                Ok(output)
            });
            let changed = changing.await;
            if matches!(changed, Err(Error::TextBusy)) {
                _using = Some(Box::pin(self.begin_writing(pages_of, ino)).await?);
                continue;
            }
            match changed? {
                Break(output) => return Ok(output),
                // A reaper always stands back. Of two writers one should, and a recall may be waiting for pages.
                Continue((_, true)) if pages_of.is_none() && self.core.env.random().is_multiple_of(8) => {
                    Box::pin(trimmer.stand_back(&self.core)).await
                }
                Continue((next, _)) => {
                    trimmer = next;
                    shoal_env::yield_now().await
                }
            }
        }
    }

    /// The same, for a change to a regular file's contents.
    async fn change_data<T>(
        &self,
        ino: Ino,
        effect: Effect,
        mut change: impl FnMut(&mut Txn, &mut File) -> Step<T>,
    ) -> Result<T> {
        self.change_file(ino, effect, |txn, file| {
            file.check_not_running(txn)?;
            file.touch_contents(txn)?;
            change(txn, file)
        })
        .await
    }

    pub async fn write(&self, ino: Ino, offset: u64, data: &[u8]) -> Result<()> {
        for (i, piece) in data.chunks(WRITE_STEP).enumerate() {
            self.write_once(
                ino,
                Place::At(offset.saturating_add((i * WRITE_STEP) as u64)),
                Bytes::copy_from_slice(piece),
                false,
            )
            .await?;
        }
        Ok(())
    }

    /// Writes at the end, wherever other nodes have put that. Each mebibyte stays in one piece.
    pub async fn append(&self, ino: Ino, data: &[u8]) -> Result<()> {
        for piece in data.chunks(WRITE_STEP) {
            self.write_once(ino, Place::End, Bytes::copy_from_slice(piece), false).await?;
        }
        Ok(())
    }

    /// Writes up to a mebibyte atomically, and says where. `None` only for [`Place::Guessed`].
    pub async fn write_once(
        &self,
        ino: Ino,
        place: Place,
        data: Bytes,
        writer: impl Into<Writer> + Copy,
    ) -> Result<Option<Written>> {
        let (began, mut has_waited, mut is_append) = (self.core.env.now(), false, false);
        let writing = self.change_data(ino, Effect::Adds, |txn, file| {
            let Some(offset) = place.offset(file.size, data.len())? else { return Ok(None) };
            (has_waited, is_append) = (txn.has_waited_for_lock(), offset == file.size);
            txn.touched_by =
                (file.mode & 0o6000 == 0).then_some((ino, crate::kernel_cache::attr_timeouts::ANY_WRITER));
            writer.into().clear_set_id(file);
            let is_tail_kept = !file.size.is_multiple_of(SECTOR)
                && offset.saturating_add(data.len() as u64) > file.size
                && txn.state.promises.has_pages(ino, Side::Visible);
            let bytes = offset..offset.saturating_add(data.len() as u64);
            self.before_overwriting(txn, ino, bytes.clone())?;
            if matches!(place, Place::BeneathTwin(_)) {
                let expected = txn.state.promises.pages.uncopied.get(&ino).map(|it| it.bytes());
                // The lock has gone and come back, and the file has another size.
                if expected != Some(offset..file.size.min(bytes.end)) {
                    return Err(Error::Mapped.into());
                }
                txn.afterwards(State::begin_copying, ino);
            } else {
                self.check_unmapped(txn, ino, bytes)?;
            }
            file.write(txn, offset, &data)?;
            txn.state.promises.outdate(ino);
            Ok(Some(Written { offset, is_tail_kept }))
        });
        let written = writing.await?;
        if has_waited {
            write_turns::begin(&self.core, ino, self.core.env.now() - began, is_append);
        }
        Ok(written)
    }

    /// Gives a file's size, for a call that will be refused and then made again. Until the result is dropped, and a
    /// moment longer, no other node can change it. Otherwise a busy appender elsewhere could win every time.
    pub async fn take_turn(&self, ino: Ino) -> Result<(u64, Turn)> {
        let taking = self.core.transact_for(Some(ino), Effect::Reads, |txn| {
            let (size, has_waited) = (File::load(txn, ino, Intent::Write)?.size, txn.has_waited_for_lock());
            // Turns that followed one another without a gap would keep the lock here for ever.
            let is_owed = has_waited || !txn.state.promises.pages.has(ino, &PageUse::Turn);
            Ok((size, Turn(is_owed.then(|| txn.state.use_pages(ino, PageUse::Turn)))))
        });
        taking.await
    }

    /// The same, for a read of pages that waits for the kernel's size to fall. Another turn may be waiting for that read.
    pub async fn take_turn_for_pages(&self, ino: Ino) -> Result<Turn> {
        let taking = self.core.transact(Effect::Reads, |txn| {
            txn.fills_pages = true;
            txn.join_turn(ino);
            File::load(txn, ino, Intent::Write)?;
            txn.state.signals.progress.raise();
            Ok(Turn(Some(txn.state.use_pages(ino, PageUse::Turn))))
        });
        taking.await
    }

    /// Gives a file's attributes, for the answer to a call that has resized it. Until the result is dropped no other node
    /// can change it, reads of its pages wait for no lock, and we force no larger size on the kernel.
    pub async fn keep_size(&self, ino: Ino) -> Result<(Attr, KeptLock)> {
        let taking = self.core.transact_for(Some(ino), Effect::Reads, |txn| {
            txn.join_turn(ino);
            let attr = File::load(txn, ino, Intent::Write)?.attr(txn);
            // A read may be queueing for the lock, behind a node whose recall will now wait for it.
            txn.state.signals.progress.raise();
            Ok((attr, KeptLock { _uses: vec![txn.state.use_pages(ino, PageUse::Turn)] }))
        });
        let (attr, lock) = self.while_truncating(ino, taking).await?;
        self.outwait_larger_sizes(ino, attr.size).await?;
        Ok((attr, lock))
    }

    /// Gives a file's attributes, for an answer that may lower the kernel's size. Until the result is dropped no other node
    /// can change it, nothing here but a truncation can make it longer, and reads of its pages wait for no lock.
    /// Unless it `is_exclusive`, that holds only for those that can do with a shared lock.
    pub async fn begin_clearing(&self, ino: Ino, is_exclusive: bool) -> Result<(Attr, KeptLock)> {
        let taking = self.core.transact(Effect::Reads, |txn| {
            // Another turn may be waiting for a read of pages, and that for this answer. So it mustn't stay in a queue.
            txn.passes_queue = true;
            txn.join_turn(ino);
            let attr =
                File::load(txn, ino, if is_exclusive { Intent::Write } else { Intent::Read })?.attr(txn);
            txn.show_size(ino)?;
            txn.state.signals.progress.raise();
            let uses = [PageUse::Clearing, PageUse::Turn].map(|how| txn.state.use_pages(ino, how));
            Ok((attr, KeptLock { _uses: uses.into() }))
        });
        taking.await
    }

    /// Returns once there has been a moment with none of those.
    pub async fn outwait_clearings(&self, ino: Ino) {
        let _ =
            self.core.wait(|state| (!state.promises.pages.has(ino, &PageUse::Clearing)).then_some(())).await;
    }

    /// Gives a file's size. Until the result is dropped no other node can change it, and whatever reads it here waits for no lock.
    pub async fn keep_for_seek(&self, ino: Ino, is_exclusive: bool) -> Result<(u64, KeptLock)> {
        let taking = self.core.transact(Effect::Reads, |txn| {
            let is_exclusive = is_exclusive || txn.state.promises.needs_exclusive(ino, Side::Visible);
            let size = File::load(txn, ino, if is_exclusive { Intent::Write } else { Intent::Read })?.size;
            txn.show_size(ino)?;
            txn.state.signals.progress.raise();
            let uses = [PageUse::Seeking, PageUse::Turn].map(|how| txn.state.use_pages(ino, how));
            Ok((size, KeptLock { _uses: uses.into() }))
        });
        taking.await
    }

    /// Must come before the kernel's write-back is answered. One whose page wasn't read under the lock
    /// that we hold is refused, since it could undo another node's write. A change in place comes this way too.
    pub fn accept_write_back(&self, ino: Ino) -> Result<WriteBack> {
        self.core.with(|state| {
            state.check_alive().inspect_err(|why| _ = state.promises.pages.lost.insert(ino, why.clone()))?;
            if !state.takes_write_backs(ino) {
                tracing::error!(?ino, "refused to write back a mapped page whose lock has gone");
                state.promises.pages.lost.insert(ino, Error::Stale);
                return Err(Error::Stale);
            }
            Ok(WriteBack { ino, _pages: state.use_pages(ino, PageUse::WritingBack) })
        })
    }

    /// Writes back pages of a mapping. Such a write never makes a file longer, and works on a full volume
    /// (`space/holes.rs`).
    pub async fn write_back(&self, accepted: WriteBack, offset: u64, data: Bytes) -> Result<()> {
        let (ino, end) = (accepted.ino, end_of(offset, data.len() as u64)?);
        let writing = self.change_file_for(Some(ino), ino, Effect::Deletes, |txn, file| {
            // Only a cache that has been abandoned lets the lock go first.
            if !txn.state.promises.has_pages(ino, Side::Twin) {
                return Err(Error::Stale.into());
            }
            let end = end.min(file.size);
            if end <= offset {
                return Ok(());
            }
            file.touch_contents(txn)?;
            txn.filled = Some((ino, offset / SECTOR..end.div_ceil(SECTOR)));
            let mut data = data.slice(..(end - offset) as usize);
            if let Some(write) = txn.state.promises.pages.uncopied.get_mut(&ino) {
                data = write.take_write_back(offset, &data);
            }
            if txn.state.must_use_first_sector(ino) {
                file.write_outside_inode(txn, offset, &data)
            } else {
                file.write(txn, offset, &data)
            }
        });
        writing.await.inspect_err(|why| {
            self.note_lost_store(ino, why);
            // It is damaged, or was made immutable while this node had no lease. Its pages must not go on showing the store.
            if matches!(why, Error::NotPermitted | Error::Disk(_)) {
                self.core.with(|state| state.revoke_twin(ino));
            }
        })
    }

    /// Copies up to `len` bytes, and gives how many. Like `write`, it may do fewer than it could.
    pub async fn copy(&self, from: Ino, from_offset: u64, to: Ino, to_offset: u64, len: u64) -> Result<u64> {
        let write = |copied, data| self.write_once(to, Place::At(to_offset + copied), data, false);
        self.copy_by(from, from_offset, len, write).await
    }

    /// The same, by a `write` that is given each piece, and how much came before it.
    pub async fn copy_by<T, F: Future<Output = Result<T>>>(
        &self,
        from: Ino,
        offset: u64,
        len: u64,
        write: impl Fn(u64, Bytes) -> F,
    ) -> Result<u64> {
        let mut copied = 0;
        while copied < len.min(COPY_STEP) {
            let data =
                self.read(from, offset + copied, (len - copied).min(WRITE_STEP as u64) as usize).await?;
            let count = data.len() as u64;
            if count == 0 {
                break;
            }
            match write(copied, data).await {
                Err(_) if copied > 0 => break,
                written => _ = written?,
            }
            copied += count;
        }
        Ok(copied)
    }

    /// Makes a range read as zeros, and frees its space. The size stays.
    pub async fn punch_hole(&self, ino: Ino, offset: u64, len: u64) -> Result<()> {
        let (mut next, end) = (Some(offset), end_of(offset, len)?);
        self.before_punching(ino, offset..end).await?;
        while let Some(from) = next {
            next = self.punch_step(ino, from..end, false, false).await?;
        }
        Ok(())
    }

    /// The same, for pages that the kernel is about to clear in the file's twin. A recall may be waiting for that.
    pub async fn punch_beneath_twin(&self, ino: Ino, bytes: Range<u64>) -> Result<()> {
        self.before_punching(ino, bytes.clone()).await?;
        let mut next = Some(bytes.start);
        while let Some(from) = next {
            let punching = self.change_file_for(Some(ino), ino, Effect::Deletes, |txn, file| {
                file.touch_contents(txn)?;
                file.punch(txn, from..bytes.end)
            });
            next = punching.await?;
        }
        self.core.drop_pages((ino, Side::Visible), bytes).await;
        Ok(())
    }

    /// One step of that. Gives the offset to go on from, if there may be more. With `extend`, the last step also makes the file
    /// reach the range's end. Any sooner, and a write into the new room could be zeroed; any later, and an append could land in the range.
    pub async fn punch_step(
        &self,
        ino: Ino,
        bytes: Range<u64>,
        extend: bool,
        writer: impl Into<Writer> + Copy,
    ) -> Result<Option<u64>> {
        let end = end_of(bytes.end, 0)?;
        let punching = self.change_data(ino, Effect::Deletes, |txn, file| {
            writer.into().clear_set_id(file);
            self.check_unmapped(txn, ino, bytes.start..end.min(file.size))?;
            let next = file.punch(txn, bytes.clone())?;
            if extend && next.is_none() && end > file.size {
                file.resize(txn, end)?;
            }
            file.check_growth(txn)?;
            txn.state.promises.outdate(ino);
            Ok(next)
        });
        punching.await
    }

    /// Fails unless the volume has room for the range now, and extends the file over it if `extend`.
    /// Nothing is set aside: every write goes to new sectors, so no place could be kept for it.
    pub async fn allocate(
        &self,
        ino: Ino,
        offset: u64,
        len: u64,
        extend: bool,
        writer: impl Into<Writer> + Copy,
    ) -> Result<()> {
        let end = end_of(offset, len)?;
        let needed = len.saturating_sub(self.stat(ino).await?.bytes_used);
        let since = self.core.env.now();
        while let (free, steps) = self.core.with(|state| (state.news.free_bytes, state.orphans.steps()))
            && needed > free / 2
            && needed > self.usage().await?.free_bytes
        {
            // The leader knows of deletions only once they are committed.
            self.core.sync().await?;
            self.core.call(Call::FreeSpace { bytes: needed }).await?;
            if needed <= self.usage().await?.free_bytes {
                break;
            }
            if !self.core.wait_for_freeing(steps, since).await? {
                return Err(Error::NoSpace);
            }
        }
        self.extend(ino, if extend { end } else { 0 }, writer).await
    }

    /// Makes a file so long at least. That counts as a change even if it is already.
    pub async fn extend(&self, ino: Ino, end: u64, writer: impl Into<Writer> + Copy) -> Result<()> {
        self.change_data(ino, Effect::Adds, |txn, file| {
            writer.into().clear_set_id(file);
            if end > file.size { file.resize(txn, end) } else { Ok(()) }
        })
        .await
    }
}
