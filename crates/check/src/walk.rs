//! Reads the items of one tree in order, and trusts none of its pages.
//!
//! A page is read to its end and held against its parent's level and separators before any of it is
//! used. One that fails is reported and skipped whole, so the items that come out always ascend.
//!
//! Walks over neighbouring ranges both read the pages on their border. A page belongs to the walk
//! whose range holds its lower bound, and only that one claims or reports it.

use futures::StreamExt;
use futures::stream::BoxStream;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::page::{Page, Reader};
use shoal_format::{ExtentSet, Ledger, Malformed, Ptr};

use crate::reads::{self, Block};
use crate::report::{demand, found};
use crate::space::Owner;
use crate::tally::Tally;

#[derive(Clone, Copy)]
pub struct Tree<'a> {
    pub root: Option<Ptr>,
    pub owner: Owner,
    /// What it owns as a whole, unless each page owns its own sectors.
    pub space: Option<&'a ExtentSet>,
}

/// Keys from `start`, up to but without `end`. The default is all keys.
#[derive(Debug, Clone, Default)]
pub struct Bounds {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl Bounds {
    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    fn holds(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }
}

/// A page as its parent describes it.
struct Child {
    ptr: Ptr,
    level: Option<u8>,
    bounds: Bounds,
}

pub struct Walk<'a> {
    volume: &'a Volume,
    tree: Tree<'a>,
    range: Bounds,
    caching: Caching,
    /// For each level on the way down, the pages still to come.
    levels: Vec<BoxStream<'a, (Child, Result<Block>)>>,
    leaf: Option<Reader>,
}

impl<'a> Walk<'a> {
    pub fn new(volume: &'a Volume, tree: Tree<'a>, range: Bounds, caching: Caching) -> Self {
        Self::within(volume, tree, Bounds::default(), range, caching)
    }

    /// For a tree that must have no key outside `bounds`.
    pub fn within(
        volume: &'a Volume,
        tree: Tree<'a>,
        bounds: Bounds,
        range: Bounds,
        caching: Caching,
    ) -> Self {
        let mut walk = Self { volume, tree, range, caching, levels: Vec::new(), leaf: None };
        walk.descend(Vec::from_iter(tree.root.map(|ptr| Child { ptr, level: None, bounds })));
        walk
    }

    /// The next key, with its value unless it is a tombstone. With no tally, pages are neither
    /// claimed nor reported: that is for looking at a tree which some other job checks.
    pub async fn next(&mut self, mut tally: Option<&mut Tally>) -> Result<Option<(&[u8], Option<&[u8]>)>> {
        if let Some(leaf) = self.leaf.as_mut().filter(|leaf| leaf.key().is_some()) {
            leaf.advance()?;
        }
        while self.leaf.as_ref().is_none_or(|leaf| leaf.key().is_none()) {
            let Some(level) = self.levels.last_mut() else { return Ok(None) };
            match level.next().await {
                Some((child, page)) => self.enter(child, page, tally.as_deref_mut())?,
                None => drop(self.levels.pop()),
            }
        }
        Ok(self.leaf.as_ref().and_then(Reader::item).filter(|(key, _)| self.range.ends_after(key)))
    }

    /// Reads as far as the first item.
    pub async fn fetch_first(mut self) -> Result<()> {
        self.next(None).await.map(drop)
    }

    /// What the entry that was last given adds to the ledger of items, if it is a run's or a middle level's.
    pub fn change(&self) -> Ledger {
        let change =
            |leaf: &Reader| leaf.item().map(|(key, value)| Ledger::of_change(key, value, leaf.replaces()));
        self.leaf.as_ref().and_then(change).unwrap_or_default()
    }

    fn enter(&mut self, child: Child, block: Result<Block>, tally: Option<&mut Tally>) -> Result<()> {
        let (ptr, owner) = (child.ptr, self.tree.owner);
        let mut tally = tally.filter(|_| self.range.holds(&child.bounds.start));
        if let Some(tally) = &mut tally {
            self.claim(ptr, tally);
            if block.as_ref().is_ok_and(|block| block.is_worn) {
                found!(
                    tally.problems,
                    BadCopy,
                    "the page at {ptr:?} of {owner} has a bad sector; nothing is lost, and `shoal repair` rewrites it"
                );
            }
        }
        let page = block.and_then(|block| Ok(Page::decode(block.contents)?));
        match (page.and_then(|page| Ok((vet(&page, &child)?, page))), tally) {
            (Ok((_, page)), _) if page.level() == 0 => {
                self.leaf.insert(page.read()?).skip_to(&self.range.start)?
            }
            (Ok((children, _)), _) => self.descend(children),
            (Err(Error::Mismatch(_)), Some(tally)) => {
                found!(tally.problems, Checksum, "the page at {ptr:?} of {owner} doesn't match its checksum");
            }
            (Err(Error::Malformed(why)), Some(tally)) => {
                found!(tally.problems, Structure, "the page at {ptr:?} of {owner} is wrong: {why}");
            }
            (Err(Error::Mismatch(_) | Error::Malformed(_)), None) => {}
            (Err(error), _) => return Err(error),
        }
        Ok(())
    }

    fn claim(&self, ptr: Ptr, tally: &mut Tally) {
        let (extent, owner) = (ptr.extent(), self.tree.owner);
        match self.tree.space {
            Some(space) => demand!(
                tally.problems,
                space.contains(extent),
                Structure,
                "the page at {ptr:?} lies outside the space of {owner}"
            ),
            None => tally.claim(extent, owner),
        }
        if matches!(owner, Owner::MainTree | Owner::Middle) {
            tally.totals.main_tree_bytes += extent.len;
        }
    }

    fn descend(&mut self, mut children: Vec<Child>) {
        let (volume, caching, range) = (self.volume, self.caching, &self.range);
        children
            .retain(|child| child.bounds.ends_after(&range.start) && range.ends_after(&child.bounds.start));
        let blocks = reads::blocks(volume, children.iter().map(|child| child.ptr).collect(), caching);
        self.levels.push(futures::stream::iter(children).zip(blocks).boxed());
    }
}

/// Reads the whole page, and gives its children.
fn vet(page: &Page, described: &Child) -> Result<Vec<Child>, Malformed> {
    const ASTRAY: Malformed = Malformed("order: it has keys outside its parent's separators");
    let (mut reader, bounds) = (page.clone().at_level(described.level)?.read()?, &described.bounds);
    let mut children: Vec<Child> = Vec::new();
    if page.level() == 0 && !bounds.holds(reader.latest_key()) {
        return Err(ASTRAY);
    }
    while let Some(key) = reader.key() {
        if page.level() > 0 {
            let mut own = bounds.clone();
            if let Some(previous) = children.last_mut() {
                if *key <= *bounds.start {
                    return Err(ASTRAY);
                }
                (previous.bounds.end, own.start) = (Some(key.to_vec()), key.to_vec());
            }
            children.push(Child { ptr: reader.child()?, level: page.child_level(), bounds: own });
        }
        reader.advance()?;
    }
    if bounds.ends_after(reader.latest_key()) { Ok(children) } else { Err(ASTRAY) }
}
