//! The cases that a tag index is known to get wrong, and what searches cost.

use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::Error;
use shoal_format::catalog::Position;
use shoal_format::tag::Change;
use shoal_format::{Filter, Ino, Settings, Tag};

use crate::subject::{Subject, drain, tag};

fn small_pages() -> Settings {
    Settings { page_bytes: 256, list_entries: 32, ..Settings::default() }
}

#[test]
fn add_remove_add_keeps_the_tag_however_it_is_compacted() {
    block_on(async {
        for places in [0..2, 1..3, 0..3] {
            let (mut subject, tag) = (Subject::new(Settings::default()).await, tag("a=1"));
            for _ in 0..3 {
                subject.toggle([(tag.clone(), 5)]).await;
            }
            assert!(subject.slice(places).await.unwrap());
            assert_eq!(subject.catalog.files.len(), 1, "what cancels leaves nothing");
            assert_eq!(drain(subject.search(&[&tag], Ino(0)).await, 10).await.unwrap(), [Ino(5)]);
        }
    });
}

#[test]
fn entries_that_do_not_alternate_are_refused() {
    block_on(async {
        for change in [Change::Added, Change::Removed] {
            let (mut subject, tag) = (Subject::new(Settings::default()).await, tag("a=1"));
            for _ in 0..2 {
                subject.commit(&[(tag.clone(), Ino(5), change)]).await;
            }
            let matches = subject.query(Filter::tags([tag]), Ino(0), 0).await;
            assert!(matches!(drain(matches, 10).await, Err(Error::Malformed(_))));
            assert!(matches!(subject.slice(0..2).await, Err(Error::Malformed(_))));
        }
    });
}

#[test]
fn a_part_is_clipped_in_the_middle_of_a_list() {
    block_on(async {
        let (mut subject, tag) = (Subject::new(small_pages()).await, tag("a=1"));
        subject.toggle((1..1000).map(|ino| (tag.clone(), ino))).await;
        let part = &mut subject.catalog.files[0].body[0].part;
        (part.first, part.last) = (Position::of(&tag, Ino(40)), Position::of(&tag, Ino(900)));
        let found = drain(subject.search(&[&tag], Ino(0)).await, 10).await.unwrap();
        assert_eq!(found, (40..=900).map(Ino).collect::<Vec<_>>());
    });
}

#[test]
fn a_search_whose_blocks_are_reused_resumes_exactly() {
    block_on(async {
        let (mut subject, tag) = (Subject::new(small_pages()).await, tag("a=1"));
        subject.rig.empty_cache(0);
        subject.toggle((1..200_000).step_by(3).map(|ino| (tag.clone(), ino))).await;
        let (mut matches, mut found, mut restarts) = (subject.search(&[&tag], Ino(0)).await, Vec::new(), 0);
        for round in 0.. {
            match matches.next_batch(500).await {
                Ok(batch) if batch.is_empty() => break,
                Ok(batch) => found.extend(batch),
                Err(Error::Mismatch(_)) => {
                    matches = subject.search(&[&tag], matches.progress()).await;
                    restarts += 1;
                }
                Err(error) => panic!("{error}"),
            }
            if round % 20 == 0 {
                subject.compact_all().await;
            }
        }
        assert!(restarts >= 3);
        assert!(found.iter().eq(&subject.model[&tag]));
    });
}

#[test]
fn a_rare_tag_and_a_huge_one_cost_about_what_the_rare_one_does() {
    block_on(async {
        let (mut subject, huge, rare) = (Subject::new(small_pages()).await, tag("a=huge"), tag("b=rare"));
        subject.toggle((1..500_000).map(|ino| (huge.clone(), 2 * ino))).await;
        subject.toggle((1..=20).map(|ino| (rare.clone(), 49_999 * ino))).await;
        subject.compact_all().await;
        subject.rig.empty_cache(1 << 20);
        subject.rig.reads();

        let mut matches = subject.search(&[&huge, &rare], Ino(0)).await;
        assert_eq!(matches.next_batch(100).await.unwrap().len(), 10, "all were read ahead together");
        assert!(matches.next_batch(100).await.unwrap().is_empty());
        let reads = subject.rig.reads();
        assert!(reads < 20 * 4, "{reads} reads, of over a thousand leaves");

        subject.rig.empty_cache(1 << 16);
        drain(subject.search(&[&huge], Ino(0)).await, usize::MAX).await.unwrap();
        subject.rig.reads();
        drain(subject.search(&[&huge, &rare], Ino(0)).await, 100).await.unwrap();
        let again = subject.rig.reads();
        assert!(again <= reads, "a full cache dropped what was read ahead: {again} reads, not {reads}");

        subject.rig.empty_cache(1 << 20);
        assert!(!subject.search(&[&huge], Ino(0)).await.next_batch(usize::MAX).await.unwrap().is_empty());
        assert!(subject.rig.reads() < 8, "the first results take one descent");
    });
}

#[test]
fn a_tag_that_comes_in_bursts_does_not_wait_for_a_huge_one_at_each() {
    block_on(async {
        let settings = Settings { page_bytes: 1024, list_entries: 256, ..Settings::default() };
        let (mut subject, huge, bursts) = (Subject::new(settings).await, tag("a=huge"), tag("b=bursts"));
        subject.toggle((1..400_000).map(|ino| (huge.clone(), 5 * ino))).await;
        subject
            .toggle((0..60 * 250).map(|file| (bursts.clone(), 1 + file / 250 * 30_000 + file % 250)))
            .await;
        subject.compact_all().await;
        subject.rig.empty_cache(16 << 20);

        let search =
            async { drain(subject.search(&[&huge, &bursts], Ino(0)).await, usize::MAX).await.unwrap() };
        let (found, round_trips) = subject.rig.round_trips(search);
        assert_eq!(found.len(), 60 * 50);
        assert!((1..15).contains(&round_trips), "{round_trips}");
    });
}

#[test]
fn a_slice_of_long_values_is_short() {
    block_on(async {
        let mut subject =
            Subject::new(Settings { compact_slice_entries: 10_000, ..Settings::default() }).await;
        subject.toggle((1..=1000).map(|ino| (tag(&format!("a={ino:01000}")), ino))).await;
        subject.compact_all().await;
        let segments = &subject.catalog.files[0].body;
        assert!(segments.len() > 10 && segments.iter().all(|segment| segment.entries <= 80));
    });
}

#[test]
fn a_short_slice_of_a_common_value_reads_little() {
    block_on(async {
        let mut subject = Subject::new(Settings { compact_slice_entries: 2, ..Settings::default() }).await;
        subject.toggle((1..=200).map(|ino| (tag("a=1"), ino))).await;
        subject.compact_all().await;
        subject.rig.empty_cache(1 << 20);
        subject.rig.reads();
        subject.slice(0..1).await.unwrap();
        let reads = subject.rig.reads();
        assert!((1..=4).contains(&reads), "{reads} reads, of a hundred segments");
    });
}

#[test]
fn a_value_that_one_file_in_a_thousand_has_takes_a_byte_and_a_half() {
    block_on(async {
        let (rng, mut subject) = (&mut SmallRng::seed_from_u64(1), Subject::new(Settings::default()).await);
        let tag = tag("a=1");
        subject.toggle((0..200_000).map(|_| (tag.clone(), rng.random_range(1..200_000_000)))).await;
        assert!(subject.space().bytes() <= 300_000, "{} bytes", subject.space().bytes());
    });
}

/// Like a rare survey and a rare instrument: 300 bursts far apart, in six sorted files, and four files of each match.
#[test]
fn the_first_matches_of_two_rare_tags_take_a_few_round_trips_wherever_they_lie() {
    block_on(async {
        let settings = Settings { page_bytes: 1024, list_entries: 128, ..Settings::default() };
        let (mut subject, even, bursts) = (Subject::new(settings).await, tag("a=even"), tag("b=bursts"));
        for file in 0..6 {
            let starts = (50 * file..50 * (file + 1)).map(|burst| 1 + burst * 500_000);
            let evenly = starts.clone().flat_map(|start| (start..start + 500_000).step_by(250));
            let in_bursts = starts.flat_map(|start| start..start + 1000);
            subject
                .toggle(
                    evenly.map(|ino| (even.clone(), ino)).chain(in_bursts.map(|ino| (bursts.clone(), ino))),
                )
                .await;
            while !subject.slice(file as usize..file as usize + 1).await.unwrap() {}
        }
        subject.rig.empty_cache(16 << 20);

        let search =
            async { subject.search(&[&even, &bursts], Ino(0)).await.gather(1000, || true).await.unwrap() };
        let (found, round_trips) = subject.rig.round_trips(search);
        assert!(found.into_iter().eq((0..1000).map(|hit| Ino(1 + hit / 4 * 500_000 + hit % 4 * 250))));
        assert!((1..20).contains(&round_trips), "{round_trips}");
    });
}

/// Many of them differ only about where a position is cut short, or by bytes that can't be raised.
#[test]
fn searches_are_exact_between_slices_of_long_tags() {
    for seed in 0..12 {
        block_on(async {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let compact_slice_entries = [1, 2, 5][seed as usize % 3];
            let mut subject = Subject::new(Settings { compact_slice_entries, ..small_pages() }).await;
            let tags = Vec::from_iter((0..40).map(|_| {
                let mut value = vec![b'x'; [0, 100, 120, 125, 300][rng.random_range(0..5)]];
                value.extend((0..rng.random_range(0..40)).map(|_| [0, 1, 254, 255][rng.random_range(0..4)]));
                value.resize(value.len() + rng.random_range(0..2) * 200, 255);
                Tag::new(b"k", &value).unwrap()
            }));
            for _ in 0..150 {
                if subject.catalog.files.is_empty() || rng.random_ratio(1, 12) {
                    let draw = |_| (tags[rng.random_range(0..tags.len())].clone(), rng.random_range(1..4));
                    subject.toggle((0..20).map(draw)).await;
                }
                if !subject.catalog.files.is_empty() {
                    subject.any_slice(rng).await;
                }
                subject.cut_all().await;
                for tag in &tags {
                    let found = drain(subject.search(&[tag], Ino(0)).await, 10).await.unwrap();
                    assert!(found.iter().eq(subject.model.get(tag).into_iter().flatten()));
                }
            }
            subject.compact_all().await;
        });
    }
}

#[test]
fn compacting_long_tags_adds_little_to_the_index_or_the_state() {
    block_on(async {
        let settings = Settings { compact_slice_entries: 16 << 10, ..Settings::default() };
        let (rng, mut subject) = (&mut SmallRng::seed_from_u64(1), Subject::new(settings).await);
        let mut draw =
            || Tag::new(b"k", &Vec::from_iter((0..1000).map(|_| rng.random_range(1..=255)))).unwrap();
        subject.toggle((1..=4000).map(|ino| (draw(), ino))).await;
        subject.compact_all().await;
        let (in_state, in_index) = (shoal_format::codec::size(&subject.catalog), subject.space().bytes());
        assert!(in_state < 20_000 && in_index < 4_200_000, "{in_state} and {in_index} bytes");
    });
}
