//! Programs that leave their calls in a ring, honestly or not.

use std::sync::atomic::Ordering::SeqCst;

use rand::RngExt;
use shoal_env::Mark;
use shoal_ring::{Ask, Call, FILES, Outcome, RING_WORDS, Record, SetTime, Wish};
use shoal_sim::model::{Answer, Op};
use shoal_sim::{Program, RING_SEEDS, run};

use super::*;

fn new_file(dir: Ino, name: &str) -> Op {
    Op::Create { at: (dir, name.into()), kind: FileType::Regular, mode: 0o644, uid: 0, open: false }
}

/// With a lease on all the names in a new directory, and credit for sectors too.
async fn program_in(node: &Client, name: &str) -> (Program, Ino) {
    let (mut program, dir) =
        (Program::new(node), node.create(Ino::ROOT, name, FileType::Directory).await.unwrap());
    let Ok(Answer::Facts(first)) = program.call(new_file(dir, "first")).await else { panic!("it is empty") };
    node.write(first.ino, 0, Blob(vec![1; 5000].into())).await.unwrap();
    (program, dir)
}

#[test]
fn seeds_with_rings_keep_every_promise() {
    let batch = pass(RING_SEEDS.start..RING_SEEDS.start + 300, run);
    assert!(batch.seeds_with.get(Mark::RingCall) > 100 && batch.seeds_with.get(Mark::LeaseTakenBack) > 100);
    assert_eq!(batch.seeds_with.get(Mark::RingRefused), 0);
}

#[test]
fn a_program_that_was_stopped_before_it_published_checks_again() {
    play(0..5, small(), async |_, [node]| {
        let (mut program, dir) = program_in(&node, "dir").await;
        assert!(program.try_call(&new_file(dir, "a"), None).is_some());
        assert_eq!(program.try_call(&new_file(dir, "b"), Some(&new_file(dir, "b"))), None);
        assert!(program.try_call(&new_file(dir, "c"), Some(&new_file(dir, "d"))).is_some());
        node.sync().await.unwrap();
    });
}

#[test]
fn a_call_that_nobody_has_read_is_synced_searched_and_recalled() {
    play(0..5, small(), async |_, [node, other]| {
        let (mut program, dir) = program_in(&node, "dir").await;
        node.sync().await.unwrap();
        let mut tagged = |name: &str| {
            let Some(Ok(Answer::Facts(new))) = program.try_call(&new_file(dir, name), None) else {
                panic!("{name}")
            };
            let (name, existing) = ("user.tag.a".into(), shoal_node::Existing::Either);
            program
                .try_call(&Op::SetXattr { ino: new.ino, name, value: "x".into(), existing }, None)
                .unwrap()
                .unwrap();
            new.ino
        };
        tagged("synced");
        node.sync().await.unwrap();
        assert_eq!(other.search(tag("a=x")).await.unwrap().len(), 1);
        tagged("searched");
        assert_eq!(node.search(tag("a=x")).await.unwrap().len(), 2);
        other.call(Op::Stat(tagged("recalled"))).await.unwrap();
    });
}

#[test]
fn a_node_that_is_fenced_with_a_call_in_a_ring_has_lost_a_change() {
    play(0..5, small(), async |cluster, [node, other]| {
        let (mut program, dir) = program_in(&node, "dir").await;
        node.sync().await.unwrap();
        assert!(program.try_call(&new_file(dir, "lost"), None).is_some());
        node.process.strike(Blow::Pause(LONG));
        other.call(new_file(dir, "taken")).await.unwrap();
        assert_eq!(program.try_call(&new_file(dir, "taken"), None), None);
        node.process.relieve();
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(node.sync().await, Err(Error::Lost));
    });
}

#[test]
fn a_node_that_is_fenced_with_nothing_in_a_ring_joins_again_without_its_leases() {
    play(0..5, small(), async |cluster, [node, other]| {
        let (mut program, dir) = program_in(&node, "dir").await;
        node.sync().await.unwrap();
        // It is fenced for its absence, so that no recall is waiting to end the lease.
        node.process.strike(Blow::Pause(LONG));
        cluster.world.sleep(40 * SECOND).await;
        other.call(new_file(dir, "taken")).await.unwrap();
        node.process.relieve();
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(node.process.count(Mark::Rejoined), 1);
        assert!((0..shoal_ring::LEASES).all(|slot| program.shared.lease(slot).serial.load(SeqCst) == 0));
        assert_eq!(program.call(new_file(dir, "taken")).await, Err(Error::Exists));
    });
}

#[test]
fn a_ring_is_answered_only_as_far_as_the_kernel_has_lately_allowed() {
    play(0..3, small(), async |cluster, [node, other]| {
        let (program, dir) =
            (Program::new(&node), other.create(Ino::ROOT, "dir", FileType::Directory).await.unwrap());
        let (at, wish) = ((dir, "new".into()), Wish { slot: 0, serial: 1 });
        let (lease, chmod) = (Ask::Lease(7, wish), Ask::Change(Call::Chmod { mode: 0 }));
        assert_eq!(program.ask(&at, lease).await, Outcome::NoPermit);
        assert_eq!(program.ask(&at, Ask::Stat).await, Outcome::Refused);
        program.probe(dir, 7, false);
        for ask in [Ask::Lease(8, wish), Ask::Mkdir(7, wish, 0o755), chmod, Ask::RemoveDefaultAcl] {
            assert_eq!(program.ask(&at, ask).await, Outcome::NoPermit, "{ask:?}");
        }
        assert!(matches!(program.ask(&at, lease).await, Outcome::Done(_)));
        cluster.world.sleep(11 * SECOND).await;
        assert_eq!(program.ask(&at, lease).await, Outcome::NoPermit);
    });
}

#[test]
fn each_call_that_a_lease_does_not_allow_closes_its_ring() {
    let names: [&[u8]; 6] = [b"", b"..", b"a/b", b"first", &[b'a'; 256], shoal_node::SMB_MARKER];
    let xattrs: [&[u8]; 4] = [b"user.", b"user.tag.a=", b"trusted.a", b"security.capability"];
    let mut calls = vec![
        Call::Create { lease: 1, name: b"a", mode: 0 },
        Call::Create { lease: 0, name: b"a", mode: 0o4755 },
        Call::Chmod { mode: 0o2755 },
        Call::Write { offset: u64::MAX, data: b"a" },
        Call::Write { offset: MIB, data: b"a" },
    ];
    calls.extend(names.map(|name| Call::Create { lease: 0, name, mode: 0 }));
    calls.extend(names.map(|name| Call::Rename { lease: 0, name }));
    calls.extend(xattrs.map(|name| Call::SetXattr { name, value: b"a" }));
    play(0..1, small(), async |_, [node]| {
        for (refused, call) in (1..).zip(&calls) {
            let (mut program, dir) = program_in(&node, &format!("dir{refused}")).await;
            program.try_call(&new_file(dir, "own"), None).unwrap().unwrap();
            let gate = program.shared.gate();
            Record { slot: 0, time: 0, call: *call }.write(&program.shared, gate.position());
            program.shared.gate.store(gate.advanced(call.words()).0, SeqCst);
            node.sync().await.unwrap();
            assert_eq!(node.process.count(Mark::RingRefused), refused, "{call:?}");
        }
    });
}

/// The model knows nothing of the files that such a ring makes, so they are deleted before the audit.
#[test]
fn a_hostile_ring_changes_nothing_outside_its_lease() {
    play(0..20, small(), async |cluster, [node]| {
        let (victim, mut random) = (tagged_file(&node, "victim").await, cluster.world.random());
        for round in 0..39 {
            let (program, dir) = program_in(&node, &format!("dir{round}")).await;
            let (shared, boldness) = (&program.shared, [0.0, 0.002, 0.05][round % 3]);
            for serial in 0..600 {
                let (zeros, name) =
                    ([0; 70_000], format!("{serial:0>width$}", width = random.random_range(1..256)));
                let odd: [&[u8]; 8] =
                    [b"", b"..", b"a/b", b"first", &zeros[..9], b"user.", b"user.tag.=", b"trusted.a"];
                let (is_odd, xattr) =
                    (random.random_bool(boldness), format!("user.tag.{:.240}", &name[name.len() / 8..]));
                let pick = |usual| if is_odd { odd[serial % odd.len()] } else { usual };
                let (number, size) =
                    (if is_odd { random.random() } else { 0u64 }, random.random_range(1..1025));
                let call = match if serial < FILES { 0 } else { random.random_range(0..8) } {
                    0..2 => Call::Create {
                        lease: number as usize % 3,
                        name: pick(name.as_bytes()),
                        mode: number as u16,
                    },
                    2 => Call::Rename { lease: 0, name: pick(name.as_bytes()) },
                    3 => Call::Write {
                        offset: number.max(random.random_range(0..200_000)),
                        data: &zeros[..size * 9],
                    },
                    4 => Call::Write { offset: 0, data: &zeros[..if is_odd { 70_000 } else { size }] },
                    5 => Call::SetXattr { name: pick(xattr.as_bytes()), value: &zeros[..size] },
                    6 => Call::Chmod { mode: number as u16 },
                    _ => Call::SetTimes { atime: SetTime::To(random.random()), mtime: SetTime::Now },
                };
                let gate = shared.gate();
                Record { slot: serial % FILES, time: random.random(), call }.write(shared, gate.position());
                if random.random_bool(boldness) {
                    let at = gate.position() as usize + random.random_range(0..4);
                    shared.words[at % RING_WORDS].fetch_xor(1 << random.random_range(0..64), SeqCst);
                }
                let words =
                    if random.random_bool(boldness) { random.random_range(0..1 << 24) } else { call.words() };
                shared.gate.store(gate.advanced(words).0, SeqCst);
                shared.open.store(random.random(), SeqCst);
                if random.random_ratio(1, 100) {
                    program.ring.serve();
                }
            }
            drop(program);
            node.sync().await.unwrap();
            for name in names_in(&node, dir).await {
                let found = node.node.lookup(dir, &name).await.unwrap();
                assert!(found.mode <= 0o777 && found.ctime <= node.node.env().wall_time());
                if name != b"first" {
                    node.node.unlink(dir, &name).await.unwrap();
                }
            }
        }
        node.call(Op::Stat(victim)).await.unwrap();
        node.sync().await.unwrap();
        assert!(node.process.count(Mark::RingRefused) >= 15 && node.process.count(Mark::RingCall) > 2000);
    });
}

async fn names_in(node: &Client, dir: Ino) -> Vec<Vec<u8>> {
    Vec::from_iter(node.node.read_dir(dir, None, 1000).await.unwrap().into_iter().map(|(name, _)| name))
}
