//! Forwarding: one node holds a busy directory's names, and the others send it errands.
//!
//! A file's inode is in its maker's commit and its entry in the holder's, so a sync waits for both.
//! A crash between the two is not mended, and nor is an errand that a failover repeats.

use futures::future::try_join_all;
use shoal_env::Lane;
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Errand, Reply, ToServer};
use shoal_format::{Ino, Key};

use crate::fs::{File, entry};
use crate::state::{Core, State};
use crate::txn::Effect;
use crate::{Attr, Error, New, Result};

impl State {
    pub fn take_errand(&mut self, ticket: u64, dir: Ino, errand: Errand) {
        let Some(core) = self.core.upgrade() else { return };
        self.locks.homes.insert(dir);
        self.link.had_errand = true;
        self.env.detach(Lane::Prompt, async move {
            let found = core.run_errand(dir, errand).await.map_err(|error| error.to_string());
            core.with(|state| state.link.send(&ToServer::Ran { ticket, found }));
        });
    }
}

impl Core {
    async fn run_errand(&self, dir: Ino, errand: Errand) -> Result<Option<Entry>> {
        match errand {
            Errand::Sync => self.sync().await.map(|()| None),
            Errand::Look(name) => {
                self.transact(Effect::Reads, |txn| Ok(entry(txn, dir, &name, Intent::Write)?.1)).await
            }
            Errand::Add(name, new) => {
                let adding =
                    self.transact(Effect::Adds, |txn| match entry(txn, dir, &name, Intent::Write)? {
                        (key, None) => txn.put(key, &new.encode()).map(|()| None),
                        (_, found) => Ok(found),
                    });
                adding.await
            }
        }
    }

    pub fn forwards(&self, dir: Ino) -> bool {
        self.settings.forwarding > 0 && self.with(|state| state.locks.is_busy(dir))
    }

    pub async fn forward(&self, dir: Ino, errand: Errand) -> Result<Option<Entry>> {
        match self.call(Call::Forward { dir, errand }).await? {
            Reply::Ran(found) => found.map_err(Error::Refused),
            _ => Err(Error::unexpected()),
        }
    }

    pub async fn create_by_errand(&self, dir: Ino, name: &[u8], new: New<'_>) -> Result<Attr> {
        let making = self.transact(Effect::Adds, |txn| {
            let mut parent = File::load_dir(txn, dir, Intent::Stamp)?;
            let mut file = File::make(txn, &parent, name, &new)?;
            parent.stamp(txn, 0)?;
            file.store(txn)?;
            file.count_lookup(txn);
            Ok(file.attr(txn))
        });
        let attr = making.await?;
        let errand = Errand::Add(name.to_vec(), Entry { ino: attr.ino, file_type: attr.file_type });
        if self.forward(dir, errand).await?.is_none() {
            self.with(|state| state.link.forwarded.insert(dir));
            return Ok(attr);
        }
        let undoing = self.transact(Effect::Deletes, |txn| {
            File::load(txn, attr.ino, Intent::Write)?;
            txn.inodes -= 1;
            txn.delete(Key::inode(attr.ino))
        });
        undoing.await.and(Err(Error::Exists))
    }

    pub async fn sync_everywhere(&self) -> Result<()> {
        let dirs = self.with(|state| state.link.forwarded.clone());
        let holders = try_join_all(dirs.into_iter().map(|dir| self.forward(dir, Errand::Sync)));
        futures::try_join!(holders, self.sync()).map(drop)
    }
}
