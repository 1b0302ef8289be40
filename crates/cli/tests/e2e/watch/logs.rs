//! The logs say why, in JSON.

use nix::sys::signal::Signal;
use serde_json::Value;

use super::SHORT_BACKLOG;
use crate::harness::{Scratch, eventually};

/// Waits for the first entry of this kind. Every line must be JSON.
fn event(cluster: &Scratch, process: &str, event: &str) -> Value {
    eventually(|| {
        let log = std::fs::read_to_string(cluster.path(format!("D/log/{process}.log"))).unwrap();
        let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole
            .map(|line| serde_json::from_str::<Value>(line).expect(line))
            .find(|entry| entry["event"] == event)
    })
}

#[test]
fn both_sides_say_why_a_node_was_fenced() {
    let cluster = Scratch::up("--nodes 3 --servers 1 --json-logs");
    cluster.fence_a_node();
    let fenced = event(&cluster, "server-0", "node_fenced");
    assert_eq!(fenced["node"], "node-1");
    assert_eq!(fenced["why"], "its lease is over and another node needs its locks");
    assert!(fenced["silent_s"].is_f64() && event(&cluster, "node-1", "node_stalled")["stalled_s"].is_f64());
    event(&cluster, "node-1", "node_rejoining");
    assert!(cluster.ok("shoal status --dir D").contains("ago, fenced node-1: its lease is over"));

    // A node that is cut off tells another story than one that was paused.
    cluster.signal(&["server-0"], Signal::SIGSTOP);
    event(&cluster, "node-2", "lease_lapsed");
    cluster.signal(&["server-0"], Signal::SIGCONT);
    event(&cluster, "node-2", "lease_renewed");
}

#[test]
fn both_sides_say_why_writers_were_slowed() {
    let cluster = Scratch::up(&format!("--servers 1 --json-logs {SHORT_BACKLOG}"));
    cluster.stop_writers();
    assert_eq!(event(&cluster, "server-0", "writers_slowed")["limit"], "backlog_runs");
    let stopped = event(&cluster, "server-0", "writers_stopped");
    assert_eq!(stopped["message"], "writers are stopped, because merging is held");
    assert!(stopped["waiting"].as_u64() >= Some(12) && stopped["hard"] == 12, "{stopped}");
    event(&cluster, "node-0", "node_slowed");
    assert!(cluster.ok("shoal status --dir D").contains("Writers  stopped by backlog_runs: merging is held"));
    cluster.free_writers();
    event(&cluster, "server-0", "writers_free");
    event(&cluster, "node-0", "node_free");
}

#[test]
fn a_full_volume_and_a_failed_start_are_in_json_too() {
    let cluster = Scratch::up("--servers 1 --size 64MiB --json-logs");
    let filling = cluster.run("head -c 64M /dev/urandom > D/mnt/0/large");
    assert!(String::from_utf8_lossy(&filling.stderr).contains("No space"), "{filling:?}");
    cluster.ok("sync D/mnt/0");
    event(&cluster, "server-0", "volume_full");
    assert!(cluster.ok("shoal status --dir D").contains("Trouble  the volume has only"));

    cluster.ok("shoal down --dir D; mv D/store/0 away");
    cluster.refuses("shoal up --dir D --json-logs", 1, "store-0 didn't start: there is no disk");
    event(&cluster, "store-0", "exit");
}
