//! Released files. The model knows nothing of releasing, so every read is judged as if the data had never moved.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::BoxStream;
use rand::RngExt;
use shoal_env::Unread;
use shoal_node::Caller;
use shoal_sim::model::Op;

use super::*;

/// Each request takes a tenth of a second, and takes effect in the middle of that.
struct Bucket {
    cluster: std::sync::Weak<Cluster>,
    name: &'static str,
    objects: Arc<parking_lot::Mutex<BTreeMap<String, bytes::Bytes>>>,
    spoils: std::sync::atomic::AtomicBool,
    requests: parking_lot::Mutex<u64>,
}

impl Bucket {
    fn shared_by(cluster: &Arc<Cluster>, nodes: &[&Client]) -> Arc<Self> {
        Self::named("cold", cluster, nodes)
    }

    fn named(name: &'static str, cluster: &Arc<Cluster>, nodes: &[&Client]) -> Arc<Self> {
        let (objects, spoils, requests) = Default::default();
        let bucket = Arc::new(Self { cluster: Arc::downgrade(cluster), name, objects, spoils, requests });
        nodes.iter().for_each(|node| node.node.attach_bucket(bucket.clone(), b""));
        bucket
    }

    async fn request<T>(&self, work: impl FnOnce(&mut BTreeMap<String, bytes::Bytes>) -> T) -> T {
        let world = self.cluster.upgrade().unwrap().world.clone();
        *self.requests.lock() += 1;
        world.sleep(SECOND / 20).await;
        let outcome = work(&mut self.objects.lock());
        world.sleep(SECOND / 20).await;
        outcome
    }
}

#[async_trait::async_trait]
impl shoal_env::Bucket for Bucket {
    fn name(&self) -> std::result::Result<String, String> {
        Ok(self.name.into())
    }

    async fn put(&self, name: String, contents: bytes::Bytes) -> std::result::Result<(), String> {
        let mut contents = contents.to_vec();
        contents[0] ^= u8::from(self.spoils.load(std::sync::atomic::Ordering::Relaxed));
        self.request(|objects| objects.insert(name, contents.into())).await;
        Ok(())
    }

    async fn get(&self, name: String, bytes: Range<u64>) -> std::result::Result<bytes::Bytes, Unread> {
        let object = self.request(|objects| objects.get(&name).cloned()).await;
        Ok(object
            .ok_or(Unread::Missing("it has been pruned".into()))?
            .slice(bytes.start as usize..bytes.end as usize))
    }

    /// No version is kept, so that pruning too much shows.
    async fn get_deleted(&self, _: String, _: Range<u64>) -> std::result::Result<bytes::Bytes, Unread> {
        Err(Unread::Missing("it has been pruned".into()))
    }

    fn list(&self, _: String) -> BoxStream<'_, std::result::Result<(String, u64), String>> {
        let all =
            futures::stream::once(self.request(|objects| objects.clone())).flat_map(futures::stream::iter);
        all.map(|(name, object)| Ok((name, object.len() as u64))).boxed()
    }

    async fn keeps_versions(&self) -> Result<bool, String> {
        Ok(true)
    }

    async fn delete(&self, name: String) -> std::result::Result<(), String> {
        self.request(|objects| objects.remove(&name)).await;
        Ok(())
    }
}

async fn file_of(node: &Client, name: &str, len: u64) -> Ino {
    let (ino, mut random) = (tagged_file(node, name).await, node.judge.world.random());
    for at in (0..len).step_by(MIB as usize) {
        node.write(ino, at, Blob::noise(&mut random, MIB.min(len - at) as usize)).await.unwrap();
    }
    node.sync().await.unwrap();
    ino
}

/// `None` if the node dies first.
async fn shift(node: &Client, inos: &[Ino], releases: bool) -> Option<shoal_node::Result<shoal_node::Moved>> {
    let (own, inos) = (node.node.clone(), inos.to_vec());
    let moving = async move {
        if releases { own.release(&inos).await } else { own.stage(&inos, &Caller::ROOT).await }
    };
    node.process.run(moving).await
}

async fn prune(node: &Client) -> u64 {
    let own = node.node.clone();
    node.process.run(async move { own.prune().await }).await.unwrap().unwrap().objects
}

async fn empty_and_stage(node: &Client, ino: Ino) {
    for name in ["first", "second"] {
        node.call(Op::Unlink((Ino::ROOT, name.into()))).await.unwrap();
    }
    node.sync().await.unwrap();
    assert_eq!(shift(node, &[ino], false).await.unwrap().unwrap().files, 1);
}

async fn read_all(node: &Client, inos: &[Ino]) {
    for &ino in inos {
        node.call(Op::Read { ino, offset: 0, len: 4 * MIB }).await.unwrap();
    }
}

#[test]
fn files_read_right_whatever_strikes_while_they_are_moved_changed_and_pruned() {
    let settings = Settings { commit_interval: SECOND / 1000, trim_step_spans: 1, ..small().settings };
    play(
        0..12,
        Shape { settings, disk_bytes: 256 * MIB, ..small() },
        async |cluster, [writer, mut mover]| {
            let (bucket, mut random) =
                (Bucket::shared_by(cluster, &[&writer, &mover]), cluster.world.random());
            let (sizes, mut inos) = ([3000, 9000, 70_000, 2 * MIB + 77], Vec::new());
            for size in sizes {
                inos.push(file_of(&writer, &size.to_string(), size).await);
            }
            for round in 0..16 {
                let place = random.random_range(0..sizes.len());
                let [offset, len] = [(); 2].map(|()| random.random_range(1..sizes[place]));
                let (ino, noise) = (inos[place], Blob::noise(&mut random, len.min(9000) as usize));
                let releases = round % 3 != 2;
                let disturbing = async {
                    cluster.world.sleep(SECOND * random.random_range(0..220) / 1000).await;
                    match random.random_range(0..8) {
                        0 => mover.process.strike(Blow::Kill),
                        1 => mover.process.strike(Blow::Pause(40 * SECOND)),
                        _ => {}
                    }
                    match random.random_range(0..4) {
                        0 => drop(writer.call(Op::Resize { ino, size: offset }).await.unwrap()),
                        1 => drop(writer.call(Op::Punch { ino, offset, len }).await.unwrap()),
                        _ => writer.write(ino, offset, noise).await.unwrap(),
                    }
                    writer.sync().await.unwrap();
                    if releases {
                        prune(&writer).await;
                    }
                };
                match futures::join!(shift(&mover, &inos, releases), disturbing).0 {
                    Some(moved) => assert!(moved.unwrap().left.iter().all(|(left, _)| *left == ino)),
                    None => assert!(!mover.process.is_alive()),
                }
                if !mover.process.is_alive() {
                    mover = cluster.join(1).await.unwrap();
                    mover.node.attach_bucket(bucket.clone(), b"");
                }
                read_all(&mover, &inos).await;
            }
            // The marks of a release that was killed keep their objects until it is run again.
            for releases in [true, false] {
                assert_eq!(shift(&writer, &inos, releases).await.unwrap().unwrap().left, []);
            }
            assert!(prune(&writer).await > 0 && bucket.objects.lock().is_empty());
        },
    );
}

#[test]
fn a_file_that_changed_or_was_stored_wrong_is_kept_and_a_copy_prunes_nothing() {
    play(0..2, small(), async |cluster, [writer, mover, copy]| {
        let (bucket, ino) =
            (Bucket::shared_by(cluster, &[&writer, &mover]), file_of(&writer, "f", 9000).await);
        let (inos, changing) = ([ino], async {
            while bucket.objects.lock().is_empty() {
                cluster.world.sleep(SECOND / 1000).await;
            }
            writer.write(ino, 5, "new".into()).await.unwrap();
        });
        let moved = futures::join!(shift(&mover, &inos, true), changing).0.unwrap().unwrap();
        assert_eq!(
            (moved.files, moved.left),
            (0, vec![(ino, "it changed while it was being copied".into())])
        );

        bucket.spoils.store(true, std::sync::atomic::Ordering::Relaxed);
        let refusal = shift(&mover, &inos, true).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("reads back wrong"), "{refusal}");
        copy.node.attach_bucket(bucket.clone(), b"a copy");
        assert_eq!((prune(&copy).await, prune(&mover).await), (0, 2));
    });
}

#[test]
fn a_full_volume_releases_files_and_reads_those_that_it_has_no_room_for() {
    play(0..2, small(), async |cluster, [node]| {
        let (_bucket, inos) = (Bucket::shared_by(cluster, &[&node]), [file_of(&node, "f", 12 * MIB).await]);
        let piece = Blob::noise(&mut cluster.world.random(), MIB as usize);
        fill(&node, "first", &piece).await;
        assert_eq!(shift(&node, &inos, true).await.unwrap().unwrap().files, 1);
        assert!(fill(&node, "second", &piece).await >= 8 * MIB);
        let left = shift(&node, &inos, false).await.unwrap().unwrap().left;
        assert_eq!(left, [(inos[0], Error::NoSpace.to_string())]);
        node.call(Op::Open(inos[0])).await.unwrap();
        read_all(&node, &inos).await;
        empty_and_stage(&node, inos[0]).await;
    });
}

#[test]
fn a_read_succeeds_though_its_file_is_staged_and_pruned_while_it_waits() {
    play(0..2, small(), async |cluster, [mover, reader]| {
        let bucket = Bucket::shared_by(cluster, &[&mover, &reader]);
        let inos = [file_of(&mover, "f", 9000).await];
        assert_eq!(shift(&mover, &inos, true).await.unwrap().unwrap().files, 1);
        let (own, asked) = (reader.node.clone(), *bucket.requests.lock());
        let overtaking = async {
            while *bucket.requests.lock() == asked {
                cluster.world.sleep(SECOND / 1000).await;
            }
            reader.process.strike(Blow::Pause(40 * SECOND));
            assert_eq!(shift(&mover, &inos, false).await.unwrap().unwrap().files, 1);
            assert_eq!(prune(&mover).await, 1);
        };
        let reading = reader.process.run(async move { own.read(inos[0], 0, 9000).await });
        assert_eq!(futures::join!(reading, overtaking).0.unwrap().unwrap().len(), 9000);
        read_all(&reader, &inos).await;
    });
}

#[test]
fn a_silent_node_gives_up_what_it_was_staging_and_keeps_its_own_work() {
    let mut shape = small();
    (shape.settings.absence_timeout, shape.settings.lock_idle_time) = (120 * SECOND, LONG);
    // The staged bytes are in the open set, or in a commit on its way, with or without the node's own change.
    for (is_on_its_way, writes_first) in [(false, true), (true, true), (true, false)] {
        play(0..4, shape.clone(), async |cluster, [absent, other]| {
            let _bucket = Bucket::shared_by(cluster, &[&absent, &other]);
            let (cold, own) = (file_of(&other, "cold", 70_000).await, file_of(&absent, "own", 9000).await);
            assert_eq!(shift(&other, &[cold], true).await.unwrap().unwrap().files, 1);
            let write = async || absent.write(own, 0, Blob(vec![7; 4096].into())).await.unwrap();
            if writes_first {
                write().await;
            }
            let node = absent.node.clone();
            absent.process.run(async move { node.stage_to_read(cold).await }).await.unwrap().unwrap();
            sever(cluster, absent.process.machine, cluster.servers());
            let syncing = futures::future::OptionFuture::from(is_on_its_way.then(|| absent.sync()));
            let (synced, ()) = futures::join!(syncing, async {
                if !writes_first {
                    cluster.world.sleep(SECOND / 10).await;
                    write().await;
                }
                read_all(&other, &[cold]).await;
                other.write(cold, 9, "theirs".into()).await.unwrap();
                cluster.world.heal();
            });
            assert_eq!((synced.unwrap_or(Ok(())), absent.sync().await), (Ok(()), Ok(())));
            assert_eq!(cluster.world.count(shoal_env::Mark::ChoresDropped), 1);
            for node in [&absent, &other] {
                read_all(node, &[cold, own]).await;
            }
            assert_eq!(shift(&absent, &[cold], false).await.unwrap().unwrap().files, 1);
        });
    }
}

#[test]
fn of_two_buckets_only_one_has_files_at_any_time() {
    play(0..24, small(), async |cluster, nodes: [Client; 2]| {
        let [first, second] = &nodes;
        let _buckets = [Bucket::named("one", cluster, &[first]), Bucket::named("two", cluster, &[second])];
        let inos = [[file_of(first, "f", 9000).await], [file_of(second, "g", 9000).await]];
        let outcomes = futures::join!(shift(first, &inos[0], true), async {
            cluster.world.sleep(SECOND * cluster.world.random().random_range(0..300) / 1000).await;
            shift(second, &inos[1], true).await
        });
        let (winner, refusal) = match outcomes {
            (Some(Ok(moved)), Some(Err(why))) if moved.files == 1 => (0, why),
            (Some(Err(why)), Some(Ok(moved))) if moved.files == 1 => (1, why),
            outcomes => panic!("{outcomes:?}"),
        };
        assert!(refusal.to_string().contains("name the same bucket"), "{refusal}");
        for (place, releases) in [(winner, false), (1 - winner, true), (1 - winner, false)] {
            assert_eq!(shift(&nodes[place], &inos[place], releases).await.unwrap().unwrap().files, 1);
        }
    });
}

#[test]
fn two_names_for_one_bucket_release_side_by_side() {
    play(0..12, small(), async |cluster, nodes: [Client; 2]| {
        let [first, second] = &nodes;
        let one = Bucket::named("one", cluster, &[first]);
        let (objects, (spoils, requests)) = (one.objects.clone(), Default::default());
        let other = Bucket { cluster: Arc::downgrade(cluster), name: "two", objects, spoils, requests };
        second.node.attach_bucket(Arc::new(other), b"");
        let release = async |node: &Client, name: &str| {
            let mut inos = Vec::new();
            for round in 0..4 {
                for nth in 0..3 {
                    inos.push(file_of(node, &format!("{name}{round}{nth}"), 9000).await);
                }
                assert_eq!(shift(node, &inos, true).await.unwrap().unwrap().files, 3);
            }
            assert_eq!(shift(node, &inos, false).await.unwrap().unwrap().files, 12);
        };
        futures::join!(release(first, "f"), release(second, "g"));
    });
}

#[test]
fn a_copy_of_the_bucket_is_refused_while_it_lacks_any_object() {
    play(0..4, small(), async |cluster, [first, second]| {
        let (old, new) =
            (Bucket::named("old", cluster, &[&first]), Bucket::named("new", cluster, &[&second]));
        let mut released = Vec::new();
        for (name, len) in [("small", 9000), ("large", 9 * MIB), ("kept", 9000), ("kept too", 9000)] {
            let ino = file_of(&first, name, len).await;
            assert_eq!(shift(&first, &[ino], true).await.unwrap().unwrap().files, 1);
            released.push(ino);
            if name.starts_with("kept") {
                let own = first.node.clone();
                first.process.run(async move { own.create_snapshot(name).await }).await.unwrap().unwrap();
                assert_eq!(shift(&first, &[ino], false).await.unwrap().unwrap().files, 1);
            }
        }
        let inos = [file_of(&second, "next", 9000).await];
        let all = old.objects.lock().clone();
        assert_eq!(all.len(), 5);
        for lacking in all.keys() {
            new.objects.lock().clone_from(&all);
            new.objects.lock().remove(lacking);
            let refusal = shift(&second, &inos, true).await.unwrap().unwrap_err().to_string();
            assert!(refusal.contains(lacking), "{refusal}");
        }
        new.objects.lock().clone_from(&all);
        assert_eq!(shift(&second, &inos, true).await.unwrap().unwrap().files, 1);
        shift(&first, &[file_of(&first, "late", 9000).await], true).await.unwrap().unwrap_err();
        released.extend(inos);
        assert_eq!(shift(&second, &released, false).await.unwrap().unwrap().files, 3);
    });
}

#[test]
fn a_file_that_was_half_staged_when_the_volume_filled_is_released_unless_it_has_changed() {
    for is_changed in [false, true] {
        play(0..2, small(), async |cluster, [node]| {
            let (bucket, ino) = (Bucket::shared_by(cluster, &[&node]), file_of(&node, "f", 12 * MIB).await);
            assert_eq!(shift(&node, &[ino], true).await.unwrap().unwrap().files, 1);
            let (name, second) = bucket.objects.lock().pop_last().unwrap();
            assert_eq!(shift(&node, &[ino], false).await.unwrap().unwrap().left.len(), 1);
            bucket.objects.lock().insert(name, second);
            if is_changed {
                node.write(ino, 3 * MIB, "new".into()).await.unwrap();
            }
            let piece = Blob::noise(&mut cluster.world.random(), MIB as usize);
            fill(&node, "first", &piece).await;
            let moved = shift(&node, &[ino], true).await.unwrap().unwrap();
            assert_eq!((moved.files, moved.left.len()), if is_changed { (0, 1) } else { (1, 0) });
            assert!(fill(&node, "second", &piece).await >= 5 * MIB || is_changed);
            node.call(Op::Read { ino, offset: 0, len: 12 * MIB }).await.unwrap();
            empty_and_stage(&node, ino).await;
        });
    }
}
