//! `shoal bench faults`, briefly.

use crate::harness::Scratch;

/// The run fails by itself on any broken promise, so this makes sure that there was something to judge.
#[test]
fn no_promise_breaks_under_load_and_faults() {
    // A short lease brings more faults a second. Small limits bring merges, checkpoints and reuse.
    let settings = "lease=1s heartbeat=80ms leader_timeout=500ms rest_time=0s merge_delay=100ms \
        compact_delay=50ms compact_fan_in=2 page_bytes=1KiB journal_bytes=1MiB";
    let flags: String = settings.split(' ').map(|setting| format!(" --set {setting}")).collect();
    let scratch = Scratch::on_disk();
    let report = scratch.json(&format!("shoal bench faults --dir D --nodes 6 --secs 30 --json{flags}"));
    assert_eq!((&report["wrong_answers"], &report["lost_synced"]), (&0.into(), &0.into()));
    assert!(report["check_clean"] == true && report["max_stall_s"].is_number(), "{report}");
    // The judge excuses a mount that has no block device, but on this machine each must have one.
    assert_eq!(report["mappings_refused"], 0, "{report}");
    for harm in ["Kill", "Pause", "Cut"] {
        assert!(report["faults"].as_object().unwrap().keys().any(|kind| kind.starts_with(harm)), "{report}");
    }
    for kind in ["changes", "listings", "locks", "reads", "searches", "syncs"] {
        assert!(report["calls"][kind].as_u64() > Some(0), "{report}");
    }
    assert_eq!((scratch.those("alive"), scratch.mounts()), (vec![], 0));
}

#[test]
fn no_promise_breaks_when_helping_servers_fail_or_return_wrong_results() {
    let flags = "--set lease=1s --set heartbeat=80ms --set leader_timeout=500ms --set rest_time=0s";
    let scratch = Scratch::on_disk();
    let report = scratch
        .json(&format!("shoal bench faults --dir D --nodes 4 --stores 2 --secs 40 --helpers --json {flags}"));
    assert!(report["wrong_answers"] == 0 && report["lost_synced"] == 0 && report["check_clean"] == true);
    let has =
        |list: &str, start: &str| report[list].as_object().unwrap().keys().any(|it| it.starts_with(start));
    assert!(["Kill(Helper", "Pause(Helper", "Cut(Helper"].iter().all(|harm| has("faults", harm)), "{report}");
    assert!(has("helpers_dismissed", "its merge"), "{report}");
}

#[test]
fn no_promise_breaks_when_programs_under_shoal_run_are_killed_and_paused_too() {
    let flags = "--set lease=1s --set heartbeat=80ms --set leader_timeout=500ms --set rest_time=0s";
    let report = Scratch::on_disk()
        .json(&format!("shoal bench faults --dir D --nodes 3 --secs 15 --via preload --json {flags}"));
    assert!(report["wrong_answers"] == 0 && report["lost_synced"] == 0 && report["check_clean"] == true);
    assert!(
        ["Kill(Program)", "Pause(Program)"].iter().all(|harm| report["faults"][harm].is_u64()),
        "{report}"
    );
}

#[test]
fn a_run_notices_files_that_vanish() {
    let scratch = Scratch::on_disk().with_cluster("--nodes 2");
    scratch.ok("shoal bench faults --mounts D/mnt/0 D/mnt/1 --start $(date +%s) --secs 5 --record record &
        while kill -0 $! 2> /dev/null; do
            find D/mnt/0 -name log -size +0 -delete 2> /dev/null || true
        done
        wait $!");
    let output = scratch.run("shoal bench judge record --json");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(report["lost_synced"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_run_fails_if_a_process_crashes_as_the_cluster_stops() {
    let scratch = Scratch::on_disk();
    // A signal to a paused process waits until it is woken, which the final stop does first of all.
    let output = scratch.run(
        r#"ulimit -c 0
        shoal bench faults --dir D --nodes 1 --secs 1 --json & run=$!
        while kill -0 $run 2> /dev/null; do
            if grep -qs '"ready":true' D/run/server-2.pid; then
                server=$(shoal ps --dir D --json | grep -Po '"server-2"[^}]*"pid":\K[0-9]+(?=,"alive":true)') &&
                kill -STOP $server && sleep 0.2 && kill -ABRT $server || true
            fi
            sleep 0.05
        done
        wait $run"#,
    );
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!((output.status.code(), said.contains("server-2 crashed")), (Some(1), true), "{said}");
}
