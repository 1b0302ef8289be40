//! Searches by attributes, their tables, the paths of inodes, and what is said of an empty answer.

use serde_json::json;

use crate::harness::{NO_TIMED_COMMITS, Scratch};

const AS_NOBODY: &str = "setpriv --reuid 65534 --regid 65534 --clear-groups";

#[test]
fn attributes_are_found_unsynced_and_are_told_from_tags() {
    let cluster = Scratch::up(&format!("--servers 1 {NO_TIMED_COMMITS}"));
    cluster.ok("chmod 755 .; cp $(which shoal) .; cd D/mnt/0; mkdir -m 700 shut; mkdir open
         touch small open/a.txt; truncate -s 2M 'big (2).nc'; ln open/a.txt shut/secret.nc; ln open/a.txt z.csv
         setfattr -n user.tag.@size -v 2M small");
    for (who, arguments, expected) in [
        ("", "'@size>1M'", "big (2).nc\n"),
        ("", "@size=2M", "big (2).nc\n"),
        ("", "--exact @size=2M", "small\n"),
        ("", r#"'"@size"=2M and @size=0'"#, "small\n"),
        ("", "'@name=big (2).nc' or @name=small", "small\nbig (2).nc\n"),
        ("", "@type=d", "shut\nopen\n"),
        ("", "@type=f --count", "3\n"),
        ("", "@type=f --limit 1", "small\n"),
        ("", "'@name=*.nc'", "shut/secret.nc\nbig (2).nc\n"),
        ("", "'@name=*.nc' --under open", ""),
        ("", "'@name=*.nc' '@name=*.txt'", "open/a.txt\n"),
        // A name that the caller can't see neither finds a file nor rules it out.
        (AS_NOBODY, "'@name=secret*'", ""),
        (AS_NOBODY, "'@name!=secret*' @name=z.csv", "z.csv\n"),
    ] {
        assert_eq!(cluster.ok(&format!("{who} ./shoal search D/mnt/0 {arguments}")), expected, "{arguments}");
    }
    assert_eq!(
        cluster.ok("echo 123 >> D/mnt/0/small; shoal search D/mnt/0 '\"@size\"=2M' @size=4"),
        "small\n"
    );
    assert_eq!(cluster.run("shoal search D/mnt/0 @size=big").status.code(), Some(2));

    let paths =
        |who: &str, top: &str| cluster.ok(&format!("{who} ./shoal paths {top} $(stat -c %i D/mnt/0/z.csv)"));
    assert_eq!(paths("", "D/mnt/0"), "open/a.txt\nz.csv\nshut/secret.nc\n");
    assert_eq!(paths(AS_NOBODY, "D/mnt/0"), "open/a.txt\nz.csv\n");
    assert_eq!(paths("", "-0 D/mnt/0/shut"), "secret.nc\0");
    let covered = format!("unshare -m sh -c 'mount -t tmpfs none D/mnt/0/open; exec \"$@\"' - {AS_NOBODY}");
    assert_eq!(paths(&covered, "D/mnt/0"), "z.csv\n");
    assert_eq!(
        cluster.ok(&format!("{covered} ./shoal search D/mnt/0 '@name=?.*' --columns @name")),
        "@name\nz.csv\n"
    );
}

#[test]
fn tables_keep_formulas_as_text_and_numbers_as_numbers() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(r#"cd D/mnt/0; echo hello > =a; touch $'b\xff'; touch -d 2024-03-01T12:00:00.5Z =a
         shoal tag set k=v lat=-54.5 'note==1+2' path=up 'x,y=1' -- =a
         setfattr -n user.tag.-key -v 1 =a
         shoal tag set k=v $'note=a,"b"\nc' -- $'b\xff'"#);
    let search = |arguments: &str| cluster.run(&format!("shoal search D/mnt/0 {arguments}")).stdout;
    assert_eq!(
        search("k=v --csv --columns path,@size,lat,note"),
        b"path,@size,lat,note\n'=a,6,-54.5,'=1+2\nb\xff,0,,\"a,\"\"b\"\"\nc\"\n"
    );
    assert_eq!(
        search(r#"@size=6 --columns '@mtime,@type,tag=path,"x,y",-key'"#),
        b"@mtime,@type,tag=path,\"x,y\",'-key\n2024-03-01T12:00:00.500000000Z,f,up,1,1\n"
    );
    assert_eq!(search("k=none --csv"), b"path\n");
    assert_eq!(search("k=v --columns lat"), b"lat\n-54.5\n\"\"\n");
    assert_eq!(
        search("@size=6 --json --columns path,@size,note"),
        b"{\"path\":\"=a\",\"@size\":6,\"note\":\"=1+2\"}\n"
    );
    assert_eq!(
        cluster.json("shoal search D/mnt/0 @size=0 --json --columns path,lat"),
        json!({ "path": "b\u{fffd}", "path_bytes": [98, 255], "lat": null })
    );
    for (flags, reason) in [
        ("--columns ''", "1 to 64"),
        ("--columns a,,b", "bad column"),
        ("--columns a,a", "twice"),
        ("--csv --json", "cannot be used"),
        ("--columns a --count", "cannot be used"),
    ] {
        cluster.refuses(&format!("shoal search D/mnt/0 k=v {flags}"), 2, reason);
    }
}

#[test]
fn a_table_larger_than_a_batch_may_hold_streams_whole() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(
        r#"(cd D/mnt/0; seq 150 | xargs touch; shoal tag set $(seq -f "k%g=$(printf %01000d 7)" 40) -- *)"#,
    );
    let search = "shoal search D/mnt/0 'has k1' --columns path,$(seq -s, -f k%g 40)";
    let rows = cluster.ok(search);
    let expected = (1..=150).map(|name| format!("{name}{}", format!(",{:01000}", 7).repeat(40)));
    assert!(rows.lines().skip(1).eq(expected));
    let cut = cluster.run(&format!("{search} | head -c 4"));
    assert_eq!((cut.status.code(), &cut.stderr[..]), (Some(0), &b""[..]));
}

#[test]
fn an_empty_answer_explains_itself_on_a_terminal_and_tells_nothing_hidden() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(r"chmod 755 .; cp $(which shoal) .; cd D/mnt/0; mkdir -m 700 shut; touch a b shut/c
         shoal tag set survey=NR-7 depth_m=200.0 $'note=\e[2J' -- a; shoal tag set survey=NR-8 -- b
         shoal tag set secret=1 depth_m=300.0 survey=Hidden -- shut/c");
    let said = |who: &str, arguments: &str| {
        cluster.ok(&format!("script -qec \"{who} ./shoal search D/mnt/0 {arguments}\" /dev/null"))
    };
    for (arguments, reason) in [
        ("colour=red", "has the key colour\r"),
        ("survye=NR-7", "did you mean survey?"),
        ("depth=200", "did you mean depth_m?"),
        ("survey=nr-7", "did you mean survey=NR-7?"),
        ("depth_m=200", "one has depth_m=200.0; `=` compares text, so write depth_m=200..200"),
        ("'size>1'", "did you mean the file's own @size?"),
        ("--exact @szie=1", "did you mean the file's own @size?"),
        ("survey=NR-8 'depth_m>1'", "no file meets them together"),
        ("survey=NR-8 '@size>1'", "has @size>1"),
        ("'note>1'", r#"one has note="\x1b[2J""#),
    ] {
        let said = said("", arguments);
        assert!(said.contains(reason) && said.lines().count() == 1, "{arguments}: {said}");
    }
    assert_eq!(said("", "survey=NR-7 --limit 0"), "");
    assert_eq!(cluster.run("shoal search D/mnt/0 colour=red").stderr, b"");

    // A user is told the same whether or not the hidden file is there.
    let probes =
        ["secret=2", "secert=1", "depth_m=300", "survey=hidden", "secret=1 survey=NR-7", "@name=c @name=a"];
    let [root, user] = ["", AS_NOBODY].map(|who| probes.map(|probe| said(who, probe)));
    assert!(root.iter().zip(&user).all(|(root, user)| root != user), "{root:?} {user:?}");
    cluster.ok("rm D/mnt/0/shut/c");
    assert_eq!(probes.map(|probe| said(AS_NOBODY, probe)), user);
}

#[test]
fn a_snapshot_is_searched_by_its_own_attributes_and_inode_numbers() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("cd D/mnt/0; mkdir d; echo old > d/a; shoal snapshot create . noon; rm d/a");
    let (old, inode) = ("D/mnt/0/.snapshots/noon", cluster.json("stat -c %i D/mnt/0/.snapshots/noon/d/a"));
    let rows = cluster.ok(&format!("shoal search {old}/d @size=4 --columns path,@inode"));
    assert_eq!(rows, format!("path,@inode\na,{inode}\n"));
    assert_eq!(cluster.ok(&format!("shoal paths {old} {inode}; shoal paths D/mnt/0 {inode}")), "d/a\n");
}
