//! Volumes that `tests/volumes/make` made. The format is not frozen yet, so a kept volume must either open or be
//! refused, clearly and without harm, and one of the present format is made afresh.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures::executor::block_on;
use shoal_disk::recover::{Recovered, recover};
use shoal_disk::{Access, Volume};
use shoal_env::{RealHost, Threads};
use shoal_format::Kind;
use shoal_format::limits::{FORMAT_VERSION, OLDEST_FORMAT};
use shoal_tree::Scan;

use crate::harness::{Daemon, Scratch};

const VOLUMES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/volumes");
const DISKS: [&str; 3] = ["disk0", "disk1", "disk2"];

/// Or reading it would prove too little.
async fn assert_has_everything(scratch: &Scratch) {
    let (env, mut devices) = (RealHost::start(Threads::NODE, None).unwrap(), Vec::new());
    for disk in DISKS {
        devices.push(shoal_store::read_only(&env, &scratch.path(disk)).await.unwrap());
    }
    let volume = Volume::open(&devices, Access::Observer, 0).await.unwrap();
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
    // Only one that was kept shows a change of format that left the version as it was.
    let kept = (OLDEST_FORMAT..=FORMAT_VERSION).map(|it| PathBuf::from(format!("{VOLUMES}/{it}.tar.xz")));
    for archive in [maker.path("made.tar.xz")].into_iter().chain(kept.filter(|kept| kept.exists())) {
        read_and_change(&archive);
    }
}

fn read_and_change(archive: &Path) {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {}; mkdir mnt", archive.display()));
    block_on(assert_has_everything(&scratch));
    let (_stores, flags) = serve(&scratch);
    let before = scratch.json(&format!("shoal check --json {flags}"));

    let mut server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
    scratch.claim_latest(&flags);
    let mut node = scratch.daemon("node", &format!("mount mnt {flags}"));
    scratch.ok(&format!("{VOLUMES}/describe mnt | diff description -"));
    scratch.ok("rm -r mnt/busy; cp -a mnt/casts/150 mnt/copy; sync mnt/copy");
    assert_eq!(scratch.ok("shoal search mnt qc=good | sort"), "casts/150\ncopy\n");
    assert!(node.stop() && server.stop());
    let after = scratch.json(&format!("shoal check --json {flags}"));
    assert_eq!(after["tags"], before["tags"].as_u64().unwrap() + 6);
    // The labels' versions, or an older program would take the volume for its own.
    let versions = scratch.ok("for d in disk?; do od -An -tu4 -N4 -j2097160 $d/chunk-0000; done | sort -u");
    assert_eq!(versions.trim(), FORMAT_VERSION.to_string());
}

/// That build filled it with 879 files of eight long tags, and then with `ballast`. `shoal compact` took the reserve and
/// stopped half way through segments of megabytes, and nothing could be deleted.
#[test]
fn a_volume_that_format_7_left_stuck_is_emptied_and_filled_again() {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {VOLUMES}/7-stuck.tar.xz; mkdir mnt"));
    let (_store, address) = scratch.store("disk0", "64MiB", "--no-tls");
    let flags = format!("--no-tls --store {address}");
    let mut server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
    let mut node = scratch.daemon("node", &format!("mount mnt {flags}"));
    // The large file stays, since deleting it would make the rest easy.
    scratch.ok("rm mnt/*[1-9]; sync mnt");
    assert_eq!(scratch.ok("shoal search mnt 'k7=*' | sort"), scratch.ok("cd mnt; ls -d *0 | sort"));
    scratch.ok("rm mnt/*; sync mnt; head -c 36M /dev/zero > mnt/again; sync mnt/again");
    assert!(node.stop() && server.stop());
    scratch.ok(&format!("shoal check {flags}"));
}

/// Two nodes of that build filled it with 3,300 files, each with an attribute of 3 or 30 KB. Its oldest run takes more to
/// merge than is free, and more than that is owed to the runs together.
#[test]
fn a_volume_that_format_7_left_with_no_space_for_any_merge_is_emptied_and_filled_again() {
    let scratch = Scratch::new();
    scratch.ok(&format!("tar -xf {VOLUMES}/7-unmerged.tar.xz; mkdir mnt"));
    let (_store, address) = scratch.store("disk0", "64MiB", "--no-tls");
    let flags = format!("--no-tls --store {address}");
    let serve = format!("server --listen 127.0.0.1:0 --set server_threads=2 {flags}");
    let mut server = scratch.daemon("server", &serve);
    let mut node = scratch.daemon("node", &format!("mount mnt {flags}"));
    scratch.ok("until grep -q \"can't be merged\" server.log; do sleep 0.1; done");
    // What stays must come through the merge that takes all the runs.
    let describe = "getfattr -n user.header -e hex mnt/d/*/*00 | cksum";
    let before = scratch.ok(describe);
    scratch.ok("rm mnt/d/*/*[1-9] mnt/d/*/*[1-9]0; sync mnt");
    scratch.ok("until head -c 30M /dev/zero > mnt/again; do sleep 0.1; done; sync mnt/again");
    assert_eq!(scratch.ok(describe), before);
    assert!(node.stop() && server.stop());
    scratch.ok(&format!("shoal check {flags}"));
}
