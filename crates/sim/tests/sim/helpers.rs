//! Standbys that merge and compact for the leader, and what can go wrong with them.
//!
//! Each scenario ends with the backlog drained, and the audit then reads everything back and runs the checker.

use std::cell::Cell;
use std::collections::BTreeSet;

use shoal_env::Mark;
use shoal_format::settings::Misdeed;
use shoal_format::wire::Order;
use shoal_server::Work;
use shoal_sim::Process;
use shoal_sim::model::Op;

use super::*;

const WORKS: [Work; 2] = [Work::Merging, Work::Compacting];

/// A few files make a shard, and a compaction has several slices.
fn sharded() -> Shape {
    let settings = Settings { shard_bytes: 2048, compact_slice_entries: 16, ..small().settings };
    Shape { settings, disks: 2, ..small() }
}

fn begun(work: Work) -> Mark {
    if work == Work::Merging { Mark::HelperMergeBegun } else { Mark::HelperSliceBegun }
}

/// Waits until a standby is at work.
async fn helper(cluster: &Cluster) -> Arc<Process> {
    let status = cluster.until("helped", |status| status.servers.len() > 1).await;
    cluster.processes().into_iter().find(|it| it.machine.to_string() == status.servers[1].address).unwrap()
}

/// Commits files in two halves.
async fn batch(node: &Client, name: &str) -> Vec<Ino> {
    let mut inos = Vec::new();
    for i in 0..40 {
        inos.push(tagged_file(node, &format!("{name}-{i}")).await);
        if i % 20 == 19 {
            node.sync().await.unwrap();
        }
    }
    inos
}

/// Lets a backlog of one kind of work go, and returns as the helping server begins its first job of it.
async fn set_to_work(cluster: &Cluster, node: &Client, work: Work, helper: &Process) {
    WORKS.into_iter().for_each(|work| cluster.hold(work, true));
    batch(node, "backlog").await;
    let before = helper.count(begun(work));
    cluster.hold(work, false);
    let beginning = async {
        while helper.count(begun(work)) == before {
            cluster.world.step().await;
        }
    };
    cluster.promptly("the helping server", beginning).await;
}

/// The backlog must go within a few leases, by the simulation's clock.
async fn drain_soon(cluster: &Cluster) {
    let began = cluster.world.elapsed();
    WORKS.into_iter().for_each(|work| cluster.hold(work, false));
    drained(cluster).await;
    assert!(cluster.world.elapsed() - began < 3 * cluster.shape.settings.lease);
}

/// Writes until a job of `helper` has been published.
async fn keep_busy(cluster: &Cluster, node: &Client, name: &str, helper: &Process) {
    let has_done = |status: &Status| {
        status.servers[1..].iter().any(|it| it.address == helper.machine.to_string() && it.jobs_done > 0)
    };
    cluster
        .until("hired", |status| {
            status.servers[1..].iter().any(|it| it.address == helper.machine.to_string())
        })
        .await;
    let before = cluster.world.count(Mark::HelperJobDone);
    batch(node, name).await;
    assert!(has_done(&drained(cluster).await) && cluster.world.count(Mark::HelperJobDone) > before);
}

/// No space stays with an incarnation that has been dismissed.
async fn assert_reclaimed(cluster: &Cluster) {
    cluster.world.sleep(SECOND).await;
    let members = state(cluster).await.accounts.members;
    let with_space = members.values().filter(|member| member.is_helper && !member.grant.is_empty());
    assert!(with_space.count() < cluster.status().await.unwrap().servers.len());
}

#[test]
fn one_server_alone_does_everything_and_one_that_starts_later_gets_work() {
    play(0..3, Shape { servers: 1, ..sharded() }, async |cluster, [node]| {
        batch(&node, "alone").await;
        let status = drained(cluster).await;
        assert!(status.shards.len() > 1 && status.servers.len() == 1 && status.servers[0].jobs_done > 0);
        assert_eq!(cluster.world.count(Mark::HelperHired), 0);

        cluster.start(Machine::Server(1));
        let helper = cluster.process(Machine::Server(1));
        keep_busy(cluster, &node, "helped", &helper).await;
        assert!(WORKS.into_iter().all(|work| helper.count(begun(work)) > 0));
        assert_eq!(cluster.world.count(Mark::HelperDismissed), 0);

        let (who, _) =
            state(cluster).await.accounts.members.into_iter().find(|(_, it)| it.is_helper).unwrap();
        assert!(cluster.order(Order::Evict(who)).await.unwrap_err().to_string().contains("not a node"));
    });
}

/// Strikes at each of the first I/Os of a job. The blow lasts until the backlog has gone.
fn strike_at_work(blow: Blow) {
    for work in WORKS {
        let redone = Cell::new(0);
        for sends in 0..10 {
            play(sends..sends + 1, sharded(), async |cluster, [node]| {
                let helper = helper(cluster).await;
                helper.strike_later(Some(begun(work)), sends as u32, blow);
                set_to_work(cluster, &node, work, &helper).await;
                drain_soon(cluster).await;
                redone.update(|count| count + cluster.world.count(Mark::HelperJobRedone).min(1));
                helper.relieve();
                if !helper.is_alive() {
                    cluster.start(helper.machine);
                }
                cluster.world.sleep(2 * SECOND).await;
                keep_busy(cluster, &node, "again", &cluster.process(helper.machine)).await;
                assert_reclaimed(cluster).await;
            });
        }
        assert!(redone.get() >= 5, "{redone:?} of {work:?}");
    }
}

#[test]
fn a_helping_server_is_killed_at_work() {
    strike_at_work(Blow::Kill);
}

#[test]
fn a_helping_server_loses_power_at_work() {
    strike_at_work(Blow::PowerLoss);
}

#[test]
fn a_helping_server_is_paused_at_work() {
    strike_at_work(Blow::Pause(LONG));
}

/// It has no job that could be late, so only its silence gives it away.
#[test]
fn an_idle_helping_server_that_falls_silent_loses_its_place_and_its_space() {
    play(0..3, sharded(), async |cluster, [node]| {
        let helper = helper(cluster).await;
        keep_busy(cluster, &node, "before", &helper).await;
        cluster.world.sleep(20 * SECOND).await;
        helper.strike(Blow::Pause(LONG));
        let Settings { leader_timeout, heartbeat, .. } = cluster.shape.settings;
        cluster.world.sleep(leader_timeout + heartbeat).await;
        assert_eq!([Mark::HelperDismissed, Mark::HelperJobRedone].map(|it| cluster.world.count(it)), [1, 0]);
        assert_reclaimed(cluster).await;
        helper.relieve();
    });
}

#[test]
fn a_helping_server_is_cut_off_at_work_from_the_leader_or_one_store_either_way() {
    let ways = [(true, true), (true, false), (false, true)];
    for (work, (outwards, inwards)) in WORKS.into_iter().flat_map(|work| ways.map(|way| (work, way))) {
        for store in [None, Some(0), Some(1)] {
            play(0..2, sharded(), async |cluster, [node]| {
                let (helper, leader) = (helper(cluster).await, cluster.leader().await);
                set_to_work(cluster, &node, work, &helper).await;
                let other = store.map_or(leader.machine, Machine::Store);
                outwards.then(|| cluster.world.cut(helper.machine, other, LONG));
                inwards.then(|| cluster.world.cut(other, helper.machine, LONG));
                drain_soon(cluster).await;
                batch(&node, "meanwhile").await;
                drain_soon(cluster).await;
                assert!(leader.count(Mark::HelperJobRedone) > 0 && leader.count(Mark::HelperDismissed) > 0);
                assert_eq!(cluster.world.count(Mark::TookLead), 1);
                cluster.world.heal();
                keep_busy(cluster, &node, "again", &helper).await;
                assert_reclaimed(cluster).await;
            });
        }
    }
}

#[test]
fn nothing_that_a_helping_server_gets_wrong_is_published() {
    for (work, test_misdeed) in WORKS.into_iter().flat_map(|work| Misdeed::EACH.map(|it| (work, it))) {
        // The leader works out for itself what a slice frees, and a slice can't report damage.
        if work == Work::Compacting
            && [Misdeed::FreesLiveBlock, Misdeed::FreesRun, Misdeed::FalseDamage].contains(&test_misdeed)
        {
            continue;
        }
        let settings = Settings { test_misdeed, ..sharded().settings };
        play(0..3, Shape { settings, ..sharded() }, async |cluster, [node, reader]| {
            let (helper, leader) = (helper(cluster).await, cluster.leader().await);
            set_to_work(cluster, &node, work, &helper).await;
            let is_done =
                |now: &Status| 0 == if work == Work::Merging { now.backlog.runs } else { now.backlog.chunks };
            cluster.until("done without it", is_done).await;
            let caught =
                if test_misdeed == Misdeed::Slow { Mark::HelperTooSlow } else { Mark::HelperRefused };
            let counts =
                [Mark::HelperMisbehaved, caught, Mark::HelperDismissed].map(|it| cluster.world.count(it));
            assert!(!counts.contains(&0), "{counts:?} for {test_misdeed:?} in {work:?}");
            assert_eq!(leader.count(Mark::HelperJobDone), 0, "{test_misdeed:?} in {work:?}");

            helper.strike(Blow::Kill);
            drain_soon(cluster).await;
            reader.read_everything().await.unwrap();
            assert_eq!(cluster.world.count(Mark::IndexFrozen), 0);
            assert_reclaimed(cluster).await;
        });
    }
}

/// Its writes are on their way when its space is given to a file.
#[test]
fn a_dismissed_server_that_wakes_cannot_write_into_what_was_its_space() {
    let refused = Cell::new(0);
    for sends in 0..12 {
        play(sends..sends + 1, Shape { disks: 1, ..sharded() }, async |cluster, [node]| {
            let helper = helper(cluster).await;
            helper.strike_later(Some(Mark::HelperMergeBegun), sends as u32, Blow::Pause(LONG));
            set_to_work(cluster, &node, Work::Merging, &helper).await;
            drain_soon(cluster).await;
            fill(&node, "filler", &Blob(vec![0xa5; MIB as usize].into())).await;
            helper.relieve();
            cluster.world.sleep(SECOND).await;
            refused.update(|count| count + cluster.world.count(Mark::FencedIoRefused).min(1));
        });
    }
    assert!(refused.get() > 0);
}

/// Calls `then` as a helping server's first job becomes durable, with a copy of the last disk from before the job.
/// There are four disks, because the leader's journal flushes the first two for everybody.
fn once_published(then: impl AsyncFn(&Arc<Cluster>, Memory)) {
    for work in WORKS {
        play(0..16, Shape { disks: 4, ..sharded() }, async |cluster, [node]| {
            let helper = helper(cluster).await;
            keep_busy(cluster, &node, "before", &helper).await;
            set_to_work(cluster, &node, work, &helper).await;
            let published = if work == Work::Merging { Mark::HelperJobDone } else { Mark::CompactionSlice };
            let (old, before) = (Memory::clone(&cluster.medium(3)), cluster.world.count(published));
            while cluster.world.count(published) == before {
                cluster.world.step().await;
            }
            then(cluster, old).await;
            drain_soon(cluster).await;
        });
    }
}

/// Nobody is left who could write its pages again.
#[test]
fn what_a_helping_server_has_returned_survives_a_blackout() {
    once_published(async |cluster, _| {
        cluster.stores().chain(cluster.servers()).for_each(|machine| restart(cluster, machine));
        cluster.check().await;
    });
}

#[test]
fn a_disk_that_lacks_only_what_a_helping_server_wrote_is_refused() {
    let refused = Cell::new(0);
    once_published(async |cluster, old| {
        let is_refused = cluster.restart_all_with(3, old).await;
        refused.update(|count| count + u32::from(is_refused));
    });
    assert!(refused.get() > 0);
}

#[test]
fn a_helping_server_takes_the_lead_in_the_middle_of_a_job_and_is_helped_in_turn() {
    for (work, servers) in WORKS.into_iter().flat_map(|work| [(work, 2), (work, 3)]) {
        play(0..4, Shape { servers, ..sharded() }, async |cluster, [node]| {
            let status = cluster.until("all at work", |status| status.servers.len() == servers).await;
            let (helper, leader) = (helper(cluster).await, cluster.leader().await);
            // With two helping, the first job may be either's. So the other is kept away until then.
            let other = cluster.processes().into_iter().find(|it| {
                status.servers.get(2).is_some_and(|other| other.address == it.machine.to_string())
            });
            other.iter().for_each(|other| other.strike(Blow::Kill));
            set_to_work(cluster, &node, work, &helper).await;
            other.iter().for_each(|other| cluster.start(other.machine));
            leader.strike(Blow::PowerLoss);
            drain_soon(cluster).await;
            assert!(servers > 2 || helper.count(Mark::TookLead) == 1);
            cluster.start(leader.machine);
            cluster.until("all at work", |status| status.servers.len() == servers).await;
            let before = cluster.world.count(Mark::HelperJobDone);
            batch(&node, "again").await;
            drained(cluster).await;
            assert!(cluster.world.count(Mark::HelperJobDone) > before);
            let open = state(cluster).await.accounts.open_members().filter(|(_, it)| it.is_helper).count();
            assert_eq!(open, servers - 1);
        });
    }
}

#[test]
fn a_helping_server_works_on_a_disk_that_is_added_and_is_fenced_there() {
    play(0..4, Shape { disks: 1, ..sharded() }, async |cluster, [node]| {
        let helper = helper(cluster).await;
        set_to_work(cluster, &node, Work::Merging, &helper).await;
        let store = cluster.new_store(64 * MIB);
        cluster.add_disk(store).await.unwrap();
        drain_soon(cluster).await;
        let member =
            async || state(cluster).await.accounts.members.into_iter().find(|(_, it)| it.is_helper).unwrap();
        let mut rounds = 0..50;
        while !member().await.1.grant.iter().any(|extent| extent.start.disk() == 1) {
            keep_busy(cluster, &node, &rounds.next().unwrap().to_string(), &helper).await;
        }
        keep_busy(cluster, &node, "there", &helper).await;
        assert_eq!([Mark::HelperDismissed, Mark::HelperJobRedone].map(|it| cluster.world.count(it)), [0, 0]);

        let (who, _) = member().await;
        helper.strike(Blow::Pause(LONG));
        cluster.world.sleep(3 * SECOND).await;
        let opened =
            shoal_disk::device(&cluster.outside.env(), &store.to_string()).open(Access::Node(who)).await;
        assert!(matches!(opened, Err(shoal_disk::Error::Fenced)));
        helper.relieve();
    });
}

#[test]
fn a_nearly_full_volume_takes_its_space_back_from_a_helping_server_and_can_be_emptied() {
    play(0..3, Shape { disks: 1, ..sharded() }, async |cluster, [node]| {
        let helper = helper(cluster).await;
        keep_busy(cluster, &node, "before", &helper).await;
        let held = async || {
            let members = state(cluster).await.accounts.members;
            members.values().filter(|it| it.is_helper).map(|it| it.grant.bytes()).sum::<u64>()
        };
        assert!(held().await > 0);
        fill(&node, "filler", &Blob(vec![1; MIB as usize].into())).await;
        drained(cluster).await;
        cluster.world.sleep(5 * SECOND).await;
        assert!(held().await == 0 && cluster.world.count(Mark::HelperDismissed) > 0);

        node.call(Op::Unlink((Ino::ROOT, "filler".into()))).await.unwrap();
        node.sync().await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        keep_busy(cluster, &node, "after", &helper).await;
    });
}

/// One run makes files in many shards, and a slow server keeps it from being freed. The other shards merge it, and
/// then the deletion of those files. A reader that laid the old run over them would bring the files back.
#[test]
fn a_run_that_is_kept_for_a_slow_shard_brings_no_deleted_file_back() {
    let settings = Settings { lease: 30 * SECOND, absence_timeout: 100 * SECOND, ..sharded().settings };
    play(0..4, Shape { servers: 1, settings, ..sharded() }, async |cluster, [writer, other]| {
        let mut inos = Vec::new();
        for round in 0..8 {
            inos.extend(batch(&writer, &round.to_string()).await);
            drained(cluster).await;
        }
        // With one thread, it takes one shard and no more.
        let slow =
            Settings { test_misdeed: Misdeed::Slow, server_threads: 1, ..cluster.shape.settings.clone() };
        cluster.configure(Machine::Server(1), slow);
        cluster.start(Machine::Server(1));
        let helper = helper(cluster).await;
        cluster.hold(Work::Compacting, true);
        for ino in &inos {
            writer.tag(*ino, "a", "y").await.unwrap();
        }
        writer.sync().await.unwrap();
        cluster.world.sleep(SECOND).await;
        // The writer remembers its own run. It will never hear of the deletions' run, which is merged by then.
        for (round, i) in (0..8).flat_map(|round| (0..40).step_by(2).map(move |i| (round, i))) {
            other.call(Op::Unlink((Ino::ROOT, format!("{round}-{i}").as_str().into()))).await.unwrap();
        }
        other.sync().await.unwrap();
        cluster.world.sleep(SECOND).await;

        let status = cluster.status().await.unwrap();
        let points = BTreeSet::from_iter(status.shards.iter().map(|shard| shard.merged_through));
        assert!(points.len() > 1 && points.last() == Some(&status.last_commit), "{points:?}");
        let slowest = status.shards.iter().max_by(|a, b| a.lag_s.total_cmp(&b.lag_s)).unwrap();
        assert!(
            slowest.is_merging && slowest.server == Some(helper.machine.to_string()) && slowest.lag_s > 1.0
        );
        for node in [&writer, &other, &cluster.join(2).await.unwrap()] {
            node.read_everything().await.unwrap();
        }
        helper.strike(Blow::Kill);
        drain_soon(cluster).await;
    });
}

/// The journal refuses one server's slice while another is writing the next. That one has done nothing wrong, but
/// takes the space for spent, so only dismissing it gets the space back.
#[test]
fn a_helping_server_whose_work_is_not_used_is_dismissed_too() {
    let dismissed = Cell::new(0);
    play(0..4, Shape { servers: 1, ..sharded() }, async |cluster, [node]| {
        let faulty = Settings { test_misdeed: Misdeed::ForeignSpace, ..cluster.shape.settings.clone() };
        cluster.configure(Machine::Server(1), faulty);
        (1..3).for_each(|index| cluster.start(Machine::Server(index)));
        let status = cluster.until("all at work", |status| status.servers.len() == 3).await;
        assert_eq!(status.leader, Machine::Server(0).to_string());
        let honest = async || {
            let members = state(cluster).await.accounts.members;
            members.into_iter().rfind(|(_, it)| it.name == Machine::Server(2).to_string()).map(|(who, _)| who)
        };
        let before = honest().await;
        set_to_work(cluster, &node, Work::Compacting, &cluster.process(Machine::Server(1))).await;
        cluster.until("compacted", |status| status.backlog.chunks == 0).await;
        cluster.world.sleep(SECOND).await;
        let is_dismissed = honest().await != before;
        dismissed.update(|count| count + u32::from(is_dismissed));
        cluster.process(Machine::Server(1)).strike(Blow::Kill);
        drain_soon(cluster).await;
        assert_reclaimed(cluster).await;
    });
    assert!(dismissed.get() > 0);
}
