//! A block of items that doesn't read right holds up its own files, and costs nothing once it does.
//!
//! Pages have no parity here, as on an older volume, so that one flipped bit is enough. The last test gives them some.

use std::collections::BTreeSet;

use shoal_check::Damage;
use shoal_disk::Caching;
use shoal_env::{Env, Mark};
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::page::Page;
use shoal_format::parity::Condition;
use shoal_format::settings::Deferral;
use shoal_format::shard::MainTree;
use shoal_format::wire::Order;
use shoal_format::{Ino, Key, Ptr, Settings, Tag};
use shoal_node::{New, Node, Query};

use crate::damage::{File, add, contents, copy_of, failures};
use crate::rig::{Harm, Rig, run};

/// The file that all the targets are on the way to.
const VICTIM: usize = 305;

fn settings() -> Settings {
    Settings {
        shard_bytes: 32 << 10,
        deferral: Deferral::Always,
        page_parity: false,
        ..crate::rig::settings()
    }
}

/// Several shards. The victim and its neighbours have changes in a middle level, and more in a run that waits.
pub async fn sample(env: &Env) -> (Rig, Vec<File>) {
    sample_with(env, settings()).await
}

async fn sample_with(env: &Env, settings: Settings) -> (Rig, Vec<File>) {
    let mut rig = Rig::new(env, Settings { deferral: Deferral::Never, ..settings.clone() }).await;
    let (running, node, mut files) = (rig.serve(false, None).await, rig.join().await, Vec::new());
    add(&node, &mut files, 600, 600).await;
    rig.drain(&node).await;
    node.leave().await.unwrap();
    running.stop().await;

    rig.settings = settings;
    let (running, node) = (rig.serve(false, None).await, rig.join().await);
    for file in files[250..400].iter().skip(5).step_by(10) {
        node.set_tag(file.ino, b"deferred", &[b'x'; 100]).await.unwrap();
    }
    node.sync().await.unwrap();
    rig.drain(&node).await;
    running.hold(true);
    for file in &files[300..310] {
        node.set_tag(file.ino, b"late", b"yes").await.unwrap();
    }
    node.leave().await.unwrap();
    running.stop().await;
    (rig, files)
}

#[derive(Debug, Clone, Copy)]
enum Target {
    Root,
    InnerPage,
    Leaf,
    LastLeaf,
    /// The one with the root directory.
    FirstLeaf,
    /// A leaf in the middle of the directory.
    Names,
    MiddleRoot,
    MiddleLeaf,
    RunRoot,
    RunLeaf,
}

impl Target {
    async fn locate(self, rig: &Rig, files: &[File]) -> Ptr {
        let (volume, catalog) = (rig.volume().await, rig.recovered().await.state.catalog);
        let key = match self {
            Target::LastLeaf => Key::entry(files[599].ino, b"beyond"),
            Target::FirstLeaf => Key::inode(Ino::ROOT),
            Target::Names => Key::entry(files[VICTIM].dir, VICTIM.to_string().as_bytes()),
            _ => Key::inode(files[VICTIM].ino),
        };
        let shard = catalog.main.shard_of(&key);
        let mut path = vec![match self {
            Target::MiddleRoot | Target::MiddleLeaf => shard.middle.unwrap().root,
            Target::RunRoot | Target::RunLeaf => catalog.runs.back().unwrap().1.root,
            _ => shard.root.unwrap(),
        }];
        loop {
            let page = Page::decode(volume.read_block(path[path.len() - 1], Caching::Skip).await.unwrap());
            match page.unwrap() {
                page if page.level() == 0 => break,
                page => path.push(page.read().unwrap().pass_child_for(&key.encode()).unwrap()),
            }
        }
        match self {
            Target::Root | Target::MiddleRoot | Target::RunRoot => path[0],
            Target::InnerPage => *path[1..path.len() - 1].last().expect("the tree is deep"),
            _ => *path[1..].last().expect("the root is no leaf"),
        }
    }
}

/// A second flip mends it.
fn flip(rig: &Rig, block: Ptr) {
    rig.platter.harm(block.addr + u64::from(block.len / 2), Harm::FlippedBit);
}

/// The numbers of the files that a new node can't read. It reads the others right.
async fn failing(rig: &Rig, files: &[File]) -> BTreeSet<usize> {
    let (node, mut failing) = (rig.join().await, BTreeSet::new());
    for file in files {
        match node.read(file.ino, 0, 1 << 20).await {
            Ok(read) => assert_eq!(read, contents(file.number)),
            Err(error) => {
                assert_eq!(error.errno(), libc::EIO);
                let change = node.set_tag(file.ino, b"refused", b"yes").await;
                assert!(file.number % 10 == 0 || change.is_err_and(|error| error.errno() == libc::EIO));
                failing.insert(file.number);
            }
        }
    }
    node.leave().await.unwrap();
    failing
}

/// Files fail if their inodes are blocked, and only if some key of theirs is.
fn are_those_blocked(failing: &BTreeSet<usize>, main: &MainTree, files: &[File]) -> bool {
    files.iter().all(|file| match failing.contains(&file.number) {
        true => !main.can_read(&range::whole(file.ino)),
        false => main.can_read(&Key::inode(file.ino).only()),
    })
}

async fn until_damage_is(rig: &Rig, node: &Node, holds: impl Fn(&[(Ptr, bool)]) -> bool) {
    let listed = async || {
        Vec::from_iter(node.status().await.unwrap().damage.iter().map(|it| (it.block, it.is_given_up)))
    };
    rig.until(async || holds(&listed().await)).await;
}

fn outlast(targets: &[Target]) {
    run(None, async |env| {
        let (sample, mut files) = sample(env).await;
        let (rig, mut blocks) = (copy_of(&sample, settings()).await, Vec::new());
        for target in targets {
            blocks.push(target.locate(&sample, &files).await);
        }
        blocks.iter().for_each(|block| flip(&rig, *block));

        let (first, node) = (rig.serve(false, None).await, rig.join().await);
        let second = rig.serve(false, None).await;
        assert!(!failing(&rig, &files).await.is_empty());
        until_damage_is(&rig, &node, |listed| !listed.is_empty()).await;
        // Three times what the backlog can hold, half of it under the next leader.
        add(&node, &mut files, 45, 1).await;
        first.stop().await;
        add(&node, &mut files, 45, 1).await;
        rig.drain(&node).await;
        let failed = failing(&rig, &files).await;
        assert!(failed.iter().all(|number| *number < 600) && failed.len() < 600);
        node.leave().await.unwrap();
        second.stop().await;

        let catalog = rig.recovered().await.state.catalog;
        assert!(are_those_blocked(&failed, &catalog.main, &files), "{failed:?} fail in {:#?}", catalog.main);
        assert!(catalog.main.shards.len() > 1 && catalog.runs.is_empty() && catalog.kept.len() <= 1);
        let problems = rig.check().await.problems;
        for damage in catalog.main.shards.iter().flat_map(|shard| &shard.damage) {
            assert!(blocks.contains(&damage.block) && !damage.is_given_up);
            let names = |kind| {
                problems.iter().any(|it| it.kind == kind && it.what.contains(&format!("{:?}", damage.block)))
            };
            assert!(names(Damage::Checksum) && names(Damage::Lost), "{problems:#?}");
        }

        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        assert_eq!(failing(&rig, &files).await, failed);
        for block in blocks {
            assert!(failures(&node, &files).await.0 > 0);
            flip(&rig, block);
        }
        // No waiting: a read has the leader try the blocks at once.
        assert_eq!(failures(&node, &files).await, (0, 0));
        for file in &files[300..310] {
            assert_eq!(node.get_xattr(file.ino, b"user.tag.late").await.unwrap(), b"yes");
        }
        assert_eq!(node.get_xattr(files[VICTIM].ino, b"user.tag.deferred").await.unwrap(), [b'x'; 100]);
        until_damage_is(&rig, &node, <[_]>::is_empty).await;
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!((rig.check().await.problems, rig.marks(Mark::Unbalanced)), (vec![], 0));
        assert!(rig.recovered().await.state.catalog.kept.is_empty());
    });
}

#[test]
fn a_page_of_a_shard() {
    for target in [Target::Root, Target::InnerPage, Target::Leaf, Target::LastLeaf] {
        outlast(&[target]);
    }
}

#[test]
fn a_snapshot_that_was_made_meanwhile_has_all_its_files_once_the_block_reads_right() {
    run(None, async |env| {
        let (sample, files) = sample(env).await;
        for target in [Target::Root, Target::Leaf, Target::MiddleRoot, Target::MiddleLeaf, Target::RunLeaf] {
            let (rig, block) = (copy_of(&sample, settings()).await, target.locate(&sample, &files).await);
            flip(&rig, block);
            let (running, node) = (rig.serve(false, None).await, rig.join().await);
            assert!(!failing(&rig, &files).await.is_empty());
            until_damage_is(&rig, &node, |listed| !listed.is_empty()).await;
            rig.drain(&node).await;
            node.create_snapshot("meanwhile").await.unwrap();
            let view = node.open_snapshot(node.find_snapshot("meanwhile").await.unwrap()).await.unwrap();
            assert!(view.get_xattr(files[VICTIM].ino, b"user.tag.late").await.is_err(), "{target:?}");

            flip(&rig, block);
            until_damage_is(&rig, &node, <[_]>::is_empty).await;
            node.set_tag(files[VICTIM].ino, b"late", b"no longer").await.unwrap();
            node.sync().await.unwrap();
            rig.drain(&node).await;
            assert_eq!(failures(&view, &files).await, (0, 0), "{target:?}");
            for file in &files[300..310] {
                assert_eq!(view.get_xattr(file.ino, b"user.tag.late").await.unwrap(), b"yes");
            }
            for file in files[250..400].iter().skip(5).step_by(10) {
                assert_eq!(view.get_xattr(file.ino, b"user.tag.deferred").await.unwrap(), [b'x'; 100]);
            }
            node.leave().await.unwrap();
            running.stop().await;
        }
    });
}

#[test]
fn a_page_of_a_middle_level() {
    outlast(&[Target::MiddleRoot]);
    outlast(&[Target::MiddleLeaf]);
}

#[test]
fn a_page_of_a_run() {
    outlast(&[Target::RunRoot]);
    outlast(&[Target::RunLeaf]);
}

#[test]
fn several_pages_that_hold_the_same_keys() {
    outlast(&[Target::Leaf, Target::MiddleLeaf, Target::RunLeaf]);
    outlast(&[Target::RunRoot, Target::MiddleRoot, Target::Root, Target::Leaf]);
}

#[test]
fn a_cold_leaf_gets_into_the_status_when_a_reader_or_a_search_meets_it() {
    run(None, async |env| {
        let (sample, files) = sample(env).await;
        for by_search in [false, true] {
            let rig = copy_of(&sample, settings()).await;
            let (running, node) = (rig.serve(false, None).await, rig.join().await);
            rig.drain(&node).await;
            node.leave().await.unwrap();
            running.stop().await;
            // Only now, since that merge may have moved it.
            let leaf = Target::LastLeaf.locate(&rig, &files).await;
            // A search reads only the front of a leaf.
            let flip = |rig: &Rig, leaf: Ptr| match by_search {
                false => flip(rig, leaf),
                true => rig.platter.harm(leaf.addr + 20, Harm::FlippedBit),
            };
            flip(&rig, leaf);

            let (_running, node) = (rig.serve(false, None).await, rig.join().await);
            let meet = async || match by_search {
                false => node.read(files[599].ino, 0, 9).await.map(drop),
                true => {
                    let tags = vec![Tag::new(b"colour", "4".repeat(600).as_bytes()).unwrap()];
                    let mut search = node.search(Query { paths: true, ..Query::tags(tags) });
                    while search.next().await?.is_some() {}
                    Ok(())
                }
            };
            assert!(node.status().await.unwrap().damage.is_empty());
            assert_eq!(meet().await.unwrap_err().errno(), libc::EIO);
            until_damage_is(&rig, &node, |listed| listed == [(leaf, false)]).await;
            assert_eq!(meet().await.unwrap_err().errno(), libc::EIO);
            flip(&rig, leaf);
            meet().await.unwrap();
        }
    });
}

#[test]
fn giving_up_frees_the_kept_runs_for_good_and_nothing_else() {
    run(None, async |env| {
        let (sample, mut files) = sample(env).await;
        let (rig, block) = (copy_of(&sample, settings()).await, Target::Leaf.locate(&sample, &files).await);
        flip(&rig, block);
        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        let failed = failing(&rig, &files).await;
        until_damage_is(&rig, &node, |listed| listed == [(block, false)]).await;
        rig.drain(&node).await;
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!(rig.recovered().await.state.catalog.kept.len(), 1);

        let (running, node) = (rig.serve(false, None).await, rig.join().await);
        let patience = std::time::Duration::from_secs(100);
        let listed = node.status().await.unwrap().damage;
        // As if one more inode had been found since the list was made.
        let mut fewer = listed.clone();
        fewer[0].inodes[0].0.0 += 1;
        let refusal = shoal_node::order(&rig.env, &rig.devices(), Order::GiveUp(fewer), patience).await;
        assert!(refusal.unwrap_err().to_string().contains("weren't listed"));
        assert!(!node.status().await.unwrap().damage[0].is_given_up);
        shoal_node::order(&rig.env, &rig.devices(), Order::GiveUp(listed), patience).await.unwrap();
        until_damage_is(&rig, &node, |listed| listed == [(block, true)]).await;
        // The leaf lacks the run's changes now, so it must not be served again.
        flip(&rig, block);
        add(&node, &mut files, 30, 1).await;
        rig.drain(&node).await;
        assert_eq!(failing(&rig, &files).await, failed);
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!(rig.recovered().await.state.catalog.all_runs().count(), 0);
    });
}

/// Kept runs slow no writer, so nothing else would bound them.
#[test]
fn no_run_is_kept_for_changes_on_either_side_of_the_damage() {
    run(None, async |env| {
        let (sample, files) = sample(env).await;
        let (rig, block) = (copy_of(&sample, settings()).await, Target::Names.locate(&sample, &files).await);
        flip(&rig, block);
        let (running, node, dir) = (rig.serve(false, None).await, rig.join().await, files[VICTIM].dir);
        assert!(node.lookup(dir, VICTIM.to_string().as_bytes()).await.is_err());
        until_damage_is(&rig, &node, |listed| listed == [(block, false)]).await;
        rig.drain(&node).await;
        node.leave().await.unwrap();

        let node = rig.join().await;
        for round in 0..20 {
            for name in [format!("0x{round}"), format!("9x{round}")] {
                node.create(dir, name.as_bytes(), New::file(0o644)).await.unwrap();
            }
            node.sync().await.unwrap();
        }
        rig.drain(&node).await;
        node.leave().await.unwrap();
        running.stop().await;
        assert_eq!(rig.recovered().await.state.catalog.kept.len(), 0);
    });
}

#[test]
fn one_bad_sector_of_a_page_that_leads_to_others_costs_nothing_and_a_scrub_rewrites_it() {
    run(None, async |env| {
        let settings = Settings { page_parity: true, ..settings() };
        let (sample, files) = sample_with(env, settings.clone()).await;
        let mut blocks = BTreeSet::new();
        for target in
            [Target::Root, Target::InnerPage, Target::FirstLeaf, Target::MiddleRoot, Target::MiddleLeaf]
        {
            blocks.insert(target.locate(&sample, &files).await);
        }
        // Pages are so small that their second sector is the parity.
        for (harm, offset) in [(Harm::FlippedBit, 9), (Harm::BadSector, 0), (Harm::BadSector, SECTOR)] {
            let rig = copy_of(&sample, settings.clone()).await;
            blocks.iter().for_each(|block| rig.platter.harm(block.addr + offset, harm));
            let kinds = Vec::from_iter(rig.check().await.problems.iter().map(|it| it.kind));
            assert_eq!(kinds, vec![Damage::BadCopy; blocks.len()]);

            let (running, node) = (rig.serve(true, None).await, rig.join().await);
            assert_eq!(failures(&node, &files).await, (0, 0));
            running.hold(false);
            node.order(Order::Scrub).await.unwrap();
            // No merge has a reason to replace this one.
            let (volume, cold) = (rig.volume().await, Target::FirstLeaf.locate(&sample, &files).await);
            rig.until(async || {
                volume.read_with_parity(cold).await.unwrap().0
                    != Condition::Restored((offset / SECTOR * SECTOR) as usize)
            })
            .await;
            rig.drain(&node).await;
            node.leave().await.unwrap();
            running.stop().await;
            assert_eq!((rig.check().await.problems, rig.marks(Mark::DamageFound)), (vec![], 0));
        }

        // Two bad sectors are damage like any other, until one of them reads right.
        let (rig, block) =
            (copy_of(&sample, settings).await, Target::InnerPage.locate(&sample, &files).await);
        flip(&rig, block);
        rig.platter.harm(block.addr + SECTOR, Harm::BadSector);
        let (_running, node) = (rig.serve(false, None).await, rig.join().await);
        assert!(failing(&rig, &files).await.contains(&VICTIM));
        until_damage_is(&rig, &node, |listed| listed == [(block, false)]).await;
        rig.platter.bad.lock().clear();
        until_damage_is(&rig, &node, <[_]>::is_empty).await;
        assert_eq!(failures(&node, &files).await, (0, 0));
    });
}
