//! Files with several names. Only the names that the caller can reach count, or a search would tell of the others.

use shoal_format::filter::{Comparison, NamePattern};
use shoal_format::key::range;
use shoal_format::{Ino, Kind};

use super::trial::Facts;
use super::{Batch, MAX_DIRECTORY_BYTES, MAX_LOADED, Name, Way};
use crate::{Error, Result};

/// A file's names that are tried together, and the most directories that are loaded for them beyond [`MAX_LOADED`].
const LINKS_AT_ONCE: usize = 256;
const MAX_ABOVE_LINKS: usize = 4 << 10;
/// For all the paths of one file. That is enough for the most names, of the greatest length.
const MAX_PATHS_BYTES: usize = 24 << 20;

/// A directory, and a name in it.
pub type Link = (Ino, Name);

/// What to do after a name.
enum Next {
    Stop,
    GoOn,
    AddHit,
}

impl Batch<'_> {
    /// Adds a hit for each of a file's names.
    pub(super) async fn add_every_name(&mut self, ino: Ino, first: Link) -> Result<()> {
        self.visit_names(ino, first, |_| Next::AddHit).await
    }

    /// The name by which a file is a hit, if it is one. That is the first which would do by itself, if any would.
    pub(super) async fn choose_name(
        &mut self,
        ino: Ino,
        first: Link,
        facts: Option<&Facts>,
    ) -> Result<Option<Link>> {
        let filter = self.sifter.trial;
        let holds = |is_named: &dyn Fn(&NamePattern) -> Option<bool>| {
            facts.zip(filter).is_none_or(|(facts, filter)| facts.verdict(filter, is_named) == Some(true))
        };
        let mut unmatched: Vec<_> =
            filter.iter().flat_map(|it| it.comparisons()).filter_map(Comparison::pattern).collect();
        let (mut any, mut best) = (None, None);
        let note = |link: &Link| {
            unmatched.retain(|pattern| !pattern.matches(&link.1));
            any.get_or_insert_with(|| link.clone());
            if best.is_none() && holds(&|pattern| Some(pattern.matches(&link.1))) {
                best = Some(link.clone());
            }
            let is_settled =
                best.is_some() && holds(&|pattern| (!unmatched.contains(&pattern)).then_some(true));
            if is_settled { Next::Stop } else { Next::GoOn }
        };
        self.visit_names(ino, first, note).await?;
        Ok(best.or(any).filter(|_| holds(&|pattern| Some(!unmatched.contains(&pattern)))))
    }

    /// Goes through the names that the caller can reach, from the one in the inode on.
    async fn visit_names(
        &mut self,
        ino: Ino,
        first: Link,
        mut visit: impl FnMut(&Link) -> Next,
    ) -> Result<()> {
        let before = self.size();
        let mut kept = (before, self.found.name_count());
        let (mut links, mut unread, mut layers) = (vec![first], range::kind(ino, Kind::Link), None);
        loop {
            links.retain(|(parent, name)| !self.sifter.caller.covered.is_known(*parent, name, ino));
            // One by one, their directories could take longer than a view lasts.
            let unknown = links.iter().map(|(dir, _)| *dir).filter(|dir| !self.ways.contains_key(dir));
            let borrowed = self.load_outlines(unknown.collect(), self.inodes.len() + MAX_ABOVE_LINKS).await?;
            for link in &links {
                let way: Option<Way> = self.climb(link.0).await?.filter(|way| way.is_under);
                match way.map(|way| (way, visit(link))) {
                    Some((_, Next::Stop)) => {
                        unread.start = unread.end.clone();
                        break;
                    }
                    Some((_, Next::AddHit)) if self.size() > before + MAX_PATHS_BYTES => {
                        return Err(Error::TooManyLinks);
                    }
                    Some((way, Next::AddHit)) => {
                        self.add_hit(ino, way, &link.1, None)?;
                        kept = (self.size(), self.found.name_count());
                    }
                    // A file may have thousands of names, each deep in a tree of its own.
                    _ if self.size() > kept.0 + MAX_DIRECTORY_BYTES => {
                        self.ways.clear();
                        self.found.keep_names(kept.1);
                    }
                    _ => {}
                }
            }
            if self.inodes.len() > MAX_LOADED {
                borrowed.iter().for_each(|dir| drop(self.inodes.remove(dir)));
            }
            if unread.is_empty() {
                return Ok(());
            }

            let located = match layers.take() {
                Some(located) => located,
                None => self.locate(vec![unread.clone()]).await?,
            };
            let (covered, items) =
                match located.scan(&self.core.volume, &unread, &unread.end, LINKS_AT_ONCE).await {
                    Ok(scanned) => scanned,
                    Err(error) => {
                        self.failed = Some((located, vec![unread.start]));
                        return Err(error.into());
                    }
                };
            let read =
                items.iter().map(|(key, _)| key.as_link().map(|(dir, name)| (dir, Name::from_slice(name))));
            (links, unread.start, layers) = (read.collect::<Result<_, _>>()?, covered.end, Some(located));
        }
    }
}
