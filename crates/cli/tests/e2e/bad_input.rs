//! Bad input gets one clear line and a non-zero exit, and loses nothing.

use crate::harness::Scratch;

/// The name, time and contents of every file of the disk.
const FINGERPRINT: &str = "find D/store -type f -printf '%p %T@ ' -exec cksum {} ';' | sort";

#[test]
fn bad_usage() {
    let scratch = Scratch::new();
    for (arguments, reason) in [
        ("frobnicate", "frobnicate"),
        ("up --dir D --frobnicate", "--frobnicate"),
        ("up --nodes 2", "--dir"),
        ("up --dir D --nodes many", "many"),
        ("up --dir D --size huge", "huge"),
        ("up --dir D --set nonsense=1", "no such setting"),
        ("up --dir D --set lease=soon", "lease"),
        ("up --dir D --set busy_time=500000000000y", "at most a year"),
        ("up --dir D --set server_cache_bytes=8000PiB", "at most 1 TiB"),
        ("up --dir D --set compact_fan_in=18446744073709551615", "at most"),
        ("up --dir D --set backlog_hard_factor=1TiB", "at most a million"),
        ("up --dir D --set server_threads=1M", "at most 1024"),
        ("search .", "KEY=VALUE"),
        ("search . station", "key=value"),
        ("search . =v", "key"),
        ("search . k=$(printf %01025d 0)", "at most 1024"),
        ("search . k=v --limit x", "--limit"),
        ("status", "no volume"),
        ("mkfs --store 127.0.0.1:1", "--keys"),
        ("check --dir D", "no cluster"),
    ] {
        scratch.refuses(&format!("shoal {arguments}"), 2, reason);
    }
    scratch.refuses("shoal up --dir D --size 1MiB", 1, "64 MiB");
    scratch.refuses("shoal up --dir D --servers 0", 1, "servers");
    assert_eq!(scratch.ok("ls"), "");
}

/// Files in `lib` stand in for Ceph's libraries. The last have every call, say what is set, and reach no monitor.
#[test]
fn libraries_for_images_are_needed_only_by_an_image_and_are_told_to_ask_primaries() {
    let scratch = Scratch::new();
    let mkfs = "LD_LIBRARY_PATH=lib shoal mkfs --no-tls --store rbd:pool/image";
    scratch.ok("mkdir lib; touch lib/librados.so.2 lib/librbd.so.1; LD_LIBRARY_PATH=lib shoal --version");
    scratch.refuses(mkfs, 1, "install librados2 and librbd1");

    scratch.ok(r#"cat > stub.c <<< '#include <stdio.h>
        int rados_connect() { return -111; }
        int rados_conf_set(void *client, char *name, char *value) { dprintf(3, "%s=%s\n", name, value); return 0; }'"#);
    let build = "cc -shared -fPIC -o lib/librbd.so.1 stub.c; cp lib/librbd.so.1 lib/librados.so.2";
    scratch.ok(build);
    scratch.refuses(mkfs, 1, "rados_create");

    let calls = concat!(env!("CARGO_MANIFEST_DIR"), "/../disk/src/rbd/sys.rs");
    scratch.ok(&format!(
        r"sed -En '/rados_con(nect|f_set)/d; s/^ *pub fn (r(ados|bd)_\w+).*/int \1() {{ return 0; }}/p' {calls} >> stub.c
        {build}"
    ));
    scratch.refuses(&format!("{mkfs} 3> settings"), 1, "monitors");
    scratch.ok("grep -x rados_replica_read_policy=default settings");
}

#[test]
fn things_that_are_not_there() {
    let scratch = Scratch::new();
    scratch.ok("mkdir mnt; echo 'stores = [' > broken.toml");
    for command in ["mkfs", "server --listen 127.0.0.1:0", "mount mnt", "status"] {
        scratch.refuses(&format!("shoal {command} --no-tls --store 127.0.0.1:1"), 1, "can't reach the store");
        scratch.refuses(&format!("shoal {command} --keys none --store 127.0.0.1:1"), 1, "keys");
        scratch.refuses(&format!("shoal {command} --config broken.toml"), 1, "line");
    }
    scratch.refuses("shoal check --no-tls --store 127.0.0.1:1", 2, "can't reach the store");
    scratch.refuses("shoal mount none --no-tls --store 127.0.0.1:1", 1, "no such directory");
    scratch.refuses("shoal store --no-tls --listen 127.0.0.1:0 --disk none", 1, "--size");
    scratch.refuses("shoal search mnt k=v", 1, "Shoal");
    scratch.refuses("shoal status mnt", 1, "Shoal");
    for command in ["ps", "down", "restart node-0", "status"] {
        scratch.refuses(&format!("shoal {command} --dir mnt"), 1, "no cluster");
    }
}

#[test]
fn no_fuse() {
    let scratch = Scratch::new();
    for command in ["up --dir D", "mount . --no-tls --store 127.0.0.1:1"] {
        scratch.refuses(
            &format!("unshare --mount sh -c 'mount -t tmpfs none /dev && exec shoal {command}'"),
            1,
            "FUSE",
        );
    }
    assert_eq!(scratch.ok("ls"), "");
}

#[test]
fn somebody_elses_directory_or_disk() {
    let scratch = Scratch::new();
    scratch.ok("mkdir D mnt; echo precious > D/thesis");
    scratch.refuses("shoal up --dir D", 1, "not empty");
    scratch.refuses("shoal up --dir D/thesis", 1, "directory");
    assert_eq!(scratch.ok("ls D; cat D/thesis"), "thesis\nprecious\n");

    let (_store, address) = scratch.store("blank", "256MiB", "--no-tls");
    for command in ["server --listen 127.0.0.1:0", "mount mnt", "status"] {
        scratch.refuses(&format!("shoal {command} --no-tls --store {address}"), 1, "not a Shoal disk");
    }
}

#[test]
fn a_volume_in_use() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("echo precious > D/mnt/0/file; shoal mkfs --make-keys other");
    cluster.refuses("shoal mkfs --config D/shoal.toml", 1, "volume");
    cluster.refuses("shoal mkfs --make-keys D/keys", 1, "keys already");
    cluster.refuses("shoal check --dir D", 2, "in use");
    cluster.refuses("shoal store --no-tls --listen 127.0.0.1:0 --disk D/store/0", 1, "D/store/0");
    cluster.refuses("shoal restart --dir D node-1", 1, "node-1");
    cluster.refuses("shoal up --dir D --no-tls", 1, "other options");
    cluster.refuses("shoal status --config D/shoal.toml --keys other", 1, "keys");
    cluster.refuses("shoal status --config D/shoal.toml --no-tls", 1, "TLS");
    assert_eq!(cluster.ok("cat D/mnt/0/file"), "precious\n");
    assert_eq!(cluster.down_and_check()["files"], 1);
}

#[test]
fn a_newer_a_missing_and_a_damaged_disk() {
    let cluster = Scratch::up("--servers 1 --size 128MiB");
    // In whole sectors. A few lines alone would be in the inode, and so perhaps in a run too.
    cluster.ok("seq 2000 | sed 's/.*/a needle/' > D/mnt/0/file; shoal down --dir D");
    let chunk = cluster.ok("grep -rl ShoalFS D/store");
    let find = |text: &str| -> u64 {
        cluster.ok(&format!("grep -abo {text} {} | sed -n '1s/:.*//p'", chunk.trim())).trim().parse().unwrap()
    };
    let poke = |offset: u64, byte: u8| {
        cluster
            .ok(&format!(r"printf '\x{byte:02x}' | dd of={} bs=1 seek={offset} conv=notrunc", chunk.trim()))
    };
    let set_version = |version| [8, (64 << 10) + 8].map(|offset| poke(find("ShoalFS") + offset, version));

    set_version(99);
    let before = cluster.ok(FINGERPRINT);
    cluster.refuses("shoal check --dir D", 2, "newer");
    assert_eq!(cluster.ok(FINGERPRINT), before);
    cluster.refuses("shoal up --dir D", 1, "newer");
    assert_eq!(cluster.those("alive"), [""; 0]);
    set_version(shoal_format::limits::FORMAT_VERSION as u8);

    cluster.ok("mv D/store/0 away");
    cluster.refuses("shoal up --dir D", 1, "no disk");
    cluster.ok("mv -T away D/store/0; shoal up --dir D; grep -q needle D/mnt/0/file");
    cluster.down_and_check();

    poke(find("needle"), 0);
    let before = cluster.ok(FINGERPRINT);
    let check = cluster.run("shoal check --dir D --json");
    let report: serde_json::Value = serde_json::from_slice(&check.stdout).unwrap();
    assert_eq!((check.status.code(), report["problems"].as_array().unwrap().len()), (Some(1), 1), "{report}");
    assert_eq!(cluster.ok(FINGERPRINT), before);
}

#[test]
fn the_exit_code_is_the_same_if_standard_error_is_a_closed_pipe() {
    for (arguments, code) in [(&["search"][..], 2), (&["search", ".", "k>x"], 2), (&["tags", "/absent"], 1)] {
        let (_, closed) = std::io::pipe().unwrap();
        let mut shoal = std::process::Command::new(env!("CARGO_BIN_EXE_shoal"));
        assert_eq!(
            shoal.args(arguments).stderr(closed).status().unwrap().code(),
            Some(code),
            "{arguments:?}"
        );
    }
}
