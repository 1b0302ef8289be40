//! Keeps the upper pages of the sorted files and of the main tree in the cache.
//!
//! They are a few tens of MB for three billion files, but each merge or compaction replaces some, and the search that met
//! those would wait a round trip for each level. So a search starts fetching whatever has been published since the last
//! one, and doesn't wait for that. Without searches, nothing is read.

use futures::{FutureExt, StreamExt, stream};
use shoal_disk::Volume;
use shoal_env::{Env, Lane, Task};
use shoal_format::{CommitNo, Ptr, TreeVersion};

use crate::view::Published;

/// The trees that are fetched side by side.
const AT_ONCE: usize = 8;

#[derive(Default)]
pub struct UpperPages {
    main: Option<TreeVersion>,
    /// Each sorted file's commits, and how many of its segments have been fetched.
    files: Vec<((CommitNo, CommitNo), usize)>,
    fetching: Option<Task<()>>,
}

/// The most pages of one level of a tree. Just above the leaves, only a shard that is small enough to be busy has so few.
fn most_pages(level: u8) -> usize {
    if level == 1 { 128 } else { 4096 }
}

impl UpperPages {
    pub fn fetch(&mut self, env: &Env, volume: &Volume, published: &Published) {
        if self.fetching.as_mut().is_some_and(|task| task.now_or_never().is_none()) {
            return;
        }
        let (roots, volume) = (self.new_roots(published), volume.clone());
        self.fetching = (!roots.is_empty()).then(|| {
            let fetch = move |root| {
                let volume = volume.clone();
                async move { drop(shoal_tree::fetch_inner(&volume, root, most_pages).await) }
            };
            env.start(Lane::Prompt, stream::iter(roots).for_each_concurrent(AT_ONCE, fetch))
        });
    }

    /// Those of the newest files first.
    fn new_roots(&mut self, published: &Published) -> Vec<Ptr> {
        let (catalog, mut roots) = (&published.state.catalog, Vec::new());
        let known = std::mem::take(&mut self.files);
        for file in catalog.files.range(..catalog.files.len() - published.chunks()) {
            let commits = (file.first, file.last);
            let fetched = known.iter().find(|(known, _)| *known == commits).map_or(0, |(_, count)| *count);
            roots.extend(file.body.iter().skip(fetched).map(|segment| segment.part.root));
            self.files.push((commits, file.body.len()));
        }
        let seen = self.main.replace(catalog.main.version);
        if seen != self.main {
            for shard in catalog.main.shards.iter().filter(|shard| Some(shard.version) > seen) {
                roots.extend(shard.root.into_iter().chain(shard.middle.map(|middle| middle.root)));
            }
        }
        roots.reverse();
        roots
    }
}
