//! The limits that are part of the format. Those that can be tuned are in [`crate::Settings`].

/// The version of everything on the disk. A volume with a later one is refused.
pub const FORMAT_VERSION: u32 = 10;
/// The oldest that the crate `upgrade` can read.
pub const OLDEST_FORMAT: u32 = 7;
/// A volume is upgraded only once no process of an earlier release has been heard for so long. Those that wait for a store
/// or a leader try several times a second.
pub const QUIET_BEFORE_UPGRADE: std::time::Duration = std::time::Duration::from_secs(2);

/// The version of all messages between processes. It also rises with each new feature: see [`crate::release`].
pub const PROTOCOL_VERSION: u32 = 18;
/// The oldest that is still spoken, which is that of the last release. None before 16 works with another.
pub const OLDEST_PROTOCOL: u32 = 17;

/// The unit of allocation. A disk may tear a write, but never harms a sector that it wasn't asked
/// to write, so two structures with different lifetimes never share one.
pub const SECTOR: u64 = 4096;

/// The smallest disk: room for the journal, the checkpoints, the reserve and a few nodes' grants.
pub const MIN_DISK_SIZE: u64 = 64 << 20;

/// The most that a metadata block holds before compression. The largest item, a 64 KiB extended
/// attribute, fits on top of a full page; a decoder never allocates more than this.
pub const MAX_BLOCK: usize = 256 << 10;

/// The longest key in any tree. The longest in use, a tag whose value is all zeros, is 2.3 KB.
pub const MAX_KEY: usize = 4 << 10;

/// The largest value in any tree.
pub const MAX_VALUE: usize = MAX_XATTR_VALUE;

/// The most bytes that one inode takes in a list of the tag index.
pub const MAX_POSTING: u64 = 11;

/// The most inodes in one such list. They always fit a value.
pub const MAX_LIST: usize = 4096;

/// Lists are no longer than this where free space is in fragments, so that each fits a sector with its key.
pub const FRAGMENT_LIST: u64 = 64;

/// An extent this long is *large*: any block fits it. A node's runs get only such, while there are any to spare.
pub const MIN_LOG_EXTENT: u64 = MAX_BLOCK as u64 + SECTOR;

/// File sectors described by one item. An overwrite of one sector rewrites the item, some 800 bytes.
pub const SPAN_SECTORS: u64 = 64;

/// File bytes described by one item.
pub const SPAN_BYTES: u64 = SPAN_SECTORS * SECTOR;

/// The largest file: what `off_t` can express.
pub const MAX_FILE_SIZE: u64 = i64::MAX as u64;

/// The longest file name, and the longest attribute name, as on Linux.
pub const MAX_NAME: usize = 255;

/// The longest target of a symbolic link, as on Linux.
pub const MAX_SYMLINK: usize = 4095;

/// The most that an inode holds of a file's contents, and of its attributes, whatever the settings say. With its name and
/// outline it then fits a sector, which is the longest free extent that a full volume is sure to have.
pub const MAX_INLINE_DATA: u64 = 1024;
pub const MAX_INLINE_XATTRS: u64 = 1024;

/// The most names that one file may have, as on ext4.
pub const MAX_LINKS: u32 = 65_000;

/// The largest extended attribute, as on Linux.
pub const MAX_XATTR_VALUE: usize = 64 << 10;

/// The most bytes of attribute names on one file: `listxattr` can return no more. It also bounds
/// the commit that deletes a file, which must drop all its tags at once.
pub const MAX_XATTR_NAMES: usize = 64 << 10;

/// The largest tag value.
pub const MAX_TAG_VALUE: usize = 1024;

/// The most conditions in one search. Each costs the server a look at every chunk.
pub const MAX_QUERY_TAGS: usize = 64;

/// Inode numbers are handed out, and locks widened, in aligned groups of this many.
pub const INODE_GROUP: u64 = 256;

/// No range that a run touches crosses a multiple of this many inodes, as a rule. Shards are cut there if
/// they can be, and so never need to be merged together.
pub const SHARD_ALIGNMENT: u64 = 4 * INODE_GROUP;

/// The most ranges that one user's programs on a node may lock.
pub const MAX_FILE_LOCKS_OF_USER: usize = 1 << 18;

/// The same for all users together. A node declares them in one message, at under 50 bytes each, and calls that are
/// under way can double them for a moment.
pub const MAX_FILE_LOCKS: usize = 2 * MAX_FILE_LOCKS_OF_USER + (1 << 16);

/// The longest address of a server or a store. No host name and port are longer, and it fits a signpost.
pub const MAX_ADDRESS: usize = 512;

/// The largest message. A peer that announces a longer one is cut off.
pub const MAX_MESSAGE: usize = 64 << 20;

/// A search gives no path through more directories than this, so that none is longer than about 8 MiB.
pub const MAX_SEARCH_DEPTH: usize = 32 << 10;
