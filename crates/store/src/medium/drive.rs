//! A block device that this process has for itself, read and written through the kernel's cache or past it.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::ops::Deref;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shoal_format::limits::SECTOR;

use super::common::about;

const ALIGNMENT: usize = SECTOR as usize;

/// Cheap to clone. Reads may be of any bytes, and writes are of whole sectors.
#[derive(Clone)]
pub struct Drive {
    file: Arc<File>,
    path: PathBuf,
    is_direct: bool,
}

impl Drive {
    /// The kernel refuses this while the device is mounted, or claimed by anybody else on this machine.
    pub fn claim(path: &Path, is_direct: bool) -> io::Result<Self> {
        let flags = libc::O_EXCL | if is_direct { libc::O_DIRECT } else { 0 };
        let file = OpenOptions::new().read(true).write(true).custom_flags(flags).open(path);
        let file = file.map_err(|error| about(path, "can't open the store on", error))?;
        Ok(Self { file: file.into(), path: path.into(), is_direct })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    pub fn size(&self) -> io::Result<u64> {
        (&*self.file).seek(SeekFrom::End(0))
    }
}

impl Deref for Drive {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl FileExt for Drive {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if !self.is_direct {
            return self.file.read_at(buffer, offset);
        }
        let before = (offset % SECTOR) as usize;
        with_aligned((before + buffer.len()).next_multiple_of(ALIGNMENT), |sectors| {
            let found = self.file.read_at(sectors, offset - before as u64)?;
            let count = found.saturating_sub(before).min(buffer.len());
            buffer[..count].copy_from_slice(&sectors[before..][..count]);
            Ok(count)
        })
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<usize> {
        let written = match self.is_direct {
            false => self.file.write_at(data, offset),
            true => with_aligned(data.len(), |sectors| {
                sectors.copy_from_slice(data);
                self.file.write_at(sectors, offset)
            }),
        };
        written.map_err(|error| match error.raw_os_error() {
            Some(libc::EBADE) => {
                io::Error::new(ErrorKind::ResourceBusy, "another store has taken the device over")
            }
            _ => error,
        })
    }
}

fn with_aligned<T>(len: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut room = vec![0; len + ALIGNMENT];
    let start = room.as_ptr().addr().next_multiple_of(ALIGNMENT) - room.as_ptr().addr();
    work(&mut room[start..][..len])
}
