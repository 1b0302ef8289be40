//! A block of the index that is freed and reused, written again equal and at the same address, and reused once more.

use shoal_format::Ptr;
use shoal_node::Query;
use shoal_sim::model::Op;

use super::*;

/// For a root to come back. It does under most seeds, and the others show nothing.
const ROUNDS: usize = 400;

/// Gives the root of the index's only segment, if it has one.
async fn set_tagged(cluster: &Cluster, writer: &Client, ino: Ino, is_tagged: bool) -> Option<Ptr> {
    if is_tagged {
        writer.tag(ino, "a", "x").await.unwrap();
    } else {
        writer.call(Op::RemoveXattr { ino, name: "user.tag.a".into() }).await.unwrap();
    }
    writer.sync().await.unwrap();
    drained(cluster).await;
    let files = state(cluster).await.catalog.files;
    files.iter().flat_map(|file| file.segments()).map(|segment| segment.part.root).next()
}

#[test]
fn an_index_block_that_is_reused_twice_within_a_search_is_not_called_damaged() {
    let mut shape = small();
    (shape.settings.search_leader_matches, shape.settings.lease) = (0, 600 * SECOND);
    play(0..16, shape, async |cluster, [writer, reader]| {
        let (medium, searcher) = (cluster.medium(0), reader.process.machine);
        let file = tagged_file(&writer, "sought").await;
        let set = async |is_tagged| set_tagged(cluster, &writer, file, is_tagged).await;
        // Or the audit would have to wait out their long leases.
        let leave = async || assert_eq!(futures::join!(writer.leave(), reader.leave()), (Ok(()), Ok(())));
        let mut roots = Vec::new();
        let root = loop {
            assert_eq!(set(false).await, None);
            let root = set(true).await.unwrap();
            if roots.iter().filter(|earlier| **earlier == root).count() == 4 {
                break root;
            } else if roots.len() == ROUNDS {
                return leave().await;
            }
            roots.push(root);
        };
        let place = root.addr.offset() / SECTOR * SECTOR;
        let intact = sector(&medium, place);
        let reuse = async || {
            assert_eq!(set(false).await, None);
            if sector(&medium, place) == intact {
                let (mut reused, start) = (intact.clone(), (root.addr.offset() - place) as usize);
                reused[start..][..root.len as usize].fill(0xa5);
                medium.write(place, &reused).unwrap();
            }
        };

        // Each of its two snapshots has the root, and each read after one is held up.
        sever(cluster, searcher, cluster.stores());
        let mut search = reader.node.search(Query::tags([tag("a=x")]));
        let (hits, ()) = futures::join!(search.next(), async {
            cluster.world.sleep(SECOND).await;
            reuse().await;
            cluster.world.heal();
            sever(cluster, searcher, cluster.servers());
            while reader.process.count(shoal_env::Mark::SearchRestarted) == 0 {
                cluster.world.sleep(SECOND / 10).await;
            }
            let mut rounds = 0..ROUNDS;
            while set(true).await != Some(root) && rounds.next().is_some() {
                assert_eq!(set(false).await, None);
            }
            cluster.world.heal();
            sever(cluster, searcher, cluster.stores());
            cluster.world.sleep(10 * SECOND).await;
            reuse().await;
            cluster.world.heal();
        });
        assert!(!matches!(hits, Err(Error::Disk(_))), "a sound block was called damaged: {hits:?}");
        hits.unwrap();
        leave().await;
    });
}
