//! Takes things out of the kernel's cache when the node must give up their lock.
//!
//! Dropping a page can block until some request is answered, so it isn't done by the thread that answers requests, or
//! by the one that drops ACLs. Pages can't take turns, since one revocation may be meant to get around another that is stuck.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use bytes::BufMut;
use fuser::{INodeNo, Notifier, Session};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_env::{Env, Lane};
use shoal_format::Ino;
use shoal_format::limits::MAX_FILE_SIZE;
use shoal_node::{Cached, OuterCache, Revocation, Side};

use super::attrs::late_replies::Setters;
use super::coalesce::Staggered;
use super::open_files::OpenFiles;
use super::page_readers::PageReaders;
use super::size::former_ends::FormerEnds;
use super::size::history::KeptSizes;
use super::size::lseek::Seekers;
use super::size::raise;
use crate::ops::Mounted;
use crate::pages::Twins;
use crate::reentry;
use crate::reentry::detached_mount::SideDoor;
use crate::reentry::find_mount::Entrance;
use crate::reentry::open_inode::Target;
use crate::warden::poison_size::Endless;

/// As an offset to drop pages from.
pub const NO_PAGES: i64 = -1;
pub const NOTIFY_INVAL_INODE: u32 = 2;

#[derive(Clone)]
pub struct Revoker {
    env: Env,
    pub entrance: Arc<Entrance>,
    pub kept_sizes: Arc<KeptSizes>,
    pub former_ends: Arc<FormerEnds>,
    pub open_files: Arc<OpenFiles>,
    pub seekers: Arc<Seekers>,
    pub setters: Arc<Setters>,
    pub page_readers: Arc<PageReaders>,
    pub twins: Arc<Twins>,
    /// For each side.
    drops: [Arc<Staggered>; 2],
    looks: Arc<Staggered>,
    pub mounted: Arc<OnceLock<Weak<Mounted>>>,
    pub connection: Arc<Mutex<Option<Arc<File>>>>,
    notifier: Arc<Mutex<Option<Notifier>>>,
    queue: Arc<Mutex<Option<mpsc::Sender<Revocation>>>>,
    prunings: Arc<Mutex<Option<mpsc::Sender<Vec<Ino>>>>>,
}

impl Revoker {
    pub fn new(env: &Env, at: &Path, open_files: Arc<OpenFiles>) -> io::Result<Self> {
        let entrance = Arc::new(Entrance::new(at));
        Ok(Self {
            env: env.clone(),
            kept_sizes: Arc::default(),
            former_ends: Arc::default(),
            seekers: Arc::default(),
            setters: Arc::new(Setters::new(open_files.clone(), entrance.clone())?),
            entrance,
            open_files,
            page_readers: Arc::default(),
            twins: Arc::default(),
            drops: Default::default(),
            looks: Arc::default(),
            mounted: Arc::default(),
            connection: Arc::default(),
            notifier: Arc::default(),
            queue: Arc::default(),
            prunings: Arc::default(),
        })
    }

    pub fn start(&self, session: &Session<impl fuser::Filesystem>) -> io::Result<()> {
        let connection = Arc::new(session.as_fd().try_clone_to_owned()?.into());
        let mounted = self.mounted.get().cloned().unwrap_or_default();
        self.entrance.side_door.get_or_init(|| SideDoor::new(&connection, mounted));
        *self.connection.lock() = Some(connection);
        *self.notifier.lock() = Some(session.notifier());

        let ((queue, jobs), revoker, notifier) = (mpsc::channel(), self.clone(), session.notifier());
        let work = move || jobs.into_iter().for_each(|job| revoker.carry_out(&notifier, job));
        std::thread::Builder::new().name("revoke".into()).spawn(work)?;
        *self.queue.lock() = Some(queue);

        let ((prunings, batches), notifier) = (mpsc::channel::<Vec<Ino>>(), session.notifier());
        let prune = move || {
            for batch in batches {
                // Before Linux 6.18 this fails, and the kernel keeps them until memory runs short.
                let _ = notifier.prune(&batch.iter().map(|ino| INodeNo(ino.0)).collect::<Vec<_>>());
            }
        };
        std::thread::Builder::new().name("prune".into()).spawn(prune)?;
        *self.prunings.lock() = Some(prunings);
        Ok(())
    }

    /// Ends the threads.
    pub fn stop(&self) {
        self.queue.lock().take();
        self.prunings.lock().take();
        self.notifier.lock().take();
        self.connection.lock().take();
    }

    /// For a directory that another node has moved. Drops its old name if nothing uses that.
    pub fn make_way(&self, moved: Ino) {
        // This can't block. Linux before 6.18 refuses it.
        self.notifier.lock().as_ref().map(|notifier| notifier.prune(&[INodeNo(moved.0)]));
    }

    /// For a directory that our own kernel may have misplaced.
    pub fn follow_own_move(&self, ino: Ino) -> impl Future<Output = ()> + use<> {
        OptionFuture::from(self.mounted.get().and_then(Weak::upgrade).map(|it| it.follow_move(ino))).map(drop)
    }

    /// The kernel then also disregards the attributes that are on their way.
    pub fn drop_attributes(&self, ino: Ino) {
        self.notifier.lock().as_ref().map(|notifier| notifier.inval_inode(INodeNo(ino.0), NO_PAGES, 0));
    }

    /// A call that drops the pages which hold these bytes if that `is_wanted` still, and says whether it has. It blocks.
    fn dropping(
        &self,
        (ino, side): (Ino, Side),
        parts: Vec<Range<u64>>,
    ) -> impl FnOnce(&dyn Fn() -> bool) -> bool + use<> {
        let (env, readers, twins) = (self.env.clone(), self.page_readers.clone(), self.twins.clone());
        let (visible, mounted) = (self.connection.lock().clone(), self.mounted.clone());
        move |is_wanted| {
            let lent = twins.of_file(ino).filter(|_| side == Side::Twin);
            let pins = mounted.get().and_then(Weak::upgrade).map(|mounted| mounted.pins.clone());
            let twin = lent.as_ref().and_then(|lent| lent.file());
            let _lent_meanwhile = lent.as_ref().map(|lent| lent.uses.clone());
            let _dropping = pins.zip(twin).map(|(pins, twin)| pins.before_invalidating(ino, &twin));
            let (connection, inode) = match (side, lent) {
                (Side::Visible, _) => (visible, ino),
                (Side::Twin, Some(lent)) => {
                    (twins.hidden().map(|it| it.connection.clone()), Ino(lent.number()))
                }
                (Side::Twin, None) => return true,
            };
            let Some(connection) = connection else { return false };
            let drop_part = |bytes: &Range<u64>| match invalidate(
                &connection,
                inode,
                bytes.start as i64,
                (bytes.end - bytes.start) as i64,
            ) {
                Err(error) => error.kind() == io::ErrorKind::NotFound,
                Ok(()) => true,
            };
            is_wanted() && readers.while_dropping(&env, (ino, side), || parts.iter().all(drop_part))
        }
    }

    /// Has the kernel take a file to be so long at least. False if it doesn't have the file.
    pub async fn push_size(&self, ino: Ino, size: u64) -> bool {
        let Some(connection) = self.connection.lock().clone() else { return false };
        let _coming = self.kept_sizes.expect(ino, size);
        self.drop_attributes(ino);
        raise::raise(&self.env, connection, ino, size).await
    }

    fn carry_out(&self, notifier: &Notifier, revocation: Revocation) {
        match revocation.what() {
            Cached::Acls(ino) => {
                if notifier.inval_inode(INodeNo(ino.0), NO_PAGES, 0).is_err() {
                    return;
                }
                let mounted = self.mounted.get().and_then(Weak::upgrade);
                match mounted.filter(|mounted| mounted.has_checks_to_end(ino)) {
                    None => revocation.done(),
                    Some(mounted) => self.env.detach(Lane::Prompt, async move {
                        mounted.end_checks(ino).await;
                        revocation.done();
                    }),
                }
            }
            Cached::Pins(ino) => {
                if let Some(mounted) = self.mounted.get().and_then(Weak::upgrade) {
                    self.env.detach(Lane::Prompt, async move { mounted.outwait_pins(ino, revocation).await });
                }
            }
            Cached::Pages { ino, side, except } => self.drop_all_but((ino, side), except, revocation),
        }
    }

    fn drop_all_but(&self, (ino, side): (Ino, Side), except: Vec<Range<u64>>, revocation: Revocation) {
        // Only a file's latest revocation counts, so an earlier one must not take its place in the queue.
        if !revocation.is_current() {
            return;
        }
        let except = RangeSet::from_iter(except.into_iter().filter(|bytes| !bytes.is_empty()));
        let dropping = self.dropping((ino, side), except.gaps(&(0..MAX_FILE_SIZE)).collect());
        let lent = self.twins.of_file(ino).filter(|_| side == Side::Twin);
        let call = move || {
            let is_dropped = dropping(&|| revocation.is_current());
            if is_dropped && revocation.is_current() {
                lent.inspect(|lent| drop(lent.dropping.lock().take()));
                revocation.done();
            }
            is_dropped
        };
        drop(self.drops[side as usize].run(&self.env, ino, Box::new(call)));
    }
}

impl OuterCache for Revoker {
    fn invalidate(&self, ino: Ino) {
        let connection = self.connection.lock().clone();
        connection.inspect(|connection| _ = invalidate(connection, ino, NO_PAGES, 0));
    }

    fn revoke(&self, revocation: Revocation) {
        if let Some(queue) = &*self.queue.lock() {
            let _ = queue.send(revocation);
        }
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
        let (looks, only) = (self.looks.clone(), inos.first().copied().filter(|_| inos.len() == 1));
        let look = move || reentry::look_at(&entrance, &inos);
        let mounted = self.mounted.clone();
        let looking = async move {
            let Some(ino) = only else { return env.blocking(look).await };
            let is_in = looks.run(&env, ino, Box::new(look)).await == Ok(true);
            if is_in && let Some(mounted) = mounted.get().and_then(Weak::upgrade) {
                mounted.end_checks_of_owner(ino).await;
            }
            is_in
        };
        looking.boxed()
    }

    fn refresh_size(&self, ino: Ino) -> BoxFuture<'static, bool> {
        let target = Target { ino, entrance: self.entrance.clone(), thread: 0 };
        let revoker = self.clone();
        let looking = async move {
            let Revoker { env, looks, former_ends, kept_sizes, open_files, .. } = revoker.clone();
            let is_in = if reentry::can_look() {
                revoker.refresh(vec![ino]).await
            } else {
                let target = target.clone();
                looks.run(&env, ino, Box::new(move || target.keep_showing_size())).await == Ok(true)
            };
            // Through any other handle, a write at a former end is refused.
            if is_in && open_files.has_appenders(ino) {
                former_ends
                    .strike_off_larger(&env, kept_sizes, target, move || revoker.drop_attributes(ino))
                    .await;
            }
            is_in
        };
        looking.boxed()
    }

    fn begin_cordon(&self, id: u64, _: Ino, places: Vec<(Ino, Vec<u8>)>) -> BoxFuture<'static, ()> {
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        OptionFuture::from(mounted.map(|mounted| mounted.begin_cordon(id, places))).map(drop).boxed()
    }

    fn end_cordon(&self, id: u64) {
        self.mounted.get().and_then(Weak::upgrade).inspect(|mounted| mounted.cordons.end(id));
    }

    fn follow_move(&self, ino: Ino) -> BoxFuture<'static, bool> {
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        OptionFuture::from(mounted.map(|mounted| mounted.follow_with_submounts(ino)))
            .map(|it| it != Some(false))
            .boxed()
    }

    fn follow_all_moves(&self) -> BoxFuture<'static, ()> {
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        OptionFuture::from(mounted.map(Mounted::follow_all_moves)).map(drop).boxed()
    }

    fn note_lapse(&self) {
        self.mounted.get().and_then(Weak::upgrade).into_iter().for_each(Mounted::follow_after_lapse);
    }

    fn can_refresh(&self) -> bool {
        reentry::can_look()
    }

    fn raise_size(&self, ino: Ino, size: u64) -> BoxFuture<'static, ()> {
        let revoker = self.clone();
        let raising = async move {
            revoker.seekers.before_raising(&revoker.env, ino, size).await;
            let (kept, entrance) = (revoker.kept_sizes.clone(), revoker.entrance.clone());
            // In this order. The kernel will disregard the answers that have been offered, but for a setter's.
            let (offers, has_setter) = (kept.offers(ino), revoker.setters.has(ino));
            if revoker.push_size(ino, size).await && !has_setter {
                let target = Target { ino, entrance, thread: 0 };
                // Through a handle that appends, a late probe could misplace a write.
                let may_yield = || {
                    let mounted = revoker.mounted.get().and_then(Weak::upgrade);
                    !revoker.open_files.has_appenders(ino)
                        && mounted.is_some_and(|it| !it.node.pages_being_read(ino).is_empty())
                };
                revoker.former_ends.strike_off(&revoker.env, kept, target, size, offers, may_yield).await;
            }
        };
        raising.boxed()
    }

    fn write_back_all(&self) -> BoxFuture<'static, ()> {
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        OptionFuture::from(mounted.map(async |mounted| mounted.collect_all().await)).map(drop).boxed()
    }

    fn may_get_late_bytes(&self, ino: Ino) -> bool {
        self.mounted.get().and_then(Weak::upgrade).is_some_and(|it| it.pins.may_get_late_bytes(ino))
    }

    fn merge_late_bytes(&self, ino: Ino, bytes: Range<u64>) -> BoxFuture<'static, ()> {
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        OptionFuture::from(mounted.map(|it| it.pins.clone().settle_for_writer(ino, bytes))).map(drop).boxed()
    }

    fn prepare_to_leave(&self) -> BoxFuture<'static, ()> {
        let (env, setters) = (self.env.clone(), self.setters.clone());
        let mounted = self.mounted.get().and_then(Weak::upgrade);
        let preparing = async move {
            let Some(mounted) = mounted else { return };
            mounted.pins.settle_all().await;
            // A node that has ended can see no mark. It doesn't leave, so the leader waits for its warden.
            let mut closing = std::pin::pin!(env.blocking(move || setters.close()));
            let (node, pause) = (&mounted.node, mounted.node.settings().heartbeat);
            while env.timeout(pause, &mut closing).await.is_err() && node.check_running().is_ok() {}
        };
        preparing.boxed()
    }

    fn forget_sizes(&self) -> BoxFuture<'static, ()> {
        let (env, files, connection) =
            (self.env.clone(), self.open_files.clone(), self.connection.lock().clone());
        let (setters, seekers) = (self.setters.clone(), self.seekers.clone());
        let forget = move || {
            setters.wait_for_all(files.inodes());
            seekers.wait_for_unseen();
            connection.into_iter().for_each(|it| Endless::default().make(&it, files.inodes()));
        };
        async move { env.blocking(forget).await }.boxed()
    }

    fn has_readers(&self, ino: Ino) -> bool {
        self.open_files.has_readers(ino)
    }

    fn drop_pages(&self, pages: (Ino, Side), parts: Vec<Range<u64>>) -> BoxFuture<'static, ()> {
        let (env, dropping) = (self.env.clone(), self.dropping(pages, parts));
        async move { _ = env.blocking(|| dropping(&|| true)).await }.boxed()
    }
}

/// `Notifier::inval_inode`, except that it needs no session, and fails if the kernel doesn't have the inode.
pub fn invalidate(mut device: &File, ino: Ino, offset: i64, len: i64) -> io::Result<()> {
    let mut notice = [0; 40];
    let mut rest = &mut notice[..];
    [40, NOTIFY_INVAL_INODE].into_iter().for_each(|half| rest.put_u32_ne(half));
    [0, ino.0, offset as u64, len as u64].into_iter().for_each(|word| rest.put_u64_ne(word));
    device.write_all(&notice)
}
