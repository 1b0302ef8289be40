//! A healthy volume on two disks with one of everything, as a crash might leave it: deep trees,
//! unmerged runs, an unfinished compaction, a free tree, an orphan and a half-done truncation.

use std::sync::Arc;

use futures::executor::block_on;
use shoal_check::Limits;
use shoal_disk::{Device, Volume};
use shoal_env::{Env, RealHost, Threads};
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::{Entry, Span, Stamp};
use shoal_format::limits::SECTOR;
use shoal_format::note::{NOTE_OFFSETS, Note};
use shoal_format::record::Record;
use shoal_format::state::State;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label};
use shoal_format::tag::Change;
use shoal_format::wire::SpaceUse;
use shoal_format::{
    DiskAddr, Extent, Incarnation, Ino, Key, Ptr, Settings, Slot, Tag, Timestamp, VolumeId, free,
};
use shoal_store::{Memory, Store};

use crate::assert_names;
use crate::forge::{Changes, Forge, lead};

/// `/outer`, which has a higher number than `/outer/inner`.
pub const OUTER: Ino = Ino(900);
/// Holds the small files.
pub const INNER: Ino = Ino(256);
/// The small files' inodes. Each is named `f` and its number, and has the tags `station` and `cast`.
pub const SMALL: std::ops::Range<u64> = 300..800;
/// Deleted by a run, and still in the main tree.
pub const DELETED: Ino = Ino(799);
/// `/big`, also `/outer/again`. It has two sectors, the second with 5 bytes, and a spilled tag.
pub const BIG: Ino = Ino(901);
/// Open, and unlinked.
pub const UNLINKED: Ino = Ino(902);
/// `/trimmed`, cut to nothing but with a span still there.
pub const TRIMMED: Ino = Ino(903);
pub const MEMBER: Incarnation = Incarnation(1);
pub const DISK_BYTES: u64 = 256 << 20;

pub fn env() -> Env {
    RealHost::start(Threads { prompt: 2, transfer: 0, bulk: 4, priorities: [0, 0] }, None).unwrap()
}

pub fn small_settings() -> Settings {
    Settings { page_bytes: 512, list_entries: 16, compact_slice_entries: 700, ..Settings::default() }
}

pub fn tag(text: &str) -> Tag {
    Tag::parse(text.as_bytes()).unwrap()
}

pub fn entry(ino: Ino, file_type: FileType) -> Option<Vec<u8>> {
    Some(Entry { ino, file_type }.encode())
}

pub fn span(sectors: &[Ptr]) -> Option<Vec<u8>> {
    Some(Span(std::array::from_fn(|at| sectors.get(at).copied())).encode())
}

/// The items that put `extent` in the free tree.
pub fn free_items(extent: Extent) -> impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)> {
    free::keys(extent).map(move |key| (key, Some(free::value(extent))))
}

fn blank() -> Forge {
    let env = env();
    let store = |_| block_on(Store::new(&env, Arc::new(Memory::new(DISK_BYTES)))).unwrap().device();
    let devices: Vec<Arc<dyn Device>> = (0..2).map(store).collect();
    let access = lead(&devices);
    let label = |index| Label {
        volume: VolumeId(7),
        index,
        disks: 2,
        size: DISK_BYTES,
        journal_bytes: 1 << 20,
        serial: 0,
    };
    let disks =
        devices.iter().enumerate().map(|(at, device)| (block_on(device.open(access)).unwrap(), label(at)));
    let volume = Volume::new(disks.collect(), 0);
    let state = State::new(volume.labels().copied());
    let forge =
        Forge { env, devices, volume, state, settings: small_settings(), journal_end: Default::default() };
    for (index, offset) in (0..2).flat_map(|index| LABEL_OFFSETS.map(|offset| (index, offset))) {
        forge.put(DiskAddr::new(index, offset), superblock::seal(&label(index)));
    }
    let note = Note { serial: 1, journal: forge.journal_end, progress: Vec::new(), batch: Vec::new() };
    forge.put(DiskAddr(NOTE_OFFSETS[0]), note.seal(forge.volume.id()));
    forge
}

/// Adds an inode, and its entry if it has a name.
fn add(items: &mut Changes, ino: Ino, file_type: FileType, at: (Ino, &str), edit: impl FnOnce(&mut Inode)) {
    let mut inode =
        Inode { parent: at.0, name: at.1.as_bytes().into(), ..Inode::new(file_type, 0o644, Timestamp(0)) };
    edit(&mut inode);
    items.insert(Key::inode(ino), Some(inode.encode()));
    if !inode.name.is_empty() {
        items.insert(Key::entry(inode.parent, &inode.name), entry(ino, file_type));
    }
}

fn small_tags(ino: u64) -> [(&'static str, String); 2] {
    [("station", (ino % 3).to_string()), ("cast", ino.to_string())]
}

fn small_entries(inos: impl Iterator<Item = u64>, change: Change) -> Vec<(Tag, Ino, Change)> {
    let of = |ino| small_tags(ino).map(|(key, value)| (tag(&format!("{key}={value}")), Ino(ino), change));
    inos.flat_map(of).collect()
}

pub fn sample() -> Forge {
    use FileType::{Directory, Regular};
    let (mut forge, mut items) = (blank(), Changes::new());
    let grant = forge.state.accounts.pool.iter().last().unwrap().split_front(1 << 20);
    for record in [
        Record::NodeJoined { name: "node".into(), token: 1 },
        Record::InodesGranted { count: 768 },
        Record::SpaceGranted {
            to: MEMBER,
            purpose: SpaceUse::Data,
            earlier: 0,
            space: [grant].into_iter().collect(),
        },
    ] {
        forge.state.apply(&record).unwrap();
    }

    add(&mut items, Ino::ROOT, Directory, (Ino::ROOT, ""), |root| root.nlink = 3);
    add(&mut items, OUTER, Directory, (Ino::ROOT, "outer"), |_| ());
    add(&mut items, INNER, Directory, (OUTER, "inner"), |_| ());
    items.insert(Key::stamp(OUTER, Slot(0)), Some(Stamp { subdirs: 1, ..Stamp::default() }.encode()));
    for ino in SMALL {
        add(&mut items, Ino(ino), Regular, (INNER, &format!("f{ino}")), |file| {
            (file.inline, file.size) = (b"small"[..].into(), 5);
            for (key, value) in small_tags(ino) {
                file.xattrs.insert(format!("user.tag.{key}").as_bytes(), value.as_bytes());
            }
        });
    }
    add(&mut items, BIG, Regular, (Ino::ROOT, "big"), |file| {
        (file.nlink, file.size, file.sectors, file.spilled_names) = (2, SECTOR + 5, 2, 14);
    });
    items.insert(Key::xattr(BIG, b"user.tag.size"), Some(b"large".into()));
    items.insert(Key::link(BIG, OUTER, b"again"), Some(Vec::new()));
    items.insert(Key::entry(OUTER, b"again"), entry(BIG, Regular));
    items.insert(Key::span(BIG, 0), span(&[forge.sector(&[1; SECTOR as usize]), forge.sector(b"tail.")]));
    add(&mut items, UNLINKED, Regular, (Ino::ROOT, ""), |file| {
        file.nlink = 0;
        file.xattrs.insert(b"user.tag.station", b"0");
    });
    add(&mut items, TRIMMED, Regular, (Ino::ROOT, "trimmed"), |file| {
        (file.trimming, file.sectors) = (true, 1)
    });
    items.insert(Key::span(TRIMMED, 3), span(&[forge.sector(b"dead")]));
    items.extend([UNLINKED, TRIMMED, BIG].map(|ino| (Key::orphan(MEMBER, ino), Some(Vec::new()))));
    forge.commit(items);
    forge.merge();

    // Runs that override the main tree and one another.
    let touch = |forge: &Forge, ino: u64, mtime| {
        let inode = Inode::decode(&forge.get(&Key::inode(Ino(ino))).unwrap()).unwrap();
        (Key::inode(Ino(ino)), Some(Inode { mtime: Timestamp(mtime), ..inode }.encode()))
    };
    for step in [7, 11] {
        forge.commit(Vec::from_iter(SMALL.step_by(step).map(|ino| touch(&forge, ino, step as i128))));
    }
    forge.commit([(Key::inode(DELETED), None), (Key::entry(INNER, b"f799"), None)]);

    forge.index(small_entries(SMALL.step_by(2), Change::Added));
    forge.index(small_entries(SMALL.skip(1).step_by(2), Change::Added));
    assert!(forge.compact(), "the compaction is meant to be left unfinished");
    forge.index(small_entries([DELETED.0].into_iter(), Change::Removed));
    forge.index(vec![(tag("size=large"), BIG, Change::Added)]);

    let mut spare = forge.take(4 << 20);
    let mut free = Vec::new();
    for len in [SECTOR; 100].into_iter().chain([1 << 20]) {
        forge.state.accounts.resting.insert(spare.split_front(SECTOR));
        free.extend(free_items(spare.split_front(len)));
        forge.state.accounts.free_tree_bytes += len;
    }
    forge.state.accounts.resting.insert(spare);
    forge.state.accounts.free_root = forge.update(None, &free);
    forge
}

/// So tight that every window holds one key of the runs, and one bucket of each relation is named.
pub fn tight_limits() -> Limits {
    Limits {
        workers: 1,
        window_bytes: 0,
        cache_bytes: 0,
        naming_bytes: 0,
        listed: 3,
        reads_snapshots: true,
        ..Limits::default()
    }
}

#[test]
fn a_healthy_volume_passes_and_is_counted() {
    let mut forge = sample();
    let report = forge.check();
    assert_names(&report, &[]);
    assert_eq!((report.files, report.directories, report.tags), (501, 3, 999));
    assert_eq!(report.data_bytes, 3 * SECTOR);
    let accounts = &forge.state.accounts;
    let others = accounts.free_bytes() + accounts.granted.bytes() + accounts.checkpoint_areas[0].bytes();
    let counted = report.metadata_bytes + report.index_bytes + report.data_bytes;
    let free_tree_pages = (accounts.extent.bytes() - others - counted) / SECTOR;
    assert!((2..8).contains(&free_tree_pages), "{free_tree_pages} sectors are left over");

    assert_eq!(forge.check_as_is(&tight_limits()), report);
    assert_eq!(Forge::open(&forge.env, &forge.devices, small_settings()).check(), report);
}

#[test]
fn it_passes_at_every_step_of_the_servers_work() {
    let mut forge = sample();
    forge.settings.compact_slice_entries = 70;
    forge.merge();
    for _compaction in 0..2 {
        while forge.compact() {
            assert_names(&forge.check(), &[]);
        }
        assert_names(&forge.check(), &[]);
    }
    assert_eq!(forge.state.catalog.files.len(), 1);
}

#[test]
fn a_volume_is_in_use_while_its_leaders_beat_moves() {
    let forge = sample();
    let settings = Settings { leader_timeout: std::time::Duration::ZERO, ..Settings::default() };
    let in_use = |settings| shoal_check::in_use(&forge.env, &forge.devices, settings);
    assert!(!block_on(in_use(&settings)).unwrap(), "a leader that crashed");

    let patient = Settings { leader_timeout: std::time::Duration::from_secs(600), ..Settings::default() };
    let (env, disk) = (forge.env.clone(), forge.volume.arbiter().clone());
    let beating = forge.env.start(shoal_env::Lane::Prompt, async move {
        while disk.confirm_lead().await.is_ok() {
            env.sleep(Settings::default().heartbeat).await;
        }
    });
    assert!(block_on(in_use(&patient)).unwrap());
    drop(beating);
    block_on(forge.volume.arbiter().resign()).unwrap();
    assert!(!block_on(in_use(&patient)).unwrap(), "a leader that resigned");
}
