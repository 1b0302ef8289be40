//! The *ring*: memory that one program shares with its node, in which it leaves calls on new files without
//! waiting for an answer. There is no I/O here, so the preloaded library and the simulation run the same code.
//!
//! The node *leases* the program a range of names in a directory, and each file that the program makes there.
//! It also gives *credit* for the space that those will take. A call that stays within both can't fail, so the
//! program may go on as soon as it has published it.
//!
//! A program checks its lease and its credit, and publishes, with one compare-and-swap on [`Shared::gate`]. The
//! node *shuts* that gate before it changes either, and opens it with a new value. So the node never waits
//! for a program, and a program that was stopped half way through a call finds that it must check again.

mod asks;
mod call;
mod file;
mod shared;
mod steps;
mod writer;

pub use crate::asks::{ASKS, Ask, AskSlot, LastName, Outcome, PROBE_PREFIX, Question, Stat, Wish};
pub use crate::call::{Call, Record, SetTime};
pub use crate::file::{Cost, File, Maker};
pub use crate::shared::{Gate, HUGE_PAGE, LeaseSlot, Name, PAGE, Shared, Swap, Terms};
pub use crate::steps::{STEPS, StepSlot};
pub use crate::writer::{Clock, Directory, Permit, Refusal, Writer};
pub use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// Changes with the layout, or with what a call means or costs. Both ends must have the same.
pub const VERSION: u64 = 8;

/// The room for calls, in words of eight bytes. The node applies all that it holds under its mutex.
pub const RING_WORDS: usize = 32 << 10;

/// The ranges of names that one program may hold. Each of its threads may have its own in each directory.
pub const LEASES: usize = 256;

/// The files that one program may hold, open or lately closed.
pub const FILES: usize = 16;

/// The most names that a range may have in it when it is leased. With more, its filter would be too full.
pub const MAX_TAKEN: usize = 8192;

/// The longest write. Beyond it, a request to the mount costs less than the copying does.
pub const MAX_WRITE: usize = 64 << 10;

/// The attribute of any directory of a mount that says where its node listens.
pub const ADDRESS_XATTR: &std::ffi::CStr = c"system.shoal.ring";

/// What `stat` advises programs to read and write at once. Each call is a request to the mount.
pub const BEST_IO_SIZE: u32 = 128 << 10;

/// A *ticket* is a name that leads to a file which a program has open through its ring, wherever that has gone.
/// It is this byte, repeated until the name is longer than any file's, and then the inode's number in 16 hex digits.
pub const TICKET_PREFIX: [u8; 256] = [b'#'; 256];

/// In every directory of a mount this name, which is also too long for a file, leads to an inode that answers nothing.
/// A program's placeholders are descriptors of such *blanks*.
pub const BLANK_NAME: [u8; 256] = [b'?'; 256];

/// The number of a directory's blank. No real inode's has either of these bits.
pub const fn blank_of(dir: u64) -> u64 {
    dir | 3 << 62
}

/// With the first in its environment a process only makes each system call of the library's, and exits with that code.
/// The second has the number of seccomp filters under which one has done so (`preload/confinement.rs`).
pub const REHEARSAL_VARIABLE: &std::ffi::CStr = c"SHOAL_RUN_REHEARSAL";
pub const REHEARSAL_CODE: i32 = 83;
pub const TRIED_FILTERS_VARIABLE: &std::ffi::CStr = c"SHOAL_RUN_TRIED_FILTERS";
