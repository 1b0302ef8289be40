//! Tells a node where the index entries and the items are that it will read for itself.

use std::collections::BTreeSet;

use futures::future::join_all;
use shoal_disk::Volume;
use shoal_env::Mark;
use shoal_format::wire::{Cost, Origin, Reply, Sought, Sources, View};
use shoal_format::{Ino, KeyRange};
use shoal_tags::{entries_of, sources_in};

use super::recent::Chunks;
use super::{MAX_RUNS, Searches};
use crate::backlog;
use crate::view::Published;

/// The most entries of one tag that we pick out of the chunks. Beyond it, the node reads them itself.
const MAX_RECENT: usize = 1 << 18;
/// The same for all the tags of a query.
const MAX_RECENT_IN_ALL: usize = 4 * MAX_RECENT;
/// The most leaves that we name for one range. For more, the inner pages are worth the node's reading.
const MAX_LEAVES: usize = 16;
/// The ranges that we locate before other tasks get a turn.
const TURN: usize = 128;

/// Where the entries that are sought are, as of one commit.
pub struct Snapshot {
    /// For each that is sought. Those of exact tags lack the chunks.
    sources: Vec<Sources>,
    chunks: Chunks,
    end: Ino,
}

impl Snapshot {
    /// `None` if searches are refused.
    pub fn of(searches: &Searches, published: &Published, sought: &[Sought]) -> Option<Self> {
        searches.env.mark(Mark::SnapshotAsked);
        if backlog::refuses_searches(published, &searches.settings) {
            searches.env.mark(Mark::SearchRefused);
            return None;
        }
        let (files, chunks) = (&published.state.catalog.files, published.chunks());
        let sources = sought.iter().map(|sought| {
            let count = files.len() - if let Sought::Tag(_) = sought { chunks } else { 0 };
            sources_in(files.range(..count), sought)
        });
        let chunks = searches.recent.lock().chunks(published);
        Some(Self { sources: sources.collect(), chunks, end: published.state.accounts.next_ino })
    }

    /// Gives the sources that it has so far, which leaves only the chunks of exact tags.
    pub fn take_sorted_files(&mut self) -> (Vec<Sources>, Ino) {
        (self.sources.iter_mut().map(std::mem::take).collect(), self.end)
    }

    /// Hundreds of chunks wait at any time. Read once here, they serve every search.
    pub async fn with_recent(
        self,
        searches: &Searches,
        volume: &Volume,
        sought: &[Sought],
    ) -> (Vec<Sources>, Ino) {
        let (all, most) = (&self.chunks, MAX_RECENT.min(MAX_RECENT_IN_ALL / sought.len().max(1)));
        let with_recent = sought.iter().zip(self.sources).map(|(sought, mut sources)| async move {
            let Sought::Tag(tag) = sought else { return sources };
            let (commits, chunks) = all.with(&searches.env, volume, tag, &searches.settings).await;
            match entries_of(volume, &chunks, tag, most).await {
                Ok(Some(recent)) => sources.recent = recent,
                // The node will meet any trouble that we met, and knows what to do about it.
                Ok(None) | Err(_) => {
                    sources.bodies.extend(chunks.into_iter().map(|chunk| vec![chunk]));
                    sources.origins.extend(commits.into_iter().map(|commit| Origin(commit, commit, 0)));
                }
            }
            sources
        });
        (join_all(with_recent.collect::<Vec<_>>()).await, self.end)
    }
}

/// As of every commit that we acknowledged before the call.
pub async fn take(searches: &Searches, volume: &Volume, sought: &[Sought]) -> Reply {
    let Some(snapshot) = Snapshot::of(searches, &searches.published.read(), sought) else {
        return Reply::Busy;
    };
    let (sources, end) = snapshot.with_recent(searches, volume, sought).await;
    Reply::Snapshot { sources, end, cost: Cost::default() }
}

/// The runs and leaves that hold `ranges`, in `view` or else as of now. If they are too many, the node asks for less.
pub async fn locate(searches: &Searches, volume: &Volume, ranges: &[KeyRange], view: Option<View>) -> Reply {
    let Some(items) = searches.published.read().items_in(view) else { return Reply::Busy };
    let (mut places, mut runs, mut leaves) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (done, keys) in (1..).zip(ranges.iter().filter(|keys| !keys.is_empty())) {
        places.extend(items.main.places_of(keys));
        runs.extend(items.runs(keys));
        if runs.len() > MAX_RUNS && done > 1 {
            return Reply::Busy;
        }
        leaves.extend(items.leaves(volume, keys, MAX_LEAVES));
        if done % TURN == 0 {
            shoal_env::yield_now().await;
        }
    }
    let shards = places.into_iter().map(|place| items.main.shards[place].clone()).collect();
    Reply::Located { view: items.view(), shards, runs, leaves }
}
