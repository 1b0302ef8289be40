//! What the kernel keeps without asking, and how each kind is kept true. `docs/internals/coherence.md` has the rules.

pub mod attrs;
pub mod coalesce;
pub mod dentries;
pub mod invalidate;
pub mod open_files;
pub mod page_readers;
pub mod size;
