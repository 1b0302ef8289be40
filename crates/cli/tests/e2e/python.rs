//! The Python package. Each test runs one file of `python/tests` on a fresh cluster.
//!
//! They use the package as `./test` last installed it.

use crate::harness::{NO_TIMED_COMMITS, Scratch};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn run(file: &str, flags: &str) {
    let python = format!("{ROOT}/target/python/bin/python");
    assert!(std::fs::exists(&python).unwrap(), "the package isn't installed; run ./test");
    let cluster = Scratch::on_disk().with_cluster(&format!("--nodes 2 --servers 1 {flags}"));
    let pytest = format!("'{python}' -B -m pytest -v -p no:cacheprovider --basetemp tmp");
    // Into a file: a pipe would stay open for as long as any process that a failure left behind.
    let script = format!("{pytest} '{ROOT}/python/tests/test_{file}.py' &> output");
    print!("{}", cluster.ok(&format!("chmod 755 .; trap 'cat output' EXIT; {script}")));
    cluster.down_and_check();
}

#[test]
fn files() {
    run("files", "");
}

#[test]
fn tables() {
    run("tables", "");
}

#[test]
fn import() {
    run("import", NO_TIMED_COMMITS);
}

#[test]
fn processes() {
    run("processes", NO_TIMED_COMMITS);
}

#[test]
fn retries() {
    let hasty = "--size 64MiB --set rest_time=0s --set compact_fan_in=2 --set compact_delay=10ms";
    let small = "--set page_bytes=512 --set list_entries=1 --set node_cache_bytes=0 --set backlog_chunks=4";
    // Only a node that reads the index for itself can find that its blocks were reused.
    run("retries", &format!("{hasty} {small} --set search_leader_matches=0"));
}

#[test]
fn package() {
    run("package", "");
}

#[test]
fn snapshots() {
    run("snapshots", NO_TIMED_COMMITS);
}

#[test]
fn changes() {
    run("changes", "");
}

#[test]
fn backup() {
    run("backup", "");
}

#[test]
fn copy() {
    run("copy", "");
}

#[test]
fn totals() {
    run("totals", NO_TIMED_COMMITS);
}

#[test]
fn operator() {
    run("operator", "");
}
