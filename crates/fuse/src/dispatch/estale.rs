//! Makes the kernel's second try succeed.
//!
//! A call on a path is several requests, and between the lookup and the rest another node can
//! replace the file. We then answer "stale", and the kernel starts the call again, but only once. So
//! the next few lookups by that thread also open what they find, and keep it open for a while.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shoal_env::{Instant, Lane};
use shoal_format::Ino;
use shoal_node::{Attr, FileType, Node, Result};

/// The files that one call may come across: a chain of symbolic links, each looked up twice.
const LOOKUPS: u32 = 16;
/// Longer than a failover, which may come between any two requests. It only delays the return of space.
const HOLD: std::time::Duration = std::time::Duration::from_secs(10);

/// By thread: until when it is taken to be trying again, and for how many more files.
#[derive(Default)]
pub struct Retries(Mutex<BTreeMap<u32, (Instant, u32)>>);

impl Retries {
    /// `thread` is about to be told that a file is stale.
    pub fn expect(&self, thread: u32, now: Instant) {
        let mut threads = self.0.lock();
        threads.retain(|_, (until, left)| now < *until && *left > 0);
        threads.insert(thread, (now + HOLD, LOOKUPS));
    }

    pub async fn lookup(&self, node: &Node, thread: u32, dir: Ino, name: &[u8]) -> Result<Attr> {
        if !self.0.lock().get(&thread).is_some_and(|(until, left)| *left > 0 && node.env().now() < *until) {
            return node.lookup(dir, name).await;
        }
        let found = Box::pin(node.lookup_and_open(dir, name)).await?;
        if found.file_type != FileType::Directory {
            self.0.lock().entry(thread).and_modify(|(_, left)| *left = left.saturating_sub(1));
            let (holder, ino) = (node.clone(), found.ino);
            node.env().detach(Lane::Prompt, async move {
                holder.env().sleep(HOLD).await;
                holder.close(ino);
            });
        }
        Ok(found)
    }
}
