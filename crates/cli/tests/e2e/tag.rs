//! `shoal tag`: what it changes, what it prints, and how it exits.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::Scratch;

/// Nothing is committed unless somebody syncs.
const ONLY_SYNCS_COMMIT: &str = "--nodes 2 --servers 1 --set commit_interval=1h --set lock_idle_time=1h";

#[test]
fn tags_are_set_listed_and_removed_from_arguments_and_from_a_search() {
    let cluster = Scratch::up(ONLY_SYNCS_COMMIT);
    let found = |query: &str| cluster.ok(&format!("shoal search D/mnt/1 {query} | sort"));
    cluster.ok("cd D/mnt/0; mkdir year=2026; touch a b year=2026/c; setfattr -n user.other -v 1 a
         shoal tag set kind=cast depth=9 a b; shoal tag set kind=cast -- year=2026/c");
    assert_eq!(found("kind=cast"), "a\nb\nyear=2026/c\n");

    cluster.ok("shoal search D/mnt/1 depth=9 | shoal tag set -C D/mnt/0 depth=10 qc=good");
    assert_eq!((found("depth=9"), found("depth=10 qc=good")), ("".into(), "a\nb\n".into()));
    cluster.ok("shoal tag rm qc,depth,absent D/mnt/0/b");
    assert_eq!(found("qc=good"), "a\n");
    assert_eq!(
        cluster.ok("shoal tag ls -C D/mnt/1 a b ."),
        "a\tdepth=10\tkind=cast\tqc=good\nb\tkind=cast\n.\n"
    );
    assert_eq!(
        cluster.json("echo b | shoal tag ls --json -C D/mnt/1"),
        json!({ "path": "b", "tags": { "kind": "cast" } })
    );
    assert_eq!(cluster.ok("shoal search D/mnt/1 kind=none | shoal tag set -C D/mnt/0 k=v 2>&1"), "");
}

#[test]
fn a_change_outlives_its_node_unless_the_sync_was_waived() {
    let cluster = Scratch::on_disk().with_cluster(ONLY_SYNCS_COMMIT);
    cluster.ok("cd D/mnt/0; touch a b; shoal tag set k=v a; shoal tag set --no-sync k=v b");
    cluster.signal(&["node-0"], Signal::SIGKILL);
    assert_eq!(cluster.ok("shoal search D/mnt/1 k=v"), "a\n");
}

#[test]
fn names_and_values_may_hold_any_bytes() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok(r"cd D/mnt/0; touch $'\xff\n'; shoal tag set k=v $'\xff\n'
         shoal search -0 . k=v | shoal tag set -0 $'k=\x80\té'");
    assert_eq!(cluster.ok(r"cd D/mnt/0; shoal tag ls $'\xff\n'"), "\\xff\\n\tk=\\x80\\té\n");
    let object = cluster.json(r"cd D/mnt/0; shoal tag ls --json $'\xff\n'");
    assert_eq!(object["path_bytes"], json!([255, 10]));
    assert_eq!(object["tags_bytes"], json!([[b"k", b"\x80\t\xc3\xa9"]]));
}

#[test]
fn a_mistake_changes_nothing_and_a_bad_file_stops_no_other() {
    let cluster = Scratch::up(ONLY_SYNCS_COMMIT);
    cluster.ok("cd D/mnt/0; touch a b x=y; mkfifo pipe");
    for (script, reason) in [
        ("shoal tag set a b", "key=value"),
        ("shoal tag set k=v x=y a", "put `--`"),
        ("shoal tag set k=v long=$(printf %01025d 0) a", "at most 1024 bytes"),
        ("shoal tag rm k=v a", "no '='"),
        (r"printf 'a\0b\0' | shoal tag set k=v", "give -0"),
    ] {
        cluster.refuses(&format!("cd D/mnt/0; {script}"), 2, reason);
    }
    assert_eq!(cluster.ok("shoal tag ls -C D/mnt/0 a b"), "a\nb\n");

    let fails = |script: &str| cluster.ok(&format!("{script} 2>&1 && exit 9 || [ $? = 1 ]"));
    let said = fails("shoal tag set -C D/mnt/0 k=v a absent pipe b");
    assert!(
        said.starts_with("shoal: absent: No such file") && said.ends_with("2 of 4 files failed\n"),
        "{said}"
    );
    assert_eq!(cluster.ok("shoal search D/mnt/1 k=v | sort"), "a\nb\n");
    assert!(fails("shoal search D/mnt/1 k=v | shoal tag ls").contains("-C MOUNT"));
}

#[test]
fn changes_that_died_with_their_mount_are_not_reported_as_done() {
    let cluster = Scratch::on_disk().with_cluster(ONLY_SYNCS_COMMIT);
    cluster.ok("touch D/mnt/0/a D/mnt/0/b; sync D/mnt/0; mkfifo names");
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.refuses("shoal tag set k=v < names", 1, "the sync failed"));
        let mut names = std::fs::File::create(cluster.path("names")).unwrap();
        std::io::Write::write_all(&mut names, b"D/mnt/0/a\n").unwrap();
        cluster.ok("until getfattr -n user.tag.k D/mnt/0/a; do sleep 0.02; done");
        cluster.signal(&["node-0"], Signal::SIGKILL);
        cluster.ok("while stat -f D/mnt/0; do sleep 0.02; done; shoal restart --dir D node-0");
        std::io::Write::write_all(&mut names, b"D/mnt/0/b\n").unwrap();
    });
}

#[test]
fn progress_is_shown_on_a_terminal_only() {
    let cluster = Scratch::up("--servers 1");
    let tagging = "shoal tag set k=v D/mnt/0/*";
    assert_eq!(cluster.ok(&format!("touch D/mnt/0/{{1..20}}; {tagging} 2>&1")), "");
    let on_terminal = format!(r#"TERM=xterm python3 -c 'import pty; pty.spawn(["sh", "-c", "{tagging}"])'"#);
    assert!(cluster.ok(&on_terminal).contains(" of 20 files"));
}

#[test]
fn tagging_outside_a_mount_works_and_warns_once() {
    let scratch = Scratch::on_disk();
    let said = scratch.ok("touch a b; shoal tag set k=v a b 2>&1");
    assert!(said.lines().count() == 1 && said.contains("not on a Shoal mount"), "{said}");
    assert_eq!(scratch.ok("shoal tag ls a b; shoal tag rm k a b 2>&1"), "a\tk=v\nb\tk=v\n");
}

#[test]
fn many_files_are_dealt_with_at_once_and_reported_in_order() {
    let cluster = Scratch::up(ONLY_SYNCS_COMMIT);
    cluster.ok(
        "cd D/mnt/0; mkdir -p {a,b}/{c,d}; touch {a,b}/{c,d}/{1..500}; find a b -type f > ../../../names",
    );
    let said = cluster.ok("sed 's/00$/&x/' names | shoal tag set -C D/mnt/1 k=v 2>&1 || [ $? = 1 ]");
    let missing =
        cluster.ok("grep '00$' names | sed 's/.*/shoal: &x: No such file or directory (os error 2)/'");
    assert_eq!(said, missing + "shoal: 20 of 2000 files failed\n");
    assert_eq!(cluster.ok("shoal tag ls -C D/mnt/0 < names"), cluster.ok(r"sed '/00$/! s/$/\tk=v/' names"));
}

/// Enough files to be offered to the mount as a whole, made by the other node.
const MANY: &str = "cd D/mnt/1; mkdir d; touch d/{100..299}; chmod 666 d/*; cd ../0";

#[test]
fn a_large_batch_takes_few_calls_and_every_kernel_shows_it() {
    let cluster = Scratch::up(ONLY_SYNCS_COMMIT);
    let calls = cluster.ok(&format!(
        "{MANY}; mkdir d/sub; touch ../1/d/other; ln -s other d/link; before=$(stat -c %z d/100)
         strace -f -e trace=setxattr -o ../../../calls shoal tag set k=v j=w d/{{100..299}} d/link d/sub
         [ \"$before\" != \"$(stat -c %z d/100)\" ]; grep -c 'setxattr(' ../../../calls"
    ));
    // The link and the directory, and the file that the kernel had cached, unless that has run out.
    assert!(["4\n", "6\n"].contains(&&calls[..]), "{calls}");
    assert_eq!(cluster.ok("shoal search D/mnt/1 k=v j=w --count"), "202\n");
    cluster.ok("shoal search D/mnt/1 k=v | sed \"s,^,$PWD/D/mnt/0/,\" | shoal tag rm k,absent");
    assert_eq!(cluster.ok("shoal search D/mnt/1 k=v --count; shoal search D/mnt/1 j=w --count"), "0\n202\n");
    cluster.down_and_check();
}

#[test]
fn a_large_batch_changes_only_what_the_kernel_would_allow() {
    let cluster = Scratch::up(ONLY_SYNCS_COMMIT);
    cluster.ok(&format!(
        "{MANY}; cd ../1; mkdir closed bound masked; touch {{closed,bound,masked}}/f plain granted denied
         chmod 666 */f denied; chmod 744 closed; setfacl -m u:1234:rw granted; setfacl -m u:1234:r denied"
    ));
    let tagged = |key: &str, setting: &str, by: &str| {
        cluster.run(&format!(
            "cp $(command -v shoal) copy; exec 7< copy; cd D/mnt/0; unshare -m bash -ec '{setting}
             {by} /proc/self/fd/7 tag set {key}=v d/{{100..299}} closed/f bound/f masked/f plain granted denied plain/'"
        ));
        cluster.ok(&format!("shoal search D/mnt/1 {key}=v | sed 's,^d/.*,d,' | sort -u | xargs"))
    };
    let user = "setpriv --reuid 1234 --regid 5678 --clear-groups";
    assert_eq!(tagged("user", "", user), "bound/f d granted masked/f\n");
    let reader = format!("{user} --inh-caps +dac_read_search --ambient-caps +dac_read_search");
    assert_eq!(tagged("reader", "", &reader), "bound/f closed/f d granted masked/f\n");
    // The kernel's promises for the files above have to run out, or those would go through it anyway.
    cluster.ok("cd D/mnt/1; touch */* plain granted denied");
    let covers = "mount --bind -o ro bound bound; mount -t tmpfs none masked";
    assert_eq!(tagged("covered", covers, ""), "closed/f d denied granted plain\n");
    cluster.ok("cd D/mnt/1; touch */* plain granted denied");
    assert_eq!(tagged("frozen", "mount -o remount,bind,ro .", ""), "\n");
}

#[test]
fn a_read_only_mount_is_not_written_while_the_directory_above_it_is_renamed() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    cluster.ok(&format!(
        "{MANY}; mkdir -p ../1/a/bound; touch ../1/a/bound/{{1..40}}; unshare -m bash -ec '
         mount --bind -o ro a/bound a/bound
         python3 -c \"import os, sys\nwhile True: os.rename(*sys.argv[1:]), sys.argv.append(sys.argv.pop(1))\" a b &
         for try in {{1..40}}; do shoal tag set --no-sync k=v d/{{100..199}} {{a,b}}/bound/$try 2> /dev/null || true; done
         kill $!'"
    ));
    assert_eq!(cluster.ok("shoal search D/mnt/0 k=v | sed 's,^d/.*,d,' | sort -u"), "d\n");
}
