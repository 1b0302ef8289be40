//! Reads pages: from the cache if they are there, and else in as few requests as their places allow.

use futures::future::join_all;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::limits::SECTOR;
use shoal_format::page::Page;
use shoal_format::{Extent, Ptr};

/// The most pages that one task asks for at once.
pub const BATCH: usize = 128;
/// The most that one request reads.
const REQUEST_BYTES: u64 = 1 << 20;

/// `level` is what the page's parent calls for, or `None` for a root.
pub async fn read(volume: &Volume, ptr: Ptr, level: Option<u8>, caching: Caching) -> Result<Page> {
    Ok(Page::decode(volume.read_block(ptr, caching).await?)?.at_level(level)?)
}

/// Reads pages all at once. Each fails or not by itself.
pub async fn read_many(
    volume: &Volume,
    ptrs: &[Ptr],
    level: Option<u8>,
    caching: Caching,
) -> Vec<Result<Page>> {
    let mut blocks: Vec<_> = ptrs.iter().map(|&ptr| volume.cached(ptr).map(Ok)).collect();
    let mut missing: Vec<_> = ptrs.iter().copied().zip(&mut blocks).filter(|(_, b)| b.is_none()).collect();
    missing.sort_unstable_by_key(|(ptr, _)| *ptr);

    let end = |ptr: Ptr| (ptr.addr + ptr.len.into()).0;
    let together = |a: Ptr, b: Ptr| {
        b.addr.0.checked_sub(end(a)).is_some_and(|gap| gap < SECTOR << u8::from(a.has_parity))
            && a.addr.0 / REQUEST_BYTES == end(b) / REQUEST_BYTES
    };
    let requests = missing.chunk_by_mut(|a, b| together(a.0, b.0)).map(|stretch| async move {
        if let [(ptr, block)] = stretch {
            return **block = Some(volume.read_block(*ptr, caching).await);
        }
        let start = stretch[0].0.addr;
        let stored = volume.read_raw(start, (end(stretch[stretch.len() - 1].0) - start.0) as usize).await;
        for (ptr, block) in stretch {
            let place = (ptr.addr.0 - start.0) as usize..(end(*ptr) - start.0) as usize;
            let contents = match &stored {
                Ok(stored) => volume.unpack_or_restore(*ptr, &stored[place]).await,
                Err(error) => Err(error.clone()),
            };
            if let (Ok(contents), Caching::Keep) = (&contents, caching) {
                volume.remember(*ptr, contents.clone());
            }
            **block = Some(contents);
        }
    });
    join_all(requests.collect::<Vec<_>>()).await;
    blocks.into_iter().flatten().map(|block| Ok(Page::decode(block?)?.at_level(level)?)).collect()
}

/// Brings pages into the cache. Fails if any of them can't be read.
pub async fn fetch_pages(volume: &Volume, ptrs: &[Ptr]) -> Result<()> {
    for batch in ptrs.chunks(8 * BATCH) {
        read_many(volume, batch, None, Caching::Keep)
            .await
            .into_iter()
            .try_for_each(|page| page.map(drop))?;
    }
    Ok(())
}

/// Brings a tree's root into the cache by one read, and with it those of its children that lie before it in `space`.
pub async fn fetch_top(volume: &Volume, root: Ptr, space: Option<Extent>) -> Result<()> {
    let end = root.addr.0 + u64::from(root.len);
    let is_near =
        |space: &Extent| space.start <= root.addr && end <= space.end().0.min(space.start.0 + REQUEST_BYTES);
    let Some(Extent { start, .. }) = space.filter(|space| is_near(space) && volume.cached(root).is_none())
    else {
        return read(volume, root, None, Caching::Keep).await.map(drop);
    };
    let stored = volume.read_raw(start, (end - start.0) as usize).await?;
    let keep = |ptr: Ptr| {
        let offset = ptr.addr.0.checked_sub(start.0)? as usize;
        let contents = volume.unpack(ptr, stored.get(offset..)?.get(..ptr.len as usize)?).ok()?;
        volume.remember(ptr, contents.clone());
        Some(contents)
    };
    let mut reader = Page::decode(keep(root).ok_or(Error::Mismatch(root))?)?.read()?;
    while reader.page().level() > 0 && reader.key().is_some() {
        keep(reader.child()?);
        reader.advance()?;
    }
    Ok(())
}

/// Gives a page that didn't match a second chance, before it is called damaged with `None`.
pub async fn insist(volume: &Volume, first_try: Result<Page>, level: Option<u8>) -> Result<Option<Page>> {
    let Err(Error::Mismatch(ptr)) = first_try else { return first_try.map(Some) };
    match read(volume, ptr, level, Caching::Skip).await {
        Err(Error::Mismatch(_)) => Ok(None),
        second_try => second_try.map(Some),
    }
}
