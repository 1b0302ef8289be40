//! Judges the changes between snapshots by the model's trees.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use futures::stream::BoxStream;
use shoal_format::Ino;
use shoal_node::{Caller, ChangeKind, ChangeQuery, Changed, Result, Until};

use crate::audit::reads_of;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::model::{Op, Tree};

pub type Paths = BTreeMap<Vec<u8>, Ino>;

fn paths_of(tree: &Tree) -> Paths {
    let (mut paths, mut dirs) = (Paths::from([(b".".to_vec(), Ino::ROOT)]), vec![(String::new(), Ino::ROOT)]);
    while let Some((above, dir)) = dirs.pop() {
        for (name, ino) in &tree.files[&dir].entries {
            paths.insert(format!("{above}{name}").into(), *ino);
            dirs.push((format!("{above}{name}/"), *ino));
        }
    }
    paths
}

/// The paths after one round. Panics at a change that doesn't fit, as one that is repeated doesn't.
pub fn apply(mut before: Paths, round: &[Changed]) -> Paths {
    let those = |kind| round.iter().filter(move |change| change.kind == kind);
    for change in those(ChangeKind::Deleted) {
        assert_eq!(before.remove(&change.path), Some(change.ino), "{change:?}");
    }
    let moves =
        BTreeMap::from_iter(round.iter().filter_map(|it| Some((it.old_path.as_deref()?, &it.path[..]))));
    let now = |path: &[u8]| {
        let mut ends = (1..=path.len()).rev().filter(|end| path.get(*end).is_none_or(|byte| *byte == b'/'));
        ends.find_map(|end| Some([moves.get(&path[..end])?, &path[end..]].concat())).unwrap_or(path.to_vec())
    };
    let mut after = Paths::new();
    let created = those(ChangeKind::Created).map(|change| (change.path.clone(), change.ino));
    for (path, ino) in before.iter().map(|(path, ino)| (now(path), *ino)).chain(created) {
        assert_eq!(after.insert(path, ino), None, "another file has the path of {ino}");
    }
    for change in those(ChangeKind::Moved).chain(those(ChangeKind::Modified)) {
        assert_eq!(after.get(&change.path), Some(&change.ino), "{change:?}");
    }
    after
}

impl Client {
    pub fn feed(&self, since: &str, until: Until) -> BoxStream<'static, Result<Vec<Changed>>> {
        let query = ChangeQuery { since: since.into(), until, filter: None, directory_times: false };
        self.node.changes(query, Ino::ROOT, Caller::ROOT)
    }

    pub async fn paths_of_snapshot(&self, cluster: &Cluster, name: &str) -> Result<Paths> {
        Ok(paths_of(&self.tree_of_snapshot(cluster, name).await?))
    }

    pub async fn check_changes(&self, cluster: &Cluster, since: &str, until: &str) -> Result<Vec<Changed>> {
        let (first, second) =
            (self.tree_of_snapshot(cluster, since).await?, self.tree_of_snapshot(cluster, until).await?);
        let changes = self.feed(since, Until::Snapshot(until.into())).try_concat().await?;
        assert!(
            apply(paths_of(&first), &changes) == paths_of(&second),
            "{changes:?} don't lead from {since} to {until}"
        );

        let modified =
            BTreeSet::from_iter(changes.iter().filter(|it| it.kind == ChangeKind::Modified).map(|it| it.ino));
        for (ino, new) in
            second.files.iter().filter(|(ino, it)| !it.names.is_empty() && !modified.contains(ino))
        {
            let Some(old) = first.files.get(ino).filter(|it| !it.names.is_empty()) else { continue };
            let mut reads = reads_of(*ino, new).into_iter().filter(|op| matches!(op, Op::Read { .. }));
            let is_same = (old.mode, old.uid, &old.xattrs) == (new.mode, new.uid, &new.xattrs)
                && reads.all(|op| first.answer(&op) == second.answer(&op));
            assert!(is_same, "{ino} differs between {since} and {until}, and has no line");
        }
        Ok(changes)
    }
}
