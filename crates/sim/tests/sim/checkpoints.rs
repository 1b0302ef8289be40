//! Power cuts while the state is being written.

use shoal_env::Mark;
use shoal_format::superblock::SUPERBLOCK_OFFSETS;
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
