//! How many requests the kernel sends a mount for each file.

use crate::harness::Scratch;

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
