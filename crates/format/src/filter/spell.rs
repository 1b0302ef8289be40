//! Writes a filter so that it reads back the same.

use std::fmt::{self, Display, Formatter};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use bytes::Bytes;

use super::parse::{ENDS_KEY, ENDS_WORD, KEYWORDS};
use super::{Condition, Filter};

impl Display for Filter {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (before, joint, filters) = match self {
            Self::Is(condition) => return condition.fmt(f),
            Self::Not(filter) => ("not ", "", std::slice::from_ref(&**filter)),
            Self::All(all) => ("", " and ", &all[..]),
            Self::Any(any) => ("", " or ", &any[..]),
        };
        for (i, filter) in filters.iter().enumerate() {
            f.write_str(if i == 0 { before } else { joint })?;
            match (self, filter) {
                (_, Self::Is(_) | Self::Not(_)) | (Self::Any(_), Self::All(_)) => write!(f, "{filter}")?,
                _ => write!(f, "({filter})")?,
            }
        }
        Ok(())
    }
}

impl Display for Condition {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if let Self::Attribute(comparison) = self {
            return write!(f, "{}{}", comparison.attribute.key(), comparison.spelling);
        }
        write!(f, "{}", Word(self.key()))?;
        match self {
            Self::Exact(tag) => write!(f, "={}", Word(&tag.value())),
            Self::Prefix(tag) if tag.value().is_empty() => write!(f, "=*"),
            Self::Prefix(tag) => write!(f, "={}*", Word(&tag.value())),
            Self::Within(interval) => Bounds(&interval.low, &interval.high).fmt(f),
            Self::Attribute(_) => unreachable!("it has been written"),
        }
    }
}

/// The low one and the high one, as they follow a key.
pub(super) struct Bounds<'a>(pub &'a Bound<Bytes>, pub &'a Bound<Bytes>);

impl Display for Bounds<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match (self.0, self.1) {
            (Included(low), Included(high)) => write!(f, "={}..{}", Word(low), Word(high)),
            (Included(low), _) => write!(f, ">={}", Word(low)),
            (Excluded(low), _) => write!(f, ">{}", Word(low)),
            (_, Included(high)) => write!(f, "<={}", Word(high)),
            (_, Excluded(high)) => write!(f, "<{}", Word(high)),
            (Unbounded, Unbounded) => unreachable!("the parser makes no such interval"),
        }
    }
}

/// In quotes, if it needs them as a key or as a value.
pub struct Word<'a>(pub &'a [u8]);

impl Display for Word<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let is_plain =
            |byte: &u8| byte.is_ascii_graphic() && !ENDS_WORD.contains(byte) && !ENDS_KEY.contains(byte);
        let is_bare = self.0.last().is_some_and(|&last| last != b'.')
            && self.0.iter().all(is_plain)
            && !self.0.windows(2).any(|pair| pair == b"..")
            && !self.0.starts_with(b"@")
            && !KEYWORDS.iter().any(|keyword| keyword.as_bytes().eq_ignore_ascii_case(self.0));
        if is_bare {
            return f.write_str(str::from_utf8(self.0).expect("it is ASCII"));
        }
        f.write_str("\"")?;
        self.0.iter().try_for_each(|&byte| match byte {
            b'"' | b'\\' => write!(f, "\\{}", char::from(byte)),
            b' '..=b'~' => write!(f, "{}", char::from(byte)),
            _ => write!(f, "\\x{byte:02x}"),
        })?;
        f.write_str("\"")
    }
}
