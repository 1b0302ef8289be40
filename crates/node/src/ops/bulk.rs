//! Changes the tags of many files, each in a transaction of its own.
//!
//! One file that the node hasn't seen costs a request, and a leaf that the leader reads. Here the files are sorted into
//! *clusters* of neighbours. A cluster takes one lock and reads its own leaves, each once (`txn/op.rs`), and many
//! clusters are under way together. Paths are followed likewise, a level at a time.
//!
//! The locks and transactions are the ordinary ones. Only what is asked for along with them differs.

use futures::StreamExt;
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::limits::{INODE_GROUP, MAX_NAME};
use shoal_format::lock::Intent;
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::{Ino, Key, Tag};

use super::names::entry;
use super::{ACCESS_ACL, Caller, File};
use crate::state::Core;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// The clusters that are under way at a time.
const AT_ONCE: usize = 128;
/// Inodes further apart seldom share a leaf, and a lock on those between would be in other nodes' way for nothing.
const NEAR: u64 = 64;
/// Bounds one file's transaction.
const MAX_KEYS: usize = 32;

/// What to do to each file.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Retag {
    /// Each takes the place of any other value for its key.
    pub set: Vec<Tag>,
    /// Keys. It is no error if a file lacks one.
    pub remove: Vec<Vec<u8>>,
}

/// An attribute's name, and its value unless it is to be removed.
type Xattr = (Vec<u8>, Option<Vec<u8>>);

impl Retag {
    fn xattrs(&self) -> Result<Vec<Xattr>> {
        let set = self.set.iter().map(|tag| (tag.key(), Some(tag.value())));
        let mut xattrs = Vec::new();
        for (key, value) in set.chain(self.remove.iter().map(|key| (&key[..], None))) {
            let name = [XATTR_PREFIX, key].concat();
            super::xattrs::check_xattr(&name, value.as_deref().unwrap_or_default())?;
            if xattrs.len() == MAX_KEYS || xattrs.iter().any(|(other, _)| *other == name) {
                return Err(Error::Invalid("too many keys, or one twice"));
            }
            xattrs.push((name, value));
        }
        Ok(xattrs)
    }
}

/// On whose behalf tags are changed, where no kernel has checked.
pub struct Tagger {
    /// Nothing may be covered for it.
    pub caller: Caller,
    /// Whether a capability lets it write to any file.
    pub writes_everything: bool,
}

impl Tagger {
    pub const ROOT: Tagger = Tagger { caller: Caller::ROOT, writes_everything: true };

    pub(super) fn check(&self, txn: &Txn, file: &File, wanted: u16) -> Step<()> {
        let may = self.caller.may(wanted, file, file.xattr(txn, ACCESS_ACL)?.as_deref());
        if may { Ok(()) } else { Err(Error::Denied.into()) }
    }

    pub(super) fn look_up(&self, txn: &mut Txn, Key { ino: dir, rest: name, .. }: &Key) -> Step<Entry> {
        if !self.caller.reads_everything {
            txn.state.locks.expect_directory(*dir);
            let dir = File::load_dir(txn, *dir, Intent::Pass)?;
            self.check(txn, &dir, Caller::SEARCH)?;
        }
        Ok(entry(txn, *dir, name, Intent::Read)?.1.ok_or(Error::NotFound)?)
    }

    fn change(&self, txn: &mut Txn, ino: Ino, xattrs: &[Xattr]) -> Step<()> {
        let mut file = File::load(txn, ino, Intent::Write)?;
        if file.file_type != FileType::Regular {
            return Err(Error::Invalid("only regular files are tagged in bulk").into());
        } else if !self.writes_everything {
            self.check(txn, &file, Caller::WRITE)?;
        }
        file.check_mutable()?;
        let mut is_changed = false;
        for (name, value) in xattrs {
            is_changed |= value.is_some() || file.xattr(txn, name)?.is_some();
            file.put_xattr(txn, name, value.as_deref())?;
        }
        if is_changed {
            file.touch(txn)?;
            file.store(txn)?;
        }
        Ok(())
    }
}

impl Core {
    /// Runs `body` once for each of `keys`, which are sorted and differ, and gives the outcomes in that order.
    pub async fn in_clusters<T>(
        &self,
        keys: &[Key],
        are_neighbours: impl Fn(&Key, &Key) -> bool,
        effect: Effect,
        body: impl Fn(&mut Txn, &Key) -> Step<T>,
    ) -> Vec<Result<T>> {
        let (body, mut clusters) = (&body, Vec::new());
        for cluster in keys.chunk_by(are_neighbours).flat_map(|near| near.chunks(INODE_GROUP as usize)) {
            clusters.push(async move {
                let mut outcomes = Vec::with_capacity(cluster.len());
                for at in 0..cluster.len() {
                    outcomes.push(
                        self.transact_among(&cluster[at..], effect, |txn| body(txn, &cluster[at])).await,
                    );
                }
                (&cluster[0], outcomes)
            });
        }
        let all = futures::stream::iter(clusters).buffer_unordered(AT_ONCE).collect::<Vec<_>>();
        let mut all = self.in_one_write(all).await;
        all.sort_unstable_by_key(|(first, _)| *first);
        all.into_iter().flat_map(|(_, outcomes)| outcomes).collect()
    }
}

/// Whether two inodes, in order, belong in one cluster.
pub(super) fn are_near(a: &Key, b: &Key) -> bool {
    b.ino.0 - a.ino.0 <= NEAR && range::group(a.ino).contains(b)
}

/// The keys that `wanted` has, sorted and each once, and for each of `wanted` its place among them.
pub(super) fn distinct<T: Ord + Copy>(wanted: &[T], key: impl Fn(T) -> Key) -> (Vec<Key>, Vec<usize>) {
    let mut order = Vec::from_iter(0..wanted.len());
    order.sort_by_key(|at| wanted[*at]);
    let (mut keys, mut places) = (Vec::new(), vec![0; wanted.len()]);
    for same in order.chunk_by(|a, b| wanted[*a] == wanted[*b]) {
        same.iter().for_each(|at| places[*at] = keys.len());
        keys.push(key(wanted[same[0]]));
    }
    (keys, places)
}

impl Node {
    /// Changes the tags of regular files, all of a file's at one moment, and gives each one's inode or error. Some thousands
    /// at a time is best. It fails as a whole only if a key is malformed or named twice, or there are over 32.
    pub async fn retag(&self, files: &[Ino], retag: &Retag, by: &Tagger) -> Result<Vec<Result<Ino>>> {
        self.retag_each(&Vec::from_iter(files.iter().copied().map(Ok)), &[retag], by).await
    }

    /// The same by paths from the directory `top`. They have no `.` or `..`, and no link is followed.
    pub async fn retag_paths(
        &self,
        top: Ino,
        paths: &[&[u8]],
        retag: &Retag,
        by: &Tagger,
    ) -> Result<Vec<Result<Ino>>> {
        self.retag_each_path(top, paths, &[retag], by).await
    }

    /// The same with one of `retags` for all paths, or one for each. An empty one only shows whether its file can be tagged.
    pub async fn retag_each_path(
        &self,
        top: Ino,
        paths: &[&[u8]],
        retags: &[&Retag],
        by: &Tagger,
    ) -> Result<Vec<Result<Ino>>> {
        self.retag_each(&self.follow_all(top, paths, by).await, retags, by).await
    }

    async fn retag_each(
        &self,
        files: &[Result<Ino>],
        retags: &[&Retag],
        by: &Tagger,
    ) -> Result<Vec<Result<Ino>>> {
        if ![1, files.len()].contains(&retags.len()) {
            return Err(Error::Invalid("give one change for all files, or one for each"));
        }
        let xattrs: Vec<_> = retags.iter().map(|retag| retag.xattrs()).collect::<Result<_>>()?;
        let effect =
            if retags.iter().all(|retag| retag.set.is_empty()) { Effect::Deletes } else { Effect::Adds };
        let mut changes = Vec::from_iter(
            files
                .iter()
                .zip((0..xattrs.len()).cycle())
                .filter_map(|(file, at)| Some((*file.as_ref().ok()?, at))),
        );
        let (keys, places) = distinct(&Vec::from_iter(changes.iter().map(|(ino, _)| *ino)), Key::inode);
        changes.sort_unstable();
        changes.dedup();
        let change = |txn: &mut Txn, key: &Key| {
            txn.afterwards(|state, ino| state.expect_scattered(ino), key.ino);
            match changes[changes.partition_point(|(ino, _)| *ino < key.ino)..] {
                [_, (next, _), ..] if next == key.ino => {
                    Err(Error::Invalid("a file is given two changes").into())
                }
                ref from_here => by.change(txn, key.ino, &xattrs[from_here[0].1]),
            }
        };
        let outcomes = self.core.in_clusters(&keys, are_near, effect, change).await;
        let mut outcomes = places.into_iter().map(|place| outcomes[place].clone());
        Ok(files
            .iter()
            .map(|file| file.clone().and_then(|ino| outcomes.next().expect("each has one").map(|()| ino)))
            .collect())
    }

    pub(super) async fn follow_all(&self, top: Ino, paths: &[&[u8]], by: &Tagger) -> Vec<Result<Ino>> {
        let mut ends = vec![Ok(top); paths.len()];
        // For each path that goes on: its place, the directory that it has come to, and the rest of it.
        let mut going = Vec::from_iter(paths.iter().enumerate().map(|(at, path)| (at, top, *path)));
        while !going.is_empty() {
            let steps = Vec::from_iter(going.iter().map(|(_, dir, rest)| {
                // A name that is too long stays so, but doesn't reach the leader at full length as the end of a wish.
                let len = rest.iter().take(MAX_NAME + 1).take_while(|byte| **byte != b'/').count();
                (*dir, &rest[..len])
            }));
            let (keys, places) = distinct(&steps, |(dir, name)| Key::entry(dir, name));
            let look_up = |txn: &mut Txn, key: &Key| by.look_up(txn, key);
            let found = self.core.in_clusters(&keys, |a, b| a.ino == b.ino, Effect::Reads, look_up).await;
            let mut next = Vec::new();
            for (((at, _, rest), (_, name)), place) in going.into_iter().zip(steps).zip(places) {
                match (&found[place], rest.get(name.len() + 1..)) {
                    (Ok(Entry { ino, file_type: FileType::Directory }), Some(rest)) => {
                        next.push((at, *ino, rest))
                    }
                    (Ok(_), Some(_)) => ends[at] = Err(Error::NotDir),
                    (Ok(file), None) => ends[at] = Ok(file.ino),
                    (Err(error), _) => ends[at] = Err(error.clone()),
                }
            }
            going = next;
        }
        ends
    }
}
