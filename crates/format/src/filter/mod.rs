//! What a search asks of a file's tags: conditions, joined by `and`, `or` and `not`.
//!
//! `docs/search.md` is the language's manual. A filter travels as its text, so one parser guards
//! every way in, and bounds how deep and how wide it can be.

mod argument;
mod condition;
pub(crate) mod number;
mod parse;
mod spell;
mod time;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::argument::BadArgument;
pub use self::condition::{Condition, Interval, stretch_of_key};
pub use self::parse::BadFilter;
pub use self::spell::Word;
use crate::Tag;

/// Whoever answers one puts what it knows of each condition in that condition's place.
#[derive(Debug, Clone, PartialEq)]
pub enum Filter<C = Condition> {
    Is(C),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl Filter {
    /// Reads a query, such as `survey=NR-* and depth_m>=200 and not qc=bad`.
    pub fn parse(text: impl AsRef<[u8]>) -> Result<Self, BadFilter> {
        parse::parse(text.as_ref(), parse::MAX_DEPTH)
    }

    /// Has all of these tags, exactly.
    pub fn tags(tags: impl IntoIterator<Item = Tag>) -> Self {
        Self::all(tags.into_iter().map(|tag| Self::Is(Condition::Exact(tag))))
    }

    /// Whether it holds for a file with these tags.
    pub fn accepts(&self, tags: &[Tag]) -> bool {
        self.holds(&|condition| tags.iter().any(|tag| condition.accepts(tag.as_bytes())))
    }

    /// Whether all its conditions are exact tags, each of which the index finds in one descent.
    pub fn is_exact(&self) -> bool {
        self.conditions().iter().all(|condition| matches!(condition, Condition::Exact(_)))
    }
}

impl<C> Filter<C> {
    pub fn all(filters: impl IntoIterator<Item = Self>) -> Self {
        let all: Vec<Self> = filters.into_iter().flat_map(Self::into_conjuncts).collect();
        <[Self; 1]>::try_from(all).map_or_else(Self::All, |[only]| only)
    }

    /// The filters that must all hold for this one to.
    pub fn into_conjuncts(self) -> Vec<Self> {
        match self {
            Self::All(all) => all,
            other => vec![other],
        }
    }

    /// From left to right.
    pub fn conditions(&self) -> Vec<&C> {
        match self {
            Self::Is(condition) => vec![condition],
            Self::Not(filter) => filter.conditions(),
            Self::All(filters) | Self::Any(filters) => filters.iter().flat_map(Self::conditions).collect(),
        }
    }

    /// Replaces each condition, from left to right.
    pub fn map<D>(self, with: &mut impl FnMut(C) -> D) -> Filter<D> {
        match self {
            Self::Is(condition) => Filter::Is(with(condition)),
            Self::Not(filter) => Filter::Not(Box::new(filter.map(with))),
            Self::All(all) => Filter::All(all.into_iter().map(|filter| filter.map(with)).collect()),
            Self::Any(any) => Filter::Any(any.into_iter().map(|filter| filter.map(with)).collect()),
        }
    }

    pub fn holds(&self, is_met: &impl Fn(&C) -> bool) -> bool {
        match self {
            Self::Is(condition) => is_met(condition),
            Self::Not(filter) => !filter.holds(is_met),
            Self::All(all) => all.iter().all(|filter| filter.holds(is_met)),
            Self::Any(any) => any.iter().any(|filter| filter.holds(is_met)),
        }
    }

    /// Whether its form shows that a file must meet some condition, so that the index lists every candidate.
    pub fn is_anchored(&self) -> bool {
        match self {
            Self::Is(_) => true,
            Self::Not(_) => false,
            Self::All(all) => all.iter().any(Self::is_anchored),
            Self::Any(any) => any.iter().all(Self::is_anchored),
        }
    }
}

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.to_string().as_bytes())
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Spelling out `!=`, and joining queries, nests a little deeper than what was written.
        parse::parse(&Bytes::deserialize(deserializer)?, 2 * parse::MAX_DEPTH)
            .map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests;
