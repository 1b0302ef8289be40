//! Callers that we can neither see nor tell apart. What they may be doing is learnt from the kernel's locks instead.
//!
//! A file's lock is *seen* when a request comes that was made under it: any change, or a lookup of our own. No earlier call
//! can still have it then, so what those were told (`unseen`, `kept_modes`) no longer matters.
//!
//! - **A rename whose two lookups find one file succeeds without a request.** So a file isn't given under a new name while some
//!   call may have it under a former one. If that name's directory stays locked, the caller may be that call, and must start again.
//! - **A change may have been checked by permissions that are gone.** The node refuses it as stale, and we try to see the lock first.
//!   A call on a descriptor has no second try. So for a file that is open, we see it before another node can change them.

use std::sync::Arc;
use std::time::Duration;

use shoal_format::Ino;
use shoal_format::inode::ACCESS_ACL;
use shoal_node::{Attr, Error, FileType, Result};

use super::identity::Asker;
use crate::bypass::Rings;
use crate::coherence::dentries::mirror::Place;
use crate::ops::Mounted;
use crate::reentry;
use crate::reentry::open_inode;
use crate::reentry::open_inode::Target;
use crate::reentry::own_lookup::{OwnLookup, Progress};

/// How long a directory must stay locked, for no reason that we can see, before a lookup is refused. The kernel tries a call
/// only so often, and the lock may be a starved bystander's. So it is five times as long after each refusal, up to [`LONGEST`].
const PATIENCE: Duration = Duration::from_millis(20);
const LONGEST: Duration = Duration::from_secs(3);
/// For a lock that the caller itself may have, where waiting only spares it an error.
const BRIEF: Duration = Duration::from_millis(250);
/// For a look at a lock that holds up a recall. Its way into the mount may be waiting for that very recall.
const BEFORE_RECALL: Duration = Duration::from_secs(1);
/// A file's other names cost a transaction each, so no more are kept for long.
const MANY_NAMES: usize = 16;

/// For a request that is made under a file's lock. It must be dropped after the change, and before the answer.
pub(crate) struct Locked<'a>(&'a Mounted, Ino);

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        self.0.see_lock(self.1);
    }
}

impl Mounted {
    pub(crate) fn locked(&self, ino: Ino) -> Locked<'_> {
        Locked(self, ino)
    }

    pub fn see_lock(&self, ino: Ino) {
        self.kept_modes.see_lock(ino);
        self.forget_names_seen_in(ino);
    }

    fn forget_names_seen_in(&self, dir: Ino) {
        self.unseen.see_lock(dir);
        self.lent_names.see_lock(dir);
    }

    pub async fn look_up_own(&self, dir: Ino, name: Vec<u8>) -> Arc<OwnLookup> {
        OwnLookup::start(self.node.env(), self.way_to(dir), self.trail(dir).await, name)
    }

    fn way_to(&self, ino: Ino) -> Target {
        Target { ino, entrance: self.revoker.entrance.clone(), thread: 0 }
    }

    /// Sets out to see a directory's lock, unless that is under way.
    async fn try_lock_of(&self, dir: Ino) -> Arc<OwnLookup> {
        let trail = self.trail(dir).await;
        let tries = &mut *self.tries_of_locks.lock();
        tries.retain(|_, lookup| !lookup.is_over());
        let start =
            || OwnLookup::start(self.node.env(), self.way_to(dir), trail, open_inode::name_of_nothing());
        tries.entry(dir).or_insert_with(start).clone()
    }

    pub(crate) async fn find_for_unseen(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        let (env, mut locked_since) = (self.node.env(), None);
        loop {
            let found = self.find(0, dir, name).await?;
            let former = self.former_place(found.ino, (dir, name)).await;
            let Some(place @ (former, _)) = former.inspect_err(|_| self.withhold(found.ino))? else {
                return Ok(found);
            };
            self.withhold(found.ino);
            match self.try_lock_of(former).await.progress(env).await {
                Progress::AtLock => {}
                // The kernel takes a deleted directory's lock too, but then doesn't ask.
                Progress::Ended => {
                    if self.node.whereabouts(former).await == Err(Error::NotFound) {
                        self.forget_names_seen_in(former);
                    }
                    locked_since = None;
                    continue;
                }
                // With no way to the lock, only time can tell. A `rename` that has the old name looks the new one up meanwhile.
                Progress::Failed => {
                    env.sleep(BRIEF).await;
                    let began = env.now();
                    while self.moves.longest_wait(env.now()).is_some_and(|wait| wait > env.now() - began) {
                        env.sleep(PATIENCE).await;
                    }
                    self.unseen.forget_place(found.ino, place);
                    self.lent_names.see_lock(former);
                    return Err(Error::Stale);
                }
            }
            let waited = env.now() - *locked_since.get_or_insert(env.now());
            let patience = LONGEST.min(PATIENCE * 5u32.pow(self.unseen.refusals(former).min(4)));
            // An older request may be why it is locked.
            if waited >= patience && self.moves.longest_wait(env.now()).is_none_or(|wait| wait < waited) {
                self.unseen.note_refusal(former);
                // A `mkdir` has no second try, and needs only to know that the name is taken. A `stat` finds a stand-in stale.
                let is_file = found.file_type == FileType::Regular;
                return is_file
                    .then(|| Rings::stand_in(asker, self.next_handle(), found.file_type))
                    .ok_or(Error::Stale);
            }
        }
    }

    /// A name under which some call may have this file, and which doesn't lead there along with `here`.
    async fn former_place(&self, ino: Ino, here: (Ino, &[u8])) -> Result<Option<Place>> {
        let others = self.unseen.other_places(ino, here);
        if let Some((dir, _)) = others.get(MANY_NAMES) {
            self.try_lock_of(*dir).await;
        }
        for other in others.into_iter().chain(self.lent_names.other_place(ino, here)) {
            if self.node.look_up_both([(other.0, &other.1), here]).await? != [Some(ino); 2] {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Asking for the ACL promises it, so we will hear before another node can change the file ([`Self::end_checks`]).
    pub(crate) async fn watch_for_narrowing(&self, ino: Ino) {
        self.unseen.note_caller();
        if self.kept_modes.is_checked(ino) && reentry::can_look() {
            let _ = self.node.get_xattr(ino, ACCESS_ACL).await;
        }
    }

    /// Whether [`Self::end_checks`] should come before a promise of this file's ACL ends.
    pub fn has_checks_to_end(&self, ino: Ino) -> bool {
        self.may_be_open_to_unseen(ino) && self.kept_modes.is_checked(ino)
    }

    fn may_be_open_to_unseen(&self, ino: Ino) -> bool {
        self.unseen.has_had_caller()
            && reentry::can_look()
            && (self.node.is_open(ino) || self.is_open_dir(ino))
    }

    /// Whether a change to this file's contents, which the kernel has checked, leaves its set-ID bits.
    pub(crate) fn keeps_privileges(&self, asker: Asker, ino: Ino) -> bool {
        asker.keeps_privileges() && (asker.thread != 0 || self.actor(asker, [ino]).keeps_privileges(ino))
    }

    /// Comes after the look for a notice of a new owner.
    pub async fn end_checks_of_owner(&self, ino: Ino) {
        if self.may_be_open_to_unseen(ino) && self.kept_modes.doubts_root(ino) {
            self.show_mode(ino).await;
            self.end_checks(ino).await;
        }
    }

    /// For a change that is made under the file's lock. The kernel asks for no attributes before its second try.
    pub(crate) async fn show_owner_if_stale<T>(
        &self,
        asker: Asker,
        ino: Ino,
        outcome: Result<T>,
    ) -> Result<T> {
        if (asker.thread, asker.uid) == (0, 0) && matches!(outcome, Err(Error::Stale)) {
            Box::pin(self.show_mode(ino)).await;
        }
        outcome
    }

    /// Sees the file's lock, unless some call has it, and says whether it has. No check by its present permissions can be under way after that.
    pub async fn end_checks(&self, ino: Ino) -> bool {
        let (env, target) = (self.node.env(), self.way_to(ino));
        let lookup = {
            let tries = &mut *self.tries_of_locks.lock();
            tries.retain(|_, lookup| !lookup.is_over());
            tries.entry(ino).or_insert_with(|| OwnLookup::for_lock_alone(env, target)).clone()
        };
        matches!(env.timeout(BEFORE_RECALL, lookup.progress(env)).await, Ok(Progress::Ended))
    }

    /// Comes before an answer with permissions. A call on a descriptor isn't tried again, so a doubt should be ended before one comes.
    pub(crate) async fn clear_doubt_of_unseen(&self, asker: Asker, ino: Ino) {
        if asker.thread != 0 || !self.kept_modes.needs_clearing(ino) {
            return;
        }
        let (env, target) = (self.node.env(), self.way_to(ino));
        if self.node.glance(ino).await.is_ok_and(|found| found.file_type == FileType::Directory) {
            self.try_lock_of(ino).await.progress(env).await;
        } else {
            let look = move || reentry::look_between_writes_of(|| target.by_any_way(None));
            let _ = env.timeout(BRIEF, env.blocking(look)).await;
        }
    }
}
