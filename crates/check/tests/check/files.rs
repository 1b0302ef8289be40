//! Items that were lost, or that disagree with one another.

use shoal_check::Damage::{self, Inode, Leaked, Ledger, LinkCount, Loop, Lost, Name, Orphan, Structure, Tag};
use shoal_format::inode::FileType::{Directory, Regular, Symlink};
use shoal_format::item::Span;
use shoal_format::limits::SECTOR;
use shoal_format::record::Record;
use shoal_format::shard::{self, Place};
use shoal_format::{Ino, Key, Slot, key};

use crate::assert_names;
use crate::forge::Forge;
use crate::sample::{BIG, INNER, MEMBER, OUTER, TRIMMED, UNLINKED, entry, sample, span};

const FILE: Ino = Ino(301);

#[track_caller]
fn plant(damage: impl FnOnce(&mut Forge), expected: &[(Damage, &str)]) {
    let mut forge = sample();
    damage(&mut forge);
    assert_names(&forge.check(), expected);
}

/// Changes the main tree behind the ledger's back.
fn merge_wrongly(forge: &mut Forge, key: Key, value: Option<Vec<u8>>) {
    forge.update_shard(0, &[(key.encode(), value)]);
}

#[test]
fn items_dropped_by_a_merge() {
    plant(
        |forge| merge_wrongly(forge, Key::entry(INNER, b"f301"), None),
        &[(Ledger, "items, but the ledger has"), (Name, "inode 301 is named \"f301\" in directory 256")],
    );
    plant(
        |forge| merge_wrongly(forge, Key::inode(FILE), None),
        &[
            (Ledger, "there are 504 inodes, but the ledger has 505"),
            (Name, "entry \"f301\" of directory 256 dangles"),
            (Tag, "has tag cast=301 for inode 301"),
        ],
    );
    plant(
        |forge| merge_wrongly(forge, Key::span(BIG, 0), None),
        &[(Ledger, "items"), (Inode, "inode 901 counts 2 sectors"), (Leaked, "+0x2000")],
    );
}

#[test]
fn an_update_dropped_by_a_merge() {
    let drop_a_run = |forge: &mut Forge| {
        let (_, run) = forge.state.catalog.runs.remove(1).unwrap();
        forge.state.accounts.resting.insert_all(&run.space);
    };
    plant(drop_a_run, &[(Ledger, "items aren't those in the ledger")]);
}

#[test]
fn keys_that_wait_for_a_damaged_block_or_were_given_up() {
    for (is_given_up, fate) in [(false, "are waiting for"), (true, "were lost to")] {
        let note = |forge: &mut Forge| {
            let (number, run) = forge.state.catalog.runs[0].clone();
            let (place, keys) = (Place::Run(number), vec![key::range::whole(FILE)]);
            forge.shard(0).damage.push(shard::Damage { block: run.root, place, keys, is_given_up });
        };
        plant(note, &[(Lost, "301/Inode/"), (Lost, fate)]);
    }
}

#[test]
fn wrong_link_counts() {
    plant(|forge| forge.edit(BIG, |file| file.nlink = 1), &[(LinkCount, "901 has a link count of 1")]);
    plant(|forge| forge.edit(INNER, |dir| dir.nlink = 3), &[(LinkCount, "256 has a link count of 3")]);
    plant(
        |forge| forge.commit([(Key::stamp(OUTER, Slot(0)), None)]),
        &[(LinkCount, "900 has a link count of 2, and should have 3")],
    );
}

#[test]
fn entries_and_inodes_that_disagree() {
    plant(
        |forge| forge.commit([(Key::entry(OUTER, b"ghost"), entry(Ino(999), Regular))]),
        &[(Name, "entry \"ghost\" of directory 900 dangles: inode 999")],
    );
    plant(
        |forge| forge.commit([(Key::entry(INNER, b"f301"), entry(FILE, Symlink))]),
        &[(Name, "inode 301 is no Symlink"), (Name, "no such entry for a Regular")],
    );
    plant(
        |forge| forge.commit([(Key::entry(OUTER, b"again"), None)]),
        &[(Name, "inode 901 is named \"again\"")],
    );
    plant(
        |forge| forge.commit([(Key::entry(OUTER, b"back"), entry(UNLINKED, Regular))]),
        &[(Name, "\"back\" of directory 900 dangles")],
    );
}

fn rename(forge: &mut Forge, ino: Ino, file_type: shoal_format::inode::FileType, to: (Ino, &str)) {
    let mut from = None;
    forge.edit(ino, |inode| {
        from = Some(Key::entry(inode.parent, &inode.name));
        (inode.parent, inode.name) = (to.0, to.1.as_bytes().into());
    });
    forge.commit([(from.unwrap(), None), (Key::entry(to.0, to.1.as_bytes()), entry(ino, file_type))]);
}

#[test]
fn names_where_none_can_be() {
    plant(|forge| rename(forge, FILE, Regular, (BIG, "x")), &[(Inode, "901/Entry/x is under a Regular")]);
    plant(|forge| rename(forge, FILE, Regular, (Ino(999), "x")), &[(Inode, "999/Entry/x has no inode")]);
    plant(|forge| rename(forge, FILE, Regular, (OUTER, "a/b")), &[(Structure, "900/Entry/a/b")]);
}

#[test]
fn a_directory_moved_into_its_own_child() {
    let move_outer = |forge: &mut Forge| {
        rename(forge, OUTER, Directory, (INNER, "outer"));
        forge.edit(Ino::ROOT, |root| root.nlink = 2);
        forge.edit(INNER, |dir| dir.nlink = 3);
        // The way up from here leads into the loop, and never back.
        let mut below = shoal_format::inode::Inode::new(Directory, 0o755, Default::default());
        (below.parent, below.name) = (OUTER, b"below"[..].into());
        let below = (Key::inode(Ino(2)), Some(below.encode()));
        forge.commit([below, (Key::entry(OUTER, b"below"), entry(Ino(2), Directory))]);
        forge.edit(OUTER, |dir| dir.nlink = 3);
    };
    plant(move_outer, &[(Loop, "directory 256 is its own ancestor, in a loop of 2")]);
}

#[test]
fn orphans_that_nobody_keeps() {
    plant(|forge| forge.commit([(Key::orphan(MEMBER, TRIMMED), None)]), &[(Orphan, "inode 903")]);
    let close = |has_orphans| {
        move |forge: &mut Forge| _ = forge.state.apply(&Record::Closed { who: MEMBER, has_orphans }).unwrap()
    };
    plant(close(true), &[]);
    plant(close(false), &[(Orphan, "inode 902"), (Orphan, "inode 903")]);
}

#[test]
fn inodes_that_disagree_with_their_data() {
    let resize = |size| move |forge: &mut Forge| forge.edit(BIG, |file| file.size = size);
    plant(resize(SECTOR + 4), &[(Inode, "inode 901 has more than zeros past its end")]);
    plant(resize(SECTOR), &[(Inode, "inode 901 has a sector at 4096, past its size")]);
    plant(|forge| forge.edit(FILE, |file| file.size = 4), &[(Inode, "301 has 5 bytes inline")]);
    plant(
        |forge| forge.edit(BIG, |file| file.inline = vec![1].into()),
        &[(Inode, "both inline data and spans")],
    );
    plant(
        |forge| forge.commit([(Key::span(BIG, 1), Some(Span::default().encode()))]),
        &[(Inode, "is empty")],
    );
    let stray = |forge: &mut Forge| {
        let sector = forge.sector(b"x");
        forge.commit([(Key::span(Ino(999), 0), span(&[sector]))]);
    };
    plant(stray, &[(Inode, "has no inode")]);
}

#[test]
fn inodes_that_disagree_with_their_attributes() {
    plant(|forge| forge.edit(BIG, |file| file.spilled_names = 0), &[(Inode, "bytes of attribute names")]);
    plant(
        |forge| forge.edit(BIG, |file| file.xattrs.insert(b"user.tag.size", b"small")),
        &[(Inode, "user.tag.size twice"), (Tag, "lacks tag size=small of inode 901")],
    );
}

#[test]
fn inodes_that_cannot_be() {
    plant(|forge| forge.state.accounts.next_ino = TRIMMED, &[(Inode, "inode 903 was never given out")]);
    plant(|forge| forge.commit([(Key::inode(Ino::ROOT), None)]), &[(Inode, "the root directory is missing")]);
    plant(|forge| forge.commit([(Key::inode(Ino(999)), Some(vec![255]))]), &[(Structure, "malformed inode")]);
    plant(|forge| forge.commit([(Key::open(FILE), Some(Vec::new()))]), &[(Structure, "301/Open/")]);
}

#[test]
fn totals_or_a_label_that_are_wrong() {
    let twice = |forge: &mut Forge| {
        let inode = forge.get(&Key::inode(FILE));
        forge.state.features.totals_mut().unwrap().sums.add_change(FILE, None, inode.as_deref());
    };
    plant(twice, &[(Ledger, "the totals of user 0 under directory 1 are off by 1 files, 0 directories")]);
    plant(
        |forge| forge.edit(FILE, |inode| inode.label.tree = OUTER),
        &[(Inode, "inode 301 counts towards the quota of directory")],
    );
}
