//! Setting and listing quotas, and what `df` shows of them.

use serde::{Deserialize, Serialize};
use shoal_format::Ino;
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::quota::{Label, LimitChange, Limits, Problem, Quota, Subject, Top};
use shoal_format::release::Since;
use shoal_format::totals::{Amount, Request};

use super::Liability;
use super::relabel::Depth;
use crate::ops::{ACCESS_ACL, File};
use crate::state::Core;
use crate::txn::Effect;
use crate::{Caller, Error, Node, Result, Usage};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedQuota {
    pub subject: Subject,
    /// A tree's, as a search would give it.
    pub path: Vec<u8>,
    pub limits: Limits,
    pub used: Amount,
}

impl Core {
    /// Has all nodes commit, and hears how the quotas then stand. A writer names the `subjects` that it is waiting for.
    pub async fn settle_quotas(&self, subjects: Vec<Subject>) -> Result<()> {
        self.sync().await?;
        self.ask_about_totals(Request::Settle { is_urgent: !subjects.is_empty(), subjects: Since(subjects) })
            .await?;
        self.refresh().await
    }

    fn quota(&self, subject: Subject) -> Option<Quota> {
        self.with(|state| state.quotas.table.all.get(&subject).copied()).filter(|quota| !quota.has_ended())
    }
}

impl Node {
    /// Makes, changes or removes a quota. When this returns, that is durable, all that the quota covers has been counted, and
    /// every node with a lease knows.
    pub async fn change_quota(&self, subject: Subject, change: LimitChange) -> Result<()> {
        let core = &self.core;
        match core.ask_about_totals(Request::Ready).await {
            Err(Error::Quota(Problem::Uncounted)) if change == LimitChange::REMOVAL => {}
            ready => drop(ready?),
        }
        core.refresh().await?;
        if change == LimitChange::REMOVAL && core.quota(subject).is_none() {
            return Err(Problem::Missing.into());
        }
        core.with(|state| state.relabeller.failure = None);
        match subject {
            Subject::User(uid) => drop(core.ask_about_totals(Request::LimitUser { uid, change }).await?),
            Subject::Tree(dir) => {
                // This waits for a silent node, which would lose its work if we took its locks.
                core.settle_quotas(Vec::new()).await?;
                self.limit_tree(dir, change).await?
            }
        }
        core.ask_about_totals(Request::Publish).await?;
        let mut has_waited = false;
        while core.refresh().await.map(|()| core.quota(subject))?.is_some_and(|quota| quota.is_filling) {
            core.with(|state| state.relabeller.failure.clone()).map_or(Ok(()), Err)?;
            core.env.sleep(core.settings.heartbeat / 8).await;
            has_waited = true;
        }
        if has_waited { core.ask_about_totals(Request::Publish).await.map(drop) } else { Ok(()) }
    }

    async fn limit_tree(&self, ino: Ino, change: LimitChange) -> Result<()> {
        // It takes a few bytes, and may be wanted because the volume is full.
        let changing = self.core.transact(Effect::Deletes, |txn| {
            let mut dir = File::load_dir(txn, ino, Intent::Write)?;
            let (outer, limits) = (dir.label.outer(), change.applied_to(dir.label.top.map(|top| top.limits)));
            dir.label.top = limits.map(|limits| Top { outer, limits });
            let tree = if limits.is_some() { ino } else { outer };
            if tree != dir.label.tree {
                dir.put_in_tree(txn, tree, Depth::OwnTree);
            }
            txn.liability = Liability::None;
            dir.store(txn)
        });
        changing.await?;
        self.core.sync().await
    }

    /// Those of the trees that the caller can enter from `top`, and its own. A caller that can see the whole volume gets all users'.
    pub async fn quotas(&self, top: Ino, caller: Caller) -> Result<Vec<ListedQuota>> {
        self.core.ask_about_totals(Request::Ready).await?;
        self.core.settle_quotas(Vec::new()).await?;
        let table = self.core.with(|state| state.quotas.table.all.clone());
        let sees_all = top == Ino::ROOT && caller.reads_everything && caller.covered.is_empty();
        let (mut shown, mut trees) = (Vec::new(), Vec::new());
        for subject in table.keys().copied().filter(|subject| !table[subject].has_ended()) {
            match subject {
                Subject::User(uid) => {
                    shown.extend((sees_all || uid == caller.uid).then_some((Vec::new(), subject)))
                }
                Subject::Tree(dir) => trees.push(dir),
            }
        }
        let mut search = self.paths_of(trees, top, caller.clone());
        while let Some(hits) = search.next().await? {
            for hit in hits {
                if self.may_enter(&caller, hit.ino).await? {
                    shown.push((hit.path, Subject::Tree(hit.ino)));
                }
            }
        }
        shown.sort();
        let listed = |(path, subject)| ListedQuota {
            subject,
            path,
            limits: table[&subject].limits,
            used: table[&subject].used,
        };
        Ok(shown.into_iter().map(listed).collect())
    }

    async fn may_enter(&self, caller: &Caller, dir: Ino) -> Result<bool> {
        if caller.reads_everything {
            return Ok(true);
        }
        let judging = self.core.transact(Effect::Reads, |txn| {
            let Some(dir) = File::find(txn, dir, Intent::Pass)? else { return Ok(false) };
            Ok(caller.may_enter(&dir, dir.xattr(txn, ACCESS_ACL)?.as_deref()))
        });
        judging.await
    }

    /// [`Node::usage`], but by the tightest quotas of the trees that a file is in. A caller that can't enter a
    /// tree isn't shown that.
    pub async fn usage_at(&self, ino: Ino, caller: impl FnOnce() -> Caller) -> Result<Usage> {
        let (mut usage, mut tree) = (self.usage().await?, Ino::ROOT);
        let last = self.core.with(|state| state.quotas.table.all.keys().next_back().copied());
        if ino != Ino::ROOT && last > Some(Subject::Tree(Ino::ROOT)) {
            let finding = self.core.transact(Effect::Reads, |txn| File::find(txn, ino, Intent::Pass));
            let label = finding.await?.map_or(Label::PLAIN, |file| file.label);
            let is_shut_out = label.top.is_some() && !self.may_enter(&caller(), ino).await?;
            tree = if is_shut_out { label.outer() } else { label.tree };
        }
        let quotas = self.core.with(|state| {
            let over = state.quotas.table.over(tree, None);
            Vec::from_iter(over.map(|(subject, quota)| state.quotas.with_own(subject, quota)))
        });
        let room = |limit: u64, used: i128| (limit - used.clamp(0, limit.into()) as u64, limit);
        if let Some((left, limit)) =
            quotas.iter().filter_map(|it| Some(room(it.limits.bytes?, it.used.bytes))).min()
        {
            // `df` passes over a file system with no blocks.
            (usage.total_bytes, usage.free_bytes) = (limit.max(SECTOR), left);
            usage.available_bytes = left.min(usage.available_bytes);
        }
        let files = quotas.iter().filter_map(|it| Some(room(it.limits.files?, it.used.files.into())));
        if let Some((left, limit)) = files.min() {
            (usage.inodes, usage.free_inodes) = (limit - left, Some(left));
        }
        Ok(usage)
    }
}
