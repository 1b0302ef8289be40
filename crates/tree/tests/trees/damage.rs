//! Damage holds up its own keys and no others, never stops merging, and costs nothing once it has passed.

use futures::executor::block_on;
use shoal_disk::{Caching, Error, Packing};
use shoal_format::page::{PageWriter, encode_child};
use shoal_format::shard::{Place, Shard};
use shoal_format::{CommitNo, Ino, Key, Malformed};
use shoal_tree::{Cursor, get, give_up};

use crate::subject::{MANY_PARTS, ONE_PART, Subject, deletions, key, puts};

#[test]
fn a_damaged_run_holds_up_what_it_touches() {
    block_on(async {
        let mut subject = Subject::new(256, MANY_PARTS).await;
        subject.merge(&[puts(0..1000, b"old")]).await;
        let mut runs = Vec::new();
        for batch in [puts(0..500, b"before"), puts([100, 700], b"damaged"), puts(600..800, b"after")] {
            runs.push(subject.commit(&batch, 1).await);
        }
        subject.rig.damage(runs[1].root).await;
        // Later merges keep the damage on record, and change nothing within it.
        for batches in [vec![], vec![deletions(690..710)], vec![deletions(710..720)]] {
            subject.merge(&batches).await;
            let [damage] = &subject.damage()[..] else { panic!("one block is damaged") };
            assert_eq!(damage.keys, [100, 700].map(|ino| Key::inode(Ino(ino)).only()));
            assert_eq!((damage.block, damage.place), (runs[1].root, Place::Run(CommitNo(3))));
            let mut expected = subject.model.clone();
            expected.extend([100, 700].map(|ino| (key(ino), b"old".to_vec())));
            assert!(subject.survey().await.items == expected);
        }
        // The last run keeps clear of the damage, so it is freed.
        assert_eq!(Vec::from_iter(subject.catalog.all_runs().map(|(number, _)| number.0)), [2, 3, 4, 5]);

        subject.rig.damage(runs[1].root).await;
        subject.merge(&[]).await;
        subject.audit().await;
    });
}

#[test]
fn a_damaged_page_holds_up_the_keys_under_it() {
    block_on(async {
        // With many parts, several share the damaged page.
        for (level, parts) in [(0, ONE_PART), (1, MANY_PARTS), (2, MANY_PARTS), (2, ONE_PART)] {
            let mut subject = Subject::new(256, parts).await;
            subject.merge(&[puts(0..20_000, b"old")]).await;
            let before = subject.audit().await;
            let victim = before.level(level)[1];
            let is_under = |key: &&Vec<u8>| victim.low <= **key && *key < victim.high.as_ref().unwrap();
            let under: Vec<_> = before.items.keys().filter(is_under).cloned().collect();
            subject.rig.damage(victim.ptr).await;

            subject.merge(&[puts(0..20_000, b"new")]).await;
            let main = &subject.catalog.main;
            let is_blocked = |key: &&Vec<u8>| !main.can_read(&Key::decode(key).unwrap().only());
            assert!(before.items.keys().filter(is_blocked).eq(&under));
            assert!(
                !main.can_read(&Key::entry(Key::decode(under.last().unwrap()).unwrap().ino, b"name").only())
            );

            // Mending the page shows that nothing under it was changed, and that all else was.
            subject.rig.damage(victim.ptr).await;
            let mut expected = subject.model.clone();
            expected.extend(under.into_iter().map(|key| (key, b"old".to_vec())));
            assert!(subject.survey().await.items == expected);
            subject.merge(&[]).await;
            subject.audit_contents().await;
        }
    });
}

#[test]
fn a_damaged_last_page_or_root_takes_no_key_that_it_never_held() {
    block_on(async {
        for (level, parts) in
            [(Some(0), ONE_PART), (Some(0), MANY_PARTS), (Some(1), MANY_PARTS), (None, ONE_PART)]
        {
            let mut subject = Subject::new(256, parts).await;
            subject.merge(&[puts(0..20_000, b"old")]).await;
            let before = subject.audit().await;
            let victim = level.map_or(&before.pages[0], |level| before.level(level).pop().unwrap());
            subject.rig.damage(victim.ptr).await;

            subject.merge(&[puts(20_000..40_000, b"new")]).await;
            let [damage] = &subject.damage()[..] else { panic!("one block is damaged") };
            assert_eq!(damage.keys, [Key::least_from(&victim.low)..Key::inode(Ino(20_000))]);
            assert_eq!(subject.catalog.all_runs().count(), 0);
            assert!(subject.survey().await.items.range(key(20_000)..).eq(subject.model.range(key(20_000)..)));

            subject.rig.damage(victim.ptr).await;
            subject.merge(&[]).await;
            subject.audit_contents().await;
        }
    });
}

#[test]
fn a_damaged_leaf_that_outlives_its_neighbours_loses_none_of_their_keys() {
    block_on(async {
        for reads_right_unnoticed in [false, true] {
            let mut subject = Subject::new(256, ONE_PART).await;
            subject.merge(&[puts(0..100, b"old")]).await;
            let victim = subject.audit().await.level(0)[0].ptr;
            subject.rig.damage(victim).await;
            subject.merge(&[deletions(0..100)]).await;
            assert_eq!(subject.root(), Some(victim));

            if reads_right_unnoticed {
                subject.rig.damage(victim).await;
            }
            subject.commit(&puts([99, 100], b"new"), 1).await;
            subject.carry_out(&subject.job(0..1, u64::MAX, Vec::new()).unwrap()).await.unwrap();
            if !reads_right_unnoticed {
                subject.rig.damage(victim).await;
            }
            subject.merge(&[]).await;
            subject.audit_contents().await;
        }
    });
}

/// A rebuilt free tree takes what is below it for free.
#[test]
fn a_page_that_was_given_up_is_never_opened_or_freed_though_it_reads_right() {
    block_on(async {
        let mut subject = Subject::new(256, ONE_PART).await;
        subject.merge(&[puts(0..20_000, b"old")]).await;
        let before = subject.audit().await;
        let victim = before.level(1)[1];
        subject.rig.damage(victim.ptr).await;
        subject.merge(&[deletions(0..19_000)]).await;
        let mut shard = Shard::clone(&subject.catalog.main.shards[0]);
        give_up(&mut shard, &[victim.ptr]);
        subject.publish(vec![shard.into()], Default::default(), Default::default()).await;
        subject.rig.damage(victim.ptr).await;

        subject.merge(&[puts([0, 18_000], b"new")]).await;
        assert!(subject.survey().await.items == subject.model);
        assert!(subject.rig.in_use().contains(victim.ptr.extent()) && subject.catalog.kept.is_empty());
    });
}

#[test]
fn an_update_says_which_page_is_damaged() {
    block_on(async {
        let mut subject = Subject::new(256, ONE_PART).await;
        subject.merge(&[puts(0..1000, b"old")]).await;
        let leaf = subject.audit().await.level(0)[0].ptr;
        subject.rig.damage(leaf).await;
        assert_eq!(subject.update(&puts([0], b"new")).await, Err(Error::Mismatch(leaf)));
    });
}

#[test]
fn a_scan_gives_all_that_comes_before_a_bad_leaf() {
    block_on(async {
        let mut subject = Subject::new(1024, ONE_PART).await;
        subject.merge(&[puts(0..5000, b"value")]).await;
        let survey = subject.audit().await;
        let victim = survey.level(0)[10];
        subject.rig.damage(victim.ptr).await;
        let mut cursor = Cursor::scan(&subject.rig.volume, survey.pages[0].ptr, &[], 32).await.unwrap();
        for _ in 1..survey.items.range(..victim.low.clone()).count() {
            cursor.next().await.unwrap();
        }
        assert_eq!(cursor.next().await, Err(Error::Mismatch(victim.ptr)));
    });
}

#[test]
fn a_full_volume_fails_a_round_and_harms_nothing() {
    block_on(async {
        let mut subject = Subject::new(256, MANY_PARTS).await;
        subject.merge(&[puts(0..5000, b"old")]).await;
        subject.commit(&puts(0..5000, b"new"), 1).await;
        let free = subject.rig.pool.0.lock().clone();
        *subject.rig.pool.0.lock() = free.clone().take_front(64 << 10).into_iter().collect();
        assert_eq!(subject.carry_out(&subject.whole_job()).await, Err(Error::NoSpace));
        *subject.rig.pool.0.lock() = free;
        subject.audit_by_scan().await;
        subject.merge(&[]).await;
        subject.audit().await;
    });
}

#[test]
fn pages_that_verify_but_form_no_tree_are_refused() {
    block_on(async {
        let subject = Subject::new(256, ONE_PART).await;
        let leaf = subject.write_run(&puts([9], b"value"), 1).await.root;
        let mut writer = subject.rig.writer(Packing::Tight);
        let mut parent = async |level| {
            let mut page = PageWriter::default();
            page.push(&[], Some(&encode_child(leaf)));
            page.push(&key(5), Some(&encode_child(leaf)));
            writer.put(page.finish(level).bytes().clone(), Caching::Keep).await.unwrap()
        };
        let (repeats, skips_a_level, volume) = (parent(1).await, parent(2).await, &subject.rig.volume);
        let mut cursor = Cursor::seek(volume, repeats, &[], Caching::Keep).await.unwrap();
        assert!(matches!(cursor.next().await, Err(Error::Malformed(_))));
        assert_eq!(
            get(volume, skips_a_level, &key(9), Caching::Keep).await,
            Err(Malformed("page level").into())
        );
    });
}

#[test]
fn a_change_to_a_value_that_was_not_there_is_found() {
    block_on(async {
        let mut subject = Subject::new(512, ONE_PART).await;
        subject.merge(&[puts((10..200).step_by(2), b"first")]).await;
        subject.commit(&puts([20, 30, 31], b"second"), 8).await;
        // A node's cache has an old version of one item, and another that is gone.
        subject.model.extend([20, 41].map(|ino| (key(ino), b"first".to_vec())));
        subject.commit(&puts([20, 30, 40, 41, 43], b"third"), 8).await;

        let share =
            |(commit, run): &(_, std::sync::Arc<shoal_format::record::Run>)| shoal_format::work::RunShare {
                commit: *commit,
                root: run.root,
                touches: run.touches.clone().into(),
            };
        let runs = Vec::from_iter(subject.catalog.runs.iter().map(share));
        let found = shoal_tree::conflicts(&subject.rig.volume, &subject.catalog.main.shards[0], &runs).await;
        let bodies = [20, 41].map(|ino| shoal_format::key::range::body(Ino(ino)));
        assert_eq!(found.unwrap().unwrap().keys, bodies);
    });
}
