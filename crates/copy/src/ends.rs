//! Opens the two trees, and refuses a pair that makes no sense before anything is changed.

use std::fs::{DirBuilder, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use shoal_files::about;
use shoal_files::tree::{Entry, Tree, unless};
use shoal_format::Ino;

pub struct Ends {
    pub source: Tree,
    /// If a dry run finds no destination, this is the directory above.
    pub dest: Tree,
    pub has_dest: bool,
    dest_top: Metadata,
    /// The source's top, if it is on the destination's volume.
    pub source_ino: Option<u64>,
    volume: String,
}

/// Two mounts of one volume have different devices, but the same inode numbers.
fn volume_of(dir: &Entry) -> io::Result<String> {
    if shoal_fuse::is_outside_shoal(&dir.path())? {
        return Err(io::Error::new(ErrorKind::Unsupported, "not a directory of a Shoal mount"));
    }
    shoal_fuse::status(&dir.path()).map(|status| format!("{} {:?}", status.volume, status.lineage.0.copy))
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}

impl Ends {
    pub fn open(source_path: &Path, dest_path: &Path, dry_run: bool) -> io::Result<Self> {
        let source = Tree::open(source_path).map_err(about(source_path))?.across_mounts();
        Self::with_source(source, dest_path, dry_run).map_err(about(dest_path))
    }

    fn with_source(source: Tree, dest_path: &Path, dry_run: bool) -> io::Result<Self> {
        let absolute = std::path::absolute(dest_path)?;
        let found = unless(ErrorKind::NotFound, Tree::open(&absolute))?;
        let mut has_dest = found.is_some();
        let mut dest = found.map_or_else(|| Tree::open(absolute.parent().ok_or(ErrorKind::NotFound)?), Ok)?;
        let (volume, source_top) = (volume_of(&dest.top()?)?, source.top()?);
        if shoal_fuse::is_in_snapshots(Ino(dest.top()?.status.ino())) {
            return Err(refusal("a snapshot can't be changed"));
        }
        let source_ino = volume_of(&source_top).is_ok_and(|it| it == volume).then(|| source_top.status.ino());
        let device = dest.top()?.status.dev();
        for above in dest.top()?.path().canonicalize()?.ancestors() {
            let above = above.metadata()?;
            if (above.dev(), above.ino()) == (source_top.status.dev(), source_top.status.ino())
                || (above.dev(), Some(above.ino())) == (device, source_ino)
            {
                return Err(refusal("it is the source, or inside it"));
            }
        }
        if !has_dest && !dry_run {
            unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(&absolute))?;
            (dest, has_dest) = (Tree::open(&absolute)?, true);
        }
        Ok(Self { dest_top: dest.top()?.status, source, dest, has_dest, source_ino, volume })
    }

    /// Another mount beneath the source can lead to the destination, and copying that would never end.
    pub fn check_source_directory(&self, dir: &Entry) -> io::Result<()> {
        let is_dest = self.has_dest
            && dir.status.ino() == self.dest_top.ino()
            && volume_of(dir).is_ok_and(|volume| volume == self.volume);
        if is_dest { Err(refusal("it is the destination itself")) } else { Ok(()) }
    }
}
