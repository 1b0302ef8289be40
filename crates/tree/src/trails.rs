//! Looks up scattered keys by their [`Trail`]s. Whoever has the inner pages cached can shorten the trails to
//! leaves, and anybody else then needs one round trip for them all.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use shoal_disk::{Caching, Result, Volume};
use shoal_format::Key;
use shoal_format::lock::{Place, Trail};

use crate::lookup::{Detail, cached_places, get_in_leaves, get_many, get_outlines, leaves_of};

/// A place to look in for one key, and its rank on that key's trail.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Visit {
    place: Place,
    key: usize,
    rank: usize,
}

/// Those of these ranks for each key, with the visits to one place together and in order of key.
fn visits(trails: &[Trail], ranks: impl Fn(usize, &Trail) -> std::ops::Range<usize>) -> Vec<Visit> {
    let mut visits = Vec::with_capacity(trails.len());
    for (key, trail) in trails.iter().enumerate() {
        let ranks = ranks(key, trail);
        let places = trail.places.iter().enumerate().filter(|(rank, _)| ranks.contains(rank));
        visits.extend(places.map(|(rank, &place)| Visit { place, key, rank }));
    }
    visits.sort();
    visits
}

fn encode(keys: &[Key], visits: &[Visit]) -> Vec<Vec<u8>> {
    visits.iter().map(|visit| keys[visit.key].encode()).collect()
}

/// Takes each place as far down its tree as cached pages tell.
pub fn shorten(volume: &Volume, keys: &[Key], trails: &mut [Trail]) {
    let (visits, mut places) = (visits(trails, |_, _| 0..usize::MAX), Vec::new());
    for same in visits.chunk_by(|a, b| a.place == b.place) {
        match same[0].place {
            Place::Tree(root) => cached_places(volume, root, None, &encode(keys, same), &mut places),
            leaf => places.extend(same.iter().map(|_| leaf)),
        }
    }
    for (visit, place) in visits.iter().zip(places) {
        trails[visit.key].places[visit.rank] = place;
    }
}

/// Takes the places in the main tree down to leaves, and keeps the inner pages that this reads. A tree that can't be
/// read stays as it is.
pub async fn shorten_by_reading(volume: &Volume, keys: &[Key], trails: &mut [Trail]) {
    let has_tree = |trail: &Trail| trail.places.iter().any(|place| matches!(place, Place::Tree(_)));
    let visits = visits(trails, |_, trail| if has_tree(trail) { trail.runs..usize::MAX } else { 0..0 });
    let descents = visits.chunk_by(|a, b| a.place == b.place).filter_map(|same| {
        let Place::Tree(root) = same[0].place else { return None };
        Some(async move { Some(same.iter().zip(leaves_of(volume, root, &encode(keys, same)).await.ok()?)) })
    });
    for (visit, leaf) in join_all(descents.collect::<Vec<_>>()).await.into_iter().flatten().flatten() {
        trails[visit.key].places[visit.rank] = Place::Leaf(leaf);
    }
}

/// The values of `keys`, which are sorted and have a trail each.
pub async fn follow(
    volume: &Volume,
    keys: &[Key],
    trails: &[Trail],
    detail: Detail,
) -> Result<Vec<Option<Bytes>>> {
    assert_eq!(keys.len(), trails.len());
    // The newest run nearly always has the key. Where it hasn't, all the other places are read at once.
    let (mut found, mut merged) = (vec![None; keys.len()], vec![None; keys.len()]);
    let by_runs = async {
        look(volume, keys, &visits(trails, |_, trail| 0..trail.runs.min(1)), detail, &mut found).await?;
        let is_missed = |key: usize, trail: &Trail| trail.runs > 0 && found[key].is_none();
        let second = visits(trails, |key, trail| if is_missed(key, trail) { 1..usize::MAX } else { 0..0 });
        look(volume, keys, &second, detail, &mut found).await
    };
    // Side by side, so that a reader that has the runs cached needs one round in all.
    let others = visits(trails, |_, trail| if trail.runs > 0 { 0..0 } else { 0..usize::MAX });
    futures::try_join!(by_runs, Box::pin(look(volume, keys, &others, detail, &mut merged)))?;
    Ok(found.into_iter().zip(merged).map(|(a, b)| a.or(b).and_then(|(_, value)| value)).collect())
}

/// For each key, keeps what the place of the lowest rank has.
async fn look(
    volume: &Volume,
    keys: &[Key],
    visits: &[Visit],
    detail: Detail,
    found: &mut [Option<(usize, Option<Bytes>)>],
) -> Result<()> {
    let encoded = encode(keys, visits);
    let (mut rest, mut leaves, mut trees) = (&encoded[..], Vec::new(), Vec::new());
    for same in visits.chunk_by(|a, b| a.place == b.place) {
        let keys = rest.split_off(..same.len()).expect("each visit has a key");
        match same[0].place {
            Place::Leaf(page) => leaves.push((page, keys)),
            Place::Tree(root) => trees.push(async move {
                match detail {
                    Detail::Whole => get_many(volume, root, keys, Caching::Keep).await,
                    Detail::Outline => get_outlines(volume, root, keys).await,
                }
            }),
        }
    }
    let (in_leaves, in_trees) =
        futures::try_join!(get_in_leaves(volume, leaves, detail), try_join_all(trees))?;
    // Leaves sort before trees.
    for (visit, item) in visits.iter().zip(in_leaves.into_iter().chain(in_trees.into_iter().flatten())) {
        if let Some(value) = item
            && found[visit.key].as_ref().is_none_or(|(rank, _)| visit.rank < *rank)
        {
            found[visit.key] = Some((visit.rank, value));
        }
    }
    Ok(())
}
