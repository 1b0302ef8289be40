//! The main job, small. It fails by itself on a wrong answer or an unclean check, so these tests
//! mostly make sure that there was something to check.

use std::collections::BTreeSet;

use nix::sys::signal::Signal::{SIGUSR1, SIGUSR2};
use serde_json::Value;

use crate::harness::{Scratch, eventually};

/// Small limits, so that a few thousand files go through merges, compactions and reused blocks.
const SMALL: &str =
    "--set merge_delay=200ms --set compact_delay=100ms --set compact_fan_in=2 --set rest_time=0s";

#[track_caller]
fn ingest(scratch: &Scratch, flags: &str) -> Value {
    let report = scratch.json(&format!("shoal bench ingest --json {flags}"));
    assert_eq!(report["wrong_answers"], 0);
    assert!(report["files_written"].as_u64() > Some(0) && report["answers_checked"].as_u64() > Some(0));
    report
}

/// An address for a run's machines that no other test has, in this process or another.
fn meeting(test: u16) -> String {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    format!("127.{}.{middle}.{low}:{}", 128 + high, 10900 + test)
}

/// Runs one benchmark process for each of `places`, with two nodes each, and gives the one report.
#[track_caller]
fn on_machines(scratch: &Scratch, test: u16, flags: &str, places: &[&str]) -> Value {
    let (address, nodes) = (meeting(test), 2 * places.len());
    let part = |(machine, place)| {
        let first = 2 * machine;
        format!(
            "shoal bench ingest --json {flags} --meet {address} --total-nodes {nodes} --first-node {first} {place} & all+=($!)\n"
        )
    };
    let parts: String = places.iter().enumerate().map(part).collect();
    let report = scratch.json(&format!("{parts} for part in ${{all[@]}}; do wait $part; done"));
    assert_eq!((&report["wrong_answers"], &report["machines"]), (&0.into(), &places.len().into()));
    report
}

#[test]
fn an_emulated_network_delays_counts_and_cuts_packets() {
    for via in ["mount", "library"] {
        let network = "--network rtt=2ms,packets=100000 \
            --link node-1,cut,at=1s,for=600ms --link store-0,rtt=40ms,for=2s";
        let report =
            ingest(&Scratch::new(), &format!("--dir D --nodes 2 --secs 2 --rate 100 --via {via} {network}"));
        let number = |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap();
        // Each search asks the store who leads.
        assert!(number("/search_p50_ms") >= 42.0, "{report}");
        assert!(
            number("/links/leader/with/node-1/packets_per_s") > 0.0 && number("/links/leader/busy") > 0.0
        );
        assert!(number("/links/store-0/with/leader/bytes_per_s") > 0.0);
        assert!(number("/links/node-1/dropped") > 0.0 && number("/links/nodes/dropped") == 0.0, "{report}");
    }
}

#[test]
fn by_mount_and_then_by_library_on_one_volume_with_one_seed() {
    let scratch = Scratch::new();
    let mut files = 0;
    for (earlier_runs, via) in ["mount", "library"].into_iter().enumerate() {
        let report = ingest(&scratch, &format!("--dir D --nodes 4 --secs 3 --rate 5000 --via {via} {SMALL}"));
        let promised = "files_per_s sync_p99_ms search_p50_ms search_p99_ms scan_hits_per_s search_retries \
            max_unmerged_runs max_merge_lag_s disk_bytes_written_per_file server_rss_mib node_rss_mib";
        for field in promised.split(' ') {
            assert!(report[field].is_number(), "{field} is missing from {report}");
        }
        assert_eq!(report["files_per_s_by_quarter"].as_array().unwrap().len(), 4);
        assert_eq!(report["searches"], 150);
        assert_eq!(report["earlier_runs_searched"], earlier_runs);
        assert_eq!(report["check_clean"], true);
        assert_eq!(report["dead_processes"], Value::Array(vec![]));
        assert_eq!((scratch.those("alive"), scratch.mounts()), (vec![], 0));

        let before = std::mem::replace(&mut files, report["check"]["files"].as_u64().unwrap());
        assert!(files > before);
    }
}

#[test]
fn a_run_notices_files_that_lost_their_tags() {
    let scratch = Scratch::up("--nodes 2");
    // The audit waits for a word from the benchmark, so while that is stopped the damage is in time.
    let script = "shoal bench ingest --mounts D/mnt/0 D/mnt/1 --secs 3 --rate 100 --change-percent 0 --json &
        until [ $(shoal search D/mnt/0 instrument=probe-00 --count) -ge 5 ]; do kill -0 $!; done
        kill -STOP $!
        shoal search D/mnt/0 instrument=probe-00 --limit 5 | (cd D/mnt/0; xargs setfattr -x user.tag.station)
        kill -CONT $!
        wait $!";
    let output = scratch.run(script);
    let said = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&said);
    assert_eq!(output.status.code(), Some(1));
    assert!(report["wrong_answers"].as_u64() > Some(0));
}

#[test]
fn a_run_fails_if_a_process_crashes_but_not_if_it_is_killed() {
    for (signal, code) in [("ABRT", 1), ("KILL", 0)] {
        let scratch = Scratch::on_disk();
        let run = "ulimit -c 0; shoal bench ingest --dir D --nodes 1 --via library --secs 8 --rate 100";
        let output = std::thread::scope(|scope| {
            let running = scope.spawn(|| scratch.run(&format!("{run} 2> log")));
            scratch.ok("until grep -qs '^ *1  ' log; do sleep 0.1; done");
            scratch.ok(&format!("kill -{signal} {}", scratch.process("server-2")["pid"]));
            running.join().unwrap()
        });
        let said = scratch.ok("cat log");
        assert_eq!(
            (output.status.code(), said.contains("server-2 crashed")),
            (Some(code), code == 1),
            "{said}"
        );
    }
}

#[test]
fn a_run_outlives_a_paused_leader_and_a_lost_node() {
    let runs = [
        ("--pause-leader-at 1", "took_lead"),
        ("--kill-node-at 1", "node_fenced"),
        ("--pause-node-at 1 --via library", "node_fenced"),
    ];
    for (fault, mark) in runs {
        let flags = format!("--dir D --nodes 4 --secs 9 --rate 2000 --change-percent 10 {fault}");
        let report = ingest(&Scratch::on_disk(), &flags);
        assert_eq!(report["check_clean"], true);
        assert!(report["marks"][mark].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn a_run_can_use_a_running_cluster_and_be_split_over_machines() {
    let scratch = Scratch::up("--nodes 2");
    let part =
        format!("shoal bench ingest --json --secs 2 --rate 2000 --total-nodes 4 --meet {}", meeting(1));
    scratch.ok(&format!(
        "{part} --mounts D/mnt/0 D/mnt/1 & {part} --first-node 2 --nodes 2 --config D/shoal.toml; wait $!"
    ));
    // Searches give paths from the directory that the run is in, wherever in the mount that is.
    scratch.ok("mkdir -p D/mnt/0/a/b");
    assert_eq!(ingest(&scratch, "--mounts D/mnt/0/a/b D/mnt/1/a/b --secs 1 --rate 1000")["searches"], 50);
    assert!(scratch.down_and_check()["files"].as_u64() > Some(0));
}

#[test]
fn several_machines_do_one_job_and_change_each_others_files() {
    let scratch = Scratch::up(&format!("--nodes 4 {SMALL}"));
    let places = ["--mounts D/mnt/0 D/mnt/1", "--config D/shoal.toml --nodes 2", "--mounts D/mnt/2 D/mnt/3"];
    let flags = "--run r --secs 4 --rate 3000 --change-percent 20 --delete-percent 100";
    let report = on_machines(&scratch, 2, flags, &places);
    assert_eq!((&report["nodes"], &report["searches"]), (&6.into(), &200.into()));
    assert!(report["merge_lag_s_by_quarter"].as_array().unwrap().iter().any(Value::is_number), "{report}");
    assert!(report["cpu_s"]["node"].is_number() && report["exchange_max_ms"].is_number(), "{report}");

    // Of 12 writers, only writer `w` may change the files of writer 0 whose numbers leave the remainder `w`.
    let left = scratch.ok("find D/mnt/0/run-r -type f -name '0000-*' -printf '%f\\n'");
    let left: BTreeSet<u64> = left.lines().map(|name| name[5..].parse().unwrap()).collect();
    let gone = (0..*left.last().unwrap()).filter(|serial| !left.contains(serial));
    assert_eq!(gone.map(|serial| serial % 6 / 2).collect::<BTreeSet<_>>(), [0, 1, 2].into());
    scratch.down_and_check();
}

#[test]
fn a_machine_notices_that_another_machines_files_lost_their_tags() {
    for (victim, witness) in [(0, 1), (1, 0)] {
        let scratch = Scratch::up("--nodes 2");
        let flags =
            format!("--run r --secs 3 --rate 100 --change-percent 0 --total-nodes 2 --meet {}", meeting(3));
        // The audit waits for a word from the first machine, so while that is stopped the damage is in time.
        let output = scratch.run(&format!(
            "shoal bench ingest --json {flags} --mounts D/mnt/1 --first-node 1 &
            shoal bench ingest --json {flags} --mounts D/mnt/0 &
            cd D/mnt/{victim}
            until shoal search . cast=r-000{victim}-00000006 | grep -q .; do kill -0 $!; done
            kill -STOP $!
            for serial in 0 3; do shoal search . cast=r-000{victim}-0000000$serial; done |
                xargs setfattr -x user.tag.station
            sync .
            kill -CONT $!
            wait $!"
        ));
        let said = String::from_utf8_lossy(&output.stderr);
        let report: Value = serde_json::from_slice(&output.stdout).expect(&said);
        assert_eq!(output.status.code(), Some(1));
        let examples = report["wrong_answer_examples"].as_array().unwrap();
        for (call, wrong) in [("search", "didn't find"), ("read", "wrong tags")] {
            let words = [&format!("on node {witness}, a {call}"), wrong, &format!("/000{victim}-0000000")];
            let tells = |example: &Value| words.iter().all(|word| example.as_str().unwrap().contains(word));
            assert!(examples.iter().any(tells), "no {words:?} in {examples:?}");
        }
    }
}

#[test]
fn machines_that_disagree_end_the_run() {
    let scratch = Scratch::new();
    let part = format!("shoal bench ingest --mounts . --rate 100 --total-nodes 3 --meet {}", meeting(4));
    for (flags, reason) in [("--secs 2 --first-node 2", "was given"), ("--secs 1 --first-node 1", "overlap")]
    {
        let script = format!("{part} {flags} 2> other & {part} --secs 1 --nodes 2 || (wait; exit 1)");
        scratch.refuses(&script, 1, reason);
        scratch.ok(&format!("until grep -q '{reason}' other; do sleep 0.1; done"));
    }
}

/// The third machine's benchmark and mount are killed together, with files and changes that nobody has heard of.
/// `meanwhile` runs once the first machine has said that it is lost.
fn lose_a_machine(test: u16, shape: &str, meanwhile: &str) -> (Option<i32>, Value, String) {
    let scratch = Scratch::up("--nodes 3");
    let flags = format!("--run r --secs 14 --rate 900 {shape} --total-nodes 3 --meet {}", meeting(test));
    let part = format!("shoal bench ingest --json --every 2 {flags}");
    let output = scratch.run(&format!(
        "mount=$(shoal ps --dir D | awk '$1 == \"node-2\" {{ print $2 }}')
        {part} --mounts D/mnt/0 2> log & first=$!
        {part} --mounts D/mnt/1 --first-node 1 &
        {part} --mounts D/mnt/2 --first-node 2 2> /dev/null &
        until grep -qs '^At 4 s' log; do kill -0 $first; sleep 0.1; done
        kill -9 $! $mount
        until grep -qs 'going on without it' log; do kill -0 $first; sleep 0.1; done
        {meanwhile}
        status=0; wait $first || status=$?
        cat log >&2; exit $status"
    ));
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    (output.status.code(), serde_json::from_slice(&output.stdout).expect(&said), said)
}

#[test]
fn a_run_outlives_a_machine_and_names_it() {
    let (status, report, said) = lose_a_machine(8, "--change-percent 20", "");
    assert_eq!((status, &report["wrong_answers"]), (Some(0), &0.into()), "{said}");
    assert_eq!(report["machines_lost"][0]["nodes"], serde_json::json!({ "start": 2, "end": 3 }));
    assert!(report["answers_checked"].as_u64() > Some(1000));
    assert!(said.contains("At 14 s: ") && said.contains("search p99"), "{said}");
}

#[test]
fn what_a_lost_machine_had_synced_is_still_owed() {
    // The first machine is held, so that its audit comes after the damage.
    let damage = "kill -STOP $first
        find D/mnt/1 -name '0004-000000*' -exec setfattr -x user.tag.station {} + 2> /dev/null || true
        sync D/mnt/1; kill -CONT $first";
    let (status, report, said) = lose_a_machine(9, "--change-percent 20 --delete-percent 100", damage);
    assert_eq!(status, Some(1), "{said}");
    let examples = report["wrong_answer_examples"].as_array().unwrap();
    assert!(
        examples.iter().any(|example| example.as_str().unwrap().contains("/0004-000000")),
        "{examples:?}"
    );
}

#[test]
fn a_crowd_of_nodes_outlives_its_leader() {
    let flags = "--dir D --nodes 100 --secs 6 --period 1 --kill-leader-at 1";
    let report = Scratch::new().json(&format!("shoal bench crowd --json {flags}"));
    assert_eq!([&report["syncs"], &report["fenced"]], [600, 0]);
    assert!(report["failovers"].as_u64() > Some(0));
}

#[test]
fn later_runs_change_the_files_of_a_fill_and_of_each_other() {
    let scratch = Scratch::new();
    scratch.ok("shoal bench fill --dir D --nodes 3 --files 30000");
    let flags = format!("--dir D --nodes 2 --rate 2000 --change-percent 10 --change-earlier {SMALL}");
    for (earlier_runs, via) in [(1, "mount"), (2, "library")] {
        let report = ingest(&scratch, &format!("{flags} --secs 2 --via {via}"));
        assert_eq!(
            (&report["check_clean"], &report["earlier_runs_searched"]),
            (&true.into(), &earlier_runs.into())
        );
        assert!(report["earlier_files_changed"].as_u64() > Some(0), "{report}");
    }
    // A run that is cut short leaves no record of what it changed, and the fill can still be used.
    scratch.ok(&format!(
        "shoal bench ingest {flags} --secs 200 2> log &
        until grep -qs '^ *2  ' log; do kill -0 $!; sleep 0.1; done
        kill -INT $!
        wait $! || grep interrupted log"
    ));
    assert!(ingest(&scratch, &format!("{flags} --secs 1"))["earlier_files_changed"].as_u64() > Some(0));
    for command in ["fill --files 40000", "search"] {
        scratch.refuses(&format!("shoal bench {command} --dir D --nodes 3"), 1, "has changed the fill");
    }
}

#[test]
fn several_machines_change_a_fill_and_notice_a_deleted_file_that_is_back() {
    let scratch = Scratch::up("--nodes 2");
    let list = "(cd D/mnt/0; find run-fill -type f | sort)";
    scratch.ok(&format!("shoal bench fill --config D/shoal.toml --nodes 1 --files 1000; {list} > before"));
    scratch.ok("tar --xattrs -C D/mnt/0/run-fill -cf copy.tar .");
    let flags = "--secs 1 --rate 400 --change-percent 10 --delete-percent 100 --change-earlier --records";
    let places = ["--mounts D/mnt/0 D/mnt/1", "--config D/shoal.toml --nodes 2"];
    let report = on_machines(&scratch, 5, &format!("{flags} R"), &places);
    let gone =
        scratch.ok(&format!("{list} | comm -13 - before | sed s/^run-fill/./ | tee gone")).lines().count();
    assert!(gone > 0 && report["earlier_files_changed"] == gone, "{gone} are gone after {report}");
    on_machines(&scratch, 5, &format!("{flags} R"), &places);

    let alone = format!("shoal bench ingest --json --mounts D/mnt/0 D/mnt/1 {flags}");
    scratch.refuses(&format!("{alone} other"), 1, "same --records");
    scratch.ok("tar --xattrs -C D/mnt/0/run-fill -xf copy.tar -T gone; sync D/mnt/0");
    let output = scratch.run(&format!("{alone} R"));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && said.contains("had been retagged or deleted before"),
        "{said}"
    );
}

#[test]
fn a_sync_is_timed_from_when_it_was_due() {
    let scratch = Scratch::new();
    // The worker is paused until the window is over, so the syncs of its last seconds all begin late.
    let report = scratch.json(
        "shoal bench ingest --mounts . --secs 6 --rate 100 --run r --json &
        until [ -n \"$(find run-r -type f -print -quit 2> /dev/null)\" ]; do kill -0 $!; done
        worker=$(cat /proc/$!/task/$!/children)
        kill -STOP $worker; sleep 7; kill -CONT $worker
        wait $!",
    );
    let series = report["series"].as_array().unwrap();
    assert!(series.iter().all(|second| second["sync_ms"].is_number()), "a sync is missing from {report}");
}

#[test]
fn the_writers_run_on_any_file_system() {
    let report = ingest(
        &Scratch::new(),
        "--mounts . --nodes 2 --via mount --secs 1 --rate 1000 --payload 100 --random-names",
    );
    assert_eq!((&report["searches"], &report["check_clean"]), (&0.into(), &Value::Null));
}

#[test]
fn the_demo_outlives_its_leader_and_cleans_up_even_if_interrupted() {
    let scratch = Scratch::on_disk();
    let said = scratch.ok("mkdir demo; shoal demo --dir demo --nodes 2 --secs 4 2>&1; rmdir demo");
    assert!(
        said.contains("Killed the leader") && said.contains(" 0 wrong") && said.contains("clean:"),
        "{said}"
    );

    scratch.ok("mkdir demo; shoal demo --dir demo --nodes 2 --secs 200 2> demo.log &
        until grep -q '^ *1  ' demo.log; do kill -0 $!; sleep 0.1; done
        kill -INT $!
        if wait $!; then exit 1; fi
        grep interrupted demo.log
        rmdir demo");
    assert_eq!(scratch.mounts(), 0);
}

#[test]
fn the_ceiling_is_measured_beside_our_rate_and_leaves_no_mount() {
    let scratch = Scratch::new();
    let both = scratch.json("TMPDIR=$PWD shoal bench ceiling --dir D --nodes 2 --secs 3 --json");
    assert!(both["ratio"].as_f64() > Some(0.0), "{both}");
    assert_eq!((&both["ours"]["check_clean"], scratch.mounts()), (&true.into(), 0));
}

#[test]
fn held_work_piles_up_commit_by_commit_and_drains_once_released() {
    for (work, waiting, toggle) in [("merging", "runs", SIGUSR1), ("compaction", "chunks", SIGUSR2)] {
        // Unless it is held, the work begins at once.
        let cluster = Scratch::up("--nodes 2 --servers 1 --set merge_delay=0s --set compact_delay=0s");
        let backlog = || cluster.status()["backlog"].take();
        let is_held = |limit: &Value| limit["work"] == work && limit["held"] == true;
        cluster.signal(&["server-0"], toggle);
        eventually(|| backlog()["limits"].as_array().unwrap().iter().any(is_held).then_some(()));

        let mut before = 0;
        for file in 1..=20 {
            let found = cluster.ok(&format!(
                "cd D/mnt; echo {file} > 0/{file}; setfattr -n user.tag.a -v x 0/{file}; sync 0/{file}
                 cat 1/{file}; shoal search 1 a=x --count"
            ));
            assert_eq!(found, format!("{file}\n{file}\n"));
            let now = backlog()[waiting].as_u64().unwrap();
            assert!(now > std::mem::replace(&mut before, now), "{now} {waiting} wait after {file} files");
        }
        cluster.signal(&["server-0"], toggle);
        eventually(|| (backlog()[waiting] == 0).then_some(()));
        assert_eq!(cluster.down_and_check()["tags"], 20);
    }
}

#[test]
fn a_run_holds_work_until_five_seconds_after_enough_is_waiting() {
    for (work, waiting, logged) in [("merging", "runs", "Merging"), ("compaction", "chunks", "Compacting")] {
        let scratch = Scratch::new();
        let flags = format!("--hold {work} --hold-at 1 --hold-until 1 --gauge --set deferral=always {SMALL}");
        let report =
            ingest(&scratch, &format!("--dir D --nodes 4 --secs 12 --rate 2000 --via library {flags}"));
        let series = report["series"].as_array().unwrap();
        let enough = (1..12).find(|&second| series[second]["backlog"][waiting].as_u64() >= Some(1));
        let last_held = enough.expect("held work must pile up") + 5;
        for (second, seen) in series.iter().enumerate() {
            assert_eq!(seen["held"], (1..=last_held).contains(&second), "second {second} of {series:?}");
        }
        let told = scratch.ok(&format!("grep -Poh 'work={logged} held=\\K\\w+' D/log/server-*.log"));
        assert_eq!(told, if last_held < 12 { "true\nfalse\n" } else { "true\n" });
    }
}

#[test]
fn the_gauge_reads_while_work_is_held() {
    for work in ["merging", "compaction"] {
        let flags = format!("--hold {work} --hold-at 1 --gauge --set deferral=always {SMALL}");
        Scratch::new().ok(&format!(
            "touch log
            shoal bench ingest --dir D --nodes 4 --secs 200 --rate 2000 --via library {flags} 2> log &
            until [ $(grep -c 'held  slowest stat' log) -ge 2 ]; do kill -0 $!; sleep 0.1; done
            kill -INT $!
            wait $! || grep interrupted log"
        ));
    }
}

#[test]
fn files_are_measured_beside_a_bare_store() {
    for via in ["mount", "library"] {
        let scratch = Scratch::new();
        let sizes = "--large 40MiB --small 500 --synced 20";
        let report = scratch.json(&format!("shoal bench data --dir D --nodes 2 --via {via} {sizes} --json"));
        assert!(report["synced_file_ratio"].as_f64() > Some(0.0), "{report}");
        assert_eq!((scratch.those("alive"), scratch.mounts()), (vec![], 0));
    }
}

#[test]
fn an_emulated_network_delays_the_bare_store_too() {
    let flags = "--via library --large 1MiB --small 4 --synced 10 --network rtt=20ms";
    let report = Scratch::new().json(&format!("shoal bench data --dir D --nodes 2 {flags} --json"));
    assert!(report["round_trip_ms"].as_f64() >= Some(20.0), "{report}");
}
