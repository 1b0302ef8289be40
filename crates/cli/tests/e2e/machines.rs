//! The parts, started one by one as they would be on several machines.

use std::fs;

use crate::harness::Scratch;

#[test]
fn a_cluster_is_put_together_by_hand() {
    let scratch = Scratch::new();
    scratch.ok("shoal mkfs --make-keys keys; mkdir one two");
    assert_eq!(scratch.ok("find keys -perm /077"), "");
    let ((_a, a), (_b, b)) =
        (scratch.store("a", "256MiB", "--keys keys"), scratch.store("b", "256MiB", "--keys keys"));
    let flags = format!("--keys keys --store {a} --store {b}");
    let file = format!("stores = ['{b}', '{a}']\nkeys = 'keys'\n[settings]\npage_bytes = '4KiB'");
    fs::write(scratch.path("shoal.toml"), file).unwrap();
    scratch.ok(&format!("shoal mkfs {flags}"));

    let mut server =
        scratch.daemon("server", "server --config shoal.toml --listen 127.0.0.1:0 --set merge_delay=10ms");
    let mut one = scratch.daemon("one", &format!("mount one {flags}"));
    let mut two = scratch.daemon("two", "mount two --config shoal.toml --name second");
    scratch.ok("echo data > one/file; setfattr -n user.tag.k -v v one/file; sync one/file");
    assert_eq!(scratch.ok("shoal search two k=v; cat two/file"), "file\ndata\n");
    assert!(scratch.ok(&format!("shoal status {flags}")).contains("second"));
    scratch.refuses("shoal check --config shoal.toml", 2, "in use");

    scratch.ok("touch one/unsynced");
    assert!(one.stop() && two.stop() && server.stop());
    assert_eq!(scratch.mounts(), 0);
    assert_eq!(scratch.json("shoal check --config shoal.toml --json")["files"], 2);
}

#[test]
fn a_store_serves_a_block_device_that_was_used_before() {
    let scratch = Scratch::on_disk();
    // The device goes when its last user does.
    let device = scratch.ok("head -c 128M /dev/urandom > used; mkdir at; losetup --find --show used");
    let (device, _held) = (device.trim(), fs::File::open(device.trim()).unwrap());
    scratch.ok(&format!("losetup --detach {device}; ln -s {device} a"));
    scratch.refuses("shoal store --disk a --create 1PiB", 1, "holds something");
    scratch.ok("dd if=/dev/zero of=a bs=1M count=1");
    assert!(scratch.ok("shoal store --disk a --create 1PiB").contains("112"));

    for (round, script) in
        ["seq 1000000 > at/file; sync at/file", "seq 1000000 | cmp - at/file"].iter().enumerate()
    {
        let (_store, address) = scratch.store("a", "256MiB", "--no-tls --power-loss");
        let flags = format!("--no-tls --store {address}");
        if round == 0 {
            scratch.ok(&format!("shoal mkfs {flags}"));
        }
        let mut server = scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {flags}"));
        let mut node = scratch.daemon("node", &format!("mount at {flags}"));
        scratch.ok(script);
        assert!(node.stop() && server.stop());
        assert_eq!(scratch.json(&format!("shoal check --json {flags}"))["files"], 1);
    }
}

#[test]
fn qemu_reads_a_disk_with_the_keys_and_not_without() {
    let cluster = Scratch::up("--servers 1 --size 128MiB");
    cluster.ok("for i in $(seq 2000); do echo a needle; done > D/mnt/0/file; sync D/mnt/0/file");
    let address = cluster.process("store-0")["address"].as_str().unwrap().to_owned();
    let (host, port) = address.split_once(':').unwrap();
    cluster.ok(&format!(
        "qemu-img convert --object tls-creds-x509,id=keys,endpoint=client,dir=D/keys -O raw \
         --image-opts driver=nbd,host={host},port={port},tls-creds=keys,tls-hostname=shoal image"
    ));
    assert_eq!(cluster.ok("head -c 8 image; stat -c %s image"), format!("ShoalFS\n{}\n", 128 << 20));
    cluster.ok("grep -q 'a needle' image");
    assert!(!cluster.run(&format!("qemu-img info nbd://{address}")).status.success());

    cluster.ok("shoal down --dir D; shoal up --dir D --nodes 0 --no-tls");
    let address = cluster.process("store-0")["address"].as_str().unwrap().to_owned();
    assert_eq!(
        cluster.json(&format!("qemu-img info --output json nbd://{address}"))["virtual-size"],
        128 << 20
    );
}
