//! What every answer must be. It is told of each call as it starts and ends, and of nothing that is
//! on the disk.
//!
//! - **Coherence and P2.** There is one `tree`, for all nodes. A change takes effect in it at the
//!   moment when its call returns, synced or not. Any other answer, an error too, must be one that the
//!   tree would have given at some moment during the call.
//! - **P1.** When an incarnation is closed, the changes after its last commit are taken out of the
//!   history, and the tree is made again from the rest. So what survives is a prefix of whole
//!   operations. No synced change may be among those taken, and no sync may vouch for one later.
//!   The same goes for one that forfeits locks, unless it comes back: see `limbo`.
//! - **P3 and P5.** See `search`.
//!
//! Which commit holds which changes is taken from the cluster's own word, in [`Milestone`]s. That
//! only saves trying every prefix: if the word is false, the answers that follow don't fit.

mod contents;
mod file_locks;
mod limbo;
mod op;
mod order;
mod search;
mod snapshots;
mod tree;

use std::collections::{BTreeMap, BTreeSet};

use shoal_env::Milestone;
use shoal_format::{Incarnation, Ino};
use shoal_node::{Aim, Error, FileLock};

pub use self::contents::Blob;
pub use self::op::{Answer, Facts, Op, Place};
use self::search::Version;
pub use self::tree::{File, Tree};

/// A broken promise, in words.
pub type Verdict = Result<(), String>;

/// One node's process, through all its incarnations.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct NodeId(usize);

/// Orders what the model is told.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

#[derive(Default)]
pub struct Model {
    pub tree: Tree,
    /// Whether the workload takes so much that the volume may be full.
    pub may_be_full: bool,
    pub has_quotas: bool,
    /// Those that an operator has ordered out.
    pub evicted: BTreeSet<Incarnation>,
    /// Every file that was ever made, even if that was then lost, and by whom.
    pub made: Vec<(Ino, NodeId)>,
    history: Vec<Change>,
    versions: BTreeMap<Ino, Vec<Version>>,
    nodes: Vec<Node>,
    closed: BTreeSet<Incarnation>,
    limbos: BTreeMap<Incarnation, limbo::Limbo>,
    file_locks: Vec<(Incarnation, FileLock)>,
    calls: BTreeMap<Moment, Call>,
    snapshots: BTreeMap<String, snapshots::Snapshot>,
    now: Moment,
    /// Set by [`Milestone::TookEffect`], for whoever is polling that call.
    pub took_effect: bool,
}

struct Change {
    op: Op,
    new: Ino,
    by: NodeId,
    began: Moment,
    done: Moment,
    who: Incarnation,
    commit: Option<u64>,
    fate: Fate,
    placing: order::Placing,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Open,
    DurableSince(Moment),
    Lost,
}

#[derive(Default)]
struct Node {
    who: Incarnation,
    has_lost: bool,
    /// How often it has each file open, and whether no fence has come between.
    opens: BTreeMap<Ino, (u32, bool)>,
}

/// A call that is under way, and all that it could rightly have given so far.
#[derive(Clone)]
struct Call {
    by: NodeId,
    op: Op,
    answers: Vec<Answer>,
    errors: Vec<Error>,
    /// For a path: after how many names it may have come to which inode.
    reached: BTreeSet<(usize, Ino)>,
}

impl Call {
    fn look(&mut self, tree: &Tree, node: &Node) {
        if let Op::Follow { .. } = self.op {
            return self.follow(tree);
        }
        let mut errors = tree.refusals(&self.op);
        if errors.is_empty() && !self.op.is_change() && !node.has_lost {
            let answer = tree.answer(&self.op);
            if self.answers.last() != Some(&answer) {
                self.answers.push(answer);
            }
        }
        let is_kept = |ino| tree.is_named(ino) || node.opens.get(&ino).is_some_and(|(_, is_sure)| *is_sure);
        errors.extend(self.op.subject().filter(|ino| !is_kept(*ino)).map(|_| Error::Stale));
        errors.retain(|error| !self.errors.contains(error));
        self.errors.extend(errors);
    }

    /// Goes on from wherever the call may have come to so far.
    fn follow(&mut self, tree: &Tree) {
        let Op::Follow { from, ref names, aim } = self.op else { return };
        let followed = names.len() - usize::from(aim.changes_name());
        let at_depth = |reached: &BTreeSet<(usize, Ino)>, depth| {
            Vec::from_iter(reached.iter().filter(|(steps, _)| *steps == depth).map(|(_, ino)| *ino))
        };
        self.reached.insert((0, from));
        for (depth, name) in names[..followed].iter().enumerate() {
            let must_be_dir = depth + 1 < names.len() || aim == Aim::Pass;
            for dir in at_depth(&self.reached, depth) {
                let error = match tree.at(&(dir, name.clone())) {
                    None => Error::NotFound,
                    Some(ino) if must_be_dir && !tree.files[&ino].is_dir() => Error::NotDir,
                    Some(ino) => {
                        self.reached.insert((depth + 1, ino));
                        continue;
                    }
                };
                if !self.errors.contains(&error) {
                    self.errors.push(error);
                }
            }
        }
        self.answers = at_depth(&self.reached, followed).into_iter().map(Answer::Ino).collect();
    }
}

macro_rules! ensure {
    ($condition:expr, $($why:tt)+) => {
        if !$condition {
            return Err(format!($($why)+));
        }
    };
}
use ensure;

impl Model {
    pub fn add_node(&mut self) -> NodeId {
        self.nodes.push(Node::default());
        NodeId(self.nodes.len() - 1)
    }

    pub fn now(&mut self) -> Moment {
        self.now.0 += 1;
        self.now
    }

    pub fn begin(&mut self, by: NodeId, op: Op) -> Moment {
        let mut call = Call { by, op, answers: Vec::new(), errors: Vec::new(), reached: BTreeSet::new() };
        let began = self.now();
        for limbo in self.limbos.values_mut() {
            limbo.calls.entry(began).or_insert(call.clone()).look(&limbo.tree, &self.nodes[by.0]);
        }
        call.look(&self.tree, &self.nodes[by.0]);
        self.calls.insert(began, call);
        began
    }

    /// A whole call that went through a ring.
    pub fn call_past_kernel(&mut self, by: NodeId, op: &Op, outcome: Result<&Answer, &Error>) -> Verdict {
        let began = self.begin(by, op.clone());
        self.end(began, outcome)
    }

    /// A call that is given up must have changed nothing.
    pub fn abandon(&mut self, began: Moment) {
        self.calls.remove(&began);
        self.limbos.values_mut().for_each(|limbo| _ = limbo.calls.remove(&began));
    }

    /// For a change that has taken effect before its call returns. Gives what that must answer.
    pub fn end_early(&mut self, began: Moment) -> Result<Answer, String> {
        let linked =
            if let Op::Link { ino, .. } = self.calls[&began].op { self.tree.facts(ino) } else { None };
        let due =
            linked.map_or(Answer::Done, |facts| Answer::Facts(Facts { nlink: facts.nlink + 1, ..facts }));
        self.end(began, Ok(&due)).map(|()| due)
    }

    pub fn end(&mut self, began: Moment, outcome: Result<&Answer, &Error>) -> Verdict {
        let Call { by, op, answers, errors, .. } = self.calls.remove(&began).expect("it has begun");
        if outcome.err().is_none_or(|error| errors.contains(error) || matches!(error, Error::Invalid(_))) {
            self.limbos.values_mut().for_each(|limbo| limbo.judge(began, outcome));
        }
        self.abandon(began);
        let got = match outcome {
            Ok(got) => got,
            Err(Error::NoSpace) if self.may_be_full && op.is_change() => return Ok(()),
            Err(Error::OtherTree) if self.has_quotas && matches!(op, Op::Link { .. } | Op::Rename { .. }) => {
                return Ok(());
            }
            Err(Error::Invalid(_)) if errors.contains(&tree::INVALID) => return Ok(()),
            Err(error) if errors.contains(error) => return Ok(()),
            Err(error) => {
                let expected = |why| format!("{op:?} {why}; expected {answers:?} or {errors:?}");
                return self.failed(by, error).map_err(expected);
            }
        };
        if op.is_change() {
            self.change(by, began, &op, got)?;
        } else {
            let is_right = op.is_right(&answers, got);
            ensure!(is_right, "{op:?} gave {got:?}; expected {answers:?} or {errors:?}");
        }
        if let (&Op::Open(ino), _)
        | (Op::Create { open: true, .. } | Op::CreateUnnamed { .. }, &Answer::Facts(Facts { ino, .. })) =
            (&op, got)
        {
            let (count, is_sure) = self.nodes[by.0].opens.entry(ino).or_default();
            *count += 1;
            *is_sure |= *count == 1 || self.tree.is_named(ino);
        }
        Ok(())
    }

    /// Judges an error that has nothing to do with the call that gave it.
    pub fn failed(&self, by: NodeId, error: &Error) -> Verdict {
        let who = self.nodes[by.0].who;
        ensure!(
            matches!(error, Error::Lost | Error::LocksLost) && self.closed.contains(&who)
                || *error == Error::Evicted && self.evicted.contains(&who),
            "failed with {error:?}"
        );
        Ok(())
    }

    pub fn close(&mut self, by: NodeId, ino: Ino) {
        let opens = &mut self.nodes[by.0].opens;
        opens.entry(ino).and_modify(|(count, _)| *count -= 1);
        opens.retain(|_, (count, _)| *count > 0);
        self.look_again();
    }

    /// A sync that was called at `began` has succeeded.
    pub fn synced(&mut self, by: NodeId, began: Moment) -> Verdict {
        let now = self.now();
        for change in self.history.iter_mut().filter(|change| change.by == by && change.done < began) {
            ensure!(change.fate != Fate::Lost, "a sync vouched for {:?}, which is lost", change.op);
            if change.fate == Fate::Open {
                change.fate = Fate::DurableSince(now);
            }
        }
        Ok(())
    }

    /// Whether it is known of every change if it will last.
    pub fn is_settled(&self) -> bool {
        self.history.iter().all(|change| change.fate != Fate::Open)
    }

    pub fn lost_changes(&self) -> usize {
        self.history.iter().filter(|change| change.fate == Fate::Lost).count()
    }

    /// `from` is the node that says so, if a node does.
    pub fn witness(&mut self, from: Option<NodeId>, milestone: Milestone) -> Verdict {
        match (from, milestone) {
            (Some(node), Milestone::Became(who)) => {
                let node = &mut self.nodes[node.0];
                ensure!(!node.has_lost || who == node.who, "a node that lost changes has joined again");
                node.who = who;
            }
            (Some(node), Milestone::Froze { counter }) => {
                let own = self.history.iter_mut().rev().filter(|change| change.by == node);
                own.take_while(|change| change.commit.is_none())
                    .for_each(|change| change.commit = Some(counter));
            }
            (_, Milestone::Closed { who, counter }) if self.closed.insert(who) => self.fence(who, counter)?,
            (_, Milestone::Forfeiting { who, counter }) if !self.closed.contains(&who) => {
                self.begin_limbo(who, counter)?
            }
            (_, Milestone::TookEffect) => self.took_effect = true,
            (_, Milestone::Restored(who)) => self.restore(who)?,
            _ => {}
        }
        Ok(())
    }

    fn change(&mut self, by: NodeId, began: Moment, op: &Op, got: &Answer) -> Verdict {
        let (refusals, who) = (self.tree.refusals(op), self.nodes[by.0].who);
        ensure!(refusals.is_empty(), "{op:?} succeeded; expected {refusals:?}");
        ensure!(!self.closed.contains(&who), "{op:?} succeeded after incarnation {who} was closed");
        ensure!(!self.limbos.contains_key(&who), "{op:?} succeeded while incarnation {who} was forfeiting");
        let new = if let Answer::Facts(facts) = got { facts.ino } else { Ino::VOLUME };
        if matches!(op, Op::Create { .. } | Op::CreateUnnamed { .. }) {
            ensure!(!self.versions.contains_key(&new), "{op:?} gave inode {new} a second time");
            self.made.push((new, by));
        }
        let names = self.names_before(op);
        let touched = self.tree.apply(op, new);
        let placing = self.placing(op, began, names);
        if let Answer::Facts(facts) = got {
            let expected = self.tree.facts(touched[0]);
            ensure!(expected == Some(*facts), "{op:?} gave {facts:?}; expected {expected:?}");
        }
        if !touched.is_empty() {
            touched.into_iter().for_each(|ino| self.add_version(ino, began));
            let done = self.now();
            self.history.push(Change {
                op: op.clone(),
                new,
                by,
                began,
                done,
                who,
                commit: None,
                fate: Fate::Open,
                placing,
            });
        }
        self.look_again();
        Ok(())
    }

    fn fence(&mut self, who: Incarnation, last_commit: u64) -> Verdict {
        if self.limbos.remove(&who).is_none() {
            self.take_out(who, last_commit)?;
        }
        for change in self.history.iter().filter(|change| change.who == who && change.fate == Fate::Lost) {
            ensure!(
                change.commit.is_none_or(|it| it > last_commit),
                "{:?} was committed in limbo",
                change.op
            );
            self.nodes[change.by.0].has_lost = true;
        }
        for node in self.nodes.iter_mut().filter(|node| node.who == who) {
            node.opens.values_mut().for_each(|(_, is_sure)| *is_sure = false);
        }
        self.rebuild(who)
    }

    fn take_out(&mut self, who: Incarnation, last_commit: u64) -> Verdict {
        let now = self.now();
        for change in self.history.iter_mut().filter(|change| change.who == who) {
            if change.commit.is_none_or(|commit| commit > last_commit) {
                ensure!(change.fate == Fate::Open, "{:?} was synced, and is lost", change.op);
                tracing::debug!("lost: {:?}", change.op);
                change.fate = Fate::Lost;
            } else if change.fate == Fate::Open {
                change.fate = Fate::DurableSince(now);
            }
        }
        Ok(())
    }

    /// For when changes of `cause` have been taken out, or put back.
    fn rebuild(&mut self, cause: Incarnation) -> Verdict {
        let build = |with: Option<Incarnation>| {
            let mut tree = Tree::default();
            for Change { op, new, .. } in
                self.history.iter().filter(|it| it.fate != Fate::Lost || Some(it.who) == with)
            {
                ensure!(
                    tree.refusals(op).is_empty(),
                    "{op:?} doesn't go with what incarnation {cause} has lost or kept"
                );
                tree.apply(op, *new);
            }
            Ok(tree)
        };
        self.tree = build(None)?;
        for (who, limbo) in &mut self.limbos {
            match build(Some(*who)) {
                Ok(tree) => limbo.tree = tree,
                Err(objection) => _ = limbo.objection.get_or_insert(objection),
            }
        }
        self.look_again();
        Ok(())
    }

    fn look_again(&mut self) {
        self.calls.values_mut().for_each(|call| call.look(&self.tree, &self.nodes[call.by.0]));
        for limbo::Limbo { tree, calls, .. } in self.limbos.values_mut() {
            calls.values_mut().for_each(|call| call.look(tree, &self.nodes[call.by.0]));
        }
    }
}
