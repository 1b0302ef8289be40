//! The kernel's side of `flock` and `fcntl` locks: when they end, and how a wait is interrupted.
//!
//! A process's locks end when it closes any descriptor of the file, which is a `FLUSH` that names
//! it. The locks of an open file description end at its `RELEASE`, but the kernel doesn't say which
//! `fcntl` locks are of that kind. So a `RELEASE` ends the locks of whichever owners last locked
//! through that handle and haven't flushed since.
//!
//! A `RELEASE` comes after its `close` has returned, and the kernel may by then have given the description's
//! number to a new one. So no call on a file's locks is made until the closes before it have taken effect.
//! A description that is mapped ends only with its twin's `RELEASE` (`pages/twins.rs`). Its number is free from its
//! `close` on, so whoever has that next goes by an alias.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{FileHandle, INodeNo, LockType, ReplyLock, RequestId};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, Shared, join_all, select};
use parking_lot::Mutex;
use shoal_env::{Env, Lane};
use shoal_format::Ino;
use shoal_node::{Error, Family, FileLock, LockOwner, LockTerms, Node, Result, mirror_of};

use crate::dispatch::background::Background;
use crate::dispatch::fatal_signals::{death_of, unless_dead};
use crate::pages::Twins;
use crate::reentry::find_mount::Entrance;
use crate::{caller, reentry};

const NAP: Duration = Duration::from_millis(5);
/// Between the tries of a description that the leader won't queue, since its wait would close a circle.
const IN_A_CIRCLE: Duration = Duration::from_millis(20);

/// Resolves once the locks of a closed description, or of a killed caller, have ended.
type Ended = Shared<oneshot::Receiver<()>>;

pub struct Locks {
    pub background: Arc<Background>,
    env: Env,
    entrance: Arc<Entrance>,
    twins: Arc<Twins>,
    is_gateway: bool,
    /// The thread that reads requests, once there has been a lock.
    reader: OnceLock<i32>,
    /// For each owner, its last handle, and the kernel's number for it.
    handles: Mutex<BTreeMap<LockOwner, (FileHandle, u64)>>,
    /// Our ids for the kernel's numbers that a mapped description has had before. They last as long as the inode.
    aliases: Mutex<BTreeMap<LockOwner, u64>>,
    /// Unlocks for which no caller waits, by file and serial number.
    ending: Mutex<BTreeMap<(Ino, u64), Ended>>,
    serial: AtomicU64,
    /// Dropping the sender interrupts the wait.
    waits: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    /// Each probe takes a thread, and one does for all of this node's callers.
    probing: futures::lock::Mutex<()>,
}

pub fn fcntl_owner(file: INodeNo, fuser::LockOwner(id): fuser::LockOwner) -> LockOwner {
    LockOwner { ino: Ino(file.0), family: Family::Fcntl, id }
}

/// No handle is ever given out twice, unlike the kernel's numbers for descriptions.
pub fn flock_owner(file: INodeNo, FileHandle(id): FileHandle) -> LockOwner {
    LockOwner { ino: Ino(file.0), family: Family::Flock, id }
}

fn owners_of(ino: Ino) -> RangeInclusive<LockOwner> {
    LockOwner { ino, family: Family::Flock, id: 0 }..=LockOwner { ino, family: Family::Fcntl, id: u64::MAX }
}

/// A lock as the kernel asks for it, with its last byte included.
pub fn lock(owner: LockOwner, pid: u32, bytes: RangeInclusive<u64>, kind: LockType) -> FileLock {
    let bytes = *bytes.start()..bytes.end().saturating_add(1);
    FileLock { owner, pid, bytes, exclusive: kind == LockType::Write }
}

pub fn send_conflict(reply: ReplyLock, found: Option<FileLock>, asked: RangeInclusive<u64>) {
    match found {
        Some(FileLock { bytes, exclusive, pid, .. }) => {
            let kind = if exclusive { LockType::Write } else { LockType::Read };
            reply.locked(bytes.start, bytes.end - 1, kind, pid)
        }
        None => reply.locked(*asked.start(), *asked.end(), LockType::Unlock, 0),
    }
}

/// Whether one of our threads is doing anything but sleep in a `read` of the FUSE device. False if it has ended.
fn is_busy(thread: i32) -> bool {
    let own = format!("/proc/self/task/{thread}");
    let Ok(call) = std::fs::read_to_string(format!("{own}/syscall")) else { return false };
    let fd = call.strip_prefix(&format!("{} 0x", libc::SYS_read)).and_then(|rest| rest.split(' ').next());
    let fd = fd.and_then(|fd| u32::from_str_radix(fd, 16).ok());
    let file = fd.and_then(|fd| std::fs::read_link(format!("{own}/fd/{fd}")).ok());
    !file.is_some_and(|file| file.ends_with("fuse"))
}

impl Locks {
    pub fn attach(node: &Node, entrance: Arc<Entrance>, twins: Arc<Twins>, is_gateway: bool) -> Arc<Self> {
        let (background, reader, handles, aliases, ending, serial, waits, probing) = Default::default();
        let env = node.env().clone();
        let locks = Arc::new(Self {
            background,
            env,
            entrance,
            twins,
            is_gateway,
            reader,
            handles,
            aliases,
            ending,
            serial,
            waits,
            probing,
        });
        let ours = locks.clone();
        node.attach_lock_owners(move |ino| {
            let locks = ours.clone();
            async move {
                locks.read_earlier_closes().await;
                locks.ended(ino).await;
            }
        });
        locks
    }

    async fn read_earlier_closes(&self) {
        let probe = || {
            let (entrance, reader) = (self.entrance.clone(), self.reader.get().copied());
            self.env.blocking(move || {
                // With no way in, as after the last close on a covered mount, the requests soon run out.
                while !reentry::catch_up(&entrance) && reader.is_some_and(is_busy) {
                    std::thread::sleep(NAP);
                }
            })
        };
        self.background.catch_up(probe).await;
    }

    /// Waits for the closes of a file that the visible mount has read.
    async fn ended(&self, ino: Ino) {
        self.twins.lingers(&self.env, ino, |_| true).await;
        let ending = self.ending.lock().range((ino, 0)..=(ino, u64::MAX)).map(|it| it.1.clone()).collect();
        join_all::<Vec<_>>(ending).await;
    }

    /// For a request that has been read. Waits until the file's closes that came before it have taken effect.
    pub async fn settle(&self, ino: Ino) {
        if self.background.may_be_overtaken() {
            let _turn = self.probing.lock().await;
            if self.background.may_be_overtaken() {
                self.read_earlier_closes().await;
            }
        }
        self.ended(ino).await;
    }

    /// Whom the kernel means by this now.
    fn owner(&self, named: LockOwner) -> LockOwner {
        self.aliases.lock().get(&named).map_or(named, |&id| LockOwner { id, ..named })
    }

    /// Whether it may stand for the `flock` of an NFS or SMB client.
    async fn is_mirrored(&self, lock: &FileLock, thread: u32) -> bool {
        self.is_gateway
            && mirror_of(lock).is_some()
            && !self.env.blocking(move || caller::locks_as_process(thread)).await
    }

    pub async fn test(&self, node: &Node, lock: FileLock, thread: u32) -> Result<Option<FileLock>> {
        self.settle(lock.owner.ino).await;
        let is_mirrored = self.is_mirrored(&lock, thread).await;
        node.test_lock(FileLock { owner: self.owner(lock.owner), ..lock }, is_mirrored).await
    }

    /// `wait` is the request, if it may wait. The `lock` may take time to work out.
    pub async fn set(
        self: &Arc<Self>,
        node: &Node,
        lock: impl Future<Output = Result<FileLock>>,
        kind: LockType,
        (user, by): (u32, FileHandle),
        (thread, wait): (u32, Option<RequestId>),
    ) -> Result<()> {
        let settling = pin!(async {
            let lock = lock.await?;
            self.settle(lock.owner.ino).await;
            Ok::<_, Error>((lock.owner.id, FileLock { owner: self.owner(lock.owner), ..lock }))
        });
        if kind == LockType::Unlock {
            let (_, FileLock { owner, bytes, .. }) = unless_dead(&self.env, thread, settling).await?;
            let node = node.clone();
            return self.outliving(thread, owner.ino, async move { node.unlock(owner, bytes).await }).await;
        }
        self.reader.get_or_init(|| nix::unistd::gettid().as_raw());
        // A wait must be known from the start, or its interrupt could be missed.
        let (waiting, mut interrupted) = oneshot::channel();
        wait.map(|RequestId(request)| self.waits.lock().insert(request, waiting));
        let taking = async {
            let terms = async |lock: &FileLock| LockTerms {
                user,
                waits: wait.is_some(),
                is_mirrored: self.is_mirrored(lock, thread).await,
            };
            if wait.is_none() {
                let (number, lock) = unless_dead(&self.env, thread, settling).await?;
                let (owner, terms) = (lock.owner, terms(&lock).await);
                let death = Box::pin(death_of(&self.env, thread));
                return node.set_lock(lock, terms, death).await.map(|()| (owner, number));
            }
            let (number, lock) = match select(settling, &mut interrupted).await {
                Either::Left((lock, _)) => lock?,
                Either::Right(_) => return Err(Error::Interrupted),
            };
            let (interrupted, terms) = (interrupted.map(drop).shared(), terms(&lock).await);
            loop {
                match node.set_lock(lock.clone(), terms, interrupted.clone()).await {
                    // Any thread that shares a description may free its locks, so Linux lets it wait.
                    Err(Error::Deadlock)
                        if self.env.blocking(move || caller::waits_as_description(thread)).await => {}
                    taken => return taken.map(|()| (lock.owner, number)),
                }
                if self.env.timeout(IN_A_CIRCLE, interrupted.clone()).await.is_ok() {
                    return Err(Error::Interrupted);
                }
            }
        };
        let taken = taking.await;
        wait.map(|RequestId(request)| self.waits.lock().remove(&request));
        let (owner, number) = taken?;
        self.handles.lock().insert(owner, (by, number));
        unless_dead(&self.env, thread, node.catch_up()).await
    }

    /// For an unlock, which goes on without a caller that is killed.
    pub async fn outliving(
        self: &Arc<Self>,
        thread: u32,
        ino: Ino,
        unlocking: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let death = async { Box::pin(death_of(&self.env, thread)).await };
        match select(unlocking.boxed(), pin!(death)).await {
            Either::Left((unlocked, _)) => unlocked,
            Either::Right(((), rest)) => {
                self.env.detach(Lane::Prompt, self.before_later_calls(ino, rest.map(drop)));
                Err(Error::Interrupted)
            }
        }
    }

    /// From now on, calls on the file's locks wait for this. The kernel may give them the number of the owner that it unlocks.
    fn before_later_calls<F: Future<Output = ()>>(
        self: &Arc<Self>,
        ino: Ino,
        unlocking: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (locks, key) = (self.clone(), (ino, self.serial.fetch_add(1, Ordering::Relaxed)));
        let (ending, ended) = oneshot::channel();
        self.ending.lock().insert(key, ended.shared());
        unlocking.map(move |()| {
            locks.ending.lock().remove(&key);
            let _ = ending.send(());
        })
    }

    pub fn interrupt(&self, RequestId(request): RequestId) {
        self.waits.lock().remove(&request);
    }

    pub fn may_be_held_by(&self, process: LockOwner) -> bool {
        let process = self.owner(process);
        self.handles.lock().contains_key(&process)
    }

    pub async fn flush(&self, node: &Node, process: LockOwner) -> Result<()> {
        let process = self.owner(process);
        self.handles.lock().remove(&process);
        node.unlock(process, FileLock::WHOLE_FILE).await
    }

    /// For a description that is closed, and keeps its locks while it is mapped. No handle is given out twice, so it serves as the alias.
    pub fn note_lingering(&self, ino: Ino, handle: FileHandle) {
        for (owner, &(by, id)) in self.handles.lock().range(owners_of(ino)) {
            if by == handle && owner.family == Family::Fcntl {
                self.aliases.lock().insert(LockOwner { id, ..*owner }, handle.0);
            }
        }
    }

    /// The kernel has freed these inodes.
    pub fn forget(&self, inos: &[Ino]) {
        let mut aliases = self.aliases.lock();
        inos.iter().for_each(|ino| aliases.extract_if(owners_of(*ino), |_, _| true).for_each(drop));
    }

    /// For a thread that reads requests. Gives the work of ending the handle's locks, if it has any.
    pub fn release(
        self: &Arc<Self>,
        node: &Node,
        ino: Ino,
        handle: FileHandle,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let owners: Vec<_> =
            self.handles.lock().extract_if(owners_of(ino), |_, (by, _)| *by == handle).collect();
        if owners.is_empty() {
            return None;
        }
        let node = node.clone();
        Some(self.before_later_calls(ino, async move {
            // This fails only if the node has ended, and its locks with it.
            join_all(owners.into_iter().map(|(owner, _)| node.unlock(owner, FileLock::WHOLE_FILE))).await;
        }))
    }
}
