//! Keeps an ordinary directory equal to a snapshot of a volume, or of one of its directories.
//!
//! The first run copies the whole tree (`whole`), and a later one applies the changes since the last one's snapshot
//! (`update`). Every step is safe to repeat, and an attribute of the destination (`marker`) says how far they are on
//! its disk. So an interrupted run is finished, towards its own snapshot, before the next begins.
//!
//! No one file stops a run. Those that can't be copied, or mustn't be removed, are named and remembered (`exceptions`).
//! One rule says which copies may be replaced or removed (`disposal`).

mod complaints;
mod copy;
mod disposal;
mod exceptions;
mod history;
mod kept_attributes;
mod marker;
mod read_back;
mod remove;
mod run;
mod source;
mod staging;
mod succession;
mod survey;
mod update;
mod whole;

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

pub use shoal_files::Progress;
use shoal_files::{about, tree};

use crate::marker::Marker;
use crate::run::Backup;
use crate::source::Source;
use crate::staging::Staging;
use crate::tree::Tree;

/// Files are small as a rule, and each takes several round trips.
pub const DEFAULT_JOBS: u16 = 16;
pub const MAX_JOBS: u16 = 128;

pub struct Options {
    /// How many threads copy.
    pub jobs: u16,
    /// Don't look through the destination for what others have changed there.
    pub quick: bool,
    /// Compare all of an earlier backup with the fresh snapshot, and remove or replace whatever differs.
    pub repair: bool,
}

/// A run that has left no exceptions.
pub struct Done {
    /// The destination has had all the changes up to this one, on its disk.
    pub snapshot: String,
    /// How many of earlier runs' copies were read back, and found right.
    pub read_back: u64,
    /// Every file was written or compared by this run.
    pub is_all_checked: bool,
}

pub fn backup(mount: &Path, dest: &Path, options: &Options, progress: &Progress) -> io::Result<Done> {
    if !rustix::process::geteuid().is_root() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "only root may make a backup"));
    }
    let source = Source::open(mount).map_err(about(mount))?;
    let threads =
        rayon::ThreadPoolBuilder::new().num_threads(options.jobs.into()).build().map_err(io::Error::other)?;
    threads.install(|| back_up(&source, dest, options, progress)).map_err(about(dest))
}

fn back_up(source: &Source, dest: &Path, options: &Options, progress: &Progress) -> io::Result<Done> {
    let copy = &open_destination(dest, source)?;
    let _lock = staging::lock(File::open(copy.top()?.path())?)?;
    let id = Marker::open(copy, source)?.id;
    let staging = Staging::open(copy, id)?;
    // Only now do we keep other machines out.
    let marker =
        Some(Marker::open(copy, source)?).filter(|marker| marker.id == id).ok_or_else(staging::busy)?;
    staging.check_names()?;
    let done = Backup { source, copy, staging: &staging, marker, progress }.run(options)?;
    staging.remove()?;
    copy.top()?.take_attributes_of(&source.tree(&done.snapshot)?.top()?)?;
    copy.top()?.sync().map(|()| done)
}

fn open_destination(dest: &Path, source: &Source) -> io::Result<Tree> {
    let absolute = std::path::absolute(dest)?;
    let nearest = absolute.ancestors().find(|path| path.is_dir()).ok_or(ErrorKind::NotFound)?;
    if source.shares_volume_with(nearest) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "a backup can't be on the volume that it is of"));
    }
    for barrier in &source.barriers {
        let mut is_barred = false;
        for above in nearest.canonicalize()?.ancestors().skip(usize::from(nearest == absolute)) {
            let dir = Tree::open(above)?.top()?;
            is_barred = is_barred || dir.admits_only_root() || dir.has_access_of(barrier)?;
        }
        if !is_barred {
            let why = "users could read there what a directory above the source keeps from them; \
                       put it in a directory that only root can enter";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
    }
    tree::unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(dest))?;
    Tree::open(dest)
}
