//! Modes, owners and counts of links, and replies that the kernel applies late.

pub mod blksize_marker;
pub mod late_replies;
pub mod late_reply_ops;
pub mod mode_history;
pub mod modes;
pub mod nlink;
pub mod reply_copy;
pub mod timeouts;
