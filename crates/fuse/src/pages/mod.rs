//! Mapped pages live on a second, hidden mount.
//!
//! On one FUSE mount the kernel drops and clears a file's pages by itself: at each `mmap`, write and change of size. So
//! every open file has a *twin* on the hidden mount, and its `mmap` is passed through to that. Reads and writes aren't.
//! A twin's size never changes, so only we drop or change its pages.
//!
//! - `hidden` makes that mount, and `twins` lends its files. `dispatch/hidden.rs` answers it.
//! - `plain` has the opens that need no twin.
//! - `faults` fills a twin's pages, and takes its write-backs. Syncs share their `passes` over all twins.
//! - `in_place` makes the node's own changes to pages that a twin has.
//! - `pinned` keeps a direct read into those pages from being lost when they are dropped.

mod faults;
pub mod held_writeback;
pub mod hidden;
mod in_place;
mod passes;
pub mod pinned;
mod plain;
mod twins;
pub mod writeback_errors;

pub use self::faults::EVERYTHING;
pub use self::in_place::Merger;
pub use self::plain::Creator;
pub use self::twins::{Lent, Twins};
