//! A kernel keeps a file's owner for as long as it has the file. Here the scenario itself plays the kernel.

use std::collections::BTreeSet;
use std::sync::Mutex;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use shoal_env::Mark;
use shoal_node::{New, OuterCache, Revocation};
use shoal_sim::model::Op;

use super::*;

/// Forgets no file, and lists those that it has been made to look at again.
#[derive(Clone, Default)]
struct Kernel(Arc<Mutex<BTreeSet<Ino>>>);

impl OuterCache for Kernel {
    fn revoke(&self, _: Revocation) {}

    fn prune(&self, _: Vec<Ino>) {}

    fn refresh(&self, inos: Vec<Ino>) -> BoxFuture<'static, bool> {
        self.0.lock().unwrap().extend(inos);
        ready(true).boxed()
    }

    fn follow_move(&self, dir: Ino) -> BoxFuture<'static, bool> {
        self.refresh(vec![dir])
    }
}

impl Kernel {
    fn has_looked_at(&self, ino: Ino) -> bool {
        self.0.lock().unwrap().remove(&ino)
    }
}

async fn give(by: &Client, ino: Ino, uid: u32) {
    by.call(Op::Permit { ino, mode: 0o644, uid }).await.unwrap();
    by.node.owner_known(ino).await.unwrap();
}

/// Files that `giver` holds exclusively and didn't make. `watcher`'s kernel has the one in the middle.
async fn set_up(maker: &Client, giver: &Client, watcher: &Client) -> (Vec<Ino>, Kernel) {
    let (mut inos, kernel) = (Vec::new(), Kernel::default());
    for number in 0..40 {
        inos.push(maker.create(Ino::ROOT, &number.to_string(), FileType::Regular).await.unwrap());
    }
    watcher.node.attach_cache(kernel.clone());
    watcher.node.find(inos[20]).await.unwrap();
    for ino in &inos {
        giver.tag(*ino, "held", "yes").await.unwrap();
    }
    (inos, kernel)
}

#[test]
fn new_owners_are_announced_only_for_files_that_another_kernel_has_or_has_since_got() {
    play(0..4, small(), async |cluster, [maker, giver, watcher]| {
        let (inos, kernel) = set_up(&maker, &giver, &watcher).await;
        for ino in &inos {
            give(&giver, *ino, 1).await;
            assert_eq!(kernel.has_looked_at(*ino), *ino == inos[20]);
        }
        assert!(cluster.world.count(Mark::OwnerNoticeSpared) >= 30);
        watcher.node.find(inos[30]).await.unwrap();
        give(&giver, inos[30], 2).await;
        assert!(kernel.has_looked_at(inos[30]));
    });
}

#[test]
fn a_node_that_does_not_answer_may_have_any_file() {
    play(0..4, small(), async |cluster, [maker, giver, watcher]| {
        let (inos, kernel) = set_up(&maker, &giver, &watcher).await;
        watcher.process.strike(Blow::Pause(8 * SECOND));
        give(&giver, inos[19], 1).await;
        cluster.world.sleep(8 * SECOND).await;
        kernel.has_looked_at(inos[20]);
        give(&giver, inos[20], 1).await;
        assert!(kernel.has_looked_at(inos[20]));
    });
}

#[test]
fn the_library_moves_or_removes_a_directory_only_once_other_kernels_have_followed() {
    play(0..4, small(), async |_, [mover, watcher]| {
        let (dir, kernel) = (
            mover.node.create(Ino::ROOT, b"old", New::directory(0o755)).await.unwrap().ino,
            Kernel::default(),
        );
        watcher.node.attach_cache(kernel.clone());
        watcher.node.find(dir).await.unwrap();
        mover.node.rename(Ino::ROOT, b"old", Ino::ROOT, b"new", shoal_node::Rename::Replace).await.unwrap();
        assert!(kernel.has_looked_at(dir));
        mover.node.rmdir(Ino::ROOT, b"new").await.unwrap();
        assert!(kernel.has_looked_at(dir));
        // The model has seen none of these calls.
        mover.sync().await.unwrap();
    });
}
