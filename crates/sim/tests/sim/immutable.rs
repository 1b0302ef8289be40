//! `chattr +i` through the library, and against an `open` that could lead to stores. `e2e/posix/immutable.py` has the mounts.

use shoal_node::{New, Retag, Tagger, Use};

use super::*;

#[test]
fn of_protecting_and_opening_for_stores_at_most_one_succeeds() {
    let outcomes = parking_lot::Mutex::new(std::collections::BTreeSet::new());
    play(0..4, small(), async |cluster, [protector, opener]| {
        for round in 0..60 {
            let ino = protector.node.create(Ino::ROOT, b"file", New::file(0o644)).await.unwrap().ino;
            opener.node.open(ino).await.unwrap();
            let protecting = async {
                cluster.world.sleep(SECOND / 1000).await;
                protector.node.set_immutable(ino, true).await
            };
            let opening = async {
                cluster.world.sleep(SECOND / 200_000 * round * round).await;
                opener.node.begin_use(ino, Use::Mapping).await
            };
            let (protected, opened) = futures::join!(protecting, opening);
            match (&protected, &opened) {
                (Ok(()), Err(Error::NotPermitted)) | (Err(Error::TextBusy), Ok(_)) => {}
                _ => panic!("round {round}: {protected:?}, {:?}", opened.map(drop)),
            }
            assert_eq!(opener.node.is_immutable(ino).await, Ok(protected.is_ok()));
            outcomes.lock().insert(protected.is_ok());
            opener.node.set_immutable(ino, false).await.unwrap();
            drop(opened);
            opener.node.close(ino);
            opener.node.unlink(Ino::ROOT, b"file").await.unwrap();
        }
        opener.node.sync().await.unwrap();
    });
    assert_eq!(outcomes.lock().len(), 2);
}

#[test]
fn the_library_is_refused_on_every_node_and_after_a_failover() {
    play(0..2, small(), async |cluster, [first, second]| {
        let ino = tagged_file(&first, "raw").await;
        for ino in [ino, Ino::ROOT] {
            first.node.set_immutable(ino, true).await.unwrap();
        }
        first.sync().await.unwrap();
        restart(cluster, cluster.leader().await.machine);
        let retag = Retag { set: vec![tag("a=y")], ..Retag::default() };
        for Client { node, .. } in [&first, &second] {
            let outcomes = [
                node.write(ino, 0, b"x").await,
                node.append(ino, b"x").await,
                node.punch_hole(ino, 0, 1).await,
                node.set_tag(ino, b"a", b"y").await,
                node.retag(&[ino], &retag, &Tagger::ROOT).await.unwrap().remove(0).map(drop),
                node.unlink(Ino::ROOT, b"raw").await,
                node.create(Ino::ROOT, b"new", New::file(0o644)).await.map(drop),
            ];
            assert!(outcomes.iter().all(|it| *it == Err(Error::NotPermitted)), "{outcomes:?}");
        }
        second.read_everything().await.unwrap();
        for ino in [ino, Ino::ROOT] {
            second.node.set_immutable(ino, false).await.unwrap();
        }
        first.write(ino, 0, "new".into()).await.unwrap();
        second.sync().await.unwrap();
    });
}
