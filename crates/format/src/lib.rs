//! What is on the disk and on the wire. No I/O happens here.
//!
//! Everything that decodes takes untrusted bytes: it returns [`Malformed`], and never panics or
//! allocates more than a small multiple of its input. `docs/format.md` is this crate in prose.

pub mod accounts;
pub mod block;
pub mod catalog;
pub mod codec;
pub mod disks;
pub mod extent;
pub mod features;
pub mod file_lock;
pub mod filter;
pub mod flags;
pub mod follow;
pub mod forfeit;
mod frame;
pub mod free;
pub mod ids;
pub mod inode;
pub mod intervals;
pub mod item;
pub mod journal;
pub mod key;
pub mod ledger;
pub mod limits;
pub mod lock;
pub mod machine_keys;
pub mod nbd;
pub mod note;
pub mod outlines;
pub mod page;
pub mod parity;
pub mod pieces;
pub mod postings;
pub mod quota;
pub mod record;
pub mod release;
pub mod removal;
pub mod repair;
pub mod reservation;
pub mod scrub;
pub mod settings;
pub mod shard;
pub mod snapshot;
pub mod spread;
pub mod spreadsheet;
pub mod state;
pub mod status;
pub mod superblock;
pub mod tag;
pub mod totals;
mod varint;
pub mod warden;
pub mod wire;
pub mod witness;
pub mod work;

pub use block::{Ptr, VolumeId};
pub use codec::Malformed;
pub use extent::{Extent, ExtentSet};
pub use filter::Filter;
pub use ids::{CommitNo, DiskAddr, Incarnation, Ino, Slot, SnapshotId, Term, Timestamp, TreeVersion};
pub use key::{Key, KeyRange, Kind};
pub use ledger::{Ledger, Ledgers};
pub use settings::Settings;
pub use status::path_text;
pub use tag::Tag;
