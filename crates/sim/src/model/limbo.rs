//! The uncommitted changes of a node that is forfeiting locks are in *limbo*.
//!
//! Other nodes' answers must be right without them, since the node may never come back. If it does, and keeps them, all
//! those answers must have been right with them too. So each is judged by a second tree as well.

use std::collections::BTreeMap;

use shoal_format::{Incarnation, Ino};
use shoal_node::Error;

use super::{Answer, Call, Fate, Model, Moment, Tree, Verdict};

pub struct Limbo {
    pub(super) tree: Tree,
    pub(super) calls: BTreeMap<Moment, Call>,
    /// The first answer that rules the changes out.
    pub(super) objection: Option<String>,
}

impl Limbo {
    /// For an answer that the tree without the changes would give.
    pub(super) fn judge(&mut self, began: Moment, outcome: Result<&Answer, &Error>) {
        let Call { op, answers, errors, .. } = self.calls.remove(&began).expect("it has begun");
        let fits = match outcome {
            Err(Error::Invalid(_)) => errors.contains(&super::tree::INVALID),
            Err(error) => errors.contains(error),
            Ok(got) if !op.is_change() => op.is_right(&answers, got),
            Ok(_) if !self.tree.refusals(&op).is_empty() => false,
            Ok(Answer::Facts(facts)) => {
                let touched = self.tree.apply(&op, facts.ino);
                self.tree.facts(touched[0]) == Some(*facts)
            }
            Ok(_) => {
                self.tree.apply(&op, Ino::VOLUME);
                true
            }
        };
        if !fits {
            self.objection.get_or_insert_with(|| format!("{op:?} gave {outcome:?}"));
        }
    }
}

impl Model {
    pub(super) fn begin_limbo(&mut self, who: Incarnation, last_commit: u64) -> Verdict {
        self.limbos.insert(who, Limbo { tree: Tree::default(), calls: self.calls.clone(), objection: None });
        self.take_out(who, last_commit)?;
        self.rebuild(who)
    }

    pub(super) fn restore(&mut self, who: Incarnation) -> Verdict {
        let Some(Limbo { calls, objection, .. }) = self.limbos.remove(&who) else { return Ok(()) };
        if let Some(objection) = objection {
            return Err(format!("incarnation {who} has kept its changes, though {objection}"));
        }
        self.calls = calls;
        let lost = self.history.iter_mut().filter(|change| change.who == who && change.fate == Fate::Lost);
        lost.for_each(|change| change.fate = Fate::Open);
        self.rebuild(who)
    }
}
