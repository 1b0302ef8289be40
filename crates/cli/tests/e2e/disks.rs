//! `shoal disks` and `shoal remove-disk`.

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Scratch, eventually};

fn disks(scratch: &Scratch) -> Vec<Value> {
    scratch.ok("shoal disks --dir D --json").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn each_disks_use_is_shown_and_a_silent_one_holds_nothing_up() {
    let scratch = Scratch::up("--nodes 1 --stores 2 --servers 1");
    let (mut added, address) = scratch.store("added", "1GiB", "--keys D/keys");
    scratch.ok(&format!("shoal add-disk --dir D {address}"));
    scratch.ok("head -c 40M /dev/urandom > D/mnt/0/f && sync -f D/mnt/0");
    eventually(|| {
        let used = |disk: &Value| disk["flush_s"].as_f64().and(disk["used_bytes"].as_u64());
        let used = disks(&scratch).iter().map(used).sum::<Option<u64>>()?;
        (40 << 20..48 << 20).contains(&used).then_some(())
    });
    added.stop();
    let table = scratch.ok("shoal disks --dir D");
    assert!(table.lines().count() == 4 && table.ends_with("not answering\n"), "{table}");
    let _added = scratch.daemon("added", &format!("store --disk added --listen {address} --keys D/keys"));
    scratch.down_and_check();
}

/// Every disk gets some of it. A move must change none of what `LISTING` prints.
const SAMPLE: &str =
    "cd D/mnt/0 && mkdir old && for i in {1..16}; do head -c 1500K /dev/urandom > old/$i; done
    setfattr -n user.tag.a -v x old/* && sync -f . && sha256sum old/* > ../../../sums";
const LISTING: &str = "cd D/mnt/0 && sha256sum --quiet -c ../../../sums && stat -c '%n %i %s %b %y %z' old/*
    shoal search . a=x | sort";

#[test]
fn a_disk_is_removed_under_load_and_through_kills() {
    let scratch =
        Scratch::up("--nodes 2 --stores 3 --servers 2 --set rest_time=100ms --set merge_delay=200ms");
    scratch.ok(SAMPLE);
    let before = scratch.ok(LISTING);
    scratch.refuses("shoal remove-disk --dir D 7", 1, "no disk");
    scratch.refuses("shoal remove-disk --dir D 0", 1, "has the journal");
    scratch.refuses("shoal remove-disk --dir D 1 --rate 0", 2, "above 0");
    scratch.ok("shoal snapshot create D/mnt/0 kept");
    scratch.refuses("shoal remove-disk --dir D 1", 1, "\"kept\" holds");
    scratch.ok("shoal snapshot delete D/mnt/0 kept");

    std::thread::scope(|scope| {
        scope.spawn(|| {
            scratch.ok("cd D/mnt/0; for ((i = 0; i < 3000; i++)); do [ -e ../../../stop ] && break
                head -c 20K /dev/urandom | tee $i | sha256sum | sed s/-/$i/ >> ../../../sums; sync $i; sleep 0.02; done")
        });
        scratch.ok("shoal remove-disk --dir D 1 --rate 256KiB --no-wait");
        let left = || scratch.status()["removal"]["bytes_left"].as_u64();
        let all = eventually(left);
        eventually(|| left().filter(|left| *left < all));
        let victims = [scratch.leader(), "node-1".into(), "store-1".into()];
        scratch.signal(&victims, Signal::SIGKILL);
        for victim in victims.iter().rev() {
            scratch.await_exit(victim);
            scratch.ok(&format!("shoal restart --dir D {victim}"));
        }
        scratch.ok("trap 'touch stop' EXIT; shoal remove-disk --dir D 1 && rm -r D/store/1");
    });
    assert_eq!(Vec::from_iter(disks(&scratch).iter().map(|disk| disk["index"].clone())), [0, 2]);
    assert_eq!(scratch.ok(&LISTING.replace("mnt/0", "mnt/1")), before);
    scratch.down_and_check();
    scratch.ok("shoal up --dir D --nodes 1");
    assert_eq!(scratch.ok(LISTING), before);
}

#[test]
fn the_first_disk_is_replaced_as_the_manual_says() {
    const FLAGS: &str = "--servers 1 --set rest_time=100ms --set merge_delay=200ms";
    let scratch = Scratch::up(&format!("--nodes 1 --stores 2 {FLAGS}"));
    scratch.ok(SAMPLE);
    let before = scratch.ok(LISTING);
    // With no mount, the command moves the data itself.
    scratch.ok(&format!("shoal up --dir D --nodes 0 {FLAGS} && shoal remove-disk --dir D 0 --empty-only"));
    scratch.ok(&format!("shoal up --dir D --nodes 1 {FLAGS}"));
    scratch.signal(&["store-0"], Signal::SIGTERM);
    scratch.await_exit("store-0");
    scratch.ok(
        "mv D/store/0 worn && cp -a --sparse=always worn D/store/0 && rm -r worn
        shoal restart --dir D store-0 && shoal remove-disk --dir D 0 --cancel && shoal remove-disk --dir D 1",
    );
    assert_eq!(scratch.ok(LISTING), before);
    scratch.down_and_check();
}
