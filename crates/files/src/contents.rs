//! Copies and compares what files hold: data and holes, or a link's target.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;

use rustix::fs::{CWD, FileType, Mode, OFlags, SeekFrom};
use rustix::io::Errno;

use crate::Progress;
use crate::tree::{Entry, Place, sparing_atime};

const PIECE: u64 = 1 << 20;
/// A file of this size is read by a second thread, so many pieces ahead of the one that is being written.
const READ_AHEAD_FROM: u64 = 8 * PIECE;
const PIECES_AHEAD: usize = 2;
/// No smaller file is asked where its holes are.
const SECTOR: u64 = shoal_format::limits::SECTOR;

impl Place {
    /// With no attributes yet.
    pub fn create(&self, original: &Entry, progress: &Progress) -> io::Result<Entry> {
        let status = &original.status;
        match FileType::from_raw_mode(status.mode()) {
            FileType::Symlink => rustix::fs::symlink(original.target()?, self.path())?,
            other => rustix::fs::mknodat(CWD, self.path(), other, Mode::empty(), status.rdev())?,
        }
        let copy = self.entry()?;
        let is_new = copy.status.is_symlink() || (copy.status.mode() & 0o7777, copy.status.size()) == (0, 0);
        if !is_new || copy.status.file_type() != status.file_type() || copy.status.nlink() != 1 {
            return Err(io::Error::other("another program has replaced it"));
        }
        if status.is_file() && status.size() > 0 {
            // Half of a file would only take the room that others need.
            let filled = File::options()
                .write(true)
                .open(copy.path())
                .and_then(|file| fill(&file, original, progress));
            filled.inspect_err(|_| _ = self.remove())?;
        }
        progress.files.fetch_add(1, Relaxed);
        Ok(copy)
    }

    /// A copy of a regular file, with no attributes yet. It is gone when it is closed, unless it has been linked.
    pub fn create_unnamed(&self, original: &Entry, progress: &Progress) -> io::Result<Entry> {
        let copy = self.open_unnamed()?;
        if original.status.size() > 0 {
            fill(copy.file(), original, progress)?;
        }
        Ok(copy)
    }
}

impl Entry {
    fn reader(&self) -> io::Result<File> {
        sparing_atime(|flags| {
            Ok(rustix::fs::open(self.path(), flags | OFlags::CLOEXEC, Mode::empty())?.into())
        })
    }

    /// Of a regular file that is open. One that is compressed takes fewer blocks too.
    pub fn has_holes(&self) -> bool {
        let size = self.status.size();
        self.status.blocks() * 512 < size && rustix::fs::seek(self.file(), SeekFrom::Hole(0)) != Ok(size)
    }

    /// Of a small regular file that is open.
    pub fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; self.status.size() as usize];
        self.file().read_exact_at(&mut contents, 0).map(|()| contents)
    }

    /// The data of a regular file is compared too, unless `is_vouched_for` says that it needn't be.
    pub fn has_contents_of(
        &self,
        original: &Entry,
        is_vouched_for: impl FnOnce() -> bool,
        progress: &Progress,
    ) -> io::Result<bool> {
        if self.outline() != original.outline() {
            return Ok(false);
        } else if self.status.is_symlink() {
            return Ok(self.target()? == original.target()?);
        } else if !self.status.is_file() || is_vouched_for() {
            return Ok(true);
        }
        let files = [original.reader()?, File::open(self.path())?];
        let is_in = |part, whole| is_data_in(part, self.status.size(), whole, progress);
        let has_holes = rustix::fs::seek(&files[0], SeekFrom::Hole(0)) != Ok(self.status.size());
        Ok(is_in(&files[0], &files[1])? && (!has_holes || is_in(&files[1], &files[0])?))
    }

    /// Whether this regular file has all the data of another, at the same offsets. The other's holes don't count.
    pub fn has_data_of(&self, part: &Entry, progress: &Progress) -> io::Result<bool> {
        let size = part.status.size();
        Ok(size <= self.status.size()
            && is_data_in(&File::open(part.path())?, size, &File::open(self.path())?, progress)?)
    }
}

fn fill(file: &File, original: &Entry, progress: &Progress) -> io::Result<()> {
    // A released file's holes read as data. Its sectors of zeros become holes, as they do when it is staged.
    let may_have_holes = original.status.blocks() * 512 < original.status.size();
    let is_data = |sector: &[u8]| !may_have_holes || sector.iter().any(|byte| *byte != 0);
    each_piece(&original.reader()?, original.status.size(), progress, |offset, piece| {
        progress.add_bytes(piece.len() as u64)?;
        let mut from = 0;
        for run in Vec::from_iter(piece.chunks(SECTOR as usize).map(is_data)).chunk_by(bool::eq) {
            let to = piece.len().min(from + run.len() * SECTOR as usize);
            if run[0] {
                file.write_all_at(&piece[from..to], offset + from as u64)?;
            }
            from = to;
        }
        Ok(true)
    })?;
    file.set_len(original.status.size())
}

fn is_data_in(part: &File, size: u64, whole: &File, progress: &Progress) -> io::Result<bool> {
    each_piece(part, size, progress, |offset, piece| {
        let mut same = vec![0; piece.len()];
        whole.read_exact_at(&mut same, offset).map(|()| same == piece)
    })
}

/// Shows `visit` all but the holes, for as long as it says true, and gives what it said last.
fn each_piece(
    file: &File,
    size: u64,
    progress: &Progress,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<bool>,
) -> io::Result<bool> {
    let mut pieces = Pieces { file, size, offset: 0, end: if size <= SECTOR { size } else { 0 } };
    let mut drain = |next: &mut dyn FnMut(Piece) -> io::Result<Option<Piece>>| {
        let mut spare = Piece::default();
        while let Some(piece) = next(spare)? {
            progress.check_cancelled()?;
            if !visit(piece.offset, &piece.buffer[piece.bytes.clone()])? {
                return Ok(false);
            }
            spare = piece;
        }
        Ok(true)
    };
    std::thread::scope(|scope| {
        let ((ask, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        let read_ahead = move || asked.iter().try_for_each(|spare| answer.send(pieces.next(spare)));
        if size < READ_AHEAD_FROM || std::thread::Builder::new().spawn_scoped(scope, read_ahead).is_err() {
            return drain(&mut |spare| pieces.next(spare));
        }
        (0..PIECES_AHEAD).for_each(|_| _ = ask.send(Piece::default()));
        drain(&mut |spare| {
            _ = ask.send(spare);
            answers.recv().expect("it answers each request")
        })
    })
}

#[derive(Default)]
struct Piece {
    offset: u64,
    buffer: Vec<u8>,
    /// They start at a page. Otherwise FUSE would split each write in two, in the middle of a sector.
    bytes: Range<usize>,
}

#[derive(Clone, Copy)]
struct Pieces<'a> {
    file: &'a File,
    size: u64,
    offset: u64,
    /// Of the data that `offset` is in.
    end: u64,
}

impl Pieces<'_> {
    fn next(&mut self, Piece { mut buffer, .. }: Piece) -> io::Result<Option<Piece>> {
        if self.offset == self.end && self.offset < self.size {
            self.offset = match rustix::fs::seek(self.file, SeekFrom::Data(self.offset)) {
                Err(Errno::NXIO) => return Ok(None),
                found => found?,
            };
            self.end = rustix::fs::seek(self.file, SeekFrom::Hole(self.offset))?;
        }
        if self.offset >= self.size {
            return Ok(None);
        }
        let (offset, len) = (self.offset, self.end.min(self.size).saturating_sub(self.offset).min(PIECE));
        buffer.resize((self.size.min(PIECE) + SECTOR) as usize, 0);
        let start = buffer.as_ptr().addr().next_multiple_of(SECTOR as usize) - buffer.as_ptr().addr();
        let bytes = start..start + len as usize;
        self.file.read_exact_at(&mut buffer[bytes.clone()], offset)?;
        self.offset += len;
        Ok(Some(Piece { offset, buffer, bytes }))
    }
}
