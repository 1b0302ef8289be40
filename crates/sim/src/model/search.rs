//! What a search may give.
//!
//! It takes no locks, so it may see each file as it was at any time from the last change that it is
//! bound to see: one that was synced, or made by its own node, before it began. Each condition
//! may be judged by another of those versions. It must give a file that matches whichever they are,
//! and may give none that can't.
//!
//! But a path keeps the order of the calls: it has no directory in a place that it got only after a name further down was gone.
//! And a search is bound to see some changes that aren't synced: see `order`.

use std::collections::BTreeSet;

use shoal_format::{Filter, Ino, Tag};
use shoal_node::{FileType, Hit, Query};

use super::{Fate, Model, Moment, NodeId, Place, Verdict, ensure};

pub(super) const READ: u16 = 4;
/// A directory must be both listed and searched.
pub(super) const ENTER: u16 = 5;
const NEVER: Moment = Moment(u64::MAX);

/// All that a search cares about in a file, as one change left it.
#[derive(Debug)]
pub struct Version {
    pub(super) change: usize,
    pub(super) names: BTreeSet<Place>,
    /// When the call began that last changed those.
    moved: Moment,
    tags: Vec<Tag>,
    pub(super) kind: FileType,
    pub(super) mode: u16,
    uid: u32,
}

struct Searcher<'a> {
    model: &'a Model,
    by: NodeId,
    began: Moment,
    query: &'a Query,
}

impl Model {
    /// For the change that is about to be added to the history.
    pub(super) fn add_version(&mut self, ino: Ino, began: Moment) {
        let (file, change) = (&self.tree.files[&ino], self.history.len());
        let (names, tags) = (file.names.clone(), file.tags().collect());
        let versions = self.versions.entry(ino).or_default();
        let moved = versions.last().map(|last| if last.names == names { last.moved } else { began });
        versions.push(Version {
            moved: moved.unwrap_or_default(),
            change,
            names,
            tags,
            kind: file.kind,
            mode: file.mode,
            uid: file.uid,
        });
    }

    /// Judges the hits so far. Unless they are `complete`, only up to the last of them.
    pub fn searched(
        &self,
        by: NodeId,
        began: Moment,
        query: &Query,
        hits: &[Hit],
        complete: bool,
    ) -> Verdict {
        let searcher = Searcher { model: self, by, began, query };
        let (found, limit) = (hits.len() as u64, query.limit.unwrap_or(u64::MAX));
        ensure!(found <= limit && hits.is_sorted_by(|a, b| a.ino < b.ino), "{query:?} gave {hits:?}");
        for Hit { ino, path, .. } in hits {
            let path = String::from_utf8_lossy(path);
            let is_right = searcher.may_find(*ino, Some(&*path).filter(|_| query.paths));
            ensure!(is_right, "{query:?} gave {ino} as {path:?}, which was {:?}", searcher.versions(*ino));
        }
        let covered =
            if complete && found < limit { Ino(u64::MAX) } else { hits.last().map_or(Ino(0), |h| h.ino) };
        for (&ino, _) in self.versions.range(..covered) {
            let is_right = hits.binary_search_by_key(&ino, |hit| hit.ino).is_ok() || !searcher.must_find(ino);
            ensure!(is_right, "{query:?} missed {ino}, which was {:?}", searcher.versions(ino));
        }
        Ok(())
    }
}

impl Searcher<'_> {
    /// Those that it may see, newest first. `None` is the time before the file was made.
    fn versions(&self, ino: Ino) -> Vec<Option<&Version>> {
        let mut visible = Vec::new();
        for version in self.model.versions.get(&ino).into_iter().flatten().rev() {
            let change = &self.model.history[version.change];
            let is_own = change.by == self.by;
            visible.extend((is_own || change.fate != Fate::Lost).then_some(Some(version)));
            match change.fate {
                Fate::Lost => {}
                Fate::DurableSince(moment) if moment < self.began => return visible,
                _ if is_own && change.done < self.began => return visible,
                _ => {}
            }
        }
        visible.push(None);
        visible
    }

    /// When a name that the file has in `version` was taken away for good.
    fn end_of(&self, ino: Ino, version: &Version, name: &Place) -> Moment {
        let (all, history) = (self.model.versions[&ino].iter().rev(), &self.model.history);
        let later = all
            .take_while(|it| it.change > version.change)
            .filter(|it| history[it.change].fate != Fate::Lost);
        later.take_while(|it| !it.names.contains(name)).last().map_or(NEVER, |it| history[it.change].done)
    }

    fn permits(&self, version: &Version, wanted: u16) -> bool {
        let uid = self.query.caller.uid;
        uid == 0 || (version.mode >> if uid == version.uid { 6 } else { 0 }) & wanted == wanted
    }

    /// Whether some choice of a version for each condition makes `filter` come out so.
    fn may_be(outcome: bool, filter: &Filter, versions: &[Option<&Version>]) -> bool {
        let may_be = |filter| Self::may_be(outcome, filter, versions);
        match (filter, outcome) {
            (Filter::Is(condition), _) => versions.iter().any(|version| {
                let mut tags = version.iter().flat_map(|version| &version.tags);
                tags.any(|tag| condition.accepts(tag.as_bytes())) == outcome
            }),
            (Filter::Not(filter), _) => Self::may_be(!outcome, filter, versions),
            (Filter::All(filters), true) | (Filter::Any(filters), false) => filters.iter().all(may_be),
            (Filter::All(filters), false) | (Filter::Any(filters), true) => filters.iter().any(may_be),
        }
    }

    /// Whether a search that needs no tag would consider it.
    fn is_candidate(&self, version: &Version) -> bool {
        let is_named = |tag: &Tag| self.query.filter.conditions().iter().any(|it| it.key() == tag.key());
        !version.names.is_empty() && (version.kind == FileType::Regular || version.tags.iter().any(is_named))
    }

    fn may_find(&self, ino: Ino, path: Option<&str>) -> bool {
        let versions = self.versions(ino);
        Self::may_be(true, &self.query.filter, &versions)
            && versions.iter().flatten().any(|version| self.is_candidate(version))
            && self.may_reach(ino, READ, path, self.query.under, NEVER, &mut BTreeSet::new())
    }

    /// Whether some versions of it and the directories above let the caller get to it, by `path` and
    /// through `via` if those are given. The rest of the path lasted `until` then.
    fn may_reach(
        &self,
        ino: Ino,
        wanted: u16,
        path: Option<&str>,
        via: Option<Ino>,
        until: Moment,
        tried: &mut BTreeSet<(Ino, Option<Ino>, Moment)>,
    ) -> bool {
        if ino == Ino::ROOT || ino == self.query.top {
            let is_open = |version: &&Version| wanted == ENTER && self.permits(version, ENTER);
            return ino == self.query.top
                && path.is_none_or(str::is_empty)
                && via.is_none()
                && (ino == Ino::ROOT || self.versions(ino).iter().flatten().any(is_open));
        }
        let (above, last) = path.map(|path| path.rsplit_once('/').unwrap_or(("", path))).unzip();
        let versions =
            self.versions(ino).into_iter().flatten().filter(|version| self.permits(version, wanted));
        let names =
            versions.filter(|it| it.moved < until).flat_map(|it| it.names.iter().map(move |name| (it, name)));
        let names = names.filter(|(_, (_, name))| last.is_none_or(|last| last == name));
        let dirs =
            BTreeSet::from_iter(names.map(|(it, name)| (name.0, until.min(self.end_of(ino, it, name)))));
        dirs.into_iter().any(|(dir, until)| {
            let via = via.filter(|via| *via != dir);
            (path.is_some() || tried.insert((dir, via, until)))
                && self.may_reach(dir, ENTER, above, via, until, tried)
        })
    }

    fn must_find(&self, ino: Ino) -> bool {
        let (versions, Query { filter, top, under, caller, .. }) = (self.versions(ino), self.query);
        !Self::may_be(false, filter, &versions)
            && (filter.is_anchored() || versions.iter().all(|v| v.is_some_and(|v| self.is_candidate(v))))
            && (caller.uid == 0 && *top == Ino::ROOT && under.is_none()
                || self.must_reach(ino, READ, *under, NEVER, &[]))
    }

    /// Whether the caller can get to it, through `via` if given, whichever versions it sees.
    fn must_reach(&self, ino: Ino, wanted: u16, via: Option<Ino>, until: Moment, below: &[Ino]) -> bool {
        if ino == Ino::ROOT || ino == self.query.top {
            let is_open = |version: &Version| wanted == ENTER && self.permits(version, ENTER);
            return ino == self.query.top
                && via.is_none()
                && (ino == Ino::ROOT || self.versions(ino).into_iter().all(|v| v.is_some_and(is_open)));
        }
        let way = [below, &[ino]].concat();
        let is_open = |version: &Version| {
            let leads_there = |name @ (dir, _): &Place| {
                let until = until.min(self.end_of(ino, version, name));
                self.must_reach(*dir, ENTER, via.filter(|via| via != dir), until, &way)
            };
            version.moved > until || self.permits(version, wanted) && version.names.iter().any(leads_there)
        };
        !below.contains(&ino) && self.versions(ino).into_iter().all(|v| v.is_some_and(is_open))
    }
}
