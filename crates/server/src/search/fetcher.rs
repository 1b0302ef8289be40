//! Brings the new chunks, and the roots of the new runs, into the cache: each by one read, and once for all searches.
//!
//! Read only when each is needed, they would cost a search three round trips in a row. Without searches, nothing is read.

use futures::FutureExt;
use futures::future::{Shared, join_all};
use shoal_disk::Volume;
use shoal_env::{Env, Lane, Task};
use shoal_format::CommitNo;
use shoal_format::catalog::Catalog;

/// Of the commits since the last search, only the newest so many are fetched.
const MAX_FETCHED: usize = 512;

#[derive(Default)]
pub struct Fetcher {
    through: CommitNo,
    under_way: Vec<Shared<Task<()>>>,
}

impl Fetcher {
    /// Starts on what is new in `catalog`, and gives all that is under way. What fails is left for its reader to meet.
    pub fn fetch(
        &mut self,
        env: &Env,
        volume: &Volume,
        catalog: &Catalog,
        page_bytes: u64,
    ) -> Vec<Shared<Task<()>>> {
        self.under_way.retain(|task| task.clone().now_or_never().is_none());
        let after = std::mem::replace(&mut self.through, catalog.last_commit);
        let chunks = catalog.files.iter().rev().take_while(|file| file.tier == 0 && file.first > after);
        let chunks = chunks.take(MAX_FETCHED).flat_map(|file| &file.body);
        let chunks = chunks.map(|chunk| (chunk.part.root, chunk.space.iter().next()));
        let runs = catalog.runs.iter().rev().take_while(|(number, _)| *number > after).take(MAX_FETCHED);
        let runs = runs.filter(|(_, run)| run.item_bytes() > page_bytes).map(|(_, run)| (run.root, None));
        let (trees, volume) = (Vec::from_iter(chunks.chain(runs)), volume.clone());
        if !trees.is_empty() {
            let fetch = async move {
                join_all(trees.into_iter().map(|(root, space)| shoal_tree::fetch_top(&volume, root, space)))
                    .await;
            };
            self.under_way.push(env.start(Lane::Prompt, fetch).shared());
        }
        self.under_way.clone()
    }
}
