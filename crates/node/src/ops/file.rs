//! An inode as a transaction sees it: locked, decoded, and with its stamps counted in.

use std::ops::{Deref, DerefMut};

use shoal_format::inode::Inode;
use shoal_format::item::Stamp;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode};
use shoal_format::tag::Change;
use shoal_format::totals::Footprint;
use shoal_format::{Ino, Key, Kind, Tag, pieces};

use crate::Error;
use crate::txn::{Step, Txn};

/// The items of attributes that one step of a deletion removes.
pub const DESTROY_STEP: usize = 32;

pub struct File {
    pub ino: Ino,
    inode: Inode,
    /// A busy directory, whose times and link count other nodes are changing.
    pub is_joint: bool,
    /// Those that are counted in, and go when the inode is stored.
    stamps: Vec<Key>,
    /// What the totals have of it.
    counted: Option<Footprint>,
}

impl Deref for File {
    type Target = Inode;

    fn deref(&self) -> &Inode {
        &self.inode
    }
}

impl DerefMut for File {
    fn deref_mut(&mut self) -> &mut Inode {
        &mut self.inode
    }
}

impl File {
    pub fn new(ino: Ino, inode: Inode) -> Self {
        Self { ino, inode, is_joint: false, stamps: Vec::new(), counted: None }
    }

    /// Even if it is being destroyed.
    pub fn find(txn: &mut Txn, ino: Ino, intent: Intent) -> Step<Option<File>> {
        if ino == Ino::VOLUME || ino.0 > i64::MAX as u64 {
            return Ok(None);
        }
        let is_joint = txn.lock(range::body(ino), intent)? == Mode::Joint;
        if matches!(intent, Intent::Pass | Intent::Read) {
            txn.show_size(ino)?;
        }
        let Some(inode) = txn.decode(&Key::inode(ino), Inode::decode)? else { return Ok(None) };
        let mut file = File { is_joint, counted: Footprint::of(ino, &inode), ..File::new(ino, inode) };
        // Storing an inode deletes its stamps, and nobody can add one until that is committed.
        if file.is_dir() && !is_joint && txn.state.items.changed(&Key::inode(ino)).is_none() {
            let mut stamps = Vec::new();
            for (key, value) in txn.scan(&range::kind(ino, Kind::Stamp), usize::MAX)? {
                let stamp = Stamp::decode(&value)?;
                stamps.push(stamp);
                file.nlink = file.nlink.wrapping_add_signed(stamp.subdirs);
                file.stamps.push(key);
            }
            if let Some(changed) = Stamp::time_of_all(&stamps) {
                (file.mtime, file.ctime) = (changed, changed);
            }
        }
        // `attr` can't wait for an ACL.
        if !file.is_dying() {
            file.shown_mode(txn)?;
        }
        Ok(Some(file))
    }

    pub fn load(txn: &mut Txn, ino: Ino, intent: Intent) -> Step<File> {
        Ok(Self::find(txn, ino, intent)?.filter(|file| !file.is_dying()).ok_or(Error::Stale)?)
    }

    /// One that has been removed is not found, even while it is open: it must gain no names.
    pub fn load_dir(txn: &mut Txn, ino: Ino, intent: Intent) -> Step<File> {
        match Self::find(txn, ino, intent)? {
            Some(dir) if !dir.is_dir() => Err(Error::NotDir.into()),
            Some(dir) if dir.nlink > 0 => Ok(dir),
            _ => Err(Error::NotFound.into()),
        }
    }

    /// Its deletion has begun, so what is left of it must not be read.
    pub fn is_dying(&self) -> bool {
        self.parent == Ino::VOLUME
    }

    /// It must have been loaded for writing.
    pub fn store(&mut self, txn: &mut Txn) -> Step<()> {
        self.stamps.drain(..).try_for_each(|key| txn.delete(key))?;
        self.recount(txn);
        self.inode.with_encoded(|bytes| txn.put(Key::inode(self.ino), bytes))
    }

    fn recount(&mut self, txn: &mut Txn) {
        let now = Footprint::of(self.ino, self);
        Footprint::change(self.counted, now, |line, amount| txn.sums.push((line, amount)));
        self.counted = now;
    }

    /// For a change that may use the reserve, before it is stored. If it frees nothing, a longer size or time would take
    /// from the reserve for good. So there must then be room for that.
    pub fn check_growth(&self, txn: &mut Txn) -> Step<()> {
        let stored = txn.get(&Key::inode(self.ino))?;
        let fits =
            |inode: &Inode| inode.with_encoded(<[u8]>::len) <= stored.as_ref().map_or(0, |it| it.len());
        if self.trimming || txn.frees_sectors() || fits(&self.inode) {
            return Ok(());
        }
        match stored.as_deref().map(Inode::decode).transpose()? {
            Some(Inode { atime, mtime, ctime, .. })
                if fits(&Inode { atime, mtime, ctime, ..self.inode.clone() }) =>
            {
                txn.state.check_room_for_times()
            }
            _ => txn.state.check_room_to_add(),
        }
    }

    /// Notes that a directory, loaded for stamping, has gained or lost a name. Once per transaction.
    /// No name may change without this: `listing` relies on it.
    pub fn stamp(&mut self, txn: &mut Txn, subdirs: i32) -> Step<()> {
        self.check_names_mutable(txn)?;
        let now = txn.wall_time();
        if !self.is_joint {
            (self.mtime, self.ctime, self.nlink) = (now, now, self.nlink.wrapping_add_signed(subdirs));
            return self.store(txn);
        }
        let key = Key::stamp(self.ino, txn.state.life().slot);
        let before = txn.decode(&key, Stamp::decode)?.unwrap_or_default();
        txn.state.link.stamped.insert(self.ino);
        txn.put(key, &before.next(now, subdirs).encode())
    }

    /// One step of deleting a file that has no name and is open nowhere. True if it is gone.
    pub fn destroy(mut self, txn: &mut Txn) -> Step<bool> {
        (self.parent, self.size, self.nlink) = (Ino::VOLUME, 0, 0);
        self.inline.clear();
        self.trim(txn)?;
        if self.spilled_names > 0 {
            for (key, value) in txn.scan(&range::kind(self.ino, Kind::Xattr), DESTROY_STEP)? {
                if self.is_indexed()
                    && let Some(tag) = Tag::of_xattr(&key.rest, &value)
                {
                    txn.index(tag?, self.ino, Change::Removed);
                }
                // Later pieces sort first, so none outlasts the names.
                if pieces::as_later(&key).is_none() {
                    self.spilled_names -= key.rest.len() as u32 + 1;
                }
                txn.delete(key)?;
            }
        }
        if self.trimming || self.spilled_names > 0 {
            self.store(txn)?;
            return Ok(false);
        }
        if self.is_indexed() {
            self.index_all(txn, Change::Removed)?;
        }
        self.stamps.drain(..).try_for_each(|key| txn.delete(key))?;
        txn.delete(Key::inode(self.ino))?;
        self.recount(txn);
        txn.inodes -= 1;
        Ok(true)
    }
}
