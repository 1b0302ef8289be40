//! `shoal disks`.

use serde_json::Value;

use crate::harness::{Scratch, eventually};

fn disks(scratch: &Scratch) -> Vec<Value> {
    scratch.ok("shoal disks --dir D --json").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn each_disks_use_is_shown_and_a_silent_one_holds_nothing_up() {
    let scratch = Scratch::up("--nodes 1 --stores 2 --servers 1");
    let (mut added, address) = scratch.store("added", "1GiB", "--keys D/keys");
    scratch.ok(&format!("shoal add-disk --dir D {address}"));
    scratch.ok("head -c 40M /dev/urandom > D/mnt/0/f && sync -f D/mnt/0");
    eventually(|| {
        let used = |disk: &Value| disk["flush_s"].as_f64().and(disk["used_bytes"].as_u64());
        let used = disks(&scratch).iter().map(used).sum::<Option<u64>>()?;
        (40 << 20..48 << 20).contains(&used).then_some(())
    });
    added.stop();
    let table = scratch.ok("shoal disks --dir D");
    assert!(table.lines().count() == 4 && table.ends_with("not answering\n"), "{table}");
    let _added = scratch.daemon("added", &format!("store --disk added --listen {address} --keys D/keys"));
    scratch.down_and_check();
}
