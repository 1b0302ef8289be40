//! What a mount made with `--nfs` does for Ganesha, which takes itself for the only user of a file system.
//!
//! Ganesha looks up each name that it has just listed. If another node has removed one meanwhile, release 4.3 fails the
//! listing with `ENOENT`, which its clients take for the end. So until the thread reads on, such a name leads to a
//! *ghost*: a file that can't be opened. Ganesha then lists the name without attributes. A listing may have or lack a
//! name that goes while it is read.
//!
//! It looks a symbolic link up three times: for its size, its handle and its target. Any failure of the last ends the
//! listing. So a link that goes or is replaced after the first leaves a ghost of its own, which has its target.
//!
//! Samba opens each listed name with `O_PATH`, and leaves it out if `fstat` then fails. So on a mount made with `--smb`
//! that thread still gets the attributes of the file that it has just found, as it would on a local file system.
//!
//! The rest is elsewhere: each change is committed (`dispatch/init.rs`), modes allow no more than ACLs
//! ([`Node::fold_acls_into_modes`](shoal_node::Node::fold_acls_into_modes)), and any truncation clears set-ID bits.

use std::collections::BTreeMap;

use fuser::{FileAttr, FileHandle, ReplyAttr, ReplyEntry};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, NFS_MARKER, Result, SMB_MARKER};

use super::Mounted;
use super::replies::NO_TIME;
use crate::dispatch::convert;

/// What the markers lead to. The packaged configurations look for them, so Ganesha and Samba serve no other mount.
const MARKER_TARGET: &[u8] = b"/dev/null";
/// These numbers are among those of stand-ins (`bypass/tickets.rs`), which the node takes for deleted files.
const MARKER: Ino = Ino(0b1011 << 60);
const GHOST: Ino = Ino(MARKER.0 + 1);

/// Each link has its own, since the kernel keeps targets.
fn ghost_of(link: Ino) -> Ino {
    Ino(GHOST.0 + link.0)
}

/// What has become of a listed name.
enum Fate {
    Listed,
    /// It has been found as this link, with this target.
    Link(Ino, Vec<u8>),
    /// It has been found as a file or a directory, which Ganesha opens after its next lookup.
    Openable,
    /// It has been found as a special file, whose attributes Ganesha reads without opening it.
    Unopenable,
    /// It stays so if it is made again, or Ganesha would keep the new file under the ghost's type and number.
    Gone,
}

/// What a thread has read last of a directory that it still has open.
struct Batch {
    handle: FileHandle,
    dir: Ino,
    thread: u32,
    names: BTreeMap<Vec<u8>, Fate>,
    last_found: Option<Attr>,
}

#[derive(Default)]
pub struct Listed(Mutex<Vec<Batch>>);

/// An answer to a lookup that isn't the volume's.
pub enum Substitute {
    File(Ino),
    /// Ganesha has its client send the request again.
    Later,
}

impl Substitute {
    pub fn send(self, reply: ReplyEntry) {
        match self {
            Self::File(ino) => reply.entry(NO_TIME, &attr(ino), crate::mount::generation::of(ino)),
            Self::Later => reply.error(fuser::Errno::EBUSY),
        }
    }
}

/// Whether the mount with this root was made with `--nfs`.
pub fn is_for_nfs(root: &std::path::Path) -> bool {
    let name: &std::ffi::OsStr = std::os::unix::ffi::OsStrExt::from_bytes(NFS_MARKER);
    rustix::fs::lstat(root.join(name)).is_ok_and(|found| found.st_ino == MARKER.0)
}

pub fn is_substitute(ino: Ino) -> bool {
    ino.0 >> 60 == MARKER.0 >> 60
}

pub fn send_attr(reply: ReplyAttr, substitute: Ino) {
    if substitute > GHOST { reply.error(fuser::Errno::EBUSY) } else { reply.attr(NO_TIME, &attr(substitute)) }
}

fn attr(ino: Ino) -> FileAttr {
    let kind = if ino == GHOST { fuser::FileType::RegularFile } else { fuser::FileType::Symlink };
    FileAttr { kind, ..convert::unknown_file(ino) }
}

impl Fate {
    /// For a lookup by the thread that has listed the name. A link that is found first comes with its `target`, unless it has gone since.
    fn meet(&mut self, found: Option<&Attr>, target: Option<Vec<u8>>) -> Option<Substitute> {
        *self = match (&*self, found.map(|it| (it.ino, it.file_type)), target) {
            (Self::Link(link, _), found, _) => {
                return found
                    .is_none_or(|(ino, _)| ino != *link)
                    .then_some(Substitute::File(ghost_of(*link)));
            }
            (Self::Gone, ..) | (Self::Listed | Self::Openable, None, _) => Self::Gone,
            (_, Some((_, FileType::Regular | FileType::Directory)), _) => Self::Openable,
            // Opening a pipe would never return.
            (Self::Openable, Some(_), _) => Self::Gone,
            (_, Some((link, _)), Some(target)) => Self::Link(link, target),
            (Self::Unopenable, None, _) | (Self::Listed, Some((_, FileType::Symlink)), _) => {
                return Some(Substitute::Later);
            }
            _ => Self::Unopenable,
        };
        matches!(self, Self::Gone).then_some(Substitute::File(GHOST))
    }
}

impl Listed {
    fn with_fate<T>(
        &self,
        thread: u32,
        (dir, name): (Ino, &[u8]),
        work: impl FnOnce(&mut Fate) -> T,
    ) -> Option<T> {
        let mut batches = self.0.lock();
        let mut own = batches.iter_mut().filter(|batch| (batch.dir, batch.thread) == (dir, thread));
        own.find_map(|batch| batch.names.get_mut(name)).map(work)
    }

    pub(crate) fn forget(&self, handle: FileHandle) {
        self.0.lock().retain(|batch| batch.handle != handle);
    }
}

impl Mounted {
    /// Ganesha opens a file for writing to take any lock, and falls back on reading only after `EACCES`.
    pub fn refusal_of_open(&self, error: Error) -> Error {
        let is_unwritable = matches!(error.errno(), libc::EPERM | libc::EROFS | libc::ETXTBSY);
        if self.terms.options.nfs && is_unwritable { Error::Denied } else { error }
    }

    /// When it is denied a rename, Linux's SMB client deletes the target and tries again. It doesn't after `EROFS`.
    pub fn refusal_of_rename(&self, error: Error) -> Error {
        let is_denied = matches!(error.errno(), libc::EPERM | libc::EACCES);
        if self.terms.options.smb && is_denied { Error::ReadOnlyMount } else { error }
    }

    /// After each read of a directory.
    pub fn note_listed(
        &self,
        thread: u32,
        (dir, handle): (Ino, FileHandle),
        names: impl Iterator<Item = impl AsRef<[u8]>>,
    ) {
        if self.terms.options.is_gateway() {
            let names = names.map(|name| (name.as_ref().to_vec(), Fate::Listed)).collect();
            self.listed.forget(handle);
            self.listed.0.lock().push(Batch { handle, dir, thread, names, last_found: None });
        }
    }

    /// Whether a name that `thread` has just listed leads to a ghost, whatever is there now.
    pub fn is_ghost(&self, thread: u32, (dir, name): (Ino, &[u8])) -> bool {
        let is_gone = |batch: &Batch| {
            (batch.dir, batch.thread) == (dir, thread) && matches!(batch.names.get(name), Some(Fate::Gone))
        };
        self.listed.0.lock().iter().any(is_gone)
    }

    /// What to send in place of what a lookup has `found`, if anything.
    pub async fn substitute(
        &self,
        thread: u32,
        (dir, name): (Ino, &[u8]),
        found: &Result<Attr>,
    ) -> Option<Substitute> {
        let is_missing = matches!(found, Err(Error::NotFound));
        if let (true, Ok(found)) = (self.terms.options.smb, found) {
            let mut batches = self.listed.0.lock();
            let own = batches.iter_mut().filter(|batch| (batch.dir, batch.thread) == (dir, thread));
            own.for_each(|batch| batch.last_found = Some(found.clone()));
        }
        let options = &self.terms.options;
        if options.smb && name == SMB_MARKER || options.nfs && (dir, name) == (Ino::ROOT, NFS_MARKER) {
            // It hides whatever a user has put there with an earlier release.
            found.iter().for_each(|found| self.withhold(found.ino));
            return Some(Substitute::File(MARKER));
        } else if !options.nfs {
            return None;
        }
        let is_first = self.listed.with_fate(thread, (dir, name), |fate| matches!(fate, Fate::Listed))?;
        // Threads that we can't see are all 0, so this one may be listing nothing.
        if thread == 0 {
            return is_missing.then_some(Substitute::Later);
        }
        let target = match found {
            Ok(link) if is_first && link.file_type == FileType::Symlink => {
                Box::pin(self.node.read_link(link.ino)).await.ok()
            }
            Err(_) if !is_missing => return None,
            _ => None,
        };
        let substitute =
            self.listed.with_fate(thread, (dir, name), |fate| fate.meet(found.as_ref().ok(), target))??;
        found.iter().for_each(|found| self.withhold(found.ino));
        Some(substitute)
    }

    /// For a file that has been deleted, if it is the last that this thread has found while listing.
    pub fn attr_as_listed(&self, thread: u32, ino: Ino) -> Option<FileAttr> {
        let batches = self.listed.0.lock();
        let mut found = batches
            .iter()
            .filter(|batch| batch.thread == thread)
            .filter_map(|batch| batch.last_found.clone());
        found.find(|attr| attr.ino == ino).map(|attr| convert::attr(&Attr { nlink: 0, ..attr }))
    }

    pub fn target_of_substitute(&self, ino: Ino) -> Option<Vec<u8>> {
        if ino == MARKER {
            return Some(MARKER_TARGET.into());
        }
        let batches = is_substitute(ino).then(|| self.listed.0.lock())?;
        batches.iter().flat_map(|batch| batch.names.values()).find_map(|fate| match fate {
            Fate::Link(link, target) if ghost_of(*link) == ino => Some(target.clone()),
            _ => None,
        })
    }
}
