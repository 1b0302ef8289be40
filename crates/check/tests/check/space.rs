//! Sectors with no owner or with two, and a free tree that is wrong.

use shoal_check::Damage::{Accounts, Checksum, DoublyOwned, Leaked, Structure};
use shoal_format::item::Span;
use shoal_format::limits::SECTOR;
use shoal_format::{DiskAddr, Ino, Key, Ptr, free};

use crate::assert_names;
use crate::forge::Forge;
use crate::sample::{BIG, MEMBER, free_items, sample, span, tight_limits};

fn first_sector_of_big(forge: &Forge) -> Ptr {
    Span::decode(&forge.get(&Key::span(BIG, 0)).unwrap()).unwrap().0[0].unwrap()
}

fn give_to_small_file(forge: &mut Forge, ptr: Ptr) {
    forge.commit([(Key::span(Ino(300), 0), span(&[ptr]))]);
    forge.edit(Ino(300), |file| (file.inline, file.size, file.sectors) = (Default::default(), SECTOR, 1));
}

fn change_free_tree(forge: &mut Forge, items: impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)>, bytes: u64) {
    let mut items: Vec<_> = items.collect();
    items.sort();
    forge.state.accounts.free_root = forge.update(forge.state.accounts.free_root, &items);
    forge.state.accounts.free_tree_bytes += bytes;
}

#[test]
fn a_sector_in_two_files() {
    let mut forge = sample();
    let ptr = first_sector_of_big(&forge);
    give_to_small_file(&mut forge, ptr);
    let says = format!("{} is owned more than once, by inode 300 and inode 901", ptr.extent());
    assert_names(&forge.check(), &[(DoublyOwned, &says)]);
}

#[test]
fn live_blocks_that_were_freed() {
    let mut forge = sample();
    let catalog = forge.state.catalog.clone();
    change_free_tree(&mut forge, free_items(catalog.main.shards[0].root.unwrap().extent()), SECTOR);
    forge.state.accounts.resting.insert_all(&catalog.runs[0].1.space);
    forge.state.accounts.resting.insert_all(&catalog.files[0].inputs[1][0].space);
    let expected = ["free space and the main tree", "and the run of commit 2", "and the sorted file"];
    assert_names(&forge.check(), &expected.map(|says| (DoublyOwned, says)));
}

#[test]
fn a_leak_is_named_to_the_sector() {
    let mut forge = sample();
    let whole = forge.take(100 << 20);
    assert_names(&forge.check(), &[(Leaked, &format!("{whole} is leaked"))]);
    // With room for only one of its two edges, one sector of it is still named.
    assert_names(&forge.check_as_is(&tight_limits()), &[(Leaked, "+0x1000 is leaked")]);
}

#[test]
fn a_leak_and_a_double_of_the_same_size_do_not_cancel() {
    let mut forge = sample();
    let (leaked, doubled) = (forge.take(SECTOR), first_sector_of_big(&forge).extent());
    forge.state.accounts.resting.insert(doubled);
    assert_names(&forge.check(), &[(Leaked, &leaked.to_string()), (DoublyOwned, &doubled.to_string())]);
}

#[test]
fn data_in_the_reserved_area_or_beyond_the_disks() {
    let mut forge = sample();
    let reserved = forge.volume.id().point_to(DiskAddr::new(1, 512 << 10), &[0; SECTOR as usize]);
    give_to_small_file(&mut forge, reserved);
    assert_names(&forge.check(), &[(DoublyOwned, "reserved or outside the volume, yet owned by inode 300")]);
    give_to_small_file(&mut forge, Ptr { addr: DiskAddr::new(9, 0), ..reserved });
    assert_names(&forge.check(), &[(DoublyOwned, "9:0x0"), (Structure, "inode 300 lies outside the volume")]);
}

#[test]
fn a_sector_that_was_given_out_again() {
    let mut forge = sample();
    let ptr = first_sector_of_big(&forge);
    forge.state.accounts.members.get_mut(&MEMBER).unwrap().grant.insert(ptr.extent());
    forge.put(ptr.addr, vec![2; SECTOR as usize]);
    let expected = [
        (DoublyOwned, "the grant of incarnation 1 and inode 901"),
        (Checksum, "byte 0 of inode 901"),
        (Accounts, "union of the grants"),
    ];
    assert_names(&forge.check(), &expected);
}

#[test]
fn a_free_tree_that_disagrees_with_itself() {
    let mut forge = sample();
    let mut rest = forge.take(2 << 20);
    forge.state.accounts.resting.insert(rest.split_front(SECTOR));
    let (crumb, large) = (rest.split_front(SECTOR), rest);
    let unindexed = (free::key_by_end(large.end()), Some(free::value(large)));
    change_free_tree(&mut forge, free_items(crumb).chain([unindexed]), large.len);
    let expected =
        [format!("{large} isn't joined"), format!("large extents lacks {large}"), "bytes, not".into()];
    assert_names(&forge.check(), &expected.each_ref().map(|says| (Accounts, says.as_str())));
}

#[test]
fn accounts_that_do_not_cover_the_disks() {
    let mut forge = sample();
    let forgotten = forge.take(SECTOR);
    forge.state.accounts.extent.remove(forgotten);
    assert_names(&forge.check(), &[(Accounts, "but the disks")]);
}
