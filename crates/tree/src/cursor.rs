//! Walks a tree's items in order, and skips forward.
//!
//! A cursor that goes from one leaf to the very next reads ahead, twice as far each time. One that
//! leaps reads only where it lands. A bad leaf that was read ahead is an error only once it is reached.
//!
//! A scan also asks for its next leaves before it needs them. Whoever merges many scans would otherwise
//! wait for a round trip to each in turn.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use shoal_disk::{Caching, Result, Volume};
use shoal_format::page::{Page, Reader};
use shoal_format::{Malformed, Ptr};

use crate::pages;

/// How many leaves a cursor reads at once, at most, unless it is told.
const READ_AHEAD: usize = 32;

/// After an error, or a call that was dropped half way, a cursor is of no further use.
#[derive(Clone)]
pub struct Cursor {
    path: Path,
    leaf: Reader,
}

#[derive(Clone)]
struct Path {
    volume: Volume,
    caching: Caching,
    /// The inner pages from the root down, each at the entry after the child that was taken.
    above: Vec<Reader>,
    /// Leaves after the present one, in order.
    ahead: VecDeque<(Ptr, Page)>,
    /// In a scan, the leaves after those.
    coming: Option<Reading>,
    is_scan: bool,
    /// How many leaves the next read takes, and the bounds on that.
    window: usize,
    least: usize,
    most: usize,
}

/// Neighbouring leaves that have been asked for. `Shared` lets other threads look at the cursor meanwhile.
type Reading = (Vec<Ptr>, Shared<BoxFuture<'static, Vec<Result<Page>>>>);

impl Cursor {
    /// At the first item that is not below `key`.
    pub async fn seek(volume: &Volume, root: Ptr, key: &[u8], caching: Caching) -> Result<Self> {
        let mut cursor = Self::seek_in_leaf(volume, root, key, caching).await?;
        cursor.settle().await.map(|()| cursor)
    }

    /// Reads no leaf but the key's own. If that has no further item, nor has the cursor until it is settled.
    pub(crate) async fn seek_in_leaf(
        volume: &Volume,
        root: Ptr,
        key: &[u8],
        caching: Caching,
    ) -> Result<Self> {
        Self::open(Path::new(volume, caching, 1, READ_AHEAD), root, key).await
    }

    /// Likewise, for one pass over all that follows. It reads `leaves` at a time, holds twice as many, and caches none.
    pub async fn scan(volume: &Volume, root: Ptr, key: &[u8], leaves: usize) -> Result<Self> {
        let path = Path { is_scan: true, ..Path::new(volume, Caching::Skip, leaves, leaves) };
        let mut cursor = Self::open(path, root, key).await?;
        cursor.settle().await.map(|()| cursor)
    }

    async fn open(mut path: Path, root: Ptr, key: &[u8]) -> Result<Self> {
        let mut leaf = pages::read(&path.volume, root, None, path.caching).await?.read()?;
        if leaf.page().level() > 0 {
            path.above.push(leaf);
            leaf = path.descend(key).await?;
        }
        leaf.skip_to(key)?;
        Ok(Self { path, leaf })
    }

    /// The key, and the value unless it is a tombstone. `None` past the last item.
    #[inline]
    pub fn item(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.leaf.item()
    }

    pub async fn next(&mut self) -> Result<()> {
        self.leaf.advance()?;
        self.settle().await
    }

    /// Moves on if that takes no read. After `false` the cursor is of no further use.
    pub fn next_in_leaf(&mut self) -> Result<bool> {
        self.leaf.advance()?;
        Ok(self.leaf.key().is_some() || self.path.leaf_end().is_none())
    }

    /// Moves to the first item that is not below `key`, unless it is there or further already.
    pub async fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        if self.path.leaf_end().is_some_and(|end| end <= key) {
            let above = &mut self.path.above;
            // The highest page whose present child ends at or below the key is where the ways part.
            let fork = above.iter().position(|inner| inner.key().is_some_and(|end| end <= key));
            above.truncate(fork.expect("the leaf's end is such a key") + 1);
            self.leaf = self.path.descend(key).await?;
        }
        self.leaf.skip_to(key)?;
        self.settle().await
    }

    /// A key above the present item such that every item below it needs no further read. `None` in
    /// the last leaf.
    pub fn leaf_end(&self) -> Option<Vec<u8>> {
        self.path.leaf_end().map(<[u8]>::to_vec)
    }

    /// The rest of the present leaf, from the present item on.
    pub fn peek(&self) -> Reader {
        self.leaf.clone()
    }

    /// Whether skipping to `key` stays within this leaf. Being below [`Cursor::leaf_end`] isn't
    /// enough, since the key may still be past the leaf's last item.
    pub fn is_near(&self, key: &[u8]) -> bool {
        let mut leaf = self.leaf.clone();
        self.path.leaf_end().is_none() || leaf.skip_to(key).is_ok() && leaf.key().is_some()
    }

    /// Goes on to the next leaf if this one is used up.
    pub(crate) async fn settle(&mut self) -> Result<()> {
        if self.leaf.key().is_some() {
            return Ok(());
        }
        let Some(end) = self.leaf_end() else { return Ok(()) };
        while self.path.above.pop_if(|inner| inner.key().is_none()).is_some() {}
        // Boxed, so that the future of every step within a leaf is small.
        let next = Box::pin(self.path.descend(&end)).await?;
        if next.latest_key() <= self.leaf.latest_key() {
            return Err(Malformed("tree: its leaves are out of order").into());
        }
        self.leaf = next;
        Ok(())
    }
}

impl Path {
    fn new(volume: &Volume, caching: Caching, least: usize, most: usize) -> Self {
        let (above, ahead) = (Vec::new(), VecDeque::new());
        Self {
            volume: volume.clone(),
            caching,
            above,
            ahead,
            coming: None,
            is_scan: false,
            window: least,
            least,
            most,
        }
    }

    fn leaf_end(&self) -> Option<&[u8]> {
        self.above.iter().rev().find_map(Reader::key)
    }

    /// From the lowest page in `above` to the start of the leaf that covers `key`.
    async fn descend(&mut self, key: &[u8]) -> Result<Reader> {
        loop {
            let parent = self.above.last_mut().expect("there is a root");
            let (neighbour, level) = (parent.child()?, parent.page().child_level());
            let child = parent.pass_child_for(key)?;
            if level == Some(0) {
                return Ok(self.read_leaf(child, child == neighbour).await?.read()?);
            }
            self.above.push(pages::read(&self.volume, child, level, self.caching).await?.read()?);
        }
    }

    async fn read_leaf(&mut self, ptr: Ptr, is_next: bool) -> Result<Page> {
        while let Some((held, page)) = self.ahead.pop_front() {
            if held == ptr {
                return Ok(page);
            }
        }
        let coming = self.coming.take().filter(|(ptrs, _)| ptrs[0] == ptr);
        if let (None, Some(contents)) = (&coming, self.volume.cached(ptr)) {
            return Ok(Page::decode(contents)?.at_level(Some(0))?);
        }
        let count = if is_next { self.window } else { self.least };
        self.window = (2 * count).min(self.most);

        let (mut ptrs, mut parent) = (vec![ptr], self.above.last().expect("there is a root").clone());
        while ptrs.len() < count * (1 + usize::from(self.is_scan)) && parent.key().is_some() {
            ptrs.push(parent.child()?);
            parent.advance()?;
        }
        let later = ptrs.split_off(count.min(ptrs.len()));
        let (ptrs, reading) = coming.unwrap_or_else(|| self.ask_for(ptrs));
        self.coming = (!later.is_empty()).then(|| self.ask_for(later));
        let mut leaves = reading.await.into_iter();
        let leaf = leaves.next().expect("one for each pointer");
        self.ahead.extend(ptrs[1..].iter().zip(leaves).map_while(|(&ptr, page)| Some((ptr, page.ok()?))));
        leaf
    }

    fn ask_for(&self, ptrs: Vec<Ptr>) -> Reading {
        let (volume, caching, wanted) = (self.volume.clone(), self.caching, ptrs.clone());
        let reading =
            async move { pages::read_many(&volume, &wanted, Some(0), caching).await }.boxed().shared();
        // Polling is what sends the requests on their way.
        reading.clone().now_or_never();
        (ptrs, reading)
    }
}
