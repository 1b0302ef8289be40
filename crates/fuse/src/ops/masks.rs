//! Finds the directories that a caller's table of mounts speaks of.
//!
//! Its paths are spelled in the kernel's names, which lag behind the volume's: the kernel moves a directory only when the renamer
//! next runs. So they are followed through our picture of those names (`coherence/dentries/mirror`), and never through the volume. A step counts only if
//! it has stood still since before the table was read. Otherwise all that we know of a mask is its last name.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shoal_format::Ino;
use shoal_format::snapshot::DIRECTORY;
use shoal_node::{Confines, Doubt, Mask, Result};

use super::Mounted;
use crate::coherence::dentries::mirror::Moment;
use crate::ioctl::confines::Listed;

/// For so long a caller waits until the ways to its masks stand still.
const SETTLING: Duration = Duration::from_secs(3);

impl Mounted {
    /// `read` reads the caller's table, and `judge` gives an outcome, and whether that will do in spite of any doubt.
    pub async fn confine<T, U, R, J>(
        &self,
        read: impl Fn() -> R,
        judge: impl Fn(T, Confines) -> J,
    ) -> Result<U>
    where
        R: Future<Output = Result<(T, Listed)>>,
        J: Future<Output = Result<(U, bool)>>,
    {
        let env = self.node.env();
        let (until, mut pause) = (env.now() + SETTLING, Duration::ZERO);
        loop {
            let (since, is_last, mut unsteady) = (self.known.now(), env.now() > until, BTreeSet::new());
            let (other, listed) = read().await?;
            let confines = self.place(listed, since, &mut unsteady);
            let is_sure = confines.root.is_some() && confines.doubt.is_none();
            let (outcome, will_do) = judge(other, confines).await?;
            if is_sure || will_do || is_last {
                return Ok(outcome);
            }
            // Nothing else tells us that the kernel has made a move. But a lookup shouldn't cross another node's.
            let is_free = |(parent, _)| !self.cordons.are_round(parent, env.now());
            unsteady
                .retain(|dir| self.known.is_on_its_way(*dir) && self.known.place(*dir).is_none_or(is_free));
            let settling = futures::future::join_all(unsteady.into_iter().map(|dir| self.name_again(dir)));
            let _ = Box::pin(env.timeout(until - env.now().min(until), settling)).await;
            env.sleep(std::mem::replace(&mut pause, SETTLING / 16)).await;
        }
    }

    fn place(&self, Listed { root, masks }: Listed, since: Moment, unsteady: &mut BTreeSet<Ino>) -> Confines {
        let (way, is_sure) = self.follow_names(root.0, &root.1, since, unsteady);
        let root = way.get(root.1.iter().count()).copied().filter(|_| is_sure);
        let mut in_doubt = BTreeSet::new();
        let masks = masks.map(|paths| {
            Vec::from_iter(paths.into_iter().map(|path| {
                let (mut way, is_sure) =
                    root.map(|root| self.follow_names(root, &path, since, unsteady)).unwrap_or_default();
                in_doubt.extend(path.file_name().filter(|_| !is_sure).map(|name| name.as_bytes().to_vec()));
                let directory = way.split_off(way.len().min(path.iter().count())).pop();
                Mask { path, way, directory }
            }))
        });
        let known = self.known.clone();
        let doubt = (!in_doubt.is_empty()).then(|| -> Doubt {
            Arc::new(move |name, ino| {
                in_doubt.contains(name) || known.may_have_been_named(ino, &in_doubt, since)
            })
        });
        Confines { root, masks, doubt }
    }

    /// `from`, and each directory that the path leads to, as far as that is sure. False if the rest is in doubt.
    pub(crate) fn follow_names(
        &self,
        from: Ino,
        path: &Path,
        since: Moment,
        unsteady: &mut BTreeSet<Ino>,
    ) -> (Vec<Ino>, bool) {
        let (mut way, mut at, mut names) = (vec![from], from, path.iter());
        while let Some(name) = names.next() {
            match self.known.steadily_at(&(at, name.as_bytes().to_vec()), since) {
                Ok(Some(dir)) => at = dir,
                // It is a file; or the mask lies in a snapshot, where the kernel sees to it.
                Ok(None) => return (way, names.next().is_none() || at == Ino::ROOT && name == DIRECTORY),
                Err(dirs) => {
                    unsteady.extend(dirs);
                    return (way, false);
                }
            }
            way.push(at);
        }
        (way, true)
    }
}
