//! Tells a query from an exact tag, among the arguments of `shoal search`.
//!
//! A value may be any bytes, so `survey=NR-*` is a tag as well as a query, and no rule of spelling could
//! serve both. An argument that can be read both ways is the tag if some file has it. Scripts that
//! can't leave that to the data say `--exact` or `--query`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use clap::Args;
use shoal_format::filter::{BadFilter, Condition};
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
    /// Take each argument for a query, even if some file has it as a tag
    #[arg(short, long)]
    query: bool,
}

pub struct Reading {
    pub filter: Filter,
    /// Worth saying if nothing is found: why something that was taken for a tag is no query.
    pub doubts: Vec<String>,
}

impl Wanted {
    pub fn read(&self, mut some_file_has: impl FnMut(&Tag) -> Result<bool>) -> Result<Reading> {
        let mut texts: Vec<Vec<u8>> = self.arguments.iter().map(|text| text.as_bytes().to_vec()).collect();
        // No tag is one of these words, so this is one query that the shell has split.
        let is_split =
            !self.exact && texts.iter().any(|text| is_joint(text) || text.eq_ignore_ascii_case(b"not"));
        if is_split {
            texts = vec![texts.join(&b' ')];
        }
        let (mut filters, mut doubts) = (Vec::new(), Vec::new());
        for text in &texts {
            let parsed = Filter::parse(text);
            let tag = match Tag::parse(text) {
                Ok(tag) if !self.query && !is_split => tag,
                Err(why) if self.exact || parsed.is_err() && !self.query && !looks_like_a_query(text) => {
                    return Err(Exit::with(
                        Exit::USAGE,
                        format!("{:.60}: {why}", text.escape_ascii().to_string()),
                    ));
                }
                _ => {
                    filters.push(parsed.map_err(|error| refuse(text, &error))?);
                    continue;
                }
            };
            let exact = Filter::tags([tag.clone()]);
            filters.push(match parsed {
                _ if self.exact => exact,
                Ok(filter) if only_trims(&filter, &tag) || some_file_has(&tag)? => exact,
                Ok(filter) => filter,
                Err(error) if looks_like_a_query(text) && !some_file_has(&tag)? => {
                    return Err(refuse(text, &error));
                }
                Err(error) => {
                    doubts.push(format!(
                        "this was taken for an exact tag. As a query: {}",
                        explain(text, &error)
                    ));
                    exact
                }
            });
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

/// Whether reading a tag as a query changes nothing, or only loses spaces around its value.
fn only_trims(filter: &Filter, tag: &Tag) -> bool {
    matches!(filter, Filter::Is(Condition::Exact(read)) if read.key() == tag.key() && read.value() == tag.value().trim_ascii())
}

/// Whether text that isn't a good query was surely meant for one, unlike `note=salt and pepper`.
fn looks_like_a_query(text: &[u8]) -> bool {
    let key = text.split(|&byte| byte == b'=').next().unwrap_or_default();
    let mut words = text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).peekable();
    let joins_a_condition = words.any(is_joint)
        && (words.peek().is_none()
            || words.any(|word| is_joint(word) || word.iter().any(|byte| b"=<>(".contains(byte))));
    joins_a_condition
        || key.starts_with(b"(")
        || key.iter().any(|byte| b"<>!".contains(byte))
        || !text.contains(&b'=') && text.contains(&b' ')
}

fn is_joint(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"and") || word.eq_ignore_ascii_case(b"or")
}

fn explain(text: &[u8], error: &BadFilter) -> String {
    format!("{error}\n  {}", error.underline(text).replace('\n', "\n  "))
}

fn refuse(text: &[u8], error: &BadFilter) -> anyhow::Error {
    Picture(format!("bad query: {}", explain(text, error))).into()
}

/// Bad usage, told in lines that must stay as they are.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Picture(String);
