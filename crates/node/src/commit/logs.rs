//! What a commit adds to the node's two logs: a run of its items, and a chunk of its tags' entries.
//!
//! Both are sorted, and leave out whatever was undone within the commit.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use shoal_disk::{BlockWriter, Caching, Writes};
use shoal_format::ledger::item_hash;
use shoal_format::record::{Chunk, Run, Touch};
use shoal_format::tag::Change;
use shoal_format::{ExtentSet, Ino, KeyRange, Kind, Ledger, Settings, Tag};
use shoal_tree::Builder;
use smallvec::SmallVec;

use crate::Result;
use crate::items::changes::{Changed, Changes};

/// One commit's.
pub struct Logs {
    pub run: Option<Arc<Run>>,
    pub chunk: Option<Chunk>,
    /// All that was set aside for them, and what they left of it.
    pub space: ExtentSet,
    pub unused: ExtentSet,
}

/// Starts writing the run and then the chunk, which follows it on the disk.
pub async fn write(
    writes: &mut Writes,
    new_writer: impl Fn() -> BlockWriter,
    changes: &Changes,
    touches: &[KeyRange],
    settings: &Settings,
) -> Result<(Option<Arc<Run>>, Option<Chunk>)> {
    let mut writer = new_writer();
    let mut builder = Builder::new(&mut writer, settings.page_bytes, Caching::Skip).with_digests();
    let mut touches: Vec<_> =
        touches.iter().cloned().map(|keys| Touch { keys, bytes: 0, ledger: Ledger::default() }).collect();
    let (mut place, mut encoded) = (0, Vec::new());
    for (key, Changed { value, before }) in
        changes.items.iter().filter(|(_, changed)| changed.value != changed.before)
    {
        debug_assert!(key.kind != Kind::Open);
        encoded.clear();
        key.encode_onto(&mut encoded);
        while touches[place].keys.end <= *key {
            place += 1;
        }
        let replaces = before.as_deref().map(|before| item_hash(&encoded, before));
        touches[place].ledger += Ledger::of_change(&encoded, value.as_deref(), replaces);
        touches[place].bytes += (encoded.len() + value.as_ref().map_or(0, |value| value.len())) as u64;
        builder.push_change(&encoded, value.as_deref(), replaces).await?;
    }
    let root = builder.finish().await?;
    let mut send = async |writer: BlockWriter| {
        writer.send().await.map(|(space, started)| {
            writes.join(started);
            space
        })
    };
    let space = send(writer).await?;

    let (entries, mut chunk) = (net_entries(&changes.tags), None);
    if !entries.is_empty() {
        let mut writer = new_writer();
        let written = shoal_tags::write_chunk(&mut writer, &entries, settings).await?;
        chunk = Some(Chunk { ledger: written.ledger, segment: written.into_segment(send(writer).await?) });
    }
    Ok((root.map(|root| Arc::new(Run { root, space, touches })), chunk))
}

/// Sorted, without the entries that cancel.
fn net_entries(entries: &[(Tag, Ino, Change)]) -> Vec<(&Tag, Ino, Change)> {
    // Most tags come many times, and comparing them is most of the work.
    let mut places = HashMap::with_capacity_and_hasher(entries.len() / 2, FixedState::default());
    let mut tags: Vec<(&Tag, SmallVec<[_; 1]>)> = Vec::new();
    for (tag, ino, change) in entries {
        let place = *places.entry(tag).or_insert(tags.len());
        if place == tags.len() {
            tags.push((tag, SmallVec::new()));
        }
        tags[place].1.push((*ino, *change));
    }
    tags.sort_unstable_by(|a, b| a.0.cmp(b.0));
    let mut net = Vec::with_capacity(entries.len());
    for (tag, mut files) in tags {
        files.sort_unstable();
        for same in files.chunk_by(|a, b| a.0 == b.0) {
            match same.iter().map(|(_, change)| change.weight()).sum::<i64>() {
                0 => {}
                1 => net.push((tag, same[0].0, Change::Added)),
                -1 => net.push((tag, same[0].0, Change::Removed)),
                _ => panic!("the entries for {tag} on inode {} don't alternate", same[0].0),
            }
        }
    }
    net
}
