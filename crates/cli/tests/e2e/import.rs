//! `shoal tag import`. How manifests are read is tested in the crate `tagging`.

use crate::harness::Scratch;

/// Nothing is committed unless somebody syncs.
const FLAGS: &str = "--nodes 2 --servers 1 --set commit_interval=1h --set lock_idle_time=1h";

#[test]
fn each_file_gets_its_own_row_and_other_nodes_find_it() {
    let cluster = Scratch::up(FLAGS);
    cluster.ok(r"(cd D/mnt/1; mkdir d; touch a d/b c; ln -s c link; shoal tag set qc=old a d/b)
         printf '\xef\xbb\xbfCasts;;\r\nPath;depth;qc\r\n./a;300;\r\n%s;12,5;bad\r\nd;1;\r\nlink;2;\r\n' $PWD/D/mnt/0/d/b > m.csv
         printf 'link;3;first\r\nlink;;last\r\n' | cat m.csv - | shoal tag import D/mnt/0 -");
    assert_eq!(cluster.ok("shoal search D/mnt/1 'depth>2' | sort"), "a\nc\nd/b\n");
    assert_eq!(
        cluster.ok("shoal tag ls -C D/mnt/1 a d/b d c"),
        "a\tdepth=300\tqc=old\nd/b\tdepth=12.5\tqc=bad\nd\tdepth=1\nc\tdepth=3\tqc=last\n"
    );
    cluster.down_and_check();
}

#[test]
fn a_refusal_has_a_line_for_each_of_the_first_twenty_faults() {
    let cluster = Scratch::up(FLAGS);
    let said = cluster.ok(r"touch D/mnt/0/a; (printf 'path,n\na,1.5\na,2 m\na,1,2\ngone,1\n'; seq -f a,%g 40000; echo lost,1) > m.csv
         ! shoal tag import D/mnt/0 m.csv 2> said; cut -d : -f 1-3 said
         (echo path,n; seq -f %g,1 100) | (! shoal tag import D/mnt/0 - 2>&1) | sed -n '20,$p'; shoal search D/mnt/0 'has n'");
    let rows = String::from_iter([3, 4, 5, 40006].map(|row| format!("shoal: m.csv: row {row}\n")));
    let last = "shoal: -: row 21: 20: No such file or directory (os error 2)\nshoal: -: there are more faults than these 20\n";
    assert_eq!(said, rows + last);
}

#[test]
fn a_bad_row_after_many_good_ones_changes_nothing() {
    let cluster = Scratch::up(FLAGS);
    cluster.ok(r#"chmod 755 . D D/mnt; touch outside; (cd D/mnt/1; mkdir d; touch above d/{0..199} d/roots; chmod 666 d/[0-9]*; mkfifo d/pipe)
         (echo path,n; seq 0 39999 | awk '{ print $1 % 200 "," $1 }') > good.csv"#);
    let user = "setpriv --reuid 1234 --regid 5678 --clear-groups";
    for (by, row, reason) in [
        ("", "absent,1", "absent: No such file"),
        ("", "0,$(printf %01025d 0)", "column `n`: a tag's value may be at most 1024"),
        ("", "0,1,2", "it has 3 cells"),
        ("", "pipe,1", "pipe: only files and directories"),
        ("", "../above,1", "../above: it leads out"),
        ("", "$PWD/outside,1", "/"),
        (user, "roots,1", "roots: Permission denied"),
    ] {
        let script = format!(
            "(cat good.csv; echo {row}) > bad.csv; TMPDIR=/tmp {by} shoal tag import D/mnt/0/d bad.csv"
        );
        cluster.refuses(&script, 1, &format!("row 40002: {reason}"));
        assert_eq!(cluster.ok("shoal search D/mnt/0 'has n' --count"), "0\n", "{row}");
    }
    let calls =
        cluster.ok("strace -f -e trace=setxattr -o calls shoal tag import D/mnt/0/d good.csv; cat calls");
    assert!(calls.matches("setxattr(").count() < 10, "{calls}");
    assert_eq!(
        cluster.ok("shoal search D/mnt/1 'n>=39800' --count; shoal search D/mnt/1 n=39907"),
        "200\nd/107\n"
    );
}
