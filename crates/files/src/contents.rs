//! Copies and compares what files hold: data and holes, or a link's target.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{CWD, FileType, Mode, SeekFrom};
use rustix::io::Errno;

use crate::Progress;
use crate::tree::{Entry, Place};

const PIECE: u64 = 1 << 20;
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
            fill(&copy, original, progress).inspect_err(|_| _ = self.remove())?;
        }
        progress.files.fetch_add(1, Relaxed);
        Ok(copy)
    }
}

impl Entry {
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
        let files = [File::open(original.path())?, File::open(self.path())?];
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

fn fill(copy: &Entry, original: &Entry, progress: &Progress) -> io::Result<()> {
    let file = File::options().write(true).open(copy.path())?;
    // A released file's holes read as data. Its sectors of zeros become holes, as they do when it is staged.
    let may_have_holes = original.status.blocks() * 512 < original.status.size();
    let is_data = |sector: &[u8]| !may_have_holes || sector.iter().any(|byte| *byte != 0);
    each_piece(&File::open(original.path())?, original.status.size(), progress, |offset, piece| {
        progress.bytes.fetch_add(piece.len() as u64, Relaxed);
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
    let (mut offset, mut end, mut buffer) =
        (0, if size <= SECTOR { size } else { 0 }, vec![0; size.min(PIECE) as usize]);
    while offset < size {
        progress.check_cancelled()?;
        if offset == end {
            offset = match rustix::fs::seek(file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => break,
                found => found?,
            };
            end = rustix::fs::seek(file, SeekFrom::Hole(offset))?;
        }
        let piece = &mut buffer[..end.min(size).saturating_sub(offset).min(PIECE) as usize];
        file.read_exact_at(piece, offset)?;
        if !visit(offset, piece)? {
            return Ok(false);
        }
        offset += piece.len() as u64;
    }
    Ok(true)
}
