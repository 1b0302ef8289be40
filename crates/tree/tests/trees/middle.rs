//! Scattered changes wait in the middle level, and nothing is lost or leaked on their way to the leaves.

use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::Caching;
use shoal_format::catalog::Catalog;
use shoal_format::page::Page;
use shoal_format::{ExtentSet, Ledger};
use shoal_tree::{Scan, merge};

use crate::subject::{Batch, Items, Subject, key, puts};

const INODES: u64 = 200_000;

fn scattered(rng: &mut SmallRng) -> Batch {
    let change = |_| (key(rng.random_range(0..INODES)), rng.random_bool(0.7).then(|| vec![rng.random(); 9]));
    (0..600).map(change).collect()
}

/// After so many scattered rounds, with the bytes that they wrote.
async fn subject(scatter_leaves: u64, middle_bytes: u64, rounds: u32) -> (Subject, u64) {
    let (rng, mut subject, mut written) = (&mut SmallRng::seed_from_u64(1), Subject::new(2048, 7).await, 0);
    (subject.settings.scatter_leaves, subject.settings.middle_bytes) = (scatter_leaves, middle_bytes);
    subject.merge(&[puts(0..INODES, b"old value")]).await;
    for _ in 0..rounds {
        written += subject.merge(&[scattered(rng), scattered(rng)]).await;
    }
    (subject, written)
}

async fn audit(subject: &Subject) {
    let catalog = Catalog { main: subject.main.clone(), ..Catalog::default() };
    let (mut scan, mut items) = (Scan::new(&subject.rig.volume, &catalog).await.unwrap(), Items::new());
    while let Some(batch) = scan.next_batch().await.unwrap() {
        items.extend(batch.into_iter().map(|(key, value)| (key.encode(), value)));
    }
    assert!(items == subject.model, "the items are not the model's");
    assert_eq!(scan.pages, subject.rig.in_use());
}

/// A round too small to need the middle level.
fn trifle() -> [Batch; 1] {
    [puts([INODES], b"trifle")]
}

#[test]
fn it_saves_most_of_the_writing_and_drains_when_the_scatter_ends() {
    block_on(async {
        let ((straight, plenty), (mut subject, little)) =
            (subject(u64::MAX, u64::MAX, 30).await, subject(100, u64::MAX, 30).await);
        assert!(straight.main.middle.root.is_none() && subject.main.middle.root.is_some());
        assert!(little < plenty / 3, "{little} bytes against {plenty}");
        let mut rounds = 0;
        while subject.main.middle.root.is_some() {
            audit(&subject).await;
            subject.merge(&trifle()).await;
            rounds += 1;
            assert!(rounds < 40, "it doesn't drain");
        }
        subject.audit().await;
    });
}

#[test]
fn it_keeps_to_its_size() {
    block_on(async {
        let (free, bound) = (subject(100, u64::MAX, 20).await.0, subject(100, 20_000, 20).await.0);
        // With one round's own changes, which are about as much again.
        assert!(bound.main.middle.scatter.bytes < 45_000 && free.main.middle.scatter.bytes > 90_000);
        audit(&bound).await;
    });
}

#[test]
fn a_debt_that_is_wrong_shows_once_it_is_paid() {
    block_on(async {
        let (mut subject, _) = subject(100, u64::MAX, 3).await;
        subject.settings.scatter_leaves = u64::MAX;
        let (runs, Subject { rig, settings, main, .. }) =
            ([subject.write_run(&trifle()[0]).await], &mut subject);
        let merged = merge(&rig.env, &rig.volume, rig.pool.clone(), main, &runs, settings).await.unwrap();
        assert!(merged.balances(main, &runs));
        main.middle.owed += Ledger::of_item(b"never", b"merged");
        assert!(!merged.balances(main, &runs));
    });
}

#[test]
fn a_damaged_page_of_it_loses_the_keys_that_it_could_have_changed() {
    block_on(async {
        let (mut subject, _) = subject(100, u64::MAX, 3).await;
        let root = subject.rig.volume.read_block(subject.main.middle.root.unwrap(), Caching::Skip).await;
        let mut children = Page::decode(root.unwrap()).unwrap().read().unwrap();
        children.advance().unwrap();
        let (victim, low) = (children.child().unwrap(), children.latest_key().to_vec());
        children.advance().unwrap();
        subject.rig.damage(victim).await;

        subject.settings.scatter_leaves = u64::MAX;
        subject.merge(&trifle()).await;
        let [lost] = &subject.main.lost[..] else { panic!("one range is lost") };
        let keys = lost.start.encode()..lost.end.encode();
        assert!(keys.start.starts_with(&low) && keys.end.starts_with(children.latest_key()));
        let survey = subject.survey().await;
        let is_kept = |(key, _): &(&Vec<u8>, _)| !keys.contains(*key);
        assert!(survey.items.iter().filter(is_kept).eq(subject.model.iter().filter(is_kept)));
        let pages = survey.pages.iter().map(|seen| seen.ptr).chain([victim]);
        assert_eq!(ExtentSet::from_iter(pages.map(|ptr| ptr.extent())), subject.rig.in_use());
    });
}
