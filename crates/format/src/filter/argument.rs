//! Tells a query from a plain tag, by the text alone.
//!
//! A value may be any bytes, so `survey=NR-*` is a tag as well as a query. Text that reads as a query is
//! one, whatever tags there are. Other text of the form `key=value` is that tag, spaces and all, unless it
//! was surely meant for a query: then the mistake is reported, rather than nothing found.
//! A key that starts with `@`, as attributes' do, is never taken for a tag's.

use super::{Attribute, BadFilter, Condition, Filter, Word};
use crate::Tag;
use crate::tag::BadTag;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum BadArgument {
    Query(BadFilter),
    Tag(BadTag),
}

impl Filter {
    /// Reads what a user asks for: a query, or else a plain `key=value`, such as `site=North Sea`.
    pub fn from_argument(text: &[u8]) -> Result<Self, BadArgument> {
        match (Filter::parse(text), Tag::parse(text)) {
            (Ok(filter), Ok(tag)) if only_trims(&filter, &tag) => Ok(Filter::tags([tag])),
            (Ok(filter), _) => Ok(filter),
            (Err(mistake), _) if mistake.is_in_range || was_meant_for_a_query(text) => {
                Err(BadArgument::Query(mistake))
            }
            // Like a plain tag, a plain `@name=cast (2).nc` needs no quotes.
            (Err(mistake), Ok(tag)) if tag.key().trim_ascii_start().starts_with(b"@") => {
                let quoted = Filter::parse(format!("@name={}", Word(&tag.value()))).ok();
                let is_name = Attribute::with_key(tag.key()) == Some(Attribute::Name);
                quoted.filter(|_| is_name).ok_or(BadArgument::Query(mistake))
            }
            (Err(_), tag) => tag.map(|tag| Filter::tags([tag])).map_err(BadArgument::Tag),
        }
    }
}

/// Whether reading a tag as a query changes nothing, or only loses spaces around its value.
fn only_trims(filter: &Filter, tag: &Tag) -> bool {
    let Filter::Is(Condition::Exact(read)) = filter else { return false };
    read.key() == tag.key() && read.value() == tag.value().trim_ascii()
}

/// For text that isn't a good query. It wasn't if it is like `note=salt and pepper`.
fn was_meant_for_a_query(text: &[u8]) -> bool {
    let key = text.split(|&byte| byte == b'=').next().unwrap_or_default();
    let has_sign = |word: &[u8], signs: &[u8]| word.iter().any(|byte| signs.contains(byte));
    if key.starts_with(b"(") || has_sign(key, b"<>!") || key == text && text.contains(&b' ') {
        return true;
    }
    let words: Vec<&[u8]> = text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).collect();
    let is_joint = |word: &&[u8]| word.eq_ignore_ascii_case(b"and") || word.eq_ignore_ascii_case(b"or");
    let Some(joint) = words.iter().position(is_joint) else { return false };
    let (before, after) = (&words[..joint], &words[joint + 1..]);
    after.first().is_none_or(|next| is_joint(next) || has_sign(&next[..1], b"()"))
        || after.iter().any(|word| has_sign(word, b"=<>"))
        || Filter::parse(before.join(&b' ')).is_ok_and(|filter| !filter.is_exact())
}
