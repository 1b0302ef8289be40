//! `shoal release`, `shoal stage` and `shoal prune`: cold data in S3, through a mount.

use std::ffi::OsString;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use shoal_cluster::{Bar, say};
use shoal_format::{Filter, Ino};
use shoal_node::{Moved, Query};

use crate::query::Wanted;
use crate::snapshot::failure;
use crate::{Exit, print, print_json};

/// Files that are asked for together, and so can share objects.
const BATCH: usize = 4096;

type Mover = fn(&Path, &[Ino]) -> io::Result<Moved>;

#[derive(Args)]
#[command(
    after_help = "It may be interrupted, and run again. Exits with 1 if any file had to be left as it was."
)]
pub struct Files {
    /// Files of a mount, or directories, which stand for all the files beneath them
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Only the files in those directories that match, as for `shoal search`: 'survey=NR-* and @mtime<2020'
    #[arg(short, long)]
    query: Option<OsString>,
    /// Print an object with `files`, `bytes` and how many were `left`
    #[arg(long)]
    json: bool,
}

impl Files {
    pub fn release(self) -> Result<()> {
        if is_full_with_snapshots(&self.paths[0]).unwrap_or(false) {
            say(format_args!(
                "shoal: the volume is full, and what a snapshot holds isn't freed, so releasing may wait long for room; delete a snapshot"
            ));
        }
        self.run(shoal_fuse::release, "@type=f and @size>0", ["Releasing", "released"], None)
    }

    pub fn stage(self) -> Result<()> {
        self.run(shoal_fuse::stage, "@offline", ["Staging", "staged"], Some(shoal_fuse::stage_file))
    }

    /// `alone` moves a file whose directory the caller may not open.
    fn run(
        self,
        mover: Mover,
        candidates: &str,
        [doing, done]: [&str; 2],
        alone: Option<fn(&Path) -> io::Result<Moved>>,
    ) -> Result<()> {
        let wanted = self.query.clone().map(|text| Wanted::query(text).read()).transpose()?;
        let filter = Filter::all(wanted.map(|it| it.filter).into_iter().chain([Filter::parse(candidates)?]));
        // Every path is looked at before any file is moved.
        let (mut dirs, mut files) = (Vec::new(), Vec::new());
        for given in &self.paths {
            let found = given.canonicalize().and_then(|path| Ok((path.metadata()?, path)));
            let (found, mut path) = found.map_err(|error| failure(given, &error))?;
            if found.is_dir() {
                dirs.push(given);
            } else if found.is_file() && self.query.is_none() {
                let is_closed = |dir| rustix::fs::access(dir, rustix::fs::Access::READ_OK).is_err();
                if alone.is_none() || !path.parent().is_some_and(is_closed) {
                    path.pop();
                }
                files.push((path, Ino(found.ino())));
            } else {
                let wanted = if self.query.is_some() {
                    "a directory, as --query needs"
                } else {
                    "a file or a directory"
                };
                return Err(Exit::with(Exit::USAGE, format!("{} is not {wanted}", given.display())));
            }
        }

        let (bar, mut all, mut left) = (Bar::of_files(doing, None), Moved::default(), 0);
        let mut move_some = |dir: &Path, inos: &[Ino]| {
            let alone = alone.filter(|_| dir.is_file());
            let mut moved = alone
                .map_or_else(|| mover(dir, inos), |alone| alone(dir))
                .map_err(|error| failure(dir, &error))?;
            for (ino, why) in moved.left.drain(..) {
                bar.above(|| say(format_args!("shoal: {} was not {done}: {why}", name_of(dir, ino))));
                left += 1;
            }
            bar.advance(inos.len());
            all.add(moved);
            anyhow::Ok(())
        };
        files.sort();
        for some in files.chunk_by(|a, b| a.0 == b.0).flat_map(|siblings| siblings.chunks(BATCH)) {
            move_some(&some[0].0, &Vec::from_iter(some.iter().map(|(_, ino)| *ino)))?;
        }
        for dir in dirs {
            let mut after = Ino(0);
            while let inos = matches_after(dir, &filter, after).map_err(|error| failure(dir, &error))?
                && let Some(last) = inos.last()
            {
                move_some(dir, &inos)?;
                after = *last;
            }
        }
        drop(bar);
        if self.json {
            print_json(&json!({ "files": all.files, "bytes": all.bytes, "left": left }))?;
        } else {
            print(&format!("{done} {}, {}\n", counted(all.files, "file"), ByteSize(all.bytes)))?;
        }
        ensure!(left == 0, "{} could not be {done}", counted(left, "file"));
        Ok(())
    }
}

fn is_full_with_snapshots(path: &Path) -> io::Result<bool> {
    let mut dir = path.canonicalize()?;
    if !dir.is_dir() {
        dir.pop();
    }
    let status = shoal_fuse::status(&dir)?;
    Ok(status.free_bytes < status.total_bytes / 20 && !shoal_fuse::snapshots(&dir)?.is_empty())
}

/// A search for each batch, since moving one may take hours.
fn matches_after(dir: &Path, filter: &Filter, after: Ino) -> io::Result<Vec<Ino>> {
    let query = Query { paths: false, limit: Some(BATCH as u64), ..Query::new(filter.clone()) };
    let batches = shoal_fuse::query_after(dir, query, after)?.collect::<io::Result<Vec<_>>>()?;
    Ok(batches.into_iter().flatten().map(|hit| hit.ino).collect())
}

fn name_of(dir: &Path, ino: Ino) -> String {
    if dir.is_file() {
        return dir.display().to_string();
    }
    let hit = shoal_fuse::paths_of(dir, [ino]).into_iter().flatten().flatten().flatten().next();
    hit.map_or(format!("inode {ino}"), |hit| {
        format!("{}/{}", dir.display(), shoal_format::path_text(&hit.path))
    })
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[derive(Args)]
#[command(after_help = "An earlier backup or copy of the volume's disks may need those objects still.")]
pub struct Prune {
    /// Any directory of a mount
    mount: PathBuf,
    /// Print an object with `objects` and `bytes`
    #[arg(long)]
    json: bool,
}

impl Prune {
    pub fn run(self) -> Result<()> {
        let pruned = Bar::during("Pruning", || shoal_fuse::prune(&self.mount));
        match pruned.map_err(|error| failure(&self.mount, &error))? {
            pruned if self.json => print_json(&pruned),
            pruned => {
                print(&format!("deleted {}, {}\n", counted(pruned.objects, "object"), ByteSize(pruned.bytes)))
            }
        }
    }
}
