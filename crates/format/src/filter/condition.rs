//! One condition on one key: which tags meet it, and where in the index they lie.
//!
//! A file has one value for a key, so at most one of its tags meets a condition.

use std::ops::{Bound, Range};

use bytes::Bytes;

use super::attribute::{Comparison, between};
use super::number::{self, Limit, Number};
use super::time::{self, Moment};
use crate::Tag;
use crate::catalog::Position;
use crate::tag::{self, RANKED};
use crate::wire::Sought;

#[derive(Debug, Clone, PartialEq)]
pub enum Condition {
    Exact(Tag),
    /// The value starts with this tag's. If that is empty, the file only has to have the key.
    Prefix(Tag),
    Within(Interval),
    /// No tag meets it, and the index is [never asked](super::Filter::without_attributes) for it.
    Attribute(Box<Comparison>),
}

/// Of numbers, or of dates; or of both, if each bound reads as either, as a year does. No other value is within it.
#[derive(Debug, Clone, PartialEq)]
pub struct Interval {
    pub(super) key: Bytes,
    /// As they were written.
    pub(super) low: Bound<Bytes>,
    pub(super) high: Bound<Bytes>,
    /// The low bound and the high one.
    numbers: Option<Box<[Option<Limit>; 2]>>,
    dates: Option<Range<Moment>>,
}

impl Condition {
    pub fn key(&self) -> &[u8] {
        match self {
            Self::Exact(tag) | Self::Prefix(tag) => tag.key(),
            Self::Within(interval) => &interval.key,
            Self::Attribute(comparison) => comparison.attribute.key().as_bytes(),
        }
    }

    pub fn comparison(&self) -> Option<&Comparison> {
        if let Self::Attribute(comparison) = self { Some(comparison) } else { None }
    }

    /// Whether the tag with these bytes meets it.
    pub fn accepts(&self, tag: &[u8]) -> bool {
        match self {
            Self::Exact(exact) => exact.as_bytes() == tag,
            Self::Prefix(prefix) => {
                let ((key, value), (wanted, start)) = (tag::split(tag), tag::split(prefix.as_bytes()));
                key == wanted && value.starts_with(start)
            }
            Self::Within(interval) => {
                let (key, value) = tag::split(tag);
                key == interval.key && interval.contains(value)
            }
            Self::Attribute(_) => false,
        }
    }

    /// In order. Every tag that meets it is in one of them, and few others are.
    pub fn stretches(&self) -> Vec<Range<Position>> {
        let at = |value: &[u8]| [self.key(), &[0], value].concat();
        match self {
            Self::Exact(tag) => vec![starting_with(tag.as_bytes().to_vec())],
            Self::Prefix(prefix) => {
                let start = tag::split(prefix.as_bytes()).1;
                // Numbers don't sort by their spelling, so any of them might start so.
                let may_be_number = !start.is_empty() && number::nearest(&[start, b"0"].concat()).is_some();
                let numbers = may_be_number.then(|| starting_with(at(&RANKED)));
                numbers.into_iter().chain([starting_with(at(start))]).collect()
            }
            Self::Within(Interval { numbers, dates, .. }) => {
                let numbers = numbers.as_deref().map(|limits| {
                    let [low, high] = [(&limits[0], f64::NEG_INFINITY), (&limits[1], f64::INFINITY)]
                        .map(|(limit, none)| limit.as_ref().map_or(none, |limit| limit.nearest))
                        .map(|nearest| starting_with(at(&tag::rank(nearest))));
                    low.start..high.end
                });
                let texts = dates.as_ref().map(time::texts);
                let dates = texts.map(|it| Position(at(&it.start).into())..Position(at(&it.end).into()));
                numbers.into_iter().chain(dates).collect()
            }
            Self::Attribute(_) => Vec::new(),
        }
    }

    /// What to ask the server for.
    pub fn sought(&self) -> Sought {
        if let Self::Exact(tag) = self {
            return Sought::Tag(tag.clone());
        }
        let whole = self.stretches().into_iter().reduce(|first, last| first.start..last.end);
        Sought::Stretch(whole.expect("a condition has a stretch"))
    }
}

impl Interval {
    /// `None` unless the bounds are all numbers, or all dates.
    pub(super) fn new(key: Bytes, low: Bound<Bytes>, high: Bound<Bytes>) -> Option<Self> {
        let limit = |bound: &Bound<Bytes>| match bound {
            Bound::Included(text) | Bound::Excluded(text) => Limit::parse(text).map(Some),
            Bound::Unbounded => Some(None),
        };
        let numbers = limit(&low).zip(limit(&high)).map(|limits| Box::new(limits.into()));
        let dates = between(&low, &high, time::period);
        (numbers.is_some() || dates.is_some()).then_some(Self { key, low, high, numbers, dates })
    }

    /// Whether it ends before it starts.
    pub(super) fn is_backward(&self) -> bool {
        let (Bound::Included(low), Bound::Included(_)) = (&self.low, &self.high) else { return false };
        match &self.numbers {
            Some(_) => !self.contains(low),
            None => self.dates.as_ref().is_some_and(Range::is_empty),
        }
    }

    fn contains(&self, value: &[u8]) -> bool {
        if let Some((limits, number)) = self.numbers.as_ref().and_then(|it| Some((it, Number::parse(value)?)))
        {
            let is_inside = |bound: &Bound<Bytes>, limit: &Option<Limit>, side| match (bound, limit) {
                (_, None) => true,
                (Bound::Excluded(_), Some(limit)) => number.compare(limit) == side,
                (_, Some(limit)) => number.compare(limit).reverse() != side,
            };
            return is_inside(&self.low, &limits[0], std::cmp::Ordering::Greater)
                && is_inside(&self.high, &limits[1], std::cmp::Ordering::Less);
        }
        self.dates.as_ref().is_some_and(|dates| time::moment(value).is_some_and(|it| dates.contains(&it)))
    }
}

/// Where all the values of a key lie; or, with none, all the index.
pub fn stretch_of_key(key: Option<&[u8]>) -> Range<Position> {
    starting_with(key.map_or(Vec::new(), |key| [key, &[0]].concat()))
}

fn starting_with(start: Vec<u8>) -> Range<Position> {
    let end = match start.iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) => [&start[..last], &[start[last] + 1]].concat(),
        // Longer than any key.
        None => vec![u8::MAX; crate::limits::MAX_NAME],
    };
    Position(start.into())..Position(end.into())
}
