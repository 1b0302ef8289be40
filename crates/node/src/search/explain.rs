//! Says why a search found nothing.
//!
//! This runs in the program that searched, and only makes further searches and counts in its name. So it can tell
//! nothing that the caller couldn't have found. It says only what a complete answer, or a hit, has shown.

use std::io;
use std::time::Duration;

use shoal_format::filter::{Attribute, Cell, Column, Condition, Word};
use shoal_format::{Filter, Ino, Tag};

use super::{Batches, Count, Hit, Query};

/// How long an explanation may keep somebody waiting who didn't ask for one.
pub const EXPLAINING: Duration = Duration::from_secs(2);

type Counted = io::Result<Batches<Count>>;

/// The caller's way to ask.
pub struct Explainer<'a> {
    pub search: &'a dyn Fn(Query) -> io::Result<Batches>,
    pub counts: &'a dyn Fn(Option<&[u8]>) -> Counted,
    pub has_time: &'a dyn Fn() -> bool,
    pub under: Option<Ino>,
}

impl Explainer<'_> {
    /// Sentences for a terminal, in which nobody's bytes stand unescaped.
    pub fn explain(&self, filter: &Filter) -> Vec<String> {
        let (wanted, mut reasons, mut met) = (wanted(filter), Vec::new(), 0);
        for condition in &wanted {
            match self.first_hit(Filter::Is((*condition).clone()), Vec::new()) {
                Some(Some(_)) => met += 1,
                Some(None) => reasons.extend(self.why_unmet(condition).filter(|it| !reasons.contains(it))),
                None => {}
            }
        }
        if met > 0 && met == wanted.len() && filter.conditions().len() > 1 {
            let has_not = wanted.len() < filter.conditions().len();
            let how = if has_not { ", or `not` and `!=` leave none" } else { "" };
            reasons
                .push(format!("each condition finds files by itself, but no file meets them together{how}"));
        }
        reasons
    }

    fn why_unmet(&self, condition: &Condition) -> Option<String> {
        let none = format!("no file that you can see here has {condition}");
        if condition.comparison().is_some() {
            return Some(none);
        }
        let (key, any_value) = (Word(condition.key()), Tag::new(condition.key(), b"").ok()?);
        let value_in = |filter| {
            let hit = self.first_hit(filter, vec![Column::Tag(any_value.clone())])?;
            Some(hit.and_then(
                |hit| if let [Cell::Text(value)] = &*hit.cells { Some(value.clone()) } else { None },
            ))
        };
        let Some(example) = value_in(Filter::Is(Condition::Prefix(any_value.clone())))? else {
            let hint = self.instead_of_key(condition.key()).unwrap_or_default();
            return Some(format!("no file that you can see here has the key {key}{hint}"));
        };
        if let Condition::Exact(tag) = condition {
            let value = tag.value();
            let as_range = Filter::parse(format!("{key}={0}..{0}", Word(&value))).ok();
            if let Some((equal, range)) = as_range.and_then(|range| Some((value_in(range.clone())??, range)))
            {
                return Some(format!(
                    "{none}, but one has {key}={}; `=` compares text, so write {range}",
                    Word(&equal)
                ));
            } else if let Some(near) = nearest(&value, self.names(Some(tag.key()))) {
                return Some(format!("{none}; did you mean {key}={}?", Word(&near)));
            }
        }
        Some(format!("{none}; one has {key}={}, and `shoal tags` lists the values", Word(&example)))
    }

    fn instead_of_key(&self, key: &[u8]) -> Option<String> {
        let attributes = Attribute::ALL.into_iter().map(|attribute| attribute.key().into());
        let misspelt = || Attribute::with_key(&nearest(key, attributes).filter(|_| key.starts_with(b"@"))?);
        Some(match Attribute::resembling(key).or_else(misspelt) {
            Some(attribute) => format!("; did you mean the file's own {}?", attribute.key()),
            None => format!("; did you mean {}?", Word(&nearest(key, self.names(None))?)),
        })
    }

    /// The outer `None` is for a search that failed, or took too long.
    fn first_hit(&self, filter: Filter, columns: Vec<Column>) -> Option<Option<Hit>> {
        let query = Query { under: self.under, paths: false, limit: Some(1), columns, ..Query::new(filter) };
        for batch in (self.has_time)().then(|| (self.search)(query))?.ok()? {
            match batch.ok()?.pop() {
                None if (self.has_time)() => {}
                hit => return hit.map(Some),
            }
        }
        Some(None)
    }

    /// The keys, or one key's values, as far as there is time.
    fn names(&self, key: Option<&[u8]>) -> impl Iterator<Item = Vec<u8>> {
        let batches = (self.counts)(key).into_iter().flatten().map_while(Result::ok);
        batches.take_while(|_| (self.has_time)()).flatten().map(|count| count.name)
    }
}

/// The conditions that aren't under a `not`.
fn wanted(filter: &Filter) -> Vec<&Condition> {
    match filter {
        Filter::Is(condition) => vec![condition],
        Filter::Not(_) => Vec::new(),
        Filter::All(parts) | Filter::Any(parts) => parts.iter().flat_map(wanted).collect(),
    }
}

/// The one that `text` is most likely a slip for: in its case, in spaces around it, or in a letter or two.
fn nearest(text: &[u8], others: impl Iterator<Item = Vec<u8>>) -> Option<Vec<u8>> {
    let plain = |text: &[u8]| String::from_utf8_lossy(text).trim().to_lowercase();
    let sought = plain(text);
    // Another number is no slip, and comparing long texts takes long.
    let is_word = sought.len() <= 64 && sought.contains(char::is_alphabetic);
    let slips = if is_word { (sought.len() / 3).min(2) } else { 0 };
    let distance = |other: &[u8]| match plain(other) {
        other if other == sought => Some(0),
        _ if slips == 0 => None,
        // A key with its unit, as in `depth_m`.
        other if other.strip_prefix(&sought).is_some_and(|unit| unit.starts_with('_')) => Some(slips),
        other if other.len().abs_diff(sought.len()) > slips => None,
        other => Some(strsim::osa_distance(&sought, &other)).filter(|distance| *distance <= slips),
    };
    let near = others.filter(|other| other != text).filter_map(|other| Some((distance(&other)?, other)));
    near.min().map(|(_, other)| other)
}
