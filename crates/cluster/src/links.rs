//! Tells a copy of a disk's directory from one that still leads to the original's files.

use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::config::read_toml;
use crate::identity;

/// Kept in a disk's directory: how that was last served. A link above the directory, or a bind mount, leaves its identity
/// the same. A true copy has another.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Original {
    identity: String,
    /// As the store was given it.
    path: PathBuf,
    copy: Option<String>,
}

impl Original {
    pub const FILE: &str = "original";

    /// For a disk that a leader is using, as part of this copy or of the volume. It was opened by `path`, and is now at `dir`.
    pub fn mark(dir: &Path, path: &Path, copy: Option<String>) -> anyhow::Result<()> {
        let mark = Self { identity: identity::of(dir)?, path: std::path::absolute(path)?, copy };
        if Self::at(dir).as_ref() != Some(&mark) {
            let mut file = crate::files()
                .mode(0o600)
                .write(true)
                .create(true)
                .truncate(true)
                .open(dir.join(Self::FILE))?;
            file.write_all(toml::to_string(&mark)?.as_bytes())?;
            file.sync_all()?;
        }
        Ok(())
    }

    /// `None` unless this very directory has been marked.
    pub fn at(dir: &Path) -> Option<Self> {
        let mark: Self = read_toml(&dir.join(Self::FILE)).ok()?;
        (mark.identity == identity::of(dir).ok()?).then_some(mark)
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
