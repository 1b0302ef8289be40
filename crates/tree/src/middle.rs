//! The middle level: changes that wait, in a tree of their own, until their leaf is worth rewriting.
//!
//! A round costs the leaves that it rewrites, however little changes in each. When rounds touch too
//! many, those with the least to change are left alone, and their changes go here. Each round takes
//! the whole level in as its oldest run and writes a new one, so a page of it costs about what a leaf
//! does. The sum is least when a round rewrites as many leaves as the level has pages.
//!
//! Every reader has to look here too. So there is no middle level unless merging needs one.

use shoal_disk::{Caching, Result, Volume};
use shoal_format::catalog::Scatter;
use shoal_format::page::Page;
use shoal_format::{Malformed, Ptr, Settings};

use crate::pages;
use crate::rewrite::Bounds;

/// Decides which leaves a round leaves alone, one parent's at a time.
#[derive(Clone, Copy)]
pub struct Thrift {
    page_bytes: usize,
    /// The most of them that may be, going by the round before.
    share: f64,
}

impl Thrift {
    pub fn new(last: Scatter, settings: &Settings) -> Self {
        let beyond_means = 1.0 - settings.scatter_leaves as f64 / last.leaves.max(1) as f64;
        let fits = settings.middle_bytes as f64 / last.bytes.max(1) as f64;
        Self { page_bytes: settings.page_bytes as usize, share: beyond_means.min(fits).max(0.0) }
    }

    /// Whether so many bytes of changes to one leaf count as scattered.
    pub fn is_little(&self, bytes: usize) -> bool {
        (1..self.page_bytes).contains(&bytes)
    }

    /// Takes the leaves that have little to change, each as those bytes and its place in `parent`.
    /// Gives the places of those that are to wait, in order.
    pub fn choose(&self, parent: Ptr, mut leaves: Vec<(usize, usize)>) -> Vec<usize> {
        let pages = leaves.iter().map(|(bytes, _)| bytes).sum::<usize>() as f64 / self.page_bytes as f64;
        let count = leaves.len() as f64;
        // Rounded up or down by chance, since in a vast tree a parent has only one or two.
        let chance = f64::from(parent.sum as u16) / 65536.0;
        let waiting = ((count - pages).min(count * self.share) + chance) as usize;
        leaves.sort_unstable();
        let mut places: Vec<_> = leaves.into_iter().take(waiting).map(|(_, place)| place).collect();
        places.sort_unstable();
        places
    }
}

#[derive(Default)]
pub struct Loaded {
    /// In order.
    pub leaves: Vec<Page>,
    /// All that could be read.
    pub pages: Vec<Ptr>,
    /// The others, and the keys that they may have changed.
    pub damaged: Vec<(Ptr, Bounds)>,
}

pub async fn load(volume: &Volume, root: Option<Ptr>) -> Result<Loaded> {
    let mut loaded = Loaded::default();
    let (mut row, mut level) = (Vec::from_iter(root.map(|root| (root, Bounds::default()))), None);
    while !row.is_empty() {
        let (mut below, mut level_below) = (Vec::new(), None);
        for batch in row.chunks(8 * pages::BATCH) {
            let ptrs: Vec<Ptr> = batch.iter().map(|(ptr, _)| *ptr).collect();
            let read = pages::read_many(volume, &ptrs, level, Caching::Skip).await;
            for ((ptr, bounds), first_try) in batch.iter().zip(read) {
                let Some(page) = pages::insist(volume, first_try, level).await? else {
                    loaded.damaged.push((*ptr, bounds.clone()));
                    continue;
                };
                loaded.pages.push(*ptr);
                level_below = page.child_level();
                match level_below {
                    Some(_) => add_children(page, bounds, &mut below)?,
                    None => loaded.leaves.push(within(page, bounds)?),
                }
            }
        }
        (row, level) = (below, level_below);
    }
    Ok(loaded)
}

fn add_children(page: Page, bounds: &Bounds, row: &mut Vec<(Ptr, Bounds)>) -> Result<(), Malformed> {
    let (mut reader, mut low) = (page.read()?, bounds.low.clone());
    while reader.key().is_some() {
        let child = reader.child()?;
        reader.advance()?;
        let high = reader.key().map(Vec::from).or_else(|| bounds.high.clone());
        row.push((child, Bounds { low: std::mem::replace(&mut low, reader.latest_key().to_vec()), high }));
    }
    Ok(())
}

fn within(leaf: Page, bounds: &Bounds) -> Result<Page, Malformed> {
    let mut reader = leaf.clone().read()?;
    let starts_within = bounds.low[..] <= *reader.latest_key();
    bounds.high.iter().try_for_each(|high| reader.skip_to(high))?;
    let ends_within = bounds.high.is_none() || reader.key().is_none();
    (starts_within && ends_within).then_some(leaf).ok_or(Malformed("middle level: a key is out of place"))
}
