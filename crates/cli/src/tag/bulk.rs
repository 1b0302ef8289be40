//! Offers a whole batch of files to the mount, which saves two requests from the kernel and a round trip for each.
//!
//! The mount skips whatever isn't plain and plainly allowed. Those files get the usual calls, and so the kernel's verdict.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use shoal_node::Retag;
use shoal_tagging::{BULK_THREADS, in_parts};

/// With fewer files there is little to gain.
const FEWEST: usize = 64;

/// A batch, from the deepest directory that all its paths start with.
pub struct Offer<'a> {
    pub dir: File,
    pub device: u64,
    pub paths: Vec<&'a [u8]>,
}

impl<'a> Offer<'a> {
    /// `None` unless that directory may be on a Shoal mount.
    pub fn of(batch: &'a [PathBuf]) -> Option<Self> {
        let paths = Vec::from_iter(batch.iter().map(|path| path.as_os_str().as_bytes()));
        let first = *paths.first().filter(|_| paths.len() >= FEWEST)?;
        let shared_with = |path: &&[u8]| first.iter().zip(*path).take_while(|(a, b)| a == b).count();
        let shared = &first[..paths.iter().map(shared_with).min()?];
        let skipped = shared.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1);
        let top = Path::new(".").join(OsStr::from_bytes(&shared[..skipped]));
        shoal_fuse::is_outside_shoal(&top).ok().filter(|is_outside| !is_outside)?;
        let dir = File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(top).ok()?;
        let paths = paths.into_iter().map(|path| &path[skipped..]).collect();
        Some(Self { device: dir.metadata().ok()?.dev(), dir, paths })
    }
}

/// Says of each path whether its file is done. To do one again does no harm.
pub fn retag(dir: &File, retag: &Retag, paths: &[&[u8]]) -> Vec<bool> {
    let offer =
        |paths: &[&[u8]]| shoal_fuse::retag(dir, &[retag], paths).unwrap_or_else(|_| vec![None; paths.len()]);
    in_parts(paths, BULK_THREADS, &offer).iter().map(Option::is_some).collect()
}
