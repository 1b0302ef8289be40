//! The inode item. With its directory entry, it is all that a small tagged file needs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{self, Malformed};
use crate::cold::{self, Cold};
use crate::filter::Stat;
use crate::limits::{MAX_INLINE_DATA, MAX_INLINE_XATTRS};
use crate::pieces::PIECE_BYTES;
use crate::quota::Label;
use crate::tag::{NAMELESS_XATTR, XATTR_PREFIX};
use crate::{Ino, Timestamp};

pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";

/// The limit on attributes counts neither the lengths of the last one, nor the mark of a file with no name.
const XATTRS_SLACK: u64 = 32;

const EXECUTE: u16 = 0o111;
/// In a stored mode that has none of those bits.
const WAS_EXECUTABLE: u16 = 0o10000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileType {
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

/// A small file's is decoded and encoded without allocating, which happens at each of its calls.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Inode {
    pub file_type: FileType,
    /// The twelve permission bits.
    pub mode: u16,
    /// A regular file that has ever been stored with an execute bit. It may be running, whatever its mode is now.
    pub was_executable: bool,
    pub uid: u32,
    pub gid: u32,
    /// Zero once the last name is gone: the file then has an orphan item, and no search finds it.
    /// A directory's is 2 and its subdirectories, less those counted in its stamps.
    pub nlink: u32,
    pub rdev: u32,
    pub size: u64,
    /// How many sectors the file's spans point to.
    pub sectors: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// A truncation is under way: spans wholly past `size` are dead, and an orphan item says so.
    pub trimming: bool,
    /// Where the file's first name is. The root is its own parent, with an empty name.
    pub parent: Ino,
    pub name: SmallVec<[u8; 32]>,
    /// A link's target, or the first bytes of a file that has no spans. The rest, to `size`, is zeros.
    pub inline: SmallVec<[u8; 128]>,
    pub xattrs: InlineXattrs,
    /// The length of the names, each with a terminator, of the attributes that have items of their own.
    pub spilled_names: u32,
    /// It is stored as the tail's first field, unless it is [`Label::PLAIN`].
    pub label: Label,
    pub tail: Tail,
}

const LABEL_FIELD: u8 = 0;
/// Ends a tail that has [`cold::FIELD`]. To a program that doesn't know that field the inode is then malformed, so it
/// can't take the file for holes.
const COLD_END: u8 = 0xff;

/// Optional fields, which follow the rest of an inode's bytes to their end: each a number and some bytes, in order
/// of number. An inode with none pays nothing. A [feature](crate::features) gives a number its meaning, and a field is
/// kept as it is by whoever changes the others.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tail(Vec<(u8, Vec<u8>)>);

impl Tail {
    fn decode(mut bytes: &[u8]) -> Result<(Label, Self), Malformed> {
        let (mut label, mut fields, mut last) = (Label::PLAIN, Vec::new(), None);
        while !matches!(bytes, [] | [COLD_END]) {
            let ((number, value), rest) = codec::decode_front::<(u8, &[u8])>(bytes, "inode")?;
            if last.replace(number) >= Some(number) {
                return Err(Malformed("inode"));
            } else if number == LABEL_FIELD {
                label = codec::decode(value, "inode")?;
            } else {
                if number == cold::FIELD {
                    codec::decode::<Cold>(value, "inode")?;
                }
                fields.push((number, value.to_vec()));
            }
            bytes = rest;
        }
        Ok((label, Self(fields)))
    }

    pub fn get(&self, number: u8) -> Option<&[u8]> {
        self.0.iter().find(|(held, _)| *held == number).map(|(_, value)| &value[..])
    }

    /// With `None`, removes it.
    pub fn set(&mut self, number: u8, value: Option<&[u8]>) {
        self.0.retain(|(held, _)| *held != number);
        self.0.extend(value.map(|value| (number, value.to_vec())));
        self.0.sort();
    }
}

/// The bytes of an inode. Times are differences from `ctime`, which are mostly small or zero.
#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    #[serde(borrow)]
    head: Head<'a>,
    #[serde(serialize_with = "as_bytes")]
    xattrs: &'a [u8],
    ctime: i128,
    mtime_before: i128,
    atime_before: i128,
    size: u64,
    #[serde(serialize_with = "as_bytes")]
    inline: &'a [u8],
}

/// What an inode's bytes start with, which is all that finding its path takes.
#[derive(Serialize, Deserialize)]
pub struct Head<'a> {
    pub file_type: FileType,
    mode: u16,
    uid: u32,
    gid: u32,
    pub nlink: u32,
    rdev: u32,
    sectors: u64,
    trimming: bool,
    spilled_names: u32,
    pub parent: Ino,
    #[serde(serialize_with = "as_bytes")]
    pub name: &'a [u8],
}

impl<'a> Head<'a> {
    pub fn decode(inode: &'a [u8]) -> Result<Self, Malformed> {
        Ok(codec::decode_front(inode, "inode")?.0)
    }

    pub fn type_of(inode: &[u8]) -> Result<FileType, Malformed> {
        Ok(codec::decode_front(inode, "inode")?.0)
    }

    pub fn has_other_names(&self) -> bool {
        self.nlink > 1 && self.file_type != FileType::Directory
    }
}

/// An inode that is read where it lies, for a scan of millions.
pub struct InodeRef<'a>(Stored<'a>, Option<Box<Cold>>);

impl<'a> InodeRef<'a> {
    pub fn decode(inode: &'a [u8]) -> Result<Self, Malformed> {
        let (stored, tail) = codec::decode_front(inode, "inode")?;
        if tail.last() != Some(&COLD_END) {
            return Ok(Self(stored, None));
        }
        let cold = Tail::decode(tail)?.1.get(cold::FIELD).map(|field| codec::decode(field, "inode"));
        Ok(Self(stored, cold.transpose()?))
    }

    pub fn cold(&self) -> Option<&Cold> {
        self.1.as_deref()
    }

    pub fn head(&self) -> &Head<'a> {
        &self.0.head
    }

    /// The value of a tag, if the inode holds it. `None` if it may have an item of its own.
    pub fn tag(&self, key: &[u8]) -> Option<Option<&'a [u8]>> {
        let found = pairs(self.0.xattrs).find(|(name, _)| name.strip_prefix(XATTR_PREFIX) == Some(key));
        (found.is_some() || self.0.head.spilled_names == 0).then_some(found.map(|(_, value)| value))
    }

    pub fn stat(&self) -> Stat {
        let Stored { head: Head { file_type, uid, gid, .. }, size, ctime, mtime_before, .. } = self.0;
        let [mtime, ctime] = [ctime.wrapping_sub(mtime_before), ctime]
            .map(|time| (file_type != FileType::Directory).then_some(Timestamp(time)));
        Stat {
            file_type,
            size,
            uid,
            gid,
            mtime,
            ctime,
            is_offline: matches!(self.cold(), Some(Cold::Released { .. })),
        }
    }
}

/// Lends an inode's *outline*: the same inode with only what says where it is, and who may read and search it. Writing
/// to a file leaves that as it was, and so does adding and removing a directory's entries.
pub fn with_outline<T>(inode: &[u8], use_bytes: impl FnOnce(&[u8]) -> T) -> Result<T, Malformed> {
    let ((head, mut others), _) = codec::decode_front::<(Head, &[u8])>(inode, "inode")?;
    let mut xattrs = &[][..];
    while !others.is_empty() {
        let (Pair(name, _), after) = codec::decode_front(others, "inline attribute")?;
        if name == ACCESS_ACL {
            xattrs = &others[..others.len() - after.len()];
            break;
        }
        others = after;
    }
    let nlink = head.nlink.min(if head.file_type == FileType::Directory { 1 } else { 2 });
    let head = Head {
        mode: head.mode & !WAS_EXECUTABLE,
        nlink,
        rdev: 0,
        sectors: 0,
        trimming: false,
        spilled_names: head.spilled_names.min(1),
        ..head
    };
    let outline = Stored { head, xattrs, ctime: 0, mtime_before: 0, atime_before: 0, size: 0, inline: &[] };
    Ok(codec::with_encoded(&outline, use_bytes))
}

/// `None` for anything but a sound directory that has a name.
pub fn directory_outline(inode: &[u8]) -> Option<Bytes> {
    Head::decode(inode).ok().filter(|head| head.file_type == FileType::Directory && head.nlink > 0)?;
    with_outline(inode, Bytes::copy_from_slice).ok()
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Inode {
    /// An empty file of root's, with no name yet.
    pub fn new(file_type: FileType, mode: u16, now: Timestamp) -> Self {
        Self {
            file_type,
            mode,
            was_executable: file_type == FileType::Regular && mode & EXECUTE != 0,
            uid: 0,
            gid: 0,
            nlink: if file_type == FileType::Directory { 2 } else { 1 },
            rdev: 0,
            size: 0,
            sectors: 0,
            atime: now,
            mtime: now,
            ctime: now,
            trimming: false,
            parent: Ino::ROOT,
            name: SmallVec::new(),
            inline: SmallVec::new(),
            xattrs: InlineXattrs::default(),
            spilled_names: 0,
            label: Label::PLAIN,
            tail: Tail::default(),
        }
    }

    pub fn is_dir(&self) -> bool {
        self.file_type == FileType::Directory
    }

    /// Whether its tags are in the index.
    pub fn is_indexed(&self) -> bool {
        self.nlink > 0 || self.xattrs.get(NAMELESS_XATTR).is_some()
    }

    /// Whether it holds more than an inode may, once the volume has [`SHORT_ITEMS`](crate::features::SHORT_ITEMS).
    pub fn is_long(&self) -> bool {
        self.has_long_contents() || self.xattrs.bytes() as u64 > MAX_INLINE_XATTRS + XATTRS_SLACK
    }

    pub fn has_long_contents(&self) -> bool {
        self.inline.len()
            > if self.file_type == FileType::Symlink { PIECE_BYTES } else { MAX_INLINE_DATA as usize }
    }

    pub fn encode(&self) -> Vec<u8> {
        self.with_encoded(<[u8]>::to_vec)
    }

    pub fn with_encoded<T>(&self, use_bytes: impl FnOnce(&[u8]) -> T) -> T {
        let head = Head {
            file_type: self.file_type,
            mode: self.mode
                | if self.was_executable && self.mode & EXECUTE == 0 { WAS_EXECUTABLE } else { 0 },
            uid: self.uid,
            gid: self.gid,
            nlink: self.nlink,
            rdev: self.rdev,
            sectors: self.sectors,
            trimming: self.trimming,
            spilled_names: self.spilled_names,
            parent: self.parent,
            name: &self.name,
        };
        let stored = Stored {
            head,
            xattrs: &self.xattrs.0,
            ctime: self.ctime.0,
            mtime_before: self.ctime.0.wrapping_sub(self.mtime.0),
            atime_before: self.ctime.0.wrapping_sub(self.atime.0),
            size: self.size,
            inline: &self.inline,
        };
        let finish = |front: &[u8]| match &self.tail.0[..] {
            [] => use_bytes(front),
            fields => {
                let mut bytes =
                    fields.iter().fold(front.to_vec(), |bytes, field| codec::encode_onto(field, bytes));
                bytes.extend(self.tail.get(cold::FIELD).map(|_| COLD_END));
                use_bytes(&bytes)
            }
        };
        if self.label == Label::PLAIN {
            return codec::with_encoded(&stored, finish);
        }
        codec::with_encoded(&self.label, |label| codec::with_encoded(&(stored, LABEL_FIELD, label), finish))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (stored, tail) = codec::decode_front::<Stored>(bytes, "inode")?;
        let (label, tail) = Tail::decode(tail)?;
        Ok(Self {
            file_type: stored.head.file_type,
            mode: stored.head.mode & !WAS_EXECUTABLE,
            was_executable: stored.head.file_type == FileType::Regular
                && stored.head.mode & (EXECUTE | WAS_EXECUTABLE) != 0,
            uid: stored.head.uid,
            gid: stored.head.gid,
            nlink: stored.head.nlink,
            rdev: stored.head.rdev,
            size: stored.size,
            sectors: stored.head.sectors,
            atime: Timestamp(stored.ctime.wrapping_sub(stored.atime_before)),
            mtime: Timestamp(stored.ctime.wrapping_sub(stored.mtime_before)),
            ctime: Timestamp(stored.ctime),
            trimming: stored.head.trimming,
            parent: stored.head.parent,
            name: SmallVec::from_slice(stored.head.name),
            inline: SmallVec::from_slice(stored.inline),
            xattrs: InlineXattrs::decode(stored.xattrs)?,
            spilled_names: stored.head.spilled_names,
            label,
            tail,
        })
    }
}

/// The small extended attributes: (name, value) pairs one after another, each part behind its
/// length. They stay packed, because most operations carry them along without looking.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct InlineXattrs(SmallVec<[u8; 160]>);

#[derive(Serialize, Deserialize)]
struct Pair<'a>(
    #[serde(serialize_with = "as_bytes")] &'a [u8],
    #[serde(serialize_with = "as_bytes")] &'a [u8],
);

fn pairs(mut packed: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let (Pair(name, value), after) = codec::decode_front(packed, "inline attribute").ok()?;
        packed = after;
        Some((name, value))
    })
}

impl InlineXattrs {
    fn decode(packed: &[u8]) -> Result<Self, Malformed> {
        let mut rest = packed;
        while !rest.is_empty() {
            rest = codec::decode_front::<Pair>(rest, "inline attribute")?.1;
        }
        Ok(Self(SmallVec::from_slice(packed)))
    }

    /// The room that they take in the inode.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        pairs(&self.0)
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.iter().find(|(held, _)| *held == name).map(|(_, value)| value)
    }

    /// Adds an attribute that isn't there.
    pub fn insert(&mut self, name: &[u8], value: &[u8]) {
        debug_assert!(self.get(name).is_none());
        codec::with_encoded(&Pair(name, value), |pair| self.0.extend_from_slice(pair));
    }

    pub fn remove(&mut self, name: &[u8]) {
        let mut others = Self::default();
        self.iter().filter(|(held, _)| *held != name).for_each(|(name, value)| others.insert(name, value));
        *self = others;
    }
}
