//! Mapped pages.

#[allow(dead_code)]
pub mod pinned;
