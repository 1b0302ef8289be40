//! From inode numbers to paths, by the inodes' ways back to their names.
//!
//! A batch is read a level at a time, all in one view of the volume, so each path is one that the
//! file really had at one moment. What this node has changed but not committed is laid over it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use shoal_disk::Error::Mismatch;
use shoal_env::Mark;
use shoal_format::inode::{FileType, Inode};
use shoal_format::key::range;
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::wire::{Call, Reply, View};
use shoal_format::{Filter, Ino, Key, KeyRange, Kind, Malformed, Tag};
use shoal_tree::Layers;
use tracing::error;

use super::Hit;
use crate::fs::ACCESS_ACL;
use crate::state::{Core, State};
use crate::{Caller, Error, Result};

/// Inodes this close are located as one range.
const NEAR: u64 = 64;

/// The directories that have been asked for.
type Seen = std::collections::HashSet<Ino, FixedState>;
/// The levels of directories nearest the root are remembered, as far as they have no more than this in all.
const TOP_DIRECTORIES: usize = 8;

/// Only looked up, never iterated. `None` is a file that is gone.
type Inodes = std::collections::HashMap<Ino, Option<Inode>, FixedState>;

/// What only a file's inode, and those above it, can tell.
pub struct Sieve<'a> {
    pub caller: &'a Caller,
    pub under: Option<Ino>,
    /// To be tried on the tags in the inode.
    pub trial: Option<&'a Filter>,
    pub paths: bool,
}

impl Sieve<'_> {
    /// The hits among `inos`, which are sorted.
    pub async fn sift(&self, core: &Core, inos: &[Ino]) -> Result<Vec<Hit>> {
        if self.paths || self.caller.uid != 0 || self.under.is_some() || self.trial.is_some() {
            resolve(core, inos, self).await
        } else {
            Ok(inos.iter().map(|&ino| Hit { ino, path: Vec::new() }).collect())
        }
    }
}

/// The hits among `inos` that still exist, and that the caller may know of.
async fn resolve(core: &Core, inos: &[Ino], sieve: &Sieve<'_>) -> Result<Vec<Hit>> {
    let mut patching = true;
    let mut suspect = None;
    for _ in 0..=core.settings.search_restarts {
        // Taken before the view, so that whatever has left the open set by then is in the view.
        let patched = if patching { core.with(|state| uncommitted(state, inos)) } else { Ok(None) }?;
        // Attributes that have spilled are not in the patch.
        let has_spilled = |inodes: &Inodes| {
            inos.iter().any(|ino| inodes.get(ino).into_iter().flatten().any(|inode| inode.spilled_names > 0))
        };
        let patched = patched.filter(|inodes| sieve.trial.is_none() || !has_spilled(inodes));
        if patched.is_none() {
            core.sync().await?;
        }
        let is_patched = patched.as_ref().is_some_and(|inodes| !inodes.is_empty());
        let mut batch = Batch {
            core,
            sieve,
            view: None,
            inodes: patched.unwrap_or_default(),
            acls: BTreeMap::new(),
            dirs: Default::default(),
            inside: Seen::default(),
        };
        match batch.resolve(inos).await {
            // A directory that our patch leads to is no longer in the view.
            Err(Error::Stale) if is_patched => patching = false,
            Err(Error::Stale) => return Err(Malformed("chain of directories").into()),
            // Only a merge frees pages.
            Err(Error::Disk(Mismatch(ptr))) => {
                let main = batch.view.map(|view| view.main.through);
                if suspect.replace(main) == Some(main) {
                    error!("the page at {ptr:?} is damaged; run `shoal check`");
                    return Err(Mismatch(ptr).into());
                }
                core.refresh().await?;
            }
            Err(Error::Retry) => {}
            done => return done,
        }
        core.env.mark(Mark::SearchRestarted);
    }
    Err(Error::Retry)
}

/// The uncommitted inodes among `inos` and above them. `None` if our changes go beyond that.
///
/// Short of moving a directory, nothing that we do changes the path of a file whose own inode we
/// haven't changed.
fn uncommitted(state: &State, inos: &[Ino]) -> Result<Option<Inodes>> {
    state.check_alive()?;
    if state.items.uncommitted().any(|changes| changes.reshapes) {
        return Ok(None);
    }
    let mut inodes = Inodes::default();
    for mut ino in inos.iter().copied() {
        while !inodes.contains_key(&ino)
            && let Some(value) = state.items.changed(&Key::inode(ino))
        {
            let inode = value.as_deref().map(Inode::decode).transpose()?.filter(|inode| inode.nlink > 0);
            let parent = inode.as_ref().map_or(ino, |inode| inode.parent);
            inodes.insert(std::mem::replace(&mut ino, parent), inode);
        }
    }
    Ok(Some(inodes))
}

struct Batch<'a> {
    core: &'a Core,
    sieve: &'a Sieve<'a>,
    /// Fixed by the first read.
    view: Option<View>,
    inodes: Inodes,
    /// Those that didn't fit their inodes.
    acls: BTreeMap<Ino, bytes::Bytes>,
    /// Directories' paths, each ending in a slash. `None` if the caller can't get into it.
    dirs: std::collections::HashMap<Ino, Option<Vec<u8>>, FixedState>,
    /// Those that are the sieve's directory, or below it.
    inside: Seen,
}

impl Batch<'_> {
    async fn resolve(&mut self, inos: &[Ino]) -> Result<Vec<Hit>> {
        // Most paths start alike. Asking for the last batch's top directories along with the hits
        // saves a level's round trips for each of them.
        let mut level = self.core.with(|state| std::mem::take(&mut state.top_directories));
        level.push(Ino::ROOT);
        let dirs = level.iter().copied().collect();
        level.extend(inos);
        level.sort_unstable();
        level.dedup();
        self.load_with_ancestors(level, dirs).await?;

        let passed = match self.sieve.trial {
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
            let (parent, has_other_names) = (inode.parent, inode.nlink > 1 && !inode.is_dir());
            self.enter(parent)?;
            let name = &self.inodes[&ino].as_ref().expect("it was there a moment ago").name;
            let path = match self.path_of(parent) {
                _ if ino == Ino::ROOT => self.sieve.under.is_none().then(|| b".".to_vec()),
                Some(dir) => Some([dir, name].concat()),
                None if has_other_names => self.other_path(ino).await?,
                None => None,
            };
            hits.extend(path.map(|path| Hit { ino, path: if self.sieve.paths { path } else { Vec::new() } }));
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
        let has_spilled = |ino: &&Ino| self.inodes[ino].as_ref().is_some_and(|inode| inode.spilled_names > 0);
        let keys: Vec<_> = inos
            .iter()
            .filter(has_spilled)
            .flat_map(|&ino| names.iter().map(move |name| Key::xattr(ino, name)))
            .collect();
        let values = self.get(keys.clone(), &Seen::default()).await?;
        let passes = |ino: &Ino| {
            let Some(inode) = &self.inodes[ino] else { return false };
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
        self.dirs[&dir].as_deref().filter(|_| self.sieve.under.is_none() || self.inside.contains(&dir))
    }

    fn may(&self, wanted: u16, ino: Ino, inode: &Inode) -> bool {
        let acl = || inode.xattrs.get(ACCESS_ACL).or(self.acls.get(&ino).map(|acl| &acl[..]));
        self.sieve.caller.uid == 0 || self.sieve.caller.may(wanted, inode, acl())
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
            if self.sieve.under == Some(ino) || self.inside.contains(&inode.parent) {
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
                self.inodes.insert(
                    ino,
                    value.as_deref().map(Inode::decode).transpose()?.filter(|inode| inode.nlink > 0),
                );
            }
            let loaded = || level.iter().filter_map(|ino| Some((*ino, self.inodes[ino].as_ref()?)));
            let spilled = loaded().filter(|(_, inode)| self.sieve.caller.uid != 0 && inode.spilled_names > 0);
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
