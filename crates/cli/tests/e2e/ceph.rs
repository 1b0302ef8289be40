//! A volume on Ceph. These run under `bench/ceph run`.

use std::sync::{Mutex, MutexGuard, PoisonError};

use nix::sys::signal::Signal;

use crate::harness::Scratch;

/// Tests take turns, since they kill Ceph's daemons. Each finds them all running.
fn with_image(name: &str) -> (MutexGuard<'static, ()>, Scratch) {
    static TURN: Mutex<()> = Mutex::new(());
    assert!(std::env::var_os("CEPH_DIR").is_some(), "run this under `bench/ceph run`");
    let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    let scratch = Scratch::new();
    scratch.ok(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/ceph up $CEPH_DIR &> up.log"));
    scratch.ok(&format!("rbd create --size 4G --image-feature layering rbd/{name}"));
    (turn, scratch)
}

#[test]
fn a_volume_outlives_its_processes_and_a_rollback_must_be_claimed() {
    let (_turn, scratch) = with_image("life");
    scratch.ok("shoal up --dir D --nodes 2 --store rbd:rbd/life");
    scratch.ok("echo data > D/mnt/0/file; setfattr -n user.tag.k -v v D/mnt/0/file; sync D/mnt/0/file");
    scratch.refuses("shoal mkfs --no-tls --store rbd:rbd/life", 1, "holds a Shoal volume");
    scratch.refuses("shoal check --no-tls --store rbd:rbd/life", 2, "in use");
    assert!(scratch.ok("shoal status --dir D").contains("node-1"));

    scratch.signal(&scratch.those("alive"), Signal::SIGKILL);
    scratch.ok("shoal up --dir D");
    assert_eq!(scratch.ok("shoal search D/mnt/0 k=v; cat D/mnt/0/file"), "file\ndata\n");
    scratch.ok("shoal down --dir D; rbd snap create rbd/life@then; shoal up --dir D; touch D/mnt/0/later");
    assert_eq!(scratch.down_and_check()["files"], 2);

    scratch.ok("rbd snap rollback rbd/life@then");
    scratch.refuses("shoal up --dir D", 1, "rolled back");
    scratch.refuses("shoal up --dir D --claim latest", 1, "rolled back");
    scratch.ok("shoal up --dir D --claim restore");
    scratch.refuses("shoal claim restore --config D/shoal.toml", 1, "needs no claim");
    assert_eq!(scratch.ok("ls D/mnt/0"), "file\n");
    assert_eq!(scratch.down_and_check()["files"], 1);
}

/// The image's first object, which has the stamp, is spared. So this doesn't look like a rollback.
#[test]
fn batches_that_left_no_trace_are_missed_though_every_process_and_note_is_gone() {
    let (_turn, scratch) = with_image("spare");
    let up = "shoal up --dir D --nodes 1 --servers 1 --store rbd:rbd/wiped";
    let objects = "$(rados -p rbd ls | grep $(cat prefix) | grep -v '\\.0*$')";
    scratch.ok("rbd create --size 132M --image-feature layering rbd/wiped
        rbd info rbd/wiped | grep -o 'rbd_data.*' > prefix");
    scratch.ok(&format!(
        "{up}; touch D/mnt/0/kept; shoal down --dir D
        for object in {objects}; do rados -p rbd get $object $object; done
        {up}; touch D/mnt/0/lost; sync D/mnt/0/lost"
    ));
    scratch.signal(&scratch.those("alive"), Signal::SIGKILL);
    scratch.ok(&format!(
        "shoal down --dir D; rm -rf D/seen; rados -p rbd rm {objects}
        for object in rbd_data.*; do rados -p rbd put $object $object; done"
    ));

    scratch.refuses(up, 1, "no trace");
    scratch.ok(&format!("{up} --claim restore"));
    assert_eq!(scratch.ok("ls D/mnt/0"), "kept\n");
    scratch.down_and_check();
}

/// Each image's own record goes back with it, so only the other image can give it away.
#[test]
fn one_old_image_of_two_is_refused() {
    let (_turn, scratch) = with_image("unused");
    scratch.ok("for n in 0 1; do rbd create --size 132M --image-feature layering rbd/pair$n; done");
    let functions = "keep() { rbd snap create --no-progress --skip-quiesce rbd/pair$1@$2; rados -p rbd cp $(record $1) $2; }
        record() { rbd info rbd/pair$1 | sed -n 's/^.id: /shoal./p'; }
        restore() { rbd snap rollback --no-progress rbd/pair$1@$2; rados -p rbd cp $2 $(record $1); }";
    let flags = "--store rbd:rbd/pair0 --store rbd:rbd/pair1 --set leader_timeout=3s";
    let fingerprint = "for n in 0 1; do rbd export --no-progress rbd/pair$n - | cksum; done";
    // Only the harder rounds: a snapshot can wait half a minute for processes that have ended.
    crate::old_disks::one_of_two_is_old(&scratch, flags, functions, fingerprint, &[(0, true), (1, true)]);
}

#[test]
fn the_main_job_goes_on_when_one_of_three_osds_is_killed() {
    let (_turn, scratch) = with_image("ingest");
    let report = scratch.json(
        "shoal bench ingest --dir D --nodes 4 --secs 10 --rate 2000 --store rbd:rbd/ingest --json &
        until [ -n \"$(shoal search D/mnt/0 instrument=probe-00 --limit 1 2> /dev/null)\" ]; do kill -0 $!; sleep 0.1; done
        kill -KILL $(cat $CEPH_DIR/osd.1.pid)
        wait $!
        ceph osd stat | grep -q ' 2 up'",
    );
    assert_eq!((&report["wrong_answers"], &report["check_clean"]), (&0.into(), &true.into()));
    assert!(report["files_written"].as_u64() > Some(0) && report["answers_checked"].as_u64() > Some(0));
}

#[test]
fn no_promise_breaks_under_load_and_faults() {
    let (_turn, scratch) = with_image("faults");
    let report = scratch.json(
        "shoal bench faults --dir D --nodes 4 --secs 30 --store rbd:rbd/faults --ceph $CEPH_DIR --json \
         --set lease=2s --set rest_time=0s --set merge_delay=100ms --set compact_delay=50ms --set journal_bytes=1MiB",
    );
    assert_eq!((&report["wrong_answers"], &report["lost_synced"]), (&0.into(), &0.into()));
    assert!(report["check_clean"] == true && report["calls"]["syncs"].as_u64() > Some(0), "{report}");
    for harm in ["Kill", "Pause", "Cut"] {
        assert!(report["faults"].as_object().unwrap().keys().any(|kind| kind.starts_with(harm)), "{report}");
    }
    scratch.ok("grep -q 'Kill.*osd' D/log/faults.log");
}
