//! Revoking a machine's key. Here each end is taken at its word for which key it has; `e2e/keys.rs` has real TLS.

use shoal_env::{Env, Side, handshake};
use shoal_format::Incarnation;
use shoal_format::machine_keys::{KeyId, KeyOrder};
use shoal_format::wire::Order;
use shoal_sim::World;

use super::*;

/// A machine that runs no node, and so keeps trying whatever it is told.
const LOST: Machine = Machine::Node(9);
const KEYED: [Machine; 6] =
    [LOST, Machine::Node(0), Machine::Node(1), Machine::Server(0), Machine::Server(1), Machine::Store(1)];

fn key(machine: Machine) -> KeyId {
    KeyId(1 + KEYED.iter().position(|it| *it == machine).unwrap() as u64)
}

/// The scenario gets a process on the lost machine.
fn play_with_keys(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Arc<Cluster>, Env, u64)) {
    shoal_sim::show_logs("off");
    for seed in seeds {
        let prepare = |world: &World| world.keys.lock().extend(KEYED.map(|machine| (machine, key(machine))));
        let outcome =
            Cluster::run_prepared(seed, Shape { disks: 2, ..shape.clone() }, prepare, async |cluster| {
                for machine in KEYED {
                    let issue = KeyOrder::Issue { id: key(machine), name: machine.to_string() };
                    cluster.order(Order::Keys(issue)).await.unwrap();
                }
                scenario(cluster, cluster.world.boot(LOST, |_| ()).env(), seed).await;
                let nodes = cluster.processes().into_iter().filter(|p| matches!(p.machine, Machine::Node(_)));
                nodes.for_each(|node| node.strike(Blow::Kill));
                cluster.audit().await;
            });
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
}

async fn revoke(cluster: &Cluster, machine: Machine) -> Result<(), String> {
    let env = cluster.outside.env();
    let revoked =
        shoal_node::revoke_key(&env, &cluster.devices(&env), &machine.to_string(), 30 * SECOND).await;
    revoked.map_err(|error| error.to_string())
}

async fn store_refuses(env: &Env, store: Machine) -> bool {
    loop {
        match shoal_disk::device(env, &store.to_string()).open(Access::Observer).await {
            Err(shoal_disk::Error::Unreachable { .. }) => env.sleep(SECOND / 100).await,
            opened => return opened.is_err_and(|error| error.to_string().contains("revoked")),
        }
    }
}

async fn server_answers(env: &Env, server: Machine) -> bool {
    let greeting = async {
        let stream = env.secure(env.connect(&server.to_string()).await?, Side::Client).await?;
        handshake::as_client(env, stream).await.map(drop)
    };
    env.timeout(10 * SECOND, greeting).await.expect("it accepts connections").is_ok()
}

#[test]
fn a_revoked_key_stays_out_whoever_dies_meanwhile() {
    play_with_keys(0..24, small(), async |cluster, lost, seed| {
        let node = cluster.join(0).await.unwrap();
        tagged_file(&node, "before").await;
        let open = shoal_disk::device(&lost, "store-1").open(Access::Observer).await.unwrap();
        open.read(0, 512).await.unwrap();
        let leader = cluster.leader().await.machine;
        assert!(server_answers(&lost, leader).await);

        let victim = cluster.process([leader, Machine::Store(0), Machine::Store(1)][seed as usize % 3]);
        victim.strike_later(None, seed as u32 / 3 * 2, Blow::PowerLoss);
        let reviving = async {
            while victim.is_alive() {
                cluster.world.sleep(SECOND / 10).await;
            }
            cluster.start(victim.machine);
        };
        let revoking = async {
            while revoke(cluster, LOST).await.is_err() {
                cluster.world.sleep(SECOND).await;
            }
            assert!(open.read(0, 512).await.is_err());
        };
        cluster.promptly("revoking", futures::future::join(revoking, reviving)).await;

        // With no leader to remind them.
        cluster.servers().for_each(|server| cluster.process(server).strike(Blow::PowerLoss));
        for store in cluster.stores() {
            restart(cluster, store);
            assert!(store_refuses(&lost, store).await);
        }
        cluster.servers().for_each(|server| cluster.start(server));
        assert!(!server_answers(&lost, cluster.leader().await.machine).await);
        let added = cluster.new_store(64 * MIB);
        cluster.add_disk(added).await.unwrap();
        cluster.world.sleep(SECOND).await;
        assert!(store_refuses(&lost, added).await);
        node.read_everything().await.unwrap();
    });
}

#[test]
fn a_store_that_was_down_hears_from_the_next_leader() {
    play_with_keys(0..3, small(), async |cluster, lost, _| {
        let leader = cluster.leader().await.machine;
        cluster.process(Machine::Store(1)).strike(Blow::PowerLoss);
        assert!(revoke(cluster, LOST).await.unwrap_err().contains("store-1 doesn't answer"));
        assert!(store_refuses(&lost, Machine::Store(0)).await && !server_answers(&lost, leader).await);

        restart(cluster, leader);
        restart(cluster, Machine::Store(0));
        cluster.start(Machine::Store(1));
        cluster.until("it is recorded", |status| status.keys.revoked().eq([key(LOST)])).await;
        cluster.world.sleep(SECOND).await;
        assert!(store_refuses(&lost, Machine::Store(1)).await);
    });
}

#[test]
fn standbys_that_answer_searches_or_grant_locks_refuse_it_too() {
    let mut locking = small();
    locking.settings.leader_locks_per_s = 0;
    for shape in [followers::always(), locking] {
        play_with_keys(0..2, shape, async |cluster, lost, _| {
            let (node, leader) = (cluster.join(0).await.unwrap(), cluster.leader().await.machine);
            let standby = cluster.servers().find(|server| *server != leader).unwrap();
            let on_duty = async || match cluster.shape.settings.leader_locks_per_s {
                0 => _ = cluster.until("spread", |status| status.lock_servers.len() == 1).await,
                _ => _ = followers::go_to_standby(cluster, &node).await,
            };
            on_duty().await;
            assert!(server_answers(&lost, standby).await);
            revoke(cluster, LOST).await.unwrap();
            cluster.world.sleep(2 * SECOND).await;
            assert!(!server_answers(&lost, standby).await);
            restart(cluster, standby);
            cluster.world.sleep(30 * SECOND).await;
            on_duty().await;
            assert!(!server_answers(&lost, standby).await);
        });
    }
}

#[test]
fn a_revoked_node_and_a_revoked_leader_end_and_the_rest_go_on() {
    play_with_keys(0..4, small(), async |cluster, _, _| {
        let (revoked, other) = (cluster.join(0).await.unwrap(), cluster.join(1).await.unwrap());
        let ino = tagged_file(&revoked, "synced").await;
        revoked.sync().await.unwrap();
        let status = cluster.until("all are there", |status| status.processes.len() == 6).await;
        let who: Incarnation = status.members[0].incarnation;
        cluster.judge.model.lock().evicted.insert(who);
        revoke(cluster, Machine::Node(0)).await.unwrap();
        other.write(ino, 0, "changed".into()).await.unwrap();
        cluster.promptly("failing", revoked.node.failed()).await;
        assert!(revoked.node.env().is_revoked());
        assert_eq!(cluster.until("led", |_| true).await.term, status.term);

        assert!(revoke(cluster, Machine::Store(1)).await.unwrap_err().contains("the store at store-1 uses"));
        let (first, _) = (cluster.leader().await.machine, cluster.exits());
        revoke(cluster, first).await.unwrap();
        let second = cluster.leader().await.machine;
        assert!(second != first && cluster.exits().concat().contains("revoked"), "{:?}", cluster.exits());
        assert!(revoke(cluster, second).await.unwrap_err().contains("the only running server"));
        other.read_everything().await.unwrap();
        cluster.world.keys.lock().remove(&first);
        cluster.start(first);
    });
}
