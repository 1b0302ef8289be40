//! What a search asks of a file: conditions on its tags and attributes, joined by `and`, `or` and `not`.
//!
//! `docs/search.md` is the language's manual. A filter travels as its text, so one parser guards
//! every way in, and bounds how deep and how wide it can be.

mod argument;
mod attribute;
mod column;
mod condition;
pub(crate) mod number;
mod parse;
mod spell;
mod time;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::argument::BadArgument;
pub use self::attribute::{Attribute, Comparison, NamePattern, Stat, parse_size};
pub use self::column::{BadColumns, Cell, Column, IsoTime};
pub use self::condition::{Condition, Interval, stretch_of_key};
pub use self::parse::BadFilter;
pub use self::spell::Word;
pub use self::time::moment;
use crate::inode::InodeRef;
use crate::limits::PROTOCOL_VERSION;
use crate::{Tag, release};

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
        parse::parse(text.as_ref(), parse::MAX_DEPTH, PROTOCOL_VERSION)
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

    /// Whether it holds for this inode, or depends on what other items say.
    pub fn may_accept(&self, inode: &InodeRef) -> bool {
        let (head, stat) = (inode.head(), inode.stat());
        let is_named = |pattern: &NamePattern| (!head.has_other_names()).then(|| pattern.matches(head.name));
        let is_met = |condition: &Condition| match condition.comparison() {
            Some(comparison) => comparison.is_met(&stat, is_named),
            None => {
                let tag = inode.tag(condition.key())?.and_then(|value| Tag::new(condition.key(), value).ok());
                Some(tag.is_some_and(|tag| condition.accepts(tag.as_bytes())))
            }
        };
        self.verdict(&is_met) != Some(false)
    }

    /// The keys of its conditions on tags.
    pub fn tag_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.conditions().into_iter().filter(|it| it.comparison().is_none()).map(Condition::key)
    }

    /// Its conditions on attributes.
    pub fn comparisons(&self) -> impl Iterator<Item = &Comparison> {
        self.conditions().into_iter().filter_map(Condition::comparison)
    }

    /// A filter on tags alone that holds wherever this one does. It may have no condition at all.
    pub fn without_attributes(&self) -> Self {
        self.loosened(true).unwrap_or(Self::All(Vec::new()))
    }

    /// The filter if each attribute leant towards `outcome`. `None` if it would then always come out so.
    fn loosened(&self, outcome: bool) -> Option<Self> {
        let (parts, is_all) = match self {
            Self::Is(condition) => return condition.comparison().is_none().then(|| self.clone()),
            Self::Not(filter) => return Some(Self::Not(Box::new(filter.loosened(!outcome)?))),
            Self::All(parts) => (parts, true),
            Self::Any(parts) => (parts, false),
        };
        let left = Vec::from_iter(parts.iter().filter_map(|part| part.loosened(outcome)));
        let is_settled = if is_all == outcome { left.is_empty() } else { left.len() < parts.len() };
        (!is_settled).then(|| if is_all { Self::all(left) } else { Self::Any(left) })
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
        self.verdict(&|condition| Some(is_met(condition))) == Some(true)
    }

    /// Whether it holds, where `None` stands for what isn't known.
    pub fn verdict(&self, is_met: &impl Fn(&C) -> Option<bool>) -> Option<bool> {
        let (parts, decisive) = match self {
            Self::Is(condition) => return is_met(condition),
            Self::Not(filter) => return filter.verdict(is_met).map(|holds| !holds),
            Self::All(parts) => (parts, false),
            Self::Any(parts) => (parts, true),
        };
        let mut verdict = Some(!decisive);
        for part in parts {
            match part.verdict(is_met) {
                Some(holds) if holds == decisive => return Some(decisive),
                other => verdict = verdict.and(other),
            }
        }
        verdict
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
        parse::parse(&Bytes::deserialize(deserializer)?, 2 * parse::MAX_DEPTH, release::spoken())
            .map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests;
