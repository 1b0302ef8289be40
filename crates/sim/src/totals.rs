//! Holds `du` and the quotas against the model.

use std::collections::BTreeSet;

use shoal_format::Ino;
use shoal_node::{Amount, ByUser, Caller, Result, Subject};

use crate::client::Client;
use crate::model::Tree;

/// So many directories are walked in an audit.
const WALKED: usize = 4;

impl Tree {
    pub fn du(&self, top: Ino) -> ByUser {
        let (mut found, mut seen, mut next) = (ByUser::new(), BTreeSet::new(), vec![top]);
        while let Some(file) = next.pop().map(|ino| &self.files[&ino]) {
            let amount = if file.is_dir() { Amount::DIRECTORY } else { Amount::file(file.contents.size) };
            *found.entry(file.uid).or_default() += amount;
            next.extend(file.entries.values().filter(|ino| seen.insert(**ino)));
        }
        found
    }

    pub fn directories(&self) -> impl Iterator<Item = Ino> {
        self.files.iter().filter(|(_, file)| file.is_dir() && !file.names.is_empty()).map(|(ino, _)| *ino)
    }
}

impl Client {
    /// For when nothing is changing.
    pub async fn count_everything(&self) -> Result<()> {
        let tree = self.judge.model.lock().tree.clone();
        for dir in tree.directories().take(WALKED) {
            assert_eq!(self.node.du(dir, Caller::ROOT).await?, tree.du(dir), "beneath {dir}");
        }
        for quota in self.node.quotas(Ino::ROOT, Caller::ROOT).await? {
            // This waits for its relabelling.
            self.node.change_quota(quota.subject, Default::default()).await?;
        }
        for quota in self.node.quotas(Ino::ROOT, Caller::ROOT).await? {
            match quota.subject {
                Subject::Tree(dir) => {
                    assert_eq!(self.node.du(dir, Caller::ROOT).await?, tree.du(dir), "in tree {dir}")
                }
                // Deleted files may not be freed yet.
                Subject::User(uid) => {
                    assert!(tree.du(Ino::ROOT).get(&uid).is_none_or(|it| it.bytes <= quota.used.bytes))
                }
            }
        }
        Ok(())
    }
}
