//! The tag index: chunks, sorted files, compaction and queries.
//!
//! A segment is a tree of lists of inodes, laid out as [`shoal_format::postings`] says. A commit's
//! chunk is one segment, and a sorted file is a series of them.
//!
//! The entries for one tag and file alternate between added and removed in commit order. They are
//! always summed, as +1 and -1, and a zero is dropped. Letting the newer win would be wrong: once
//! the last two of add, remove, add have cancelled, the first must still count.

mod bounds;
mod clause;
mod compact;
mod cut;
mod lists;
mod matches;
mod scout;
mod sources;
mod sweep;
mod terms;
mod tournament;
mod write;

pub use clause::Clause;
pub use compact::{ENTRY_BYTES, compact_slice, compact_slice_within};
pub use cut::cut_front;
pub use matches::{Matches, Reach};
pub use sources::{entries_of, parts_for, sources_in};
pub use terms::{Piece, Terms, is_wide};
pub use write::{Written, write_chunk};

use shoal_format::Malformed;
use shoal_format::tag::Change;

/// What the entries of neighbouring commits for one tag and file come to, given their weights' sum.
fn net_change(sum: i64) -> Result<Option<Change>, Malformed> {
    match sum {
        1 => Ok(Some(Change::Added)),
        0 => Ok(None),
        -1 => Ok(Some(Change::Removed)),
        _ => Err(Malformed("tag index: a tag was added, or removed, twice in a row")),
    }
}
