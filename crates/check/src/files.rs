//! Checks each inode against its other items, which follow it in key order, and states the facts by
//! which it is tied to distant ones: its names, its entries, its tags and its sectors.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_disk::{Caching, Result};
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::{Entry, Span, Stamp};
use shoal_format::key::range;
use shoal_format::limits::{MAX_NAME, SECTOR, SPAN_BYTES};
use shoal_format::pieces::{self, PIECE_BYTES};
use shoal_format::tag::{NAMELESS_XATTR, XATTR_PREFIX};
use shoal_format::{Extent, Ino, Key, Kind, Ledger, Malformed, Ptr, Tag};
use smallvec::SmallVec;

use crate::ancestry::Ancestry;
use crate::balance::Fact;
use crate::data::{Sector, Verifier};
use crate::items::Items;
use crate::orphans::Unkept;
use crate::pass::Subject;
use crate::report::{demand, found};
use crate::space::Owner;
use crate::tally::Tally;

pub async fn check(subject: &Subject, inos: Range<Ino>, tally: &mut Tally) -> Result<()> {
    let mut items = Items::new(subject, range::inodes(inos.clone()), Caching::Skip);
    let (mut data, mut ancestry, mut unkept) =
        (Verifier::new(subject), Ancestry::default(), Unkept::default());
    let (mut rootless, mut encoded) = (inos.contains(&Ino::ROOT), Vec::new());

    let mut released = crate::released::Released::default();
    let mut labels = crate::totals::Labels::new(&subject.state);
    let mut next = items.next(Some(tally)).await?;
    while let Some(ino) = next.as_ref().map(|(key, _)| key.ino) {
        let mut file = File { ino, ..File::default() };
        while let Some((key, value)) = next.take_if(|(key, _)| key.ino == ino) {
            encoded.clear();
            key.encode_onto(&mut encoded);
            tally.totals.items += Ledger::of_item(&encoded, &value);
            let known = tally.problems.count();
            if let Err(why) = file.take(&key, &value, &mut data, tally) {
                found!(tally.problems, Structure, "the item {key:?} is wrong: {why}");
            }
            tally.problems.affect_if_more_than(known, ino);
            file.has_target |= key.kind == Kind::Xattr && *key.rest == *pieces::TARGET_XATTR;
            if key.kind == Kind::Span {
                data.keep_up(&mut tally.problems).await?;
            }
            next = items.next(Some(tally)).await?;
        }

        let known = tally.problems.count();
        let Some(inode) = file.finish(subject.state.accounts.next_ino, tally) else { continue };
        tally.totals.sums.add_inode(ino, inode);
        rootless &= ino != Ino::ROOT;
        if tally.is_first_pass() && inode.is_dir() && inode.nlink > 0 {
            ancestry.check(subject, ino, inode.parent, &mut tally.problems).await?;
        }
        if tally.is_first_pass() && inode.nlink > 0 {
            labels.check(subject, ino, inode, &mut tally.problems).await?;
        }
        tally.problems.affect_if_more_than(known, ino);
        if tally.is_first_pass() && inode.nlink > 0 {
            released.add(subject, ino, inode, &mut tally.problems).await;
        }
        if tally.is_first_pass() && (inode.nlink == 0 || inode.trimming) {
            unkept.add(subject, ino, &mut tally.problems).await?;
        }
    }
    demand!(tally.problems, !rootless, Inode, "the root directory is missing");
    released.settle(subject, &mut tally.problems).await;
    unkept.settle(subject, &mut tally.problems).await?;
    data.finish(&mut tally.problems).await
}

/// What has gone by of one inode number's items.
#[derive(Default)]
struct File {
    ino: Ino,
    has_target: bool,
    inode: Option<Inode>,
    links: u64,
    subdirectories: i64,
    /// The subdirectories that stamps account for.
    stamped: i64,
    sectors: u64,
    spilled_names: u64,
    /// The lengths of the later pieces of each attribute whose first is yet to come.
    pieces: BTreeMap<Vec<u8>, Vec<usize>>,
}

impl File {
    fn take(
        &mut self,
        key: &Key,
        value: &[u8],
        data: &mut Verifier,
        tally: &mut Tally,
    ) -> Result<(), Malformed> {
        let ino = self.ino;
        if (ino == Ino::VOLUME) != (key.kind == Kind::Orphan) {
            return Err(Malformed("key: its kind doesn't go with its inode"));
        }
        if !matches!(key.kind, Kind::Inode | Kind::Orphan) {
            let problems = &mut tally.problems;
            match &self.inode {
                Some(inode) => demand!(
                    problems,
                    may_have(inode, key.kind),
                    Inode,
                    "the item {key:?} is under a {:?} with {} links",
                    inode.file_type,
                    inode.nlink
                ),
                None => found!(problems, Inode, "the item {key:?} has no inode"),
            }
        }
        match key.kind {
            Kind::Inode if key.rest.is_empty() => {
                tally.totals.inodes += 1;
                self.inode = Some(Inode::decode(value)?);
            }
            Kind::Stamp if key.rest.len() == 4 => self.stamped += i64::from(Stamp::decode(value)?.subdirs),
            Kind::Xattr if key.rest.starts_with(&[0]) => {
                let (name, number) = pieces::as_later(key).ok_or(Malformed("key of a piece"))?;
                let is_live = self.live().is_some();
                let lengths = self.pieces.entry(name.to_vec()).or_default();
                let follows = lengths.last().is_none_or(|last| *last == PIECE_BYTES);
                lengths.push(value.len());
                // A file that is being destroyed loses them from the front.
                if is_live && !(follows && lengths.len() == usize::from(number)) {
                    return Err(Malformed("piece: the one before it is missing or short"));
                }
            }
            Kind::Xattr => {
                if value.len() == PIECE_BYTES {
                    self.pieces.remove(&key.rest[..]);
                }
                self.spilled_names += key.rest.len() as u64 + 1;
                let is_repeat = self.inline_attributes().any(|(name, _)| *name == *key.rest);
                self.attribute(&key.rest, value, is_repeat, tally);
            }
            Kind::Link if value.is_empty() => {
                let (dir, name) = key.as_link()?;
                self.links += 1;
                self.name(dir, name, tally);
            }
            Kind::Span => self.span(key.as_span()?, &Span::decode(value)?, data, tally)?,
            Kind::Entry => {
                let (entry, name) = (Entry::decode(value)?, &key.rest[..]);
                self.subdirectories += i64::from(entry.file_type == FileType::Directory);
                tally.state(&Fact::Name { dir: ino, entry, name }, 1);
                is_name(name).then_some(()).ok_or(Malformed("name"))?;
            }
            Kind::Orphan if value.is_empty() => drop(key.as_orphan()?),
            _ => return Err(Malformed("key or value")),
        }
        Ok(())
    }

    /// The inode, unless it has lost its last name.
    fn live(&self) -> Option<&Inode> {
        self.inode.as_ref().filter(|inode| inode.nlink > 0)
    }

    fn name(&self, dir: Ino, name: &[u8], tally: &mut Tally) {
        if let Some(inode) = self.live() {
            let entry = Entry { ino: self.ino, file_type: inode.file_type };
            tally.state(&Fact::Name { dir, entry, name }, -1);
        }
    }

    fn inline_attributes(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.inode.iter().flat_map(|inode| inode.xattrs.iter())
    }

    fn attribute(&self, name: &[u8], value: &[u8], is_repeat: bool, tally: &mut Tally) {
        let (ino, Tally { problems, totals, balance, tag }) = (self.ino, tally);
        demand!(problems, !is_repeat, Inode, "inode {ino} has the attribute {} twice", name.escape_ascii());
        match name.strip_prefix(XATTR_PREFIX).map(|key| Tag::spell(key, value, tag)) {
            Some(Ok(())) if self.inode.as_ref().is_some_and(Inode::is_indexed) => {
                totals.tags += u64::from(self.live().is_some());
                balance.add(&Fact::Tag { ino, tag }, -1);
            }
            None if name == NAMELESS_XATTR => {
                demand!(
                    problems,
                    self.live().is_none(),
                    Tag,
                    "inode {ino} has a name, but is marked as having none"
                );
                balance.add(&Fact::Tag { ino, tag: Tag::NAMELESS.as_bytes() }, -1);
            }
            Some(Err(why)) => {
                found!(problems, Tag, "{} of inode {ino} can't be indexed: {why}", name.escape_ascii())
            }
            _ => {}
        }
    }

    fn span(
        &mut self,
        index: u64,
        span: &Span,
        data: &mut Verifier,
        tally: &mut Tally,
    ) -> Result<(), Malformed> {
        let ino = self.ino;
        let start = index.checked_mul(SPAN_BYTES).ok_or(Malformed("span key"))?;
        demand!(tally.problems, !span.is_empty(), Inode, "span {index} of inode {ino} is empty");
        let ptrs: Vec<Ptr> = span.sectors().collect();
        for stretch in ptrs.chunk_by(|a, b| a.addr + SECTOR == b.addr) {
            tally.claim(
                Extent { start: stretch[0].addr, len: stretch.len() as u64 * SECTOR },
                Owner::File(ino),
            );
        }
        self.sectors += ptrs.len() as u64;
        tally.totals.data_bytes += ptrs.len() as u64 * SECTOR;

        let size = self.inode.as_ref().map_or(u64::MAX, |inode| inode.size);
        let settled = self.live().is_some_and(|inode| !inode.trimming);
        for (at, ptr) in span.0.iter().enumerate().filter_map(|(at, ptr)| Some((at as u64, (*ptr)?))) {
            let offset = start + at * SECTOR;
            let needed = offset < size || !settled;
            demand!(
                tally.problems,
                needed,
                Inode,
                "inode {ino} has a sector at {offset}, past its size of {size}"
            );
            if tally.is_first_pass() {
                // A dead sector keeps whatever it held.
                let filled = if offset < size { (size - offset).min(SECTOR) } else { SECTOR };
                let is_discarded =
                    self.inode.as_ref().is_some_and(|it| it.nlink == 0 || it.trimming && offset >= size);
                data.push(Sector { ino, offset, ptr, filled: filled as usize, is_discarded });
            }
        }
        Ok(())
    }

    /// Once all its items have gone by.
    fn finish(&self, next_ino: Ino, tally: &mut Tally) -> Option<&Inode> {
        let (ino, inode) = (self.ino, self.inode.as_ref()?);
        let mut names = SmallVec::<[&[u8]; 8]>::new();
        for (name, value) in inode.xattrs.iter() {
            self.attribute(name, value, names.contains(&name), tally);
            names.push(name);
        }
        if ino == Ino::ROOT {
            let proper = inode.is_dir() && inode.nlink > 0 && inode.parent == ino && inode.name.is_empty();
            demand!(
                tally.problems,
                proper,
                Inode,
                "the root isn't a nameless directory that is its own parent"
            );
        } else {
            self.name(inode.parent, &inode.name, tally);
        }

        let Tally { problems, totals, .. } = tally;
        if inode.nlink > 0 {
            totals.files += u64::from(inode.file_type == FileType::Regular);
            totals.directories += u64::from(inode.is_dir());
            let (has, due) = match inode.is_dir() {
                true => (i64::from(inode.nlink) + self.stamped, 2 + self.subdirectories),
                false => (inode.nlink.into(), 1 + self.links as i64),
            };
            demand!(
                problems,
                has == due,
                LinkCount,
                "inode {ino} has a link count of {has}, and should have {due}"
            );
            demand!(
                problems,
                !inode.is_dir() || inode.nlink > 1,
                LinkCount,
                "directory {ino} stores a link count of 1"
            );
        }
        let Inode { size, sectors, spilled_names, .. } = *inode;
        let (held, named, inline) = (self.sectors, self.spilled_names, inode.inline.len() as u64);
        demand!(
            problems,
            self.pieces.is_empty(),
            Inode,
            "inode {ino} has pieces of an attribute that it lacks"
        );
        demand!(problems, ino < next_ino, Inode, "inode {ino} was never given out");
        demand!(
            problems,
            sectors == held,
            Inode,
            "inode {ino} counts {sectors} sectors, and its spans hold {held}"
        );
        demand!(
            problems,
            inline <= size,
            Inode,
            "inode {ino} has {inline} bytes inline, past its size of {size}"
        );
        let lacks_target = inode.file_type == FileType::Symlink && inode.nlink > 0 && inline == 0 && size > 0;
        demand!(
            problems,
            !lacks_target || self.has_target || inode.xattrs.get(pieces::TARGET_XATTR).is_some(),
            Inode,
            "the symbolic link {ino} has no target"
        );
        let one_place = inline == 0 || held == 0 || inode.trimming;
        demand!(problems, one_place, Inode, "inode {ino} has both inline data and spans");
        demand!(
            problems,
            u64::from(spilled_names) == named,
            Inode,
            "inode {ino} counts {spilled_names} bytes of attribute names, and its items have {named}"
        );
        Some(inode)
    }
}

fn may_have(inode: &Inode, kind: Kind) -> bool {
    match kind {
        Kind::Stamp => inode.is_dir(),
        Kind::Link => !inode.is_dir() && inode.nlink > 0,
        Kind::Span => inode.file_type == FileType::Regular,
        Kind::Entry => inode.is_dir() && inode.nlink > 0,
        Kind::Inode | Kind::Xattr | Kind::Orphan | Kind::Open => true,
    }
}

fn is_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..")
        && name.len() <= MAX_NAME
        && !name.iter().any(|b| matches!(b, 0 | b'/'))
}
