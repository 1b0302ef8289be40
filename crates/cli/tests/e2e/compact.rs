//! Compacting the whole index: the command, and its benchmark, small.

use crate::harness::{Scratch, eventually};

#[test]
fn the_command_gives_back_what_a_few_deleted_tags_take() {
    let scratch = Scratch::up("--nodes 1 --set compact_delay=0s");
    let entries = || {
        let status = scratch.status();
        let tiers = status["tiers"].as_array().unwrap();
        let is_settled = tiers[0]["files"] == 0 && tiers.iter().all(|tier| tier["compacting"] == false);
        is_settled.then(|| tiers.iter().map(|tier| tier["entries"].as_u64().unwrap()).sum::<u64>())
    };
    let settled = || eventually(entries);
    scratch.ok("cd D/mnt/0 && touch {1..20} && setfattr -n user.tag.a -v x * && sync -f .");
    assert_eq!(settled(), 20);
    scratch.ok("rm D/mnt/0/1 && sync -f D/mnt/0");
    assert_eq!(settled(), 21);
    scratch.ok("shoal compact --config D/shoal.toml");
    assert_eq!(settled(), 19);
}

#[test]
fn the_benchmark_runs_every_stage_and_checks_its_answers() {
    let report = Scratch::new().ok(
        "shoal bench compact --dir D --files 40000 --nodes 2 --shared 2 --unique 1 --calm-secs 0 --scan-secs 2 \
        --set rest_time=0s --set compact_slice_entries=4000 --set compact_entries_per_s=60000 \
        --set commit_item_bytes=1MiB --set merge_delay=0s --set compact_delay=10ms --set compact_fan_in=100",
    );
    for line in ["compacted:", "`u0=x*` exactly, 40000 ", "values exactly, 40000 ", "deleted:", "clean"] {
        assert!(report.contains(line), "{report}");
    }
}
