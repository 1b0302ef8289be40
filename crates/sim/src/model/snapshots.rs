//! What each snapshot must hold: all that was done before it was asked for and hasn't been lost, and of what was done
//! since, whole commits. Which those are is taken from its image.

use shoal_format::accounts::Accounts;

use super::{Fate, Model, Moment, Tree, Verdict, ensure};

pub struct Snapshot {
    began: Moment,
    /// `None` while a call to make or delete it hasn't returned.
    exists: Option<bool>,
    /// From when it was first read.
    tree: Option<Tree>,
}

impl Model {
    pub fn has_had_snapshots(&self) -> bool {
        !self.snapshots.is_empty()
    }

    /// Gives a name that no other has had.
    pub fn begin_snapshot(&mut self) -> String {
        let (name, began) = (format!("snapshot {}", self.snapshots.len()), self.now());
        self.snapshots.insert(name.clone(), Snapshot { began, exists: None, tree: None });
        name
    }

    pub fn note_snapshot(&mut self, name: &str, exists: Option<bool>) {
        self.snapshots.get_mut(name).expect("it has begun").exists = exists;
    }

    /// For a list that was asked for while no snapshot was being made or deleted by a live node.
    pub fn listed_snapshots(&self, names: &[String]) -> Verdict {
        ensure!(names.iter().all(|name| self.snapshots.contains_key(name)), "nobody made some of {names:?}");
        for (name, Snapshot { exists, .. }) in &self.snapshots {
            ensure!(
                exists.is_none_or(|exists| exists == names.contains(name)),
                "{names:?} are wrong about {name}"
            );
        }
        Ok(())
    }

    pub fn tree_of_snapshot(&mut self, name: &str, image: &Accounts) -> Tree {
        let snapshot = self.snapshots.get_mut(name).expect("it has begun");
        let build = || {
            let mut tree = Tree::default();
            for change in self.history.iter().filter(|change| change.fate != Fate::Lost) {
                let is_committed = match image.members.get(&change.who) {
                    Some(member) => change.commit.is_some_and(|commit| commit <= member.counter),
                    None => change.who < image.next_incarnation,
                };
                if is_committed || change.done < snapshot.began {
                    tree.apply(&change.op, change.new);
                }
            }
            tree
        };
        snapshot.tree.get_or_insert_with(build).clone()
    }
}
