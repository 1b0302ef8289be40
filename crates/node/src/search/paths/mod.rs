//! From inode numbers to paths, by the inodes' ways back to their names.
//!
//! A batch is read all in one view of the volume, so each path is one that the file really had at one
//! moment. A file is a hit if the caller may read it, and may list and search every directory from the
//! sifter's top down to one of its names. What is above the top plays no part.
//!
//! Memory is bounded whatever the shape of the tree. Directories are loaded ahead, mostly from the leader, only
//! up to [`MAX_LOADED`]; any others are read one by one and not kept. No path is kept whole, and a batch
//! ends early once its names and rows take [`MAX_DIRECTORY_BYTES`]. It also ends early, with the hits that it has, if its view does.

mod links;
mod trial;

use foldhash::fast::FixedState;
use shoal_disk::Error::Mismatch;
use shoal_format::inode::{Head, Inode};
use shoal_format::limits::MAX_SEARCH_DEPTH;
use shoal_format::lock::Trail;
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::wire::{Call, Matching, Reply, View};
use shoal_format::{Ino, Key, KeyRange, TreeVersion};
use shoal_tree::{Detail, Layers};
use smallvec::SmallVec;

pub use self::trial::Facts;
use super::found::{Found, PathId};
use super::metered::Metered;
use super::resolve::Sifter;
use crate::ops::ACCESS_ACL;
use crate::{Caller, Error, Result};

/// The most inodes that a batch keeps. With the longest names, they take 12 MiB.
const MAX_LOADED: usize = 32 << 10;
const MAX_DIRECTORY_BYTES: usize = 4 << 20;
/// Each may take 64 KiB.
const ACLS_AT_ONCE: usize = 64;
/// The most looks into runs for one read. Under a backlog each key may be in thousands.
const MAX_LOOKS: usize = 128 << 10;

/// The directories that have been asked for.
type Seen = std::collections::HashSet<Ino, FixedState>;

/// `None` is a file that is gone.
pub type Inodes = std::collections::HashMap<Ino, Option<Known>, FixedState>;
type Name = SmallVec<[u8; 32]>;

/// What is kept of an inode that has a name. A long answer has millions, so it is no more than is needed.
#[derive(Clone)]
pub struct Known {
    pub parent: Ino,
    name: Name,
    has_other_names: bool,
    /// `None` while that depends on an ACL which didn't fit the inode.
    rights: Option<Rights>,
    /// Only until the rights are known, or if a filter is to be tried on it.
    whole: Option<Box<Inode>>,
}

/// What the caller may do with a file.
#[derive(Clone, Copy)]
struct Rights {
    read: bool,
    search: bool,
}

impl Rights {
    fn of(caller: &Caller, inode: &Inode, acl: Option<&[u8]>) -> Self {
        // The kernel is asked for each by itself, so different entries of an ACL may grant them.
        Self { read: caller.may(Caller::READ, inode, acl), search: caller.may(Caller::SEARCH, inode, acl) }
    }
}

impl Known {
    pub fn decode(value: Option<&[u8]>, caller: &Caller, is_tried: bool) -> Result<Option<Self>> {
        let Some(value) = value else { return Ok(None) };
        let head @ Head { nlink, parent, name, .. } = Head::decode(value)?;
        let is_judged = !caller.reads_everything;
        let whole = (is_judged || is_tried).then(|| Inode::decode(value).map(Box::new)).transpose()?;
        let rights = match whole.as_ref().filter(|_| is_judged) {
            None => Some(Rights { read: true, search: true }),
            Some(inode) => {
                let acl = inode.xattrs.get(ACCESS_ACL);
                (acl.is_some() || inode.spilled_names == 0).then(|| Rights::of(caller, inode, acl))
            }
        };
        Ok((nlink > 0).then(|| Self {
            parent,
            name: Name::from_slice(name),
            has_other_names: head.has_other_names(),
            rights,
            whole: whole.filter(|_| is_tried || rights.is_none()),
        }))
    }

    pub fn has_spilled(&self) -> bool {
        self.whole.as_ref().is_some_and(|inode| inode.spilled_names > 0)
    }

    fn rights(&self) -> Rights {
        self.rights.expect("an inode is judged as it is loaded")
    }
}

fn detail(is_tried: bool) -> Detail {
    if is_tried { Detail::Whole } else { Detail::Outline }
}

/// How the caller gets from the top into a directory.
#[derive(Clone, Copy)]
struct Way {
    /// Empty if no paths are wanted, or if the depth is beyond [`MAX_SEARCH_DEPTH`].
    path: PathId,
    depth: usize,
    /// Whether it passes the sifter's `under`, if there is one.
    is_under: bool,
}

pub struct Batch<'a> {
    core: &'a Metered,
    sifter: &'a Sifter<'a>,
    /// Fixed by the first read.
    view: Option<View>,
    inodes: Inodes,
    /// `None` for a directory that the caller's `find` wouldn't get into.
    ways: std::collections::HashMap<Ino, Option<Way>, FixedState>,
    found: Found,
    /// The read that ended the batch, if one did.
    failed: Option<(Layers, Vec<Key>)>,
}

impl<'a> Batch<'a> {
    /// `inodes` are laid over the view.
    pub fn new(core: &'a Metered, sifter: &'a Sifter<'a>, inodes: Inodes) -> Self {
        let (view, ways, found) = Default::default();
        Self { core, sifter, view, inodes, ways, found, failed: None }
    }

    /// Starts in the view that came with the matches, and reads those of them that it has trails to.
    pub async fn follow(&mut self, view: View, inos: &[Ino], trails: Vec<Trail>) -> Result<()> {
        self.view = Some(view);
        let missing = inos.iter().zip(trails).filter(|(ino, _)| !self.inodes.contains_key(ino));
        let (keys, trails): (Vec<_>, Vec<_>) = missing.map(|(ino, trail)| (Key::inode(*ino), trail)).unzip();
        let is_tried = self.sifter.trial.is_some();
        for (key, value) in
            keys.iter().zip(shoal_tree::follow(&self.core.volume, &keys, &trails, detail(is_tried)).await?)
        {
            let known = Known::decode(value.as_deref(), self.sifter.caller, is_tried)?;
            self.inodes.insert(key.ino, known);
        }
        Ok(())
    }

    /// Takes in files and directories as they are in the batch's view.
    pub fn take_outlines(&mut self, outlines: Vec<(Ino, Option<bytes::Bytes>)>) -> Result<()> {
        self.inodes.reserve(outlines.len());
        for (ino, outline) in outlines {
            self.inodes.entry(ino).or_insert(Known::decode(outline.as_deref(), self.sifter.caller, false)?);
        }
        Ok(())
    }

    /// The hits among the first of `inos`, and how many were dealt with. That is at least one.
    pub async fn resolve(&mut self, inos: &[Ino]) -> Result<(Found, usize)> {
        let Sifter { caller, trial, .. } = *self.sifter;
        let dirs = Seen::default();
        if !caller.reads_everything {
            let mut laid_over: Vec<Ino> = self.inodes.keys().copied().collect();
            laid_over.sort_unstable();
            self.judge_by_spilled_acls(&laid_over, &dirs, trial.is_some()).await?;
        }
        self.inodes.reserve(inos.len() + inos.len() / 8);
        self.load_with_ancestors(inos.to_vec(), dirs, trial.is_some()).await?;
        self.found.reserve(inos.len(), self.sifter.needs_paths());

        let mut resolved = 0;
        match self.go_through(inos, &mut resolved).await {
            // The next batch begins with that file, and deals with the trouble.
            Err(Error::Retry | Error::TooDeep(_) | Error::Disk(Mismatch(_))) if resolved > 0 => {}
            outcome => outcome?,
        }
        Ok((std::mem::take(&mut self.found), resolved))
    }

    /// Adds the hits among `inos`, which are loaded, and counts the files that it is done with.
    async fn go_through(&mut self, inos: &[Ino], resolved: &mut usize) -> Result<()> {
        let mut bytes = 0;
        while *resolved < inos.len() {
            let rest = &inos[*resolved..];
            let tried = match self.sifter.trial {
                Some(_) if self.sifter.every_key => Some(Box::pin(self.keys_of(rest)).await?),
                Some(filter) => Some(Box::pin(self.try_on(filter, rest)).await?),
                None => None,
            };
            for (place, &ino) in rest[..tried.as_ref().map_or(rest.len(), Vec::len)].iter().enumerate() {
                let facts = tried.as_ref().and_then(|tried| tried[place].as_ref());
                if bytes >= MAX_DIRECTORY_BYTES {
                    return Ok(());
                } else if tried.is_none() || facts.is_some() {
                    let before = self.size();
                    self.reach(ino, facts).await.inspect_err(|_| self.found.keep_hits_before(ino))?;
                    bytes += self.size().saturating_sub(before);
                }
                *resolved += 1;
            }
        }
        Ok(())
    }

    /// Adds a hit if the caller can get to the file, and its names are as the filter asks.
    async fn reach(&mut self, ino: Ino, facts: Option<&Facts>) -> Result<()> {
        let Sifter { caller, top, under, trial, .. } = *self.sifter;
        let Some(file) = self.inodes[&ino].as_ref().filter(|file| self.may_be_hit(file)) else {
            return Ok(());
        };
        let mut link = (file.parent, Name::from_slice(&file.name));
        let holds = |(facts, filter): (&Facts, _)| {
            facts.verdict(filter, |it| Some(it.matches(&link.1))) == Some(true)
        };
        if file.has_other_names && self.sifter.every_name {
            return Box::pin(self.add_every_name(ino, link)).await;
        } else if file.has_other_names {
            let Some(chosen) = Box::pin(self.choose_name(ino, link, facts)).await? else { return Ok(()) };
            link = chosen;
        } else if !facts.zip(trial).is_none_or(holds) {
            return Ok(());
        }
        if ino == top || ino == Ino::ROOT {
            // No directory is beneath itself. But the root has no other from which it could be found.
            let is_found = ino == top && (top == Ino::ROOT || self.sifter.every_name) && under.is_none();
            let way = Way { path: PathId::EMPTY, depth: 0, is_under: true };
            return if is_found { self.add_hit(ino, way, b".", facts) } else { Ok(()) };
        }
        let (parent, name) = link;
        let way = match self.ways.get(&parent) {
            _ if caller.covered.is_known(parent, &name, ino) => None,
            Some(way) => *way,
            None => self.climb(parent).await?,
        };
        way.filter(|way| way.is_under).map_or(Ok(()), |way| self.add_hit(ino, way, &name, facts))
    }

    /// Anybody who can list a file's directory can see its names and attributes. Only its tags may be hidden.
    fn may_be_hit(&self, file: &Known) -> bool {
        file.rights().read || self.sifter.trial.is_some() || self.sifter.every_name
    }

    fn add_hit(&mut self, ino: Ino, way: Way, name: &[u8], facts: Option<&Facts>) -> Result<()> {
        let path = match self.sifter.needs_paths() {
            true if way.depth > MAX_SEARCH_DEPTH => return Err(Error::TooDeep(ino)),
            true => self.found.join(way.path, name, ino),
            false => PathId::EMPTY,
        };
        self.found.hits.push_back((ino, path));
        if let Some(facts) = facts.filter(|_| self.sifter.every_key) {
            self.found.add_row(facts.keys());
        } else if let Some(facts) = facts.filter(|_| !self.sifter.columns.is_empty()) {
            self.found.add_row(self.sifter.columns.iter().map(|column| facts.cell(column, name)).collect());
        }
        Ok(())
    }

    /// The memory that ways, names and rows take.
    fn size(&self) -> usize {
        self.ways.len() * size_of::<(Ino, Option<Way>)>() + self.found.size()
    }

    /// Goes up from `dir` to the top, or to a directory whose way is known, and notes the ways of those between.
    async fn climb(&mut self, dir: Ino) -> Result<Option<Way>> {
        let (Sifter { caller, top, under, .. }, paths) = (*self.sifter, self.sifter.needs_paths());
        // Only the lowest directories are kept. The rest are counted.
        let (mut lowest, mut unkept, mut is_under_unkept) = (Vec::new(), 0, false);
        let (mut at, mut landmark) = (dir, dir);
        let way = loop {
            if let Some(way) = self.ways.get(&at) {
                break *way;
            }
            let known = match self.inodes.get(&at) {
                Some(known) => known.clone(),
                None => {
                    Box::pin(self.load(&[at], &Seen::default(), false)).await?;
                    self.inodes.remove(&at).expect("it has just been loaded")
                }
            };
            let known = known.ok_or(Error::Stale)?;
            let is_open = known.rights().read
                && known.rights().search
                && (at == top || !caller.covered.is_known(known.parent, &known.name, at));
            if !is_open || at == top || at == Ino::ROOT {
                let way = Way { path: PathId::EMPTY, depth: 0, is_under: under.is_none_or(|it| it == top) };
                break *self.ways.entry(at).or_insert((is_open && at == top).then_some(way));
            }
            if lowest.len() < MAX_SEARCH_DEPTH {
                lowest.push((at, known.name));
            } else {
                (unkept, is_under_unkept) = (unkept + 1, is_under_unkept || under == Some(at));
            }
            at = known.parent;
            // Our own changes, laid over a newer view, can make a loop. This is Brent's way to notice one.
            if at == landmark {
                return Err(Error::Stale);
            } else if (lowest.len() + unkept).is_power_of_two() {
                landmark = at;
            }
        };
        let mut way = way.map(|way| Way {
            depth: way.depth + unkept,
            is_under: way.is_under || is_under_unkept,
            ..way
        });
        for (ino, name) in lowest.into_iter().rev() {
            // Its path would lack the names that weren't kept. That does only for one too deep to have any.
            let lacks_names = paths && unkept > 0 && way.is_some_and(|above| above.depth < MAX_SEARCH_DEPTH);
            way = way.map(|above| {
                let is_spelled = paths && !lacks_names && above.depth < MAX_SEARCH_DEPTH;
                let path = if is_spelled { self.found.join(above.path, &name, ino) } else { PathId::EMPTY };
                Way { path, depth: above.depth + 1, is_under: above.is_under || under == Some(ino) }
            });
            if !lacks_names {
                self.ways.insert(ino, way);
            }
        }
        Ok(way)
    }

    /// Loads all of `level`, and as many levels above it as there is room for.
    async fn load_with_ancestors(
        &mut self,
        mut level: Vec<Ino>,
        mut seen: Seen,
        is_tried: bool,
    ) -> Result<()> {
        self.load(&level, &seen, is_tried).await?;
        // Any that are loaded so far are our own changes. The leader must be asked at once for what is above those.
        let mut above_own: Vec<_> = self
            .inodes
            .iter()
            .filter(|(ino, _)| **ino != self.sifter.top && level.binary_search(ino).is_err())
            .filter_map(|(_, dir)| Some(dir.as_ref()?.parent))
            .collect();
        loop {
            let below_top = level.iter().filter(|ino| **ino != self.sifter.top);
            let loaded = below_top.filter_map(|ino| self.inodes[ino].as_ref());
            let mut parents: Vec<Ino> = loaded.filter(|it| it.rights().read).map(|it| it.parent).collect();
            parents.dedup();
            parents.retain(|parent| seen.insert(*parent));
            if parents.is_empty() || self.inodes.len() + parents.len() > MAX_LOADED {
                return Ok(());
            }
            parents.sort_unstable();
            level = parents;
            self.load_outlines([&level[..], &std::mem::take(&mut above_own)].concat(), MAX_LOADED).await?;
            self.load(&level, &seen, false).await?;
        }
    }

    /// Asks the leader for those of `dirs` that we don't have, and for all above them. It may leave any out.
    /// An outline has no tags, so the candidates must be loaded already. Gives those that it has added, while
    /// there were fewer than `most` inodes.
    async fn load_outlines(&mut self, mut dirs: Vec<Ino>, most: usize) -> Result<Vec<Ino>> {
        dirs.retain(|dir| !self.inodes.contains_key(dir));
        dirs.sort_unstable();
        dirs.dedup();
        if dirs.is_empty() {
            return Ok(dirs);
        }
        let Sifter { caller, top, .. } = *self.sifter;
        let (view, outlines) = match self.core.call(Call::Directories { dirs, top, view: self.view }).await? {
            Reply::Directories { view, outlines, .. } => (view, outlines),
            Reply::Busy => return Err(Error::Retry),
            _ => return Err(Error::unexpected()),
        };
        self.view = Some(view);
        let mut loaded = Vec::new();
        for (dir, outline) in outlines {
            if self.inodes.len() < most && !self.inodes.contains_key(&dir) {
                self.inodes.insert(dir, Known::decode(Some(&outline), caller, false)?);
                loaded.push(dir);
            }
        }
        loaded.sort_unstable();
        self.judge_by_spilled_acls(&loaded, &loaded.iter().copied().collect(), false).await?;
        Ok(loaded)
    }

    /// Reads those of `inos`, which are sorted, that we don't have, and works out the caller's rights.
    async fn load(&mut self, inos: &[Ino], dirs: &Seen, is_tried: bool) -> Result<()> {
        let caller = self.sifter.caller;
        let missing = inos.iter().filter(|ino| !self.inodes.contains_key(ino)).map(|ino| Key::inode(*ino));
        for (ino, value) in self.get(missing.collect(), dirs, detail(is_tried)).await? {
            self.inodes.insert(ino, Known::decode(value.as_deref(), caller, is_tried)?);
        }
        if !caller.reads_everything {
            self.judge_by_spilled_acls(inos, dirs, is_tried).await?;
        }
        Ok(())
    }

    async fn judge_by_spilled_acls(&mut self, inos: &[Ino], dirs: &Seen, is_tried: bool) -> Result<()> {
        let is_unjudged = |ino: &&Ino| self.inodes[ino].as_ref().is_some_and(|it| it.rights.is_none());
        let keys: Vec<_> = inos.iter().filter(is_unjudged).map(|ino| Key::xattr(*ino, ACCESS_ACL)).collect();
        for keys in keys.chunks(ACLS_AT_ONCE) {
            for (ino, first) in self.get(keys.to_vec(), dirs, Detail::Whole).await? {
                let mut acl = first.map(Vec::from);
                if let Some(acl) = acl.as_mut().filter(|first| first.len() == PIECE_BYTES) {
                    let later = self.get(pieces::later_keys(ino, ACCESS_ACL).collect(), dirs, Detail::Whole);
                    acl.extend(later.await?.into_iter().filter_map(|(_, piece)| piece).flatten());
                }
                let known = self.inodes.get_mut(&ino).and_then(Option::as_mut).expect("it is loaded");
                let inode = known.whole.take().expect("it is kept until it is judged");
                known.rights = Some(Rights::of(self.sifter.caller, &inode, acl.as_deref()));
                known.whole = is_tried.then_some(inode);
            }
        }
        Ok(())
    }

    /// The values of sorted keys, each with its inode.
    async fn get(
        &mut self,
        keys: Vec<Key>,
        dirs: &Seen,
        detail: Detail,
    ) -> Result<Vec<(Ino, Option<bytes::Bytes>)>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        // Between two directories lie their entries, which every waiting run may touch.
        let clusters = keys.chunk_by(|a, b| b.ino.0 - a.ino.0 <= Matching::NEAR && !dirs.contains(&a.ino));
        let layers =
            self.locate(clusters.map(|near| near[0].clone()..near[near.len() - 1].next()).collect()).await?;
        if keys[0].ino != keys[keys.len() - 1].ino && layers.looks(&keys) > MAX_LOOKS {
            return Err(Error::Retry);
        }
        let reading =
            async { shoal_tree::follow(&self.core.volume, &keys, &layers.trails(&keys)?, detail).await };
        match reading.await {
            Ok(values) => Ok(keys.iter().map(|key| key.ino).zip(values).collect()),
            Err(error) => {
                self.failed = Some((layers, keys));
                Err(error.into())
            }
        }
    }

    /// The shards of the read that failed, each by its first key.
    pub fn failed_shards(&self) -> Vec<(Key, TreeVersion)> {
        let shards = self.failed.iter().flat_map(|(layers, _)| &layers.shards);
        shards.map(|shard| (shard.keys.start.clone(), shard.version)).collect()
    }

    /// Has the leader look into the key that couldn't be read. True if it knows of no damage there now.
    pub async fn report_damage(&self) -> Result<bool> {
        let Some((layers, keys)) = &self.failed else { return Ok(false) };
        let Some(key) = layers.culprit(&self.core.volume, keys).await else { return Ok(false) };
        self.core.call(Call::Recheck(key.clone())).await?;
        Ok(self.core.with(|state| state.main.can_read(&key.only())))
    }

    async fn locate(&mut self, ranges: Vec<KeyRange>) -> Result<Layers> {
        let (view, layers) = self.core.locate(ranges, self.view).await?;
        self.view = Some(view);
        Ok(layers)
    }
}
