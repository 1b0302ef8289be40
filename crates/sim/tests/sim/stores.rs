//! Stores that come back with less than they had.

use shoal_node::Node;

use super::*;

/// Restarts a store on what `impostor` makes of an earlier copy of its disk. Everybody must refuse it
/// and say `why`; and with the true disk back, nothing synced is missing.
fn replace_a_disk(impostor: fn(Memory) -> Memory, why: &str) {
    for disk in 0..2 {
        play(0..3, Shape { disks: 2, ..small() }, async |cluster, [node]| {
            let earlier = Memory::clone(&cluster.medium(disk));
            let ino = tagged_file(&node, "file").await;
            for i in 0..8 {
                node.write(ino, i << 20, Blob(vec![1; 1 << 20].into())).await.unwrap();
                node.sync().await.unwrap();
            }
            assert!(cluster.exits().is_empty());
            let restart = |medium| {
                cluster.process(Machine::Store(disk)).strike(Blow::Kill);
                cluster.swap_medium(disk, medium);
                cluster.start(Machine::Store(disk));
            };
            let true_disk = Memory::clone(&cluster.medium(disk));
            restart(impostor(earlier));

            let read = cluster.promptly("a read", node.node.read(ino, 0, 8 << 20)).await;
            assert!(read.unwrap_err().to_string().contains(why));
            let failure = cluster.promptly("failing", node.node.failed()).await;
            assert!(failure.to_string().contains(why) && node.node.sync().await.is_err());
            cluster.world.sleep(30 * SECOND).await;
            let exits = cluster.exits();
            assert!(exits.len() == 2 && exits.iter().all(|exit| exit.contains(why)), "{exits:?}");
            // Nor is it served to one who never knew the true disk.
            let env = cluster.outside.env();
            assert!(Node::join(&env, cluster.devices(&env), "new", Settings::default()).await.is_err());

            restart(true_disk);
            cluster.servers().for_each(|server| cluster.start(server));
        });
    }
}

#[test]
fn a_store_that_comes_back_empty_is_refused() {
    replace_a_disk(|_| Memory::new(64 << 20), "came back empty");
}

#[test]
fn a_store_that_comes_back_rolled_back_is_refused() {
    replace_a_disk(|earlier| earlier, "rolled back");
}
