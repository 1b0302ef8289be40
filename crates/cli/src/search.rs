//! `shoal search`: prints hits as they come, in fixed memory.

use std::ffi::OsString;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, anyhow};
use clap::Args;
use serde_json::json;
use shoal_cluster::{Bar, say};
use shoal_format::{Filter, Ino};
use shoal_node::{EXPLAINING, Explainer, Hit, Once, Query};

use crate::Exit;
use crate::query::{Reading, Wanted};
use crate::table::{Table, json_of};

#[derive(Args)]
#[command(after_help = "A query joins conditions with and, or, not and parentheses:
  key=value   key='any bytes'   key=prefix*   key!=value   has key
  key<10   key>=-0.5   key=54.1..55.3   key=2024-03-01..2024-06   key>2024-03-01T12:00Z
  @size>1M   @mtime<2020-01   @ctime>2024   @uid=1000   @gid=50   @type=f   @name=*.nc   @offline
An argument that reads as a query, such as k=a*, is one, and --exact makes it a tag.
Any other key=value is that tag, and may hold spaces.

Exits with 0 if the answer is complete, even if empty; with 75 if it was refused or cut \
    short, and should be asked for again; with 2 for bad usage; and otherwise with 1.")]
pub struct Search {
    /// Any directory of a mount. Only files beneath it are found, and paths are printed relative to it
    mount: PathBuf,
    #[command(flatten)]
    wanted: Wanted,
    /// Only files below this directory: as paths are printed, or absolute, or starting with MOUNT
    #[arg(long, value_name = "DIR")]
    under: Option<PathBuf>,
    /// End each hit with NUL instead of a newline
    #[arg(short = '0', long, conflicts_with = "json")]
    null: bool,
    /// Print an object a line, with `inode` and `path`; and `path_bytes` if the path isn't UTF-8
    #[arg(long)]
    json: bool,
    /// Print a header, and a row for each hit. What a spreadsheet would run as a formula gets a ' in front
    #[arg(long, conflicts_with_all = ["json", "null", "inodes", "count"])]
    csv: bool,
    /// The columns of --csv, which this implies, or the fields of --json: path, @size, @mtime, @ctime, @uid, @gid, @type, @name, @offline, @inode, or a tag's key
    #[arg(long, value_name = "A,B,...", conflicts_with_all = ["null", "inodes", "count"])]
    columns: Option<OsString>,
    /// Print inode numbers instead of paths
    #[arg(long)]
    inodes: bool,
    /// Print only how many there are
    #[arg(long)]
    count: bool,
    /// Stop after this many
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

pub fn failure(mount: &Path, error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::WouldBlock => {
            Exit::with(Exit::RETRY, "the search was refused or cut short; try again")
        }
        _ => anyhow!("can't search {}: {error}", mount.display()),
    }
}

impl Search {
    pub fn run(self) -> Result<()> {
        let failed = |error| failure(&self.mount, error);
        let Reading { filter, doubts } = self.wanted.read()?;
        let under = self.under.as_deref().map(|dir| self.inode_of(dir)).transpose()?;
        let columns = self.columns.as_deref().or(self.csv.then_some("path".as_ref()));
        let table = columns.map(|columns| Table::new(columns, self.json)).transpose()?;
        let paths = table.as_ref().map_or(!self.inodes && !self.count, Table::has_paths);
        let columns = table.as_ref().map_or(Vec::new(), |table| table.columns.clone());
        let query = Query { under, paths, columns, limit: self.limit, ..Query::new(filter.clone()) };
        let once = if self.json || table.is_some() { Once::in_pairs(query) } else { Once::new(query) };

        let mut out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
        let (mut count, counting) = (0, self.count.then(|| Bar::of_files("Counting", None)));
        let mut batches = shoal_fuse::query(&self.mount, once).map_err(failed)?.peekable();
        // A search that is refused prints nothing.
        if let Some(table) = table.as_ref().filter(|_| batches.peek().is_none_or(Result::is_ok)) {
            table.write_header(&mut out)?;
        }
        for batch in batches {
            let hits = batch.map_err(failed)?;
            count += hits.len();
            match (&counting, &table) {
                (Some(bar), _) => bar.reach(count),
                (None, Some(table)) => table.write_rows(&mut out, hits)?,
                (None, None) => hits.iter().try_for_each(|hit| self.write(&mut out, hit))?,
            }
            out.flush()?;
        }
        drop(counting);
        match (self.count, self.json) {
            (true, true) => writeln!(out, "{}", json!({ "count": count }))?,
            (true, false) => writeln!(out, "{count}")?,
            (false, _) => {}
        }
        out.flush()?;
        if count == 0 && self.limit != Some(0) && io::stderr().is_terminal() {
            let reasons = doubts.into_iter().chain(self.why_empty(&filter, under));
            reasons.for_each(|reason| say(format_args!("shoal: {reason}")));
        }
        Ok(())
    }

    fn why_empty(&self, filter: &Filter, under: Option<Ino>) -> Vec<String> {
        let began = Instant::now();
        let explainer = Explainer {
            search: &|query| shoal_fuse::query_after(&self.mount, query, Ino(0)),
            counts: &|key| Ok(Box::new(shoal_fuse::counts(&self.mount, key)?)),
            has_time: &|| began.elapsed() < EXPLAINING,
            under,
        };
        explainer.explain(filter)
    }

    /// The spelling alone says where `dir` starts, so that no directory that somebody makes can change that.
    fn inode_of(&self, dir: &Path) -> Result<Ino> {
        let locate = |path: &Path| Ok::<_, io::Error>((path.canonicalize()?, path.metadata()?));
        let (top, mount) = locate(&self.mount).map_err(|error| failure(&self.mount, error))?;
        let place = if dir.starts_with(&self.mount) { dir.to_owned() } else { self.mount.join(dir) };
        match locate(&place) {
            Ok((path, it)) if path.starts_with(top) && it.is_dir() && it.dev() == mount.dev() => {
                Ok(Ino(it.ino()))
            }
            _ => {
                let why = format!("{} is not a directory of {}", dir.display(), self.mount.display());
                Err(Exit::with(Exit::USAGE, why))
            }
        }
    }

    fn write(&self, out: &mut impl Write, hit: &Hit) -> io::Result<()> {
        match (self.json, self.inodes) {
            (false, false) => out.write_all(&hit.path)?,
            (false, true) => write!(out, "{}", hit.ino)?,
            (true, true) => write!(out, "{}", json!({ "inode": hit.ino }))?,
            (true, false) => write!(out, "{}", json_of(hit))?,
        }
        out.write_all(if self.null { b"\0" } else { b"\n" })
    }
}
