//! What changes cost, and what they leave behind.

use futures::executor::block_on;
use shoal_disk::Caching;
use shoal_format::limits::SECTOR;
use shoal_format::page::Page;
use shoal_tree::{Cursor, get, get_many};

use crate::subject::{MANY_PARTS, ONE_PART, Subject, deletions, key, puts};

#[test]
fn small_appends_at_many_places_leave_full_leaves() {
    block_on(async {
        // Each job has four parts.
        let mut subject = Subject::new(1024, 96).await;
        for round in 0..300 {
            let places = (0..8).map(|place| (place << 32) + 5 * round);
            subject.merge(&places.map(|start| puts(start..start + 5, &[1; 20])).collect::<Vec<_>>()).await;
        }
        let survey = subject.audit().await;
        let leaves = survey.level(0);
        let bytes: usize = leaves.iter().map(|seen| seen.page.bytes().len()).sum();
        assert!(bytes / leaves.len() > 950, "{} leaves hold {bytes} bytes", leaves.len());
    });
}

#[test]
fn only_touched_leaves_and_their_ancestors_are_rewritten() {
    block_on(async {
        let mut subject = Subject::new(512, ONE_PART).await;
        subject.merge(&[puts(0..100_000, b"old")]).await;
        let height = u64::from(subject.audit().await.pages[0].page.level()) + 1;
        let written = subject.merge(&[puts([10, 50_000, 90_000], b"new")]).await;
        assert_eq!(written, (1 + 3 * (height - 1)) * SECTOR);
        subject.audit().await;
    });
}

#[test]
fn a_shard_splits_when_small_runs_rewrite_many_leaves() {
    block_on(async {
        let mut subject = Subject::new(1024, 128).await;
        subject.merge(&[puts(0..100_000, b"old")]).await;
        // So that only the merges below can be the reason.
        subject.merge(&[puts([0], b"new")]).await;
        subject.limits.more_shards = 8;
        for round in 0..2 {
            // Like random names in one directory: a single range, of a few pages.
            subject.commit(&puts((round..100_000).step_by(150), b"new"), usize::MAX).await;
            subject.merge(&[]).await;
        }
        assert!(subject.catalog.main.shards.len() > 1);
        subject.audit_contents().await;
    });
}

#[test]
fn a_tree_that_is_emptied_gets_lower() {
    block_on(async {
        for spared in [0, 7777, 19_999] {
            let mut subject = Subject::new(128, MANY_PARTS).await;
            subject.merge(&[puts(0..20_000, b"value")]).await;
            assert!(subject.audit().await.pages[0].page.level() >= 4);
            subject.merge(&[deletions((0..20_000).filter(|&ino| ino != spared))]).await;
            assert_eq!(subject.audit().await.pages.len(), 1);
        }
    });
}

#[test]
fn neighbouring_pages_are_read_together() {
    block_on(async {
        let mut subject = Subject::new(4096, ONE_PART).await;
        let run = subject.commit(&puts(0..100_000, &[3; 30]), 1).await;
        let root =
            Page::decode(subject.rig.volume.read_block(run.root, Caching::Skip).await.unwrap()).unwrap();
        assert_eq!(root.level(), 2);
        subject.rig.reads();
        subject.merge(&[]).await;
        assert!(subject.rig.reads() <= 1 + root.count() as u64 + 1, "all its leaves are one request");

        let (root, leaves) = (subject.root().unwrap(), subject.survey().await.level(0).len() as u64);
        subject.rig.empty_cache(0);
        subject.rig.reads();
        let mut cursor = Cursor::seek(&subject.rig.volume, root, &[], Caching::Skip).await.unwrap();
        while cursor.item().is_some() {
            cursor.next().await.unwrap();
        }
        assert!(subject.rig.reads() < leaves / 12);

        let keys: Vec<_> = (0..100_000).step_by(50).map(key).collect();
        get_many(&subject.rig.volume, root, &keys, Caching::Skip).await.unwrap();
        assert!(subject.rig.reads() < leaves / 12);
    });
}

#[test]
fn a_run_keeps_its_tombstones() {
    block_on(async {
        let subject = Subject::new(128, ONE_PART).await;
        let mut batch = puts(0..100, b"");
        batch.extend(deletions([50]));
        let (root, volume) = (subject.write_run(&batch, 1).await.root, &subject.rig.volume);
        for (ino, expected) in [(49, Some(Some(bytes::Bytes::new()))), (50, Some(None)), (100, None)] {
            assert_eq!(get(volume, root, &key(ino), Caching::Keep).await.unwrap(), expected);
        }
    });
}
