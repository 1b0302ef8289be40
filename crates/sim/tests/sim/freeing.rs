//! Space that is freed all over a large free tree, on a slow network.

use rand::seq::SliceRandom;
use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

const FRAGMENTS: u64 = 8000;
const FREED: usize = 6000;
const FREED_PER_S: usize = 250;

/// All is scaled down: the tree has hundreds of leaves, and a settlement may take 16 of them.
#[test]
fn scattered_frees_take_few_round_trips_and_share_the_leaves_that_they_rewrite() {
    let settings =
        Settings { page_bytes: 256, pool_extents: 64, backlog_extents: 16 << 10, ..Settings::default() };
    let physics = Physics { network_delay: Duration::from_millis(10), ..Physics::default() };
    let shape = Shape { settings, physics, disks: 4, disk_bytes: 4 << 30, ..small() };
    play(0..1, shape, async |cluster, [node]| {
        let (kept, doomed) = (tagged_file(&node, "kept").await, tagged_file(&node, "doomed").await);
        let data = Blob(vec![7; SECTOR as usize].into());
        for sector in 1..=FRAGMENTS {
            node.write(kept, sector * SECTOR, data.clone()).await.unwrap();
            node.write(doomed, sector * SECTOR, data.clone()).await.unwrap();
        }
        node.sync().await.unwrap();
        node.call(Op::Unlink((Ino::ROOT, "doomed".into()))).await.unwrap();
        node.sync().await.unwrap();
        cluster.world.sleep(60 * SECOND).await;
        // The next leader has none of the tree in its cache.
        restart(cluster, cluster.leader().await.machine);
        node.sync().await.unwrap();

        let marks = [Mark::Settlement, Mark::ExtentsSettled, Mark::FreeTreeWaits, Mark::FreeTreeBytes];
        let before = marks.map(|mark| cluster.world.count(mark));
        let mut sectors = Vec::from_iter(1..=FRAGMENTS);
        sectors.shuffle(&mut cluster.world.random());
        for some in sectors[..FREED].chunks(FREED_PER_S) {
            let second = cluster.world.sleep(SECOND);
            for sector in some {
                node.write(kept, sector * SECTOR, data.clone()).await.unwrap();
            }
            node.sync().await.unwrap();
            second.await;
        }
        cluster.world.sleep(20 * SECOND).await;
        let [settlements, extents, waits, bytes] =
            std::array::from_fn(|at| cluster.world.count(marks[at]) - before[at]);
        assert!(extents > FREED as u64 * 9 / 10, "{extents} were settled");
        assert!(bytes / SECTOR < FREED as u64 / 4, "{} pages were written", bytes / SECTOR);
        assert!(waits < settlements * 3 / 2, "{waits} round trips in {settlements} settlements");
        assert!(state(cluster).await.accounts.resting.len() < 200);
    });
}
