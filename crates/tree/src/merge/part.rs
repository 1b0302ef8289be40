//! Rewrites one stretch of one shard, and joins such parts into trees.
//!
//! A part hands back the right edge of what it built, unwritten. A last builder for each new shard carries on
//! from those.

use std::sync::Arc;

use rangemap::RangeSet;
use shoal_disk::{BlockWriter, Caching, Packing, Result, Space, Volume};
use shoal_format::page::Page;
use shoal_format::record::Turnover;
use shoal_format::work::touch_work;
use shoal_format::{ExtentSet, KeyRange, Ledger, Malformed, Ptr};

use super::overlay::{Layer, Overlay, overlay};
use super::points::Segment;
use crate::builder::{Builder, Parity, Unfinished};
use crate::deferral::Policy;
use crate::rewrite::{Bounds, Outcome, Root, retire, rewrite};

pub const OF_TREE: Parity = Parity::IfItLeadsToOthers;
/// A page of a middle level may have changed any key between its bounds, so they all depend on it.
pub const OF_MIDDLE: Parity = Parity::All;

/// Where a job's pages go.
#[derive(Clone)]
pub struct Output {
    pub volume: Volume,
    pub space: Arc<dyn Space>,
    pub page_bytes: u64,
    pub adds_parity: bool,
    /// Damaged pages. One may read right at any time, but its record points to it, so it must not be replaced.
    pub untouchable: Arc<[Ptr]>,
}

/// What the parts of one old shard share.
pub struct Source {
    pub root: Option<(Ptr, Page)>,
    pub bounds: Bounds,
    pub lost: Vec<Ptr>,
    pub in_quarantine: RangeSet<Vec<u8>>,
    pub segments: Vec<Segment>,
    pub policy: Policy,
    /// Otherwise the leader can't tell what the ledger should come to, so each part checks its own.
    pub is_healthy: bool,
}

pub struct Part {
    pub keys: KeyRange,
    pub tree: Piece,
    pub middle: Piece,
    pub outcome: Outcome,
    pub waiting: Waiting,
    pub work: u64,
}

/// What a part has put into the middle level.
#[derive(Default)]
pub struct Waiting {
    pub owed: Ledger,
    pub bytes: u64,
    pub has_inodes: bool,
}

/// One part's share of a tree.
pub struct Piece {
    edge: Unfinished,
    used: ExtentSet,
}

impl Output {
    pub async fn merge_part(self, source: Arc<Source>, keys: KeyRange, layers: Vec<Layer>) -> Result<Part> {
        let stretch = Bounds::of(&keys);
        let touches: usize = layers.iter().map(|layer| layer.touches().len()).sum();
        let Overlay { changes, blocked, taken } = overlay(
            layers,
            &stretch,
            &source.segments,
            !source.is_healthy && !stretch.meets(&source.in_quarantine),
        )?;
        let mut writer = self.writer();
        let mut builder = self.builder(&mut writer, OF_TREE);
        let (bounds, lost) = (source.bounds.clone(), source.lost.clone());
        let root = source.root.clone().map(|(ptr, page)| Root {
            ptr,
            page,
            bounds,
            lost,
            in_quarantine: source.in_quarantine.clone(),
        });
        let outcome = rewrite(&mut builder, root, &stretch, &changes, Some(&source.policy)).await?;
        let tree = Piece { edge: builder.suspend(), used: writer.finish().await? };

        let (mut writer, mut waiting) = (self.writer(), Waiting::default());
        let mut builder = self.builder(&mut writer, OF_MIDDLE);
        let mut deferred = outcome.deferred.iter().cloned().flatten().map(|at| changes.get(at)).peekable();
        let mut blocked = blocked.all().map(|at| blocked.get(at)).peekable();
        while let Some(change) = deferred
            .next_if(|next| blocked.peek().is_none_or(|other| next.key < other.key))
            .or_else(|| blocked.next())
        {
            waiting.owed += Ledger::of_change(change.key, change.value, change.replaces);
            waiting.bytes += change.bytes() as u64;
            waiting.has_inodes |= !change.is_name();
            builder.push_change(change.key, change.value, change.replaces).await?;
        }
        let middle = Piece { edge: builder.suspend(), used: writer.finish().await? };

        if outcome.damaged.is_empty() && taken.is_some_and(|taken| taken != outcome.ledger + waiting.owed) {
            return Err(Malformed("merge: what it wrote doesn't balance what it read").into());
        }
        let work = changes.bytes(&changes.all()) as u64
            + outcome.leaves_rewritten * self.page_bytes
            + touches as u64 * touch_work(self.page_bytes);
        Ok(Part { keys, tree, middle, outcome, waiting, work })
    }

    /// Makes one tree of the pieces, and gives its root.
    pub async fn join(&self, pieces: Vec<Piece>, parity: Parity) -> Result<Joined> {
        let (mut writer, mut space) = (self.writer(), Turnover::default());
        let mut builder = self.builder(&mut writer, parity);
        for piece in pieces {
            builder.append(piece.edge).await?;
            space.used.insert_all(&piece.used);
        }
        let built = builder.finish_rewriting().await?;
        space.used.insert_all(&writer.finish().await?);
        space.freed = retire(&self.volume, built.replaced);
        Ok(Joined { root: built.root, space, inner_pages: built.inner_pages })
    }

    fn writer(&self) -> BlockWriter {
        BlockWriter::new(&self.volume, self.space.clone(), Packing::Aligned)
    }

    fn builder<'a>(&self, writer: &'a mut BlockWriter, parity: Parity) -> Builder<'a> {
        Builder::for_rewriting(writer, self.page_bytes, self.untouchable.clone())
            .with_digests()
            .with_parity(if self.adds_parity { parity } else { Parity::None })
    }

    /// `None` if the page is damaged.
    pub async fn read_root(&self, ptr: Ptr) -> Result<Option<Page>> {
        let first_try = crate::pages::read(&self.volume, ptr, None, Caching::Keep).await;
        crate::pages::insist(&self.volume, first_try, None).await
    }
}

pub struct Joined {
    pub root: Option<Ptr>,
    pub space: Turnover,
    pub inner_pages: Vec<Ptr>,
}
