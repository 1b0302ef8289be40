//! The columns in which a search can tell of its hits, and their cells.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Attribute, Word};
use crate::limits::MAX_QUERY_TAGS;
use crate::tag::BadTag;
use crate::{Tag, Timestamp};

/// No key has an `=`, so this starts no key. What follows it in a column's name is always a tag's key.
const TAG_PREFIX: &[u8] = b"tag=";

/// A column of a table of hits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Column {
    Path,
    Inode,
    Attribute(Attribute),
    /// The value of this tag's key.
    Tag(Tag),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadColumns {
    #[error("a table has 1 to {MAX_QUERY_TAGS} columns")]
    Count,
    #[error("the column {0:.60} is named twice")]
    Repeated(String),
    #[error("no attribute is called {0:.60}: they are @inode, {list}; for a tag with this key, put tag= in front", list = Attribute::list())]
    Attribute(String),
    #[error("bad column {0:.60}: {1}")]
    Key(String, BadTag),
}

impl Column {
    pub fn named(name: &[u8]) -> Result<Self, BadColumns> {
        match (name, Attribute::with_key(name)) {
            (b"path", _) => Ok(Self::Path),
            (b"@inode", _) => Ok(Self::Inode),
            (_, Some(attribute)) => Ok(Self::Attribute(attribute)),
            ([b'@', ..], None) => Err(BadColumns::Attribute(Word(name).to_string())),
            (_, None) => Tag::new(name.strip_prefix(TAG_PREFIX).unwrap_or(name), b"")
                .map(Self::Tag)
                .map_err(|why| BadColumns::Key(Word(name).to_string(), why)),
        }
    }

    pub fn attribute(&self) -> Option<Attribute> {
        if let Self::Attribute(attribute) = self { Some(*attribute) } else { None }
    }

    pub fn tag_key(&self) -> Option<&[u8]> {
        if let Self::Tag(tag) = self { Some(tag.key()) } else { None }
    }

    pub fn all_named(names: &[Vec<u8>]) -> Result<Vec<Self>, BadColumns> {
        if !(1..=MAX_QUERY_TAGS).contains(&names.len()) {
            return Err(BadColumns::Count);
        }
        let column = |(place, name): (usize, &Vec<u8>)| match names[..place].contains(name) {
            true => Err(BadColumns::Repeated(Word(name).to_string())),
            false => Self::named(name),
        };
        names.iter().enumerate().map(column).collect()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// The file has no such tag, or the caller may not read its tags.
    Missing,
    Text(Vec<u8>),
    Number(u64),
    Time(Timestamp),
}

/// ISO 8601, always with nine decimals, since programs that read a column guess its format from the first row.
/// A time beyond the year 9999 is shown as seconds.
pub struct IsoTime(pub Timestamp);

impl fmt::Display for IsoTime {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let nanoseconds = self.0.0;
        let known = jiff::Timestamp::MIN.as_nanosecond()..=jiff::Timestamp::MAX.as_nanosecond();
        match known.contains(&nanoseconds).then(|| jiff::Timestamp::from_nanosecond(nanoseconds)) {
            Some(Ok(time)) => write!(f, "{time:.9}"),
            _ => write!(f, "{}", nanoseconds.div_euclid(1_000_000_000)),
        }
    }
}
