//! Who has committed how much in this term. It is only for operators.

use std::collections::BTreeMap;

use shoal_format::Incarnation;
use shoal_format::record::{Commit, Record};
use shoal_format::status::Committed;

#[derive(Default)]
pub struct Tally {
    pub all: Committed,
    pub by_member: BTreeMap<Incarnation, Committed>,
}

impl Tally {
    pub fn count(&mut self, record: &Record) {
        match record {
            Record::Committed { by, commit } => {
                add(&mut self.all, commit);
                add(self.by_member.entry(*by).or_default(), commit);
            }
            Record::Closed { who, .. } | Record::Away { who, .. } => _ = self.by_member.remove(who),
            _ => {}
        }
    }
}

/// The figures are a peer's word, so they may overflow.
fn add(sum: &mut Committed, Commit { run, chunk, data, inodes, .. }: &Commit) {
    sum.commits += 1;
    sum.inodes = sum.inodes.wrapping_add(*inodes);
    sum.tag_entries = sum.tag_entries.wrapping_add(chunk.as_ref().map_or(0, |chunk| chunk.segment.entries));
    sum.item_bytes = sum.item_bytes.wrapping_add(run.as_ref().map_or(0, |run| run.item_bytes()));
    sum.data_bytes = sum.data_bytes.wrapping_add(data.bytes());
}
