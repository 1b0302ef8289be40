//! Everything stops, and one of two disks comes back old. `sim/stores.rs` aims at the narrow cases.

use nix::sys::signal::Signal;

use crate::harness::Scratch;

const PUT: &str = "for i in $(seq 20); do head -c 20000 /dev/urandom > D/mnt/0/$gen$i; shoal tag set gen=$gen D/mnt/0/$gen$i; done";

/// `keep` and `restore` are shell functions of a disk's index and a name for its copy. Each round says which
/// disk is old, and whether the cluster crashes instead of stopping.
pub fn one_of_two_is_old(
    scratch: &Scratch,
    flags: &str,
    functions: &str,
    fingerprint: &str,
    rounds: &[(usize, bool)],
) {
    let run = |script: &str| scratch.ok(&format!("{functions}\n{script}"));
    let up = format!("shoal up --dir D --servers 1 {flags}");
    for (round, &(disk, crashes)) in rounds.iter().enumerate() {
        run(&format!("{up}; shoal down --dir D; keep {disk} old{round}; {up}; gen=g{round}-; {PUT}"));
        if crashes {
            scratch.signal(&scratch.those("alive"), Signal::SIGKILL);
        }
        run(&format!("shoal down --dir D; keep {disk} true{round}; restore {disk} old{round}"));

        let (before, why) = (run(fingerprint), format!("disk {disk} of the volume, at "));
        scratch.refuses(&up, 1, &why);
        let check = scratch.run("shoal check --dir D");
        let said = String::from_utf8_lossy(&check.stdout);
        assert!(check.status.code() == Some(1) && said.contains(&why) && said.contains("old copy"), "{said}");
        assert_eq!(run(fingerprint), before);

        run(&format!("restore {disk} true{round}; {up}"));
        assert_eq!(run(&format!("shoal search D/mnt/0 gen=g{round}- --count")), "20\n");
        assert_eq!(scratch.down_and_check()["files"], 20 * (round + 1));
    }
}

#[test]
fn an_old_store_is_refused_and_the_true_one_works_again() {
    let functions =
        "keep() { cp -a --sparse=always D/store/$1 $2; }; restore() { rm -r D/store/$1; mv $2 D/store/$1; }";
    let flags = "--stores 2 --size 256MiB --power-loss";
    one_of_two_is_old(
        &Scratch::new(),
        flags,
        functions,
        "cksum D/store/*/chunk-*",
        &[(0, false), (1, false), (0, true), (1, true)],
    );
}

#[test]
fn a_copy_is_led_only_on_its_own_added_disk_and_another_name_is_no_move() {
    let scratch = Scratch::new();
    let flags = |stores: &str| format!("--no-tls --store {stores}");
    let serve =
        |stores: &str| scratch.daemon("server", &format!("server --listen 127.0.0.1:0 {}", flags(stores)));
    let write_through = |stores: &str| {
        let mut node = scratch.daemon("node", &format!("mount mnt {}", flags(stores)));
        // More than the first disk holds.
        scratch.ok("rm -f mnt/file; head -c 90M /dev/urandom > mnt/file; sync mnt/file");
        assert!(node.stop());
    };
    let [(_first, first), (_added, added)] =
        [("first", "64MiB"), ("added", "512MiB")].map(|(dir, size)| scratch.store(dir, size, "--no-tls"));
    scratch.ok(&format!("mkdir mnt; shoal mkfs {}", flags(&first)));
    let mut server = serve(&first);
    scratch.ok(&format!("shoal add-disk {} {added}", flags(&first)));
    assert!(server.stop());
    scratch.ok("cp -a --sparse=always first first-copy; cp -a --sparse=always added added-copy");
    let before = scratch.ok("cksum added/*");

    let [(_first_copy, copy), (_added_copy, added_copy)] =
        ["first-copy", "added-copy"].map(|dir| scratch.store(dir, "64MiB", "--no-tls --copy drill"));
    let drill = |stores: &str| format!("{stores} --copy drill");
    let mut server = serve(&drill(&copy));
    scratch.refuses(&format!("shoal status {}", flags(&copy)), 1, "shoal claim");
    scratch.refuses(&format!("shoal claim copy drill {}", flags(&copy)), 1, &added);
    scratch.ok(&format!("shoal claim copy drill {}", flags(&format!("{copy},{added_copy}"))));
    server.stop();
    // Neither the mount nor the next server names the added disk.
    for stores in [format!("{copy},{added_copy}"), copy.clone()] {
        let mut server = serve(&drill(&stores));
        write_through(&drill(&copy));
        assert!(server.stop());
    }
    assert_eq!(scratch.ok("cksum added/*"), before);

    let _server = serve(&first.replace("127.0.0.1", "localhost"));
    write_through(&first);
}
