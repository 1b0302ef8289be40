//! How a file's contents are laid out, and changed within one transaction.
//!
//! A small file is in its inode. A larger one is in sectors, each written once and pointed to from a
//! span; changing any byte of one writes a new one. Invariant: what is stored past the end of a file
//! is zeros, except for the spans that a truncation has yet to trim, and it can't grow until they are.
//! A missing sector is zeros too, unless it is [offline](shoal_format::cold).

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use shoal_format::Key;
use shoal_format::inode::FileType;
use shoal_format::item::Span;
use shoal_format::limits::{MAX_FILE_SIZE, SECTOR, SPAN_BYTES, SPAN_SECTORS};
use shoal_format::status::FileSector;

use super::File;
use crate::state::State;
use crate::txn::{Step, Txn};
use crate::{Error, Result};

/// The most that one transaction writes, and so the most that is written atomically.
pub const WRITE_STEP: usize = 1 << 20;

pub fn end_of(offset: u64, len: u64) -> Result<u64> {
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

    /// Whether its bytes up to `end` would be kept in its inode.
    pub fn fits_inode(&self, state: &State, end: u64) -> bool {
        self.sectors == 0 && end <= state.settings.inline_data_bytes && !self.is_offline()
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
        if self.fits_inode(txn.state, end) {
            self.depart_from_replica(0..u64::MAX);
            let len = self.inline.len().max(end as usize);
            self.inline.resize(len, 0);
            self.inline[offset as usize..end as usize].copy_from_slice(data);
            return Ok(());
        }
        self.write_outside_inode(txn, offset, data)
    }

    /// However small the file, whose size must cover the data.
    pub fn write_outside_inode(&mut self, txn: &mut Txn, offset: u64, data: &Bytes) -> Step<()> {
        let end = offset + data.len() as u64;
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
        self.depart_from_replica(0..u64::MAX);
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
                        // Nothing of it stays, so the write-back of a file's last page reads nothing.
                        _ if part.start == start && part.end >= self.size && !self.trimming => {
                            BytesMut::zeroed(SECTOR as usize)
                        }
                        Some(old) => {
                            BytesMut::from(&txn.sector(FileSector { ino: self.ino, number, ptr: old })?[..])
                        }
                        None => self.missing_sector(txn, number, &part)?,
                    };
                    whole[(part.start - start) as usize..][..sector.len()].copy_from_slice(&sector);
                    sector = whole.freeze();
                }
                *place = Some(match *place {
                    Some(old) => txn.rewrite_sector(old, sector),
                    None => {
                        self.sectors += 1;
                        txn.write_sector(sector)
                    }
                });
            }
            self.put_span(txn, index, &span)?;
        }
        Ok(())
    }

    /// What a sector that no span has holds, apart from the bytes that are about to be `written`.
    fn missing_sector(&self, txn: &Txn, number: u64, written: &Range<u64>) -> Step<BytesMut> {
        let mut whole = BytesMut::zeroed(SECTOR as usize);
        let offline = self.offline_within(number * SECTOR..(number + 1) * SECTOR);
        // So the write-back of a file's last page doesn't depend on the bucket.
        if !offline.is_empty() && (written.start > offline.start || written.end < offline.end) {
            self.each_offline_sector(txn, number..number + 1, |_, sector| whole.copy_from_slice(&sector))?;
        }
        Ok(whole)
    }

    /// Zeroes `bytes`, which lie within one sector, and aren't offline.
    fn zero(&mut self, txn: &mut Txn, bytes: Range<u64>) -> Step<()> {
        let is_stored = |span: Span| span.0[(bytes.start / SECTOR % SPAN_SECTORS) as usize].is_some();
        if bytes.is_empty() || self.sectors == 0 || !is_stored(self.span(txn, bytes.start / SPAN_BYTES)?) {
            return Ok(());
        }
        self.write_sectors(txn, bytes.start, &vec![0; (bytes.end - bytes.start) as usize].into())
    }

    /// Frees one step's worth of the sectors with these numbers. Gives the number to go on from, if
    /// there may be more.
    pub fn free_sectors(&mut self, txn: &mut Txn, numbers: Range<u64>) -> Step<Option<u64>> {
        if self.sectors == 0 || numbers.is_empty() {
            return Ok(None);
        }
        let keys = Key::span(self.ino, numbers.start / SPAN_SECTORS)
            ..Key::span(self.ino, numbers.end.div_ceil(SPAN_SECTORS));
        // Each sector may be an extent of its own in the commit's message, which must fit the journal.
        let fitting = txn.state.life.as_ref().map_or(u64::MAX, |life| life.max_commit / 32 / SPAN_SECTORS);
        // One more than a step, since the first may have nothing to free.
        let most = txn.state.settings.trim_step_spans.min(fitting.max(1)) as usize + 1;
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
        self.depart_from_replica(0..size);
        if std::mem::replace(&mut self.size, end_of(size, 0)?) <= size {
            return Ok(());
        }
        self.inline.truncate(size.try_into().unwrap_or(usize::MAX));
        self.zero(txn, size..size.next_multiple_of(SECTOR))?;
        self.trim(txn)?;
        if self.trimming { txn.orphan(self.ino) } else { Ok(()) }
    }

    /// One step of making `bytes` a hole. Gives the offset to go on from, if there may be more.
    pub fn punch(&mut self, txn: &mut Txn, bytes: Range<u64>) -> Step<Option<u64>> {
        self.depart_from_replica(0..u64::MAX);
        let offline = self.offline_within(bytes.clone());
        if offline.is_empty() {
            self.punch_online(txn, bytes)
        } else if self.offline_within(bytes.end..u64::MAX).is_empty() {
            self.depart_from_replica(0..bytes.start);
            self.punch_online(txn, bytes)
        } else if bytes.start < offline.start {
            Ok(self.punch_online(txn, bytes.start..offline.start)?.or(Some(offline.start)))
        } else {
            // A hole would show the replica, so that is covered with zeros.
            let end = offline.end.min(offline.start + WRITE_STEP as u64);
            txn.state.check_room_to_add()?;
            self.write_sectors(txn, offline.start, &vec![0; (end - offline.start) as usize].into())?;
            Ok(Some(end).filter(|end| *end < bytes.end))
        }
    }

    fn punch_online(&mut self, txn: &mut Txn, bytes: Range<u64>) -> Step<Option<u64>> {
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
