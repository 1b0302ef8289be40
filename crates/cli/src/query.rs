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
    pub fn read(&self) -> Result<Reading> {
        let mut texts: Vec<Vec<u8>> = self.arguments.iter().map(|text| text.as_bytes().to_vec()).collect();
        // No tag is one of these words, so this is one query that the shell has split.
        let is_split =
            !self.exact && texts.iter().any(|text| is_joint(text) || text.eq_ignore_ascii_case(b"not"));
        if is_split {
            texts = vec![texts.into_iter().map(kept_whole).collect::<Vec<_>>().join(&b' ')];
        }
        let (mut filters, mut doubts) = (Vec::new(), Vec::new());
        for text in &texts {
            let filter = if self.exact {
                Tag::parse(text).map(|tag| Filter::tags([tag])).map_err(BadArgument::Tag)
            } else if self.query || is_split {
                Filter::parse(text).map_err(BadArgument::Query)
            } else {
                doubts.extend(Filter::parse(text).err().map(|error| {
                    format!("this was taken for an exact tag. As a query: {}", explain(text, &error))
                }));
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
}

fn is_joint(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"and") || word.eq_ignore_ascii_case(b"or")
}

/// Puts parentheses round an argument that joins conditions, so that its neighbours can't bind to a part of it.
fn kept_whole(text: Vec<u8>) -> Vec<u8> {
    match Filter::parse(&text) {
        Ok(filter) if filter.conditions().len() > 1 => [b"(", &text[..], b")"].concat(),
        _ => text,
    }
}

fn explain(text: &[u8], error: &BadFilter) -> String {
    format!("{error}\n  {}", error.underline(text).replace('\n', "\n  "))
}

/// Bad usage, told in lines that must stay as they are.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Picture(String);
