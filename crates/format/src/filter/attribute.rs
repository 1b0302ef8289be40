//! Conditions on what `stat` and `readdir` tell of a file: `@size>1M`, `@name=*.nc`.
//!
//! None of that is in the index, so they are tried on inodes.

use std::borrow::Cow;
use std::ops::{Bound, Range};

use bytes::Bytes;
use bytesize::ByteSize;

use super::time;
use crate::Timestamp;
use crate::inode::{FileType, Inode};
use crate::limits::MAX_TAG_VALUE;

/// From this protocol on, every bare key that starts with `@` is an attribute's, or a mistake.
pub(super) const RESERVED_SINCE: u32 = 18;

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Attribute {
    Size,
    Mtime,
    Uid,
    Type,
    Name,
    Offline,
    Ctime,
    Gid,
}

impl Attribute {
    pub const ALL: [Self; 8] =
        [Self::Size, Self::Mtime, Self::Ctime, Self::Uid, Self::Gid, Self::Type, Self::Name, Self::Offline];

    pub fn key(self) -> &'static str {
        match self {
            Self::Size => "@size",
            Self::Mtime => "@mtime",
            Self::Uid => "@uid",
            Self::Type => "@type",
            Self::Name => "@name",
            Self::Offline => "@offline",
            Self::Ctime => "@ctime",
            Self::Gid => "@gid",
        }
    }

    /// Whether a peer of this protocol knows it. One that doesn't would take it for a tag.
    pub fn is_known_in(self, protocol: u32) -> bool {
        protocol >= RESERVED_SINCE || !matches!(self, Self::Ctime | Self::Gid)
    }

    pub fn is_time(self) -> bool {
        matches!(self, Self::Mtime | Self::Ctime)
    }

    /// For a message: all their keys.
    pub(super) fn list() -> String {
        Self::ALL.map(Self::key).join(", ")
    }

    pub fn with_key(key: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|attribute| attribute.key().as_bytes() == key)
    }

    /// The one that a tag's key would be with an `@` in front.
    pub fn resembling(key: &[u8]) -> Option<Self> {
        Self::with_key(&[b"@", &key.to_ascii_lowercase()[..]].concat())
    }

    /// How a condition on it is written.
    pub(super) fn usage(self) -> &'static str {
        match self {
            Self::Size => "@size takes a size, such as 0, 1500, 4K or 1.5G",
            Self::Mtime => "@mtime takes a date, such as 2024, 2024-03-01 or 2024-03-01T12:00Z",
            Self::Ctime => "@ctime takes a date, such as 2024, 2024-03-01 or 2024-03-01T12:00Z",
            Self::Gid => "@gid takes a group's number, which `getent group NAME` prints",
            Self::Uid => "@uid takes a user's number, which `id -u NAME` prints",
            Self::Type => "@type takes = or != and one of f, d, l, p, s, c and b",
            Self::Name => "@name takes = or != and a pattern, such as *.nc",
            Self::Offline => "@offline stands alone, or takes = and true or false",
        }
    }

    /// All the values that a word stands for.
    fn values_of(self, word: &[u8]) -> Option<Range<i128>> {
        let text = str::from_utf8(word).ok()?;
        let number = match self {
            Self::Mtime | Self::Ctime => return time::period(word),
            Self::Uid | Self::Gid => text.parse::<u32>().ok()?.into(),
            Self::Size => return sizes(text),
            Self::Type | Self::Name | Self::Offline => return None,
        };
        Some(number..number + 1)
    }

    /// The values between two bounds.
    pub(super) fn between(self, low: &Bound<Bytes>, high: &Bound<Bytes>) -> Option<Range<i128>> {
        between(low, high, |word| self.values_of(word))
    }
}

/// As for `ls` and `truncate`, `1M` is `1MiB`, and `1MB` is a million.
pub fn parse_size(text: &str) -> Option<u64> {
    let unit = if text.ends_with(|last| "kKmMgGtTpP".contains(last)) { "iB" } else { "" };
    Some(format!("{text}{unit}").parse::<ByteSize>().ok()?.0)
}

/// It is empty, and lies between two whole numbers, for a size such as `1.1K`.
fn sizes(text: &str) -> Option<Range<i128>> {
    let rounded = i128::from(parse_size(text)?);
    let (number, unit) =
        text.split_at(text.find(|it: char| !it.is_ascii_digit() && it != '.').unwrap_or(text.len()));
    let Some((whole, fraction)) = number.split_once('.') else { return Some(rounded..rounded + 1) };
    let scaled = format!("{whole}{fraction}")
        .parse::<i128>()
        .ok()?
        .checked_mul(parse_size(&format!("1{unit}"))?.into())?;
    let scale = 10i128.checked_pow(fraction.len().try_into().ok()?)?;
    Some(scaled / scale + i128::from(scaled % scale != 0)..scaled / scale + 1)
}

/// The values between two bounds, each of which stands for a range of them, as a day does.
pub(super) fn between(
    low: &Bound<Bytes>,
    high: &Bound<Bytes>,
    values_of: impl Fn(&[u8]) -> Option<Range<i128>>,
) -> Option<Range<i128>> {
    let start = match low {
        Bound::Included(word) => values_of(word)?.start,
        Bound::Excluded(word) => values_of(word)?.end,
        Bound::Unbounded => i128::MIN,
    };
    let end = match high {
        Bound::Included(word) => values_of(word)?.end,
        Bound::Excluded(word) => values_of(word)?.start,
        Bound::Unbounded => i128::MAX,
    };
    Some(start..end)
}

/// The letters of `find -type`.
const LETTERS: [(FileType, u8); 7] = [
    (FileType::Regular, b'f'),
    (FileType::Directory, b'd'),
    (FileType::Symlink, b'l'),
    (FileType::Fifo, b'p'),
    (FileType::Socket, b's'),
    (FileType::CharDevice, b'c'),
    (FileType::BlockDevice, b'b'),
];

impl FileType {
    pub fn letter(self) -> u8 {
        LETTERS.iter().find(|(file_type, _)| *file_type == self).expect("each has one").1
    }

    pub(super) fn with_letter(word: &[u8]) -> Option<Self> {
        LETTERS.iter().find(|(_, letter)| word == [*letter]).map(|(file_type, _)| *file_type)
    }
}

/// A file's attributes, but for its names.
#[derive(Debug, Clone, Copy)]
pub struct Stat {
    pub file_type: FileType,
    pub size: u64,
    pub uid: u32,
    pub gid: u32,
    /// `None` for a directory whose [stamps](crate::item::Stamp) haven't been read.
    pub mtime: Option<Timestamp>,
    /// Likewise.
    pub ctime: Option<Timestamp>,
    /// Some of its data is only in the bucket.
    pub is_offline: bool,
}

impl Stat {
    /// `stamped` is the time of a directory's stamps, if it has any. That replaces the times in its inode.
    pub fn of(inode: &Inode, stamped: Option<Timestamp>) -> Self {
        let Inode { file_type, size, uid, gid, mtime, ctime, .. } = *inode;
        let [mtime, ctime] = [mtime, ctime].map(|own| stamped.or(Some(own)));
        Self { file_type, size, uid, gid, mtime, ctime, is_offline: inode.is_offline() }
    }
}

#[derive(Debug, Clone, PartialEq)]
pub struct Comparison {
    pub attribute: Attribute,
    pub(super) test: Test,
    /// What follows the key in a query.
    pub(super) spelling: String,
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum Test {
    Within(Range<i128>),
    Type(FileType),
    Name(NamePattern),
    Offline(bool),
}

impl Comparison {
    /// `is_named` says whether a pattern matches any of the file's names. `None` stands for what isn't known.
    pub fn is_met(&self, stat: &Stat, is_named: impl Fn(&NamePattern) -> Option<bool>) -> Option<bool> {
        match (&self.test, self.attribute) {
            (Test::Within(sizes), Attribute::Size) => Some(sizes.contains(&stat.size.into())),
            (Test::Within(uids), Attribute::Uid) => Some(uids.contains(&stat.uid.into())),
            (Test::Within(gids), Attribute::Gid) => Some(gids.contains(&stat.gid.into())),
            (Test::Within(moments), Attribute::Ctime) => {
                Some(moments.contains(&time::moment_of(stat.ctime?)))
            }
            (Test::Within(moments), _) => Some(moments.contains(&time::moment_of(stat.mtime?))),
            (Test::Type(file_type), _) => Some(*file_type == stat.file_type),
            (Test::Name(pattern), _) => is_named(pattern),
            (Test::Offline(is_offline), _) => Some(*is_offline == stat.is_offline),
        }
    }

    pub fn pattern(&self) -> Option<&NamePattern> {
        if let Test::Name(pattern) = &self.test { Some(pattern) } else { None }
    }
}

/// A shell's pattern for one name, with `*`, `?` and `[a-z]`.
#[derive(Debug, Clone, PartialEq)]
pub struct NamePattern(glob::Pattern);

impl NamePattern {
    pub(super) fn new(mut text: Vec<u8>) -> Result<Self, &'static str> {
        if text.len() > MAX_TAG_VALUE {
            return Err("this pattern is too long");
        } else if text.contains(&b'/') {
            return Err("a name has no `/`; to look in one directory, use --under");
        } else if text.windows(2).any(|pair| pair == b"[^") {
            return Err("for any character but these, write `[!` in place of `[^`");
        } else if has_named_class(&text) {
            return Err("classes such as `[:digit:]` aren't known; give the characters, as in `[0-9]`");
        }
        // To the library, two stars stand for directories.
        text.dedup_by(|a, b| [*a, *b] == *b"**");
        let pattern = glob::Pattern::new(&as_text(&text));
        pattern.map(Self).map_err(|_| "a `[` is never closed; the sign itself is written `[[]`")
    }

    pub fn matches(&self, name: &[u8]) -> bool {
        self.0.matches(&as_text(name))
    }
}

/// Whether it has `[:name:]`, `[=a=]` or `[.a.]` within brackets, which the library would take for single characters.
fn has_named_class(mut rest: &[u8]) -> bool {
    while let Some(start) = rest.iter().position(|byte| *byte == b'[') {
        rest = &rest[start + 1..];
        rest = rest.strip_prefix(b"!").unwrap_or(rest);
        // A `]` that comes first is itself.
        let Some(end) = (1..rest.len()).find(|at| rest[*at] == b']') else { break };
        let (within, sign) = (&rest[..end - 1], rest[end - 1]);
        if b":=.".contains(&sign) && within.windows(2).any(|pair| pair == [b'[', sign]) {
            return true;
        }
        rest = &rest[end..];
    }
    false
}

/// Each byte that isn't UTF-8 becomes a character of its own, from the last of Unicode's private ones.
fn as_text(bytes: &[u8]) -> Cow<'_, str> {
    let stand_in = |byte: &u8| char::from_u32(0x10_fe00 + u32::from(*byte)).expect("it is in range");
    str::from_utf8(bytes).map(Cow::from).unwrap_or_else(|_| {
        bytes
            .utf8_chunks()
            .flat_map(|it| it.valid().chars().chain(it.invalid().iter().map(stand_in)))
            .collect()
    })
}
