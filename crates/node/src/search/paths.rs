//! From inode numbers to paths, by the inodes' ways back to their names.
//!
//! A batch is read a level at a time, all in one view of the volume, so each path is one that the
//! file really had at one moment.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use shoal_format::inode::{FileType, Head, Inode};
use shoal_format::key::range;
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::wire::{Call, Reply, View};
use shoal_format::{Filter, Ino, Key, KeyRange, Kind, Tag};
use shoal_tree::Layers;
use smallvec::SmallVec;

use super::Hit;
use super::sifter::Sifter;
use crate::fs::ACCESS_ACL;
use crate::state::Core;
use crate::{Caller, Error, Result};

/// Inodes this close are located as one range.
const NEAR: u64 = 64;

/// The directories that have been asked for.
type Seen = std::collections::HashSet<Ino, FixedState>;
/// The levels of directories nearest the root are remembered, as far as they have no more than this in all.
const TOP_DIRECTORIES: usize = 8;

/// Only looked up, never iterated. `None` is a file that is gone.
pub type Inodes = std::collections::HashMap<Ino, Option<Known>, FixedState>;

/// What is kept of an inode that has a name. A long answer has millions, so it is no more than is needed.
pub struct Known {
    pub parent: Ino,
    name: SmallVec<[u8; 32]>,
    has_other_names: bool,
    /// Only if the sifter has to judge it.
    whole: Option<Box<Inode>>,
}

impl Known {
    pub fn decode(value: Option<&[u8]>, sifter: &Sifter) -> Result<Option<Self>> {
        let Some(value) = value else { return Ok(None) };
        let Head { file_type, nlink, parent, name, .. } = Head::decode(value)?;
        let is_judged = sifter.caller.uid != 0 || sifter.trial.is_some();
        let whole = is_judged.then(|| Inode::decode(value).map(Box::new)).transpose()?;
        let has_other_names = nlink > 1 && file_type != FileType::Directory;
        Ok((nlink > 0).then(|| Self { parent, name: SmallVec::from_slice(name), has_other_names, whole }))
    }

    pub fn has_spilled(&self) -> bool {
        self.whole.as_ref().is_some_and(|inode| inode.spilled_names > 0)
    }
}

pub struct Batch<'a> {
    core: &'a Core,
    sifter: &'a Sifter<'a>,
    /// Fixed by the first read.
    pub view: Option<View>,
    inodes: Inodes,
    /// Those that didn't fit their inodes.
    acls: BTreeMap<Ino, bytes::Bytes>,
    /// Directories' paths, each ending in a slash. `None` if the caller can't get into it.
    dirs: std::collections::HashMap<Ino, Option<Vec<u8>>, FixedState>,
    /// Those that are the sifter's directory, or below it.
    inside: Seen,
}

impl<'a> Batch<'a> {
    /// `inodes` are laid over the view.
    pub fn new(core: &'a Core, sifter: &'a Sifter<'a>, inodes: Inodes) -> Self {
        let (view, acls, dirs, inside) = Default::default();
        Self { core, sifter, view, inodes, acls, dirs, inside }
    }

    pub async fn resolve(&mut self, inos: &[Ino]) -> Result<Vec<Hit>> {
        // Most paths start alike. Asking for the last batch's top directories along with the hits
        // saves a level's round trips for each of them.
        let mut level = self.core.with(|state| state.top_directories.clone());
        level.push(Ino::ROOT);
        let dirs = level.iter().copied().collect();
        level.extend(inos);
        level.sort_unstable();
        level.dedup();
        self.inodes.reserve(level.len() + level.len() / 8);
        self.load_with_ancestors(level, dirs).await?;

        let passed = match self.sifter.trial {
            Some(filter) => Some(self.try_on(filter, inos).await?),
            None => None,
        };
        let inos = passed.as_deref().unwrap_or(inos);

        let mut hits = Vec::with_capacity(inos.len());
        for &ino in inos {
            let Some(inode) = self.inodes[&ino].as_ref().filter(|inode| self.may(Caller::READ, ino, inode))
            else {
                continue;
            };
            let (parent, has_other_names) = (inode.parent, inode.has_other_names);
            let name = SmallVec::<[u8; 32]>::from_slice(&inode.name);
            self.enter(parent)?;
            let path = match self.path_of(parent) {
                _ if ino == Ino::ROOT => self.sifter.under.is_none().then(|| b".".to_vec()),
                Some(dir) => Some([dir, &name].concat()),
                None if has_other_names => self.other_path(ino).await?,
                None => None,
            };
            hits.extend(
                path.map(|path| Hit { ino, path: if self.sifter.paths { path } else { Vec::new() } }),
            );
        }
        let depth = |path: &Vec<u8>| path.iter().filter(|byte| **byte == b'/').count();
        let mut dirs: Vec<_> =
            self.dirs.iter().filter_map(|(ino, path)| Some((depth(path.as_ref()?), *ino))).collect();
        dirs.sort_unstable();
        let too_deep = dirs.get(TOP_DIRECTORIES).map_or(usize::MAX, |(depth, _)| *depth);
        let top = dirs.into_iter().take_while(|(depth, _)| *depth < too_deep).map(|(_, ino)| ino).collect();
        self.core.with(|state| state.top_directories = top);
        Ok(hits)
    }

    /// Those of `inos`, which are loaded, for whose tags the filter holds. Only a regular file passes with
    /// none of the filter's keys, or `not` would find every directory.
    async fn try_on(&mut self, filter: &Filter, inos: &[Ino]) -> Result<Vec<Ino>> {
        let names: BTreeSet<_> =
            filter.conditions().iter().map(|condition| [XATTR_PREFIX, condition.key()].concat()).collect();
        let has_spilled = |ino: &&Ino| self.inodes[ino].as_ref().is_some_and(Known::has_spilled);
        let keys: Vec<_> = inos
            .iter()
            .filter(has_spilled)
            .flat_map(|&ino| names.iter().map(move |name| Key::xattr(ino, name)))
            .collect();
        let values = self.get(keys.clone(), &Seen::default()).await?;
        let passes = |ino: &Ino| {
            let Some(Known { whole: Some(inode), .. }) = &self.inodes[ino] else { return false };
            let value = |name: &Vec<u8>| {
                let spilled = || values[keys.binary_search(&Key::xattr(*ino, name)).ok()?].1.as_deref();
                Tag::of_xattr(name, inode.xattrs.get(name).or_else(spilled)?)?.ok()
            };
            let tags: Vec<Tag> = names.iter().filter_map(value).collect();
            filter.accepts(&tags) && (inode.file_type == FileType::Regular || !tags.is_empty())
        };
        Ok(inos.iter().copied().filter(passes).collect())
    }

    /// The path of a directory that has been entered, if hits in it count.
    fn path_of(&self, dir: Ino) -> Option<&[u8]> {
        self.dirs[&dir].as_deref().filter(|_| self.sifter.under.is_none() || self.inside.contains(&dir))
    }

    fn may(&self, wanted: u16, ino: Ino, known: &Known) -> bool {
        let Some(inode) = &known.whole else { return self.sifter.caller.uid == 0 };
        let acl = || inode.xattrs.get(ACCESS_ACL).or(self.acls.get(&ino).map(|acl| &acl[..]));
        self.sifter.caller.uid == 0 || self.sifter.caller.may(wanted, inode, acl())
    }

    /// Works out the path of `dir`, whose ancestors are loaded.
    fn enter(&mut self, dir: Ino) -> Result<()> {
        let mut chain = vec![];
        let mut at = dir;
        while !self.dirs.contains_key(&at) {
            let inode =
                self.inodes[&at].as_ref().filter(|_| chain.len() <= self.inodes.len()).ok_or(Error::Stale)?;
            chain.push((at, inode));
            if at == Ino::ROOT {
                break;
            }
            at = inode.parent;
        }
        for (ino, inode) in chain.into_iter().rev() {
            let path = match ino {
                Ino::ROOT => Some(Vec::new()),
                _ => self.dirs[&inode.parent].as_ref().map(|above| [above, &inode.name[..], b"/"].concat()),
            };
            let path = path.filter(|_| self.may(Caller::SEARCH, ino, inode));
            self.dirs.insert(ino, path);
            if self.sifter.under == Some(ino) || self.inside.contains(&inode.parent) {
                self.inside.insert(ino);
            }
        }
        Ok(())
    }

    /// A path that the caller can follow, for a file whose first name it can't, or isn't looking under.
    async fn other_path(&mut self, ino: Ino) -> Result<Option<Vec<u8>>> {
        let mut keys = range::kind(ino, Kind::Link);
        let layers = self.locate(vec![keys.clone()]).await?;
        while !keys.is_empty() {
            let (covered, links) = layers.scan(&self.core.volume, &keys, &keys.end, 256).await?;
            for (link, _) in links {
                let (parent, name) = link.as_link()?;
                self.load_with_ancestors(vec![parent], Seen::default()).await?;
                self.enter(parent)?;
                if let Some(dir) = self.path_of(parent) {
                    return Ok(Some([dir, name].concat()));
                }
            }
            keys.start = covered.end;
        }
        Ok(None)
    }

    async fn load_with_ancestors(&mut self, mut level: Vec<Ino>, mut seen: Seen) -> Result<()> {
        while !level.is_empty() {
            let missing =
                level.iter().filter(|ino| !self.inodes.contains_key(ino)).map(|ino| Key::inode(*ino));
            for (ino, value) in self.get(missing.collect(), &seen).await? {
                self.inodes.insert(ino, Known::decode(value.as_deref(), self.sifter)?);
            }
            let loaded = || level.iter().filter_map(|ino| Some((*ino, self.inodes[ino].as_ref()?)));
            let judged = loaded().take_while(|_| self.sifter.caller.uid != 0);
            let spilled = judged.filter(|(_, inode)| inode.has_spilled());
            let acls = spilled.map(|(ino, _)| Key::xattr(ino, ACCESS_ACL)).collect();
            let mut parents: Vec<Ino> = loaded().map(|(_, inode)| inode.parent).collect();
            parents.dedup();
            parents.retain(|parent| seen.insert(*parent));
            parents.sort_unstable();
            level = parents;
            let acls = self.get(acls, &seen).await?;
            self.acls.extend(acls.into_iter().filter_map(|(ino, acl)| Some((ino, acl?))));
        }
        Ok(())
    }

    /// The values of sorted keys, each with its inode.
    async fn get(&mut self, keys: Vec<Key>, dirs: &Seen) -> Result<Vec<(Ino, Option<bytes::Bytes>)>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        // Between two directories lie their entries, which every waiting run may touch.
        let clusters = keys.chunk_by(|a, b| b.ino.0 - a.ino.0 <= NEAR && !dirs.contains(&a.ino));
        let layers =
            self.locate(clusters.map(|near| near[0].clone()..near[near.len() - 1].next()).collect()).await?;
        let values = layers.get_many(&self.core.volume, &keys).await?;
        Ok(keys.iter().map(|key| key.ino).zip(values).collect())
    }

    async fn locate(&mut self, ranges: Vec<KeyRange>) -> Result<Layers> {
        match self.core.call(Call::Locate { ranges, view: self.view.clone() }).await? {
            Reply::Located { view, runs, leaves } => {
                Ok(Layers { main: self.view.insert(view).main.clone(), runs, leaves })
            }
            Reply::Busy => Err(Error::Retry),
            _ => Err(Error::unexpected()),
        }
    }
}
