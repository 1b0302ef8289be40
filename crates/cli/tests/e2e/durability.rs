//! What one node has synced, every other sees, whatever is killed in between (P1 to P3).

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;

use nix::fcntl::OFlag;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use rustix::fs::{FallocateFlags, copy_file_range, fallocate};

use crate::harness::{NO_TIMED_COMMITS, Scratch};

/// Writes a file too large for its inode through node 0, tags it, and syncs.
fn write(cluster: &Scratch, name: &str) {
    cluster.ok(&format!(
        "head -c 300000 /dev/urandom > {name}
         mkdir D/mnt/0/{name}
         cp {name} D/mnt/0/{name}/file
         setfattr -n user.tag.case -v {name} D/mnt/0/{name}/file
         sync D/mnt/0/{name}/file"
    ));
}

/// The search comes first: it takes no lock, so it can't prompt the writer to commit.
#[track_caller]
fn verify(cluster: &Scratch, node: usize, name: &str) {
    let mount = format!("D/mnt/{node}");
    assert_eq!(cluster.ok(&format!("shoal search {mount} case={name}")), format!("{name}/file\n"));
    cluster.ok(&format!("cat {mount}/{name}/file | cmp - {name}"));
    assert_eq!(cluster.ok(&format!("getfattr --only-values -n user.tag.case {mount}/{name}/file")), name);
}

#[test]
fn nodes_agree_after_the_leader_the_writer_and_everything_are_killed() {
    let flags = format!("--nodes 2 --power-loss {NO_TIMED_COMMITS}");
    let cluster = Scratch::on_disk().with_cluster(&flags);
    write(&cluster, "calm");
    verify(&cluster, 1, "calm");

    let leader = cluster.leader();
    write(&cluster, "leader");
    cluster.signal(&[&leader], SIGKILL);
    verify(&cluster, 1, "leader");
    assert_ne!(cluster.leader(), leader);
    cluster.ok(&format!("shoal restart --dir D {leader}"));

    write(&cluster, "writer");
    cluster.signal(&["node-0"], SIGKILL);
    verify(&cluster, 1, "writer");
    cluster.ok("shoal restart --dir D node-0");
    verify(&cluster, 0, "writer");

    write(&cluster, "store");
    cluster.signal(&["store-0"], SIGKILL);
    cluster.ok("shoal restart --dir D store-0");
    verify(&cluster, 1, "store");

    write(&cluster, "everything");
    cluster.signal(&cluster.those("alive"), SIGKILL);
    assert_eq!(cluster.json("shoal check --dir D --json")["tags"], 5);
    cluster.ok(&format!("shoal up --dir D {flags}"));
    for name in ["calm", "leader", "writer", "store", "everything"] {
        verify(&cluster, 1, name);
    }
    let report = cluster.down_and_check();
    assert_eq!((&report["files"], &report["tags"]), (&5.into(), &5.into()));
}

#[test]
fn every_form_of_sync_saves_all_that_came_before() {
    let forms = ["fsync", "fdatasync", "directory", "O_SYNC", "copy", "fallocate", "syncfs", "none"];
    let cluster =
        Scratch::on_disk().with_cluster(&format!("--nodes {} --power-loss {NO_TIMED_COMMITS}", forms.len()));
    let home = |node: usize| cluster.path(format!("D/mnt/{node}/{}", forms[node]));
    for node in 0..forms.len() {
        fs::create_dir(home(node)).unwrap();
        File::create(home(node).join("other")).unwrap().sync_all().unwrap();
    }

    for (node, form) in forms.into_iter().enumerate() {
        fs::write(home(node).join("earlier"), form).unwrap();
        let other = |flags: OFlag| {
            File::options().write(true).custom_flags(flags.bits()).open(home(node).join("other")).unwrap()
        };
        match form {
            "fsync" => other(OFlag::empty()).sync_all().unwrap(),
            "fdatasync" => other(OFlag::empty()).sync_data().unwrap(),
            "directory" => File::open(home(node)).unwrap().sync_all().unwrap(),
            "O_SYNC" => other(OFlag::O_SYNC).write_all(b"x").unwrap(),
            "copy" => {
                let earlier = File::open(home(node).join("earlier")).unwrap();
                assert_eq!(copy_file_range(earlier, None, other(OFlag::O_SYNC), None, 1), Ok(1));
            }
            "fallocate" => fallocate(other(OFlag::O_DSYNC), FallocateFlags::empty(), 0, 1).unwrap(),
            "syncfs" => nix::unistd::syncfs(other(OFlag::empty())).unwrap(),
            _ => {}
        }
        cluster.signal(&[format!("node-{node}")], SIGKILL);
    }

    cluster.ok("shoal restart --dir D node-0");
    for form in forms {
        let found = fs::read_to_string(cluster.path(format!("D/mnt/0/{form}/earlier"))).ok();
        // That the unsynced file is lost shows that nothing but the syncs saved the others.
        assert_eq!(found.as_deref(), Some(form).filter(|&form| form != "none"), "after {form}");
    }
    cluster.down_and_check();
}

#[test]
fn without_a_loop_device_syncfs_saves() {
    let cluster = Scratch::on_disk();
    let script = format!(
        "mount --bind /dev/null /dev/loop-control
         shoal up --dir D --nodes 2 {NO_TIMED_COMMITS} > /dev/null
         findmnt -no FSTYPE D/mnt/0
         echo saved > D/mnt/0/file; sync -f D/mnt/0
         kill -9 $(shoal ps --dir D | awk '$1 == \"node-0\"' | grep -Eo ' [0-9]+')
         cat D/mnt/1/file || true
         shoal down --dir D > /dev/null"
    );
    fs::write(cluster.path("script"), script).unwrap();
    let said = cluster.ok("unshare --mount bash -e script");
    assert_eq!(said, "fuse.shoal\nsaved\n");
}

#[test]
fn a_node_that_lost_changes_fails_every_write_until_it_is_restarted() {
    let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 {NO_TIMED_COMMITS}"));
    cluster.ok("echo synced > D/mnt/0/file; sync D/mnt/0/file; echo unsynced >> D/mnt/0/file");
    cluster.signal(&["node-0"], SIGSTOP);
    assert_eq!(cluster.ok("cat D/mnt/1/file"), "synced\n");
    cluster.signal(&["node-0"], SIGCONT);

    cluster.await_exit("node-0");
    assert!(cluster.ok("tail -n 1 D/log/node-0.log").contains("has lost them"));
    assert!(fs::write(cluster.path("D/mnt/0/later"), "lost").is_err());
    assert!(!cluster.run("sync D/mnt/0").status.success());

    assert_eq!(cluster.ok("shoal restart --dir D node-0; cat D/mnt/0/file"), "synced\n");
    cluster.down_and_check();
}

#[test]
fn a_node_whose_connection_is_aborted_saves_its_changes_and_leaves_its_mount_dead() {
    let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 1 {NO_TIMED_COMMITS}"));
    let said = cluster.ok(r#"mkdir M control
        shoal mount M --config D/shoal.toml --pid-file pid 2> log & node=$!
        until grep -qs '"ready":true' pid; do kill -0 $node; sleep 0.05; done
        echo unsynced > M/file
        connection=$(($(stat -c '%Hd << 20 | %Ld' M)))
        unshare --mount sh -ec "mount -t fusectl none control; echo 1 > control/$connection/abort"
        wait $node || echo "exit $?"
        cat D/mnt/0/file"#);
    assert_eq!(said, "exit 1\nunsynced\n");
    assert!(cluster.ok("tail -n 1 log").contains("M is dead: its connection to the kernel was aborted"));
    assert_eq!(fs::write(cluster.path("M/later"), "lost").unwrap_err().kind(), ErrorKind::NotConnected);
    assert_eq!(cluster.status()["members"].as_array().unwrap().len(), 1);
}

#[test]
fn down_saves_what_was_never_synced() {
    let cluster = Scratch::on_disk().with_cluster(NO_TIMED_COMMITS);
    cluster.ok("echo kept > D/mnt/0/file; shoal down --dir D; shoal up --dir D");
    assert_eq!(cluster.ok("cat D/mnt/0/file"), "kept\n");
}

#[test]
fn down_fails_if_a_node_turns_out_to_be_fenced_with_unsaved_changes() {
    let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 --servers 1 {NO_TIMED_COMMITS}"));
    cluster.ok("echo synced > D/mnt/0/file; sync D/mnt/0/file; echo unsynced >> D/mnt/0/file");
    cluster.signal(&["node-0"], SIGSTOP);
    assert_eq!(cluster.ok("cat D/mnt/1/file"), "synced\n");
    let down = cluster.run("shoal down --dir D");
    let said = String::from_utf8_lossy(&down.stderr);
    assert!(down.status.code() == Some(1) && said.contains("node-0 couldn't save"), "{said}");
    cluster.down_and_check();
}

#[test]
fn with_no_server_up_with_fewer_nodes_fails_only_if_something_was_unsaved() {
    for (last, code) in [("sync D/mnt/1/file", 0), ("true", 1)] {
        let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 --servers 1 {NO_TIMED_COMMITS}"));
        cluster.ok(&format!("echo data > D/mnt/1/file; {last}"));
        cluster.signal(&["server-0"], SIGKILL);
        let up = cluster.run(&format!("shoal up --dir D --nodes 1 --servers 1 {NO_TIMED_COMMITS}"));
        let said = String::from_utf8_lossy(&up.stderr);
        assert_eq!((up.status.code(), cluster.mounts()), (Some(code), 1), "{said}");
        assert_eq!(said.contains("the cluster is up, but node-1 couldn't save"), code == 1, "{said}");
        cluster.down_and_check();
    }
}

#[test]
fn with_no_store_down_fails_only_if_something_was_unsaved() {
    for (last, code) in [("sync D/mnt/0/file", 0), ("true", 1)] {
        let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 --servers 1 {NO_TIMED_COMMITS}"));
        cluster.ok(&format!("echo data > D/mnt/0/file; {last}"));
        cluster.signal(&["store-0"], SIGKILL);
        assert_eq!((cluster.run("shoal down --dir D").status.code(), cluster.mounts()), (Some(code), 0));
        cluster.down_and_check();
    }
}

#[test]
fn a_volume_spans_its_stores() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 2 --stores 3 --size 384MiB --power-loss");
    // More than any two of them hold.
    cluster.ok("head -c 260M /dev/urandom > big; cp big D/mnt/0/big; sync D/mnt/0/big");
    cluster.signal(&cluster.those("alive"), SIGKILL);
    cluster.ok("shoal up --dir D --nodes 2; cmp big D/mnt/1/big");
    assert_eq!(cluster.ps().iter().filter(|process| process["role"] == "store").count(), 3);
    assert_eq!(cluster.down_and_check()["files"], 1);
}
