//! How many requests the kernel sends a mount for each file.

use crate::harness::Scratch;

const MOST: [(&str, f64); 5] = [("create", 10.5), ("stat", 13.5), ("ls", 9.5), ("read", 9.5), ("tar", 13.0)];

#[test]
fn everyday_jobs_take_no_more_requests_than_they_need() {
    // A directory is lent only until its first commit.
    let cluster = Scratch::up("--nodes 1 --servers 1 --set commit_interval=1h");
    let table = cluster.ok(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/count-requests.py D/mnt/0 400"));
    print!("{table}");
    for (job, most) in MOST {
        let row = table.lines().find_map(|row| row.strip_prefix(job)).unwrap();
        let count: f64 = row.split_whitespace().next().unwrap().parse().unwrap();
        assert!((0.5..=most).contains(&count), "{job} takes {count}");
    }
}
