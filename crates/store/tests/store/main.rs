//! The store and its client, together.

#[cfg(feature = "ceph")]
mod ceph;
mod conformance;
mod faults;
mod media;
mod qemu;
mod rig;
mod strangers;
