//! What one user may make a mount hold.

pub mod handles;
pub mod memory;
pub mod requests;
pub mod users;
