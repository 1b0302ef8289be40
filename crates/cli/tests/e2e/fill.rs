//! Filling a volume, small.

use crate::harness::Scratch;

#[test]
fn a_fill_that_is_killed_is_resumed_from_two_machines_and_ends_with_exactly_its_files() {
    let scratch = Scratch::up("--nodes 1");
    let fill = "shoal bench fill --config D/shoal.toml --every 1";
    scratch.ok(&format!(
        "{fill} --nodes 2 --files 1000000000 > log &
        until shoal search D/mnt/0 cast=fill-0003-00003000 | grep -q .; do kill -0 $!; done
        kill $!; ! wait $!"
    ));
    let refused = scratch.run(&format!("{fill} --nodes 3 --files 10"));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("begun by 2 nodes"));

    // No writer can have more than all of them together.
    let begun = scratch.status()["inodes"].as_u64().unwrap();
    let files = (4 * begun).next_multiple_of(12);
    let part = format!("{fill} --nodes 1 --total-nodes 2 --files {files} --first-node");
    scratch.ok(&format!("{part} 1 & {part} 0 && wait $! && shoal down --dir D"));
    let check = scratch.json("shoal check --dir D --json");
    assert_eq!((check["files"].as_u64(), check["tags"].as_u64()), (Some(files + 1), Some(files / 3 * 10)));
}

#[test]
fn every_kind_of_search_is_timed_on_a_fill_and_a_missing_file_is_noticed() {
    let scratch = Scratch::up("--nodes 1 --servers 1");
    let search = "shoal bench search --config D/shoal.toml --nodes 2 --secs 1 --json";
    scratch.refuses(search, 1, "no fill");
    scratch.ok("shoal bench fill --config D/shoal.toml --nodes 2 --files 20000");
    let lines = scratch.ok(search);
    let lines: Vec<serde_json::Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    let of = |name: &str| lines.iter().find(|line| line["name"] == name).unwrap();
    assert_eq!(of("stream-unique-inodes")["hits_per_search"], 6668);
    assert!(of("crowd")["hits_per_search"].as_u64() > Some(50));

    scratch.ok("cd D/mnt/0; shoal search . instrument=probe-00 | xargs setfattr -x user.tag.station; sync .");
    scratch.refuses(&format!("{search} --only crowd"), 1, "files, not");
}

#[test]
fn a_fill_is_retagged_in_every_way_with_no_file_twice() {
    let scratch = Scratch::up("--nodes 1 --servers 1");
    scratch.ok("shoal bench fill --config D/shoal.toml --nodes 2 --files 3000");
    for way in ["numbers", "paths", "singly"] {
        let retag =
            format!("shoal bench retag --config D/shoal.toml --nodes 3 --secs 100 --json --way {way}");
        // By number it also comes upon the fill's two notes.
        assert_eq!(scratch.json(&retag)["retagged"], if way == "numbers" { 3002 } else { 3000 });
    }
    scratch.refuses("shoal bench search --config D/shoal.toml --nodes 1", 1, "has changed the fill");
    scratch.down_and_check();
}
