//! Extended attributes, and the tags among them.
//!
//! Small ones live in the inode, and the rest in items of their own, a long one in [`pieces`]. A tag's index entry is written
//! in the same transaction as the attribute, and only while the file has a name.
//!
//! A file may have megabytes of tags, and deleting must fit a small reserve. So one that has more than a step's worth keeps
//! them in the index when it loses its last name, beside [`Tag::NAMELESS`], and they go as it is destroyed.

use shoal_format::limits::{MAX_NAME, MAX_XATTR_NAMES, MAX_XATTR_VALUE};
use shoal_format::lock::Intent;
use shoal_format::pieces::{self, PIECE_BYTES, TARGET_XATTR};
use shoal_format::tag::{Change, NAMELESS_XATTR, XATTR_PREFIX};
use shoal_format::{Ino, Key, KeyRange, Tag};

use super::access::is_acl;
use super::file::DESTROY_STEP;
use super::{ACCESS_ACL, Actor, File, SET_GID};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// Whether an attribute that is being set must be there already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Existing {
    Either,
    Required,
    Forbidden,
}

/// The attributes with items of their own that a listing needs at once.
const LIST_STEP: usize = 8;

const NAMESPACES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];

impl File {
    pub fn xattr(&self, txn: &Txn, name: &[u8]) -> Step<Option<Vec<u8>>> {
        Ok(match self.xattrs.get(name) {
            Some(value) => Some(value.to_vec()),
            None if self.spilled_names == 0 => None,
            None => self.spilled_xattr(txn, name)?,
        })
    }

    fn spilled_xattr(&self, txn: &Txn, name: &[u8]) -> Step<Option<Vec<u8>>> {
        let Some(mut value) = txn.get(&Key::xattr(self.ino, name))?.map(|first| first.to_vec()) else {
            return Ok(None);
        };
        if value.len() == PIECE_BYTES {
            for key in self.later_pieces(txn, name)? {
                let Some(piece) = txn.get(&key)? else { break };
                value.extend_from_slice(&piece);
            }
        }
        Ok(Some(value))
    }

    /// Their keys, once what is under them all is at hand. Key by key, each would cost a round trip.
    fn later_pieces<'n>(&self, txn: &Txn, name: &'n [u8]) -> Step<impl Iterator<Item = Key> + use<'n>> {
        txn.scan(&pieces::later_range(self.ino, name), usize::MAX)?;
        Ok(pieces::later_keys(self.ino, name))
    }

    /// [`File::put_xattr`], but an ACL changes the mode too.
    pub fn set_xattr(&mut self, txn: &mut Txn, name: &[u8], value: Option<&[u8]>) -> Step<()> {
        if is_acl(name) { self.set_acl(txn, name, value) } else { self.put_xattr(txn, name, value) }
    }

    /// Sets an attribute, or with `None` removes it. The caller stores the inode.
    pub fn put_xattr(&mut self, txn: &mut Txn, name: &[u8], value: Option<&[u8]>) -> Step<()> {
        let old = self.xattr(txn, name)?;
        if old.as_deref() == value {
            return Ok(());
        }
        for (value, change) in [(old.as_deref(), Change::Removed), (value, Change::Added)] {
            if let Some(tag) = value.and_then(|value| Tag::of_xattr(name, value)).transpose()?
                && self.is_indexed()
            {
                txn.index(tag, self.ino, change);
                if self.nlink == 0 {
                    // These cancel, but tell this node's own searches that the file is not to be found.
                    txn.index(Tag::NAMELESS, self.ino, Change::Removed);
                    txn.index(Tag::NAMELESS, self.ino, Change::Added);
                }
            }
        }

        let (key, listed) = (Key::xattr(self.ino, name), name.len() as u32 + 1);
        if self.xattrs.get(name).is_some() {
            self.xattrs.remove(name);
        } else if let Some(old) = &old {
            if old.len() > PIECE_BYTES {
                for key in self.later_pieces(txn, name)? {
                    if txn.get(&key)?.is_some() {
                        txn.delete(key)?;
                    }
                }
            }
            txn.delete(key)?;
            self.spilled_names -= listed;
        }
        let Some(value) = value else { return Ok(()) };
        if (self.xattrs.bytes() + name.len() + value.len()) as u64 <= txn.state.settings.inline_xattr_bytes {
            self.xattrs.insert(name, value);
        } else {
            self.put_pieces(txn, name, value)?;
            self.spilled_names += listed;
        }
        if self.xattrs.bytes() + self.spilled_names as usize > MAX_XATTR_NAMES {
            Err(Error::NoSpace.into())
        } else {
            Ok(())
        }
    }

    /// Writes the items of an attribute that isn't in the inode, and has no later pieces yet.
    pub(crate) fn put_pieces(&self, txn: &mut Txn, name: &[u8], value: &[u8]) -> Step<()> {
        let (first, rest) = value.split_at(value.len().min(PIECE_BYTES));
        txn.put(Key::xattr(self.ino, name), first)?;
        if !rest.is_empty() {
            for (key, piece) in self.later_pieces(txn, name)?.zip(rest.chunks(PIECE_BYTES)) {
                txn.put(key, piece)?;
            }
        }
        Ok(())
    }

    fn spilled_tags(&self) -> KeyRange {
        Key::xattr(self.ino, XATTR_PREFIX)..Key::xattr(self.ino, b"user.tag/")
    }

    /// For a file that is losing its last name. The caller stores the inode.
    pub fn hide_from_searches(&mut self, txn: &mut Txn) -> Step<()> {
        if self.spilled_names == 0 || txn.scan(&self.spilled_tags(), DESTROY_STEP + 1)?.len() <= DESTROY_STEP
        {
            return self.index_all(txn, Change::Removed);
        }
        self.xattrs.insert(NAMELESS_XATTR, b"");
        txn.index(Tag::NAMELESS, self.ino, Change::Added);
        Ok(())
    }

    /// Puts all the file's tags into the index, or takes them out.
    pub fn index_all(&self, txn: &mut Txn, change: Change) -> Step<()> {
        let tags = self.spilled_tags();
        let spilled = if self.spilled_names > 0 { txn.scan(&tags, usize::MAX)? } else { Vec::new() };
        let all = self.xattrs.iter().chain(spilled.iter().map(|(key, value)| (&key.rest[..], &value[..])));
        for tag in all.filter_map(|(name, value)| Tag::of_xattr(name, value)) {
            txn.index(tag?, self.ino, change);
        }
        Ok(())
    }
}

pub fn check_xattr(name: &[u8], value: &[u8]) -> Result<()> {
    if value.len() > MAX_XATTR_VALUE { Err(Error::AttributeTooLarge) } else { check_name(name) }
}

fn check_name(name: &[u8]) -> Result<()> {
    match NAMESPACES.iter().find_map(|namespace| name.strip_prefix(*namespace)) {
        _ if name.len() > MAX_NAME => Err(Error::NameTooLong),
        Some(rest) if rest.is_empty() || rest.contains(&0) => Err(Error::Invalid("an attribute's name")),
        None if !is_acl(name) => Err(Error::Unsupported),
        _ => Ok(()),
    }
}

impl Node {
    pub async fn get_xattr(&self, ino: Ino, name: &[u8]) -> Result<Vec<u8>> {
        check_name(name)?;
        let mut _listed = None;
        if is_acl(name) {
            _listed = Some(Box::pin(self.core.list_for_kernel(ino, &[crate::Keeps::Acls])).await?);
            Box::pin(self.core.wait_for_room_for_acls()).await?;
        }
        let found = self.core.transact(Effect::Reads, |txn| {
            if is_acl(name) {
                txn.afterwards(|state, ino| state.promise_acls(ino), ino);
            } else {
                // The kernel asks for capabilities under the inode's lock, which a turn may be waiting for.
                txn.join_turn(ino);
            }
            File::load(txn, ino, Intent::Pass)?.xattr(txn, name)
        });
        found.await?.ok_or(Error::NoAttribute)
    }

    /// The values come with the names, and may be far more than the cache holds. So once they are many, the names that
    /// have been passed are kept from one run of the transaction to the next. The lock stays pinned in between.
    pub async fn list_xattrs(&self, ino: Ino) -> Result<Vec<Vec<u8>>> {
        let (mut kept, mut left) = (Vec::new(), pieces::first_range(ino));
        let listing = self.core.transact(Effect::Reads, |txn| {
            let file = File::load(txn, ino, Intent::Pass)?;
            let mut names = Vec::from_iter(file.xattrs.iter().map(|(name, _)| name.to_vec()));
            let (mut keys, mut bytes) = (left.clone(), 0);
            if file.spilled_names == 0 {
                return Ok(names);
            }
            loop {
                let some = txn.scan(&keys, LIST_STEP)?;
                names.extend(some.iter().map(|(key, _)| key.rest.to_vec()));
                let Some((last, _)) = some.get(LIST_STEP - 1) else { break };
                keys.start = last.next();
                bytes += some.iter().map(|(_, value)| value.len() as u64).sum::<u64>();
                if !kept.is_empty() || bytes > txn.state.settings.item_cache_bytes / 8 {
                    kept.append(&mut names);
                    left = keys.clone();
                }
            }
            Ok(names)
        });
        let mut names = listing.await?;
        if !kept.is_empty() {
            // Each run has added those in the inode.
            names.append(&mut kept);
            names.sort();
            names.dedup();
        }
        names.retain(|name| ![NAMELESS_XATTR, TARGET_XATTR].contains(&&name[..]));
        Ok(names)
    }

    pub async fn set_xattr(&self, ino: Ino, name: &[u8], value: &[u8], existing: Existing) -> Result<()> {
        self.change_xattr(Actor::ROOT, ino, name, Some(value), existing, false).await
    }

    /// With `drop_set_gid`, the kernel has found that an ACL's setter isn't in the file's group.
    pub async fn set_xattr_as(
        &self,
        actor: &Actor,
        ino: Ino,
        (name, value): (&[u8], &[u8]),
        existing: Existing,
        drop_set_gid: bool,
    ) -> Result<()> {
        self.change_xattr(actor, ino, name, Some(value), existing, drop_set_gid).await
    }

    pub async fn remove_xattr(&self, ino: Ino, name: &[u8]) -> Result<()> {
        self.remove_xattr_as(Actor::ROOT, ino, name).await
    }

    pub async fn remove_xattr_as(&self, actor: &Actor, ino: Ino, name: &[u8]) -> Result<()> {
        let existing = if is_acl(name) { Existing::Either } else { Existing::Required };
        self.change_xattr(actor, ino, name, None, existing, false).await
    }

    /// Gives a file the tag `key=value`, in place of any other value that it has for `key`.
    pub async fn set_tag(&self, ino: Ino, key: &[u8], value: &[u8]) -> Result<()> {
        let name: smallvec::SmallVec<[u8; 64]> = XATTR_PREFIX.iter().chain(key).copied().collect();
        self.set_xattr(ino, &name, value, Existing::Either).await
    }

    async fn change_xattr(
        &self,
        actor: &Actor,
        ino: Ino,
        name: &[u8],
        value: Option<&[u8]>,
        existing: Existing,
        drop_set_gid: bool,
    ) -> Result<()> {
        check_xattr(name, value.unwrap_or_default())?;
        let effect = if value.is_some() { Effect::Adds } else { Effect::Deletes };
        let changing = self.core.transact(effect, |txn| {
            let mut file = File::load(txn, ino, Intent::Write)?;
            file.touch(txn)?;
            actor.check_xattr(txn, &file, name, value.is_some())?;
            txn.touched_by = name.starts_with(b"user.").then_some((ino, actor.thread));
            let may_drop = name == ACCESS_ACL && value.is_some() && file.mode & SET_GID != 0;
            if may_drop && (drop_set_gid || !actor.keeps_set_gid(txn, &file)?) {
                file.mode &= !SET_GID;
            }
            match existing {
                Existing::Required if file.xattr(txn, name)?.is_none() => {
                    return Err(Error::NoAttribute.into());
                }
                Existing::Forbidden if file.xattr(txn, name)?.is_some() => return Err(Error::Exists.into()),
                _ => file.set_xattr(txn, name, value)?,
            }
            file.store(txn)
        });
        changing.await?;
        if name == ACCESS_ACL { self.searches_know(ino).await.map(drop) } else { Ok(()) }
    }
}
