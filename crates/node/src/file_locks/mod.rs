//! The advisory locks of `flock` and `fcntl`. The server decides every call; we keep a copy of what
//! we hold, changed in the order of its replies, to declare on the next connection.
//!
//! A lock is good only within the lease. So is everything else that a node does, which is what
//! makes that safe: a holder that is cut off can neither read nor write. If it turns out to have been
//! fenced, others may have had its locks, and it ends as if it had lost changes.
//!
//! NFS and SMB clients send a `flock` as a range that covers the file. So on a gateway such a range has a
//! *mirror*: a `flock` lock that is taken first, and is never weaker than the range. It passes its own process's `flock`.

pub mod budget;
pub mod etxtbsy;

use std::ops::Range;
use std::pin::pin;

use futures::FutureExt;
use futures::channel::oneshot::Canceled;
use futures::future::{BoxFuture, Either, pending, select};
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::file_lock::{Family, FileLock, LockCall, LockOwner, LockSet};
use shoal_format::wire::{Call, Reply, Ticket, ToServer};

use self::budget::Budget;
use crate::session::link::Answer;
use crate::state::{Core, State};
use crate::{Error, Node, Result};

/// What a range must cover to have a mirror. Samba leaves out the last byte.
const MIRRORED: Range<u64> = 0..i64::MAX as u64;

/// How a lock is asked for.
#[derive(Clone, Copy)]
pub struct LockTerms {
    /// The owner's ranges count against the user who locked its first.
    pub user: u32,
    pub waits: bool,
    /// It may be a gateway's client's, so a range that covers the file also counts as a `flock` lock.
    pub is_mirrored: bool,
}

/// The mirror of a range that covers its file.
pub fn mirror_of(lock: &FileLock) -> Option<FileLock> {
    let is_whole = lock.bytes.start == 0 && lock.bytes.end >= MIRRORED.end;
    lock.owner.mirror().filter(|_| is_whole).map(|owner| FileLock {
        owner,
        bytes: FileLock::WHOLE_FILE,
        ..*lock
    })
}

#[derive(Default)]
pub struct FileLocks {
    held: LockSet,
    budget: Budget,
    catch_up: Option<Box<dyn Fn(Ino) -> BoxFuture<'static, ()> + Send>>,
}

impl FileLocks {
    /// Resolves once we have heard of every close of this file that is over.
    pub fn catch_up_with(&self, ino: Ino) -> Option<BoxFuture<'static, ()>> {
        self.catch_up.as_ref().map(|start| start(ino))
    }

    /// For a call that the server has carried out, or may have.
    pub fn apply(&mut self, call: &LockCall) {
        let before = self.held.ranges();
        self.held.apply(call);
        self.budget.count(call.subject().0, self.held.ranges() as isize - before as isize);
    }

    /// The call that lowers an owner's mirror to what the owner still holds, if it is stronger.
    fn lowering_of_mirror(&self, owner: LockOwner) -> Option<LockCall> {
        let mirror = self.held.of(owner.mirror()?, FileLock::WHOLE_FILE).next()?;
        let ranges = || self.held.of(owner, MIRRORED);
        let is_whole =
            ranges().map(|it| it.bytes.end.min(MIRRORED.end) - it.bytes.start).sum::<u64>() == MIRRORED.end;
        let is_stronger = !is_whole || mirror.exclusive && ranges().any(|it| !it.exclusive);
        is_stronger.then_some(LockCall::Lower {
            owner: mirror.owner,
            bytes: mirror.bytes,
            keep_shared: is_whole,
        })
    }
}

async fn unless<T>(interrupt: impl Future<Output = ()>, step: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        done = step => done,
        () = interrupt => Err(Error::Interrupted),
    }
}

/// Room in its user's budget for what a call may add, until that call is over.
struct Room<'a>(&'a Core, LockOwner);

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.0.with(|state| state.file_locks.budget.end_call(self.1));
    }
}

impl State {
    /// What we may still claim, once a connection has broken. The server may have carried out any
    /// call that it didn't answer, and given to others what we asked to lower.
    pub fn declare_file_locks(&mut self) -> Vec<FileLock> {
        for call in self.link.unanswered() {
            if let Call::FileLock(lower @ LockCall::Lower { .. }) = call {
                self.file_locks.apply(lower);
            }
        }
        self.file_locks.held.all().collect()
    }

    /// Somebody is about to be refused because of a lock of ours.
    pub fn answer_doubt(&mut self, doubt: Ticket) {
        let catching_up = self.file_locks.catch_up_with(doubt.ino);
        let core = self.core.clone();
        self.env.detach(Lane::Prompt, async move {
            futures::future::OptionFuture::from(catching_up).await;
            core.upgrade().inspect(|core| core.with(|state| state.link.send(&ToServer::CaughtUp(doubt))));
        });
    }
}

impl Core {
    /// `user` is needed only for an owner that holds nothing.
    fn make_room(&self, owner: LockOwner, user: Option<u32>) -> Result<Room<'_>> {
        let has_room = self.with(|state| state.file_locks.budget.begin_call(owner, user));
        if has_room { Ok(Room(self, owner)) } else { Err(Error::TooManyLocks) }
    }

    /// Gives the lock that is in the way, if one is.
    async fn lock_call(
        &self,
        call: LockCall,
        interrupt: impl Future<Output = ()>,
    ) -> Result<Option<FileLock>> {
        let (_, bytes) = call.subject();
        if bytes.is_empty() {
            return Err(Error::Invalid("a lock covers no bytes"));
        }
        let mut interrupt = pin!(interrupt);
        let reply = loop {
            let sending = self.wait(|state| {
                let answer = state
                    .life
                    .is_some()
                    .then(|| state.link.call(Call::FileLock(call.clone()), self.env.now()))?;
                Some((answer, state.link.last_id()))
            });
            let (answer, id) = unless(&mut interrupt, sending).await?;
            match select(answer, &mut interrupt).await {
                Either::Left((Ok(reply), _)) => break reply,
                // We were fenced, holding nothing.
                Either::Left((Err(Canceled), _)) => {}
                Either::Right(((), answer)) => break self.withdraw(id, answer).await,
            }
        };
        let in_the_way = match reply {
            Reply::Done => None,
            Reply::InTheWay(lock) => Some(lock),
            Reply::Busy => return Err(Error::Interrupted),
            Reply::Deadlock => return Err(Error::Deadlock),
            _ => return Err(Error::unexpected()),
        };
        // The answer may be a deposed leader's.
        self.wait(|state| state.has_lease(self.env.now()).then_some(in_the_way.clone())).await
    }

    /// Only the leader knows whether the lock was granted meanwhile. If it doesn't say, we hang up, which undoes any such grant.
    async fn withdraw(&self, id: u64, mut answer: Answer) -> Reply {
        let patience = self.with(|state| {
            state.link.gave_up = Some(self.env.now());
            state.link.withdraw(id);
            state.lease().min(state.settings.leader_timeout)
        });
        if let Ok(reply) = self.env.timeout(patience, &mut answer).await {
            return reply.unwrap_or(Reply::Busy);
        }
        self.with(|state| state.link.must_end = state.link.is_connected());
        self.signals.link_must_end.raise();
        answer.await.unwrap_or(Reply::Busy)
    }

    async fn lower_mirror(&self, owner: LockOwner) -> Result<()> {
        let Some(call) = self.with(|state| state.file_locks.lowering_of_mirror(owner)) else { return Ok(()) };
        self.lock_call(call, pending()).await.map(drop)
    }
}

impl Node {
    /// Takes a lock, in place of what its owner held of those bytes, or fails with [`Error::Locked`].
    /// If the holder's node is silent, this waits until it is heard again or is fenced.
    pub async fn try_lock(&self, lock: FileLock, user: u32) -> Result<()> {
        self.set_lock(lock, LockTerms { user, waits: false, is_mirrored: false }, pending()).await
    }

    /// The same, waiting for as long as it takes, or until `interrupt`. Dropping the future instead
    /// leaves it open whether the lock is taken.
    pub async fn lock(&self, lock: FileLock, user: u32, interrupt: impl Future<Output = ()>) -> Result<()> {
        self.set_lock(lock, LockTerms { user, waits: true, is_mirrored: false }, interrupt).await
    }

    /// Either of those.
    pub async fn set_lock(
        &self,
        lock: FileLock,
        terms: LockTerms,
        interrupt: impl Future<Output = ()>,
    ) -> Result<()> {
        let LockTerms { user, waits: wait, is_mirrored } = terms;
        let FileLock { owner, bytes, exclusive, .. } = lock.clone();
        let holds = |exclusive| {
            self.core.with(|state| {
                state.file_locks.held.of(owner, bytes.clone()).any(|it| it.exclusive == exclusive)
            })
        };
        let interrupt = interrupt.shared();
        unless(interrupt.clone(), self.list_for_kernel(owner.ino, &[crate::Keeps::Contents])).await?;
        let _room = self.core.make_room(owner, Some(user))?;
        // `flock` lets go before it upgrades, so that two readers who both want to write don't deadlock.
        if owner.family == Family::Flock && exclusive && holds(false) {
            self.unlock(owner, bytes.clone()).await?;
        }
        let taking = async {
            for lock in mirror_of(&lock).filter(|_| is_mirrored).into_iter().chain([lock]) {
                let _mirrors_room =
                    (lock.owner != owner).then(|| self.core.make_room(lock.owner, Some(user))).transpose()?;
                if self.core.lock_call(LockCall::Take { lock, wait }, interrupt.clone()).await?.is_some() {
                    return Err(Error::Locked);
                }
            }
            Ok(())
        };
        let taken = taking.await;
        if taken.is_ok() && !exclusive && holds(true) {
            self.core.lock_call(LockCall::Lower { owner, bytes, keep_shared: true }, pending()).await?;
        }
        self.core.lower_mirror(owner).await.and(taken)
    }

    /// Returns once any node could take the bytes. It costs nothing if the owner holds none of them.
    /// To make a hole in a range is to add one, which can fail with [`Error::TooManyLocks`].
    pub async fn unlock(&self, owner: LockOwner, bytes: Range<u64>) -> Result<()> {
        let first = self.core.with(|state| state.file_locks.held.of(owner, bytes.clone()).next());
        let Some(FileLock { bytes: held, .. }) = first else { return Ok(()) };
        let makes_a_hole = held.start < bytes.start && bytes.end < held.end;
        let _room = makes_a_hole.then(|| self.core.make_room(owner, None)).transpose()?;
        self.core.lock_call(LockCall::Lower { owner, bytes, keep_shared: false }, pending()).await?;
        self.core.lower_mirror(owner).await
    }

    /// Another owner's lock that would keep `lock` from being taken.
    pub async fn test_lock(&self, lock: FileLock, is_mirrored: bool) -> Result<Option<FileLock>> {
        let mirror = mirror_of(&lock).filter(|_| is_mirrored);
        for lock in [lock].into_iter().chain(mirror) {
            if let Some(found) = self.core.lock_call(LockCall::Test(lock), pending()).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// For a caller that learns of closes late, as a mount does. Before another node is refused
    /// because of a lock held here, `catch_up` is awaited for its file: by then every
    /// [`Node::unlock`] of that file that was due must have begun.
    pub fn attach_lock_owners<F>(&self, catch_up: impl Fn(Ino) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.core.with(|state| state.file_locks.catch_up = Some(Box::new(move |ino| catch_up(ino).boxed())));
    }
}
