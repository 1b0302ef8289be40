//! Tells a copy of a disk's directory from one that still leads to the original's files.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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
