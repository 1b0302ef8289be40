//! One bit of the main tree's root, which has no parity, is wrong while a run waits.
//! `server/tests/hostile/holdups.rs` has the other blocks.

use std::fs::File;
use std::os::unix::fs::FileExt;

use futures::executor::block_on;
use nix::sys::signal::Signal::SIGUSR1;
use serde_json::Value;
use shoal_disk::recover::recover;
use shoal_disk::{Access, Volume};
use shoal_env::{RealHost, Threads};
use shoal_format::Ptr;
use shoal_format::catalog::Catalog;

use crate::harness::{Scratch, eventually};

const UP: &str = "shoal up --dir D --servers 1";
/// Where a store's sectors start in its file.
const HEADER: u64 = 2 << 20;

fn catalog(stopped: &Scratch) -> Catalog {
    let env = RealHost::start(Threads::NODE, None).unwrap();
    block_on(async {
        let device = shoal_store::read_only(&env, &stopped.path("D/store/0")).await.unwrap();
        recover(&Volume::open(&[device], Access::Observer, 0).await.unwrap()).await.unwrap().state.catalog
    })
}

/// A second flip mends it.
fn flip(cluster: &Scratch, block: Ptr) {
    let disk = File::options().read(true).write(true).open(cluster.path("D/store/0/chunk-0000")).unwrap();
    let (at, mut byte) = (HEADER + block.addr.0 + 8, [0]);
    disk.read_exact_at(&mut byte, at).unwrap();
    disk.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

fn damage(cluster: &Scratch) -> Vec<Value> {
    cluster.status()["damage"].as_array().unwrap().clone()
}

/// A running cluster with no nodes, whose leader has met the bad root.
fn with_a_bad_root() -> (Scratch, Ptr) {
    let cluster = Scratch::up("--nodes 1 --servers 1 --size 256MiB --set page_parity=false");
    cluster.ok("mkdir D/mnt/0/d; seq 2000 | (cd D/mnt/0/d; xargs touch); sync D/mnt/0/d");
    eventually(|| (cluster.status()["backlog"]["runs"] == 0).then_some(()));
    assert!(cluster.ok("shoal give-up --dir D").contains("nothing to give up"));
    cluster.signal(&["server-0"], SIGUSR1);
    cluster.ok("echo kept > D/mnt/0/last; sync D/mnt/0/last; shoal down --dir D");
    let root = catalog(&cluster).main.shards[0].root.unwrap();
    flip(&cluster, root);
    cluster.ok(&format!("{UP} --nodes 0"));
    eventually(|| (damage(&cluster).len() == 1 && cluster.status()["backlog"]["runs"] == 0).then_some(()));
    (cluster, root)
}

fn assert_metric(cluster: &Scratch, line: &str) {
    let address = cluster.process("server-0")["metrics"].as_str().unwrap().replace(':', "/");
    let page = cluster
        .ok(&format!("exec 3<> /dev/tcp/{address}; printf 'GET /metrics HTTP/1.1\\r\\n\\r\\n' >&3; cat <&3"));
    assert!(page.lines().any(|it| it.starts_with(line)), "{page}");
}

#[test]
fn a_bad_root_is_reported_and_every_file_is_back_once_it_reads_right() {
    let (cluster, root) = with_a_bad_root();
    let says = format!("the block at {root:?} of the main tree");
    assert!(cluster.ok("shoal status --dir D").contains(&format!("{says} doesn't read right")));
    assert_metric(&cluster, r#"shoal_damaged_blocks{state="waiting"} 1"#);

    assert!(cluster.ok("shoal give-up --dir D --dry-run").contains(&format!("{says}: inodes 0 to ")));
    for answer in ["echo no", "echo y", "true"] {
        let asked = cluster.run(&format!("{answer} | shoal give-up --dir D"));
        assert!(asked.status.code() == Some(1) && String::from_utf8_lossy(&asked.stdout).contains(&says));
        assert_eq!(damage(&cluster)[0]["is_given_up"], false);
    }

    cluster.ok("shoal down --dir D");
    let check = cluster.run("shoal check --dir D");
    assert!(
        check.status.code() == Some(1) && String::from_utf8_lossy(&check.stdout).contains("are waiting for")
    );
    flip(&cluster, root);
    assert_eq!(
        cluster.ok(&format!("{UP} --nodes 1 >&2; ls D/mnt/0/d | wc -l; cat D/mnt/0/last")),
        "2000\nkept\n"
    );
    assert!(damage(&cluster).is_empty());
    assert_metric(&cluster, r#"shoal_damaged_blocks{state="waiting"} 0"#);
    assert_eq!(cluster.down_and_check()["files"], 2001);
}

#[test]
fn giving_up_takes_a_yes_and_frees_the_runs_that_were_kept() {
    let (cluster, _) = with_a_bad_root();
    cluster.ok("shoal down --dir D");
    assert!(!catalog(&cluster).kept.is_empty());
    assert!(cluster.ok(&format!("{UP} --nodes 0; echo yes | shoal give-up --dir D")).contains("Given up."));
    assert_eq!(damage(&cluster)[0]["is_given_up"], true);
    assert_metric(&cluster, r#"shoal_damaged_blocks{state="given_up"} 1"#);
    cluster.ok("shoal down --dir D");
    assert_eq!(catalog(&cluster).all_runs().count(), 0);
    assert!(String::from_utf8_lossy(&cluster.run("shoal check --dir D").stdout).contains("were lost to"));
}

#[test]
fn giving_up_lists_exactly_the_files_that_are_left_with_no_path() {
    let cluster = Scratch::up("--nodes 1 --servers 1 --size 256MiB --set page_parity=false");
    // One merge must take it all. A second would put the directory in a middle level too, whose page covers the root.
    cluster.signal(&["server-0"], SIGUSR1);
    eventually(|| (cluster.status()["backlog"]["limits"][0]["held"] == true).then_some(()));
    // The directory's leaf is far from the root's, and from those of the files beneath it, which are older and newer.
    cluster.ok(r#"cd D/mnt/0; fill() { mkdir $1; for i in $(seq 500); do echo $RANDOM$RANDOM$RANDOM$i > $1/$i; done; }
        fill older; fill first; mkdir lost; setfattr -n user.mark -v QZXJKVWPFHGYBM lost; fill second
        fill lost/newer; mv older lost/newer; ln lost/newer/250 spared; ln first/1 lost/newer/spared
        find . -type f -printf '%i %P\n' > ../../../files; sync ."#);
    cluster.signal(&["server-0"], SIGUSR1);
    eventually(|| (cluster.status()["backlog"]["runs"] == 0).then_some(()));
    let flip = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/trials/programs/flip.py");
    cluster.ok(&format!(
        "shoal down --dir D; {flip} D/store/0/chunk-0000 QZXJKVWPFHGYBM places; {UP} --nodes 1"
    ));
    cluster.ok("! ls D/mnt/0/lost");
    eventually(|| (damage(&cluster).len() == 1).then_some(()));

    let list = cluster.ok("shoal give-up --dir D --yes");
    let ranges = |line: &str| -> Vec<(u64, u64)> {
        let parse = |range: &str| {
            let (first, last) = range.split_once(" to ").unwrap_or((range, range));
            (first.parse().unwrap(), last.parse().unwrap())
        };
        line.split_once(": inodes ").map_or(Vec::new(), |(_, ranges)| ranges.split(", ").map(parse).collect())
    };
    let is_in =
        |ranges: &[(u64, u64)], ino: &u64| ranges.iter().any(|(first, last)| (first..=last).contains(&ino));
    let all = Vec::from_iter(list.lines().flat_map(ranges));
    let cut_off = Vec::from_iter(list.lines().filter(|line| line.contains("no path")).flat_map(ranges));
    let mut has_path = std::collections::BTreeMap::<u64, bool>::new();
    for (ino, path) in cluster.ok("cat files").lines().map(|line| line.split_once(' ').unwrap()) {
        *has_path.entry(ino.parse().unwrap()).or_default() |=
            cluster.path(format!("D/mnt/0/{path}")).exists();
    }
    for (ino, has_path) in &has_path {
        assert!(if *has_path { !is_in(&cut_off, ino) } else { is_in(&all, ino) }, "inode {ino}: {list}");
    }
    assert!(has_path.keys().filter(|ino| is_in(&cut_off, ino)).count() >= 999, "{list}");
}
