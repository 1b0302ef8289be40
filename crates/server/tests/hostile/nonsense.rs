//! Real traffic and real blocks, changed a little: by a relay between node and server, and offline.
//!
//! A peer with the keys is trusted to tell the truth, so no answers are judged here. What must hold is
//! that nothing panics, hangs or allocates without bound, and that the server's books stay sound.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_disk::Caching;
use shoal_env::{Env, FrameReader, Lane, Outbox, Stream, write_frame};
use shoal_format::file_lock::{Family, FileLock, LockCall, LockOwner};
use shoal_format::journal::{Batch, JournalPos};
use shoal_format::limits::MAX_BLOCK;
use shoal_format::page::Page;
use shoal_format::record::Record;
use shoal_format::release::Agreement;
use shoal_format::state::State;
use shoal_format::wire::{Call, Greeting, Hello, Invitation, ToNode, ToServer};
use shoal_format::{Ino, Settings, Tag, codec, nbd};
use shoal_node::{New, Node, Query};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::decoders::{apply, assert_books_add_up, decode_all};
use crate::mutate;
use crate::rig::{Rig, Running, run, settings};

/// Notes the largest allocation of each thread.
struct Watched;

thread_local!(static LARGEST: Cell<usize> = const { Cell::new(0) });

#[global_allocator]
static ALLOCATOR: Watched = Watched;

// SAFETY: all the work is the system allocator's.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST.set(LARGEST.get().max(layout.size()));
        // SAFETY: our caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// More rounds than the suite has time for can be asked for with `SHOAL_FUZZ_FACTOR`.
fn scaled(count: u64) -> u64 {
    count * std::env::var("SHOAL_FUZZ_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

/// Stands between nodes and the server.
struct Relay {
    server: Mutex<String>,
    /// The share of messages that it changes: to the server, and to nodes.
    rates: Mutex<[f64; 2]>,
    random: Mutex<SmallRng>,
    seen: Mutex<Vec<Vec<u8>>>,
    changed: AtomicU64,
}

impl Relay {
    async fn start(rig: &Rig, seed: u64) -> (Arc<Self>, Running, impl Sized) {
        let (server, rates, seen, changed) = Default::default();
        let relay =
            Arc::new(Self { server, rates, seen, changed, random: SmallRng::seed_from_u64(seed).into() });
        let mut listener = rig.env.listen("127.0.0.1:0").await.unwrap();
        let running = rig.serve(false, Some(listener.address())).await;
        relay.server.lock().clone_from(&running.address);
        let (env, shared) = (rig.env.clone(), relay.clone());
        let task = rig.env.start(Lane::Prompt, async move {
            let connect = |stream| std::future::ready(Ok(shared.clone().connect(env.clone(), stream)));
            shoal_env::serve(&env, &mut *listener, connect).await
        });
        (relay, running, task)
    }

    async fn connect(self: Arc<Self>, env: Env, node: Stream) {
        let address = self.server.lock().clone();
        let Ok(server) = env.connect(&address).await else { return };
        let Ok((_, (from_node, to_node, a))) = shoal_env::handshake::as_server(&env, node).await else {
            return;
        };
        let Ok((from_server, to_server, b)) = shoal_env::handshake::as_client(&env, server).await else {
            return;
        };
        let up = self.pass::<Hello, ToServer>(from_node, to_server, 0);
        // What the server said last is passed on before the connection ends.
        let down = async { futures::join!(self.pass::<Greeting, ToNode>(from_server, to_node, 1), a).0 };
        _ = futures::try_join!(up, down, b);
    }

    async fn pass<First: Message, Later: Message>(
        &self,
        mut from: FrameReader,
        to: Outbox,
        way: usize,
    ) -> io::Result<()> {
        self.forward::<First>(from.read().await?, &to, way);
        loop {
            self.forward::<Later>(from.read().await?, &to, way);
            if self.random.lock().random_bool(self.rates.lock()[way] / 4.0) {
                return Err(io::Error::other("so that there are hellos to change"));
            }
        }
    }

    fn forward<T: Message>(&self, message: T, to: &Outbox, way: usize) {
        self.seen.lock().push(codec::encode(&message));
        let random = &mut *self.random.lock();
        if !random.random_bool(self.rates.lock()[way]) {
            return to.send(&message);
        }
        let earlier = self.seen.lock().choose(random).and_then(|earlier| codec::decode(earlier, "").ok());
        let base = earlier.filter(|_| random.random());
        self.changed.fetch_add(1, SeqCst);
        to.send(&mutate::fields(base.as_ref().unwrap_or(&message), random));
        // The true message mostly follows, so that the conversation goes on.
        if random.random_bool(0.8) {
            to.send(&message);
        }
    }
}

trait Message: Serialize + DeserializeOwned + Clone {}
impl<T: Serialize + DeserializeOwned + Clone> Message for T {}

/// A bit of everything, in a directory that all nodes share.
async fn work(node: &Node, name: &str) -> shoal_node::Result<()> {
    let ino = node.create(Ino::ROOT, name.as_bytes(), New::file(0o644)).await?.ino;
    node.write(ino, 0, &[7; 9000]).await?;
    node.set_tag(ino, b"k", b"v").await?;
    node.sync().await?;
    let tags = vec![Tag::new(b"k", b"v")?];
    let hits = node.search(Query::tags(tags)).next().await?;
    for hit in hits.iter().flatten().take(2) {
        node.read(hit.ino, 0, 9000).await?;
    }
    let names = node.read_dir(Ino::ROOT, None, 100).await?;
    if names.len() > 5 { node.unlink(Ino::ROOT, &names[0].0).await } else { Ok(()) }
}

/// Nodes that fail or get stuck are replaced, until enough messages were changed. Gives how many.
async fn round(env: &Env, seed: u64, rates: [f64; 2]) -> u64 {
    let rig = Rig::new(env, Settings { lease: Duration::from_millis(200), ..settings() }).await;
    let (relay, running, _task) = Relay::start(&rig, seed).await;
    // No operation here takes a file lock, so the relay is given one to forge from.
    let owner = LockOwner { ino: Ino::ROOT, family: Family::Fcntl, id: 1 };
    let lock = FileLock { owner, pid: 1, bytes: 5..9, exclusive: true };
    for call in
        [LockCall::Take { lock, wait: true }, LockCall::Lower { owner, bytes: 6..7, keep_shared: false }]
    {
        let message = codec::encode(&ToServer::Call { id: 0, call: Call::FileLock(call) });
        relay.seen.lock().extend(vec![message; 10]);
    }
    *relay.rates.lock() = rates;
    let life = async |name: String| {
        let node = Node::join(env, rig.devices(), "node", rig.settings.clone()).await?;
        for step in 0..20 {
            _ = work(&node, &format!("{name} {step}")).await;
        }
        node.leave().await
    };
    for generation in (0..).take_while(|count| *count < 3 || relay.changed.load(SeqCst) < 50) {
        join_all((0..3).map(|i| env.timeout(Duration::from_millis(700), life(format!("{generation} {i}")))))
            .await;
    }
    running.stop().await;

    assert_books_add_up(&rig.recovered().await.state);
    rig.check().await;
    let running = rig.serve(false, None).await;
    rig.join().await.status().await.unwrap();
    running.stop().await;
    relay.changed.load(SeqCst)
}

fn rounds(rates: [f64; 2]) {
    for batch in 0..scaled(1) {
        run(None, async |env| {
            let changed: u64 =
                join_all((0..8).map(|i| round(env, 8 * batch + i, rates))).await.into_iter().sum();
            println!("{changed} messages were changed");
        });
    }
}

#[test]
fn a_server_survives_what_a_broken_node_sends() {
    rounds([0.15, 0.0]);
}

#[test]
fn a_node_survives_what_a_broken_server_sends() {
    rounds([0.0, 0.1]);
}

/// `message` as it is sent, with a field changed, or some bytes, which may be those of its length.
fn changed_frame(message: &impl Message, random: &mut SmallRng) -> Vec<u8> {
    let frame = |body: Vec<u8>| [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    match random.random_range(0..3) {
        0 => frame(codec::encode(&mutate::fields(message, random))),
        1 => frame(mutate::bytes(&codec::encode(message), random)),
        _ => mutate::bytes(&frame(codec::encode(message)), random),
    }
}

#[test]
fn both_ends_survive_a_broken_handshake() {
    run(None, async |env| {
        let (rig, mut random) = (Rig::new(env, settings()).await, SmallRng::seed_from_u64(0));
        let (running, ours) = (rig.serve(false, None).await, env.release());
        let (agreement, rounds) = (Agreement::Protocol(ours.protocol), scaled(500));
        let agrees_to = async |said: &[u8]| {
            let (near, mut far) = tokio::io::duplex(4096);
            far.write_all(said).await.unwrap();
            far.shutdown().await.unwrap();
            shoal_env::handshake::as_client(env, Box::new(near)).await.is_ok()
        };
        let mut agreed = [0, 0];
        for _ in 0..rounds {
            let (mut server, mut said) = (env.connect(&running.address).await.unwrap(), Vec::new());
            server.write_all(&changed_frame(&ours, &mut random)).await.unwrap();
            // It may have reset the connection by now.
            _ = server.shutdown().await;
            _ = server.read_to_end(&mut said).await;
            agreed[0] += u64::from(agrees_to(&said).await);

            said.clear();
            if random.random_bool(0.2) {
                said = changed_frame(&Invitation, &mut random);
                write_frame(&mut said, &agreement).await.unwrap();
            } else {
                write_frame(&mut said, &Invitation).await.unwrap();
                said.extend(changed_frame(&agreement, &mut random));
            }
            agreed[1] += u64::from(agrees_to(&said).await);
        }
        assert!(agreed.iter().all(|count| (1..rounds).contains(count)), "{agreed:?} of {rounds} agreed");
        work(&rig.join().await, "file").await.unwrap();
        running.stop().await;
    });
}

/// What a healthy cluster said and wrote: its messages and blocks, and each record with the state before it.
pub async fn samples(env: &Env) -> (Vec<Vec<u8>>, Vec<(State, Record)>) {
    let rig = Rig::new(env, Settings { compact_slice_entries: 2, compact_fan_in: 2, ..settings() }).await;
    let mut state = rig.recovered().await.state;
    let (relay, running, _task) = Relay::start(&rig, 0).await;
    let nodes = [rig.join().await, rig.join().await];
    for step in 0..20 {
        work(&nodes[step % 2], &format!("file {step}")).await.unwrap();
    }
    rig.drain(&nodes[0]).await;
    join_all(nodes.iter().map(Node::leave)).await;
    running.stop().await;

    let (volume, end) = (rig.volume().await, rig.recovered().await);
    let (mut bytes, mut history) = (std::mem::take(&mut *relay.seen.lock()), Vec::new());
    let ring = volume.read_raw(volume.label().journal(0), end.journal_end.0 as usize).await.unwrap();
    let mut at = 0;
    while let Some(batch) = Batch::open(volume.id(), JournalPos(at), &ring[at as usize..]) {
        for record in batch.records().unwrap() {
            bytes.push(codec::encode(&record));
            history.push((state.clone(), record.clone()));
            state.apply(&record).unwrap();
        }
        at += batch.len;
    }
    let roots = state.catalog.files.iter().flat_map(|file| file.segments()).map(|segment| segment.part.root);
    let shards = state.catalog.main.shards.iter().filter_map(|shard| shard.root);
    let mut pending: Vec<_> = roots.chain(shards).chain(state.accounts.free_root).collect();
    while let Some(ptr) = pending.pop() {
        let contents = volume.read_block(ptr, Caching::Skip).await.unwrap();
        bytes.extend([volume.read_raw(ptr.addr, ptr.len as usize).await.unwrap().into(), contents.to_vec()]);
        let mut reader = Page::decode(contents).unwrap().read().unwrap();
        while let Some((key, value)) = reader.item() {
            pending.extend(reader.page().child_level().map(|_| reader.child().unwrap()));
            bytes.extend([key.to_vec(), value.unwrap().to_vec()]);
            reader.advance().unwrap();
        }
    }
    let request = nbd::Request { command: nbd::command::WRITE, cookie: 1, offset: 0, len: 4096 };
    bytes.extend([codec::encode(&state), codec::encode(volume.label()), request.encode()]);
    bytes.extend([
        nbd::encode_option(7, b""),
        b"colour=b\0lue".into(),
        b"lease=2s".into(),
        b"page_bytes=4KiB".into(),
    ]);
    (bytes, history)
}

#[test]
fn no_decoder_panics_or_allocates_without_bound() {
    run(None, async |env| {
        let ((samples, _), mut random) = (samples(env).await, SmallRng::seed_from_u64(0));
        let mut taken = 0;
        LARGEST.set(0);
        for _ in 0..scaled(100_000) {
            taken += decode_all(&mutate::bytes(samples.choose(&mut random).unwrap(), &mut random));
        }
        // `serde` believes a claimed length up to 1 MiB.
        assert!(LARGEST.get() <= 4 * MAX_BLOCK + 4096, "an allocation of {} bytes", LARGEST.get());
        assert!(taken > 10_000);
    });
}

#[test]
fn no_record_breaks_the_state() {
    run(None, async |env| {
        let ((_, history), mut random) = (samples(env).await, SmallRng::seed_from_u64(0));
        let mut taken = 0;
        for _ in 0..scaled(20_000) {
            let at = random.random_range(0..history.len());
            let (mut state, record) = (history[at].0.clone(), mutate::fields(&history[at].1, &mut random));
            taken += u64::from(apply(&mut state, &record));
            if matches!(record, Record::Committed { .. }) {
                assert_books_add_up(&state);
            }
            history[at + 1..].iter().take(5).for_each(|(_, later)| _ = apply(&mut state, later));
        }
        assert!(taken > 1000);
    });
}
