//! Holds the totals by user and by tree, which the commits added up, against the inodes; and each inode's label against its directory's.

use std::collections::BTreeMap;

use shoal_disk::{Caching, Result};
use shoal_format::inode::Inode;
use shoal_format::quota::Label;
use shoal_format::state::State;
use shoal_format::totals::{Amount, Line, Sums};
use shoal_format::{Ino, Key};

use crate::items::Items;
use crate::pass::Subject;
use crate::report::{Problems, demand, found};

/// The most directories that one job remembers.
const REMEMBERED: usize = 1 << 12;

/// The labels of some directories. `None` for a volume with no trees, where no directory need be read.
pub struct Labels(Option<BTreeMap<Ino, Label>>);

impl Labels {
    pub fn new(state: &State) -> Self {
        let first = state.features.totals().and_then(|totals| totals.sums.iter().next());
        Self(matches!(first, Some((Line::Top { .. } | Line::Relabelling { .. }, _))).then(BTreeMap::new))
    }

    /// For an inode that has a name.
    pub async fn check(
        &mut self,
        subject: &Subject,
        ino: Ino,
        inode: &Inode,
        problems: &mut Problems,
    ) -> Result<()> {
        let (label, dir) = (inode.label, inode.parent);
        let Some(above) = self.of(subject, dir).await? else { return Ok(()) };
        let may_differ = above.relabelling.is_some() || label.straddles && inode.nlink > 1;
        let is_sound = label.top.is_none() || inode.is_dir() && label.tree == ino;
        demand!(
            problems,
            is_sound && (may_differ || label.outer() == above.tree),
            Inode,
            "inode {ino} counts towards the quota of directory {}, and its directory {dir} towards that of {}",
            label.outer(),
            above.tree
        );
        Ok(())
    }

    async fn of(&mut self, subject: &Subject, dir: Ino) -> Result<Option<Label>> {
        let Some(known) = &mut self.0 else { return Ok(Some(Label::PLAIN)) };
        if !known.contains_key(&dir) {
            if known.len() == REMEMBERED {
                known.clear();
            }
            let item = Items::new(subject, Key::inode(dir).only(), Caching::Keep).next(None).await?;
            known.extend(item.and_then(|(_, inode)| Some((dir, Inode::decode(&inode).ok()?.label))));
        }
        Ok(known.get(&dir).copied())
    }
}

/// Totals that say that they aren't exact are yet to be counted.
pub fn compare(state: &State, found: &Sums, problems: &mut Problems) {
    let Some(totals) = state.features.totals().filter(|totals| totals.are_exact) else { return };
    let mut excess = totals.sums.clone();
    excess.subtract(found);
    for (line, Amount { files, directories, bytes }) in excess.iter() {
        match line {
            Line::Held { tree, uid, .. } => found!(
                problems,
                Ledger,
                "the totals of user {uid} under directory {tree} are off by {files} files, {directories} directories and {bytes} bytes"
            ),
            Line::Top { dir, .. } | Line::Relabelling { dir, .. } => {
                found!(problems, Ledger, "the totals disagree with directory {dir} about its quota")
            }
        }
    }
}
