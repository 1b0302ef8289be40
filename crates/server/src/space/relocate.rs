//! Copies a tree's pages off a disk. No item changes, and nor does the tree's shape.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use shoal_disk::{BlockWriter, Caching, Packing, Result, Volume};
use shoal_format::Ptr;
use shoal_format::page::{Page, PageWriter, encode_child};
use shoal_format::record::Turnover;

use super::Loan;

const LEAVES_AT_ONCE: usize = 64;

/// Which pages are copied.
#[derive(Clone, Copy)]
pub enum Pages<'a> {
    /// Of a tree that is packed, and freed as a whole.
    All,
    /// Those on this disk and those above them, from a key on, until about `most` have been read.
    On { disk: usize, from: &'a [u8], most: usize },
}

pub struct Relocated {
    pub root: Ptr,
    pub space: Turnover,
    /// The key to go on from, unless the tree's end was reached.
    pub resume: Option<Vec<u8>>,
}

struct Walk {
    writer: BlockWriter,
    disk: Option<usize>,
    pages_left: usize,
    freed: Vec<Ptr>,
    resume: Option<Vec<u8>>,
}

/// Whatever it has written is flushed, even if it fails.
pub async fn relocate(volume: &Volume, loan: &Arc<Loan>, root: Ptr, pages: Pages<'_>) -> Result<Relocated> {
    let (packing, disk, from, pages_left) = match pages {
        Pages::All => (Packing::Tight, None, &[][..], usize::MAX),
        Pages::On { disk, from, most } => (Packing::Aligned, Some(disk), from, most),
    };
    let writing = async {
        let writer = BlockWriter::new(volume, loan.clone(), packing);
        let mut walk = Walk { writer, disk, pages_left, freed: Vec::new(), resume: None };
        let root = walk.visit(root, read(volume, root, None).await?, from).await?;
        let freed = walk.freed.into_iter().map(Ptr::extent).collect();
        Ok(Relocated {
            root,
            space: Turnover::from_pool(walk.writer.finish().await?, freed),
            resume: walk.resume,
        })
    };
    let written = writing.await;
    volume.flush().await.and(written)
}

/// A page and its digest.
async fn read(volume: &Volume, ptr: Ptr, level: Option<u8>) -> Result<(Page, Option<Bytes>)> {
    let digest = OptionFuture::from(ptr.front_len().map(|_| volume.read_digest(ptr)));
    let (contents, digest) = futures::join!(volume.read_block(ptr, Caching::Skip), digest);
    Ok((Page::decode(contents?)?.at_level(level)?, digest.transpose()?))
}

impl Walk {
    fn must_move(&self, ptr: Ptr) -> bool {
        self.disk.is_none_or(|disk| ptr.addr.disk() == disk)
    }

    /// Gives what takes the place of `ptr`, which may be the same.
    fn visit<'a>(
        &'a mut self,
        ptr: Ptr,
        (page, digest): (Page, Option<Bytes>),
        from: &'a [u8],
    ) -> BoxFuture<'a, Result<Ptr>> {
        async move {
            self.pages_left = self.pages_left.saturating_sub(1);
            let new = if page.level() == 0 { page.clone() } else { self.visit_children(&page, from).await? };
            if !self.must_move(ptr) && new.bytes() == page.bytes() {
                return Ok(ptr);
            }
            self.freed.push(ptr);
            let (contents, digest) = (new.bytes(), digest.as_deref());
            if ptr.has_parity
                && let Some(copy) =
                    self.writer.put_with_parity(contents.clone(), digest, Caching::Skip).await?
            {
                return Ok(copy);
            }
            self.writer.put_with_digest(contents.clone(), digest, Caching::Skip).await
        }
        .boxed()
    }

    async fn visit_children(&mut self, page: &Page, from: &[u8]) -> Result<Page> {
        let (mut reader, mut children) = (page.clone().read()?, Vec::new());
        while let Some(key) = reader.key() {
            children.push((key.to_vec(), reader.child()?));
            reader.advance()?;
        }
        let (volume, has_leaves) = (self.writer.volume().clone(), page.level() == 1);
        let first = children.partition_point(|(key, _)| **key <= *from).saturating_sub(1);
        let due = Vec::from_iter(
            (first..children.len()).filter(|at| !has_leaves || self.must_move(children[*at].1)),
        );
        let at_once = if has_leaves { self.pages_left.clamp(1, LEAVES_AT_ONCE) } else { 1 };
        for some in due.chunks(at_once) {
            if self.pages_left == 0 && some[0] != due[0] {
                self.resume.get_or_insert_with(|| children[some[0]].0.clone());
                break;
            }
            let reads =
                Vec::from_iter(some.iter().map(|at| read(&volume, children[*at].1, page.child_level())));
            for (at, child) in some.iter().zip(try_join_all(reads).await?) {
                children[*at].1 = self.visit(children[*at].1, child, from).await?;
            }
        }
        let mut new = PageWriter::default();
        children.iter().for_each(|(key, child)| new.push(key, Some(&encode_child(*child))));
        Ok(new.finish(page.level()))
    }
}
