//! What the leader does with a connection for searches.

use std::io;

use shoal_env::{FrameReader, Stream, write_frame};
use shoal_format::Incarnation;
use shoal_format::release::Agreement;
use shoal_format::wire::{Call, Greeting, Invitation, Purpose, Reply, ToNode, ToServer};
use tokio::io::{ReadHalf, WriteHalf};

use crate::rig::{Rig, run, settings};

struct Searcher(FrameReader<ReadHalf<Stream>>, WriteHalf<Stream>);

impl Searcher {
    async fn connect(rig: &Rig, address: &str, who: Incarnation) -> Self {
        let (reader, mut writer) = tokio::io::split(rig.env.connect(address).await.unwrap());
        let (mut reader, volume) = (FrameReader::new(reader), rig.volume().await);
        let Invitation = reader.read().await.unwrap();
        write_frame(&mut writer, &rig.env.release()).await.unwrap();
        let _: Agreement = reader.read().await.unwrap();
        let hello = volume.hello(Purpose::Search(who));
        write_frame(&mut writer, &hello).await.unwrap();
        assert!(matches!(reader.read().await, Ok(Greeting::Searching)));
        Self(reader, writer)
    }

    async fn call(&mut self, call: Call) -> io::Result<ToNode> {
        write_frame(&mut self.1, &ToServer::Call { id: 1, call }).await?;
        self.0.read().await
    }
}

#[test]
fn it_answers_only_searches_and_only_while_the_node_is_a_member() {
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        let (who, locate) = (Incarnation(1), || Call::Locate { ranges: Vec::new(), view: None });
        let mut searchers = Vec::new();
        for _ in 0..2 {
            let mut searcher = Searcher::connect(&rig, &running.address, who).await;
            let answer = searcher.call(locate()).await;
            assert!(matches!(answer, Ok(ToNode::Reply { reply: Reply::Located { .. }, .. })));
            searchers.push(searcher);
        }
        assert!(searchers[0].call(Call::Leave { has_orphans: false }).await.is_err());
        assert_eq!(node.status().await.unwrap().members.len(), 1);

        node.leave().await.unwrap();
        assert!(searchers[1].call(locate()).await.is_err());
    });
}
