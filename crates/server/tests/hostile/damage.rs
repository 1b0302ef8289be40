//! A flipped bit or a bad sector in each kind of block: never a wrong answer, a hang or a stall.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shoal_check::Damage;
use shoal_disk::Caching;
use shoal_disk::recover::recover_to_horizon;
use shoal_env::{Env, Mark};
use shoal_format::item::Span;
use shoal_format::journal::{self, HORIZON_OFFSETS, Horizon, JournalPos};
use shoal_format::limits::SECTOR;
use shoal_format::page::Page;
use shoal_format::record::Record;
use shoal_format::superblock::{self, LABEL_OFFSETS, SUPERBLOCK_OFFSETS};
use shoal_format::wire::Order;
use shoal_format::{DiskAddr, Ino, Key, Ptr, Settings, Tag, Term, codec};
use shoal_node::{Error, New, Node, Query};
use shoal_store::Medium;

use crate::rig::{Harm, Rig, host, run};

const HARMS: [Harm; 2] = [Harm::FlippedBit, Harm::BadSector];
const COLOURS: usize = 5;

/// Pages have no parity, as on an older volume, so that one bad sector is enough.
fn settings() -> Settings {
    Settings { page_parity: false, ..crate::rig::settings() }
}

pub struct File {
    pub dir: Ino,
    pub ino: Ino,
    pub number: usize,
}

pub fn contents(number: usize) -> Vec<u8> {
    format!("{number:8}").repeat(if number.is_multiple_of(10) { 1500 } else { 3 }).into_bytes()
}

/// The last is too long to live in the inode.
fn colour(number: usize) -> Vec<u8> {
    (number % COLOURS).to_string().repeat(if number % COLOURS == COLOURS - 1 { 600 } else { 1 }).into_bytes()
}

/// Adds a directory of files, each with data and a tag, and syncs after every `batch` of them.
pub async fn add(node: &Node, files: &mut Vec<File>, count: usize, batch: usize) {
    let name = format!("from {}", files.len());
    let dir = node.create(Ino::ROOT, name.as_bytes(), New::directory(0o755)).await.unwrap().ino;
    for made in 1..=count {
        let number = files.len();
        let ino = node.create(dir, number.to_string().as_bytes(), New::file(0o644)).await.unwrap().ino;
        node.write(ino, 0, &contents(number)).await.unwrap();
        node.set_tag(ino, b"colour", &colour(number)).await.unwrap();
        files.push(File { dir, ino, number });
        if made.is_multiple_of(batch) {
            node.sync().await.unwrap();
        }
    }
}

/// A stopped volume with a deep main tree, sorted files, and a run and a chunk that are waiting.
async fn sample(env: &Env) -> (Rig, Vec<File>) {
    let (rig, mut files) = (Rig::new(env, settings()).await, Vec::new());
    let (running, node) = (rig.serve(false, None).await, rig.join().await);
    add(&node, &mut files, 600, 100).await;
    rig.drain(&node).await;
    running.hold(true);
    for file in &files[300..310] {
        node.set_tag(file.ino, b"late", b"yes").await.unwrap();
    }
    node.leave().await.unwrap();
    running.stop().await;
    assert_eq!(rig.check().await.problems, []);
    (rig, files)
}

pub async fn copy_of(rig: &Rig, settings: Settings) -> Rig {
    Rig::on(&host(None), settings, rig.platter.memory.clone()).await
}

pub async fn search(node: &Node, key: &[u8], value: &[u8]) -> Result<Vec<Ino>, Error> {
    let tags = vec![Tag::new(key, value).unwrap()];
    let (mut search, mut found) = (node.search(Query::tags(tags)), vec![]);
    while let Some(hits) = search.next().await? {
        found.extend(hits.into_iter().map(|hit| hit.ino));
    }
    Ok(found)
}

/// Asks for everything, and counts the files and the searches that fail. None may be wrong.
pub async fn failures(node: &Node, files: &[File]) -> (usize, usize) {
    fn fails<T: PartialEq + std::fmt::Debug>(answer: Result<T, Error>, right: T) -> usize {
        match &answer {
            Ok(answer) => assert_eq!(*answer, right),
            Err(error) => assert!([libc::EIO, libc::EAGAIN].contains(&error.errno()), "{error}"),
        }
        answer.is_err().into()
    }
    let (mut bad_files, mut bad_searches) = (0, 0);
    for &File { dir, ino, number } in files {
        let answer = async {
            let found = node.lookup(dir, number.to_string().as_bytes()).await?.ino;
            Ok((
                found,
                node.read(ino, 0, 1 << 20).await?.to_vec(),
                node.get_xattr(ino, b"user.tag.colour").await?,
            ))
        };
        bad_files += fails(answer.await, (ino, contents(number), colour(number)));
    }
    for value in (0..COLOURS).map(colour) {
        let right = files.iter().filter(|file| colour(file.number) == value).map(|file| file.ino).collect();
        bad_searches += fails(search(node, b"colour", &value).await, right);
    }
    bad_searches +=
        fails(search(node, b"late", b"yes").await, files[300..310].iter().map(|file| file.ino).collect());
    (bad_files, bad_searches)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Target {
    Label(usize),
    Superblock(usize),
    Journal(u64),
    Checkpoint(usize),
    FreeTree,
    InnerPage,
    Leaf,
    LastLeaf,
    Run,
    Chunk,
    SortedFile,
    Data,
}

impl Target {
    /// A byte of it, and the words by which the checker must name it.
    async fn locate(self, rig: &Rig, files: &[File]) -> (DiskAddr, String) {
        let (volume, recovered) = (rig.volume().await, rig.recovered().await);
        let (accounts, catalog) = (&recovered.state.accounts, &recovered.state.catalog);
        let page_over = async |key: Key, level| {
            let root = catalog.main.shard_of(&key).root;
            let mut ptr = root.unwrap();
            loop {
                let page = Page::decode(volume.read_block(ptr, Caching::Skip).await.unwrap()).unwrap();
                if page.level() == level {
                    assert_ne!(Some(ptr), root);
                    return ptr;
                }
                ptr = page.read().unwrap().pass_child_for(&key.encode()).unwrap();
            }
        };
        let header = |offset, what| (DiskAddr(offset + 26), format!("the {what} at {}", DiskAddr(offset)));
        let block: Ptr = match self {
            Target::Label(copy) => return header(LABEL_OFFSETS[copy], "label"),
            Target::Superblock(copy) => return header(SUPERBLOCK_OFFSETS[copy], "superblock"),
            Target::Journal(copy) => {
                assert_eq!(recovered.superblock.journal, JournalPos(0));
                return (volume.label().journal(copy) + 30, "the journal batch at 0".into());
            }
            Target::Checkpoint(copy) => recovered.superblock.checkpoint[copy],
            Target::FreeTree => accounts.free_root.unwrap(),
            Target::InnerPage => page_over(Key::inode(files[400].ino), 1).await,
            Target::Leaf => page_over(Key::inode(files[305].ino), 0).await,
            Target::LastLeaf => page_over(Key::entry(files[599].ino, b"beyond"), 0).await,
            Target::Run => catalog.runs[0].1.root,
            Target::Chunk => catalog.files.back().unwrap().body[0].part.root,
            Target::SortedFile => catalog.files[0].segments().next().unwrap().part.root,
            Target::Data => {
                let key = Key::span(files[100].ino, 0);
                let (root, key) = (catalog.main.shard_of(&key).root.unwrap(), key.encode());
                let span = shoal_tree::get(&volume, root, &key, Caching::Skip).await;
                Span::decode(&span.unwrap().unwrap().unwrap()).unwrap().0[1].unwrap()
            }
        };
        (block.addr + u64::from(block.len / 2), format!("{block:?}"))
    }
}

/// What came of damage, before the server could do anything about it and after.
struct Outcome {
    rig: Rig,
    before: (usize, usize),
    after: (usize, usize),
    problems: Vec<Damage>,
}

/// Harms a target in each way, reads everything, and writes three times what the backlog can hold.
fn suffer(target: Target, judge: impl Fn(Outcome)) {
    run(None, async |env| {
        for harm in HARMS {
            let (sample, mut files) = sample(env).await;
            let (addr, name) = target.locate(&sample, &files).await;
            let rig = copy_of(&sample, settings()).await;
            rig.platter.harm(addr, harm);
            let problems = rig.check().await.problems;
            assert!(problems.iter().any(|it| it.what.contains(&name)), "{name} isn't among {problems:#?}");

            let (running, node) = (rig.serve(true, None).await, rig.join().await);
            let before = failures(&node, &files).await;
            running.hold(false);
            add(&node, &mut files, 90, 1).await;
            rig.drain(&node).await;
            rig.until(async || rig.marks(Mark::IndexRebuilt) >= rig.marks(Mark::IndexFrozen).min(1)).await;
            node.leave().await.unwrap();

            let node = rig.join().await;
            let after = failures(&node, &files).await;
            for file in &files[600..] {
                assert_eq!(node.read(file.ino, 0, 1 << 20).await.unwrap(), contents(file.number));
            }
            node.leave().await.unwrap();
            running.stop().await;
            assert_eq!([Mark::TookLead, Mark::Unbalanced].map(|mark| rig.marks(mark)), [1, 0]);
            let problems = rig.check().await.problems.iter().map(|problem| problem.kind).collect();
            judge(Outcome { rig, before, after, problems });
        }
    });
}

#[test]
fn what_is_kept_twice_loses_nothing_and_is_repaired() {
    let twins = |copy| {
        [
            Target::Label(copy),
            Target::Superblock(copy),
            Target::Journal(copy as u64),
            Target::Checkpoint(copy),
        ]
    };
    for target in (0..2).flat_map(twins) {
        suffer(target, |it| {
            assert_eq!((it.before, it.after, it.problems), ((0, 0), (0, 0), vec![]), "{target:?}")
        });
    }
}

#[test]
fn the_free_tree_is_rebuilt() {
    suffer(Target::FreeTree, |it| {
        assert_eq!((it.before, it.after, it.problems), ((0, 0), (0, 0), vec![]));
        assert_eq!(it.rig.marks(Mark::FreeTreeRebuilt), 1);
    });
}

#[test]
fn the_index_fails_loudly_and_is_rebuilt() {
    for target in [Target::Chunk, Target::SortedFile] {
        suffer(target, |it| {
            assert!(it.before.0 == 0 && it.before.1 > 0, "{target:?}: {:?}", it.before);
            assert_eq!((it.after, it.problems), ((0, 0), vec![]), "{target:?}");
            assert!(it.rig.marks(Mark::IndexRebuilt) > 0);
        });
    }
}

#[test]
fn items_fail_loudly_and_take_no_others_with_them() {
    let targets = [(Target::InnerPage, 200), (Target::Leaf, 20), (Target::LastLeaf, 20), (Target::Run, 20)];
    for (target, most) in targets {
        suffer(target, |it| {
            let counts = [it.before.0, it.after.0];
            assert!(counts.iter().all(|count| (1..=most).contains(count)), "{target:?}: {counts:?}");
            let is_named = |kind| matches!(kind, &Damage::Lost | &Damage::Checksum);
            assert!(it.problems.iter().any(is_named), "{target:?}: {:?}", it.problems);
        });
    }
}

#[test]
fn file_data_fails_its_own_file() {
    suffer(Target::Data, |it| {
        assert_eq!((it.before, it.after, it.problems), ((1, 0), (1, 0), vec![Damage::Checksum]))
    });
}

#[test]
fn a_journal_that_has_lost_a_batch_is_refused() {
    run(None, async |env| {
        let (sample, _) = sample(env).await;
        let (label, end) = (*sample.volume().await.label(), sample.recovered().await.journal_end.0);
        let middle = end / SECTOR / 2 * SECTOR;
        for (pos, harm) in [middle, end - SECTOR].into_iter().flat_map(|pos| HARMS.map(|harm| (pos, harm))) {
            let rig = copy_of(&sample, settings()).await;
            (0..2).for_each(|copy| rig.platter.harm(label.journal(copy) + pos + 30, harm));
            assert_eq!(rig.check().await.problems[0].kind, Damage::Unrecoverable);
            let running = rig.serve(false, None).await;
            assert!(running.ended.await.unwrap_err().to_string().contains("journal"));
        }
    });
}

#[test]
fn a_leader_notes_its_last_batch_without_being_stopped() {
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        let (_running, node) = (rig.serve(true, None).await, rig.join().await);
        add(&node, &mut Vec::new(), 1, 1).await;
        rig.until(async || {
            let crashed = copy_of(&rig, settings()).await;
            let (label, end) = (*crashed.volume().await.label(), crashed.recovered().await.journal_end.0);
            // Only a note tells this from a batch that never reached the disk.
            (0..2).for_each(|copy| {
                crashed.platter.discard(label.journal(copy).0 + end - SECTOR, SECTOR).unwrap()
            });
            recover_to_horizon(&crashed.volume().await).await.is_err()
        })
        .await;
    });
}

#[test]
fn a_gap_in_the_journal_is_found_however_long() {
    run(None, async |env| {
        let (rig, _) = sample(env).await;
        let (volume, end) = (rig.volume().await, rig.recovered().await.journal_end);
        // What is left if all but the last batch of a full ring is wiped.
        let pos = JournalPos(volume.label().journal_bytes - SECTOR);
        assert!(pos.0 - end.0 > journal::max_batch(volume.label().journal_bytes));
        let batch = journal::seal(volume.id(), pos, Term(1), &[], &[]);
        rig.platter.memory.write((volume.label().journal(1) + pos.0).0, &batch).unwrap();
        assert_eq!(rig.check().await.problems[0].kind, Damage::Unrecoverable);
    });
}

#[test]
fn a_leader_finds_a_gap_of_any_length_and_reads_no_further_than_the_horizon() {
    run(None, async |env| {
        let (sample, _) = sample(env).await;
        let (label, end) = (*sample.volume().await.label(), sample.recovered().await.journal_end.0);
        let rig = copy_of(&sample, settings()).await;
        let before = rig.platter.bytes_read.load(Ordering::Relaxed);
        assert_eq!(recover_to_horizon(&rig.volume().await).await.unwrap().journal_end.0, end);
        assert!(rig.platter.bytes_read.load(Ordering::Relaxed) - before < label.journal_bytes / 4);

        // All is wiped but one copy of the last batch, and then the horizon is lost too, by halves.
        (0..2).for_each(|copy| rig.platter.discard(label.journal(copy).0, end - copy * SECTOR).unwrap());
        for harmed in [&[][..], &HORIZON_OFFSETS[..1], &HORIZON_OFFSETS] {
            harmed.iter().for_each(|offset| rig.platter.harm(DiskAddr(*offset), Harm::BadSector));
            let running = rig.serve(false, None).await;
            assert!(running.ended.await.unwrap_err().to_string().contains("journal"));
        }
    });
}

#[test]
fn a_horizon_that_is_too_near_loses_nothing_and_is_reported() {
    run(None, async |env| {
        let (rig, _) = sample(env).await;
        let (volume, end) = (rig.volume().await, rig.recovered().await.journal_end);
        // So that one of them falls inside a batch.
        let records = codec::encode(&Record::SteppedAside { lately: false }).repeat(SECTOR as usize);
        let batch = journal::seal(volume.id(), end, Term(1), &[], &records);
        rig.platter.write((volume.label().journal(1) + end.0).0, &batch).unwrap();
        let real_end = JournalPos(end.0 + batch.len() as u64);
        for pos in [0, SECTOR, end.0, end.0 + SECTOR, real_end.0].map(JournalPos) {
            let sector = superblock::seal(&Horizon { volume: volume.id(), pos });
            HORIZON_OFFSETS.into_iter().for_each(|offset| rig.platter.write(offset, &sector).unwrap());
            assert_eq!(recover_to_horizon(&volume).await.unwrap().journal_end, real_end);
            assert_eq!(rig.check().await.problems[0].kind, Damage::BadCopy);
        }
    });
}

#[test]
fn a_disk_whose_labels_cant_be_read_is_not_taken_for_blank() {
    run(None, async |env| {
        let rig = Rig::new(env, settings()).await;
        LABEL_OFFSETS.into_iter().for_each(|offset| rig.platter.harm(DiskAddr(offset), Harm::BadSector));
        assert!(shoal_server::mkfs(env, &rig.devices(), &rig.settings).await.is_err());
    });
}

#[test]
fn read_errors_that_pass_cost_a_merge_nothing() {
    run(None, async |env| {
        let (sample, files) = sample(env).await;
        let rig = copy_of(&sample, settings()).await;
        let (running, node) = (rig.serve(true, None).await, rig.join().await);
        rig.platter.harm(Target::Run.locate(&sample, &files).await.0, Harm::BadSector);
        running.hold(false);
        rig.until(async || rig.marks(Mark::DamageFound) > 0).await;
        rig.platter.bad.lock().clear();
        rig.drain(&node).await;
        assert_eq!(failures(&node, &files).await, (0, 0));
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!((rig.marks(Mark::TookLead), rig.check().await.problems), (1, vec![]));
    });
}

#[test]
fn an_index_that_cant_be_rebuilt_yet_stays_loud_and_stops_no_writer() {
    run(None, async |env| {
        let (sample, mut files) = sample(env).await;
        let rig = copy_of(&sample, settings()).await;
        for target in [Target::Run, Target::Chunk] {
            rig.platter.harm(target.locate(&sample, &files).await.0, Harm::FlippedBit);
        }
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        add(&node, &mut files, 90, 1).await;
        node.set_tag(files[650].ino, b"new", b"yes").await.unwrap();
        node.sync().await.unwrap();
        rig.drain(&node).await;
        assert_eq!(search(&node, b"late", b"yes").await.unwrap_err().errno(), libc::EIO);
        assert_eq!(search(&node, b"new", b"yes").await, Ok(vec![files[650].ino]));
        assert!(failures(&node, &files).await.0 <= 20);
        assert_eq!(rig.marks(Mark::IndexRebuilt), 0);

        // Once the items are back, so is the index.
        rig.platter.harm(Target::Run.locate(&sample, &files[..600]).await.0, Harm::FlippedBit);
        rig.until(async || rig.marks(Mark::IndexRebuilt) > 0).await;
        assert_eq!(failures(&node, &files).await, (0, 0));
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!(rig.check().await.problems, []);
    });
}

#[test]
fn a_search_alone_gets_the_index_rebuilt() {
    run(None, async |env| {
        let (rig, files) = sample(env).await;
        rig.platter.harm(Target::SortedFile.locate(&rig, &files).await.0, Harm::FlippedBit);
        let (_running, node) = (rig.serve(true, None).await, rig.join().await);
        assert!(failures(&node, &files).await.1 > 0);
        rig.until(async || rig.marks(Mark::IndexRebuilt) > 0).await;
        assert_eq!(failures(&node, &files).await, (0, 0));
    });
}

#[test]
fn a_node_takes_no_change_to_keys_that_were_damaged_under_its_cache() {
    run(None, async |env| {
        let (rig, files) = sample(env).await;
        // Giving up the lock would empty the cache too.
        let rig = copy_of(&rig, Settings { lock_idle_time: Duration::from_secs(36_000), ..settings() }).await;
        let (running, node) = (rig.serve(true, None).await, rig.join().await);
        node.write(files[1].ino, 0, b"doomed").await.unwrap();
        node.sync().await.unwrap();
        rig.platter.harm(rig.recovered().await.state.catalog.runs[1].1.root.addr, Harm::FlippedBit);
        running.hold(false);
        rig.drain(&node).await;
        // The reply to a commit brings the news.
        node.write(files[500].ino, 0, b"fine").await.unwrap();
        node.sync().await.unwrap();
        assert_eq!(node.write(files[1].ino, 0, b"dropped").await, Err(shoal_disk::Error::Lost.into()));
    });
}

#[test]
fn a_scrub_finds_what_nobody_reads_and_the_checker_names_the_files() {
    run(None, async |env| {
        let (sample, files) = sample(env).await;
        let targets = [Target::InnerPage, Target::LastLeaf, Target::SortedFile, Target::Data];
        for (target, harm) in targets.into_iter().zip(HARMS.into_iter().cycle()) {
            let rig = copy_of(&sample, settings()).await;
            let (running, node) = (rig.serve(false, None).await, rig.join().await);
            rig.drain(&node).await;
            let scrub = async |passes| {
                node.order(Order::Scrub).await.unwrap();
                rig.until(async || rig.marks(Mark::ScrubEnded) == passes).await;
                node.status().await.unwrap()
            };
            assert!(scrub(1).await.damage.is_empty());
            assert!(rig.marks(Mark::BytesScrubbed) > 60 * 3 * SECTOR);

            let (addr, name) = target.locate(&rig, &files).await;
            rig.platter.harm(addr, harm);
            let status = scrub(2).await;
            if target == Target::SortedFile {
                rig.until(async || rig.marks(Mark::IndexRebuilt) > 0).await;
                assert_eq!(failures(&node, &files).await, (0, 0));
                continue;
            }
            assert_eq!(Vec::from_iter(status.damage.iter().map(|it| format!("{:?}", it.block))), [name]);
            let mut unreadable = Vec::new();
            for File { dir, ino, number } in &files {
                if node.lookup(*dir, number.to_string().as_bytes()).await.is_err()
                    || node.read(*ino, 0, 1 << 20).await.is_err()
                {
                    unreadable.push(format!("from 0/{number}"));
                }
            }
            assert_eq!(status.damaged_paths, if target == Target::Data { &unreadable[..] } else { &[] });
            running.stop().await;
            let paths = rig.check().await.paths;
            // A neighbour may have lost only an attribute.
            assert!(unreadable.iter().all(|path| paths.contains(path)), "{unreadable:?} {paths:?}");
            assert!((1..=unreadable.len() + 1).contains(&paths.len()), "{unreadable:?} {paths:?}");
        }
    });
}
