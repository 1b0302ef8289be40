//! A disk on a block device, which it takes for itself.
//!
//! | At | Holds |
//! |---|---|
//! | 0, 512 KiB | One line: `shoal-store 2 SIZE`. Written last when the disk is made. |
//! | 4 KiB, 768 KiB | The count of flushes (`u64`, little-endian, then its complement), saved along with their data. |
//! | 1 MiB | Which device this was when it was last served. The command `shoal store` keeps that. |
//! | 2 MiB | The two values that the tail may have, each written like the count. |
//! | 3 MiB | If the line has version 3: the disk's last sector, in whose place the tail then is. |
//! | 3.5 MiB | The beat of a store that has a standby (`takeover/beat.rs`). |
//! | 4 MiB, 8 MiB | What [`Medium::save_state`] was last given, after its length and its XXH3 (`u64` each). |
//! | 16 MiB | The disk. |
//! | After the disk, if there is room | The *tail*: the checksum of the state, written like the count. It gives away a copy that was cut short. |
//!
//! The state goes to its first place and then to its second, so one of them is always whole.
//!
//! A used device isn't wiped, which could take hours, so beyond its start the disk holds anything at
//! first. Nothing there passes a checksum of the new volume's.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;
use shoal_format::DiskAddr;
use shoal_format::limits::SECTOR;
use xxhash_rust::xxh3::xxh3_64;

use super::common::{
    COUNT_BYTES, EAGER_BYTES, VERSION, VERSION_WITH_MOVED_END, about, decode_count, decode_line_up_to,
    encode_count, encode_line, read_twins, write_twins,
};
use super::{Drive, Medium, cache, sys};

const MIB: u64 = 1 << 20;
/// All within the first MiB, which is what an operator zeroes to use the device anew.
const LINE_OFFSETS: [u64; 2] = [0, 512 << 10];
const COUNT_OFFSETS: [u64; 2] = [SECTOR, 768 << 10];
const STATE_BYTES: u64 = 4 * MIB;
const STATE_OFFSETS: [u64; 2] = [STATE_BYTES, 2 * STATE_BYTES];
const TAILS_OFFSET: u64 = 2 * MIB;
const MOVED_END_OFFSET: u64 = 3 * MIB;
const HEADER_BYTES: u64 = 16 * MIB;

pub struct BlockDevice {
    file: Drive,
    size: u64,
    is_of_earlier_version: AtomicBool,
    /// Held through any I/O of the last sector.
    has_moved_end: RwLock<bool>,
    dirty: AtomicBool,
    flushes: AtomicU64,
}

impl BlockDevice {
    pub const MARK_OFFSET: u64 = MIB;
    pub const BEAT_OFFSET: u64 = 3 * MIB + MIB / 2;

    pub fn is_at(path: &Path) -> bool {
        path.metadata().is_ok_and(|about| about.file_type().is_block_device())
    }

    /// Makes a disk of `size`, or of as much as fits, on a device whose first MiB is blank.
    pub fn create(path: &Path, size: u64) -> io::Result<Self> {
        Self::create_on(&Drive::claim(path, false)?, size)
    }

    pub fn create_on(file: &Drive, size: u64) -> io::Result<Self> {
        Self::refuse_used(file)?;
        let create = || {
            let room = file.size()?.saturating_sub(HEADER_BYTES + SECTOR);
            let size = size.min(room).min(DiskAddr::MAX_DISK_SIZE) / SECTOR * SECTOR;
            if size < HEADER_BYTES {
                return Err(io::Error::new(ErrorKind::InvalidInput, "that would hold less than 16 MiB"));
            }
            // An earlier store's state, and an earlier volume's labels.
            file.write_all_at(&vec![0; 2 * HEADER_BYTES as usize], 0)?;
            file.sync_data()?;
            let mut line = encode_line(VERSION, size);
            line.resize(SECTOR as usize, 0);
            file.write_all_at(&line, 0)?;
            Self::load(file.clone())
        };
        create().map_err(|error| about(file.path(), "can't make a store on", error))
    }

    /// File systems and partition tables all put something in the first MiB.
    pub fn is_blank(file: &Drive) -> io::Result<bool> {
        Ok(read(file, 0, MIB.min(file.size()?))?.iter().all(|byte| *byte == 0))
    }

    pub fn refuse_used(file: &Drive) -> io::Result<()> {
        let used = || {
            io::Error::new(
                ErrorKind::AlreadyExists,
                "it holds something already; if that can go, zero its first MiB",
            )
        };
        let checked = Self::is_blank(file).and_then(|is_blank| is_blank.then_some(()).ok_or_else(used));
        checked.map_err(|error| about(file.path(), "can't make a store on", error))
    }

    /// Fails with [`ErrorKind::NotFound`] if there is no disk, and [`ErrorKind::ResourceBusy`] if it is in use.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_on(&Drive::claim(path, false)?)
    }

    pub fn open_on(file: &Drive) -> io::Result<Self> {
        Self::load(file.clone()).map_err(|error| about(file.path(), "can't open the store on", error))
    }

    /// Fails as [`Self::open`] would if there is no disk, and writes nothing.
    pub fn look_for_disk(file: &Drive) -> io::Result<()> {
        // Another machine may have written it since this one last looked.
        let looked = sys::drop_cache(file).and_then(|()| read_lines(file));
        looked.map(drop).map_err(|error| about(file.path(), "can't open the store on", error))
    }

    fn load(file: Drive) -> io::Result<Self> {
        // With direct I/O only the array has a cache, where a predecessor may have left writes that clients have read.
        // The mark is still read through this machine's.
        if file.is_direct() {
            file.sync_data().and_then(|()| sys::drop_cache(&file))
        } else {
            cache::settle(&file)
        }?;
        sys::expect_random_reads(&file);
        let lines = read_lines(&file)?;
        // The line has no checksum. Too large a size does no harm, since a volume goes by its label.
        let room = file.size()?.saturating_sub(HEADER_BYTES);
        let version = lines
            .iter()
            .filter_map(|line| Some(decode_line_up_to(VERSION_WITH_MOVED_END, line)?.0))
            .max()
            .unwrap_or(VERSION);
        let sizes = lines.iter().filter_map(|line| Some(decode_line_up_to(VERSION_WITH_MOVED_END, line)?.1));
        let size = sizes.filter(|size| *size <= room && size % SECTOR == 0).max().ok_or_else(|| {
            io::Error::new(ErrorKind::InvalidData, "it has shrunk, is damaged, or is from a newer Shoal")
        })?;
        let counts = read_twins(COUNT_OFFSETS, |offset| read(&file, offset, COUNT_BYTES as u64))?;
        let flushes = decode_count(&counts[0]).max(decode_count(&counts[1]));
        if lines[0] != lines[1] || counts[0] != counts[1] {
            write_twins(&file, encode_line(version, size), LINE_OFFSETS)?;
            write_twins(&file, encode_count(flushes), COUNT_OFFSETS)?;
            file.sync_data()?;
        }
        let is_of_earlier_version = (version < VERSION).into();
        let has_moved_end = (version == VERSION_WITH_MOVED_END).into();
        let device = Self {
            file,
            size,
            has_moved_end,
            is_of_earlier_version,
            dirty: false.into(),
            flushes: flushes.into(),
        };
        device.refuse_partial_copy()?;
        // The next save spoils the first copy for a moment, so the second must be as good.
        if let Some(state) = device.state_at(STATE_OFFSETS[0])? {
            device.save_state_at(STATE_OFFSETS[1], &state)?;
        }
        Ok(device)
    }

    /// Has `io` do these bytes of the disk. It is given each part's place on the device, and among those bytes.
    fn in_parts(
        &self,
        offset: u64,
        len: usize,
        mut io: impl FnMut(u64, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let last = self.size - SECTOR;
        let has_moved_end = (offset + len as u64 > last).then(|| self.has_moved_end.read());
        if has_moved_end.as_deref() != Some(&true) {
            return io(HEADER_BYTES + offset, 0..len);
        }
        let before = last.saturating_sub(offset) as usize;
        if before > 0 {
            io(HEADER_BYTES + offset, 0..before)?;
        }
        io(MOVED_END_OFFSET + offset.saturating_sub(last), before..len)
    }

    fn tail_offset(&self) -> u64 {
        HEADER_BYTES + self.size - if *self.has_moved_end.read() { SECTOR } else { 0 }
    }

    /// Zero if that is damaged. `None` if it can't be read, as where an earlier release left no room.
    fn tail(&self) -> Option<u64> {
        read(&self.file, self.tail_offset(), SECTOR).ok().map(|sector| decode_count(&sector))
    }

    /// Whether the tail goes with the header. `None` if there is none to go by.
    fn has_right_tail(&self) -> Option<bool> {
        let allowed = read(&self.file, TAILS_OFFSET, 2 * COUNT_BYTES as u64).ok()?;
        let allowed = Vec::from_iter(allowed.chunks(COUNT_BYTES).map(decode_count));
        self.tail().filter(|_| !allowed.contains(&0)).map(|tail| allowed.contains(&tail))
    }

    /// Whether its end has shown that it isn't half a copy.
    pub fn is_surely_whole(&self) -> bool {
        self.has_right_tail() == Some(true)
    }

    /// Where it first differs from the device at `original`, if that has the same header, and so is of the same moment.
    pub fn first_difference_from(&self, original: &Path) -> io::Result<Option<u64>> {
        let (original, end) = (File::open(original)?, HEADER_BYTES + self.size);
        for offset in (0..end).step_by(HEADER_BYTES as usize) {
            let len = HEADER_BYTES.min(end - offset);
            // A bad sector may be why the original is being replaced.
            if let Ok(theirs) = read(&original, offset, len)
                && theirs != read(&self.file, offset, len)?
            {
                return Ok(Some(offset).filter(|offset| *offset > 0));
            }
        }
        Ok(None)
    }

    fn refuse_partial_copy(&self) -> io::Result<()> {
        if self.has_right_tail() != Some(false) {
            return Ok(());
        }
        let why = "its end doesn't go with its start, so it is a copy that was cut short; copy the whole device again. \
                   If there is no other, give up what is missing: dd if=/dev/zero of=DEVICE bs=4K seek=512 count=1";
        Err(io::Error::new(ErrorKind::InvalidData, why))
    }

    fn write_sector(&self, offset: u64, mut bytes: Vec<u8>) -> io::Result<()> {
        bytes.resize(SECTOR as usize, 0);
        self.file.write_all_at(&bytes, offset)
    }

    /// `None` unless it is whole.
    fn state_at(&self, offset: u64) -> io::Result<Option<Vec<u8>>> {
        let mut head = [[0; 8]; 2];
        let state = self
            .file
            .read_exact_at(head.as_flattened_mut(), offset)
            .and_then(|()| read(&self.file, offset + 16, u64::from_le_bytes(head[0]).min(STATE_BYTES)));
        match state {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => Ok(None),
            state => Ok(Some(state?).filter(|state| xxh3_64(state) == u64::from_le_bytes(head[1]))),
        }
    }

    fn save_state_at(&self, offset: u64, state: &[u8]) -> io::Result<()> {
        let head = [state.len() as u64, xxh3_64(state)].map(u64::to_le_bytes);
        let mut bytes = [head.as_flattened(), state].concat();
        if bytes.len() as u64 > STATE_BYTES {
            return Err(io::Error::other("the record of who is fenced has outgrown its place"));
        }
        // Part of a sector can't be written without reading it, which may fail.
        bytes.resize(bytes.len().next_multiple_of(SECTOR as usize), 0);
        self.file.write_all_at(&bytes, offset)?;
        self.file.sync_data()
    }
}

impl Medium for BlockDevice {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.in_parts(offset, buffer.len(), |at, part| self.file.read_exact_at(&mut buffer[part], at))
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        !self.file.is_direct()
            && offset + buffer.len() as u64 <= self.size - SECTOR
            && sys::read_cached(&self.file, buffer, HEADER_BYTES + offset)
                .is_ok_and(|count| count == buffer.len())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.in_parts(offset, data.len(), |at, part| self.file.write_all_at(&data[part], at))?;
        // After the write, or a flush in between would clear the mark and miss the data.
        self.dirty.store(true, SeqCst);
        if data.len() >= EAGER_BYTES && !self.file.is_direct() {
            sys::start_writeback(&self.file, HEADER_BYTES + offset, data.len() as u64)?;
        }
        Ok(())
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        match self
            .in_parts(offset, len as usize, |at, part| sys::punch_hole(&self.file, at, part.len() as u64))
        {
            Err(error) if error.kind() == ErrorKind::Unsupported => Ok(()),
            punched => punched,
        }
    }

    fn flush(&self) -> io::Result<u64> {
        if self.dirty.swap(false, SeqCst) {
            write_twins(&self.file, encode_count(self.flushes.load(SeqCst) + 1), COUNT_OFFSETS)?;
            self.file.sync_data()?;
            self.flushes.fetch_add(1, SeqCst);
        }
        Ok(self.flushes.load(SeqCst))
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        Ok((self.size - offset, true))
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        STATE_OFFSETS.into_iter().find_map(|offset| self.state_at(offset).transpose()).transpose()
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        // The header durably allows both tails before the one becomes the other.
        let tails = self.tail().map(|old| [old, xxh3_64(state)].map(encode_count));
        if let Some(tails) = &tails {
            self.write_sector(TAILS_OFFSET, tails.concat())?;
        }
        self.save_state_at(STATE_OFFSETS[0], state)?;
        if let Some([_, new]) = tails {
            self.write_sector(self.tail_offset(), new)?;
        }
        self.save_state_at(STATE_OFFSETS[1], state)
    }

    fn make_room_for_tail(&self) -> io::Result<()> {
        let has_moved_end = &mut *self.has_moved_end.write();
        let end = HEADER_BYTES + self.size;
        if !*has_moved_end && self.file.size()? < end + SECTOR {
            // One that can't be read stays, and its files with it, until the disk is mended.
            let Ok(sector) = read(&self.file, end - SECTOR, SECTOR) else { return Ok(()) };
            self.write_sector(MOVED_END_OFFSET, sector)?;
            self.file.sync_data()?;
            write_twins(&self.file, encode_line(VERSION_WITH_MOVED_END, self.size), LINE_OFFSETS)?;
            self.file.sync_data()?;
            *has_moved_end = true;
        }
        Ok(())
    }

    fn raise_version(&self) -> io::Result<()> {
        let has_moved_end = self.has_moved_end.read();
        if self.is_of_earlier_version.swap(false, SeqCst) && !*has_moved_end {
            write_twins(&self.file, encode_line(VERSION, self.size), LINE_OFFSETS)?;
        }
        Ok(())
    }
}

fn read_lines(file: &Drive) -> io::Result<[Vec<u8>; 2]> {
    let lines = read_twins(LINE_OFFSETS, |offset| read(file, offset, SECTOR))?;
    let is_signed = |copy: usize| lines[copy].starts_with(b"shoal-store ");
    let is_nearly_its_twin = lines[0].len() == lines[1].len()
        && lines[0].iter().zip(&lines[1]).filter(|(first, twin)| first != twin).count() == 1;
    if !(is_signed(0) || is_signed(1) && (is_nearly_its_twin || has_nothing_foreign(file))) {
        return Err(io::Error::new(ErrorKind::NotFound, "it holds no disk"));
    }
    Ok(lines)
}

/// The line's twin can outlast the store, if a file system or a partition table is put on the device.
fn has_nothing_foreign(file: &Drive) -> bool {
    let is_ours = |offset: &u64| *offset == LINE_OFFSETS[1] || COUNT_OFFSETS.contains(offset);
    let mut others = (0..MIB).step_by(SECTOR as usize).filter(|offset| !is_ours(offset));
    others.all(|offset| read(file, offset, SECTOR).unwrap_or_default().iter().all(|byte| *byte == 0))
}

fn read(file: &impl FileExt, offset: u64, len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}
