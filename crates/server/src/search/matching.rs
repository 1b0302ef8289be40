//! The part of a short search that a server does, because it has the pages cached that all searches share.
//!
//! A node asks for the first matches. A standby adds the outlines of those files and of the directories above them, which
//! is all that the node needs. The leader spares its link, and only names the files' leaves. The node reads those,
//! and asks for the directories. Nothing here judges permissions. And nothing here has to succeed: whatever
//! is left out of an answer, the node works out from a [snapshot], and meets the trouble itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shoal_disk::{Caching, Volume};
use shoal_env::Mark;
use shoal_format::catalog::Position;
use shoal_format::filter::Condition;
use shoal_format::inode::{Head, with_outline};
use shoal_format::lock::Trail;
use shoal_format::wire::{Call, Cost, Matched, Matching, Reply, Sought, View};
use shoal_format::{Filter, Ino, Key};
use shoal_tags::{Clause, Matches, Reach, sources_in};
use shoal_tree::{Cursor, Detail, Layers};

use super::snapshot::Snapshot;
use super::{MAX_RUNS, Searches};
use crate::view::Items;

/// Matching that has found something waits no longer than this for more. The node would be slower at the rest.
const PATIENCE: Duration = Duration::from_millis(250);

/// Caches the first leaves of the sorted files that `call` will need. The state needn't be the latest for that.
pub async fn read_ahead(searches: &Searches, volume: &Volume, call: &Call) {
    let Call::Match(asked) = call else { return };
    let mut seeks = Vec::new();
    for (tag, _) in asked.tags.iter().take(if asked.is_sound() { usize::MAX } else { 0 }) {
        let (published, start) = (searches.published.read(), Position::of(tag, asked.after));
        let files = &published.state.catalog.files;
        let sources = sources_in(files.range(..files.len() - published.chunks()), &Sought::Tag(tag.clone()));
        seeks.extend(
            sources.bodies.iter().map(|parts| (parts[0].root, (&start).max(&parts[0].first).clone())),
        );
    }
    join_all(seeks.iter().map(|(root, start)| Cursor::seek(volume, *root, &start.0, Caching::Keep))).await;
}

/// The first files that have all the tags, as of every commit that we acknowledged before the call.
pub async fn first_matches(
    searches: &Searches,
    volume: &Volume,
    asked: Matching,
    is_confirmed: bool,
) -> Reply {
    let Matching { tags, after, most, trails: wants_trails, outlines: wanted } = asked;
    let t0 = searches.env.now();
    let sought: Vec<_> = tags.iter().map(|(tag, _)| Sought::Tag(tag.clone())).collect();
    let (mut snapshot, items, news) = {
        let published = searches.published.read();
        let Some(snapshot) = Snapshot::of(searches, &published, &sought) else { return Reply::Busy };
        // A node that reads the inodes sees for itself which files have no name.
        if !wants_trails && published.state.catalog.may_hide_files() {
            return Reply::Done;
        }
        // A standby has fetched them as they came.
        let fetch =
            || searches.recent.lock().fetch(&searches.env, volume, &published, searches.settings.page_bytes);
        let news = if searches.is_leader() || super::x("nopin") { fetch() } else { Vec::new() };
        (snapshot, published.items(), news)
    };
    let (sources, end) = snapshot.take_sorted_files();
    let clause = |((tag, overrides), sources)| {
        Filter::Is(Clause { condition: Condition::Exact(tag), sources, overrides })
    };
    let filter = Filter::all(tags.into_iter().zip(sources).map(clause));
    // The sorted files' first leaves are read in the same round trip as the news.
    let recent = async {
        join_all(news).await;
        snapshot.with_recent(searches, volume, &sought).await.0
    };
    let reach = Reach { after, end, window_bytes: 0 };
    let Ok(mut matches) = Matches::open(volume, filter, reach, recent).await else { return Reply::Done };
    let t1 = searches.env.now();
    let until = searches.env.now() + PATIENCE;
    let Ok(inos) = matches.gather(most, || searches.env.now() < until).await else { return Reply::Done };

    let t2 = searches.env.now();
    let keys: Vec<_> = inos.iter().copied().filter(|_| wants_trails).map(Key::inode).collect();
    searches.env.mark(Mark::SearchMatched);
    let mut trails = trails(volume, &items, &keys, Matching::NEAR).unwrap_or_default();
    let t3 = searches.env.now();
    let mut outlines = Vec::new();
    if let Some((top, dirs)) = wanted.filter(|_| !super::x("trails") && !searches.is_leader() && !trails.is_empty())
        && let Some(all) = read_outlines(searches, volume, &items, (&keys, &trails), top, dirs).await
    {
        (outlines, trails) = (all, Vec::new());
    } else if let Ok(_reading) = searches.threads.readers.try_acquire() {
        shoal_tree::shorten_by_reading(volume, &keys, &mut trails).await;
    }
    eprintln!("PH{} {} {} {} {}", if searches.is_leader() { 0 } else { sought.len() }, (t1-t0).as_micros(), (t2-t1).as_micros(), (t3-t2).as_micros(), (searches.env.now()-t3).as_micros());
    let progress = (!matches.is_finished()).then(|| matches.progress());
    Reply::Matched(Matched {
        unconfirmed: (!is_confirmed).then_some(searches.term),
        inos,
        progress,
        view: items.view(),
        trails,
        outlines,
        cost: Cost::default(),
    })
}

/// Those of the files, and of the directories above them and above `dirs`. `None` if the node is to read them.
async fn read_outlines(
    searches: &Searches,
    volume: &Volume,
    items: &Items,
    (keys, trails): (&[Key], &[Trail]),
    top: Ino,
    mut dirs: Vec<Ino>,
) -> Option<Vec<(Ino, Option<Bytes>)>> {
    let (readers, mut outlines) = (&searches.threads.readers, Vec::with_capacity(2 * keys.len()));
    let reading = readers.try_acquire().ok()?;
    for (key, inode) in keys.iter().zip(shoal_tree::follow(volume, keys, trails, Detail::Outline).await.ok()?)
    {
        let outline = inode.map(|inode| with_outline(&inode, Bytes::copy_from_slice)).transpose().ok()?;
        let head = outline.as_deref().map(Head::decode).transpose().ok()?;
        dirs.extend(head.filter(|head| head.nlink > 0 && key.ino != top).map(|head| head.parent));
        outlines.push((key.ino, outline));
    }
    drop(reading);
    dirs.sort_unstable();
    dirs.dedup();
    let above = searches.directories.chains(volume, readers, items, dirs, top).await;
    outlines.extend(above.into_iter().map(|(dir, outline)| (dir, Some(outline))));
    Some(outlines)
}

/// The outlines of `dirs` and of those above them, in `view` or else as of now.
pub async fn directories(
    searches: &Searches,
    volume: &Volume,
    dirs: Vec<Ino>,
    top: Ino,
    view: Option<View>,
) -> Reply {
    let Some(items) = searches.published.read().items_in(view) else { return Reply::Busy };
    let outlines = searches.directories.chains(volume, &searches.threads.readers, &items, dirs, top).await;
    Reply::Directories { view: items.view(), outlines, cost: Cost::default() }
}

/// The shortest trails to sorted inodes that the cache knows. Those that are `near` one another are sought in the runs as one range.
/// `None` if the trails would be too long, or lead to damage.
pub(super) fn trails(volume: &Volume, items: &Items, keys: &[Key], near: u64) -> Option<Vec<Trail>> {
    let mut layers = Layers { shards: Vec::new(), runs: Vec::new(), leaves: Vec::new() };
    for cluster in keys.chunk_by(|a, b| b.ino.0 - a.ino.0 <= near) {
        let range = cluster[0].clone()..cluster[cluster.len() - 1].next();
        layers.runs.extend(items.runs(&range));
        if layers.runs.len() > MAX_RUNS {
            return None;
        }
        layers.shards.extend_from_slice(items.main.shards_of(&range));
    }
    layers.shards.dedup_by(|a, b| Arc::ptr_eq(a, b));
    if layers.looks(keys) > MAX_RUNS {
        return None;
    }
    let mut trails = layers.trails(keys).ok()?;
    shoal_tree::shorten(volume, keys, &mut trails);
    Some(trails)
}
