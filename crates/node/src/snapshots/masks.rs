//! What a caller's mounts keep from it in a snapshot.
//!
//! A *mask* is a mount that covers a live name. Mounts have no past, so in a snapshot a mask hides all that it could stand
//! for: the covered directory wherever that was, and whatever had the mask's path, from any of the directories above it.
//!
//! A mask's path comes from the kernel's table, and a rename above the mask makes it lead elsewhere. So whoever reads that table
//! also says which directories the kernel had on the way. Where it can't, all that the mask could cover is *in doubt*.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key};

use crate::state::Core;
use crate::txn::{Effect, Urgency};
use crate::{Caller, Covered, Error, Node, Result};

const TOO_MANY: Error = Error::Invalid("too many other mounts lie on this one");
const NO_ROOT: Error =
    Error::Invalid("the directory that is mounted here has been moved or removed; try again");

/// Whether a mask that is in doubt could cover a file of this name and number.
pub type Doubt = Arc<dyn Fn(&[u8], Ino) -> bool + Send + Sync>;

/// How far a caller's mount reaches.
#[derive(Clone)]
pub struct Confines {
    /// `None` if it can't be told.
    pub root: Option<Ino>,
    /// `None` if there are too many to list.
    pub masks: Option<Vec<Mask>>,
    pub doubt: Option<Doubt>,
}

#[derive(Clone)]
pub struct Mask {
    /// From the mount's root.
    pub path: PathBuf,
    /// The directories in which its names are looked up, as far as they are known.
    pub way: Vec<Ino>,
    /// What it covers, if that is known to be a directory.
    pub directory: Option<Ino>,
}

/// What is out of reach in one snapshot.
#[derive(Default)]
pub struct Hidden {
    names: BTreeSet<Key>,
    directories: BTreeSet<Ino>,
    doubt: Option<Doubt>,
    has_guessed: AtomicBool,
}

/// A state of the volume in which names can be looked up.
pub(crate) trait Names: Sync {
    fn entry(&self, key: &Key) -> impl Future<Output = Result<Option<Entry>>> + Send;
}

/// The caller hasn't asked for these names, so no silent node loses them.
impl Names for Core {
    async fn entry(&self, key: &Key) -> Result<Option<Entry>> {
        let reading = self.transact_as(Urgency::Chore, Effect::Reads, |txn| {
            txn.lock(key.only(), Intent::Read)?;
            txn.decode(key, Entry::decode)
        });
        reading.await
    }
}

/// The last name of the path, if that is reached.
async fn follow(names: &impl Names, from: Ino, path: &Path) -> Result<Option<(Key, Entry)>> {
    let mut last = None::<(Key, Entry)>;
    for name in path {
        let dir = match last {
            None => from,
            Some((_, Entry { ino, file_type: FileType::Directory })) => ino,
            Some(_) => return Ok(None),
        };
        let key = Key::entry(dir, name.as_bytes());
        let Some(entry) = names.entry(&key).await? else { return Ok(None) };
        last = Some((key, entry));
    }
    shoal_env::yield_now().await;
    Ok(last)
}

impl Confines {
    pub fn whole_volume() -> Self {
        Self { root: Some(Ino::ROOT), masks: Some(Vec::new()), doubt: None }
    }

    pub fn has_masks(&self) -> bool {
        self.masks.as_ref().is_none_or(|masks| !masks.is_empty())
    }

    pub(crate) fn root(&self) -> Result<Ino> {
        self.root.ok_or(NO_ROOT)
    }

    pub(crate) async fn hidden_in(&self, snapshot: &impl Names) -> Result<Hidden> {
        let mut hidden = Hidden { doubt: self.doubt.clone(), ..Hidden::default() };
        for Mask { path, way, directory } in self.masks.as_ref().ok_or(TOO_MANY)? {
            hidden.directories.extend(directory);
            let mut rest = path.iter();
            for dir in way {
                hidden.names.extend(follow(snapshot, *dir, rest.as_path()).await?.map(|(key, _)| key));
                rest.next();
            }
        }
        Ok(hidden)
    }
}

impl Hidden {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.directories.is_empty() && self.doubt.is_none()
    }

    /// `ino` has this name in `dir`. One that is in doubt counts too, so ask [`Hidden::has_guessed`] afterwards.
    pub fn contains(&self, dir: Ino, name: &[u8], ino: Ino) -> bool {
        let is_sure = self.directories.contains(&ino)
            || !self.names.is_empty() && self.names.contains(&Key::entry(dir, name));
        let is_guess = !is_sure && self.doubt.as_ref().is_some_and(|may_cover| may_cover(name, ino));
        if is_guess {
            self.has_guessed.store(true, Relaxed);
        }
        is_sure || is_guess
    }

    pub fn has_guessed(&self) -> bool {
        self.has_guessed.load(Relaxed)
    }
}

impl Node {
    /// What those masks hide in this view of a snapshot.
    pub async fn hidden_by(&self, confines: &Confines) -> Result<Hidden> {
        if self.core.image.is_some() { confines.hidden_in(&*self.core).await } else { Ok(Hidden::default()) }
    }

    /// Has the witness of `covered` go to each live mask beneath `top`, so that it knows those which no hit's path crosses.
    /// The table alone won't do: a mount stays in it after another node has replaced its name, until that is looked up.
    pub async fn visit_masks(&self, confines: &Confines, top: Ino, covered: Covered) -> Result<()> {
        let mut inos = BTreeSet::new();
        for mask in confines.masks.as_ref().ok_or(TOO_MANY)? {
            inos.extend(follow(&*self.core, confines.root()?, &mask.path).await?.map(|(_, entry)| entry.ino));
        }
        let mut search = self.paths_of(inos.into_iter().collect(), top, Caller { covered, ..Caller::ROOT });
        while Box::pin(search.next()).await?.is_some() {}
        Ok(())
    }
}
