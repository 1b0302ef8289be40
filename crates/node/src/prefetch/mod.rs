//! Guesses at what will be needed next. No answer depends on them.

pub mod around;
pub mod batch;
pub mod name_sequence;
pub mod readahead;
pub mod strides;
pub mod sweeps;
pub mod tree_walk;
