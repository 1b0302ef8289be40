//! Both ends of the requests by which `shoal copy` makes and compares thousands of files at a time.
//!
//! The mount does only what is plainly allowed (`node/ops/whole_files.rs`). All else is for the usual calls, which will
//! do it or say what is wrong. So the client reports no error, but only what wasn't done.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use shoal_format::{Ino, Timestamp, codec};
use shoal_node::{Description, Error, Importer, Named, Node, WholeFile};

use super::client::Client;
use super::{Ask, MAX_ASK, Told};

/// In one request, of directories and of names. The description of a name can take 8 KiB.
const MAX_NAMES: usize = 1024;
/// The node works on one request while the others are sent, or wait for the disk. More would only contend for its mutex.
const TURNS: usize = 3;
/// A copy that has found so many names there already has all nodes commit, and then reads from views.
const COMMITS_AFTER: usize = 2000;
/// A larger file goes faster by `write`, and two such fit a request.
pub const MAX_WHOLE_FILE: u64 = 120 << 10;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Make(Named<WholeFile>),
    Describe(Named<()>),
    SetDirectoryTimes(Named<[Timestamp; 2]>),
    DescribeCommitted(Named<()>),
    AwaitCommits,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done(Vec<bool>),
    Described(Vec<Description>),
}

impl Request {
    pub(super) fn is_change(&self) -> bool {
        matches!(self, Self::Make(_) | Self::SetDirectoryTimes(_))
    }

    pub(super) async fn answer(self, node: Node, top: Ino, by: Importer) -> Result<Told, Error> {
        fn bounded<T>(named: Named<T>) -> Result<Named<T>, Error> {
            let is_bounded = named.dirs.len().max(named.names.len()) <= MAX_NAMES;
            if is_bounded { Ok(named) } else { Err(Error::Invalid("too many names")) }
        }
        Ok(Told::WholeFiles(match self {
            Self::Make(files) => Answer::Done(node.make_whole(top, &bounded(files)?, &by).await),
            Self::Describe(names) => Answer::Described(node.describe(top, &bounded(names)?, &by).await),
            Self::DescribeCommitted(names) => {
                Answer::Described(node.describe_committed(top, &bounded(names)?, &by).await)
            }
            Self::AwaitCommits => node.await_all_commits().await.map(|()| Answer::Done(Vec::new()))?,
            Self::SetDirectoryTimes(dirs) => {
                Answer::Done(node.set_directory_times(top, &bounded(dirs)?, &by).await)
            }
        }))
    }
}

/// The path of a directory from the top, whose own is `.`; a name in it; and what goes with that.
pub type Item<'a, T> = (&'a [u8], &'a [u8], T);

/// The client, for any number of threads.
pub struct WholeFiles {
    top: Arc<File>,
    /// How many more requests may begin, of those that take the node's mutex for each name.
    turns: (Mutex<usize>, Condvar),
    described: AtomicUsize,
    /// All nodes have committed since this was made.
    is_committed: Arc<AtomicBool>,
}

impl WholeFiles {
    pub fn beneath(top: File) -> Self {
        Self {
            top: top.into(),
            turns: (TURNS.into(), Condvar::new()),
            described: 0.into(),
            is_committed: Arc::default(),
        }
    }

    /// Says of each file whether it was made. One whose name is taken isn't.
    pub fn make<'a>(&self, files: impl Iterator<Item = Item<'a, WholeFile>>) -> Vec<bool> {
        in_requests(files, false, |some| Some(self.ask_in_turn(|| Request::Make(some))?.done()))
    }

    /// Each is as of some moment since this client was made, and may lack the changes that it has made itself.
    pub fn describe<'a>(&self, names: impl Iterator<Item = Item<'a, ()>>) -> Vec<Description> {
        in_requests(names, Description::Unknown, |some| {
            let before = self.described.fetch_add(some.names.len(), Relaxed);
            if (before..before + some.names.len()).contains(&COMMITS_AFTER) {
                self.await_commits();
            }
            let has_views = || self.is_committed.load(Relaxed);
            let request =
                || if has_views() { Request::DescribeCommitted(some) } else { Request::Describe(some) };
            let answer =
                if has_views() { ask(&self.top, request(), || true) } else { self.ask_in_turn(request) };
            if let Answer::Described(all) = answer? { Some(all) } else { None }
        })
    }

    /// Says of each directory whether its times of access and modification were set.
    pub fn set_directory_times<'a>(&self, dirs: impl Iterator<Item = Item<'a, [Timestamp; 2]>>) -> Vec<bool> {
        in_requests(dirs, false, |some| Some(self.ask_in_turn(|| Request::SetDirectoryTimes(some))?.done()))
    }

    /// Nobody waits for it, since a node that has no part in the copy may be paused.
    fn await_commits(&self) {
        let (top, flag) = (self.top.clone(), Arc::downgrade(&self.is_committed));
        let wait = move || {
            ask(&top, Request::AwaitCommits, || flag.strong_count() > 0)?;
            flag.upgrade().map(|flag| flag.store(true, Relaxed))
        };
        _ = std::thread::Builder::new().spawn(wait);
    }

    fn ask_in_turn(&self, request: impl FnOnce() -> Request) -> Option<Answer> {
        let (left, returned) = &self.turns;
        let mut turns = left.lock();
        returned.wait_while(&mut turns, |turns| *turns == 0);
        *turns -= 1;
        drop(turns);
        let answer = ask(&self.top, request(), || true);
        *left.lock() += 1;
        returned.notify_one();
        answer
    }
}

impl Answer {
    fn done(self) -> Vec<bool> {
        if let Self::Done(all) = self { all } else { Vec::new() }
    }
}

/// Takes from `items` only what the next request holds. Each of a request that fails is given `otherwise`.
fn in_requests<'a, T: Serialize, R: Clone>(
    items: impl Iterator<Item = Item<'a, T>>,
    otherwise: R,
    send: impl Fn(Named<T>) -> Option<Vec<R>>,
) -> Vec<R> {
    /// For the lengths and numbers that go with a name, or with a request.
    const FRAMING: usize = 16;
    let (mut items, mut outcomes) = (items.peekable(), Vec::new());
    while items.peek().is_some() {
        let (mut some, mut last_dir, mut bytes) =
            (Named { dirs: Vec::new(), names: Vec::new() }, None, FRAMING);
        while let Some((dir, name, with)) = items.next_if(|(dir, name, with)| {
            bytes += if last_dir == Some(*dir) { 0 } else { dir.len() };
            bytes += name.len() + codec::size(with) as usize + FRAMING;
            some.names.is_empty() || some.names.len() < MAX_NAMES && bytes <= MAX_ASK
        }) {
            if last_dir.replace(dir) != Some(dir) {
                some.dirs.push(if dir == b"." { Bytes::new() } else { Bytes::copy_from_slice(dir) });
            }
            some.names.push((some.dirs.len() - 1, Bytes::copy_from_slice(name), with));
        }
        let end = outcomes.len() + some.names.len();
        outcomes.extend(send(some).unwrap_or_default());
        outcomes.resize(end, otherwise.clone());
    }
    outcomes
}

fn ask(top: &File, request: Request, is_wanted: impl Fn() -> bool) -> Option<Answer> {
    // A description of its own, since each has one conversation.
    let own = rustix::fs::openat(top, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let mut client = Client::ask_at(own.into(), &Ask::WholeFiles(request)).ok()?;
    loop {
        match client.told().ok()? {
            Told::WholeFiles(answer) => return Some(answer),
            Told::Working if is_wanted() => {}
            _ => return None,
        }
    }
}
