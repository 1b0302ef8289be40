//! What a caller's mounts keep from it in a snapshot.
//!
//! A *mask* is a mount that covers a live name. Mounts have no past, so in a snapshot a mask hides all that it could stand
//! for: the covered directory wherever that was, and whatever had the mask's path, from any of the directories above it.
//!
//! A mask's path comes from the kernel's table, and a rename above the mask makes it lead elsewhere. Only its last name can't
//! change. So while a directory on the way may just have been renamed, any file of that name is *in doubt*.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::snapshot::DIRECTORY;
use shoal_format::{Ino, Key};

use crate::fs::File;
use crate::state::Core;
use crate::txn::{Effect, Urgency};
use crate::{Caller, Covered, Error, Node, Result};

const TOO_MANY: Error = Error::Invalid("too many other mounts lie on this one");
const NO_ROOT: Error =
    Error::Invalid("the directory that is mounted here has been moved or removed; try again");

/// How far a caller's mount reaches.
#[derive(Clone)]
pub struct Confines {
    /// Its root, as a directory and a relative path from that.
    pub root: (Ino, PathBuf),
    /// Relative to that root. `None` if there are too many to list.
    pub masks: Option<Vec<PathBuf>>,
}

/// The same, as found in the live volume.
pub struct Masks {
    pub root: Ino,
    /// Each path, and the directories in which its names are looked up.
    ways: Vec<(PathBuf, Vec<Ino>)>,
    covered: Vec<(Key, Entry)>,
    in_doubt: BTreeSet<Vec<u8>>,
}

/// What is out of reach in one snapshot.
#[derive(Default)]
pub struct Hidden {
    names: BTreeSet<Key>,
    directories: BTreeSet<Ino>,
    in_doubt: BTreeSet<Vec<u8>>,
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

/// The directories on the way, as far as that leads, and the last name if it is reached.
async fn follow(names: &impl Names, from: Ino, path: &Path) -> Result<(Vec<Ino>, Option<(Key, Entry)>)> {
    let (mut dirs, mut last) = (Vec::new(), None::<(Key, Entry)>);
    for name in path {
        let dir = match last {
            None => from,
            Some((_, Entry { ino, file_type: FileType::Directory })) => ino,
            Some(_) => return Ok((dirs, None)),
        };
        dirs.push(dir);
        let key = Key::entry(dir, name.as_bytes());
        let Some(entry) = names.entry(&key).await? else { return Ok((dirs, None)) };
        last = Some((key, entry));
    }
    shoal_env::yield_now().await;
    Ok((dirs, last))
}

/// Whether any of these has a `ctime` that a recent rename could have given it.
async fn may_have_moved(live: &Core, dirs: &[Ino]) -> Result<bool> {
    for &dir in dirs {
        let reading = live.transact_as(Urgency::Chore, Effect::Reads, |txn| {
            txn.state.locks.expect_directory(dir);
            let (found, now) = (File::find(txn, dir, Intent::Pass)?, txn.wall_time());
            Ok(found.is_none_or(|dir| dir.ctime.0.abs_diff(now.0) < Confines::SETTLING.as_nanos() as _))
        });
        if reading.await? {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Confines {
    /// For so long after a directory has changed, the table may have its former path.
    pub const SETTLING: Duration = Duration::from_secs(3);

    pub fn whole_volume() -> Self {
        Self { root: (Ino::ROOT, PathBuf::new()), masks: Some(Vec::new()) }
    }

    pub fn has_masks(&self) -> bool {
        self.masks.as_ref().is_none_or(|masks| !masks.is_empty())
    }

    pub(crate) async fn resolve(&self, live: &Core) -> Result<Masks> {
        let root = match &self.root {
            (dir, path) if path.as_os_str().is_empty() => *dir,
            (dir, path) => follow(live, *dir, path).await?.1.ok_or(NO_ROOT)?.1.ino,
        };
        let mut masks = Masks { root, ways: Vec::new(), covered: Vec::new(), in_doubt: BTreeSet::new() };
        for path in self.masks.as_ref().ok_or(TOO_MANY)? {
            let (dirs, last) = match follow(live, root, path).await {
                // Damage to the live volume must not close a sound snapshot. The mask then goes by its path and its name.
                Err(Error::Disk(_)) => {
                    masks.in_doubt.extend(path.file_name().map(|name| name.as_bytes().to_vec()));
                    (vec![root], None)
                }
                followed => followed?,
            };
            let can_move = path.iter().count() > 1 && !path.starts_with(DIRECTORY);
            if can_move && (last.is_none() || may_have_moved(live, &dirs[1..]).await?) {
                masks.in_doubt.extend(path.file_name().map(|name| name.as_bytes().to_vec()));
            }
            masks.ways.push((path.clone(), dirs));
            masks.covered.extend(last);
        }
        Ok(masks)
    }
}

impl Masks {
    pub(crate) async fn hidden_in(&self, snapshot: &impl Names) -> Result<Hidden> {
        let mut hidden = Hidden::default();
        for (_, Entry { ino, file_type }) in &self.covered {
            hidden.directories.extend((*file_type == FileType::Directory).then_some(ino));
        }
        for (path, dirs) in &self.ways {
            let mut rest = path.iter();
            for dir in dirs {
                hidden.names.extend(follow(snapshot, *dir, rest.as_path()).await?.1.map(|(key, _)| key));
                rest.next();
            }
        }
        Ok(hidden)
    }
}

impl Hidden {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.directories.is_empty() && self.in_doubt.is_empty()
    }

    /// `ino` has this name in `dir`. One that is in doubt counts too, so ask [`Hidden::has_guessed`] afterwards.
    pub fn contains(&self, dir: Ino, name: &[u8], ino: Ino) -> bool {
        let is_sure = self.directories.contains(&ino)
            || !self.names.is_empty() && self.names.contains(&Key::entry(dir, name));
        let is_guess = !is_sure && self.in_doubt.contains(name);
        if is_guess {
            self.has_guessed.store(true, Relaxed);
        }
        is_sure || is_guess
    }

    pub fn has_doubts(&self) -> bool {
        !self.in_doubt.is_empty()
    }

    pub fn has_guessed(&self) -> bool {
        self.has_guessed.load(Relaxed)
    }
}

impl Node {
    /// What those masks hide in this view of a snapshot.
    pub async fn hidden_by(&self, confines: &Confines) -> Result<Hidden> {
        let Some(image) = self.core.image.as_ref().filter(|_| confines.has_masks()) else {
            return Ok(Hidden::default());
        };
        let live = image.live.upgrade().ok_or(Error::Left)?;
        let masks = confines.resolve(&live).await?;
        let hidden = masks.hidden_in(&*self.core).await?;
        Ok(Hidden { in_doubt: masks.in_doubt, ..hidden })
    }

    /// Has the witness of `covered` go to each live mask beneath `top`, so that it knows those which no hit's path crosses.
    /// The table alone won't do: a mount stays in it after another node has replaced its name, until that is looked up.
    pub async fn visit_masks(&self, confines: &Confines, top: Ino, covered: Covered) -> Result<()> {
        let masks = confines.resolve(&self.core).await?;
        let inos = BTreeSet::from_iter(masks.covered.iter().map(|(_, entry)| entry.ino));
        let mut search = self.paths_of(inos.into_iter().collect(), top, Caller { covered, ..Caller::ROOT });
        while Box::pin(search.next()).await?.is_some() {}
        Ok(())
    }
}
