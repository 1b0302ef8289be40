//! What only Ceph can get wrong. These tests, and the suite's `on_ceph`, run under `bench/ceph run`.

use std::pin::pin;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use futures::poll;
use shoal_disk::{Access, Device, Error, Written};
use shoal_format::journal::JournalPos;
use shoal_format::superblock::Label;
use shoal_format::witness::{Claim, ClaimKind, Fork};
use shoal_format::{Incarnation, Term, VolumeId};

use crate::rig::*;

pub const IMAGE_SIZE: u64 = 1 << 30;
const OBJECT: u64 = 4 * MIB;

/// Makes an image for a disk of [`IMAGE_SIZE`], and gives its name.
pub fn image(pool: &str) -> String {
    let name = format!("{pool}/{:x}", rand::random::<u64>());
    assert!(std::env::var_os("CEPH_DIR").is_some(), "run this under `bench/ceph run`");
    shell(&format!("rbd create --image-feature layering --size {}B {name}", IMAGE_SIZE + OBJECT));
    name
}

async fn refusal(device: &dyn Device) -> String {
    device.open(Access::Observer).await.err().expect("it is refused").to_string()
}

/// Claims read no label themselves.
const FIRST: Label =
    Label { volume: VolumeId(7), index: 0, disks: 1, size: IMAGE_SIZE, journal_bytes: 0, serial: 0 };

/// The tests share a pool, so each needs a volume of its own.
fn first_of_new_volume() -> Label {
    Label { volume: VolumeId(rand::random()), ..FIRST }
}

async fn claim_as(label: &Label, device: &dyn Device, kind: ClaimKind) -> shoal_disk::Result<()> {
    device.open_as_witness().await?.claim(label, &Claim { kind, without: Vec::new() }).await
}

async fn claim(device: &dyn Device, kind: ClaimKind) -> shoal_disk::Result<()> {
    claim_as(&first_of_new_volume(), device, kind).await
}

async fn why_closed(label: &Label, device: &dyn Device) -> Option<String> {
    device.open_as_witness().await.unwrap().why_closed(label).await.unwrap()
}

/// Paused for as long as this lives.
struct Paused(String);

impl Paused {
    fn osd(id: &str) -> Self {
        let pid = shell(&format!("cat $CEPH_DIR/osd.{id}.pid"));
        shell(&format!(
            "kill -STOP {pid}; while grep -q '^State:.[^T]' /proc/{pid}/task/*/status; do :; done"
        ));
        Self(pid)
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        let _ = Command::new("sh").args(["-c", &format!("kill -CONT {}", self.0)]).status();
    }
}

/// The victim's write waits at an OSD that hasn't heard of the fence, and has nothing to do with the record.
#[test]
fn a_fence_waits_for_an_osd_that_has_not_heard() {
    shell("ceph osd pool create single 16 && ceph osd pool set single size 1 --yes-i-really-mean-it");
    let name = image("single");
    let id = shell(&format!("rbd info {name} | sed -n 's/^.id: //p'"));
    let home =
        |object: String| shell(&format!("ceph osd map single {object} | sed 's/.*p\\([0-9]*\\))$/\\1/'"));
    let record = home(format!("shoal.{id}"));
    let mut objects =
        (0..).map(|number| (number * OBJECT, home(format!("rbd_data.{id}.{:016x}", number + 1))));
    let (offset, deaf) = objects.find(|(_, osd)| *osd != record).unwrap();
    run(None, async |env| {
        let device = shoal_disk::device(env, &format!("rbd:{name}"));
        let leader = lead(&*device, 1).await;
        let node = join(&*device, &*leader, 1).await;
        node.write(offset, sectors(1, 1)).await.unwrap();
        let clients = shell(&format!("rados -p single listomapkeys shoal.{id} | sed -n 's,^client/,,p'"));

        let paused = Paused::osd(&deaf);
        let (mut write, mut fence) =
            (pin!(node.write(offset, sectors(2, 1))), pin!(leader.fence(&[Incarnation(1)])));
        assert!(poll!(&mut write).is_pending() && poll!(&mut fence).is_pending());
        until(env, async || clients.lines().any(|client| shell("ceph osd blocklist ls").contains(client)))
            .await;
        let waited = env.timeout(Duration::from_secs(1), &mut fence).await;
        assert!(waited.is_err(), "it returned while a write could still land");
        drop(paused);
        fence.await.unwrap();
        let fill = fill_at(&*leader, offset).await;
        assert_eq!(write.await, if fill == 2 { Ok(()) } else { Err(Error::Fenced) });
        assert_eq!(fill_at(&*leader, offset).await, fill);

        // A takeover waits likewise, and beats meanwhile, so that no other standby tries.
        let (standby, paused) = (device.open(Access::Observer).await.unwrap(), Paused::osd(&deaf));
        let mut takeover = pin!(standby.take_lead(Term(2), "there", None));
        assert!(poll!(&mut takeover).is_pending());
        until(env, async || standby.lead().await.unwrap().term == Term(2)).await;
        let first = standby.lead().await.unwrap();
        until(env, async || standby.lead().await.unwrap() != first).await;
        assert!(poll!(&mut takeover).is_pending());
        drop(paused);
        assert!(takeover.await.unwrap());
    });
}

/// No other test would notice if a fence left out a few.
#[test]
fn a_fence_asks_every_placement_group() {
    shell("ceph osd pool create uneven 7");
    for namespace in ["", "team"] {
        let names = shoal_disk::a_name_in_each_group(7, namespace).join(" ");
        let groups = format!("for name in {names}; do ceph osd map uneven $name {namespace} & done");
        assert_eq!(shell(&format!("{groups} | grep -o '([0-9]*[.][0-9a-f]*)' | sort -u | wc -l")), "7");
    }
}

#[test]
fn a_flush_waits_for_abandoned_writes() {
    let name = image("rbd");
    run(None, async |env| {
        let device = shoal_disk::device(env, &format!("rbd:{name}"));
        let (leader, observer) = (lead(&*device, 1).await, device.open(Access::Observer).await.unwrap());
        abandon(leader.write(0, sectors(1, 16 << 10)));
        leader.flush().await.unwrap();
        assert_eq!(fill_at(&*observer, 64 * MIB - SECTOR).await, 1);
    });
}

#[test]
fn an_image_that_was_rolled_back_is_refused_until_it_is_restored() {
    let name = image("rbd");
    run(None, async |env| {
        let device = || shoal_disk::device(env, &format!("rbd:{name}"));
        let old = device();
        let leader = lead(&*old, 1).await;
        let (node, standby) = (join(&*old, &*leader, 1).await, old.open(Access::Observer).await.unwrap());
        leader.fence(&[Incarnation(2)]).await.unwrap();
        node.write(0, sectors(1, 1)).await.unwrap();
        leader.resign().await.unwrap();
        shell(&format!("rbd snap create {name}@then"));
        node.write(0, sectors(2, 1)).await.unwrap();
        leader.resign().await.unwrap();
        shell(&format!("rbd snap rollback {name}@then"));

        // By a leader that is running, and by those who never knew better.
        until(env, async || leader.confirm_lead().await.is_err()).await;
        assert!(leader.failure().unwrap().to_string().contains("rolled back"));
        assert!(refusal(&*device()).await.contains("rolled back"));

        claim(&*device(), ClaimKind::Restore).await.unwrap();
        assert_eq!(node.write(0, sectors(3, 1)).await, Err(Error::Fenced));
        assert!(matches!(standby.lead().await, Err(Error::Failed { .. })));
        let new = device();
        let leader = lead(&*new, 9).await;
        assert_eq!(fill_at(&*join(&*new, &*leader, 2).await, 0).await, 1);
    });
}

#[test]
fn an_image_that_comes_back_empty_or_without_its_record_is_refused() {
    let (name, other) = (image("rbd"), image("rbd"));
    run(None, async |env| {
        let device = |name: &str| shoal_disk::device(env, &format!("rbd:{name}"));
        let old = device(&name);
        lead(&*old, 1).await.resign().await.unwrap();
        shell(&format!("rbd cp {name} {name}-copy; rbd mv {name} {name}-moved; rbd mv {other} {name}"));
        assert!(refusal(&*device(&format!("{name}-copy"))).await.contains("is a copy"));
        let error = old.open(Access::Leader(Term(1))).await.err().unwrap();
        assert!(error.to_string().contains("another image"), "{error}");
    });
}

#[test]
fn an_image_that_cannot_be_shared_is_refused() {
    let cases = [
        ("rbd feature enable $1 exclusive-lock", "one writer at a time"),
        ("rbd config image set $1 rbd_cache true", "rbd_cache must be false"),
        ("rbd bench --io-type write --io-size 4K --io-total 4K $1", "didn't write"),
        ("rbd rm $1", "can't open the image"),
    ];
    for (spoil, reason) in cases {
        let name = image("rbd");
        shell(&spoil.replace("$1", &name));
        run(None, async |env| {
            let said = refusal(&*shoal_disk::device(env, &format!("rbd:{name}"))).await;
            assert!(said.contains(reason), "{said}");
        });
    }
}

#[test]
fn a_snapshot_that_a_restore_left_behind_is_refused_though_its_count_is_higher() {
    let name = image("rbd");
    run(None, async |env| {
        let device = || shoal_disk::device(env, &format!("rbd:{name}"));
        let leader = lead(&*device(), 1).await;
        for snapshot in ["early", "abandoned"] {
            for _ in 0..10 {
                leader.anchor().await.unwrap();
            }
            shell(&format!("rbd snap create {name}@{snapshot}"));
        }
        shell(&format!("rbd snap rollback {name}@early"));
        assert!(leader.anchor().await.unwrap_err().to_string().contains("rolled back"));
        claim(&*device(), ClaimKind::Restore).await.unwrap();

        let (leader, watcher) = (lead(&*device(), 9).await, device().open(Access::Observer).await.unwrap());
        leader.anchor().await.unwrap();
        shell(&format!("rbd snap rollback {name}@abandoned"));
        assert!(leader.anchor().await.unwrap_err().to_string().contains("rolled back"));
        assert!(refusal(&*device()).await.contains("rolled back"));
        until(env, async || watcher.lead().await.is_err()).await;
    });
}

#[test]
fn a_journal_that_ends_sooner_than_a_leader_has_told_is_refused_until_it_is_restored() {
    let name = image("rbd");
    run(None, async |env| {
        let device = || shoal_disk::device(env, &format!("rbd:{name}"));
        let at = |term, sectors| Written::new(VolumeId(7), Term(term), JournalPos(sectors * SECTOR));
        let first = lead(&*device(), 1).await;
        first.tell(at(1, 5)).await.unwrap();
        assert_eq!(device().open(Access::Observer).await.unwrap().written(), Some(at(1, 5)));

        let second = lead(&*device(), 2).await;
        assert_eq!(first.tell(at(1, 6)).await, Err(Error::Fenced));
        assert_eq!(second.take_journal(at(2, 4)).await, Ok(false));
        assert_eq!(second.take_journal(at(2, 5)).await, Ok(true));

        claim(&*device(), ClaimKind::Restore).await.unwrap();
        assert_eq!(lead(&*device(), 9).await.take_journal(at(9, 4)).await, Ok(true));
    });
}

#[test]
fn a_move_shuts_the_former_image_and_must_lack_nothing() {
    let (name, label) = (image("rbd"), first_of_new_volume());
    run(None, async |env| {
        let device = |ending: &str| shoal_disk::device(env, &format!("rbd:{name}{ending}"));
        let former = device("");
        let leader = lead(&*former, 1).await;
        leader.enlist(&label, None).await.unwrap();
        let node = join(&*former, &*leader, 1).await;
        for copy in ["early", "late"] {
            leader.anchor().await.unwrap();
            shell(&format!("rbd cp {name} {name}-{copy}"));
        }
        let refusal = claim_as(&label, &*device("-early"), ClaimKind::Latest).await.unwrap_err();
        assert!(refusal.to_string().contains("is old"), "{refusal}");
        assert_eq!(why_closed(&label, &*former).await, None);
        assert!(why_closed(&label, &*device("-late")).await.unwrap().contains("claim latest"));

        claim_as(&label, &*device("-late"), ClaimKind::Latest).await.unwrap();
        assert_eq!(why_closed(&label, &*device("-late")).await, None);
        assert_eq!(node.write(0, sectors(1, 1)).await, Err(Error::Fenced));
        assert!(leader.anchor().await.is_err() && former.open(Access::Observer).await.is_err());
        assert!(why_closed(&label, &*device("")).await.unwrap().contains("is old"));

        // The record outlasts its image, and so does what it has seen.
        let last = device("-late");
        lead(&*last, 9).await.anchor().await.unwrap();
        shell(&format!("rbd trash mv {name}-late"));
        assert!(claim_as(&label, &*device(""), ClaimKind::Latest).await.is_err());
    });
}

#[test]
fn a_copy_knows_its_originals_nodes_and_leaves_that_open_until_it_is_promoted() {
    let (name, label) = (image("rbd"), first_of_new_volume());
    run(None, async |env| {
        let device = |ending: &str| shoal_disk::device(env, &format!("rbd:{name}{ending}"));
        let original = device("");
        let leader = lead(&*original, 1).await;
        leader.enlist(&label, None).await.unwrap();
        let node = join(&*original, &*leader, 5).await;
        leader.anchor().await.unwrap();
        shell(&format!("rbd cp {name} {name}-copy && rbd image-meta set {name}-copy shoal.copy drill"));

        let fork = |last| Fork { name: "drill".into(), id: 3, last_node: Incarnation(last) };
        claim_as(&label, &*device("-copy"), ClaimKind::Copy(fork(0))).await.unwrap();
        assert_eq!(device("-copy").open(Access::Observer).await.unwrap().copy(), Some(fork(5)));
        assert_eq!(why_closed(&label, &*device("-copy")).await, None);
        node.write(0, sectors(1, 1)).await.unwrap();
        leader.anchor().await.unwrap();

        claim_as(&label, &*device("-copy"), ClaimKind::Restore).await.unwrap();
        assert_eq!(device("-copy").open(Access::Observer).await.unwrap().copy(), None);
        assert_eq!(node.write(0, sectors(2, 1)).await, Err(Error::Fenced));
    });
}

#[test]
fn of_rival_claims_at_most_one_leaves_its_image_open_and_any_can_be_given_again() {
    let (name, label) = (image("rbd"), first_of_new_volume());
    run(None, async |env| {
        let leader = lead(&*shoal_disk::device(env, &format!("rbd:{name}")), 1).await;
        leader.enlist(&label, None).await.unwrap();
        leader.resign().await.unwrap();
        shell(&format!("for n in 0 1 2; do rbd cp {name} {name}-$n; done"));
        let device = |n: usize| shoal_disk::device(env, &format!("rbd:{name}-{n}"));
        let open = async || {
            let opened = join_all((0..3).map(async |n| device(n).open(Access::Observer).await.is_ok())).await;
            Vec::from_iter((0..3).filter(|n| opened[*n]))
        };
        for last in 0..3 {
            join_all((0..3).map(async |n| claim_as(&label, &*device(n), ClaimKind::Restore).await)).await;
            assert!(open().await.len() <= 1);
            claim_as(&label, &*device(last), ClaimKind::Restore).await.unwrap();
            assert_eq!(open().await, [last]);
        }
    });
}
