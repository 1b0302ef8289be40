//! Any filter, and the walk of all tags, against brute force; and what ranges cost.

use std::collections::BTreeMap;

use futures::executor::block_on;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::Error;
use shoal_format::filter::stretch_of_key;
use shoal_format::wire::Sought;
use shoal_format::{Filter, Ino, Settings, Tag};
use shoal_tags::Terms;

use crate::subject::{Subject, drain, tag};

fn draw_value(rng: &mut SmallRng) -> String {
    match rng.random_range(0..6) {
        0 => ["x", "xy", "1x"][rng.random_range(0..3)].into(),
        1 => format!("2024-0{}-1{}", rng.random_range(1..4), rng.random_range(0..9)),
        2 => format!("{:.1}", rng.random_range(-20.0..20.0)),
        _ => rng.random_range(8..12).to_string(),
    }
}

fn draw_query(rng: &mut SmallRng, depth: u32) -> String {
    let (key, value) = (["a", "ab", "b"][rng.random_range(0..3)], draw_value(rng));
    match rng.random_range(0..if depth == 0 { 4 } else { 9 }) {
        0 => format!("{key}={}*", &value[..rng.random_range(0..=value.len())]),
        1 | 2 if !value.contains('x') => {
            format!("{key}{}{value}", ["<", "<=", ">", ">="][rng.random_range(0..4)])
        }
        1..4 => format!("{key}={value}"),
        4 => format!("not {}", draw_query(rng, depth - 1)),
        5 | 6 => format!("({} or {})", draw_query(rng, depth - 1), draw_query(rng, depth - 1)),
        _ => format!("({} and {})", draw_query(rng, depth - 1), draw_query(rng, depth - 1)),
    }
}

fn tags_by_file(subject: &Subject) -> BTreeMap<Ino, Vec<Tag>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    for (tag, inos) in &subject.model {
        inos.iter().for_each(|ino| files.entry(*ino).or_default().push(tag.clone()));
    }
    files
}

/// Gives some files a new value for one key, or none.
async fn retag(rng: &mut SmallRng, subject: &mut Subject) {
    let (files, key, mut pairs) =
        (tags_by_file(subject), ["a", "ab", "b"][rng.random_range(0..3)], Vec::new());
    let share = rng.random_range(0.01..0.7);
    for ino in (1..300).chain([1 << 20, 1 << 40, u64::MAX]) {
        let new = tag(&format!("{key}={}", draw_value(rng)));
        let old = files.get(&Ino(ino)).into_iter().flatten().find(|tag| tag.key() == key.as_bytes());
        if rng.random_bool(share) && old != Some(&new) {
            pairs.extend(
                old.cloned().into_iter().chain(rng.random_bool(0.8).then_some(new)).map(|tag| (tag, ino)),
            );
        }
    }
    if !pairs.is_empty() {
        subject.toggle(pairs).await;
    }
}

async fn check_query(rng: &mut SmallRng, subject: &Subject) {
    let (filter, files) = (Filter::parse(draw_query(rng, 3)).unwrap(), tags_by_file(subject));
    let after = Ino(rng.random_range(0..2) * rng.random_range(0..300));
    let candidates: Vec<Ino> = match filter.is_anchored() {
        true => files.keys().copied().collect(),
        false => (1..Subject::END.0).map(Ino).collect(),
    };
    let matches = |ino: &Ino| *ino > after && filter.accepts(files.get(ino).map_or(&[], |tags| tags));
    let expected: Vec<Ino> = candidates.into_iter().filter(matches).collect();
    let found = drain(subject.query(filter.clone(), after, 50).await, rng.random_range(1..100)).await;
    assert_eq!(found.unwrap(), expected, "{filter}");
}

async fn check_walk(subject: &Subject, key: Option<&[u8]>) {
    let stretch = stretch_of_key(key);
    let bodies = subject.sources(&Sought::Stretch(stretch.clone()), 0).await.bodies;
    let (mut terms, mut found) =
        (Terms::open(&subject.rig.volume, bodies, stretch).await.unwrap(), Vec::new());
    while let Some(mut piece) = terms.next().await.unwrap() {
        let files = piece.files().unwrap();
        assert_eq!(piece.count(), files.len() as u64);
        found.extend(files.into_iter().map(|ino| (piece.tag.to_vec(), ino)));
    }
    let tags = subject.model.iter().filter(|(tag, _)| key.is_none_or(|key| key == tag.key()));
    let expected = tags.flat_map(|(tag, files)| files.iter().map(|ino| (tag.as_bytes().to_vec(), *ino)));
    assert_eq!(found, expected.collect::<Vec<_>>());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn any_filter_is_exact_at_every_step(
        seed: u64,
        page_bytes in prop::sample::select(&[128, 16 << 10][..]),
        list_entries in prop::sample::select(&[1, 3, 1024][..]),
        search_window_bytes in prop::sample::select(&[0, 400, 16 << 20][..]),
    ) {
        block_on(async {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let compact_slice_entries = 100;
            let settings = Settings { page_bytes, list_entries, search_window_bytes, compact_slice_entries, ..Settings::default() };
            let mut subject = Subject::new(settings).await;
            for _ in 0..40 {
                if subject.catalog.files.is_empty() || rng.random_ratio(1, 3) {
                    retag(rng, &mut subject).await;
                } else {
                    subject.any_slice(rng).await;
                }
                for _ in 0..3 {
                    check_query(rng, &subject).await;
                }
                check_walk(&subject, [None, Some(&b"a"[..])][rng.random_range(0..2)]).await;
            }
        });
    }
}

/// Each of 200,000 files has a depth of its own, in no order.
async fn with_unique_depths(search_window_bytes: u64) -> (Subject, impl Fn(u64) -> u64) {
    let depth = |ino: u64| ino * 7919 % 200_003;
    let mut subject =
        Subject::new(Settings { page_bytes: 1024, search_window_bytes, ..Settings::default() }).await;
    subject.toggle((1..=200_000).map(|ino| (tag(&format!("depth={}", depth(ino))), ino))).await;
    subject.rig.empty_cache(0);
    subject.rig.reads();
    (subject, depth)
}

#[test]
fn a_narrow_range_of_numbers_reads_only_its_own_leaves() {
    block_on(async {
        let (subject, _) = with_unique_depths(16 << 20).await;
        let matches = subject.query(Filter::parse("depth=9950..10049").unwrap(), Ino(0), 0).await;
        assert_eq!(drain(matches, 1000).await.unwrap().len(), 100);
        let reads = subject.rig.reads();
        assert!(reads < 10, "{reads} reads, of thousands of leaves");
    });
}

#[test]
fn the_least_window_does_not_cost_a_pass_for_each_file() {
    block_on(async {
        let mut reads = Vec::new();
        for window_bytes in [16 << 20, 16] {
            let (subject, _) = with_unique_depths(window_bytes).await;
            let matches = subject.query(Filter::parse("depth=1000..3999").unwrap(), Ino(0), 0).await;
            assert!(drain(matches, 1000).await.unwrap().len() > 2990);
            reads.push(subject.rig.reads());
        }
        assert!(reads[1] < 30 * reads[0], "{reads:?}");
    });
}

#[test]
fn a_range_that_outgrows_its_window_is_exact_though_its_blocks_are_reused() {
    block_on(async {
        let (mut subject, depth) = with_unique_depths(8 << 10).await;
        let filter = Filter::parse("depth>=1000").unwrap();
        let (mut matches, mut found, mut restarts) =
            (subject.query(filter.clone(), Ino(0), 0).await, Vec::new(), 0);
        for round in 0.. {
            match matches.next_batch(5000).await {
                Ok(batch) if batch.is_empty() => break,
                Ok(batch) => found.extend(batch),
                Err(Error::Mismatch(_)) => {
                    let renewed = subject.query(filter.clone(), matches.progress(), 0).await;
                    let earlier = std::mem::replace(&mut matches, renewed);
                    matches.inherit(earlier);
                    restarts += 1;
                }
                Err(error) => panic!("{error}"),
            }
            if round % 16 == 0 {
                subject.compact_all().await;
            }
        }
        assert!(restarts >= 2, "one window can't have held it all");
        assert!(found.into_iter().eq((1..=200_000).filter(|&ino| depth(ino) >= 1000).map(Ino)));
    });
}

#[test]
fn two_huge_tags_with_little_in_common_skip_each_others_lists() {
    block_on(async {
        let mut subject =
            Subject::new(Settings { page_bytes: 256, list_entries: 32, ..Settings::default() }).await;
        let (a, b) = (tag("a=1"), tag("b=1"));
        // They take turns, 100,000 files at a time, and share the last of each turn.
        let has = |side: u64, ino: u64| ino / 100_000 % 2 == side || ino % 100_000 == 99_999;
        for (side, tag) in [(0, &a), (1, &b)] {
            subject.toggle((1..1_000_000).filter(|&ino| has(side, ino)).map(|ino| (tag.clone(), ino))).await;
        }
        subject.compact_all().await;
        subject.rig.empty_cache(1 << 20);
        subject.rig.reads();
        assert_eq!(drain(subject.search(&[&a, &b], Ino(0)).await, 100).await.unwrap().len(), 10);
        let reads = subject.rig.reads();
        assert!(reads < 100, "{reads} reads, of over a thousand leaves");
    });
}
