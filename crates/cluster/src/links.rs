//! Tells a copy of a disk's directory from one that still leads to the original's files.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::identity;

/// In a disk's directory: that directory's [`identity`] when it was last led, and on a second line the copy that it belonged to.
/// A link above the directory, or a bind mount, leaves the identity the same. A true copy has another.
pub const ORIGINAL: &str = "original";

/// For a disk that a leader is using, as part of this copy or of the volume.
pub fn mark_original(dir: &Path, copy: Option<&str>) -> io::Result<()> {
    if original_of(dir).is_some_and(|marked| marked.as_deref() == copy) {
        return Ok(());
    }
    let text = format!("{}\n{}", identity::of(dir)?, copy.unwrap_or_default());
    let mut file =
        crate::files().mode(0o600).write(true).create(true).truncate(true).open(dir.join(ORIGINAL))?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
}

/// What [`mark_original`] was last told of this very directory, if anything.
pub fn original_of(dir: &Path) -> Option<Option<String>> {
    let text = fs::read_to_string(dir.join(ORIGINAL)).ok()?;
    let (marked, copy) = text.rsplit_once('\n')?;
    (marked == identity::of(dir).ok()?).then(|| (!copy.is_empty()).then(|| copy.into()))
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
