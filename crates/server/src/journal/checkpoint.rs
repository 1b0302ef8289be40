//! Writes the whole state, so that the journal before it can be reused.
//!
//! A checkpoint goes into the area that the superblock doesn't name, and counts once the superblock
//! does. Commits go on meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use shoal_disk::{Area, BlockWriter, Caching, Error, Packing, Result, Space, Volume};
use shoal_env::{Env, Mark};
use shoal_format::journal::JournalPos;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::Record;
use shoal_format::superblock::{self, CheckpointIndex, SUPERBLOCK_OFFSETS, Superblock};
use shoal_format::{DiskAddr, ExtentSet, Ptr, Settings, codec};
use tracing::warn;

use super::{Journal, Notes};
use crate::view;

/// Small beside a large extent, so that little is lost at the end of each.
const BLOCK_BYTES: usize = 32 << 10;
/// For an area that is in fragments. It fits a sector even if it doesn't compress.
const SHORT_BLOCK_BYTES: usize = SECTOR as usize - 1;

/// An area of this size holds both copies of `state_bytes`, even if they don't compress.
pub fn area_for(state_bytes: u64) -> u64 {
    (state_bytes * 5 / 2).next_multiple_of(MIN_LOG_EXTENT) + MIN_LOG_EXTENT
}

/// Where the areas get their space.
pub trait Areas {
    /// Brings an area nearer to the size that suits `state_bytes`, if it can. True if it has changed.
    /// On a full volume it grows only once it `has_overflowed`.
    fn fit(
        &self,
        area: usize,
        state_bytes: u64,
        has_overflowed: bool,
    ) -> impl Future<Output = Result<bool>> + Send;

    /// Returns once an area is far too large, and its space is wanted.
    fn wanted_back(&self) -> impl Future<Output = ()> + Send;
}

pub struct Checkpointer {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
}

pub async fn keep_up(
    checkpointer: Checkpointer,
    mut current: Superblock,
    mut at_once: bool,
    areas: impl Areas,
) -> Result<()> {
    let Checkpointer { env, settings, volume, .. } = &checkpointer;
    loop {
        if !std::mem::replace(&mut at_once, true) {
            tokio::select! {
                biased;
                () = checkpointer.journal.checkpoint_due(settings.backlog_extents / 2) => {}
                () = areas.wanted_back() => {}
            }
        }
        if !checkpointer.journal.ahead(|accounts| accounts.checkpointing).0 {
            note(&checkpointer.journal, true).await;
        }
        let area = 1 - current.area;
        let (state, journal) = {
            let published = checkpointer.published.read();
            (published.state.clone(), published.journal_end)
        };
        let (encoded, space) = (Bytes::from(codec::encode(&state)), &state.accounts.checkpoint_areas[area]);
        if areas.fit(area, encoded.len() as u64, false).await? {
            continue;
        }
        env.mark(Mark::CheckpointBegun);
        // Most states compress, so an area that is too small by the rule is worth a try.
        current = match write(volume, encoded.clone(), space, area, current.generation + 1, journal).await {
            Err(Error::NoSpace) if areas.fit(area, encoded.len() as u64, true).await? => continue,
            Err(Error::NoSpace) => {
                warn!(
                    "no room for a larger checkpoint; commits may stall until more is merged or a disk is added"
                );
                env.sleep(settings.heartbeat * 4).await;
                continue;
            }
            written => written?,
        };
        // The checkpoint stands for the batches before it, and so this must say all that they did.
        checkpointer.notes.write_now(&checkpointer.published).await?;
        install(&checkpointer.volume, &current).await?;
        checkpointer.journal.checkpointed(journal);
        note(&checkpointer.journal, false).await;
        checkpointer.env.mark(Mark::Checkpoint);
        at_once = false;
    }
}

/// So that a copy of the superblock that a crash tore can be told from one that has rotted.
async fn note(journal: &Journal, under_way: bool) {
    journal.append(Record::Checkpointing { under_way }).await.expect("it is short, and never refused");
}

/// Writes an encoded state into `space`, flushes it, and gives the superblock that would name it.
pub async fn write(
    volume: &Volume,
    state: Bytes,
    space: &ExtentSet,
    area: usize,
    generation: u64,
    journal: JournalPos,
) -> Result<Superblock> {
    let (checkpoint, _) = write_twice(volume, state, || Arc::new(Area::new(space.clone()))).await?;
    Ok(Superblock { volume: volume.id(), generation, area, checkpoint, journal })
}

/// Writes two copies of an encoded state, and flushes them. Gives their top blocks, and what they take.
/// Each attempt calls `space`.
pub async fn write_twice(
    volume: &Volume,
    state: Bytes,
    space: impl Fn() -> Arc<dyn Space>,
) -> Result<([Ptr; 2], ExtentSet)> {
    let mut written = write_blocks(volume, state.clone(), space(), BLOCK_BYTES).await;
    volume.flush().await?;
    if let Err(Error::NoSpace) = written {
        written = write_blocks(volume, state, space(), SHORT_BLOCK_BYTES).await;
        volume.flush().await?;
    }
    written
}

/// Writes `bytes`, then their index, and so on until an index fits one block.
async fn write_blocks(
    volume: &Volume,
    mut bytes: Bytes,
    space: Arc<dyn Space>,
    block_bytes: usize,
) -> Result<([Ptr; 2], ExtentSet)> {
    let (mut used, mut is_of_index) = (ExtentSet::default(), false);
    loop {
        let mut copies = [Vec::new(), Vec::new()];
        // One after the other, so that they share no sector.
        for copy in &mut copies {
            let mut writer = BlockWriter::new(volume, space.clone(), Packing::Tight);
            for block in bytes.chunks(block_bytes) {
                copy.push(writer.put(bytes.slice_ref(block), Caching::Skip).await?);
            }
            used.insert_all(&writer.finish().await?);
        }
        let blocks = Vec::from_iter(copies[0].iter().zip(&copies[1]).map(|(one, other)| [*one, *other]));
        if let (true, [top]) = (is_of_index, &blocks[..]) {
            return Ok((*top, used));
        }
        bytes = CheckpointIndex { blocks, is_of_index }.encode().into();
        is_of_index = true;
    }
}

/// Makes a checkpoint the volume's.
pub async fn install(volume: &Volume, superblock: &Superblock) -> Result<()> {
    for offset in SUPERBLOCK_OFFSETS {
        volume.write(DiskAddr(offset), superblock::seal(superblock).into()).await?;
        volume.flush().await?;
    }
    Ok(())
}
