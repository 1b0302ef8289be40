//! The two kinds of reply to a listing: names alone, and names that each count as a lookup (`READDIRPLUS`).
//!
//! The second spares `ls -l` and `du` a request for each file. An entry gets attributes only by a lookup of its own, under
//! locks that the node has already. Directories get none, since finding one in a new place takes care (`moves`).

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{FileHandle, INodeNo, ReplyDirectory, ReplyDirectoryPlus};
use shoal_format::Ino;
use shoal_node::{Cached, FileType, Result};

use super::Mounted;
use super::replies::{GENERATION, LATE};
use crate::convert;
use crate::listing::Entries;

/// What an entry takes in a reply besides its name, which is padded to eight bytes.
const ENTRY_BYTES: usize = 24;
const ENTRY_PLUS_BYTES: usize = 152;

impl Entries for ReplyDirectory {
    fn room(&self) -> usize {
        self.remaining_capacity() / (ENTRY_BYTES + 8)
    }

    fn add(&mut self, ino: Ino, next: u64, file_type: FileType, name: &[u8]) -> bool {
        self.add(INodeNo(ino.0), next, convert::kind(file_type), OsStr::from_bytes(name))
    }
}

/// Gathered first, so that nothing can fail, or wait, between the lookups and the reply.
struct Gathered {
    bytes_left: usize,
    entries: Vec<(Ino, u64, FileType, Vec<u8>)>,
}

impl Entries for Gathered {
    fn room(&self) -> usize {
        self.bytes_left / (ENTRY_PLUS_BYTES + 8)
    }

    fn add(&mut self, ino: Ino, next: u64, file_type: FileType, name: &[u8]) -> bool {
        let Some(left) = self.bytes_left.checked_sub(ENTRY_PLUS_BYTES + name.len().next_multiple_of(8))
        else {
            return true;
        };
        self.bytes_left = left;
        self.entries.push((ino, next, file_type, name.to_vec()));
        false
    }
}

impl Mounted {
    /// The entries that fit in so many bytes, for [`Mounted::send_entries`].
    pub async fn gather(
        &self,
        dir: Ino,
        by: FileHandle,
        offset: u64,
        bytes_left: usize,
    ) -> Result<Vec<(Ino, u64, FileType, Vec<u8>)>> {
        let mut gathered = Gathered { bytes_left, entries: Vec::new() };
        self.dir(by)?.lock().await.listing.read(&self.node, dir, offset, &mut gathered).await?;
        Ok(gathered.entries)
    }

    pub fn send_entries(
        &self,
        mut reply: ReplyDirectoryPlus,
        dir: Ino,
        entries: Vec<(Ino, u64, FileType, Vec<u8>)>,
    ) {
        let (began, mut promised) = (self.node.env().now(), Vec::new());
        for (ino, next, file_type, name) in entries {
            let found =
                (file_type != FileType::Directory).then(|| self.node.lookup_at_hand(dir, &name)).flatten();
            let is_full = match found {
                Some(attr) => {
                    if attr.file_type == FileType::Regular {
                        self.kept_sizes.offer(attr.ino, attr.size);
                    }
                    let now = self.node.env().now();
                    let (time, name_time) = (attr.keep_until - now, attr.keep_name_until - now);
                    let (os_name, sent) = (OsStr::from_bytes(&name), convert::attr(&attr));
                    let is_full = reply.add_with_ttls(next, os_name, &time, &name_time, &sent, GENERATION);
                    promised.push((attr.ino, name));
                    is_full
                }
                None => reply.add_without_attr(
                    INodeNo(ino.0),
                    next,
                    convert::kind(file_type),
                    OsStr::from_bytes(&name),
                ),
            };
            assert!(!is_full, "only as many entries were gathered as fit");
        }
        reply.ok();
        if self.node.env().now() - began > LATE {
            for (ino, name) in promised {
                self.revoker.drop_late(Cached::Attributes(ino));
                self.revoker.drop_late(Cached::Name { dir, name });
            }
        }
    }
}
