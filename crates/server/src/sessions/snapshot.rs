//! What a search asks of the server: pointers, and never a lock or a pin.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use shoal_disk::Volume;
use shoal_env::{Env, Mark};
use shoal_format::catalog::Part;
use shoal_format::wire::{Cost, Reply, Sought, Sources, View};
use shoal_format::{KeyRange, Settings};
use shoal_tags::{entries_of, parts_for};

use crate::compact::ChunkFilters;
use crate::election::Heartbeat;
use crate::{backlog, view};

/// The most entries of one tag that we pick out of the chunks. Beyond it, the node reads them itself.
const MAX_RECENT: usize = 1 << 18;
/// The most leaves that we name for one range. For more, the inner pages are worth the node's reading.
const MAX_LEAVES: usize = 16;
/// The ranges that we locate before other tasks get a turn.
const TURN: usize = 128;

pub struct Searches {
    pub env: Env,
    pub settings: Settings,
    /// For its cache of pages.
    pub volume: Volume,
    /// For the reads that a node is waiting for.
    pub prompt_volume: Volume,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub chunk_filters: Arc<ChunkFilters>,
}

/// Where the entries that are sought are, as of every commit that was acknowledged before the call.
pub async fn take(searches: &Searches, sought: &[Sought]) -> Reply {
    searches.env.mark(Mark::SnapshotAsked);
    let mut found: Vec<(Sources, Vec<Part>)> = Vec::new();
    let end = {
        let published = searches.published.read();
        if backlog::refuses_searches(&published, &searches.settings) {
            searches.env.mark(Mark::SearchRefused);
            return Reply::Busy;
        }
        for sought in sought {
            let (mut sources, mut chunks) = (Sources::default(), Vec::new());
            for file in &published.state.catalog.files {
                let bodies =
                    file.bodies().map(|body| parts_for(body, sought)).filter(|parts| !parts.is_empty());
                if file.tier == 0 && matches!(sought, Sought::Tag(_)) {
                    chunks.extend(bodies.flatten())
                } else {
                    sources.bodies.extend(bodies)
                }
            }
            found.push((sources, chunks));
        }
        published.state.accounts.next_ino
    };
    let meter = Default::default();
    let volume = &searches.prompt_volume.metered(&meter);
    // Hundreds of chunks wait at any time. Read once here, they serve every search.
    let with_recent = sought.iter().zip(found).map(|(sought, (mut sources, mut chunks))| async move {
        let Sought::Tag(tag) = sought else { return sources };
        searches.chunk_filters.sift(volume, &mut chunks, tag, &searches.settings).await;
        match entries_of(volume, &chunks, tag, MAX_RECENT).await {
            Ok(Some(recent)) => sources.recent = recent,
            // The node will meet any trouble that we met, and knows what to do about it.
            Ok(None) | Err(_) => sources.bodies.extend(chunks.into_iter().map(|chunk| vec![chunk])),
        }
        sources
    });
    // A successor may have acknowledged commits that we know nothing of.
    let confirming =
        meter.count(searches.heartbeat.confirm(), |&round_trips| Cost { round_trips, ..Cost::default() });
    let (sources, _) = futures::join!(join_all(with_recent), confirming);
    Reply::Snapshot { sources, end, cost: meter.total() }
}

/// The runs and leaves that hold `ranges`, in `view` or else as of now.
pub async fn locate(searches: &Searches, ranges: &[KeyRange], view: Option<View>) -> Reply {
    let items = {
        let published = searches.published.read();
        view.map_or_else(|| Some(published.items()), |view| published.items_in(view))
    };
    let Some(items) = items else { return Reply::Busy };
    let (mut places, mut runs, mut leaves) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (done, keys) in (1..).zip(ranges.iter().filter(|keys| !keys.is_empty())) {
        places.extend(items.main.places_of(keys));
        runs.extend(items.runs(keys));
        leaves.extend(items.leaves(&searches.volume, keys, MAX_LEAVES));
        if done % TURN == 0 {
            shoal_env::yield_now().await;
        }
    }
    let shards = places.into_iter().map(|place| items.main.shards[place].clone()).collect();
    Reply::Located { view: View { main: items.main.version, upto: items.upto }, shards, runs, leaves }
}
