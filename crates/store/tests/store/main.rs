//! The store and its client, together.

mod ceph;
mod conformance;
mod faults;
mod media;
mod qemu;
mod rig;
mod strangers;
