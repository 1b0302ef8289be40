//! Scattered changes wait in the middle level, and nothing is lost or leaked on their way to the leaves.

use std::sync::Arc;

use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::Caching;
use shoal_format::page::Page;
use shoal_format::record::Merge;
use shoal_format::settings::Deferral::{self, ByCost, Never};
use shoal_format::shard::{Middle, Place};
use shoal_format::{Key, Ledger};
use shoal_tree::merge;

use crate::subject::{Batch, MANY_PARTS, Subject, key, puts};

const INODES: u64 = 200_000;

fn scattered(rng: &mut SmallRng) -> Batch {
    let change = |_| (key(rng.random_range(0..INODES)), rng.random_bool(0.7).then(|| vec![rng.random(); 9]));
    (0..600).map(change).collect()
}

/// After so many scattered rounds, with the bytes that they wrote.
async fn subject(deferral: Deferral, middle_bytes: u64, rounds: u32) -> (Subject, u64) {
    let (rng, mut subject, mut written) =
        (&mut SmallRng::seed_from_u64(1), Subject::new(2048, 32 * MANY_PARTS).await, 0);
    (subject.limits.deferral, subject.limits.middle_bytes) = (deferral, middle_bytes);
    subject.merge(&[puts(0..INODES, b"old value")]).await;
    for _ in 0..rounds {
        written += subject.merge(&[scattered(rng), scattered(rng)]).await;
    }
    (subject, written)
}

fn middle(subject: &Subject) -> Option<Middle> {
    subject.catalog.main.shards[0].middle
}

/// A round too small to need the middle level.
fn trifle() -> [Batch; 1] {
    [puts([INODES], b"trifle")]
}

#[test]
fn it_saves_most_of_the_writing_and_drains_when_the_scatter_ends() {
    block_on(async {
        let ((straight, plenty), (mut subject, little)) =
            (subject(Never, u64::MAX, 30).await, subject(ByCost, u64::MAX, 30).await);
        assert!(middle(&straight).is_none() && middle(&subject).is_some());
        assert!(little < plenty / 3, "{little} bytes against {plenty}");
        let mut rounds = 0;
        while middle(&subject).is_some() {
            subject.audit_by_scan().await;
            subject.merge(&trifle()).await;
            rounds += 1;
            assert!(rounds < 40, "it doesn't drain");
        }
        subject.audit().await;
    });
}

/// Changes so many inodes, all over the tree, and leaves their size as it is.
fn retags(rng: &mut SmallRng, count: usize) -> [Batch; 1] {
    [(0..count).map(|_| (key(rng.random_range(0..INODES)), Some(vec![rng.random(); 9]))).collect()]
}

/// The tree has about 1,400 leaves under 16 parents. Four changes would gather for a leaf at about 115 in a round.
#[test]
fn chance_does_not_begin_one_nor_end_one() {
    block_on(async {
        let (rng, (mut subject, _)) = (&mut SmallRng::seed_from_u64(2), subject(ByCost, u64::MAX, 0).await);
        for _ in 0..30 {
            subject.merge(&retags(rng, 60)).await;
            assert!(middle(&subject).is_none(), "readers pay for a level that saves next to nothing");
        }
        for _ in 0..3 {
            subject.merge(&retags(rng, 1200)).await;
        }
        for _ in 0..30 {
            subject.merge(&retags(rng, 120)).await;
        }
        let leaves = subject.survey().await.level(0).len() as u64;
        let spared = middle(&subject).unwrap().leaves;
        assert!(spared > leaves / 2, "changes wait for only {spared} leaves of {leaves}");
        subject.audit_by_scan().await;
    });
}

#[test]
fn it_keeps_to_its_size() {
    block_on(async {
        let (free, bound) = (subject(ByCost, u64::MAX, 20).await.0, subject(ByCost, 20_000, 20).await.0);
        // With one round's own changes, which are about as much again.
        let bytes = [&bound, &free].map(|subject| middle(subject).unwrap().bytes);
        assert!(bytes[0] < 45_000 && bytes[1] > 90_000, "{bytes:?}");
        bound.audit_by_scan().await;
    });
}

#[test]
fn a_debt_that_is_wrong_shows_once_it_is_paid() {
    block_on(async {
        let (mut subject, _) = subject(ByCost, u64::MAX, 3).await;
        subject.limits.deferral = Never;
        subject.commit(&trifle()[0], 1).await;
        let (job, Subject { rig, catalog, .. }) = (subject.whole_job(), &mut subject);
        let merged = merge(&rig.env, &rig.volume, rig.pool.clone(), &job).await.unwrap();
        let merge = Merge { based_on: catalog.main.version, shards: merged.shards, leaves: merged.leaves };
        assert!(catalog.effect_of(&merge).is_ok());
        let shard = Arc::make_mut(&mut Arc::make_mut(&mut catalog.main.shards)[0]);
        shard.middle.as_mut().unwrap().owed += Ledger::of_item(b"never", b"merged");
        assert!(catalog.effect_of(&merge).is_err_and(|why| why.0.contains("balance")));
    });
}

#[test]
fn a_damaged_page_of_it_holds_up_the_keys_that_it_could_have_changed() {
    block_on(async {
        let (mut subject, _) = subject(ByCost, u64::MAX, 3).await;
        let root = subject.rig.volume.read_block(middle(&subject).unwrap().root, Caching::Skip).await;
        let mut children = Page::decode(root.unwrap()).unwrap().read().unwrap();
        children.advance().unwrap();
        let (victim, low) = (children.child().unwrap(), children.latest_key().to_vec());
        children.advance().unwrap();
        subject.rig.damage(victim).await;

        subject.limits.deferral = Never;
        subject.merge(&trifle()).await;
        let [damage] = &subject.damage()[..] else { panic!("one block is damaged") };
        let keys = Key::least_from(&low)..Key::least_from(children.latest_key());
        assert_eq!(
            (damage.block, damage.place, &damage.keys[..]),
            (victim, Place::Middle, &[keys.clone()][..])
        );
        let survey = subject.survey().await;
        let is_merged = |(key, _): &(&Vec<u8>, _)| !keys.contains(&Key::decode(key).unwrap());
        assert!(survey.items.iter().filter(is_merged).eq(subject.model.iter().filter(is_merged)));
        assert!(survey.items != subject.model);

        subject.rig.damage(victim).await;
        subject.merge(&[]).await;
        subject.audit_contents().await;
    });
}
