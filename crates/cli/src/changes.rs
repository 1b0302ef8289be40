//! `shoal changes`: prints what has changed since a snapshot, as it comes.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use shoal_cluster::Bar;
use shoal_node::{ChangeKind, ChangeQuery, Changed, Until};

use crate::query::Wanted;
use crate::snapshot::failure;

#[derive(Args)]
#[command(
    mut_arg("arguments", |query| query.required(false).help("Only files that match, before the change or after it. See `shoal search`")),
    after_help = "Each line is `created`, `modified`, `moved` or `deleted`, and a path. A moved directory is one line. \
    The old path of a move, and a deleted path, are as in the first snapshot. Exits as `shoal search` does."
)]
pub struct Changes {
    /// Any directory of a mount. Only changes beneath it are listed, and paths are printed relative to it
    mount: PathBuf,
    /// The snapshot to start from
    #[arg(long, value_name = "SNAP")]
    since: String,
    /// The snapshot to end at, in place of the present
    #[arg(long, value_name = "SNAP")]
    until: Option<String>,
    /// Go on printing changes as they are made
    #[arg(short, long, conflicts_with = "until")]
    follow: bool,
    #[command(flatten)]
    wanted: Wanted,
    /// Also list a directory whose times alone have changed, as they do with its entries
    #[arg(long)]
    directory_times: bool,
    /// End the kind of change, and each path, with NUL. A move has its old path first
    #[arg(short = '0', long, conflicts_with = "json")]
    null: bool,
    /// Print an object a line, with `change`, `inode`, `path`, and `old_path` for a move
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    change: &'static str,
    inode: u64,
    path: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<&'a [u8]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    old_path: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    old_path_bytes: Option<&'a [u8]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    contents: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    matches: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    round: Option<u64>,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let failed = |error| failure(&self.mount, &error);
        let end = if self.follow { Until::Follow } else { Until::Now };
        let query = ChangeQuery {
            since: self.since.clone(),
            until: self.until.clone().map_or(end, Until::Snapshot),
            filter: Some(self.wanted.read()?.filter).filter(|filter| !filter.conditions().is_empty()),
            directory_times: self.directory_times,
        };
        let mut out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
        // On a terminal the lines themselves show progress, and a reader of a pipe may be printing there.
        let is_to_file = rustix::fs::tell(io::stdout()).is_ok() && !io::stdout().is_terminal();
        let bar = (is_to_file && !self.follow).then(|| Bar::of_files("Changed", None));
        for batch in shoal_fuse::changes(&self.mount, query).map_err(failed)? {
            let changes = batch.map_err(failed)?;
            if changes.is_empty() && crate::is_output_closed() {
                break;
            }
            changes.iter().try_for_each(|change| self.write(&mut out, change))?;
            bar.iter().for_each(|bar| bar.advance(changes.len()));
            out.flush()?;
        }
        Ok(())
    }

    fn write(&self, out: &mut impl Write, change: &Changed) -> io::Result<()> {
        let (kind, path, old_path) =
            (<&str>::from(change.kind), &change.path[..], change.old_path.as_deref());
        if self.json {
            let is_binary = |path: &&[u8]| str::from_utf8(path).is_err();
            let old_text = old_path.map(String::from_utf8_lossy);
            let line = Line {
                change: kind,
                inode: change.ino.0,
                path: &String::from_utf8_lossy(path),
                path_bytes: Some(path).filter(is_binary),
                old_path: old_text.as_deref(),
                old_path_bytes: old_path.filter(is_binary),
                contents: (change.kind == ChangeKind::Modified).then_some(change.contents),
                matches: change.matches,
                round: self.follow.then_some(change.round),
            };
            serde_json::to_writer(&mut *out, &line)?;
        } else if self.null {
            let mut fields = [Some(kind.as_bytes()), old_path, Some(path)].into_iter().flatten();
            return fields.try_for_each(|field| out.write_all(field).and_then(|()| out.write_all(b"\0")));
        } else {
            write!(out, "{kind:8} ")?;
            old_path
                .into_iter()
                .flat_map(|old| [old, b" -> "])
                .chain([path])
                .try_for_each(|it| out.write_all(it))?;
        }
        out.write_all(b"\n")
    }
}
