//! Takes things out of the kernel's cache when the node must give up their lock.
//!
//! Dropping a name or a page can block until some request is answered, so neither is done by the
//! thread that answers requests, or by the one that drops attributes. Names take turns on a thread of
//! their own; pages can't, since one revocation may be meant to get around another that is stuck.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fuser::{INodeNo, Notifier, Session};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_env::{Env, Lane};
use shoal_format::Ino;
use shoal_node::{Cached, LateTimeouts, OuterCache, Revocation};

use crate::answers::Answers;
use crate::entrance::Entrance;
use crate::kept_sizes::KeptSizes;
use crate::open_files::OpenFiles;
use crate::requests::Requests;
use crate::seekers::Seekers;
use crate::setters::Setters;
use crate::{outside, raising};

/// How soon to look again for an inode that the kernel doesn't have yet.
const RETRY: Duration = Duration::from_millis(2);
/// As an offset to drop pages from.
pub const NO_PAGES: i64 = -1;

#[derive(Clone)]
pub struct Revoker {
    env: Env,
    pub entrance: Arc<Entrance>,
    pub answers: Arc<Answers>,
    pub kept_sizes: Arc<KeptSizes>,
    pub open_files: Arc<OpenFiles>,
    pub seekers: Arc<Seekers>,
    pub setters: Arc<Setters>,
    connection: Arc<Mutex<Option<Arc<File>>>>,
    notifier: Arc<Mutex<Option<Notifier>>>,
    queues: Arc<Mutex<Vec<mpsc::Sender<Job>>>>,
    prunings: Arc<Mutex<Option<mpsc::Sender<Vec<Ino>>>>>,
}

struct Job {
    what: Cached,
    revocation: Option<Revocation>,
    tries: u32,
}

impl Revoker {
    pub fn new(env: &Env, at: &Path, open_files: Arc<OpenFiles>) -> io::Result<Self> {
        let entrance = Arc::new(Entrance::new(at));
        Ok(Self {
            env: env.clone(),
            answers: Arc::new(Answers::new(env)?),
            kept_sizes: Arc::default(),
            seekers: Arc::new(Seekers::new(entrance.clone())),
            setters: Arc::new(Setters::new(open_files.clone(), entrance.clone())?),
            entrance,
            open_files,
            connection: Arc::default(),
            notifier: Arc::default(),
            queues: Arc::default(),
            prunings: Arc::default(),
        })
    }

    pub fn start(&self, session: &Session<Requests>) -> io::Result<()> {
        let start = |name: &str| {
            let (queue, jobs) = mpsc::channel();
            let (revoker, notifier, device) =
                (self.clone(), session.notifier(), File::from(session.as_fd().try_clone_to_owned()?));
            let work = move || jobs.into_iter().for_each(|job| revoker.carry_out(&notifier, &device, job));
            std::thread::Builder::new().name(format!("revoke-{name}")).spawn(work).map(|_| queue)
        };
        *self.connection.lock() = Some(Arc::new(session.as_fd().try_clone_to_owned()?.into()));
        *self.notifier.lock() = Some(session.notifier());
        *self.queues.lock() = vec![start("attributes")?, start("names")?];

        let ((prunings, batches), notifier) = (mpsc::channel::<Vec<Ino>>(), session.notifier());
        let prune = move || {
            for batch in batches {
                // Before Linux 6.18 this fails, and the kernel keeps them until memory runs short.
                let _ = notifier.prune(&batch.iter().map(|ino| INodeNo(ino.0)).collect::<Vec<_>>());
            }
        };
        std::thread::Builder::new().name("prune".into()).spawn(prune)?;
        *self.prunings.lock() = Some(prunings);
        self.answers.start()
    }

    /// Ends the threads.
    pub fn stop(&self) {
        self.queues.lock().clear();
        self.prunings.lock().take();
        self.notifier.lock().take();
        self.connection.lock().take();
    }

    /// For what the node has long stopped tracking.
    pub fn drop_late(&self, what: Cached) {
        self.send(Job { what, revocation: None, tries: 0 });
    }

    /// For a directory that another node has moved into `parent`. Drops its old name if nothing uses
    /// that, and sees to it that even a path of one name in `parent` begins with a request.
    pub fn make_way(&self, moved: Ino, parent: Ino) {
        if let Some(notifier) = &*self.notifier.lock() {
            // Neither can block. Linux before 6.18 refuses the first.
            let _ = notifier.prune(&[INodeNo(moved.0)]);
            let _ = notifier.inval_inode(INodeNo(parent.0), NO_PAGES, 0);
        }
    }

    /// The kernel then also disregards the attributes that are on their way.
    pub fn drop_attributes(&self, ino: Ino) {
        self.notifier.lock().as_ref().map(|notifier| notifier.inval_inode(INodeNo(ino.0), NO_PAGES, 0));
    }

    /// Drops the pages from the one that holds `from`.
    pub async fn drop_tail(&self, ino: Ino, from: u64) {
        let Some(notifier) = self.notifier.lock().clone() else { return };
        let _ = self.env.blocking(move || notifier.inval_inode(INodeNo(ino.0), from as i64, 0)).await;
    }

    /// Has the kernel take a file to be so long at least. False if it doesn't have the file.
    pub async fn push_size(&self, ino: Ino, size: u64) -> bool {
        let Some(connection) = self.connection.lock().clone() else { return false };
        let _coming = self.kept_sizes.expect(ino, size);
        self.drop_attributes(ino);
        raising::raise(&self.env, connection, ino, size).await
    }

    fn send(&self, job: Job) {
        let queue = match job.what {
            Cached::Name { .. } => 1,
            _ => 0,
        };
        if let Some(queue) = self.queues.lock().get(queue) {
            let _ = queue.send(job);
        }
    }

    fn carry_out(&self, notifier: &Notifier, device: &File, job: Job) {
        let dropped = match &job.what {
            Cached::Name { dir, name } => notifier.inval_entry(INodeNo(dir.0), OsStr::from_bytes(name)),
            Cached::Acls(ino) => notifier.inval_inode(INodeNo(ino.0), NO_PAGES, 0),
            Cached::Pages { ino, except } => {
                let (notifier, ino, except) = (notifier.clone(), *ino, except.clone());
                return self.env.spawn_blocking(Box::new(move || {
                    if let (Ok(()), Some(revocation)) = (drop_pages(&notifier, ino, &except), job.revocation)
                    {
                        revocation.done();
                    }
                }));
            }
            Cached::Attributes(ino) => invalidate(device, *ino, NO_PAGES, 0),
        };
        match job.revocation {
            Some(revocation) if dropped.is_ok() => revocation.done(),
            // Our answer to a lookup may be waiting for its caller to run, which will then put the
            // inode in the cache with attributes that are no longer ours to promise.
            Some(ref revocation) if self.env.now() < revocation.deadline => {
                let (revoker, wait) = (self.clone(), RETRY * 2u32.pow(job.tries.min(8)));
                self.env.detach(Lane::Prompt, async move {
                    revoker.env.sleep(wait).await;
                    revoker.send(Job { tries: job.tries + 1, ..job });
                });
            }
            _ => {}
        }
    }
}

impl OuterCache for Revoker {
    fn revoke(&self, revocation: Revocation) {
        self.send(Job { what: revocation.what(), revocation: Some(revocation), tries: 0 });
    }

    fn late_timeouts(&self) -> LateTimeouts {
        self.answers.late_timeouts()
    }

    /// Left alone, the kernel would keep every file ever made until memory ran out, and long before
    /// that its tables of names and inodes would have chains a hundred long.
    fn prune(&self, inos: Vec<Ino>) {
        if let Some(prunings) = &*self.prunings.lock() {
            let _ = prunings.send(inos);
        }
    }

    fn settle(&self, mut inos: Vec<Ino>) -> BoxFuture<'static, ()> {
        let (env, setters) = (self.env.clone(), self.setters.clone());
        let settling = async move {
            inos.retain(|ino| setters.has(*ino));
            if !inos.is_empty() {
                env.blocking(move || inos.iter().for_each(|ino| setters.wait_for(*ino))).await;
            }
        };
        settling.boxed()
    }

    fn refresh(&self, inos: Vec<Ino>) -> BoxFuture<'static, bool> {
        let (env, entrance) = (self.env.clone(), self.entrance.clone());
        async move { env.blocking(move || outside::look_at(&entrance, &inos)).await }.boxed()
    }

    fn can_refresh(&self) -> bool {
        outside::can_look()
    }

    fn raise_size(&self, ino: Ino, size: u64) -> BoxFuture<'static, ()> {
        let revoker = self.clone();
        let raising = async move {
            revoker.seekers.before_raising(&revoker.env, ino, size).await;
            revoker.push_size(ino, size).await;
        };
        raising.boxed()
    }

    fn forget_sizes(&self) -> BoxFuture<'static, ()> {
        let (env, files, connection) =
            (self.env.clone(), self.open_files.clone(), self.connection.lock().clone());
        let setters = self.setters.clone();
        let forget = move || {
            files.inodes().into_iter().for_each(|ino| setters.wait_for(ino));
            connection.into_iter().for_each(|it| files.make_endless(&it));
        };
        async move { env.blocking(forget).await }.boxed()
    }

    fn has_readers(&self, ino: Ino) -> bool {
        self.open_files.has_readers(ino)
    }

    fn drop_tail(&self, ino: Ino, from: u64) -> BoxFuture<'static, ()> {
        let revoker = self.clone();
        async move { revoker.drop_tail(ino, from).await }.boxed()
    }
}

fn drop_pages(notifier: &Notifier, ino: Ino, except: &[Range<u64>]) -> io::Result<()> {
    let mut from = 0;
    for kept in except {
        if from < kept.start {
            notifier.inval_inode(INodeNo(ino.0), from as i64, (kept.start - from) as i64)?;
        }
        from = from.max(kept.end);
    }
    notifier.inval_inode(INodeNo(ino.0), from as i64, 0)
}

/// `Notifier::inval_inode`, except that it needs no session, and fails if the kernel doesn't have the inode.
pub fn invalidate(mut device: &File, ino: Ino, offset: i64, len: i64) -> io::Result<()> {
    const NOTIFY_INVAL_INODE: u32 = 2;
    let header = [&40u32.to_ne_bytes()[..], &NOTIFY_INVAL_INODE.to_ne_bytes(), &0u64.to_ne_bytes()].concat();
    device.write_all(&[&header[..], &ino.0.to_ne_bytes(), &offset.to_ne_bytes(), &len.to_ne_bytes()].concat())
}
