//! Mounts that are made in other ways than root's usual one, and what is already at their place.

use std::fs;

use crate::harness::{NO_TIMED_COMMITS, Scratch};

/// What `script` prints, when a user runs it in a directory of its own. `ready` is run by root first.
fn as_user(ready: &str, script: &str) -> String {
    let scratch = Scratch::on_disk();
    let pid = r#"pid() { shoal ps --dir D | awk -v name=$1 '$1 == name { print $2 }'; }"#;
    let script = format!("trap 'shoal down --dir D' EXIT\n{pid}\n{script}");
    fs::write(scratch.path("script"), script).unwrap();
    let set_up = format!(
        "mkdir own user; chown 65534:65534 user; chmod 755 . script
         mount -t tmpfs -o mode=755 none own; mknod -m 666 own/fuse c 10 229; mount --bind own/fuse /dev/fuse
         built=$(dirname $(command -v shoal)); PATH=$PWD/own:/usr/bin:/bin
         touch own/shoal; mount --bind $built/shoal own/shoal
         cd user; {ready}
         exec setpriv --reuid 65534 --regid 65534 --clear-groups bash -eu ../script"
    );
    fs::write(scratch.path("set-up"), set_up).unwrap();
    scratch.ok("unshare --mount bash -e set-up")
}

#[test]
fn a_users_mount_has_committed_each_kind_of_change_when_it_answers() {
    // No store could be committed before it returns, so the mapping is refused.
    let store = "python3 -c 'import mmap, os; mmap.mmap(os.open(\"f\", 2), 0)' 2>&1 | grep -q 'No such device' \
        && printf x | dd of=f conv=notrunc status=none";
    let copy = "python3 -c 'import os; os.copy_file_range(os.open(\"f\", 0), os.open(\"f\", 1), 2, 0, 9)'";
    let changes = [
        ("mkdir n", "[ -d n ]"),
        ("mkfifo n", "[ -p n ]"),
        (": > n", "[ -f n ]"),
        ("ln f n", "[ -f n ]"),
        ("ln -s f n", "[ -L n ]"),
        ("rm f", "[ ! -e f ]"),
        ("rmdir d", "[ ! -e d ]"),
        ("mv f n", "[ -f n ]"),
        ("chmod 700 f", "[ -x f ]"),
        ("echo more >> f", "grep -q more f"),
        ("fallocate -p -l 9 f", "! grep -q old f"),
        (copy, "[ $(stat -c %s f) = 11 ]"),
        (store, "grep -q xld f"),
        ("setfattr -n user.b f", "getfattr -n user.b f"),
        ("setfattr -x user.a f", "! getfattr -n user.a f"),
        // Without this attribute a program gets no ring.
        ("! getfattr -n system.shoal.ring . &> /dev/null && : > n", "[ -f n ]"),
    ];
    let last = changes.len();
    let mut script =
        format!("shoal up --dir D --nodes {} --servers 1 {NO_TIMED_COMMITS} > /dev/null\n", last + 1);
    script += &format!(
        "for n in $(seq 0 {last}); do
             (cd D/mnt/$n; mkdir -p $n/d; cd $n; echo old > f; setfattr -n user.a f)
         done
         for n in $(seq 0 {last}); do ls -l D/mnt/$n/$n > /dev/null; sync D/mnt/$n; done\n"
    );
    for (node, (change, _)) in changes.iter().enumerate() {
        script += &format!("(cd D/mnt/{node}/{node}; {change}); kill -9 $(pid node-{node})\n");
    }
    for (node, (_, check)) in changes.iter().enumerate() {
        script += &format!("(cd D/mnt/{last}/{node}; {check}) &> /dev/null || echo lost {node}\n");
    }
    assert_eq!(as_user("", &script), "");
}

#[test]
fn only_fsync_saves_turns_that_off() {
    let script = format!(
        "shoal up --dir D --nodes 2 --servers 1 --only-fsync-saves {NO_TIMED_COMMITS} > /dev/null
         touch D/mnt/0/synced; sync D/mnt/0; touch D/mnt/0/unsynced; kill -9 $(pid node-0)
         ls D/mnt/1; grep -c 'return without saving' D/log/node-0.log"
    );
    assert_eq!(as_user("", &script), "synced\n1\n");
}

#[test]
fn a_users_dead_mount_is_replaced_safely_or_left_alone() {
    let script = "shoal up --dir D --nodes 0 --servers 1 > /dev/null
        start() { shoal mount -d --log-file log --config D/shoal.toml \"$@\"; }
        stop() { kill -$1 $2 2> /dev/null; while grep -qs 'State:.[^Z]' /proc/$2/task/*/status; do sleep 0.05; done; }
        mkdir -m 750 own
        stop KILL $(start own)
        node=$(start own --ro); findmnt -no VFS-OPTIONS own | cut -d, -f1; ls own
        stop TERM $node; chmod u+rwx own 2>&1 | grep -c 'not connected'
        stop TERM $(start own); fusermount3 -u own; stat -c %a own
        node=$(start own); fusermount3 -u own; stop 0 $node || true
        stat -c %a own; ls -A | grep -c shoal- || true
        for at in closed/own roots; do
            stop KILL $(start $at)
            start $at 2>&1 | grep -c \"can't be replaced safely\"
            touch $at/file 2>&1 | grep -c 'not connected'
            fusermount3 -uz $at; chmod -f u+rwx $at || true; stop TERM $(start $at)
            ! touch $at/file 2> /dev/null || echo landed
            start $at 2>&1 | grep -c \"can't be replaced safely\"; fusermount3 -uz $at
        done
        start closed/own 2>&1 | grep -c 'has sealed it'; stat -c %a closed/own";
    let ready = "mkdir -p closed/own; chown 65534 closed/own; mkdir -m 777 roots";
    assert_eq!(as_user(ready, script), "ro\n1\n50\n750\n0\n1\n1\n1\n1\n1\n1\n1\n55\n");
}

#[test]
fn no_mount_hides_files() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("mkdir at; touch at/.kept D/mnt/0/file; ln -s $(command -v shoal) mount.shoal");
    cluster.refuses("shoal mount --config D/shoal.toml at", 1, r#"would hide ".kept""#);
    cluster.refuses("./mount.shoal $PWD/D/shoal.toml at -o log-file=$PWD/log", 32, "isn't empty");
    cluster.refuses("shoal mount --config D/shoal.toml D/mnt/0", 1, "mounted already");
    cluster.ok("shoal down --dir D; mkdir -p D/mnt/0/stray");
    cluster.refuses("shoal up --dir D --servers 1", 1, r#"would hide "stray""#);
    cluster.ok("test -e at/.kept -a -e D/mnt/0/stray");
}

#[test]
fn umount_lifts_the_seal_that_a_signal_left_but_not_an_operators_own() {
    let cluster = Scratch::up("--nodes 0 --servers 1");
    let script = "start() { node=$(shoal mount -d --log-file log --config D/shoal.toml at); }
        ended() { while grep -qs 'State:.[^Z]' /proc/$node/task/*/status; do sleep 0.02; done; }
        show() { ! findmnt at; touch at/file 2> /dev/null && rm at/file && echo open || echo sealed; }
        mkdir at; trap 'chattr -i at' EXIT
        for _ in ours theirs; do
            start; kill $node; ended; show
            start; umount at; ended; show
            chattr +i at
        done";
    assert_eq!(cluster.ok(script), "sealed\nopen\nsealed\nsealed\n");
}

#[test]
fn mount_succeeds_over_a_live_mount_only_if_that_is_what_was_asked_for() {
    let (cluster, other) = (Scratch::up("--servers 1"), Scratch::up("--nodes 0 --servers 1"));
    cluster.ok("ln -s $(command -v shoal) mount.shoal; ./mount.shoal $PWD/D/shoal.toml D/mnt/0");
    let others = other.path("D/shoal.toml");
    cluster.refuses(&format!("./mount.shoal {} D/mnt/0", others.display()), 32, "isn't of these stores");
    for option in ["ro", "nosuid", "nodev", "noexec"] {
        cluster.refuses(&format!("./mount.shoal $PWD/D/shoal.toml D/mnt/0 -o {option}"), 32, "other options");
    }
}

#[test]
fn a_remount_as_read_only_holds_for_every_copy() {
    let cluster = Scratch::up("--servers 1");
    let script = "mount --bind D/mnt/0 copy; ./mount.shoal x D/mnt/0 -o remount,ro; ! touch copy/file 2>&1
                  ./mount.shoal x D/mnt/0 -o remount,rw; touch copy/file";
    let said = cluster
        .ok(&format!("ln -s $(command -v shoal) mount.shoal; mkdir copy; unshare --mount sh -ec '{script}'"));
    assert!(said.contains("Read-only"), "{said}");
}
