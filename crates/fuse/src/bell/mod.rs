//! Hears of a `syncfs` on a mount that the kernel doesn't pass it on to, while there may be stores to mappings.
//!
//! Such a `syncfs` waits for one thing that reaches us: if an inode's own attributes are dirty, the kernel's flusher sends
//! them in a `SETATTR`. So we keep a file that doesn't exist, the *bell*, dirty (`winding`). That request is its *ring*.
//! Before we answer it we make the bell dirty again, and save all stores. The flusher also rings it every half a minute or so.
//!
//! Invariant: while the kernel has pages that can be stored to, the bell is dirty or ringing. One flusher serves a mount,
//! so a `syncfs` that comes during a ring makes the next.

mod spare;
mod winding;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, UNIX_EPOCH};

use fuser::{Errno, FileAttr, FileType, Generation, INodeNo, ReplyAttr, ReplyEntry};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::Ino;
use shoal_node::{Error, Result};
use tracing::warn;

use self::spare::Spare;
use self::winding::{Step, page};
use crate::entrance::Entrance;
use crate::outside;

/// No file's number is as large. Each bell has a new one, so that none waits for the last to close.
const FIRST: u64 = 0x7fff << 48;
/// In any directory its name is this, which is too long for a file, and then its number.
const PREFIX: [u8; 256] = [b'!'; 256];

pub fn is(INodeNo(ino): INodeNo) -> bool {
    ino >> 48 == FIRST >> 48
}

pub struct Bell {
    env: Env,
    state: Mutex<State>,
    pub spare: Spare,
}

#[derive(Default)]
struct State {
    /// Those that the kernel may have such pages of.
    files: BTreeSet<Ino>,
    /// There is one while there are files.
    keeper: Option<Keeper>,
    /// For each bell that is still open.
    steps: BTreeMap<u64, mpsc::Sender<Step>>,
    made: u64,
    rings: u32,
}

/// A thread that has the bell open, and winds it for each order. It closes it once there can be no more.
struct Keeper {
    ino: u64,
    orders: mpsc::Sender<mpsc::Sender<()>>,
    first_winding: Shared<BoxFuture<'static, bool>>,
}

impl Bell {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), state: Mutex::default(), spare: Spare::default() }
    }

    /// It gives false if the sender is dropped. The keeper has none of our descriptors, so it can't wake a task itself.
    fn signal(&self) -> (mpsc::Sender<()>, BoxFuture<'static, bool>) {
        let ((sender, receiver), env) = (mpsc::channel(), self.env.clone());
        (sender, async move { env.blocking(move || receiver.recv().is_ok()).await }.boxed())
    }

    /// Once it resolves, the kernel may have pages of this file to store to.
    pub fn guard(
        self: &Arc<Self>,
        entrance: &Arc<Entrance>,
        ino: Ino,
        is_writable: impl FnOnce() -> bool,
    ) -> Option<Shared<BoxFuture<'static, bool>>> {
        let State { files, keeper, steps, made, .. } = &mut *self.state.lock();
        // Under our mutex, lest the file be listed just after its last release.
        is_writable().then(|| files.insert(ino))?;
        let start = || {
            let ((orders, given), (wound, first_winding)) = (mpsc::channel(), self.signal());
            let (ino, channel, bell, entrance) =
                (FIRST + *made, mpsc::channel(), self.clone(), entrance.clone());
            *made += 1;
            steps.insert(ino, channel.0.clone());
            let _ = orders.send(wound);
            let keep = move || {
                if outside::call(|| winding::keep(&entrance, bell.spare.ways(), ino, given, channel))
                    != Some(true)
                {
                    warn!("for now `syncfs` on this mount may not wait for stores to mappings; `msync` does");
                }
                bell.state.lock().steps.remove(&ino);
            };
            let _ = std::thread::Builder::new().name("bell".into()).spawn(keep);
            Keeper { ino, orders, first_winding: first_winding.shared() }
        };
        Some(keeper.get_or_insert_with(start).first_winding.clone())
    }

    /// One of the file's handles has been closed. An open bell keeps the mount from ending.
    pub fn release_unless(&self, ino: Ino, is_writable: impl FnOnce() -> bool) {
        let state = &mut *self.state.lock();
        if state.files.contains(&ino) && !is_writable() && state.files.remove(&ino) && state.files.is_empty()
        {
            state.keeper = None;
        }
    }

    /// For a `SETATTR` of the flusher's. `save` is given the files whose stores it must save.
    pub async fn ring<F: Future>(&self, INodeNo(ino): INodeNo, save: impl FnOnce(BTreeSet<Ino>) -> F) {
        let (wound, winding) = self.signal();
        self.state
            .lock()
            .keeper
            .as_ref()
            .filter(|it| it.ino == ino)
            .map(move |keeper| keeper.orders.send(wound));
        winding.await;
        let files = {
            let state = &mut *self.state.lock();
            state.rings += 1;
            state.files.clone()
        };
        save(files).await;
        self.state.lock().rings -= 1;
    }

    pub fn is_ringing(&self) -> bool {
        self.state.lock().rings > 0
    }

    /// The first page stays locked until `winding` lets it go. The second is said to be past the end.
    pub async fn read(&self, bell: INodeNo, offset: u64) -> Result<()> {
        if offset > 0 { Ok(()) } else { self.pass_on(bell, Step::Read).await.and(Err(Error::Retry)) }
    }

    pub async fn write(&self, bell: INodeNo) -> Result<()> {
        self.pass_on(bell, Step::Write).await
    }

    async fn pass_on(&self, INodeNo(ino): INodeNo, step: fn(mpsc::Sender<()>) -> Step) -> Result<()> {
        let (go_on, due) = self.signal();
        self.state.lock().steps.get(&ino).map(move |steps| steps.send(step(go_on)));
        due.await.then_some(()).ok_or(Error::Retry)
    }
}

fn name_of(bell: u64) -> Vec<u8> {
    [&PREFIX[..], bell.to_string().as_bytes()].concat()
}

/// Only our own threads can find one. Asked for it by its number, the kernel looks up `.` in it.
pub fn named(thread: u32, dir: INodeNo, name: &[u8]) -> Option<INodeNo> {
    let bell = match name {
        b"." => dir,
        _ => INodeNo(str::from_utf8(name.strip_prefix(&PREFIX)?).ok()?.parse().ok()?),
    };
    (is(bell) && outside::is_calling(thread)).then_some(bell)
}

#[rustfmt::skip]
fn attr(ino: INodeNo) -> FileAttr {
    let (kind, time, uid) = (FileType::RegularFile, UNIX_EPOCH, nix::unistd::geteuid().as_raw());
    FileAttr {
        ino, kind, size: 2 * page(), blocks: 0, perm: 0o600, nlink: 1, uid, gid: nix::unistd::getegid().as_raw(), rdev: 0,
        blksize: 0, flags: 0, atime: time, mtime: time, ctime: time, crtime: time,
    }
}

pub fn send_entry(reply: ReplyEntry, bell: INodeNo) {
    reply.entry(&Duration::ZERO, &attr(bell), Generation(0));
}

pub fn send_attr(reply: ReplyAttr, bell: INodeNo) {
    reply.attr(&Duration::ZERO, &attr(bell));
}

/// Anybody else's look would upset the size that a winding goes by.
pub fn show_attr(reply: ReplyAttr, thread: u32, bell: INodeNo) {
    if outside::is_calling(thread) { send_attr(reply, bell) } else { reply.error(Errno::EPERM) }
}
