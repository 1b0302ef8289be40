//! Tries a filter on candidates as they are in a batch's view, and reads the cells of their rows.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use shoal_format::filter::{Attribute, Cell, Column, NamePattern, Stat};
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Stamp;
use shoal_format::key::range;
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::{Filter, Ino, Key, KeyRange, Kind, Tag, Timestamp};
use shoal_tree::Detail;

use super::{Batch, Known, Seen};
use crate::Result;

/// Each may take 1 KiB.
const TAGS_AT_ONCE: usize = 2048;
/// Each may take a leaf.
const DIRECTORIES_AT_ONCE: usize = 128;

/// What a filter and the columns need to know of a file, but for its names.
pub struct Facts {
    ino: Ino,
    stat: Stat,
    /// Those with the wanted keys. `None` if the caller may not read them.
    tags: Option<Vec<Tag>>,
}

impl Facts {
    /// Whether the file matches. `None` if that depends on what isn't known: its names, or tags that are hidden.
    pub fn verdict(&self, filter: &Filter, is_named: impl Fn(&NamePattern) -> Option<bool>) -> Option<bool> {
        let verdict = filter.verdict(&|condition| match condition.comparison() {
            Some(comparison) => comparison.is_met(&self.stat, &is_named),
            None => Some(self.tags.as_ref()?.iter().any(|tag| condition.accepts(tag.as_bytes()))),
        });
        if verdict == Some(false) || self.is_considered(filter) { verdict } else { Some(false) }
    }

    /// Without this, `not` would find every directory, and `@type=d` the one that is searched.
    fn is_considered(&self, filter: &Filter) -> bool {
        self.stat.file_type == FileType::Regular
            || self.ino != Ino::ROOT && filter.comparisons().next().is_some()
            || filter.tag_keys().any(|key| self.tag(key).is_some())
    }

    fn tag(&self, key: &[u8]) -> Option<&Tag> {
        self.tags.as_ref()?.iter().find(|tag| tag.key() == key)
    }

    pub fn cell(&self, column: &Column, name: &[u8]) -> Cell {
        match column {
            Column::Path | Column::Inode => Cell::Missing,
            Column::Attribute(Attribute::Size) => Cell::Number(self.stat.size),
            Column::Attribute(Attribute::Uid) => Cell::Number(self.stat.uid.into()),
            Column::Attribute(Attribute::Mtime) => self.stat.mtime.map_or(Cell::Missing, Cell::Time),
            Column::Attribute(Attribute::Type) => Cell::Text(vec![self.stat.file_type.letter()]),
            Column::Attribute(Attribute::Name) => Cell::Text(name.to_vec()),
            Column::Tag(wanted) => {
                self.tag(wanted.key()).map_or(Cell::Missing, |tag| Cell::Text(tag.value()))
            }
        }
    }
}

impl Batch<'_> {
    /// For each of the first of `inos`, which are loaded, its facts, unless it can't match.
    pub(super) async fn try_on(&mut self, filter: &Filter, inos: &[Ino]) -> Result<Vec<Option<Facts>>> {
        let wanted = filter.tag_keys().chain(self.sifter.columns.iter().filter_map(Column::tag_key));
        let names: BTreeSet<_> = wanted.map(|key| [XATTR_PREFIX, key].concat()).collect();
        let inos = &inos[..inos.len().min(TAGS_AT_ONCE / names.len().max(1))];
        let those = |test: fn(&Inode) -> bool| {
            Vec::from_iter(
                inos.iter().copied().filter(|ino| self.whole(*ino).is_some_and(|(_, it)| test(it))),
            )
        };
        let (spilled, dirs) = (those(|inode| inode.spilled_names > 0), those(Inode::is_dir));
        let keys =
            Vec::from_iter(spilled.iter().flat_map(|ino| names.iter().map(|name| Key::xattr(*ino, name))));
        let values = self.get(keys.clone(), &Seen::default(), Detail::Whole).await?;
        let stamped =
            if self.sifter.needs_times() { self.stamped_times(&dirs).await? } else { BTreeMap::new() };

        let facts = |&ino: &Ino| {
            let (known, inode) = self.whole(ino)?;
            let tag = |name: &Vec<u8>| {
                let spilled = || values[keys.binary_search(&Key::xattr(ino, name)).ok()?].1.as_deref();
                Tag::of_xattr(name, inode.xattrs.get(name).or_else(spilled)?)?.ok()
            };
            let Inode { file_type, size, uid, mtime, .. } = *inode;
            let stat = Stat { file_type, size, uid, mtime: stamped.get(&ino).copied().or(Some(mtime)) };
            let facts = Facts {
                ino,
                stat,
                tags: known.rights().read.then(|| names.iter().filter_map(tag).collect()),
            };
            (facts.verdict(filter, |_| None) != Some(false)).then_some(facts)
        };
        Ok(inos.iter().map(facts).collect())
    }

    fn whole(&self, ino: Ino) -> Option<(&Known, &Inode)> {
        let known = self.inodes[&ino].as_ref()?;
        Some((known, known.whole.as_deref()?))
    }

    /// The times of those of `dirs` that have stamps, which replace the times in their inodes.
    async fn stamped_times(&mut self, dirs: &[Ino]) -> Result<BTreeMap<Ino, Timestamp>> {
        if dirs.is_empty() {
            return Ok(BTreeMap::new());
        }
        let ranges = Vec::from_iter(dirs.iter().map(|dir| range::kind(*dir, Kind::Stamp)));
        let (layers, volume) = (self.locate(ranges.clone()).await?, &self.core.volume);
        let time_in = |mut keys: KeyRange| {
            let layers = &layers;
            async move {
                let (start, mut stamps) = (keys.start.clone(), Vec::new());
                while !keys.is_empty() {
                    let scanned = layers.scan(volume, &keys, &keys.end, usize::MAX).await;
                    let (covered, items) = scanned.map_err(|error| (keys.start.clone(), error))?;
                    for (key, value) in items {
                        stamps.push(Stamp::decode(&value).map_err(|error| (key, error.into()))?);
                    }
                    keys.start = covered.end;
                }
                Ok(Stamp::time_of_all(&stamps).map(|time| (start.ino, time)))
            }
        };
        let mut times = BTreeMap::new();
        for some in ranges.chunks(DIRECTORIES_AT_ONCE) {
            match try_join_all(Vec::from_iter(some.iter().cloned().map(time_in))).await {
                Ok(more) => times.extend(more.into_iter().flatten()),
                Err::<_, (Key, shoal_disk::Error)>((key, error)) => {
                    self.failed = Some((layers, vec![key]));
                    return Err(error.into());
                }
            }
        }
        Ok(times)
    }
}
