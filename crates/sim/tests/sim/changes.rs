//! Disks, servers and nodes that an operator adds or takes away while the cluster runs.

use std::cell::Cell;

use rand::RngExt;
use shoal_disk::read_label;
use shoal_env::Mark;
use shoal_format::accounts::Standing;
use shoal_format::superblock::SIGNPOST_OFFSETS;
use shoal_format::wire::Order;
use shoal_format::{DiskAddr, Incarnation};
use shoal_sim::Process;
use shoal_sim::model::Op;

use super::*;

const DISK: u64 = 64 * MIB;

fn piece(byte: u8) -> Blob {
    Blob(vec![byte; MIB as usize].into())
}

async fn incarnation(cluster: &Cluster, node: &Client) -> Incarnation {
    let (name, members) = (node.process.machine.to_string(), cluster.until("led", |_| true).await.members);
    members.iter().rfind(|member| member.name == name).unwrap().incarnation
}

async fn lets_in(cluster: &Cluster, store: Machine, access: Access) -> bool {
    match shoal_disk::device(&cluster.outside.env(), &store.to_string()).open(access).await {
        Err(shoal_disk::Error::Fenced) => false,
        opened => opened.map(|_| true).unwrap(),
    }
}

/// Writes and syncs until the node has been given space on `disk`, and used it.
async fn write_onto(cluster: &Cluster, node: &Client, name: &str, disk: usize) -> Ino {
    let (ino, who) = (tagged_file(node, name).await, incarnation(cluster, node).await);
    let mut was_granted = false;
    for i in 0..32 {
        node.write(ino, i * MIB, piece(i as u8)).await.unwrap();
        node.sync().await.unwrap();
        if was_granted {
            return ino;
        }
        cluster.world.sleep(SECOND).await;
        let (_, last) = &state(cluster).await.accounts.members[&who].last_grants[0];
        was_granted = last.iter().any(|extent| extent.start.disk() == disk);
    }
    panic!("disk {disk} is never used");
}

#[test]
fn a_full_volume_takes_more_once_a_disk_is_added_that_nobody_has_named() {
    play(0..3, small(), async |cluster, [writer, reader]| {
        let before = fill(&writer, "first", &piece(1)).await;
        for name in ["second", "third"] {
            cluster.add_disk(cluster.new_store(DISK)).await.unwrap();
            assert!(fill(&writer, name, &piece(2)).await > before);
        }
        reader.read_everything().await.unwrap();
        // The standby has been running since before, and then nothing has.
        cluster.leader().await.strike(Blow::Kill);
        reader.read_everything().await.unwrap();
        cluster.stores().chain(cluster.servers()).for_each(|machine| restart(cluster, machine));
        cluster.join(2).await.unwrap().read_everything().await.unwrap();
    });
}

#[test]
fn an_added_disk_fences_nodes_and_leaders_like_the_others() {
    play(0..3, small(), async |cluster, [early]| {
        let store = cluster.new_store(DISK);
        cluster.add_disk(store).await.unwrap();
        cluster.name(store);
        let (late, other) = (cluster.join(1).await.unwrap(), cluster.join(2).await.unwrap());
        for (name, sleeper) in [("early", early), ("late", late)] {
            let (ino, who) =
                (write_onto(cluster, &sleeper, name, 1).await, incarnation(cluster, &sleeper).await);
            sleeper.write(ino, 0, piece(99)).await.unwrap();
            let (leader, term) = (cluster.leader().await, cluster.status().await.unwrap().term);
            let accesses = [Access::Node(who), Access::Leader(term)];
            assert!(lets_in(cluster, store, accesses[0]).await && lets_in(cluster, store, accesses[1]).await);

            [&leader, &sleeper.process].iter().for_each(|process| process.strike(Blow::Pause(LONG)));
            other.call(Op::Read { ino, offset: 0, len: 100 }).await.unwrap();
            assert!(
                !lets_in(cluster, store, accesses[0]).await && !lets_in(cluster, store, accesses[1]).await
            );
            [&leader, &sleeper.process].iter().for_each(|process| process.relieve());
            assert_eq!(sleeper.sync().await, Err(Error::Lost));
        }
    });
}

/// Data that is sent ahead of its commit is not waited for, so it must not be left waiting for a disk.
#[test]
fn a_stream_of_data_runs_on_to_an_added_disk() {
    let settings = Settings { commit_data_bytes: 4 * MIB, space_grant_bytes: 4 * MIB, ..small().settings };
    play(0..6, Shape { settings, disk_bytes: 4 * DISK, ..small() }, async |cluster, [writer]| {
        let ino = tagged_file(&writer, "large").await;
        for round in 0..3 {
            // It is slow to open, so that commits come and go meanwhile.
            let store = cluster.new_store(4 * DISK);
            cluster.add_disk(store).await.unwrap();
            cluster.world.cut(store, writer.process.machine, SECOND);
            for i in 16 * round..16 * (round + 1) {
                writer.write(ino, i * MIB, piece(i as u8 + 1)).await.unwrap();
            }
        }
        writer.sync().await.unwrap();
        assert!(cluster.world.count(Mark::DataSentEarly) > 0);
    });
}

/// Strikes the leader at each of its I/Os in adding a disk. Then both stores lose power.
fn interrupt_adding(blow: Blow) {
    let by_successor = Cell::new(0);
    for sends in 0..64 {
        play(sends..sends + 1, small(), async |cluster, [writer, sleeper]| {
            let ino = tagged_file(&sleeper, "file").await;
            sleeper.sync().await.unwrap();
            sleeper.lock(flock(ino, 1), None).await.unwrap();
            let (victim, store) = (cluster.leader().await, cluster.new_store(DISK));
            let who = incarnation(cluster, &sleeper).await;
            sleeper.process.strike(Blow::Pause(LONG));
            victim.strike_later(Some(Mark::DiskOffered), sends as u32, blow);
            let (mut added, ()) = futures::join!(cluster.add_disk(store), async {
                cluster.world.sleep(SECOND).await;
                cluster.stores().for_each(|store| restart(cluster, store));
            });
            victim.relieve();
            // A label that was torn can't be told from somebody else's that has rotted.
            if added.as_ref().is_err_and(|error| error.to_string().contains("Use an empty disk")) {
                cluster.swap_medium(1, Memory::new(DISK));
                cluster.process(store).strike(Blow::Kill);
                cluster.start(store);
                added = cluster.add_disk(store).await;
            }
            added.unwrap();
            by_successor
                .update(|count| count + cluster.world.count(Mark::DiskAdded) - victim.count(Mark::DiskAdded));

            assert!(writer.lock(flock(ino, 2), Some(60 * SECOND)).await.unwrap());
            writer.call(Op::Stat(ino)).await.unwrap();
            assert!(!lets_in(cluster, store, Access::Node(who)).await);
            write_onto(cluster, &writer, "more", 1).await;
            assert_eq!(state(cluster).await.accounts.extent.len(), 2);
        });
    }
    // The last blows come too late, so no step was missed.
    assert!((10..60).contains(&by_successor.get()), "{by_successor:?}");
}

#[test]
fn the_leader_dies_as_it_adds_a_disk() {
    interrupt_adding(Blow::PowerLoss);
}

#[test]
fn the_leader_is_deposed_as_it_adds_a_disk() {
    interrupt_adding(Blow::Pause(LONG));
}

/// Nobody asks again. The disk is then in or out, the checker is content either way, and another can be added.
#[test]
fn everything_loses_power_as_a_disk_is_added() {
    let (finished, left_over) = (Cell::new(0), Cell::new(0));
    // Each point thrice: whether a label is left over is luck, and one pass in 25 sees none.
    for seed in 0..3 * 48 {
        play(seed..seed + 1, Shape { servers: 1, ..small() }, async |cluster, [node]| {
            let (leader, store) = (cluster.leader().await, cluster.new_store(DISK));
            leader.strike_later(Some(Mark::DiskOffered), seed as u32 % 48, Blow::PowerLoss);
            let _ = cluster.outside.env().timeout(SECOND, cluster.add_disk(store)).await;
            cluster.check().await;
            cluster.stores().chain(cluster.servers()).for_each(|machine| restart(cluster, machine));
            node.sync().await.unwrap();
            cluster.add_disk(cluster.new_store(2 * DISK)).await.unwrap();

            let disks = state(cluster).await.accounts.extent.len();
            finished.update(|count| {
                count + u32::from(cluster.process(leader.machine).count(Mark::DiskAdded) == 2)
            });
            let disk =
                shoal_disk::device(&cluster.outside.env(), &store.to_string()).open(Access::Observer).await;
            if disks == 2 && read_label(&*disk.unwrap()).await.unwrap().is_ok() {
                // It is labelled for the place that the other has taken, and naming it confuses nobody.
                cluster.name(store);
                left_over.update(|count| count + 1);
            }
            write_onto(cluster, &cluster.join(1).await.unwrap(), "file", disks - 1).await;
        });
    }
    assert!(finished.get() > 0 && left_over.get() > 0, "{finished:?} {left_over:?}");
}

#[test]
fn a_node_that_cannot_reach_an_added_disk_does_not_keep_its_locks() {
    play(0..3, small(), async |cluster, [other]| {
        fill(&other, "filler", &piece(1)).await;
        let store = cluster.new_store(DISK);
        cluster.add_disk(store).await.unwrap();
        sever(cluster, store, [Machine::Node(1)]);
        let stranded = cluster.join(1).await.unwrap();
        let ino = tagged_file(&stranded, "file").await;
        stranded.write(ino, 0, piece(2)).await.unwrap();
        assert_eq!(cluster.promptly("a read", other.call(Op::Stat(ino))).await, Err(Error::Stale));
        cluster.world.heal();
        assert_eq!(stranded.sync().await, Err(Error::Lost));
    });
}

#[test]
fn adding_a_disk_twice_changes_nothing_and_an_unfit_one_is_refused() {
    play(0..1, small(), async |cluster, [node]| {
        let store = cluster.new_store(DISK);
        for store in [store, store, Machine::Store(0)] {
            cluster.add_disk(store).await.unwrap();
        }
        let [tiny, paused, foreign] = [MIB, DISK, DISK].map(|bytes| cluster.new_store(bytes));
        cluster.world.sleep(SECOND).await;
        let env = cluster.outside.env();
        let theirs = [shoal_disk::device(&env, &foreign.to_string())];
        shoal_server::mkfs(&env, &theirs, &cluster.shape.settings).await.unwrap();
        let lead = async || theirs[0].open(Access::Observer).await.unwrap().lead().await.unwrap();
        let before = lead().await;
        cluster.process(paused).strike(Blow::Pause(LONG));
        for (store, why) in [(tiny, "64 MiB"), (paused, "doesn't answer"), (foreign, "label already")] {
            let refusal = cluster.add_disk(store).await.unwrap_err().to_string();
            assert!(refusal.contains(why), "{refusal}");
        }
        assert_eq!((lead().await, cluster.world.count(Mark::DiskAdded)), (before, 1));
        cluster.swap_medium(4, Memory::new(DISK));
        write_onto(cluster, &node, "file", 1).await;
    });
}

#[test]
fn an_added_disk_that_comes_back_empty_is_refused_even_by_those_who_never_saw_it() {
    play(0..3, small(), async |cluster, [node]| {
        let store = cluster.new_store(DISK);
        cluster.add_disk(store).await.unwrap();
        write_onto(cluster, &node, "file", 1).await;
        node.leave().await.unwrap();
        assert!(cluster.exits().is_empty());
        let true_disk = Memory::clone(&cluster.medium(1));
        for medium in [Memory::new(DISK), true_disk] {
            cluster.process(store).strike(Blow::Kill);
            cluster.swap_medium(1, medium);
            cluster.start(store);
            cluster.servers().for_each(|server| restart(cluster, server));
            cluster.world.sleep(30 * SECOND).await;
            let exits = cluster.exits();
            assert!(
                exits.len() == 2 && exits.iter().all(|exit| exit.contains("isn't the disk")),
                "{exits:?}"
            );
        }
    });
}

#[test]
fn a_damaged_signpost_is_repaired_from_its_twin_and_two_are_not_taken_for_none() {
    play(0..1, small(), async |cluster, [node]| {
        cluster.add_disk(cluster.new_store(DISK)).await.unwrap();
        write_onto(cluster, &node, "file", 1).await;
        let (medium, env) = (cluster.medium(0), cluster.outside.env());
        let spoil = |offset| medium.write(offset, &[7; 4096]).unwrap();
        let read = async || recover(&Volume::open(&cluster.devices(&env), Access::Observer, 0).await?).await;
        for offset in SIGNPOST_OFFSETS {
            spoil(offset);
            let named = format!("the signpost at {}", DiskAddr(offset));
            assert_eq!(read().await.unwrap().bad_copies, [named]);
            restart(cluster, cluster.leader().await.machine);
            drained(cluster).await;
        }
        let mut good = [0; 4096];
        medium.read(SIGNPOST_OFFSETS[0], &mut good).unwrap();
        SIGNPOST_OFFSETS.into_iter().for_each(spoil);
        assert!(read().await.is_err());
        SIGNPOST_OFFSETS.iter().for_each(|offset| medium.write(*offset, &good).unwrap());
        medium.flush().unwrap();
    });
}

#[test]
fn a_server_that_is_stopped_as_it_takes_over_passes_the_lead_on() {
    let settings = Settings { leader_timeout: 100 * SECOND, ..small().settings };
    play(0..5, Shape { settings, ..small() }, async |cluster, [node]| {
        cluster.start(Machine::Server(2));
        let first = cluster.leader().await;
        cluster.stop(first.machine);
        let is_winner = |it: &Arc<Process>| it.machine != first.machine && it.count(Mark::ElectionWon) > 0;
        while !cluster.processes().iter().any(is_winner) {
            cluster.world.sleep(SECOND / 100_000).await;
        }
        let (second, began) =
            (cluster.processes().into_iter().find(is_winner).unwrap(), cluster.world.elapsed());
        cluster.stop(second.machine);
        tagged_file(&node, "file").await;
        node.sync().await.unwrap();
        // By the simulation's clock.
        assert!(second.count(Mark::TookLead) == 0 && cluster.world.elapsed() - began < 10 * SECOND);
    });
}

#[test]
fn every_server_is_replaced_and_each_hands_over_without_a_timeout() {
    let settings = Settings { leader_timeout: 10 * SECOND, ..small().settings };
    play(0..5, Shape { settings, ..small() }, async |cluster, [holder, other]| {
        (2..4).for_each(|index| cluster.start(Machine::Server(index)));
        for round in 0..3 {
            let ino = tagged_file(&holder, &format!("f{round}")).await;
            let (leader, began) = (cluster.leader().await, cluster.world.elapsed());
            cluster.stop(leader.machine);
            cluster.world.sleep(SECOND / 20).await;
            leader.strike(Blow::Kill);
            other.call(Op::Stat(ino)).await.unwrap();
            // By the simulation's clock.
            assert!(cluster.world.elapsed() - began < SECOND);
        }
        assert_eq!([Mark::TookLead, Mark::NodeFenced].map(|mark| cluster.world.count(mark)), [4, 0]);
    });
}

#[test]
fn a_leader_that_is_stopped_leaves_its_successor_little_to_replay() {
    let settings = Settings { journal_bytes: 2 * MIB, ..small().settings };
    play(0..3, Shape { settings, ..small() }, async |cluster, [node]| {
        let volume =
            Volume::open(&cluster.devices(&cluster.outside.env()), Access::Observer, 0).await.unwrap();
        for file in 0..20 {
            tagged_file(&node, &format!("{file}")).await;
            node.sync().await.unwrap();
        }
        drained(cluster).await;
        let before = recover(&volume).await.unwrap();
        assert!(before.journal_end.0 - before.superblock.journal.0 > 64 << 10);

        let leader = cluster.leader().await;
        cluster.stop(leader.machine);
        while cluster.world.count(Mark::TookLead) < 2 {
            cluster.world.sleep(SECOND / 100).await;
        }
        assert!(recover(&volume).await.unwrap().superblock.journal >= before.journal_end);
        assert_eq!((leader.count(Mark::CheckpointBegun), cluster.world.count(Mark::CheckpointBegun)), (1, 1));
    });
}

/// The model would catch a read from its cache after the other's write.
#[test]
fn an_evicted_node_keeps_its_locks_until_its_lease_is_over_and_does_not_join_again() {
    for is_cut_off in [false, true] {
        play(0..3, small(), async |cluster, [evicted, other]| {
            let (ino, who) = (tagged_file(&evicted, "file").await, incarnation(cluster, &evicted).await);
            evicted.sync().await.unwrap();
            sever(cluster, evicted.process.machine, cluster.servers().filter(|_| is_cut_off));
            let read = Op::Read { ino, offset: 0, len: 100 };
            let reading = async {
                while evicted.call(read.clone()).await.is_ok() {
                    cluster.world.sleep(SECOND / 100).await;
                }
            };
            futures::join!(reading, async {
                cluster.order(Order::Evict(who)).await.unwrap();
                assert!(!lets_in(cluster, Machine::Store(0), Access::Node(who)).await);
                other.write(ino, 0, "changed".into()).await.unwrap();
                // It learns of it from a leader that has long forgotten the member.
                cluster.until("rid of it", |status| status.members.len() == 1).await;
                cluster.leader().await.strike(Blow::Kill);
                cluster.world.heal();
            });
            assert_eq!(evicted.node.failed().await, Error::Evicted);
            assert_eq!([Mark::Rejoined, Mark::SteppedAside].map(|mark| cluster.world.count(mark)), [0, 0]);
        });
    }
}

#[test]
fn a_node_that_is_evicted_before_it_can_open_the_disks_does_not_join_again() {
    play(0..4, Shape { disks: 2, ..small() }, async |cluster, [node]| {
        let first = incarnation(cluster, &node).await;
        sever(cluster, node.process.machine, cluster.servers());
        cluster.until("fenced", |status| status.members[0].standing == Standing::Fenced).await;
        cluster.world.heal();
        while cluster.world.count(Mark::Rejoined) == 0 {
            cluster.world.step().await;
        }
        sever(cluster, node.process.machine, [Machine::Store(1)]);
        cluster
            .until("joined", |status| status.members.iter().any(|member| member.incarnation > first))
            .await;
        let who = incarnation(cluster, &node).await;
        cluster.order(Order::Evict(who)).await.unwrap();
        cluster.world.heal();
        assert_eq!(cluster.promptly("failing", node.node.failed()).await, Error::Evicted);
    });
}

#[test]
fn the_leader_dies_as_it_evicts_the_only_node() {
    for sends in 0..8 {
        play(sends..sends + 1, small(), async |cluster, [node]| {
            let (_, who) = (tagged_file(&node, "unsynced").await, incarnation(cluster, &node).await);
            let leader = cluster.leader().await;
            leader.strike_later(Some(Mark::EvictionBegun), (sends * sends) as u32, Blow::PowerLoss);
            cluster.order(Order::Evict(who)).await.unwrap();
            assert!(!leader.is_alive() && node.sync().await.is_err());
            assert_eq!([Mark::Rejoined, Mark::SteppedAside].map(|mark| cluster.world.count(mark)), [0, 0]);
            // Helping servers take numbers too, but the only standby now leads.
            let unborn = state(cluster).await.accounts.next_incarnation;
            assert!(cluster.order(Order::Evict(unborn)).await.is_err());
        });
    }
}

/// The seeds' own work and faults, while an operator adds disks and evicts nodes.
#[test]
fn seeds_with_an_operator_keep_every_promise() {
    async fn operate(cluster: &Arc<Cluster>, until: Duration) {
        let (world, mut random) = (&cluster.world, cluster.world.random());
        for _ in 0..3 {
            world.sleep(until.mul_f64(random.random_range(0.0..0.25))).await;
            let members = cluster.status().await.map(|status| status.members).unwrap_or_default();
            let open = members.iter().find(|member| member.standing == Standing::Open);
            if let Some(member) = open.filter(|_| random.random_ratio(1, 3)) {
                cluster.promptly("evicting", cluster.order(Order::Evict(member.incarnation))).await.unwrap();
            } else if world.elapsed() < until {
                let store = cluster.new_store(cluster.shape.disk_bytes);
                // It is refused if a fault keeps the leader from the store.
                if cluster.promptly("adding", cluster.add_disk(store)).await.is_ok() && random.random() {
                    cluster.name(store);
                }
            }
        }
    }
    let batch = pass(0..200, |seed| shoal_sim::run_with(seed, operate));
    assert!(batch.seeds_with.get(Mark::DiskAdded) > 100 && batch.seeds_with.get(Mark::EvictionBegun) > 50);
}
