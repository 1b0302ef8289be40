//! Volumes that earlier releases made, by `tests/volumes/make`. They are never remade: if one can no longer be
//! read, the format has changed, and that takes a new version and a way to get there from the old.

use std::collections::BTreeSet;
use std::path::Path;

use futures::executor::block_on;
use shoal_disk::recover::{Recovered, recover};
use shoal_disk::{Access, Volume};
use shoal_env::{RealHost, Threads};
use shoal_format::Kind;
use shoal_format::limits::FORMAT_VERSION;
use shoal_tree::Scan;

use crate::harness::Scratch;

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
        ("a middle level", catalog.main.middle.root.is_some()),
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

#[test]
fn every_kept_volume_is_clean_reads_as_it_did_and_can_be_changed() {
    assert!(Path::new(&format!("{VOLUMES}/{FORMAT_VERSION}.tar.xz")).exists(), "run tests/volumes/make");
    for archive in Scratch::new().ok(&format!("ls {VOLUMES}/*.tar.xz")).lines() {
        let scratch = Scratch::new();
        scratch.ok(&format!("tar -xf {archive}; mkdir mnt"));
        block_on(assert_has_everything(&scratch));
        let stores = DISKS.map(|disk| scratch.store(disk, "256MiB", "--no-tls"));
        let flags =
            format!("--no-tls --store {}", stores.each_ref().map(|(_, address)| &**address).join(","));
        let before = scratch.json(&format!("shoal check --json {flags}"));

        let mut server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
        let mut node = scratch.daemon("node", &format!("mount mnt {flags}"));
        scratch.ok(&format!("{VOLUMES}/describe mnt | diff description -"));
        scratch.ok("rm -r mnt/busy; cp -a mnt/casts/150 mnt/copy; sync mnt/copy");
        assert_eq!(scratch.ok("shoal search mnt qc=good | sort"), "casts/150\ncopy\n");
        assert!(node.stop() && server.stop());
        let after = scratch.json(&format!("shoal check --json {flags}"));
        assert_eq!(after["tags"], before["tags"].as_u64().unwrap() + 6);
    }
}
