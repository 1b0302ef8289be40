//! A leader that is alive, but serves nobody.

use std::sync::mpsc;

use shoal_env::{Lane, Mark};
use shoal_format::Ino;
use shoal_server::Server;

use crate::rig::{Rig, host, run, settings};

/// The thread of the locks is also the one that would notice that every node has gone silent.
#[test]
fn a_leader_whose_thread_stands_still_is_replaced() {
    run(None, async |env| {
        let (rig, apart) = (Rig::new(env, settings()).await, host(None));
        let stalling = Server::new(&apart, rig.devices(), settings());
        let (listener, leading) = (apart.listen("127.0.0.1:0").await.unwrap(), stalling.clone());
        let _leader = apart.start(Lane::Bulk, async move {
            let address = listener.address();
            leading.run(listener, address, std::future::pending()).await
        });
        stalling.next_term(None).await;
        let (node, standby) = (rig.join().await, rig.serve(false, None).await);

        let (_release, held) = mpsc::channel::<()>();
        apart.detach(Lane::PromptOn(1), async move { _ = held.recv() });
        standby.server.next_term(None).await;
        assert_eq!(apart.marks().get(Mark::LeaderStalled), 1);
        node.set_tag(Ino::ROOT, b"after", b"stall").await.unwrap();
        node.sync().await.unwrap();
    });
}
