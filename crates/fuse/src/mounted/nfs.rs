//! What a mount made with `--nfs` does for Ganesha, which takes itself for the only user of a file system.
//!
//! Ganesha looks up each name that it has just listed. If another node has removed one meanwhile, release 4.3 fails the
//! listing with `ENOENT`, which its clients take for the end. So until the thread reads on, such a name leads to a
//! *ghost*: a file that can't be opened. Ganesha then lists the name without attributes. A listing may have or lack a
//! name that goes while it is read.
//!
//! The rest is elsewhere: each change is committed (`requests/terms.rs`), modes allow no more than ACLs
//! ([`Node::fold_acls_into_modes`](shoal_node::Node::fold_acls_into_modes)), and any truncation clears set-ID bits.

use std::collections::BTreeMap;

use fuser::{FileAttr, FileHandle, ReplyAttr, ReplyEntry};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Result};

use super::Mounted;
use super::replies::{GENERATION, NO_TIME};
use crate::convert;

/// An unlisted link to an empty file. The packaged configuration includes it, so Ganesha starts on no other mount.
const MARKER_NAME: &[u8] = b".made-by-shoal-mount--nfs";
/// Likewise for Samba, which looks for it at each connection. Any directory can be a share, so each has it.
const SMB_MARKER_NAME: &[u8] = b".made-by-shoal-mount--smb";
pub const MARKER_TARGET: &[u8] = b"/dev/null";
/// These numbers are among those of stand-ins (`rings/tickets.rs`), which the node takes for deleted files.
pub const MARKER: Ino = Ino(0b1011 << 60);
const GHOST: Ino = Ino(MARKER.0 + 1);

/// What has become of a listed name.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Listed,
    /// It has been found as a link or a special file, whose attributes Ganesha reads without opening it.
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
            Self::File(ino) => reply.entry(NO_TIME, &attr(ino), GENERATION),
            Self::Later => reply.error(fuser::Errno::EBUSY),
        }
    }
}

pub fn is_substitute(ino: Ino) -> bool {
    [MARKER, GHOST].contains(&ino)
}

pub fn send_attr(reply: ReplyAttr, substitute: Ino) {
    reply.attr(NO_TIME, &attr(substitute));
}

fn attr(ino: Ino) -> FileAttr {
    let kind = if ino == MARKER { fuser::FileType::Symlink } else { fuser::FileType::RegularFile };
    FileAttr { kind, ..convert::unknown_file(ino) }
}

impl Listed {
    pub(super) fn forget(&self, handle: FileHandle) {
        self.0.lock().retain(|batch| batch.handle != handle);
    }
}

impl Mounted {
    /// After each read of a directory.
    pub fn note_listed(
        &self,
        thread: u32,
        (dir, handle): (Ino, FileHandle),
        names: impl Iterator<Item = impl AsRef<[u8]>>,
    ) {
        if self.terms.options.nfs {
            let names = names.map(|name| (name.as_ref().to_vec(), Fate::Listed)).collect();
            self.listed.forget(handle);
            self.listed.0.lock().push(Batch { handle, dir, thread, names });
        }
    }

    /// Whether a name that `thread` has just listed leads to a ghost, whatever is there now.
    pub fn is_ghost(&self, thread: u32, (dir, name): (Ino, &[u8])) -> bool {
        let is_gone = |batch: &Batch| {
            (batch.dir, batch.thread) == (dir, thread) && batch.names.get(name) == Some(&Fate::Gone)
        };
        self.listed.0.lock().iter().any(is_gone)
    }

    /// What to send in place of what a lookup has `found`, if anything.
    pub fn substitute(
        &self,
        thread: u32,
        (dir, name): (Ino, &[u8]),
        found: &Result<Attr>,
    ) -> Option<Substitute> {
        let is_missing = matches!(found, Err(Error::NotFound));
        if is_missing && self.terms.options.smb && name == SMB_MARKER_NAME {
            return Some(Substitute::File(MARKER));
        } else if !self.terms.options.nfs {
            return None;
        } else if is_missing && (dir, name) == (Ino::ROOT, MARKER_NAME) {
            return Some(Substitute::File(MARKER));
        }
        let mut batches = self.listed.0.lock();
        let mut own = batches.iter_mut().filter(|batch| (batch.dir, batch.thread) == (dir, thread));
        let fate = own.find_map(|batch| batch.names.get_mut(name))?;
        // Threads that we can't see are all 0, so this one may be listing nothing.
        if is_missing && (thread == 0 || *fate == Fate::Unopenable) {
            return Some(Substitute::Later);
        } else if is_missing {
            *fate = Fate::Gone;
        } else if *fate != Fate::Gone {
            if found.as_ref().is_ok_and(|it| !matches!(it.file_type, FileType::Regular | FileType::Directory))
            {
                *fate = Fate::Unopenable;
            }
            return None;
        }
        drop(batches);
        found.iter().for_each(|found| self.withhold(found.ino));
        Some(Substitute::File(GHOST))
    }
}
