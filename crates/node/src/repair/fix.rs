//! The transactions of a repair.
//!
//! They neither free sectors nor touch the index. A span that is in doubt may point to what is now another file's, and
//! the index has tags that no item tells of any longer. The leader works both out afterwards.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use shoal_format::inode::{ACCESS_ACL, FileType, Inode};
use shoal_format::item::{Entry, Span};
use shoal_format::key::range;
use shoal_format::limits::{SECTOR, SPAN_BYTES};
use shoal_format::lock::Intent;
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::quota::{Label, Relabelling};
use shoal_format::tag::NAMELESS_XATTR;
use shoal_format::totals::Sums;
use shoal_format::{Incarnation, Ino, Key, KeyRange, Kind, Ptr, Timestamp};

use super::survey::{Survey, is_roots_alone};
use super::{Fate, Finding, RepairNote};
use crate::items::Value;
use crate::ops::{DEFAULT_ACL, File, vacancy};
use crate::quotas::Liability;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Existing, New, Node, Result};

pub const LOST_AND_FOUND: &str = "lost+found";
const PRIVATE_DIRECTORY: u16 = 0o700;
const PRIVATE_FILE: u16 = 0o600;
const ITEMS_AT_ONCE: usize = 32;

/// Gives the path of the report, if it wrote one.
pub async fn all(
    node: &Node,
    who: Incarnation,
    survey: &Survey,
    findings: &mut [Finding],
) -> Result<Option<String>> {
    let fixer = Fixer { node, who, survey };
    for (key, entry) in &survey.entries {
        fixer.set(key, entry.map(|entry| entry.encode())).await?;
    }
    for (&dir, &excess) in &survey.directories {
        fixer.fix_directory(dir, excess).await?;
    }
    for &ino in &survey.orphans {
        fixer.change(|txn| txn.orphan(ino)).await?;
    }

    let mut report = None;
    if report_text(findings).is_some() {
        // First, since the names of what is lost are about to go.
        let ((found, path), name) = (fixer.lost_and_found().await?, format!("repair-{who}.txt"));
        findings.iter_mut().flat_map(|finding| &mut finding.found_in.0).for_each(|dir| dir.clone_from(&path));
        let text = report_text(findings).unwrap_or_default();
        let file = node.create(found, name.as_bytes(), New::file(PRIVATE_FILE)).await?;
        node.write(file.ino, 0, text.as_bytes()).await?;
        let note = RepairNote::encode(survey.repairs, &survey.in_doubt);
        node.set_xattr(file.ino, RepairNote::XATTR, &note, Existing::Either).await?;
        report = Some(format!("{path}/{name}"));
        wait_until_closed(node, &survey.moved_files(), findings).await?;
        // Directories first: one that has lost its inode is known only by the names in it.
        let dirs = survey
            .casualties
            .iter()
            .filter(|(ino, it)| it.is_dir() && survey.fate(**ino) == Some(Fate::Moved));
        for ino in Vec::from_iter(dirs.map(|(ino, _)| *ino).chain(survey.moved_files())) {
            while !fixer.move_into(found, ino).await? {}
        }
    }
    for &ino in survey.casualties.keys().filter(|ino| !survey.is_kept(**ino)) {
        fixer.unname(ino, None).await?;
        fixer.delete_all(range::body(ino)).await?;
    }
    Ok(report)
}

/// Whoever has one of `files` open would read an old version, or zeros, and not know.
pub async fn wait_until_closed(node: &Node, files: &BTreeSet<Ino>, findings: &[Finding]) -> Result<()> {
    let core = &node.core;
    let is_any_away = || core.with(|state| state.news.is_any_away);
    for Finding { ino, path, .. } in findings {
        if !files.contains(ino) {
            continue;
        }
        let locking = core.transact(Effect::Reads, |txn| txn.lock(Key::open(*ino).only(), Intent::Write));
        let mut locking = std::pin::pin!(locking);
        loop {
            // Until `absence_timeout`, such a node counts as having every file open. It may be an earlier repair.
            let was_any_away = is_any_away();
            match core.env.timeout(3 * node.lease().1, &mut locking).await {
                Ok(locked) => break locked.map(drop)?,
                Err(_) if was_any_away || is_any_away() => {}
                Err(_) => {
                    return Err(Error::Refused(format!(
                        "{path} is open on some node; close it, and run the command again"
                    )));
                }
            }
        }
    }
    Ok(())
}

/// What is kept in `lost+found`. `None` if nothing is lost.
pub fn report_text(findings: &[Finding]) -> Option<String> {
    let is_any_lost = findings.iter().any(|finding| finding.fate != Fate::Restored);
    is_any_lost.then(|| findings.iter().map(|finding| format!("{finding}\n")).collect())
}

struct Fixer<'a> {
    node: &'a Node,
    who: Incarnation,
    survey: &'a Survey,
}

struct Items<'a> {
    node: &'a Node,
    unread: KeyRange,
    read: std::vec::IntoIter<(Key, Value)>,
}

impl Items<'_> {
    async fn next(&mut self) -> Result<Option<(Key, Value)>> {
        if self.read.len() == 0 && !self.unread.is_empty() {
            let reading = self.node.core.transact(Effect::Reads, |txn| {
                txn.lock(range::body(self.unread.start.ino), Intent::Write)?;
                txn.scan(&self.unread, ITEMS_AT_ONCE)
            });
            let read = reading.await?;
            self.unread.start = read.last().map_or_else(|| self.unread.end.clone(), |(key, _)| key.next());
            self.read = read.into_iter();
        }
        Ok(self.read.next())
    }
}

/// What a file's spans come to.
#[derive(Default)]
struct Data {
    sectors: u64,
    /// The offset of the last sector, and where that is.
    last: Option<(u64, Ptr)>,
}

impl Fixer<'_> {
    /// It works on a full volume, and beyond any quota.
    async fn change<T>(&self, mut body: impl FnMut(&mut Txn) -> Step<T>) -> Result<T> {
        let changing = self.node.core.transact(Effect::Deletes, |txn| {
            (txn.liability, txn.reshapes) = (Liability::None, true);
            body(txn)
        });
        changing.await
    }

    async fn set(&self, key: &Key, value: Option<Vec<u8>>) -> Result<()> {
        self.change(|txn| {
            txn.lock(if key.kind == Kind::Entry { key.only() } else { range::body(key.ino) }, Intent::Write)?;
            if key.kind == Kind::Inode {
                let mut sums = Sums::default();
                sums.add_change(key.ino, txn.get(key)?.as_deref(), value.as_deref());
                txn.sums.extend(sums.iter());
            }
            match &value {
                Some(value) => txn.put(key.clone(), value),
                None => txn.delete(key.clone()),
            }
        })
        .await
    }

    /// `keys` are within one inode's body.
    fn items(&self, keys: KeyRange) -> Items<'_> {
        Items { node: self.node, unread: keys, read: Vec::new().into_iter() }
    }

    async fn delete_all(&self, keys: KeyRange) -> Result<()> {
        let mut items = self.items(keys);
        while let Some((key, _)) = items.next().await? {
            self.set(&key, None).await?;
        }
        Ok(())
    }

    /// A user may have taken the survey's name since.
    async fn lost_and_found(&self) -> Result<(Ino, String)> {
        let mut name = self.survey.lost_and_found();
        loop {
            let dir =
                match self.node.create(Ino::ROOT, name.as_bytes(), New::directory(PRIVATE_DIRECTORY)).await {
                    Err(Error::Exists) => self.node.lookup(Ino::ROOT, name.as_bytes()).await,
                    made => made,
                };
            match dir {
                Ok(dir) if dir.file_type == FileType::Directory && is_roots_alone(dir.uid, dir.mode) => {
                    return Ok((dir.ino, name));
                }
                Err(error) => return Err(error),
                Ok(_) => name.push('+'),
            }
        }
    }

    async fn fix_directory(&self, ino: Ino, excess: i64) -> Result<()> {
        let spilled_names = self.sift_attributes(ino, false).await?;
        let casualty = self.survey.casualties.get(&ino);
        if casualty.is_some_and(|casualty| casualty.inode.is_none()) {
            self.delete_all(range::kind(ino, Kind::Stamp)).await?;
        }
        self.change(|txn| {
            let mut dir = match File::find(txn, ino, Intent::Write)? {
                Some(dir) if dir.nlink > 0 || casualty.is_some() => dir,
                None if casualty.is_some() => blank(txn, ino, FileType::Directory),
                _ => return Ok(()),
            };
            if self.survey.doubts_attributes(ino, &dir) {
                (dir.uid, dir.gid, dir.mode) = (0, 0, PRIVATE_DIRECTORY);
                [ACCESS_ACL, DEFAULT_ACL].into_iter().for_each(|acl| dir.xattrs.remove(acl));
            }
            if let Some(casualty) = casualty {
                let name = casualty.names.keys().next().cloned().unwrap_or(Key::entry(Ino::ROOT, b""));
                let label = self.label_in(txn, name.ino, true)?;
                let blank = Inode::new(FileType::Directory, PRIVATE_DIRECTORY, txn.wall_time());
                *dir =
                    Inode { nlink: dir.nlink, parent: name.ino, name: name.rest[..].into(), label, ..blank };
            }
            (dir.nlink, dir.spilled_names) =
                (dir.nlink.wrapping_sub(excess as u32), spilled_names.unwrap_or(dir.spilled_names));
            dir.stamp(txn, 0)
        })
        .await
    }

    /// Other nodes relabel what a directory holds, once this one has left.
    fn label_in(&self, txn: &mut Txn, parent: Ino, is_dir: bool) -> Step<Label> {
        if !self.survey.has_quota_trees {
            return Ok(Label::PLAIN);
        }
        let tree = File::find(txn, parent, Intent::Pass)?.map_or(Ino::ROOT, |parent| parent.label.tree);
        Ok(Label {
            relabelling: is_dir.then_some(Relabelling { by: self.who, serial: u64::MAX }),
            ..Label::within(tree)
        })
    }

    /// Deletes the attributes that may lack a piece, and unless it `keeps_old` all that are in doubt. Gives the length of
    /// the others' names, or `None` if the inode has that right.
    async fn sift_attributes(&self, ino: Ino, keeps_old: bool) -> Result<Option<u32>> {
        let (in_doubt, all, mut names) = (&self.survey.in_doubt, range::kind(ino, Kind::Xattr), 0);
        if !in_doubt.overlaps(&all) && !in_doubt.contains(&Key::inode(ino)) {
            return Ok(None);
        }
        let mut items = self.items(all);
        while let Some((key, value)) = items.next().await? {
            let later = pieces::as_later(&key);
            let name = later.map_or(&key.rest[..], |(name, _)| name);
            let (is_long, is_old) =
                (later.is_some() || value.len() == PIECE_BYTES, in_doubt.contains(&Key::xattr(ino, name)));
            let is_torn = is_long && (is_old || in_doubt.overlaps(&pieces::later_range(ino, name)));
            if is_torn || !keeps_old && (is_old || [ACCESS_ACL, DEFAULT_ACL].contains(&name)) {
                self.set(&key, None).await?;
                continue;
            }
            names += if later.is_none() { name.len() as u32 + 1 } else { 0 };
        }
        Ok(Some(names))
    }

    /// Removes all its links, and its entries but for the `spared` one. Gives its inode's bytes, as they were before.
    async fn unname(&self, ino: Ino, spared: Option<&Key>) -> Result<Option<Value>> {
        let mut names = Vec::from_iter(self.survey.casualties[&ino].names.keys().cloned());
        let stored = self.items(Key::inode(ino).only()).next().await?.map(|(_, value)| value);
        let inode = stored.as_deref().map(Inode::decode).transpose()?.filter(|inode| inode.nlink > 0);
        names.extend(inode.map(|inode| Key::entry(inode.parent, &inode.name)));
        let mut links = self.items(range::kind(ino, Kind::Link));
        while let Some((link, _)) = links.next().await? {
            names.push(link.as_link().map(|(dir, name)| Key::entry(dir, name))?);
            self.set(&link, None).await?;
        }
        names.retain(|name| Some(name) != spared);
        for name in names {
            self.change(|txn| remove_entry(txn, &name, ino)).await?;
        }
        Ok(stored)
    }

    /// False if another node has changed the part of it that isn't in doubt.
    async fn move_into(&self, found: Ino, ino: Ino) -> Result<bool> {
        // One name stays until the new one is made, so that a repair which is cut short leaves the next the same to do.
        let casualty = &self.survey.casualties[&ino];
        let last_name = casualty.names.keys().next();
        let before = self.unname(ino, last_name).await?;
        let old = before.as_deref().map(Inode::decode).transpose()?;
        let (mut spilled_names, mut repeats) = (None, Vec::new());
        if !casualty.is_dir() {
            spilled_names = self.sift_attributes(ino, true).await?;
            let mut spilled = self.items(pieces::first_range(ino));
            while let Some((key, _)) = spilled.next().await? {
                repeats.push(key.rest);
            }
        }
        let data =
            self.copy_data(ino, old.filter(|old| old.trimming).map_or(u64::MAX, |old| old.size)).await?;
        // It may be our own copy.
        if data
            .last
            .is_some_and(|(_, ptr)| self.node.core.with(|state| state.items.unwritten(ptr.addr).is_some()))
        {
            self.node.commit_now().await?;
        }
        let mut end = 0;
        if let Some((offset, ptr)) = data.last {
            let last = self.read(ptr).await?.and_then(|sector| sector.iter().rposition(|byte| *byte != 0));
            end = offset + last.unwrap_or(0) as u64 + 1;
        }

        let name = casualty.found_as(ino);
        self.change(|txn| {
            let file = File::find(txn, ino, Intent::Write)?;
            if txn.get(&Key::inode(ino))? != before {
                return Ok(false);
            }
            let mut file = file.unwrap_or_else(|| {
                // With today's date it would pass for a later version than its backup's.
                let mut undated = blank(txn, ino, FileType::Regular);
                undated.mtime = Timestamp(0);
                undated
            });
            for old in last_name.into_iter().chain([&Key::entry(found, &name)]) {
                remove_entry(txn, old, ino)?;
            }
            let (mut dir, key) = vacancy(txn, found, &name)?;
            if !file.is_dir() {
                txn.lock(Key::open(ino).only(), Intent::Write)?;
                // Its spans may be newer than its inode, and then a release must not just free them.
                file.depart_from_replica(0..u64::MAX);
                (file.nlink, file.sectors, file.trimming) = (1, data.sectors, false);
                (file.size, file.spilled_names) =
                    (file.size.max(end), spilled_names.unwrap_or(file.spilled_names));
                if data.sectors > 0 {
                    file.inline.clear();
                }
                repeats
                    .iter()
                    .map(|name| &name[..])
                    .chain([NAMELESS_XATTR])
                    .for_each(|name| file.xattrs.remove(name));
            }
            (file.parent, file.name, file.ctime) = (found, name[..].into(), txn.wall_time());
            file.label = self.label_in(txn, found, file.is_dir())?;
            txn.put(key, &file.entry())?;
            dir.stamp(txn, file.is_dir().into())?;
            file.store(txn).map(|()| true)
        })
        .await
    }

    /// Gives each span that is in doubt copies of the sectors that still read right. Drops all sectors from `size` on.
    async fn copy_data(&self, ino: Ino, size: u64) -> Result<Data> {
        let (mut data, mut spans) = (Data::default(), self.items(range::kind(ino, Kind::Span)));
        while let Some((key, value)) = spans.next().await? {
            let (mut span, start) = (Span::decode(&value)?, key.as_span()? * SPAN_BYTES);
            let offsets = || (start..).step_by(SECTOR as usize);
            span.0.iter_mut().zip(offsets()).for_each(|(ptr, offset)| _ = ptr.take_if(|_| offset >= size));
            let is_in_doubt = self.survey.in_doubt.contains(&key);
            let copies = join_all(span.sectors().filter(|_| is_in_doubt).map(|ptr| self.read(ptr))).await;
            let copies = copies.into_iter().collect::<Result<Vec<_>>>()?;
            let storing =
                self.node.core.transact(if is_in_doubt { Effect::Adds } else { Effect::Deletes }, |txn| {
                    let mut span = span.clone();
                    txn.lock(range::body(ino), Intent::Write)?;
                    txn.reserve_sectors(copies.len() as u64)?;
                    for (place, copy) in span.0.iter_mut().filter(|place| place.is_some()).zip(&copies) {
                        *place = copy.clone().map(|copy| txn.write_sector(copy));
                    }
                    let encoded = span.encode();
                    if txn.get(&key)?.is_some_and(|now| now == value && *now != *encoded) {
                        if span.is_empty() {
                            txn.delete(key.clone())?
                        } else {
                            txn.put(key.clone(), &encoded)?
                        }
                    }
                    Ok(span)
                });
            for (ptr, offset) in storing.await?.0.into_iter().zip(offsets()) {
                data.sectors += u64::from(ptr.is_some());
                data.last = ptr.map(|ptr| (offset, ptr)).or(data.last);
            }
        }
        Ok(data)
    }

    /// `None` if the sector has been reused.
    async fn read(&self, ptr: Ptr) -> Result<Option<Bytes>> {
        match self.node.core.volume.read_sectors(&[ptr]).await {
            Err(shoal_disk::Error::Mismatch(_) | shoal_disk::Error::Malformed(_)) => Ok(None),
            read => Ok(read?.pop()),
        }
    }
}

/// If it names `ino`.
fn remove_entry(txn: &mut Txn, name: &Key, ino: Ino) -> Step<()> {
    txn.lock(name.only(), Intent::Write)?;
    let Some(entry) = txn.decode(name, Entry::decode)?.filter(|entry| entry.ino == ino) else {
        return Ok(());
    };
    txn.delete(name.clone())?;
    File::load_dir(txn, name.ino, Intent::Stamp)?
        .stamp(txn, -i32::from(entry.file_type == FileType::Directory))
}

fn blank(txn: &Txn, ino: Ino, file_type: FileType) -> File {
    File::new(ino, Inode::new(file_type, PRIVATE_FILE, txn.wall_time()))
}
