//! Peers without the keys, and peers that send nonsense.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shoal_disk::Access;
use shoal_env::{Env, Keys, Mark, Side, Stream};
use shoal_format::nbd::{self, Request, command, option, reply};
use shoal_format::reservation::{Control, Hello};
use shoal_format::{Term, codec};
use shoal_store::{Files, Memory};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::*;

async fn greet(env: &Env, served: &Served) -> Stream {
    let mut stream = env.connect(&served.address).await.unwrap();
    stream.read_exact(&mut [0; nbd::GREETING.len()]).await.unwrap();
    stream.write_u32(nbd::FIXED_NEWSTYLE | nbd::NO_ZEROES).await.unwrap();
    stream
}

/// The kind of the first reply, or `None` if the store hangs up.
async fn ask(stream: &mut Stream, option: u32, data: &[u8]) -> Option<u32> {
    stream.write_all(&nbd::encode_option(option, data)).await.ok()?;
    stream.flush().await.ok()?;
    let mut header = [0; nbd::OPTION_REPLY_BYTES];
    stream.read_exact(&mut header).await.ok()?;
    let (kind, len) = nbd::decode_option_reply(&header).unwrap();
    stream.read_exact(&mut vec![0; len]).await.ok().map(|_| kind)
}

fn hello(access: Access) -> Vec<u8> {
    codec::encode(&Hello {
        access,
        link: rand::random(),
        attempt: 1,
        seen: None,
        written: None,
        is_witness: false,
    })
}

#[test]
fn keys_are_private_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path().join("keys");
    assert!(Keys::load(&dir).is_err());
    Keys::generate(&dir).unwrap();
    for path in fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path()).chain([dir.clone()]) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(Keys::generate(&dir).is_err());
}

#[test]
fn a_mismatch_of_keys_is_named() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs] = dirs.each_ref().map(|dir| Some(Keys::generate(dir.path()).unwrap()));
    let cases = [
        (ours.clone(), None, "it requires TLS"),
        (None, ours.clone(), "it runs without TLS"),
        (ours, theirs, "doesn't have this cluster's keys"),
    ];
    for (store, client, words) in cases {
        run(store, async |env| {
            let served = serve(env, Arc::new(Memory::new(SIZE))).await;
            let refusal =
                shoal_disk::device(&host(client), &served.address).open(Access::Observer).await.err();
            assert!(refusal.as_ref().unwrap().to_string().contains(words), "{refusal:?}");
        });
    }
}

#[test]
fn a_stranger_gets_nothing() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    run(Some(Keys::generate(ours.path()).unwrap()), async |env| {
        let served = serve(env, Arc::new(Memory::new(SIZE))).await;
        let mut stream = greet(env, &served).await;
        for option in [option::HELLO, option::GO, option::INFO, option::LIST, option::STRUCTURED_REPLY] {
            assert_eq!(ask(&mut stream, option, &hello(Access::Observer)).await, Some(reply::TLS_REQUIRED));
        }
        assert_eq!(ask(&mut stream, option::EXPORT_NAME, &[]).await, None);

        // One who is willing to trust the store, so that it is the store that must refuse.
        Keys::generate(theirs.path()).unwrap();
        fs::copy(ours.path().join("ca-cert.pem"), theirs.path().join("ca-cert.pem")).unwrap();
        for (dir, expected) in [(&theirs, None), (&ours, Some(reply::ACK))] {
            let (client, mut stream) =
                (host(Some(Keys::load(dir.path()).unwrap())), greet(env, &served).await);
            assert_eq!(ask(&mut stream, option::STARTTLS, &[]).await, Some(reply::ACK));
            let mut stream = client.secure(stream, Side::Client).await.unwrap();
            assert_eq!(ask(&mut stream, option::HELLO, &hello(Access::Observer)).await, expected);
        }
    });
}

#[test]
fn idle_strangers_keep_nobody_out() {
    let dir = tempfile::tempdir().unwrap();
    run(Some(Keys::generate(dir.path()).unwrap()), async |env| {
        let served = serve(env, Arc::new(Memory::new(SIZE))).await;
        let device = shoal_disk::device(env, &served.address);
        let leader = lead(&*device, 1).await;
        let mut idlers = Vec::new();
        while env.marks().get(Mark::HandshakeEvicted) < 100 {
            idlers.push(greet(env, &served).await);
            assert!(idlers.len() < 3000);
        }
        assert_eq!(ask(&mut idlers[0], option::LIST, &[]).await, None);
        join(&*device, &*leader, 1).await.flush().await.unwrap();
    });
}

#[test]
fn the_oldest_kind_of_client_reads_and_cant_write() {
    run(None, async |env| {
        let served = serve(env, Arc::new(Memory::new(SIZE))).await;
        lead(&*served.store.device(), 1).await.write(0, sectors(7, 1)).await.unwrap();
        let mut stream = greet(env, &served).await;
        stream.write_all(&nbd::encode_option(option::EXPORT_NAME, b"any")).await.unwrap();
        assert_eq!((stream.read_u64().await.unwrap(), stream.read_u16().await.unwrap() & 2), (SIZE, 2));

        let take_lead = Control::TakeLead { term: Term(2), address: String::new(), seen: None, token: 0 };
        let take_lead = Bytes::from(codec::encode(&take_lead));
        let exchanges = [
            (command::WRITE, SECTOR as u32, sectors(1, 1), &b"\0\0\0\x01cookie!!"[..]),
            (command::CONTROL, take_lead.len() as u32, take_lead, b"\0\0\0\x16cookie!!"),
            (command::READ, u32::MAX, Bytes::new(), b"\0\0\0\x16cookie!!"),
            (command::READ, 2, Bytes::new(), b"\0\0\0\0cookie!!\x07\x07"),
        ];
        for (command, len, payload, expected) in exchanges {
            let request = Request { command, cookie: u64::from_be_bytes(*b"cookie!!"), offset: 0, len };
            stream.write_all(&[&request.encode(), &payload[..]].concat()).await.unwrap();
            let mut reply = vec![0; 4 + expected.len()];
            stream.read_exact(&mut reply).await.unwrap();
            assert_eq!(reply, [b"\x67\x44\x66\x98", expected].concat());
        }
    });
}

/// A conversation that is nearly right, with extreme numbers and a few flipped bits.
fn nonsense(random: &mut SmallRng) -> Vec<u8> {
    let junk = |random: &mut SmallRng, len| (0..len).map(|_| random.random_range(0..6)).collect::<Vec<u8>>();
    let mut bytes = Vec::new();
    for _ in 0..random.random_range(0..3) {
        let len = random.random_range(0..20);
        bytes.extend(nbd::encode_option(random.random_range(3..12), &junk(random, len)));
    }
    bytes.extend(nbd::encode_option(option::HELLO, &hello(Access::Leader(Term(1)))));
    for cookie in 0..20 {
        let command = *[0, 1, 3, 4, 7, command::CONTROL, command::DISCARD].choose(random).unwrap();
        let offset = *[0, 1, (1 << 40) - SECTOR, SIZE - SECTOR, SIZE, u64::MAX - 4095, u64::MAX]
            .choose(random)
            .unwrap();
        let len = *[0, 1, 3, 4096, 8192, 8192, 1 << 20, u32::MAX].choose(random).unwrap();
        let request = Request { command, cookie, offset, len };
        bytes.extend(request.encode());
        bytes.extend(junk(random, request.payload().min(8192)));
    }
    for _ in 0..random.random_range(0..3) {
        let at = random.random_range(0..bytes.len().min(300));
        bytes[at] ^= 1 << random.random_range(0..8);
    }
    bytes
}

#[test]
fn nonsense_harms_nobody_else() {
    static PANICS: AtomicBool = AtomicBool::new(false);
    let report = std::panic::take_hook();
    // A panic in one of the store's tasks would otherwise look like a closed connection.
    std::panic::set_hook(Box::new(move |panic| {
        let in_test = panic.location().is_some_and(|at| at.file().contains("/tests/"));
        PANICS.fetch_or(!in_test, SeqCst);
        report(panic);
    }));
    run(None, async |env| {
        let dir = tempfile::tempdir().unwrap();
        let served = serve(env, Arc::new(Files::create(dir.path(), SIZE).unwrap())).await;
        let disk = lead(&*served.store.device(), 1).await;
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..1000 {
            let mut stream = greet(env, &served).await;
            let _ = stream.write_all(&nonsense(&mut random)).await;
            // The store drops what it hasn't started when a client leaves, so give it a chance.
            disk.read(0, 1).await.unwrap();
            let _ = stream.shutdown().await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
        disk.write(0, sectors(1, 1)).await.unwrap();
        disk.flush().await.unwrap();
    });
    assert!(!PANICS.load(SeqCst));
}
