//! Putting a mount into the tree, and taking it out.

pub mod attach;
pub mod bind_mounts;
pub mod fusermount;
pub mod generation;
pub mod occupancy;
pub mod options;
pub mod point;
pub mod seal;
pub mod splice_probe;
pub mod table;
pub mod umount_hook;
