//! Upgrades that are cut short or come too soon, and volumes from a later release.

use std::time::Duration;

use futures::{StreamExt, stream};
use shoal_disk::recover::recover;
use shoal_disk::{Access, Error, Volume};
use shoal_env::{Env, Lane, write_frame};
use shoal_format::features::{Features, RESERVE, SHORT_ITEMS, UnknownFeature};
use shoal_format::limits::{FORMAT_VERSION, OLDEST_FORMAT, OLDEST_PROTOCOL};
use shoal_format::record::Record;
use shoal_format::superblock::{self, CheckpointIndex, SUPERBLOCK_OFFSETS, Superblock};
use shoal_format::{DiskAddr, codec, journal, nbd};
use shoal_node::Node;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::kept::{self, Kept};
use crate::rig::{Rig, run, settings};

const MOMENT: Duration = Duration::from_millis(20);

async fn upgrade(env: &Env, kept: &Kept) {
    let (server, _, running) = kept.serve().await;
    let upgrading = async {
        let _node = Node::join(env, kept.devices(), "node", settings()).await.unwrap();
        let observer = Volume::open(&kept.devices(), Access::Observer, 0).await.unwrap();
        while server.status().is_none_or(|status| status.features != [RESERVE, SHORT_ITEMS])
            || !recover(&observer).await.is_ok_and(|recovered| recovered.format == FORMAT_VERSION)
        {
            env.sleep(5 * MOMENT).await;
        }
    };
    tokio::select! {
        () = upgrading => {}
        ended = running => panic!("the server has ended: {ended:?}"),
    }
}

/// The directories and tags of a volume that is sound. A copy that a crash tore is made good by its twin.
async fn count(env: &Env, kept: &Kept) -> (u64, u64) {
    let report = shoal_check::check(env, &kept.devices()).await.unwrap();
    let harm = Vec::from_iter(report.problems.iter().filter(|it| it.kind != shoal_check::Damage::BadCopy));
    assert!(harm.is_empty(), "{harm:#?}");
    (report.directories, report.tags)
}

fn survives_a_crash_at_any_write(format: u32) {
    run(None, async |env| {
        let kept = Kept::start(env, kept::load(format)).await;
        let before = count(env, &kept).await;
        kept.history.lock().crashes = Some(Vec::new());
        upgrade(env, &kept).await;
        let crashes = kept.history.lock().crashes.take().unwrap();
        assert!(crashes.len() > 30, "only {} writes and flushes", crashes.len());
        let trying =
            stream::iter(crashes.into_iter().enumerate()).for_each_concurrent(16, async |(at, crash)| {
                let kept = Kept::start(env, crash).await;
                assert_eq!(count(env, &kept).await, before);
                // The labels are raised early on, and the rest is ordinary work.
                if at < 24 || at % 8 == 0 {
                    upgrade(env, &kept).await;
                    let after = kept.history.lock().written.clone();
                    assert_eq!(count(env, &Kept::start(env, after).await).await, before);
                }
            });
        trying.await;
    });
}

#[test]
fn an_upgrade_from_format_7_survives_a_crash_at_any_write() {
    survives_a_crash_at_any_write(OLDEST_FORMAT);
}

#[test]
fn an_upgrade_from_format_8_survives_a_crash_at_any_write() {
    survives_a_crash_at_any_write(8);
}

#[test]
fn an_upgrade_from_format_9_survives_a_crash_at_any_write() {
    survives_a_crash_at_any_write(9);
}

/// As on Ceph, where that mount needn't pass a store.
#[test]
fn a_server_that_hears_a_mount_of_an_earlier_release_writes_nothing_and_gives_the_lead_back() {
    run(None, async |env| {
        let images = kept::load(9);
        let kept = Kept::start(env, images.clone()).await;
        let (_, address, running) = kept.serve().await;
        let dialling = async {
            loop {
                let mut stream = env.connect(&address).await.unwrap();
                let _ = write_frame(&mut stream, &(OLDEST_PROTOCOL - 1, "in some other layout")).await;
                let mut said = Vec::new();
                let _ = stream.read_to_end(&mut said).await;
                assert!(said.len() <= 4, "more than an invitation makes such a mount give up: {said:?}");
                env.sleep(MOMENT).await;
            }
        };
        let refusal = tokio::select! {
            ended = running => ended.unwrap_err().to_string(),
            never = dialling => never,
        };
        assert!(refusal.contains("of an earlier release is still running"), "{refusal}");
        assert!(
            kept.history.lock().written.iter().zip(&images).all(|(now, then)| now.sectors == then.sectors)
        );
        let disk = kept.devices()[0].open(Access::Observer).await.unwrap();
        assert_eq!(disk.lead().await.unwrap().address, None);
    });
}

#[test]
fn a_store_opens_an_old_disk_only_once_the_earlier_release_has_stopped_dialling() {
    run(None, async |env| {
        let (kept, listener) =
            (Kept::start(env, kept::load(9)).await, env.listen("127.0.0.1:0").await.unwrap());
        let (address, store) = (listener.address(), kept.stores[0].clone());
        let _serving = env.start(Lane::Prompt, async move { store.serve(listener).await });
        let dial = async || {
            let mut stream = env.connect(&address).await.unwrap();
            let hello = nbd::encode_option(nbd::option::hello_in(OLDEST_PROTOCOL - 1), &[]);
            stream.write_all(&[&nbd::FIXED_NEWSTYLE.to_be_bytes()[..], &hello].concat()).await.unwrap();
            stream.read_exact(&mut [0; nbd::GREETING.len() + nbd::OPTION_REPLY_BYTES]).await.unwrap();
        };
        let open = async || shoal_disk::device(env, &address).open(Access::Observer).await.map(drop);
        let open_beside_it = async || {
            dial().await;
            let dialling = async {
                loop {
                    dial().await;
                    env.sleep(MOMENT).await;
                }
            };
            tokio::select! {
                opened = open() => opened,
                never = dialling => never,
            }
        };
        let refusal = open_beside_it().await.unwrap_err().to_string();
        assert!(refusal.contains("of an earlier release is still running"), "{refusal}");
        // Its last attempt may still be on its way.
        while open().await.is_err() {}

        // Once it is upgraded, a process that was forgotten keeps nobody out.
        upgrade(env, &kept).await;
        open_beside_it().await.unwrap();
    });
}

#[test]
fn an_unknown_feature_is_refused_by_name_whatever_follows_it() {
    run(None, async |env| {
        for is_in_checkpoint in [false, true] {
            let rig = Rig::new(env, settings()).await;
            let (recovered, observer) = (rig.recovered().await, rig.volume().await);
            let term = observer.arbiter().lead().await.unwrap().term.next();
            assert!(observer.arbiter().take_lead(term, "later", None).await.unwrap());
            let volume = observer.reopen(Access::Leader(term), 0).await.unwrap();
            let (mut writes, nonsense) = (Vec::new(), [0xff; 40]);
            if is_in_checkpoint {
                let mut features = Features::of_new_volume();
                features.turn_on("time_travel");
                let mut put = |offset, contents: Vec<u8>| {
                    let (addr, mut stored) = (DiskAddr(offset), [&[0], &contents[..]].concat());
                    let ptr = volume.id().point_to(addr, &stored);
                    stored.resize(4096, 0);
                    writes.push((addr, stored.into()));
                    [ptr; 2]
                };
                let blocks = vec![put(1 << 30, [&codec::encode(&features), &nonsense[..]].concat())];
                let checkpoint = put(2 << 30, CheckpointIndex { blocks, is_of_index: false }.encode());
                let sector = superblock::seal(&Superblock { checkpoint, ..recovered.superblock });
                writes.extend(SUPERBLOCK_OFFSETS.map(|offset| (DiskAddr(offset), sector.clone().into())));
            } else {
                let (at, on) = (recovered.journal_end, Record::FeatureOn { name: "time_travel".into() });
                let batch =
                    journal::seal(volume.id(), at, term, &[], &[&codec::encode(&on), &nonsense[..]].concat());
                writes.extend((0..2).flat_map(|copy| volume.label().place(copy, at, batch.clone().into())));
            }
            for (addr, bytes) in writes {
                volume.write(addr, bytes).await.unwrap();
            }
            volume.arbiter().resign().await.unwrap();

            let unknown = Error::UnknownFeature(UnknownFeature("time_travel".into()));
            assert_eq!(rig.serve(false, None).await.ended.await, Err(unknown.clone()));
            assert_eq!(shoal_check::check(env, &rig.devices()).await.err(), Some(unknown));
        }
    });
}
