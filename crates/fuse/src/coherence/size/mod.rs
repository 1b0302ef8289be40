//! The kernel's `i_size`.

pub mod certain;
pub mod clearing;
pub mod clearing_threads;
pub mod eof;
pub mod former_ends;
pub mod history;
pub mod lseek;
pub mod measure;
pub mod raise;
pub mod resize_guard;
