//! Those without the cluster's keys, at the ports of a cluster that is at work.

use std::os::unix::fs::PermissionsExt;
use std::{fs, io};

use futures::future::join_all;
use shoal_disk::Access;
use shoal_env::{Env, FrameReader, Keys, Lane, Mark, Side, write_frame};
use shoal_format::release::Agreement;
use shoal_format::wire::{Greeting, Hello, Invitation, Purpose};
use shoal_format::{Incarnation, Ino};
use shoal_node::New;
use tokio::io::AsyncWriteExt;

use crate::rig::{Rig, host, run, settings};

async fn say(env: &Env, address: &str, hello: &Hello) -> io::Result<Greeting> {
    let mut stream = env.secure(env.connect(address).await?, Side::Client).await?;
    write_frame(&mut stream, &env.release()).await?;
    write_frame(&mut stream, hello).await?;
    let mut reader = FrameReader::new(stream);
    let Invitation = reader.read().await?;
    let _: Agreement = reader.read().await?;
    reader.read().await
}

#[test]
fn a_stranger_cant_read_join_fence_or_lead() {
    let [ours, theirs, trusting] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    run(Some(Keys::generate(ours.path()).unwrap()), async |env| {
        let rig = Rig::new(env, settings()).await;
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        let (listener, store) = (env.listen("127.0.0.1:0").await.unwrap(), rig.store.clone());
        let store_address = listener.address();
        let _serving = env.start(Lane::Prompt, async move { store.serve(listener).await });

        // The last trusts our authority, so that it is we who must refuse.
        Keys::generate(trusting.path()).unwrap();
        fs::copy(ours.path().join("ca-cert.pem"), trusting.path().join("ca-cert.pem")).unwrap();
        let strangers =
            [None, Some(Keys::generate(theirs.path()).unwrap()), Some(Keys::load(trusting.path()).unwrap())];
        let (who, volume, term) = (Incarnation(1), rig.volume().await, node.status().await.unwrap().term);
        let hello = |purpose| volume.hello(purpose);
        let resume = Purpose::Resume { who, locks: vec![], file_locks: vec![], behind: vec![], attempt: 9 };
        let hellos =
            [Purpose::Status, Purpose::Join { name: "stranger".into(), token: 1, attempt: 1 }, resume]
                .map(hello);
        let accesses = [Access::Observer, Access::Node(who), Access::Leader(term)];
        for stranger in strangers.map(host) {
            for hello in &hellos {
                assert!(say(&stranger, &running.address, hello).await.is_err());
            }
            // Reading, fencing and taking the lead all need an open disk.
            for access in accesses {
                assert!(shoal_disk::device(&stranger, &store_address).open(access).await.is_err());
            }
        }
        assert!(matches!(say(env, &running.address, &hellos[0]).await, Ok(Greeting::Status(_))));
        for access in accesses {
            assert!(shoal_disk::device(env, &store_address).open(access).await.is_ok());
        }
        let status = node.status().await.unwrap();
        assert_eq!((status.term, status.members.len()), (term, 1));
    });
}

#[test]
fn a_flood_of_idle_slow_and_noisy_strangers_keeps_nobody_out() {
    let dir = tempfile::tempdir().unwrap();
    run(Some(Keys::generate(dir.path()).unwrap()), async |env| {
        let rig = Rig::new(env, settings()).await;
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        // Nothing; a TLS record that never ends; a message that claims 64 MiB; noise.
        let openings: [&[u8]; 4] = [b"", b"\x16\x03\x01\x3f\xff\x01", b"\0\0\0\x04", &[0x16; 9000]];
        let mut strangers = Vec::new();
        while rig.marks(Mark::HandshakeEvicted) < 200 {
            let connect = async |opening: &&[u8]| {
                let mut stream = env.connect(&running.address).await.unwrap();
                _ = stream.write_all(opening).await;
                stream
            };
            strangers.extend(join_all(openings.iter().cycle().take(64).map(connect)).await);
            node.create(Ino::ROOT, strangers.len().to_string().as_bytes(), New::file(0o644)).await.unwrap();
            node.sync().await.unwrap();
            assert!(strangers.len() < 20_000, "none is thrown out");
        }
        rig.join().await.leave().await.unwrap();
        assert_eq!([Mark::TookLead, Mark::NodeFenced].map(|mark| rig.marks(mark)), [1, 0]);
    });
}

#[test]
fn a_server_without_tls_cant_talk_a_node_out_of_it() {
    let dir = tempfile::tempdir().unwrap();
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        let (_running, _node) = (rig.serve(false, None).await, rig.join().await);
        let keyed = host(Some(Keys::generate(dir.path()).unwrap()));
        assert!(shoal_node::status(env, &rig.devices()).await.is_ok());
        assert!(shoal_node::status(&keyed, &rig.devices()).await.is_err());
    });
}

#[test]
fn keys_that_others_can_read_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(dir.path()).unwrap();
    fs::set_permissions(dir.path().join("client-key.pem"), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(Keys::load(dir.path()).err().unwrap().to_string().contains("chmod"));
}

/// The copy's disk names the original's leader. A standby of the copy would be hired, and merge into the wrong disk.
#[test]
fn a_leader_has_nothing_to_do_with_those_who_use_a_copy_of_its_disk() {
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        let copy = crate::damage::copy_of(&rig, settings()).await.volume().await;
        let address = || "127.0.0.1:1".to_owned();
        for purpose in [
            Purpose::Status,
            Purpose::Order(shoal_format::wire::Order::Evict(Incarnation(1))),
            Purpose::Join { name: "copy".into(), token: 1, attempt: 1 },
            Purpose::Resume {
                who: Incarnation(1),
                locks: vec![],
                file_locks: vec![],
                behind: vec![],
                attempt: 9,
            },
            Purpose::Help { name: address(), threads: 1 },
            Purpose::Follow { address: address() },
            Purpose::ServeLocks { address: address() },
        ] {
            let greeting = say(env, &running.address, &copy.hello(purpose.clone())).await;
            assert!(matches!(greeting, Ok(Greeting::WrongVolume)), "{purpose:?}: {greeting:?}");
        }
        assert_eq!(node.status().await.unwrap().members.len(), 1);
    });
}
