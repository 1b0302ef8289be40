//! Checks one segment of a sorted file, and states what its entries say.

use shoal_disk::{Caching, Result};
use shoal_format::catalog::{Part, Segment, SortedFile};
use shoal_format::ledger::TagHash;
use shoal_format::tag::Change;
use shoal_format::{Ino, Ledger, Malformed, Tag, postings};

use crate::balance::Fact;
use crate::pass::Subject;
use crate::report::{demand, found};
use crate::space::Owner;
use crate::tally::Tally;
use crate::walk::{Bounds, Tree, Walk};

pub async fn check_segment(
    subject: &Subject,
    file: &SortedFile,
    is_input: bool,
    segment: &Segment,
    tally: &mut Tally,
) -> Result<()> {
    let (owner, Part { root, first, last }) = (Owner::SortedFile(file.first, file.last), &segment.part);
    segment.space.iter().for_each(|extent| tally.claim(extent, owner));
    let tree = Tree { root: Some(*root), owner, space: Some(&segment.space) };
    let mut walk = Walk::new(&subject.volume, tree, Bounds::default(), Caching::Skip);

    let (mut entries, mut removals, mut ledger) = (0, 0, Ledger::default());
    let (mut list, mut position, mut previous) = (Vec::new(), Vec::new(), Vec::new());
    while let Some((key, value)) = walk.next(Some(tally)).await? {
        let tag = match decode(key, value, &mut list) {
            Ok(tag) => tag,
            Err(why) => {
                found!(tally.problems, Structure, "{owner} has a {why} at {}", key.escape_ascii());
                continue;
            }
        };
        postings::encode_key(tag, list[0].0, &mut position);
        let in_order = position > previous && *key <= *last.0;
        demand!(
            tally.problems,
            in_order,
            Structure,
            "{owner} has a list out of order at {}",
            key.escape_ascii()
        );
        key.clone_into(&mut previous);
        entries += list.len() as u64;
        removals += list.iter().filter(|(_, change)| *change == Change::Removed).count() as u64;

        // Entries before `first` have moved on to the output of a compaction, and count there.
        let moved = list.partition_point(|(ino, _)| {
            postings::encode_key(tag, *ino, &mut position);
            *position < *first.0
        });
        let hash = TagHash::of(tag);
        for &(ino, change) in &list[moved..] {
            tally.state(&Fact::Tag { ino, tag }, change.weight());
            ledger += Ledger::of_tag(hash, ino, change);
        }
    }
    demand!(
        tally.problems,
        (entries, removals) == (segment.entries, segment.removals),
        Ledger,
        "the segment at {root:?} of {owner} has {entries} entries and {removals} removals, not {} and {}",
        segment.entries,
        segment.removals
    );
    *tally.totals.entries.entry((file.first, is_input)).or_default() += ledger;
    Ok(())
}

/// Gives the item's tag, and leaves its entries, of which there is at least one, in `list`.
fn decode<'k>(
    key: &'k [u8],
    value: Option<&[u8]>,
    list: &mut Vec<(Ino, Change)>,
) -> Result<&'k [u8], Malformed> {
    let (tag, last) = postings::decode_key(key)?;
    if tag != Tag::NAMELESS.as_bytes() {
        Tag::vet(tag).map_err(|_| Malformed("tag"))?;
    }
    postings::decode(last, value.ok_or(Malformed("list: a tombstone"))?, list)?;
    Ok(tag)
}
