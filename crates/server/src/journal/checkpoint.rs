//! Writes the whole state, so that the journal before it can be reused.
//!
//! A checkpoint goes into the area that the superblock doesn't name, and counts once the superblock
//! does. Commits go on meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use shoal_disk::{Area, BlockWriter, Caching, Packing, Result, Volume};
use shoal_env::{Env, Mark};
use shoal_format::journal::JournalPos;
use shoal_format::limits::MIN_LOG_EXTENT;
use shoal_format::record::Record;
use shoal_format::superblock::{self, SUPERBLOCK_OFFSETS, Superblock};
use shoal_format::{DiskAddr, ExtentSet, Settings, codec};

use super::{Journal, Notes};
use crate::view;

/// Small beside an area's extents, so that little is lost at the end of each.
const BLOCK_BYTES: usize = 32 << 10;

/// An area of this size holds both copies of `state_bytes`, even if they don't compress.
pub fn area_for(state_bytes: usize) -> u64 {
    (state_bytes as u64 * 5 / 2).next_multiple_of(MIN_LOG_EXTENT) + MIN_LOG_EXTENT
}

pub struct Checkpointer {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
}

/// `grow` tries to replace an area, which has the given space, with one of so many bytes.
pub async fn keep_up<Growing: Future<Output = Result<()>>>(
    checkpointer: Checkpointer,
    mut current: Superblock,
    mut at_once: bool,
    grow: impl Fn(usize, ExtentSet, u64) -> Growing,
) -> Result<()> {
    loop {
        if !at_once {
            checkpointer.journal.checkpoint_due(checkpointer.settings.backlog_extents / 2).await;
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
        if space.bytes() < area_for(encoded.len()) {
            grow(area, space.clone(), area_for(encoded.len() * 2)).await?;
            continue;
        }
        checkpointer.env.mark(Mark::CheckpointBegun);
        current = write(&checkpointer.volume, encoded, space, area, current.generation + 1, journal).await?;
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
    let space = Arc::new(Area::new(space.clone()));
    let mut index = vec![Vec::new(); state.len().div_ceil(BLOCK_BYTES)];
    // One copy after the other, so that they share no sector.
    for _copy in 0..2 {
        let mut writer = BlockWriter::new(volume, space.clone(), Packing::Tight);
        for (block, twins) in state.chunks(BLOCK_BYTES).zip(&mut index) {
            twins.push(writer.put(state.slice_ref(block), Caching::Skip).await?);
        }
        writer.finish().await?;
    }
    let index =
        Bytes::from(codec::encode(&index.iter().map(|twins| [twins[0], twins[1]]).collect::<Vec<_>>()));
    let mut writer = BlockWriter::new(volume, space, Packing::Aligned);
    let checkpoint =
        [writer.put(index.clone(), Caching::Skip).await?, writer.put(index, Caching::Skip).await?];
    writer.finish().await?;
    volume.flush().await?;
    Ok(Superblock { volume: volume.id(), generation, area, checkpoint, journal })
}

/// Makes a checkpoint the volume's.
pub async fn install(volume: &Volume, superblock: &Superblock) -> Result<()> {
    for offset in SUPERBLOCK_OFFSETS {
        volume.write(DiskAddr(offset), superblock::seal(superblock).into()).await?;
        volume.flush().await?;
    }
    Ok(())
}
