//! Changing a file's contents.
//!
//! A small file is in its inode. A larger one is in sectors, each written once and pointed to from a
//! span; changing any byte of one writes a new one. Invariant: what is stored past the end of a file
//! is zeros, except for the spans that a truncation has yet to trim, and it can't grow until they are.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use shoal_format::inode::FileType;
use shoal_format::item::Span;
use shoal_format::key::range;
use shoal_format::limits::{MAX_FILE_SIZE, SECTOR, SPAN_BYTES, SPAN_SECTORS};
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::File;
use crate::locks::PageUse;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// The most that one transaction writes, and so the most that is written atomically.
const WRITE_STEP: usize = 1 << 20;
/// The most that one call copies. The caller can't be interrupted meanwhile.
const COPY_STEP: u64 = 256 << 20;

/// The keys of a file's spans from the one that holds `offset`.
pub fn spans_from(ino: Ino, offset: u64) -> KeyRange {
    Key::span(ino, offset / SPAN_BYTES)..range::kind(ino, Kind::Span).end
}

fn end_of(offset: u64, len: u64) -> Result<u64> {
    offset.checked_add(len).filter(|end| *end <= MAX_FILE_SIZE).ok_or(Error::FileTooLarge)
}

impl File {
    pub fn check_regular(&self) -> Result<()> {
        match self.file_type {
            FileType::Regular => Ok(()),
            FileType::Directory => Err(Error::IsDir),
            _ => Err(Error::Invalid("not a regular file")),
        }
    }

    pub fn span(&self, txn: &Txn, index: u64) -> Step<Span> {
        Ok(txn.decode(&Key::span(self.ino, index), Span::decode)?.unwrap_or_default())
    }

    fn put_span(&self, txn: &mut Txn, index: u64, span: &Span) -> Step<()> {
        let key = Key::span(self.ino, index);
        if span.is_empty() { txn.delete(key) } else { txn.put(key, &span.encode()) }
    }

    pub fn write(&mut self, txn: &mut Txn, offset: u64, data: &Bytes) -> Step<()> {
        if data.len() > WRITE_STEP {
            return Err(Error::Invalid("more than a mebibyte in one write").into());
        }
        let end = end_of(offset, data.len() as u64)?;
        self.size = self.size.max(end);
        if self.sectors == 0 && end <= txn.state.settings.inline_data_bytes {
            let len = self.inline.len().max(end as usize);
            self.inline.resize(len, 0);
            self.inline[offset as usize..end as usize].copy_from_slice(data);
            return Ok(());
        }
        let mut inline = std::mem::take(&mut self.inline);
        if !inline.is_empty() && offset < SECTOR {
            inline.resize(inline.len().max(end as usize), 0);
            inline[offset as usize..end as usize].copy_from_slice(data);
            return self.write_sectors(txn, 0, &inline.into_vec().into());
        }
        self.write_sectors(txn, 0, &inline.into_vec().into())?;
        self.write_sectors(txn, offset, data)
    }

    fn write_sectors(&mut self, txn: &mut Txn, offset: u64, data: &Bytes) -> Step<()> {
        let end = offset + data.len() as u64;
        if data.is_empty() {
            return Ok(());
        }
        let sectors = offset / SECTOR..end.div_ceil(SECTOR);
        txn.reserve_sectors(sectors.end - sectors.start)?;
        for index in offset / SPAN_BYTES..end.div_ceil(SPAN_BYTES) {
            let mut span = self.span(txn, index)?;
            for number in sectors.start.max(index * SPAN_SECTORS)..sectors.end.min((index + 1) * SPAN_SECTORS)
            {
                let (start, place) = (number * SECTOR, &mut span.0[(number % SPAN_SECTORS) as usize]);
                let part = offset.max(start)..end.min(start + SECTOR);
                let mut sector = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
                if sector.len() < SECTOR as usize {
                    let mut whole = match *place {
                        Some(old) => BytesMut::from(&txn.sector(old)?[..]),
                        None => BytesMut::zeroed(SECTOR as usize),
                    };
                    whole[(part.start - start) as usize..][..sector.len()].copy_from_slice(&sector);
                    sector = whole.freeze();
                }
                match place.replace(txn.write_sector(sector)) {
                    Some(old) => txn.free_sector(old),
                    None => self.sectors += 1,
                }
            }
            self.put_span(txn, index, &span)?;
        }
        Ok(())
    }

    /// Zeroes `bytes`, which lie within one sector.
    fn zero(&mut self, txn: &mut Txn, bytes: Range<u64>) -> Step<()> {
        let is_stored = |span: Span| span.0[(bytes.start / SECTOR % SPAN_SECTORS) as usize].is_some();
        if bytes.is_empty() || self.sectors == 0 || !is_stored(self.span(txn, bytes.start / SPAN_BYTES)?) {
            return Ok(());
        }
        self.write_sectors(txn, bytes.start, &vec![0; (bytes.end - bytes.start) as usize].into())
    }

    /// Frees one step's worth of the sectors with these numbers. Gives the number to go on from, if
    /// there may be more.
    fn free_sectors(&mut self, txn: &mut Txn, numbers: Range<u64>) -> Step<Option<u64>> {
        if self.sectors == 0 || numbers.is_empty() {
            return Ok(None);
        }
        let keys = Key::span(self.ino, numbers.start / SPAN_SECTORS)
            ..Key::span(self.ino, numbers.end.div_ceil(SPAN_SECTORS));
        // One more than a step, since the first may have nothing to free.
        let most = txn.state.settings.trim_step_spans as usize + 1;
        let found = txn.scan(&keys, most)?;
        let mut next = 0;
        for (key, _) in &found {
            let index = key.as_span()?;
            let mut span = self.span(txn, index)?;
            let within =
                (index * SPAN_SECTORS..).zip(&mut span.0).filter(|(number, _)| numbers.contains(number));
            for ptr in within.filter_map(|(_, place)| place.take()) {
                txn.free_sector(ptr);
                self.sectors -= 1;
            }
            self.put_span(txn, index, &span)?;
            next = (index + 1) * SPAN_SECTORS;
        }
        Ok((found.len() == most && self.sectors > 0).then_some(next))
    }

    /// One step of freeing what lies past the end. Sets `trimming` if more is left.
    pub fn trim(&mut self, txn: &mut Txn) -> Step<()> {
        self.trimming = self.free_sectors(txn, self.size.div_ceil(SECTOR)..u64::MAX / SECTOR)?.is_some();
        Ok(())
    }

    /// The new size holds at once, however much there is to free.
    pub fn resize(&mut self, txn: &mut Txn, size: u64) -> Step<()> {
        self.check_regular()?;
        if std::mem::replace(&mut self.size, end_of(size, 0)?) <= size {
            return Ok(());
        }
        self.inline.truncate(size.try_into().unwrap_or(usize::MAX));
        self.zero(txn, size..size.next_multiple_of(SECTOR))?;
        self.trim(txn)?;
        if self.trimming { txn.orphan(self.ino) } else { Ok(()) }
    }

    /// One step of making `bytes` a hole. Gives the offset to go on from, if there may be more.
    fn punch(&mut self, txn: &mut Txn, bytes: Range<u64>) -> Step<Option<u64>> {
        let in_inline = |offset: u64| offset.min(self.inline.len() as u64) as usize;
        let inline = in_inline(bytes.start)..in_inline(bytes.end);
        self.inline[inline].fill(0);
        let first_whole = bytes.start.next_multiple_of(SECTOR).min(bytes.end);
        let last_whole = (bytes.end / SECTOR * SECTOR).max(first_whole);
        self.zero(txn, bytes.start..first_whole)?;
        self.zero(txn, last_whole..bytes.end)?;
        let next = self.free_sectors(txn, first_whole / SECTOR..last_whole / SECTOR)?;
        Ok(next.map(|number| number * SECTOR).filter(|offset| *offset < last_whole))
    }
}

impl Node {
    /// Runs `change` on a file and stores it, once no truncation of it is unfinished.
    pub(super) async fn change_file<T>(
        &self,
        ino: Ino,
        effect: Effect,
        mut change: impl FnMut(&mut Txn, &mut File) -> Step<T>,
    ) -> Result<T> {
        loop {
            let changing = self.core.transact(effect, |txn| {
                let mut file = File::load(txn, ino, Intent::Write)?;
                let output = if file.trimming {
                    file.trim(txn).map(|()| None)?
                } else {
                    Some(change(txn, &mut file)?)
                };
                file.store(txn)?;
                Ok(output)
            });
            match changing.await? {
                Some(output) => return Ok(output),
                None => shoal_env::yield_now().await,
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
            file.check_regular()?;
            (file.mtime, file.ctime) = (txn.wall_time(), txn.wall_time());
            // The kernel leaves this to us, since writes pass by its cache.
            file.put_xattr(txn, b"security.capability", None)?;
            change(txn, file)
        })
        .await
    }

    pub async fn write(&self, ino: Ino, offset: u64, data: &[u8]) -> Result<()> {
        for (i, piece) in data.chunks(WRITE_STEP).enumerate() {
            self.write_once(
                ino,
                Some(offset.saturating_add((i * WRITE_STEP) as u64)),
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
            self.write_once(ino, None, Bytes::copy_from_slice(piece), false).await?;
        }
        Ok(())
    }

    /// Writes up to a mebibyte atomically, at `offset` or else at the end.
    pub async fn write_once(
        &self,
        ino: Ino,
        offset: Option<u64>,
        data: Bytes,
        drop_privileges: bool,
    ) -> Result<()> {
        self.change_data(ino, Effect::Adds, |txn, file| {
            if drop_privileges {
                file.drop_privileges();
            }
            file.write(txn, offset.unwrap_or(file.size), &data)?;
            txn.state.promises.outdate(&Key::first(ino, Kind::Span));
            // The kernel may be wrong about where an append lands, and so keep the page.
            if let Some(offset) = offset {
                txn.state.overtaken.written(ino, offset..offset + data.len() as u64);
            }
            Ok(())
        })
        .await
    }

    /// Writes back a page of a mapping. Such a write never makes a file longer: the kernel goes by
    /// the size that it last heard, and another node may have truncated the file since.
    pub async fn write_back(&self, ino: Ino, offset: u64, data: Bytes) -> Result<()> {
        let _pages = self.core.use_pages(ino, PageUse::Writing);
        let (mut from, end) = (offset, end_of(offset, data.len() as u64)?);
        while from < end {
            let writing = self.change_data(ino, Effect::Adds, |txn, file| {
                txn.afterwards(|state, ino| state.promise_pages(ino), ino);
                let current = txn.state.overtaken.first_current(ino, from..end.min(file.size));
                let Some(Range { start, end }) = current else { return Ok(end) };
                file.write(txn, start, &data.slice((start - offset) as usize..(end - offset) as usize))?;
                Ok(end)
            });
            from = writing.await?;
        }
        Ok(())
    }

    /// Copies up to `len` bytes, and gives how many. Like `write`, it may do fewer than it could.
    pub async fn copy(&self, from: Ino, from_offset: u64, to: Ino, to_offset: u64, len: u64) -> Result<u64> {
        let mut copied = 0;
        while copied < len.min(COPY_STEP) {
            let data =
                self.read(from, from_offset + copied, (len - copied).min(WRITE_STEP as u64) as usize).await?;
            let count = data.len() as u64;
            if count == 0 {
                break;
            }
            match self.write_once(to, Some(to_offset + copied), data, false).await {
                Err(_) if copied > 0 => break,
                written => written?,
            }
            copied += count;
        }
        Ok(copied)
    }

    /// Makes a range read as zeros, and frees its space. The size stays.
    pub async fn punch_hole(&self, ino: Ino, offset: u64, len: u64) -> Result<()> {
        let (mut next, end) = (Some(offset), end_of(offset, len)?);
        while let Some(from) = next {
            next = self.change_data(ino, Effect::Deletes, |txn, file| file.punch(txn, from..end)).await?;
        }
        Ok(())
    }

    /// Fails unless the volume has room for the range now, and extends the file over it if `extend`.
    /// Nothing is set aside: every write goes to new sectors, so no place could be kept for it.
    pub async fn allocate(&self, ino: Ino, offset: u64, len: u64, extend: bool) -> Result<()> {
        let end = end_of(offset, len)?;
        let needed = len.saturating_sub(self.stat(ino).await?.bytes_used);
        if needed > self.core.with(|state| state.news.free_bytes / 2)
            && needed > self.usage().await?.free_bytes
        {
            return Err(Error::NoSpace);
        }
        self.change_data(ino, Effect::Adds, |txn, file| {
            if extend && end > file.size { file.resize(txn, end) } else { Ok(()) }
        })
        .await
    }
}
