//! Judges a change in the transaction that makes it.
//!
//! A kernel checks permissions under locks that hold only on its own machine. By the time that its request comes, another
//! node may have changed the file's owner or mode, or put another file under the name. So the kernel's word stands only
//! for a file that it *surely* judged by the permissions that the file has now. For any other we apply Linux's rules ourselves.
//!
//! Ours can't simply replace the kernel's, since a request doesn't carry its caller's groups or capabilities. We can't see
//! those outside our process namespace, nor where the kernel acts with another's, as overlayfs and the NFS server do.
//! What depends on them goes by the kernel's word if no permission has been taken away since its check, and is otherwise stale.
//! Likewise an unseen user 0 is *presumed* to have the capabilities that it needs, unless the kernel may have passed it without them.
//!
//! Reading a caller's credentials costs more than most changes do. So each check first tries what needs none.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;

use shoal_format::Ino;
use shoal_format::inode::FileType;

use super::attrs::{GROUP_EXECUTE, SET_GID, SET_UID};
use super::{ACCESS_ACL, Caller, File, SetAttr, SetTime};
use crate::Error;
use crate::txn::{Step, Txn};

const STICKY: u16 = 0o1000;

/// On whose behalf a change is made.
#[derive(Debug, Clone)]
pub struct Actor {
    pub uid: u32,
    pub gid: u32,
    /// 0 if it can't be told from other callers.
    pub thread: u32,
    /// Reads its credentials, once at most. Without this it has every power.
    reader: Option<Reader>,
    credentials: OnceLock<Credentials>,
    /// What its kernel has been told of the files that it checked for this change.
    pub told: Vec<Told>,
    /// Whether its system call asks for a set-group-ID program, though the request has no such bit.
    /// `None` if it may, for all that we can see.
    pub asks_for_set_gid: Option<bool>,
}

type Reader = fn(&Actor) -> Credentials;

/// What a change to a file's contents does to its set-ID bits. `true` stands for a writer in its group who may not keep them.
#[derive(Clone, Copy)]
pub struct Writer {
    drops_privileges: bool,
    /// As for [`Actor::new`].
    ids: (u32, u32, u32),
    reader: Option<Reader>,
}

impl From<bool> for Writer {
    fn from(drops_privileges: bool) -> Self {
        Actor::ROOT.as_writer(drops_privileges)
    }
}

impl Writer {
    /// If the group may not run the file, only a stranger to that group clears its bit.
    pub(crate) fn clear_set_id(self, file: &mut File) {
        let is_stranger = || {
            let actor = Actor::new(self.ids, Vec::new(), self.reader);
            let Credentials { groups, powers } = actor.credentials();
            !(actor.gid == file.gid
                || groups.iter().flatten().any(|it| *it == file.gid)
                || powers.fsetid && actor.maps(1, file.gid))
        };
        if self.drops_privileges {
            let loses_group = runs_as_group(file.mode) || file.mode & SET_GID != 0 && is_stranger();
            file.mode &= !(SET_UID | if loses_group { SET_GID } else { 0 });
        }
    }
}

/// What a request doesn't say of its caller.
#[derive(Debug, Clone)]
pub struct Credentials {
    /// The supplementary ones. `None` if they can't be seen, and then nor can all its powers.
    pub groups: Option<Vec<u32>>,
    pub powers: Powers,
}

static ALMIGHTY: Credentials = Credentials { groups: Some(Vec::new()), powers: Powers::ALL };
static LIBRARY: Actor = Actor::new((0, 0, 0), Vec::new(), None);

/// The capabilities that bear on files.
#[derive(Debug, Clone, Default)]
pub struct Powers {
    pub chown: bool,
    pub dac_override: bool,
    pub dac_read_search: bool,
    pub fowner: bool,
    pub fsetid: bool,
    /// In a user namespace they count only over the files of its users and groups.
    pub within: Option<[Vec<Range<u64>>; 2]>,
    pub are_presumed: bool,
}

/// The mode, user and group.
pub type Permissions = (u16, u32, u32);

#[derive(Debug, Clone, Copy)]
pub struct Told {
    pub ino: Ino,
    pub last: Permissions,
    /// The kernel has had no ACL for it, and no other permissions but through its own changes.
    pub is_steady: bool,
    /// Likewise, no other group, and if it is a directory that passes its group on, it always was.
    pub has_one_group: bool,
    /// Since the file's lock was last in another call's hands, the kernel has been told permissions that allow more than the last.
    pub is_narrowed: bool,
    /// In that time it may have taken the file to be user 0's, and has then been told another owner or group.
    pub was_roots: bool,
    /// In that time it has been told another group, or a set-ID bit that the file didn't have.
    pub has_new_set_id: bool,
    /// In that time it may have taken the directory to pass on a group, and has then been told that it passes on none, or another.
    pub passed_other_group: bool,
    /// The [digest](Told::digest) of the last ACL that it has been told in that time.
    pub acl: Option<u64>,
}

pub(crate) fn runs_as_group(mode: u16) -> bool {
    mode & (SET_GID | GROUP_EXECUTE) == SET_GID | GROUP_EXECUTE
}

impl Told {
    pub fn digest(acl: Option<&[u8]>) -> u64 {
        foldhash::quality::FixedState::default().hash_one(acl)
    }
}

impl Powers {
    pub const ALL: Powers = Powers {
        chown: true,
        dac_override: true,
        dac_read_search: true,
        fowner: true,
        fsetid: true,
        within: None,
        are_presumed: false,
    };
}

impl Actor {
    /// A program that links this library. It holds the keys to the disk anyway.
    pub const ROOT: &Actor = &LIBRARY;

    pub const fn new((uid, gid, thread): (u32, u32, u32), told: Vec<Told>, reader: Option<Reader>) -> Self {
        Self { uid, gid, thread, reader, credentials: OnceLock::new(), told, asks_for_set_gid: Some(false) }
    }

    pub fn as_writer(&self, drops_privileges: bool) -> Writer {
        Writer { drops_privileges, ids: (self.uid, self.gid, self.thread), reader: self.reader }
    }

    pub fn credentials(&self) -> &Credentials {
        self.reader.map_or(&ALMIGHTY, |read| self.credentials.get_or_init(|| read(self)))
    }

    /// The kernel has allowed it already. So if its powers are presumed, a refusal is only a doubt.
    fn permit(&self, may: bool) -> Step<()> {
        let refusal = if self.credentials().powers.are_presumed { Error::Stale } else { Error::NotPermitted };
        if may { Ok(()) } else { Err(refusal.into()) }
    }

    /// Whether its powers are presumed, and the kernel may have passed it as the owner of `file`, as that once was.
    fn may_have_passed_as_owner(&self, file: &File) -> bool {
        let is_sure = |&Told { ino, last: (_, uid, gid), was_roots, .. }: &Told| {
            ino == file.ino && !was_roots && (uid != 0 || (uid, gid) == (file.uid, file.gid))
        };
        self.credentials().powers.are_presumed && !self.told.iter().any(is_sure)
    }

    /// Whether the kernel has checked the caller's right to set-ID bits by permissions of `ino` for which `is_enough` holds.
    fn has_checked_set_id(&self, ino: Ino, is_enough: impl Fn(Permissions) -> bool) -> bool {
        self.told.iter().any(|told| told.ino == ino && !told.has_new_set_id && is_enough(told.last))
    }

    /// Whether its change to a file's contents leaves the set-ID bits. The kernel clears those first, unless the
    /// caller may keep them. So a presumed right is proved only if the kernel knew of one.
    pub fn keeps_privileges(&self, ino: Ino) -> bool {
        let is_set_id = |(mode, ..): Permissions| mode & SET_UID != 0 || runs_as_group(mode);
        self.credentials().powers.fsetid
            && self.credentials().powers.within.is_none()
            && (!self.credentials().powers.are_presumed || self.has_checked_set_id(ino, is_set_id))
    }

    /// For making a file with no name in `dir`. The kernel takes no lock for that, so it may have gone by any former group.
    pub(crate) fn without_lock(&self, dir: Ino) -> Self {
        let mut actor = self.clone();
        if self.thread == 0 && self.credentials().powers.are_presumed {
            let mut credentials = self.credentials().clone();
            credentials.powers.fsetid &= self.told.iter().any(|told| told.ino == dir && told.has_one_group);
            actor.credentials = credentials.into();
        }
        actor
    }

    /// What the kernel was last told of `file`, if that is still true.
    fn told_of(&self, file: &File) -> Option<&Told> {
        self.told.iter().find(|told| told.ino == file.ino && told.last == (file.mode, file.uid, file.gid))
    }

    /// Whether the kernel surely judged by the file's present permissions.
    fn is_vouched_for(&self, txn: &Txn, file: &File) -> Step<bool> {
        Ok(self.told_of(file).is_some_and(|told| told.is_steady) && file.xattr(txn, ACCESS_ACL)?.is_none())
    }

    /// Whether the `wanted` access is allowed whatever its credentials are.
    fn plainly_may(&self, txn: &Txn, file: &File, wanted: u16) -> Step<bool> {
        Ok(self.uid == file.uid && file.mode >> 6 & wanted == wanted
            || self.thread != 0 && self.is_vouched_for(txn, file)?)
    }

    fn maps(&self, which: usize, id: u32) -> bool {
        let within = self.credentials().powers.within.as_ref();
        within.is_none_or(|ids| ids[which].iter().any(|ids| ids.contains(&id.into())))
    }

    fn has(&self, power: bool, file: &File) -> bool {
        power && self.maps(0, file.uid) && self.maps(1, file.gid) && !self.may_have_passed_as_owner(file)
    }

    fn acts_as_owner(&self, file: &File) -> bool {
        self.uid == file.uid
            || self.credentials().powers.fowner
                && self.maps(0, file.uid)
                && !self.may_have_passed_as_owner(file)
    }

    /// The kernel has found that it is, unless it went by a former group of `file`.
    fn is_in(&self, group: u32, file: &File) -> bool {
        let is_same_group =
            |told: &Told| told.ino == file.ino && told.has_one_group && told.last.2 == file.gid;
        group == self.gid
            || match &self.credentials().groups {
                Some(groups) => groups.contains(&group),
                None => self.told.iter().any(is_same_group),
            }
    }

    /// Whether a set-group-ID bit that it asks for stays, on a file that has the group of `file`.
    pub(crate) fn keeps_set_gid(&self, txn: &Txn, file: &File) -> Step<bool> {
        if self.is_vouched_for(txn, file)? {
            return Ok(true);
        }
        let Powers { fsetid, are_presumed, .. } = self.credentials().powers;
        let is_proved = !are_presumed || self.has_checked_set_id(file.ino, |(.., gid)| gid == file.gid);
        let keeps = self.is_in(file.gid, file) || self.has(fsetid && is_proved, file);
        self.permit(keeps || !(are_presumed && fsetid)).map(|()| keeps)
    }

    /// The same, for a new program in a `dir` that passes its group on. The kernel has checked nothing unless it knew that.
    pub(crate) fn keeps_set_gid_in(&self, txn: &Txn, dir: &File) -> Step<bool> {
        let knew = |told: &Told| told.ino == dir.ino && told.last.0 & SET_GID != 0;
        if self.credentials().groups.is_none() && self.gid != dir.gid && !self.told.iter().any(knew) {
            return Err(Error::Stale.into());
        }
        self.keeps_set_gid(txn, dir)
    }

    /// Whether a new program in `dir` is due a set-group-ID bit that the kernel has cleared, for a group that `dir` no longer passes on.
    /// If we can't tell, the kernel must make the call again.
    pub(crate) fn regains_set_gid(&self, dir: &File) -> Step<bool> {
        if self.asks_for_set_gid == Some(false) {
            return Ok(false);
        }
        let passed = |(mode, _, gid): Permissions| (mode & SET_GID != 0).then_some(gid);
        let present = passed((dir.mode, dir.uid, dir.gid));
        // `None` if that depends on groups that we can't see.
        let is_due = match present {
            Some(group) if group != self.gid => {
                self.credentials().groups.as_ref().map(|groups| groups.contains(&group))
            }
            _ => Some(true),
        };
        let went_by_another = |told: &Told| {
            told.ino == dir.ino
                && (told.passed_other_group || passed(told.last).is_some_and(|it| Some(it) != present))
        };
        match self.asks_for_set_gid {
            None if is_due != Some(false) && self.told.iter().any(went_by_another) => {
                Err(Error::Stale.into())
            }
            asks => Ok(asks == Some(true) && is_due == Some(true)),
        }
    }

    /// By the file's mode and ACL. `None` if that depends on what we can't see.
    fn may(&self, txn: &Txn, file: &File, wanted: u16) -> Step<Option<bool>> {
        let only_reads = wanted == Caller::READ && self.credentials().powers.dac_read_search;
        // An owner could give itself the permission.
        let overrides = match self.credentials().powers.are_presumed {
            true => file.uid == self.uid,
            false => self.has(self.credentials().powers.dac_override || only_reads, file),
        };
        if overrides {
            return Ok(Some(true));
        }
        let acl = file.xattr(txn, ACCESS_ACL)?;
        let may_with = |groups: &[u32]| {
            let groups = [groups, &[self.gid]].concat();
            Caller { uid: self.uid, groups, ..Caller::ROOT }.may(wanted, file, acl.as_deref())
        };
        Ok(match &self.credentials().groups {
            Some(groups) => Some(may_with(groups)),
            None => ((acl.is_none() || self.uid == file.uid) && may_with(&[]) && may_with(&[file.gid]))
                .then_some(true),
        })
    }

    /// For what the kernel checks and asks for under the file's lock.
    fn check_access(&self, txn: &Txn, file: &File, wanted: u16) -> Step<()> {
        if self.plainly_may(txn, file, wanted)? {
            return Ok(());
        }
        self.check_access_unlocked(txn, file, wanted)?;
        let Some(told) = self.told_of(file).filter(|_| self.credentials().groups.is_none()) else {
            return Ok(());
        };
        let acl = Told::digest(file.xattr(txn, ACCESS_ACL)?.as_deref());
        let is_current = !told.is_narrowed
            && !self.may_have_passed_as_owner(file)
            && told.acl.is_none_or(|told| told == acl);
        if is_current || self.may(txn, file, wanted)?.is_some() { Ok(()) } else { Err(Error::Stale.into()) }
    }

    /// For what it checks before it takes that lock. A `chmod` can come in between on any file system.
    fn check_access_unlocked(&self, txn: &Txn, file: &File, wanted: u16) -> Step<()> {
        if self.plainly_may(txn, file, wanted)? {
            return Ok(());
        }
        match self.may(txn, file, wanted)? {
            Some(true) => Ok(()),
            _ if self.is_vouched_for(txn, file)? => Ok(()),
            Some(false) => Err(Error::Denied.into()),
            // The kernel asks before each such check. If it was told what no longer holds, it must check again.
            None if self.told_of(file).is_some() => Ok(()),
            None => Err(Error::Stale.into()),
        }
    }

    /// For adding a name to `dir`.
    pub(crate) fn check_adding(&self, txn: &Txn, dir: &File) -> Step<()> {
        self.check_access(txn, dir, Caller::WRITE | Caller::SEARCH)
    }

    pub(crate) fn check_making_unnamed(&self, txn: &Txn, dir: &File) -> Step<()> {
        self.check_access_unlocked(txn, dir, Caller::WRITE | Caller::SEARCH)
    }

    /// For taking a name of `file` out of `dir`.
    pub(crate) fn check_removal(&self, txn: &Txn, dir: &File, file: &File) -> Step<()> {
        self.check_adding(txn, dir)?;
        file.check_mutable()?;
        if dir.mode & STICKY == 0
            || [dir.uid, file.uid].contains(&self.uid)
            || self.is_vouched_for(txn, dir)? && self.is_vouched_for(txn, file)?
        {
            return Ok(());
        }
        // The kernel checks this under the lock of `dir` alone.
        let overrides = match self.credentials().powers.are_presumed {
            true => {
                self.told_of(file).is_some()
                    && self.told_of(dir).is_some_and(|told| !told.is_narrowed && !told.was_roots)
            }
            false => self.has(self.credentials().powers.fowner, file),
        };
        self.permit(overrides)
    }

    /// For giving a directory another parent.
    pub(crate) fn check_moving(&self, txn: &Txn, dir: &File) -> Step<()> {
        self.check_access_unlocked(txn, dir, Caller::WRITE)
    }

    /// For an `open` that was to make a file in `dir`, and has found one. The kernel has checked nothing.
    /// `protection` is its setting `fs.protected_regular`.
    pub(crate) fn check_opening(
        &self,
        txn: &Txn,
        dir: &File,
        file: &File,
        wanted: u16,
        protection: u8,
    ) -> Step<()> {
        let is_shared = dir.mode & 0o002 != 0 && protection >= 1 || dir.mode & 0o020 != 0 && protection >= 2;
        let is_protected = dir.mode & STICKY != 0 && is_shared && ![dir.uid, self.uid].contains(&file.uid);
        match self.may(txn, file, wanted)? {
            Some(true) if !is_protected => Ok(()),
            Some(_) => Err(Error::Denied.into()),
            None => Err(Error::Stale.into()),
        }
    }

    /// For setting an attribute, or removing one.
    pub(crate) fn check_xattr(&self, txn: &Txn, file: &File, name: &[u8], is_set: bool) -> Step<()> {
        if self.is_vouched_for(txn, file)? {
            Ok(())
        } else if name.starts_with(b"system.") {
            self.permit(self.acts_as_owner(file))
        } else if name.starts_with(b"user.") {
            self.permit(!file.is_dir() || file.mode & STICKY == 0 || self.acts_as_owner(file))?;
            self.check_access(txn, file, Caller::WRITE)
        } else {
            // The rest take a capability, which in a user namespace reaches only so far. Any writer's kernel may remove one.
            self.permit(!is_set || self.has(true, file))
        }
    }

    /// Gives what is to be done for the kernel's request `set`.
    pub(crate) fn check_setting(&self, txn: &Txn, file: &File, set: &SetAttr) -> Step<SetAttr> {
        let mut set = set.clone();
        let is_given = set.uid.is_some() || set.gid.is_some();
        set.drop_privileges |=
            set.size.is_some() && file.mode & (SET_UID | SET_GID) != 0 && !self.keeps_privileges(file.ino);
        if self.is_vouched_for(txn, file)? {
            return Ok(set);
        }
        // No system call sets a mode along with these. It is one that the kernel once had, without its set-ID bits.
        if (is_given || set.size.is_some())
            && (self.credentials().groups.is_some() || self.told_of(file).is_none())
        {
            set.drop_privileges |= set.mode.take().is_some();
        }
        let (is_owner, may_give) = (self.uid == file.uid, self.has(self.credentials().powers.chown, file));
        self.permit(may_give || set.uid.is_none_or(|uid| is_owner && uid == file.uid))?;
        self.permit(
            may_give || set.gid.is_none_or(|gid| is_owner && (gid == file.gid || self.is_in(gid, file))),
        )?;
        if let Some(mode) = &mut set.mode {
            // The kernel clears those bits on a writer's behalf too, and that looks like a `chmod`.
            let cleared = SET_UID | if file.mode & GROUP_EXECUTE != 0 { SET_GID } else { 0 };
            let only_clears = *mode != file.mode && *mode == file.mode & !cleared;
            self.permit(self.acts_as_owner(file) || only_clears && file.file_type == FileType::Regular)?;
            if *mode & SET_GID != 0 && !only_clears && !self.keeps_set_gid(txn, file)? {
                *mode &= !SET_GID;
            }
        }
        match [set.atime, set.mtime] {
            _ if self.acts_as_owner(file) => {}
            [None, None] => {}
            [None, Some(SetTime::Now)] if set.size.is_some() => {}
            [Some(SetTime::Now), Some(SetTime::Now)] => self.check_access(txn, file, Caller::WRITE)?,
            _ => self.permit(false)?,
        }
        Ok(set)
    }
}
