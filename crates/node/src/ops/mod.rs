//! File operations. Each is one transaction, or for large ones a series.
//!
//! They check what the file system must (types, names, emptiness, loops). Those that are made for a kernel also judge
//! their caller (`actor`). A program that links this library holds the keys to the disk anyway.

mod access;
mod actor;
mod ancestors;
mod attrs;
mod bulk;
mod committed_files;
mod contents;
mod data;
mod file;
mod immutable;
mod in_place;
mod listing;
pub(crate) mod names;
mod new;
pub(crate) mod paths;
mod read;
mod rename;
pub(crate) mod sectors;
mod seek;
mod whole_files;
mod write_turns;
mod xattrs;

pub use self::access::{ACCESS_ACL, Caller, DEFAULT_ACL};
pub use self::actor::{Actor, Credentials, Permissions, Powers, Told, Writer};
pub use self::ancestors::Whereabouts;
pub use self::attrs::{Attr, SET_GID, SetAttr, SetTime, Usage};
pub use self::bulk::{Retag, Tagger};
pub use self::data::{KeptLock, Place, Turn, WriteBack, Written};
pub use self::file::File;
pub use self::in_place::{Change, InPlace};
pub use self::listing::Listing;
pub use self::names::{NFS_MARKER, SMB_MARKER, reserved_names, vacancy};
pub use self::new::{New, Owner};
pub use self::paths::RecentWalks;
pub use self::read::{Reader, each_sector};
pub use self::rename::{Rename, rename};
pub use self::sectors::SectorCache;
pub use self::seek::Whence;
pub use self::whole_files::{Description, Importer, Named, WholeFile};
pub use self::write_turns::Turns;
pub use self::xattrs::Existing;
