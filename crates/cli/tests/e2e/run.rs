//! `shoal run` as a command. `posix/preload.py` has what programs see under it.

use crate::harness::Scratch;

#[test]
fn it_becomes_the_program_and_changes_nothing_but_the_list_of_libraries() {
    let scratch = Scratch::new();
    assert_eq!(scratch.run("shoal run -- sh -c 'exit 7'").status.code(), Some(7));
    assert_eq!(scratch.ok("ulimit -Sn 100; shoal run sh -c 'ulimit -Sn'"), "100\n");
    let list = scratch.ok("LD_PRELOAD=libm.so.6 shoal run -- shoal run -- printenv LD_PRELOAD");
    assert!(list.starts_with("libm.so.6:/") && list.matches("libshoal_preload.so").count() == 1, "{list}");
    scratch.refuses("shoal run -- ./missing", 127, "can't run ./missing");
    scratch.refuses("cp $(which shoal) alone; ./alone run -- true", 1, "can't find libshoal_preload.so");
}

#[test]
fn the_main_job_runs_under_it() {
    let report =
        Scratch::new().json("shoal bench ingest --dir D --nodes 2 --secs 3 --rate 2000 --via preload --json");
    assert!(
        report["via"] == "preload" && report["wrong_answers"] == 0 && report["check_clean"] == true,
        "{report}"
    );
}
