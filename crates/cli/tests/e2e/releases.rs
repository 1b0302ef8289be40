//! Volumes that earlier releases made, most of them by `tests/volumes/make`. Each must open whole, or else be refused
//! clearly and without harm. One of the present format is made afresh.

use std::collections::BTreeSet;
use std::path::Path;

use futures::executor::block_on;
use shoal_disk::recover::{Recovered, recover};
use shoal_disk::{Access, Volume};
use shoal_env::{RealHost, Threads};
use shoal_format::features::{RESERVE, SHORT_ITEMS};
use shoal_format::limits::{FORMAT_VERSION, OLDEST_FORMAT};
use shoal_format::pieces::PIECE_BYTES;
use shoal_format::{Key, Kind};
use shoal_tree::Scan;

use crate::harness::{Daemon, Scratch, eventually};

const VOLUMES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/volumes");
const DISKS: [&str; 3] = ["disk0", "disk1", "disk2"];

async fn open(scratch: &Scratch, disks: &[&str]) -> Volume {
    let (env, mut devices) = (RealHost::start(Threads::NODE, None).unwrap(), Vec::new());
    for disk in disks {
        devices.push(shoal_store::read_only(&env, &scratch.path(disk)).await.unwrap());
    }
    Volume::open(&devices, Access::Observer, 0).await.unwrap()
}

/// Nothing is left that only the crate `upgrade` could read.
async fn assert_is_of_today(scratch: &Scratch, disks: &[&str]) {
    let volume = open(scratch, disks).await;
    let Recovered { format, state, .. } = recover(&volume).await.unwrap();
    assert_eq!(format, FORMAT_VERSION);
    assert!(state.disks.values().map(|disk| &disk.label).eq(volume.labels()));
    assert!(state.disks.values().all(|disk| disk.address.is_none() == disk.label.is_founder()));
    let mut scan = Scan::new(&volume, &state.catalog).await.unwrap();
    while let Some(items) = scan.next_batch().await.unwrap() {
        let most = |key: &Key| if key.kind == Kind::Inode { PIECE_BYTES + 100 } else { PIECE_BYTES };
        assert!(items.iter().all(|(key, value)| value.len() <= most(key)));
    }
}

/// Or reading it would prove too little.
async fn assert_has_everything(scratch: &Scratch) {
    let volume = open(scratch, &DISKS).await;
    let Recovered { superblock, state, journal_end, .. } = recover(&volume).await.unwrap();
    let (accounts, catalog) = (&state.accounts, &state.catalog);
    for (what, has_it) in [
        ("a checkpoint of its own", superblock.generation > 1),
        ("a journal tail", journal_end > superblock.journal),
        ("unmerged runs", !catalog.runs.is_empty()),
        ("a middle level", catalog.main.shards.iter().any(|shard| shard.middle.is_some())),
        ("chunks", catalog.files.iter().any(|file| file.tier == 0)),
        ("sorted files", catalog.files.iter().any(|file| file.tier > 1)),
        ("a free tree", accounts.free_root.is_some()),
        ("members with space", !accounts.granted.is_empty()),
        ("an evicted member", !accounts.evicted.is_empty()),
        ("an added disk", volume.labels().any(|label| !label.is_founder())),
    ] {
        assert!(has_it, "the volume lacks {what}");
    }
    let (mut scan, mut kinds) = (Scan::new(&volume, catalog).await.unwrap(), BTreeSet::new());
    while let Some(items) = scan.next_batch().await.unwrap() {
        kinds.extend(items.iter().map(|(key, _)| key.kind));
    }
    use Kind::*;
    assert_eq!(kinds, [Inode, Stamp, Xattr, Link, Span, Entry, Orphan].into());
}

/// The stores of the unpacked disks, and the flags that name them.
fn serve(scratch: &Scratch) -> ([(Daemon, String); 3], String) {
    let stores = DISKS.map(|disk| scratch.store(disk, "256MiB", "--no-tls"));
    let addresses = stores.each_ref().map(|(_, address)| &**address).join(",");
    (stores, format!("--no-tls --store {addresses}"))
}

/// The archives have no state directories.
fn lead_and_mount(scratch: &Scratch, flags: &str) -> (Daemon, Daemon) {
    let server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
    let said = String::from_utf8(scratch.run(&format!("shoal status {flags}")).stderr).unwrap();
    let (_, without) = said.split_once("shoal claim latest").expect("it is closed until it is claimed");
    scratch.ok(&format!("shoal claim latest {} {flags}", without.trim()));
    (server, scratch.daemon("node", &format!("mount mnt {flags}")))
}

fn await_upgrade(scratch: &Scratch, flags: &str) {
    eventually(|| {
        let status = scratch.json(&format!("shoal status --json {flags}"));
        let features = status["features"].as_array()?;
        [RESERVE, SHORT_ITEMS].into_iter().all(|name| features.contains(&name.into())).then_some(())
    });
}

#[test]
fn a_volume_of_an_older_format_is_refused_by_every_command_and_left_as_it_was() {
    [4, 6].into_iter().for_each(assert_is_refused);
}

fn assert_is_refused(version: u32) {
    let why = format!("it has format version {version} and this program knows {FORMAT_VERSION}");
    let scratch = Scratch::up("--servers 1 --stores 2 --nodes 0");
    scratch.ok(&format!("shoal down --dir D; tar -xf {VOLUMES}/{version}.tar.xz; mkdir mnt"));
    // A store counts its own starts in the file `state`, which is no part of the volume.
    let fingerprint = || scratch.ok("cksum disk?/disk disk?/chunk-*");
    let before = fingerprint();

    let (stores, flags) = serve(&scratch);
    // With the stores running, not even the lead may change.
    let states = scratch.ok("cksum disk?/state");
    scratch.refuses(&format!("shoal check {flags}"), 2, &why);
    for command in ["status", "add-disk 127.0.0.1:1", "evict m0", "compact"] {
        scratch.refuses(&format!("shoal {command} {flags}"), 1, &why);
    }
    for daemon in ["server --listen 127.0.0.1:0", "mount mnt"] {
        let ended = scratch.run(&format!("shoal {daemon} {flags}"));
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.code() == Some(1) && said.contains(&why), "`{daemon}` said: {said}");
    }
    scratch.refuses(&format!("shoal mkfs {flags}"), 1, "holds a Shoal volume already");
    assert_eq!((scratch.ok("cksum disk?/state"), scratch.mounts()), (states, 0));
    drop(stores);

    scratch.ok("for n in 0 1; do rm -r D/store/$n; mv disk$n D/store/$n; ln -s D/store/$n disk$n; done");
    scratch.refuses("shoal check --dir D", 2, &why);
    scratch.refuses("shoal up --dir D", 1, &why);
    assert_eq!(fingerprint(), before);
}

#[test]
fn a_volume_with_every_kind_of_state_is_clean_reads_as_it_did_and_can_be_changed() {
    let maker = Scratch::new();
    maker.ok(&format!("{VOLUMES}/make made.tar.xz"));
    read_and_change(&maker.path("made.tar.xz"));
}

#[test]
fn so_is_the_one_that_each_earlier_format_left() {
    (OLDEST_FORMAT..FORMAT_VERSION).for_each(read_and_change_kept);
}

/// Only this shows a change of format that left the version as it was.
#[test]
fn so_is_the_one_that_was_kept_of_this_format() {
    read_and_change_kept(FORMAT_VERSION);
}

fn read_and_change_kept(format: u32) {
    read_and_change(Path::new(&format!("{VOLUMES}/{format}.tar.xz")));
}

fn read_and_change(archive: &Path) {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {}; mkdir mnt", archive.display()));
    block_on(assert_has_everything(&scratch));
    let (stores, flags) = serve(&scratch);
    let before = scratch.json(&format!("shoal check --json {flags}"));

    let (mut server, mut node) = lead_and_mount(&scratch, &flags);
    scratch.ok(&format!("{VOLUMES}/describe mnt | diff description -"));
    await_upgrade(&scratch, &flags);
    scratch.ok(&format!("{VOLUMES}/describe mnt | diff description -"));
    scratch.ok("rm -r mnt/busy; cp -a mnt/casts/150 mnt/copy; sync mnt/copy");
    assert_eq!(scratch.ok("shoal search mnt qc=good | sort"), "casts/150\ncopy\n");
    assert!(node.stop() && server.stop());
    let after = scratch.json(&format!("shoal check --json {flags}"));
    assert_eq!(after["tags"], before["tags"].as_u64().unwrap() + 6);
    // The labels' versions, or an older program would take the volume for its own.
    let versions = scratch.ok("for d in disk?; do od -An -tu4 -N4 -j2097160 $d/chunk-0000; done | sort -u");
    assert_eq!(versions.trim(), FORMAT_VERSION.to_string());
    drop(stores);
    block_on(assert_is_of_today(&scratch, &DISKS));
}

/// Format 8 made it with 4 KiB of contents and of attributes in an inode, and kept long attributes and targets whole.
/// Half of it is yet to be merged.
#[test]
fn long_items_are_cut_and_no_program_can_tell() {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {VOLUMES}/8-long-items.tar.xz; mkdir mnt"));
    let (store, address) = scratch.store("disk0", "64MiB", "--no-tls");
    let flags = format!("--no-tls --store {address}");
    scratch.ok(&format!("shoal check {flags}"));
    let (mut server, mut node) = lead_and_mount(&scratch, &flags);
    scratch.ok(&format!("{VOLUMES}/describe mnt | cmp description -"));
    await_upgrade(&scratch, &flags);
    assert!(node.stop());
    let mut node = scratch.daemon("node", &format!("mount mnt {flags}"));
    scratch.ok(&format!("{VOLUMES}/describe mnt | cmp description -"));
    assert!(node.stop() && server.stop());
    scratch.ok(&format!("shoal check {flags}"));
    drop(store);
    block_on(assert_is_of_today(&scratch, &["disk0"]));
}

/// Has `empty` work on a volume that is too full to change, once a disk has been added.
fn with_a_disk_added(archive: &str, empty: impl Fn(&Scratch)) {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {VOLUMES}/{archive}.tar.xz; mkdir mnt"));
    let (_store, address) = scratch.store("disk0", "64MiB", "--no-tls");
    let flags = format!("--no-tls --store {address}");
    let (mut server, mut node) = lead_and_mount(&scratch, &flags);
    let is_refused =
        |change: &str| scratch.ok(&format!("{{ {change} || true; }} 2>&1 | grep 'Read-only file system'"));
    is_refused("rm $(find mnt -type f -print -quit)");
    // A later leader decides the same, and the mount outlives the change.
    assert!(server.stop());
    let mut server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
    is_refused("mkdir mnt/new");
    assert_eq!(scratch.json(&format!("shoal status --json {flags}"))["is_read_only"], true);

    let (_added, address) = scratch.store("disk1", "64MiB", "--no-tls");
    scratch.ok(&format!("shoal add-disk {flags} {address}"));
    empty(&scratch);
    await_upgrade(&scratch, &flags);
    assert!(node.stop() && server.stop());
    scratch.ok(&format!("shoal check {flags}"));
}

/// That build filled it with 879 files of eight long tags, and then with `ballast`. `shoal compact` took the reserve and
/// stopped half way through segments of megabytes, and nothing could be deleted.
#[test]
fn a_volume_that_format_7_left_stuck_is_emptied_and_filled_again() {
    with_a_disk_added("7-stuck", |scratch| {
        scratch.ok("rm mnt/*[1-9]; sync mnt");
        assert_eq!(scratch.ok("shoal search mnt 'k7=*' | sort"), scratch.ok("cd mnt; ls -d *0 | sort"));
        scratch.ok("rm mnt/*; sync mnt; head -c 96M /dev/zero > mnt/again; sync mnt/again");
    });
}

/// Two nodes of that build filled it with 3,300 files, each with an attribute of 3 or 30 KB. Its oldest run takes more to
/// merge than is free, and more than that is owed to the runs together.
#[test]
fn a_volume_that_format_7_left_with_no_space_for_any_merge_is_emptied_and_filled_again() {
    with_a_disk_added("7-unmerged", |scratch| {
        let describe = "getfattr -n user.header -e hex mnt/d/*/*00 | cksum";
        let before = scratch.ok(describe);
        scratch.ok("rm mnt/d/*/*[1-9] mnt/d/*/*[1-9]0; sync mnt");
        scratch.ok("until head -c 90M /dev/zero > mnt/again; do sleep 0.1; done; sync mnt/again");
        assert_eq!(scratch.ok(describe), before);
    });
}
