//! Reads the arguments of `shoal search`. What one means depends on its text and the flags, never on the data.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use clap::Args;
use shoal_format::filter::{BadArgument, BadFilter};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::{Filter, Tag};

use crate::Exit;

#[derive(Args)]
pub struct Wanted {
    /// Tags, or queries such as 'survey=NR-* and depth_m>=200 and not qc=bad'. All must hold
    #[arg(required = true, value_name = "KEY=VALUE|QUERY")]
    arguments: Vec<OsString>,
    /// Take each argument for an exact tag, whatever it looks like
    #[arg(short = 'F', long, conflicts_with = "query")]
    exact: bool,
    /// Take each argument for a query, so that one which is no good query is a mistake and not a tag
    #[arg(short, long)]
    query: bool,
}

pub struct Reading {
    pub filter: Filter,
    /// Worth saying if nothing is found: why something that was taken for a tag is no query.
    pub doubts: Vec<String>,
}

impl Wanted {
    pub fn query(text: OsString) -> Self {
        Self { arguments: vec![text], exact: false, query: true }
    }

    pub fn read(&self) -> Result<Reading> {
        let mut texts: Vec<Vec<u8>> = self.arguments.iter().map(|text| text.as_bytes().to_vec()).collect();
        // No tag is one of these words, so this is one query that the shell has split.
        let is_split =
            !self.exact && texts.iter().any(|text| is_joint(text) || text.eq_ignore_ascii_case(b"not"));
        let (mut filters, mut doubts) = (Vec::new(), Vec::new());
        if is_split {
            let is_unclosed =
                |text: &&Vec<u8>| !self.query && leaves_a_quote_open(text) && !needs_quotes(text);
            if let Some(text) = texts.iter().find(is_unclosed) {
                let why = "a quote must close in the argument that opens it, except with --query";
                return Err(Exit::with(
                    Exit::USAGE,
                    format!("{:.60}: {why}", text.escape_ascii().to_string()),
                ));
            }
            texts = vec![self.join(&texts, &mut doubts)];
        }
        for text in &texts {
            let filter = if self.exact {
                Tag::parse(text).map(|tag| Filter::tags([tag])).map_err(BadArgument::Tag)
            } else if self.query || is_split {
                Filter::parse(text).map_err(BadArgument::Query)
            } else {
                doubts.extend(doubt(text));
                Filter::from_argument(text)
            };
            filters.push(filter.map_err(|bad| match bad {
                BadArgument::Query(error) => Picture(format!("bad query: {}", explain(text, &error))).into(),
                BadArgument::Tag(why) => {
                    Exit::with(Exit::USAGE, format!("{:.60}: {why}", text.escape_ascii().to_string()))
                }
            })?);
        }
        let filter = Filter::all(filters);
        if filter.conditions().len() > MAX_QUERY_TAGS {
            return Err(Exit::with(
                Exit::USAGE,
                format!("too many tags: a search may have {MAX_QUERY_TAGS}"),
            ));
        }
        Ok(Reading { filter, doubts })
    }

    /// Makes one query of its parts. A part that is a tag by itself stays that tag, unless only as a piece, such as `b=2 )`, it makes a good query.
    /// One that leaves a quote open is never a piece, since that would swallow the next parts.
    fn join(&self, parts: &[Vec<u8>], doubts: &mut Vec<String>) -> Vec<u8> {
        let join = |is_spelt: &dyn Fn(&[u8]) -> bool| {
            let whole = parts.iter().map(|part| match Filter::from_argument(part) {
                Ok(filter) if !self.query && is_spelt(part) => filter.to_string().into_bytes(),
                _ => kept_whole(part),
            });
            whole.collect::<Vec<_>>().join(&b' ')
        };
        let as_tags = join(&|part| is_trimmed(part) || needs_quotes(part));
        let as_pieces = join(&|part| is_trimmed(part) || leaves_a_quote_open(part));
        if Filter::parse(&as_tags).is_err() && Filter::parse(&as_pieces).is_ok() {
            return as_pieces;
        }
        doubts.extend(parts.iter().filter(|part| needs_quotes(part)).filter_map(|part| doubt(part)));
        as_tags
    }
}

/// Whether it is a tag whose value has spaces around it, which a query would lose.
fn is_trimmed(text: &[u8]) -> bool {
    Filter::parse(text).is_ok_and(|filter| Filter::from_argument(text) != Ok(filter))
}

/// Whether it is a tag that a query would need quotes for. Any other that is no query, such as `depth_m=1..x`, is a slip.
fn needs_quotes(text: &[u8]) -> bool {
    let is_special = |byte: &u8| byte.is_ascii_whitespace() || b"()\"'".contains(byte);
    Filter::parse(text).is_err()
        && Filter::from_argument(text).is_ok()
        && (text.iter().any(is_special) || text.ends_with(b"="))
}

fn leaves_a_quote_open(text: &[u8]) -> bool {
    let (mut open, mut bytes) = (None, text.iter());
    while let Some(&byte) = bytes.next() {
        match open {
            None if matches!(byte, b'"' | b'\'') => open = Some(byte),
            Some(quote) if byte == quote => open = None,
            Some(_) if byte == b'\\' => _ = bytes.next(),
            _ => {}
        }
    }
    open.is_some()
}

fn doubt(text: &[u8]) -> Option<String> {
    let error = Filter::parse(text).err()?;
    Some(format!("this was taken for an exact tag. As a query: {}", explain(text, &error)))
}

fn is_joint(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"and") || word.eq_ignore_ascii_case(b"or")
}

/// Puts parentheses round an argument that joins conditions, so that its neighbours can't bind to a part of it.
fn kept_whole(text: &[u8]) -> Vec<u8> {
    match Filter::parse(text) {
        Ok(filter) if filter.conditions().len() > 1 => [b"(", text, b")"].concat(),
        _ => text.to_vec(),
    }
}

fn explain(text: &[u8], error: &BadFilter) -> String {
    format!("{error}\n  {}", error.underline(text).replace('\n', "\n  "))
}

/// Bad usage, told in lines that must stay as they are.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Picture(String);
