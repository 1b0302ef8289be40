//! A disk as sparse files in a directory.
//!
//! | File | Holds |
//! |---|---|
//! | `disk` | One line: `shoal-store 2 SIZE`. Written last when the directory is made. |
//! | `state` | What [`Medium::save_state`] was last given, a roll, and the size again (`state_file.rs`). Replaced by renaming. |
//! | `chunk-NNNN` | One TiB of the disk, after a header. Made when it is first written to. |
//!
//! A chunk's header starts with the count of flushes (`u64`, little-endian, then its complement; twice) as
//! of the last that touched the chunk. There it becomes durable by the same `fdatasync` as the data. A roll follows,
//! by which each file vouches for the others (`roll.rs`). The header has all that twice, a MiB apart.
//! In between is a length that the file durably had, written like a count. It gives away a copy that was cut short.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::fs::{OFlags, SeekFrom};
use shoal_format::DiskAddr;
use shoal_format::limits::SECTOR;

use super::common::{
    COUNT_BYTES, EAGER_BYTES, VERSION, about, decode_count, decode_line, encode_count, encode_line,
    read_twins, write_twins,
};
use super::roll::{Roll, chunk_name};
use super::state_file::{Layout, StateFile};
use super::{Medium, cache, parts, sys};

/// Each chunk that a flush touches costs it an `fdatasync`, so they are large. ext4 allows 16 TiB.
const CHUNK_BYTES: u64 = 1 << 40;
/// Nearly all of it is a hole, which keeps the data aligned for large pages and stripes.
const HEADER_BYTES: u64 = 2 << 20;
const COUNT_OFFSETS: [u64; 2] = [0, 1 << 20];
const LENGTH_OFFSET: u64 = 256 << 10;

pub struct Files {
    /// Locked for as long as it is open. Every file is reached through it, since a backup may take its path meanwhile.
    dir: File,
    size: u64,
    chunks: Vec<OnceLock<Chunk>>,
    creating: Mutex<()>,
    /// The counts that are durable. Never held across I/O.
    roll: Mutex<Roll>,
    /// Of the file `state`: see [`Medium::raise_version`].
    layout: Mutex<Layout>,
    /// tmpfs never waits for a disk, but refuses to promise that.
    in_memory: bool,
}

struct Chunk {
    file: File,
    dirty: AtomicBool,
    /// The length that its header has, and that which is durable. The header must never be ahead, even after a crash.
    lengths: Mutex<[u64; 2]>,
}

impl Chunk {
    fn new(file: File) -> Self {
        sys::expect_random_reads(&file);
        Self { file, dirty: false.into(), lengths: Mutex::default() }
    }

    /// Fails if it is shorter than it once was. A length that can't be read says nothing.
    fn existing(file: File, name: &str) -> io::Result<Self> {
        let (chunk, mut count) = (Self::new(file), [0; COUNT_BYTES]);
        let _ = chunk.file.read_exact_at(&mut count, LENGTH_OFFSET);
        let (noted, found) = (decode_count(&count), chunk.file.metadata()?.len());
        if found < noted {
            let why = format!(
                "its file `{name}` is cut short; put the whole file back, or if there is none, \
                 give up what is missing with `truncate -s {noted}`"
            );
            return Err(io::Error::new(ErrorKind::InvalidData, why));
        }
        // A store that may write has synced it.
        *chunk.lengths.lock() = [noted, found];
        Ok(chunk)
    }

    fn sync(&self) -> io::Result<()> {
        let [noted, durable] = *self.lengths.lock();
        if durable > noted {
            let mut sector = encode_count(durable);
            sector.resize(SECTOR as usize, 0);
            self.file.write_all_at(&sector, LENGTH_OFFSET)?;
        }
        let len = self.file.metadata()?.len();
        self.file.sync_data()?;
        *self.lengths.lock() = [durable, len];
        Ok(())
    }
}

impl Files {
    /// Makes a disk of `size`, rounded down to sectors, in a directory that holds none.
    pub fn create(path: &Path, size: u64) -> io::Result<Self> {
        let create = || {
            if !(SECTOR..=DiskAddr::MAX_DISK_SIZE).contains(&size) {
                return Err(io::Error::new(ErrorKind::InvalidInput, "a disk holds 4 KiB to 2 PiB"));
            }
            if is_among_devices(path) {
                let why = "there is no such block device, and /dev is kept in memory";
                return Err(io::Error::new(ErrorKind::InvalidInput, why));
            }
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let dir = lock(path, File::try_lock)?;
            for entry in fs::read_dir(path)? {
                let name = entry?.file_name();
                if name == "disk" || name == "state" || name.as_encoded_bytes().starts_with(b"chunk-") {
                    return Err(io::Error::new(ErrorKind::AlreadyExists, "it holds a disk already"));
                }
            }
            replace(&dir, "disk", &encode_line(VERSION, size - size % SECTOR))?;
            // Any of them may be new. One that we may not read is not, nor is one on another file system.
            let (above, device) = (path.canonicalize()?, dir.metadata()?.dev());
            let above = above.ancestors().filter_map(|dir| File::open(dir).ok());
            let is_elsewhere = |dir: &File| dir.metadata().is_ok_and(|it| it.dev() != device);
            above.filter(|dir| !is_elsewhere(dir)).for_each(|dir| _ = dir.sync_all());
            Self::load(dir, true)
        };
        create().map_err(|error| about(path, "can't make a store in", error))
    }

    /// Fails with [`ErrorKind::NotFound`] if there is no disk, and [`ErrorKind::ResourceBusy`] if it is in use.
    pub fn open(path: &Path) -> io::Result<Self> {
        let opened = lock(path, File::try_lock).and_then(|dir| Self::load(dir, true));
        opened.map_err(|error| about(path, "can't open the store in", error))
    }

    pub(crate) fn open_read_only(path: &Path) -> io::Result<Self> {
        let opened = lock(path, File::try_lock_shared).and_then(|dir| Self::load(dir, false));
        opened.map_err(|error| about(path, "can't read the store in", error))
    }

    fn load(dir: File, writable: bool) -> io::Result<Self> {
        let (line, state) = (read_line(&dir)?, StateFile::read(&dir)?);
        let size = state
            .as_ref()
            .and_then(|state| state.size)
            .or(line.map(|(_, size)| size))
            .ok_or_else(bad_size)?;
        let mut repairs = Vec::new();
        let (mut chunks, mut roll, mut witnesses) = (Vec::new(), Roll::default(), Vec::new());
        let count = size.div_ceil(CHUNK_BYTES) as usize;
        let access = if writable { OFlags::RDWR } else { OFlags::RDONLY };
        for index in 0..count {
            chunks.push(match sys::open_in(&dir, &chunk_name(index), access) {
                Err(error) if error.kind() == ErrorKind::NotFound => OnceLock::new(),
                file => {
                    let file = file?;
                    if writable { cache::settle(&file) } else { sys::drop_cache(&file) }?;
                    let headers = read_twins(COUNT_OFFSETS, |offset| {
                        let mut header = vec![0; COUNT_BYTES + Roll::most_bytes(count)];
                        fill(&mut header, offset, |buffer, at| cache::read(&file, buffer, at))
                            .map(|()| header)
                    })?;
                    let best = headers.iter().max_by_key(|it| (decode_count(it), it.len())).expect("of two");
                    roll.set_flushes(index, decode_count(best));
                    // A chunk from before format 8 has no twin, and is left as it is until it is flushed.
                    let is_single = !headers[1].is_empty() && headers[1].iter().all(|byte| *byte == 0);
                    repairs.extend((headers[0] != headers[1] && !is_single).then(|| (index, best.clone())));
                    for header in &headers {
                        let theirs = Roll::decode(header.get(COUNT_BYTES..).unwrap_or_default());
                        witnesses.push((chunk_name(index), theirs));
                    }
                    Chunk::existing(file, &chunk_name(index))?.into()
                }
            });
        }
        let found = state.as_ref().map(|file| file.layout);
        let layout = match line {
            Some((VERSION, _)) => Layout::Present,
            _ => found.unwrap_or(Layout::Format8),
        };
        if let Some(file) = state {
            roll.saves = file.saves;
            witnesses.push(("state".into(), file.roll));
        }
        witnesses.iter().try_for_each(|(name, theirs)| roll.answer_to(name, theirs))?;
        if writable {
            // Clients are about to hear the higher count, so one more lost sector must not lower it.
            for (index, header) in repairs {
                let Chunk { file, .. } = chunks[index].get().expect("its header was read");
                write_twins(file, header, COUNT_OFFSETS)?;
                file.sync_data()?;
            }
            let version = if layout == Layout::Present { VERSION } else { 1 };
            if line != Some((version, size)) {
                replace(&dir, "disk", &encode_line(version, size))?;
            }
            dir.sync_all()?;
        }
        let (in_memory, creating) = (sys::is_on_tmpfs(&dir), Mutex::default());
        Ok(Self { dir, size, chunks, creating, roll: roll.into(), layout: layout.into(), in_memory })
    }

    fn chunk(&self, index: u64) -> Option<&Chunk> {
        self.chunks[index as usize].get()
    }

    /// A chunk's name is durable before anything is written to it.
    fn chunk_to_write(&self, index: u64) -> io::Result<&Chunk> {
        if let Some(chunk) = self.chunk(index) {
            return Ok(chunk);
        }
        let _alone = self.creating.lock();
        if let Some(chunk) = self.chunk(index) {
            return Ok(chunk);
        }
        let file = sys::open_in(
            &self.dir,
            &chunk_name(index as usize),
            OFlags::RDWR | OFlags::CREATE | OFlags::EXCL,
        )?;
        file.sync_all()?;
        self.dir.sync_all()?;
        Ok(self.chunks[index as usize].get_or_init(|| Chunk::new(file)))
    }

    fn read_by(
        &self,
        read: impl Fn(&File, &mut [u8], u64) -> io::Result<usize>,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        parts(offset, buffer.len(), CHUNK_BYTES).try_for_each(|(index, within, place)| {
            let read = |buffer: &mut [u8], at| {
                self.chunk(index).map_or(Ok(0), |chunk| read(&chunk.file, buffer, at))
            };
            fill(&mut buffer[place], HEADER_BYTES + within, read)
        })
    }
}

impl Medium for Files {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_by(cache::read, offset, buffer)
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.read_by(if self.in_memory { File::read_at } else { sys::read_cached }, offset, buffer).is_ok()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        for (index, within, place) in parts(offset, data.len(), CHUNK_BYTES) {
            let (chunk, data) = (self.chunk_to_write(index)?, &data[place]);
            chunk.file.write_all_at(data, HEADER_BYTES + within)?;
            // After the write, or a flush in between would clear the mark and miss the data.
            chunk.dirty.store(true, SeqCst);
            if data.len() >= EAGER_BYTES {
                sys::start_writeback(&chunk.file, HEADER_BYTES + within, data.len() as u64)?;
            }
        }
        Ok(())
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        for (index, within, place) in parts(offset, len as usize, CHUNK_BYTES) {
            let Some(chunk) = self.chunk(index) else { continue };
            match sys::punch_hole(&chunk.file, HEADER_BYTES + within, place.len() as u64) {
                // It only saves space. Splitting an extent needs some, and not every file system can.
                Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::StorageFull) => {}
                punched => punched?,
            }
        }
        Ok(())
    }

    fn flush(&self) -> io::Result<u64> {
        let chunks = self.chunks.iter().enumerate().filter_map(|(index, chunk)| Some((index, chunk.get()?)));
        let dirty: Vec<_> = chunks.filter(|(_, chunk)| chunk.dirty.swap(false, SeqCst)).collect();
        let roll = self.roll.lock().clone();
        let count = roll.flushes() + u64::from(!dirty.is_empty());
        let header = [encode_count(count), roll.encode()].concat();
        for (position, (_, chunk)) in dirty.iter().enumerate() {
            write_twins(&chunk.file, header.clone(), COUNT_OFFSETS)?;
            // So that the others' pages are written while we wait for the first's.
            if position > 0 {
                sys::start_writeback(&chunk.file, 0, 0)?;
            }
        }
        dirty.iter().try_for_each(|(_, chunk)| chunk.sync())?;
        let mut roll = self.roll.lock();
        dirty.iter().for_each(|(index, _)| roll.set_flushes(*index, count));
        Ok(count)
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        let (at, end) = (HEADER_BYTES + offset % CHUNK_BYTES, HEADER_BYTES + CHUNK_BYTES);
        let Some(chunk) = self.chunk(offset / CHUNK_BYTES) else { return Ok((end - at, false)) };
        Ok(match sys::seek(&chunk.file, SeekFrom::Data(at))?.unwrap_or(end) {
            data if data > at => (data - at, false),
            // A discard may have come between the two looks.
            _ => ((sys::seek(&chunk.file, SeekFrom::Hole(at))?.unwrap_or(end) - at).max(1), true),
        })
    }

    fn host_room(&self) -> io::Result<Option<shoal_format::reservation::HostRoom>> {
        let (host, mut holes) = (rustix::fs::fstatvfs(&self.dir)?, self.size);
        for chunk in self.chunks.iter().filter_map(OnceLock::get) {
            holes = holes.saturating_sub(chunk.file.metadata()?.blocks() * 512);
        }
        // A device's number means something only on its own machine. If that can't be told, the disk is taken to be alone.
        let (boot, dir) = (std::fs::read("/proc/sys/kernel/random/boot_id"), rustix::fs::fstat(&self.dir)?);
        let machine = boot.unwrap_or_else(|_| dir.st_ino.to_le_bytes().into());
        let id = xxhash_rust::xxh3::xxh3_64_with_seed(&machine, dir.st_dev);
        let free = host.f_bavail.saturating_mul(host.f_frsize);
        // A file system with no limit gives no size.
        Ok((host.f_blocks > 0).then_some(shoal_format::reservation::HostRoom { id, free, holes }))
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(StateFile::read(&self.dir)?.map(|file| file.state))
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        let roll = self.roll.lock().clone();
        let saves = roll.saves + 1;
        let layout = *self.layout.lock();
        let file = StateFile { size: Some(self.size), saves, roll, state: state.into(), layout };
        replace(&self.dir, "state", &file.encode())?;
        self.roll.lock().saves = saves;
        Ok(())
    }

    fn raise_version(&self) -> io::Result<()> {
        if std::mem::take(&mut *self.layout.lock()) != Layout::Present {
            replace(&self.dir, "disk", &encode_line(VERSION, self.size))?;
        }
        Ok(())
    }
}

/// Whoever names such a place means a device. `/dev/shm` is known to be memory, and is chosen for that.
fn is_among_devices(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_default();
    // Step by step, since `..` may climb out of a directory that is yet to be made.
    let mut place = PathBuf::new();
    for step in path.components() {
        match step {
            Component::ParentDir => _ = place.pop(),
            _ => place.push(step),
        }
        place = place.canonicalize().unwrap_or(place);
    }
    place.starts_with("/dev") && !place.starts_with("/dev/shm")
}

/// From the file `disk`. `None` if that is damaged. It has no checksum, so only `state` can tell of a newer layout.
fn read_line(dir: &File) -> io::Result<Option<(u32, u64)>> {
    let mut bytes = Vec::new();
    let read = sys::open_in(dir, "disk", OFlags::RDONLY).and_then(|mut file| file.read_to_end(&mut bytes));
    let line = match read.map(|_| bytes) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => return Ok(None),
        line => line?,
    };
    Ok(decode_line(&line).filter(|(_, size)| *size <= DiskAddr::MAX_DISK_SIZE))
}

fn bad_size() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "its file `disk` is damaged, or from a newer Shoal")
}

fn lock(path: &Path, how: fn(&File) -> Result<(), TryLockError>) -> io::Result<File> {
    let dir = File::open(path)?;
    match how(&dir) {
        Ok(()) => Ok(dir),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            ErrorKind::ResourceBusy,
            "it is in use; stop the store or the check that has it",
        )),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Gives a file new contents, atomically and durably.
fn replace(dir: &File, name: &str, contents: &[u8]) -> io::Result<()> {
    let new = format!("{name}.new");
    let mut file = sys::open_in(dir, &new, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
    file.write_all(contents)?;
    file.sync_all()?;
    rustix::fs::renameat(dir, new, dir, name)?;
    dir.sync_all()
}

/// Fills `buffer` by `read`, and with zeros beyond the end of the file.
fn fill(
    mut buffer: &mut [u8],
    mut offset: u64,
    read: impl Fn(&mut [u8], u64) -> io::Result<usize>,
) -> io::Result<()> {
    while !buffer.is_empty() {
        match read(buffer, offset) {
            Ok(0) => break,
            Ok(count) => (buffer, offset) = (&mut buffer[count..], offset + count as u64),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    buffer.fill(0);
    Ok(())
}
