//! One of the two snapshots that are compared: its files, and which of their names the caller could find.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringTreemap;
use shoal_disk::Volume;
use shoal_disk::recover::read_image;
use shoal_format::catalog::Catalog;
use shoal_format::cold::{Cold, Digest};
use shoal_format::features::SHORT_ITEMS;
use shoal_format::filter::Stat;
use shoal_format::inode::{ACCESS_ACL, FileType, Inode};
use shoal_format::item::{Entry, Span, Stamp};
use shoal_format::key::range;
use shoal_format::limits::{MAX_SEARCH_DEPTH, SECTOR, SPAN_SECTORS};
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::snapshot::{Problem, Snapshot};
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::{Filter, Ino, Key, KeyRange, Kind, Malformed, SnapshotId, Tag};
use shoal_tree::{Layers, Reach};
use smallvec::SmallVec;

use super::Viewer;
use crate::search::Facts;
use crate::snapshots::Temporary;
use crate::snapshots::masks::{Hidden, Names};
use crate::snapshots::view::layers_of;
use crate::{Caller, Error, Node, Result};

/// What one batch's directories may take. All are forgotten between batches once they take as much.
const DIRECTORY_BYTES: usize = 4 << 20;
/// The same for a batch of one file, which can't be cut any further.
const ONE_FILES_BYTES: usize = 12 << 20;
const BROKEN: Malformed = Malformed("chain of directories");

/// A directory, and a name in it. The top itself is `.` in itself.
pub type Link = (Ino, SmallVec<[u8; 32]>);

pub struct Side {
    id: SnapshotId,
    temporary: Option<Temporary>,
    pub volume: Volume,
    pub catalog: Arc<Catalog>,
    /// It was made before an upgrade had cut them all.
    pub has_long_items: bool,
    /// With each directory, all above it, up to the top or the root.
    dirs: BTreeMap<Ino, Directory>,
    /// About what those take.
    dir_bytes: usize,
    hidden: Hidden,
}

struct Directory {
    link: Link,
    /// Whether the caller's `find` would get into it from the top.
    is_open: bool,
}

impl Side {
    pub async fn named(viewer @ Viewer { node, .. }: &Viewer, name: &str) -> Result<Self> {
        let (id, all) = (node.find_snapshot(name).await?, node.known_snapshots().await?);
        let side = Self::read(viewer, all.iter().find(|it| it.id == id).ok_or(Problem::Deleted)?).await;
        if side.is_err() {
            node.check_listed(id).await?;
        }
        side
    }

    pub async fn temporary(viewer: &Viewer, temporary: Temporary) -> Result<Self> {
        let side = Self::read(viewer, &temporary.snapshot).await?;
        Ok(Self { temporary: Some(temporary), ..side })
    }

    async fn read(Viewer { node, confines, .. }: &Viewer, snapshot: &Snapshot) -> Result<Self> {
        let volume = node.core.volume.clone();
        let (state, _) = Box::pin(read_image(&volume, snapshot)).await?;
        let has_long_items = !state.features.has(SHORT_ITEMS);
        let catalog = Arc::new(state.catalog.retrying_damage());
        let (dirs, dir_bytes, hidden) = Default::default();
        let side = Self {
            id: snapshot.id,
            temporary: None,
            volume,
            catalog,
            has_long_items,
            dirs,
            dir_bytes,
            hidden,
        };
        Ok(Self { hidden: confines.hidden_in(&side).await?, ..side })
    }

    pub fn has_guessed(&self) -> bool {
        self.hidden.has_guessed()
    }

    /// It will be read no more.
    pub fn release(&mut self) {
        self.temporary = None;
    }

    /// Tells blocks that were reused from damage.
    pub async fn check_kept(&self, node: &Node) -> Result<()> {
        match &self.temporary {
            Some(temporary) if temporary.is_deleted().await? => Err(Problem::HoldLost.into()),
            Some(_) => Ok(()),
            None => node.check_listed(self.id).await,
        }
    }

    /// The caller has the live directory open. That says nothing of whether it could get to where that directory was then,
    /// which may have been closed to it, under a mask, or outside its mount.
    pub async fn check_way_to_top(&self, Viewer { top, caller, confines, .. }: &Viewer) -> Result<()> {
        let (mut at, mut is_within, root) = (*top, false, confines.root()?);
        for _ in 0..MAX_SEARCH_DEPTH {
            is_within |= at == root || root == Ino::ROOT && self.hidden.is_empty();
            if self.temporary.is_some() || is_within && caller.reads_everything {
                return Ok(());
            }
            let Some(inode) = self.inodes(&[at]).await?.remove(0) else { return Ok(()) };
            let inode = Inode::decode(&inode)?;
            let is_outside =
                !is_within && (at == Ino::ROOT || self.hidden.contains(inode.parent, &inode.name, at));
            if is_outside || at != *top && !self.allows(caller, &[Caller::SEARCH], at, &inode).await? {
                return Err(Error::Denied);
            } else if at == Ino::ROOT {
                return Ok(());
            }
            at = inode.parent;
        }
        Err(Error::TooDeep(*top))
    }

    fn layers(&self, keys: &KeyRange) -> Layers {
        layers_of(&self.catalog, std::slice::from_ref(keys))
    }

    /// `inos` are sorted.
    pub async fn inodes(&self, inos: &[Ino]) -> Result<Vec<Option<Bytes>>> {
        let keys = Vec::from_iter(inos.iter().copied().map(Key::inode));
        let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(Vec::new()) };
        Ok(self.layers(&(first.clone()..last.next())).get_scattered(&self.volume, &keys).await?)
    }

    /// Takes some items off the front of `keys`.
    pub async fn scan_front(&self, keys: &mut KeyRange) -> Result<Vec<(Key, Arc<[u8]>)>> {
        let (covered, items) = self.layers(keys).scan_far(&self.volume, keys.clone(), Reach::SCAN).await?;
        keys.start = covered.end;
        Ok(items)
    }

    async fn scan(&self, mut keys: KeyRange) -> Result<Vec<(Key, Arc<[u8]>)>> {
        let mut items = Vec::new();
        while !keys.is_empty() {
            items.extend(Box::pin(self.scan_front(&mut keys)).await?);
        }
        Ok(items)
    }

    /// `top`, and every file that has a name beneath it.
    pub async fn all_beneath(&self, top: Ino) -> Result<RoaringTreemap> {
        let (mut all, mut unread) = (RoaringTreemap::from_iter([top.0]), vec![range::kind(top, Kind::Entry)]);
        while let Some(mut keys) = unread.pop() {
            let entries = Box::pin(self.scan_front(&mut keys)).await?;
            unread.extend((!keys.is_empty()).then_some(keys));
            for (_, entry) in entries {
                let Entry { ino, file_type } = Entry::decode(&entry)?;
                if all.insert(ino.0) && file_type == FileType::Directory {
                    unread.push(range::kind(ino, Kind::Entry));
                }
            }
            shoal_env::yield_now().await;
        }
        Ok(all)
    }

    async fn xattr(&self, ino: Ino, inode: &Inode, name: &[u8]) -> Result<Option<Vec<u8>>> {
        let inline = inode.xattrs.get(name);
        if inline.is_some() || inode.spilled_names == 0 {
            return Ok(inline.map(Vec::from));
        }
        let mut items = self.scan(Key::xattr(ino, name).only()).await?;
        if items.first().is_some_and(|(_, first)| first.len() == PIECE_BYTES) {
            items.extend(self.scan(pieces::later_range(ino, name)).await?);
        }
        Ok((!items.is_empty()).then(|| items.iter().flat_map(|(_, piece)| piece.iter().copied()).collect()))
    }

    /// The kernel is asked for each right by itself, so different entries of an ACL may grant them.
    async fn allows(&self, caller: &Caller, rights: &[u16], ino: Ino, inode: &Inode) -> Result<bool> {
        if caller.reads_everything {
            return Ok(true);
        }
        let acl = self.xattr(ino, inode, ACCESS_ACL).await?;
        Ok(rights.iter().all(|right| caller.may(*right, inode, acl.as_deref())))
    }

    /// `None` if it can't be told without the bucket.
    pub async fn digest(&self, ino: Ino, inode: &Inode) -> Result<Option<Digest>> {
        if let Some(Cold::Released { is_untouched, .. }) = inode.cold() {
            return Ok(inode.replica_digest().filter(|_| is_untouched));
        }
        let (mut digest, mut keys) = (Digest::default(), range::kind(ino, Kind::Span));
        while !keys.is_empty() {
            for (key, span) in Box::pin(self.scan_front(&mut keys)).await? {
                let numbers = key.as_span()?.saturating_mul(SPAN_SECTORS)..inode.size.div_ceil(SECTOR);
                for (number, sector) in numbers.zip(Span::decode(&span)?.0) {
                    sector.inspect(|sector| digest.add_sector(self.volume.id(), number, *sector));
                }
            }
            shoal_env::yield_now().await;
        }
        Ok(Some(digest))
    }

    /// All of a file's names, sorted.
    pub async fn links(&self, top: Ino, ino: Ino, inode: &Inode) -> Result<Vec<Link>> {
        if ino == top || ino == Ino::ROOT {
            return Ok(Vec::from_iter((ino == top).then(|| (top, b"."[..].into()))));
        }
        let mut links = vec![(inode.parent, inode.name.clone())];
        if inode.nlink > 1 && !inode.is_dir() {
            for (key, _) in self.scan(range::kind(ino, Kind::Link)).await? {
                links.push(key.as_link().map(|(dir, name)| (dir, name.into()))?);
            }
            links.sort();
        }
        Ok(links)
    }

    /// Whether a search would find the file, if the caller could reach just these of its names.
    pub async fn matches(
        &self,
        caller: &Caller,
        filter: &Filter,
        ino: Ino,
        inode: &Inode,
        links: &[Link],
    ) -> Result<bool> {
        let mut stamped = None;
        if inode.is_dir() && filter.comparisons().next().is_some() {
            let stamps = self.scan(range::kind(ino, Kind::Stamp)).await?;
            let stamps =
                stamps.iter().map(|(_, stamp)| Stamp::decode(stamp)).collect::<Result<Vec<_>, _>>()?;
            stamped = Stamp::time_of_all(&stamps);
        }
        let mut tags = Vec::new();
        for name in BTreeSet::from_iter(filter.tag_keys().map(|key| [XATTR_PREFIX, key].concat())) {
            let value = self.xattr(ino, inode, &name).await?;
            tags.extend(value.and_then(|value| Tag::of_xattr(&name, &value)?.ok()));
        }
        let tags = self.allows(caller, &[Caller::READ], ino, inode).await?.then_some(tags);
        let facts = Facts { ino, stat: Stat::of(inode, stamped), tags };
        Ok(facts.verdict(filter, |pattern| Some(links.iter().any(|(_, name)| pattern.matches(name))))
            == Some(true))
    }

    /// Afterwards [`Side::is_open`] and [`Side::path`] know of these directories, and perhaps of no others.
    /// False if they and those above them would take too much memory.
    pub async fn load_directories(
        &mut self,
        viewer: &Viewer,
        mut level: BTreeSet<Ino>,
        are_one_files: bool,
    ) -> Result<bool> {
        if self.dir_bytes > DIRECTORY_BYTES {
            (self.dirs, self.dir_bytes) = Default::default();
        }
        let most_bytes = self.dir_bytes + if are_one_files { ONE_FILES_BYTES } else { DIRECTORY_BYTES };
        // Each of these is open if the one above it is.
        let mut new = BTreeMap::new();
        loop {
            level.retain(|dir| !self.dirs.contains_key(dir) && !new.contains_key(dir));
            let dirs = Vec::from_iter(std::mem::take(&mut level));
            if dirs.is_empty() {
                break;
            }
            let covered = viewer.covered_among(&dirs).await?;
            for (&dir, inode) in dirs.iter().zip(self.inodes(&dirs).await?) {
                let inode = Inode::decode(&inode.ok_or(BROKEN)?)?;
                let is_open = !covered.contains(&dir)
                    && (dir == viewer.top || !self.hidden.contains(inode.parent, &inode.name, dir))
                    && self.allows(&viewer.caller, &[Caller::READ, Caller::SEARCH], dir, &inode).await?;
                self.dir_bytes += 2 * size_of::<(Ino, Directory)>() + inode.name.len();
                if self.dir_bytes > most_bytes {
                    return Ok(false);
                }
                let link = (inode.parent, inode.name);
                if !is_open || dir == viewer.top || dir == Ino::ROOT {
                    self.dirs.insert(dir, Directory { link, is_open: is_open && dir == viewer.top });
                } else {
                    level.insert(link.0);
                    new.insert(dir, link);
                }
            }
        }
        while let Some(lowest) = new.pop_last() {
            let mut chain = vec![lowest];
            while let Some(above) = chain.last().and_then(|(_, link)| new.remove_entry(&link.0)) {
                chain.push(above);
            }
            for (dir, link) in chain.into_iter().rev() {
                let is_open = self.dirs.get(&link.0).ok_or(BROKEN)?.is_open;
                self.dirs.insert(dir, Directory { link, is_open });
            }
        }
        Ok(true)
    }

    pub fn is_open(&self, dir: Ino) -> bool {
        self.dirs[&dir].is_open
    }

    /// Whether the caller could find `ino` by this name.
    pub fn shows(&self, (dir, name): &Link, ino: Ino) -> bool {
        self.is_open(*dir) && (*dir == ino || !self.hidden.contains(*dir, name, ino))
    }

    /// For a name in an open directory.
    pub fn path(&self, top: Ino, link: &Link) -> Vec<u8> {
        let upwards =
            std::iter::successors(Some(link), |(dir, _)| (*dir != top).then(|| &self.dirs[dir].link));
        let mut names = Vec::from_iter(upwards.map(|(_, name)| &name[..]));
        names.reverse();
        names.join(&b'/')
    }
}

impl Names for Side {
    async fn entry(&self, key: &Key) -> Result<Option<Entry>> {
        Ok(self.scan(key.only()).await?.first().map(|(_, entry)| Entry::decode(entry)).transpose()?)
    }
}

impl Viewer {
    /// Those on which the caller's kernel says that a mount lies now. A rename can keep one out of its table's [`Hidden`].
    pub(super) async fn covered_among(&self, inos: &[Ino]) -> Result<BTreeSet<Ino>> {
        if self.caller.covered.is_empty() {
            return Ok(BTreeSet::new());
        }
        let mut found = [BTreeSet::new(), BTreeSet::new()];
        for (found, covered) in found.iter_mut().zip([Default::default(), self.caller.covered.clone()]) {
            let mut search = self.node.paths_of(inos.to_vec(), self.top, Caller { covered, ..Caller::ROOT });
            loop {
                match Box::pin(search.next()).await {
                    Ok(Some(hits)) => found.extend(hits.iter().map(|hit| hit.ino)),
                    Ok(None) => break,
                    Err(Error::Retry) => self.node.env().sleep(super::POLL).await,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(&(&found[0] - &found[1]) & &self.caller.covered.mount_points())
    }
}
