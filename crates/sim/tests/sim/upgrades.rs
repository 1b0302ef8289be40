//! Rolling upgrades. Every process runs today's code, but some say that they are of the release before.

use shoal_format::limits::PROTOCOL_VERSION;
use shoal_format::release::Release;
use shoal_format::wire::Order;
use shoal_node::Node;
use shoal_sim::World;

use super::*;

const SERVICES: [Machine; 4] = [Machine::Store(0), Machine::Store(1), Machine::Server(0), Machine::Server(1)];
const NODES: [Machine; 2] = [Machine::Node(0), Machine::Node(1)];

fn old() -> Release {
    Release { protocol: PROTOCOL_VERSION - 1, version: "old".into(), ..new() }
}

fn new() -> Release {
    Release { protocol: PROTOCOL_VERSION, oldest_protocol: PROTOCOL_VERSION - 1, version: "new".into() }
}

/// On a volume that the old release has made, and that these machines still run.
fn play_from_old(seeds: Range<u64>, behind: &[Machine], scenario: impl AsyncFn(&Arc<Cluster>, u64)) {
    shoal_sim::show_logs("off");
    for seed in seeds {
        let prepare = |world: &World| {
            let installed = &mut *world.installed.lock();
            installed.extend(SERVICES.iter().chain(&NODES).map(|machine| (*machine, new())));
            installed.extend(behind.iter().chain([&Machine::Outside]).map(|machine| (*machine, old())));
        };
        let outcome = Cluster::run_prepared(seed, Shape { disks: 2, ..small() }, prepare, async |cluster| {
            scenario(cluster, seed).await
        });
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
}

async fn upgrade(cluster: &Cluster) -> Result<(), String> {
    cluster.order(Order::Upgrade(new())).await.map_err(|error| error.to_string())
}

async fn reinstall(cluster: &Arc<Cluster>, nodes: &mut [Client; 2], machine: Machine, release: Release) {
    cluster.world.installed.lock().insert(machine, release);
    let Machine::Node(index) = machine else { return restart(cluster, machine) };
    nodes[index].process.strike(Blow::Kill);
    nodes[index] = cluster.join(index).await.unwrap();
    cluster.until("it is fenced", |status| status.processes.len() == 6).await;
}

#[test]
fn processes_restart_in_any_order_and_the_last_old_one_holds_the_upgrade_back() {
    let all = [&SERVICES[..], &NODES].concat();
    play_from_old(0..12, &all, async |cluster, seed| {
        let mut nodes = [cluster.join(0).await.unwrap(), cluster.join(1).await.unwrap()];
        let mut order = all.clone();
        order.rotate_left(seed as usize % all.len());
        order[..5].sort_by_cached_key(|_| cluster.outside.env().random());
        // The first is put back once, before the last has its turn.
        let steps = order[..5].iter().map(|machine| (*machine, new()));
        let steps = steps.chain([(order[0], old()), (order[0], new())]);
        for (step, (machine, release)) in steps.enumerate() {
            tagged_file(&nodes[step % 2], &format!("f{step}")).await;
            reinstall(cluster, &mut nodes, machine, release).await;
            nodes[step % 2].sync().await.unwrap();
            nodes[1 - step % 2].search(tag("a=x")).await.unwrap();
        }
        // Just after a failover, when the leader has yet to hear from anybody.
        restart(cluster, cluster.leader().await.machine);
        let refusal = upgrade(cluster).await.unwrap_err();
        assert!(refusal.contains(&format!(" {}; restart", order[5])), "{refusal}");
        assert_eq!(cluster.until("it answers", |_| true).await.upgraded_to, old());

        reinstall(cluster, &mut nodes, order[5], new()).await;
        cluster.until("all are new", |it| it.processes.iter().all(|it| it.release == Some(new()))).await;
        upgrade(cluster).await.unwrap();
        restart(cluster, cluster.leader().await.machine);
        let status = cluster.until("all are back", |it| it.processes.len() == 6 && !it.recovering).await;
        assert_eq!((status.upgraded_to, status.can_upgrade), (new(), false));
        assert!(status.processes.iter().all(|process| process.release == Some(new())));
        nodes[0].read_everything().await.unwrap();
        nodes.iter().for_each(|node| node.process.strike(Blow::Kill));
        cluster.audit().await;
    });
}

#[test]
fn an_old_node_that_joins_during_the_upgrade_prevents_it_or_is_refused() {
    let outcomes = std::sync::Mutex::new([0; 2]);
    play_from_old(0..60, &NODES, async |cluster, seed| {
        cluster.world.sleep(10 * SECOND).await;
        let env = cluster.world.boot(Machine::Node(0), drop).env();
        let joining = async {
            let joined = Node::join(&env, cluster.devices(&env), "old", small().settings).await;
            joined.inspect_err(|why| assert!(why.to_string().contains("needs release new"), "{why}"))
        };
        let upgrading = async {
            cluster.world.sleep(cluster.shape.physics.network_delay * seed as u32 / 20).await;
            upgrade(cluster).await
        };
        let head_start = cluster.world.sleep(3 * cluster.shape.physics.network_delay);
        let (joined, upgraded) = futures::join!(async { (head_start.await, joining.await).1 }, upgrading);
        assert_ne!(joined.is_ok(), upgraded.is_ok());
        outcomes.lock().unwrap()[usize::from(upgraded.is_ok())] += 1;
    });
    assert!(outcomes.lock().unwrap().iter().all(|count| *count >= 5), "{outcomes:?}");
}

#[test]
fn a_node_that_the_new_leader_has_not_heard_from_holds_the_upgrade_back_until_it_is_fenced() {
    play_from_old(0..3, &NODES[..1], async |cluster, _| {
        let (node, other) = (cluster.join(0).await.unwrap(), cluster.join(1).await.unwrap());
        node.process.strike(Blow::Pause(LONG));
        restart(cluster, cluster.leader().await.machine);
        assert!(upgrade(cluster).await.unwrap_err().contains("can't tell which release runs on node node-0"));
        cluster.until("it is fenced", |status| !status.recovering).await;
        upgrade(cluster).await.unwrap();
        let status = other.node.status().await.unwrap();
        assert!(status.processes.iter().all(|process| process.release == Some(new())));
    });
}

#[test]
fn an_old_server_that_is_started_after_the_upgrade_ends_and_says_why() {
    play_from_old(0..2, &[], async |cluster, _| {
        upgrade(cluster).await.unwrap();
        let status = cluster.status().await.unwrap();
        let standby = cluster.servers().find(|server| server.to_string() != status.leader).unwrap();
        assert!(cluster.exits().is_empty());
        cluster.world.installed.lock().insert(standby, old());
        restart(cluster, standby);
        cluster.world.sleep(5 * SECOND).await;
        assert!(cluster.exits().concat().contains("needs release new"));
        assert_eq!(cluster.status().await.unwrap().term, status.term);
    });
}
