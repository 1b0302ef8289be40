//! What a benchmark asks of a node, whether that is mounted or linked in. All calls block.

mod library;
mod mount;

use std::ffi::CStr;
use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use shoal_format::Tag;
use shoal_format::wire::Cost;

pub use library::{Library, join, waits_so_far};
pub use mount::Mounted;

/// How a process gets to its node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Route {
    /// A directory on any file system.
    Mount(PathBuf),
    /// By joining the cluster that this file describes.
    Library(PathBuf),
}

/// Paths are relative to a `Dir`. Errors are those of the system calls.
pub trait Client: Sync {
    type Dir: Send + Sync;

    fn root(&self) -> &Self::Dir;
    fn open_dir(&self, at: &Self::Dir, path: &[u8]) -> io::Result<Self::Dir>;
    fn make_dir(&self, at: &Self::Dir, path: &[u8]) -> io::Result<()>;

    /// Creates, writes, tags and closes a file that must not exist.
    fn create<'a>(
        &self,
        at: &Self::Dir,
        path: &[u8],
        contents: &[u8],
        xattrs: impl Iterator<Item = (&'a CStr, &'a [u8])>,
    ) -> io::Result<()>;

    /// Says that files are about to be created at these paths. POSIX has no way to.
    fn prepare_to_create(&self, _: &[(&Self::Dir, Vec<u8>)]) {}

    /// Creates a file with one write for each piece, and perhaps syncs before closing it.
    fn write_pieces(
        &self,
        at: &Self::Dir,
        path: &[u8],
        pieces: impl Iterator<Item = Bytes>,
        sync: bool,
    ) -> io::Result<()>;
    /// Whether a file starts with these pieces, by one read for each.
    fn starts_with(
        &self,
        at: &Self::Dir,
        path: &[u8],
        pieces: impl Iterator<Item = Bytes>,
    ) -> io::Result<bool>;

    fn replace_xattr(&self, at: &Self::Dir, path: &[u8], name: &CStr, value: &[u8]) -> io::Result<()>;
    fn remove(&self, at: &Self::Dir, path: &[u8]) -> io::Result<()>;
    fn rename(&self, at: &Self::Dir, from: &[u8], to: &[u8]) -> io::Result<()>;
    fn set_mode(&self, at: &Self::Dir, path: &[u8], mode: u16) -> io::Result<()>;

    /// A file's contents and tags.
    fn read(&self, at: &Self::Dir, path: &[u8]) -> io::Result<(Vec<u8>, Vec<Tag>)>;

    /// Makes durable all that was done through this node.
    fn sync(&self) -> io::Result<()>;

    /// Gives `found` the paths from [`Client::root`], as they come. The retry error is `WouldBlock`.
    /// A mount doesn't tell what a search cost.
    fn search(
        &self,
        tags: Vec<Tag>,
        limit: Option<u64>,
        found: impl FnMut(Vec<u8>),
    ) -> io::Result<Option<Cost>>;

    fn leave(&self) -> io::Result<()>;
}

/// Of an error from either client. Its kind says less: `ENODATA` and `EIO` have the same.
pub fn errno(error: &io::Error) -> Option<Errno> {
    let of_library = || Some(error.get_ref()?.downcast_ref::<shoal_node::Error>()?.errno());
    error.raw_os_error().or_else(of_library).map(Errno::from_raw_os_error)
}

/// The tags among a file's extended attributes. One that has no value was removed after it was listed.
fn tags_among<'a>(
    names: impl Iterator<Item = &'a [u8]>,
    mut value_of: impl FnMut(&[u8]) -> io::Result<Option<Vec<u8>>>,
) -> io::Result<Vec<Tag>> {
    let keys = names.filter_map(|name| Some((name, name.strip_prefix(shoal_format::tag::XATTR_PREFIX)?)));
    let mut tags = Vec::new();
    for (name, key) in keys {
        if let Some(value) = value_of(name)? {
            tags.push(Tag::new(key, &value).map_err(io::Error::other)?);
        }
    }
    Ok(tags)
}
