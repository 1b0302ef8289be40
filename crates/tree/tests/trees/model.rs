//! Random changes, with every way of reading checked after each round.

use futures::executor::block_on;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::Caching;
use shoal_format::limits::MAX_VALUE;
use shoal_format::{Ino, Key};
use shoal_tree::{Cursor, get, get_many};

use crate::subject::{Batch, Subject, key};

/// Few enough that keys meet again.
pub const INODES: u64 = 3000;

pub fn draw_key(rng: &mut SmallRng, ino: u64) -> Vec<u8> {
    let mut name = match rng.random_range(0..100) {
        0 => vec![b'n'; 2400],
        1..20 => b"name".to_vec(),
        _ => return key(ino),
    };
    name.push(rng.random_range(0..4));
    Key::entry(Ino(ino), &name).encode()
}

fn draw_value(rng: &mut SmallRng) -> Vec<u8> {
    let len = if rng.random_ratio(1, 2000) { MAX_VALUE } else { rng.random_range(0..60) };
    (0..len).map(|_| rng.random()).collect()
}

pub fn draw_batch(rng: &mut SmallRng, subject: &Subject) -> Batch {
    let (start, count) = (rng.random_range(0..INODES), 1 << rng.random_range(0..12));
    let later = subject.model.range(key(start)..).map(|(key, _)| (key.clone(), None));
    match rng.random_range(0..20) {
        0..7 => (start..start + count).map(|ino| (draw_key(rng, ino), Some(draw_value(rng)))).collect(),
        7..14 => {
            let mut change = |_| {
                let ino = rng.random_range(0..INODES);
                (draw_key(rng, ino), rng.random_bool(0.6).then(|| draw_value(rng)))
            };
            (0..count / 4).map(&mut change).collect()
        }
        14..16 => later.take(count as usize).collect(),
        16..18 => later.filter(|_| rng.random_bool(0.95)).collect(),
        18 => later.collect(),
        _ => subject.model.range(..key(start)).map(|(key, _)| (key.clone(), None)).collect(),
    }
}

async fn check_reading(rng: &mut SmallRng, subject: &Subject) {
    let (Some(root), volume, model) = (subject.root(), &subject.rig.volume, &subject.model) else {
        return;
    };
    let caching = if rng.random() { Caching::Keep } else { Caching::Skip };
    let inos: Vec<u64> = (0..rng.random_range(1..300)).map(|_| rng.random_range(0..2 * INODES)).collect();
    let mut keys: Vec<_> = inos.into_iter().map(|ino| draw_key(rng, ino)).collect();
    keys.sort();

    let found = get_many(volume, root, &keys, caching).await.unwrap();
    assert_eq!(found.len(), keys.len());
    for (key, found) in keys.iter().zip(found) {
        assert_eq!(found, model.get(key).map(|value| Some(value.clone().into())));
        assert_eq!(found, get(volume, root, key, caching).await.unwrap());
    }

    let mut cursor = Cursor::seek(volume, root, &keys[0], caching).await.unwrap();
    let mut reached = keys[0].clone();
    for key in keys {
        cursor.skip_to(&key).await.unwrap();
        reached = reached.max(key);
        let mut expected = model.range(reached.clone()..).map(|(key, value)| (&key[..], Some(&value[..])));
        assert_eq!(cursor.item(), expected.next());
        for _ in 0..rng.random_range(0..20) {
            let Some((key, _)) = cursor.item() else { break };
            assert!(cursor.leaf_end().is_none_or(|end| key < &end[..]));
            reached = [key, &[0]].concat();
            cursor.next().await.unwrap();
            assert_eq!(cursor.item(), expected.next());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn a_tree_is_a_map(seed: u64, page_bytes in prop::sample::select(&[128, 200, 1024, 16 << 10, 64 << 10][..]), shard_pages in 5..16u32) {
        block_on(async {
            let (rng, mut subject) = (&mut SmallRng::seed_from_u64(seed), Subject::new(page_bytes, 1 << shard_pages).await);
            for _ in 0..16 {
                let batches: Vec<Batch> = (0..rng.random_range(1..6)).map(|_| draw_batch(rng, &subject)).collect();
                if rng.random() {
                    subject.merge(&batches).await;
                } else {
                    subject.update(&batches[0]).await.unwrap();
                }
                subject.audit().await;
                check_reading(rng, &subject).await;
            }
            subject.merge(&[subject.model.keys().map(|key| (key.clone(), None)).collect()]).await;
            assert!(subject.root().is_none() && subject.rig.in_use().is_empty());
        });
    }
}
