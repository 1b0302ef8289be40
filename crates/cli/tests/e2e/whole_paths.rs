//! A mount asks for a whole path's locks at once. `sim/walks.rs` has what the leader does then.

use crate::harness::{NO_TIMED_COMMITS, Scratch};

#[test]
fn a_deep_path_costs_a_mount_one_request_and_shows_what_is_not_synced() {
    let requests = |wait: &str| {
        let flags = format!("--nodes 2 --servers 1 {NO_TIMED_COMMITS} --set whole_path_wait={wait}");
        let cluster = Scratch::up(&flags);
        let asked = || cluster.status()["marks"]["lock_request"].as_u64().unwrap();
        cluster.ok("cd D/mnt/0; mkdir -p a/b/c/d e/f/g/h; printf 1234 > a/b/c/d/file; touch e/f/g/h/file");
        // The root is then at hand.
        cluster.ok("stat D/mnt/1/.; getfattr -n system.posix_acl_access D/mnt/1/. || true");
        let before = asked();
        assert_eq!(cluster.ok("stat -c %s D/mnt/1/a/b/c/d/file"), "4\n");
        let between = asked();
        cluster.ok("unlink D/mnt/1/e/f/g/h/file");
        let after = asked();
        assert_eq!(cluster.ok("ls D/mnt/0/e/f/g/h"), "");
        [between - before, after - between]
    };
    // Afterwards the removal may have to ask whether the file is open.
    let counts = requests("1h");
    assert!(matches!(counts, [1, 1 | 2]), "{counts:?}");
    assert!(requests("0s").iter().all(|count| *count >= 5));
}

#[test]
fn a_new_directory_costs_one_request_and_so_does_the_next_path_through_its_parent() {
    // No lock goes for being idle, so each count is of one call's own.
    let flags = format!(
        "--nodes 3 --servers 1 {NO_TIMED_COMMITS} --set whole_path_wait=1h --set lock_idle_time=100h"
    );
    let cluster = Scratch::up(&flags);
    let asked = || cluster.status()["marks"]["lock_request"].as_u64().unwrap();
    // The second mount then has inode numbers, and the root. The third has the names in `a` committed.
    cluster.ok("cd D/mnt; mkdir -p 0/a/b/c/d 0/a/e/f 1/own; touch 0/a/b/c/d/file; stat 1/. 1/a/e/f; ls 2/a");
    let requests = ["mkdir D/mnt/1/a/new", "stat D/mnt/1/a/b/c/d/file"].map(|call| {
        let before = asked();
        cluster.ok(call);
        asked() - before
    });
    assert_eq!(requests, [1, 1]);
}
