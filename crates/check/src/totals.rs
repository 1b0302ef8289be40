//! Holds the totals by user and by tree, which the commits added up, against the inodes.

use shoal_format::state::State;
use shoal_format::totals::{Amount, Line, Sums};

use crate::report::{Problems, found};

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
