//! The kernel's names, and directories that move.

pub mod barrier_ops;
pub mod cached_names;
pub mod dropping_threads;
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
