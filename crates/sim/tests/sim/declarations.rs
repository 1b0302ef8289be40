//! Hellos with so many locks that a new leader needs several leases to enter them (H270).

use shoal_env::Mark;
use shoal_node::{Family, FileLock, LockOwner};
use shoal_sim::Process;

use super::*;

const RANGES: u64 = 30_000;
/// What a step of a declaration is made to cost.
const STEP: Duration = Duration::from_millis(55);

fn byte(ino: Ino, number: u64) -> FileLock {
    let owner = LockOwner { ino, family: Family::Fcntl, id: 1 };
    FileLock { owner, pid: 1, bytes: 2 * number..2 * number + 1, exclusive: true }
}

/// Gives the last lock that it took.
async fn lock_many(client: &Client, name: &str) -> FileLock {
    let (ino, node) = (tagged_file(client, name).await, client.node.clone());
    client.sync().await.unwrap();
    let locking = async move {
        for number in 0..RANGES {
            node.try_lock(byte(ino, number), 0).await.unwrap();
        }
    };
    client.process.run(locking).await.unwrap();
    byte(ino, RANGES - 1)
}

/// Kills the leader, and runs `work` under a slow successor. `after_step` is told how many steps that one has taken.
async fn fail_over(cluster: &Cluster, after_step: impl Fn(&Process, u64), work: impl Future<Output = ()>) {
    let first = cluster.leader().await;
    let second = cluster.process(cluster.servers().find(|server| *server != first.machine).unwrap());
    first.strike(Blow::Kill);
    let slowing = async {
        let (mut steps, began) = (0, cluster.world.elapsed());
        while cluster.world.elapsed() - began < 40 * SECOND {
            cluster.world.step().await;
            if second.count(Mark::LongDeclarationStep) > steps {
                steps += 1;
                second.strike(Blow::Pause(STEP));
                after_step(&second, steps);
            }
        }
        panic!("the failover doesn't end");
    };
    futures::future::select(Box::pin(work), Box::pin(slowing)).await;
}

#[test]
fn each_node_declares_once_however_long_it_takes_and_only_a_dead_one_is_fenced() {
    play(0..3, small(), async |cluster, [one, two, three, four, dead]| {
        let (nodes, mut held) = ([one, two, three, four], Vec::new());
        for (number, node) in nodes.iter().enumerate() {
            held.push(lock_many(node, &number.to_string()).await);
        }
        dead.process.strike(Blow::PowerLoss);
        let began = cluster.world.elapsed();
        let trying = async {
            for (node, others) in nodes.iter().zip(held.iter().cycle().skip(1)) {
                assert!(!node.lock(others.clone(), None).await.unwrap());
            }
        };
        fail_over(cluster, |_, _| (), trying).await;
        assert!(cluster.world.elapsed() - began > 3 * cluster.shape.settings.lease);
        let counts = [Mark::LocksRedeclared, Mark::SteppedAside, Mark::NodeFenced];
        assert_eq!(counts.map(|mark| cluster.world.count(mark)), [4, 0, 1]);
    });
}

#[test]
fn a_node_whose_long_hellos_all_fail_is_fenced() {
    play(0..3, small(), async |cluster, [holder, other, _third]| {
        let held = lock_many(&holder, "file").await;
        let reset = |leader: &Process, steps| {
            if steps % 10 == 0 {
                cluster.world.reset_between(leader.machine, holder.process.machine);
            }
        };
        fail_over(cluster, reset, async { assert!(other.lock(held, None).await.unwrap()) }).await;
        assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
    });
}
