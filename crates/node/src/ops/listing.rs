//! Lists a directory that other nodes may be filling, and takes none of their names from them.
//!
//! Where nobody else is at work, the names are read under a lock, like anything else. In a busy directory that
//! lock would be recalled from every writer, and lost again, for each batch. So there the listing reads a view.
//!
//! A view holds only commits, and a listing must show what was done before it began, synced or not. Whoever
//! changes a name changes the directory's inode, or a stamp, in the same transaction. So while we hold the directory's
//! *body* for reading, other nodes have committed every change to its names, and their kernels have taken those in
//! (`settle_names` in `locks/recall.rs`). We hold it only for as long as it takes to be given a view.
//!
//! Invariants: every view is of such a moment. What is read from it enters no cache.

use shoal_disk::Error::{Lost, Mismatch};
use shoal_env::Mark;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Reply};
use shoal_format::{Ino, Key, KeyRange, Kind};
use shoal_tree::{Layers, Reach};

use super::File;
use crate::items::Value;
use crate::locks::{OpId, Pins};
use crate::state::Core;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

type Names = Vec<(Vec<u8>, Entry)>;

/// One pass through one directory, for [`Node::list`]. It begins with the first call.
#[derive(Default)]
pub struct Listing {
    /// It has given names that it read under a lock.
    has_had_lock: bool,
    reads_views: bool,
    /// Where the items of these keys are.
    view: Option<(KeyRange, Layers)>,
    /// All the items that a view had in these keys.
    batch: Option<(KeyRange, Vec<(Key, Value)>)>,
}

impl Listing {
    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let items = self.batch.as_ref().map_or(0, |(_, items)| items.capacity());
        items * (size_of::<(Key, Value)>() + shoal_format::limits::MAX_NAME)
    }
}

fn keys_after(dir: Ino, after: Option<&[u8]>) -> KeyRange {
    let all = range::kind(dir, Kind::Entry);
    after.map_or(all.start, |name| Key::entry(dir, name).next())..all.end
}

fn decode(items: &[(Key, Value)]) -> Result<Names> {
    items.iter().map(|(key, value)| Ok((key.rest.to_vec(), Entry::decode(value)?))).collect()
}

fn read_locked(txn: &mut Txn, keys: &KeyRange, most: usize) -> Step<Names> {
    txn.lock(keys.clone(), Intent::Read)?;
    Ok(decode(&txn.scan(keys, most)?)?)
}

impl Node {
    /// Up to `most` names, in order, from the one after `after`, all as of one moment during the call. To go
    /// through a directory that others may be changing, [`Node::list`] costs them far less.
    pub async fn read_dir(&self, dir: Ino, after: Option<&[u8]>, most: usize) -> Result<Names> {
        let reading = self.core.transact(Effect::Reads, |txn| {
            File::load_dir(txn, dir, Intent::Pass)?;
            read_locked(txn, &keys_after(dir, after), most)
        });
        reading.await
    }

    /// Up to `most` names, in order, from the one after `after`. An empty answer means that there are no more.
    ///
    /// Each name is given, or left out, as of some moment since `listing` began. So one that is there
    /// throughout is neither skipped nor repeated, whatever else changes.
    pub async fn list(
        &self,
        listing: &mut Listing,
        dir: Ino,
        after: Option<&[u8]>,
        most: usize,
    ) -> Result<Names> {
        let names = self.next_names(listing, dir, after, most).await?;
        self.core.with(|state| {
            state.listed.note(dir, after, &names);
            state.look_beneath(dir, after.is_none(), &names);
        });
        Ok(names)
    }

    async fn next_names(
        &self,
        listing: &mut Listing,
        dir: Ino,
        after: Option<&[u8]>,
        most: usize,
    ) -> Result<Names> {
        let (core, mut keys) = (&*self.core, keys_after(dir, after));
        if !listing.reads_views {
            let trying = core.transact(Effect::Reads, |txn| {
                let is_contested = File::load_dir(txn, dir, Intent::Pass)?.is_joint || listing.has_had_lock;
                if is_contested && !txn.try_lock(keys.clone(), Intent::Read) {
                    return Ok(None);
                }
                read_locked(txn, &keys, most).map(Some)
            });
            if let Some(names) = trying.await? {
                listing.has_had_lock = true;
                return Ok(names);
            }
            core.env.mark(Mark::ListedFromView);
            listing.reads_views = true;
        }
        core.with(|state| state.check_alive())?;
        while !keys.is_empty() {
            let Some((covered, items)) = listing.batch.as_ref().filter(|(it, _)| it.contains(&keys.start))
            else {
                if Box::pin(listing.read_batch(core, &keys)).await? {
                    continue;
                }
                // A read under a lock tells damage from blocks that were reused, and reports it.
                return Box::pin(self.read_dir(dir, after, most)).await;
            };
            let rest = &items[items.partition_point(|(key, _)| *key < keys.start)..];
            if !rest.is_empty() {
                return decode(&rest[..most.min(rest.len())]);
            }
            keys.start = covered.end.clone();
        }
        // Whoever asks again is looking for new names.
        (listing.view, listing.batch) = (None, None);
        Ok(Vec::new())
    }
}

/// Keeps a directory's body from being recalled.
struct Pinned<'a>(&'a Core, OpId);

impl Drop for Pinned<'_> {
    fn drop(&mut self) {
        self.0.with(|state| state.unpin(self.1));
    }
}

impl Core {
    /// Where the names in `keys` are, as of a moment when no other node was changing any in their directory.
    async fn latest_view(&self, keys: &KeyRange) -> Result<Layers> {
        let dir = keys.start.ino;
        loop {
            let pinned = Pinned(self, self.with(|state| state.locks.new_op()));
            let holding = self.transact(Effect::Reads, |txn| {
                File::load_dir(txn, dir, Intent::Read)?;
                txn.state.pin(pinned.1, Pins::from_iter([(range::body(dir), Intent::Read)]));
                Ok(txn.state.items.has_changes_in(keys))
            });
            // Nobody recalls what we hold exclusively ourselves.
            let has_own_changes = holding.await?;
            if has_own_changes {
                self.sync().await?;
            }
            // By the session. The connection for searches may still lead to a leader that has been replaced.
            let reply = self.call(Call::Locate { ranges: vec![keys.clone()], view: None }).await?;
            let Reply::Located { shards, runs, .. } = reply else { return Err(Error::unexpected()) };
            // A fence or a forfeit takes the lock, and the pin with it.
            if self.with(|state| !state.locks.pins_of(pinned.1).is_empty()) {
                return Ok(Layers { shards, runs, leaves: Vec::new() });
            }
        }
    }
}

impl Listing {
    /// Reads from the start of `keys` on. False if even the latest view can't be read there.
    async fn read_batch(&mut self, core: &Core, keys: &KeyRange) -> Result<bool> {
        loop {
            let (is_latest, (located, layers)) = match self.view.take() {
                Some(view) if range::covers(&view.0, keys) => (false, view),
                _ => (true, (keys.clone(), core.latest_view(keys).await?)),
            };
            match layers.scan_far(&core.volume, keys.clone(), Reach::listing(&core.settings)).await {
                Ok(batch) => {
                    (self.view, self.batch) = (Some((located, layers)), Some(batch));
                    return Ok(true);
                }
                Err(Mismatch(_) | Lost) if is_latest => return Ok(false),
                Err(Mismatch(_) | Lost) => core.env.mark(Mark::ListingOvertaken),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
