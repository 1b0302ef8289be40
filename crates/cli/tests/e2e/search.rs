//! What `shoal search` prints, and how it exits.

use serde_json::json;

use crate::harness::Scratch;

#[test]
fn every_form_of_output() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    cluster.ok("cd D/mnt/0; mkdir -p a/b; touch one a/two a/b/three
         setfattr -n user.tag.kind -v cast one a/two a/b/three
         setfattr -n user.tag.depth -v deep=1 a/b/three
         sync .");
    let search = |arguments: &str| cluster.ok(&format!("shoal search D/mnt/1 {arguments}"));
    assert_eq!(search("kind=cast | sort"), "a/b/three\na/two\none\n");
    assert_eq!(search("kind=cast depth=deep=1"), "a/b/three\n");
    assert_eq!(search("kind=cast depth=deep"), "");
    assert_eq!(search("-0 depth=deep=1"), "a/b/three\0");
    assert_eq!(search("--count kind=cast"), "3\n");
    assert_eq!(search("--count --json kind=none"), "{\"count\":0}\n");
    assert_eq!(search("--limit 2 kind=cast").lines().count(), 2);
    assert_eq!(search("--limit 2 --count kind=cast"), "2\n");
    assert_eq!(search("--limit 0 kind=cast"), "");

    let inode = cluster.json("stat -c %i D/mnt/1/a/b/three");
    assert_eq!(search("--inodes depth=deep=1"), format!("{inode}\n"));
    assert_eq!(
        cluster.json("shoal search D/mnt/1 --json depth=deep=1"),
        json!({ "inode": inode, "path": "a/b/three" })
    );
}

#[test]
fn tags_and_paths_may_hold_any_bytes() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(r"touch D/mnt/0/$'\xff\n'; setfattr -n $'user.tag.\xfe' -v 0x800a20 D/mnt/0/$'\xff\n'");
    let search = r"shoal search D/mnt/0 $'\xfe=\x80\n '";
    assert_eq!(cluster.run(&format!("{search} -0")).stdout, b"\xff\n\0");
    assert_eq!(cluster.json(&format!("{search} --json"))["path_bytes"], json!([255, 10]));
}

#[test]
fn a_long_answer_streams_whole_and_a_closed_pipe_is_no_error() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    cluster.ok("seq -f %0200g 3000 > names; cd D/mnt/0
         xargs touch < ../../../names; xargs setfattr -n user.tag.all -v 1 < ../../../names; sync .");
    cluster.ok("shoal search D/mnt/1 all=1 | sort | cmp - names");
    let cut = cluster.run("shoal search D/mnt/1 all=1 | head -n 1");
    assert_eq!((cut.status.code(), cut.stdout.len(), &cut.stderr[..]), (Some(0), 201, &b""[..]));
    cluster.refuses("shoal search D/mnt/1 all=1 > /dev/full", 1, "No space");
}

#[test]
fn a_refused_search_exits_with_75() {
    let backlog = "--set compact_delay=1h --set backlog_chunks=1 --set backlog_hard_factor=2";
    let cluster = Scratch::up(&format!("--servers 1 {backlog}"));
    cluster
        .ok("cd D/mnt/0; for name in a b; do touch $name; setfattr -n user.tag.k -v v $name; sync .; done");
    cluster.refuses("shoal search D/mnt/0 k=v", 75, "try again");
}

#[test]
fn a_query_is_told_from_an_exact_tag() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("cd D/mnt/0; mkdir dir; tag() { touch $1; setfattr -n user.tag.$2 -v \"$3\" $1; }
         tag dir/cast survey NR-7; tag dir/cast depth_m 1000; tag dir/cast lat 54.25
         tag bad survey NR-8; tag bad depth_m 200; tag bad lat 55.3; tag bad qc bad
         tag star k 'a*'; tag ab k ab; tag dots k 1..3; tag two k 2; tag words k 'ab or qc=bad'; tag open k '(a and'
         tag spaces k 'North Sea'; mkdir -p D/mnt/0/dir");
    for (arguments, expected) in [
        ("'survey=NR-* and depth_m>=200 and lat=54.1..55.3 and not qc=bad'", "dir/cast"),
        ("'survey=NR-*' 'depth_m<999'", "bad"),
        ("k=2 or k=ab", "ab two"),
        ("'has lat' --under dir", "dir/cast"),
        ("'has lat' --under D/mnt/0/dir", "dir/cast"),
        ("'not has k' --limit 5", "bad dir/cast"),
        // Some file has each of these as a tag, which makes no difference.
        ("'k=a*'", "ab star words"),
        ("k=1..3", "two"),
        ("'k=ab or qc=bad'", "ab bad"),
        ("--exact 'k=a*'", "star"),
        ("--exact k=1..3", "dots"),
        ("--exact 'k=ab or qc=bad'", "words"),
        ("--exact 'k=(a and'", "open"),
        ("'k=North Sea'", "spaces"),
        // None has.
        ("k=1..4", "two"),
        ("'k=ab '", ""),
        ("'k=salt and pepper'", ""),
        ("k=", ""),
        ("'size(m)=3'", ""),
        ("--exact k=1..4", ""),
        ("--exact 'k=ab or'", ""),
        ("--query 'k=a*'", "ab star words"),
        ("--query 'k=\"a*\"'", "star"),
    ] {
        let found = cluster.ok(&format!("shoal search D/mnt/0 {arguments} | sort | xargs"));
        assert_eq!(found.trim(), expected, "{arguments}");
    }

    let bad = cluster.run("shoal search D/mnt/0 'k=ab and (lat>north or k=2)'");
    let said = String::from_utf8(bad.stderr).unwrap();
    assert_eq!(bad.status.code(), Some(2));
    assert!(said.ends_with("\n  k=ab and (lat>north or k=2)\n                ^^^^^\n"), "{said}");
    assert_eq!(cluster.run("shoal search D/mnt/0 'k=(a and'").status.code(), Some(2));
    cluster.refuses("shoal search D/mnt/0/dir k=2 --under ..", 2, "not a directory");
    cluster.refuses("shoal search D/mnt/0 k=2 --under ab", 2, "not a directory");
    cluster.refuses("shoal search D/mnt/0 k=2 --under /", 2, "not a directory");
}

#[test]
fn keys_and_values_are_listed_with_counts() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(
        "cd D/mnt/0; touch a b c d; setfattr -n user.tag.depth -v 10 a b; setfattr -n user.tag.depth -v 9 c
         setfattr -n user.tag.note -v 0xff0a d",
    );
    assert_eq!(cluster.ok("shoal tags D/mnt/0"), "3\tdepth\n1\tnote\n");
    assert_eq!(cluster.ok("shoal tags D/mnt/0 depth"), "1\t9\n2\t10\n");
    assert_eq!(cluster.ok("shoal tags D/mnt/0 note"), "1\t\"\\xff\\x0a\"\n");
    assert_eq!(cluster.json("shoal tags D/mnt/0 note --json")["value_bytes"], json!([255, 10]));
    assert_eq!(cluster.ok("shoal tags D/mnt/0 none"), "");
    cluster.refuses("shoal tags D/mnt/0 a=b", 2, "key");
}

#[test]
fn a_search_is_confined_to_the_directory_that_it_is_given() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    cluster.ok("cd D/mnt/0; mkdir -p a/b ab; touch first ab/linked ab/file a/one a/b/two
         ln ab/linked a/b/link; ln a/one ab/out; shoal tag set k=v . a a/b first ab/linked ab/file a/one a/b/two
         shoal tag set k=elsewhere other=1 first");
    for mount in ["D/mnt/0", "D/mnt/1"] {
        let search = |rest: &str| cluster.ok(&format!("shoal search {mount}/{rest} | sort | xargs"));
        assert_eq!(search("a k=v"), "b b/link b/two one\n");
        assert_eq!(search("a 'not k=x'"), "b b/link b/two one\n");
        assert_eq!(search("a k=v --under b"), "b/link b/two\n");
        assert_eq!(search("a k=v --count"), "4\n");
        assert_eq!(search("a/b k=v --limit 1"), "link\n");
        let inodes = cluster.ok(&format!("stat -c %i {mount}/a/b/* | sort | xargs"));
        assert_eq!(search("a/b k=v --inodes"), inodes);
        assert_eq!(search(". k=v"), ". a a/b a/b/two a/one ab/file ab/linked\n");
        assert_eq!(cluster.ok(&format!("shoal tags {mount}/a; shoal tags {mount}/a k")), "4\tk\n4\tv\n");
    }
}
