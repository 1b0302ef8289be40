//! Tries a filter on candidates as they are in a batch's view, and reads the cells of their rows.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use shoal_format::filter::{Attribute, Cell, Column, NamePattern, Stat};
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Stamp;
use shoal_format::key::range;
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::{Filter, Ino, Key, KeyRange, Kind, Tag, Timestamp, pieces};
use shoal_tree::{Detail, Reach};

use super::{Batch, Known, Seen};
use crate::Result;

/// Each may take 1 KiB.
const TAGS_AT_ONCE: usize = 2048;
/// Each may take a few leaves.
const RANGES_AT_ONCE: usize = 32;

/// What a filter and the columns need to know of a file, but for its names.
pub struct Facts {
    pub ino: Ino,
    pub stat: Stat,
    /// Those with the wanted keys. `None` if the caller may not read them.
    pub tags: Option<Vec<Tag>>,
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
            || filter.conditions().is_empty()
    }

    fn tag(&self, key: &[u8]) -> Option<&Tag> {
        self.tags.as_ref()?.iter().find(|tag| tag.key() == key)
    }

    pub fn keys(&self) -> Box<[Cell]> {
        self.tags.iter().flatten().map(|tag| Cell::Text(tag.key().to_vec())).collect()
    }

    pub fn cell(&self, column: &Column, name: &[u8]) -> Cell {
        match column {
            Column::Path | Column::Inode => Cell::Missing,
            Column::Attribute(Attribute::Size) => Cell::Number(self.stat.size),
            Column::Attribute(Attribute::Uid) => Cell::Number(self.stat.uid.into()),
            Column::Attribute(Attribute::Mtime) => self.stat.mtime.map_or(Cell::Missing, Cell::Time),
            Column::Attribute(Attribute::Gid) => Cell::Number(self.stat.gid.into()),
            Column::Attribute(Attribute::Ctime) => self.stat.ctime.map_or(Cell::Missing, Cell::Time),
            Column::Attribute(Attribute::Type) => Cell::Text(vec![self.stat.file_type.letter()]),
            Column::Attribute(Attribute::Name) => Cell::Text(name.to_vec()),
            Column::Attribute(Attribute::Offline) => Cell::Text(self.stat.is_offline.to_string().into()),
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
            let stat = Stat::of(inode, stamped.get(&ino).copied());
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
        let ranges = dirs.iter().map(|dir| range::kind(*dir, Kind::Stamp)).collect();
        let mut times = BTreeMap::new();
        for (dir, stamps) in self.scan_each(ranges, |_, stamp| Stamp::decode(stamp)).await? {
            let stamps = stamps.into_iter().collect::<Result<Vec<_>, _>>()?;
            times.extend(Stamp::time_of_all(&stamps).map(|time| (dir, time)));
        }
        Ok(times)
    }

    /// Like [`Batch::try_on`], for the files that have any tags which the caller may read. It leaves their values out.
    pub(super) async fn keys_of(&mut self, inos: &[Ino]) -> Result<Vec<Option<Facts>>> {
        let has_spilled = |ino: &&Ino| self.whole(**ino).is_some_and(|(known, _)| known.has_spilled());
        let too_many = inos.iter().filter(has_spilled).nth(RANGES_AT_ONCE);
        let inos = too_many.map_or(inos, |first| &inos[..inos.partition_point(|ino| ino < first)]);
        let key_of = |name: &[u8]| Tag::new(name.strip_prefix(XATTR_PREFIX)?, b"").ok();
        let ranges = inos.iter().filter(has_spilled).map(|ino| pieces::first_range(*ino)).collect();
        let mut spilled = self.scan_each(ranges, |key, _| key_of(&key.rest)).await?;
        let facts = |&ino: &Ino| {
            let (_, inode) = self.whole(ino).filter(|(known, _)| known.rights().read)?;
            let inline = inode.xattrs.iter().map(|(name, _)| key_of(name));
            let tags = Vec::from_iter(inline.chain(spilled.remove(&ino).unwrap_or_default()).flatten());
            let stat = Stat::of(inode, None);
            (!tags.is_empty()).then_some(Facts { ino, stat, tags: Some(tags) })
        };
        Ok(inos.iter().map(facts).collect())
    }

    /// What `keep` makes of the items in each of `ranges`, which are in order and of one inode each.
    async fn scan_each<T>(
        &mut self,
        ranges: Vec<KeyRange>,
        keep: impl Fn(&Key, &[u8]) -> T,
    ) -> Result<BTreeMap<Ino, Vec<T>>> {
        let mut all = BTreeMap::new();
        for some in ranges.chunks(RANGES_AT_ONCE) {
            let located = self.locate(some.to_vec()).await?;
            let (layers, volume, keep) = (&located, &self.core.volume, &keep);
            let scan = |mut keys: KeyRange| async move {
                let (ino, mut kept) = (keys.start.ino, Vec::new());
                while !keys.is_empty() {
                    let scanned = layers.scan(volume, &keys, &keys.end, Reach::LARGE_ITEMS.items).await;
                    let (covered, items) = scanned.map_err(|error| (keys.start.clone(), error))?;
                    kept.extend(items.iter().map(|(key, value)| keep(key, value)));
                    keys.start = covered.end;
                }
                Ok((ino, kept))
            };
            match try_join_all(Vec::from_iter(some.iter().cloned().map(scan))).await {
                Ok(more) => all.extend(more),
                Err::<_, (Key, shoal_disk::Error)>((key, error)) => {
                    self.failed = Some((located, vec![key]));
                    return Err(error.into());
                }
            }
        }
        Ok(all)
    }
}
