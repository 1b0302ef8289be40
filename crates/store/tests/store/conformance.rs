//! What the `Disk` trait promises, asked of each back end and each way to reach it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::poll;
use shoal_disk::{Access, Device, Disk, Error, Lead};
use shoal_env::{Env, Keys, Mark};
use shoal_format::{Incarnation, Term};
use shoal_store::{BlockDevice, Files, Forgetful, Medium, Memory};

use crate::rig::*;

/// The tests of `any_disk` need only a way to reach one. The others hold up a store's medium.
macro_rules! suite {
    (any_disk: $($test:ident),*; stores: $($tapping:ident),*;) => {
        $(mod $test {
            use super::*;

            on_stores!(async |env: &Env, device: &dyn Device, medium: &Tapped| $test(env, device, medium.size()).await);

            #[test]
            fn on_ceph() {
                let address = format!("rbd:{}", crate::ceph::image("rbd"));
                run(None, async |env| $test(env, &*shoal_disk::device(env, &address), crate::ceph::IMAGE_SIZE).await);
            }
        })*
        $(mod $tapping {
            use super::*;

            on_stores!($tapping);
        })*
    };
}

macro_rules! on_stores {
    ($test:expr) => {
        #[test]
        fn directly() {
            run(None, async |env| {
                let medium = Tapped::new(Arc::new(Memory::new(SIZE)));
                $test(env, &*serve(env, medium.clone()).await.store.device(), &medium).await;
            });
        }

        #[test]
        fn over_a_socket() {
            let dir = tempfile::tempdir().unwrap();
            let medium = Forgetful::new(Files::create(dir.path(), SIZE).unwrap(), 1);
            over_socket(None, Arc::new(medium), $test);
        }

        #[test]
        fn over_tls() {
            let dir = tempfile::tempdir().unwrap();
            let medium = Files::create(dir.path(), SIZE).unwrap();
            over_socket(Some(Keys::generate(dir.path()).unwrap()), Arc::new(medium), $test);
        }

        #[test]
        fn on_a_block_device() {
            let device = Loop::new(2 << 30);
            over_socket(None, Arc::new(BlockDevice::create(&device.0, 1 << 30).unwrap()), $test);
        }
    };
}

fn over_socket(keys: Option<Keys>, medium: Arc<dyn Medium>, test: impl AsyncFn(&Env, &dyn Device, &Tapped)) {
    run(keys, async |env| {
        let medium = Tapped::new(medium);
        let served = serve(env, medium.clone()).await;
        test(env, &*shoal_disk::device(env, &served.address), &medium).await;
    });
}

suite! {
    any_disk:
        reads_what_was_written_anywhere,
        refuses_what_is_not_allowed,
        one_of_many_rivals_takes_the_lead,
        a_confirmation_foils_a_takeover,
        a_fence_is_for_good,
        nothing_lands_after_a_fence_or_a_takeover,
        nobody_slips_in_during_a_fence;
    stores:
        a_fence_waits_for_a_write_under_way,
        a_takeover_waits_for_a_write_under_way,
        the_lead_never_waits_for_the_disk,
        a_flush_waits_for_abandoned_writes,
        flushes_share_a_round,
        only_large_writes_wait_for_room;
}

async fn reads_what_was_written_anywhere(_: &Env, device: &dyn Device, size: u64) {
    let (leader, observer) = (lead(device, 1).await, device.open(Access::Observer).await.unwrap());
    assert_eq!(observer.size(), size);
    let data: Bytes = (0..5 * MIB + SECTOR).map(|i| (i % 251) as u8).collect();
    let len = data.len() as u64;
    // At the start, across two chunk files or objects, and up to the last byte.
    for offset in [SECTOR, size / 128 * 17 - 2 * MIB - SECTOR, size - len] {
        assert_eq!(fill_at(&*observer, offset).await, 0);
        leader.write(offset, data.clone()).await.unwrap();
        for _ in 0..2 {
            assert!(observer.read(offset, data.len()).await.unwrap() == data);
            assert_eq!(observer.read(offset + 4090, 11).await.unwrap(), data[4090..4101]);
            assert_eq!(observer.read(offset - 2, 4).await.unwrap(), [0, 0, 0, 1][..]);
            leader.flush().await.unwrap();
        }
        leader.discard(offset + SECTOR, len - 2 * SECTOR).await.unwrap();
        let mut expected = data.to_vec();
        expected[SECTOR as usize..(len - SECTOR) as usize].fill(0);
        assert!(observer.read(offset, data.len()).await.unwrap() == expected);
    }
    assert!(observer.read(size, 0).await.unwrap().is_empty());
    leader.discard(0, size).await.unwrap();
    assert_eq!(fill_at(&*observer, size - SECTOR).await, 0);
}

async fn refuses_what_is_not_allowed(_: &Env, device: &dyn Device, size: u64) {
    let (leader, observer) = (lead(device, 2).await, device.open(Access::Observer).await.unwrap());
    let node = join(device, &*leader, 1).await;
    for access in [Access::Leader(Term(1)), Access::Leader(Term(3)), Access::Node(Incarnation(2))] {
        assert_eq!(device.open(access).await.err(), Some(Error::Fenced));
    }
    let outcomes = [
        observer.write(0, sectors(1, 1)).await,
        observer.discard(0, SECTOR).await,
        observer.fence(&[Incarnation(1)]).await,
        node.admit(&[Incarnation(2)]).await,
        node.confirm_lead().await,
        node.resign().await,
        node.write(1, sectors(1, 1)).await,
        node.write(size, sectors(1, 1)).await,
        node.read(u64::MAX, 2).await.map(drop),
    ];
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Failed { .. }))), "{outcomes:?}");
    assert_eq!(fill_at(&*node, 0).await, 0);
}

async fn one_of_many_rivals_takes_the_lead(_: &Env, device: &dyn Device, _: u64) {
    let rivals = try_join_all((0..8).map(|_| device.open(Access::Observer))).await.unwrap();
    assert_eq!(rivals[0].lead().await.unwrap(), Lead::default());
    for term in (1..10).map(Term) {
        let seen = rivals[0].lead().await.unwrap();
        // With one address, so that the store can't tell them apart by that.
        let took = try_join_all(rivals.iter().map(|rival| rival.take_lead(term, "same", Some(&seen))))
            .await
            .unwrap();
        assert_eq!(took.iter().filter(|took| **took).count(), 1);
        assert_eq!(rivals[1].lead().await.unwrap().term, term);
    }
    assert!(!rivals[0].take_lead(Term(3), "late", None).await.unwrap());
}

async fn a_confirmation_foils_a_takeover(_: &Env, device: &dyn Device, _: u64) {
    let (leader, standby) = (lead(device, 1).await, device.open(Access::Observer).await.unwrap());
    let seen = standby.lead().await.unwrap();
    assert_eq!(seen.address.as_deref(), Some("here"));
    leader.confirm_lead().await.unwrap();
    assert!(!standby.take_lead(Term(2), "there", Some(&seen)).await.unwrap());

    leader.resign().await.unwrap();
    let seen = standby.lead().await.unwrap();
    assert_eq!((seen.term, &seen.address), (Term(1), &None));
    assert!(standby.take_lead(Term(2), "there", Some(&seen)).await.unwrap());
    assert_eq!(leader.admit(&[Incarnation(1)]).await, Err(Error::Fenced));
    assert_eq!(leader.confirm_lead().await, Err(Error::Fenced));
}

async fn a_fence_is_for_good(env: &Env, device: &dyn Device, _: u64) {
    let leader = lead(device, 1).await;
    let nodes = join_all((0..4).map(|node| join(device, &*leader, node))).await;
    // Admissions outlast the leader that made them.
    let leader = lead(device, 2).await;
    leader.fence(&[0, 1, 2].map(Incarnation)).await.unwrap();
    leader.admit(&[Incarnation(0)]).await.unwrap();

    assert_eq!(nodes[0].write(0, sectors(1, 1)).await, Err(Error::Fenced));
    assert_eq!(nodes[1].read(0, 1).await, Err(Error::Fenced));
    assert_eq!(nodes[2].flush().await, Err(Error::Fenced));
    assert_eq!(env.marks().get(Mark::FencedIoRefused), 3);
    assert_eq!(device.open(Access::Node(Incarnation(0))).await.err(), Some(Error::Fenced));
    assert_eq!(fill_at(&*nodes[3], 0).await, 0);
}

/// Victims write as fast as they can, all over the disk.
async fn nothing_lands_after_a_fence_or_a_takeover(env: &Env, device: &dyn Device, size: u64) {
    let (old, standby) = (lead(device, 1).await, device.open(Access::Observer).await.unwrap());
    let node = join(device, &*old, 1).await;
    let places = || (0..32).map(|place| place * (size / 32));
    let race = async |victim: &dyn Disk, shut_out: BoxFuture<'_, ()>| {
        let landed = AtomicU64::new(0);
        let write = async |place| {
            for fill in (1..=255).cycle() {
                victim.write(place, sectors(fill, 1)).await?;
                landed.fetch_add(1, SeqCst);
            }
            Ok(())
        };
        let contents = || join_all(places().map(|place| fill_at(&*standby, place)));
        let watch = async {
            until(env, async || landed.load(SeqCst) > 100).await;
            shut_out.await;
            contents().await
        };
        let (ends, then) = futures::join!(join_all(places().map(write)), watch);
        assert!(ends.iter().all(|end| *end == Err(Error::Fenced)), "{ends:?}");
        assert_eq!(contents().await, then);
    };
    race(&*node, Box::pin(async { old.fence(&[Incarnation(1)]).await.unwrap() })).await;
    race(&*old, Box::pin(async { assert!(standby.take_lead(Term(2), "there", None).await.unwrap()) })).await;
}

/// Each node is admitted again, and opens the disk, just as it is fenced.
async fn nobody_slips_in_during_a_fence(env: &Env, device: &dyn Device, _: u64) {
    let leader = lead(device, 1).await;
    let race = async |node| {
        let who = [Incarnation(node)];
        leader.admit(&who).await.unwrap();
        let fence = async {
            env.sleep(Duration::from_micros(node.pow(5))).await;
            futures::try_join!(leader.admit(&who), leader.fence(&who), leader.admit(&who)).unwrap();
        };
        let (opened, ()) = futures::join!(device.open(Access::Node(who[0])), fence);
        assert_eq!(async { opened?.write(0, sectors(1, 1)).await }.await, Err(Error::Fenced));
        assert_eq!(device.open(Access::Node(who[0])).await.err(), Some(Error::Fenced));
    };
    join_all((0..16).map(race)).await;
}

/// The victim has one write that has passed the check and not landed, and another behind it.
/// `round_trip` is a later call that saves, on the connection that `shut_out` uses.
async fn race(env: &Env, medium: &Tapped, victim: &dyn Disk, shut_out: impl Future, round_trip: impl Future) {
    medium.writes.hold_next();
    abandon(victim.write(0, sectors(1, 1)));
    abandon(victim.write(SECTOR, sectors(1, 1)));
    medium.writes.holding(env).await;

    let mut shut_out = pin!(shut_out);
    medium.saves.hold_next();
    assert!(poll!(&mut shut_out).is_pending());
    medium.saves.holding(env).await;
    medium.saves.release();
    round_trip.await;
    assert!(poll!(&mut shut_out).is_pending(), "it returned while a write could still land");
    medium.writes.release();
    shut_out.await;
    assert_eq!(victim.flush().await, Err(Error::Fenced));
    assert_eq!(medium.writes.calls.load(SeqCst), 1);
}

async fn a_fence_waits_for_a_write_under_way(env: &Env, device: &dyn Device, medium: &Tapped) {
    let leader = lead(device, 1).await;
    let node = join(device, &*leader, 1).await;
    race(env, medium, &*node, leader.fence(&[Incarnation(1)]), leader.admit(&[Incarnation(2)])).await;
    assert_eq!([fill_at(&*leader, 0).await, fill_at(&*leader, SECTOR).await], [1, 0]);
}

async fn a_takeover_waits_for_a_write_under_way(env: &Env, device: &dyn Device, medium: &Tapped) {
    let (old, standby) = (lead(device, 1).await, device.open(Access::Observer).await.unwrap());
    let round_trip = async {
        device.open(Access::Leader(Term(2))).await.unwrap().admit(&[Incarnation(1)]).await.unwrap();
        standby.lead().await.unwrap();
    };
    race(env, medium, &*old, standby.take_lead(Term(2), "there", None), round_trip).await;
}

async fn the_lead_never_waits_for_the_disk(env: &Env, device: &dyn Device, medium: &Tapped) {
    let leader = lead(device, 1).await;
    let valves = [&medium.reads, &medium.flushes, &medium.writes, &medium.saves];
    valves.iter().for_each(|valve| valve.hold_next());
    let mut stuck = pin!(async {
        futures::try_join!(
            leader.read(0, MIB as usize),
            leader.flush(),
            leader.write(0, sectors(1, 4096)),
            leader.admit(&[Incarnation(1)])
        )
    });
    assert!(poll!(&mut stuck).is_pending());
    join_all(valves.map(|valve| valve.holding(env))).await;

    let before = leader.lead().await.unwrap();
    leader.confirm_lead().await.unwrap();
    assert_ne!(leader.lead().await.unwrap().beat, before.beat);
    // Nor do reads wait for writes.
    assert_eq!(fill_at(&*leader, leader.size() / 2).await, 0);
    valves.iter().for_each(|valve| valve.release());
    stuck.await.unwrap();
}

async fn a_flush_waits_for_abandoned_writes(env: &Env, device: &dyn Device, medium: &Tapped) {
    let (leader, other) = (lead(device, 1).await, lead(device, 1).await);
    medium.writes.hold_next();
    // More than is sent at once.
    abandon(leader.write(0, sectors(1, 2048)));
    abandon(leader.discard(0, SECTOR));
    let mut flush = pin!(leader.flush());
    assert!(poll!(&mut flush).is_pending());
    medium.writes.holding(env).await;
    other.flush().await.unwrap();
    fill_at(&*leader, 0).await;
    assert!(poll!(&mut flush).is_pending());
    medium.writes.release();
    flush.await.unwrap();
    assert_eq!([fill_at(&*other, 0).await, fill_at(&*other, 2047 * SECTOR).await], [0, 1]);
}

async fn flushes_share_a_round(env: &Env, device: &dyn Device, medium: &Tapped) {
    let clients = join_all((0..20).map(|_| lead(device, 1))).await;
    let before = medium.flushes.calls.load(SeqCst);
    medium.flushes.hold_next();
    abandon(clients[0].flush());
    medium.flushes.holding(env).await;
    let mut flushes = pin!(try_join_all(clients.iter().map(|client| client.flush())));
    assert!(poll!(&mut flushes).is_pending());
    // A write starts only after the flush before it has.
    try_join_all(clients.iter().map(|client| client.write(0, sectors(1, 1)))).await.unwrap();
    medium.flushes.release();
    flushes.await.unwrap();
    // Not one: the round that had begun can't vouch for them.
    assert_eq!(medium.flushes.calls.load(SeqCst) - before, 2);
}

async fn only_large_writes_wait_for_room(env: &Env, device: &dyn Device, medium: &Tapped) {
    let (merge, journal) = (lead(device, 1).await, lead(device, 1).await);
    medium.flushes.hold_next();
    let mut large = pin!(merge.write(MIB, sectors(1, 80 * 256)));
    assert!(poll!(&mut large).is_pending());
    until(env, async || medium.writes.calls.load(SeqCst) >= 32).await;
    for _ in 0..50 {
        journal.write(0, sectors(2, 1)).await.unwrap();
    }
    assert_eq!(medium.writes.calls.load(SeqCst), 32 + 50);
    medium.flushes.holding(env).await;
    medium.flushes.release();
    large.await.unwrap();
}
