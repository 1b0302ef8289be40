//! Power cuts while the state is being written.

use shoal_env::Mark;
use shoal_format::superblock::{CheckpointIndex, SUPERBLOCK_OFFSETS};
use shoal_store::Store;

use super::*;

/// The disk just after each write of a superblock, until the next checkpoint is done.
async fn moments_of_a_checkpoint(cluster: &Cluster, node: &Client) -> Vec<Memory> {
    let leader = cluster.leader().await;
    let (before, mut moments) = (leader.count(Mark::Checkpoint), Vec::new());
    let is_over = || leader.count(Mark::Checkpoint) > before;
    let working = async {
        for i in (0..).take_while(|_| !is_over()) {
            tagged_file(node, &format!("f{i}")).await;
            node.sync().await.unwrap();
        }
    };
    let looking = async {
        let medium = cluster.medium(0);
        let superblocks = || SUPERBLOCK_OFFSETS.map(|offset| sector(&medium, offset));
        let mut seen = superblocks();
        while !is_over() {
            cluster.world.step().await;
            if std::mem::replace(&mut seen, superblocks()) != seen {
                moments.push(Memory::clone(&medium));
            }
        }
    };
    futures::join!(working, looking);
    moments
}

#[test]
fn one_superblock_is_in_doubt_at_a_time_and_never_names_a_checkpoint_that_is() {
    play(0..5, small(), async |cluster, [node]| {
        let (env, mut doubted) = (cluster.outside.env(), Vec::new());
        for moment in moments_of_a_checkpoint(cluster, &node).await {
            let fates = Vec::from_iter((0..16).map(|seed| moment.clone().lose_power(seed)));
            let is_in_doubt = |at: &u64| fates.iter().any(|fate| sector(fate, *at) != sector(&moment, *at));
            doubted.push(Vec::from_iter(SUPERBLOCK_OFFSETS.into_iter().filter(is_in_doubt)));
            for fate in fates {
                let store = Store::new(&env, Arc::new(fate)).await.unwrap();
                recover(&Volume::open(&[store.device()], Access::Observer, 0).await.unwrap()).await.unwrap();
            }
        }
        assert_eq!(doubted, SUPERBLOCK_OFFSETS.map(|offset| [offset]));
    });
}

/// In single sectors, an index of one block lists only half a mebibyte.
#[test]
fn an_index_that_outgrows_its_block_has_another_above_it() {
    let shape = Shape { settings: Settings::default(), disk_bytes: 128 << 20, ..small() };
    play(0..1, shape, async |cluster, [node]| {
        fragments::leave_single_sectors(cluster, &node).await;
        cluster.hold(shoal_server::Work::Merging, true);
        backlog::scatter(&node, 100).await;

        let (env, leader) = (cluster.outside.env(), cluster.leader().await);
        cluster.world.sleep(SECOND).await;
        let volume = Volume::open(&cluster.devices(&env), Access::Observer, 0).await.unwrap();
        let top = recover(&volume).await.unwrap().superblock.checkpoint[0];
        let top = volume.read_block(top, shoal_disk::Caching::Skip).await.unwrap();
        assert!(CheckpointIndex::decode(&top).unwrap().is_of_index);
        leader.strike(Blow::PowerLoss);
        cluster.check().await;
        cluster.hold(shoal_server::Work::Merging, false);
    });
}
