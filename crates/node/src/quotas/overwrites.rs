//! `cp` overwrites a file by emptying it first. That must work even where more is in use than a quota allows.
//!
//! So until it is closed, a truncated file may have its bytes back. But no quota's use then gets beyond what it was
//! before, or could have come to anyway, so bytes that another file has taken meanwhile aren't given twice.

use std::collections::BTreeMap;

use shoal_format::Ino;
use shoal_format::quota::{Quota, Subject};

#[derive(Default)]
pub struct Overwrites(BTreeMap<Subject, Truncated>);

#[derive(Default)]
struct Truncated {
    former_sizes: BTreeMap<Ino, u64>,
    /// Before any of those truncations.
    most_used: i128,
}

impl Overwrites {
    /// For each change of an open file's size, and each quota over it.
    pub(super) fn allows(
        &mut self,
        (subject, quota): (Subject, &Quota),
        ino: Ino,
        from: u64,
        to: u64,
    ) -> bool {
        if to < from {
            let Truncated { former_sizes, most_used } = self.0.entry(subject).or_default();
            former_sizes.entry(ino).and_modify(|size| *size = from.max(*size)).or_insert(from);
            *most_used = quota.used.bytes.max(*most_used);
        }
        let used = quota.used.bytes + i128::from(to) - i128::from(from);
        let is_near_limit =
            quota.limits.bytes.is_none_or(|limit| used <= i128::from(limit) + super::LAST_WRITE);
        self.0.get(&subject).is_some_and(|it| {
            it.former_sizes.get(&ino) >= Some(&to) && (is_near_limit || used <= it.most_used)
        })
    }

    pub fn closed(&mut self, ino: Ino) {
        self.0.retain(|_, it| it.former_sizes.remove(&ino).is_none() || !it.former_sizes.is_empty());
    }
}
