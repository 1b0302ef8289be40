//! Changes to a cluster that is at work. `sim/changes.rs` has the crashes in the middle of each.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};

use crate::harness::{NO_TIMED_COMMITS, Scratch, eventually};

#[test]
fn a_disk_is_added_every_server_replaced_and_a_node_evicted_under_load() {
    // No standby would take over unless it was handed the lead.
    let cluster =
        Scratch::on_disk().with_cluster("--nodes 4 --servers 2 --size 2GiB --set leader_timeout=1h");
    let (mut added, address) = cluster.store("added", "256MiB", "--keys D/keys");
    let written = || cluster.ok("du -sk added | cut -f1").trim().parse::<u64>().unwrap();
    let server = |name| cluster.daemon(name, "server --config D/shoal.toml --listen 127.0.0.1:0");
    let mut last_server = std::thread::scope(|scope| {
        let load =
            "shoal bench faults --mounts D/mnt/{0,1,2,3} --start $(date +%s) --secs 20 --record record";
        let load = scope.spawn(|| cluster.ok(load));
        eventually(|| (cluster.status()["tags"].as_u64() > Some(20)).then_some(()));

        let before = written();
        cluster.ok(&format!("shoal add-disk --config D/shoal.toml {address}"));
        cluster.ok("head -c 100M /dev/urandom > large; cp large D/mnt/0; sync D/mnt/0/large");
        assert!(written() > before + 4096);

        let (mut first, last) = (server("first"), server("last"));
        cluster.signal(&["server-0", "server-1"], SIGTERM);
        eventually(|| (cluster.those("alive").len() == 5).then_some(()));
        assert!(first.stop());

        cluster.signal(&["node-3"], SIGSTOP);
        assert!(cluster.ok("shoal evict --config D/shoal.toml node-3").contains("is fenced"));
        cluster.signal(&["node-3"], SIGCONT);
        cluster.await_exit("node-3");
        cluster.ok("shoal restart --dir D node-3; cmp large D/mnt/3/large");
        load.join().unwrap();
        last
    });
    let report = cluster.json("shoal bench judge record --json");
    assert!(report["wrong_answers"] == 0 && report["calls"]["syncs"].as_u64() > Some(0), "{report}");

    cluster.refuses("shoal evict --config D/shoal.toml nobody", 1, "no member");
    cluster.refuses("shoal add-disk --config D/shoal.toml 127.0.0.1:1", 1, "can't reach");
    cluster.refuses("shoal evict --dir D nobody", 1, "no member");
    cluster.signal(&["node-0", "node-1", "node-2", "node-3"], SIGTERM);
    eventually(|| (cluster.those("alive") == ["store-0"]).then_some(()));
    assert!(last_server.stop());
    let checked = cluster.ok("shoal check --config D/shoal.toml");
    assert_eq!(cluster.ok("shoal down --dir D >&2; shoal check --dir D"), checked);
    assert!(added.stop());
    cluster.refuses("shoal check --dir D", 2, &format!("can't reach the store at {address}"));
}

#[test]
fn a_mount_that_is_told_to_stop_commits_and_unmounts_though_files_are_open() {
    let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 --servers 1 {NO_TIMED_COMMITS}"));
    // Not in the root, which the other node's search will ask for.
    cluster.ok("mkdir D/mnt/0/in; shoal search D/mnt/1 k=v");
    cluster.ok("seq 9999 > D/mnt/0/in/file; setfattr -n user.tag.k -v v D/mnt/0/in/file");
    let _open = std::fs::File::open(cluster.path("D/mnt/0/in/file")).unwrap();
    assert_eq!(cluster.ok("shoal search D/mnt/1 k=v"), "");
    cluster.signal(&["node-0"], SIGTERM);
    cluster.await_exit("node-0");
    assert_eq!((cluster.mounts(), &*cluster.ok("shoal search D/mnt/1 k=v")), (1, "in/file\n"));
    cluster.ok("seq 9999 | cmp - D/mnt/1/in/file");
    assert_eq!(cluster.status()["marks"].get("node_fenced"), None);
}

/// In a mount namespace of its own. Other tests make namespaces, and a copy in one would keep the mount alive.
#[test]
fn umount_returns_only_when_all_is_committed() {
    let cluster = Scratch::on_disk();
    let script = r#"
        shoal up --dir D --nodes 2 --servers 1 --set commit_interval=1h --set lock_idle_time=1h
        pid() { shoal ps --dir D | awk -v name=$1 '$1 == name' | grep -Eo ' [0-9]+' | head -n 1 | tr -d ' '; }
        node=$(pid node-0) store=$(pid store-0)
        seq 9999 > D/mnt/0/file
        kill -STOP $store
        while grep -h State: /proc/$store/task/*/status | grep -qv stopped; do sleep 0.01; done
        (sleep 1; kill -CONT $store) & umount D/mnt/0; kill -9 $node || true; wait
        seq 9999 | cmp - D/mnt/1/file
        shoal down --dir D"#;
    std::fs::write(cluster.path("script"), script).unwrap();
    cluster.ok("unshare --mount bash -e script");
}
