//! Peers from another release, each of which must be told so and not kept waiting.

use shoal_disk::{Access, Error};
use shoal_env::{FrameReader, Lane, write_frame};
use shoal_format::limits::PROTOCOL_VERSION;
use shoal_format::nbd::{self, reply};
use shoal_format::release::{Agreement, PROTOCOLS};
use shoal_format::wire::Invitation;
use shoal_node::Node;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::{Rig, run, settings};

#[test]
fn a_server_tells_a_node_of_another_version_its_own_whatever_the_rest_of_the_hello_is() {
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        for version in [PROTOCOLS.start() - 1, PROTOCOL_VERSION + 1] {
            let mut stream = env.connect(&running.address).await.unwrap();
            write_frame(&mut stream, &(version, version, "in some other layout")).await.unwrap();
            let mut reader = FrameReader::new(stream);
            let Invitation = reader.read().await.unwrap();
            // Every release reads these two bytes alike.
            assert_eq!(reader.read_bytes().await.unwrap()[..], [0, PROTOCOL_VERSION as u8]);
        }
        assert_eq!(node.status().await.unwrap().members.len(), 1);
    });
}

#[test]
fn a_node_gives_up_on_a_server_of_another_version_and_names_both() {
    run(None, async |env| {
        let (rig, mut listener) = (Rig::new(env, settings()).await, env.listen("127.0.0.1:0").await.unwrap());
        let _running = rig.serve(false, Some(listener.address())).await;
        let _answering = env.start(Lane::Prompt, async move {
            let mut stream = listener.accept().await?;
            write_frame(&mut stream, &Invitation).await?;
            write_frame(&mut stream, &Agreement::WrongVersion { server: 99 }).await?;
            stream.read_to_end(&mut Vec::new()).await
        });
        let refusal = Node::join(env, rig.devices(), "node", settings()).await.err().unwrap().to_string();
        assert!(refusal.contains(&format!("protocol 99 and we speak {PROTOCOL_VERSION}")), "{refusal}");
    });
}

/// Such a store doesn't know our hello, since the version is in the option's number.
#[test]
fn a_store_of_another_version_is_refused_and_not_taken_for_unreachable() {
    run(None, async |env| {
        let mut listener = env.listen("127.0.0.1:0").await.unwrap();
        let device = shoal_disk::device(env, &listener.address());
        let _answering = env.start(Lane::Prompt, async move {
            let mut stream = listener.accept().await?;
            stream.write_all(nbd::GREETING).await?;
            for hello in PROTOCOLS.rev().map(nbd::option::hello_in) {
                stream.write_all(&nbd::encode_option_reply(hello, reply::UNSUPPORTED, &[])).await?;
            }
            stream.flush().await?;
            stream.read_to_end(&mut Vec::new()).await
        });
        let refusal = device.open(Access::Observer).await.err().unwrap();
        assert!(matches!(&refusal, Error::Volume(why) if why.contains("run the same release")), "{refusal}");
    });
}
