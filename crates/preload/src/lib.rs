//! The library that `shoal run` has programs load. It leaves their calls on new files in a ring (`shoal_ring`).
//!
//! It looks at each call *before* the C library does (`hooks`), and either answers it or stands aside. It stands aside
//! whenever it isn't sure, and the mount then gives the result or the exact error. So it knows no errors of its own
//! but a name that is missing or taken, and needs no code for after a call.
//!
//! A file that was opened through the ring has a *placeholder* for a descriptor, on which the kernel refuses
//! to read, write, lock or sync. It is swapped for a real one before any call that isn't answered here (`descriptors`).
//!
//! It calls the kernel directly, so it never meets its own hooks and leaves `errno` alone. It allocates nothing,
//! and keeps a descriptor of its own only beside a placeholder, or as `kept` says. On other processors and C libraries it is empty.
#![cfg(all(target_arch = "x86_64", target_os = "linux", target_env = "gnu"))]

mod asking;
mod by_descriptor;
mod by_path;
mod confinement;
mod descriptors;
mod entry;
mod fd;
mod hooks;
mod kept;
mod line;
mod link;
mod memory;
mod missing;
mod passing;
mod paths;
mod place;
mod process;
mod reopen;
mod stack;
mod stdio;
mod umask;
mod writable;
