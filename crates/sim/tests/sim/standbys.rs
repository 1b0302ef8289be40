//! Pairs of stores on LUNs: each way to lose the one that serves, and a LUN that goes back in time.

use shoal_disk::witness::Labelled;
use shoal_env::Mark;

use super::*;

/// The most that a sync may stall.
const STALL: Duration = Duration::from_secs(3);

/// With the settings that users have.
fn shape() -> Shape {
    let settings = Settings { journal_bytes: 0, absence_timeout: 30 * SECOND, ..Settings::default() };
    Shape { settings, disks: 2, servers: 3, ..small() }
}

fn on_arrays(seeds: Range<u64>, scenario: impl AsyncFn(&Arc<Cluster>, [Client; 2])) {
    shoal_sim::show_logs("off");
    for seed in seeds {
        let outcome = Cluster::run_on_arrays(seed, shape(), async |cluster| {
            let nodes = [cluster.join(0).await.unwrap(), cluster.join(1).await.unwrap()];
            for node in &nodes {
                save(node, &node.process.machine.to_string()).await;
            }
            cluster.world.sleep(SECOND).await;
            scenario(cluster, nodes).await;
        });
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
}

async fn save(node: &Client, name: &str) {
    let ino = tagged_file(node, name).await;
    node.write(ino, 0, Blob(vec![7; 100_000].into())).await.unwrap();
    node.sync().await.unwrap();
}

async fn audit(cluster: &Arc<Cluster>, nodes: [Client; 2]) {
    for node in nodes {
        node.leave().await.unwrap();
        node.process.strike(Blow::Kill);
    }
    cluster.audit().await;
}

fn holder(cluster: &Cluster, disk: usize) -> Machine {
    cluster.array(disk).holder().unwrap()
}

fn others(cluster: &Cluster, machine: Machine) -> Vec<Machine> {
    let all = cluster.processes().into_iter().map(|process| process.machine);
    all.chain([Machine::Outside]).filter(|other| *other != machine).collect()
}

/// `lose` is given each disk's holder in turn, and then its successor, while both nodes sync.
fn outlasts(lose: impl AsyncFn(&Arc<Cluster>, usize, Machine)) {
    on_arrays(0..2, async |cluster, nodes| {
        for (round, disk) in [0, 1, 0, 1].into_iter().enumerate() {
            let (lost, until) = (holder(cluster, disk), cluster.world.elapsed() + 6 * SECOND);
            let work = async |node: &Client| {
                for number in 0.. {
                    let began = cluster.world.elapsed();
                    if began > until {
                        return;
                    }
                    save(node, &format!("{round} {} {number}", node.process.machine)).await;
                    let took = cluster.world.elapsed() - began;
                    assert!(took < STALL, "a sync took {took:?} when disk {disk} lost {lost}");
                    cluster.world.sleep(SECOND / 20).await;
                }
            };
            let fault = async {
                cluster.world.sleep(SECOND / 3).await;
                lose(cluster, disk, lost).await;
            };
            futures::join!(work(&nodes[0]), work(&nodes[1]), fault);
            assert_ne!(holder(cluster, disk), lost);

            cluster.world.heal();
            cluster.world.slow_disks.lock().clear();
            cluster.array(disk).cut_off(lost, false);
            cluster.process(lost).relieve();
            cluster.world.sleep(5 * SECOND).await;
            assert!(!cluster.process(lost).is_alive(), "a deposed store goes on");
            let dead = cluster.servers().chain([lost]).filter(|it| !cluster.process(*it).is_alive());
            dead.for_each(|machine| cluster.start(machine));
            cluster.world.sleep(2 * SECOND).await;
            assert_ne!(holder(cluster, disk), lost, "a store that came back has deposed a sound one");
        }
        audit(cluster, nodes).await;
    });
}

#[test]
fn a_disk_outlasts_a_store_that_is_killed() {
    outlasts(async |cluster, _, store| cluster.process(store).strike(Blow::Kill));
}

#[test]
fn a_disk_outlasts_a_machine_that_also_ran_the_leader() {
    outlasts(async |cluster, _, store| {
        cluster.leader().await.strike(Blow::PowerLoss);
        cluster.process(store).strike(Blow::PowerLoss);
    });
}

#[test]
fn a_disk_outlasts_a_store_that_is_paused_and_woken() {
    outlasts(async |cluster, _, store| cluster.process(store).strike(Blow::Pause(LONG)));
}

#[test]
fn a_disk_outlasts_a_store_that_is_cut_off_from_only_the_lun() {
    outlasts(async |cluster, disk, store| cluster.array(disk).cut_off(store, true));
    outlasts(async |cluster, _, store| _ = cluster.world.slow_disks.lock().insert(store, 8 * SECOND));
}

#[test]
fn a_disk_outlasts_a_store_that_is_cut_off_from_only_the_network() {
    outlasts(async |cluster, _, store| sever(cluster, store, others(cluster, store)));
}

#[test]
fn a_lost_path_is_not_taken_for_a_bad_sector() {
    on_arrays(0..4, async |cluster, _| {
        let disk = cluster.devices(&cluster.outside.env())[1].open(Access::Observer).await.unwrap();
        cluster.array(1).cut_off(holder(cluster, 1), true);
        disk.read(0, SECTOR as usize).await.unwrap();
    });
}

#[test]
fn one_node_that_cant_reach_a_store_does_not_depose_it() {
    on_arrays(0..4, async |cluster, nodes| {
        sever(cluster, nodes[0].process.machine, [holder(cluster, 0)]);
        let healing = async {
            cluster.world.sleep(5 * SECOND).await;
            cluster.world.heal();
        };
        futures::join!(save(&nodes[0], "late"), healing);
        assert_eq!(cluster.array(0).preempts(), 0);
        audit(cluster, nodes).await;
    });
}

/// Its leader would go on renewing the lease of a node that the new leader has fenced. The model judges that node's reads.
#[test]
fn a_deposed_store_that_does_not_know_it_confirms_no_lead() {
    on_arrays(0..4, async |cluster, [old, new]| {
        let ino = tagged_file(&old, "shared").await;
        old.sync().await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        let read = async || old.call(shoal_sim::model::Op::Stat(ino)).await;
        read().await.unwrap();

        let (store, leader) = (holder(cluster, 0), cluster.leader().await.machine);
        let side = [store, leader, old.process.machine];
        for one in side {
            let rest = others(cluster, one).into_iter();
            sever(cluster, one, rest.filter(|it| !side.contains(it) && *it != holder(cluster, 1)));
        }
        cluster.world.slow_disks.lock().insert(store, 60 * SECOND);
        new.write(ino, 0, Blob(vec![1; 5000].into())).await.unwrap();
        new.sync().await.unwrap();
        assert!(cluster.process(store).is_alive());
        let healing = async {
            cluster.world.sleep(2 * SECOND).await;
            cluster.world.heal();
        };
        let _judged = futures::join!(read(), healing);
        assert!(cluster.process(store).count(Mark::StoreLeaseLapsed) > 0);
    });
}

#[test]
fn a_store_is_silent_by_the_time_that_its_successor_answers() {
    on_arrays(0..4, async |cluster, _| {
        let (env, old) = (cluster.outside.env(), holder(cluster, 1));
        let new = cluster.pair(1).into_iter().find(|store| *store != old).unwrap();
        let [old_device, new_device] = [old, new].map(|store| shoal_disk::device(&env, &store.to_string()));
        let disk = old_device.open(Access::Observer).await.unwrap();
        disk.lead().await.unwrap();
        cluster.world.slow_disks.lock().insert(old, LONG);
        new_device.open_when_reachable(Access::Observer).await.unwrap();
        assert!(env.timeout(10 * SECOND, disk.lead()).await.is_err(), "a deposed store says who leads");
        assert!(cluster.process(old).is_alive());
    });
}

#[test]
fn of_two_standbys_one_takes_over() {
    on_arrays(0..6, async |cluster, nodes| {
        let (lost, third) = (holder(cluster, 0), Machine::Store(200));
        cluster.start(third);
        cluster.world.sleep(SECOND).await;
        cluster.process(lost).strike(Blow::Kill);
        cluster.world.sleep(3 * SECOND / 2).await;
        assert_eq!(cluster.array(0).preempts(), 1);
        // Nobody has the third's address. If it has won, the second takes over from it.
        save(&nodes[0], "after").await;
        audit(cluster, nodes).await;
    });
}

/// The store on the roster is then the second to come back.
#[test]
fn a_pair_that_has_lost_power_opens_whichever_comes_back_first() {
    on_arrays(0..4, async |cluster, nodes| {
        let last = holder(cluster, 0);
        let other = cluster.pair(0).into_iter().find(|store| *store != last).unwrap();
        [last, other].into_iter().for_each(|store| cluster.process(store).strike(Blow::PowerLoss));
        cluster.start(other);
        cluster.world.sleep(10 * SECOND).await;
        assert!(why_closed(cluster).await.is_some_and(|why| why.contains(&format!("waiting for {last}"))));
        cluster.start(last);
        save(&nodes[0], "after").await;
        audit(cluster, nodes).await;
    });
}

async fn why_closed(cluster: &Cluster) -> Option<String> {
    let devices = cluster.devices(&cluster.outside.env());
    let first = Labelled::first(&devices).await.unwrap();
    first.why_closed().await.unwrap()
}

/// All who knew of the later state are lost, or are paused since the snapshot. So only the standby can tell.
#[test]
fn a_lun_that_was_rolled_back_stays_closed() {
    for is_standby_paused in [false, true] {
        on_arrays(0..4, async |cluster, nodes| {
            cluster.exits();
            let (array, store, leader) = (cluster.array(0), holder(cluster, 0), cluster.leader().await);
            let standby = cluster.pair(0).into_iter().find(|it| *it != store && is_standby_paused);
            let paused = Vec::from_iter(cluster.servers().filter(|it| *it != leader.machine).chain(standby));
            paused.iter().for_each(|machine| cluster.process(*machine).strike(Blow::Pause(LONG)));
            let snapshot = array.snapshot();
            // The answers that the paused servers have yet to read must be from before.
            cluster.world.sleep(SECOND).await;
            save(&nodes[0], "later").await;
            cluster.world.sleep(3 * SECOND).await;

            nodes.iter().for_each(|node| node.process.strike(Blow::PowerLoss));
            [leader, cluster.process(store)].iter().for_each(|process| process.strike(Blow::PowerLoss));
            array.roll_back(snapshot);
            paused.iter().for_each(|machine| cluster.process(*machine).relieve());
            cluster.world.sleep(20 * SECOND).await;
            assert_ne!(array.holder(), Some(store));
            assert!(why_closed(cluster).await.is_some(), "an old disk is open");
        });
    }
}

/// Or a snapshot from before could be opened by the lost machine alone.
#[test]
fn a_successor_needs_the_word_of_one_server() {
    on_arrays(0..2, async |cluster, nodes| {
        let lost = cluster.servers().chain([holder(cluster, 0)]);
        lost.for_each(|machine| cluster.process(machine).strike(Blow::PowerLoss));
        cluster.world.sleep(10 * SECOND).await;
        assert!(why_closed(cluster).await.is_some());
        cluster.start(Machine::Server(1));
        save(&nodes[0], "after").await;
        audit(cluster, nodes).await;
    });
}

#[test]
fn random_faults_on_pairs_break_no_promise() {
    let batch = pass(0..24, shoal_sim::run_on_arrays);
    assert!(batch.marks.get(Mark::StoreFollowed) > 0);
}
