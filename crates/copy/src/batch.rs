//! The fast way: a thousand names are described in one request, and those that are missing are made in a few more.
//!
//! It settles a name only if its copy is plainly equal, or is missing and small. It reports no fault of its own. Any doubt
//! or failure leaves a job for `single`, which looks at both sides again.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use shoal_files::attributes::Attributes;
use shoal_files::tree::{Entry, join};
use shoal_format::inode::FileType;
use shoal_fuse::MAX_WHOLE_FILE;
use shoal_node::{Description, WholeFile};

use crate::Run;
use crate::directory::{Directory, Found};
use crate::original::{Difference, Original, Present, time};
use crate::single::Name;
use crate::walk::{Job, Kind, Names};

enum Plan {
    /// With the listing that follows, for a directory.
    Keep(Option<Job>),
    Make(WholeFile, Option<Job>),
    /// It waits for its file's other names.
    Link(std::fs::Metadata),
    Single,
}

/// A file that has been handed to the mount.
struct Sent<'a> {
    dir: &'a Arc<Directory>,
    name: &'a [u8],
    file_type: FileType,
    listing: Option<Job>,
}

impl Run<'_> {
    pub(crate) fn copy_batch(&self, batch: &[(Arc<Directory>, Names)]) -> io::Result<()> {
        let old = batch.iter().filter(|(dir, _)| !dir.is_new);
        let old = old.flat_map(|(dir, names)| names.iter().map(|(_, name)| (&dir.path[..], name, ())));
        let mut described = self.bulk.describe(old).into_iter();

        let (mut listings, mut singles, mut sent) = (Vec::new(), Vec::new(), Vec::new());
        let all = batch.iter().filter(|(_, names)| names.iter().next().is_some()).flat_map(|(dir, names)| {
            let source = self.ends.source.at(&dir.path).ok().map(std::rc::Rc::new);
            names.iter().map(move |(kind, name)| (dir, source.clone(), kind, name))
        });
        // Files are read only as the request that takes them is filled.
        let all = all.take_while(|_| self.progress.check_cancelled().is_ok());
        let missing = all.filter_map(|(dir, source, kind, name)| {
            self.progress.seen.fetch_add(1, Relaxed);
            let copy =
                if dir.is_new { Description::Missing } else { described.next().expect("each has one") };
            let plan = source.and_then(|source| self.plan(dir, &source, (kind, name), copy).ok());
            match plan.unwrap_or(Plan::Single) {
                Plan::Keep(listing) => listings.extend(listing),
                Plan::Link(status) => singles.extend(self.linked.add(&status, Name::new(dir, name))),
                Plan::Single => singles.push(vec![Name::new(dir, name)]),
                Plan::Make(file, listing) => {
                    sent.push(Sent { dir, name, file_type: file.file_type, listing });
                    return Some((&dir.path[..], name, file));
                }
            }
            None
        });
        let outcomes = self.bulk.make(missing);

        let mut files = 0;
        for (Sent { dir, name, file_type, listing }, is_made) in sent.into_iter().zip(outcomes) {
            if !is_made || self.options.verify && file_type == FileType::Regular {
                singles.push(vec![Name { was_just_made: is_made, ..Name::new(dir, name) }]);
            }
            files += u64::from(is_made && file_type != FileType::Directory);
            listings.extend(listing.filter(|_| is_made));
        }
        self.progress.files.fetch_add(files, Relaxed);
        self.jobs.add(singles.into_iter().map(Job::Single).chain(listings));
        self.progress.check_cancelled()
    }

    fn plan(
        &self,
        dir: &Directory,
        source: &Entry,
        (kind, name): (Kind, &[u8]),
        copy: Description,
    ) -> io::Result<Plan> {
        let entry = if kind == Kind::Other { source.child(name)? } else { source.open_child(name)? };
        if !entry.status.is_dir() && entry.status.nlink() > 1 {
            return Ok(Plan::Link(entry.status));
        }
        let (path, shared) = (join(&dir.path, name), self.shared_below(dir));
        let mut original = self.original(entry, &[&path])?;
        let Some(file_type) = original.file_type() else { return Ok(Plan::Single) };
        let is_dir = file_type == FileType::Directory;
        if is_dir {
            self.ends.check_source_directory(&original.entry)?;
            self.widen_if_shared(&mut original, shared);
        }
        let listing =
            |found| is_dir.then(|| Job::List(Directory::new(path.clone(), &original, found, shared), None));
        let plan = match copy {
            Description::Unknown => Plan::Single,
            Description::Missing if self.options.dry_run => {
                self.would_copy(&path, &original);
                Plan::Keep(listing(Found::Made))
            }
            Description::Missing => {
                let Some(contents) = self.small_contents(&original)? else { return Ok(Plan::Single) };
                self.prepare_to_change(dir)?;
                Plan::Make(original.whole(file_type, contents), listing(Found::Made))
            }
            Description::Present { ino, .. } if Some(ino.0) == self.ends.source_ino => Plan::Single,
            Description::Present { file, ino, size, ctime, links } => {
                let WholeFile { mode, uid, gid, times: [atime, mtime], xattrs, contents, .. } = file;
                let xattrs = xattrs.into_iter().map(|(name, value)| (name.into(), value.into()));
                let attributes = Attributes::new(mode.into(), (uid, gid), [atime, mtime].map(time), xattrs);
                let copy = Present {
                    is_same_type: file.file_type == file_type,
                    size,
                    ctime: self.changed_at(ino.0, time(ctime)),
                    attributes,
                };
                let is_suspect = match file_type {
                    FileType::Directory => false,
                    FileType::Symlink => links > 1 || *original.entry.target()?.as_bytes() != contents,
                    _ => links > 1 || self.options.verify || original.is_newer_than(&copy),
                };
                match original.difference(&copy) {
                    Difference::None if !is_suspect => Plan::Keep(listing(Found::Equal)),
                    Difference::Time => Plan::Keep(listing(Found::WithOtherTime)),
                    _ => Plan::Single,
                }
            }
        };
        Ok(match plan {
            // It is named there, once.
            Plan::Make(..) | Plan::Keep(_) if original.lost.is_some() && !self.options.dry_run => {
                Plan::Single
            }
            plan => plan,
        })
    }

    /// `None` for a file that is large, or has holes.
    fn small_contents(&self, original: &Original) -> io::Result<Option<Vec<u8>>> {
        let Original { entry, .. } = original;
        if entry.status.is_symlink() {
            return Ok(Some(entry.target()?.into_bytes()));
        } else if entry.status.is_dir() || entry.status.size() == 0 {
            return Ok(Some(Vec::new()));
        } else if entry.status.size() > MAX_WHOLE_FILE || entry.has_holes() {
            return Ok(None);
        }
        let contents = entry.read_all()?;
        original.check_unchanged()?;
        self.progress.add_bytes(contents.len() as u64).map(|()| Some(contents))
    }
}
