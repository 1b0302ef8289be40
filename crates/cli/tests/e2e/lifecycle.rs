//! `up`, `ps`, `restart` and `down`, from every state that a cluster can be in.

use std::fs;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use serde_json::{Value, json};

use crate::harness::{Scratch, eventually};

fn pids(cluster: &Scratch) -> Vec<Value> {
    cluster.ps().iter().map(|process| process["pid"].clone()).collect()
}

#[test]
fn ps_and_status_describe_the_cluster() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 2");
    assert_eq!(cluster.those("alive"), ["store-0", "server-0", "server-1", "server-2", "node-0", "node-1"]);
    let (node, leader) = (cluster.process("node-1"), cluster.process(&cluster.leader()));
    assert_eq!((&node["role"], &node["mount"]), (&json!("node"), &json!(cluster.path("D/mnt/1"))));
    assert_eq!((&leader["role"], &leader["mount"]), (&json!("server"), &Value::Null));
    for place in ["--dir D", "D/mnt/1", "--config D/shoal.toml"] {
        let status = cluster.json(&format!("shoal status --json {place}"));
        assert_eq!(status["leader"], leader["address"]);
        assert_eq!(status["members"].as_array().unwrap().len(), 2);
    }
    assert!(cluster.ok("shoal status --dir D").contains("node-1"));
}

#[test]
fn ps_follows_the_lead_and_needs_nobody_to_answer() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 0 --servers 2");
    let first = cluster.leader();
    cluster.signal(&[&first], SIGSTOP);
    let second = eventually(|| cluster.those("leader").into_iter().find(|name| *name != first));
    assert_eq!(cluster.those("leader"), [second.as_str()]);

    let before = pids(&cluster);
    cluster.signal(&["store-0"], SIGSTOP);
    cluster.signal(&[&second], SIGKILL);
    assert_eq!(cluster.those("leader"), [""; 0]);
    assert_eq!(cluster.those("alive"), ["store-0", &first]);
    assert_eq!(pids(&cluster), before);
    cluster.down_and_check();
}

#[test]
fn restart_leaves_live_processes_alone() {
    let cluster = Scratch::on_disk().with_cluster("");
    let before = pids(&cluster);
    cluster.signal(&["node-0"], SIGSTOP);
    cluster.ok("for name in node-0 server-1 store-0; do shoal restart --dir D $name; done");
    assert_eq!(pids(&cluster), before);
    cluster.signal(&["node-0"], SIGCONT);
    cluster.ok("touch D/mnt/0/file");
}

#[test]
fn many_restarts_at_once_start_each_process_once() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 4");
    cluster.ok("echo kept > D/mnt/0/file; sync D/mnt/0/file");
    let (names, before) = (cluster.those("alive"), cluster.ps());
    cluster.signal(&names, SIGKILL);
    let list = names.join(" ");
    cluster.ok(&format!("echo {list} {list} {list} | xargs -n1 -P0 shoal restart --dir D"));

    assert_eq!((cluster.those("alive"), cluster.mounts()), (names, 4));
    for (before, after) in before.iter().zip(cluster.ps()) {
        assert!(
            before["pid"] != after["pid"] && before["address"] == after["address"],
            "{before} became {after}"
        );
    }
    assert_eq!(cluster.ok("cat D/mnt/*/file"), "kept\n".repeat(4));
    cluster.down_and_check();
}

#[test]
fn restarts_work_in_the_worst_order() {
    let cluster = Scratch::on_disk().with_cluster("--servers 1");
    cluster.ok("echo kept > D/mnt/0/file; sync D/mnt/0/file");
    cluster.signal(&cluster.those("alive"), SIGKILL);
    cluster.ok("shoal restart --dir D node-0; shoal restart --dir D server-0");
    assert!(fs::write(cluster.path("D/mnt/0/early"), "").is_err(), "the bare directory was exposed");
    assert_eq!(cluster.ok("shoal restart --dir D store-0; cat D/mnt/0/file"), "kept\n");
}

#[test]
fn a_reused_pid_is_not_taken_for_ours() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 0 --servers 1");
    cluster.ok("shoal down --dir D");
    let ours = json!({ "pid": std::process::id(), "ready": true, "leading": true, "term": 1 });
    fs::write(cluster.path("D/run/server-0.pid"), ours.to_string()).unwrap();
    assert_eq!(cluster.process("server-0")["pid"], std::process::id());
    assert_eq!((cluster.those("alive"), cluster.those("leader")), (vec![], vec![]));
    cluster.ok("shoal down --dir D");
}

#[test]
fn up_mends_grows_and_shrinks_a_running_cluster() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 3");
    cluster.ok("echo kept > D/mnt/2/file");
    let survivor = cluster.process("node-0");
    cluster.signal(&["node-1", &cluster.leader()], SIGKILL);
    assert_eq!(cluster.ok("shoal up --dir D --nodes 4 > /dev/null; cat D/mnt/{1,3}/file"), "kept\nkept\n");

    cluster.signal(&["node-2"], SIGKILL);
    cluster.ok("shoal up --dir D --nodes 1 --servers 1");
    assert_eq!(cluster.those("alive"), ["store-0", "server-0", "node-0"]);
    assert_eq!((cluster.process("node-0"), cluster.mounts()), (survivor, 1));
    assert_eq!(cluster.ok("cat D/mnt/*/file"), "kept\n");
    cluster.down_and_check();
}

#[test]
fn up_survives_being_killed_while_it_formats() {
    let cluster = Scratch::on_disk();
    // With a pipe for the store's log, `up` is held just before it formats.
    cluster.ok("shoal up --dir D --nodes 0; shoal down --dir D
         sed -i 's/formatted = true/formatted = false/' D/cluster.toml
         rm D/run/* D/log/*; mkfifo D/log/store-0.log
         shoal up --dir D & up=$!
         while [ ! -e D/run/store-0.pid ]; do sleep 0.01; done
         kill -9 $up; rm D/log/store-0.log");
    cluster.refuses("shoal restart --dir D server-0", 1, "not formatted");
    // Then at whichever moments these come to.
    cluster.ok(
        "for ms in 002 005 010 015 020 030 040 060; do timeout -s KILL 0.$ms shoal up --dir D || true; done",
    );
    cluster.ok("shoal up --dir D; touch D/mnt/0/file");
    assert_eq!(cluster.down_and_check()["files"], 1);
}

#[test]
fn down_ends_with_paused_processes_dead_mounts_and_no_store() {
    let cluster = Scratch::on_disk().with_cluster("--nodes 3");
    cluster.ok("echo unsynced > D/mnt/2/file");
    let in_use = fs::File::open(cluster.path("D/mnt/0")).unwrap();
    cluster.signal(&["store-0", "node-0"], SIGKILL);
    cluster.signal(&["node-1", "server-1"], SIGSTOP);
    std::thread::scope(|scope| {
        let hung = scope.spawn(|| fs::create_dir(cluster.path("D/mnt/1/a/b")));
        cluster.down_and_check();
        assert!(hung.join().unwrap().is_err());
    });
    drop(in_use);
    cluster.ok("shoal down --dir D");
}

#[test]
fn the_directory_may_be_linked_oddly_named_or_copied() {
    let cluster = Scratch::on_disk();
    cluster.ok(r"mkdir $'a b\xff'; ln -s $'a b\xff' D
          shoal up --dir D/. --servers 1; echo kept > D/mnt/0/file
          (cd D/log; shoal down --dir ..)");
    assert_eq!(cluster.mounts(), 0);

    let copy = Scratch::on_disk();
    cluster.ok(&format!("cp -a D/. {}", copy.path("D").display()));
    assert_eq!(copy.ok("shoal up --dir D > /dev/null; cat D/mnt/0/file; rm D/mnt/0/file"), "kept\n");
    assert_eq!(cluster.ok("shoal up --dir D > /dev/null; cat D/mnt/0/file"), "kept\n");
}

#[test]
fn a_volume_belongs_to_the_user_who_made_it() {
    let cluster = Scratch::on_disk();
    cluster.ok("chmod 777 .; cp $(command -v shoal) .
         setpriv --reuid 1234 --regid 5678 --clear-groups bash -ec '
             ./shoal up --dir D --nodes 0 --servers 1; ./shoal down --dir D'");
    cluster.ok("chmod 755 .");
    cluster.refuses("shoal up --dir D", 1, "belongs to user 1234");
    cluster.ok("chown -R 0:0 D; shoal up --dir D");
    assert_eq!(cluster.ok("stat -c %u:%g D/mnt/0"), "1234:5678\n");
}
