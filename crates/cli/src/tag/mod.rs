//! `shoal tag`: sets, removes and lists the tags of many files.
//!
//! These are plain calls on extended attributes, so the kernel checks permissions, and files can be
//! tagged on another file system before they are copied in. A file that fails doesn't stop the rest.
//! Many files are dealt with at once (`batches`), but what is printed is in the order of their names.
//! A large batch is first offered to the mount as a whole (`bulk`).

mod batches;
mod bulk;
pub mod import;
mod words;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde_json::json;
use shoal_cluster::{Bar, say};
use shoal_format::Tag;
use shoal_format::limits::MAX_XATTR_VALUE;
use shoal_format::tag::XATTR_PREFIX;
use shoal_node::Retag;

use self::bulk::Offer;
use crate::Exit;

#[derive(Subcommand)]
#[command(after_help = "With no FILE, names are read from standard input:

    shoal search -0 /mnt/archive station=7 | shoal tag set -0 -C /mnt/archive qc=good

`set` and `rm` sync before they exit, so every search on every machine then sees the change.
Exits with 0 if every file was dealt with, with 1 if any wasn't, and with 2 for bad usage.")]
pub enum Tagging {
    /// Give files tags, in place of any other values that they have for those keys
    #[command(override_usage = "shoal tag set [OPTIONS] <KEY=VALUE>... [--] [FILE]...")]
    Set {
        /// Tags, and then files. Put `--` before a file that has `=` in its path
        #[arg(required = true, value_name = "KEY=VALUE")]
        words: Vec<OsString>,
        #[arg(last = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        change: Change,
    },
    /// Take tags off files. It is no error if a file lacks one
    Rm {
        #[arg(value_name = "KEY[,KEY...]")]
        keys: OsString,
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        change: Change,
    },
    /// Give files the tags that a CSV file lists for them
    Import(import::Importing),
    /// Print a line for each file: its path and its tags, with tabs between
    Ls {
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Print an object a line, with `path` and `tags`; and `path_bytes` or `tags_bytes` if not UTF-8
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        input: Input,
    },
}

#[derive(Args)]
pub struct Input {
    /// Names on standard input end with NUL instead of a newline
    #[arg(short = '0', long)]
    null: bool,
    /// Take relative paths from here. Those that `shoal search` prints start at the directory that it searched
    #[arg(short = 'C', long, value_name = "DIR")]
    directory: Option<PathBuf>,
}

#[derive(Args)]
pub struct Change {
    // Off by default. It saves the command's one wait for a commit; that gain wasn't measured. It is off so that exit code
    // 0 means saved. Turn it on in a script that runs the command many times and then syncs the mount itself.
    // The switch has no entry of its own: journal/decisions/124-tags-in-bulk.md times the command, with its sync.
    /// Don't wait until the change is durable, which it will be in about a second
    #[arg(long)]
    no_sync: bool,
    #[command(flatten)]
    input: Input,
}

impl Tagging {
    pub fn run(self) -> Result<()> {
        match self {
            Tagging::Set { words, files, change } => {
                change.input.enter()?;
                let (tags, files) = words::tags_and_files(words, files)?;
                let xattrs: Vec<_> = tags.iter().map(|tag| (xattr(tag.key()), tag.value())).collect();
                let retag = Retag { set: tags.clone(), remove: Vec::new() };
                let (devices, outside) = (Mutex::new(BTreeSet::new()), OnceLock::new());
                let outcome = change.make(files, &retag, |file, device| {
                    xattrs
                        .iter()
                        .try_for_each(|(name, value)| setxattr(file, name, value, XattrFlags::empty()))?;
                    let is_first = devices.lock().expect("no thread panics").insert(device);
                    if is_first && shoal_fuse::is_outside_shoal(file).unwrap_or(false) {
                        outside.get_or_init(|| printable(file.as_os_str().as_bytes()));
                    }
                    Ok(())
                });
                if let Some(file) = outside.get() {
                    let advice = "no search finds it until it is copied into one, with `cp -a` or `rsync -X`";
                    say(format_args!(
                        "shoal: warning: {file} is tagged, but is not on a Shoal mount; {advice}"
                    ));
                }
                outcome
            }
            Tagging::Rm { keys, files, change } => {
                change.input.enter()?;
                let name = |key| Tag::new(key, b"").map(|_| xattr(key)).map_err(|why| usage(&keys, why));
                let names: Vec<_> = keys.as_bytes().split(|&b| b == b',').map(name).collect::<Result<_>>()?;
                let remove = keys.as_bytes().split(|&b| b == b',').map(Vec::from).collect();
                change.make(files, &Retag { set: Vec::new(), remove }, |file, _| {
                    names.iter().try_for_each(|name| match removexattr(file, name) {
                        Err(Errno::NODATA) => Ok(()),
                        removed => removed,
                    })
                })
            }
            Tagging::Import(importing) => importing.run(),
            Tagging::Ls { files, json, input } => {
                input.enter()?;
                list(&input, files, json)
            }
        }
    }
}

fn xattr(key: &[u8]) -> Vec<u8> {
    [XATTR_PREFIX, key].concat()
}

fn usage(word: &OsStr, why: impl std::fmt::Display) -> anyhow::Error {
    Exit::with(Exit::USAGE, format!("`{}`: {why}", printable(word.as_bytes())))
}

impl Input {
    fn enter(&self) -> Result<()> {
        let Some(dir) = &self.directory else { return Ok(()) };
        std::env::set_current_dir(dir).with_context(|| format!("can't enter {}", dir.display()))
    }

    /// Visits `files`, or else those that standard input names, in batches, and shows in order what each gave.
    /// `doing` labels the progress bar, if there is to be one.
    fn each<T: Send>(
        &self,
        files: Vec<PathBuf>,
        doing: Option<&str>,
        visit: impl Fn(&[PathBuf]) -> Vec<io::Result<T>>,
        mut show: impl FnMut(&Path, T) -> Result<()>,
    ) -> Result<()> {
        let is_piped = files.is_empty();
        if is_piped && io::stdin().is_terminal() {
            return Err(Exit::with(Exit::USAGE, "name some files, or pipe their names in; see --help"));
        }
        let bar = doing.map(|doing| Bar::of_files(doing, (!is_piped).then_some(files.len())));
        let names = if is_piped {
            batches::from_stdin(if self.null { 0 } else { b'\n' })?
        } else {
            batches::of(files)
        };
        let (mut all, mut failed, mut are_from_elsewhere) = (0, 0, is_piped && self.directory.is_none());
        for batch in names {
            let batch = batch?;
            for (file, outcome) in batch.iter().zip(visit(&batch)) {
                are_from_elsewhere &= file.is_relative() && outcome.as_ref().is_err_and(is_not_found);
                match outcome {
                    Ok(found) => show(file, found)?,
                    Err(error) => {
                        let name = printable(file.as_os_str().as_bytes());
                        let complain = || say(format_args!("shoal: {name}: {error}"));
                        bar.as_ref().map_or_else(complain, |bar| bar.above(complain));
                        failed += 1;
                    }
                }
            }
            all += batch.len();
            bar.iter().for_each(|bar| bar.advance(batch.len()));
        }
        match failed {
            0 => Ok(()),
            _ if are_from_elsewhere => {
                bail!("no file was found; for paths from `shoal search`, give -C MOUNT")
            }
            _ => bail!("{failed} of {all} files failed"),
        }
    }
}

fn is_not_found(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

impl Change {
    /// `change` is given each file that wasn't dealt with in bulk, and its device.
    fn make(
        &self,
        files: Vec<PathBuf>,
        retag: &Retag,
        change: impl Fn(&Path, u64) -> Result<(), Errno> + Sync,
    ) -> Result<()> {
        // A file of each file system, opened before the first change to it. If a mount dies with our
        // changes and another takes its place, it is the dead one that we sync, and that fails.
        let handles = Mutex::new(BTreeMap::new());
        let change = |file: &Path| {
            let found = fs::metadata(file)?;
            if !found.is_file() && !found.is_dir() {
                return Err(io::Error::other("only files and directories have tags"));
            }
            if !self.no_sync
                && let Entry::Vacant(place) = handles.lock().expect("no thread panics").entry(found.dev())
            {
                place.insert(File::open(file).or_else(|_| File::options().write(true).open(file))?);
            }
            Ok(change(file, found.dev())?)
        };
        let change_all = |batch: &[PathBuf]| {
            let mut done = vec![false; batch.len()];
            if let Some(Offer { dir, device, paths }) = Offer::of(batch) {
                done = bulk::retag(&dir, retag, &paths);
                if !self.no_sync {
                    handles.lock().expect("no thread panics").entry(device).or_insert(dir);
                }
            }
            let rest =
                Vec::from_iter(batch.iter().zip(&done).filter(|(_, done)| !**done).map(|(file, _)| file));
            let mut outcomes = batches::visit_all(&rest, &change).into_iter();
            done.into_iter()
                .map(|done| if done { Ok(()) } else { outcomes.next().expect("each has one") })
                .collect()
        };
        let outcome = self.input.each(files, Some("Changing tags"), change_all, |_, ()| Ok(()));
        let _syncing = Bar::spinner("Syncing");
        for handle in handles.into_inner().expect("no thread panics").values() {
            // Other file systems need the first, and a mount that root didn't make needs the second.
            let synced = rustix::fs::syncfs(handle).map_err(io::Error::from).and_then(|()| handle.sync_all());
            synced.context("the changes may be lost, since the sync failed")?;
        }
        outcome
    }
}

fn list(input: &Input, files: Vec<PathBuf>, json: bool) -> Result<()> {
    let (mut out, is_watched) = (BufWriter::new(io::stdout().lock()), io::stdout().is_terminal());
    let read = |file: &Path| Ok(tags_of(file, &mut [0; MAX_XATTR_VALUE])?);
    let read = |batch: &[PathBuf]| batches::visit_all(batch, &read);
    let outcome = input.each(files, (!is_watched).then_some("Reading tags"), read, |file, tags| {
        let path = file.as_os_str().as_bytes();
        writeln!(out, "{}", if json { as_json(path, &tags) } else { as_text(path, &tags) })?;
        if is_watched {
            out.flush()?;
        }
        Ok(())
    });
    let flushed = out.flush();
    outcome.and(flushed.map_err(Into::into))
}

type Tags = BTreeMap<Vec<u8>, Vec<u8>>;

fn tags_of(file: &Path, buffer: &mut [u8]) -> Result<Tags, Errno> {
    let len = listxattr(file, &mut *buffer)?;
    let (names, mut tags) = (buffer[..len].to_vec(), Tags::new());
    for name in names.split(|&byte| byte == 0) {
        let Some(key) = name.strip_prefix(XATTR_PREFIX) else { continue };
        match getxattr(file, name, &mut *buffer) {
            // It has just been removed.
            Err(Errno::NODATA) => {}
            len => drop(tags.insert(key.to_vec(), buffer[..len?].to_vec())),
        }
    }
    Ok(tags)
}

fn as_text(path: &[u8], tags: &Tags) -> String {
    let tags = tags.iter().map(|(key, value)| format!("\t{}={}", printable(key), printable(value)));
    printable(path) + &tags.collect::<String>()
}

fn as_json(path: &[u8], tags: &Tags) -> String {
    let text = String::from_utf8_lossy;
    let readable: BTreeMap<_, _> = tags.iter().map(|(key, value)| (text(key), text(value))).collect();
    let mut object = json!({ "path": text(path), "tags": readable });
    if str::from_utf8(path).is_err() {
        object["path_bytes"] = json!(path);
    }
    if tags.keys().chain(tags.values()).any(|bytes| str::from_utf8(bytes).is_err()) {
        object["tags_bytes"] = json!(Vec::from_iter(tags));
    }
    object.to_string()
}

/// With backslashes, control characters and what isn't UTF-8 escaped, so that it stays in its column.
fn printable(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for c in chunk.valid().chars() {
            if c.is_control() || c == '\\' { text.extend(c.escape_default()) } else { text.push(c) }
        }
        text += &chunk.invalid().escape_ascii().to_string();
    }
    text
}
