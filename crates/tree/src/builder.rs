//! Writes a tree from left to right, out of items and of subtrees that exist already.
//!
//! It holds at most two pages for each level. Every page that it writes is at least a quarter full,
//! and an inner one has two children or more, except at the tree's right edge and beside damage.
//!
//! A page that fits no free extent is split until its parts do, however small that makes them. So any tree can be
//! written into single sectors, but for an item that is longer than one.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_disk::{BlockWriter, Caching, Error, Placed, Result, Volume};
use shoal_format::page::{Page, encode_child};
use shoal_format::{Ptr, outlines, parity};

use crate::level::{Age, Cut, Level};
use crate::pages;

/// The inner pages of a tree that is changed in place. With the remainder that a page may take on, this fits a
/// sector. In a vast tree each scattered change rewrites the page above its leaf too, so that should be small.
const SMALL_INNER_BYTES: usize = 3200;
/// A deletion rewrites up to three leaves: the file's, its name's and its directory's.
const BUSY_LEAVES: usize = 4;
/// So many cost the leader next to nothing to read.
const FEW_INNER_PAGES: usize = 16;

pub struct Builder<'a> {
    writer: &'a mut BlockWriter,
    /// For the pages above the leaves.
    inner_bytes: usize,
    /// For pages that are hot, and for the others.
    hot: Caching,
    cold: Caching,
    /// Leaves first. What a level holds comes after all that the levels above it hold.
    levels: Vec<Level>,
    /// The pages whose contents were taken over, and which are no part of the new tree.
    replaced: Vec<Ptr>,
    /// The subtree that was last taken over whole.
    last_graft: Option<Ptr>,
    /// Pages that are never taken apart.
    untouchable: Arc<[Ptr]>,
    inner_pages: Vec<Ptr>,
    /// Since the last page above the leaves was written.
    new_leaves: usize,
    has_digests: bool,
    parity: Parity,
}

/// Which pages get [`parity`], where there is a place for it.
#[derive(Clone, Copy)]
pub(crate) enum Parity {
    None,
    /// See [`parity::leads_to_others`].
    IfItLeadsToOthers,
    All,
}

pub(crate) struct Built {
    /// `None` if there were no items.
    pub root: Option<Ptr>,
    pub replaced: Vec<Ptr>,
    /// Those that were written, and that readers are likely to need.
    pub inner_pages: Vec<Ptr>,
}

/// What a builder had not yet written, in key order, for another to carry on from.
pub(crate) struct Unfinished {
    cuts: Vec<Cut>,
    replaced: Vec<Ptr>,
    inner_pages: Vec<Ptr>,
}

impl<'a> Builder<'a> {
    pub fn new(writer: &'a mut BlockWriter, page_bytes: u64, caching: Caching) -> Self {
        let page_bytes = page_bytes as usize;
        let levels = vec![Level::new(0, page_bytes)];
        Self {
            writer,
            inner_bytes: page_bytes,
            hot: caching,
            cold: caching,
            levels,
            replaced: Vec::new(),
            last_graft: None,
            untouchable: Arc::default(),
            inner_pages: Vec::new(),
            new_leaves: 0,
            has_digests: false,
            parity: Parity::None,
        }
    }

    /// For a tree of items: its leaves get the [`outlines`] of their inodes as digests.
    #[must_use]
    pub fn with_digests(self) -> Self {
        Self { has_digests: true, ..self }
    }

    /// Each leaf's bound is just above the key before it, rather than as short as can be. So a seek finds its item
    /// in the first leaf that it reads, and the inner pages alone say which leaf that is. Only a very long key's bound stays short.
    #[must_use]
    pub fn with_tight_bounds(mut self) -> Self {
        self.levels[0].has_tight_bounds = true;
        self
    }

    /// One that caches the pages that the next change is likely to need, and no others.
    pub(crate) fn for_rewriting(
        writer: &'a mut BlockWriter,
        page_bytes: u64,
        untouchable: Arc<[Ptr]>,
    ) -> Self {
        let inner_bytes = SMALL_INNER_BYTES.min(page_bytes as usize);
        Self { hot: Caching::Keep, inner_bytes, untouchable, ..Self::new(writer, page_bytes, Caching::Skip) }
    }

    pub(crate) fn with_parity(self, parity: Parity) -> Self {
        Self { parity, ..self }
    }

    pub(crate) fn caching_all(self) -> Self {
        Self { cold: Caching::Keep, ..self }
    }

    pub(crate) fn volume(&self) -> &Volume {
        self.writer.volume()
    }

    /// Adds an item, whose key must be above the last.
    pub async fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.push_aged(key, value, None, Age::New).await
    }

    /// The same, for a run or a middle level: with the hash of the item that this one replaces.
    pub async fn push_change(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        replaces: Option<u64>,
    ) -> Result<()> {
        self.push_aged(key, value, replaces, Age::New).await
    }

    /// Gives the root, or `None` if there were no items.
    pub async fn finish(self) -> Result<Option<Ptr>> {
        Ok(self.finish_rewriting().await?.root)
    }

    pub(crate) async fn push_aged(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        replaces: Option<u64>,
        age: Age,
    ) -> Result<()> {
        match self.levels[0].push(key, value, replaces, age) {
            Some(cut) => self.write(cut).await,
            None => Ok(()),
        }
    }

    /// Says that all keys so far are below `low`, and none to come is. The last key of a subtree
    /// isn't known, so without this the leaf after one would have a whole key for its bound.
    pub(crate) fn bound(&mut self, low: &[u8]) {
        self.levels[0].set_bound(Some(low));
    }

    pub(crate) fn is_untouchable(&self, ptr: Ptr) -> bool {
        self.untouchable.contains(&ptr)
    }

    pub(crate) fn replace(&mut self, ptr: Ptr) {
        self.replaced.push(ptr);
    }

    /// Adds a whole subtree, whose root is of `level` and whose keys are from `low` on.
    pub(crate) async fn graft(&mut self, level: u8, low: &[u8], ptr: Ptr) -> Result<()> {
        for below in 0..=level {
            // Too little to make a page of is joined with the start of the subtree.
            if self.level(below).is_underfull() && self.take_apart(level, low, ptr).await? {
                return Ok(());
            }
            self.close(below).await?;
        }
        self.levels[0].set_bound(None);
        self.last_graft = Some(ptr);
        match self.level(level + 1).push(low, Some(&encode_child(ptr)), None, Age::Old) {
            Some(cut) => self.write(cut).await,
            None => Ok(()),
        }
    }

    /// Adds what a page holds in place of the page, unless it is damaged.
    fn take_apart<'b>(&'b mut self, level: u8, low: &'b [u8], ptr: Ptr) -> BoxFuture<'b, Result<bool>> {
        async move {
            if self.is_untouchable(ptr) {
                return Ok(false);
            }
            match pages::read(self.writer.volume(), ptr, Some(level), Caching::Skip).await {
                Err(Error::Mismatch(_)) => return Ok(false),
                page => self.add_entries(low, page?, 0).await?,
            }
            self.replace(ptr);
            Ok(true)
        }
        .boxed()
    }

    /// The first `new` items count as new.
    async fn add_entries(&mut self, low: &[u8], page: Page, mut new: usize) -> Result<()> {
        let (child_level, mut reader) = (page.child_level(), page.read()?);
        self.bound(low);
        while let Some((key, value)) = reader.item() {
            match child_level {
                Some(level) => {
                    self.graft(level, if key.is_empty() { low } else { key }, reader.child()?).await?
                }
                None => {
                    self.push_aged(key, value, reader.replaces(), if new > 0 { Age::New } else { Age::Old })
                        .await?
                }
            }
            new = new.saturating_sub(1);
            reader.advance()?;
        }
        Ok(())
    }

    pub(crate) fn suspend(mut self) -> Unfinished {
        Unfinished {
            cuts: self.levels.iter_mut().rev().flat_map(Level::drain).collect(),
            replaced: self.replaced,
            inner_pages: self.inner_pages,
        }
    }

    /// Adds all that another builder was given. What that one wrote must be readable by now.
    pub(crate) async fn append(&mut self, other: Unfinished) -> Result<()> {
        self.replaced.extend(other.replaced);
        self.inner_pages.extend(other.inner_pages);
        for cut in other.cuts {
            self.add_entries(&cut.low, cut.page, cut.new_end).await?;
        }
        Ok(())
    }

    pub(crate) async fn finish_rewriting(mut self) -> Result<Built> {
        let mut level = 0;
        while let Some(top) = self.levels.iter().rposition(|level| !level.is_empty()) {
            if level > 0 && top == usize::from(level) && self.levels[top].is_single() {
                let root = self.levels[top].drain().remove(0).page.read()?.child()?;
                let root =
                    if self.last_graft == Some(root) { self.lower(root, level - 1).await? } else { root };
                return Ok(self.built(Some(root)));
            }
            self.close(level).await?;
            level += 1;
        }
        Ok(self.built(None))
    }

    fn built(self, root: Option<Ptr>) -> Built {
        Built { root, replaced: self.replaced, inner_pages: self.inner_pages }
    }

    /// Drops roots that have one child, as what was the right edge of an old tree may.
    async fn lower(&mut self, mut root: Ptr, level: u8) -> Result<Ptr> {
        for level in (1..=level).rev() {
            match pages::read(self.writer.volume(), root, Some(level), Caching::Keep).await {
                Ok(page) if page.count() == 1 && !self.is_untouchable(root) => {
                    self.replace(std::mem::replace(&mut root, page.read()?.child()?))
                }
                Ok(_) | Err(Error::Mismatch(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(root)
    }

    fn level(&mut self, number: u8) -> &mut Level {
        while self.levels.len() <= number.into() {
            self.levels.push(Level::new(self.levels.len() as u8, self.inner_bytes));
        }
        &mut self.levels[usize::from(number)]
    }

    async fn close(&mut self, level: u8) -> Result<()> {
        if !self.level(level).is_empty() {
            for cut in self.level(level).close()? {
                self.write(cut).await?;
            }
        }
        Ok(())
    }

    /// In a vast tree, nobody comes back to the page above a leaf that one scattered change has rewritten.
    fn note_written(&mut self, ptr: Ptr, level: u8) {
        self.new_leaves += usize::from(level == 0);
        let is_busy = level == 1 && std::mem::take(&mut self.new_leaves) >= BUSY_LEAVES;
        let is_wanted = level > 1 || is_busy || level == 1 && self.inner_pages.len() < FEW_INNER_PAGES;
        self.inner_pages.extend(is_wanted.then_some(ptr));
    }

    /// Writes a page, and those above that this fills. Boxed, to keep each item's future small.
    fn write(&mut self, cut: Cut) -> BoxFuture<'_, Result<()>> {
        async move {
            let (mut next, mut parts_left) = (Some(cut), Vec::new());
            while let Some(cut) = next.take().or_else(|| parts_left.pop()) {
                let Cut { low, page, hot, .. } = &cut;
                let digest = if self.has_digests { outlines::of(page) } else { None };
                let (contents, caching) = (page.bytes().clone(), if *hot { self.hot } else { self.cold });
                let wants_parity = match self.parity {
                    Parity::None => false,
                    Parity::IfItLeadsToOthers => parity::leads_to_others(page)?,
                    Parity::All => true,
                };
                let placed = if wants_parity
                    && let Some(ptr) =
                        self.writer.put_with_parity(contents.clone(), digest.as_deref(), caching).await?
                {
                    Placed::At(ptr)
                } else if cut.can_split() {
                    self.writer.put_if_it_fits(contents, digest.as_deref(), caching).await?
                } else {
                    Placed::At(self.writer.put_with_digest(contents, digest.as_deref(), caching).await?)
                };
                match placed {
                    Placed::At(ptr) => {
                        self.note_written(ptr, page.level());
                        next =
                            self.level(page.level() + 1).push(low, Some(&encode_child(ptr)), None, Age::New);
                    }
                    Placed::Nowhere { parts } => parts_left.extend(cut.split(parts)?.into_iter().rev()),
                }
            }
            Ok(())
        }
        .boxed()
    }
}
