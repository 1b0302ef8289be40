//! The `shoal` binary, end to end: real processes, sockets, files and mounts.
//!
//! These need root, FUSE, `attr` and `qemu-utils`, and fail without them. `./test` sees to that.

mod bad_input;
mod ceph;
mod changes;
mod compact;
mod damage;
mod deploying;
mod disks;
mod durability;
mod faults;
mod fill;
mod harness;
mod import;
mod ingest;
mod keys;
mod leases;
mod lifecycle;
mod machines;
mod mounting;
mod old_disks;
mod posix;
mod python;
mod releases;
mod requests;
mod run;
mod search;
mod size;
mod suites;
mod tables;
mod tag;
mod uninvited;
mod watch;
mod whole_paths;
