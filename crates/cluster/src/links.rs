//! Tells a copy of a disk's directory from one that still leads to the original's files.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shoal_format::limits::SECTOR;
use shoal_store::BlockDevice;

use crate::config::read_toml;
use crate::identity;

/// Kept in a disk's directory, or on its device: how that was last served. A link to it or above it, or a bind mount,
/// leaves its identity the same. A true copy has another.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Original {
    identity: String,
    /// As the store was given it.
    path: PathBuf,
    copy: Option<String>,
}

impl Original {
    const FILE: &str = "original";

    /// For a disk that a leader is using, as part of this copy or of the volume. It was opened by `path`, and is now at `dir`.
    pub fn mark(dir: &Path, path: &Path, copy: Option<String>) -> anyhow::Result<()> {
        let mark = Self { identity: identity::of(dir)?, path: std::path::absolute(path)?, copy };
        if Self::at(dir).as_ref() != Some(&mark) {
            let mut text = toml::to_string(&mark)?.into_bytes();
            if BlockDevice::is_at(dir) {
                text.resize(SECTOR as usize, 0);
                let device = crate::files().write(true).open(dir)?;
                return Ok(device
                    .write_all_at(&text, BlockDevice::MARK_OFFSET)
                    .and_then(|()| device.sync_data())?);
            }
            let mut file = crate::files()
                .mode(0o600)
                .write(true)
                .create(true)
                .truncate(true)
                .open(dir.join(Self::FILE))?;
            file.write_all(&text)?;
            file.sync_all()?;
        }
        Ok(())
    }

    /// `None` unless this very directory has been marked.
    pub fn at(dir: &Path) -> Option<Self> {
        Self::read(dir).filter(|mark| mark.is_of(dir))
    }

    /// A copy has its original's.
    fn read(dir: &Path) -> Option<Self> {
        if !BlockDevice::is_at(dir) {
            return read_toml(&dir.join(Self::FILE)).ok();
        }
        let mut sector = [0; SECTOR as usize];
        File::open(dir).ok()?.read_exact_at(&mut sector, BlockDevice::MARK_OFFSET).ok()?;
        toml::from_str(str::from_utf8(&sector).ok()?.trim_end_matches('\0')).ok()
    }

    fn is_of(&self, dir: &Path) -> bool {
        identity::of(dir).is_ok_and(|identity| identity == self.identity)
    }

    /// Whether the device at `path` may be half a copy that its end doesn't give away. It fails if the original is at hand,
    /// and shows that it is one.
    pub fn is_end_in_doubt(device: &BlockDevice, path: &Path) -> anyhow::Result<bool> {
        // If only 0.2.0 has served it, any tail was written since it was copied.
        let Some(mark) = Self::read(path) else { return Ok(true) };
        if mark.is_of(path) || device.is_surely_whole() {
            return Ok(false);
        }
        if mark.is_of(&mark.path)
            && let Some(offset) = device.first_difference_from(&mark.path)?
        {
            anyhow::bail!(
                "{} is a copy of {} that was cut short, after about {} MiB; copy the whole device again. \
                 To serve it all the same: {}",
                path.display(),
                mark.path.display(),
                offset >> 20,
                Self::remedy(path)
            );
        }
        Ok(true)
    }

    /// The command that takes the mark off.
    pub fn remedy(dir: &Path) -> String {
        match BlockDevice::is_at(dir) {
            true => format!(
                "dd if=/dev/zero of={} bs=4K seek={} count=1",
                dir.display(),
                BlockDevice::MARK_OFFSET / SECTOR
            ),
            false => format!("rm {}", dir.join(Self::FILE).display()),
        }
    }

    /// The path of another line's disk, if `dir` is only a second way to it. At the very same path, the operator's word
    /// counts: nothing else tells some snapshots from their originals.
    pub fn behind(dir: &Path, copy: &str) -> Option<PathBuf> {
        let mark = Self::at(dir).filter(|mark| mark.copy.as_deref() != Some(copy))?;
        (mark.path != std::path::absolute(dir).ok()?).then_some(mark.path)
    }
}

/// A symbolic or hard link at or beneath `path`, as `cp -l` and `cp -s` make, and `cp -a` keeps.
pub fn find_link(path: &Path) -> io::Result<Option<PathBuf>> {
    // A final slash would follow the link.
    let path = path.components().as_path();
    let found = path.symlink_metadata()?;
    if found.is_dir() {
        return path
            .read_dir()?
            .find_map(|entry| entry.and_then(|it| find_link(&it.path())).transpose())
            .transpose();
    }
    Ok((found.is_symlink() || found.nlink() > 1).then(|| path.into()))
}
