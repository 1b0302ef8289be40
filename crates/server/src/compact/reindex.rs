//! Replaces a damaged tag index with one worked out from the inodes. So too one that is all but dead, and lacks the space for a purge.
//!
//! First all sorted files are *frozen*. Searches go on reading them, and fail where they meet the
//! damage; compaction carries on with newer commits alone, so no backlog builds up. The frozen files
//! hold exactly the tags as of one commit, and so do the items as of that commit. Those are scanned
//! while freed space is kept from reuse, and what comes of them must have the frozen files' ledger.
//!
//! While items are damaged too, the index stays frozen: a new one would silently leave their files out.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::select;
use shoal_disk::{BlockWriter, Error, Packing, Result};
use shoal_env::{Mark, Signal};
use shoal_format::catalog::{Catalog, Segment, SortedFile};
use shoal_format::inode::Inode;
use shoal_format::record::{Record, Turnover};
use shoal_format::repair::Correction;
use shoal_format::tag::Change;
use shoal_format::{ExtentSet, Kind, Ledger, Ledgers, Malformed, Ptr, Tag};
use shoal_tree::Scan;
use tokio::sync::RwLock;
use tracing::{error, warn};

use super::Compactor;
use crate::space::{Loan, Need};

/// The memory of the entries that are sorted at once, and what each takes beyond its tag.
const SORT_BYTES: usize = 512 << 20;
const ENTRY_OVERHEAD: usize = 64;

#[derive(Default)]
pub struct Reindexer {
    /// Shared by each slice of compaction, from choosing its files until it is published.
    pub compactions: RwLock<()>,
    /// A file that isn't frozen is damaged.
    damaged: AtomicBool,
    reported: Signal,
}

impl Reindexer {
    pub fn report_damage(&self) {
        self.damaged.store(true, SeqCst);
        self.reported.raise();
    }
}

/// A search has met a bad block, perhaps in an old file that compaction won't read for years.
pub fn examine(compactor: &Compactor, ptr: Ptr) {
    let files = &compactor.tools.published.read().state.catalog.files;
    let mut segments = files.iter().filter(|file| file.tier != SortedFile::FROZEN).flat_map(|f| f.segments());
    if segments.any(|segment| segment.space.contains(ptr.extent())) {
        compactor.reindexer.report_damage();
    }
}

pub async fn run(compactor: Arc<Compactor>) -> Result<()> {
    let (env, reindexer) = (&compactor.tools.env, &compactor.reindexer);
    let first_pause = 8 * compactor.tools.settings.lease;
    let mut pause = first_pause;
    let mut retry_in = Duration::ZERO;
    loop {
        let can_rebuild = || {
            let catalog = &compactor.tools.published.read().state.catalog;
            catalog.frozen().next().is_some() && catalog.main.is_healthy()
        };
        let reported = reindexer.reported.when(|| reindexer.damaged.load(SeqCst));
        let retrying = async {
            env.sleep(std::mem::take(&mut retry_in)).await;
            while !can_rebuild() {
                env.sleep(compactor.tools.settings.lease).await;
            }
        };
        select(pin!(reported), pin!(retrying)).await;

        let _pin = compactor.tools.allocator.pin();
        let catalog = freeze(&compactor).await?;
        env.mark(Mark::IndexFrozen);
        if !catalog.main.is_healthy() {
            error!("the tag index is damaged, and can't be rebuilt while items are damaged too");
            continue;
        }
        let loan = Arc::new(Loan::new(&compactor.tools.allocator, Need::Compacting));
        let rebuilt = rebuild(&compactor, &loan, &catalog, false).await;
        // Before the loan's space goes back: a write that isn't flushed may yet be sent again.
        compactor.tools.volume.flush().await?;
        match rebuilt {
            Ok(()) => pause = first_pause,
            Err(why @ (Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_))) => {
                error!("the tag index can't be rebuilt yet: {why}");
                // Each try freezes more files, which every search must read.
                (retry_in, pause) = (pause, pause.saturating_mul(4));
            }
            Err(error) => return Err(error),
        }
    }
}

/// For a repair. The ledgers count items that are gone, so they are corrected to what is found.
pub async fn rebuild_after_loss(compactor: &Arc<Compactor>) -> Result<()> {
    let _pin = compactor.tools.allocator.pin();
    let catalog = freeze(compactor).await?;
    let loan = Arc::new(Loan::new(&compactor.tools.allocator, Need::Compacting));
    let rebuilt = rebuild(compactor, &loan, &catalog, true).await;
    compactor.tools.volume.flush().await.and(rebuilt)
}

/// Freezes all sorted files, and gives the catalog as of the last commit in them.
async fn freeze(compactor: &Compactor) -> Result<Catalog> {
    let _no_compaction = compactor.reindexer.compactions.write().await;
    let catalog = compactor.tools.published.read().state.catalog.clone();
    let record = Record::IndexFrozen { through: catalog.last_commit };
    compactor.tools.journal.append(record).await?;
    compactor.reindexer.damaged.store(false, SeqCst);
    Ok(catalog)
}

async fn rebuild(
    compactor: &Arc<Compactor>,
    loan: &Arc<Loan>,
    catalog: &Catalog,
    follows_loss: bool,
) -> Result<()> {
    if catalog.files.is_empty() && !follows_loss {
        return Ok(());
    }
    warn!("the tag index is damaged; rebuilding it from the inodes");
    let (segments, found) = write_tags(compactor, loan, catalog).await?;
    if follows_loss {
        let Ledgers { items, tags, inodes } = catalog.ledgers;
        let by = Ledgers {
            items: found.items - items,
            tags: found.tags - tags,
            inodes: found.inodes.wrapping_sub(inodes),
        };
        let correction = Correction::Ledgers { by, through: catalog.last_commit };
        compactor.tools.journal.append(Record::Corrected(correction)).await?;
        if catalog.files.is_empty() && segments.is_empty() {
            return Ok(());
        }
    } else if found.tags != catalog.files.iter().map(|file| file.ledger).sum() {
        compactor.tools.env.mark(Mark::Unbalanced);
        return Err(Error::Volume("the inodes' tags don't balance the index's ledger".into()));
    }
    compactor.tools.volume.flush().await?;

    let used: ExtentSet = segments.iter().flat_map(|segment| segment.space.iter()).collect();
    let freed =
        catalog.files.iter().flat_map(SortedFile::segments).flat_map(|old| old.space.iter()).collect();
    let record = Record::Reindexed { segments, space: Turnover::from_pool(used.clone(), freed) };
    loan.spend(&used, record).await?;
    compactor.tools.env.mark(Mark::IndexRebuilt);
    compactor.compacted.raise();
    Ok(())
}

/// Writes the tags of all files that belong in the index, as segments that overlap one another. Adds up all that it reads.
async fn write_tags(
    compactor: &Compactor,
    loan: &Arc<Loan>,
    catalog: &Catalog,
) -> Result<(Vec<Segment>, Ledgers)> {
    let mut scan = Scan::new(&compactor.tools.volume, catalog).await?;
    let (mut segments, mut found) = (Vec::new(), Ledgers::default());
    let (mut entries, mut bytes, mut named) = (Vec::new(), 0, None);
    loop {
        let batch = scan.next_batch().await?;
        for (key, value) in batch.iter().flatten() {
            found.items += Ledger::of_item(&key.encode(), value);
            found.inodes += i64::from(key.kind == Kind::Inode);
            let inode = (key.kind == Kind::Inode).then(|| Inode::decode(value)).transpose()?;
            let inode = inode.filter(Inode::is_indexed).inspect(|_| named = Some(key.ino));
            let spilled =
                (key.kind == Kind::Xattr && named == Some(key.ino)).then(|| (&key.rest[..], &value[..]));
            let xattrs = inode.iter().flat_map(|inode| inode.xattrs.iter()).chain(spilled);
            for tag in xattrs.filter_map(|(name, value)| Tag::of_xattr(name, value)) {
                let tag = tag.map_err(|_| Malformed("tag"))?;
                bytes += ENTRY_OVERHEAD + tag.as_bytes().len();
                entries.push((tag, key.ino, Change::Added));
            }
        }
        if !entries.is_empty() && (batch.is_none() || bytes >= SORT_BYTES) {
            entries.sort_unstable();
            let mut writer = BlockWriter::new(&compactor.tools.volume, loan.clone(), Packing::Tight);
            let written = shoal_tags::write_chunk(&mut writer, &entries, &compactor.tools.settings).await?;
            found.tags += written.ledger;
            segments.push(written.into_segment(writer.finish().await?));
            (entries, bytes) = Default::default();
        }
        if batch.is_none() {
            return Ok((segments, found));
        }
    }
}
