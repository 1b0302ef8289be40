//! Reads a query.
//!
//! ```text
//! any        all { "or" all }
//! all        one { "and" one }
//! one        "not" one | "(" any ")" | "has" key | "has" "(" key ")" | key comparison | attribute comparison
//! comparison ("=" | "!=") (word | word "*" | "*" | word ".." | ".." word | word ".." word)
//!            | ("<" | "<=" | ">" | ">=") word
//! ```
//!
//! A key or word is bare, or in quotes of either kind, within which a backslash escapes. An attribute, such as `@size`,
//! is always bare: in quotes it is a tag's key. Any other bare key that starts with `@` is a mistake, since as a tag that no
//! file has it would match every file under `not`. `@name` takes words and stars in any order.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::{Bound, Range};

use bytes::Bytes;

use super::attribute::{RESERVED_SINCE, Test};
use super::spell::Bounds;
use super::{Attribute, Comparison, Condition, Filter, Interval, NamePattern, Word, number, time};
use crate::Tag;
use crate::inode::FileType;
use crate::limits::MAX_QUERY_TAGS;

/// How deep parentheses and `not`s may nest. Everything that walks a filter recurses.
pub const MAX_DEPTH: usize = 32;

/// What ends a bare word besides a space, and what else ends a bare key.
pub const ENDS_WORD: &[u8] = b"()\"'*";
pub const ENDS_KEY: &[u8] = b"=<>!";
pub const KEYWORDS: [&str; 4] = ["and", "or", "not", "has"];

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct BadFilter {
    /// The bytes of the text that are wrong. It is empty where something is missing.
    pub at: Range<usize>,
    pub why: String,
    /// It is in a range of numbers or dates, so the text was not meant for a plain tag.
    pub(super) is_in_range: bool,
}

impl BadFilter {
    fn new(at: Range<usize>, why: impl ToString) -> Self {
        Self { at, why: why.to_string(), is_in_range: false }
    }

    /// Two lines: the text, and carets under the mistake.
    pub fn underline(&self, text: &[u8]) -> String {
        let shown = |bytes| String::from_utf8_lossy(bytes).replace(char::is_control, " ");
        let [before, within] =
            [0..self.at.start, self.at.clone()].map(|part| shown(&text[part]).chars().count());
        format!("{}\n{}{}", shown(text), " ".repeat(before), "^".repeat(within.max(1)))
    }
}

type Result<T> = std::result::Result<T, BadFilter>;

/// Reads `text` as its writer, who speaks `protocol`, meant it.
pub fn parse(text: &[u8], depth: usize, protocol: u32) -> Result<Filter> {
    let mut parser = Parser { text, protocol, at: 0, conditions: 0 };
    let filter = parser.any(depth)?;
    match parser.rest() {
        [] => Ok(filter),
        [b')', ..] => Err(parser.unexpected("this closes nothing")),
        _ => Err(parser.unexpected("expected `and` or `or`; a value with spaces or signs needs quotes")),
    }
}

/// The attribute that is the first key of `text`.
fn leading_attribute(text: &[u8]) -> Option<Attribute> {
    let ends_key = |byte: &u8| byte.is_ascii_whitespace() || ENDS_KEY.contains(byte) || *byte == b')';
    Attribute::with_key(text.split(ends_key).next()?)
}

/// The low bound and the high one that a sign makes of the word after it.
fn bounds(sign: &str, word: Bytes) -> (Bound<Bytes>, Bound<Bytes>) {
    let bound = if sign.ends_with('=') { Included(word) } else { Excluded(word) };
    match sign {
        "<" | "<=" => (Unbounded, bound),
        ">" | ">=" => (bound, Unbounded),
        _ => (bound.clone(), bound),
    }
}

#[derive(Clone)]
struct Parser<'a> {
    text: &'a [u8],
    protocol: u32,
    at: usize,
    conditions: usize,
}

impl Parser<'_> {
    fn any(&mut self, depth: usize) -> Result<Filter> {
        let mut any = vec![self.all(depth)?];
        while self.keyword("or") {
            any.push(self.all(depth)?);
        }
        Ok(<[Filter; 1]>::try_from(any).map_or_else(Filter::Any, |[only]| only))
    }

    fn all(&mut self, depth: usize) -> Result<Filter> {
        let mut all = vec![self.one(depth)?];
        while self.keyword("and") {
            all.push(self.one(depth)?);
        }
        Ok(Filter::all(all))
    }

    fn one(&mut self, depth: usize) -> Result<Filter> {
        let start = self.start();
        let deeper = |parser: &Self| {
            depth.checked_sub(1).ok_or_else(|| parser.since(start, "this is nested too deeply"))
        };
        if self.keyword("not") {
            Ok(Filter::Not(Box::new(self.one(deeper(self)?)?)))
        } else if self.sign("(") {
            let filter = self.any(deeper(self)?)?;
            self.close(start).map(|()| filter)
        } else if self.keyword("has") {
            let open = self.start();
            let is_enclosed = self.sign("(");
            if self.attribute().is_some() {
                return Err(
                    self.since(start, "every file has this; for a tag of that name, put the key in quotes")
                );
            }
            let key = self.key("expected a key")?;
            if is_enclosed {
                self.close(open)?;
            }
            self.count(start, Condition::Prefix(key))
        } else if let Some(attribute) = self.attribute() {
            self.attribute_comparison(start, attribute)
        } else {
            let key = self.key("expected a condition, such as key=value")?;
            self.comparison(start, key)
        }
    }

    /// `key` is a tag with no value.
    fn comparison(&mut self, start: usize, key: Tag) -> Result<Filter> {
        let after_key = self.since(start, "expected key=value, key<value or `has key`");
        let sign = self.comparison_sign().ok_or(after_key)?;
        let from = self.start();
        let condition = match sign {
            "=" | "!=" => self.pattern(&key)?,
            _ => {
                let word = self.word()?.ok_or_else(|| self.unexpected("expected a number or a date"))?;
                let (low, high) = bounds(sign, word);
                self.interval(from, &key, low, high)?
            }
        };
        let filter = self.count(start, condition)?;
        if sign == "!=" {
            return Ok(Filter::All(vec![
                self.count(start, Condition::Prefix(key))?,
                Filter::Not(Box::new(filter)),
            ]));
        }
        Ok(filter)
    }

    fn comparison_sign(&mut self) -> Option<&'static str> {
        ["!=", "<=", ">=", "=", "<", ">"].into_iter().find(|sign| self.sign(sign))
    }

    /// Takes it if it is next.
    fn attribute(&mut self) -> Option<Attribute> {
        let attribute = leading_attribute(self.rest()).filter(|it| it.is_known_in(self.protocol))?;
        self.at += attribute.key().len();
        Some(attribute)
    }

    fn attribute_comparison(&mut self, start: usize, attribute: Attribute) -> Result<Filter> {
        let after_key = self.since(start, attribute.usage());
        let sign = self.comparison_sign();
        let is_alone = sign.is_none() && attribute == Attribute::Offline;
        let sign = sign.or(is_alone.then_some("=")).ok_or(after_key)?;
        let (from, is_equation) = (self.start(), matches!(sign, "=" | "!="));
        let misused = self.unexpected(attribute.usage());
        let (test, spelling) = match attribute {
            _ if self.take(b"=") => return Err(self.since(from, "one `=` is enough")),
            Attribute::Offline if is_alone => (Test::Offline(true), "=true".into()),
            Attribute::Offline if is_equation => {
                let word = self.word()?.unwrap_or_default();
                let is_offline = str::from_utf8(&word).ok().and_then(|it| it.parse().ok()).ok_or(misused)?;
                (Test::Offline(is_offline), format!("={is_offline}"))
            }
            Attribute::Name if is_equation => {
                let text = Some(self.words_and_stars()?).filter(|text| !text.is_empty()).ok_or(misused)?;
                let spelling = format!("={}", Word(&text));
                (Test::Name(NamePattern::new(text).map_err(|why| self.since(from, why))?), spelling)
            }
            Attribute::Type if is_equation => {
                let word = self.word()?.unwrap_or_default();
                (Test::Type(FileType::with_letter(&word).ok_or(misused)?), format!("={}", Word(&word)))
            }
            _ => {
                let (low, high) = match (self.word()?, is_equation && self.take(b"..")) {
                    (first, true) => [first, self.word()?].map(|it| it.map_or(Unbounded, Included)).into(),
                    (Some(word), false) => bounds(sign, word),
                    (None, false) => (Unbounded, Unbounded),
                };
                let has_bound = (&low, &high) != (&Unbounded, &Unbounded);
                let values = attribute.between(&low, &high).filter(|_| has_bound).ok_or(misused)?;
                let spelling = match &low {
                    _ if values.is_empty() && low != high => {
                        return Err(self.since(from, "this range runs backwards; swap its ends"));
                    }
                    Included(word) if low == high => format!("={}", Word(word)),
                    _ => Bounds(&low, &high).to_string(),
                };
                (Test::Within(values), spelling)
            }
        };
        let filter =
            self.count(start, Condition::Attribute(Box::new(Comparison { attribute, test, spelling })))?;
        Ok(if sign == "!=" { Filter::Not(Box::new(filter)) } else { filter })
    }

    /// Up to a space or a parenthesis that isn't in quotes.
    fn words_and_stars(&mut self) -> Result<Vec<u8>> {
        let mut text = Vec::from(self.word()?.unwrap_or_default());
        loop {
            match self.token(|_| false)? {
                Some(word) => text.extend(word),
                None if self.take(b"*") => text.push(b'*'),
                None => return Ok(text),
            }
        }
    }

    fn pattern(&mut self, key: &Tag) -> Result<Condition> {
        let (from, is_doubled) = (self.start(), self.rest().starts_with(b"="));
        let first = self.word()?;
        let tag = |parser: &Self, value: Option<Bytes>| {
            Tag::new(key.key(), &value.unwrap_or_default()).map_err(|why| parser.since(from, why))
        };
        if is_doubled {
            Err(BadFilter::new(from..from + 1, "one `=` is enough"))
        } else if self.take(b"*") {
            match self.word()? {
                None => tag(self, first).map(Condition::Prefix),
                Some(_) => Err(self.since(from, "`*` can only end a value")),
            }
        } else if self.take(b"..") {
            let [low, high] = [first, self.word()?].map(|bound| bound.map_or(Unbounded, Included));
            self.interval(from, key, low, high)
        } else if first.is_none() {
            Err(self.unexpected("expected a value; an empty one is written \"\""))
        } else {
            tag(self, first).map(Condition::Exact)
        }
    }

    fn interval(&self, from: usize, key: &Tag, low: Bound<Bytes>, high: Bound<Bytes>) -> Result<Condition> {
        let words = [&low, &high].map(|bound| match bound {
            Included(word) | Excluded(word) => Some(word),
            Unbounded => None,
        });
        let has_bound = words != [None, None];
        let is_like_a_bound = |word: &&Bytes| number::nearest(word).is_some() || time::resembles_a_date(word);
        let is_in_range = has_bound && words.iter().flatten().all(is_like_a_bound);
        let why = match Interval::new(Bytes::copy_from_slice(key.key()), low, high).filter(|_| has_bound) {
            Some(interval) if !interval.is_backward() => return Ok(Condition::Within(interval)),
            Some(_) => {
                "this range runs backwards; swap its ends, or for one that wraps round write `k>=A or k<=B`"
            }
            None => "a range is of numbers, or of dates such as 2024-03-01 or 2024-03-01T12:00Z",
        };
        let hint = Attribute::resembling(key.key()).map(|it| format!("; the file's own is {}", it.key()));
        Err(BadFilter { is_in_range, ..self.since(from, why.to_owned() + &hint.unwrap_or_default()) })
    }

    fn count(&mut self, start: usize, condition: Condition) -> Result<Filter> {
        self.conditions += 1;
        if self.conditions > MAX_QUERY_TAGS {
            return Err(self.since(start, format!("a query may have at most {MAX_QUERY_TAGS} conditions")));
        }
        Ok(Filter::Is(condition))
    }

    fn close(&mut self, open: usize) -> Result<()> {
        match self.sign(")") {
            true => Ok(()),
            false if self.rest().is_empty() => Err(BadFilter::new(open..open + 1, "this is never closed")),
            false => Err(self.unexpected("expected `and`, `or` or `)`")),
        }
    }

    // Words.

    fn key(&mut self, missing: &str) -> Result<Tag> {
        let start = self.start();
        let key = self.token(|rest| ENDS_KEY.contains(&rest[0]))?.ok_or_else(|| self.unexpected(missing))?;
        if self.text[start] == b'@' && self.protocol >= RESERVED_SINCE {
            let why = format!(
                "the attributes are {}; for a tag with this key, put the key in quotes",
                Attribute::list()
            );
            return Err(self.since(start, why));
        }
        Tag::new(&key, b"").map_err(|why| self.since(start, why))
    }

    /// A keyword after a space is not taken for a value: that was left out.
    fn word(&mut self) -> Result<Option<Bytes>> {
        let is_apart = self.text[..self.at].last().is_some_and(u8::is_ascii_whitespace);
        if is_apart && KEYWORDS.iter().any(|keyword| self.clone().keyword(keyword)) {
            return Ok(None);
        }
        self.token(|rest| rest.starts_with(b".."))
    }

    fn token(&mut self, ends_bare: impl Fn(&[u8]) -> bool) -> Result<Option<Bytes>> {
        let start = self.at;
        if let Some(&quote @ (b'"' | b'\'')) = self.text.get(start) {
            return self.quoted(quote).map(Some);
        }
        while let rest @ [byte, ..] = &self.text[self.at..]
            && !(byte.is_ascii_whitespace() || ENDS_WORD.contains(byte) || ends_bare(rest))
        {
            self.at += 1;
        }
        Ok((self.at > start).then(|| Bytes::copy_from_slice(&self.text[start..self.at])))
    }

    fn quoted(&mut self, quote: u8) -> Result<Bytes> {
        let (start, mut bytes) = (self.at, Vec::new());
        let hex = |digit: u8| char::from(digit).to_digit(16).map(|digit| digit as u8);
        self.at += 1;
        loop {
            let (byte, len) = match self.text[self.at..] {
                [] => return Err(BadFilter::new(start..start + 1, "this is never closed")),
                [b'\\', byte @ (b'\\' | b'"' | b'\''), ..] => (Some(byte), 2),
                [b'\\', b'x', high, low, ..] => {
                    (hex(high).zip(hex(low)).map(|(high, low)| high << 4 | low), 4)
                }
                [b'\\', ..] => (None, 1),
                [byte, ..] if byte == quote => break,
                [byte, ..] => (Some(byte), 1),
            };
            let why = r#"the escapes are \\, \", \' and \x with two hexadecimal digits"#;
            bytes.push(byte.ok_or_else(|| BadFilter::new(self.at..self.at + 1, why))?);
            self.at += len;
        }
        self.at += 1;
        Ok(bytes.into())
    }

    /// Takes it if it is next, in any case, and isn't a key.
    fn keyword(&mut self, keyword: &str) -> bool {
        let Some((word, after)) = self.rest().split_at_checked(keyword.len()) else { return false };
        let is_next = word.eq_ignore_ascii_case(keyword.as_bytes())
            && after.first().is_none_or(|byte| byte.is_ascii_whitespace() || ENDS_WORD.contains(byte))
            && after.trim_ascii_start().first().is_none_or(|byte| !ENDS_KEY.contains(byte));
        self.at += if is_next { keyword.len() } else { 0 };
        is_next
    }

    fn sign(&mut self, sign: &str) -> bool {
        self.start();
        self.take(sign.as_bytes())
    }

    /// Takes it if it is next, with no space before it.
    fn take(&mut self, sign: &[u8]) -> bool {
        let is_next = self.text[self.at..].starts_with(sign);
        self.at += if is_next { sign.len() } else { 0 };
        is_next
    }

    /// Passes any spaces.
    fn start(&mut self) -> usize {
        self.at = self.text.len() - self.text[self.at..].trim_ascii_start().len();
        self.at
    }

    fn rest(&mut self) -> &[u8] {
        &self.text[self.start()..]
    }

    // Mistakes.

    fn since(&self, start: usize, why: impl ToString) -> BadFilter {
        BadFilter::new(start..self.at, why)
    }

    /// Blames what comes next, up to a space.
    fn unexpected(&self, why: &str) -> BadFilter {
        let len = self.text[self.at..].iter().take_while(|byte| !byte.is_ascii_whitespace()).count();
        BadFilter::new(self.at..self.at + len, why)
    }
}
