//! Random commits and slices of compactions, with searches between them all.

use futures::executor::block_on;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_format::filter::Condition;
use shoal_format::ledger::TagHash;
use shoal_format::tag::Change;
use shoal_format::{Filter, Ino, Ledger, Settings, Tag};
use shoal_tags::{Matches, Reach};

use crate::subject::{Subject, drain, tag};

fn draw_tag(rng: &mut SmallRng) -> Tag {
    match rng.random_range(0..20) {
        0 => Tag::new(b"long", &vec![0; 1024 - rng.random_range(0..2)]).unwrap(),
        1..5 => tag(&format!("rare={}", rng.random_range(0..200))),
        _ => tag(["a=", "a=1", "a=11", "b=1"][rng.random_range(0..4)]),
    }
}

fn draw_ino(rng: &mut SmallRng) -> u64 {
    match rng.random_range(0..50) {
        0 => u64::MAX - rng.random_range(0..3),
        1..5 => rng.random_range(1..9) << 40,
        _ => rng.random_range(1..600),
    }
}

async fn check_search(rng: &mut SmallRng, subject: &Subject) {
    let (mut clauses, mut sets) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(1..4) {
        let tag = draw_tag(rng);
        let mut clause = subject.clause(&Condition::Exact(tag.clone()), rng.random_range(0..200)).await;
        let mut files = subject.model.get(&tag).cloned().unwrap_or_default();
        clause.overrides =
            (0..rng.random_range(0..3) * 10).map(|_| (Ino(draw_ino(rng)), rng.random())).collect();
        clause.overrides.sort();
        clause.overrides.dedup_by_key(|(ino, _)| *ino);
        for &(ino, has) in &clause.overrides {
            _ = if has { files.insert(ino) } else { files.remove(&ino) };
        }
        clauses.push(Filter::Is(clause));
        sets.push(files);
    }
    let after = Ino(if rng.random() { 0 } else { draw_ino(rng) });
    let expected =
        sets[0].iter().filter(|&&ino| ino > after && sets.iter().all(|files| files.contains(&ino)));
    let reach = Reach { after, end: Ino(0), window_bytes: 0 };
    let found =
        drain(Matches::new(&subject.rig.volume, Filter::all(clauses), reach), rng.random_range(1..100)).await;
    assert_eq!(found.unwrap(), expected.copied().collect::<Vec<_>>());
}

#[test]
fn searches_are_exact_after_each_cut_of_a_compactions_inputs() {
    for (seed, (page_bytes, list_entries)) in (0..).zip([(128, 1), (128, 16), (512, 3), (4096, 1)]) {
        block_on(async {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let settings =
                Settings { page_bytes, list_entries, compact_slice_entries: 300, ..Settings::default() };
            let (mut subject, mut cuts) = (Subject::new(settings).await, 0);
            for _ in 0..3 {
                subject.toggle((0..4000).map(|_| (draw_tag(rng), draw_ino(rng)))).await;
            }
            while !subject.slice(0..subject.catalog.files.len()).await.unwrap() {
                cuts += subject.cut_all().await;
                for _ in 0..10 {
                    check_search(rng, &subject).await;
                }
            }
            assert!(cuts > 0);
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn searches_are_exact_at_every_step(
        seed: u64,
        page_bytes in prop::sample::select(&[128, 512, 16 << 10][..]),
        list_entries in prop::sample::select(&[1, 3, 16, 1024][..]),
        compact_slice_entries in prop::sample::select(&[37, 300, 1 << 20][..]),
    ) {
        block_on(async {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let settings = Settings { page_bytes, list_entries, compact_slice_entries, ..Settings::default() };
            let mut subject = Subject::new(settings).await;
            for _ in 0..80 {
                if subject.catalog.files.is_empty() || rng.random_ratio(1, 3) {
                    let count = 1 << rng.random_range(0..10);
                    subject.toggle((0..count).map(|_| (draw_tag(rng), draw_ino(rng)))).await;
                } else {
                    subject.any_slice(rng).await;
                }
                for _ in 0..3 {
                    check_search(rng, &subject).await;
                }
            }

            subject.compact_all().await;
            let pairs = subject.model.iter().flat_map(|(tag, files)| files.iter().map(move |&ino| (tag, ino)));
            let ledger: Ledger = pairs.map(|(tag, ino)| Ledger::of_tag(TagHash::of(tag.as_bytes()), ino, Change::Added)).sum();
            assert_eq!(subject.catalog.ledgers.tags, ledger);
            let segments = subject.catalog.files.iter().flat_map(|file| file.segments());
            assert_eq!(segments.map(|segment| segment.entries + segment.removals).sum::<u64>(), ledger.count as u64);
        });
    }
}
