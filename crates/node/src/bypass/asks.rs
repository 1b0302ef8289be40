//! Answers what a program asks through its ring (`shoal_ring::Ask`). Each answer is an ordinary transaction, and may wait.
//!
//! The kernel sees none of this, so it takes a *permit*: the kernel has lately let this program make a file or a directory
//! there, or in the directory beneath which the ring has made it. Modes and ACLs are checked anew each time.

use std::collections::BTreeMap;

use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, Timestamp};
use shoal_ring::{Ask, Call, Name, Outcome, Question, SetTime, Stat, Wish};

use super::{Applicant, LONGEST_LEASE, Ring};
use crate::ops::{ACCESS_ACL, DEFAULT_ACL, File, vacancy};
use crate::txn::{Effect, Step, Txn};
use crate::{Attr, Caller, Error, New, Owner, Result};

const MAX_PERMITS: usize = 4096;
const DIRECTORY_TYPE: u32 = 0o040000;

pub type Permits = BTreeMap<Ino, Permit>;

#[derive(Clone)]
pub struct Permit {
    serial: u32,
    pub applicant: Applicant,
    pub judged: Instant,
    makes_files: bool,
    makes_directories: bool,
    /// The ring has made this directory.
    is_own: bool,
}

impl Permit {
    /// Whether it was won for this very wish.
    pub fn is_new(&self, wish: Wish) -> bool {
        self.serial == wish.serial
    }
}

impl Ring {
    /// The kernel has let the program make a probe with this serial.
    pub fn permit(&self, dir: Ino, serial: u32, is_directory: bool, applicant: Applicant) {
        let (judged, (makes_files, makes_directories, is_own)) = (self.node.env().now(), Default::default());
        let old = self.permit_for(dir).filter(|old| old.serial == serial && old.applicant == applicant);
        let mut permit =
            old.unwrap_or(Permit { serial, applicant, judged, makes_files, makes_directories, is_own });
        *if is_directory { &mut permit.makes_directories } else { &mut permit.makes_files } = true;
        self.add_permit(dir, permit);
    }

    fn add_permit(&self, dir: Ino, permit: Permit) {
        self.peek(|ring| {
            if ring.permits.len() >= MAX_PERMITS {
                ring.permits.clear();
            }
            ring.permits.insert(dir, permit);
        });
    }

    fn permit_for(&self, dir: Ino) -> Option<Permit> {
        let permit = self.peek(|ring| ring.permits.get(&dir).cloned());
        permit.filter(|permit| self.node.env().now() - permit.judged < LONGEST_LEASE)
    }

    /// `drop_attributes` has the kernel drop a directory's, before the program may change it.
    pub async fn answer(
        &self,
        Question { dir, name, ask }: Question,
        drop_attributes: impl Fn(Ino),
    ) -> Outcome {
        let (dir, name) = (Ino(dir), name.get());
        let lease = async |wish, dir, name, permit| {
            let offer = self.offer(wish, dir, name, permit).await.ok_or(Error::Retry)?;
            drop_attributes(dir);
            self.confirm(offer);
            Ok(Stat::default())
        };
        let permit = self.permit_for(dir).filter(|permit| permit.makes_files);
        let outcome = match (ask, &permit) {
            (Ask::Stat, _) => self.stat(dir).await,
            (Ask::Change(call), Some(permit)) if permit.is_own => self.change(dir, permit, Some(call)).await,
            (Ask::RemoveDefaultAcl, Some(permit)) if permit.is_own => self.change(dir, permit, None).await,
            (Ask::Lease(serial, wish), Some(permit)) if serial == permit.serial => {
                lease(wish, dir, name, permit).await
            }
            (Ask::Mkdir(serial, wish, mode), Some(permit))
                if serial == permit.serial && permit.makes_directories =>
            {
                let made = self.make_directory((dir, name), mode, &permit.applicant).await;
                if let Ok(new) = made {
                    self.add_permit(new, Permit { is_own: true, ..permit.clone() });
                    let _ = lease(wish, new, name, permit).await;
                }
                made.map(|Ino(ino)| Stat { ino, ..Stat::default() })
            }
            _ => return Outcome::NoPermit,
        };
        match outcome {
            Ok(stat) => {
                self.node.env().mark(Mark::RingAnswered);
                Outcome::Done(stat)
            }
            Err(Error::Exists) => Outcome::Exists,
            Err(_) => Outcome::Refused,
        }
    }

    async fn make_directory(&self, (dir, name): (Ino, &[u8]), mode: u16, by: &Applicant) -> Result<Ino> {
        let owner = Owner { uid: by.maker.uid, gid: by.maker.gid };
        let new = New { owner, umask: by.umask, ..New::directory(mode & 0o1777) };
        let making = self.node.core.transact(Effect::Adds, |txn| {
            let parent = File::load_dir(txn, dir, Intent::Pass)?;
            if !Name::is_valid(name) || !by.may(txn, Caller::WRITE | Caller::SEARCH, &parent)? {
                return Err(Error::Denied.into());
            }
            if is_taken(txn, dir, name)? {
                return Err(Error::Exists.into());
            }
            let (mut parent, key) = vacancy(txn, dir, name)?;
            let mut made = File::make(txn, &parent, name, &new)?;
            parent.stamp(txn, 1)?;
            txn.put(key, &made.entry())?;
            made.store(txn).map(|()| made.ino)
        });
        making.await
    }

    async fn stat(&self, dir: Ino) -> Result<Stat> {
        if self.peek(|ring| ring.steps.overlapping(&range::body(dir)).next().is_none()) {
            return Err(Error::Denied);
        }
        let mut attr = self.node.glance(dir).await?;
        if attr.is_partial() {
            attr = Box::pin(self.node.stat_busy(dir)).await?;
        }
        let Attr { mode, uid, gid, nlink, size, bytes_used, atime, mtime, ctime, .. } = attr;
        let ([Ok(a), Ok(m), Ok(c)], 1..) = ([atime, mtime, ctime].map(|time| i64::try_from(time.0)), nlink)
        else {
            return Err(Error::Stale);
        };
        let (mode, blocks) = (DIRECTORY_TYPE | u32::from(mode), bytes_used / 512);
        Ok(Stat { ino: dir.0, mode, nlink, owner: [uid, gid], size, blocks, times: [a, m, c] })
    }

    /// Only what the mount would be certain to allow, and only while our kernel has nothing of the directory to keep in step.
    async fn change(&self, dir: Ino, permit: &Permit, call: Option<Call<'_>>) -> Result<Stat> {
        let maker = permit.applicant.maker;
        let changing = self.node.core.transact(Effect::Adds, |txn| {
            let (mut file, now) = (File::load_dir(txn, dir, Intent::Write)?, txn.wall_time());
            let has_acl = file.xattr(txn, ACCESS_ACL)?.is_some() || file.xattr(txn, DEFAULT_ACL)?.is_some();
            let is_plain = !has_acl && file.mode <= 0o777 && !txn.state.promises.has(dir);
            let set = |new, old| match new {
                SetTime::Keep => old,
                SetTime::Now => now,
                SetTime::To(given) => Timestamp(given.into()),
            };
            match call {
                _ if !is_plain || !maker.is_root && maker.uid != file.uid => return Err(Error::Denied.into()),
                None => {}
                Some(Call::Chmod { mode: mode @ ..=0o777 }) => file.mode = mode,
                // Other kernels must be told of a new owner, which the mount waits for.
                Some(Call::Chown { uid, gid })
                    if maker.give([file.uid, file.gid], [uid, gid]) == Some([file.uid, file.gid]) => {}
                Some(Call::SetTimes { atime, mtime }) if [atime, mtime] != [SetTime::Keep; 2] => {
                    (file.atime, file.mtime) = (set(atime, file.atime), set(mtime, file.mtime));
                }
                Some(_) => return Err(Error::Denied.into()),
            }
            file.touch(txn)?;
            txn.reshapes |= matches!(call, Some(Call::Chmod { .. }));
            file.store(txn)
        });
        changing.await?;
        self.node.searches_know(dir).await?;
        // The change has ended them.
        self.with(|state, at| state.lend_steps(at, dir));
        Ok(Stat::default())
    }
}

/// It takes only a shared lock. Other nodes may be using a name that exists.
pub fn is_taken(txn: &mut Txn, dir: Ino, name: &[u8]) -> Step<bool> {
    let key = Key::entry(dir, name);
    txn.lock(key.only(), Intent::Read)?;
    Ok(txn.get(&key)?.is_some())
}
