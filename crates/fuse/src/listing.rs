//! An open directory's place in its listing.
//!
//! The node lists by name, and the kernel by a number. Each name gets the count of those before it
//! in this listing, and we remember which name a count stood for: all of the latest, and of older
//! ones few enough that a directory of any size takes bounded memory.

use std::collections::{BTreeMap, VecDeque};

use fuser::{INodeNo, ReplyDirectory};
use shoal_format::Ino;
use shoal_node::{Error, Node, Result};

use crate::convert;

/// `seekdir` is exact this far back. Beyond, it counts on from a milestone, and so is exact only if
/// the names in between are still the same.
const RECENT: usize = 64 << 10;
const MILESTONES: usize = 4096;
/// `.` and `..` come first.
const DOTS: u64 = 2;
/// The least room that an entry takes in a reply.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub struct Listing {
    /// Names, each by the offset of the one after it.
    recent: VecDeque<(u64, Vec<u8>)>,
    milestones: BTreeMap<u64, Vec<u8>>,
    /// Milestones are at multiples of two to this power.
    spacing: u32,
    pass: shoal_node::Listing,
}

impl Listing {
    pub async fn read(
        &mut self,
        node: &Node,
        dir: Ino,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        if offset == 0 {
            // After `rewinddir`, all that has been done by now must show.
            self.pass = shoal_node::Listing::default();
        }
        if offset == 0 && reply.add(INodeNo(dir.0), 1, fuser::FileType::Directory, ".") {
            return Ok(());
        }
        if offset < DOTS
            && reply.add(INodeNo(node.parent(dir).await?.0), DOTS, fuser::FileType::Directory, "..")
        {
            return Ok(());
        }
        let (mut at, mut after) = self.rewind(offset);
        loop {
            let names = match node
                .list(
                    &mut self.pass,
                    dir,
                    after.as_deref(),
                    (reply.remaining_capacity() / ENTRY_BYTES).clamp(1, 1024),
                )
                .await
            {
                Err(Error::NotFound) => Vec::new(),
                names => names?,
            };
            let Some((last, _)) = names.last() else { return Ok(()) };
            after = Some(last.clone());
            for (name, entry) in names {
                at += 1;
                let os_name: &std::ffi::OsStr = std::os::unix::ffi::OsStrExt::from_bytes(&name);
                if at > offset && reply.add(INodeNo(entry.ino.0), at, convert::kind(entry.file_type), os_name)
                {
                    return Ok(());
                }
                self.remember(at, name);
            }
            if at > offset {
                return Ok(());
            }
        }
    }

    /// Forgets what came after `offset`, and gives the nearest known place at or before it.
    fn rewind(&mut self, offset: u64) -> (u64, Option<Vec<u8>>) {
        self.recent.truncate(self.recent.partition_point(|(at, _)| *at <= offset));
        self.milestones.split_off(&offset.saturating_add(1));
        let nearest = self.recent.back().map(|(at, name)| (at, name)).or(self.milestones.last_key_value());
        nearest.map_or((DOTS, None), |(at, name)| (*at, Some(name.clone())))
    }

    fn remember(&mut self, at: u64, name: Vec<u8>) {
        self.recent.push_back((at, name));
        if self.recent.len() > RECENT
            && let Some((at, name)) = self.recent.pop_front()
            && at.trailing_zeros() >= self.spacing
        {
            self.milestones.insert(at, name);
            if self.milestones.len() > MILESTONES {
                self.spacing += 1;
                self.milestones.retain(|at, _| at.trailing_zeros() >= self.spacing);
            }
        }
    }
}
