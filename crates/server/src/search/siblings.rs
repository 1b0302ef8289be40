//! Reads ahead the siblings of directories that searches have had to read.
//!
//! A hundred old files are in a hundred directories, out of millions. Searches alone would take hours to cache those, and
//! until then each would wait for one more round of reads. No answer depends on it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_env::Signal;
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::{Ino, KeyRange, Kind};
use shoal_tree::{Layers, Reach};

use super::Searches;

/// That comes to 12,800 reads a second at most.
const PARENTS_AT_ONCE: usize = 4;
const GROUP: usize = 64;
const GROUP_TIME: Duration = Duration::from_millis(20);
/// A listing is given up after so many files, and some more for each directory, or after so many pages that were reused.
const FILES: usize = 4096;
const FILES_PER_DIRECTORY: usize = 16;
const FAILURES: usize = 3;
const MAX_PARENTS: usize = 1 << 16;

#[derive(Default)]
pub struct Siblings {
    /// Those that are yet to be listed, and all that have been wanted lately.
    parents: Mutex<(VecDeque<Ino>, BTreeSet<Ino>)>,
    wanted: Signal,
}

impl Siblings {
    pub fn want(&self, parent: Ino) {
        let (waiting, known) = &mut *self.parents.lock();
        if known.len() >= MAX_PARENTS && waiting.is_empty() {
            known.clear();
        }
        if known.len() < MAX_PARENTS && known.insert(parent) {
            waiting.push_back(parent);
        }
    }

    /// After any that are wanted.
    pub fn begin(&self) {
        self.wanted.raise();
    }
}

/// Runs until it is dropped.
pub async fn read_ahead(searches: &Searches, volume: &Volume) {
    let Siblings { parents, wanted } = &searches.directories.siblings;
    let reader = || async {
        loop {
            let parent = wanted.until(|| parents.lock().0.pop_front()).await;
            read_children(searches, volume, parent).await;
        }
    };
    join_all([(); PARENTS_AT_ONCE].map(|()| reader())).await;
}

async fn read_children(searches: &Searches, volume: &Volume, parent: Ino) {
    let Searches { env, published, directories, .. } = searches;
    let (mut names, mut files_left, mut failures) = (range::kind(parent, Kind::Entry), FILES, 0);
    while !names.is_empty() && files_left > 0 && failures < FAILURES && directories.has_room() {
        let (listed, ()) = futures::join!(list(searches, volume, &mut names), env.sleep(GROUP_TIME));
        let Ok((mut dirs, files)) = listed.inspect_err(|_| failures += 1) else { continue };
        files_left = (files_left + FILES_PER_DIRECTORY * dirs.len()).saturating_sub(files);
        let now = published.read().state.catalog.last_commit;
        dirs.retain(|dir| directories.cached(*dir, now).is_none());
        for group in dirs.chunks(GROUP) {
            let items = published.read().items();
            futures::join!(directories.load(volume, &items, group.to_vec()), env.sleep(GROUP_TIME));
        }
    }
}

/// Takes the first of `names` off. Gives the directories among them, and how many others there were.
async fn list(searches: &Searches, volume: &Volume, names: &mut KeyRange) -> Result<(Vec<Ino>, usize)> {
    let shard = searches.published.read().state.catalog.main.shard_of(&names.start).clone();
    // The directories in runs have come with their commits.
    let layers = Layers { shards: vec![shard], runs: Vec::new(), leaves: Vec::new() };
    let (covered, entries) = layers.scan_far(volume, names.clone(), Reach::SCAN).await?;
    let mut dirs = Vec::new();
    for (_, entry) in &entries {
        let Entry { ino, file_type } = Entry::decode(entry)?;
        dirs.extend((file_type == FileType::Directory).then_some(ino));
    }
    names.start = covered.end;
    let files = entries.len() - dirs.len();
    Ok((dirs, files))
}
