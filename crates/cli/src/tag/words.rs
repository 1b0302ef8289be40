//! Which words of `shoal tag set` are tags, and which are files.
//!
//! Paths such as `year=2025/a.parquet` are common, and read as tags. So does a mistyped one, or a pattern that the
//! shell passed on because it matched nothing. Without `--`, a word that may be any of those is refused.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use shoal_format::Tag;

use super::usage;

/// The names that are read in a search for one like `key=…`. A directory that is laid out so has few others.
const NAMES_READ: usize = 1000;

/// `files` came after `--`. If there are none, the tags end at the first word that has no `=`.
pub fn tags_and_files(mut words: Vec<OsString>, mut files: Vec<PathBuf>) -> Result<(Vec<Tag>, Vec<PathBuf>)> {
    if files.is_empty() {
        let tags = 1 + words[1..].iter().take_while(|word| word.as_bytes().contains(&b'=')).count();
        files = words.drain(tags..).map(PathBuf::from).collect();
        let has_separator = std::env::args_os().any(|word| word == "--");
        // The first word has to be a tag, but that may have been left out.
        let first = words.first().filter(|word| is_in_a_directory(word));
        let doubtful = first.or_else(|| words[1..].iter().find(|word| may_be_a_path(word)));
        if let Some(word) = doubtful.filter(|_| !has_separator) {
            return Err(usage(word, "it could be a tag or a file; put `--` between the tags and the files"));
        }
    }
    let tags = words.iter().map(|word| Tag::parse(word.as_bytes()).map_err(|why| usage(word, why)));
    Ok((tags.collect::<Result<_>>()?, files))
}

fn may_be_a_path(word: &OsStr) -> bool {
    let text = word.as_bytes();
    let has = |part: &[u8]| text.windows(part.len()).any(|window| window == part);
    let (is_pattern, has_slash) = (has(b"*") || has(b"?") || has(b"["), has(b"/") && !has(b"://"));
    fs::symlink_metadata(word).is_ok()
        || is_in_a_directory(word)
        || is_pattern && has_slash
        || has(b"*.")
        || (is_pattern || has_slash || Path::new(word).extension().is_some_and(is_wordlike))
            && has_a_sibling(text)
}

fn is_wordlike(extension: &OsStr) -> bool {
    extension.as_bytes().first().is_some_and(u8::is_ascii_alphabetic)
}

fn is_in_a_directory(word: &OsStr) -> bool {
    Path::new(word).ancestors().skip(1).any(Path::is_dir)
}

/// Whether the working directory has a name that starts with the same `key=`, or any `key=value` that holds the rest of the path.
fn has_a_sibling(word: &[u8]) -> bool {
    let key = word.split_inclusive(|&byte| byte == b'=').next().unwrap_or_default();
    let mut names = fs::read_dir(".").into_iter().flatten().flatten().take(NAMES_READ);
    let rest = word.splitn(2, |&byte| byte == b'/').nth(1).filter(|rest| !matches!(rest, [] | [b'/', ..]));
    let holds_rest =
        |name: &OsStr| rest.is_some_and(|rest| Path::new(name).join(OsStr::from_bytes(rest)).exists());
    names.any(|entry| {
        let name = entry.file_name();
        name.as_bytes().starts_with(key) || name.as_bytes().contains(&b'=') && holds_rest(&name)
    })
}
