//! Makes and describes many files in one call, for `shoal copy`.
//!
//! A file is made with its contents, owner, times and attributes in one transaction. So no reader, on any node, sees
//! less than all of it, and no crash leaves less. No name is replaced, and no link is followed.
//!
//! No kernel has judged these calls. Only what is plainly allowed is done, and the caller takes the rest to the mount.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::{Ino, Key, Timestamp};

use super::access::{is_acl, is_valid_acl};
use super::bulk::{are_near, distinct};
use super::names::vacancy;
use super::xattrs::check_xattr;
use super::{ACCESS_ACL, Caller, DEFAULT_ACL, File, New, Tagger};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// A file with more attributes, or more bytes of them, is neither made nor described here.
const MAX_XATTRS: usize = 64;
const MAX_XATTR_BYTES: usize = 8 << 10;

/// Names in some directories, each with a `T`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Named<T> {
    /// Their paths, which have no `.` or `..`. The top's is empty.
    pub dirs: Vec<Bytes>,
    /// Each starts with its directory's place in `dirs`.
    pub names: Vec<(usize, Bytes, T)>,
}

/// All that a copy has of its original.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WholeFile {
    pub file_type: FileType,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Of access and modification.
    pub times: [Timestamp; 2],
    /// With its ACLs. It inherits none.
    pub xattrs: Vec<(Bytes, Bytes)>,
    /// Or a link's target.
    pub contents: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Description {
    Missing,
    /// Its `contents` are empty, unless it is a link.
    Present {
        file: WholeFile,
        ino: Ino,
        size: u64,
        links: u32,
        ctime: Timestamp,
    },
    /// It takes the usual calls to find out.
    Unknown,
}

/// On whose behalf files are made, where no kernel has checked.
pub struct Importer {
    pub rights: Tagger,
    /// Whether it may give files away, change those of others, and see `trusted.` attributes.
    pub is_root: bool,
}

impl Importer {
    fn check_making(&self, file: &WholeFile) -> Result<()> {
        let Caller { uid, groups, .. } = &self.rights.caller;
        let is_link = file.file_type == FileType::Symlink;
        let is_plain = |name: &[u8]| !is_link && (name.starts_with(b"user.") || is_acl(name));
        let is_sound = match file.file_type {
            FileType::Regular => true,
            FileType::Directory => file.contents.is_empty(),
            FileType::Symlink => !file.contents.is_empty() && !file.contents.contains(&0),
            _ => false,
        };
        let is_allowed = is_sound
            && (self.is_root || file.uid == *uid && groups.contains(&file.gid))
            && ![file.uid, file.gid].contains(&u32::MAX)
            && file.times.into_iter().all(is_time)
            && are_few(&file.xattrs)
            && file
                .xattrs
                .iter()
                .all(|(name, value)| is_plain(name) && (!is_acl(name) || is_valid_acl(value)));
        if is_allowed { Ok(()) } else { Err(Error::NotPermitted) }
    }

    fn make(&self, txn: &mut Txn, Key { ino: dir, rest: name, .. }: &Key, wanted: &WholeFile) -> Step<()> {
        self.check_making(wanted)?;
        let (mut parent, key) = vacancy(txn, *dir, name)?;
        if !self.rights.writes_everything {
            self.rights.check(txn, &parent, Caller::WRITE | Caller::SEARCH)?;
        }
        let new = match wanted.file_type {
            FileType::Symlink => New::symlink(&wanted.contents),
            other => New { contents: &wanted.contents, ..New::of(other, wanted.mode) },
        };
        let mut file = File::make(txn, &parent, name, &new)?;
        // It has nothing of its directory's.
        (file.mode, file.uid, file.gid) = (new.mode & 0o7777, wanted.uid, wanted.gid);
        [ACCESS_ACL, DEFAULT_ACL].into_iter().try_for_each(|acl| file.put_xattr(txn, acl, None))?;
        for (name, value) in &wanted.xattrs {
            check_xattr(name, value)?;
            file.set_xattr(txn, name, Some(value))?;
        }
        [file.atime, file.mtime] = wanted.times;
        parent.stamp(txn, file.is_dir().into())?;
        txn.put(key, &file.entry())?;
        file.store(txn)
    }

    fn describe(&self, txn: &mut Txn, ino: Ino) -> Step<Description> {
        let file = File::load(txn, ino, Intent::Pass)?;
        let spilled = match file.spilled_names {
            0 => Vec::new(),
            _ => txn.scan(&pieces::first_range(ino), MAX_XATTRS + 1)?,
        };
        if (file.xattrs.bytes() > 0 || !spilled.is_empty()) && !self.rights.caller.reads_everything {
            self.rights.check(txn, &file, Caller::READ)?;
        }
        let mtime = file.attr(txn).mtime;
        Ok(self.description(
            ino,
            &file,
            mtime,
            spilled.iter().map(|(key, value)| (&key.rest[..], &value[..])),
        ))
    }

    pub(super) fn description<'a>(
        &self,
        ino: Ino,
        inode: &'a Inode,
        mtime: Timestamp,
        spilled: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Description {
        let own = |(name, value)| (Bytes::copy_from_slice(name), Bytes::copy_from_slice(value));
        let mut xattrs = Vec::from_iter(inode.xattrs.iter().chain(spilled).map(own));
        // A long value, or a long link's target, goes on in further items.
        if !are_few(&xattrs) || xattrs.iter().any(|(_, value)| value.len() >= PIECE_BYTES) {
            return Description::Unknown;
        }
        // The volume keeps some for itself, whose names have no namespace.
        xattrs.retain(|(name, _)| name.contains(&b'.') && (self.is_root || !name.starts_with(b"trusted.")));
        let Inode { file_type, mode, uid, gid, size, nlink, atime, ctime, .. } = *inode;
        let contents =
            if file_type == FileType::Symlink { Bytes::copy_from_slice(&inode.inline) } else { Bytes::new() };
        let file = WholeFile { file_type, mode, uid, gid, times: [atime, mtime], xattrs, contents };
        Description::Present { file, ino, size, links: nlink, ctime }
    }

    fn set_times(&self, txn: &mut Txn, ino: Ino, times: [Timestamp; 2]) -> Step<()> {
        let mut dir = File::load_dir(txn, ino, Intent::Write)?;
        if !(self.is_root || dir.uid == self.rights.caller.uid) || !times.into_iter().all(is_time) {
            return Err(Error::NotPermitted.into());
        }
        dir.touch(txn)?;
        [dir.atime, dir.mtime] = times;
        dir.store(txn)
    }
}

fn are_few(xattrs: &[(Bytes, Bytes)]) -> bool {
    xattrs.len() <= MAX_XATTRS
        && xattrs.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() <= MAX_XATTR_BYTES
}

/// Whether `stat` could give it.
fn is_time(time: Timestamp) -> bool {
    i64::try_from(time.0.div_euclid(1_000_000_000)).is_ok()
}

impl Node {
    /// Makes regular files, directories and symbolic links beneath `top`, and says of each whether it did.
    pub async fn make_whole(&self, top: Ino, files: &Named<WholeFile>, by: &Importer) -> Vec<bool> {
        let make = |txn: &mut Txn, key: &Key, at: usize| by.make(txn, key, &files.names[at].2);
        let outcomes = self.at_each_name(top, files, by, Effect::Adds, make).await;
        outcomes.iter().map(Result::is_ok).collect()
    }

    /// What `lstat`, `readlink` and `getxattr` would say of each name. Each is as of some moment during the call.
    pub async fn describe(&self, top: Ino, names: &Named<()>, by: &Importer) -> Vec<Description> {
        let describe = |txn: &mut Txn, ino, _| by.describe(txn, ino);
        let outcomes = self.at_each_file(top, names, by, Effect::Reads, describe).await.into_iter();
        let failed =
            |error| if error == Error::NotFound { Description::Missing } else { Description::Unknown };
        outcomes.map(|outcome| outcome.unwrap_or_else(failed)).collect()
    }

    /// Sets directories' times of access and modification, and says of each whether it did.
    pub async fn set_directory_times(
        &self,
        top: Ino,
        dirs: &Named<[Timestamp; 2]>,
        by: &Importer,
    ) -> Vec<bool> {
        let set = |txn: &mut Txn, ino, at: usize| by.set_times(txn, ino, dirs.names[at].2);
        self.at_each_file(top, dirs, by, Effect::Adds, set).await.iter().map(Result::is_ok).collect()
    }

    /// Runs `body` with each name's key and place.
    async fn at_each_name<T, R: Clone>(
        &self,
        top: Ino,
        Named { dirs, names }: &Named<T>,
        by: &Importer,
        effect: Effect,
        body: impl Fn(&mut Txn, &Key, usize) -> Step<R>,
    ) -> Vec<Result<R>> {
        let paths = Vec::from_iter(dirs.iter().map(|path| &path[..]).filter(|path| !path.is_empty()));
        let mut found = self.follow_all(top, &paths, &by.rights).await.into_iter();
        let find = |path: &Bytes| if path.is_empty() { Ok(top) } else { found.next().expect("each has one") };
        let dirs = Vec::from_iter(dirs.iter().map(find));
        let wanted = names.iter().map(|(dir, name, _)| match dirs.get(*dir) {
            _ if name.len() > shoal_format::limits::MAX_NAME => Err(Error::NameTooLong),
            Some(dir) => Ok((dir.clone()?, &name[..])),
            None => Err(Error::Invalid("no such directory was named")),
        });
        let key = |(dir, name)| Key::entry(dir, name);
        self.at_each(wanted.collect(), key, |a, b| a.ino == b.ino, effect, body).await
    }

    /// Runs `body` with the file that each name leads to, and its place.
    async fn at_each_file<T, R: Clone>(
        &self,
        top: Ino,
        names: &Named<T>,
        by: &Importer,
        effect: Effect,
        body: impl Fn(&mut Txn, Ino, usize) -> Step<R>,
    ) -> Vec<Result<R>> {
        let look_up = |txn: &mut Txn, key: &Key, _| by.rights.look_up(txn, key).map(|Entry { ino, .. }| ino);
        let files = self.at_each_name(top, names, by, Effect::Reads, look_up).await;
        self.at_each(files, Key::inode, are_near, effect, |txn, key, at| body(txn, key.ino, at)).await
    }

    /// Those of `wanted` that are equal share the outcome of the first.
    async fn at_each<W: Ord + Copy, R: Clone>(
        &self,
        wanted: Vec<Result<W>>,
        key: impl Fn(W) -> Key,
        are_neighbours: impl Fn(&Key, &Key) -> bool,
        effect: Effect,
        body: impl Fn(&mut Txn, &Key, usize) -> Step<R>,
    ) -> Vec<Result<R>> {
        let (origins, good): (Vec<_>, Vec<_>) =
            wanted.iter().enumerate().filter_map(|(at, it)| Some((at, *it.as_ref().ok()?))).unzip();
        let (keys, places) = distinct(&good, key);
        let mut firsts = vec![0; keys.len()];
        places.iter().zip(origins).rev().for_each(|(place, origin)| firsts[*place] = origin);
        let run = |txn: &mut Txn, key: &Key| {
            body(txn, key, firsts[keys.element_offset(key).expect("it is one of them")])
        };
        let outcomes = self.core.in_clusters(&keys, are_neighbours, effect, run).await;
        let mut outcomes = places.into_iter().map(|place| outcomes[place].clone());
        wanted.into_iter().map(|it| it.and_then(|_| outcomes.next().expect("each has one"))).collect()
    }
}
