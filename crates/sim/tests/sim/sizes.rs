//! A program that links the library appends to a file that a kernel follows. Here the scenario itself plays that kernel.

use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, join3, ready};
use shoal_env::{Lane, Mark};
use shoal_node::{Node, OuterCache, Revocation};
use shoal_sim::model::Op;

use super::*;

/// Is slow to take a size in, and looks at the root directory first, as a mount may.
#[derive(Clone)]
struct Kernel(Node, Arc<AtomicU64>, Duration);

impl OuterCache for Kernel {
    fn revoke(&self, revocation: Revocation) {
        self.0.env().detach(Lane::Prompt, async { revocation.done() });
    }

    fn prune(&self, _: Vec<Ino>) {}

    fn refresh(&self, _: Vec<Ino>) -> BoxFuture<'static, bool> {
        ready(true).boxed()
    }

    fn raise_size(&self, _: Ino, size: u64) -> BoxFuture<'static, ()> {
        let Kernel(node, kept, delay) = self.clone();
        let raising = async move {
            node.env().sleep(delay).await;
            let _ = node.glance(Ino::ROOT).await;
            kept.fetch_max(size, Ordering::Relaxed);
        };
        raising.boxed()
    }
}

/// Takes three leases, and needs no lock. A new leader would grant none until it had fenced the writer.
struct SlowKernel(Node, Arc<AtomicU64>);

impl OuterCache for SlowKernel {
    fn revoke(&self, revocation: Revocation) {
        self.0.env().detach(Lane::Prompt, async { revocation.done() });
    }

    fn prune(&self, _: Vec<Ino>) {}

    fn refresh(&self, _: Vec<Ino>) -> BoxFuture<'static, bool> {
        ready(true).boxed()
    }

    fn raise_size(&self, _: Ino, size: u64) -> BoxFuture<'static, ()> {
        let kept = self.1.clone();
        let delay = self.0.env().sleep(3 * self.0.settings().lease);
        delay.map(move |()| _ = kept.fetch_max(size, Ordering::Relaxed)).boxed()
    }
}

pub async fn followed_file(writer: &Client, follower: &Client) -> (Ino, Arc<AtomicU64>) {
    slowly_followed_file(writer, follower, SECOND / 5).await
}

async fn slowly_followed_file(writer: &Client, follower: &Client, delay: Duration) -> (Ino, Arc<AtomicU64>) {
    let (ino, kept) = (writer.create(Ino::ROOT, "log", FileType::Regular).await.unwrap(), Arc::default());
    follower.node.attach_cache(Kernel(follower.node.clone(), Arc::clone(&kept), delay));
    follower.node.find(ino).await.unwrap();
    follower.node.open(ino).await.unwrap();
    (ino, kept)
}

#[test]
fn no_node_shows_a_size_that_a_follower_lacks_or_waits_for_ever_behind_an_appender() {
    play(0..4, small(), async |cluster, [writer, follower, other]| {
        let (ino, kept) = followed_file(&writer, &follower).await;
        let looks = AtomicU64::new(0);
        let keep_looking = async |by: &Client| {
            for _ in 0..5 {
                cluster.world.sleep(SECOND / 3).await;
                let shown = by.node.stat(ino).await.unwrap().size;
                assert!((1..=kept.load(Ordering::Relaxed)).contains(&shown), "{shown}, {kept:?}");
                looks.fetch_add(1, Ordering::Relaxed);
            }
        };
        let appending = async {
            while looks.load(Ordering::Relaxed) < 10 {
                writer.node.append(ino, b"x").await.unwrap();
                cluster.world.sleep(SECOND / 100).await;
            }
        };
        join3(appending, keep_looking(&writer), keep_looking(&other)).await;
        assert!(cluster.world.count(Mark::UntoldSizeAwaited) > 0);
        // The model has seen none of this.
        follower.node.close(ino);
        writer.node.set_attr(ino, shoal_node::SetAttr { size: Some(0), ..Default::default() }).await.unwrap();
        writer.node.sync().await.unwrap();
    });
}

#[test]
fn a_follower_gets_the_root_from_a_node_that_pins_it_while_it_waits_for_the_file() {
    play(0..4, small(), async |_, [writer, follower, other]| {
        let (ino, kept) = followed_file(&writer, &follower).await;
        // The directory's own inode is now locked there.
        other.call(Op::Permit { ino: Ino::ROOT, mode: 0o755, uid: 0 }).await.unwrap();
        writer.call(Op::Write { ino, offset: None, data: "line".into() }).await.unwrap();
        let linking = other.call(Op::Link { ino, at: (Ino::ROOT, "other".into()) });
        other.node.env().timeout(20 * SECOND, linking).await.unwrap().unwrap();
        assert_eq!(kept.load(Ordering::Relaxed), 4);
    });
}

#[test]
fn no_node_shows_a_size_that_a_follower_lacks_though_its_writer_is_gone() {
    play(0..4, small(), async |cluster, [writer, follower, other]| {
        let (ino, kept) = slowly_followed_file(&writer, &follower, 4 * writer.node.lease().1).await;
        // So that the follower needs none of the writer's locks. It would get those only after `absence_timeout`.
        follower.node.stat(Ino::ROOT).await.unwrap();
        writer.call(Op::Write { ino, offset: None, data: "line".into() }).await.unwrap();
        writer.node.commit_now().await.unwrap();
        cluster.servers().for_each(|server| cluster.world.cut(writer.process.machine, server, LONG));
        sever(cluster, writer.process.machine, cluster.servers());
        assert_eq!(other.node.stat(ino).await.unwrap().size, 4);
        assert_eq!(kept.load(Ordering::Relaxed), 4);
    });
}

#[test]
fn no_node_shows_a_size_that_a_follower_lacks_though_its_writer_and_the_leader_are_gone() {
    // The follower is slow to take the size in, or has never heard of it.
    for is_told in [true, false] {
        play(0..4, small(), async |cluster, [writer, follower, other]| {
            let (ino, kept) = followed_file(&writer, &follower).await;
            follower.node.attach_cache(SlowKernel(follower.node.clone(), kept.clone()));
            writer.call(Op::Permit { ino, mode: 0o600, uid: 0 }).await.unwrap();
            let leader = cluster.leader().await;
            if !is_told {
                sever(cluster, follower.process.machine, [leader.machine]);
            }
            writer.call(Op::Write { ino, offset: None, data: "line".into() }).await.unwrap();
            writer.node.commit_now().await.unwrap();
            sever(cluster, writer.process.machine, cluster.servers());
            leader.strike(Blow::PowerLoss);
            assert_eq!(other.node.stat(ino).await.unwrap().size, 4);
            assert_eq!(kept.load(Ordering::Relaxed), 4);
        });
    }
}

#[test]
fn no_node_shows_a_size_that_a_follower_lacks_though_its_writer_has_been_fenced() {
    play(0..4, small(), async |cluster, [writer, follower, other]| {
        let absence = cluster.shape.settings.absence_timeout;
        let (ino, kept) = slowly_followed_file(&writer, &follower, 2 * absence).await;
        // The follower will need this lock, and so the fence.
        writer.call(Op::Permit { ino: Ino::ROOT, mode: 0o755, uid: 0 }).await.unwrap();
        writer.call(Op::Write { ino, offset: None, data: "line".into() }).await.unwrap();
        writer.node.commit_now().await.unwrap();
        sever(cluster, writer.process.machine, cluster.servers());
        assert_eq!(other.node.stat(ino).await.unwrap().size, 4);
        assert_eq!(kept.load(Ordering::Relaxed), 4);
    });
}
