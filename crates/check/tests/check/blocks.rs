//! A flipped bit in each kind of block, and trees whose checksums hold but whose shape is wrong.

use std::sync::Arc;

use futures::executor::block_on;
use shoal_check::Damage::{BadCopy, Checksum, Structure, Unrecoverable};
use shoal_check::Limits;
use shoal_disk::{Caching, Packing};
use shoal_format::item::Span;
use shoal_format::journal;
use shoal_format::limits::SPAN_BYTES;
use shoal_format::page::{Page, PageWriter, encode_child};
use shoal_format::record::{Record, Touch};
use shoal_format::shard::Middle;
use shoal_format::superblock::{LABEL_OFFSETS, SUPERBLOCK_OFFSETS};
use shoal_format::{DiskAddr, Ino, Key, Ledger, Ptr, Term, codec};

use crate::forge::Forge;
use crate::sample::{BIG, TRIMMED, sample, tight_limits};
use crate::{assert_mentions, assert_names};

/// The pages on the way down to a tree's first leaf.
fn left_edge(forge: &Forge, root: Ptr) -> Vec<Ptr> {
    let first_child = |ptr: &Ptr| {
        let page = Page::decode(block_on(forge.volume.read_block(*ptr, Caching::Skip)).unwrap()).unwrap();
        (page.level() > 0).then(|| page.read().unwrap().child().unwrap())
    };
    std::iter::successors(Some(root), first_child).collect()
}

#[test]
fn a_flipped_bit_in_any_page_or_sector_is_named_once() {
    let mut forge = sample();
    forge.publish();
    let catalog = &forge.state.catalog;
    let trees = [
        (catalog.main.shards[0].root.unwrap(), "the main tree"),
        (catalog.runs[0].1.root, "the run of commit 2"),
        (catalog.files[0].body[0].part.root, "the sorted file of commits 5 to 6"),
        (catalog.files[0].inputs[0][0].part.root, "the sorted file of commits 5 to 6"),
        (forge.state.accounts.free_root.unwrap(), "the free tree"),
    ];
    let mut blocks = Vec::new();
    for (root, owner) in trees {
        let pages = left_edge(&forge, root);
        assert!(pages.len() > 1, "{owner} has inner pages");
        blocks.extend(pages.into_iter().map(|ptr| (ptr, format!("the page at {ptr:?} of {owner}"))));
    }
    let sector = Span::decode(&forge.get(&Key::span(BIG, 0)).unwrap()).unwrap().0[1].unwrap();
    blocks.push((sector, format!("the sector at {sector:?}, byte 4096 of inode 901")));

    for (ptr, says) in blocks {
        let byte = ptr.addr + u64::from(ptr.len / 2);
        forge.flip(byte);
        for limits in [Limits::default(), tight_limits()] {
            let report = forge.check_as_is(&limits);
            assert_mentions(&report, &[(Checksum, &says)]);
            assert_eq!(report.problems.iter().filter(|problem| problem.kind == Checksum).count(), 1);
        }
        forge.flip(byte);
    }
    assert_names(&forge.check_as_is(&Limits::default()), &[]);
}

#[test]
fn a_flipped_bit_counts_only_in_what_was_neither_deleted_nor_cut_off() {
    let mut forge = sample();
    let sector = Span::decode(&forge.get(&Key::span(TRIMMED, 3)).unwrap()).unwrap().0[0].unwrap();
    forge.flip(sector.addr);
    assert_names(&forge.check(), &[]);

    forge.edit(TRIMMED, |file| file.size = 3 * SPAN_BYTES + 4);
    assert_names(&forge.check(), &[(Checksum, "of inode 903")]);

    forge.edit(TRIMMED, |file| (file.nlink, file.trimming) = (0, false));
    forge.commit([(Key::entry(Ino::ROOT, b"trimmed"), None)]);
    assert_names(&forge.check(), &[]);
}

#[test]
fn the_middle_level_counts_and_its_pages_are_checked() {
    let mut forge = sample();
    forge.merge();
    let key = Key::span(BIG, 0);
    let (key, value) = (key.encode(), forge.get(&key).unwrap());
    let mut page = PageWriter::default();
    page.push(&key, Some(&value));
    let middle = put(&mut forge, page.finish(0));
    // The item is now there alone.
    let owed = Ledger::of_item(&key, &value);
    forge.update_shard(0, &[(key, None)]);
    forge.shard(0).middle = Some(Middle { root: middle, owed, bytes: 0, leaves: 1, has_only_names: false });
    assert_names(&forge.check(), &[]);

    forge.shard(0).end = BIG;
    assert_names(&forge.check(), &[(Structure, "the middle level has a key that readers miss")]);
    forge.flip(middle.addr);
    assert_mentions(&forge.check(), &[(Checksum, &format!("the page at {middle:?} of the middle level"))]);
}

#[test]
fn the_main_tree_has_no_key_beyond_its_end() {
    let mut forge = sample();
    forge.merge();
    forge.shard(0).end = TRIMMED.next();
    assert_names(&forge.check(), &[]);
    forge.shard(0).end = TRIMMED;
    assert_names(&forge.check(), &[(Structure, "the main tree has 903/Inode/ beyond its end")]);
}

#[test]
fn one_bad_copy_is_reported_and_two_are_the_end() {
    let mut forge = sample();
    let superblock = forge.publish();
    let (mut pos, label) = (forge.journal_end, *forge.volume.label());
    for lately in [true, false] {
        let batch =
            journal::seal(label.volume, pos, Term(1), &[], &codec::encode(&Record::SteppedAside { lately }));
        (0..2).for_each(|copy| forge.put(label.journal(copy) + pos.0, batch.clone()));
        pos.0 += batch.len() as u64;
    }
    let twins = [
        (LABEL_OFFSETS.map(|offset| DiskAddr::new(1, offset) + 30), "label", "header"),
        (SUPERBLOCK_OFFSETS.map(|offset| DiskAddr(offset) + 30), "superblock", "superblock"),
        (superblock.checkpoint.map(|ptr| ptr.addr), "checkpoint block", "checkpoint block"),
        ([0, 1].map(|copy| label.journal(copy) + 30), "journal batch", "journal batch"),
    ];
    for ([one, other], of_one, of_both) in twins {
        let check = || forge.check_as_is(&Limits::default());
        forge.flip(one);
        assert_names(&check(), &[(BadCopy, of_one)]);
        forge.flip(other);
        assert_names(&check(), &[(Unrecoverable, of_both)]);
        forge.flip(one);
        assert_names(&check(), &[(BadCopy, of_one)]);
        forge.flip(other);
    }
}

/// Puts a new root above the main tree's, with these further children.
fn graft(forge: &mut Forge, levels_up: u8, children: &[(Key, Ptr)]) {
    let root = forge.shard(0).root.unwrap();
    let (mut page, height) = (PageWriter::default(), left_edge(forge, root).len() as u8);
    page.push(b"", Some(&encode_child(root)));
    children.iter().for_each(|(key, child)| page.push(&key.encode(), Some(&encode_child(*child))));
    forge.shard(0).root = Some(put(forge, page.finish(height - 1 + levels_up)));
}

fn put(forge: &mut Forge, page: Page) -> Ptr {
    forge
        .write(Packing::Aligned, async |writer| {
            writer.put(page.bytes().clone(), Caching::Skip).await.unwrap()
        })
        .0
}

#[test]
fn pages_that_are_not_what_their_parent_says() {
    let mut forge = sample();
    graft(&mut forge, 1, &[]);
    assert_names(&forge.check(), &[]);
    graft(&mut forge, 2, &[]);
    assert_mentions(&forge.check(), &[(Structure, "page level")]);

    for separator in [Ino(2), Ino(903)] {
        let mut forge = sample();
        let root = forge.shard(0).root.unwrap();
        graft(&mut forge, 1, &[(Key::inode(separator), root)]);
        assert_mentions(&forge.check(), &[(Structure, "outside its parent's separators")]);
    }
}

#[test]
fn a_leaf_whose_digest_says_something_else() {
    let mut forge = sample();
    let mut page = PageWriter::default();
    page.push(&Key::inode(Ino(1 << 30)).encode(), Some(&[0; 4000]));
    (0..100u64)
        .for_each(|i| page.push(&Key::span(Ino(1 << 30), i).encode(), Some(&(i * i * i).to_le_bytes())));
    let page = page.finish(0).bytes().clone();
    let write = async |writer: &mut shoal_disk::BlockWriter| {
        writer.put_with_digest(page.clone(), Some(b"another"), Caching::Skip).await.unwrap()
    };
    forge.shard(0).root = Some(forge.write(Packing::Aligned, write).0);
    assert_mentions(&forge.check(), &[(Structure, "it isn't that of its leaf")]);
}

#[test]
fn a_tombstone_or_a_bad_key_in_the_main_tree() {
    let mut forge = sample();
    let mut page = PageWriter::default();
    page.push(b"", Some(b""));
    page.push(&Key::inode(Ino(5)).encode(), None);
    page.push(&[255; 9], Some(b""));
    forge.shard(0).root = Some(put(&mut forge, page.finish(0)));
    let expected = ["a tombstone for 5/Inode/", "a malformed key: \\xff"];
    assert_mentions(&forge.check(), &expected.map(|says| (Structure, says)));
}

#[test]
fn a_run_that_is_described_wrongly() {
    let mut forge = sample();
    let run = Arc::make_mut(&mut forge.state.catalog.runs[0].1);
    run.touches.remove(1);
    let last_sector = run.root.extent();
    run.space.remove(last_sector);
    forge.state.accounts.resting.insert(last_sector);
    let expected =
        ["307/Inode/ outside the ranges that it touches", "outside the space of the run of commit 2"];
    assert_mentions(&forge.check(), &expected.map(|says| (Structure, says)));
}

#[test]
fn a_run_that_claims_a_single_key_and_lacks_it() {
    let mut forge = sample();
    let touch = Touch { keys: Key::inode(Ino(99_999)).only(), bytes: 0, ledger: Ledger::default() };
    Arc::make_mut(&mut forge.state.catalog.runs[0].1).touches.push(touch);
    assert_mentions(&forge.check(), &[(Structure, "claims 99999/Inode/ but lacks it")]);
}
