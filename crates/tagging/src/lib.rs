//! Tags files from a manifest: a CSV file with a column `path`, and a column for each key.
//!
//! An [`Import`] goes through the rows twice. The first pass checks every row and every file, and the second sets the
//! tags. So a mistake anywhere in the manifest changes nothing. The caller hands each batch to a [`Mount`], or to a node.
//! One whose files don't exist yet takes the rows from [`Import::judge`].

mod faults;
mod import;
mod manifest;
mod mount;
mod parts;

use std::io;

pub use self::faults::{Faults, MAX_FAULTS};
pub use self::import::{Batch, Import, Offered, Pass, Row, left_to_do};
pub use self::manifest::Cells;
pub use self::mount::Mount;
pub use self::parts::{BULK_THREADS, CALL_THREADS, in_parts};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no header was found: one of the first rows must have `path` and at least one key")]
    NoHeader,
    #[error("row {row}: {why}")]
    Row { row: u64, why: String },
    #[error("row {row}: {}: {cause}", String::from_utf8_lossy(.path).escape_debug())]
    File { row: u64, path: Vec<u8>, cause: io::Error },
    #[error("can't keep the rows in a temporary file; set TMPDIR to a directory with room: {0}")]
    Spool(io::Error),
    #[error(transparent)]
    Read(io::Error),
    /// A line for each. There are two at least, and none is itself several.
    #[error("{}", Vec::from_iter(.0.iter().map(Error::to_string)).join("\n"))]
    Several(Vec<Error>),
    #[error("there are more faults than these {MAX_FAULTS}")]
    More,
}

impl Error {
    /// Each of its faults, in the order of their rows.
    pub fn each(&self) -> &[Self] {
        if let Self::Several(all) = self { all } else { std::slice::from_ref(self) }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

fn leads_out() -> io::Error {
    io::Error::other("it leads out of the directory, or to another mount")
}

/// A check tries to change this attribute. That meets every rule that a tag would, and then finds nothing to change.
pub const ABSENT_XATTR: &str = "user.shoal.import-check";

/// Goes before a failure of the second pass, as when a file has been deleted since it was checked.
pub const PARTLY_DONE: &str = "only some files are tagged; run it again to finish";
