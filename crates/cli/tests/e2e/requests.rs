//! How many requests the kernel sends a mount for each file, and what else each operation costs.

use std::process::Command;

use crate::harness::{SHOAL, Scratch};

/// For directories that have been committed, and so are no longer lent.
const MOST: [(&str, f64); 5] = [("create", 11.5), ("stat", 13.5), ("ls", 9.5), ("read", 9.5), ("tar", 14.0)];

#[test]
fn everyday_jobs_take_no_more_requests_than_they_need() {
    let cluster = Scratch::up("--nodes 1 --servers 1");
    let table = cluster.ok(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/count-requests.py D/mnt/0 400"));
    print!("{table}");
    for (job, most) in MOST {
        let row = table.lines().find_map(|row| row.strip_prefix(job)).unwrap();
        let count: f64 = row.split_whitespace().next().unwrap().parse().unwrap();
        assert!((0.5..=most).contains(&count), "{job} takes {count}");
    }
}

/// It has no time limit of its own, since on a crowded machine it takes longer and counts the same.
#[test]
fn each_operation_costs_what_the_table_says() {
    let table = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/internals/costs.md");
    let status =
        Command::new(SHOAL).args(["bench", "costs", "--explain", "--against", table]).status().unwrap();
    assert!(status.success(), "see the lines above, and docs/internals/costs.md");
}
