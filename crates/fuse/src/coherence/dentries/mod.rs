//! The kernel's names, and files and directories that move.

pub mod barrier_ops;
pub mod cached_names;
pub mod covered_files;
pub mod dropping_threads;
mod file_names;
pub mod follow_moves;
pub mod last_lookup;
pub mod late_moves;
pub mod local_barrier;
pub mod mirror;
pub mod move_blockers;
pub mod name_timeouts;
pub mod remote_barrier;
pub mod restore;
pub mod submounts;
