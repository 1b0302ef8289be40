//! From the items that differ between two snapshots to changes of names.
//!
//! A name is a directory's inode and some bytes, so nothing changes beneath a directory that moves. But one that the caller can
//! get into in only one snapshot brings its contents with it, or takes them away. Those are listed last.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use roaring::RoaringTreemap;
use shoal_format::cold::Cold;
use shoal_format::inode::Inode;
use shoal_format::inode::InodeRef;
use shoal_format::item::Entry;
use shoal_format::item::Span;
use shoal_format::key::range;
use shoal_format::limits::SPAN_BYTES;
use shoal_format::{Ino, KeyRange, Kind};
use shoal_tree::Difference;

use super::side::{Link, Side};
use super::{ChangeKind, Changed, LANE, Viewer};
use crate::{Error, Result};

/// The files whose directories are read together.
const BATCH: usize = 4096;
/// The files whose further items are read together. Each may have 65,000 names.
const FILES_AT_ONCE: usize = 16;
/// A batch ends early once its files have so many names.
const MAX_LINKS: usize = 128 << 10;
/// No more changes are given at once when their paths take this much.
const PATH_BYTES: usize = 1 << 20;

pub struct Round {
    number: u64,
    pub sides: [Side; 2],
    differences: BoxStream<'static, shoal_disk::Result<Vec<Difference>>>,
    /// Where the differences begin that have yet to be made into lines. `None` once the round can't be narrowed.
    unlisted: Option<Ino>,
    /// In order of inode. Only the last may have further differences.
    waiting: VecDeque<Delta>,
    /// Those that have been read, and how many of them are judged together. In deep trees that is fewer.
    unjudged: VecDeque<(Delta, [Version; 2])>,
    batch: usize,
    /// The files that have been dealt with, unless the caller sees everything.
    done: RoaringTreemap,
    /// The entries yet to be listed of directories that are open on only one side, and that side.
    one_sided: Vec<(usize, KeyRange)>,
    unspelled: VecDeque<Line>,
}

/// Which of one file's items differ.
#[derive(Default)]
struct Delta {
    ino: Ino,
    /// `None` if it is the same on both sides.
    inodes: Option<[Option<Bytes>; 2]>,
    first_span: Option<u64>,
    /// Some span has the same bytes in other sectors. They were written again, or their disk was being emptied.
    has_copied_span: bool,
    /// Its data has gone to the bucket or come back, and is known to be the same.
    has_same_digest: bool,
    has_xattrs: bool,
    has_stamps: bool,
}

/// A file on one side. Without a name it has no inode here.
#[derive(Default)]
struct Version {
    inode: Option<Inode>,
    links: Vec<Link>,
    matches: bool,
}

/// A change without its paths, which may be megabytes long.
struct Line {
    change: Changed,
    /// Before and after.
    links: [Option<Link>; 2],
}

fn differences(
    viewer: &Viewer,
    sides: &[Side; 2],
    within: Vec<KeyRange>,
) -> BoxStream<'static, shoal_disk::Result<Vec<Difference>>> {
    shoal_tree::diff(
        viewer.node.env(),
        LANE,
        &sides[0].volume,
        sides.each_ref().map(|side| side.catalog.clone()),
        within,
    )
    .fuse()
    .boxed()
}

impl Viewer {
    fn sees_all(&self) -> bool {
        self.top == Ino::ROOT && self.caller.reads_everything && self.caller.covered.is_empty()
    }
}

impl Round {
    pub fn new(viewer: &Viewer, sides: [Side; 2]) -> Self {
        let (waiting, done, one_sided, unspelled) = Default::default();
        Self {
            number: 0,
            differences: differences(viewer, &sides, vec![range::all()]),
            unlisted: Some(Ino(0)),
            sides,
            waiting,
            unjudged: VecDeque::new(),
            batch: BATCH,
            done,
            one_sided,
            unspelled,
        }
    }

    /// Once it has ended, begins the next.
    pub fn go_on_to(&mut self, viewer: &Viewer, later: Side) {
        self.sides[0] = std::mem::replace(&mut self.sides[1], later);
        (self.number, self.differences) =
            (self.number + 1, differences(viewer, &self.sides, vec![range::all()]));
        self.unlisted = Some(Ino(0));
        self.done.clear();
    }

    /// For a round that has met damage, which may be anywhere in the volume. It goes on with only the files that are
    /// beneath the top on either side, and so reads all its directories. False if that can't help.
    pub async fn narrow(&mut self, viewer: &Viewer) -> Result<bool> {
        let Some(from) = self.unlisted.take().filter(|_| viewer.top != Ino::ROOT) else { return Ok(false) };
        let [old, new] = &self.sides;
        let (old, new) = try_join(old.all_beneath(viewer.top), new.all_beneath(viewer.top)).await?;
        let mut within = Vec::<KeyRange>::new();
        for keys in (old | new).into_iter().filter(|ino| *ino >= from.0).map(|ino| range::whole(Ino(ino))) {
            match within.last_mut() {
                Some(last) if last.end == keys.start => last.end = keys.end,
                _ => within.push(keys),
            }
        }
        self.differences = differences(viewer, &self.sides, within);
        self.waiting.clear();
        self.unjudged.clear();
        self.done.remove_range(from.0..);
        Ok(true)
    }

    /// The next changes, which may be none. `None` at the end.
    pub async fn step(&mut self, viewer: &Viewer) -> Result<Option<Vec<Changed>>> {
        if self.unspelled.is_empty() {
            if self.unjudged.is_empty() {
                self.gather().await?;
                if self.waiting.is_empty() {
                    return Ok((!self.one_sided.is_empty()).then(Vec::new));
                }
                self.unjudged = self.read_batch(viewer).await?.into();
            }
            self.judge_batch(viewer).await?;
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes < PATH_BYTES
            && let Some(Line { change, links }) = self.unspelled.pop_front()
        {
            let path = |side: usize| Some(self.sides[side].path(viewer.top, links[side].as_ref()?));
            let (path, old_path) = match [0, 1].map(path) {
                [old, Some(new)] => (new, old),
                [old, None] => (old.unwrap_or_default(), None),
            };
            bytes += path.len() + old_path.as_ref().map_or(0, Vec::len);
            changes.push(Changed { path, old_path, ..change });
        }
        Ok(Some(changes))
    }

    /// Afterwards the first [`BATCH`] that wait are whole.
    async fn gather(&mut self) -> Result<()> {
        while self.waiting.len() <= BATCH
            && let Some(differences) = self.differences.try_next().await?
        {
            for Difference { key, values } in differences {
                if let (Kind::Span, [Some(old), Some(new)]) = (key.kind, &values)
                    && Span::decode(old)?.has_contents_of(&Span::decode(new)?)
                {
                    let delta = self.waiting.back_mut().filter(|last| last.ino == key.ino);
                    delta.into_iter().for_each(|delta| delta.has_copied_span = true);
                    continue;
                }
                if self.waiting.back().is_none_or(|last| last.ino != key.ino) {
                    self.waiting.push_back(Delta { ino: key.ino, ..Delta::default() });
                }
                let delta = self.waiting.back_mut().expect("there is one now");
                match key.kind {
                    Kind::Inode => delta.inodes = Some(values),
                    Kind::Span => delta.first_span = delta.first_span.or(Some(key.as_span()?)),
                    Kind::Xattr => delta.has_xattrs = true,
                    Kind::Stamp => delta.has_stamps = true,
                    _ => {}
                }
            }
            shoal_env::yield_now().await;
        }
        if self.waiting.is_empty() {
            self.unlisted = None;
            let mut dirs = self.one_sided.split_off(self.one_sided.len().saturating_sub(FILES_AT_ONCE));
            let scans =
                Vec::from_iter(dirs.iter_mut().map(|(side, keys)| self.sides[*side].scan_front(keys)));
            let mut inos = BTreeSet::new();
            for (_, entry) in try_join_all(scans).await?.into_iter().flatten() {
                inos.extend(Some(Entry::decode(&entry)?.ino).filter(|ino| !self.done.contains(ino.0)));
            }
            self.waiting.extend(inos.into_iter().map(|ino| Delta { ino, ..Delta::default() }));
            self.one_sided.extend(dirs.into_iter().filter(|(_, keys)| !keys.is_empty()));
        }
        Ok(())
    }

    /// Takes as many of the files that have been read as there is memory for, and loads their directories.
    async fn place_batch(&mut self, viewer: &Viewer) -> Result<Vec<(Delta, [Version; 2])>> {
        loop {
            let count = self.batch.min(self.unjudged.len());
            let dirs = |side: usize| {
                let files = self.unjudged.range(..count);
                let parents =
                    files.clone().flat_map(|(_, versions)| &versions[side].links).map(|(dir, _)| *dir);
                let dirs = files.filter(|(_, versions)| versions[side].is_dir() && !viewer.sees_all());
                BTreeSet::from_iter(parents.chain(dirs.map(|(delta, _)| delta.ino)))
            };
            let ([old, new], is_one) = (&mut self.sides, count == 1);
            let loading = try_join(
                old.load_directories(viewer, dirs(0), is_one),
                new.load_directories(viewer, dirs(1), is_one),
            );
            if loading.await? == (true, true) {
                self.batch = BATCH.min(self.batch + self.batch.div_ceil(8));
                return Ok(self.unjudged.drain(..count).collect());
            } else if is_one {
                return Err(Error::TooDeep(self.unjudged[0].0.ino));
            }
            self.batch = count.div_ceil(4);
        }
    }

    async fn judge_batch(&mut self, viewer: &Viewer) -> Result<()> {
        let mut files = self.place_batch(viewer).await?;
        for some in files.chunks_mut(FILES_AT_ONCE) {
            let mut judging = Vec::new();
            for (delta, versions) in some {
                for (version, side) in versions.iter_mut().zip(&self.sides) {
                    version.links.retain(|link| side.shows(link, delta.ino));
                    if viewer.query.filter.is_some() && !version.links.is_empty() {
                        judging.push(version.try_filter(viewer, side, delta.ino));
                    }
                }
            }
            try_join_all(judging).await?;
        }
        for some in files.chunks_mut(FILES_AT_ONCE) {
            let comparing =
                some.iter_mut().map(|(delta, versions)| delta.compare_digests(&self.sides, versions));
            try_join_all(Vec::from_iter(comparing)).await?;
        }
        let named = files.iter().filter(|(_, [_, new])| !new.links.is_empty());
        let covered = viewer.covered_among(&Vec::from_iter(named.map(|(delta, _)| delta.ino))).await?;
        for (delta, versions) in files.iter().filter(|(delta, _)| !covered.contains(&delta.ino)) {
            if !viewer.sees_all() {
                let open = [0, 1].map(|side| versions[side].is_dir() && self.sides[side].is_open(delta.ino));
                // All that a new directory holds, or a deleted one held, has a name that changed.
                if open[0] != open[1] && versions.iter().all(Version::is_dir) {
                    self.one_sided.push((usize::from(open[1]), range::kind(delta.ino, Kind::Entry)));
                }
            }
            if viewer.query.filter.is_none() || versions.iter().any(|version| version.matches) {
                self.add_lines(viewer, delta, versions);
            }
        }
        if let Some((unlisted, (last, _))) = self.unlisted.as_mut().zip(files.last()) {
            *unlisted = last.ino.next();
        }
        Ok(())
    }

    /// Takes files that wait, and reads those that may matter, with all their names.
    async fn read_batch(&mut self, viewer: &Viewer) -> Result<Vec<(Delta, [Version; 2])>> {
        let unread = Vec::from_iter(self.waiting.iter_mut().take(BATCH).filter(|it| it.inodes.is_none()));
        let inos = Vec::from_iter(unread.iter().map(|delta| delta.ino));
        for (delta, inode) in unread.into_iter().zip(self.sides[1].inodes(&inos).await?) {
            delta.inodes = Some([inode.clone(), inode]);
        }
        let (mut files, mut links) = (Vec::new(), 0);
        for _ in 0..BATCH {
            let Some(mut delta) = self.waiting.pop_front_if(|_| links < MAX_LINKS) else { break };
            if !viewer.sees_all() {
                self.done.insert(delta.ino.0);
            }
            let (inodes, mut matters) = (delta.inodes.take().unwrap_or_default(), false);
            for inode in inodes.iter().flatten() {
                let inode = InodeRef::decode(inode)?;
                matters |= viewer.query.filter.as_ref().is_none_or(|filter| filter.may_accept(&inode))
                    || !viewer.sees_all() && inode.head().file_type == crate::FileType::Directory;
                links += if inode.head().has_other_names() { inode.head().nlink as usize } else { 0 };
            }
            if matters {
                let [old, new] = inodes.map(Version::decode);
                files.push((delta, [old?, new?]));
            }
        }
        for some in files.chunks_mut(FILES_AT_ONCE) {
            let mut reading = Vec::new();
            for (delta, versions) in some {
                let named = versions.iter_mut().zip(&self.sides).filter(|(it, _)| it.inode.is_some());
                reading.extend(named.map(|(version, side)| version.read_links(viewer, side, delta.ino)));
            }
            try_join_all(reading).await?;
        }
        Ok(files)
    }

    fn add_lines(&mut self, viewer: &Viewer, delta: &Delta, [old, new]: &[Version; 2]) {
        let has_long_items = self.sides.iter().any(|side| side.has_long_items);
        let (ino, round, matches) =
            (delta.ino, self.number, viewer.query.filter.as_ref().map(|_| new.matches));
        let mut add = |kind, contents, links: [Option<&Link>; 2]| {
            let change = Changed { kind, ino, path: Vec::new(), old_path: None, contents, matches, round };
            self.unspelled.push_back(Line { change, links: links.map(Option::<&Link>::cloned) });
        };
        let mut gone = old.links.iter().filter(|link| new.links.binary_search(link).is_err());
        let change = old
            .inode
            .as_ref()
            .zip(new.inode.as_ref())
            .and_then(|both| delta.modification(viewer, both, has_long_items));
        for link in &new.links {
            if old.links.binary_search(link).is_err() {
                let Some(former) = gone.next() else {
                    add(ChangeKind::Created, false, [None, Some(link)]);
                    continue;
                };
                add(ChangeKind::Moved, false, [Some(former), Some(link)]);
            }
            change.into_iter().for_each(|contents| add(ChangeKind::Modified, contents, [None, Some(link)]));
        }
        gone.for_each(|link| add(ChangeKind::Deleted, false, [Some(link), None]));
    }
}

impl Delta {
    fn has_other_data(&self, old: &Inode, new: &Inode) -> bool {
        // Spans past the end are those of an earlier truncation, which are deleted a few at a time.
        self.first_span.is_some_and(|index| index < new.size.div_ceil(SPAN_BYTES))
            || old.cold().and_then(Cold::offline) != new.cold().and_then(Cold::offline)
    }

    /// For a file that was released or staged, and whose `ctime` has moved. That may be by a tag, or by a write whose `mtime` was set back.
    async fn compare_digests(&mut self, sides: &[Side; 2], [was, is]: &[Version; 2]) -> Result<()> {
        if let Some((old, new)) = was.inode.as_ref().zip(is.inode.as_ref()).filter(|_| !is.links.is_empty())
            && (old.size, old.mtime) == (new.size, new.mtime)
            && old.ctime != new.ctime
            && old.cold().or(new.cold()).is_some()
            && self.has_other_data(old, new)
        {
            let (old, new) = try_join(sides[0].digest(self.ino, old), sides[1].digest(self.ino, new)).await?;
            self.has_same_digest = old.is_some() && old == new;
        }
        Ok(())
    }

    /// `None` if no more than its names have changed, and else whether its contents have.
    fn modification(
        &self,
        viewer: &Viewer,
        (old, new): (&Inode, &Inode),
        has_long_items: bool,
    ) -> Option<bool> {
        // An upgrade cuts long attributes and contents, and unlike any program it leaves `ctime` alone.
        let may_be_cut = has_long_items && old.ctime == new.ctime;
        let is_elsewhere = self.has_other_data(old, new) || self.has_copied_span && old.mtime != new.mtime;
        // Releasing and staging move the data, and unlike any write they leave `ctime` alone.
        let is_only_moved =
            old.ctime == new.ctime && old.cold().or(new.cold()).is_some() || self.has_same_digest;
        let contents = (old.size, &old.inline) != (new.size, &new.inline) || is_elsewhere && !is_only_moved;
        let contents = contents && !(may_be_cut && old.has_long_contents() != new.has_long_contents());
        let has_new_xattrs = self.has_xattrs
            || BTreeSet::from_iter(old.xattrs.iter()) != BTreeSet::from_iter(new.xattrs.iter());
        let has_new_time = match new.is_dir() {
            true if !viewer.query.directory_times => false,
            true => (old.mtime, old.ctime) != (new.mtime, new.ctime) || self.has_stamps,
            false => old.mtime != new.mtime,
        };
        let is_modified = contents
            || has_new_time
            || (old.mode, old.uid, old.gid, old.atime) != (new.mode, new.uid, new.gid, new.atime)
            || old.is_immutable() != new.is_immutable()
            || has_new_xattrs && !may_be_cut;
        is_modified.then_some(contents)
    }
}

impl Version {
    fn decode(inode: Option<Bytes>) -> Result<Self> {
        let inode = inode.map(|inode| Inode::decode(&inode)).transpose()?;
        Ok(Self { inode: inode.filter(|inode| inode.nlink > 0), ..Self::default() })
    }

    fn is_dir(&self) -> bool {
        self.inode.as_ref().is_some_and(Inode::is_dir)
    }

    async fn read_links(&mut self, viewer: &Viewer, side: &Side, ino: Ino) -> Result<()> {
        if let Some(inode) = &self.inode {
            self.links = side.links(viewer.top, ino, inode).await?;
        }
        Ok(())
    }

    async fn try_filter(&mut self, viewer: &Viewer, side: &Side, ino: Ino) -> Result<()> {
        if let Some((inode, filter)) = self.inode.as_ref().zip(viewer.query.filter.as_ref()) {
            self.matches = side.matches(&viewer.caller, filter, ino, inode, &self.links).await?;
        }
        Ok(())
    }
}
