//! Names: looking up, making and removing.
//!
//! Each name is an entry in its directory and a way back from the file: in the inode for the first
//! name, and in a link item for each other. Searches find paths by those.

use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::limits::{MAX_LINKS, MAX_NAME};
use shoal_format::lock::Intent;
use shoal_format::pieces::TARGET_XATTR;
use shoal_format::snapshot::Problem;
use shoal_format::tag::Change;
use shoal_format::{Ino, Key, Kind, Malformed, codec};
use smallvec::SmallVec;

use super::actor::runs_as_group;
use super::attrs::SET_GID;
use super::{Actor, Attr, Caller, File, New};
use crate::kernel_cache::move_barrier::{Cordoning, Displaced};
use crate::quotas::Liability;
use crate::state::State;
use crate::txn::{Effect, Step, Stop, Txn};
use crate::{Error, Node, Result, is_reserved};

/// A mount for NFS has an unlisted link of this name in its root, and one for SMB has the other in each directory. Their
/// servers take these for proof of the mount's kind, and Ganesha reads its own as configuration. So no file is given either.
pub const NFS_MARKER: &[u8] = b".made-by-shoal-mount--nfs";
pub const SMB_MARKER: &[u8] = b".made-by-shoal-mount--smb";

/// The names that no file in `dir` may be given.
pub fn reserved_names(dir: Ino) -> &'static [&'static [u8]] {
    const IN_ROOT: &[&[u8]] = &[SMB_MARKER, NFS_MARKER, shoal_format::snapshot::DIRECTORY.as_bytes()];
    if dir == Ino::ROOT { IN_ROOT } else { &[SMB_MARKER] }
}

/// Locks a name, and gives its key and what it names.
pub fn entry(txn: &mut Txn, dir: Ino, name: &[u8], intent: Intent) -> Step<(Key, Option<Entry>)> {
    if name.len() > MAX_NAME {
        return Err(Error::NameTooLong.into());
    }
    if matches!(name, b"" | b"." | b"..") || name.iter().any(|byte| b"/\0".contains(byte)) {
        return Err(Error::Invalid("a name is not empty, `.` or `..`, and has no `/` or NUL").into());
    }
    let key = Key::entry(dir, name);
    txn.lock(key.only(), intent)?;
    let entry = txn.decode(&key, Entry::decode)?;
    if entry.is_none() && intent == Intent::Write && reserved_names(dir).contains(&name) {
        return Err(if is_reserved(dir, name) {
            Problem::ReadOnly.into()
        } else {
            Error::NotPermitted.into()
        });
    }
    Ok((key, entry))
}

/// Locks a name that must not exist, in a directory that must.
pub fn vacancy(txn: &mut Txn, dir: Ino, name: &[u8]) -> Step<(File, Key)> {
    let parent = File::load_dir(txn, dir, Intent::Stamp);
    // A kernel has looked the name up first, so we know all that we need, and lack only the right to change it.
    if matches!(parent, Err(Stop::Missed(_)))
        && txn.state.items.knows(&Key::inode(dir))
        && matches!(txn.state.items.get(&Key::entry(dir, name)), Ok(None))
        && name.len() <= MAX_NAME
    {
        txn.lock_both([(range::body(dir), Intent::Stamp), (Key::entry(dir, name).only(), Intent::Write)])?;
    }
    let parent = parent?;
    if parent.is_joint {
        txn.state.locks.settle_in(dir, || Key::entry(parent.parent, &parent.name));
    }
    match entry(txn, dir, name, Intent::Write)? {
        (key, None) => Ok((parent, key)),
        _ => Err(Error::Exists.into()),
    }
}

/// Holds all the names in `dir`, so that what others have added is committed and seen.
pub fn check_empty(txn: &mut Txn, dir: Ino) -> Step<()> {
    txn.lock(range::kind(dir, Kind::Entry), Intent::Read)?;
    if txn.scan(&range::kind(dir, Kind::Entry), 1)?.is_empty() { Ok(()) } else { Err(Error::NotEmpty.into()) }
}

impl File {
    pub fn entry(&self) -> SmallVec<[u8; 16]> {
        codec::with_encoded(&Entry { ino: self.ino, file_type: self.file_type }, SmallVec::from_slice)
    }

    /// Takes away one of the file's names, whose entry the caller removes, and stores or deletes it.
    pub fn unname(mut self, txn: &mut Txn, dir: Ino, name: &[u8]) -> Step<()> {
        self.touch(txn)?;
        if self.nlink > 1 && !self.is_dir() {
            self.leave(txn, dir)?;
            let link = if self.parent == dir && *self.name == *name {
                let (link, _) =
                    txn.scan(&range::kind(self.ino, Kind::Link), 1)?.pop().ok_or(Malformed("link count"))?;
                (self.parent, self.name) = link.as_link().map(|(parent, name)| (parent, name.into()))?;
                link
            } else {
                Key::link(self.ino, dir, name)
            };
            txn.delete(link)?;
            txn.reshapes = true;
            self.nlink -= 1;
            return self.store(txn);
        }

        self.hide_from_searches(txn)?;
        self.nlink = 0;
        // If we hold this key exclusively, no other node has the file open. If we don't, finding out
        // could take as long as they keep it so.
        let ino = self.ino;
        let is_closed = !txn.state.opens.contains_key(&ino)
            && (self.is_dir() || txn.try_lock(Key::open(ino).only(), Intent::Write));
        let is_gone = if is_closed { self.destroy(txn)? } else { self.store(txn).map(|()| false)? };
        if is_gone { Ok(()) } else { txn.orphan(ino) }
    }
}

impl Node {
    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Attr> {
        self.look_up(dir, name, false).await
    }

    /// The same, and in the same moment [`Node::open`], unless it is a directory.
    pub async fn lookup_and_open(&self, dir: Ino, name: &[u8]) -> Result<Attr> {
        self.look_up(dir, name, true).await
    }

    async fn look_up(&self, dir: Ino, name: &[u8], open: bool) -> Result<Attr> {
        let looking = self.core.transact(Effect::Reads, |txn| {
            let (key, found) = entry(txn, dir, name, Intent::Read)?;
            let Entry { ino, file_type } = found.ok_or(Error::NotFound)?;
            if file_type == FileType::Directory {
                txn.state.locks.expect_directory(ino);
            } else {
                txn.state.descent.note_file();
            }
            let file = File::load(txn, ino, Intent::Pass)?;
            if file.is_dir() {
                txn.state.locks.keep_way_to(ino, &key);
            } else if open {
                txn.open(file.ino)?;
            }
            let has_waited = txn.has_waited_for_lock();
            txn.state.look_ahead_of(&key, has_waited, txn.now);
            Ok(file.looked_up(txn))
        });
        looking.await
    }

    /// Unlike a lookup, this gives an attached cache nothing.
    pub(crate) async fn has_name(&self, dir: Ino, name: &[u8]) -> Result<bool> {
        self.core.transact(Effect::Reads, |txn| Ok(entry(txn, dir, name, Intent::Read)?.1.is_some())).await
    }

    /// A lookup by number, for a file handle.
    pub async fn find(&self, ino: Ino) -> Result<Attr> {
        let finding = self.core.transact(Effect::Reads, |txn| {
            // Without root a read of pages measures the kernel's size by such a lookup, and a turn may be waiting for that read.
            txn.passes_queue = true;
            txn.join_turn(ino);
            match File::find(txn, ino, Intent::Pass)? {
                Some(file) if !file.is_dying() && (file.nlink > 0 || txn.state.opens.contains_key(&ino)) => {
                    Ok(file.looked_up(txn))
                }
                _ => Err(Error::NotFound.into()),
            }
        });
        finding.await
    }

    /// Counts a lookup of a file that is open, and takes no lock. False if it isn't.
    pub fn find_open(&self, ino: Ino) -> bool {
        self.core.with(|state| state.opens.contains_key(&ino).then(|| state.count_lookup(ino)).is_some())
    }

    pub fn is_open(&self, ino: Ino) -> bool {
        self.core.with(|state| state.opens.contains_key(&ino))
    }

    pub async fn parent(&self, dir: Ino) -> Result<Ino> {
        self.core.transact(Effect::Reads, |txn| Ok(File::load_dir(txn, dir, Intent::Pass)?.parent)).await
    }

    pub async fn create(&self, dir: Ino, name: &[u8], new: New<'_>) -> Result<Attr> {
        self.create_as(Actor::ROOT, dir, name, new).await
    }

    pub async fn create_as(&self, actor: &Actor, dir: Ino, name: &[u8], new: New<'_>) -> Result<Attr> {
        let creating = self.core.transact(Effect::Adds, |txn| {
            let (mut parent, key) = vacancy(txn, dir, name)?;
            actor.check_adding(txn, &parent)?;
            txn.touched_by = Some((dir, actor.thread));
            let mut file = make_as(txn, actor, &parent, name, new)?;
            parent.stamp(txn, file.is_dir().into())?;
            txn.put(key, &file.entry())?;
            file.store(txn)?;
            Ok(file.looked_up(txn))
        });
        creating.await
    }

    /// Looks up and opens a regular file, for an `open` that found the name missing and then couldn't make it. It is
    /// stale if only a kernel can judge that. `protection` is that kernel's `fs.protected_regular`.
    pub async fn open_instead(
        &self,
        actor: &Actor,
        (dir, name): (Ino, &[u8]),
        (reads, writes): (bool, bool),
        protection: u8,
    ) -> Result<Attr> {
        let wanted = if reads { Caller::READ } else { 0 } | if writes { Caller::WRITE } else { 0 };
        let opening = self.core.transact(Effect::Reads, |txn| {
            let parent = File::load_dir(txn, dir, Intent::Pass)?;
            let found = entry(txn, dir, name, Intent::Read)?.1.ok_or(Error::NotFound)?;
            if found.file_type != FileType::Regular {
                return Err(Error::Stale.into());
            }
            let file = File::load(txn, found.ino, Intent::Pass)?;
            actor.check_opening(txn, &parent, &file, wanted, protection)?;
            txn.open(file.ino)?;
            Ok(file.looked_up(txn))
        });
        opening.await
    }

    /// The files that these names lead to, at one moment.
    pub async fn look_up_both(&self, names: [(Ino, &[u8]); 2]) -> Result<[Option<Ino>; 2]> {
        let looking = self.core.transact(Effect::Reads, |txn| {
            let [first, second] = names.map(|(dir, name)| entry(txn, dir, name, Intent::Read));
            Ok([first?.1, second?.1].map(|found| Some(found?.ino)))
        });
        looking.await
    }

    /// Makes a file with no name, open. It is deleted when closed, unless it has been linked.
    pub async fn create_unnamed(&self, dir: Ino, new: New<'_>) -> Result<Attr> {
        self.create_unnamed_as(Actor::ROOT, dir, new).await
    }

    pub async fn create_unnamed_as(&self, actor: &Actor, dir: Ino, new: New<'_>) -> Result<Attr> {
        let actor = &actor.without_lock(dir);
        let creating = self.core.transact(Effect::Adds, |txn| {
            let parent = File::load_dir(txn, dir, Intent::Pass)?;
            let new = New { open: true, file_type: FileType::Regular, ..new };
            actor.check_making_unnamed(txn, &parent)?;
            let mut file = make_as(txn, actor, &parent, b"", new)?;
            file.store(txn)?;
            txn.orphan(file.ino)?;
            Ok(file.looked_up(txn))
        });
        creating.await
    }

    pub async fn link(&self, ino: Ino, dir: Ino, name: &[u8]) -> Result<Attr> {
        let linked = self.link_as(Actor::ROOT, ino, dir, name).await?;
        self.core.env.witness(shoal_env::Milestone::TookEffect);
        self.searches_know(dir).await.map(|_| linked)
    }

    /// [`Node::searches_know`] must follow, for `dir`.
    pub async fn link_as(&self, actor: &Actor, ino: Ino, dir: Ino, name: &[u8]) -> Result<Attr> {
        let linking = self.core.transact(Effect::Adds, |txn| {
            let (mut parent, key) = vacancy(txn, dir, name)?;
            actor.check_adding(txn, &parent)?;
            let mut file = File::load(txn, ino, Intent::Write)?;
            match file.nlink {
                _ if file.is_dir() => return Err(Error::NotPermitted.into()),
                MAX_LINKS.. => return Err(Error::TooManyLinks.into()),
                // Only a file that never had a name can be given its first.
                0 if !file.name.is_empty() => return Err(Error::NotFound.into()),
                0 => {
                    file.enter(txn, &parent, None)?;
                    (file.parent, file.name) = (dir, name.into());
                    file.index_all(txn, Change::Added)?;
                }
                _ => {
                    txn.liability = Liability::Settled;
                    file.enter(txn, &parent, None)?;
                    txn.put(Key::link(ino, dir, name), &[])?;
                    txn.reshapes = true;
                }
            }
            file.touch(txn)?;
            file.nlink += 1;
            parent.stamp(txn, 0)?;
            txn.put(key, &file.entry())?;
            file.store(txn)?;
            Ok(file.looked_up(txn))
        });
        linking.await
    }

    pub async fn unlink(&self, dir: Ino, name: &[u8]) -> Result<()> {
        self.unlink_as(Actor::ROOT, dir, name).await?;
        self.core.env.witness(shoal_env::Milestone::TookEffect);
        self.searches_know(dir).await.map(drop)
    }

    /// [`Node::searches_know`] must follow, for `dir`.
    pub async fn unlink_as(&self, actor: &Actor, dir: Ino, name: &[u8]) -> Result<()> {
        self.core.transact(Effect::Deletes, |txn| remove(txn, actor, dir, name, false).map(drop)).await
    }

    /// Returns once other nodes' kernels have dropped the name.
    pub async fn rmdir(&self, dir: Ino, name: &[u8]) -> Result<()> {
        let removed = self.rmdir_as(Actor::ROOT, dir, name, &[]).await?;
        self.core.env.witness(shoal_env::Milestone::TookEffect);
        self.owner_known(removed.dirs[0]).await.map(drop)
    }

    /// `seen` are the directories that its kernel may have under that name. Gives the one that was removed.
    pub async fn rmdir_as(&self, actor: &Actor, dir: Ino, name: &[u8], seen: &[Ino]) -> Result<Displaced> {
        let mut cordoning = Cordoning::default();
        loop {
            let removing = self.core.transact(Effect::Deletes, |txn| {
                let removed = remove(txn, actor, dir, name, true)?;
                check_seen(txn, seen, Some(removed))?;
                txn.announce(State::announce_move, removed);
                cordoning.check(txn, vec![removed])
            });
            let done = removing.await;
            if done.is_ok() || !Box::pin(cordoning.put_up(&self.core, &[(dir, name)])).await {
                return cordoning.finish(done);
            }
        }
    }

    pub async fn read_link(&self, ino: Ino) -> Result<Vec<u8>> {
        let reading = self.core.transact(Effect::Reads, |txn| match File::load(txn, ino, Intent::Pass)? {
            link if link.file_type != FileType::Symlink => Err(Error::Invalid("not a symbolic link").into()),
            link if link.inline.len() as u64 == link.size => Ok(link.inline.to_vec()),
            link => Ok(link.xattr(txn, TARGET_XATTR)?.ok_or(Malformed("link: it has no target"))?),
        });
        reading.await
    }
}

/// [`File::make`], with no set-group-ID bit that `actor` may not give.
fn make_as(txn: &mut Txn, actor: &Actor, parent: &File, name: &[u8], mut new: New) -> Step<File> {
    if runs_as_group(new.mode) && parent.mode & SET_GID != 0 && !actor.keeps_set_gid_in(txn, parent)? {
        new.mode &= !SET_GID;
    } else if actor.regains_set_gid(parent)? {
        new.mode |= SET_GID;
    }
    File::make(txn, parent, name, &new)
}

/// A kernel marks as dead for good the directory that it has `seen` under a name, whatever we have `found`
/// there. Unless that is the same, or has been deleted anyway, it must look again.
pub fn check_seen(txn: &mut Txn, seen: &[Ino], found: Option<Ino>) -> Step<()> {
    for other in seen.iter().filter(|seen| found != Some(**seen)) {
        if File::find(txn, *other, Intent::Pass)?.is_some_and(|dir| dir.nlink > 0) {
            return Err(Error::Stale.into());
        }
    }
    Ok(())
}

/// Gives the file that had the name.
fn remove(txn: &mut Txn, actor: &Actor, dir: Ino, name: &[u8], is_dir: bool) -> Step<Ino> {
    // After a lookup we know the name, and lack only the right to change it.
    if !is_dir && matches!(txn.state.items.get(&Key::entry(dir, name)), Ok(Some(_))) {
        txn.lock_both([(range::body(dir), Intent::Stamp), (Key::entry(dir, name).only(), Intent::Write)])?;
    }
    let mut parent = File::load_dir(txn, dir, Intent::Stamp)?;
    let (key, found) = entry(txn, dir, name, Intent::Write)?;
    let found = found.ok_or(Error::NotFound)?;
    let file = File::load(txn, found.ino, Intent::Write)?;
    actor.check_removal(txn, &parent, &file)?;
    txn.touched_by = Some((dir, actor.thread));
    match (found.file_type == FileType::Directory, is_dir) {
        (true, false) => return Err(Error::IsDir.into()),
        (false, true) => return Err(Error::NotDir.into()),
        (true, true) => check_empty(txn, found.ino)?,
        (false, false) => {}
    }
    txn.liability = Liability::None;
    file.unname(txn, dir, name)?;
    parent.stamp(txn, -i32::from(is_dir))?;
    txn.delete(key).map(|()| found.ino)
}
