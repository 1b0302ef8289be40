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
