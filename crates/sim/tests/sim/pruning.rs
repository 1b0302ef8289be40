//! A node has its kernel forget files that are in another node's way. Here the scenario itself plays the kernel.

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use shoal_env::{Lane, Mark};
use shoal_node::{Node, OuterCache, Revocation};

use super::*;

/// Does at once all that it is asked to. It has been handed each file once.
struct Kernel(Node);

impl OuterCache for Kernel {
    fn revoke(&self, revocation: Revocation) {
        self.0.env().detach(Lane::Prompt, async move { revocation.done() });
    }

    fn prune(&self, inos: Vec<Ino>) {
        let node = self.0.clone();
        self.0
            .env()
            .detach(Lane::Prompt, async move { drop(node.forget(inos.into_iter().map(|ino| (ino, 1)))) });
    }

    fn refresh(&self, _: Vec<Ino>) -> BoxFuture<'static, bool> {
        ready(true).boxed()
    }
}

#[test]
fn a_walk_through_files_that_another_kernel_has_just_written_takes_few_recalls() {
    play(0..4, small(), async |cluster, [writer, reader]| {
        writer.node.attach_cache(Kernel(writer.node.clone()));
        let mut inos = Vec::new();
        for number in 0..100 {
            inos.push(writer.create(Ino::ROOT, &number.to_string(), FileType::Regular).await.unwrap());
            writer.write(inos[number], 0, "new".into()).await.unwrap();
        }
        let recalls = cluster.world.count(Mark::LockRecalled);
        for ino in inos {
            assert_eq!(reader.node.stat(ino).await.unwrap().size, 3);
        }
        assert!(cluster.world.count(Mark::LockRecalled) - recalls < 30);
    });
}
