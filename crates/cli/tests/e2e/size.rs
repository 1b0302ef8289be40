//! The ends of the address space, and small runs of the benchmarks of size.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use futures::executor::block_on;
use shoal_cluster::Config;
use shoal_disk::recover::recover;
use shoal_disk::{Access, Volume};
use shoal_env::Threads;
use shoal_format::record::{Record, Turnover};
use shoal_format::{DiskAddr, Extent, ExtentSet, codec, journal};

use crate::harness::Scratch;

const DISK: u64 = 2 << 50;
const LEFT: u64 = 64 << 20;

/// Journals a record by which a checkpoint's area takes all but the last of each disk.
///
/// The reserve is larger than that. So the area gives some back, which counts as free but rests throughout the test.
fn hoard(config: &Config) -> shoal_disk::Result<()> {
    let (_env, devices) = config.connect(Threads::NODE).unwrap();
    block_on(async {
        let term = devices[0].open(Access::Observer).await?.lead().await?.term;
        let volume = Volume::open(&devices, Access::Leader(term), 0).await?;
        let recovered = recover(&volume).await?;
        let accounts = recovered.state.accounts;
        let below = |disk| accounts.pool.within(Extent { start: DiskAddr::new(disk, 0), len: DISK - LEFT });
        let used = ExtentSet::from_iter((0..devices.len()).flat_map(below));
        let space = Turnover { helper: None, used, freed: accounts.checkpoint_areas[1].clone() };
        let freed = ExtentSet::from_iter([Extent { start: DiskAddr::new(0, 1 << 40), len: 2 << 30 }]);
        let records = [
            Record::CheckpointResized { area: 1, space },
            Record::CheckpointResized { area: 1, space: Turnover { freed, ..Turnover::default() } },
        ];
        let (records, at) = (records.map(|record| codec::encode(&record)).concat(), recovered.journal_end);
        let batch = journal::seal(volume.id(), at, term, &[], &records);
        for (addr, piece) in (0..2).flat_map(|copy| volume.label().place(copy, at, batch.clone().into())) {
            volume.write(addr, piece).await?;
        }
        volume.flush().await
    })
}

#[test]
fn the_last_mebibytes_of_two_disks_of_2_pib_hold_data_items_and_tags() {
    let scratch = Scratch::new();
    let [(_a, a), (_b, b)] = ["a", "b"].map(|name| scratch.store(name, "2PiB", "--no-tls"));
    let settings = "pool_bytes = '32MiB'\nmerge_delay = '10ms'\nrest_time = '3600s'";
    let config = format!("stores = ['{a}', '{b}']\ntls = false\n[settings]\n{settings}");
    fs::write(scratch.path("shoal.toml"), config).unwrap();
    scratch.ok("shoal mkfs --config shoal.toml; mkdir mnt");
    hoard(&Config::load(&scratch.path("shoal.toml")).unwrap()).unwrap();

    let start = |name: &str| {
        let server =
            scratch.daemon(&format!("{name}-server"), "server --config shoal.toml --listen 127.0.0.1:0");
        (scratch.daemon(name, "mount mnt --config shoal.toml"), server)
    };
    let (mut node, mut server) = start("writer");
    scratch.ok("seq 8000000 > numbers; cp numbers mnt/numbers
        for i in $(seq 300); do echo $i > mnt/$i; setfattr -n user.tag.parity -v $((i % 2)) mnt/$i; done
        sync mnt");
    assert!(node.stop() && server.stop());
    let (mut node, mut server) = start("reader");
    assert_eq!(
        scratch.ok("cmp numbers mnt/numbers; cat mnt/299; shoal search mnt parity=1 --count"),
        "299\n150\n"
    );
    assert!(node.stop() && server.stop());
    assert_eq!(scratch.json("shoal check --config shoal.toml --json")["files"], 301);

    // Seen from outside: each store's last file, of a TiB, has many of the numbers near its end.
    for disk in ["a", "b"] {
        let chunk = File::open(scratch.path(disk).join("chunk-2047")).unwrap();
        let (len, mut tail) = (chunk.metadata().unwrap().len(), vec![0; LEFT as usize]);
        assert!(len > (1 << 40) - LEFT, "the last file of {disk} has {len} bytes");
        chunk.read_exact_at(&mut tail, len - LEFT).unwrap();
        let lines = tail.split(|&byte| byte == b'\n');
        assert!(
            lines.filter(|line| line.len() == 7 && line.iter().all(u8::is_ascii_digit)).count() > 1_000_000
        );
    }
}

/// The benchmark judges what it lists, and what is left.
#[test]
fn a_directory_far_larger_than_the_caches_is_listed_added_to_and_removed() {
    Scratch::new().ok("shoal bench directory --dir D --nodes 2 --entries 150000 --added 300 \
         --set item_cache_bytes=256KiB --set node_cache_bytes=256KiB --set server_cache_bytes=1MiB");
}

/// The benchmark counts the fragments, before and after the free tree is rebuilt, and checks the volume.
#[test]
fn fragments_far_beyond_the_pool_survive_failovers_and_a_rebuilding() {
    Scratch::on_disk().ok("shoal bench fragments --dir D --nodes 2 --fragments 60000 --repeats 1 \
         --set pool_extents=1000 --set backlog_extents=4000 --set rest_time=500ms --set merge_delay=100ms");
}
