//! Reads and writes at the end of a file, where the kernel's idea of its size matters.
//!
//! `node/locks/sizes.rs` says how that is kept true, and `node/locks/tails.rs` why it must never be too large.

use std::time::Duration;

use bytes::Bytes;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Error, Place, Result, Written};

use super::Mounted;
use crate::owners::Asker;
use crate::{callers, outside};

/// How long the kernel gets to take in a smaller size. It doubles ten times, and all tries take 14 s.
const NAP: Duration = Duration::from_micros(250);
const TRIES: u32 = 64;

impl Mounted {
    /// After a short read the kernel lowers its size by itself, but not if anything was revoked meanwhile.
    pub(super) async fn read_pages(&self, ino: Ino, offset: u64, len: usize) -> Result<Vec<Bytes>> {
        let node = &self.node;
        for tries in 0..TRIES {
            let parts = node.read_parts(ino, offset, len, true).await?;
            let found: usize = parts.iter().map(Bytes::len).sum();
            if found == len || node.may_give_tail(ino, offset + found as u64) {
                return Ok(parts);
            }
            node.before_reading_pages(ino, offset..offset + len as u64, self.lower_size(ino, tries)).await;
        }
        Err(Error::Retry)
    }

    /// The first try only finds out whether it is too large.
    async fn lower_size(&self, ino: Ino, tries: u32) {
        let (node, env) = (self.node.clone(), self.node.env());
        if tries > 0 {
            // The kernel takes the size in first, but then waits for the pages that are being read.
            env.detach(Lane::Prompt, async move { node.show_size(ino).await });
            env.sleep(NAP * 2u32.pow(tries.min(10))).await;
        }
        let (_alone, at) = (self.measuring.lock().await, self.at.clone());
        let kept = async {
            self.revoker.drop_attributes(ino);
            env.blocking(move || outside::kept(&at, ino).map_or(0, |kept| kept.size)).await
        };
        self.node.measure_kept_size(ino, kept).await;
    }

    /// `offset` is the kernel's, and `appends` is how the file is open.
    pub(super) async fn write_in_place(
        &self,
        asker: Asker,
        ino: Ino,
        offset: u64,
        appends: bool,
        data: Bytes,
        drop_privileges: bool,
    ) -> Result<()> {
        let node = &self.node;
        // The kernel's idea of where the file ends may be another node's append behind. If we found
        // that out only with the lock in hand, we might lose the lock while we asked the caller.
        let is_elsewhere = node.is_end_elsewhere(ino);
        let mut place = (!is_elsewhere).then_some(Place::Guessed { offset, appends });
        let Written { offset: landed, is_tail_kept } = loop {
            if let Some(place) = place
                && let Some(written) = node.write_once(ino, place, data.clone(), drop_privileges).await?
            {
                break written;
            }
            let said = node.env().blocking(move || callers::appends(asker.thread)).await;
            place = Some(if said.unwrap_or(appends) { Place::End } else { Place::At(offset) });
        };
        if landed < offset {
            // The file was truncated, but the kernel will raise its size to where it thought that the write
            // went. So would every append after it, whatever it was told in the middle of one.
            node.note_kept_size(ino, offset + data.len() as u64);
            let at = self.at.clone();
            node.env().spawn_blocking(Box::new(move || outside::look_between_writes(&at, ino)));
        }
        // The kernel drops it too, but only after it has raised the size.
        if is_tail_kept {
            Box::pin(self.revoker.drop_tail(ino, landed)).await;
        }
        // An appender's kernel is set right only if nodes aren't taking turns, to spare it our asking.
        if landed > offset && (!is_elsewhere || node.follows(ino)) {
            Box::pin(node.show_size(ino)).await;
        }
        Ok(())
    }
}
