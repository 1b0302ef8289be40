//! Leaders that were started with different leases.

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

const LONGER: Duration = Duration::from_secs(20);

fn shape() -> Shape {
    let mut shape = Shape { servers: 1, ..small() };
    shape.settings.lock_idle_time = LONG;
    shape
}

/// Replaces the one server, and waits until the new one leads.
async fn lead_with(cluster: &Arc<Cluster>, lease: Duration) {
    cluster.configure(Machine::Server(0), Settings { lease, ..shape().settings });
    restart(cluster, Machine::Server(0));
    cluster.leader().await;
}

/// A file that `reader` has cached, under a lease that is longer than the volume was made with.
async fn cached_for_long(cluster: &Arc<Cluster>, reader: &Client, writer: &Client) -> Ino {
    reader.mount();
    let ino = tagged_file(writer, "file").await;
    lead_with(cluster, LONGER).await;
    cluster.world.sleep(3 * SECOND).await;
    reader.call(Op::Stat(ino)).await.unwrap();
    assert!(reader.node.lease().0 > reader.node.env().now() + LONGER / 2);
    ino
}

/// The reader's lease must be over by the write. The model judges the reader when it wakes.
async fn overwrite(cluster: &Cluster, ino: Ino, reader: &Client, writer: &Client) {
    writer.write(ino, 100, "new".into()).await.unwrap();
    assert!(reader.node.lease().0 <= reader.node.env().now());
    writer.sync().await.unwrap();
    assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
    reader.process.relieve();
    reader.call(Op::Stat(ino)).await.unwrap();
}

#[test]
fn a_longer_lease_is_waited_out_by_however_many_successors() {
    for successors in 1..=3 {
        play(0..5, shape(), async |cluster, [reader, writer]| {
            let ino = cached_for_long(cluster, &reader, &writer).await;
            reader.process.strike(Blow::Pause(LONG));
            for _ in 0..successors {
                lead_with(cluster, SECOND).await;
                cluster.world.sleep(2 * SECOND).await;
            }
            overwrite(cluster, ino, &reader, &writer).await;
        });
    }
}

#[test]
fn a_longer_lease_counts_though_its_node_has_greeted_the_successor() {
    play(0..5, shape(), async |cluster, [reader, writer]| {
        let ino = cached_for_long(cluster, &reader, &writer).await;
        lead_with(cluster, SECOND).await;
        cluster.until("recovered", |status| !status.recovering).await;
        reader.process.strike(Blow::Pause(LONG));
        overwrite(cluster, ino, &reader, &writer).await;
    });
}

#[test]
fn a_longer_lease_is_forgotten_once_it_is_over() {
    play(0..5, shape(), async |cluster, [_node]| {
        lead_with(cluster, LONGER).await;
        lead_with(cluster, SECOND).await;
        cluster.world.sleep(LONGER / 2).await;
        assert_eq!(state(cluster).await.accounts.longest_lease, LONGER);
        cluster.world.sleep(LONGER).await;
        assert_eq!(state(cluster).await.accounts.longest_lease, SECOND);
    });
}

#[test]
fn a_node_keeps_a_lease_that_is_shorter_than_its_own_heartbeat() {
    play(0..5, shape(), async |cluster, []| {
        let slow = Settings { heartbeat: 10 * SECOND, lease: 60 * SECOND, ..shape().settings };
        cluster.configure(Machine::Node(0), slow);
        let node = cluster.join(0).await.unwrap();
        cluster.world.sleep(11 * SECOND).await;
        for _ in 0..30 {
            assert!(node.node.lease().0 > node.node.env().now());
            cluster.world.sleep(SECOND).await;
        }
    });
}
