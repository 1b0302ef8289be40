//! The names on which something else is mounted, where a search's caller lives.
//!
//! Only the caller's kernel knows those, and any list of them is out of date after one rename. So that kernel vouches for the
//! way to each hit before it is given. The covers that it meets are remembered, so that a file's other names can be tried.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_format::Ino;

use super::found::Found;
use crate::{Confines, Error, Hidden, Result};

/// Follows paths as the caller would.
pub trait Witness: Send + Sync {
    /// Gives the hits back, with the first whose [way](Found::way_to) doesn't lead to it.
    fn follow(&self, hits: Found) -> BoxFuture<'static, Result<(Found, Option<Astray>)>>;
}

pub struct Astray {
    pub hit: Ino,
    /// Without one, something on the way has been moved or removed since the view.
    pub cover: Option<Cover>,
}

/// A directory, a name in it, and the inode that the name has beneath the mount.
pub type Cover = (Ino, Vec<u8>, Ino);

/// Clones share what they learn.
#[derive(Clone, Default)]
pub struct Covered {
    watched: Option<Arc<Watched>>,
    /// What the caller's table of mounts says, and what that hides where the search is made.
    listed: Option<Arc<(Confines, Hidden)>>,
}

struct Watched {
    witness: Box<dyn Witness>,
    met: Mutex<BTreeSet<Cover>>,
}

impl Covered {
    /// Nothing is.
    pub const fn new() -> Self {
        Self { watched: None, listed: None }
    }

    pub fn as_told_by(witness: impl Witness + 'static) -> Self {
        let watched = Watched { witness: Box::new(witness), met: Mutex::default() };
        Self { watched: Some(watched.into()), listed: None }
    }

    #[must_use]
    pub fn within(self, confines: Confines, hidden: Hidden) -> Self {
        Self { listed: Some((confines, hidden).into()), ..self }
    }

    pub(crate) fn confines(&self) -> Confines {
        self.listed.as_ref().map_or_else(Confines::whole_volume, |listed| listed.0.clone())
    }

    /// The files and directories on which a mount has been met.
    pub(crate) fn mount_points(&self) -> BTreeSet<Ino> {
        let inos = |watched: &Arc<Watched>| watched.met.lock().iter().map(|(.., ino)| *ino).collect();
        self.watched.as_ref().map(inos).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.watched.is_none() && self.listed.as_ref().is_none_or(|listed| listed.1.is_empty())
    }

    pub(super) fn is_known(&self, dir: Ino, name: &[u8], ino: Ino) -> bool {
        self.listed.as_ref().is_some_and(|listed| listed.1.contains(dir, name, ino))
            || self
                .watched
                .as_ref()
                .is_some_and(|watched| watched.met.lock().contains(&(dir, name.to_vec(), ino)))
    }

    /// Keeps the hits before the first that goes astray.
    pub(super) async fn vouch_for(&self, found: Found) -> Result<(Found, Option<Astray>)> {
        if self.listed.as_ref().is_some_and(|listed| listed.1.has_guessed()) {
            return Err(Error::Retry);
        }
        let Some(watched) = self.watched.as_ref().filter(|_| !found.hits.is_empty()) else {
            return Ok((found, None));
        };
        let (mut found, astray) = watched.witness.follow(found).await?;
        if let Some(Astray { hit, cover }) = &astray {
            found.keep_hits_before(*hit);
            watched.met.lock().extend(cover.clone());
        }
        Ok((found, astray))
    }
}

impl std::fmt::Debug for Covered {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(if self.is_empty() { "nothing" } else { "perhaps something" })
    }
}
